//! The state of one filling.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_objects::Objects;
use rootbook_protocol::{BatchNumber, Keyring, Secret, Trust};
use rootbook_store::{History, Kept};

use crate::losses::{Accepts, Loss};
use crate::notes::Notes;
use crate::pieces::Piece;
use crate::source::Source;

#[derive(Clone)]
pub struct Filling {
    pub history: History,
    /// With the retired keys.
    pub trust: Trust,
    /// Without it, a snapshot whose delta is gone cannot open its totals.
    pub secret: Option<Secret>,
    pub now_ms: u64,
    pub accepts: Accepts,
    pub whose: Whose,
}

/// Whose store is filled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whose {
    /// It must lead to the newest batch, and open auditors start from its snapshots.
    Ledgers,
    /// The auditor goes on from wherever it ends, with the ledger's help.
    Auditors,
}

/// How a filling knows that the store has an object already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KnownBy {
    Name,
    /// As it must before a disk is cleared.
    Reading,
}

/// What the steps of one filling share.
pub(super) struct Work {
    pub filling: Filling,
    pub sources: Vec<Source>,
    /// Until the store is founded, its policy keeps no batch.
    pub kept: Kept,
    pub is_founded: bool,
    pub known_by: KnownBy,
    /// No delta up to this is written or looked for, unless it is `harmed`.
    pub settled: BatchNumber,
    pub keyring: Mutex<Keyring>,
    pub notes: Mutex<Notes>,
    pub pieces: Mutex<Vec<Piece>>,
    /// The later batches that have an object.
    pub deltas: Mutex<BTreeSet<BatchNumber>>,
    /// Those whose object was not read back sound, and has not been sent again.
    pub harmed: Mutex<BTreeSet<BatchNumber>>,
    /// The first batch of each small block.
    pub packed: Mutex<BTreeSet<BatchNumber>>,
    /// Those that have been found, so that none is read twice.
    pub snapshots: Mutex<BTreeSet<BatchNumber>>,
    /// The lengths of the asset lists that have been sent.
    pub asset_counts: tokio::sync::Mutex<BTreeSet<u32>>,
}

impl Work {
    pub fn objects(&self) -> &Arc<dyn Objects> {
        self.filling.history.objects()
    }

    pub fn lose(&self, losses: impl IntoIterator<Item = Loss>) {
        self.notes.lock().losses.extend(losses);
    }
}
