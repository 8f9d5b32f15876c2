//! From differences by tag to differences by account.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rootbook_books::{Accounts, Holder, Input, scan};
use rootbook_client::submit::Row;
use rootbook_hash::Lanes;
use rootbook_protocol::{Account, Amount, Asset, AssetList, OpenRecord, Secret};

use super::by_line::ByLine;
use super::compare::NO_LINE;
use super::spill::{Spill, SpillWriter};
use super::{Difference, DumpFile};

/// Accounts are sought for this many entries, which bounds the memory.
const MOST_SOUGHT: usize = 1_000_000;
/// And in this many assets. Every account is tried with each, so this bounds the time.
const MOST_SOUGHT_ASSETS: usize = 1024;
const TAGS_AT_ONCE: usize = 1024;

type Take<'a> = &'a mut dyn FnMut(Difference) -> Result<()>;

pub struct Findings {
    by_line: ByLine,
    sought: HashMap<rootbook_protocol::Path, OpenRecord>,
    sought_assets: BTreeSet<Asset>,
    /// Missing from the dump, and past the limits of the search.
    unsought: SpillWriter,
    assets: Arc<AssetList>,
}

impl Findings {
    pub fn new(scratch: &Path, assets: Arc<AssetList>) -> Self {
        Self {
            by_line: ByLine::new(scratch),
            sought: HashMap::new(),
            sought_assets: BTreeSet::new(),
            unsought: SpillWriter::new(scratch),
            assets,
        }
    }

    pub fn add(&mut self, found: Spill) -> io::Result<()> {
        let mut found = found.read();
        while let Some(entry) = found.next()? {
            if entry.line != NO_LINE {
                self.by_line.push(entry)?;
            } else if !self.seek(entry.record) {
                self.unsought.push(entry)?;
            }
        }
        Ok(())
    }

    /// Whether there was room in the search.
    fn seek(&mut self, record: OpenRecord) -> bool {
        let asset = asset_of(&record, &self.assets);
        let has_room = self.sought.len() < MOST_SOUGHT
            && (self.sought_assets.len() < MOST_SOUGHT_ASSETS
                || self.sought_assets.contains(&asset));
        if has_room {
            self.sought_assets.insert(asset);
            self.sought.insert(record.tag.path(), record);
        }
        has_room
    }

    pub fn name(
        mut self,
        dump: &DumpFile,
        other_accounts: Option<Input>,
        secret: &Secret,
        take: Take,
    ) -> Result<()> {
        self.name_by_line(dump, take)?;
        self.search(dump.read()?, secret, take)?;
        if let Some(accounts) = other_accounts {
            self.search(accounts, secret, take).context("in the list of accounts")?;
        }
        let mut nameless: Vec<_> = self.sought.into_iter().collect();
        nameless.sort_unstable_by_key(|(path, _)| *path);
        for (_, record) in nameless {
            take(missing_from_dump(None, &record, &self.assets))?;
        }
        let mut unsought = self.unsought.finish().read();
        while let Some(entry) = unsought.next()? {
            take(missing_from_dump(None, &entry.record, &self.assets))?;
        }
        Ok(())
    }

    fn name_by_line(&mut self, dump: &DumpFile, take: Take) -> Result<()> {
        if self.by_line.is_empty() {
            return Ok(());
        }
        // Says whether any are left.
        let mut name = |line: u64, row: Row| {
            if let Some(ledger) = self.by_line.take(line)? {
                let (account, asset, dump) = (row.account.parse()?, row.asset, Amount(row.amount));
                take(match ledger {
                    Amount::ZERO => Difference::MissingFromLedger { line, account, asset, dump },
                    ledger => Difference::WrongBalance { line, account, asset, dump, ledger },
                })?;
            }
            anyhow::Ok(!self.by_line.is_empty())
        };
        let ended = scan(dump.read()?, |line, row| match name(line, row) {
            Ok(true) => ControlFlow::Continue(()),
            ended => ControlFlow::Break(ended.map(drop)),
        });
        ended?.context("the dump changed as it was read")?
    }

    /// A tag cannot be undone, so each account is tried with each asset that is sought.
    fn search(&mut self, accounts: Input, secret: &Secret, take: Take) -> Result<()> {
        let mut accounts = Accounts::read(accounts)?;
        let assets = Vec::from_iter(self.sought_assets.iter().copied());
        while !self.sought.is_empty()
            && let Some(holders) = accounts.next().transpose()?
        {
            let try_each = |holders: &[Holder]| {
                let pairs = holders.iter().flat_map(|holder| {
                    assets.iter().map(|&asset| (holder.account.as_str(), asset))
                });
                let located = Lanes::fastest().locate(secret, &pairs.collect::<Vec<_>>());
                let hits =
                    (0..).zip(located).filter(|(_, (_, path))| self.sought.contains_key(path));
                hits.map(|(pair, (_, path))| (holders[pair / assets.len()].account.clone(), path))
                    .collect::<Vec<_>>()
            };
            let tasks = holders.par_chunks(TAGS_AT_ONCE.div_ceil(assets.len()));
            for (account, path) in tasks.flat_map_iter(try_each).collect::<Vec<_>>() {
                if let Some(record) = self.sought.remove(&path) {
                    take(missing_from_dump(Some(account), &record, &self.assets))?;
                }
            }
        }
        Ok(())
    }
}

fn asset_of(record: &OpenRecord, assets: &AssetList) -> Asset {
    *assets.get(record.asset).expect("a rebuild gives only listed assets")
}

fn missing_from_dump(
    account: Option<Account>,
    record: &OpenRecord,
    assets: &AssetList,
) -> Difference {
    let (path, asset) = (record.tag.path(), asset_of(record, assets));
    Difference::MissingFromDump { account, path, asset, ledger: record.amount }
}
