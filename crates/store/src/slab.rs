//! Memory in slots of one size, which one writer fills while any number of threads read.
//!
//! Slots never move and hold atomic words, so a reader needs no lock, and a slot that is reused too
//! early would be a wrong value, never undefined behaviour. Ordering comes from publication: the
//! writer fills a slot before it publishes any version that reaches it.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};

pub type Slot = u32;

/// Three bits of a `u32` are left for whoever refers to a slot.
pub const SLOT_BITS: u32 = 29;
const CHUNK_BITS: u32 = 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Slab {
    slot_words: usize,
    /// A small slab starts on ordinary pages, so that a small ledger costs little.
    small_start: bool,
    /// Address space, which becomes memory only as it is first written.
    chunks: Box<[OnceLock<MmapRaw>; 1 << (SLOT_BITS - CHUNK_BITS)]>,
}

impl Slab {
    pub fn new(slot_words: usize, expected_slots: u64) -> Self {
        let small_start = expected_slots * 8 * (slot_words as u64) < HUGE_PAGE_BYTES as u64 / 2;
        Self { slot_words, small_start, chunks: Box::new([const { OnceLock::new() }; _]) }
    }

    /// `None` only for a slot that was never handed out, to which only damage could refer.
    #[inline]
    #[allow(unsafe_code)]
    pub fn get(&self, slot: Slot) -> Option<&[AtomicU64]> {
        let chunk = self.chunks.get((slot >> CHUNK_BITS) as usize)?.get()?;
        let first_word = (slot % (1 << CHUNK_BITS)) as usize * self.slot_words;
        // SAFETY: a chunk is a page-aligned, zeroed mapping of 2^CHUNK_BITS slots that lives as long
        // as `self`, and it is only ever reached as atomics.
        Some(unsafe {
            let words = chunk.as_mut_ptr().cast::<AtomicU64>();
            std::slice::from_raw_parts(words.add(first_word), self.slot_words)
        })
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        if let Some([first, .., last]) = self.get(slot) {
            prefetch(first);
            prefetch(last);
        }
    }

    fn reserve(&self, slot: Slot) {
        let index = (slot >> CHUNK_BITS) as usize;
        let chunk = self.chunks.get(index).expect("a slice has fewer than 2^29 nodes and changes");
        chunk.get_or_init(|| {
            let bytes = (8 * self.slot_words) << CHUNK_BITS;
            let chunk = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
            let chunk = chunk.expect("there is address space left");
            // Every access is random, so on ordinary pages each would also miss the TLB.
            let skipped = if index == 0 && self.small_start { HUGE_PAGE_BYTES } else { 0 };
            #[cfg(target_os = "linux")]
            let _best_effort =
                chunk.advise_range(memmap2::Advice::HugePage, skipped, bytes - skipped);
            chunk.into()
        });
    }
}

/// The writer's record of which slots are free. Slot 0 is never handed out.
#[derive(Default)]
pub struct Allocator {
    highest: Slot,
    /// Whole lists, as they were given back, so that freeing a version costs nothing.
    freed: Vec<Vec<Slot>>,
    current: Vec<Slot>,
}

impl Allocator {
    #[inline]
    pub fn allocate(&mut self, slab: &Slab) -> Slot {
        self.current.pop().unwrap_or_else(|| self.refill(slab))
    }

    fn refill(&mut self, slab: &Slab) -> Slot {
        while let Some(list) = self.freed.pop() {
            self.current = list;
            if let Some(slot) = self.current.pop() {
                return slot;
            }
        }
        self.highest += 1;
        slab.reserve(self.highest);
        self.highest
    }

    pub fn free(&mut self, slots: Vec<Slot>) {
        if !slots.is_empty() {
            self.freed.push(slots);
        }
    }

    /// The most slots that were ever in use at once.
    pub fn peak(&self) -> u64 {
        self.highest.into()
    }
}

/// Starts to bring a cache line in, without waiting for it.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<T>(place: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE, and a prefetch has no effect that a program can see.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(std::ptr::from_ref(place).cast(), _MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = place;
}
