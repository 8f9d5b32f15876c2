//! The batches that may pass the limits.

use std::collections::BTreeSet;

use rootbook_protocol::BatchId;
use rootbook_submit::api::Approval;
use rootbook_submit::{Kind, RowsChunk, approval_digest};
use serde::{Deserialize, Serialize};

/// Each id that waits needs one. Past this many, the oldest must be given again.
const MAX_APPROVALS: usize = 256;

/// Those of ids that may yet be saved, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals(Vec<Approval>);

impl Approvals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ids(&self) -> BTreeSet<BatchId> {
        self.0.iter().map(|approval| approval.id).collect()
    }

    /// Adds an approval, or carries out a withdrawal.
    pub fn apply(&mut self, approval: Approval) {
        if approval.rows.is_none() {
            return self.0.retain(|earlier| earlier.id != approval.id);
        }
        self.0.retain(|earlier| *earlier != approval);
        self.0.push(approval);
        self.0.drain(..self.0.len().saturating_sub(MAX_APPROVALS));
    }

    pub fn drop_up_to(&mut self, saved_id: BatchId) {
        self.0.retain(|approval| approval.id > saved_id);
    }

    /// Blocks, if the id has any.
    pub fn cover(&self, id: BatchId, kind: Kind, chunks: &[RowsChunk]) -> bool {
        if self.0.iter().all(|approval| approval.id != id) {
            return false;
        }
        let mut scratch = vec![Vec::new(); chunks.len()];
        let read = chunks.iter().zip(&mut scratch).map(|(chunk, it)| chunk.read(kind, it));
        let rows = read.flat_map(|rows| rows.expect("the tree has taken these rows")).collect();
        self.0.contains(&Approval { id, rows: Some(approval_digest(kind, rows)) })
    }
}
