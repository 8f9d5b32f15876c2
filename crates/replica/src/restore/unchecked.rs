//! What caches give, and its check against the signed tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use rootbook_engine::Engine;
use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

use crate::batch_info::BatchInfo;
use crate::slice::Slice;
use crate::totals::{SliceTotals, StoredRecord};

pub type Infos = BTreeMap<BatchNumber, Arc<BatchInfo>>;

/// Slices as their caches have them.
pub struct Unchecked<R> {
    pub slices: Vec<(rootbook_engine::Slice<R>, SliceTotals)>,
    pub since: Instant,
}

/// The slice, if the ledger has signed each of its versions, and its totals at the newest.
pub fn checked<R: StoredRecord>(
    tree: rootbook_engine::Slice<R>,
    totals: SliceTotals,
    infos: &Infos,
) -> Option<Slice<R>> {
    let reader = tree.reader();
    let signed = |batch| infos.get(&batch)?.published.table.get(reader.slice());
    let info = infos.get(&tree.batch())?.clone();
    let mut is_as_signed = !totals.contradict(signed(tree.batch())?.totals);
    for batch in BatchNumber::each(reader.retained()) {
        is_as_signed &= reader.pin(batch).ok()?.subtree() == signed(batch)?.subtree;
    }
    is_as_signed.then(|| Slice::new(Engine::Records(tree), totals, info))
}
