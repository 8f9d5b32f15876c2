//! Why a node stops taking part. It goes on answering `status` and peers' recovery.

use rootbook_feed::WriteError;
use rootbook_protocol::{BatchNumber, HeaderHash, KeyId};
use rootbook_raft::{LogId, Term};
use rootbook_replica::RestoreError;

use crate::rules::result::CommandResult;
use crate::rules::slot::{Content, Slot};

#[derive(Debug, thiserror::Error)]
pub enum Halt {
    /// A restart rebuilds the tree from checked bytes and executes the command again.
    #[error(
        "it disagrees with the majority on log entry {position}: they sealed {sealed}, and it computed {computed}"
    )]
    Disagreed { position: LogId, sealed: String, computed: String },
    #[error("the log seals header {sealed} for batch {batch}, but its archive holds {held}")]
    OtherHistory { batch: BatchNumber, sealed: HeaderHash, held: HeaderHash },
    /// This one outlasts a restart, since carrying on could sign a second header for a batch.
    #[error(
        "a caller showed it a signed header for batch {batch} that is not in its history, so the ledger's disks may have been rolled back"
    )]
    Contradicted { batch: BatchNumber },
    #[error(
        "a header that is not in its history once halted it, and data/contradiction is damaged"
    )]
    UnreadableContradiction,
    #[error(
        "the anchor holds results that the log lacks{extent}, so the ledger's machines were put back. Stop the ledger nodes, and run `rootbook restore`"
    )]
    PutBack { extent: String },
    /// This one ends the process, whose next start copies the log that went on.
    #[error(
        "the other ledger nodes restarted without it, and dropped a result that was not anchored"
    )]
    Fenced,
    #[error(
        "the anchor shows that a restore has replaced this ledger, so stop this node for good, or give it the data that the restore wrote"
    )]
    Replaced,
    #[error("the anchor shows that a restore has gone on without this node, so stop it for good")]
    GivenUp,
    #[error(
        "the ledger has another anchor than its node.toml names: copy that file out again. If the cluster folder's is as old, first run `rootbook anchor found`"
    )]
    OtherAnchor,
    #[error("it cannot restore its tree: {0}")]
    Restore(#[from] RestoreError),
    #[error(
        "a sealed header needs the signing key {key}, which it lacks, and no peer has signed it"
    )]
    MissingKey { key: KeyId },
    /// This one ends the process.
    #[error("its secret is not this ledger's: copy the `secret` files from a sound ledger node")]
    WrongSecret,
    #[error("log entry {position} was written by a later version")]
    UnreadableEntry { position: LogId },
    #[error("{0}")]
    Archive(#[from] WriteError),
}

impl Halt {
    /// For a log that does not lead to `slot`, and whose newest committed entry is of `term`.
    pub fn parted(slot: &Slot, term: Term) -> Self {
        if term < slot.restored {
            Self::Replaced
        } else if slot.content == Content::Closing {
            Self::OtherAnchor
        } else if term < slot.epoch {
            Self::Fenced
        } else {
            Self::PutBack { extent: slot.extent() }
        }
    }

    pub fn disagreed(position: LogId, sealed: CommandResult, computed: CommandResult) -> Self {
        let describe = |result| match result {
            CommandResult::Publish { batch, header, .. } => {
                format!("header {header} for batch {batch}")
            }
            other => format!("{other:?}"),
        };
        Self::Disagreed { position, sealed: describe(sealed), computed: describe(computed) }
    }
}
