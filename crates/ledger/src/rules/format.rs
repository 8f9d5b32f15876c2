//! The versions of the log's entries, its checkpoints and the anchor's slots, which rise together.
//!
//! The log chooses them, and not the program. A leader logs entries in the [newest](Format::NEWEST) format.
//! Any node writes checkpoints and slots, so those stay in an older one until such an entry is committed.
//! Until a new release has led, the last one therefore opens every disk and slot.
//!
//! To add a format, add a variant. Write what is new in a checkpoint or a slot only if that one's own format
//! has it, since an earlier release would pass over the field. What changes a command's result must go by the
//! command's own entry, since nodes learn of a commit at different times.

use std::collections::VecDeque;

use rootbook_raft::LogId;
use serde::{Deserialize, Deserializer, Serializer, de};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// That of `19374bec` and `76499c28`. It also stands for the earlier ones, which are only read.
    WithAnchor,
    /// That of 0.4.0: notes, rules on batches, approvals and early slots.
    WithNotes,
}

pub struct Versions {
    pub entry: u8,
    pub checkpoint: u8,
    pub slot: u8,
}

impl Format {
    pub const NEWEST: Self = Self::WithNotes;
    const ALL: [Self; 2] = [Self::WithAnchor, Self::WithNotes];

    pub const fn versions(self) -> Versions {
        match self {
            Self::WithAnchor => Versions { entry: 3, checkpoint: 2, slot: 1 },
            Self::WithNotes => Versions { entry: 4, checkpoint: 3, slot: 2 },
        }
    }

    /// `None` if a later release wrote it.
    pub fn of_entry(head: &[u8]) -> Option<Self> {
        Self::reaching(*head.first()?, |versions| versions.entry)
    }

    /// Likewise.
    pub fn of_checkpoint(state: &[u8]) -> Option<Self> {
        Self::reaching(*state.first()?, |versions| versions.checkpoint)
    }

    fn reaching(version: u8, of_its_kind: fn(Versions) -> u8) -> Option<Self> {
        Self::ALL.into_iter().find(|format| (1..=of_its_kind(format.versions())).contains(&version))
    }
}

/// A slot's `version`. A later one is refused whether it comes from the anchor or from a peer.
pub mod slot_version {
    use super::*;

    pub fn serialize<S: Serializer>(format: &Format, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u8(format.versions().slot)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Format, D::Error> {
        Format::reaching(u8::deserialize(from)?, |versions| versions.slot)
            .ok_or_else(|| de::Error::custom("a later release wrote the slot"))
    }
}

/// Where the format rises among the entries that are not known to be committed. A new node that led for
/// a moment, and that no other heard, leaves the format as it was.
#[derive(Default)]
pub struct Rises(VecDeque<(LogId, Format)>);

impl Rises {
    pub fn append(&mut self, id: LogId, format: Format) {
        if self.0.back().is_none_or(|(_, newest)| *newest < format) {
            self.0.push_back((id, format));
        }
    }

    pub fn truncate(&mut self, from: u64) {
        self.0.retain(|(id, _)| id.index < from);
    }

    /// The newest format among the entries that this commits.
    pub fn commit(&mut self, index: u64) -> Option<Format> {
        let committed = self.0.iter().take_while(|(id, _)| id.index <= index).count();
        self.0.drain(..committed).next_back().map(|(_, format)| format)
    }
}
