//! Many messages at once in vector registers, each of which holds the same word of every message.
//!
//! A round's steps depend on one another, so one set of lanes leaves the processor waiting. The
//! kernels therefore interleave two sets, called ways, whenever there are messages for both.
//!
//! Everything here is inlined into a caller that enables the instructions. A closure would not
//! inherit them, so none touches a vector.

// Indexing shows which word goes where, and keeps iterators' closures out of the kernels.
#![allow(clippy::needless_range_loop)]

use crate::constants::{INITIAL, ROUND_CONSTANTS, SECOND_BLOCKS};
use crate::{Block, Digest, Kernels};

/// An instruction set. A value of the type proves that the processor has it.
pub trait Vectors: Copy {
    /// One 32-bit word of each message.
    type Word: Copy;
    const LANES: usize;

    fn splat(self, word: u32) -> Self::Word;
    fn add(self, a: Self::Word, b: Self::Word) -> Self::Word;
    fn sub(self, a: Self::Word, b: Self::Word) -> Self::Word;
    fn xor(self, a: Self::Word, b: Self::Word, c: Self::Word) -> Self::Word;
    /// The bits of `ones` where `mask` is set, and those of `zeros` elsewhere.
    fn choose(self, mask: Self::Word, ones: Self::Word, zeros: Self::Word) -> Self::Word;
    fn majority(self, a: Self::Word, b: Self::Word, c: Self::Word) -> Self::Word;
    fn rotate_right(self, word: Self::Word, bits: u32) -> Self::Word;
    fn shift_right(self, word: Self::Word, bits: u32) -> Self::Word;
    /// Byte `i` of each word becomes the byte that byte `i` of `order` numbers.
    fn shuffle_bytes(self, word: Self::Word, order: u32) -> Self::Word;
    /// Costs no instruction, and stops the compiler from regrouping additions across it.
    fn pin(self, word: Self::Word) -> Self::Word;
    /// Eight little-endian words from each lane's row.
    fn load<'a>(self, row: impl Fn(usize) -> &'a [u8; 32]) -> [Self::Word; 8];
    /// The reverse of `load`, for as many lanes as there are rows.
    fn store(self, words: [Self::Word; 8], rows: &mut [[u8; 32]]);
}

/// Wide kernels, and narrow ones for what is left over after the last full set of lanes.
#[derive(Clone, Copy)]
pub struct WithRest<Wide, Narrow> {
    pub wide: Wide,
    pub narrow: Narrow,
    /// Up to this many messages, the narrow kernels finish before one wide pass would.
    pub few: usize,
}

impl<Wide: Vectors, Narrow> WithRest<Wide, Narrow> {
    fn wide_share(&self, count: usize) -> usize {
        let rest = count % Wide::LANES;
        if rest <= self.few { count - rest } else { count }
    }
}

impl<Wide: Vectors + Kernels, Narrow: Kernels> Kernels for WithRest<Wide, Narrow> {
    fn nodes(self, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
        let split = self.wide_share(digests.len());
        if split > 0 {
            self.wide.nodes(prefix, &pairs[..split], &mut digests[..split]);
        }
        self.narrow.nodes(prefix, &pairs[split..], &mut digests[split..]);
    }

    fn compress(self, states: &mut [Digest], messages: &[&[Block]]) {
        let split = self.wide_share(states.len());
        if split > 0 {
            self.wide.compress(&mut states[..split], &messages[..split]);
        }
        self.narrow.compress(&mut states[split..], &messages[split..]);
    }
}

const BIG_ENDIAN: u32 = 0x0001_0203;
/// Big-endian, then rotated right by a byte.
const BIG_ENDIAN_ROTATED: u32 = 0x0300_0102;

/// The eight working words of each way.
type State<V, const WAYS: usize> = [[<V as Vectors>::Word; 8]; WAYS];
/// The 64 words of a block's schedule, for each way.
type Schedule<V, const WAYS: usize> = [[<V as Vectors>::Word; WAYS]; 64];

/// The most messages in one pass of any instruction set.
const MOST: usize = 32;

/// Repeats a statement with a constant index, so that arrays indexed by it stay in registers.
macro_rules! unrolled {
    ($index:ident < WAYS, $body:block) => { unrolled!($index in 0 1, { if $index < WAYS $body }) };
    ($index:ident < 8, $body:block) => { unrolled!($index in 0 1 2 3 4 5 6 7, $body) };
    ($index:ident in $($value:literal)*, $body:block) => {
        $({ let $index: usize = $value; $body })*
    };
}

#[inline(always)]
pub fn nodes<V: Vectors>(v: V, prefix: u8, pairs: &[[Digest; 2]], digests: &mut [Digest]) {
    for (pairs, digests) in pairs.chunks(2 * V::LANES).zip(digests.chunks_mut(2 * V::LANES)) {
        let mut spare = None;
        let pairs = filled::<V, _>(pairs, &mut spare);
        if digests.len() > V::LANES {
            nodes_in_ways::<V, 2>(v, prefix, pairs, digests);
        } else {
            nodes_in_ways::<V, 1>(v, prefix, pairs, digests);
        }
    }
}

#[inline(always)]
pub fn compress<V: Vectors>(v: V, states: &mut [Digest], messages: &[&[Block]]) {
    for (states, messages) in states.chunks_mut(2 * V::LANES).zip(messages.chunks(2 * V::LANES)) {
        let mut spare = None;
        let messages = filled::<V, _>(messages, &mut spare);
        if states.len() > V::LANES {
            compress_in_ways::<V, 2>(v, states, messages);
        } else {
            compress_in_ways::<V, 1>(v, states, messages);
        }
    }
}

/// The items, repeating the first in spare lanes, so that the kernels need not count.
#[inline(always)]
fn filled<'a, V: Vectors, T: Copy>(items: &'a [T], spare: &'a mut Option<[T; MOST]>) -> &'a [T] {
    if items.len().is_multiple_of(V::LANES) {
        return items;
    }
    let spare = spare.insert([items[0]; MOST]);
    spare[..items.len()].copy_from_slice(items);
    spare
}

#[inline(always)]
fn nodes_in_ways<V: Vectors, const WAYS: usize>(
    v: V,
    prefix: u8,
    pairs: &[[Digest; 2]],
    digests: &mut [Digest],
) {
    let pairs = &pairs[..WAYS * V::LANES];
    let mut schedule = blank::<V, WAYS>(v);
    let mut state = [[v.splat(0); 8]; WAYS];
    let mut last_words = [v.splat(0); WAYS];
    let top_byte = v.splat(0xff00_0000);
    unrolled!(way < WAYS, {
        // The prefix pushes every byte one place along, and the last into a second block.
        let mut previous = v.splat(u32::from(prefix) << 24);
        unrolled!(half in 0 1, {
            let words = v.load(|lane| &pairs[way * V::LANES + lane][half]);
            unrolled!(i < 8, {
                let rotated = v.shuffle_bytes(words[i], BIG_ENDIAN_ROTATED);
                schedule[8 * half + i][way] = v.choose(top_byte, previous, rotated);
                previous = rotated;
            });
        });
        let last_word = v.choose(top_byte, previous, v.splat(0x0080_0000));
        last_words[way] = v.add(last_word, v.splat(ROUND_CONSTANTS[0]));
        unrolled!(i < 8, { state[way][i] = v.splat(INITIAL[i]) });
    });
    compress_block(v, &mut state, &mut schedule);

    // Only the first of the second block's 16 words varies. The other 48 of its schedule are looked
    // up, at 4 instructions a word where working them out takes 12.
    let mut working = state;
    schedule[0] = last_words;
    for t in 1..16 {
        schedule[t] = [v.splat(SECOND_BLOCKS.sum(0, t)); WAYS];
    }
    for group in 0..8 {
        if group < 6 {
            for way in 0..WAYS {
                let last_byte = |lane: usize| pairs[way * V::LANES + lane][1][31];
                let sums = v.load(|lane| &SECOND_BLOCKS.groups(last_byte(lane))[group + 2]);
                unrolled!(i < 8, { schedule[8 * group + 16 + i][way] = sums[i] });
            }
        }
        unrolled!(i < 8, {
            unrolled!(way < WAYS, {
                working[way] = round::<V, WAYS>(v, working[way], schedule[8 * group + i][way]);
            });
        });
    }
    add_into(v, &mut state, working);
    store(v, state, digests);
}

#[inline(always)]
fn compress_in_ways<V: Vectors, const WAYS: usize>(
    v: V,
    states: &mut [Digest],
    messages: &[&[Block]],
) {
    let messages = &messages[..WAYS * V::LANES];
    let mut spare = None;
    let starts = &filled::<V, _>(states, &mut spare)[..WAYS * V::LANES];
    let mut state = [[v.splat(0); 8]; WAYS];
    unrolled!(way < WAYS, {
        let words = v.load(|lane| &starts[way * V::LANES + lane]);
        unrolled!(i < 8, { state[way][i] = v.shuffle_bytes(words[i], BIG_ENDIAN) });
    });
    let mut schedule = blank::<V, WAYS>(v);
    for block in 0..messages[0].len() {
        unrolled!(way < WAYS, {
            let block_of = |lane: usize| &messages[way * V::LANES + lane][block];
            unrolled!(half in 0 1, {
                let words = v.load(|lane| &block_of(lane).as_chunks().0[half]);
                unrolled!(i < 8, {
                    schedule[8 * half + i][way] = v.shuffle_bytes(words[i], BIG_ENDIAN);
                });
            });
        });
        compress_block(v, &mut state, &mut schedule);
    }
    store(v, state, states);
}

/// Pinned, or the compiler would call `memset`, and no hashing could overlap it.
#[inline(always)]
fn blank<V: Vectors, const WAYS: usize>(v: V) -> Schedule<V, WAYS> {
    [[v.pin(v.splat(0)); WAYS]; 64]
}

/// Runs a block's 64 rounds, 8 at a time: fully unrolled, two ways would not fit in the
/// processor's cache of decoded instructions.
#[inline(always)]
fn compress_block<V: Vectors, const WAYS: usize>(
    v: V,
    state: &mut State<V, WAYS>,
    schedule: &mut Schedule<V, WAYS>,
) {
    let mut working = *state;
    for group in 0..6 {
        unrolled!(i < 8, {
            let t = 8 * group + i;
            unrolled!(way < WAYS, {
                let sum = v.add(schedule[t][way], v.splat(ROUND_CONSTANTS[t]));
                working[way] = round::<V, WAYS>(v, working[way], sum);
                let (older, newer) = (&schedule[t..], &schedule[t + 9..]);
                let next = extend(v, [older[0][way], older[1][way], newer[0][way], newer[5][way]]);
                schedule[t + 16][way] = next;
            });
        });
    }
    for group in 6..8 {
        unrolled!(i < 8, {
            let t = 8 * group + i;
            unrolled!(way < WAYS, {
                let sum = v.add(schedule[t][way], v.splat(ROUND_CONSTANTS[t]));
                working[way] = round::<V, WAYS>(v, working[way], sum);
            });
        });
    }
    add_into(v, state, working);
}

/// The next word of the schedule, from those 16, 15, 7 and 2 places back.
#[inline(always)]
fn extend<V: Vectors>(v: V, [w16, w15, w7, w2]: [V::Word; 4]) -> V::Word {
    let s0 = v.xor(v.rotate_right(w15, 7), v.rotate_right(w15, 18), v.shift_right(w15, 3));
    let s1 = v.xor(v.rotate_right(w2, 17), v.rotate_right(w2, 19), v.shift_right(w2, 10));
    v.add(v.add(v.add(w16, w7), s0), s1)
}

/// `sum` is the round's word of the schedule plus its constant.
#[inline(always)]
fn round<V: Vectors, const WAYS: usize>(
    v: V,
    [a, b, c, d, e, f, g, h]: [V::Word; 8],
    sum: V::Word,
) -> [V::Word; 8] {
    let mixed_e = v.xor(v.rotate_right(e, 6), v.rotate_right(e, 11), v.rotate_right(e, 25));
    let mixed_a = v.xor(v.rotate_right(a, 2), v.rotate_right(a, 13), v.rotate_right(a, 22));
    // The rotations are ready last, so they are added late. A lone way waits on the chain from one
    // round to the next, and spends a subtraction to shorten it from four steps to three.
    let early = v.pin(v.add(h, sum));
    let (next_a, next_e);
    if WAYS == 1 {
        let chosen = v.pin(v.add(v.pin(v.add(early, d)), v.choose(e, f, g)));
        next_e = v.pin(v.add(chosen, mixed_e));
        let rest = v.pin(v.sub(v.majority(a, b, c), d));
        next_a = v.add(v.pin(v.add(next_e, rest)), mixed_a);
    } else {
        let shared = v.pin(v.add(v.pin(v.add(early, v.choose(e, f, g))), mixed_e));
        next_e = v.pin(v.add(shared, d));
        next_a = v.add(v.pin(v.add(v.majority(a, b, c), mixed_a)), shared);
    }
    [v.pin(next_a), a, b, c, next_e, e, f, g]
}

#[inline(always)]
fn add_into<V: Vectors, const WAYS: usize>(
    v: V,
    state: &mut State<V, WAYS>,
    working: State<V, WAYS>,
) {
    for way in 0..WAYS {
        unrolled!(i < 8, { state[way][i] = v.add(state[way][i], working[way][i]) });
    }
}

#[inline(always)]
fn store<V: Vectors, const WAYS: usize>(v: V, mut state: State<V, WAYS>, digests: &mut [Digest]) {
    for way in 0..WAYS {
        unrolled!(i < 8, { state[way][i] = v.shuffle_bytes(state[way][i], BIG_ENDIAN) });
        let end = digests.len().min((way + 1) * V::LANES);
        v.store(state[way], &mut digests[way * V::LANES..end]);
    }
}

/// `order` for each of four neighbouring words, as the byte shuffles want it.
#[inline(always)]
pub fn byte_orders(order: u32) -> [i32; 4] {
    let order = order as i32;
    [order, order + 0x0404_0404, order + 0x0808_0808, order + 0x0c0c_0c0c]
}
