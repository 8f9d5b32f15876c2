//! Reading whole versions of a slice, and what changed between two.

use rootbook_protocol::{BatchNumber, OpenRecord};
use rootbook_store::Error;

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

    /// Likewise the records of its delta. A delta has none that changes nothing, so the two versions
    /// give exactly those. It reads all of both.
    pub fn changes(
        &self,
        batch: BatchNumber,
        slice: usize,
    ) -> Option<Result<Vec<OpenRecord>, Error>> {
        Some(changes(&self.slice(slice)?, batch))
    }
}

fn each_record(
    tree: &rootbook_store::Reader<OpenRecord>,
    batch: BatchNumber,
) -> Result<impl Iterator<Item = Result<OpenRecord, Error>> + use<>, Error> {
    Ok(tree.pin(batch)?.records().flat_map(|stretch| match stretch {
        Ok(records) => Vec::from_iter(records.into_iter().map(Ok)),
        Err(error) => vec![Err(error)],
    }))
}

fn changes(
    tree: &rootbook_store::Reader<OpenRecord>,
    batch: BatchNumber,
) -> Result<Vec<OpenRecord>, Error> {
    let mut before = each_record(tree, batch.saturating_sub(1))?;
    let mut old = before.next().transpose()?;
    let mut changes = Vec::new();
    let deleted = |record| OpenRecord { amount: Default::default(), ..record };
    for new in each_record(tree, batch)? {
        let new = new?;
        // A path takes a hash, which equal tags save.
        while let Some(gone) = old.filter(|it| it.tag != new.tag && it.tag.path() < new.tag.path())
        {
            changes.push(deleted(gone));
            old = before.next().transpose()?;
        }
        changes.extend((old != Some(new)).then_some(new));
        if old.is_some_and(|it| it.tag == new.tag) {
            old = before.next().transpose()?;
        }
    }
    for gone in old.map(Ok).into_iter().chain(before) {
        changes.push(deleted(gone?));
    }
    Ok(changes)
}
