//! The blinders that a restart cannot get from a delta.
//!
//! Evidence against the next batch needs each slice's blinder at the last accepted one. Replay
//! supplies it, but a segment at that very batch is not replayed and records none. The ledger could
//! withhold it, so an open follower keeps its own: compaction stops a batch short, and the blinders
//! of pieces at the batch that it lands on go in this file.

use rootbook_protocol::Blinder;

use super::files::{BLINDER_RECORD_BYTES, Files};
use crate::Replica;
use crate::totals::StoredRecord;

/// Gives restored slices the blinders that they lack, and keeps those that they will lack next
/// time.
pub async fn settle<R: StoredRecord>(replica: &mut Replica<R>, files: &Files) {
    let kept = files.blinders().await;
    for [slice, blinder @ ..] in kept.as_chunks::<BLINDER_RECORD_BYTES>().0 {
        if let Some(slice) = replica.slices.get_mut(&usize::from(*slice)) {
            slice.try_blinder(Blinder(*blinder));
        }
    }
    let mut needed = Vec::new();
    for slice in replica.slices.values() {
        if let Some(blinder) = slice.slice_totals().blinder
            && slice.handle().written_batch() == slice.batch()
        {
            needed.push(slice.number() as u8);
            needed.extend(blinder.0);
        }
    }
    if !needed.is_empty() && needed != kept {
        files.keep_blinders(needed).await;
    }
}
