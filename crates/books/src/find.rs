//! From a path or a line back to the row of a dump that has it.

use std::ops::ControlFlow;

use rootbook_client::submit::Row;
use rootbook_protocol::{Account, Asset, Path, Secret};

use crate::{Error, Input};

pub struct Found {
    pub line: u64,
    pub account: Account,
    pub asset: Asset,
}

/// Tags every row up to that one, on one core.
pub fn find(input: Input, secret: &Secret, path: &Path) -> Result<Option<Found>, Error> {
    scan(input, |line, row| {
        let account = row.account.parse().expect("the reader has checked the account");
        match secret.tag(&account, &row.asset).path() == *path {
            true => ControlFlow::Break(Found { line, account, asset: row.asset }),
            false => ControlFlow::Continue(()),
        }
    })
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
