//! The batches that a stopped node's log has sealed. Its archive is written behind, so it may lack
//! the last of them though they were published.

use std::io;
use std::sync::Arc;

use rootbook_io::Disk;
use rootbook_protocol::{BatchId, BatchNumber, Header, HeaderHash, PublicKey};
use rootbook_raft::{Entry, LogId, StoredLog};

use super::known_notes::KnownNotes;
use super::redo::LostRows;
use crate::rules::chain::{Tip, anchored_seal_of};
use crate::rules::command::Command;
use crate::rules::pending::Pending;
use crate::rules::record::{Record, Seal};
use crate::rules::result::CommandResult;
use crate::rules::slot::Slot;
use crate::rules::state::State;

pub struct OldLog {
    /// The batch of its checkpoint, which was certainly published. 0 without one.
    pub checkpoint_batch: BatchNumber,
    /// Each batch since. A later leader may have voided a seal that was never committed.
    pub sealed: Vec<Sealed>,
    pub notes: KnownNotes,
    pub last: Option<LogId>,
    /// False for what a restore has just written, which knows nothing of any seal.
    pub has_run: bool,
    /// Where it ended before it was damaged.
    pub lost_up_to: Option<LogId>,
}

pub struct Sealed {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub header: HeaderHash,
    pub closed_ms: u64,
    pub rows: LostRows,
    pub next_key: PublicKey,
}

/// How far the checkpoint in a node's `data/` folder has come in its anchor, if it says. Blocks.
pub fn kept_tip(data: &dyn Disk) -> io::Result<Option<Tip>> {
    let Some(checkpoint) = rootbook_raft::read_checkpoint(data)? else { return Ok(None) };
    Ok(State::decode(&checkpoint).ok_or_else(too_new)?.anchored)
}

fn too_new() -> io::Error {
    io::Error::other("its log is from a later version")
}

impl OldLog {
    /// Reads a node's `data/` folder, and changes no file. Blocks. The last batch of the `anchor` counts as
    /// sealed if the log has its close, since its slot may have been written before any other log had the seal.
    pub fn read(data: &dyn Disk, anchor: Option<&Slot>) -> io::Result<Self> {
        let StoredLog { checkpoint, entries, last, lost_up_to } = StoredLog::read(data)?;
        let (checkpoint_batch, has_run) =
            (BatchNumber::GENESIS, rootbook_raft::has_log_files(data)?);
        let (sealed, notes) = Default::default();
        let mut log = Self { checkpoint_batch, sealed, notes, last, has_run, lost_up_to };
        let Some(checkpoint) = checkpoint else { return Ok(log) };
        let mut state = Arc::new(State::decode(&checkpoint).ok_or_else(too_new)?);
        log.checkpoint_batch = state.batch;
        log.notes.add_published(state.batch, state.last_note.clone());

        let mut pending = Pending::default();
        for Entry { id, command } in entries {
            pending.append(id, Record::decode(command).ok_or_else(too_new)?);
        }
        let oldest = pending.unsealed().next();
        if let Some((slot, position)) = anchor.zip(oldest)
            && let Some(command) = pending.command_at(position)
            && let Some(seal) = anchored_seal_of(slot, position, command)
        {
            pending.append(slot.last_entry(), Record::Seal(seal));
        }
        pending.commit(u64::MAX);
        while let Some(Seal { position, result, .. }) = pending.decided() {
            let (command, chunks) = pending.pop_decided();
            state = state.after(position.index, &command, result);
            if let CommandResult::Publish { id, batch, header } = result
                && let Command::Submit(submit) = command
            {
                let rows = LostRows { kind: submit.open.kind, chunks };
                let closed_ms = submit.close.time_ms;
                log.notes.add_sealed(header, state.last_note.clone());
                log.sealed.push(Sealed {
                    batch,
                    id,
                    header,
                    closed_ms,
                    rows,
                    next_key: state.next_key,
                });
            }
        }
        Ok(log)
    }

    pub fn newest_batch(&self) -> BatchNumber {
        self.sealed.last().map_or(self.checkpoint_batch, |sealed| sealed.batch)
    }

    /// Whether `header` shows that one of the seals was voided, and with it all later ones.
    pub fn is_overruled_by(&self, header: &Header) -> bool {
        self.sealed.iter().any(|sealed| match header.batch.checked_since(sealed.batch) {
            Some(0) => sealed.header != header.hash(),
            Some(1) => sealed.header != header.previous,
            _ => false,
        })
    }
}
