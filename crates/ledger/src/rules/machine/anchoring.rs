//! What the machine takes from the anchor, and what it has written there.
//!
//! A leader writes a batch's slot *early*, while the seal commits, if the seal is the only entry between. The
//! slot then stands for that entry. The writer may die with the seal in no other log, so:
//!
//! - A later leader seals that batch on the slot's word, and cancels nothing until a slot names its own term.
//! - The slot releases only that very entry, and only if it was seen to commit in its own term. A log of a later
//!   term could otherwise lack it and still start. Any other seal takes effect once a later slot covers it.
//!
//! So, as without early slots, whatever has taken effect is sealed in every log that may start.
//! `tests/model/early_slot` checks these rules, and `journal/anchor-beside-the-seal.md` has the argument.

use std::sync::Arc;

use rootbook_io::reached;
use rootbook_raft::LogId;

use super::Machine;
use crate::halt::Halt;
use crate::rules::chain::{Level, MAX_UNANCHORED, Standing};
use crate::rules::command::Command;
use crate::rules::record::Seal;
use crate::rules::result::CommandResult;
use crate::rules::slot::Slot;

impl Machine {
    /// The number of the anchor's slot for [`Self::take_slot`], if it is ready for one.
    pub fn wanted_slot(&mut self) -> Option<u64> {
        // First, since nothing would wake the caller for a next slot that it has already.
        self.hold_unnamed_seal();
        self.chain.wanted()
    }

    pub fn take_slot(&mut self, slot: Arc<Slot>) -> Result<(), Halt> {
        if self.chain.looks_past(&slot, self.progress.state.ticket.0) {
            return Ok(());
        }
        self.chain.take(slot, self.committed.term)
    }

    pub fn standing(&self) -> Standing {
        match self.chain.slot() {
            None => Standing::Unread { slot: self.chain.tip().slot },
            Some(last) if self.chain.is_held() => Standing::Level(self.level_while_held(last)),
            Some(slot) if self.chain.is_behind() => Standing::Behind { slot: slot.number },
            Some(last) => Standing::Level(self.level(last)),
        }
    }

    fn level(&self, last: &Arc<Slot>) -> Level {
        let is_unknown = self.pending.decided().is_some_and(|it| self.chain.is_unknown(&it));
        let next_entry = LogId { index: self.committed.index + 1, ..self.committed };
        let early = self.to_write_early(last, next_entry).filter(|_| !is_unknown);
        let early_seal = early.is_some().then_some(next_entry);
        let waiting = match is_unknown && self.is_behind() {
            true => Vec::new(),
            false => self.chain.extended_by(self.pending.all_decided().chain(early)),
        };
        let is_its_turn = self.leading.as_ref().is_some_and(|leading| {
            leading.term == self.committed.term
                && self.pending.sealed_count(leading.sealed) == waiting.len()
        });
        let inherited = self.inherited();
        // A follower cannot tell what its leader doubts, and writes that slot if the leader does not.
        let may_cancel =
            inherited.is_some_and(|it| it <= self.doubted_up_to || self.leading.is_none());
        Level {
            last: last.clone(),
            format: self.progress.state.format,
            was_written: waiting.len() > MAX_UNANCHORED,
            waiting,
            early_seal,
            awaited_commit: may_cancel.then_some(LogId { index: 0, ..self.committed }),
            inherits: inherited.is_some(),
            dropped_at: self.cleared.back().map(|cleared| cleared.at),
            term: self.committed.term,
            adopts_up_to: is_unknown.then_some(self.committed),
            is_its_turn,
        }
    }

    fn level_while_held(&self, last: &Arc<Slot>) -> Level {
        Level {
            last: last.clone(),
            format: self.progress.state.format,
            was_written: self.pending.all_decided().count() > self.most_waiting(),
            waiting: Vec::new(),
            early_seal: None,
            awaited_commit: self.pending.decided_at(),
            inherits: true,
            dropped_at: None,
            term: self.committed.term,
            adopts_up_to: None,
            is_its_turn: self.leading.as_ref().is_some_and(|it| it.term == self.committed.term),
        }
    }

    /// The batch that `entry` seals, if the slot after `last` may have it before that is committed.
    fn to_write_early(&self, last: &Slot, entry: LogId) -> Option<(Seal, Command)> {
        let term = self.leading.as_ref()?.term;
        let (seal, command) = self.pending.sealed_next(entry)?;
        // A later leader may have taken `last` in order to cancel this very batch.
        let is_deposed = last.committed >= entry;
        // An earlier release cancels without taking a slot, but halts at a close that this one has logged.
        let is_own = seal.position.term == term;
        let has_room = self.pending.all_decided().count() < MAX_UNANCHORED;
        let is_batch = matches!(seal.result, CommandResult::Publish { .. });
        (is_batch && is_own && has_room && !is_deposed).then_some((seal, command))
    }

    /// The oldest command that an earlier term has left unsealed.
    fn inherited(&self) -> Option<LogId> {
        let oldest = match &self.leading {
            Some(leading) => self.next_to_seal(leading),
            None => self.pending.unsealed().next(),
        };
        oldest.filter(|position| position.term < self.committed.term)
    }

    pub(super) fn early_seal_of(&self, position: LogId) -> Option<Seal> {
        self.chain.early_seal_of(position, self.pending.command_at(position)?)
    }

    /// Whether the log has the batch that the current slot took early, and no seal of it that counts yet.
    pub(super) fn awaits_early_seal(&self) -> bool {
        let early = self.chain.slot().and_then(|slot| Seal::early_in(slot));
        let is_undecided = |Seal { position, .. }| {
            self.early_seal_of(position).is_some()
                && self.pending.all_decided().all(|(seal, _)| seal.position != position)
        };
        self.chain.is_held() || early.is_some_and(is_undecided)
    }

    /// How many committed seals the anchor no longer holds up.
    pub(super) fn count_anchored(&self) -> usize {
        let named = self
            .pending
            .all_decided_at()
            .take_while(|(seal, command, entry)| !self.needs_later_slot(seal, command, *entry));
        self.chain.count_anchored(named.map(|(seal, command, _)| (seal, command)))
    }

    /// How many committed seals may be waiting here for a slot that is yet to be written. Another node may
    /// have released the one that is held, and gone on.
    pub(super) fn most_waiting(&self) -> usize {
        MAX_UNANCHORED + usize::from(self.chain.is_held())
    }

    /// Whether the current slot took that result early, and a marker could yet lose its seal, `entry`.
    fn needs_later_slot(&self, seal: &Seal, command: &Command, entry: LogId) -> bool {
        let early = self.chain.early_seal_of(seal.position, command);
        let is_early = early.is_some_and(|early| early.result == seal.result);
        let is_named = self.chain.slot().is_some_and(|slot| slot.last_entry() == entry);
        let in_term = self.committed_in_term;
        let has_kept_its_term = in_term.term == entry.term && in_term >= entry;
        let is_signed = matches!(seal.result, CommandResult::Publish { batch, .. } if batch <= self.newest.batch);
        is_early && !is_signed && !(is_named && has_kept_its_term)
    }

    pub(super) fn hold_unnamed_seal(&mut self) {
        let Some((seal, command, entry)) = self.pending.all_decided_at().next() else { return };
        if !self.chain.is_held() && self.needs_later_slot(&seal, &command, entry) {
            reached!("anchor: an early slot's seal waits for a later slot");
            self.chain.hold();
        }
    }
}
