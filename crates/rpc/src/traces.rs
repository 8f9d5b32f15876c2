//! A node's notes of its batches, and its clock, as other members get them.

use http::HeaderMap;
use rootbook_io::trace::{Micros, Page, Tracer};

use crate::{Refusal, Request, Response, query, reply};

/// On a members' port, `/healthz` gives the time by the clock of the node's notes.
const CLOCK_HEADER: &str = "rootbook-trace-clock";
pub const MOST_NOTES: usize = 128;

pub(crate) fn with_clock(tracer: &Tracer, mut response: Response) -> Response {
    response.headers_mut().insert(CLOCK_HEADER, tracer.now().into());
    response
}

pub(crate) fn clock_in(headers: &HeaderMap) -> Option<Micros> {
    headers.get(CLOCK_HEADER)?.to_str().ok()?.parse().ok()
}

pub(crate) fn answer(tracer: &Tracer, request: &Request) -> Result<Response, Refusal> {
    let uri = request.uri();
    let range = query(uri, "from")?.unwrap_or(0)..=query(uri, "to")?.unwrap_or(u64::MAX);
    let all_auditors = query(uri, "all_auditors")?.unwrap_or(false);
    let notes = tracer.notes(range, MOST_NOTES, all_auditors);
    Ok(reply::json(&Page { notes, newest_cosigned: tracer.newest_cosigned() }))
}
