//! Memory that one thread writes while others read it. All of the store's `unsafe` is here.
//!
//! It is only ever reached as atomic words, so a read that races with a write gets old or new
//! values, never undefined behaviour. [`state`](crate::state) says how readers tell which.

use memmap2::{MmapMut, MmapOptions, MmapRaw};

use crate::sync::Word;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// One cache line.
pub type Line = [Word; 8];

/// Lines of zeros, which take memory only once they are written.
pub struct Lines(MmapRaw);

impl Lines {
    pub fn new(count: usize) -> Self {
        Self(zeroed(count * size_of::<Line>()).into())
    }

    #[inline]
    #[allow(unsafe_code)]
    pub fn all(&self) -> &[Line] {
        let count = self.0.len() / size_of::<Line>();
        // SAFETY: the map is page-aligned, starts as zeros and lives as long as `self`. Nothing
        // else has its address, so it is only ever reached as atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), count) }
    }
}

/// At least so many zeros, which take memory only once they are written.
pub fn zeroed(bytes: usize) -> MmapMut {
    // Linux aligns a map for huge pages if it is a whole number of them.
    let is_large = bytes >= 4 * HUGE_PAGE_BYTES;
    let bytes = if is_large { bytes.next_multiple_of(HUGE_PAGE_BYTES) } else { bytes };
    let map = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
    let map = map.expect("there is address space left");
    // Every access is random, so on ordinary pages each would also miss the TLB.
    #[cfg(target_os = "linux")]
    let _best_effort = map.advise(memmap2::Advice::HugePage);
    map
}

/// Starts to bring a cache line in, without waiting for it.
#[inline]
pub fn prefetch<T>(place: &T) {
    prefetch_address(std::ptr::from_ref(place).cast());
}

#[inline]
#[allow(unsafe_code)]
pub fn prefetch_address(place: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE, and a prefetch of any address has no effect that a program
    // sees.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(place.cast(), _MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = place;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn lines_start_as_zeros_and_lie_inside_their_map() {
        for count in [1, 71, (8 << 20) / 64 + 1] {
            let lines = Lines::new(count);
            assert!(lines.all().len() >= count && size_of_val(lines.all()) <= lines.0.len());
            assert!(lines.all().as_flattened().iter().all(|word| word.fetch_xor(1, Relaxed) == 0));
        }
    }
}
