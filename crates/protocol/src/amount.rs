//! Exact amounts.

use std::fmt;
use std::str::FromStr;

use crate::codec::serde_as_text;

/// A count of 10^-18 units. Zero means absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Amount(pub u128);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("an amount is digits, with at most one decimal point between them")]
    Syntax,
    #[error("an amount has at most 18 digits after the point")]
    TooPrecise,
    #[error("an amount is at most {}", Amount::MAX)]
    TooLarge,
}

impl Amount {
    pub const FRACTION_DIGITS: usize = 18;
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(10u128.pow(Self::FRACTION_DIGITS as u32));
    pub const MAX: Self = Self(u128::MAX);

    pub fn is_zero(self) -> bool {
        self.0 == 0
    }
}

impl FromStr for Amount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
        if !is_digits(whole) || !is_digits(fraction) {
            return Err(AmountError::Syntax);
        }
        let missing_digits =
            Self::FRACTION_DIGITS.checked_sub(fraction.len()).ok_or(AmountError::TooPrecise)?;
        let fraction = fraction.parse::<u64>().expect("18 digits fit a u64")
            * 10u64.pow(missing_digits as u32);
        let whole = whole.parse::<u128>().ok().and_then(|whole| whole.checked_mul(Self::ONE.0));
        let units = whole.and_then(|units| units.checked_add(fraction.into()));
        units.map(Self).ok_or(AmountError::TooLarge)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_units(formatter, &self.0.to_string())
    }
}

serde_as_text!(Amount);

/// Writes a count of units as the shortest decimal: no exponent, and no zero that could go.
pub(crate) fn write_units(formatter: &mut fmt::Formatter<'_>, units: &str) -> fmt::Result {
    let padded = format!("{:0>1$}", units.trim_start_matches('0'), Amount::FRACTION_DIGITS + 1);
    let (whole, fraction) = padded.split_at(padded.len() - Amount::FRACTION_DIGITS);
    match fraction.trim_end_matches('0') {
        "" => formatter.pad(whole),
        fraction => formatter.pad(&format!("{whole}.{fraction}")),
    }
}
