//! A list of accounts: any file with an `account` column, such as a dump of the books.

use rootbook_protocol::{Account, Asset};

use crate::read::{Blocks, Layout, Wanted};
use crate::{Error, Input};

/// Neighbouring rows that name one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub account: Account,
    /// From the `asset` column, if there is one, in the file's order.
    pub assets: Vec<Asset>,
}

/// Yields the holders of about a MiB of the file at a time.
pub struct Accounts {
    layout: Layout,
    blocks: Blocks,
    /// The last holder so far, whose rows may go on in the next block.
    unfinished: Option<Holder>,
}

impl Accounts {
    pub fn read(input: Input) -> Result<Self, Error> {
        let (layout, blocks) = input.start_for(Wanted::Accounts)?;
        Ok(Self { layout, blocks, unfinished: None })
    }

    fn next_holders(&mut self) -> Result<Option<Vec<Holder>>, Error> {
        let mut holders = Vec::from_iter(self.unfinished.take());
        let Some(block) = self.blocks.next()? else {
            return Ok((!holders.is_empty()).then_some(holders));
        };
        self.layout.accounts(&block, |account, asset| match holders.last_mut() {
            Some(last) if last.account.as_str() == account => last.assets.extend(asset),
            _ => holders.push(Holder {
                account: account.parse().expect("the reader has checked the account"),
                assets: Vec::from_iter(asset),
            }),
        })?;
        self.unfinished = holders.pop();
        Ok(Some(holders))
    }
}

impl Iterator for Accounts {
    type Item = Result<Vec<Holder>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_holders().transpose()
    }
}
