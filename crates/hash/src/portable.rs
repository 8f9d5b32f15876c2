//! One message at a time, through the `sha2` crate.

use crate::constants::NODE_BITS;
use crate::{Block, Digest, Kernels, START};

#[derive(Clone, Copy)]
pub struct Portable;

impl Kernels for Portable {
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        let mut blocks = [[0; 64]; 2];
        (blocks[0][0], blocks[1][1]) = (prefix, 0x80);
        blocks[1][60..].copy_from_slice(&NODE_BITS.to_be_bytes());
        for (pair, digest) in pairs.iter().zip(digests) {
            blocks.as_flattened_mut()[1..65].copy_from_slice(pair.as_flattened());
            *digest = START;
            self.compress(std::slice::from_mut(digest), &[&blocks]);
        }
    }

    #[inline]
    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        for (state, message) in states.iter_mut().zip(messages) {
            let state = state.as_chunks_mut().0;
            let mut words = std::array::from_fn(|i| u32::from_be_bytes(state[i]));
            for block in *message {
                sha2::compress256(&mut words, std::slice::from_ref(block.into()));
            }
            state.copy_from_slice(&words.map(u32::to_be_bytes));
        }
    }
}
