//! Sixteen messages at once: each 512-bit register holds one word of all sixteen.
//!
//! Safety: an [`Avx512`] exists only once the instructions have been detected, and every load and
//! store goes through a reference of exactly the width accessed.

use std::arch::asm;
use std::arch::x86_64::*;

use crate::state::{INITIAL, NODE_BITS, ROUND_CONSTANTS, State};
use crate::{Block, Digest};

pub const LANES: usize = 16;

/// Proof that the processor has AVX-512 F and BW.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self(()))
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

type Word = __m512i;

/// Repeats a statement with a constant index, so that arrays indexed by it stay in registers.
macro_rules! unrolled {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// Runs the 64 rounds in place. A macro, since a function with target features cannot be forced
/// inline, and a node's second block is nearly all constants that then fold away.
macro_rules! compress {
    ($state:ident, $schedule:ident) => {{
        let mut working = $state;
        unrolled!(t in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            working = round(working, $schedule[t], t);
        });
        unrolled!(t in [
            16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39
            40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63
        ] {
            let back = |places: usize| $schedule[(t - places) % 16];
            $schedule[t % 16] = extend([back(16), back(15), back(7), back(2)]);
            working = round(working, $schedule[t % 16], t);
        });
        unrolled!(i in [0 1 2 3 4 5 6 7] { $state[i] = _mm512_add_epi32($state[i], working[i]); });
    }};
}

#[target_feature(enable = "avx512f,avx512bw")]
fn nodes(prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
    for (pairs, digests) in pairs.chunks(LANES).zip(digests.chunks_mut(LANES)) {
        let words = load(pairs.len(), |lane| pairs[lane].as_flattened());
        // The prefix pushes every byte of the pair one place along, and the last into a second block.
        let mut first = words;
        let mut previous = splat(prefix.into());
        for (shifted, word) in first.iter_mut().zip(words) {
            *shifted = _mm512_or_si512(_mm512_slli_epi32(previous, 24), _mm512_srli_epi32(word, 8));
            previous = word;
        }
        let mut second = [splat(0); 16];
        second[0] = _mm512_or_si512(_mm512_slli_epi32(previous, 24), splat(0x0080_0000));
        second[15] = splat(NODE_BITS);

        let mut state = splat_state(&INITIAL);
        compress!(state, first);
        compress!(state, second);
        store(state, digests);
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn padded(start: &State, width: usize, blocks: &[Block], digests: &mut [Digest]) {
    for (blocks, digests) in blocks.chunks(LANES * width).zip(digests.chunks_mut(LANES)) {
        let mut state = splat_state(start);
        for block in 0..width {
            let mut schedule = load(digests.len(), |lane| &blocks[lane * width + block]);
            compress!(state, schedule);
        }
        store(state, digests);
    }
}

// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[inline]
#[target_feature(enable = "avx512f")]
fn round([a, b, c, d, e, f, g, h]: [Word; 8], word: Word, t: usize) -> [Word; 8] {
    let add = |x, y| _mm512_add_epi32(x, y);
    let xor = |x, y, z| _mm512_ternarylogic_epi32(x, y, z, XOR);
    let sum_e = xor(_mm512_ror_epi32(e, 6), _mm512_ror_epi32(e, 11), _mm512_ror_epi32(e, 25));
    let sum_a = xor(_mm512_ror_epi32(a, 2), _mm512_ror_epi32(a, 13), _mm512_ror_epi32(a, 22));
    // The sums of rotations are ready last, so they are added last. That takes one more addition
    // than the textbook order, and shortens each round's chain from five steps to three.
    let early = pinned(add(pinned(add(h, d)), pinned(add(word, splat(ROUND_CONSTANTS[t])))));
    let chosen = pinned(add(early, _mm512_ternarylogic_epi32(e, f, g, CHOOSE)));
    let next_e = pinned(add(chosen, sum_e));
    let t1 = pinned(_mm512_sub_epi32(next_e, d));
    let next_a = add(pinned(add(t1, _mm512_ternarylogic_epi32(a, b, c, MAJORITY))), sum_a);
    [pinned(next_a), a, b, c, next_e, e, f, g]
}

/// Costs no instruction, and stops the compiler from regrouping additions across it.
#[inline]
#[target_feature(enable = "avx512f")]
fn pinned(mut word: Word) -> Word {
    // SAFETY: the template is empty.
    unsafe {
        asm!("/* {} */", inout(zmm_reg) word, options(pure, nomem, nostack, preserves_flags))
    };
    word
}

/// The next word of the schedule, from those 16, 15, 7 and 2 places back.
#[inline]
#[target_feature(enable = "avx512f")]
fn extend([w16, w15, w7, w2]: [Word; 4]) -> Word {
    // Plain XORs, which the compiler fuses, and can also drop where a word is a constant.
    let xor = |x, y, z| _mm512_xor_si512(_mm512_xor_si512(x, y), z);
    let s0 = xor(_mm512_ror_epi32(w15, 7), _mm512_ror_epi32(w15, 18), _mm512_srli_epi32(w15, 3));
    let s1 = xor(_mm512_ror_epi32(w2, 17), _mm512_ror_epi32(w2, 19), _mm512_srli_epi32(w2, 10));
    _mm512_add_epi32(_mm512_add_epi32(w16, s0), _mm512_add_epi32(w7, s1))
}

/// Reads one block for each of `lanes` messages. Spare lanes repeat the last.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load<'a>(lanes: usize, block: impl Fn(usize) -> &'a [u8]) -> [Word; 16] {
    let mut rows = [splat(0); 16];
    for (lane, row) in rows.iter_mut().enumerate() {
        let bytes = &block(lane.min(lanes - 1))[..64];
        // SAFETY: `bytes` is 64 bytes long, and the load needs no alignment.
        *row = swap_bytes(unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) });
    }
    let mut words = rows;
    unrolled!(group in [0 4 8 12] {
        let quad = transpose_words([rows[group], rows[group + 1], rows[group + 2], rows[group + 3]]);
        rows[group..group + 4].copy_from_slice(&quad);
    });
    unrolled!(i in [0 1 2 3] {
        let quad = transpose_quarters([rows[i], rows[i + 4], rows[i + 8], rows[i + 12]]);
        unrolled!(quarter in [0 1 2 3] { words[4 * quarter + i] = quad[quarter]; });
    });
    words
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn store([a, b, c, d, e, f, g, h]: [Word; 8], digests: &mut [Digest]) {
    // Quarter `q` of `fronts[i]` and of `backs[i]` are the two halves of lane `4q + i`.
    let (fronts, backs) = (transpose_words([a, b, c, d]), transpose_words([e, f, g, h]));
    let mut two_at_a_time = [splat(0); 8];
    unrolled!(i in [0 1] {
        let halves = [fronts[2 * i], backs[2 * i], fronts[2 * i + 1], backs[2 * i + 1]];
        let quad = transpose_quarters(halves);
        unrolled!(quarter in [0 1 2 3] { two_at_a_time[2 * quarter + i] = swap_bytes(quad[quarter]); });
    });
    // SAFETY: both types are 512 plain bytes.
    let all: [Digest; LANES] = unsafe { std::mem::transmute(two_at_a_time) };
    match <&mut [Digest; LANES]>::try_from(&mut *digests) {
        Ok(full) => *full = all,
        Err(_) => digests.copy_from_slice(&all[..digests.len()]),
    }
}

/// Transposes the 4 by 4 words within each 128-bit quarter.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words([a, b, c, d]: [Word; 4]) -> [Word; 4] {
    let (ab_low, ab_high) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    [
        _mm512_unpacklo_epi64(ab_low, cd_low),
        _mm512_unpackhi_epi64(ab_low, cd_low),
        _mm512_unpacklo_epi64(ab_high, cd_high),
        _mm512_unpackhi_epi64(ab_high, cd_high),
    ]
}

/// Transposes the 4 by 4 quarters.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_quarters([a, b, c, d]: [Word; 4]) -> [Word; 4] {
    let (ab_low, ab_high) = (_mm512_shuffle_i32x4(a, b, 0x44), _mm512_shuffle_i32x4(a, b, 0xee));
    let (cd_low, cd_high) = (_mm512_shuffle_i32x4(c, d, 0x44), _mm512_shuffle_i32x4(c, d, 0xee));
    [
        _mm512_shuffle_i32x4(ab_low, cd_low, 0x88),
        _mm512_shuffle_i32x4(ab_low, cd_low, 0xdd),
        _mm512_shuffle_i32x4(ab_high, cd_high, 0x88),
        _mm512_shuffle_i32x4(ab_high, cd_high, 0xdd),
    ]
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: Word) -> Word {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(word: u32) -> Word {
    _mm512_set1_epi32(word as i32)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat_state(state: &State) -> [Word; 8] {
    let mut words = [splat(0); 8];
    unrolled!(i in [0 1 2 3 4 5 6 7] { words[i] = splat(state[i]); });
    words
}
