//! A list of accounts: any file with an `account` column, such as a dump of the books.

use rootbook_protocol::{Account, Asset};

use crate::read::{Blocks, Layout, Wanted};
use crate::{Error, Input};

/// Rows that name one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub account: Account,
    /// From the `asset` column, if there is one, in the file's order.
    pub assets: Vec<Asset>,
}

/// Yields the holders of about a MiB of the file at a time. An account may come again, until
/// [`Self::gather`].
pub struct Accounts {
    layout: Layout,
    blocks: Blocks,
}

impl Accounts {
    pub fn read(input: Input) -> Result<Self, Error> {
        let (layout, blocks) = input.start_for(Wanted::Accounts)?;
        Ok(Self { layout, blocks })
    }

    fn next_holders(&mut self) -> Result<Option<Vec<Holder>>, Error> {
        let Some(block) = self.blocks.next()? else { return Ok(None) };
        let mut holders = Vec::<Holder>::new();
        self.layout.accounts(&block, |account, asset| match holders.last_mut() {
            Some(last) if last.account.as_str() == account => last.assets.extend(asset),
            _ => holders.push(Holder {
                account: account.parse().expect("the reader has checked the account"),
                assets: Vec::from_iter(asset),
            }),
        })?;
        Ok(Some(holders))
    }
}

impl Iterator for Accounts {
    type Item = Result<Vec<Holder>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_holders().transpose()
    }
}
