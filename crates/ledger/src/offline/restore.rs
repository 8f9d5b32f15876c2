//! Starting a new log on top of published batches, once the old log is lost.

use std::io;
use std::sync::Arc;

use rootbook_io::{Disk, Knowledge};
use rootbook_protocol::{Header, PublicKey};
use rootbook_raft::{Checkpoint, LogId};
use rootbook_rpc::SignedRecord;
use rootbook_submit::LastNote;

use super::known_notes::KnownNotes;
use crate::rollback::{Memory, Reach, mark};
use crate::rules::chain::Tip;
use crate::rules::command::{LoggedRules, Ticket};
use crate::rules::fences::Fences;
use crate::rules::slot::{SavedBatch, Slot};
use crate::rules::state::State;

/// An empty file in [`ARCHIVE`], which is there until a restored node's first start. A node of any
/// release removes its archive's drafts before it opens its log.
const UNSTARTED: &str = "unstarted.draft";
const ARCHIVE: &str = "archive";
/// A restored log begins at this many entries for each unit of the roster's edition, which goes up
/// by at least one a millisecond. No log grows that fast, so its tickets are above those of every
/// earlier log, whether or not that survives. They stay below 2^53, for clients that have only floats.
const ENTRIES_A_MILLISECOND: u64 = 1 << 10;

/// What a new log takes over from the old one, with what its marker adds.
#[derive(Clone, Copy)]
pub struct Inherited<'a> {
    pub newest: &'a Header,
    pub max_rows: u32,
    /// Those that the nodes have, oldest first.
    pub signing_keys: &'a [PublicKey],
    /// As of the newest batch, by the store, a backup or an old disk.
    pub last_note: &'a LastNote,
    /// The newest, whose rules the new log begins with.
    pub record: Option<&'a SignedRecord>,
}

impl Inherited<'_> {
    /// The key to which the new log's first batch hands over, or else the one in force.
    ///
    /// A key that the nodes lack would end the chain. And an anchor that went back may name one that
    /// has been retired since.
    pub fn next_key(&self, marker: &Slot) -> PublicKey {
        let in_force = self.newest.next_key;
        let from_that_on = self.signing_keys.iter().skip_while(|&&key| key != in_force);
        from_that_on.copied().find(|&key| marker.due_key() == Some(key)).unwrap_or(in_force)
    }

    fn last_note(&self, marker: &Slot) -> LastNote {
        match self.last_note {
            LastNote::Lost => KnownNotes::in_slot(marker).last_at(self.newest),
            known => known.clone(),
        }
    }
}

/// Completes a data folder whose segments and archive reach the newest header. Blocks.
///
/// The caller must make sure that no later header exists, or ever will but through this log.
/// `edition` is the number of the roster that shuts out the old ledger, and `marker` is what
/// [`Anchor::mark_restore`](crate::Anchor::mark_restore) gave.
pub fn start_log(
    data: &Arc<dyn Disk>,
    inherited: Inherited<'_>,
    voters: &[String],
    edition: u64,
    marker: &Slot,
    reach: Reach,
) -> io::Result<()> {
    let checkpoint = first_checkpoint(inherited, edition, marker)?;
    // This folder too may be put back one day, and the history that it continues has had followers.
    mark(&**data, reach)?;
    data.folder(ARCHIVE)?.replace(UNSTARTED, &[])?;
    rootbook_raft::bootstrap_at(data, voters, checkpoint)
}

/// Where a new log begins. The arguments are those of [`start_log`].
pub(crate) fn first_checkpoint(
    inherited: Inherited<'_>,
    edition: u64,
    marker: &Slot,
) -> io::Result<Checkpoint> {
    let Inherited { newest, max_rows, .. } = inherited;
    // Witnesses may show later batches, if the anchor is a folder that went back.
    let is_unreached = |it: &SavedBatch| it.batch >= newest.batch && it.header != newest.hash();
    if let Some(anchored) = marker.newest().filter(is_unreached) {
        return Err(io::Error::other(format!(
            "the anchor ends at header {} of batch {}, and the restored history does not",
            anchored.header, anchored.batch
        )));
    }
    // The caller's folder may be from before a raise.
    let mut state = State::at(newest, max_rows.max(marker.max_rows().unwrap_or(0)));
    state.next_key = inherited.next_key(marker);
    state.last_note = inherited.last_note(marker);
    state.rules = inherited.record.and_then(LoggedRules::of).unwrap_or_default();
    let index = edition.checked_mul(ENTRIES_A_MILLISECOND);
    let index = index.ok_or_else(|| io::Error::other("the roster's edition is too high"))?;
    let applied = LogId { term: marker.epoch, index };
    state.anchored = Some(Tip::at_end_of(marker));
    state.ticket = Ticket(applied.index);
    // Any old log may have been put back to before a rejection, so none can vouch for an id.
    state.fences = Fences::restored(index);
    Ok(Checkpoint { applied, state: state.encode() })
}

/// Whether a restore has written this data folder, and no node has run on it since. Blocks.
pub fn is_unstarted(data: &dyn Disk) -> io::Result<bool> {
    Ok(data.folder(ARCHIVE)?.read(UNSTARTED)?.is_some())
}

/// Fails if a restored folder was copied over an old one. The old log's files would pass for the new
/// log's, and spread to the other nodes. Blocks.
pub(crate) fn require_unmixed(data: &dyn Disk) -> io::Result<()> {
    if !is_unstarted(data)? {
        return Ok(());
    }
    let has_contradiction = !matches!(Memory::read(data)?.contradiction, Knowledge::HasNone);
    if has_contradiction || rootbook_raft::has_log_files(data)? {
        return Err(io::Error::other(
            "its data folder holds files from before the restore: empty it, and copy it out again",
        ));
    }
    Ok(())
}
