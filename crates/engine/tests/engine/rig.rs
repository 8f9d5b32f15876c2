//! A store beside a model of it.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootbook_engine::{
    Applied, Compactor, Hashable, Pinned, Reader, Scrubber, Settings, Slice, Store,
};
use rootbook_hash::Lanes;
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{
    Amount, AssetList, BatchNumber, BlindRecord, Leaf, OpenRecord, Path, PathProof, TopTree,
};
use rootbook_protocol::{Root, Slicing, Subtree, Tag, ValueHash};

pub static ASSETS: LazyLock<AssetList> = LazyLock::new(|| {
    let mut assets = AssetList::default();
    for name in ["BTC", "USDT", "X", "THE.LONGEST-NAME_020"] {
        assets.insert(name.parse().unwrap()).unwrap();
    }
    assets
});

/// A record whose leaf the tests work out without the engine's help.
pub trait Sample: Hashable {
    /// The entry that `key` names, with `value`. Zero deletes.
    fn new(key: [u8; 32], value: u64) -> Self;
    fn leaf(&self) -> Leaf;
}

impl Sample for OpenRecord {
    fn new(key: [u8; 32], value: u64) -> Self {
        Self { tag: Tag(key), asset: u16::from(key[0] % 4), amount: Amount(value.into()) }
    }

    fn leaf(&self) -> Leaf {
        self.blind(&ASSETS).unwrap()
    }
}

impl Sample for BlindRecord {
    fn new(key: [u8; 32], value: u64) -> Self {
        let mut value_hash = ValueHash::ZERO;
        value_hash.0[24..].copy_from_slice(&value.to_be_bytes());
        Self { path: Path(key), value_hash }
    }

    fn leaf(&self) -> Leaf {
        *self
    }
}

pub type Model<R> = BTreeMap<Path, R>;

pub fn by_path<R: Sample>(records: impl IntoIterator<Item = R>) -> Model<R> {
    records.into_iter().map(|record| (record.leaf().path, record)).collect()
}

pub fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn keys(rng: &mut StdRng, count: usize) -> Vec<[u8; 32]> {
    (0..count).map(|_| rng.random()).collect()
}

/// Keys that each share up to 255 leading bits with an earlier one.
pub fn crafted_keys(rng: &mut StdRng, count: usize) -> Vec<[u8; 32]> {
    let mut keys = keys(rng, 2);
    while keys.len() < count {
        let depth =
            if rng.random() { rng.random_range(0..256) } else { rng.random_range(248..256) };
        keys.push(Path(*keys.choose(rng).unwrap()).turned(depth).0);
    }
    keys
}

/// Few distinct values, so that some updates change nothing.
pub fn updates<R: Sample>(
    rng: &mut StdRng,
    keys: &[[u8; 32]],
    count: usize,
    deletes: f64,
) -> Vec<R> {
    let mut update = |_| {
        let value = if rng.random_bool(deletes) { 0 } else { rng.random_range(1..6) };
        R::new(*keys.choose(rng).unwrap(), value)
    };
    (0..count).map(&mut update).collect()
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub slice_bits: u8,
    pub lanes: Lanes,
    pub settings: Settings,
}

impl Setup {
    pub fn new(slice_bits: u8, bucket_capacity: usize, retained_versions: usize) -> Self {
        let settings = Settings {
            bucket_capacity,
            retained_versions,
            fold_cycle_batches: 5,
            ..Settings::default()
        };
        Self { slice_bits, lanes: Lanes::fastest(), settings }
    }

    pub fn slicing(&self) -> Slicing {
        Slicing::new(self.slice_bits).unwrap()
    }

    pub fn store(&self, disk: Arc<dyn Disk>) -> Store {
        let slicing = self.slicing();
        Store::new(disk, slicing, slicing.all(), self.settings.clone()).with_lanes(self.lanes)
    }
}

pub struct Rig<R> {
    pub slicing: Slicing,
    pub store: Store,
    pub slices: Vec<Slice<R>>,
    pub compactor: Compactor<R>,
    /// The contents at each batch, from 0.
    pub models: Vec<Model<R>>,
}

impl<R: Sample> Rig<R> {
    pub fn new(setup: &Setup, genesis: impl IntoIterator<Item = R>) -> Self {
        Self::on(Arc::new(MemoryDisk::new()), setup, genesis)
    }

    pub fn on(disk: Arc<dyn Disk>, setup: &Setup, genesis: impl IntoIterator<Item = R>) -> Self {
        let (slicing, store) = (setup.slicing(), setup.store(disk));
        let mut model = by_path(genesis);
        model.retain(|_, record| !record.is_delete());
        let load = |slice| {
            let mut loader = store.load(slice, BatchNumber(0)).unwrap();
            share(slicing, slice, &model).chunks(700).for_each(|run| loader.push(run).unwrap());
            loader.finish(&ASSETS).unwrap().keep().unwrap()
        };
        let slices = (0..slicing.count()).map(load).collect();
        let rig =
            Self { slicing, store, slices, compactor: Compactor::default(), models: vec![model] };
        rig.assert_subtrees();
        rig
    }

    pub fn batch(&self) -> BatchNumber {
        BatchNumber(self.models.len() as u64 - 1)
    }

    pub fn model(&self) -> &Model<R> {
        self.models.last().unwrap()
    }

    pub fn readers(&self) -> Vec<Reader<R>> {
        self.slices.iter().map(Slice::reader).collect()
    }

    pub fn root(&self) -> Root {
        TopTree::new(self.slicing, self.slices.iter().map(Slice::subtree)).root()
    }

    /// Stages a batch, and checks its changes and subtrees against the model.
    pub fn stage(&mut self, updates: impl IntoIterator<Item = R>) {
        self.models.push(self.model().clone());
        self.step(updates, |slice, batch, updates| {
            slice.apply_records(batch, &ASSETS, updates).unwrap()
        });
    }

    /// The same for a further step of the newest staged batch.
    pub fn amend(&mut self, updates: impl IntoIterator<Item = R>) {
        self.step(updates, |slice, _, updates| {
            let paths = Vec::from_iter(updates.iter().map(|update| update.leaf().path));
            slice.amend(&ASSETS, &paths, |at, _| Ok::<_, ()>(Some(updates[at]))).unwrap()
        });
    }

    fn step(
        &mut self,
        updates: impl IntoIterator<Item = R>,
        apply: impl Fn(&mut Slice<R>, BatchNumber, &[R]) -> Applied<R>,
    ) {
        let (updates, batch) = (by_path(updates), self.batch());
        let model = self.models.last_mut().unwrap();
        for (index, slice) in self.slices.iter_mut().enumerate() {
            let updates = share(self.slicing, index, &updates);
            let applied = apply(slice, batch, &updates);
            let mut changes = applied.changes.iter();
            for new in updates {
                let Leaf { path, value_hash } = new.leaf();
                let old =
                    if new.is_delete() { model.remove(&path) } else { model.insert(path, new) };
                if old != Some(new).filter(|new| !new.is_delete()) {
                    let expected = rootbook_engine::Change { path, old, new, value_hash };
                    assert_eq!(changes.next(), Some(&expected));
                }
            }
            assert_eq!((changes.next(), applied.subtree), (None, slice.subtree()));
        }
        self.assert_subtrees();
    }

    pub fn publish(&mut self, batch: BatchNumber) {
        self.slices.iter_mut().for_each(|slice| slice.publish(batch).unwrap());
    }

    pub fn commit(&mut self, updates: impl IntoIterator<Item = R>) {
        self.stage(updates);
        self.publish(self.batch());
    }

    pub fn discard_after(&mut self, batch: BatchNumber) {
        self.slices.iter_mut().for_each(|slice| slice.discard_after(batch));
        self.models.truncate(batch.0 as usize + 1);
        self.assert_subtrees();
    }

    pub fn compact_step(&mut self) {
        self.compactor.step(&self.readers(), BatchNumber::MAX).unwrap();
    }

    pub fn compact_all(&mut self) {
        self.compactor.compact_all(&self.readers(), BatchNumber::MAX).unwrap();
    }

    /// As after a restart: opens each segment, and replays every later batch.
    pub fn reopen(&mut self) {
        self.compactor = Compactor::default();
        for index in 0..self.slices.len() {
            let mut seen = Vec::new();
            let mut slice =
                self.store.open(index, &ASSETS, |run| seen.extend_from_slice(run)).unwrap();
            assert_eq!(seen, share(self.slicing, index, &self.models[slice.batch().0 as usize]));
            for batch in BatchNumber::each(slice.batch() + 1..=self.batch()) {
                let (before, after) =
                    (&self.models[batch.0 as usize - 1], &self.models[batch.0 as usize]);
                let mut delta = by_path(before.values().map(|record| record.deleted()));
                delta.extend(after);
                slice.apply_records(batch, &ASSETS, &share(self.slicing, index, &delta)).unwrap();
                slice.publish(batch).unwrap();
            }
            self.slices[index] = slice;
        }
        self.assert_subtrees();
    }

    fn assert_subtrees(&self) {
        for (index, slice) in self.slices.iter().enumerate() {
            let expected =
                Subtree::of(&leaves(self.slicing, index, self.model()), self.slicing.bits());
            assert_eq!(slice.subtree(), expected, "slice {index} at batch {}", self.batch());
        }
    }

    /// Checks a published version's records, and its proofs for `keys`, present or not.
    pub fn assert_readable(&self, batch: BatchNumber, keys: &[[u8; 32]]) {
        for (index, reader) in self.readers().iter().enumerate() {
            self.assert_pinned(index, &reader.pin(batch).unwrap(), keys);
        }
    }

    pub fn assert_pinned(&self, slice: usize, pinned: &Pinned<R>, keys: &[[u8; 32]]) {
        let model = &self.models[pinned.batch().0 as usize];
        let records: Vec<R> = pinned.records().flat_map(Result::unwrap).collect();
        assert_eq!(records, share(self.slicing, slice, model));
        let leaves = leaves(self.slicing, slice, model);
        let paths = keys.iter().map(|&key| R::new(key, 1).leaf().path);
        for path in paths.filter(|path| self.slicing.slice_of(path) == slice) {
            let (proof, record) = pinned.prove(&path, &ASSETS).unwrap();
            assert_eq!(proof, plain_proof(&leaves, &path, self.slicing.bits()));
            assert_eq!(proof.hash(&path, self.slicing.bits()), pinned.subtree().hash);
            assert_eq!(record.as_ref(), model.get(&path));
            assert_eq!(pinned.get(&path).unwrap(), record);
        }
    }

    pub fn scrub(&self) -> Result<(), (usize, rootbook_engine::Error)> {
        let mut scrubber = Scrubber::default();
        while scrubber.rounds() == 0 {
            scrubber.step(&self.readers(), &ASSETS, 3000)?;
        }
        Ok(())
    }
}

pub fn share<R: Copy>(slicing: Slicing, slice: usize, model: &Model<R>) -> Vec<R> {
    let from = model.range(slicing.first_path(slice)..);
    from.take_while(|(path, _)| slicing.slice_of(path) == slice)
        .map(|(_, record)| *record)
        .collect()
}

fn leaves<R: Sample>(slicing: Slicing, slice: usize, model: &Model<R>) -> Vec<Leaf> {
    share(slicing, slice, model).iter().map(R::leaf).collect()
}

/// The one proof that the definition allows.
fn plain_proof(mut leaves: &[Leaf], path: &Path, mut depth: usize) -> PathProof {
    let mut siblings = Vec::new();
    while leaves.len() > 1 {
        let (left, right) = leaves.split_at(leaves.partition_point(|l| !l.path.goes_right(depth)));
        let (taken, other) = if path.goes_right(depth) { (right, left) } else { (left, right) };
        (leaves, depth) = (taken, depth + 1);
        siblings.push(Subtree::of(other, depth).hash);
    }
    PathProof { siblings, end: leaves.first().copied() }
}
