//! Spare columns that may change what a row means, and so cannot be dropped in silence.
//!
//! A whole name is compared by its letters and digits alone, so `__deleted`, `Deleted` and `_DELETED` are
//! one. Then each of its words is judged, so `order_side` is a `side`.

use rootbook_submit::Kind;

use super::row::Wanted;
use super::words::{Word, words};
use crate::error::{Cause, Meaning};

/// A longer name is prose, such as a question in a form.
const LONGEST_NAME: usize = 40;
const MOST_WORDS: usize = 8;

const SIDES: &str = "sides dir crdr dc buysell inout negative";
const SIDE_ENDINGS: &str = "side direction amountsign drcr debitcredit";
const MAYBE_SIDES: &str = "sign debit credit dr cr buy sell buyer seller deposit withdrawal";
/// After one of the last, these name something else, as in `credit_limit` and `seller_id`.
const NO_SIDES: &str = "limit score rating line card up in on id name address fee ref reference hash \
    at date time count";
/// These say how the word before them is held, as in `cancelled_at` and `status_code`.
const FORMS: &str = "at on date time ts timestamp datetime utc ms reason flag ind indicator code \
    name label";
const VOIDS: &str = "delete deleted remove removed void voided reversed reverted cancel cancelled \
    canceled cancellation failed failure rejected declined denied expired refunded aborted invalid error";
const DEBITS: &str = "dr dbit debit debited withdraw withdrawal withdrawals withdrawn out outflow \
    outgoing outbound payout send sent sell sold sale ask minus negative decrease subtract";

/// A spare column that changes only some rows, which its values show.
#[derive(Clone, Copy)]
pub enum Watch {
    /// Such as `__deleted` or `Op`. Any value that is not known to be harmless counts.
    Mark,
    /// Such as `is_current`, in a table that keeps each row's earlier versions.
    Current,
    /// Such as `type`. Only a value that is known to be harmful counts.
    Vague,
}

/// `None` if it is harmless.
pub(super) fn check_name(name: &str, wanted: Wanted) -> Result<Option<Watch>, Cause> {
    let mut buffer = [0; LONGEST_NAME];
    let bare = bare(name, &mut buffer).unwrap_or_default();
    if words(name).nth(MOST_WORDS).is_some() {
        return Ok(None);
    }
    match meaning_of(bare).or_else(|| meaning_of_words(name)) {
        Some(Meaning::Account) => Err(doubt(name, Meaning::Account)),
        _ if wanted == Wanted::Accounts => Ok(None),
        Some(Meaning::Deletion) => Ok(Some(Watch::Mark)),
        Some(meaning) => Err(doubt(name, meaning)),
        None if is_current(bare) => Ok(Some(Watch::Current)),
        None => Ok((is_vague(bare) || has_vague_word(name)).then_some(Watch::Vague)),
    }
}

impl Watch {
    pub(super) fn check(
        self,
        name: &str,
        value: &str,
        kind: Kind,
        amount: &str,
    ) -> Result<(), Cause> {
        let mut buffer = [0; LONGEST_NAME];
        let written = value.trim().trim_matches('"');
        let value = match bare(written, &mut buffer) {
            // A lone `*` is a mark, and Flink's `-U` takes a row back.
            Some("") if !written.is_empty() => "sign",
            Some(_) if written.starts_with('-') => "sign",
            letters => letters.unwrap_or("prose"),
        };
        // As it is written for `CryptoWithdrawal`, and bare for `(D)` and `WithDrawal`.
        let forms = [written, value];
        let amount = amount.trim();
        let is_zero = !amount.contains(|char| matches!(char, '1'..='9'));
        let is_negative = amount.starts_with(['-', '\u{2212}', '(']) || amount.ends_with('-');
        let meaning = match self {
            _ if is_zero => None,
            Self::Mark => (!says_live(value, kind)).then_some(Meaning::Deletion),
            Self::Current => (!says_yes(value)).then_some(Meaning::Deletion),
            Self::Vague if forms.iter().any(|it| says(it, VOIDS)) => Some(Meaning::Deletion),
            Self::Vague => {
                (forms.into_iter().any(says_debit) && !is_negative).then_some(Meaning::Side)
            }
        };
        meaning.map_or(Ok(()), |meaning| Err(doubt(name, meaning)))
    }
}

fn says_live(value: &str, kind: Kind) -> bool {
    match value {
        "" | "false" | "f" | "no" | "n" | "0" | "null" | "none" | "nan" | "nat" | "na" => true,
        "i" | "insert" | "c" | "create" | "r" | "read" => true,
        // An updated change would count beside its old self.
        "u" | "update" | "upsert" => kind == Kind::Balances,
        _ => false,
    }
}

fn says_yes(value: &str) -> bool {
    matches!(value, "true" | "t" | "yes" | "y" | "1")
}

/// Whether it has one of those words, and is no prose.
fn says(value: &str, list: &str) -> bool {
    words(value).any(|word| word.is_in(list)) && words(value).nth(MOST_WORDS).is_none()
}

fn says_debit(value: &str) -> bool {
    matches!(value, "d" | "s" | "-" | "-1") || says(value, DEBITS)
}

fn doubt(name: &str, meaning: Meaning) -> Cause {
    Cause::DoubtfulColumn { name: shown(name), meaning }
}

pub(super) fn shown(name: &str) -> String {
    let printable = name.trim().chars().filter(|char| !char.is_control() && *char != '"');
    printable.take(LONGEST_NAME).collect()
}

fn meaning_of_words(name: &str) -> Option<Meaning> {
    let is_side = |word: Word| {
        word.is_in(SIDES)
            || word.ends_with_any(SIDE_ENDINGS)
                && !word.is_in("inside outside beside aside upside downside redirection")
    };
    let next_words = words(name).map(Some).skip(1).chain([None]);
    for (word, next) in words(name).zip(next_words) {
        let is_followed_by = |list| next.is_some_and(|next| next.is_in(list));
        if word.is_in("subaccount") || word.is_in("sub") && is_followed_by("account acct") {
            return Some(Meaning::Account);
        } else if is_side(word) || word.is_in(MAYBE_SIDES) && !is_followed_by(NO_SIDES) {
            return Some(Meaning::Side);
        } else if word.is_in("scale decimals exponent") {
            return Some(Meaning::Amount);
        }
    }
    let is_void =
        |word: Word| word.is_in(VOIDS) || word.ends_with_any("cancelledat canceledat reversedat");
    subject_of(name).is_some_and(is_void).then_some(Meaning::Deletion)
}

/// The last word that is not among [`FORMS`], nor says by whom.
fn subject_of(name: &str) -> Option<Word<'_>> {
    words(name).take_while(|word| !word.is_in("by")).filter(|word| !word.is_in(FORMS)).last()
}

fn has_vague_word(name: &str) -> bool {
    words(name).any(|word| word.ends_with_any("type kind status state"))
        || subject_of(name)
            .is_some_and(|it| it.is_in("action event op operation category flow result"))
}

/// It runs for each spare key of each JSON row, so it allocates nothing.
fn bare<'a>(text: &str, buffer: &'a mut [u8; LONGEST_NAME]) -> Option<&'a str> {
    let mut length = 0;
    for byte in text.bytes().filter(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii()) {
        *buffer.get_mut(length)? = byte.to_ascii_lowercase();
        length += 1;
    }
    str::from_utf8(&buffer[..length]).ok()
}

/// `entry_side` is a `side`, and `is_debit` a `debit`.
fn unqualified(name: &str) -> &str {
    const QUALIFIERS: [&str; 12] = [
        "is",
        "cdc",
        "dms",
        "header",
        "metadata",
        "row",
        "record",
        "entry",
        "transaction",
        "txn",
        "tx",
        "trade",
    ];
    QUALIFIERS.iter().find_map(|qualifier| name.strip_prefix(qualifier)).unwrap_or(name)
}

/// `user_id` is a `user`.
fn thing_named_by(name: &str) -> &str {
    const ENDINGS: [&str; 7] = ["uuid", "id", "number", "num", "no", "code", "key"];
    ENDINGS.iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name)
}

fn meaning_of(name: &str) -> Option<Meaning> {
    // Debezium's `__deleted`, Fivetran's `_fivetran_deleted`, Airbyte's `_ab_cdc_deleted_at`.
    if name.contains("delete") || name.contains("tombstone") || name == "rowkind" {
        return Some(Meaning::Deletion);
    }
    Some(match (unqualified(name), thing_named_by(name)) {
        (
            "op" | "optype" | "operation" | "operationtype" | "changeoper" | "changetype"
            | "dmltype" | "dmlop" | "sourceop" | "removed" | "removedat" | "void" | "voided"
            | "voidedat" | "reversed" | "cancelled" | "canceled",
            _,
        ) => Meaning::Deletion,
        (
            "side"
            | "sign"
            | "direction"
            | "debit"
            | "credit"
            | "dr"
            | "cr"
            | "dc"
            | "drcr"
            | "crdr"
            | "debitcredit"
            | "creditdebit"
            | "debitorcredit"
            | "creditordebit"
            | "dcindicator"
            | "creditdebitindicator"
            | "cdtdbtind"
            | "buysell"
            | "inout",
            _,
        ) => Meaning::Side,
        (
            _,
            "account" | "acct" | "subaccount" | "fromaccount" | "toaccount" | "debitaccount"
            | "creditaccount" | "user" | "customer" | "client" | "member" | "owner" | "holder"
            | "wallet",
        ) => Meaning::Account,
        (_, "asset" | "currency" | "ccy" | "coin") => Meaning::Asset,
        ("amount" | "quantity" | "qty" | "delta" | "newbalance" | "scale" | "decimals", _) => {
            Meaning::Amount
        }
        _ => return None,
    })
}

fn is_current(name: &str) -> bool {
    matches!(name, "fivetranactive" | "iscurrent" | "currentflag")
}

fn is_vague(name: &str) -> bool {
    matches!(
        unqualified(name),
        "type" | "kind" | "action" | "event" | "eventtype" | "status" | "state"
    )
}
