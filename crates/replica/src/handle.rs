//! What other threads hold of a slice, whichever engine has it.

use std::ops::RangeInclusive;

use rootbook_engine::{Engine, Error, LeafHandle, Log, Reader};
use rootbook_protocol::{AssetList, BatchNumber, Path};

use crate::totals::StoredRecord;

#[derive(Clone)]
pub enum Handle<R> {
    Records(Reader<R>),
    Leaves(LeafHandle<R>),
}

impl<R: StoredRecord> Handle<R> {
    pub fn of(engine: &Engine<R>) -> Self {
        match engine {
            Engine::Records(tree) => Self::Records(tree.reader()),
            Engine::Leaves(leaves) => Self::Leaves(leaves.handle()),
        }
    }

    pub fn records(&self) -> Option<&Reader<R>> {
        if let Self::Records(reader) = self { Some(reader) } else { None }
    }

    pub fn log(&self) -> Option<&Log<R>> {
        if let Self::Leaves(leaves) = self { Some(&leaves.log) } else { None }
    }

    pub fn slice(&self) -> usize {
        match self {
            Self::Records(reader) => reader.slice(),
            Self::Leaves(leaves) => leaves.log.slice(),
        }
    }

    pub fn retained(&self) -> RangeInclusive<BatchNumber> {
        match self {
            Self::Records(reader) => reader.retained(),
            Self::Leaves(leaves) => leaves.log.batch()..=leaves.log.batch(),
        }
    }

    /// The batch that its files lead to. A restart needs only the deltas after it.
    pub fn written_batch(&self) -> BatchNumber {
        match self {
            Self::Records(reader) => reader.segment_batch(),
            Self::Leaves(leaves) => leaves.log.written_batch(),
        }
    }

    /// A tree that proves the newest published batch. For leaves, that reads the whole slice. Blocks.
    pub fn provable(self, assets: &AssetList) -> Result<Reader<R>, Error> {
        match self {
            Self::Records(reader) => Ok(reader),
            Self::Leaves(leaves) => Ok(leaves.log.newest().replayed(assets)?.reader()),
        }
    }

    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        match self {
            Self::Records(reader) => reader.flip_bit(path, levels, bit),
            Self::Leaves(leaves) => leaves.flip_bit(path, levels, bit),
        }
    }
}
