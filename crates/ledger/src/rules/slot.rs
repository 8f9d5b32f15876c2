//! What one slot of the anchor holds.
//!
//! A slot is a line of JSON and a line with its SHA-256. Each says all that a reader needs to know of
//! the slots before it, so nobody reads more than the few that it lacks.

use bytes::Bytes;
use rootbook_protocol::{BatchId, BatchNumber, Digest, HeaderHash, LedgerId, PublicKey, sha256};
use rootbook_raft::{LogId, MemberState, Members, Term};
use rootbook_submit::{LastNote, Note, SavedNote};
use serde::{Deserialize, Serialize};

use crate::rules::format::{Format, slot_version};
use crate::rules::survivors::Survivors;

/// Slot 0 reserves the place. A bucket says when it was made only afterwards, so this one names it.
pub const FOUNDING_SLOT: u64 = 1;
/// A marker's term is this far above every term that its writer knows of. Nodes that it cannot hear
/// would need as many elections, with no result among them, to get there.
const TERMS_IN_AN_EPOCH: u64 = 1 << 20;

/// Counts a ledger's anchors. It is 0 in what was logged before there were any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Generation(pub u32);

/// Tells an anchor from every other, even from one that was founded in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorId {
    pub generation: Generation,
    pub nonce: Digest,
}

/// The hash of every result so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Link(pub Digest);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Never older than that of the slot before it.
    #[serde(rename = "version", with = "slot_version")]
    format: Format,
    pub ledger: LedgerId,
    pub anchor: AnchorId,
    /// Of where the anchor was founded. A copy is elsewhere.
    pub place: Digest,
    pub number: u64,
    /// The newest marker's term. Only later terms may write.
    pub epoch: Term,
    /// That of the newest restore's marker.
    pub restored: Term,
    /// A log that reaches this entry has the rows of every anchored result.
    pub committed: LogId,
    /// Set if the last result's seal was not known to be committed. That seal is the entry after `committed`,
    /// and is for this anchor of the ledger's. Markers repeat it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub early_seal: Option<Generation>,
    /// False while the ledger may have released something of which this anchor knows nothing.
    pub knows_all: bool,
    /// Whether this anchor, or one that it follows, was founded with the ledger.
    pub is_from_genesis: bool,
    /// The newest batch before this slot, if the anchor knows of one.
    saved_before: Option<SavedBatch>,
    /// Likewise, the newest result of any kind.
    result_before: Option<Anchored>,
    /// Likewise, the most rows in a batch, if that has been raised.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_rows_before: Option<u32>,
    /// Likewise, the signing key to which the next batch is to hand over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    due_key_before: Option<PublicKey>,
    /// Likewise, the newest note. Left out if this slot has a newer one, so that it holds one copy.
    #[serde(default, skip_serializing_if = "LastNote::is_none")]
    note_before: LastNote,
    /// Only in slot 0: the batches that the anchor before this one held and the store lacked, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub carried: Vec<SavedBatch>,
    /// Likewise, the notes of the newest of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub carried_notes: Vec<SavedNote>,
    /// On a start's marker: the next leader is to write a slot at once, to show that there is one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub calls_for_leader: bool,
    /// On a closing marker: the anchor had lost slots, so this is not where the ledger ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_short: bool,
    pub previous: Link,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Founding,
    /// With none, it only moves `committed`.
    Results(Vec<Anchored>),
    /// The marker of a node that starts without hearing every other.
    Start,
    /// The marker after which the old log releases nothing.
    Restore,
    /// The marker after a lost majority. Its term is the heir's, and no node that `members` has as removed
    /// gets past it.
    Succession {
        heir: String,
        members: Members,
    },
    /// The marker after which the ledger has another anchor.
    Closing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchored {
    pub position: LogId,
    pub effect: Effect,
    pub link: Link,
    /// That of the batch which it saves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<Note>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Saved(SavedBatch),
    Fenced { id: BatchId },
    KeyChanged { key: PublicKey },
    MaxRows { rows: u32 },
    Nothing,
}

/// With the batch's rows, it is enough to make its header again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBatch {
    pub batch: BatchNumber,
    pub id: BatchId,
    /// Its header has this time, or the previous header's if that is later.
    pub closed_ms: u64,
    pub header: HeaderHash,
}

/// What a ledger has done when an anchor is founded for it.
#[derive(Clone, Copy)]
pub enum Past<'a> {
    Nothing,
    /// It has run without an anchor, or has lost one. Only witnesses can vouch for its disks.
    Unknown,
    /// It leaves an anchor that ends with this marker, whose `carried` the caller may have filled.
    Closed(&'a Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    LaterVersion,
}

impl Slot {
    pub(crate) fn founding(ledger: LedgerId, anchor: AnchorId, past: Past<'_>) -> Self {
        let first = Self {
            format: Format::NEWEST,
            ledger,
            anchor,
            place: Digest::ZERO,
            number: 0,
            epoch: Term(0),
            restored: Term(0),
            committed: LogId::GENESIS,
            early_seal: None,
            knows_all: matches!(past, Past::Nothing),
            is_from_genesis: matches!(past, Past::Nothing),
            saved_before: None,
            result_before: None,
            max_rows_before: None,
            due_key_before: None,
            note_before: match past {
                Past::Nothing => LastNote::None,
                Past::Unknown | Past::Closed(_) => LastNote::Lost,
            },
            carried: Vec::new(),
            carried_notes: Vec::new(),
            calls_for_leader: false,
            is_short: false,
            previous: Link(anchor.nonce),
            content: Content::Founding,
        };
        let Past::Closed(closing @ Self { is_short: false, .. }) = past else { return first };
        // The chain goes on from just before the marker, so only a log that gets there can add to it.
        let Self { place, number, content, .. } = first;
        Self { anchor, place, number, content, ..closing.clone() }
    }

    pub(crate) fn placed(self, place: Digest) -> Self {
        Self { place, ..self.next(Content::Founding) }
    }

    fn next(&self, content: Content) -> Self {
        Self {
            number: self.number + 1,
            saved_before: self.newest(),
            result_before: self.last_result(),
            max_rows_before: self.max_rows(),
            due_key_before: self.due_key(),
            note_before: self.last_note(),
            carried: Vec::new(),
            carried_notes: Vec::new(),
            calls_for_leader: false,
            is_short: false,
            previous: self.link(),
            content,
            ..*self
        }
    }

    pub(crate) fn next_results(&self, results: Vec<Anchored>, committed: LogId) -> Self {
        let mut next = self.next(Content::Results(results));
        next.committed = committed.max(self.committed);
        next.early_seal = None;
        let due = self.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch) + 1;
        if next.notes().next().is_some() {
            next.note_before = LastNote::None;
        } else if next.saved().next().is_some_and(|first| first.batch != due) {
            // A restore went past this anchor's end, to batches that witnesses showed.
            next.note_before = LastNote::Lost;
        }
        next
    }

    /// For a writer whose log has reached `format`.
    pub(crate) fn raised_to(self, format: Format) -> Self {
        Self { format: self.format.max(format), ..self }
    }

    /// For a leader whose entry after `committed` is the seal of the last result.
    pub(crate) fn written_early(self) -> Self {
        Self { early_seal: Some(self.anchor.generation), ..self }
    }

    /// The entry of its [early seal](Self::early_seal), or else the committed one. No marker loses that
    /// entry once it is committed.
    pub(crate) fn last_entry(&self) -> LogId {
        let index = self.committed.index + u64::from(self.early_seal.is_some());
        LogId { index, ..self.committed }
    }

    /// For a writer that has passed the rollback check, whose batch is therefore the newest of all.
    pub(crate) fn vouched_for(self) -> Self {
        let has_batch = self.saved().next().is_some();
        Self { knows_all: self.knows_all || has_batch, ..self }
    }

    /// For a slot after which the ledger may have gone on, as a folder's, which may have been put back.
    #[must_use]
    pub fn doubted(self) -> Self {
        Self { knows_all: false, ..self }
    }

    /// `heard` is the highest term that the writer has heard of. A call stands until a leader answers it.
    pub(crate) fn next_start(&self, heard: Term) -> Self {
        let calls_for_leader = self.calls_for_leader;
        Self { epoch: self.epoch_after(heard), calls_for_leader, ..self.next(Content::Start) }
    }

    pub(crate) fn next_call(&self, heard: Term) -> Self {
        Self { calls_for_leader: true, ..self.next_start(heard) }
    }

    pub(crate) fn next_restore(&self, heard: Term) -> Self {
        let epoch = self.epoch_after(heard);
        let committed = LogId { term: epoch, index: 0 };
        Self { epoch, restored: epoch, committed, early_seal: None, ..self.next(Content::Restore) }
    }

    pub(crate) fn next_succession(&self, survivors: &Survivors) -> Self {
        let content = Content::Succession {
            heir: survivors.heir.clone(),
            members: survivors.members.clone(),
        };
        Self { epoch: self.epoch_after(survivors.term), ..self.next(content) }
    }

    pub(crate) fn next_closing(&self) -> Self {
        self.next(Content::Closing)
    }

    pub(crate) fn next_short_closing(&self) -> Self {
        Self { is_short: true, ..self.next_closing().doubted() }
    }

    fn epoch_after(&self, heard: Term) -> Term {
        heard.max(self.epoch).max(self.committed.term) + TERMS_IN_AN_EPOCH
    }

    /// Whether this is the marker by which a restore gave up the ledger node `name`.
    pub(crate) fn gives_up(&self, name: &str) -> bool {
        let Content::Succession { members, .. } = &self.content else { return false };
        members.state_of(name) == Some(MemberState::Removed)
    }

    pub fn results(&self) -> &[Anchored] {
        if let Content::Results(results) = &self.content { results } else { &[] }
    }

    /// The batches in this slot, oldest first.
    pub fn saved(&self) -> impl DoubleEndedIterator<Item = SavedBatch> {
        let saved = |it: &Anchored| if let Effect::Saved(it) = it.effect { Some(it) } else { None };
        self.results().iter().filter_map(saved)
    }

    /// The newest batch up to this slot's end.
    pub fn newest(&self) -> Option<SavedBatch> {
        self.saved().next_back().or(self.saved_before)
    }

    /// The notes of the batches in this slot, oldest first.
    pub fn notes(&self) -> impl DoubleEndedIterator<Item = SavedNote> {
        self.results().iter().filter_map(|result| {
            let Effect::Saved(SavedBatch { batch, id, .. }) = result.effect else { return None };
            Some(SavedNote { batch, id, note: result.note.clone()? })
        })
    }

    /// As of the [newest](Self::newest) batch.
    pub fn last_note(&self) -> LastNote {
        self.notes().next_back().map_or_else(|| self.note_before.clone(), LastNote::Saved)
    }

    /// The newest result up to this slot's end, without its note.
    pub(crate) fn last_result(&self) -> Option<Anchored> {
        let last = self.results().last().or(self.result_before.as_ref())?;
        Some(Anchored { note: None, ..*last })
    }

    /// At this slot's end, if it has been raised.
    pub(crate) fn max_rows(&self) -> Option<u32> {
        let raised = |it: &Anchored| {
            if let Effect::MaxRows { rows } = it.effect { Some(rows) } else { None }
        };
        self.results().iter().rev().find_map(raised).or(self.max_rows_before)
    }

    /// At this slot's end, the key of a change that no batch has followed.
    pub(crate) fn due_key(&self) -> Option<PublicKey> {
        self.results().iter().fold(self.due_key_before, |due, result| match result.effect {
            Effect::KeyChanged { key } => Some(key),
            Effect::Saved(_) => None,
            Effect::Fenced { .. } | Effect::MaxRows { .. } | Effect::Nothing => due,
        })
    }

    /// For the end of a sentence about what the anchor holds.
    pub(crate) fn extent(&self) -> String {
        let extent = |it: SavedBatch| format!(", up to batch {} with id {}", it.batch, it.id);
        self.newest().map(extent).unwrap_or_default()
    }

    /// At this slot's end.
    pub(crate) fn link(&self) -> Link {
        match &self.content {
            Content::Restore | Content::Closing => {
                Link(Digest(sha256(&[b"rootbook marker", &self.previous.0.0])))
            }
            _ => self.results().last().map_or(self.previous, |last| last.link),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let json = serde_json::to_string(self).expect("a slot has no maps");
        format!("{json}\n{}\n", Digest(sha256(&[json.as_bytes()]))).into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let text = str::from_utf8(bytes).map_err(|_| Unreadable::Damaged)?;
        let (json, rest) = text.split_once('\n').ok_or(Unreadable::Damaged)?;
        if rest != format!("{}\n", Digest(sha256(&[json.as_bytes()]))) {
            return Err(Unreadable::Damaged);
        }
        serde_json::from_str(json).map_err(|_| Unreadable::LaterVersion)
    }
}

#[cfg(test)]
pub mod examples {
    use super::*;

    pub const ANCHOR: AnchorId = AnchorId { generation: Generation(1), nonce: Digest([7; 32]) };

    pub fn founding() -> Slot {
        Slot::founding(LedgerId([1; 32]), ANCHOR, Past::Nothing).placed(Digest::ZERO)
    }

    pub fn founding_in(format: Format) -> Slot {
        Slot { format, ..founding() }
    }
}

#[cfg(test)]
mod tests {
    use super::examples::{founding, founding_in};
    use super::*;

    #[test]
    fn no_flipped_or_cut_slot_is_read() {
        let slot = founding().next_start(Term(3));
        let bytes = slot.encode();
        assert_eq!(Slot::decode(&bytes), Ok(slot));
        for at in 0..bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[at] ^= 1;
            assert_eq!(Slot::decode(&flipped), Err(Unreadable::Damaged));
            assert_eq!(Slot::decode(&bytes[..at]), Err(Unreadable::Damaged));
        }
    }

    #[test]
    fn a_marker_keeps_the_version_of_the_slot_before_it() {
        for (format, version) in [(Format::WithAnchor, 1), (Format::WithNotes, 2)] {
            let last = Slot::decode(&founding_in(format).encode()).unwrap();
            for marker in [last.next_start(Term(1)), last.next_call(Term(1)), last.next_closing()] {
                let start = format!(r#"{{"version":{version},"#);
                assert!(marker.encode().starts_with(start.as_bytes()), "{marker:?}");
            }
        }
    }

    /// The next slot would drop what this release does not know.
    #[test]
    fn a_later_version_is_not_taken_from_a_peer() {
        let mut told = serde_json::to_value(founding()).unwrap();
        assert_eq!(Slot::deserialize(&told).unwrap(), founding());
        told["version"] = (Format::NEWEST.versions().slot + 1).into();
        assert!(Slot::deserialize(&told).is_err());
    }

    #[test]
    fn a_marker_outranks_terms_that_only_the_anchor_knows_of() {
        let written = founding().next_results(Vec::new(), LogId { term: Term(1 << 30), index: 9 });
        let first = written.next_start(Term(1));
        assert!(first.epoch > written.committed.term);
        assert!(first.next_start(Term(1)).epoch > first.epoch);
        assert_eq!(first.link(), written.link());
        assert_ne!(first.next_restore(Term(1)).link(), written.link());
    }
}
