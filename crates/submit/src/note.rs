//! What a writer keeps with a batch for its own use, such as how far it has read a topic.

use bytes::Bytes;
use rootbook_protocol::{BatchId, BatchNumber};
use serde::{Deserialize, Serialize};

/// Bytes that are saved with a batch or not at all. The ledger never reads them, and no header binds
/// them. The anchor has them in the clear, so they must name no account or amount.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Hex", into = "Hex")]
pub struct Note(Bytes);

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(with = "hex")] Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a note may have {most} bytes, and this one has {0}", most = Note::MAX_BYTES)]
pub struct NoteTooLong(pub usize);

impl Note {
    pub const MAX_BYTES: usize = 16 << 10;

    pub fn new(bytes: impl Into<Bytes>) -> Result<Self, NoteTooLong> {
        let bytes = bytes.into();
        if bytes.len() > Self::MAX_BYTES {
            return Err(NoteTooLong(bytes.len()));
        }
        Ok(Self(bytes))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl TryFrom<Hex> for Note {
    type Error = NoteTooLong;

    fn try_from(Hex(bytes): Hex) -> Result<Self, NoteTooLong> {
        Self::new(bytes)
    }
}

impl From<Note> for Hex {
    fn from(note: Note) -> Self {
        Self(note.0.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedNote {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub note: Note,
}

/// The note of the newest batch that has one. A later batch without one leaves it in place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum LastNote {
    /// No batch has ever had one.
    #[default]
    None,
    Saved(SavedNote),
    /// The ledger was restored past batches of which nothing says whether they had notes.
    Lost,
}

impl LastNote {
    pub fn is_none(&self) -> bool {
        *self == Self::None
    }

    /// Whether the saved `batch` is known not to have `note`. Older notes are forgotten.
    pub fn denies(&self, batch: BatchNumber, note: &Note) -> bool {
        match self {
            Self::None => true,
            Self::Saved(last) => last.batch < batch || (last.batch == batch && last.note != *note),
            Self::Lost => false,
        }
    }
}
