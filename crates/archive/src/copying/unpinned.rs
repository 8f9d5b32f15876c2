//! The batches that a backup keeps though its source has let them go at an `unpin`, which may have
//! been a mistake. Each has a note, since no later edition names it.

use std::collections::BTreeSet;

use bytes::Bytes;
use rootbook_protocol::BatchNumber;

use crate::error::HistoryError;
use crate::history::History;
use crate::retention::Policy;

const NOTES: &str = "unpinned/";

/// To be called before `backup`, which has the policy `own`, gets the policy `source`.
pub(super) async fn note(
    backup: &History,
    own: &Policy,
    source: &Policy,
) -> Result<(), HistoryError> {
    for batch in own.holds_lost_early_to(source) {
        let text = Bytes::from_static(b"This backup keeps a batch that was unpinned.\n");
        let _or_by_another_run = backup.objects().create(&format!("{NOTES}{batch}"), text).await?;
    }
    Ok(())
}

/// Those that `policy` does not keep.
pub(super) async fn beyond(
    backup: &History,
    policy: &Policy,
) -> Result<BTreeSet<BatchNumber>, HistoryError> {
    let names = backup.objects().list(NOTES, None, usize::MAX).await?;
    let batches = names.iter().filter_map(|name| name.strip_prefix(NOTES)?.parse().ok());
    Ok(batches.filter(|&batch| policy.run_of(batch).is_none()).collect())
}

pub(super) async fn forget(backup: &History) -> Result<(), HistoryError> {
    for name in backup.objects().list(NOTES, None, usize::MAX).await? {
        backup.objects().remove(&name).await?;
    }
    Ok(())
}
