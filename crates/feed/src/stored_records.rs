//! The control records in a store or a backup.

use futures::future::join_all;
use rootbook_rpc::SignedRecord;
use rootbook_store::{Document, HistoryError, HistoryStore};

/// It stands before a stored shut-out, which must never pass for a record of the chain.
pub const SHUT_OUT_MARK: &[u8] = b"shut-out\n";

/// Those from `first` on that can be read, in order and up to the first gap.
pub async fn stored_records(
    store: &HistoryStore,
    first: u64,
) -> Result<Vec<SignedRecord>, HistoryError> {
    let mut records = read_behind(store, b"").await?;
    records.retain(|record| record.number() >= first);
    records.sort_by_key(SignedRecord::number);
    records.dedup_by_key(|record| record.number());
    let in_turn = records.into_iter().zip(first..).take_while(|(it, due)| it.number() == *due);
    Ok(in_turn.map(|(record, _)| record).collect())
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
