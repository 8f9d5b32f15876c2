//! The SHA extensions, with two messages interleaved so that each hides the other's latency.
//!
//! Safety: a [`ShaNi`] exists only once the instructions have been detected, and every load and
//! store goes through a reference of exactly the width accessed.

use std::arch::x86_64::*;

use crate::state::{INITIAL, NODE_BITS, ROUND_CONSTANTS, State};
use crate::{Block, Digest};

/// A message takes 6 of the 16 registers that these instructions can reach.
const WAYS: usize = 2;

/// Proof that the processor has the SHA extensions and SSE 4.1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShaNi(());

impl ShaNi {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(Self(()))
    }

    pub fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        // SAFETY: `self` proves that the instructions exist.
        unsafe { nodes(prefix, pairs, digests) }
    }

    pub fn padded(self, start: &State, width: usize, blocks: &[Block], digests: &mut [Digest]) {
        // SAFETY: `self` proves that the instructions exist.
        unsafe { padded(start, width, blocks, digests) }
    }
}

/// The state as the instructions want it: words A, B, E, F, then C, D, G, H.
type Packed = [__m128i; 2];
/// Sixteen words of a message's schedule.
type Schedule = [__m128i; 4];

/// Runs the 64 rounds of every way. A macro, since a function with target features cannot be
/// forced inline.
macro_rules! compress {
    ($states:ident, |$way:ident, $step:ident| $words:expr) => {
        compress!($states, $way, $step, $words, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($states:ident, $way:ident, $step:ident, $words:expr, $($value:literal)*) => {{
        let mut working = $states;
        $(for ($way, [abef, cdgh]) in working.iter_mut().enumerate() {
            const $step: usize = $value;
            let words = $words;
            *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, words);
            *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32(words, 0x0e));
        })*
        for (state, working) in $states.as_flattened_mut().iter_mut().zip(working.as_flattened()) {
            *state = _mm_add_epi32(*state, *working);
        }
    }};
}

/// A node's second block is one byte and padding, so there are only 256. These are their
/// schedules, with the round constants added.
static SECOND_BLOCKS: [[__m128i; 16]; 256] = {
    let mut table = [[0u32; 64]; 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] = second_block(byte as u8);
        byte += 1;
    }
    // SAFETY: both types are plain words of the same size in all.
    unsafe { std::mem::transmute(table) }
};

const fn second_block(last_byte: u8) -> [u32; 64] {
    let mut words = [0u32; 64];
    (words[0], words[15]) = (u32::from_be_bytes([last_byte, 0x80, 0, 0]), NODE_BITS);
    let (mut sums, mut t) = (ROUND_CONSTANTS, 0);
    while t < 64 {
        if t >= 16 {
            let (w15, w2) = (words[t - 15], words[t - 2]);
            let s0 = w15.rotate_right(7) ^ w15.rotate_right(18) ^ w15 >> 3;
            let s1 = w2.rotate_right(17) ^ w2.rotate_right(19) ^ w2 >> 10;
            words[t] = words[t - 16].wrapping_add(s0).wrapping_add(words[t - 7]).wrapping_add(s1);
        }
        sums[t] = sums[t].wrapping_add(words[t]);
        t += 1;
    }
    sums
}

#[target_feature(enable = "sha,sse4.1")]
fn nodes(prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
    for (pairs, digests) in pairs.chunks(WAYS).zip(digests.chunks_mut(WAYS)) {
        let mut firsts = [[_mm_setzero_si128(); 4]; WAYS];
        let mut seconds = [&SECOND_BLOCKS[0]; WAYS];
        for way in 0..WAYS {
            // The prefix pushes every byte one place along, and the last into a second block.
            let pair = pairs[way.min(pairs.len() - 1)].as_flattened();
            let mut previous = _mm_set1_epi8(prefix as i8);
            for (words, bytes) in firsts[way].iter_mut().zip(pair.as_chunks().0) {
                *words = swap_bytes(_mm_alignr_epi8(load(bytes), previous, 15));
                previous = load(bytes);
            }
            seconds[way] = &SECOND_BLOCKS[usize::from(pair[63])];
        }
        let mut states = [pack(&INITIAL); WAYS];
        compress!(states, |way, STEP| next_words::<STEP>(&mut firsts[way]));
        compress!(states, |way, STEP| seconds[way][STEP]);
        store(states, digests);
    }
}

#[target_feature(enable = "sha,sse4.1")]
fn padded(start: &State, width: usize, blocks: &[Block], digests: &mut [Digest]) {
    for (blocks, digests) in blocks.chunks(WAYS * width).zip(digests.chunks_mut(WAYS)) {
        let mut states = [pack(start); WAYS];
        for block in 0..width {
            let mut schedules = [[_mm_setzero_si128(); 4]; WAYS];
            for (way, schedule) in schedules.iter_mut().enumerate() {
                let quarters = blocks[way.min(digests.len() - 1) * width + block].as_chunks().0;
                for (words, bytes) in schedule.iter_mut().zip(quarters) {
                    *words = swap_bytes(load(bytes));
                }
            }
            compress!(states, |way, STEP| next_words::<STEP>(&mut schedules[way]));
        }
        store(states, digests);
    }
}

/// The words for four rounds, with their constants added.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn next_words<const STEP: usize>(schedule: &mut Schedule) -> __m128i {
    if STEP >= 4 {
        let back = |steps: usize| schedule[(STEP + 4 - steps) % 4];
        let partial = _mm_sha256msg1_epu32(back(4), back(3));
        let partial = _mm_add_epi32(partial, _mm_alignr_epi8(back(1), back(2), 4));
        schedule[STEP % 4] = _mm_sha256msg2_epu32(partial, back(1));
    }
    let constant = |i: usize| ROUND_CONSTANTS[4 * STEP + i] as i32;
    let constants = _mm_set_epi32(constant(3), constant(2), constant(1), constant(0));
    _mm_add_epi32(schedule[STEP % 4], constants)
}

#[inline]
#[target_feature(enable = "sse2")]
fn pack(state: &State) -> Packed {
    let [a, b, c, d, e, f, g, h] = state.map(|word| word as i32);
    [_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)]
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn store(states: [Packed; WAYS], digests: &mut [Digest]) {
    let reverse = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    for ([abef, cdgh], digest) in states.into_iter().zip(digests) {
        let front = _mm_shuffle_epi8(_mm_unpackhi_epi64(cdgh, abef), reverse);
        let back = _mm_shuffle_epi8(_mm_unpacklo_epi64(cdgh, abef), reverse);
        // SAFETY: both types are 32 plain bytes.
        *digest = unsafe { std::mem::transmute::<Packed, Digest>([front, back]) };
    }
}

#[inline]
fn load(bytes: &[u8; 16]) -> __m128i {
    // SAFETY: `bytes` is 16 bytes long, and the load needs no alignment.
    unsafe { _mm_loadu_si128(bytes.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn swap_bytes(words: __m128i) -> __m128i {
    _mm_shuffle_epi8(words, _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
}
