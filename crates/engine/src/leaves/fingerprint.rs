//! Telling a blind path from another that has its cell and key.
//!
//! Three multiply-shift hashes, each strongly universal and under multipliers of its own. Whatever
//! two paths a ledger picks, their fingerprints are equal for one choice of the multipliers in 2^80.
//! No computing improves on that, and a wrong guess is signed evidence. `journal/leaves.md` has why
//! no more bits fit, and why none at all would take a read of the disk for each change.

use rootbook_protocol::Path;

pub const FINGERPRINT_BITS: u32 = 80;

pub struct Fingerprinter {
    multipliers: [[u64; 9]; 3],
    mask: u128,
}

impl Fingerprinter {
    /// Keeps the highest `bits` of each fingerprint. The multipliers must be secret.
    pub fn new(multipliers: [[u64; 9]; 3], bits: u32) -> Self {
        let all = (1 << FINGERPRINT_BITS) - 1;
        Self { multipliers, mask: all & !(all >> bits.min(FINGERPRINT_BITS)) }
    }

    #[inline]
    pub fn of(&self, path: &Path) -> u128 {
        let words = path.0.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
        let hash = |[first, rest @ ..]: [u64; 9]| {
            let products = words.clone().zip(rest).map(|(word, it)| word.wrapping_mul(it));
            u128::from(products.fold(first, u64::wrapping_add) >> 32)
        };
        let [low, middle, high] = self.multipliers.map(hash);
        (high << 64 | middle << 32 | low) & self.mask
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rootbook_protocol::sha256;

    use super::*;

    /// So no part is a copy of another, or leaves out a word of the path.
    #[test]
    fn every_bit_of_a_path_moves_every_bit_of_its_fingerprint_in_a_way_of_its_own() {
        let draw = |seed: u8, part: usize, word: usize| {
            u64::from_be_bytes(sha256(&[&[seed, part as u8, word as u8]]).as_chunks().0[0])
        };
        let secrets = (0..64).map(|seed| {
            let multipliers = [0, 1, 2].map(|part| std::array::from_fn(|at| draw(seed, part, at)));
            Fingerprinter::new(multipliers, FINGERPRINT_BITS)
        });
        let secrets = Vec::from_iter(secrets);
        let path = Path([7; 32]);
        for depth in 0..256 {
            let moved = secrets.iter().map(|it| it.of(&path) ^ it.of(&path.turned(depth)));
            let moved = Vec::from_iter(moved);
            let way = |bit: u32| moved.iter().fold(0, |way, moved| way << 1 | moved >> bit & 1);
            let ways = BTreeSet::from_iter((0..FINGERPRINT_BITS).map(way));
            assert!(ways.len() == FINGERPRINT_BITS as usize && !ways.contains(&0), "bit {depth}");
        }
    }
}
