//! Holds this node's results against the anchor's, one slot at a time.
//!
//! Leaders may cut the same results into slots in different ways. So it is the results that are
//! chained, each from its log position, its command and what it decided.

use std::sync::Arc;

use rootbook_protocol::{Digest, sha256};
use rootbook_raft::{LogId, Term};
use serde::{Deserialize, Serialize};

use crate::halt::Halt;
use crate::rules::command::Command;
use crate::rules::format::Format;
use crate::rules::record::Seal;
use crate::rules::result::CommandResult;
use crate::rules::slot::{
    AnchorId, Anchored, Content, Effect, FOUNDING_SLOT, Generation, Link, SavedBatch, Slot,
};

/// No more seals wait for the anchor at once. Proof servers count logged seals, and are stale once
/// they are over this many behind.
pub const MAX_UNANCHORED: usize = 2;

/// The newest result that has taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub anchor: AnchorId,
    pub slot: u64,
    pub link: Link,
}

impl Tip {
    pub fn at_end_of(slot: &Slot) -> Self {
        Self { anchor: slot.anchor, slot: slot.number, link: slot.link() }
    }

    /// Where a log stands in `anchor`, if its checkpoint says `kept`.
    pub fn within(anchor: AnchorId, kept: Option<Self>) -> Result<Self, Halt> {
        match kept {
            Some(kept) if kept.anchor == anchor => Ok(kept),
            Some(kept) if kept.anchor.generation >= anchor.generation => Err(Halt::OtherAnchor),
            Some(kept) => Ok(Self { anchor, slot: FOUNDING_SLOT, link: kept.link }),
            None => Ok(Self { anchor, slot: FOUNDING_SLOT, link: Link(anchor.nonce) }),
        }
    }

    /// Whether every result up to the end of `slot` has taken effect.
    pub fn has_passed(&self, slot: &Slot) -> bool {
        self.slot > slot.number || self.link == slot.link() || slot.last_result().is_none()
    }
}

/// What this node needs of the anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It must first read the slot of its tip.
    Unread {
        slot: u64,
    },
    /// This slot has results that have yet to take effect here.
    Behind {
        slot: u64,
    },
    Level(Level),
}

/// Everything up to the end of `last` has taken effect, but for a result that is [held](Chain::hold).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Level {
    pub last: Arc<Slot>,
    /// The log's.
    pub format: Format,
    /// The log shows that the next slot was taken: it has a seal that no leader makes sooner.
    pub was_written: bool,
    /// Their seals are committed, but for the last one's if there is an `early_seal`.
    pub waiting: Vec<Anchored>,
    /// On a leader: the entry after the newest committed one, which seals the last of `waiting`.
    pub early_seal: Option<LogId>,
    /// Commands wait for a slot that names this entry or a later one, even one with no results.
    pub awaited_commit: Option<LogId>,
    /// An earlier term has left a command that is held, or that the next slot may have taken early.
    pub inherits: bool,
    /// A checkpoint waits for the anchor to know that this entry is committed.
    pub dropped_at: Option<LogId>,
    /// Of the newest committed entry that was read.
    pub term: Term,
    /// If some of `waiting` were sealed for an earlier anchor, that entry itself. They are the last of
    /// their kind only if no more of the log is committed.
    pub adopts_up_to: Option<LogId>,
    /// This node leads, and no further seal is about to commit and share the slot.
    pub is_its_turn: bool,
}

impl Level {
    /// `committed` is the log's newest such entry, which is of [`Self::term`].
    pub fn next_slot(self, committed: LogId) -> Slot {
        let slot = self.last.next_results(self.waiting, committed).raised_to(self.format);
        if self.early_seal > Some(committed) { slot.written_early() } else { slot }
    }

    /// Whether any command waits for the next slot.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || self.awaited_commit > Some(self.last.committed)
    }
}

impl Standing {
    pub fn slot(&self) -> u64 {
        match self {
            Self::Unread { slot } | Self::Behind { slot } => *slot,
            Self::Level(level) => level.last.number,
        }
    }
}

/// A seal for an earlier anchor that this one's founding does not account for was anchored there if
/// two more follow it. Otherwise a node that has yet to apply it writes it to this one. So the anchor
/// may have any of those seals, and nodes find them by their positions.
pub struct Chain {
    tip: Tip,
    /// The last result of the anchor before this one, or one that was held, until it has taken effect here.
    earlier: Option<Anchored>,
    /// That result waits for a slot that names its seal.
    is_held: bool,
    /// The tip lies in it, or just before it.
    slot: Option<Arc<Slot>>,
    /// The anchor has lost the tip's slot, and a start's marker has taken that number.
    is_tip_displaced: bool,
}

impl Chain {
    pub fn new(tip: Tip) -> Self {
        Self { tip, earlier: None, is_held: false, slot: None, is_tip_displaced: false }
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn generation(&self) -> Generation {
        self.tip.anchor.generation
    }

    pub fn slot(&self) -> Option<&Arc<Slot>> {
        self.slot.as_ref()
    }

    /// The anchored results that come next, as far as the current slot has them.
    pub fn ahead(&self) -> &[Anchored] {
        let slot = self.slot.as_deref().filter(|_| self.earlier.is_none());
        let results = slot.map_or(&[][..], Slot::results);
        let passed = results.iter().position(|result| result.link == self.tip.link);
        &results[passed.map_or(0, |at| at + 1)..]
    }

    /// Whether anchored results have yet to take effect.
    pub fn is_behind(&self) -> bool {
        self.earlier.is_some() || !self.ahead().is_empty()
    }

    /// The slot to [`Self::take`] next, unless the current one still has results.
    pub fn wanted(&self) -> Option<u64> {
        let Some(slot) = &self.slot else { return Some(self.tip.slot) };
        (!self.is_behind() || self.is_held).then_some(slot.number + 1)
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// The seal that the anchor has for that command, though the log may have none.
    pub fn early_seal_of(&self, position: LogId, command: &Command) -> Option<Seal> {
        let slot = self.slot.as_deref().filter(|slot| slot.early_seal.is_some())?;
        anchored_seal_of(slot, position, command)
    }

    /// Holds back the slot's early result if it is the next, and reads on until a slot names a later commit.
    pub fn hold(&mut self) {
        if self.ahead().len() <= 1 {
            self.earlier = self.slot.as_deref().and_then(Slot::last_result);
            self.is_held = true;
        }
    }

    /// Moves on from `slot` if the tip's result, at the log's index `newest`, may be anchored again later.
    /// The node that wrote the marker had yet to apply that result, and so writes it.
    pub fn looks_past(&mut self, slot: &Slot, newest: u64) -> bool {
        self.is_tip_displaced = self.slot.is_none()
            && slot.link() != self.tip.link
            && slot.last_result().is_none_or(|last| last.position.index < newest)
            && match slot.content {
                Content::Start => true,
                Content::Results(_) => self.is_tip_displaced,
                _ => false,
            };
        self.tip.slot += u64::from(self.is_tip_displaced);
        self.is_tip_displaced
    }

    /// `term` is that of this node's newest committed entry.
    pub fn take(&mut self, slot: Arc<Slot>, term: Term) -> Result<(), Halt> {
        assert_eq!(Some(slot.number), self.wanted(), "slots are taken in order");
        let begins_at_tip = slot.previous == self.tip.link && !slot.results().is_empty();
        let mut links = slot.results().iter().map(|result| result.link).chain([slot.link()]);
        if slot.number == FOUNDING_SLOT {
            self.begin_at(&slot);
        } else if self.is_held {
            let has_results = !slot.results().is_empty();
            let follows = if has_results { slot.previous } else { slot.link() };
            if self.slot.as_ref().is_none_or(|before| before.link() != follows) {
                return Err(Halt::parted(&slot, term));
            }
            // A marker repeats the commit of the slot before it.
            self.is_held = !has_results && slot.early_seal.is_some();
        } else if !begins_at_tip && links.all(|link| link != self.tip.link) {
            return Err(Halt::parted(&slot, term));
        }
        self.slot = Some(slot);
        Ok(())
    }

    fn begin_at(&mut self, founding: &Slot) {
        self.earlier = founding.last_result().filter(|_| self.tip.link != founding.link());
        if self.earlier.is_none() {
            self.tip.link = founding.link();
        }
    }

    /// Whether the anchor no longer holds up the first of the `decided` commands, which are those
    /// after the tip. A seal of a later anchor is refused by [`Self::pass`].
    pub fn admits(&self, decided: impl Iterator<Item = (Seal, Command)>) -> bool {
        let mut decided = decided.peekable();
        let Some((first, _)) = decided.peek() else { return false };
        let named = match &self.earlier {
            _ if first.anchor > self.generation() => return true,
            _ if self.is_held => return false,
            _ if self.is_before_its_results(first) => self.ahead().first(),
            Some(last) if first.position <= last.position => Some(last),
            _ => return !self.ahead().is_empty(),
        };
        // Only the last few seals of a log can be unanchored, so any before them was anchored.
        decided.enumerate().any(|(later, (seal, command))| {
            later == MAX_UNANCHORED || named.is_some_and(|named| is_same(named, &seal, &command))
        })
    }

    /// Moves past the anchored results that took effect here under an earlier anchor, and gives
    /// them. `newest` is the index of the newest command that has.
    pub fn recall(
        &mut self,
        newest: u64,
        has_applied: impl Fn(&Anchored) -> bool,
    ) -> Option<Vec<Anchored>> {
        let slot = self.slot.as_deref()?;
        match self.earlier.clone() {
            // No checkpoint has been saved since it was recalled in the anchor before this one.
            Some(last) => {
                let may_be_past = last.position.index == newest || !slot.knows_all;
                (may_be_past && last.link == slot.link() && has_applied(&last)).then(|| {
                    (self.tip.link, self.earlier) = (last.link, None);
                    vec![last]
                })
            }
            None => {
                let results = Vec::from_iter(self.ahead().iter().cloned().take_while(has_applied));
                self.tip = Tip { slot: slot.number, link: results.last()?.link, ..self.tip };
                Some(results)
            }
        }
    }

    /// Moves past a result that it [admits](Self::admits), if the anchor has that very one.
    pub fn pass(&mut self, seal: &Seal, command: &Command, term: Term) -> Result<(), Halt> {
        if seal.anchor > self.generation() {
            return Err(Halt::OtherAnchor);
        }
        let slot = self.slot.clone().expect("only a slot admits this seal");
        match &self.earlier {
            _ if self.is_before_its_results(seal) => {}
            Some(_) if contradicts(seal, &slot) => {
                return Err(Halt::PutBack { extent: slot.extent() });
            }
            Some(last) if is_same(last, seal, command) => {
                self.tip = Tip { slot: slot.number, link: last.link, ..self.tip };
                self.earlier = None;
                if slot.number == FOUNDING_SLOT {
                    self.begin_at(&slot);
                }
            }
            Some(_) => {}
            None => {
                let link = anchored(self.tip.link, seal, command).link;
                if self.ahead()[0].link != link {
                    return Err(Halt::parted(&slot, term));
                }
                self.tip = Tip { slot: slot.number, link, ..self.tip };
            }
        }
        Ok(())
    }

    /// For a log that is committed this far, and of which it admits nothing, not even `next`.
    pub fn require_earlier_results(
        &self,
        committed: LogId,
        next: Option<Seal>,
    ) -> Result<(), Halt> {
        match (&self.earlier, &self.slot) {
            (None, Some(slot))
                if next.is_some_and(|it| self.is_unknown(&it))
                    && self.is_behind()
                    && committed >= slot.committed =>
            {
                Err(Halt::parted(slot, committed.term))
            }
            (Some(_), Some(founding)) if committed >= founding.committed => {
                Err(Halt::PutBack { extent: founding.extent() })
            }
            _ => Ok(()),
        }
    }

    /// Whether it was sealed for an earlier anchor, which may or may not have taken it.
    pub fn is_unknown(&self, seal: &Seal) -> bool {
        self.slot.is_some() && self.earlier.is_none() && seal.anchor < self.generation()
    }

    /// Whether it is such a seal, and this anchor is not known to have it.
    fn is_before_its_results(&self, seal: &Seal) -> bool {
        self.is_unknown(seal) && self.ahead().first().is_none_or(|it| seal.position < it.position)
    }

    /// How many of the commands after the tip the current slot has. It may have another history's.
    pub fn count_anchored(&self, decided: impl Iterator<Item = (Seal, Command)>) -> usize {
        let own = self.extended_by(decided.take(self.ahead().len()));
        own.iter().zip(self.ahead()).take_while(|(own, held)| own == held).count()
    }

    /// `decided` are the commands after the tip.
    pub fn extended_by(&self, decided: impl Iterator<Item = (Seal, Command)>) -> Vec<Anchored> {
        let own = decided.take_while(|(seal, _)| seal.anchor <= self.generation());
        let chained = own.scan(self.tip.link, |link, (seal, command)| {
            let next = anchored(*link, &seal, &command);
            *link = next.link;
            Some(next)
        });
        chained.collect()
    }
}

/// The seal of the slot's last result, if that is a new batch and of this very command.
pub fn anchored_seal_of(slot: &Slot, position: LogId, command: &Command) -> Option<Seal> {
    let seal = Seal::of_last_batch(slot).filter(|seal| seal.position == position)?;
    let has_id =
        matches!(seal.result, CommandResult::Publish { id, .. } if command.id() == Some(id));
    (has_id && is_same(&slot.last_result()?, &seal, command)).then_some(seal)
}

/// It goes without the link, since a node may have missed the start of that chain.
fn is_same(result: &Anchored, seal: &Seal, command: &Command) -> bool {
    let own = anchored(result.link, seal, command);
    own.position == result.position && own.effect == result.effect
}

/// Whether it would give the slot's newest batch another header, or a successor.
fn contradicts(seal: &Seal, slot: &Slot) -> bool {
    let CommandResult::Publish { batch, header, .. } = seal.result else { return false };
    slot.newest()
        .map_or(slot.is_from_genesis, |newest| batch >= newest.batch && header != newest.header)
}

/// The link is a stored format. It leaves out a rejection's reason, which follows from the rest and
/// which releases word differently.
fn anchored(previous: Link, &Seal { position, result, .. }: &Seal, command: &Command) -> Anchored {
    let (asked, closed_ms) = match command {
        Command::Submit(submit) => {
            let id = submit.open.id.to_be_bytes();
            let ticket = submit.close.ticket.0.to_be_bytes();
            let note = submit.close.note.as_ref().map(|note| sha256(&[note.as_bytes()]));
            let note = note.as_ref().map_or(&[][..], |digest| digest);
            (sha256(&[b"s", &id, &ticket, &submit.close.digest.0, note]), submit.close.time_ms)
        }
        Command::Fence { id } => (sha256(&[b"f", &id.to_be_bytes()]), 0),
        Command::ChangeKey { key } => (sha256(&[b"k", &key.0]), 0),
        Command::RaiseMaxRows { rows } => (sha256(&[b"r", &rows.to_be_bytes()]), 0),
        Command::Approve(it) => {
            let rows = it.rows.as_ref().map_or(&[][..], |digest| &digest.0);
            (sha256(&[b"a", &it.id.to_be_bytes(), rows]), 0)
        }
        Command::Rules(rules) => {
            (sha256(&[b"c", &rules.record.unwrap_or_default().to_be_bytes()]), 0)
        }
    };
    let (decided, effect) = match result {
        CommandResult::Publish { id, batch, header } => {
            (sha256(&[b"p", &header.0]), Effect::Saved(SavedBatch { batch, id, closed_ms, header }))
        }
        CommandResult::Reject { id, .. } | CommandResult::Fence { id, .. } => {
            (sha256(&[b"f"]), Effect::Fenced { id })
        }
        CommandResult::ChangeKey { key } => (sha256(&[b"k"]), Effect::KeyChanged { key }),
        CommandResult::MaxRows { rows } => {
            (sha256(&[b"r", &rows.to_be_bytes()]), Effect::MaxRows { rows })
        }
        CommandResult::AlreadySaved { batch } => {
            (sha256(&[b"a", &batch.to_be_bytes()]), Effect::Nothing)
        }
        CommandResult::Stopped { .. } => (sha256(&[b"s"]), Effect::Nothing),
        CommandResult::Rules => (sha256(&[b"c"]), Effect::Nothing),
        CommandResult::Approved => (sha256(&[b"o"]), Effect::Nothing),
        CommandResult::Void => (sha256(&[b"v"]), Effect::Nothing),
    };
    let term = position.term.0.to_be_bytes();
    let index = position.index.to_be_bytes();
    let link = sha256(&[b"rootbook result", &previous.0.0, &term, &index, &asked, &decided]);
    let note = result.saved_note(command).map(|saved| saved.note);
    Anchored { position, effect, link: Link(Digest(link)), note }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{BatchId, BatchNumber, HeaderHash, PublicKey};
    use rootbook_submit::Reason;

    use super::*;
    use crate::rules::command::Submit;
    use crate::rules::command::examples::{close, open};
    use crate::rules::slot::examples::{ANCHOR, founding, founding_in};

    /// A log is replayed against slots that an earlier release wrote.
    #[test]
    fn results_of_every_kind_give_the_slot_of_version_1() {
        let id = BatchId(9);
        let batch = BatchNumber(1);
        let key = PublicKey([3; 32]);
        let submit = Command::Submit(Submit { open: open(id), close: close(2) });
        let decided = [
            (submit.clone(), CommandResult::Void),
            (Command::Fence { id }, CommandResult::Fence { id, reason: Reason::Fenced }),
            (submit.clone(), CommandResult::Stopped { reason: Reason::Fenced }),
            (submit.clone(), CommandResult::Publish { id, batch, header: HeaderHash([4; 32]) }),
            (submit, CommandResult::AlreadySaved { batch }),
            (Command::ChangeKey { key }, CommandResult::ChangeKey { key }),
        ];
        let at = |index| LogId { term: Term(2), index };
        let sealed = decided.into_iter().zip(1..).map(|((command, result), index)| {
            (Seal { position: at(index), result, anchor: ANCHOR.generation }, command)
        });
        let results = Chain::new(Tip::at_end_of(&founding())).extended_by(sealed);
        let slot = founding_in(Format::WithAnchor).next_results(results, at(20));
        let written = include_bytes!("../../tests/slot-version-1.txt");
        assert_eq!(slot.encode(), written[..]);
        assert_eq!(Slot::decode(written), Ok(slot));
    }
}
