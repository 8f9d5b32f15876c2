//! Sixteen lanes, with AVX-512.
//!
//! Safety: an [`Avx512`] exists only once the instructions have been detected, and every load and
//! store goes through a reference of exactly the width accessed.

use std::arch::asm;
use std::arch::x86_64::*;

use crate::wide::{self, Vectors};
use crate::{Block, Digest, Kernels};

/// Proof that the processor has AVX-512 F and BW.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self(()))
    }
}

/// Calls code that needs the instructions, given the proof that they exist.
macro_rules! with {
    ($proof:expr, $code:expr) => {{
        let _: Avx512 = $proof;
        // SAFETY: the line above shows that the instructions were detected.
        unsafe { $code }
    }};
}

impl Kernels for Avx512 {
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        #[target_feature(enable = "avx512f,avx512bw")]
        fn enabled(v: Avx512, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
            wide::nodes(v, prefix, pairs, digests);
        }
        with!(self, enabled(self, prefix, pairs, digests))
    }

    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        #[target_feature(enable = "avx512f,avx512bw")]
        fn enabled(v: Avx512, states: &mut [Digest], messages: &[&[Block]]) {
            wide::compress(v, states, messages);
        }
        with!(self, enabled(self, states, messages))
    }
}

type Word = __m512i;

// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

impl Vectors for Avx512 {
    type Word = Word;
    const LANES: usize = 16;

    #[inline(always)]
    fn splat(self, word: u32) -> Word {
        with!(self, _mm512_set1_epi32(word as i32))
    }

    #[inline(always)]
    fn add(self, a: Word, b: Word) -> Word {
        with!(self, _mm512_add_epi32(a, b))
    }

    #[inline(always)]
    fn sub(self, a: Word, b: Word) -> Word {
        with!(self, _mm512_sub_epi32(a, b))
    }

    #[inline(always)]
    fn xor(self, a: Word, b: Word, c: Word) -> Word {
        with!(self, _mm512_ternarylogic_epi32(a, b, c, XOR))
    }

    #[inline(always)]
    fn choose(self, mask: Word, ones: Word, zeros: Word) -> Word {
        with!(self, _mm512_ternarylogic_epi32(mask, ones, zeros, CHOOSE))
    }

    #[inline(always)]
    fn majority(self, a: Word, b: Word, c: Word) -> Word {
        with!(self, _mm512_ternarylogic_epi32(a, b, c, MAJORITY))
    }

    #[inline(always)]
    fn rotate_right(self, word: Word, bits: u32) -> Word {
        with!(self, _mm512_rorv_epi32(word, self.splat(bits)))
    }

    #[inline(always)]
    fn shift_right(self, word: Word, bits: u32) -> Word {
        with!(self, _mm512_srlv_epi32(word, self.splat(bits)))
    }

    #[inline(always)]
    fn shuffle_bytes(self, word: Word, order: u32) -> Word {
        let [a, b, c, d] = wide::byte_orders(order);
        with!(self, _mm512_shuffle_epi8(word, _mm512_set4_epi32(d, c, b, a)))
    }

    #[inline(always)]
    fn pin(self, word: Word) -> Word {
        with!(self, pin(word))
    }

    #[inline(always)]
    fn load<'a>(self, row: impl Fn(usize) -> &'a [u8; 32]) -> [Word; 8] {
        let mut rows = [self.splat(0); 8];
        for (lane, both) in rows.iter_mut().enumerate() {
            *both = with!(self, join(row(lane), row(lane + 8)));
        }
        with!(self, transpose(rows))
    }

    #[inline(always)]
    fn store(self, words: [Word; 8], rows: &mut [[u8; 32]]) {
        // SAFETY: both types are 512 plain bytes.
        let all: [[[u8; 32]; 2]; 8] = unsafe { std::mem::transmute(transpose(words)) };
        for lane in 0..Self::LANES {
            if let Some(row) = rows.get_mut(lane) {
                *row = all[lane % 8][lane / 8];
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn pin(mut word: Word) -> Word {
    // SAFETY: the template is empty.
    unsafe {
        asm!("/* {} */", inout(zmm_reg) word, options(pure, nomem, nostack, preserves_flags))
    };
    word
}

#[inline]
#[target_feature(enable = "avx512f")]
fn join(low: &[u8; 32], high: &[u8; 32]) -> Word {
    // SAFETY: both types are 32 plain bytes.
    let [low, high] = unsafe { std::mem::transmute::<[[u8; 32]; 2], [__m256i; 2]>([*low, *high]) };
    _mm512_inserti64x4(_mm512_castsi256_si512(low), high, 1)
}

/// Transposes the 8 by 8 words in each half of the registers.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose([a, b, c, d, e, f, g, h]: [Word; 8]) -> [Word; 8] {
    let (fronts, backs) = (transpose_quarters([a, b, c, d]), transpose_quarters([e, f, g, h]));
    let even = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
    let odd = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
    let mut words = [a; 8];
    for i in 0..4 {
        words[i] = _mm512_permutex2var_epi64(fronts[i], even, backs[i]);
        words[i + 4] = _mm512_permutex2var_epi64(fronts[i], odd, backs[i]);
    }
    words
}

/// Transposes the 4 by 4 words in each quarter of the registers.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_quarters([a, b, c, d]: [Word; 4]) -> [Word; 4] {
    let (ab_low, ab_high) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    [
        _mm512_unpacklo_epi64(ab_low, cd_low),
        _mm512_unpackhi_epi64(ab_low, cd_low),
        _mm512_unpacklo_epi64(ab_high, cd_high),
        _mm512_unpackhi_epi64(ab_high, cd_high),
    ]
}
