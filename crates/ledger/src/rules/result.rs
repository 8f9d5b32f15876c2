//! What a node concludes about a command.

use rootbook_protocol::{BatchId, BatchNumber, HeaderHash, PublicKey};
use rootbook_submit::{Reason, SavedNote};
use serde::{Deserialize, Serialize};

use crate::rules::command::Command;
use crate::rules::fences::Rejection;

/// A fixed function of the log up to the command, so honest nodes reach the same one.
///
/// Rejections are agreed and sealed just as batches are: an overdraft that only one machine sees
/// would split the ledger as surely as a wrong root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommandResult {
    Publish {
        id: BatchId,
        batch: BatchNumber,
        header: HeaderHash,
    },
    AlreadySaved {
        batch: BatchNumber,
    },
    /// Raises a fence on the id.
    Reject {
        id: BatchId,
        rejection: Rejection,
    },
    /// Raises a fence on an id that `outcome` found not saved.
    Fence {
        id: BatchId,
        reason: Reason,
    },
    /// Rejected for good by what is already in place. It raises no fence, or a late copy of an old
    /// attempt could end a fresh one.
    Stopped {
        reason: Reason,
    },
    ChangeKey {
        key: PublicKey,
    },
    /// The most rows in a batch from now on.
    MaxRows {
        rows: u32,
    },
    /// The command's rules hold from now on, unless those of a later record do.
    Rules,
    /// The command's rows may pass the limits under its id.
    Approved,
    /// The rows were damaged on their way to the log, and decide nothing.
    Void,
}

impl CommandResult {
    /// The note that it saves as the result of `command`, if it does.
    pub fn saved_note(self, command: &Command) -> Option<SavedNote> {
        let Self::Publish { batch, id, .. } = self else { return None };
        let Command::Submit(submit) = command else { return None };
        Some(SavedNote { batch, id, note: submit.close.note.clone()? })
    }
}
