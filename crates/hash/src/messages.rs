//! Padding messages, and keeping the lanes full when their lengths differ.

use crate::{Block, Digest, Lanes, START};

/// The byte 0x80 and the 64-bit length.
const PADDING_BYTES: usize = 9;
/// Messages padded at a time: enough to fill the lanes, few enough to stay in the first cache.
pub const GROUP: usize = 32;
/// Long messages in progress at a time. More than fill the lanes, since some end early.
pub const LONG_GROUP: usize = 64;

/// A state from which messages go on, and how many bytes led to it.
#[derive(Clone, Copy)]
pub struct Start {
    pub state: Digest,
    pub bytes: usize,
}

impl Start {
    pub const FRESH: Self = Self { state: START, bytes: 0 };
}

impl Lanes {
    /// SHA-256 of each message, whatever their lengths. It takes 32 or more to fill the lanes.
    pub fn long_messages(self, messages: &[&[u8]]) -> Vec<Digest> {
        self.long_messages_from(|_| Start::FRESH, messages)
    }

    /// The same for what is left of each, after its `start`.
    pub(crate) fn long_messages_from(
        self,
        start: impl Fn(usize) -> Start,
        messages: &[&[u8]],
    ) -> Vec<Digest> {
        let mut digests = Vec::from_iter((0..messages.len()).map(|i| start(i).state));
        let groups = messages.chunks(LONG_GROUP).zip(digests.chunks_mut(LONG_GROUP));
        for (first, (messages, states)) in (0..).step_by(LONG_GROUP).zip(groups) {
            let mut ends = vec![[[0; 64]; 2]; messages.len()];
            let (mut bodies, mut tails) = ([&[][..]; LONG_GROUP], [&[][..]; LONG_GROUP]);
            for (i, (message, end)) in messages.iter().zip(&mut ends).enumerate() {
                let (body, rest) = message.as_chunks();
                end[0][..rest.len()].copy_from_slice(rest);
                let total = start(first + i).bytes + message.len();
                (bodies[i], tails[i]) = (body, pad(end, rest.len(), total));
            }
            self.compress_uneven(states, &mut bodies[..messages.len()]);
            self.compress_uneven(states, &mut tails[..messages.len()]);
        }
        digests
    }

    /// Hashes a message of one block for each item. `write` puts it at the start of a block of
    /// zeros, and returns its length, which must leave room for the padding.
    #[inline]
    pub(crate) fn short_messages<T>(
        self,
        items: &[T],
        digests: &mut [Digest],
        mut write: impl FnMut(&T, &mut Block) -> usize,
    ) {
        assert_eq!(items.len(), digests.len());
        let mut slots = [[[0; 64]; 1]; GROUP];
        for (items, digests) in items.chunks(GROUP).zip(digests.chunks_mut(GROUP)) {
            self.group(&Start::FRESH, &mut slots, digests, |i, [block]| write(&items[i], block));
        }
    }

    /// Hashes up to [`GROUP`] messages. `write` puts message `i` at the start of a slot whose first
    /// block is zeros, and returns its length.
    #[inline]
    pub(crate) fn group<const BLOCKS: usize>(
        self,
        start: &Start,
        slots: &mut [[Block; BLOCKS]],
        digests: &mut [Digest],
        mut write: impl FnMut(usize, &mut [Block; BLOCKS]) -> usize,
    ) {
        let (count, mut messages, mut blocks) = (digests.len(), [&[][..]; GROUP], 0);
        for (i, (slot, message)) in slots[..count].iter_mut().zip(&mut messages).enumerate() {
            slot[0] = [0; 64];
            let length = write(i, slot);
            *message = pad(slot, length, start.bytes + length);
            blocks += message.len();
        }
        digests.fill(start.state);
        if blocks == count {
            self.compress(digests, &messages[..count]);
        } else {
            self.compress_uneven(digests, &mut messages[..count]);
        }
    }

    /// Takes each state through its message. All go on together until the shortest ends, and the
    /// rest then close ranks, so only the last set of lanes is ever partly empty.
    pub(crate) fn compress_uneven(self, states: &mut [Digest], messages: &mut [&[Block]]) {
        let mut places = [0; LONG_GROUP];
        let mut running = [START; LONG_GROUP];
        let mut steps = [&[][..]; LONG_GROUP];
        let lengths = |messages: &[&[Block]]| {
            messages.iter().map(|message| message.len()).filter(|&blocks| blocks > 0).min()
        };
        while let Some(shortest) = lengths(messages) {
            let mut count = 0;
            for (place, message) in messages.iter_mut().enumerate() {
                if let Some((step, rest)) = message.split_at_checked(shortest) {
                    (places[count], running[count], steps[count]) = (place, states[place], step);
                    *message = rest;
                    count += 1;
                }
            }
            self.compress(&mut running[..count], &steps[..count]);
            for (&place, &state) in places[..count].iter().zip(&running) {
                states[place] = state;
            }
        }
    }
}

/// Pads the last `length` bytes of a message of `total`, and returns the blocks that they take.
/// Whatever they leave of the first block must be zeros.
#[inline]
fn pad(blocks: &mut [Block], length: usize, total: usize) -> &[Block] {
    let blocks = &mut blocks[..(length + PADDING_BYTES).div_ceil(64)];
    let bytes = blocks.as_flattened_mut();
    if bytes.len() > 64 {
        bytes[length..].fill(0);
    }
    bytes[length] = 0x80;
    *bytes.last_chunk_mut().expect("there is a block") = (8 * total as u64).to_be_bytes();
    blocks
}
