//! Spare columns that may change what a row means, and so cannot be dropped in silence.
//!
//! Names are compared by their letters and digits alone, so `__deleted`, `Deleted` and `_DELETED` are one.

use super::row::Wanted;
use crate::Cause;

/// A longer name is prose, such as a question in a form.
const LONGEST_NAME: usize = 40;

/// What a spare column may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Meaning {
    #[error(
        "may mark rows as deleted or void, which would still count. Give a deleted balance as 0, leave out a void change,"
    )]
    Deletion,
    #[error(
        "may say which way an amount goes, and only its sign is read. Give each debit a minus sign,"
    )]
    Side,
    #[error("may be the account, or a part of it. Put the whole account in one column,")]
    Account,
    #[error("may be the asset. Put the asset in one column,")]
    Asset,
    #[error("may be the amount, or give its scale. Put the whole amount in one column,")]
    Amount,
}

pub(super) enum Spare {
    Harmless,
    /// Only its values can tell, as with `type`. See [`check_value`].
    Vague,
}

pub(super) fn check_name(name: &str, wanted: Wanted) -> Result<Spare, Cause> {
    let mut buffer = [0; LONGEST_NAME];
    let Some(bare) = bare(name, &mut buffer) else { return Ok(Spare::Harmless) };
    let is_list = wanted == Wanted::Accounts;
    match meaning_of(bare) {
        Some(meaning) if !is_list || meaning == Meaning::Account => Err(doubt(name, meaning)),
        None if !is_list && is_vague(bare) => Ok(Spare::Vague),
        _ => Ok(Spare::Harmless),
    }
}

pub(super) fn check_value(name: &str, value: &str, amount: &str) -> Result<(), Cause> {
    let is_negative = || {
        let amount = amount.trim();
        amount.starts_with(['-', '\u{2212}', '(']) || amount.ends_with('-')
    };
    match bare(value, &mut [0; LONGEST_NAME]) {
        Some(
            "delete" | "deleted" | "remove" | "removed" | "void" | "voided" | "reversed"
            | "cancelled" | "canceled" | "failed" | "rejected",
        ) => Err(doubt(name, Meaning::Deletion)),
        Some("d" | "dr" | "debit" | "withdraw" | "withdrawal" | "out" | "outflow")
            if !is_negative() =>
        {
            Err(doubt(name, Meaning::Side))
        }
        _ => Ok(()),
    }
}

fn doubt(name: &str, meaning: Meaning) -> Cause {
    let printable = name.trim().chars().filter(|char| !char.is_control() && *char != '"');
    Cause::DoubtfulColumn { name: printable.take(LONGEST_NAME).collect(), meaning }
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
            | "removed" | "removedat" | "void" | "voided" | "voidedat" | "reversed" | "cancelled"
            | "canceled",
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

fn is_vague(name: &str) -> bool {
    matches!(
        unqualified(name),
        "type" | "kind" | "action" | "event" | "eventtype" | "status" | "state"
    )
}
