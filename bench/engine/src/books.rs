//! Made-up books, and rows of credits and debits against them.
//!
//! Entries are numbered. The first 98% stay for ever, and take the updates. The rest are a queue:
//! inserts join its end and deletes empty its start, so a delete knows the balance to debit.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bench_harness::traffic::{Mix, scramble};
use rootbook_feed::DeltaCache;
use rootbook_hash::Lanes;
use rootbook_io::{Host, Workers};
use rootbook_model::{LEDGER, Model, SECRET};
use rootbook_protocol::{
    Amount, Asset, AssetIndex, AssetList, BatchNumber, OpenRecord, Path, Slicing,
};
use rootbook_replica::GenesisSlice;
use rootbook_submit::{ChunkBuilder, Kind, Row, RowsChunk, Sign};

const SLICING: Slicing = Slicing::DEFAULT;
const ASSETS: u64 = 200;
const ENTRIES_AN_ACCOUNT: u64 = 8;
/// No run of debits empties it.
const OPENING_BALANCE: u128 = 1 << 70;
/// As the client library cuts them.
const CHUNK_ROWS: u64 = 512;

#[derive(Clone)]
pub struct Books {
    assets: Arc<AssetList>,
    mix: Mix,
    /// How many entries stay for ever.
    lasting: u64,
    queue: Range<u64>,
    rows_drawn: u64,
}

impl Books {
    pub fn new(entries: u64, mix: Mix) -> Result<Self> {
        ensure!(matches!(mix, Mix::Uniform | Mix::Skewed), "that mix needs --layer tree");
        ensure!((100..=u32::MAX.into()).contains(&entries), "the books take 100 to 2^32 entries");
        let mut assets = AssetList::default();
        for asset in 0..ASSETS {
            assets.insert(format!("A{asset}").parse()?)?;
        }
        let lasting = entries - entries / 50;
        Ok(Self { assets: Arc::new(assets), mix, lasting, queue: lasting..entries, rows_drawn: 0 })
    }

    pub fn entries(&self) -> u64 {
        self.lasting + self.queue.end - self.queue.start
    }

    /// Some entry that is in every batch. Users ask most about those that change most.
    pub fn lasting_entry(&self, draw: u64) -> u64 {
        let draw = scramble(draw);
        match self.mix {
            // Zipf's law.
            Mix::Skewed => {
                (self.lasting as f64).powf(draw as f64 / u64::MAX as f64) as u64 % self.lasting
            }
            _ => draw % self.lasting,
        }
    }

    /// Each entry as it is when it is made.
    pub fn records(&self, entries: &[u64]) -> Vec<(Path, OpenRecord)> {
        let accounts = Vec::from_iter(entries.iter().copied().map(Account::of));
        let names = accounts.iter().zip(entries).map(|(it, &entry)| (it.name(), self.asset(entry)));
        let located = Lanes::fastest().locate(&SECRET, &Vec::from_iter(names));
        let record = |((tag, path), &entry)| {
            (path, OpenRecord { tag, asset: asset_index(entry), amount: Amount(OPENING_BALANCE) })
        };
        located.into_iter().zip(entries).map(record).collect()
    }

    fn asset(&self, entry: u64) -> Asset {
        *self.assets.get(asset_index(entry)).expect("every asset is listed")
    }

    /// Writes batch 0. Tagging each entry twice spares holding them all.
    pub fn write_genesis(&self, host: &Host) -> Result<()> {
        const PART: usize = 1 << 18;
        let parts = host.workers.map((0..self.queue.end).step_by(PART), |first| {
            let entries = Vec::from_iter((first..self.queue.end).take(PART));
            let mut by_slice = vec![Vec::new(); SLICING.count()];
            for ((path, _), entry) in self.records(&entries).into_iter().zip(entries) {
                by_slice[SLICING.slice_of(&path)].push(entry as u32);
            }
            by_slice
        });
        let table = host.workers.map(0..SLICING.count(), |slice| {
            let entries = parts.iter().flat_map(|part| &part[slice]).map(|&entry| entry.into());
            let mut records = self.records(&Vec::from_iter(entries));
            records.sort_unstable_by_key(|(path, _)| u128::from_be_bytes(path.0.as_chunks().0[0]));
            let mut writer =
                GenesisSlice::create(&*host.disk, SLICING, slice, self.assets.clone())?;
            records.chunks(4096).try_for_each(|records| writer.push(records))?;
            writer.finish(&SECRET.blinder(&LEDGER, BatchNumber::GENESIS, slice))
        });
        let assets = AssetList::clone(&self.assets);
        let mut draft = Model { assets: assets.clone(), ..Model::new(SLICING.into()) }.commit(&[]);
        draft.table = table.into_iter().collect::<Result<_, _>>()?;
        draft.bind_root();
        Ok(DeltaCache::found(&*host.disk, draft.sign(), assets)?)
    }

    /// A batch as it comes off the wire, in `parts`. Of each 20 rows one is an insert, one a delete
    /// and the rest updates, which may repeat an entry.
    pub fn draw(
        &mut self,
        workers: &(dyn Workers + 'static),
        parts: &[Range<u64>],
    ) -> Result<Vec<Vec<RowsChunk>>> {
        let rows = parts.last().map_or(0, |last| last.end);
        let turnover = rows / 20;
        ensure!(turnover <= self.queue.end - self.queue.start, "too few entries for such a batch");
        let cuts = parts.iter().cloned().flat_map(|part| {
            let starts = part.clone().step_by(CHUNK_ROWS as usize);
            starts.map(move |start| start..part.end.min(start + CHUNK_ROWS))
        });
        let chunks = workers.map(cuts, |cut| {
            let mut builder = ChunkBuilder::new(Kind::Changes);
            for row in cut.clone() {
                let (entry, sign, amount) = self.change(row, turnover);
                let (account, asset) = (Account::of(entry), self.asset(entry));
                builder.push(Row { account: account.name(), asset, sign, amount })?;
            }
            anyhow::Ok(RowsChunk { first_row: cut.start as u32, ..builder.pack() })
        });
        let mut chunks = chunks.into_iter().collect::<Result<Vec<_>>>()?.into_iter().peekable();
        self.queue = self.queue.start + turnover..self.queue.end + turnover;
        self.rows_drawn += rows;
        let arriving = |part: Range<u64>| {
            let is_in = |chunk: &RowsChunk| part.contains(&chunk.first_row.into());
            Vec::from_iter(std::iter::from_fn(|| chunks.next_if(is_in)))
        };
        Ok(parts.iter().cloned().map(arriving).collect())
    }

    fn change(&self, row: u64, turnover: u64) -> (u64, Sign, u128) {
        let draw = |nth: u64| scramble(2 * (self.rows_drawn + row) + nth);
        match (row % 20, row / 20) {
            (0, nth) if nth < turnover => (self.queue.end + nth, Sign::Plus, OPENING_BALANCE),
            (1, nth) if nth < turnover => (self.queue.start + nth, Sign::Minus, OPENING_BALANCE),
            _ => {
                let sign = if draw(1) % 2 == 0 { Sign::Plus } else { Sign::Minus };
                (
                    self.lasting_entry(2 * (self.rows_drawn + row)),
                    sign,
                    u128::from(draw(1) >> 24) + 1,
                )
            }
        }
    }
}

fn asset_index(entry: u64) -> AssetIndex {
    let (account, nth) = (entry / ENTRIES_AN_ACCOUNT, entry % ENTRIES_AN_ACCOUNT);
    ((account + nth * (ASSETS / ENTRIES_AN_ACCOUNT)) % ASSETS) as AssetIndex
}

/// An account's number in decimal, with no allocation.
struct Account {
    digits: [u8; 20],
    length: usize,
}

impl Account {
    fn of(entry: u64) -> Self {
        let mut digits = [0; 20];
        let mut rest = &mut digits[..];
        write!(rest, "{}", entry / ENTRIES_AN_ACCOUNT).expect("any u64 fits");
        Self { length: 20 - rest.len(), digits }
    }

    fn name(&self) -> &str {
        str::from_utf8(&self.digits[..self.length]).expect("digits are ASCII")
    }
}
