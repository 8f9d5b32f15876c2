//! The control records in a store or a backup.

use futures::future::join_all;
use rootbook_archive::{Document, HistoryError, HistoryStore};
use rootbook_rpc::SignedRecord;

/// Those from `first` on that can be read, in order and up to the first gap.
pub async fn stored_records(
    store: &HistoryStore,
    first: u64,
) -> Result<Vec<SignedRecord>, HistoryError> {
    let names = store.document_names(Document::Control, None).await?;
    let read = join_all(names.into_iter().map(|name| store.document(name))).await;
    let mut records =
        Vec::from_iter(read.into_iter().filter_map(|it| SignedRecord::decode(&it.ok()?).ok()));
    records.retain(|record| record.number() >= first);
    records.sort_by_key(SignedRecord::number);
    records.dedup_by_key(|record| record.number());
    let in_turn = records.into_iter().zip(first..).take_while(|(it, due)| it.number() == *due);
    Ok(in_turn.map(|(record, _)| record).collect())
}
