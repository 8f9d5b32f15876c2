//! Reading the feed from several sources, none of which is trusted.
//!
//! Every signature, link and digest is checked before anything is handed over. The exceptions are
//! snapshot pieces and short slices, which only a holder of the tree can check. A source that fails
//! or lags is tried last for a while. A batch counts as gone only when half of the relays, or of
//! the ledger nodes, say so. An auditor, and a relay on its behalf, also waits ten minutes for
//! those that are silent.
//!
//! `fetch` makes single requests. A `follower` runs one or more streams (`reading`, `hedge`,
//! `catch_up`), which `merger` joins, while `probe` decides when to change source. It
//! prefers one that `nearness` finds near. From the other sources' `heads`, `punctuality` finds those
//! that are often late, and `race` one that has a batch first.

mod catch_up;
mod fetch;
mod follower;
mod handle;
mod headers;
mod heads;
mod hedge;
mod merger;
mod nearness;
mod probe;
mod punctuality;
mod race;
mod reading;
mod sources;

use rootbook_protocol::Evidence;
use rootbook_rpc::CallError;

pub use fetch::Piece;
pub use follower::Follower;
pub use handle::FeedClient;
pub use sources::Sources;

use crate::frames::malformed;

#[derive(Clone, Debug, thiserror::Error)]
pub enum FeedError {
    /// Wait, and ask again.
    #[error("no source has it yet")]
    NotYet,
    /// Start again from pieces.
    #[error("no source keeps it any more")]
    Gone,
    /// Every source was down, refused, or sent bad bytes. Wait, and ask again.
    #[error("no source could supply it: {0}")]
    Unavailable(String),
    /// Halt, and keep the evidence: a signed fault that shows without replay.
    #[error("the ledger has signed a contradiction")]
    Contradiction(Evidence),
}

/// Why one source did not deliver.
enum Miss {
    /// Another source may do better.
    Source(CallError),
    /// None can.
    Ledger(Evidence),
}

impl From<CallError> for Miss {
    fn from(error: CallError) -> Self {
        Self::Source(error)
    }
}

fn expect(holds: bool, otherwise: &str) -> Result<(), CallError> {
    if holds { Ok(()) } else { Err(malformed(otherwise)) }
}
