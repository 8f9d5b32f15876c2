//! Random numbers that are the same on every machine and in every release.
//!
//! A seed names a genesis and all its batches, so a library's generator, which may change with its
//! version, will not do. This is SplitMix64.

const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// What a stream of numbers is for. Streams with different purposes are unrelated.
#[derive(Clone, Copy)]
pub enum Purpose {
    Secret = 1,
    Amount = 2,
    Batch = 3,
    Proof = 4,
    Assets = 5,
    Accounts = 6,
    Arrivals = 7,
}

pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, purpose: Purpose, stream: u64) -> Self {
        let purpose = Self(seed ^ (purpose as u64).wrapping_mul(STEP)).next();
        Self(Self(purpose ^ stream).next())
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(STEP);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }

    pub fn chance(&mut self, percent: u8) -> bool {
        self.below(100) < u64::from(percent)
    }
}
