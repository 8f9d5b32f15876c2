//! Between openraft's types and ours.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use openraft::alias::{EntryOf, MembershipOf, SnapshotOf, StoredMembershipOf};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse,
};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, SnapshotMeta};

use super::{Data, NodeInfo, Receipt, Types, Vote};
use crate::log::{Kind, Logged, Manifest};
use crate::members::id_of;
use crate::rpc::messages::{self, Append, Appended, Ballot, RequestVote};
use crate::{Command, LogId, Members, Term};

pub type RaftId = openraft::LogId<CommittedLeaderId<u64>>;
pub type RaftEntry = EntryOf<Types>;
pub type RaftSnapshot = SnapshotOf<Types, Arc<Manifest>>;

impl From<LogId> for RaftId {
    fn from(id: LogId) -> Self {
        Self::new(id.term.0.into(), id.index)
    }
}

impl From<RaftId> for LogId {
    fn from(id: RaftId) -> Self {
        Self { term: Term(id.committed_leader_id().term), index: id.index() }
    }
}

impl From<Vote> for messages::Vote {
    fn from(vote: Vote) -> Self {
        Self {
            term: Term(vote.leader_id.term),
            voter: vote.leader_id.voted_for,
            won: vote.committed,
        }
    }
}

impl From<messages::Vote> for Vote {
    fn from(vote: messages::Vote) -> Self {
        Self { committed: vote.won, ..Self::new(vote.term.0, vote.voter) }
    }
}

pub fn entry(Logged { id, kind, head, body }: Logged) -> RaftEntry {
    let payload = match kind {
        Kind::Opening => EntryPayload::Blank,
        Kind::Membership => EntryPayload::Membership(decode(&head)),
        Kind::Command | Kind::Flagged | Kind::Filler => {
            let command = Command { head, body, flagged: kind == Kind::Flagged };
            EntryPayload::Normal(Data::Whole { kind, command, receipt: None })
        }
    };
    RaftEntry { log_id: id.into(), payload }
}

pub fn logged(entry: RaftEntry) -> (Logged, Option<Receipt>) {
    let (kind, head, body, receipt) = match entry.payload {
        EntryPayload::Blank => (Kind::Opening, Bytes::new(), Bytes::new(), None),
        EntryPayload::Membership(membership) => {
            (Kind::Membership, encode(&membership), Bytes::new(), None)
        }
        EntryPayload::Normal(Data::Whole { kind, command, receipt }) => {
            (kind, command.head, command.body, receipt)
        }
        EntryPayload::Normal(Data::Unread) => {
            unreachable!("openraft sends only entries that it got from limited_get_log_entries")
        }
    };
    (Logged { id: entry.log_id.into(), kind, head, body }, receipt)
}

/// Each node's id, whether it votes, and the rest.
type Listed = Vec<(u64, bool, NodeInfo)>;

fn listed(membership: &MembershipOf<Types>) -> Listed {
    let votes = |id| membership.voter_ids().any(|voter| voter == id);
    membership.nodes().map(|(&id, info)| (id, votes(id), info.clone())).collect()
}

fn from_listed(listed: Listed) -> MembershipOf<Types> {
    let voters = listed.iter().filter(|(_, votes, _)| *votes).map(|(id, ..)| *id).collect();
    let nodes = BTreeMap::from_iter(listed.into_iter().map(|(id, _, info)| (id, info)));
    MembershipOf::<Types>::new(vec![voters], nodes).expect("every voter is among the nodes")
}

fn encode(membership: &MembershipOf<Types>) -> Bytes {
    postcard::to_stdvec(&listed(membership)).expect("a list has a length").into()
}

pub fn change_of_members(id: LogId, members: &Members) -> Logged {
    Logged { id, kind: Kind::Membership, head: encode(&membership(members)), body: Bytes::new() }
}

/// A head that no leader wrote gives no members, and so no majority.
pub fn decode(head: &[u8]) -> MembershipOf<Types> {
    from_listed(postcard::from_bytes(head).unwrap_or_default())
}

pub fn membership(members: &Members) -> MembershipOf<Types> {
    let listed = members
        .iter()
        .map(|(name, state)| (id_of(name), state.votes(), NodeInfo::new(name, state)));
    from_listed(listed.collect())
}

pub fn members(membership: &MembershipOf<Types>) -> Members {
    let listed = listed(membership);
    listed.iter().map(|(_, votes, info)| (info.name.as_str(), info.state(*votes))).collect()
}

/// As if the checkpoint's own entry had set them, which puts them before any later change.
pub fn stored_members(manifest: &Manifest) -> StoredMembershipOf<Types> {
    let entry = Some(manifest.checkpoint.applied.into());
    StoredMembershipOf::<Types>::new(entry, membership(&manifest.members))
}

pub fn snapshot(manifest: Arc<Manifest>) -> RaftSnapshot {
    let last_log_id = Some(manifest.checkpoint.applied.into());
    let meta = SnapshotMeta { last_log_id, last_membership: stored_members(&manifest) };
    RaftSnapshot { meta, snapshot: manifest }
}

pub fn append_request(append: Append, entries: Vec<Logged>) -> AppendEntriesRequest<Types> {
    AppendEntriesRequest {
        vote: append.leader.into(),
        prev_log_id: append.previous.map(Into::into),
        leader_commit: append.committed.map(Into::into),
        entries: entries.into_iter().map(entry).collect(),
    }
}

pub fn append_message(request: AppendEntriesRequest<Types>) -> (Append, Vec<Logged>) {
    let append = Append {
        leader: request.vote.into(),
        previous: request.prev_log_id.map(Into::into),
        committed: request.leader_commit.map(Into::into),
    };
    (append, request.entries.into_iter().map(|entry| logged(entry).0).collect())
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Synced(last.map(Into::into)),
            Err(AppendError::HigherVote(vote)) => Self::Deposed(vote.into()),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                previous: log_id.into(),
                hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
            },
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Synced(last) => Ok(last.map(Into::into)),
            Appended::Deposed(vote) => Err(AppendError::HigherVote(vote.into())),
            Appended::Conflict { previous, hint } => Err(AppendError::Conflict {
                log_id: previous.into(),
                hint: hint.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect())),
            }),
        }
    }
}

impl From<VoteRequest<Types>> for RequestVote {
    fn from(request: VoteRequest<Types>) -> Self {
        Self { candidate: request.vote.into(), last: request.last_log_id.map(Into::into) }
    }
}

/// openraft refuses votes while the leader of `current` has a lease, unless that leader has handed
/// over. So every candidate is passed off as its choice.
pub fn vote_request(request: RequestVote, current: Vote) -> VoteRequest<Types> {
    VoteRequest {
        vote: request.candidate.into(),
        last_log_id: request.last.map(Into::into),
        leadership_transfer_from: Some(current),
    }
}

impl From<VoteResponse<Types>> for Ballot {
    fn from(response: VoteResponse<Types>) -> Self {
        let last = response.last_log_id.map(Into::into);
        Self { granted: response.vote_granted, vote: response.vote.into(), last }
    }
}

impl From<Ballot> for VoteResponse<Types> {
    fn from(ballot: Ballot) -> Self {
        Self::new(Vote::from(ballot.vote), ballot.last.map(Into::into), ballot.granted)
    }
}
