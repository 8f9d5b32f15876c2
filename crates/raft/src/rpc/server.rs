//! Answers other voters. Until recovery is over there is no Raft to pass anything to, so a
//! joining node cannot vote, acknowledge or be handed the lead, whatever it is sent.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use openraft::raft::TransferLeaderRequest;
use rootbook_io::Stream;
use rootbook_rpc::{Body, Caller, Refusal, Request, Response, Route, read_body, reply, upgrade};
use serde::Serialize;
use tokio::io::BufReader;
use tokio::task::unconstrained;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::frame;
use super::messages::{
    Append, Appended, AskLog, Ballot, Barrier, Fetch, HandOver, HowFar, HowReady, HowSlow,
    LogSummary, MayLead, PING_ROUTE, Question, REPLICATE_ROUTE, RequestVote, Snapshot, Vote, Vouch,
};
use crate::adapter::convert;
use crate::health::{lives, pings};
use crate::log::Logged;
use crate::node::Node;
use crate::transfer::{far_leader, slow_disk};
use crate::{Checkpoint, LogId, NewestFlagged, recovery};

const MAX_QUESTION_BYTES: usize = Checkpoint::MAX_STATE_BYTES + (64 << 10);
/// How many of a stream's messages may wait for one sync. The leader's window bounds their bytes.
const MESSAGES_AT_ONCE: usize = 1024;

impl Node {
    pub async fn handle(
        self: &Arc<Self>,
        caller: &Caller,
        request: Request,
        may_copy: impl FnOnce(NewestFlagged) -> bool,
    ) -> Result<Response, Refusal> {
        let (kind, [route, ..]) = Route::find(request.method(), request.uri().path())?;
        let route = route.to_owned();
        if route == REPLICATE_ROUTE {
            // Raft only queues messages while it saves a term. If the disk hangs then, the leader
            // would time out, dial again and add the same entries to that queue, again and again.
            self.raft()?.with_raft_state(|_| ()).await.map_err(Refusal::unavailable)?;
            return self.accept_stream(caller, route, request, follow);
        }
        if route == PING_ROUTE {
            if lives::says_over(&request, self.boot())? {
                self.halt_as_put_back();
                return Err(Refusal::unavailable("this node is stopping"));
            }
            self.lives.admit(&caller.name, &request)?;
            return self.accept_stream(caller, route, request, async |node, connection| {
                let _closed = pings::answer(&node, connection).await;
            });
        }
        if kind != Route::RaftMessage {
            return Err(Refusal::no_route());
        }
        let body = read_body(request, MAX_QUESTION_BYTES).await?;
        match route.as_str() {
            Append::ROUTE => answer(body, |it| self.append(it, Vec::new())).await,
            RequestVote::ROUTE => answer(body, |it| self.vote(it)).await,
            Snapshot::ROUTE => answer(body, |it| self.install(it)).await,
            HandOver::ROUTE => answer(body, |it| self.take_over(it)).await,
            MayLead::ROUTE => answer(body, |MayLead| async { Ok(self.accepts_lead()) }).await,
            HowReady::ROUTE => answer(body, |HowReady| async { Ok(self.readiness()) }).await,
            HowSlow::ROUTE => answer(body, |HowSlow| slow_disk::slowness(self)).await,
            HowFar::ROUTE => {
                answer(body, |HowFar| async { Ok(far_leader::offer(self).await) }).await
            }
            Barrier::ROUTE => answer(body, |Barrier| self.read_index()).await,
            Vouch::ROUTE => answer(body, |Vouch| self.vouch_for(&caller.name)).await,
            AskLog::ROUTE => {
                let is_old = self.controls.borrow().is_log_old;
                let summary = self.log.look_durably(move |state| {
                    let summary = recovery::summary(state);
                    let last = summary.last.map(|last| if is_old { LogId::GENESIS } else { last });
                    LogSummary { last, ..summary }
                });
                answer(body, |AskLog| async { summary.await.map_err(Refusal::unavailable) }).await
            }
            Fetch::ROUTE => {
                let (piece, entries) = recovery::piece(&self.log, decode(body)?, may_copy)
                    .await
                    .map_err(Refusal::unavailable)?;
                Ok(respond(&piece, &entries))
            }
            _ => Err(Refusal::no_route()),
        }
    }

    async fn vote(&self, request: RequestVote) -> Result<Ballot, Refusal> {
        let raft = self.raft()?;
        let current = raft.with_raft_state(|state| *state.vote_ref()).await;
        let request = convert::vote_request(request, current.map_err(Refusal::unavailable)?);
        let response = raft.vote(request).await;
        Ok(response.map_err(Refusal::unavailable)?.into())
    }

    async fn install(&self, Snapshot { leader, manifest }: Snapshot) -> Result<Vote, Refusal> {
        self.check_history(leader, [manifest.checkpoint.applied])?;
        let snapshot = convert::snapshot(Arc::new(manifest));
        let installed = self.raft()?.install_full_snapshot(leader.into(), snapshot).await;
        Ok(installed.map_err(Refusal::unavailable)?.vote.into())
    }

    /// A hand-over makes its target campaign, once it has the leader's last entry.
    async fn take_over(&self, HandOver { leader, to, last }: HandOver) -> Result<(), Refusal> {
        let raft = self.raft()?;
        if to != *raft.node_id() {
            return Ok(());
        }
        if !self.may_lead() {
            return Err(Refusal::unavailable("this node is not ready to lead"));
        }
        self.count_election("hand-over");
        let request = TransferLeaderRequest::new(leader.into(), to, last.map(Into::into));
        let handled = raft.handle_transfer_leader(request).await.map_err(Refusal::unavailable)?;
        handled.map_err(Refusal::unavailable)
    }

    fn accept_stream<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        caller: &Caller,
        route: String,
        request: Request,
        talk: impl FnOnce(Arc<Self>, Box<dyn Stream>) -> F + Send + 'static,
    ) -> Result<Response, Refusal> {
        // An idle stream from a machine that vanished never closes by itself. Its successor ends
        // it.
        let replaced = CancellationToken::new();
        self.streams.lock().insert((caller.name.clone(), route), replaced.clone().drop_guard());
        let node = self.clone();
        upgrade(request, |connection| async move {
            replaced.run_until_cancelled(talk(node, connection)).await;
        })
    }

    async fn append(&self, append: Append, entries: Vec<Logged>) -> Result<Appended, Refusal> {
        *self.last_led.lock() = Instant::now();
        let request = self.admit(append, entries)?;
        let result = self.raft()?.append_entries(request).await.map_err(Refusal::unavailable)?;
        Ok(result.into())
    }
}

/// Passes entries on as they arrive, and answers each message once it is synced.
async fn follow(node: Arc<Node>, connection: Box<dyn Stream>) {
    let (reader, mut writer) = tokio::io::split(connection);
    let backlog = &*node.backlog;
    let requests = stream::unfold(BufReader::new(reader), |mut reader| async move {
        let (append, entries): (Append, _) = frame::read(&mut reader).await.ok()?;
        // A refusal would have the leader send its whole window again and again.
        backlog.until_room_for(&append, &entries).await;
        Logged::follow(append.previous, &entries).then_some(((append, entries), reader))
    });
    let results = requests.map(|(append, entries)| {
        let own_term = node.voter_status.borrow().term;
        node.links.note_heard(append.leader.voter, own_term);
        // Each must reach Raft when it is first polled, or a later one could overtake it.
        unconstrained(node.append(append, entries))
    });
    let mut synced = results.buffered(MESSAGES_AT_ONCE).ready_chunks(MESSAGES_AT_ONCE).boxed();
    while let Some(results) = synced.next().await {
        let answers = results.iter().map_while(|result| result.as_ref().ok());
        let frames = answers.flat_map(|answer| frame::encode(answer, &[])).collect();
        if frame::write(&mut writer, frames).await.is_err() || results.iter().any(Result::is_err) {
            break;
        }
    }
}

async fn answer<Q: Question, F: Future<Output = Result<Q::Answer, Refusal>>>(
    body: Bytes,
    handler: impl FnOnce(Q) -> F,
) -> Result<Response, Refusal> {
    Ok(respond(&handler(decode(body)?).await?, &[]))
}

fn decode<Q: Question>(body: Bytes) -> Result<Q, Refusal> {
    Ok(frame::decode(body).map_err(Refusal::bad_request)?.0)
}

fn respond(fields: &impl Serialize, entries: &[Logged]) -> Response {
    reply::bytes(Body::joined(frame::encode(fields, entries)))
}
