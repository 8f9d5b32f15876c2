//! A row of JSON Lines that is part of a larger message.

use rootbook_submit::{Kind, Row};

use super::number::Notation;
use super::{Columns, Wanted, json_lines};
use crate::Cause;

/// Hands over the row that `text` is, and gives its kind.
pub fn read_json_row(text: &str, columns: &Columns, take: impl FnOnce(Row)) -> Result<Kind, Cause> {
    let mut read = Kind::Changes;
    json_lines::row(1, text, None, columns, Wanted::Amounts, |kind, raw| {
        read = kind;
        raw.check(kind, Notation::Fixed).map(take)
    })?;
    Ok(read)
}
