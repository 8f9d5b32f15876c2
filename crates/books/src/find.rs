//! From a line back to the row of a dump that is on it.

use std::ops::ControlFlow;

use rootbook_protocol::Account;
use rootbook_submit::Row;

use crate::{Error, Input};

/// The account of the row that starts on `line`. Only that row's block is parsed.
pub fn account_on_line(input: Input, line: u64) -> Result<Option<Account>, Error> {
    let ((layout, mut blocks), mut holder) = (input.start()?, None);
    while let Some(block) = blocks.next()?.filter(|block| block.first_line <= line) {
        holder = Some(block);
    }
    let (Some(block), mut found) = (holder, None) else { return Ok(None) };
    layout.rows(&block, |at, row| {
        if at == line {
            found = Some(row.account.parse().expect("the reader has checked the account"));
        }
        Ok(())
    })?;
    Ok(found)
}

/// Shows `look` each row with its line, in order, until it breaks off.
pub fn scan<T>(
    input: Input,
    mut look: impl FnMut(u64, Row) -> ControlFlow<T>,
) -> Result<Option<T>, Error> {
    let ((layout, mut blocks), mut found) = (input.start()?, None);
    while found.is_none()
        && let Some(block) = blocks.next()?
    {
        layout.rows(&block, |line, row| {
            found = found.take().or_else(|| look(line, row).break_value());
            Ok(())
        })?;
    }
    Ok(found)
}
