//! A slice's records at one batch, in an immutable file, and the index that finds a bucket in it.

mod draft;
mod format;
mod index;
mod piece;

use std::ops::Range;

use rootbook_lanes::{Hashable, Lanes};
use rootbook_protocol::Path;

pub use draft::{Draft, Finished};
pub use format::{BLOCK_RECORDS, Label, file_name};
pub use index::{Index, Span};
pub use piece::{Piece, check};

use crate::prefix::Prefix;
use crate::slab::prefetch;
use crate::{Damage, Store};

/// Hashed paths never crowd one cell of the index like this. Crafted ones may.
const CROWD: usize = 256;

pub struct Segment<R> {
    pub piece: Piece<R>,
    pub index: Index,
    /// Whether reads are expected to reach the disk.
    pub is_cold: bool,
}

impl<R: Hashable> Segment<R> {
    pub fn new(store: &Store, piece: Piece<R>, index: Index) -> Self {
        let is_cold = store.settings.is_cold(piece.file_bytes() * store.slices_held);
        Self { piece, index: index.finish(), is_cold }
    }

    /// Starts to bring a span in from memory.
    #[inline]
    pub fn prefetch(&self, span: &Span) {
        let bytes = self.piece.unchecked(span.records.clone()).unwrap_or_default();
        bytes.iter().step_by(64).take(32).chain(bytes.last()).for_each(prefetch);
    }

    /// Appends records that include all those under `prefix`, whose span is `span`.
    #[inline]
    pub fn read(
        &self,
        lanes: Lanes,
        prefix: Prefix,
        span: &Span,
        out: &mut Vec<R>,
    ) -> Result<(), Damage> {
        if span.records.len() > CROWD && self.index.is_coarser_than(prefix) {
            return self.read_from_crowd(lanes, prefix, span.records.clone(), out);
        }
        let bytes = self.piece.unchecked(span.records.clone());
        let Some(bytes) = bytes.filter(|bytes| span.matches(bytes.chunks_exact(R::BYTES))) else {
            return Err(self.piece.damage(span.records.clone(), "records fail their checksum"));
        };
        out.extend(bytes.chunks_exact(R::BYTES).map(R::read));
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
