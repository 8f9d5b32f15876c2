//! The first pass: parse, tag, and deal rows into piles by path.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use rootbook_hash::Lanes;
use rootbook_protocol::{Amount, Asset, AssetIndex, AssetList, Secret};
use rootbook_submit::Kind;

use super::loading::{Dump, Generator, Loading, earliest_fault};
use super::progress;
use super::spill::{Pile, Spilled};
use crate::{Cause, Error, Input};

const PILES: usize = 256;
/// Few enough that the rows and their hashes stay in the core's own cache.
const ROWS_TAGGED_AT_ONCE: usize = 1024;

/// The piles, and the assets in the order of their ids. Only the piles in `kept` get any rows.
pub fn deal(
    dump: Dump,
    secret: &Secret,
    loading: &Loading,
    kept: RangeInclusive<u8>,
) -> Result<(Vec<Pile>, AssetList), Error> {
    let piles = std::array::from_fn(|_| Mutex::default());
    let table = Table { piles, kept, assets: Mutex::default(), secret, loading };
    match dump {
        Dump::File(input) => table.deal_file(input)?,
        Dump::Generated(generator) => table.deal_generated(generator)?,
    }
    Ok((table.piles.into_iter().map(Mutex::into_inner).collect(), table.assets.into_inner()))
}

/// What all threads share.
struct Table<'a> {
    piles: [Mutex<Pile>; PILES],
    kept: RangeInclusive<u8>,
    assets: Mutex<AssetList>,
    secret: &'a Secret,
    loading: &'a Loading,
}

impl Table<'_> {
    fn deal_file(&self, input: Input) -> Result<(), Error> {
        let bar = progress::bar(self.loading, "reading", input.size);
        let (layout, blocks) = input.start()?;
        if layout.kind != Kind::Balances {
            return Err(Cause::ChangesInDump.at(layout.kind_line));
        }
        let blocks = Mutex::new(blocks);
        self.on_every_core(|hand| {
            let Some(block) = blocks.lock().next()? else { return Ok(false) };
            layout.rows(&block, |line, row| hand.add(line, row.account, row.asset, row.amount))?;
            bar.inc(block.bytes.len() as u64);
            Ok(true)
        })
    }

    /// Made-up rows have no lines, so a fault names their part, from 1.
    fn deal_generated(&self, generator: &dyn Generator) -> Result<(), Error> {
        let bar = progress::bar(self.loading, "tagging", Some(generator.rows_hint()));
        let next_part = AtomicU64::new(0);
        self.on_every_core(|hand| {
            let part = next_part.fetch_add(1, Ordering::Relaxed);
            if part >= generator.parts() {
                return Ok(false);
            }
            let (mut rows, mut added) = (0, Ok(()));
            generator.rows(part, &mut |account, asset, amount| {
                if added.is_ok() {
                    added = hand.add(part + 1, account, asset, amount);
                    rows += 1;
                }
            });
            bar.inc(rows);
            added.map(|()| true).map_err(|cause| cause.at(part + 1))
        })
    }

    /// Repeats `fill` until it returns false. Blocks are taken in order and always finished, so
    /// every line above a fault is looked at.
    fn on_every_core(
        &self,
        fill: impl Fn(&mut Hand) -> Result<bool, Error> + Sync,
    ) -> Result<(), Error> {
        let failed = AtomicBool::new(false);
        let work = || {
            let mut hand = Hand::new(self);
            while !failed.load(Ordering::Relaxed) && fill(&mut hand)? {
                hand.lay_down()?;
                self.loading.go_on()?;
            }
            Ok(())
        };
        let results =
            rayon::broadcast(|_| work().inspect_err(|_| failed.store(true, Ordering::Relaxed)));
        earliest_fault(results).map(drop)
    }
}

struct Untagged {
    account: Range<usize>,
    asset: Asset,
    asset_id: AssetIndex,
    amount: Amount,
    line: u64,
}

/// One thread's rows on their way to the piles.
struct Hand<'a> {
    table: &'a Table<'a>,
    asset_ids: HashMap<Asset, AssetIndex>,
    accounts: String,
    untagged: Vec<Untagged>,
    by_pile: [Vec<Spilled>; PILES],
}

impl<'a> Hand<'a> {
    fn new(table: &'a Table<'a>) -> Self {
        let by_pile = std::array::from_fn(|_| Vec::new());
        Self {
            table,
            asset_ids: HashMap::new(),
            accounts: String::new(),
            untagged: vec![],
            by_pile,
        }
    }

    fn add(&mut self, line: u64, account: &str, asset: Asset, units: u128) -> Result<(), Cause> {
        // A zero balance is kept only to catch duplicates, and must not put its asset on the list.
        let asset_id = if units == 0 { 0 } else { self.asset_id(asset)? };
        let start = self.accounts.len();
        self.accounts.push_str(account);
        let account = start..self.accounts.len();
        self.untagged.push(Untagged { account, asset, asset_id, amount: Amount(units), line });
        if self.untagged.len() == ROWS_TAGGED_AT_ONCE {
            self.tag();
        }
        Ok(())
    }

    fn asset_id(&mut self, asset: Asset) -> Result<AssetIndex, Cause> {
        if let Some(&id) = self.asset_ids.get(&asset) {
            return Ok(id);
        }
        let id = self.table.assets.lock().insert(asset)?;
        self.asset_ids.insert(asset, id);
        Ok(id)
    }

    fn tag(&mut self) {
        let names =
            self.untagged.iter().map(|row| (&self.accounts[row.account.clone()], row.asset));
        let located = Lanes::fastest().locate(self.table.secret, &names.collect::<Vec<_>>());
        for (row, (tag, path)) in self.untagged.drain(..).zip(located) {
            if self.table.kept.contains(&path.0[0]) {
                let spilled = Spilled::new(&tag.0, row.amount.0, row.asset_id, row.line);
                self.by_pile[usize::from(path.0[0])].push(spilled);
            }
        }
        self.accounts.clear();
    }

    fn lay_down(&mut self) -> Result<(), Error> {
        self.tag();
        // Each thread starts at a pile of its own, or they would queue behind one slow write.
        let first =
            rayon::current_thread_index().unwrap_or(0) * PILES / rayon::current_num_threads();
        for index in (first..PILES).chain(0..first) {
            let (mut pile, rows) = (self.table.piles[index].lock(), &mut self.by_pile[index]);
            pile.extend(&*rows, &self.table.loading.scratch).map_err(Error::Write)?;
            rows.clear();
        }
        Ok(())
    }
}
