//! Every object's name. They are part of the stored format.
//!
//! The first part says how long an object lives, so that a bucket's rules can go by prefix. A batch's
//! number is written as `000441/504/000`, so names sort by batch and no folder is large.

use std::fmt;

use rootbook_protocol::{BatchNumber, Digest};
use serde::{Deserialize, Serialize};

use crate::spans::{Level, Span};

/// A damaged object is never replaced. A sound copy takes its name with `.1` or `.2` added.
pub const COPIES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Name {
    /// A front and the signed slices.
    Batch(BatchNumber),
    /// Written last, once the layer's parts are known to be right.
    Manifest(Layer),
    Part(Layer, u64),
    /// Of the small span that starts at this batch.
    Fronts(BatchNumber),
    /// Of the small span that starts at this batch.
    Cells(BatchNumber),
    /// [`Name::HEADER_BATCHES`] signed headers, from a multiple of that.
    Headers(BatchNumber),
    /// The list of this length.
    Assets(u32),
    /// The policy's edition of this number.
    Policy(u64),
    /// Named by the digest of its bytes, since writers may differ. Readers take the union.
    Document(Document, BatchNumber, Digest),
    /// Shows that its subject was stored.
    Trace(Traced),
}

/// What has a [trace](Name::Trace).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traced {
    Headers(BatchNumber),
    Document(Document, BatchNumber, Digest),
}

impl Traced {
    /// For a subject or its trace.
    pub(crate) fn of(name: Name) -> Option<Self> {
        match name {
            // It can be made anew from the packs.
            Name::Document(Document::Coverage, ..) => None,
            Name::Document(kind, batch, digest) => Some(Self::Document(kind, batch, digest)),
            Name::Headers(first) => Some(Self::Headers(first)),
            Name::Trace(traced) => Some(traced),
            _ => None,
        }
    }

    pub(crate) fn subject(self) -> Name {
        match self {
            Self::Headers(first) => Name::Headers(first),
            Self::Document(kind, batch, digest) => Name::Document(kind, batch, digest),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// By its first batch.
    Block(Level, BatchNumber),
    Snapshot(Life, BatchNumber),
}

/// The two have different names, so that a sweep by an old policy cannot take a later hold's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Life {
    /// Shortens a restore and a recent proof, and goes once its large block is made.
    Interim,
    /// At a run's base, at the end of a large block, or for a hold.
    Lasting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Document {
    /// Of [`Name::COSIGNED_BATCHES`] batches, from a multiple of that.
    Cosignatures,
    /// Some of a group of [`Name::HEADER_BATCHES`], by its first batch.
    Headers,
    /// By the batch that it accuses.
    Evidence,
    /// By the newest batch when its writer first had it.
    Roster,
    /// Likewise.
    Trust,
    /// A file of `earlier-trust/`, by the last batch that it is for, if it says.
    EarlierTrust,
    /// A control record, always under genesis, since it has a number of its own.
    Control,
    /// Of a batch that may pass the limits, by the newest batch when it was given.
    Approval,
    /// By the newest batch when it was made.
    Coverage,
}

impl Layer {
    pub fn of(span: Span) -> Self {
        Self::Block(span.level, span.first)
    }

    pub fn batch(self) -> BatchNumber {
        match self {
            Self::Block(_, batch) | Self::Snapshot(_, batch) => batch,
        }
    }
}

impl Name {
    pub const HEADER_BATCHES: u64 = 2048;
    pub const COSIGNED_BATCHES: u64 = 64;
    /// Every name is under one of these, which are in byte order.
    pub const TOP_FOLDERS: [&str; 3] = ["forever/", "kept/", "recent/"];

    pub fn folder(self) -> &'static str {
        match self {
            Self::Batch(_) => "recent/batches/",
            Self::Manifest(layer) | Self::Part(layer, _) => match layer {
                Layer::Block(Level::Small, _) => "recent/small-blocks/",
                Layer::Block(Level::Medium, _) => "recent/medium-blocks/",
                Layer::Block(Level::Large, _) => "kept/blocks/",
                Layer::Snapshot(Life::Interim, _) => "recent/snapshots/",
                Layer::Snapshot(Life::Lasting, _) => "kept/snapshots/",
            },
            Self::Fronts(_) => "kept/fronts/",
            Self::Cells(_) => "kept/cells/",
            Self::Headers(_) => "forever/headers/",
            Self::Assets(_) => "forever/assets/",
            Self::Policy(_) => "forever/policy/",
            Self::Document(Document::Headers, ..) => "forever/loose-headers/",
            Self::Document(Document::Cosignatures, ..) => "kept/cosignatures/",
            Self::Document(Document::Evidence, ..) => "forever/evidence/",
            Self::Document(Document::Roster, ..) => "forever/rosters/",
            Self::Document(Document::Trust, ..) => "forever/trust/",
            Self::Document(Document::EarlierTrust, ..) => "forever/earlier-trust/",
            Self::Document(Document::Control, ..) => "forever/control/",
            Self::Document(Document::Approval, ..) => "forever/approvals/",
            Self::Document(Document::Coverage, ..) => "kept/cosigned/",
            Self::Trace(Traced::Headers(_)) => "forever/traces-of-headers/",
            Self::Trace(Traced::Document(kind, ..)) => match kind {
                Document::Cosignatures => "kept/traces-of-cosignatures/",
                Document::Coverage => "kept/traces-of-cosigned/",
                Document::Headers => "forever/traces-of-loose-headers/",
                Document::Evidence => "forever/traces-of-evidence/",
                Document::Control => "forever/traces-of-control/",
                Document::Approval => "forever/traces-of-approvals/",
                Document::Roster => "forever/traces-of-rosters/",
                Document::Trust => "forever/traces-of-trust/",
                Document::EarlierTrust => "forever/traces-of-earlier-trust/",
            },
        }
    }

    /// What it is the trace of, or else itself.
    #[must_use]
    pub fn subject(self) -> Self {
        Traced::of(self).map_or(self, Traced::subject)
    }

    pub fn batch(self) -> Option<BatchNumber> {
        match self {
            Self::Assets(_) | Self::Policy(_) => None,
            Self::Trace(traced) => traced.subject().batch(),
            Self::Manifest(layer) | Self::Part(layer, _) => Some(layer.batch()),
            Self::Batch(batch)
            | Self::Fronts(batch)
            | Self::Cells(batch)
            | Self::Headers(batch)
            | Self::Document(_, batch, _) => Some(batch),
        }
    }

    /// One name in each folder that goes by batches.
    pub(crate) fn in_each_folder(batch: BatchNumber) -> impl Iterator<Item = Self> {
        use Document::{
            Approval, Control, Cosignatures, Coverage, EarlierTrust, Evidence, Headers, Roster,
            Trust,
        };
        let blocks =
            [Level::Small, Level::Medium, Level::Large].map(|level| Layer::Block(level, batch));
        let snapshots = [Life::Interim, Life::Lasting].map(|life| Layer::Snapshot(life, batch));
        let documents = [
            Cosignatures,
            Evidence,
            Headers,
            Roster,
            Trust,
            EarlierTrust,
            Control,
            Approval,
            Coverage,
        ];
        let subjects =
            [Self::Batch(batch), Self::Fronts(batch), Self::Cells(batch), Self::Headers(batch)]
                .into_iter()
                .chain(blocks.into_iter().chain(snapshots).map(Self::Manifest))
                .chain(documents.map(|kind| Self::Document(kind, batch, Digest::ZERO)));
        subjects.clone().chain(subjects.filter_map(Traced::of).map(Self::Trace))
    }

    pub(crate) fn of_copy(self, copy: u8) -> String {
        if copy == 0 { self.to_string() } else { format!("{self}.{copy}") }
    }

    /// `None` for any text that this release would not write, so that a sweep leaves it alone.
    pub fn parse(text: &str) -> Option<Self> {
        let name = Self::parse_loosely(text.split_once('.').map_or(text, |(name, _)| name))?;
        (0..COPIES).any(|copy| name.of_copy(copy) == text).then_some(name)
    }

    fn parse_loosely(text: &str) -> Option<Self> {
        if let Some(count) = text.strip_prefix(Self::Assets(0).folder()) {
            return count.parse().ok().map(Self::Assets);
        }
        let parts: Vec<_> = text.split('/').collect();
        let batch: BatchNumber = parts.get(2..5)?.concat().parse().ok()?;
        if text.starts_with(Self::Policy(0).folder()) {
            return Some(Self::Policy(batch.0));
        }
        let like = Self::in_each_folder(batch).find(|name| text.starts_with(name.folder()))?;
        Some(match (like, parts.get(5).copied()) {
            (_, None | Some("manifest")) => like,
            (Self::Manifest(layer), Some(part)) => {
                Self::Part(layer, part.strip_prefix("part-")?.parse().ok()?)
            }
            (Self::Document(kind, ..), Some(digest)) => {
                Self::Document(kind, batch, digest.parse().ok()?)
            }
            (Self::Trace(Traced::Document(kind, ..)), Some(digest)) => {
                Self::Trace(Traced::Document(kind, batch, digest.parse().ok()?))
            }
            _ => return None,
        })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.folder())?;
        let number = match *self {
            Self::Policy(number) => Some(number),
            _ => self.batch().map(|batch| batch.0),
        };
        if let Some(number) = number {
            write!(
                formatter,
                "{:06}/{:03}/{:03}",
                number / 1_000_000,
                number / 1000 % 1000,
                number % 1000
            )?;
        }
        match self.subject() {
            Self::Manifest(_) => formatter.write_str("/manifest"),
            Self::Part(_, part) => write!(formatter, "/part-{part:06}"),
            Self::Assets(count) => write!(formatter, "{count:05}"),
            Self::Document(_, _, digest) => write!(formatter, "/{digest}"),
            Self::Batch(_)
            | Self::Fronts(_)
            | Self::Cells(_)
            | Self::Headers(_)
            | Self::Trace(_)
            | Self::Policy(_) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_fixed_and_every_copy_parses_back() {
        let batch = BatchNumber(441_004_005);
        let part = Name::Part(Layer::Block(Level::Large, batch), 8191);
        let names: Vec<_> = Name::in_each_folder(batch)
            .chain([part, Name::Assets(200), Name::Policy(61_320)])
            .collect();
        let written = names.iter().map(|name| name.to_string().replace(&"0".repeat(64), "DIGEST"));
        let expected = [
            "recent/batches/000441/004/005",
            "kept/fronts/000441/004/005",
            "kept/cells/000441/004/005",
            "forever/headers/000441/004/005",
            "recent/small-blocks/000441/004/005/manifest",
            "recent/medium-blocks/000441/004/005/manifest",
            "kept/blocks/000441/004/005/manifest",
            "recent/snapshots/000441/004/005/manifest",
            "kept/snapshots/000441/004/005/manifest",
            "kept/cosignatures/000441/004/005/DIGEST",
            "forever/evidence/000441/004/005/DIGEST",
            "forever/loose-headers/000441/004/005/DIGEST",
            "forever/rosters/000441/004/005/DIGEST",
            "forever/trust/000441/004/005/DIGEST",
            "forever/earlier-trust/000441/004/005/DIGEST",
            "forever/control/000441/004/005/DIGEST",
            "forever/approvals/000441/004/005/DIGEST",
            "kept/cosigned/000441/004/005/DIGEST",
            "forever/traces-of-headers/000441/004/005",
            "kept/traces-of-cosignatures/000441/004/005/DIGEST",
            "forever/traces-of-evidence/000441/004/005/DIGEST",
            "forever/traces-of-loose-headers/000441/004/005/DIGEST",
            "forever/traces-of-rosters/000441/004/005/DIGEST",
            "forever/traces-of-trust/000441/004/005/DIGEST",
            "forever/traces-of-earlier-trust/000441/004/005/DIGEST",
            "forever/traces-of-control/000441/004/005/DIGEST",
            "forever/traces-of-approvals/000441/004/005/DIGEST",
            "kept/blocks/000441/004/005/part-008191",
            "forever/assets/00200",
            "forever/policy/000000/061/320",
        ];
        assert_eq!(written.collect::<Vec<_>>(), expected);
        for name in names {
            assert!((0..COPIES).all(|copy| Name::parse(&name.of_copy(copy)) == Some(name)));
            rootbook_objects::check_name(&name.of_copy(1)).unwrap();
        }
    }

    #[test]
    fn names_sort_by_batch() {
        let batches = [0, 9, 10, 999, 1000, 999_999, 1_000_000, 999_999_999_999];
        assert!(batches.map(|batch| Name::Batch(BatchNumber(batch)).to_string()).is_sorted());
    }

    #[test]
    fn a_strangers_name_is_none_of_ours() {
        for text in [
            "anchor/000000/000/001",
            "recent/batches/000000/000/1",
            "recent/batches/000000/000/001.3",
            "recent/batches/000000/000/001.old",
            "recent/batches/000000/000/001/manifest",
            "recent/later-kind/000000/000/001",
            "kept/blocks/000000/000/001",
            "kept/blocks/000000/000/001/part-1",
            "kept/cosignatures/000000/000/000/notes",
        ] {
            assert_eq!(Name::parse(text), None, "{text}");
        }
    }
}
