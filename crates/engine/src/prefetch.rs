//! Fetching memory while the processor hashes.
//!
//! A processor drops the prefetches that it has no room for, so most of a long burst is lost. A few
//! before each call to a hashing kernel all arrive during that call, and cost no waiting.

use std::ops::Range;

use crate::words::prefetch_address;

/// Messages hashed in one call: enough to fill the lanes.
pub const CALL: usize = 32;
const LINES_A_CALL: usize = 26;

/// Cache lines that will be read soon, in the order to ask for them.
#[derive(Default)]
pub struct Prefetcher {
    lines: Vec<*const u8>,
    asked: usize,
}

impl Prefetcher {
    pub fn with_capacity(lines: usize) -> Self {
        Self { lines: Vec::with_capacity(lines), asked: 0 }
    }

    #[inline]
    pub fn add<T>(&mut self, place: &T) {
        self.lines.push(std::ptr::from_ref(place).cast());
    }

    /// Adds every line that `items` lie in.
    #[inline]
    pub fn add_all<T>(&mut self, items: &[T]) {
        const LINE_BYTES: usize = 64;
        let start = items.as_ptr().cast::<u8>();
        let before = if items.is_empty() { 0 } else { start.addr() % LINE_BYTES };
        let lines = 0..(before + size_of_val(items)).div_ceil(LINE_BYTES);
        self.lines
            .extend(lines.map(|line| start.wrapping_add(line * LINE_BYTES).wrapping_sub(before)));
    }

    /// Cuts `count` messages into calls, and asks for some lines before each.
    #[inline]
    pub fn calls(&mut self, count: usize) -> impl Iterator<Item = Range<usize>> {
        (0..count).step_by(CALL).map(move |first| {
            self.ask(LINES_A_CALL);
            first..count.min(first + CALL)
        })
    }

    /// Asks for all the lines that are left.
    pub fn flush(&mut self) {
        self.ask(self.lines.len());
        self.lines.clear();
        self.asked = 0;
    }

    #[inline]
    fn ask(&mut self, count: usize) {
        let end = self.lines.len().min(self.asked + count);
        self.lines[self.asked..end].iter().copied().for_each(prefetch_address);
        self.asked = end;
    }
}
