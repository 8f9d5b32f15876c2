//! One message at a time, through the `sha2` crate.

use crate::state::{self, INITIAL, NODE_BITS, State};
use crate::{Block, Digest};

pub fn nodes(prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
    let mut blocks = [[0; 64]; 2];
    blocks[0][0] = prefix;
    blocks[1][1] = 0x80;
    blocks[1][60..].copy_from_slice(&NODE_BITS.to_be_bytes());
    for (pair, digest) in pairs.iter().zip(digests) {
        blocks.as_flattened_mut()[1..65].copy_from_slice(pair.as_flattened());
        padded(&INITIAL, 2, &blocks, std::slice::from_mut(digest));
    }
}

pub fn padded(start: &State, width: usize, blocks: &[Block], digests: &mut [Digest]) {
    for (message, digest) in blocks.chunks_exact(width).zip(digests) {
        let mut running = *start;
        message.iter().for_each(|block| state::compress(&mut running, block));
        *digest = state::digest(&running);
    }
}
