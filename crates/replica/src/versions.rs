//! Reading whole versions of a slice, and what changed between two.

use rootbook_engine::Error;
use rootbook_protocol::{BatchNumber, OpenRecord};

use crate::Reader;

impl Reader {
    /// All that a slice held after `batch`, in order of path. `None` if it is another node's. Blocks.
    pub fn entries(
        &self,
        batch: BatchNumber,
        slice: usize,
    ) -> Option<Result<Vec<OpenRecord>, Error>> {
        Some(each_record(&self.slice(slice)?, batch).and_then(Iterator::collect))
    }

    /// Likewise the records of its delta.
    pub fn changes(
        &self,
        batch: BatchNumber,
        slice: usize,
    ) -> Option<Result<Vec<OpenRecord>, Error>> {
        Some(self.slice(slice)?.changes(batch))
    }
}

fn each_record(
    tree: &rootbook_engine::Reader<OpenRecord>,
    batch: BatchNumber,
) -> Result<impl Iterator<Item = Result<OpenRecord, Error>> + use<>, Error> {
    Ok(tree.pin(batch)?.records().flat_map(|stretch| match stretch {
        Ok(records) => Vec::from_iter(records.into_iter().map(Ok)),
        Err(error) => vec![Err(error)],
    }))
}
