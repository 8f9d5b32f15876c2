//! One slice of a pinned batch, laid out so that a proof takes a few reads and no memory.
//!
//! ```text
//! "RBp" 0x01 ‖ records ‖ nodes ‖ CRC-32 of all before
//! ```
//!
//! The records are in path order, encoded as in a delta. The nodes are the top of the slice's tree,
//! complete to a depth that the count fixes, each a hash and a `u64` count. The top node is first,
//! and the children of the nth are the 2nth and the next. A walk adds up the counts that it passes
//! on its left, and so finds its records without an index.

use std::io;
use std::sync::Arc;

use rootbook_hash::Lanes;
use rootbook_io::{Disk, File};
use rootbook_protocol::{
    AssetList, BatchNumber, Hash, Leaf, OpenRecord, Path, PathProof, Published,
};
use rootbook_protocol::{Record, Subtree};

use crate::rebuild::{Stored, decode_records};
use crate::{Entry, Sink};

const PREAMBLE: &[u8; 4] = b"RBp\x01";
const NODE_BYTES: u64 = 40;
const SUM_BYTES: u64 = 4;
/// The deepest nodes hold from half this many records to this many, on average. A proof rehashes
/// one such bucket, and the nodes take 80 bytes for each.
const BUCKET_RECORDS: u64 = 64;
/// Paths are hashes, so only a damaged count makes a bucket this large.
const MOST_BUCKET_RECORDS: u64 = 1 << 16;
const CHECK_BYTES: u64 = 1 << 20;

/// Where a slice's file is, and its shape. It holds nothing open.
#[derive(Clone)]
pub struct SliceFile {
    disk: Arc<dyn Disk>,
    batch: BatchNumber,
    slice: usize,
    /// Of the slice's top node in the whole tree.
    depth: usize,
    count: u64,
}

impl SliceFile {
    pub const SUFFIX: &str = ".slice";

    pub fn new(disk: Arc<dyn Disk>, published: &Published, slice: usize) -> Self {
        let (depth, count) =
            (published.header().slicing.bits(), published.table[slice].subtree.count);
        Self { disk, batch: published.batch(), slice, depth, count }
    }

    pub fn name(&self) -> String {
        Self::name_of(self.batch, self.slice)
    }

    pub fn name_of(batch: BatchNumber, slice: usize) -> String {
        format!("{batch}.{slice:03}{}", Self::SUFFIX)
    }

    pub fn bytes(&self) -> u64 {
        self.node_offset(2 << self.levels()) + SUM_BYTES
    }

    /// Of nodes below the top one.
    fn levels(&self) -> usize {
        self.count.div_ceil(BUCKET_RECORDS).next_power_of_two().ilog2() as usize
    }

    fn record_offset(&self, record: u64) -> u64 {
        PREAMBLE.len() as u64 + record * OpenRecord::BYTES as u64
    }

    fn node_offset(&self, node: u64) -> u64 {
        self.record_offset(self.count) + (node - 1) * NODE_BYTES
    }

    /// The node `levels` below the top one on the way to `path`.
    fn node_towards(&self, path: &Path, levels: usize) -> u64 {
        let turns = self.depth..self.depth + levels;
        turns.fold(1, |node, depth| 2 * node + u64::from(path.goes_right(depth)))
    }

    /// The walk from the slice's top node to `path`, and the record there. Neither is checked.
    pub fn walk(
        &self,
        path: &Path,
        assets: &AssetList,
    ) -> io::Result<(PathProof, Option<OpenRecord>)> {
        let file = self.disk.open(&self.name())?;
        // The path alone says which nodes it passes, so the disk is asked for them all at once.
        let pair =
            |level| (self.node_offset(2 * self.node_towards(path, level)), 2 * NODE_BYTES as usize);
        let pairs: Vec<_> = (0..self.levels()).map(pair).collect();
        let mut nodes = vec![0; pairs.len() * 2 * NODE_BYTES as usize];
        file.read_many(&pairs, &mut nodes)?;

        let (mut siblings, mut first, mut count) = (Vec::new(), 0u64, self.count);
        for [left, right] in nodes.as_chunks().0.as_chunks().0 {
            if count <= 1 {
                break;
            }
            let (left, right) = (decode_node(left), decode_node(right));
            if path.goes_right(self.depth + siblings.len()) {
                (first, count) = (first.saturating_add(left.count), right.count);
                siblings.push(left.hash);
            } else {
                count = left.count;
                siblings.push(right.hash);
            }
        }
        if count > MOST_BUCKET_RECORDS || first.saturating_add(count) > self.count {
            return Err(damaged("a node miscounts its records"));
        }
        let records = self.read_records(&*file, first, count)?;
        let leaves = leaves(&records, assets)?;
        let depth = self.depth + siblings.len();
        let shares_turns = |leaf: &Leaf| count == 1 || leaf.path.shared_bits(path) >= depth;
        if !leaves.is_sorted_by(|a, b| a.path < b.path) || !leaves.iter().all(shares_turns) {
            return Err(damaged("a record is out of place"));
        }
        let record = leaves.iter().position(|leaf| leaf.path == *path).map(|at| records[at]);
        let mut walk = PathProof::through(&leaves, path, depth);
        walk.siblings.splice(..0, siblings);
        Ok((walk, record))
    }

    fn read_records(&self, file: &dyn File, first: u64, count: u64) -> io::Result<Vec<OpenRecord>> {
        self.read_encoded(file, first, count).map(|bytes| decode_records(&bytes))
    }

    fn read_encoded(&self, file: &dyn File, first: u64, count: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; count.min(self.count - first) as usize * OpenRecord::BYTES];
        file.read_at(self.record_offset(first), &mut bytes).map(|()| bytes)
    }

    /// Up to `limit` records from the `first` on, as a piece holds them.
    pub fn encoded(&self, first: u64, limit: usize) -> io::Result<Vec<u8>> {
        self.read_encoded(&*self.disk.open(&self.name())?, first, limit as u64)
    }

    pub fn draft(self, assets: Arc<AssetList>) -> SliceWriter {
        let nodes = vec![Subtree::EMPTY; 2 << self.levels()];
        SliceWriter { of: self, assets, output: None, bucket: Vec::new(), nodes }
    }
}

impl Stored for SliceFile {
    fn slice(&self) -> usize {
        self.slice
    }

    fn batch(&self) -> BatchNumber {
        self.batch
    }

    fn count(&self) -> u64 {
        self.count
    }

    fn records(&self, first: u64, limit: usize) -> io::Result<Vec<OpenRecord>> {
        self.encoded(first, limit).map(|bytes| decode_records(&bytes))
    }
}

fn damaged(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

fn leaves(records: &[OpenRecord], assets: &AssetList) -> io::Result<Vec<Leaf>> {
    Lanes::fastest().blind(records, assets).map_err(|_| damaged("a record names no known asset"))
}

fn decode_node(bytes: &[u8; NODE_BYTES as usize]) -> Subtree {
    let (hash, count) = (bytes.first_chunk(), bytes.last_chunk());
    let (hash, count) = hash.zip(count).expect("a node is a hash and a count");
    Subtree { hash: Hash(*hash), count: u64::from_be_bytes(*count) }
}

/// A slice's file while it is written. Nothing reads it, and the keeper sweeps up one that is left.
pub struct SliceWriter {
    of: SliceFile,
    assets: Arc<AssetList>,
    /// Made at the first write, which is on a thread that may block.
    output: Option<Output>,
    /// The leaves so far of the bucket that the last record is in.
    bucket: Vec<Leaf>,
    nodes: Vec<Subtree>,
}

struct Output {
    file: Arc<dyn File>,
    length: u64,
    sum: crc32fast::Hasher,
}

impl Output {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.length, bytes)?;
        self.file.start_writeback(self.length, bytes.len() as u64);
        self.length += bytes.len() as u64;
        self.sum.update(bytes);
        Ok(())
    }
}

impl Sink for SliceWriter {
    fn push(&mut self, entries: &[Entry]) -> io::Result<()> {
        let records: Vec<_> = entries.iter().map(|(_, record)| *record).collect();
        let bucket_depth = self.of.depth + self.of.levels();
        for leaf in leaves(&records, &self.assets)? {
            if self
                .bucket
                .last()
                .is_some_and(|last| last.path.shared_bits(&leaf.path) < bucket_depth)
            {
                self.close_bucket();
            }
            self.bucket.push(leaf);
        }
        let mut bytes = Vec::with_capacity(records.len() * OpenRecord::BYTES);
        records.iter().for_each(|record| record.write(&mut bytes));
        self.output()?.append(&bytes)
    }
}

impl SliceWriter {
    pub const SUFFIX: &str = ".writing";

    fn name(&self) -> String {
        self.of.name() + Self::SUFFIX
    }

    fn output(&mut self) -> io::Result<&mut Output> {
        if self.output.is_none() {
            let file = self.of.disk.create(&self.name())?;
            self.output
                .insert(Output { file, length: 0, sum: Default::default() })
                .append(PREAMBLE)?;
        }
        Ok(self.output.as_mut().expect("it has just been made"))
    }

    fn close_bucket(&mut self) {
        let Some(leaf) = self.bucket.first() else { return };
        let node = self.of.node_towards(&leaf.path, self.of.levels());
        self.nodes[node as usize] = Subtree::of(&self.bucket, self.of.depth + self.of.levels());
        self.bucket.clear();
    }

    /// Durably puts the file in place of any other, if its top node is `signed`. Blocks.
    pub fn install(mut self, signed: Subtree) -> io::Result<()> {
        self.close_bucket();
        for parent in (1..self.nodes.len() / 2).rev() {
            self.nodes[parent] = Subtree::join(self.nodes[2 * parent], self.nodes[2 * parent + 1]);
        }
        if self.nodes[1] != signed {
            return Err(damaged("the slice changed in memory while it was written"));
        }
        let encode = |node: &Subtree| node.hash.0.into_iter().chain(node.count.to_be_bytes());
        let nodes: Vec<_> = self.nodes[1..].iter().flat_map(encode).collect();
        let output = self.output()?;
        output.append(&nodes)?;
        output.append(&output.sum.clone().finalize().to_be_bytes())?;
        output.file.sync()?;
        self.of.disk.rename(&self.name(), &self.of.name())?;
        self.of.disk.sync()
    }
}

/// Reads a slice's file against its checksum, a stretch at a time.
pub struct Check {
    file: Arc<dyn File>,
    read: u64,
    summed_bytes: u64,
    sum: crc32fast::Hasher,
}

impl Check {
    pub fn start(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open(name)?;
        let summed_bytes = file.size()?.saturating_sub(SUM_BYTES);
        Ok(Self { file, read: 0, summed_bytes, sum: Default::default() })
    }

    /// How many bytes the next step reads.
    pub fn step_bytes(&self) -> u64 {
        CHECK_BYTES.min(self.summed_bytes - self.read)
    }

    /// `None` once the whole file has been found sound.
    pub fn step(mut self) -> io::Result<Option<Self>> {
        let mut bytes = vec![0; self.step_bytes() as usize];
        self.file.read_at(self.read, &mut bytes)?;
        self.sum.update(&bytes);
        self.read += bytes.len() as u64;
        if self.read < self.summed_bytes {
            return Ok(Some(self));
        }
        let mut sum = [0; SUM_BYTES as usize];
        self.file.read_at(self.summed_bytes, &mut sum)?;
        let is_sound = self.sum.finalize().to_be_bytes() == sum;
        if is_sound { Ok(None) } else { Err(damaged("it fails its checksum")) }
    }
}
