//! What an anchor knows and the store lacks. With every disk lost, only that turns the submitted files
//! into the same headers again.

use std::time::Duration;

use anyhow::{Result, ensure};
use rootbook_client::submit::SavedNote;
use rootbook_ledger::{Anchor, AnchorError, MAX_UNANCHORED, SavedBatch, Slot, Tip};
use rootbook_objects::StoreErrorKind;
use rootbook_protocol::BatchNumber;
use rootbook_store::History;
use tokio::time::timeout;

use crate::Recovery;

/// They go into one slot, and are read while the ledger is stopped.
const MOST_CARRIED: u64 = 10_000;
/// Uploads overlap, and a batch that is in no block yet may be damaged. So this many before the store's
/// last are carried too.
const DOUBTED: u64 = 256;
/// They are written in hex, beside the batches, and a request to etcd may have 1.5 MiB.
const MOST_NOTE_BYTES: usize = 128 << 10;
const NOTE_OVERHEAD_BYTES: usize = 32;
const STORE_PATIENCE: Duration = Duration::from_secs(15);

impl Recovery {
    /// The newest batch whose signed header the store shows. It may show none, since it may be what is lost.
    pub(super) async fn furthest_stored(&self, history: &History) -> Result<Option<BatchNumber>> {
        let keyring = self.trust()?.keyring();
        let newest = async {
            let kept = history.current().await.ok()?;
            let last = kept.last_batch().await.ok()?;
            for batch in (last.saturating_sub(DOUBTED).0..=last.0).rev().map(BatchNumber) {
                let claimed = kept.claimed_published(batch).await;
                if claimed.is_ok_and(|it| keyring.check(&it.signed).is_ok()) {
                    return Some(batch);
                }
            }
            None
        };
        Ok(timeout(STORE_PATIENCE, newest).await.ok().flatten())
    }
}

fn newest_in(slot: &Slot) -> BatchNumber {
    slot.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch)
}

/// Fails if closing the anchor after `last` would leave more behind than the next can be given.
pub(super) fn require_few(
    last: &Slot,
    tip: Option<Tip>,
    stored: Option<BatchNumber>,
) -> Result<()> {
    let newest = newest_in(last);
    let tip = tip.and_then(|tip| Tip::within(last.anchor, Some(tip)).ok());
    let slots_past_disks = tip.map(|tip| last.number.saturating_sub(tip.slot));
    ensure!(
        stored.is_none_or(|it| are_few(newest.saturating_since(it), slots_past_disks)),
        "the store lacks over {MOST_CARRIED} of the batches up to {newest}, and the next anchor would not know of them all. First run the ledger until they are stored, or if its disks are lost, run `rootbook restore`"
    );
    Ok(())
}

/// A ledger node's disk in the cluster folder answers for the unstored batches, but only up to its
/// checkpoint.
fn are_few(unstored: u64, slots_past_disks: Option<u64>) -> bool {
    let past_disks = slots_past_disks.map_or(u64::MAX, |slots| slots * MAX_UNANCHORED as u64);
    unstored.min(past_disks) <= MOST_CARRIED
}

/// The newest of the batches after `stored` that `anchor` held before `marker`.
pub(super) async fn read(
    anchor: &Anchor,
    marker: &Slot,
    stored: Option<BatchNumber>,
) -> Result<Vec<SavedBatch>> {
    let unread = newest_in(marker).saturating_sub(MOST_CARRIED).max(stored.unwrap_or_default());
    let unread = unread.saturating_sub(DOUBTED);
    let mut saved = anchor.saved_after(unread, marker).await;
    if saved.is_err() {
        saved = anchor.saved_after(stored.unwrap_or_default().max(unread), marker).await;
    }
    match saved {
        Ok(saved) => Ok(saved),
        Err(AnchorError::Store(error)) if error.kind != StoreErrorKind::Damaged => {
            Err(error.into())
        }
        // A move is the way on from damage to earlier slots.
        Err(error) => {
            tracing::warn!("the next anchor will know only of the newest batch, since {error}");
            Ok(Vec::new())
        }
    }
}

/// The notes of the batches that `marker` carries, as far back as they fit.
pub(super) async fn notes(anchor: &Anchor, marker: &Slot) -> Result<Vec<SavedNote>> {
    let Some(oldest) = marker.carried.first() else { return Ok(Vec::new()) };
    if marker.last_note().is_none() {
        return Ok(Vec::new());
    }
    let mut notes = anchor.notes_after(oldest.batch - 1, marker).await?;
    let mut bytes = 0;
    let last_left_out = notes.iter().rposition(|saved| {
        bytes += NOTE_OVERHEAD_BYTES + saved.note.as_bytes().len();
        bytes > MOST_NOTE_BYTES
    });
    if let Some(last) = last_left_out {
        tracing::warn!("the next anchor will lack the notes up to batch {}", notes[last].batch);
        notes.drain(..=last);
    }
    Ok(notes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_checkpoint_answers_for_a_long_queue() {
        assert!(are_few(MOST_CARRIED, None));
        assert!(are_few(3 * MOST_CARRIED, Some(10)));
        assert!(!are_few(3 * MOST_CARRIED, Some(2 * MOST_CARRIED)));
    }
}
