//! What the slices of leaves in one store have in common.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use rootbook_io::Entropy;
use rootbook_protocol::sha256;

use super::fingerprint::FINGERPRINT_BITS;

/// For a store that proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeafSettings {
    /// A smaller slice keeps its records.
    pub from_entries: u64,
    /// Of a key and a fingerprint. Only tests want fewer than [all](Self::ALL_BITS), to make
    /// collisions common.
    pub key_bits: u32,
    pub fingerprint_bits: u32,
}

impl LeafSettings {
    pub const ALL_BITS: [u32; 2] = [u32::BITS, FINGERPRINT_BITS];
}

/// What a store that keeps leaves has beyond another.
pub struct Keeping {
    pub settings: LeafSettings,
    secret: [[u8; 8]; 4],
    draws: AtomicU64,
    /// The most amounts of a block of any segment so far that were too long for their entries.
    pub long_amounts: AtomicUsize,
}

impl Keeping {
    pub fn new(settings: LeafSettings, entropy: &dyn Entropy) -> Self {
        let secret = [(); 4].map(|()| entropy.next_u64().to_be_bytes());
        Self { settings, secret, draws: 0.into(), long_amounts: 0.into() }
    }

    /// Numbers that nobody outside can know, and new ones at each call.
    pub fn draw<const N: usize>(&self) -> [u64; N] {
        std::array::from_fn(|_| {
            let drawn = sha256(&[
                self.secret.as_flattened(),
                &self.draws.fetch_add(1, Relaxed).to_be_bytes(),
            ]);
            u64::from_be_bytes(drawn.as_chunks().0[0])
        })
    }
}
