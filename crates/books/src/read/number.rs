//! Amounts as people write them: either decimal mark, grouped thousands, exponents.
//!
//! Each is rewritten as a plain decimal, which the protocol's parser then takes exactly.

use std::borrow::Cow;

use rootbook_protocol::Amount;

use crate::Cause;

/// A spreadsheet's column of the usual width shows whole any amount with fewer digits.
const LARGE_DIGITS: usize = 9;

/// What stands between the whole units and the fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

impl DecimalMark {
    fn char(self) -> char {
        match self {
            Self::Point => '.',
            Self::Comma => ',',
        }
    }

    fn other(self) -> Self {
        match self {
            Self::Point => Self::Comma,
            Self::Comma => Self::Point,
        }
    }

    /// Whether `text` is a number with either mark.
    pub(super) fn reads(text: &str) -> bool {
        let size = split_sign(text).1;
        [Self::Point, Self::Comma].into_iter().any(|mark| plain_decimal(size, mark).is_some())
    }

    /// The mark that `text` must be using, if it has one and only one reading.
    pub(super) fn shown_by(text: &str) -> Option<Self> {
        let text = split_sign(text).1;
        let reads = |mark| plain_decimal(text, mark).is_some();
        match (reads(Self::Point), reads(Self::Comma)) {
            (true, false) => Some(Self::Point),
            (false, true) => Some(Self::Comma),
            _ => None,
        }
    }
}

/// How sure we are of a file's decimal mark.
#[derive(Clone, Copy, Debug)]
pub enum Notation {
    /// The user said so.
    Stated(DecimalMark),
    /// The file's own amounts or its format say so.
    Seen(DecimalMark),
    /// A message's: a point, and the user has no way to state another.
    Fixed,
    Unknown,
}

impl Notation {
    /// Whether the amount is negative, and its size as a plain decimal.
    pub fn rewrite(self, text: &str) -> Result<(bool, Cow<'_, str>), Cause> {
        let (negative, size) = split_sign(text);
        let mark = match self {
            Self::Stated(mark) | Self::Seen(mark) => mark,
            Self::Fixed => DecimalMark::Point,
            Self::Unknown => DecimalMark::shown_by(size).unwrap_or(DecimalMark::Point),
        };
        let value = || text.to_owned();
        let Some(plain) = plain_decimal(size, mark) else {
            return Err(match plain_decimal(size, mark.other()) {
                Some(_) if matches!(self, Self::Fixed) => Cause::CommaInMessage(value()),
                Some(_) => Cause::MixedMarks { value: value(), expected: mark.char() },
                None => Cause::NotANumber,
            });
        };
        // `1,234` among decimal points is probably a thousand and more, but it may be a slip, and
        // the two readings are a thousandfold apart.
        let in_doubt = match self {
            Self::Stated(_) => false,
            Self::Seen(_) | Self::Fixed => {
                matches!(plain, Cow::Owned(_)) && size.contains(mark.other().char())
            }
            Self::Unknown => true,
        };
        if in_doubt && plain_decimal(size, mark.other()).is_some_and(|other| other != plain) {
            return Err(match self {
                Self::Fixed => Cause::CommaInMessage(value()),
                _ => Cause::AmbiguousNumber(value()),
            });
        }
        Ok((negative, plain))
    }
}

/// Whether it is a large amount as a spreadsheet shows one, with too few digits to reach the units.
/// Spreadsheets write `1.23457E+11` for 123456789012, and `1E+11` for 100000000001.
pub(super) fn is_rounded(text: &str) -> bool {
    // This is asked of every row, and nearly none has an exponent.
    if !text.bytes().fold(false, |has_e, byte| has_e | byte.eq_ignore_ascii_case(&b'e')) {
        return false;
    }
    let size = split_sign(text.trim()).1;
    let Some((digits, exponent)) = size.split_once(['e', 'E']) else { return false };
    let (whole, fraction) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
    let places = exponent.parse::<u8>().map_or(0, usize::from);
    let unwritten = places.saturating_sub(fraction.len());
    let written = [whole, fraction].concat();
    let written = written.trim_start_matches('0');
    // Decimal types and people write exact amounts as `1.2E+3` or `5e9`.
    let is_padded = exponent.starts_with('+') && exponent.len() > 2;
    let is_large = written.len() > 1 && written.len() + unwritten >= LARGE_DIGITS;
    !written.is_empty() && all_digits(written) && unwritten > 0 && (is_padded || is_large)
}

/// Accounting programs write a debit as `(5)` or `5-`.
fn split_sign(text: &str) -> (bool, &str) {
    let negative = (text.strip_prefix(['-', '\u{2212}']))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'))
        .or_else(|| text.strip_suffix('-'));
    match negative {
        Some(size) => (true, size),
        None => (false, text.strip_prefix('+').unwrap_or(text)),
    }
}

fn all_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// `text` as digits with at most one point, if it is a number when read with `mark`.
fn plain_decimal(text: &str, mark: DecimalMark) -> Option<Cow<'_, str>> {
    let (whole, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    let is_fraction =
        |rest: &str| rest.len() > 1 && rest.starts_with('.') && all_digits(&rest[1..]);
    let is_plain = rest.is_empty() || mark == DecimalMark::Point && is_fraction(rest);
    // A longer fraction may still fit, once its trailing zeros are gone.
    if !whole.is_empty() && is_plain && rest.len() <= 1 + Amount::FRACTION_DIGITS {
        return Some(text.into());
    }

    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i8>().ok()?),
        None => (text, 0),
    };
    let (whole, fraction) = mantissa.split_once(mark.char()).unwrap_or((mantissa, ""));
    let whole = without_grouping(whole, mark)?;
    if !all_digits(fraction) || whole.len() + fraction.len() == 0 {
        return None;
    }
    let zeros = "0".repeat(usize::from(exponent.unsigned_abs()));
    let (mut digits, point) = match exponent {
        ..0 => (format!("0{zeros}{whole}{fraction}"), 1 + whole.len()),
        _ => (format!("0{whole}{fraction}{zeros}"), 1 + whole.len() + zeros.len()),
    };
    digits.insert(point, '.');
    let digits = digits.trim_end_matches('0');
    let leading_zeros = digits[..point - 1].bytes().take_while(|&byte| byte == b'0').count();
    Some(digits[leading_zeros..].trim_end_matches('.').to_owned().into())
}

/// Whole units with their thousands separators removed, if those are all in the right places.
fn without_grouping(whole: &str, mark: DecimalMark) -> Option<Cow<'_, str>> {
    let Some(separator) = whole.chars().find(|char| !char.is_ascii_digit()) else {
        return Some(whole.into());
    };
    let is_separator = separator == mark.other().char()
        || matches!(separator, ' ' | '\u{a0}' | '\u{202f}' | '\'' | '\u{2019}');
    let mut groups = whole.split(separator);
    let first = groups.next()?;
    let well_grouped = is_separator
        && (1..=3).contains(&first.len())
        && !first.starts_with('0')
        && groups.all(|group| group.len() == 3 && all_digits(group));
    well_grouped.then(|| whole.replace(separator, "").into())
}
