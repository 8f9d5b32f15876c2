//! Messages that arrive in small pieces, in any order among them.

use crate::messages::{LONG_GROUP, Start};
use crate::{Digest, Lanes};

/// Their bytes wait until [`Self::hash_so_far`], which has enough of each to fill the lanes.
pub struct Growing {
    lanes: Lanes,
    starts: Vec<Start>,
    waiting: Vec<Vec<u8>>,
}

impl Growing {
    /// From the first bytes of each.
    pub fn new(lanes: Lanes, beginnings: Vec<Vec<u8>>) -> Self {
        Self { lanes, starts: vec![Start::FRESH; beginnings.len()], waiting: beginnings }
    }

    /// To be added to.
    #[inline]
    pub fn end_of(&mut self, message: usize) -> Option<&mut Vec<u8>> {
        self.waiting.get_mut(message)
    }

    /// Leaves under a block of each waiting.
    pub fn hash_so_far(&mut self) {
        let groups = self.starts.chunks_mut(LONG_GROUP).zip(self.waiting.chunks_mut(LONG_GROUP));
        for (starts, waiting) in groups {
            let mut states = Vec::from_iter(starts.iter().map(|start| start.state));
            let mut blocks = Vec::from_iter(waiting.iter().map(|bytes| bytes.as_chunks().0));
            self.lanes.compress_uneven(&mut states, &mut blocks);
            for ((start, bytes), state) in starts.iter_mut().zip(waiting).zip(states) {
                let hashed = bytes.len() / 64 * 64;
                bytes.drain(..hashed);
                *start = Start { state, bytes: start.bytes + hashed };
            }
        }
    }

    /// SHA-256 of each.
    pub fn finish(self) -> Vec<Digest> {
        let ends = Vec::from_iter(self.waiting.iter().map(Vec::as_slice));
        self.lanes.long_messages_from(|message| self.starts[message], &ends)
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;

    #[test]
    fn pieces_of_any_length_give_the_digest_of_the_whole() {
        for lanes in Lanes::available() {
            let mut wholes = Vec::from_iter((0..70).map(|length| vec![7; length]));
            let mut growing = Growing::new(lanes, wholes.clone());
            for step in 0..1000 {
                let message = step * step % 69;
                let piece = vec![step as u8; step % 150];
                growing.end_of(message).unwrap().extend(&piece);
                wholes[message].extend(piece);
                if step % 97 == 0 {
                    growing.hash_so_far();
                }
            }
            let expected: Vec<Digest> = wholes.iter().map(|it| Sha256::digest(it).into()).collect();
            assert_eq!(growing.finish(), expected, "{}", lanes.name());
        }
    }
}
