//! A slice's records at one batch, in a file that never changes while it is read, and the index
//! that finds a bucket in it.

mod draft;
mod format;
mod index;
mod piece;

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;

use rootbook_lanes::{Hashable, Lanes};
use rootbook_protocol::Path;

pub use draft::{Draft, Finished, Purpose, Spare};
pub use format::{BLOCK_RECORDS, Label, file_name};
pub use index::{Index, Span};
pub use piece::{Piece, check};

use crate::prefix::Prefix;
use crate::slab::prefetch;
use crate::{Damage, Store};

/// A cell of the index with more records than this is bisected. Crafted paths make such cells.
const CROWD: usize = 256;
/// Further on, the processor sees the pattern by itself.
const MAX_PREFETCH_BYTES: usize = 2048;

pub struct Segment<R> {
    pub piece: Piece<R>,
    pub index: Index,
    /// Whether reads are expected to reach the disk.
    pub is_cold: bool,
}

impl<R: Hashable> Segment<R> {
    pub fn new(store: &Store, piece: Piece<R>, index: Index) -> Self {
        let is_cold = store.budget::<R>(piece.count()).is_cold;
        if !is_cold {
            piece.touch_pages();
        }
        Self { piece, index: index.finish(), is_cold }
    }

    /// Starts to bring a span in from memory.
    #[inline]
    pub fn prefetch(&self, span: &Span) {
        const LINE_BYTES: usize = 64;
        let bytes = self.piece.unchecked(span.records.clone()).unwrap_or_default();
        let bytes = &bytes[..bytes.len().min(MAX_PREFETCH_BYTES)];
        for line in bytes.chunks(LINE_BYTES) {
            prefetch(&line[0]);
        }
        bytes.last().into_iter().for_each(prefetch);
    }

    /// If the file is cold, asks the disk for all these buckets, without waiting for any.
    pub fn start_reading(&self, prefixes: impl Iterator<Item = Prefix>) {
        if self.is_cold {
            let spans = prefixes.map(|prefix| (prefix, self.index.span(prefix)));
            let spans = spans.filter(|(prefix, span)| !self.is_crowd(*prefix, span));
            self.piece.start_reading(spans.map(|(_, span)| span.records));
        }
    }

    #[inline]
    fn is_crowd(&self, prefix: Prefix, span: &Span) -> bool {
        span.records.len() > CROWD && self.index.is_coarser_than(prefix)
    }

    /// For each prefix, appends records that include all those under it, and tells `done` where.
    pub fn read(
        &self,
        lanes: Lanes,
        prefixes: &[Prefix],
        out: &mut Vec<R>,
        mut done: impl FnMut(usize, Range<usize>),
    ) -> Result<(), Damage> {
        let spans: Vec<_> = prefixes.iter().map(|&prefix| self.index.span(prefix)).collect();
        let is_crowd = |at: usize| self.is_crowd(prefixes[at], &spans[at]);
        // A page fault waits for one read at a time, so a cold file is not read through its map.
        let mut copied = Vec::new();
        if self.is_cold {
            let wanted = (0..spans.len()).filter(|&at| !is_crowd(at));
            copied = self.piece.copy_unchecked(wanted.map(|at| spans[at].records.clone()))?;
        } else {
            spans.iter().for_each(|span| self.prefetch(span));
        }
        let mut copied = &copied[..];
        for (at, span) in spans.iter().enumerate() {
            let (records, start) = (span.records.clone(), out.len());
            if is_crowd(at) {
                self.read_from_crowd(lanes, prefixes[at], records, out)?;
            } else {
                let bytes = if self.is_cold {
                    copied.split_off(..records.len() * R::BYTES)
                } else {
                    self.piece.unchecked(records.clone())
                };
                out.extend(bytes.unwrap_or_default().chunks_exact(R::BYTES).map(R::read));
                // A mapped page may turn to zeros at any time, so the check comes last.
                compiler_fence(SeqCst);
                if !bytes.is_some_and(|bytes| span.matches(bytes.chunks_exact(R::BYTES))) {
                    return Err(self.piece.damage(records, "a bucket fails its checksum"));
                }
            }
            done(at, start..out.len());
        }
        Ok(())
    }

    /// Bisects by path, through checked blocks only, so damage cannot steer the search.
    #[cold]
    fn read_from_crowd(
        &self,
        lanes: Lanes,
        prefix: Prefix,
        crowd: Range<usize>,
        out: &mut Vec<R>,
    ) -> Result<(), Damage> {
        let first_where = |is_past: &dyn Fn(&Path) -> bool| {
            let Range { mut start, mut end } = crowd;
            while start < end {
                let middle = start.midpoint(end);
                let record = self.piece.read_range(middle..middle + 1)?;
                if is_past(&R::paths(lanes, &record)[0]) {
                    end = middle
                } else {
                    start = middle + 1
                }
            }
            Ok::<_, Damage>(start)
        };
        let start = first_where(&|path| *path >= prefix.start)?;
        let end = first_where(&|path| prefix.is_before(path))?;
        out.extend(self.piece.read_range(start..end)?);
        Ok(())
    }
}
