//! From a path back to the row of a dump that has it.

use rootbook_protocol::{Account, Asset, Path, Secret};

use crate::{Error, Input};

pub struct Found {
    pub line: u64,
    pub account: Account,
    pub asset: Asset,
}

/// Tags every row up to that one, on one core.
pub fn find(input: Input, secret: &Secret, path: &Path) -> Result<Option<Found>, Error> {
    let ((layout, mut blocks), mut found) = (input.start()?, None);
    while let (None, Some(block)) = (&found, blocks.next()?) {
        layout.rows(&block, |line, row| {
            let account = row.account.parse().expect("the reader has checked the account");
            if secret.tag(&account, &row.asset).path() == *path {
                found = Some(Found { line, account, asset: row.asset });
            }
            Ok(())
        })?;
    }
    Ok(found)
}
