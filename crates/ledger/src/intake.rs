//! The exchange's calls: tickets, submits, outcomes and changes of key.
//!
//! A submit that is refused here is in no log, and never will be.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream;
use rootbook_client::submit::Reason;
use rootbook_client::submit::api::{
    AFTER_ROWS_HEADER, Answer, KeyChange, NEXT_TICKET_HEADER, OutcomeQuery, TIME_HEADER, Ticket,
    TicketQuery,
};
use rootbook_client::submit::request::Request;
use rootbook_consensus::{Phase, Refused};
use rootbook_host::Lane;
use rootbook_wire::{self as wire, Body, Refusal, Response, StatusCode, read_body_watching, reply};
use tokio::time::{Instant, timeout};

use crate::judge::{Mismatch, check_repeat};
use crate::node::{Node, View};
use crate::record::Motion;
use crate::reign::{Ordered, Reign};
use crate::status::{STATUS_PATH, Status};
use crate::timings::Stage;
use crate::verdict::Verdict;
use crate::{clocks, fence_ages};

pub async fn ticket(node: &Node, query: TicketQuery) -> Result<Response, Refusal> {
    let (reign, view) = leading(node)?;
    // A deposed leader's ticket would be safe, but might be stopped by a fence that it never saw.
    if query.term != Some(reign.term) || !node.log.is_in_touch() {
        node.catch_up().await?;
    }
    if let Some(index) = view.state.fences.asked_by(query.id) {
        fence_ages::consult_peers(node, index, reign.term).await;
    }
    let (reign, view) = leading(node)?;
    let fence_age = view.state.fences.asked_by(query.id).map(|index| node.fence_ages.age(index));
    Ok(reply::json(&Ticket {
        ticket: view.sealed.index,
        term: reign.term,
        max_rows: view.state.max_rows,
        fenced_ms_ago: fence_age.map(|age| age.as_millis() as u64),
        held: None,
    }))
}

/// Sends the status line once the request is in the log, which lets the client send the next, and
/// the answer once it is sealed.
pub async fn submit(node: &Arc<Node>, call: wire::Request) -> Result<Response, Refusal> {
    let arrived = Instant::now();
    let _place = node.doorway.try_acquire().map_err(|_| busy())?;
    let (reign, view) = leading(node)?;
    let closed_ms = header(&call, TIME_HEADER, whole_milliseconds)?;
    let after_rows = header(&call, AFTER_ROWS_HEADER, |text| text.parse().ok())?;
    let (limit, mut forwarder) = (Request::max_bytes(view.state.max_rows), node.log.forwarder());
    let encoded = read_body_watching(call, limit, move |bytes| forwarder.push(bytes)).await?;
    let received = Instant::now();
    let request = Request::decode(&encoded).map_err(Refusal::bad_request)?;
    admit(&request, &reign, &view)?;
    let time_ms = clocks::batch_time_ms(node, closed_ms).await?;
    let motion = Motion::Submit { time_ms, after_rows, request: encoded };
    let started = async {
        check_archive(node, &view)?;
        start(node, reign, motion).await
    };
    let ordered = match started.await {
        Err(full) if full.status == StatusCode::INSUFFICIENT_STORAGE => {
            return match answer_repeat(node, request).await {
                Some(answer) => Ok(reply::json(&answer)),
                None if node.throne.offer_to_others().await => {
                    Err(Refusal::unavailable(full.message))
                }
                None => Err(full),
            };
        }
        started => started?,
    };
    if let Some(position) = ordered.position {
        node.timings.reached_at(position, Stage::Arrived, arrived);
        node.timings.reached_at(position, Stage::Received, received);
    }
    let (node, position) = (node.clone(), ordered.position);
    let answer = async move {
        let answer = answer(&node, ordered.verdict().await).await;
        Ok(serde_json::to_vec(&answer)?.into())
    };
    let mut response = reply::typed(reply::JSON, Body::stream(stream::once(answer)));
    if let Some(position) = position {
        response.headers_mut().insert(NEXT_TICKET_HEADER, position.index.into());
    }
    Ok(response)
}

/// An HTTP header that may be left out. One that cannot be read is not taken for that.
fn header<T>(
    call: &wire::Request,
    name: &str,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<Option<T>, Refusal> {
    let unreadable = || Refusal::bad_request(format!("cannot read the header {name}"));
    let value = call.headers().get(name);
    value.map(|value| value.to_str().ok().and_then(parse).ok_or_else(unreadable)).transpose()
}

/// Many languages give their clock with a fraction.
fn whole_milliseconds(text: &str) -> Option<u64> {
    let unix_ms: f64 = text.parse().ok()?;
    (unix_ms >= 0.0).then_some(unix_ms as u64)
}

/// A saved id sent again changes nothing, so it can be answered when the log has no room.
async fn answer_repeat(node: &Node, request: Request) -> Option<Answer> {
    let saved = node.history.archive.header_by_id(request.id).await.ok()??.header;
    let (workers, secret, batch) = (node.host.workers.clone(), node.keys.secret, saved.batch);
    let check = move || check_repeat(&*workers, &secret, &request, &saved);
    let verdict = match node.host.workers.run(Lane::Compute, check).await {
        Ok(()) => Verdict::AlreadySaved { batch },
        Err(Mismatch::OtherRows) => {
            Verdict::Stopped { reason: Reason::SavedWithOtherRows { batch } }
        }
        Err(Mismatch::Garbled) => Verdict::Void,
    };
    Some(answer(node, Some(verdict)).await)
}

fn admit(request: &Request, reign: &Reign, view: &View) -> Result<(), Refusal> {
    let limit = view.state.max_rows;
    if request.rows.count() > limit {
        Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, Reason::TooManyRows { limit }))
    } else if request.attempt.term != reign.term {
        Err(Refusal::unavailable("the attempt was meant for another term"))
    } else if request.attempt.ticket > view.sealed.index {
        Err(Refusal::bad_request("no such ticket has been issued"))
    } else {
        Ok(())
    }
}

/// The log is trimmed only behind the archive, so a stuck archive must stop new batches.
fn check_archive(node: &Node, view: &View) -> Result<(), Refusal> {
    let archive = &node.history.archive;
    let unarchived = node.history.unarchived(view.state.batch);
    if unarchived <= node.settings.max_unarchived && !archive.is_full() {
        return Ok(());
    }
    Err(archive
        .trouble()
        .map_or_else(busy, |trouble| Refusal::new(StatusCode::INSUFFICIENT_STORAGE, trouble)))
}

pub async fn outcome(node: &Node, OutcomeQuery { id }: OutcomeQuery) -> Result<Response, Refusal> {
    let _place = node.doorway.try_acquire().map_err(|_| busy())?;
    let (reign, _) = leading(node)?;
    let verdict = start(node, reign, Motion::Fence { id }).await?.verdict().await;
    Ok(reply::json(&answer(node, verdict).await))
}

/// A node without the chain's key can publish only after a peer has, so each is asked first.
pub async fn change_key(node: &Node, KeyChange { key }: KeyChange) -> Result<Response, Refusal> {
    let (reign, _) = leading(node)?;
    let handovers = node.history.archive.handovers().await.map_err(Refusal::unavailable)?;
    if handovers.iter().any(|handover| handover.header.key_id == key.id()) {
        return Err(Refusal::new(StatusCode::CONFLICT, "that key has been retired"));
    }
    let holds_key = |name: String| async move {
        let status = node.transport.peer(&name).get(STATUS_PATH).json::<Status>().await;
        let status = status.map_err(|error| Refusal::unavailable(format!("{name}: {error}")))?;
        let lacks = || Refusal::new(StatusCode::CONFLICT, format!("{name} does not hold that key"));
        status.signing_keys.contains(&key).then_some(()).ok_or_else(lacks)
    };
    let voters = node.log.peers().into_iter().chain([node.transport.name().to_owned()]);
    try_join_all(voters.map(holds_key)).await?;
    let verdict = start(node, reign, Motion::ChangeKey { key }).await?.verdict().await;
    verdict.map(|_| reply::empty()).ok_or_else(|| Refusal::unavailable("the leader changed"))
}

async fn start(node: &Node, reign: Arc<Reign>, motion: Motion) -> Result<Ordered, Refusal> {
    let room = timeout(node.settings.queue_wait(), reign.room()).await.map_err(|_| busy())?;
    reign.start(room, motion).await.map_err(|refused| match refused {
        Refused::NotLeader => Refusal::unavailable(refused),
        Refused::TooLarge => Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, refused),
        Refused::DiskFull => Refusal::new(StatusCode::INSUFFICIENT_STORAGE, refused),
    })
}

async fn answer(node: &Node, verdict: Option<Verdict>) -> Answer {
    match verdict {
        Some(Verdict::Publish { batch, .. } | Verdict::AlreadySaved { batch }) => {
            node.history.archive.header(batch).await.map_or(Answer::Retry, |signed| Answer::Saved {
                batch,
                root: signed.header.post_root,
                header: Box::new(signed),
            })
        }
        Some(Verdict::Reject { rejection, .. }) => Answer::Rejected { reason: rejection.reason },
        Some(Verdict::Fence { reason, .. } | Verdict::Stopped { reason }) => {
            Answer::Rejected { reason }
        }
        Some(Verdict::ChangeKey { .. } | Verdict::Void) | None => Answer::Retry,
    }
}

pub fn leading(node: &Node) -> Result<(Arc<Reign>, Arc<View>), Refusal> {
    node.throne.reign().zip(node.view()).ok_or_else(|| {
        let status = node.log.status().borrow().clone();
        let why = match (status.phase, status.leader) {
            (Phase::Joining { waiting_for }, _) => {
                format!("joining, and waiting for {waiting_for}")
            }
            (Phase::DiskFull, _) => "its disk is full".into(),
            (_, Some(leader)) if !status.leading => format!("the leader is {leader}"),
            _ => "there is no leader yet".into(),
        };
        // A client that gives up reports the last refusal, which is seldom the leader's.
        Refusal::unavailable(match node.witnesses.doubt() {
            Some(doubt) => format!("{why}; {doubt}"),
            None => why,
        })
    })
}

fn busy() -> Refusal {
    Refusal::new(StatusCode::TOO_MANY_REQUESTS, "the ledger's queue is full")
}
