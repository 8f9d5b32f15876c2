//! What the ledger writes in the replicated log.
//!
//! A command's head is a version byte and JSON. Only a request has a body: the client's own bytes.

use bytes::Bytes;
use rootbook_consensus::{Command, LogId};
use rootbook_protocol::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::verdict::Verdict;

const VERSION: u8 = 1;

#[derive(Clone)]
pub enum Record {
    /// A leader's first entry, which voids whatever is unsealed.
    NewTerm,
    Motion(Motion),
    Seal(Seal),
}

/// Something asked of the ledger. Every node works out a verdict, which counts once it is sealed.
#[derive(Clone)]
pub enum Motion {
    /// `after_rows` is the digest of the rows that the request's `after` stands for.
    Submit {
        time_ms: u64,
        after_rows: Option<Digest>,
        request: Bytes,
    },
    Fence {
        id: u64,
    },
    ChangeKey {
        key: PublicKey,
    },
}

/// The verdict that a majority reached on the motion at `position`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seal {
    #[serde(with = "LogIdFields")]
    pub position: LogId,
    pub verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LogId")]
pub struct LogIdFields {
    term: u64,
    index: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Head {
    Submit {
        time_ms: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        after_rows: Option<Digest>,
    },
    Fence {
        id: u64,
    },
    ChangeKey {
        key: PublicKey,
    },
    Seal(Seal),
}

impl Head {
    fn with_body(self, body: Bytes) -> Command {
        let flagged = matches!(self, Self::Seal(Seal { verdict: Verdict::Publish { .. }, .. }));
        let mut head = vec![VERSION];
        serde_json::to_writer(&mut head, &self).expect("a head has no maps, so it serializes");
        Command { head: head.into(), body, flagged }
    }

    fn decode(head: &[u8]) -> Option<Self> {
        serde_json::from_slice(head.strip_prefix(&[VERSION])?).ok()
    }
}

impl Motion {
    pub fn encode(self) -> Command {
        match self {
            Self::Submit { time_ms, after_rows, request } => {
                Head::Submit { time_ms, after_rows }.with_body(request)
            }
            Self::Fence { id } => Head::Fence { id }.with_body(Bytes::new()),
            Self::ChangeKey { key } => Head::ChangeKey { key }.with_body(Bytes::new()),
        }
    }
}

impl Seal {
    /// The command is flagged if it publishes a batch.
    pub fn encode(self) -> Command {
        Head::Seal(self).with_body(Bytes::new())
    }

    /// The batch that a flagged command's head publishes.
    pub fn published_batch(head: &[u8]) -> Option<u64> {
        match Head::decode(head)? {
            Head::Seal(Self { verdict: Verdict::Publish { batch, .. }, .. }) => Some(batch),
            _ => None,
        }
    }
}

impl Record {
    /// `None` if a later version wrote the command.
    pub fn decode(command: Option<Command>) -> Option<Self> {
        let Some(Command { head, body, .. }) = command else { return Some(Self::NewTerm) };
        Some(match Head::decode(&head)? {
            Head::Submit { time_ms, after_rows } => {
                Self::Motion(Motion::Submit { time_ms, after_rows, request: body })
            }
            Head::Fence { id } => Self::Motion(Motion::Fence { id }),
            Head::ChangeKey { key } => Self::Motion(Motion::ChangeKey { key }),
            Head::Seal(seal) => Self::Seal(seal),
        })
    }
}
