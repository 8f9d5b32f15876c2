//! The constants of SHA-256 (FIPS 180-4), and schedules that follow from them.

pub const INITIAL: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// A tree node is one prefix byte and two digests.
pub const NODE_BITS: u32 = 65 * 8;

/// A node's second block is one byte and padding, and there are only 256 such
/// blocks. These are their schedules with the round constants added, as little-endian words.
#[repr(align(64))]
pub struct SecondBlocks([[[u8; 4]; 64]; 256]);

pub static SECOND_BLOCKS: SecondBlocks = {
    let mut table = [[[0; 4]; 64]; 256];
    let mut byte = 0;
    while byte < 256 {
        let (mut words, mut t) = ([0u32; 64], 0);
        (words[0], words[15]) = (u32::from_be_bytes([byte as u8, 0x80, 0, 0]), NODE_BITS);
        while t < 64 {
            if t >= 16 {
                let (w15, w2) = (words[t - 15], words[t - 2]);
                let s0 = w15.rotate_right(7) ^ w15.rotate_right(18) ^ w15 >> 3;
                let s1 = w2.rotate_right(17) ^ w2.rotate_right(19) ^ w2 >> 10;
                words[t] =
                    words[t - 16].wrapping_add(s0).wrapping_add(words[t - 7]).wrapping_add(s1);
            }
            table[byte][t] = words[t].wrapping_add(ROUND_CONSTANTS[t]).to_le_bytes();
            t += 1;
        }
        byte += 1;
    }
    SecondBlocks(table)
};

impl SecondBlocks {
    #[inline(always)]
    pub fn sum(&self, last_byte: u8, round: usize) -> u32 {
        u32::from_le_bytes(self.0[usize::from(last_byte)][round])
    }

    /// The sums of every round, in groups of `BYTES`.
    #[inline(always)]
    pub fn groups<const BYTES: usize>(&self, last_byte: u8) -> &[[u8; BYTES]] {
        self.0[usize::from(last_byte)].as_flattened().as_chunks().0
    }
}
