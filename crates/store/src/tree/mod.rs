//! The upper tree: copy-on-write nodes in a slab, from the slice's root down to its buckets.
//!
//! A node holds its own hash and not its children's, so that a new version copies 48 bytes a node.
//! Nodes carry no reference counts: each version lists the nodes that it replaced, and that list is
//! freed whole once no older version can be read.

mod grow;
mod plan;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_lanes::Digest;

pub use grow::{Child, Growth};
pub use plan::{Part, Plan};

use crate::overlay::Link;
use crate::prefix::{PATH_BITS, Prefix};
use crate::slab::{SLOT_BITS, Slab, Slot, prefetch};

/// The levels of the binary tree that one inner node spans.
pub const DIGIT_BITS: u32 = 2;
pub const FAN_OUT: usize = 1 << DIGIT_BITS;

const HASH_WORDS: usize = 4;
const BODY_WORDS: usize = if FAN_OUT > 4 { FAN_OUT / 2 } else { 2 };
pub const NODE_BYTES: u64 = 8 * (HASH_WORDS + BODY_WORDS) as u64;

/// A slot and what it holds, so that a parent can plan around a child without reading it.
#[derive(Clone, Copy, Debug)]
pub struct NodeRef(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Empty,
    /// A bucket of one record, whose hash is that leaf's.
    Lone,
    Bucket,
    /// Always has at least two records beneath it.
    Inner,
}

impl NodeRef {
    pub const EMPTY: Self = Self(0);

    fn new(kind: Kind, slot: Slot) -> Self {
        Self((kind as u32) << SLOT_BITS | slot)
    }

    #[inline]
    pub fn kind(self) -> Kind {
        [Kind::Empty, Kind::Lone, Kind::Bucket, Kind::Inner][(self.0 >> SLOT_BITS) as usize % 4]
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.kind() == Kind::Empty
    }

    #[inline]
    pub fn slot(self) -> Slot {
        self.0 % (1 << SLOT_BITS)
    }
}

/// A short run of records that has no nodes inside, and is rehashed whenever it is touched.
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    pub count: u32,
    pub chain: Link,
}

/// What follows a node's hash.
#[derive(Clone, Copy)]
struct Body([u64; BODY_WORDS]);

impl From<[NodeRef; FAN_OUT]> for Body {
    fn from(children: [NodeRef; FAN_OUT]) -> Self {
        let mut words = [0; BODY_WORDS];
        for (word, [low, high]) in words.iter_mut().zip(children.as_chunks().0) {
            *word = u64::from(high.0) << 32 | u64::from(low.0);
        }
        Self(words)
    }
}

impl From<Bucket> for Body {
    fn from(Bucket { count, chain }: Bucket) -> Self {
        let mut words = [0; BODY_WORDS];
        words[..2].copy_from_slice(&[chain.batch, u64::from(count) << 32 | u64::from(chain.slot)]);
        Self(words)
    }
}

type StoredHash = [AtomicU64; HASH_WORDS];

#[inline]
fn read_hash(words: &StoredHash) -> Digest {
    let mut hash = [0; 32];
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.load(Relaxed).to_ne_bytes();
    }
    hash
}

/// Reads give `None` where a reference is damaged, and never panic.
pub struct Nodes {
    pub slab: Slab,
}

impl Nodes {
    pub fn new(expected: u64) -> Self {
        Self { slab: Slab::new(HASH_WORDS + BODY_WORDS, expected) }
    }

    #[inline]
    fn hash(&self, slot: Slot) -> Option<&StoredHash> {
        self.slab.get(slot)?.first_chunk()
    }

    /// Asks ahead for what [`Self::children`] and [`Self::bucket`] read.
    #[inline]
    pub fn prefetch_body(&self, node: NodeRef) {
        self.slab.get(node.slot()).and_then(<[_]>::last).into_iter().for_each(prefetch);
    }

    /// The children of an inner node at `depth`. The limit on depth ends a walk round a cycle.
    #[inline]
    pub fn children(&self, node: NodeRef, depth: u32) -> Option<[NodeRef; FAN_OUT]> {
        let Body(words) = self.body(node).filter(|_| depth + DIGIT_BITS <= PATH_BITS)?;
        Some(std::array::from_fn(|i| NodeRef((words[i / 2] >> (i % 2 * 32)) as u32)))
    }

    /// The bucket of a node that is not inner.
    #[inline]
    pub fn bucket(&self, node: NodeRef) -> Option<Bucket> {
        if node.is_empty() {
            return Some(Bucket { count: 0, chain: Link::end(u64::MAX) });
        }
        let Body(words) = self.body(node)?;
        let chain = Link { batch: words[0], slot: words[1] as Slot };
        Some(Bucket { count: (words[1] >> 32) as u32, chain })
    }

    #[inline]
    fn body(&self, node: NodeRef) -> Option<Body> {
        let words = &self.slab.get(node.slot())?[HASH_WORDS..][..BODY_WORDS];
        Some(Body(std::array::from_fn(|i| words[i].load(Relaxed))))
    }

    #[inline]
    fn write(&self, slot: Slot, hash: &Digest, Body(body): Body) {
        let words = self.slab.get(slot).expect("the slot was allocated");
        for (word, bytes) in words[..HASH_WORDS].iter().zip(hash.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        for (word, value) in words[HASH_WORDS..][..BODY_WORDS].iter().zip(body) {
            word.store(value, Relaxed);
        }
    }

    /// Flips one bit of a node, as failing memory would. The hash comes first.
    pub fn flip_bit(&self, node: NodeRef, bit: usize) {
        if let Some(words) = self.slab.get(node.slot()) {
            words[bit / 64 % words.len()].fetch_xor(1 << (bit % 64), Relaxed);
        }
    }
}

#[cold]
pub fn dangling(prefix: Prefix) -> crate::Damage {
    crate::Damage::in_memory(prefix, "a reference leads nowhere")
}
