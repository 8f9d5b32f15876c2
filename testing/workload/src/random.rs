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

/// A random-looking word for each word, and no two alike.
pub fn scramble(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, purpose: Purpose, stream: u64) -> Self {
        let purpose = Self(seed ^ (purpose as u64).wrapping_mul(STEP)).word();
        Self(Self(purpose ^ stream).word())
    }

    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(STEP);
        scramble(self.0)
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.word()) * u128::from(bound)) >> 64) as u64
    }

    /// One of the first `slots` slots.
    pub fn slot(&mut self, slots: u32) -> u32 {
        self.below(slots.into()) as u32
    }

    pub fn chance(&mut self, percent: u8) -> bool {
        self.below(100) < u64::from(percent)
    }
}
