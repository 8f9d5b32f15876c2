//! The exchange's calls: tickets, batches, outcomes and changes of key.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rootbook_client::submit::api::{
    AFTER_ROWS_HEADER, Answer, KeyChange, OutcomeQuery, TIME_HEADER, Ticket, TicketQuery,
};
use rootbook_client::submit::frames::{Close, Frame, FrameReader, Open};
use rootbook_client::submit::request::{Request, RequestReader};
use rootbook_protocol::Digest;
use rootbook_rpc::{self as wire, BodyReader, Refusal, Response, StatusCode, reply};

use crate::fence_ages;
use crate::leader::{busy, deposed};
use crate::node::Node;
use crate::record::Record;
use crate::result::CommandResult;
use crate::status::{STATUS_PATH, Status};
use crate::upload::{Place, Upload, check_count};

/// How long a request of frames may send nothing.
const MOST_SILENCE: Duration = Duration::from_secs(10);
/// A chunk may have this many bytes for each row, and as many again. No valid row takes over 167.
const MOST_ROW_BYTES: usize = 256;

/// `first_unwon` is the first term that this node had not won when the call came, if it was held.
pub async fn ticket(
    node: &Node,
    query: TicketQuery,
    first_unwon: Option<u64>,
) -> Result<Response, Refusal> {
    let (leader, _) = node.leadership.require(node)?;
    // A deposed leader's ticket would be safe, but might be stopped by a fence that it never saw.
    if first_unwon.is_none_or(|term| leader.term < term) {
        node.catch_up().await?;
    }
    if let Some(index) = node.view().and_then(|view| view.state.fences.asked_by(query.id)) {
        fence_ages::consult_peers(node, index, leader.term).await;
    }
    let (leader, view) = node.leadership.require(node)?;
    let fence_age = view.state.fences.asked_by(query.id).map(|index| node.fence_ages.age(index));
    Ok(reply::json(&Ticket {
        ticket: view.state.ticket,
        term: leader.term,
        max_rows: view.state.max_rows,
        fenced_ms_ago: fence_age.map(|age| age.as_millis() as u64),
        held: leader.sequencer().held(),
    }))
}

/// `POST /v1/batches`.
pub async fn frames(node: &Arc<Node>, call: wire::Request) -> Result<Response, Refusal> {
    let place = Place::take(node)?;
    let (mut body, mut reader) = (BodyReader::endless(call, MOST_SILENCE), FrameReader::default());
    let mut cut = |bytes: Option<bytes::Bytes>| {
        let bytes = bytes.ok_or_else(|| Refusal::bad_request("the body ends before a close"))?;
        reader.push(&bytes).map(Vec::into_iter).map_err(Refusal::bad_request)
    };
    let mut frames = Vec::new().into_iter();
    let mut upload = loop {
        match frames.next() {
            None => frames = cut(body.next().await?)?,
            Some(Frame::Open(Open { id, term, kind, submit })) => {
                break place.open(id, kind, term, Some(submit))?;
            }
            Some(_) => return Err(Refusal::bad_request("the first frame must be an open")),
        }
    };
    loop {
        match frames.next() {
            None => frames = cut(upload.read(&mut body).await?)?,
            Some(Frame::Rows(chunk))
                if chunk.bytes.len() > MOST_ROW_BYTES * (chunk.count as usize + 1) =>
            {
                return Err(Refusal::bad_request("a chunk is longer than its rows can be"));
            }
            Some(Frame::Rows(chunk)) => upload.push(chunk)?,
            Some(Frame::KeepAlive) => {}
            Some(Frame::Close(close)) => return Ok(upload.close(close).await?.respond(body)),
            Some(Frame::Abort) => {
                upload.abort();
                return Ok(reply::empty());
            }
            Some(Frame::Open(_)) => return Err(Refusal::bad_request("a request has one open")),
        }
    }
}

/// `POST /v1/submit`, which is the same steps in one piece.
pub async fn whole(node: &Arc<Node>, call: wire::Request) -> Result<Response, Refusal> {
    let place = Place::take(node)?;
    let closed_ms = header(&call, TIME_HEADER, whole_milliseconds)?;
    let after_rows =
        header(&call, AFTER_ROWS_HEADER, |text| text.parse().ok().map(|Digest(it)| it))?;
    let mut body = BodyReader::new(call, Request::max_bytes(place.max_rows()?))?;
    match read_whole(place, &mut body).await {
        Ok((upload, close)) => {
            Ok(upload.close(Close { closed_ms, after_rows, ..close }).await?.respond(body))
        }
        Err(refusal) => {
            // Such a client reads no answer until it has sent everything.
            body.discard().await;
            Err(refusal)
        }
    }
}

async fn read_whole(place: Place, body: &mut BodyReader) -> Result<(Upload, Close), Refusal> {
    let (mut reader, short) =
        (RequestReader::default(), || Refusal::bad_request("the body was cut short"));
    let head = loop {
        reader.push(&body.next().await?.ok_or_else(short)?);
        if let Some(head) = reader.head().map_err(Refusal::bad_request)? {
            break head;
        }
    };
    check_count(head.close.rows, place.max_rows()?)?;
    let mut upload = place.open(head.id, head.kind, head.term, None)?;
    loop {
        while let Some(chunk) = reader.next_chunk() {
            upload.push(chunk)?;
        }
        if reader.is_done() {
            break;
        }
        reader.push(&upload.read(body).await?.ok_or_else(short)?);
    }
    if reader.has_surplus() || body.next().await?.is_some() {
        return Err(Refusal::bad_request("the body goes on after its last chunk"));
    }
    Ok((upload, head.close))
}

/// An HTTP header that may be left out. One that cannot be read is not taken for that.
pub fn header<T>(
    call: &wire::Request,
    name: &str,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<Option<T>, Refusal> {
    let unreadable = || Refusal::bad_request(format!("cannot read the header {name}"));
    let value = call.headers().get(name);
    value.map(|value| value.to_str().ok().and_then(parse).ok_or_else(unreadable)).transpose()
}

/// Many languages give their clock with a fraction.
pub fn whole_milliseconds(text: &str) -> Option<u64> {
    let unix_ms: f64 = text.parse().ok()?;
    (unix_ms >= 0.0).then_some(unix_ms as u64)
}

pub async fn outcome(node: &Node, OutcomeQuery { id }: OutcomeQuery) -> Result<Response, Refusal> {
    let _place = node.doorway.try_acquire().map_err(|_| busy())?;
    let (leader, _) = node.leadership.require(node)?;
    let result = leader.decide(Record::Fence { id }).await?;
    Ok(reply::json(&answer(node, result).await))
}

/// A node without the chain's key can publish only after a peer has, so each is asked first.
pub async fn change_key(node: &Node, KeyChange { key }: KeyChange) -> Result<Response, Refusal> {
    let (leader, _) = node.leadership.require(node)?;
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
    let members = node.log.members().borrow().clone();
    try_join_all(members.called().map(str::to_owned).map(holds_key)).await?;
    leader.decide(Record::ChangeKey { key }).await?.map(|_| reply::empty()).ok_or_else(deposed)
}

pub async fn answer(node: &Node, result: Option<CommandResult>) -> Answer {
    match result {
        Some(CommandResult::Publish { batch, .. } | CommandResult::AlreadySaved { batch }) => {
            node.history.archive.header(batch).await.map_or(Answer::Retry, |signed| Answer::Saved {
                batch,
                root: signed.header.post_root,
                header: Box::new(signed),
            })
        }
        Some(CommandResult::Reject { rejection, .. }) => {
            Answer::Rejected { reason: rejection.reason }
        }
        Some(CommandResult::Fence { reason, .. } | CommandResult::Stopped { reason }) => {
            Answer::Rejected { reason }
        }
        Some(CommandResult::ChangeKey { .. } | CommandResult::Void) | None => Answer::Retry,
    }
}
