//! Eight lanes, with AVX2, for processors that have neither AVX-512 nor the SHA extensions.
//!
//! Safety: an [`Avx2`] exists only once the instructions have been detected, and every load and
//! store goes through a reference of exactly the width accessed.

use std::arch::x86_64::*;

use crate::wide::{self, Vectors};
use crate::{Block, Digest, Kernels};

/// Proof that the processor has AVX2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

/// Calls code that needs the instructions, given the proof that they exist.
macro_rules! with {
    ($proof:expr, $code:expr) => {{
        let _: Avx2 = $proof;
        // SAFETY: the line above shows that the instructions were detected.
        unsafe { $code }
    }};
}

impl Kernels for Avx2 {
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        #[target_feature(enable = "avx2")]
        fn enabled(v: Avx2, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
            wide::nodes(v, prefix, pairs, digests);
        }
        with!(self, enabled(self, prefix, pairs, digests))
    }

    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        #[target_feature(enable = "avx2")]
        fn enabled(v: Avx2, states: &mut [Digest], messages: &[&[Block]]) {
            wide::compress(v, states, messages);
        }
        with!(self, enabled(self, states, messages))
    }
}

type Word = __m256i;

impl Vectors for Avx2 {
    type Word = Word;
    const LANES: usize = 8;

    #[inline(always)]
    fn splat(self, word: u32) -> Word {
        with!(self, _mm256_set1_epi32(word as i32))
    }

    #[inline(always)]
    fn add(self, a: Word, b: Word) -> Word {
        with!(self, _mm256_add_epi32(a, b))
    }

    #[inline(always)]
    fn sub(self, a: Word, b: Word) -> Word {
        with!(self, _mm256_sub_epi32(a, b))
    }

    #[inline(always)]
    fn xor(self, a: Word, b: Word, c: Word) -> Word {
        with!(self, _mm256_xor_si256(_mm256_xor_si256(a, b), c))
    }

    #[inline(always)]
    fn choose(self, mask: Word, ones: Word, zeros: Word) -> Word {
        with!(self, _mm256_xor_si256(_mm256_and_si256(_mm256_xor_si256(ones, zeros), mask), zeros))
    }

    #[inline(always)]
    fn majority(self, a: Word, b: Word, c: Word) -> Word {
        self.choose(with!(self, _mm256_xor_si256(a, b)), c, b)
    }

    #[inline(always)]
    fn rotate_right(self, word: Word, bits: u32) -> Word {
        let left = with!(self, _mm256_sllv_epi32(word, self.splat(32 - bits)));
        with!(self, _mm256_or_si256(left, self.shift_right(word, bits)))
    }

    #[inline(always)]
    fn shift_right(self, word: Word, bits: u32) -> Word {
        with!(self, _mm256_srlv_epi32(word, self.splat(bits)))
    }

    #[inline(always)]
    fn shuffle_bytes(self, word: Word, order: u32) -> Word {
        let [a, b, c, d] = wide::byte_orders(order);
        with!(self, _mm256_shuffle_epi8(word, _mm256_setr_epi32(a, b, c, d, a, b, c, d)))
    }

    /// With three instructions to a rotation, there is always other work to wait behind.
    #[inline(always)]
    fn pin(self, word: Word) -> Word {
        word
    }

    #[inline(always)]
    fn load<'a>(self, row: impl Fn(usize) -> &'a [u8; 32]) -> [Word; 8] {
        let mut rows = [self.splat(0); 8];
        for (lane, words) in rows.iter_mut().enumerate() {
            // SAFETY: both types are 32 plain bytes.
            *words = unsafe { std::mem::transmute::<[u8; 32], Word>(*row(lane)) };
        }
        with!(self, transpose(rows))
    }

    #[inline(always)]
    fn store(self, words: [Word; 8], rows: &mut [[u8; 32]]) {
        // SAFETY: both types are 256 plain bytes.
        let all: [[u8; 32]; 8] = unsafe { std::mem::transmute(transpose(words)) };
        rows.copy_from_slice(&all[..rows.len()]);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn transpose([a, b, c, d, e, f, g, h]: [Word; 8]) -> [Word; 8] {
    let (fronts, backs) = (transpose_halves([a, b, c, d]), transpose_halves([e, f, g, h]));
    let mut words = [a; 8];
    for i in 0..4 {
        words[i] = _mm256_permute2x128_si256(fronts[i], backs[i], 0x20);
        words[i + 4] = _mm256_permute2x128_si256(fronts[i], backs[i], 0x31);
    }
    words
}

/// Transposes the 4 by 4 words in each half of the registers.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose_halves([a, b, c, d]: [Word; 4]) -> [Word; 4] {
    let (ab_low, ab_high) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
    [
        _mm256_unpacklo_epi64(ab_low, cd_low),
        _mm256_unpackhi_epi64(ab_low, cd_low),
        _mm256_unpacklo_epi64(ab_high, cd_high),
        _mm256_unpackhi_epi64(ab_high, cd_high),
    ]
}
