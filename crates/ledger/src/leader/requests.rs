//! The exchange's calls: tickets, batches, outcomes and changes of key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rootbook_protocol::{Digest, PublicKey};
use rootbook_raft::Term;
use rootbook_rpc::{self as rpc, BodyReader, Refusal, Response, Role, Route, StatusCode, reply};
use rootbook_submit::api::{
    AFTER_ROWS_HEADER, Answer, CLOCK_HEADER, FLOWS_HEADER, KeyChange, MaxRows, OutcomeQuery,
    Position, ROUND_TRIPS_HEADER, RoundTrips, StopNotice, TIME_HEADER, Ticket, TicketQuery,
};
use rootbook_submit::frames::{Close, Frame, FrameReader, Open};
use rootbook_submit::request::{Request, RequestReader};
use rootbook_submit::{Flows, MAX_ROWS};

use super::fence_dating;
use crate::leader::term::{busy, deposed};
use crate::leader::upload::{Admission, Upload, answer, check_count};
use crate::node::Node;
use crate::rules::record::Record;
use crate::rules::result::CommandResult;
use crate::status::Status;

/// How long a request of frames may send nothing.
const MOST_SILENCE: Duration = Duration::from_secs(10);
/// A chunk may have this many bytes for each row, and as many again. No valid row takes over 167.
const MOST_ROW_BYTES: usize = 256;

/// Gives a submit its ticket. The node first asks a majority, to show that it is up to date.
/// It need not if it leads term `first_unwon` or a later one: it then won its election while the
/// call waited, which shows the same.
pub async fn ticket(
    node: &Node,
    query: TicketQuery,
    first_unwon: Option<Term>,
) -> Result<Response, Refusal> {
    let (leader, _) = node.require_leader()?;
    // A deposed leader's ticket would be safe, but might be stopped by a fence that it never saw.
    if first_unwon.is_none_or(|term| leader.term < term) {
        node.catch_up().await?;
    }
    let now_ms = node.clocks.ledger_time_ms().await.ok();
    if let Some(index) = node.view().and_then(|view| view.state.fences.asked_by(query.id)) {
        fence_dating::consult_peers(node, index, leader.term).await;
    }
    let (leader, view) = node.require_leader()?;
    let (fences, ages) = (&view.state.fences, &node.fence_ages);
    let asked = fences.asked_by(query.id);
    Ok(reply::json(&Ticket {
        ticket: view.state.ticket.0,
        term: leader.term.0,
        max_rows: view.state.max_rows,
        has_limits: !view.state.rules.limits.is_empty(),
        fenced_ms_ago: asked.map(|index| ages.age(index).least.as_millis() as u64),
        fence_may_be_older: asked
            .is_some_and(|index| fences.is_floor(index) || !ages.age(index).is_first_hand),
        fence: asked,
        now_ms,
        last_id: Some(view.state.last_id),
        held: leader.sequencer().held(),
        reading: leader.reading.names(),
    }))
}

pub async fn last_note(node: &Node) -> Result<Response, Refusal> {
    let state = &node.catch_up().await?.state;
    Ok(reply::json(&Position { last_id: state.last_id, note: state.last_note.clone() }))
}

/// `POST /v1/batches`.
pub async fn frames(node: &Arc<Node>, call: rpc::Request) -> Result<Response, Refusal> {
    let admission = Admission::take(node)?;
    if let Some(unix_ms) = header(&call, CLOCK_HEADER, whole_milliseconds)? {
        node.host.metrics.tracer().hear_exchange(unix_ms, node.host.clock.unix_ms());
    }
    let flows = stated_flows(&call)?;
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
                break admission.open(id, kind, Term(term), Some(submit))?;
            }
            Some(_) => return Err(Refusal::bad_request("the first frame must be an open")),
        }
    };
    upload.flows = flows;
    loop {
        match frames.next() {
            None => frames = cut(upload.read(&mut body).await?)?,
            Some(Frame::Rows(chunk))
                if chunk.bytes.len() > MOST_ROW_BYTES * (chunk.count as usize + 1) =>
            {
                return Err(Refusal::bad_request("a chunk is longer than its rows can be"));
            }
            Some(Frame::Rows(chunk)) => upload.push(chunk)?,
            Some(Frame::Note(note)) => upload.note = Some(note),
            Some(Frame::Flows(flows)) => upload.flows = flows,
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
pub async fn whole(node: &Arc<Node>, call: rpc::Request) -> Result<Response, Refusal> {
    let admission = Admission::take(node)?;
    let closed_ms = header(&call, TIME_HEADER, whole_milliseconds)?;
    let after_rows =
        header(&call, AFTER_ROWS_HEADER, |text| text.parse().ok().map(|Digest(it)| it))?;
    let flows = stated_flows(&call)?;
    let mut body = BodyReader::new(call, Request::max_bytes(admission.max_rows()?))?;
    match read_whole(admission, &mut body).await {
        Ok((mut upload, close)) => {
            upload.flows = flows;
            Ok(upload.close(Close { closed_ms, after_rows, ..close }).await?.respond(body))
        }
        Err(refusal) => {
            // Such a client reads no answer until it has sent everything.
            body.discard().await;
            Err(refusal)
        }
    }
}

async fn read_whole(
    admission: Admission,
    body: &mut BodyReader,
) -> Result<(Upload, Close), Refusal> {
    let (mut reader, short) =
        (RequestReader::default(), || Refusal::bad_request("the body was cut short"));
    let head = loop {
        reader.push(&body.next().await?.ok_or_else(short)?);
        if let Some(head) = reader.head().map_err(Refusal::bad_request)? {
            break head;
        }
    };
    check_count(head.close.rows, admission.max_rows()?)?;
    let mut upload = admission.open(head.id, head.kind, Term(head.term), None)?;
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
    call: &rpc::Request,
    name: &str,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<Option<T>, Refusal> {
    let unreadable = || Refusal::bad_request(format!("cannot read the header {name}"));
    let value = call.headers().get(name);
    value.map(|value| value.to_str().ok().and_then(parse).ok_or_else(unreadable)).transpose()
}

/// A header that comes several times has the sum.
pub fn stated_flows(call: &rpc::Request) -> Result<Flows, Refusal> {
    let values = call.headers().get_all(FLOWS_HEADER).iter();
    let text = Vec::from_iter(values.map(|value| String::from_utf8_lossy(value.as_bytes())));
    text.join(",").parse().map_err(|why| Refusal::bad_request(format!("{FLOWS_HEADER}: {why}")))
}

/// Tells the log where this submit comes from, if it says.
pub fn note_round_trips(node: &Node, submit: &rpc::Request) -> Result<(), Refusal> {
    let round_trips = header(submit, ROUND_TRIPS_HEADER, RoundTrips::parse)?;
    node.log.note_submit(round_trips.unwrap_or_default().0);
    Ok(())
}

/// Many languages give their clock with a fraction.
pub fn whole_milliseconds(text: &str) -> Option<u64> {
    let unix_ms: f64 = text.parse().ok()?;
    (unix_ms >= 0.0).then_some(unix_ms as u64)
}

pub async fn outcome(node: &Node, query: OutcomeQuery) -> Result<Response, Refusal> {
    let OutcomeQuery { id, ticket } = query;
    let _admission = node.admissions.try_acquire().map_err(|_| busy())?;
    let (leader, view) = node.require_leader()?;
    if ticket.is_some() && view.state.fences.asked_by(id) > ticket {
        return Ok(reply::json(&Answer::Retry));
    }
    drop(view);
    node.history.require_header_of(id).await?;
    let result = leader.decide(Record::Fence { id }).await?;
    Ok(reply::json(&answer(node, id, result).await))
}

pub fn note_stop(node: &Node, notice: StopNotice) -> Result<Response, Refusal> {
    *node.require_leader()?.0.exchange_stop.lock() = notice.reason;
    Ok(reply::empty())
}

pub async fn raise_max_rows(node: &Node, asked: MaxRows) -> Result<Response, Refusal> {
    let (leader, _) = node.require_leader()?;
    if asked.max_rows > MAX_ROWS {
        return Err(Refusal::bad_request(format!("`max_rows` must be at most {MAX_ROWS}")));
    }
    match leader.decide(Record::RaiseMaxRows { rows: asked.max_rows }).await? {
        Some(CommandResult::MaxRows { rows }) => Ok(reply::json(&MaxRows { max_rows: rows })),
        _ => Err(deposed()),
    }
}

/// While the authority signs records, its key may also begin a change that no record names.
fn require_ordered_key(node: &Node, key: PublicKey) -> Result<(), Refusal> {
    let Some(newest) = node.transport.record_sync().newest() else { return Ok(()) };
    let is_ordered = match newest.record().signing_key {
        Some(ordered) => {
            let held = node.keys.with_id(key.id());
            ordered.key == key && held.is_none_or(|it| it.is_in_hsm() == ordered.is_in_hsm)
        }
        None => newest.lets_authority_sign(),
    };
    let refusal = || Refusal::forbidden("the newest control record does not order that key");
    is_ordered.then_some(()).ok_or_else(refusal)
}

/// A node without the chain's key can publish only after a peer has, so each is asked first.
pub async fn change_key(node: &Node, KeyChange { key }: KeyChange) -> Result<Response, Refusal> {
    let (leader, _) = node.require_leader()?;
    // Before the archive is read, which lacks a handover that is under way.
    let view = node.views.current().ok_or_else(deposed)?;
    if view.newest.header.next_key == key && view.state.next_key != key {
        let cause = "the next batch retires that key";
        return Err(Refusal::new(StatusCode::CONFLICT, cause));
    }
    let handovers = node.history.archive.handovers().await.map_err(Refusal::unavailable)?;
    if handovers.iter().any(|handover| handover.header.key_id == key.id()) {
        return Err(Refusal::new(StatusCode::CONFLICT, "that key has been retired"));
    }
    if view.state.next_key != key {
        require_ordered_key(node, key)?;
    }
    let holds_key = |name: String| async move {
        let status = node.transport.peer(&name).get(Route::Status.path()).json::<Status>().await;
        let status = status.map_err(|error| Refusal::unavailable(format!("{name}: {error}")))?;
        let lacks = || {
            Refusal::new(
                StatusCode::CONFLICT,
                format!("{name} does not hold that key, or its HSM lacks it"),
            )
        };
        status.signing_keys.contains(&key).then_some(()).ok_or_else(lacks)
    };
    let members = node.log.members().borrow().clone();
    // One that has joined is not in the log until it has run.
    let roster = node.transport.roster();
    let listed = roster.with_role(Role::Ledger).map(|member| member.name.as_str());
    let names = BTreeSet::from_iter(members.polled().chain(listed).map(str::to_owned));
    try_join_all(names.into_iter().map(holds_key)).await?;
    leader.decide(Record::ChangeKey { key }).await?.map(|_| reply::empty()).ok_or_else(deposed)
}
