//! Our calls as openraft's network.
//!
//! Its time-out hints are ignored throughout: they allow a batch one heartbeat interval.

use std::io;
use std::sync::Arc;

use futures::future::{self, BoxFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::RaftNetworkFactory;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use rootbook_rpc::{Peer, Transport};
use tokio::time::sleep;

use super::convert::{self, RaftSnapshot};
use super::{NodeInfo, Types, Vote};
use crate::Settings;
use crate::backlog::Backlog;
use crate::health::Links;
use crate::log::{Log, Manifest};
use crate::members::id_of;
use crate::rpc::bursts::Bursts;
use crate::rpc::messages::{HandOver, Question, RequestVote, Snapshot};
use crate::rpc::spares::Spares;
use crate::rpc::{ask, pipeline};

type Sent<T> = Result<T, RPCError<Types>>;

pub struct Network {
    /// A peer looks up its address in the live roster whenever it dials.
    transport: Transport,
    settings: Arc<Settings>,
    bursts: Arc<Bursts>,
    backlog: Arc<Backlog>,
    links: Arc<Links>,
    spares: Arc<Spares>,
}

impl Network {
    pub fn new(
        transport: &Transport,
        settings: &Settings,
        log: &Arc<Log>,
        backlog: &Arc<Backlog>,
        links: &Arc<Links>,
        spares: &Arc<Spares>,
    ) -> Self {
        Self {
            transport: transport.clone(),
            settings: Arc::new(settings.clone()),
            bursts: Arc::new(Bursts::new(log.clone(), links.clone())),
            backlog: backlog.clone(),
            links: links.clone(),
            spares: spares.clone(),
        }
    }

    fn link(&self, target: &NodeInfo, heartbeats: bool) -> Link {
        Link {
            peer: self.transport.peer(&target.name),
            settings: self.settings.clone(),
            bursts: self.bursts.clone(),
            backlog: self.backlog.clone(),
            links: self.links.clone(),
            spares: self.spares.clone(),
            heartbeats,
        }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, _id: u64, target: &NodeInfo) -> Link {
        self.link(target, false)
    }

    async fn new_heartbeat_client(&mut self, _id: u64, target: &NodeInfo) -> Link {
        self.link(target, true)
    }
}

pub struct Link {
    peer: Peer,
    settings: Arc<Settings>,
    bursts: Arc<Bursts>,
    backlog: Arc<Backlog>,
    links: Arc<Links>,
    spares: Arc<Spares>,
    heartbeats: bool,
}

impl Link {
    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Answer, Unreachable<Types>> {
        ask(&self.peer, question, self.settings.stall()).await.map_err(unreachable)
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl NetStreamAppend<Types> for Link {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _hint: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let Self { peer, settings, bursts, backlog, links, spares, heartbeats } = &*self;
        let requests = requests.map(convert::append_message);
        let answers = match heartbeats {
            // No other heartbeat goes out while one is under way, so a lost one must fail soon.
            true => requests.then(|(append, _)| ask(peer, append, 2 * links.patience())).boxed(),
            false => {
                let requests = bursts.clone().pace(id_of(peer.name()), requests).boxed();
                pipeline::replicate(peer, settings, spares, backlog, requests).boxed()
            }
        };
        let results = answers.map(|answer| Ok(answer.map_err(unreachable)?.into()));
        future::ok(results.boxed()).boxed()
    }
}

impl NetVote<Types> for Link {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _hint: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        // Trying again would not help a slow voter, since a new term needs a new sync. So one that is
        // still heard gets time for a sync that is under way, its own, and the way there and back.
        let asked = ask(&self.peer, RequestVote::from(request), 3 * self.settings.stall());
        let is_gone = async {
            sleep(self.settings.stall()).await;
            while self.links.heard().contains_key(&id_of(self.peer.name())) {
                sleep(self.settings.heartbeat()).await;
            }
        };
        let ballot = tokio::select! {
            biased;
            ballot = asked => ballot,
            () = is_gone => Err(io::ErrorKind::TimedOut.into()),
        };
        Ok(ballot.map_err(unreachable)?.into())
    }
}

impl NetSnapshot<Types> for Link {
    type SnapshotData = Arc<Manifest>;

    async fn full_snapshot(
        &mut self,
        leader: Vote,
        snapshot: RaftSnapshot,
        _cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _hint: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let manifest = Arc::unwrap_or_clone(snapshot.snapshot);
        let vote = self.ask(Snapshot { leader: leader.into(), manifest }).await?;
        Ok(SnapshotResponse::new(vote.into()))
    }
}

impl NetTransferLeader<Types> for Link {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _hint: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        let hand_over = HandOver {
            leader: (*request.from_leader()).into(),
            to: *request.to_node_id(),
            last: request.last_log_id().map(|&id| id.into()),
        };
        self.ask(hand_over).await?;
        Ok(Ok(()))
    }
}

impl NetBackoff<Types> for Link {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}
