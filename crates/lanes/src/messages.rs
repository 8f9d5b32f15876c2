//! Padding short messages of mixed lengths, and sorting them into lanes.

use crate::state::{self, INITIAL, State};
use crate::{Block, Digest, Lanes};

const MAX_BLOCKS: usize = 4;
/// The byte 0x80 and the 64-bit length.
const PADDING_BYTES: usize = 9;
/// Messages padded at a time: enough to fill the lanes, few enough to stay in the first cache.
const GROUP: usize = 32;

/// One message, as it is being written.
pub struct Message<'a> {
    bytes: &'a mut [u8],
    length: usize,
}

impl Message<'_> {
    pub const MAX_BYTES: usize = MAX_BLOCKS * 64 - PADDING_BYTES;

    /// Panics past [`Self::MAX_BYTES`].
    #[inline]
    pub fn push(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
        self
    }

    /// Pushes the first `length` bytes of `padded`, whose others are zeros. A copy of fixed size
    /// is far cheaper than one whose size varies.
    #[inline]
    pub(crate) fn push_padded<const N: usize>(
        &mut self,
        padded: &[u8; N],
        length: usize,
    ) -> &mut Self {
        self.push(padded).length -= N - length;
        self
    }
}

/// An HMAC-SHA256 key, with the two blocks that depend on it alone already hashed.
#[derive(Clone)]
pub struct HmacKey {
    inner: State,
    outer: State,
}

impl HmacKey {
    pub fn new(key: &[u8; 32]) -> Self {
        let after_pad = |pad: u8| {
            let mut running = INITIAL;
            let block = std::array::from_fn(|i| key.get(i).unwrap_or(&0) ^ pad);
            state::compress(&mut running, &block);
            running
        };
        Self { inner: after_pad(0x36), outer: after_pad(0x5c) }
    }
}

impl Lanes {
    /// `digests[i]` becomes SHA-256 of whatever `write(i, _)` pushes.
    pub fn messages(self, digests: &mut [Digest], write: impl FnMut(usize, &mut Message)) {
        self.resume(&INITIAL, 0, digests, write);
    }

    /// SHA-256 of a message for each item, which `write` puts at the start of a block of zeros. It
    /// returns the length, which leaves room for the padding.
    #[inline]
    pub(crate) fn short_messages<T>(
        self,
        items: &[T],
        mut write: impl FnMut(&T, &mut Block) -> usize,
    ) -> Vec<Digest> {
        let mut digests = vec![[0; 32]; items.len()];
        let mut blocks = [[0; 64]; GROUP];
        for (items, digests) in items.chunks(GROUP).zip(digests.chunks_mut(GROUP)) {
            for (item, block) in items.iter().zip(&mut blocks) {
                *block = [0; 64];
                let length = write(item, block);
                assert!(length + PADDING_BYTES <= 64);
                pad(std::slice::from_mut(block), length, 0);
            }
            self.padded(&INITIAL, 1, &blocks[..items.len()], digests);
        }
        digests
    }

    /// `digests[i]` becomes HMAC-SHA256 of whatever `write(i, _)` pushes.
    pub fn hmacs(
        self,
        key: &HmacKey,
        digests: &mut [Digest],
        write: impl FnMut(usize, &mut Message),
    ) {
        let mut inner = vec![[0; 32]; digests.len()];
        self.resume(&key.inner, 64, &mut inner, write);
        self.resume(&key.outer, 64, digests, |i, message| _ = message.push(&inner[i]));
    }

    /// Hashes messages that each follow `skipped` bytes, which led to the state `start`.
    fn resume(
        self,
        start: &State,
        skipped: usize,
        digests: &mut [Digest],
        mut write: impl FnMut(usize, &mut Message),
    ) {
        // A message is written where it belongs if it fits one block, as nearly all do. It may run
        // on into the places of the next ones, and is then moved to a group of its own width.
        let mut short = [[0; 64]; GROUP + MAX_BLOCKS];
        let mut long: [Group; MAX_BLOCKS - 1] = Default::default();
        for first in (0..digests.len()).step_by(GROUP) {
            let count = GROUP.min(digests.len() - first);
            let mut any_short = false;
            for place in 0..count {
                let blocks = &mut short[place..place + MAX_BLOCKS];
                blocks[0] = [0; 64];
                let bytes = &mut blocks.as_flattened_mut()[..Message::MAX_BYTES];
                let mut message = Message { bytes, length: 0 };
                write(first + place, &mut message);
                let length = message.length;
                match pad(blocks, length, skipped) {
                    1 => any_short = true,
                    width => long[width - 2].push(first + place, &blocks[..width]),
                }
            }
            if any_short {
                self.padded(start, 1, &short[..count], &mut digests[first..first + count]);
            }
            let is_last = first + count == digests.len();
            for group in &mut long {
                if group.places.len() >= GROUP || is_last {
                    group.finish(self, start, digests);
                }
            }
        }
    }
}

/// Pads a message whose first block began as zeros, and returns its width in blocks.
#[inline]
fn pad(blocks: &mut [Block], length: usize, skipped: usize) -> usize {
    let width = (length + PADDING_BYTES).div_ceil(64);
    let bytes = blocks[..width].as_flattened_mut();
    if width > 1 {
        bytes[length..].fill(0);
    }
    bytes[length] = 0x80;
    let bits = 8 * (skipped + length) as u64;
    bytes[64 * width - 8..].copy_from_slice(&bits.to_be_bytes());
    width
}

/// Padded messages of one width, and where their digests go.
#[derive(Default)]
struct Group {
    places: Vec<usize>,
    blocks: Vec<Block>,
}

impl Group {
    fn push(&mut self, place: usize, blocks: &[Block]) {
        self.places.push(place);
        self.blocks.extend_from_slice(blocks);
    }

    fn finish(&mut self, lanes: Lanes, start: &State, digests: &mut [Digest]) {
        let Some(width) = self.blocks.len().checked_div(self.places.len()) else { return };
        let mut finished = [[0; 32]; 2 * GROUP];
        lanes.padded(start, width, &self.blocks, &mut finished[..self.places.len()]);
        for (place, digest) in self.places.drain(..).zip(finished) {
            digests[place] = digest;
        }
        self.blocks.clear();
    }
}
