//! What the ledger writes in the replicated log.
//!
//! An entry's head is a version byte, and [`Head`] in JSON. Rows have a body, the client's own
//! frames, and so have the rules on batches.
//!
//! This release writes version 4. It also reads version 3, which has the same layout,
//! version 2, whose seals name no anchor, and the version 1 of 0.3.0.

use bytes::Bytes;
use rootbook_protocol::{BatchId, BatchNumber, Digest, PublicKey};
use rootbook_raft::{self as raft, LogId};
use rootbook_submit::api::Approval;
use rootbook_submit::frames::{Frame, ROWS_HEAD_BYTES};
use rootbook_submit::request::Request;
use rootbook_submit::{Flows, RowsChunk};
use serde::{Deserialize, Serialize};

use crate::rules::command::{Close, LoggedRules, Open, Submit};
use crate::rules::format::Format;
use crate::rules::result::CommandResult;
use crate::rules::slot::{Effect, Generation, SavedBatch, Slot};

/// Earlier releases halt at this version before they can seal or cancel anything after it. They would
/// pass over the fields that they do not know, and so decide or remember otherwise.
const VERSION: u8 = Format::NEWEST.versions().entry;
/// Release 0.3.0, which halts at an entry of any other version.
const OLD_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A leader's first entry.
    NewTerm,
    /// The next rows of a batch, and perhaps its close. Row 0 opens it, so a batch that comes in one
    /// piece is one entry.
    Rows {
        open: Open,
        chunks: Vec<RowsChunk>,
        close: Option<Close>,
    },
    /// Drops the open batch. So does any other batch or command.
    Abort,
    /// Drops every command that has no seal.
    Cancel,
    Fence {
        id: BatchId,
    },
    ChangeKey {
        key: PublicKey,
    },
    RaiseMaxRows {
        rows: u32,
    },
    Rules(LoggedRules),
    Approve(Approval),
    Seal(Seal),
    /// As 0.3.0 wrote it: the next term's first entry voids it, unless it is sealed by then.
    Old(Box<Record>),
}

/// The result that a majority reached on the command at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub position: LogId,
    #[serde(alias = "verdict")]
    pub result: CommandResult,
    /// The anchor that must hold the result before it takes effect.
    #[serde(default)]
    pub anchor: Generation,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Head {
    Rows {
        open: Open,
        close: Option<Close>,
    },
    Abort,
    Cancel,
    Fence {
        id: BatchId,
    },
    ChangeKey {
        key: PublicKey,
    },
    RaiseMaxRows {
        rows: u32,
    },
    Rules,
    Approve(Approval),
    Seal(Seal),
    /// Only 0.3.0 wrote this, with a whole request as its body.
    Submit {
        time_ms: u64,
        after_rows: Option<Digest>,
    },
}

impl Head {
    fn decode(head: &[u8]) -> Option<(u8, Self)> {
        let (&version, json) = head.split_first()?;
        Format::of_entry(head)?;
        Some((version, serde_json::from_slice(json).ok()?))
    }
}

impl Record {
    /// Whether it asks for a result.
    pub fn is_command(&self) -> bool {
        match self {
            Self::Rows { close, .. } => close.is_some(),
            Self::Fence { .. }
            | Self::ChangeKey { .. }
            | Self::RaiseMaxRows { .. }
            | Self::Rules(_)
            | Self::Approve(_) => true,
            Self::Old(record) => record.is_command(),
            Self::NewTerm | Self::Abort | Self::Cancel | Self::Seal(_) => false,
        }
    }

    /// It is flagged if it is the seal of a new batch.
    pub fn encode(self) -> raft::Command {
        let mut body = Vec::new();
        let head = match self {
            Self::Rows { open, chunks, close } => {
                body.reserve(chunks.iter().map(|it| ROWS_HEAD_BYTES + it.bytes.len()).sum());
                chunks.into_iter().for_each(|chunk| Frame::Rows(chunk).encode_into(&mut body));
                if let Some(close) = close.as_ref().filter(|close| !close.flows.is_empty()) {
                    Frame::Flows(close.flows.clone()).encode_into(&mut body);
                }
                Head::Rows { open, close }
            }
            Self::Abort => Head::Abort,
            Self::Cancel => Head::Cancel,
            Self::Fence { id } => Head::Fence { id },
            Self::ChangeKey { key } => Head::ChangeKey { key },
            Self::RaiseMaxRows { rows } => Head::RaiseMaxRows { rows },
            Self::Rules(rules) => {
                body = serde_json::to_vec(&rules).expect("every map has text for keys");
                Head::Rules
            }
            Self::Approve(approval) => Head::Approve(approval),
            Self::Seal(seal) => Head::Seal(seal),
            Self::NewTerm | Self::Old(_) => unreachable!("these are only ever read"),
        };
        let flagged =
            matches!(head, Head::Seal(Seal { result: CommandResult::Publish { .. }, .. }));
        let mut encoded = vec![VERSION];
        serde_json::to_writer(&mut encoded, &head).expect("a head has no maps, so it serializes");
        raft::Command { head: encoded.into(), body: body.into(), flagged }
    }

    /// `None` if a later version wrote it.
    pub fn decode(entry: Option<raft::Command>) -> Option<Self> {
        let Some(raft::Command { head, body, .. }) = entry else { return Some(Self::NewTerm) };
        let (version, head) = Head::decode(&head)?;
        let record = match head {
            Head::Rows { open, close } => {
                let (chunks, flows) = frames_in(body)?;
                Self::Rows { open, chunks, close: close.map(|close| Close { flows, ..close }) }
            }
            Head::Abort => Self::Abort,
            Head::Cancel => Self::Cancel,
            Head::Fence { id } => Self::Fence { id },
            Head::ChangeKey { key } => Self::ChangeKey { key },
            Head::RaiseMaxRows { rows } => Self::RaiseMaxRows { rows },
            Head::Rules => Self::Rules(serde_json::from_slice(&body).ok()?),
            Head::Approve(approval) => Self::Approve(approval),
            Head::Seal(seal) => return Some(Self::Seal(seal)),
            Head::Submit { time_ms, after_rows } => {
                let request = Request::decode(&body).ok()?;
                let Submit { open, close } = Submit::of(&request, time_ms);
                let close = Some(Close { after_rows, ..close });
                Self::Rows { open, chunks: request.rows.to_chunks().collect(), close }
            }
        };
        Some(if version == OLD_VERSION { Self::Old(Box::new(record)) } else { record })
    }
}

fn frames_in(mut body: Bytes) -> Option<(Vec<RowsChunk>, Flows)> {
    let mut chunks = Vec::new();
    let mut flows = Flows::default();
    while !body.is_empty() {
        match Frame::take(&mut body).ok()?? {
            Frame::Rows(chunk) => chunks.push(chunk),
            Frame::Flows(stated) => flows = stated,
            _ => return None,
        }
    }
    Some((chunks, flows))
}

impl Seal {
    /// That of the slot's last result, if it is a new batch. A slot has too little of any other result.
    pub fn of_last_batch(slot: &Slot) -> Option<Self> {
        let last = slot.last_result()?;
        let Effect::Saved(SavedBatch { batch, id, header, .. }) = last.effect else { return None };
        Some(Self {
            position: last.position,
            result: CommandResult::Publish { id, batch, header },
            anchor: slot.early_seal.unwrap_or(slot.anchor.generation),
        })
    }

    /// The seal that was on its way when the slot was written, and that no log need have.
    pub fn early_in(slot: &Slot) -> Option<Self> {
        Self::of_last_batch(slot).filter(|_| slot.early_seal.is_some())
    }

    /// The same, as the entry that its leader logged.
    pub fn early_entry(slot: &Slot) -> Option<raft::Entry> {
        let command = Record::Seal(Self::early_in(slot)?).encode();
        Some(raft::Entry { id: slot.last_entry(), command: Some(command) })
    }

    /// The batch that a flagged entry's head publishes.
    pub fn published_batch(head: &[u8]) -> Option<BatchNumber> {
        match Head::decode(head)?.1 {
            Head::Seal(Self { result: CommandResult::Publish { batch, .. }, .. }) => Some(batch),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::command::examples::{close, open};

    /// Such a close may have saved an id that is now too high.
    #[test]
    fn a_close_that_was_logged_before_ids_had_a_limit_is_not_held_to_it() {
        let limits_id = |entry| match Record::decode(Some(entry)) {
            Some(Record::Rows { close: Some(close), .. }) => close.limits_id,
            other => panic!("{other:?}"),
        };
        let new =
            Record::Rows { open: open(BatchId(1)), chunks: Vec::new(), close: Some(close(0)) }
                .encode();
        let head = str::from_utf8(&new.head).unwrap().replace(r#","limits_id":true"#, "");
        assert!(!limits_id(raft::Command { head: head.into(), ..new.clone() }));
        assert!(limits_id(new));
    }
}
