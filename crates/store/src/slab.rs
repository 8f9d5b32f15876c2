//! Memory in slots of one size, each filled by one writer and then read by any number of threads.
//!
//! Slots never move and hold atomic words, so a reader needs no lock, and a slot that is reused too
//! early would be a wrong value, never undefined behaviour. Ordering comes from publication: the
//! writer fills a slot before it publishes any version that reaches it.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;

pub type Slot = u32;

/// Three bits of a `u32` are left for whoever refers to a slot.
pub const SLOT_BITS: u32 = 29;
const CHUNK_BITS: u32 = 20;
/// Unused slots are taken this many at a time. It divides a chunk.
const NEW_SLOTS: Slot = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Slab {
    slot_words: usize,
    /// A small slab starts on ordinary pages, so that a small ledger costs little.
    small_start: bool,
    /// Address space, which becomes memory only as it is first written.
    chunks: Box<[OnceLock<MmapRaw>; 1 << (SLOT_BITS - CHUNK_BITS)]>,
    spare: Mutex<Spare>,
}

#[derive(Default)]
struct Spare {
    /// Whole lists, as they were given back, so that freeing a version costs nothing.
    lists: Vec<Vec<Slot>>,
    /// The first slot that was never used.
    unused: Slot,
    /// What `unused` was at the last look ahead.
    unused_before: Slot,
}

impl Slab {
    pub fn new(slot_words: usize, expected_slots: u64) -> Self {
        let small_start = expected_slots * 8 * (slot_words as u64) < HUGE_PAGE_BYTES as u64 / 2;
        let chunks = Box::new([const { OnceLock::new() }; _]);
        Self { slot_words, small_start, chunks, spare: Mutex::default() }
    }

    /// `None` only for a slot that was never handed out, to which only damage could refer.
    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&[AtomicU64]> {
        self.words(slot, self.slot_words)
    }

    /// The same for a caller that knows the size of a slot, which saves a multiplication.
    #[inline]
    pub fn get_sized<const WORDS: usize>(&self, slot: Slot) -> Option<&[AtomicU64; WORDS]> {
        assert!(WORDS == self.slot_words);
        self.words(slot, WORDS)?.first_chunk()
    }

    #[inline]
    #[allow(unsafe_code)]
    fn words(&self, slot: Slot, slot_words: usize) -> Option<&[AtomicU64]> {
        let chunk = self.chunks.get((slot >> CHUNK_BITS) as usize)?.get()?;
        let first_word = (slot % (1 << CHUNK_BITS)) as usize * slot_words;
        // SAFETY: a chunk is a page-aligned, zeroed mapping of 2^CHUNK_BITS slots that lives as long
        // as `self`, and it is only ever reached as atomics. Both callers pass the true size of a slot.
        Some(unsafe {
            let words = chunk.as_mut_ptr().cast::<AtomicU64>();
            std::slice::from_raw_parts(words.add(first_word), slot_words)
        })
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        if let Some([first, .., last]) = self.get(slot) {
            prefetch(first);
            prefetch(last);
        }
    }

    /// Gives slots back. Nobody may read them any more.
    pub fn free(&self, slots: Vec<Slot>) {
        if !slots.is_empty() {
            self.spare.lock().lists.push(slots);
        }
    }

    /// The most memory that was ever in use at once. It is kept for reuse.
    pub fn peak_bytes(&self) -> u64 {
        u64::from(self.spare.lock().unused) * 8 * self.slot_words as u64
    }

    /// If the slab is growing, brings in the memory that it will soon want. Clearing a huge page
    /// takes up to milliseconds, which a batch would otherwise wait for.
    pub fn look_ahead(&self) {
        let mut spare = self.spare.lock();
        let unused = spare.unused;
        let before = std::mem::replace(&mut spare.unused_before, unused);
        drop(spare);
        let page_slots = HUGE_PAGE_BYTES / (8 * self.slot_words);
        let growth = if before == 0 { 0 } else { (unused - before).min(4 * page_slots as Slot) };
        let last = unused + 2 * growth;
        for slot in (unused..last).step_by(page_slots).chain((growth > 0).then_some(last)) {
            if slot < 1 << SLOT_BITS {
                self.reserve((slot >> CHUNK_BITS) as usize);
            }
            // This changes no bit, so it is harmless even if the writer got there first.
            if let Some([word, ..]) = self.get(slot) {
                let _either_way = word.compare_exchange(0, 0, Relaxed, Relaxed);
            }
        }
    }

    /// Some free slots, the lowest last if they are new.
    fn take(&self) -> Vec<Slot> {
        let mut spare = self.spare.lock();
        spare.lists.pop().unwrap_or_else(|| {
            let first = spare.unused;
            spare.unused += NEW_SLOTS;
            self.reserve((first >> CHUNK_BITS) as usize);
            (first.max(1)..spare.unused).rev().collect()
        })
    }

    fn reserve(&self, index: usize) {
        let chunk = self.chunks.get(index).expect("a slab has fewer than 2^29 slots in use");
        chunk.get_or_init(|| {
            let bytes = (8 * self.slot_words) << CHUNK_BITS;
            let chunk = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
            let chunk = chunk.expect("there is address space left");
            // Every access is random, so on ordinary pages each would also miss the TLB.
            #[cfg(target_os = "linux")]
            {
                let skipped = if index == 0 && self.small_start { HUGE_PAGE_BYTES } else { 0 };
                let advice = memmap2::Advice::HugePage;
                let _best_effort = chunk.advise_range(advice, skipped, bytes - skipped);
            }
            chunk.into()
        });
    }
}

/// Hands out a slab's slots, one at a time and never slot 0, and gives back what is left over.
pub struct Allocator<'a> {
    slab: &'a Slab,
    taken: Vec<Slot>,
}

impl<'a> Allocator<'a> {
    pub fn new(slab: &'a Slab) -> Self {
        Self { slab, taken: Vec::new() }
    }

    /// Asks ahead for the next `count` slots, since a reused one is anywhere in memory.
    pub fn prefetch(&mut self, count: usize) {
        while self.taken.len() < count {
            let next = std::mem::replace(&mut self.taken, self.slab.take());
            self.taken.extend(next);
        }
        self.taken.iter().rev().take(count).for_each(|&slot| self.slab.prefetch(slot));
    }

    #[inline]
    pub fn allocate(&mut self) -> Slot {
        if self.taken.is_empty() {
            self.taken = self.slab.take();
        }
        self.taken.pop().expect("no list of free slots is empty")
    }
}

impl Drop for Allocator<'_> {
    fn drop(&mut self) {
        self.slab.free(std::mem::take(&mut self.taken));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_start_as_zeros_and_lie_apart_inside_their_chunks() {
        let (slab, last) = (Slab::new(3, 0), (1 << CHUNK_BITS) - 1);
        assert!(slab.get(1).is_none());
        (0..2).for_each(|chunk| slab.reserve(chunk));
        for slot in [0, 1, last - 1, last, last + 1, 2 * last + 1] {
            let words = slab.get_sized::<3>(slot).unwrap();
            assert_eq!(words.each_ref().map(|word| word.swap(u64::MAX, Relaxed)), [0; 3]);
            let chunk = slab.chunks[(slot >> CHUNK_BITS) as usize].get().unwrap();
            let (start, words) = (chunk.as_ptr().addr(), words.as_ptr_range());
            assert!(start <= words.start.addr() && words.end.addr() <= start + chunk.len());
        }
        assert!(slab.get(2 * last + 2).is_none() && slab.get(Slot::MAX).is_none());
    }
}
