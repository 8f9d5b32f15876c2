//! A queue that is cheap to copy, so that each new [`State`](crate::state::State) can have its own.

use std::sync::{Arc, OnceLock};

/// Items are freed this many at a time.
pub const BLOCK: usize = 8;

/// Copies share their items, so only the longest may be pushed to.
pub struct SharedQueue<T> {
    blocks: Arc<[Arc<[OnceLock<T>; BLOCK]>]>,
    start: usize,
    end: usize,
}

impl<T> SharedQueue<T> {
    pub fn len(&self) -> usize {
        self.end - self.start
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        let at = self.start.checked_add(index).filter(|&at| at < self.end)?;
        self.blocks[at / BLOCK][at % BLOCK].get()
    }

    pub fn iter_from(&self, first: usize) -> impl DoubleEndedIterator<Item = &T> + Clone {
        (first..self.len()).filter_map(|index| self.get(index))
    }

    pub fn push(&mut self, item: T) {
        if self.end == BLOCK * self.blocks.len() {
            self.blocks = self.blocks.iter().cloned().chain([Arc::default()]).collect();
        }
        let pushed = self.blocks[self.end / BLOCK][self.end % BLOCK].set(item);
        assert!(pushed.is_ok(), "only the longest copy is pushed to");
        self.end += 1;
    }

    pub fn keep_last(&mut self, count: usize) {
        self.start = self.end - count.min(self.len());
        let passed = self.start / BLOCK;
        if passed > 0 {
            self.blocks = self.blocks[passed..].into();
            (self.start, self.end) = (self.start - passed * BLOCK, self.end - passed * BLOCK);
        }
    }
}

impl<T> Clone for SharedQueue<T> {
    fn clone(&self) -> Self {
        Self { blocks: self.blocks.clone(), ..*self }
    }
}

impl<T> FromIterator<T> for SharedQueue<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut queue = Self { blocks: Arc::new([]), start: 0, end: 0 };
        items.into_iter().for_each(|item| queue.push(item));
        queue
    }
}
