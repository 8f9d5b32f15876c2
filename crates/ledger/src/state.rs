//! All that the ledger knows apart from the tree and the headers.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_client::submit::Reason;
use rootbook_client::submit::request::Request;
use rootbook_host::reached;
use rootbook_protocol::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::fences::Fences;
use crate::record::Motion;
use crate::verdict::Verdict;

const VERSION: u8 = 1;

/// Small enough to be the whole of a checkpoint, and a function of the sealed motions alone, so a
/// node whose tree is ahead of its log can bring it up to date without computing anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The newest batch.
    pub batch: u64,
    pub last_id: u64,
    /// The digest of that batch's rows, in the order in which they were last sent. `None` if this
    /// log has not seen them: after genesis, a restore, or a checkpoint of 0.3.0.
    pub last_rows: Option<Digest>,
    /// The key that the next header names as the signer of the one after.
    pub next_key: PublicKey,
    pub max_rows: u32,
    pub fences: Fences,
}

impl State {
    /// The state after the verdict on `motion`, which is at `index` of the log.
    pub fn after(&self, index: u64, motion: &Motion, verdict: Verdict) -> Arc<Self> {
        let mut next = self.clone();
        let submit = submit_in(motion);
        let rows = submit.as_ref().map(|(request, _)| Digest(request.rows.digest()));
        match verdict {
            Verdict::Publish { id, batch, .. } => {
                (next.batch, next.last_id, next.last_rows) = (batch, id, rows);
                next.fences.drop_below(id);
            }
            Verdict::AlreadySaved { batch } if batch == self.batch => {
                next.last_rows = rows.or(self.last_rows);
            }
            Verdict::Reject { id, rejection } => next.fences.raise(id, index, Some(rejection)),
            Verdict::Fence { id, .. } => next.fences.raise(id, index, None),
            Verdict::ChangeKey { key } => next.next_key = key,
            Verdict::AlreadySaved { .. } | Verdict::Stopped { .. } | Verdict::Void => {}
        }
        if let Some((request, after_rows)) = submit
            && match verdict {
                Verdict::Reject { .. } | Verdict::Stopped { .. } => true,
                // A repeat is "saved" whatever it follows, but must not hide a rejection.
                Verdict::AlreadySaved { .. } => {
                    self.fences.follows_broken_link(&request, after_rows)
                }
                _ => false,
            }
        {
            next.fences.break_link(&request);
        }
        Arc::new(next)
    }

    /// Why a request cannot come next, going by the batch that it must follow.
    pub fn out_of_turn(&self, request: &Request, after_rows: Option<Digest>) -> Option<Reason> {
        let after = request.after?;
        if self.fences.stops(after.id, after.ticket) {
            Some(Reason::AfterRejected { after: after.id })
        } else if after.id != self.last_id {
            Some(Reason::NotAfter { after: after.id, last_id: self.last_id })
        } else if after_rows.zip(self.last_rows).is_some_and(|(named, saved)| named != saved)
            || self.fences.follows_broken_link(request, after_rows)
        {
            reached!("ledger: another writer saved the id that a batch follows");
            Some(Reason::AfterRejected { after: after.id })
        } else {
            None
        }
    }

    /// The version, the batch where [`Self::batch_of`] finds it, and JSON.
    pub fn encode(&self) -> Bytes {
        let mut encoded = [&[VERSION][..], &self.batch.to_be_bytes()].concat();
        serde_json::to_writer(&mut encoded, self).expect("every map has numbers for keys");
        encoded.into()
    }

    pub fn decode(encoded: &[u8]) -> Option<Self> {
        serde_json::from_slice(split(encoded)?.1).ok()
    }

    pub fn batch_of(encoded: &[u8]) -> Option<u64> {
        split(encoded).map(|(batch, _)| batch)
    }
}

/// The request, and the rows that it names as those before it.
fn submit_in(motion: &Motion) -> Option<(Request, Option<Digest>)> {
    let Motion::Submit { request, after_rows, .. } = motion else { return None };
    Request::decode(request).ok().map(|request| (request, *after_rows))
}

fn split(encoded: &[u8]) -> Option<(u64, &[u8])> {
    let (batch, json) = encoded.strip_prefix(&[VERSION])?.split_first_chunk()?;
    Some((u64::from_be_bytes(*batch), json))
}
