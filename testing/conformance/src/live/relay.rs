//! A relay that serves whatever a case holds, and works out the auditor's answer from its calls.
//!
//! Each stream carries one batch and ends. An auditor that accepts the batch posts a cosignature,
//! one that halts posts evidence, and one that refuses asks for the same batch again. So no answer
//! rests on a time-out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use rootbook_protocol::{
    BatchNumber, Cosignature, Encoded, FrameKind, Header, Reader, SignedHeader,
};
use rootbook_rpc::{Refusal, Request, Response, Server};
use rootbook_rpc::{parse, query, read_body, reply, segments};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::delivery::Delivery;
use crate::{Answer, Hex};

const HEARTBEAT: Duration = Duration::from_secs(1);
const MAX_POST_BYTES: usize = 256 << 20;
/// An auditor may look at the head for other reasons, but not this often without going on.
const HEADS_BEFORE_A_PIECE: u32 = 20;

/// Dropping it closes its port.
pub struct Relay {
    state: Shared,
    /// The newest header that the auditor has cosigned.
    last: Option<Header>,
    _serving: DropGuard,
}

type Shared = Arc<watch::Sender<State>>;

struct State {
    /// The batch to start from, with its pieces.
    start: Delivery,
    heads_served: u32,
    /// By slice and `near`: an auditor that owes earlier batches rightly asks for an earlier piece too.
    pieces_served: BTreeMap<(usize, Option<BatchNumber>), u32>,
    /// The frames of a batch that no stream has taken yet.
    offer: Option<Bytes>,
    /// Where the newest stream that is still waiting for a batch starts.
    wanted: Option<BatchNumber>,
    cosignatures: BTreeMap<BatchNumber, Cosignature>,
    evidence: Option<Bytes>,
}

impl Relay {
    pub fn serve(server: Server, start: Delivery) -> Self {
        let state = Arc::new(watch::Sender::new(State {
            start,
            heads_served: 0,
            pieces_served: BTreeMap::new(),
            offer: None,
            wanted: None,
            cosignatures: BTreeMap::new(),
            evidence: None,
        }));
        let (serving, shutdown) = (state.clone(), CancellationToken::new());
        tokio::spawn(server.serve(move |_, call| handle(serving.clone(), call), shutdown.clone()));
        Self { state, last: None, _serving: shutdown.drop_guard() }
    }

    /// The answer to `start`, which never halts.
    pub async fn joined(&mut self) -> Answer {
        let header = header_of(&self.state.borrow().start);
        let is_stuck = |state: &State| match state.pieces_served.values().max() {
            Some(&most) => most > 1,
            None => state.heads_served > HEADS_BEFORE_A_PIECE,
        };
        match self.verdict(header, is_stuck).await {
            Answer::Halted(_) => Answer::Refused("it halted while it joined".into()),
            answer => answer,
        }
    }

    /// The answer to `batch`.
    pub async fn offer(&mut self, mut batch: Delivery) -> Answer {
        let last = self.last.expect("batches are offered only to an auditor that has joined");
        if batch.slices.len() > last.slicing.count() {
            // A stream cannot carry too many, so it carries none.
            batch.slices.clear();
        }
        let header = header_of(&batch).filter(|header| header.batch == last.batch + 1);
        self.state.send_modify(|state| state.offer = Some(frames(batch)));
        let asks_again =
            |state: &State| state.offer.is_none() && state.wanted == Some(last.batch + 1);
        self.verdict(header, asks_again).await
    }

    /// Waits for the auditor's evidence.
    pub async fn halted(&mut self) -> Answer {
        self.verdict(None, |_| false).await
    }

    pub fn has_halted(&self) -> bool {
        self.state.borrow().evidence.is_some()
    }

    async fn verdict(
        &mut self,
        header: Option<Header>,
        refuses: impl Fn(&State) -> bool,
    ) -> Answer {
        let mut changes = self.state.subscribe();
        loop {
            {
                let state = changes.borrow_and_update();
                let cosignature = header.and_then(|header| state.cosignatures.get(&header.batch));
                if let Some((header, cosignature)) = header.zip(cosignature) {
                    self.last = Some(header);
                    return Answer::Ok(
                        json!({"root": header.post_root, "cosignature": cosignature}),
                    );
                } else if let Some(evidence) = &state.evidence {
                    return Answer::Halted(Hex(evidence.to_vec()));
                } else if refuses(&state) {
                    return Answer::Refused("it asked for the same again".into());
                }
            }
            changes.changed().await.expect("this relay holds the sender");
        }
    }
}

fn header_of(delivery: &Delivery) -> Option<Header> {
    SignedHeader::read(&mut Reader::new(&delivery.published)).ok().map(|signed| signed.header)
}

fn frame(kind: FrameKind, payload: &[u8]) -> Vec<u8> {
    [&kind.prefix(payload.len())[..], payload].concat()
}

fn frames(Delivery { published, assets, slices }: Delivery) -> Bytes {
    let mut frames = vec![frame(FrameKind::Published, &published)];
    frames.extend(assets.map(|assets| frame(FrameKind::Assets, &assets)));
    frames.extend(slices.iter().map(|slice| frame(FrameKind::Slice, slice)));
    frames.concat().into()
}

async fn handle(state: Shared, request: Request) -> Result<Response, Refusal> {
    let uri = request.uri().clone();
    let body = read_body(request, MAX_POST_BYTES).await?;
    match segments(&uri)[..] {
        ["v1", "stream", _] => {
            return Ok(one_batch(state, query(&uri, "from")?.unwrap_or(BatchNumber(1))));
        }
        ["v1", "reports"] => {}
        ["v1", "evidence"] => state.send_modify(|state| state.evidence = Some(body)),
        ["v1", "cosignatures"] => {
            let posted = Cosignature::decode_joined(&body).map_err(Refusal::bad_request)?;
            let by_batch = posted.into_iter().map(|cosignature| (cosignature.batch, cosignature));
            state.send_modify(|state| state.cosignatures.extend(by_batch));
        }
        ref path => {
            let (from, near) = (query(&uri, "from")?, query(&uri, "near")?);
            let mut found = Err(Refusal::no_route());
            state.send_modify(|state| found = state.get(path, from, near));
            return found.map(reply::bytes);
        }
    }
    Ok(reply::empty())
}

impl State {
    fn get(
        &mut self,
        path: &[&str],
        from: Option<BatchNumber>,
        near: Option<BatchNumber>,
    ) -> Result<Vec<u8>, Refusal> {
        let start = &self.start;
        let batch = header_of(start).map(|header| header.batch);
        let found = match *path {
            ["v1", "head"] => {
                self.heads_served += 1;
                Some(start.published.clone())
            }
            ["v1", "batches", asked] if asked.parse().ok() == batch => {
                Some(start.published.clone())
            }
            ["v1", "headers"] if from == batch => {
                start.published.get(..SignedHeader::BYTES).map(<[u8]>::to_vec)
            }
            ["v1", "handovers"] => Some(Vec::new()),
            ["v1", "assets", _] => start.assets.clone(),
            ["v1", "pieces", _, slice] => {
                let slice = parse(slice, "the slice")?;
                *self.pieces_served.entry((slice, near)).or_default() += 1;
                start.slices.get(slice).cloned()
            }
            _ => None,
        };
        found.ok_or_else(|| Refusal::not_found("the case does not hold it"))
    }
}

/// Heartbeats until there is an offer, then that batch, then the end.
fn one_batch(state: Shared, from: BatchNumber) -> Response {
    state.send_modify(|state| state.wanted = Some(from));
    let heartbeat = Bytes::from(frame(FrameKind::Head, &from.saturating_sub(1).to_be_bytes()));
    reply::stream(stream::unfold(Some((state, Duration::ZERO)), move |waiting| {
        let heartbeat = heartbeat.clone();
        async move {
            let (state, pause) = waiting?;
            let (mut changes, mut offer) = (state.subscribe(), None);
            let offered = changes.wait_for(|state| state.offer.is_some());
            if !pause.is_zero() && timeout(pause, offered).await.is_ok() {
                state.send_modify(|state| (offer, state.wanted) = (state.offer.take(), None));
            }
            Some(match offer {
                Some(frames) => (Ok(frames), None),
                None => (Ok(heartbeat), Some((state, HEARTBEAT))),
            })
        }
    }))
}
