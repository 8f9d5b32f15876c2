//! One slice in a plain map, and random records for it. It shares no code with the store.

use std::collections::BTreeMap;
use std::fmt::Debug;

use rand::Rng;
use rand::rngs::StdRng;
use rootbook_hash::Hashable;
use rootbook_protocol::{Amount, AssetList, BlindRecord, Leaf, OpenRecord, Path, Subtree};
use rootbook_protocol::{Tag, ValueHash};

pub trait Drawn: Hashable + PartialEq + Debug {
    /// A new entry. A blind one has the path `near`, if that is given.
    fn draw(random: &mut StdRng, assets: &AssetList, near: Option<Path>) -> Self;
    fn with_new_value(self, random: &mut StdRng) -> Self;
    fn leaf(&self, assets: &AssetList) -> Leaf;
}

impl Drawn for OpenRecord {
    fn draw(random: &mut StdRng, assets: &AssetList, _: Option<Path>) -> Self {
        let asset = random.random_range(0..assets.count()) as u16;
        Self { tag: Tag(random.random()), asset, amount: Amount::ZERO }.with_new_value(random)
    }

    fn with_new_value(self, random: &mut StdRng) -> Self {
        Self { amount: Amount(random.random::<u128>() >> random.random_range(0..128) | 1), ..self }
    }

    fn leaf(&self, assets: &AssetList) -> Leaf {
        self.blind(assets).expect("only listed assets are drawn")
    }
}

impl Drawn for BlindRecord {
    fn draw(random: &mut StdRng, _: &AssetList, near: Option<Path>) -> Self {
        let path = near.unwrap_or_else(|| Path(random.random()));
        Self { path, value_hash: ValueHash(random.random()) }
    }

    fn with_new_value(self, random: &mut StdRng) -> Self {
        Self { value_hash: ValueHash(random.random()), ..self }
    }

    fn leaf(&self, _: &AssetList) -> Leaf {
        *self
    }
}

/// A path that shares its first `bits` with `path`.
pub fn near(mut path: Path, bits: usize, random: &mut StdRng) -> Path {
    for depth in bits..256 {
        if random.random() {
            path = path.turned(depth);
        }
    }
    path
}

/// What a change replaced.
pub type Undo<R> = Vec<(Path, Option<(R, Leaf)>)>;

pub struct Model<R> {
    entries: BTreeMap<Path, (R, Leaf)>,
}

impl<R: Drawn> Model<R> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, path: &Path) -> Option<R> {
        self.entries.get(path).map(|&(record, _)| record)
    }

    /// The first entry from `path` on, going round at the end.
    pub fn next_from(&self, path: &Path) -> Option<(Path, R)> {
        let found = self.entries.range(*path..).chain(&self.entries).next();
        found.map(|(&path, &(record, _))| (path, record))
    }

    pub fn records(&self) -> impl Iterator<Item = R> {
        self.entries.values().map(|&(record, _)| record)
    }

    /// Returns whether anything changed.
    pub fn set(&mut self, path: Path, new: R, assets: &AssetList, undo: &mut Undo<R>) -> bool {
        let new = (!new.is_delete()).then(|| (new, new.leaf(assets)));
        let old = self.put(path, new);
        undo.push((path, old));
        old != new
    }

    pub fn undo(&mut self, undo: Undo<R>) {
        undo.into_iter().rev().for_each(|(path, old)| _ = self.put(path, old));
    }

    fn put(&mut self, path: Path, entry: Option<(R, Leaf)>) -> Option<(R, Leaf)> {
        match entry {
            Some(entry) => self.entries.insert(path, entry),
            None => self.entries.remove(&path),
        }
    }

    pub fn subtree(&self, depth: usize) -> Subtree {
        Subtree::of(&Vec::from_iter(self.entries.values().map(|&(_, leaf)| leaf)), depth)
    }
}
