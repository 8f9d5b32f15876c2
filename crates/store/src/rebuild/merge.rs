//! Merging sorted runs of records, of which the newest counts for each path.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rootbook_lanes::{Hashable, Lanes};
use rootbook_protocol::Path;

use crate::Error;

/// Records in path order, a few at a time, and never none.
pub type Blocks<'a, R> = Box<dyn Iterator<Item = Result<Vec<R>, Error>> + 'a>;

/// The blocks to come, and what is left of this one, last record first.
type Source<'a, R> = (Blocks<'a, R>, Vec<(Path, R)>);

pub struct Merge<'a, R> {
    lanes: Lanes,
    sources: Vec<Source<'a, R>>,
    /// Each source's next path. The least is on top, and of equals the newest source's.
    heads: BinaryHeap<(Reverse<Path>, usize)>,
    last: Option<Path>,
}

impl<'a, R: Hashable> Merge<'a, R> {
    /// `sources` are oldest first.
    pub fn new(lanes: Lanes, sources: Vec<Blocks<'a, R>>) -> Result<Self, Error> {
        let sources = sources.into_iter().map(|blocks| (blocks, Vec::new())).collect();
        let mut merge = Self { lanes, sources, heads: BinaryHeap::new(), last: None };
        (0..merge.sources.len()).try_for_each(|source| merge.look_ahead(source))?;
        Ok(merge)
    }

    /// The next entry. Deletes are left out.
    pub fn next(&mut self) -> Result<Option<(Path, R)>, Error> {
        while let Some((_, source)) = self.heads.pop() {
            let (path, record) = self.sources[source].1.pop().expect("it had a head");
            self.look_ahead(source)?;
            if self.last.replace(path) != Some(path) && !record.is_delete() {
                return Ok(Some((path, record)));
            }
        }
        Ok(None)
    }

    fn look_ahead(&mut self, source: usize) -> Result<(), Error> {
        let (blocks, left) = &mut self.sources[source];
        if left.is_empty()
            && let Some(records) = blocks.next().transpose()?
        {
            left.extend(R::paths(self.lanes, &records).into_iter().zip(records).rev());
        }
        self.heads.extend(left.last().map(|(path, _)| (Reverse(*path), source)));
        Ok(())
    }
}
