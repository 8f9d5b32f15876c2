//! The control records in a store or a backup.

use futures::future::{join_all, try_join_all};
use rootbook_rpc::SignedRecord;
use rootbook_store::{Document, HistoryError, HistoryStore};

/// It stands before a stored shut-out, which must never pass for a record of the chain.
pub const SHUT_OUT_MARK: &[u8] = b"shut-out\n";

/// Those from `first` on that can be read, in order and up to the first gap.
pub async fn stored_records(
    store: &HistoryStore,
    first: u64,
) -> Result<Vec<SignedRecord>, HistoryError> {
    Ok(in_turn(read_behind(store, b"").await?, first))
}

/// [`stored_records`], for a reader that must know that there are no others. A store that has none at all
/// may not be the ledger's, as when its volume is not mounted.
pub async fn all_stored_records(store: &HistoryStore, first: u64) -> Option<Vec<SignedRecord>> {
    let names = store.document_names(Document::Control, None).await.ok()?;
    let read = try_join_all(names.into_iter().map(|name| store.document(name))).await.ok()?;
    let records = Vec::from_iter(read.iter().filter_map(|it| SignedRecord::decode(it).ok()));
    let newest = records.iter().map(SignedRecord::number).max()?;
    Some(in_turn(records, first)).filter(|later| first + later.len() as u64 > newest)
}

fn in_turn(mut records: Vec<SignedRecord>, first: u64) -> Vec<SignedRecord> {
    records.retain(|record| record.number() >= first);
    records.sort_by_key(SignedRecord::number);
    records.dedup_by_key(|record| record.number());
    let in_turn = records.into_iter().zip(first..).take_while(|(it, due)| it.number() == *due);
    in_turn.map(|(record, _)| record).collect()
}

/// All that can be read, oldest first, even those that a record has taken in since.
pub async fn stored_shut_outs(store: &HistoryStore) -> Result<Vec<SignedRecord>, HistoryError> {
    let mut records = read_behind(store, SHUT_OUT_MARK).await?;
    records.sort_by_key(|it| it.record().time_ms);
    Ok(records)
}

async fn read_behind(store: &HistoryStore, mark: &[u8]) -> Result<Vec<SignedRecord>, HistoryError> {
    let names = store.document_names(Document::Control, None).await?;
    let read = join_all(names.into_iter().map(|name| store.document(name))).await;
    let read = read.into_iter().flatten();
    Ok(read.filter_map(|it| SignedRecord::decode(it.strip_prefix(mark)?).ok()).collect())
}
