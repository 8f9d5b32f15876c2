//! The SHA extensions, with two messages interleaved so that each hides the other's latency. A
//! message takes 6 of the 16 registers that these instructions can reach, so a third does not fit.
//!
//! Safety: a [`ShaNi`] exists only once the instructions have been detected, and every load and
//! store goes through a reference of exactly the width accessed.

use std::arch::x86_64::*;

use crate::constants::{ROUND_CONSTANTS, SECOND_BLOCKS};
use crate::{Block, Digest, Kernels, START};

/// Proof that the processor has the SHA extensions and SSE 4.1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShaNi(());

impl ShaNi {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(Self(()))
    }
}

impl Kernels for ShaNi {
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        // SAFETY: `self` proves that the instructions exist.
        unsafe { nodes(prefix, pairs, digests) }
    }

    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        // SAFETY: `self` proves that the instructions exist.
        unsafe { compress(states, messages) }
    }
}

/// The state as the instructions want it: words A, B, E, F, then C, D, G, H.
type Packed = [__m128i; 2];
/// Sixteen words of a message's schedule.
type Schedule = [__m128i; 4];

/// Runs the 64 rounds of every way. A macro, since a function with target features cannot be
/// forced inline.
macro_rules! rounds {
    ($states:ident, |$way:ident, $step:ident| $words:expr) => {
        rounds!($states, $way, $step, $words, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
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

#[target_feature(enable = "sha,sse4.1")]
fn nodes(prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
    let ((twos, odd), (two_digests, odd_digest)) = (pairs.as_chunks(), digests.as_chunks_mut());
    for (pairs, digests) in twos.iter().zip(two_digests) {
        nodes_in_ways::<2>(prefix, pairs, digests);
    }
    if let (Some(pair), Some(digest)) = (odd.first_chunk(), odd_digest.first_chunk_mut()) {
        nodes_in_ways::<1>(prefix, pair, digest);
    }
}

#[target_feature(enable = "sha,sse4.1")]
fn compress(states: &mut [Digest], messages: &[&[Block]]) {
    let ((twos, odd), (two_states, odd_state)) = (messages.as_chunks(), states.as_chunks_mut());
    for (messages, states) in twos.iter().zip(two_states) {
        compress_in_ways::<2>(states, messages);
    }
    if let (Some(message), Some(state)) = (odd.first_chunk(), odd_state.first_chunk_mut()) {
        compress_in_ways::<1>(state, message);
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn nodes_in_ways<const WAYS: usize>(
    prefix: u8,
    pairs: &[[Digest; 2]; WAYS],
    digests: &mut [Digest; WAYS],
) {
    let mut firsts = [[_mm_setzero_si128(); 4]; WAYS];
    for (first, pair) in firsts.iter_mut().zip(pairs) {
        // The prefix pushes every byte one place along, and the last into a second block.
        let mut previous = _mm_set1_epi8(prefix as i8);
        for (words, bytes) in first.iter_mut().zip(pair.as_flattened().as_chunks().0) {
            *words = swap_bytes(_mm_alignr_epi8(load(bytes), previous, 15));
            previous = load(bytes);
        }
    }
    let mut states = [pack(&START); WAYS];
    rounds!(states, |way, STEP| next_words::<STEP>(&mut firsts[way]));
    rounds!(states, |way, STEP| load(&SECOND_BLOCKS.groups(pairs[way][1][31])[STEP]));
    for (digest, state) in digests.iter_mut().zip(states) {
        *digest = unpack(state);
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_in_ways<const WAYS: usize>(digests: &mut [Digest; WAYS], messages: &[&[Block]; WAYS]) {
    let mut states = [[_mm_setzero_si128(); 2]; WAYS];
    for (state, digest) in states.iter_mut().zip(&*digests) {
        *state = pack(digest);
    }
    for block in 0..messages[0].len() {
        let mut schedules = [[_mm_setzero_si128(); 4]; WAYS];
        for (schedule, message) in schedules.iter_mut().zip(messages) {
            for (words, bytes) in schedule.iter_mut().zip(message[block].as_chunks().0) {
                *words = swap_bytes(load(bytes));
            }
        }
        rounds!(states, |way, STEP| next_words::<STEP>(&mut schedules[way]));
    }
    for (digest, state) in digests.iter_mut().zip(states) {
        *digest = unpack(state);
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
#[target_feature(enable = "sse4.1")]
fn pack(state: &Digest) -> Packed {
    let halves = state.as_chunks().0;
    let (abcd, efgh) = (reverse(load(&halves[0])), reverse(load(&halves[1])));
    [_mm_unpackhi_epi64(efgh, abcd), _mm_unpacklo_epi64(efgh, abcd)]
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn unpack([abef, cdgh]: Packed) -> Digest {
    let halves = [reverse(_mm_unpackhi_epi64(cdgh, abef)), reverse(_mm_unpacklo_epi64(cdgh, abef))];
    // SAFETY: both types are 32 plain bytes.
    unsafe { std::mem::transmute(halves) }
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn reverse(bytes: __m128i) -> __m128i {
    _mm_shuffle_epi8(bytes, _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15))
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
