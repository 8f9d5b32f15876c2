//! What the exchange asks of the ledger.

use std::ops::Deref;
use std::sync::Arc;

use rootbook_protocol::{BatchId, Digest, PublicKey};
use rootbook_rpc::{BatchRules, SignedRecord};
use rootbook_submit::api::Approval;
use rootbook_submit::frames::SubmitName;
use rootbook_submit::request::{After, Request};
use rootbook_submit::{ChunkTable, Flows, Kind, Note, RowsChunk};
use serde::{Deserialize, Serialize};

/// Every node works out a result, which counts once it is sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Submit(Submit),
    Fence { id: BatchId },
    ChangeKey { key: PublicKey },
    RaiseMaxRows { rows: u32 },
    Rules(LoggedRules),
    Approve(Approval),
}

/// The log keeps those of the latest record that it has been given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedRules {
    /// The number of their control record.
    pub record: Option<u64>,
    pub rules: Arc<BatchRules>,
}

impl LoggedRules {
    pub fn of(signed: &SignedRecord) -> Option<Self> {
        Some(Self { record: Some(signed.number()), rules: signed.rules()?.clone() })
    }

    pub fn is_none(&self) -> bool {
        self.record.is_none()
    }
}

impl Deref for LoggedRules {
    type Target = BatchRules;

    fn deref(&self) -> &BatchRules {
        &self.rules
    }
}

/// A closed batch, without its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submit {
    pub open: Open,
    pub close: Close,
}

/// What is known of a batch from its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub id: BatchId,
    #[serde(with = "KindFields")]
    pub kind: Kind,
    pub submit: SubmitName,
}

/// When a submit began: the log index of the newest command that had taken effect by then. A fence
/// stops every ticket that is older than itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Close {
    pub ticket: Ticket,
    pub rows: u32,
    /// Of the table of chunks.
    pub digest: Digest,
    pub time_ms: u64,
    pub after: Option<After>,
    /// The `digest` of the submit that `after` stands for.
    pub after_rows: Option<Digest>,
    /// Whether [`highest_id_after`] applies. Not to a close that was logged before there was such a
    /// limit, which must replay to the result that was sealed.
    #[serde(default)]
    pub limits_id: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<Note>,
    /// They may not fit in an entry's head, so they follow the rows in its body.
    #[serde(skip)]
    pub flows: Flows,
}

/// The highest id that may follow `last_id`: halfway from there to 2^64 − 1, so 2^63 − 1 at first.
///
/// Ids must increase, so a mistyped one could otherwise leave none to follow it, and so could an id
/// just under any fixed limit. This way every saved id leaves at least as many as it skipped.
pub fn highest_id_after(last_id: BatchId) -> BatchId {
    BatchId(last_id.0.midpoint(u64::MAX))
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Kind", rename_all = "snake_case")]
enum KindFields {
    Changes,
    Balances,
}

impl Command {
    /// The exchange's id that it is about.
    pub fn id(&self) -> Option<BatchId> {
        match self {
            Self::Submit(submit) => Some(submit.open.id),
            Self::Fence { id } => Some(*id),
            Self::ChangeKey { .. }
            | Self::RaiseMaxRows { .. }
            | Self::Rules(_)
            | Self::Approve(_) => None,
        }
    }
}

impl Close {
    /// Whether it names `earlier` as the submit before it in a pipeline.
    pub fn is_behind(&self, Submit { open, close }: &Submit) -> bool {
        self.after == Some(After { id: open.id, ticket: close.ticket.0 })
            && self.after_rows == Some(close.digest)
    }
}

impl Submit {
    /// Of a request from the past: one that 0.3.0 logged, or whose header exists already.
    pub fn of(request: &Request, time_ms: u64) -> Self {
        let Request { id, attempt, after, ref rows } = *request;
        let (ticket, digest) = (Ticket(attempt.ticket), Digest(rows.digest()));
        Self {
            open: Open { id, kind: rows.kind(), submit: SubmitName([0; 16]) },
            close: Close {
                ticket,
                rows: rows.count(),
                digest,
                time_ms,
                after,
                after_rows: None,
                limits_id: false,
                note: None,
                flows: Flows::default(),
            },
        }
    }

    /// Whether `chunks`, after those in `table`, make the very batch that was closed.
    pub fn is_completed_by(&self, mut table: ChunkTable, chunks: &[RowsChunk]) -> bool {
        for chunk in chunks {
            if chunk.first_row != table.rows() {
                return false;
            }
            table.push(chunk);
        }
        table.rows() == self.close.rows && table.digest(self.open.kind) == self.close.digest.0
    }
}

#[cfg(test)]
pub mod examples {
    use rootbook_submit::Encoding;

    use super::*;

    pub fn open(id: BatchId) -> Open {
        Open { id, kind: Kind::Changes, submit: SubmitName([id.0 as u8; 16]) }
    }

    /// One for each row.
    pub fn chunks(rows: std::ops::Range<u32>) -> Vec<RowsChunk> {
        let deposit = &b"\x01a\x03BTC\x01\x01"[..];
        rows.map(|row| RowsChunk::new(row, 1, Encoding::Plain, deposit.into())).collect()
    }

    pub fn close(rows: u32) -> Close {
        let mut table = ChunkTable::default();
        chunks(0..rows).iter().for_each(|chunk| table.push(chunk));
        let digest = Digest(table.digest(Kind::Changes));
        Close {
            ticket: Ticket(0),
            rows,
            digest,
            time_ms: 0,
            after: None,
            after_rows: None,
            limits_id: true,
            note: None,
            flows: Flows::default(),
        }
    }
}
