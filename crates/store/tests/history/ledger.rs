//! A model's batches, and the check that a store gives every one of them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_model::{Draft, LEDGER, Model, SECRET, Write};
use rootbook_objects::Objects;
use rootbook_protocol::{BatchNumber, Blinder, Form, Header, OpenRecord, Subtree};
use rootbook_store::{HistoryError, HistoryStore, Level, Life, Prefix, Run, Spacing, Version};

/// Where the first large block ends. A ledger that starts just before it has short blocks.
pub const BOUND: BatchNumber = BatchNumber(Spacing::USUAL.large);

pub struct Ledger {
    pub run: Run,
    pub batches: BTreeMap<BatchNumber, (Draft, Model)>,
}

impl Ledger {
    pub fn new(
        seed: u64,
        slice_bits: u8,
        accounts: u32,
        base: BatchNumber,
        last: BatchNumber,
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut model = Model::new(slice_bits);
        if base > 0 {
            model.commit(&[]);
            model.head.as_mut().unwrap().batch = base - 1;
        }
        let mut batches = BTreeMap::new();
        for batch in base.through(last) {
            let rows = if batch == base { accounts } else { random.random_range(0..6) };
            let assets = if batch < base + 20 { &["BTC"][..] } else { &["BTC", "ETH"] };
            let row = |_| {
                let units = [0, 1500, random.random()][random.random_range(0..3)];
                Write::row(
                    random.random_range(0..accounts),
                    assets[random.random_range(0..assets.len())],
                    units,
                )
            };
            let draft = model.commit(&(0..rows).map(row).collect::<Vec<_>>());
            batches.insert(batch, (draft, model.clone()));
        }
        Self { run: Run::new(base, None), batches }
    }

    pub fn around_the_bound(seed: u64, slice_bits: u8, accounts: u32) -> Self {
        Self::new(seed, slice_bits, accounts, BOUND - 70, BOUND + 70)
    }

    pub fn open(&self, objects: Arc<dyn Objects>) -> HistoryStore {
        HistoryStore::new(objects, LEDGER, self.header(self.run.base).slicing).with_parts_of(25)
    }

    pub fn last(&self) -> BatchNumber {
        *self.batches.keys().last().unwrap()
    }

    pub fn header(&self, batch: BatchNumber) -> &Header {
        self.batches[&batch].1.head.as_ref().unwrap()
    }

    pub fn delta(&self, batch: BatchNumber) -> Vec<Bytes> {
        let draft = &self.batches[&batch].0;
        (0..draft.slices.len()).map(|slice| draft.slice_bytes(Form::Open, slice).into()).collect()
    }

    pub fn blinders(&self, batch: BatchNumber) -> Vec<Blinder> {
        (0..self.header(batch).slicing.count())
            .map(|slice| SECRET.blinder(&LEDGER, batch, slice))
            .collect()
    }

    pub fn records(&self, batch: BatchNumber, prefix: Prefix) -> Vec<OpenRecord> {
        let entries = self.batches[&batch].1.entries.iter();
        entries.filter(|(path, _)| prefix.contains(path)).map(|(_, entry)| entry.open).collect()
    }

    pub async fn put_base(&self, store: &HistoryStore) -> Result<(), HistoryError> {
        let base = self.run.base;
        let (draft, model) = &self.batches[&base];
        store.put_assets(self.header(base), &model.assets).await?;
        let snapshot =
            store.begin_snapshot(Life::Lasting, draft.sign(), &self.blinders(base)).await?;
        let mut parts = Vec::new();
        for prefix in snapshot.parts() {
            parts.insert(0, snapshot.put_part(prefix, &self.records(base, prefix)).await?);
        }
        snapshot.finish(parts).await
    }

    pub async fn put_batch(
        &self,
        store: &HistoryStore,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        let (draft, model) = &self.batches[&batch];
        store.put_assets(self.header(batch), &model.assets).await?;
        store.put_batch(&draft.sign(), &self.delta(batch), None).await
    }

    pub async fn upload(&self, store: &HistoryStore) {
        self.put_base(store).await.unwrap();
        for batch in (self.run.base + 1).through(self.last()) {
            self.put_batch(store, batch).await.unwrap();
        }
    }

    /// Packs each span of the level that is over. A large one gets its snapshot too.
    pub async fn pack(&self, store: &HistoryStore, level: Level) -> Result<(), HistoryError> {
        for span in
            self.run.spans(level, self.run.base + 1..=self.last().round_down(level.batches()))
        {
            store.pack(span, self.header(span.last)).await?;
            if level == Level::Large {
                store.derive_snapshot(self.run, Life::Lasting, self.header(span.last)).await?;
            }
        }
        Ok(())
    }

    pub async fn put_cells(&self, store: &HistoryStore, depth: usize) {
        for span in self.run.spans(Level::Small, self.run.base + 1..=self.last().round_down(64)) {
            let cells = |batch| {
                let cell = |prefix: Prefix| {
                    let mut leaves = self.batches[&batch].1.leaves();
                    leaves.retain(|leaf| prefix.contains(&leaf.path));
                    Subtree::of(&leaves, depth)
                };
                (*self.header(batch), Prefix::ROOT.at(depth).map(cell).collect())
            };
            let batches: Vec<_> = span.first.through(span.last).map(cells).collect();
            store.put_cells(span, depth, &batches).await.unwrap();
        }
    }

    pub async fn write_everything(&self, store: &HistoryStore) {
        self.upload(store).await;
        self.put_cells(store, 4).await;
        for level in [Level::Small, Level::Medium, Level::Large] {
            self.pack(store, level).await.unwrap();
        }
    }

    /// Proofs of some entries that come and go, and one slice.
    pub async fn check_batch(
        &self,
        store: &HistoryStore,
        run: Run,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        let header = self.header(batch);
        let model = &self.batches[&batch].1;
        for tag in tags() {
            let path = tag.path();
            let proven = store.prove(run, header, &path).await?;
            assert_eq!(proven.walk, model.walk(&path), "batch {batch}");
            assert_eq!(proven.record, model.entries.get(&path).map(|entry| entry.open));
        }
        let slice = batch % header.slicing.count() as u64;
        let records = store.slice(run, header, slice as usize).await?;
        assert_eq!(records, self.records(batch, Prefix::new(header.slicing.bits(), slice)));
        Ok(())
    }

    /// Every delta from `first` to `last`, and a statement.
    pub async fn check_changes(
        &self,
        store: &HistoryStore,
        run: Run,
        first: BatchNumber,
        last: BatchNumber,
    ) -> Result<(), HistoryError> {
        for slice in 0..self.header(last).slicing.count() {
            let signed = first
                .through(last)
                .map(|batch| self.batches[&batch].0.slice_bytes(Form::Open, slice));
            assert_eq!(
                store.deltas(run, first, self.header(last), slice).await?,
                signed.collect::<Vec<_>>()
            );
        }
        let tags = tags();
        let mut expected = Vec::new();
        for (&batch, (draft, _)) in self.batches.range(first..=last) {
            let changes =
                draft.slices.iter().flatten().filter(|entry| tags.contains(&entry.open.tag));
            expected.extend(changes.map(|entry| Version { batch, record: entry.open }));
        }
        assert_eq!(store.changes(run, first..=last, &tags).await?, expected);
        Ok(())
    }

    /// Checks each `step`th batch of `run`, and all of its changes.
    pub async fn check(
        &self,
        store: &HistoryStore,
        run: Run,
        step: usize,
    ) -> Result<(), HistoryError> {
        for batch in run.base.through(self.last()).step_by(step) {
            self.check_batch(store, run, batch).await?;
        }
        self.check_changes(store, run, run.base + 1, self.last()).await
    }
}

fn tags() -> [rootbook_protocol::Tag; 3] {
    [("0", "BTC"), ("1", "ETH"), ("nobody", "BTC")]
        .map(|(account, asset)| SECRET.tag(&account.parse().unwrap(), &asset.parse().unwrap()))
}
