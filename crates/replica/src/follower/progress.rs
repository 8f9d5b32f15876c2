//! What a follower reports of itself.

use std::sync::Arc;

use rootbook_protocol::{AssetList, Blinder, Evidence, Published, SignedHeader, Totals};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Joining,
    Following,
    Repairing,
    /// It accepts no more batches. With evidence, that holds after a restart too.
    Halted,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// The newest batch accepted.
    pub accepted: Option<SignedHeader>,
    /// Until then, it may have accepted batches that it does not know of.
    pub has_read_accepted_log: bool,
    /// Why it is in this phase, in words for the operator.
    pub detail: Option<String>,
    pub evidence: Option<Arc<Evidence>>,
}

/// Every slice's totals at the newest accepted batch, with the blinders that open their
/// commitments.
#[derive(Clone)]
pub struct NewestTotals {
    pub published: Arc<Published>,
    pub assets: Arc<AssetList>,
    pub slices: Vec<(Blinder, Arc<Totals>)>,
}
