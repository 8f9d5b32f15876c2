//! Answers other voters. Until the roll call is over there is no Raft to pass anything to, so a
//! joining node cannot vote, acknowledge or be handed the lead, whatever it is sent.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use openraft::raft::TransferLeaderRequest;
use rootbook_host::Stream;
use rootbook_wire::{
    Body, Caller, Method, Refusal, Request, Response, Role, read_body, reply, upgrade,
};
use serde::Serialize;
use tokio::io::{AsyncRead, BufReader};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::ahead::Received;
use super::messages::{
    Append, Appended, Ballot, Barrier, Canvass, Fetch, HandOver, HowSlow, MayLead, Question,
    REPLICATE_ROUTE, RollCall, Snapshot, Streamed, Vote, Vouch,
};
use super::{ROUTE_PREFIX, frame};
use crate::log::Logged;
use crate::node::Node;
use crate::raft::{Raft, convert};
use crate::{Checkpoint, pace, rejoin};

const MAX_QUESTION_BYTES: usize = Checkpoint::MAX_STATE_BYTES + (64 << 10);

impl Node {
    pub async fn handle(
        self: &Arc<Self>,
        caller: &Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        caller.require(&[Role::Ledger])?;
        let route = request.uri().path().strip_prefix(ROUTE_PREFIX);
        let route = route.and_then(|rest| rest.strip_prefix('/')).unwrap_or_default().to_owned();
        if route == REPLICATE_ROUTE {
            return self.accept_stream(caller, request).await;
        }
        if request.method() != Method::POST {
            return Err(Refusal::no_route());
        }
        let body = read_body(request, MAX_QUESTION_BYTES).await?;
        match route.as_str() {
            Append::ROUTE => answer(body, |it| self.heartbeat(it)).await,
            Canvass::ROUTE => answer(body, |it| self.vote(it)).await,
            Snapshot::ROUTE => answer(body, |it| self.install(it)).await,
            HandOver::ROUTE => answer(body, |it| self.take_over(it)).await,
            MayLead::ROUTE => answer(body, |MayLead| async { Ok(self.may_lead()) }).await,
            HowSlow::ROUTE => answer(body, |HowSlow| pace::slowness(self)).await,
            Barrier::ROUTE => answer(body, |Barrier| self.read_index()).await,
            Vouch::ROUTE => answer(body, |Vouch| self.commit_filler()).await,
            RollCall::ROUTE => {
                let presence = self.log.look_durably(rejoin::presence);
                answer(body, |RollCall| async { presence.await.map_err(Refusal::unavailable) })
                    .await
            }
            Fetch::ROUTE => {
                let (piece, entries) =
                    rejoin::piece(&self.log, decode(body)?).await.map_err(Refusal::unavailable)?;
                Ok(respond(&piece, &entries))
            }
            _ => Err(Refusal::no_route()),
        }
    }

    async fn heartbeat(&self, append: Append) -> Result<Appended, Refusal> {
        *self.last_led.lock() = Instant::now();
        let request = self.admit(append, Vec::new())?;
        let result = self.raft()?.append_entries(request).await.map_err(Refusal::unavailable)?;
        Ok(result.into())
    }

    async fn vote(&self, canvass: Canvass) -> Result<Ballot, Refusal> {
        let raft = self.raft()?;
        let response = match canvass.trial {
            true => raft.pre_vote(canvass.into()).await,
            false => raft.vote(canvass.into()).await,
        };
        Ok(response.map_err(Refusal::unavailable)?.into())
    }

    async fn install(&self, Snapshot { leader, manifest }: Snapshot) -> Result<Vote, Refusal> {
        self.check_history(leader, [manifest.checkpoint.applied])?;
        let snapshot = convert::snapshot(Arc::new(manifest));
        let installed = self.raft()?.install_full_snapshot(leader.into(), snapshot).await;
        Ok(installed.map_err(Refusal::unavailable)?.vote.into())
    }

    /// A hand-over makes its target campaign even when elections are switched off.
    async fn take_over(&self, HandOver { leader, to, last }: HandOver) -> Result<(), Refusal> {
        let raft = self.raft()?;
        if to != *raft.node_id() {
            // The heir asks for votes only after a sync, and a rival who began meanwhile would split
            // them. This node's own syncs are the best guess at how long that takes.
            let sync = self.pace.longest_of_late().min(self.settings.stall());
            *self.heir_due.lock() = (leader.term, Instant::now() + 2 * sync);
        } else if !self.may_lead() {
            return Err(Refusal::unavailable("this node is not ready to lead"));
        }
        let request = TransferLeaderRequest::new(leader.into(), to, last.map(Into::into));
        let handled = raft.handle_transfer_leader(request).await.map_err(Refusal::unavailable)?;
        handled.map_err(Refusal::unavailable)
    }

    async fn accept_stream(
        self: &Arc<Self>,
        caller: &Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let raft = self.raft()?;
        // Raft only queues messages while it saves a term. If the disk hangs then, the leader would
        // time out, dial again and add the same entries to that queue, for as long as it lasts.
        raft.with_raft_state(|_| ()).await.map_err(Refusal::unavailable)?;
        // An idle stream from a machine that vanished never closes by itself. Its successor ends it.
        let replaced = CancellationToken::new();
        self.streams.lock().insert(caller.name.clone(), replaced.clone().drop_guard());
        let node = self.clone();
        upgrade(request, |connection| async move {
            replaced.run_until_cancelled(follow(&node, raft, connection)).await;
        })
    }
}

/// Passes entries on as they arrive, and answers each message once it is synced.
async fn follow(node: &Arc<Node>, raft: Raft, connection: Box<dyn Stream>) {
    let (reader, mut writer) = tokio::io::split(connection);
    let source = (BufReader::new(reader), Received::new(node.arriving.clone()), node.clone());
    let requests = stream::unfold(source, |(mut reader, mut ahead, node)| async move {
        let (append, entries) = next_append(&mut reader, &mut ahead).await?;
        if !Logged::follow(append.previous, &entries) {
            return None;
        }
        Some((node.admit(append, entries).ok()?, (reader, ahead, node)))
    });
    let mut results = pin!(raft.stream_append(requests));
    while let Some(Ok(result)) = results.next().await {
        *node.last_led.lock() = Instant::now();
        if frame::write(&mut writer, frame::encode(&Appended::from(result), &[])).await.is_err() {
            break;
        }
    }
}

/// `None` once the stream has ended or makes no sense.
async fn next_append(
    reader: &mut (impl AsyncRead + Unpin),
    ahead: &mut Received,
) -> Option<(Append, Vec<Logged>)> {
    loop {
        match frame::read(reader).await.ok()? {
            (Streamed::Ahead { is_first, part }, _) => ahead.add(is_first, part)?,
            (Streamed::Append { append, continued }, mut entries) => {
                if let Some(place) = continued {
                    ahead.restore(entries.get_mut(place)?)?;
                }
                return Some((append, entries));
            }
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
