//! The ledger's rules: the verdict on one motion, given all that came before it.
//!
//! Every node must reach the same one, so nothing here reads a clock, a setting or the network.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_client::submit::request::Request;
use rootbook_client::submit::{Chunk, Malformed, Reason};
use rootbook_host::Workers;
use rootbook_protocol::{AssetList, Digest, Header, Secret};
use rootbook_replica::{Replica, RowsDigest, StageError, Staged, Tagger};

use crate::fences::Rejection;
use crate::record::Motion;
use crate::state::State;
use crate::timings::Stage;
use crate::verdict::Verdict;

/// A batch that is in the tree as an unpublished version.
pub struct Candidate {
    pub header: Header,
    pub assets: Arc<AssetList>,
    pub staged: Staged,
}

pub struct Judgement {
    pub verdict: Verdict,
    /// Present if the verdict is to publish.
    pub candidate: Option<Candidate>,
}

impl From<Verdict> for Judgement {
    fn from(verdict: Verdict) -> Self {
        Self { verdict, candidate: None }
    }
}

/// The node's own tree is at fault, so it has no verdict until that is repaired.
pub struct Damaged {
    pub slice: usize,
}

/// The ledger as it will stand if every earlier motion is sealed as this node expects.
pub struct Judge<'a> {
    pub workers: &'a (dyn Workers + 'static),
    pub secret: &'a Secret,
    pub replica: &'a mut Replica,
    pub state: &'a State,
    pub previous: &'a Header,
    /// The header that already has the motion's id, if one does.
    pub saved: Option<Header>,
    pub reach: &'a dyn Fn(Stage),
}

/// The exchange's id that a motion is about.
pub fn id_in(motion: &Motion) -> Option<u64> {
    match motion {
        Motion::Submit { request, .. } => Request::decode(request).ok().map(|request| request.id),
        Motion::Fence { id } => Some(*id),
        Motion::ChangeKey { .. } => None,
    }
}

/// Why a request gets no batch.
enum Failure {
    Rejected(Reason),
    Garbled,
    Damaged(Damaged),
}

impl Judge<'_> {
    /// Blocks, on all the compute threads.
    pub fn judge(mut self, motion: &Motion) -> Result<Judgement, Damaged> {
        match *motion {
            Motion::Submit { time_ms, after_rows, ref request } => {
                self.submit(time_ms, after_rows, request)
            }
            Motion::Fence { id } => Ok(self.fence(id).into()),
            Motion::ChangeKey { key } => Ok(Verdict::ChangeKey { key }.into()),
        }
    }

    fn fence(&self, id: u64) -> Verdict {
        let earlier = self.state.fences.rejection(id).map(|rejection| rejection.reason);
        match (self.saved, self.state.last_id) {
            (Some(saved), _) => Verdict::AlreadySaved { batch: saved.batch },
            (None, last_id) if id < last_id => {
                Verdict::Stopped { reason: Reason::IdTooLow { last_id } }
            }
            (None, _) => Verdict::Fence { id, reason: earlier.unwrap_or(Reason::Fenced) },
        }
    }

    fn submit(
        &mut self,
        time_ms: u64,
        after_rows: Option<Digest>,
        request: &Bytes,
    ) -> Result<Judgement, Damaged> {
        let Ok(request) = Request::decode(request) else { return Ok(Verdict::Void.into()) };
        let (id, last_id) = (request.id, self.state.last_id);
        let is_fenced = self.state.fences.stops(id, request.attempt.ticket);
        let judged = match self.saved {
            Some(saved @ Header { batch, .. }) => {
                match check_repeat(self.workers, self.secret, &request, &saved) {
                    Ok(()) => Ok(Verdict::AlreadySaved { batch }.into()),
                    Err(Mismatch::OtherRows) => {
                        Err(Failure::Rejected(Reason::SavedWithOtherRows { batch }))
                    }
                    Err(Mismatch::Garbled) => Err(Failure::Garbled),
                }
            }
            None if id < last_id => Err(Failure::Rejected(Reason::IdTooLow { last_id })),
            None if is_fenced => Err(Failure::Rejected(self.state.fences.reason_for(&request))),
            None => match self.state.out_of_turn(&request, after_rows) {
                Some(reason) => Err(Failure::Rejected(reason)),
                None => self.fresh(time_ms, &request),
            },
        };
        Ok(match judged {
            Ok(judgement) => judgement,
            Err(Failure::Rejected(reason)) if is_fenced || id < last_id => {
                Verdict::Stopped { reason }.into()
            }
            Err(Failure::Rejected(reason)) => {
                Verdict::Reject { id, rejection: Rejection::of(&request, reason) }.into()
            }
            Err(Failure::Garbled) => Verdict::Void.into(),
            Err(Failure::Damaged(damaged)) => return Err(damaged),
        })
    }

    fn fresh(&mut self, time_ms: u64, request: &Request) -> Result<Judgement, Failure> {
        let (previous, secret) = (self.previous, self.secret);
        self.replica.open(secret, request.rows.kind());
        // The close repeats any error.
        _ = self.replica.apply(&Vec::from_iter(request.rows.chunks()), read_chunk);
        (self.reach)(Stage::Tagged);
        let staged = self.replica.close()?;
        let assets = staged.assets.clone();
        let rows_mark = secret.rows_mark(&previous.ledger, request.id, &staged.rows_digest);

        let is_same_list = assets.count() == previous.asset_count;
        let header = Header {
            ledger: previous.ledger,
            batch: previous.batch + 1,
            id: request.id,
            time_ms: time_ms.max(previous.time_ms),
            previous: previous.hash(),
            pre_root: previous.post_root,
            post_root: staged.root,
            slicing: previous.slicing,
            table: staged.table_digest,
            asset_count: assets.count(),
            assets: if is_same_list { previous.assets } else { assets.digest() },
            rows_mark,
            key_id: previous.next_key.id(),
            next_key: self.state.next_key,
        };
        let verdict =
            Verdict::Publish { id: header.id, batch: header.batch, header: header.hash() };
        Ok(Judgement { verdict, candidate: Some(Candidate { header, assets, staged }) })
    }
}

/// Why a request is not a repeat of the batch that has its id.
pub enum Mismatch {
    OtherRows,
    Garbled,
}

/// Holds a request against the header that already has its id. Needs no tree, and blocks.
pub fn check_repeat(
    workers: &(dyn Workers + 'static),
    secret: &Secret,
    request: &Request,
    saved: &Header,
) -> Result<(), Mismatch> {
    let mut digest = RowsDigest::new(secret, saved.slicing, request.rows.kind());
    let digest = match digest.add(workers, &Vec::from_iter(request.rows.chunks()), read_chunk) {
        Ok(()) => digest.finish(workers),
        Err(Malformed::Checksum) => return Err(Mismatch::Garbled),
        Err(_) => return Err(Mismatch::OtherRows),
    };
    let is_same = secret.rows_mark(&saved.ledger, saved.id, &digest) == saved.rows_mark;
    is_same.then_some(()).ok_or(Mismatch::OtherRows)
}

fn read_chunk(chunk: &Chunk<'_>, tagger: &mut Tagger<'_>) -> Result<(), Malformed> {
    chunk.read().map(|rows| tagger.push(&rows))
}

impl From<Malformed> for Failure {
    fn from(malformed: Malformed) -> Self {
        Self::Rejected(match malformed {
            Malformed::Checksum => return Self::Garbled,
            Malformed::Format => Reason::Unreadable,
            Malformed::Account { row } => Reason::BadAccount { row },
            Malformed::Asset { row } => Reason::BadAsset { row },
            Malformed::NegativeBalance { row } => Reason::NegativeBalance { row },
        })
    }
}

impl From<StageError> for Failure {
    fn from(error: StageError) -> Self {
        match error {
            StageError::Malformed(malformed) => malformed.into(),
            StageError::Refused(reason) => Self::Rejected(reason),
            StageError::Damaged { slice } => Self::Damaged(Damaged { slice }),
        }
    }
}
