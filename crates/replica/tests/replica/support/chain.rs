//! A ledger made with a plain map and the protocol's definitions, which can be told to lie.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rootbook_protocol::*;

pub const SECRET: Secret = Secret([7; 32]);
pub const LEDGER: LedgerId = LedgerId([9; 32]);

pub fn ledger_key() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

#[derive(Clone)]
pub struct Chain {
    pub slicing: Slicing,
    pub batches: Vec<Made>,
    random: StdRng,
}

/// One batch, and the whole state after it.
#[derive(Clone)]
pub struct Made {
    pub published: Published,
    pub assets: AssetList,
    pub entries: BTreeMap<Path, OpenRecord>,
    pub open: Vec<Vec<u8>>,
    pub blind: Vec<Vec<u8>>,
}

/// A batch's changes, by slice.
#[derive(Clone)]
pub struct Draft {
    pub assets: AssetList,
    pub slices: Vec<Vec<OpenRecord>>,
}

/// A batch that lacks only its header.
pub struct Unsigned {
    pub table: Vec<SliceSummary>,
    pub assets: AssetList,
    pub entries: BTreeMap<Path, OpenRecord>,
    pub open: Vec<Vec<u8>>,
    pub blind: Vec<Vec<u8>>,
}

impl Chain {
    pub fn new(slice_bits: u8, entries: usize) -> Self {
        let slicing = Slicing::new(slice_bits).unwrap();
        let mut chain = Self { slicing, batches: Vec::new(), random: StdRng::seed_from_u64(1) };
        let draft = chain.draft(entries);
        let mut genesis = chain.compute(draft);
        for summary in &mut genesis.table {
            (summary.open, summary.blind) = Default::default();
        }
        chain.sign(genesis, |_| {});
        chain
    }

    pub fn head(&self) -> u64 {
        self.batches.len() as u64 - 1
    }

    pub fn at(&self, batch: u64) -> &Made {
        &self.batches[batch as usize]
    }

    pub fn signed(&self, batch: u64) -> SignedHeader {
        self.at(batch).published.signed
    }

    pub fn grow(&mut self, batches: u64) {
        for _ in 0..batches {
            let draft = self.draft(24);
            self.sign(self.compute(draft), |_| {});
        }
    }

    /// The same chain up to `batch`, which then goes another way.
    pub fn fork_after(&self, batch: u64) -> Self {
        let batches = self.batches[..=batch as usize].to_vec();
        Self { slicing: self.slicing, batches, random: StdRng::seed_from_u64(1000 + batch) }
    }

    /// Inserts, updates and deletes, with a new asset in every third batch.
    pub fn draft(&mut self, changes: usize) -> Draft {
        let last = self.batches.last();
        let mut assets = last.map_or_else(AssetList::default, |last| last.assets.clone());
        while assets.count() as usize <= 2 + self.batches.len() / 3 {
            assets.insert(format!("A{}", assets.count()).parse().unwrap()).unwrap();
        }
        let mut records = BTreeMap::new();
        while records.len() < changes {
            // Large enough that totals pass 128 bits.
            let amount = Amount(self.random.random::<u128>() | 1);
            let old = last.and_then(|last| last.entries.values().choose(&mut self.random));
            let record = match (old, self.random.random_range(0..4)) {
                (Some(old), 0) => OpenRecord { amount: Amount::ZERO, ..*old },
                (Some(old), 1 | 2) => OpenRecord { amount, ..*old },
                _ => {
                    let asset = self.random.random_range(0..assets.count()) as u16;
                    OpenRecord { tag: Tag(self.random.random()), asset, amount }
                }
            };
            records.insert(record.tag.path(), record);
        }
        let mut slices = vec![Vec::new(); self.slicing.count()];
        for (path, record) in records {
            slices[self.slicing.slice_of(&path)].push(record);
        }
        Draft { assets, slices }
    }

    /// Takes the draft at its word, whatever rules it breaks.
    pub fn compute(&self, Draft { assets, slices }: Draft) -> Unsigned {
        let batch = self.batches.len() as u64;
        let mut entries = self.batches.last().map_or(BTreeMap::new(), |last| last.entries.clone());
        for record in slices.iter().flatten() {
            match record.is_delete() {
                true => entries.remove(&record.tag.path()),
                false => entries.insert(record.tag.path(), *record),
            };
        }
        let blind_one = |record: &OpenRecord| {
            let unknown = Leaf { path: record.tag.path(), value_hash: ValueHash([1; 32]) };
            record.blind(&assets).unwrap_or(unknown)
        };
        let (mut table, mut open, mut blind) = (Vec::new(), Vec::new(), Vec::new());
        for (slice, records) in slices.iter().enumerate() {
            let blinder = SECRET.blinder(&LEDGER, batch, slice);
            open.push(encode_slice(batch, slice, blinder, records.iter().copied()));
            blind.push(encode_slice(batch, slice, blinder, records.iter().map(blind_one)));
            let held = in_slice(&entries, self.slicing, slice);
            table.push(SliceSummary {
                open: Digest::of(&open[slice]),
                blind: Digest::of(&blind[slice]),
                subtree: Subtree::of(
                    &Vec::from_iter(held.iter().map(blind_one)),
                    self.slicing.bits(),
                ),
                totals: commitment(&held, &blinder),
            });
        }
        Unsigned { table, assets, entries, open, blind }
    }

    pub fn sign(&mut self, unsigned: Unsigned, alter: impl FnOnce(&mut Header)) {
        let Unsigned { table, assets, entries, open, blind } = unsigned;
        let before = self.batches.last().map(|last| last.published.header());
        let (batch, key) = (self.batches.len() as u64, ledger_key());
        let mut header = Header {
            ledger: LEDGER,
            batch,
            id: batch,
            time_ms: 500 * batch,
            previous: before.map_or(HeaderHash::ZERO, Header::hash),
            pre_root: before.map_or(Root::ZERO, |before| before.post_root),
            post_root: Crown::new(self.slicing, table.iter().map(|one| one.subtree)).root(),
            slicing: self.slicing,
            table: SliceSummary::table_digest(&table),
            asset_count: assets.count(),
            assets: assets.digest(),
            rows_mark: Digest::ZERO,
            key_id: key.public().id(),
            next_key: key.public(),
        };
        alter(&mut header);
        let published = Published { signed: header.sign(&key), table };
        self.batches.push(Made { published, assets, entries, open, blind });
    }

    pub fn entries(&self, batch: u64, slice: usize) -> Vec<OpenRecord> {
        in_slice(&self.at(batch).entries, self.slicing, slice)
    }

    pub fn piece(&self, batch: u64, form: Form, slice: usize) -> Vec<u8> {
        let records = self.entries(batch, slice).into_iter();
        let blinder = SECRET.blinder(&LEDGER, batch, slice);
        let blind = |record: OpenRecord| record.blind(&self.at(batch).assets).unwrap();
        match form {
            Form::Open => encode_slice(batch, slice, blinder, records),
            Form::Blind => encode_slice(batch, slice, blinder, records.map(blind)),
        }
    }
}

impl Made {
    pub fn slice(&self, form: Form, slice: usize) -> Vec<u8> {
        if form == Form::Open { self.open[slice].clone() } else { self.blind[slice].clone() }
    }
}

fn in_slice(all: &BTreeMap<Path, OpenRecord>, slicing: Slicing, slice: usize) -> Vec<OpenRecord> {
    all.iter().filter(|(path, _)| slicing.slice_of(path) == slice).map(|(_, one)| *one).collect()
}

pub fn commitment(records: &[OpenRecord], blinder: &Blinder) -> Digest {
    let mut totals = Totals::default();
    records.iter().for_each(|record| totals.add(record));
    Totals::commitment(&totals.digest(), blinder)
}
