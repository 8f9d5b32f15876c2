//! The upper tree: copy-on-write nodes in a slab, from the slice's root down to its buckets.
//!
//! A node holds its own hash and not its children's, so that a new version copies 48 bytes a node.
//! Nodes carry no reference counts: each version lists the nodes that it replaced, and that list is
//! freed whole once no older version can be read.

mod grow;
mod plan;

use std::hint::select_unpredictable;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_lanes::Digest;

pub use grow::Growth;
pub use plan::{Leaves, Part, Plan};

use crate::overlay::Link;
use crate::prefix::{PATH_BITS, Prefix};
use crate::slab::{SLOT_BITS, Slab, Slot, prefetch};

/// The levels of the binary tree that one inner node spans.
pub const DIGIT_BITS: u32 = 2;
pub const FAN_OUT: usize = 1 << DIGIT_BITS;

const HASH_WORDS: usize = 4;
const BODY_WORDS: usize = 2;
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

/// How many records a subtree has, as far as hashing cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Weight(u8);

impl Weight {
    pub const EMPTY: Self = Self(0);
    pub const LONE: Self = Self(1);
    pub const MANY: Self = Self(2);

    /// Whether the parent of the two is not hashed. A lone leaf is lifted, but never an inner node.
    #[inline]
    pub fn is_lifted_beside(self, sibling: Self) -> bool {
        self.0 + sibling.0 < Self::MANY.0
    }

    #[inline]
    pub fn at_least(self) -> usize {
        self.0.into()
    }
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
    pub fn weight(self) -> Weight {
        Weight((self.kind() as u8).min(Weight::MANY.0))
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
        Self([chain.batch, u64::from(count) << 32 | u64::from(chain.slot)])
    }
}

/// Reads give `None` where a reference is damaged, and never panic.
pub struct Nodes {
    pub slab: Slab,
}

impl Nodes {
    pub fn new(expected: u64) -> Self {
        Self { slab: Slab::new(HASH_WORDS + BODY_WORDS, expected) }
    }

    /// A slot's hash and body. Odd slots have the body first, so neither crosses a cache line.
    #[inline]
    fn parts(&self, slot: Slot) -> Option<(&[AtomicU64; HASH_WORDS], &[AtomicU64; BODY_WORDS])> {
        let words = self.slab.get_sized::<{ HASH_WORDS + BODY_WORDS }>(slot)?;
        let odd = slot as usize % 2;
        Some((
            words[odd * BODY_WORDS..].first_chunk()?,
            words[(1 - odd) * HASH_WORDS..].first_chunk()?,
        ))
    }

    /// Slot 0 is never handed out, so it holds the zeros of an empty subtree.
    #[inline]
    fn hash_words(&self, node: NodeRef) -> Option<&[AtomicU64; HASH_WORDS]> {
        Some(self.parts(select_unpredictable(node.is_empty(), 0, node.slot()))?.0)
    }

    /// A damaged reference reads as zeros, and shows as a wrong hash like any other flipped bit.
    #[inline]
    pub fn hash(&self, node: NodeRef) -> Digest {
        let mut hash = [0; 32];
        if let Some(words) = self.hash_words(node) {
            for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(words) {
                *bytes = word.load(Relaxed).to_ne_bytes();
            }
        }
        hash
    }

    /// The node as a part of `plan`.
    #[inline]
    pub fn part(&self, node: NodeRef, plan: &mut Plan) -> Part {
        plan.known(self.hash(node), node.weight())
    }

    #[inline]
    pub fn prefetch_hash(&self, node: NodeRef) {
        self.hash_words(node).into_iter().for_each(prefetch);
    }

    /// Asks ahead for what [`Self::children`] and [`Self::bucket`] read.
    #[inline]
    pub fn prefetch_body(&self, node: NodeRef) {
        self.parts(node.slot()).into_iter().for_each(|(_, body)| prefetch(body));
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
        let (_, words) = self.parts(node.slot())?;
        Some(Body(std::array::from_fn(|i| words[i].load(Relaxed))))
    }

    #[inline]
    fn write_hash(&self, slot: Slot, hash: &Digest) {
        let (words, _) = self.parts(slot).expect("the slot was allocated");
        for (word, bytes) in words.iter().zip(hash.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
    }

    #[inline]
    fn write_body(&self, slot: Slot, Body(body): Body) {
        let (_, words) = self.parts(slot).expect("the slot was allocated");
        words.iter().zip(body).for_each(|(word, value)| word.store(value, Relaxed));
    }

    /// Flips one bit of a node, as failing memory would. The hash comes first.
    pub fn flip_bit(&self, node: NodeRef, bit: usize) {
        let Some((hash, body)) = self.parts(node.slot()) else { return };
        if let Some(word) = hash.iter().chain(body).cycle().nth(bit / 64) {
            word.fetch_xor(1 << (bit % 64), Relaxed);
        }
    }
}

#[cold]
pub fn dangling(prefix: Prefix) -> crate::Damage {
    crate::Damage::in_memory(prefix, "a reference leads nowhere")
}
