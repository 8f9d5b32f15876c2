//! Brings each account's rows together, wherever they are in a list of any length.
//!
//! One sort puts the rows in the order of their accounts, and another puts the accounts back in
//! the order in which the file first named them.

use std::io;
use std::path::Path;

use rootbook_protocol::{Account, Asset};

use crate::sort::{Merged, Sorter};
use crate::{Accounts, Error, Holder};

const HOLDERS_AT_ONCE: usize = 4096;

/// Yields each account once, some thousands at a time, with each of its assets once.
pub struct Gathered(Merged);

impl Accounts {
    /// Reads the whole list, in about twice `memory_bytes`. The rest goes to nameless files in
    /// `scratch`. A holder keeps only its first `most_assets`.
    pub fn gather(
        self,
        most_assets: usize,
        scratch: &Path,
        memory_bytes: usize,
    ) -> Result<Gathered, Error> {
        let sorter = || Sorter::new(scratch.to_owned(), memory_bytes);
        let (mut by_account, mut places) = (sorter(), 0..);
        for holders in self {
            for (holder, place) in holders?.into_iter().zip(&mut places) {
                by_account.push(Placed { place, holder }.encode(0)).map_err(Error::Write)?;
            }
        }
        let joined = by_account.finish().and_then(|parts| join(parts, most_assets, sorter()));
        joined.map(Gathered).map_err(Error::Write)
    }
}

fn join(mut parts: Merged, most_assets: usize, mut by_place: Sorter) -> io::Result<Merged> {
    let mut next = || parts.next().map(|record| record.as_deref().map(Placed::decode));
    let mut part = next()?;
    while let Some(Placed { place, holder }) = &part {
        let (place, account, mut assets) = (*place, holder.account.clone(), Vec::new());
        while let Some(Placed { holder, .. }) = part.take_if(|it| it.holder.account == account) {
            for asset in holder.assets {
                if assets.len() < most_assets && !assets.contains(&asset) {
                    assets.push(asset);
                }
            }
            part = next()?;
        }
        by_place.push(Placed { place, holder: Holder { account, assets } }.encode(place))?;
    }
    by_place.finish()
}

impl Iterator for Gathered {
    type Item = Result<Vec<Holder>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let records = std::iter::from_fn(|| self.0.next().transpose()).take(HOLDERS_AT_ONCE);
        let holders = records.map(|record| Ok(Placed::decode(&record?).holder));
        let holders = holders.collect::<io::Result<Vec<_>>>().map_err(Error::Write);
        holders.map(|holders| (!holders.is_empty()).then_some(holders)).transpose()
    }
}

struct Placed {
    /// How many holders the file has before it.
    place: u64,
    holder: Holder,
}

impl Placed {
    /// Records sort by `rank`, then by account, then by place.
    fn encode(&self, rank: u64) -> Vec<u8> {
        let account = self.holder.account.as_bytes();
        let (rank, place) = (rank.to_be_bytes(), self.place.to_be_bytes());
        let mut record = [&rank[..], &[account.len() as u8], account, &place].concat();
        for asset in &self.holder.assets {
            record.extend(asset.as_bytes().iter().chain(b","));
        }
        record
    }

    fn decode(record: &[u8]) -> Self {
        const OURS: &str = "`encode` wrote it";
        let (&[.., length], rest) = record.split_first_chunk::<9>().expect(OURS);
        let (account, rest) = rest.split_at(length.into());
        let (&place, assets) = rest.split_first_chunk().expect(OURS);
        let names = assets.split(|&byte| byte == b',').filter(|name| !name.is_empty());
        let assets = names.map(|name| Asset::new(name).expect(OURS)).collect();
        let holder = Holder { account: Account::new(account).expect(OURS), assets };
        Self { place: u64::from_be_bytes(place), holder }
    }
}
