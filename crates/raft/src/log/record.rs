//! The bytes of one record. Integers are big-endian, and checksums are CRC-32.
//!
//! | Offset | Bytes | Field |
//! |---|---|---|
//! | 0 | 8 | The file's salt |
//! | 8 | 1 | The version, 1 |
//! | 9 | 7 | The tag: a [`Kind`] from 0 to 4, `0x80` for a term or `0x81` for a sync. Then zeros |
//! | 16 | 16 | An entry's term and index |
//! | 32 | 8 | The other term that its [`Meaning`] has |
//! | 40 | 8 | The lengths of the head and the body, 4 bytes each |
//! | 48 | 4 | The checksum of the head and body |
//! | 52 | 4 | The checksum of the file's sequence, this record's offset, and bytes 0 to 51 |
//! | 56 | | The head, then the body |

use std::{fmt, io};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Command, Entry, LogId, Term};

pub const FORMAT_VERSION: u8 = 1;
pub const HEADER_BYTES: usize = 56;
/// Records start at multiples of this, which makes it cheap to find the next one after damage.
pub const ALIGNMENT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A leader's first entry.
    Opening,
    Command,
    Flagged,
    /// Committed only to give a recovering node its floor.
    Filler,
    /// All the members, from here on.
    Membership,
}

/// An entry as the log and its peers know it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    pub id: LogId,
    pub kind: Kind,
    pub head: Bytes,
    /// Travels after its message, so that it is never copied into one.
    #[serde(skip)]
    pub body: Bytes,
}

impl Logged {
    pub fn size(&self) -> u64 {
        (HEADER_BYTES + self.head.len() + self.body.len()) as u64
    }

    /// As the state machine knows it. `None` for an entry that is the log's own.
    pub fn into_entry(self) -> Option<Entry> {
        let Self { id, kind, head, body } = self;
        let command = match kind {
            Kind::Opening => None,
            Kind::Command | Kind::Flagged => {
                Some(Command { head, body, flagged: kind == Kind::Flagged })
            }
            Kind::Filler | Kind::Membership => return None,
        };
        Some(Entry { id, command })
    }

    /// Whether `entries` can come straight after `previous` in a log.
    pub fn follow(mut previous: Option<LogId>, entries: &[Self]) -> bool {
        entries.iter().all(|entry| {
            previous.replace(entry.id).is_some_and(|before| {
                before.index.checked_add(1) == Some(entry.id.index) && before.term <= entry.id.term
            })
        })
    }
}

impl From<Entry> for Logged {
    fn from(Entry { id, command }: Entry) -> Self {
        let kind = match &command {
            None => Kind::Opening,
            Some(command) if command.flagged => Kind::Flagged,
            Some(_) => Kind::Command,
        };
        let Command { head, body, .. } = command.unwrap_or_default();
        Self { id, kind, head, body }
    }
}

impl fmt::Debug for Logged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {} of {} bytes", self.kind, self.id, self.size())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// Replaces any entry at or after its index. The previous term links it to the one before.
    Entry { id: LogId, kind: Kind, previous_term: Term },
    /// The node may have voted in this term.
    Term(Term),
    /// Written after a sync: whatever is wrong before it is damage, not a torn write. It repeats
    /// the term and the last id, so a node knows how much a damaged record has cost it.
    Synced { term: Term, last: LogId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub meaning: Meaning,
    pub head_bytes: u32,
    pub body_bytes: u32,
    pub payload_checksum: u32,
}

/// Which use of which file. It is in every header, so neither what a recycled file held before
/// nor bytes that a client chose can pass for a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub sequence: u64,
    pub salt: u64,
}

const KINDS: [Kind; 5] =
    [Kind::Opening, Kind::Command, Kind::Flagged, Kind::Filler, Kind::Membership];
const TERM_TAG: u8 = 0x80;
const SYNCED_TAG: u8 = 0x81;

impl Header {
    pub fn new(meaning: Meaning, head: &[u8], body: &[u8]) -> Self {
        Self {
            meaning,
            head_bytes: head.len() as u32,
            body_bytes: body.len() as u32,
            payload_checksum: checksum(&[head, body]),
        }
    }

    pub fn payload_bytes(&self) -> usize {
        self.head_bytes as usize + self.body_bytes as usize
    }

    /// From this header to the next.
    pub fn span(&self) -> u64 {
        (HEADER_BYTES + self.payload_bytes()).next_multiple_of(ALIGNMENT) as u64
    }

    pub fn encode(&self, stamp: Stamp, offset: u64, out: &mut Vec<u8>) {
        let (tag, id, term) = match self.meaning {
            Meaning::Entry { id, kind, previous_term } => (kind as u8, id, previous_term),
            Meaning::Term(term) => (TERM_TAG, LogId::GENESIS, term),
            Meaning::Synced { term, last } => (SYNCED_TAG, last, term),
        };
        let start = out.len();
        out.put_u64(stamp.salt);
        out.put_slice(&[FORMAT_VERSION, tag, 0, 0, 0, 0, 0, 0]);
        out.put_u64(id.term.0);
        out.put_u64(id.index);
        out.put_u64(term.0);
        out.put_u32(self.head_bytes);
        out.put_u32(self.body_bytes);
        out.put_u32(self.payload_checksum);
        out.put_u32(header_checksum(stamp, offset, &out[start..]));
    }

    /// `None` if these bytes were not written as a header at this spot.
    pub fn decode(
        stamp: Stamp,
        offset: u64,
        bytes: &[u8; HEADER_BYTES],
    ) -> io::Result<Option<Self>> {
        let (mut fields, mut stored) = bytes.split_at(HEADER_BYTES - 4);
        if stored.get_u32() != header_checksum(stamp, offset, fields)
            || fields.get_u64() != stamp.salt
        {
            return Ok(None);
        }
        let [version, tag, ..] = fields.get_u64().to_be_bytes();
        check_version(version)?;
        let id = LogId { term: Term(fields.get_u64()), index: fields.get_u64() };
        let term = Term(fields.get_u64());
        let meaning = match (tag, KINDS.get(usize::from(tag))) {
            (TERM_TAG, _) => Meaning::Term(term),
            (SYNCED_TAG, _) => Meaning::Synced { term, last: id },
            (_, Some(&kind)) => Meaning::Entry { id, kind, previous_term: term },
            (_, None) => return Ok(None),
        };
        let (head_bytes, body_bytes) = (fields.get_u32(), fields.get_u32());
        let fits = head_bytes as usize <= Command::MAX_HEAD_BYTES
            && body_bytes as usize <= Command::MAX_BODY_BYTES;
        Ok(fits.then(|| Self {
            meaning,
            head_bytes,
            body_bytes,
            payload_checksum: fields.get_u32(),
        }))
    }
}

/// Another version's files must stop the node: treated as damage, they would be written over.
pub fn check_version(version: u8) -> io::Result<()> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    let message = format!("the log has format {version}, and this build reads {FORMAT_VERSION}");
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

fn header_checksum(stamp: Stamp, offset: u64, fields: &[u8]) -> u32 {
    checksum(&[&stamp.sequence.to_be_bytes(), &offset.to_be_bytes(), fields])
}

pub fn checksum(parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
