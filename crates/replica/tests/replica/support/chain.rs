//! Random batches from the model, all kept, which can be told to lie.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rootbook_feed::{Inserts, shorten};
pub use rootbook_model::{LEDGER, SECRET};
use rootbook_model::{LEDGER_SEEDS, Model, Stamp};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

pub fn ledger_key() -> SigningKey {
    rootbook_model::key(LEDGER_SEEDS[0])
}

#[derive(Clone)]
pub struct Chain {
    pub slicing: Slicing,
    pub batches: Vec<Made>,
    /// The account of every tag that was drawn.
    pub accounts: BTreeMap<Tag, String>,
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
pub struct DraftChanges {
    pub assets: AssetList,
    pub slices: Vec<Vec<OpenRecord>>,
}

/// A batch whose header is yet to be bound to its table and assets, and signed.
pub struct Unsigned {
    header: Header,
    pub table: Vec<SliceSummary>,
    pub assets: AssetList,
    pub entries: BTreeMap<Path, OpenRecord>,
    pub open: Vec<Vec<u8>>,
    pub blind: Vec<Vec<u8>>,
}

impl Chain {
    pub fn new(slice_bits: u8, entries: usize) -> Self {
        let slicing = Slicing::new(slice_bits).unwrap();
        let (batches, accounts) = Default::default();
        let mut chain = Self { slicing, batches, accounts, random: StdRng::seed_from_u64(1) };
        let draft = chain.draft(entries);
        chain.sign(chain.compute(draft), |_| {});
        chain
    }

    pub fn head(&self) -> BatchNumber {
        BatchNumber(self.batches.len() as u64 - 1)
    }

    pub fn at(&self, batch: BatchNumber) -> &Made {
        &self.batches[batch.0 as usize]
    }

    pub fn signed(&self, batch: BatchNumber) -> SignedHeader {
        self.at(batch).published.signed
    }

    pub fn grow(&mut self, batches: u64) {
        for _ in 0..batches {
            let draft = self.draft(24);
            self.sign(self.compute(draft), |_| {});
        }
    }

    /// The same chain up to `batch`, which then goes another way.
    pub fn fork_after(&self, batch: BatchNumber) -> Self {
        let batches = self.batches[..=batch.0 as usize].to_vec();
        let (slicing, accounts) = (self.slicing, self.accounts.clone());
        Self { slicing, batches, accounts, random: StdRng::seed_from_u64(1000 + batch.0) }
    }

    /// Inserts, updates and deletes, with a new asset in every third batch.
    pub fn draft(&mut self, changes: usize) -> DraftChanges {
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
            // A ledger lists an asset only when somebody comes to hold it.
            let old = old.filter(|_| !records.is_empty());
            let record = match (old, self.random.random_range(0..4)) {
                (Some(old), 0) => OpenRecord { amount: Amount::ZERO, ..*old },
                (Some(old), 1 | 2) => OpenRecord { amount, ..*old },
                _ => {
                    let first = if records.is_empty() { assets.count() - 1 } else { 0 };
                    let asset = self.random.random_range(first..assets.count()) as u16;
                    let account = self.random.random::<u64>().to_string();
                    let tag = SECRET.tag(&account.parse().unwrap(), assets.get(asset).unwrap());
                    self.accounts.insert(tag, account);
                    OpenRecord { tag, asset, amount }
                }
            };
            records.insert(record.tag.path(), record);
        }
        let mut slices = vec![Vec::new(); self.slicing.count()];
        for (path, record) in records {
            slices[self.slicing.slice_of(&path)].push(record);
        }
        DraftChanges { assets, slices }
    }

    /// The model as it stands after the newest batch, with this list of assets.
    pub fn model(&self, assets: &AssetList) -> Model {
        let blank = Model::new(self.slicing.into());
        let mut model = Model { assets: assets.clone(), stamp: Stamp::regular, ..blank };
        if let Some(last) = self.batches.last() {
            let held = last.entries.iter().map(|(&path, &old)| (path, model.in_both_forms(old)));
            (model.entries, model.head) = (held.collect(), Some(*last.published.header()));
        }
        model
    }

    /// Takes the draft at its word, whatever rules it breaks.
    pub fn compute(&self, DraftChanges { assets, slices }: DraftChanges) -> Unsigned {
        let mut model = self.model(&assets);
        let in_both_forms =
            |records: Vec<_>| records.into_iter().map(|new| model.in_both_forms(new)).collect();
        let made = model.commit_as_given(slices.into_iter().map(in_both_forms).collect());
        let [open, blind] = [Form::Open, Form::Blind].map(|form| {
            (0..self.slicing.count()).map(|slice| made.slice_bytes(form, slice)).collect()
        });
        let entries = model.entries.iter().map(|(&path, entry)| (path, entry.open)).collect();
        Unsigned {
            header: made.sign().signed.header,
            table: made.table,
            assets,
            entries,
            open,
            blind,
        }
    }

    pub fn sign(&mut self, unsigned: Unsigned, alter: impl FnOnce(&mut Header)) {
        let Unsigned { mut header, table, assets, entries, open, blind } = unsigned;
        header.post_root = TopTree::new(self.slicing, table.iter().map(|one| one.subtree)).root();
        header.table = SliceSummary::table_digest(&table);
        (header.asset_count, header.assets) = (assets.count(), assets.digest());
        alter(&mut header);
        let published = Published { signed: header.sign(&ledger_key()), table };
        self.batches.push(Made { published, assets, entries, open, blind });
    }

    pub fn entries(&self, batch: BatchNumber, slice: usize) -> Vec<OpenRecord> {
        let all = self.at(batch).entries.iter();
        all.filter(|(path, _)| self.slicing.slice_of(path) == slice).map(|(_, one)| *one).collect()
    }

    /// `None` if the slice is malformed.
    pub fn short(&self, batch: BatchNumber, form: Form, slice: usize) -> Option<Vec<u8>> {
        let (made, before) = (self.at(batch), &self.at(batch - 1).entries);
        let records = decode_slice::<OpenRecord>(&made.open[slice]).ok()?.1;
        let inserts = Inserts::of(records.map(|record| !before.contains_key(&record.tag.path())));
        match form {
            Form::Open => shorten::<OpenRecord>(&made.open[slice], &inserts),
            Form::Blind => shorten::<BlindRecord>(&made.blind[slice], &inserts),
        }
    }

    pub fn piece(&self, batch: BatchNumber, form: Form, slice: usize) -> Vec<u8> {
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

pub fn commitment(records: &[OpenRecord], blinder: &Blinder) -> Digest {
    let mut totals = Totals::default();
    records.iter().for_each(|record| totals.add(record));
    Totals::commitment(&totals.digest(), blinder)
}
