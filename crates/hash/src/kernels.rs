//! What every back end implements.

use crate::constants;

pub type Digest = [u8; 32];
pub type Block = [u8; 64];

/// The state before the first block. States are kept as digests are, in big-endian words.
pub const START: Digest = {
    let (mut bytes, mut at) = ([0; 32], 0);
    while at < 32 {
        bytes[at] = constants::INITIAL[at / 4].to_be_bytes()[at % 4];
        at += 1;
    }
    bytes
};

/// What a back end provides. Both slices of a call have the same length.
pub trait Kernels: Copy {
    /// See [`Lanes::nodes`](crate::Lanes::nodes).
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]);

    /// Takes each state through its message. All the messages have as many blocks.
    fn compress(self, states: &mut [Digest], messages: &[&[Block]]);
}
