//! `PUT /v1/batches/ID`: a file of CSV or JSON Lines from a stock client, such as curl, in one call.
//!
//! The leader does what `rootbook submit` would: it parses the file as it arrives, and logs the same
//! chunks. Only the body's true end makes a close, so a call that breaks off saves nothing.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use rootbook_books::{ArrivingFile, Cause, Columns, DecimalMark, Ending, Error, RowLines};
use rootbook_feed::seen_header;
use rootbook_io::{Lane, Workers};
use rootbook_protocol::BatchId;
use rootbook_rpc::header::{CONTENT_RANGE, CONTENT_TYPE, EXPECT, USER_AGENT};
use rootbook_rpc::{self as rpc, BodyReader, Refusal, Response, StatusCode, reply};
use rootbook_submit::api::{AFTER_ROWS_HEADER, Answer, Explained, LEAST_FENCE_MARGIN, TIME_HEADER};
use rootbook_submit::frames::Close;
use rootbook_submit::request::After;
use rootbook_submit::{ChunkBuilder, ChunkTable, Flows, Kind, Reason, RowsChunk};
use serde::Serialize;
use tokio::time::sleep;

use crate::leader::passing::{Passing, undecided};
use crate::leader::requests::{header, stated_flows, whole_milliseconds};
use crate::leader::term::deposed;
use crate::leader::upload::Admission;
use crate::node::Node;
use crate::rules::command::{Ticket, highest_id_after};
use crate::rules::record::Record;
use crate::rules::result::CommandResult;

/// Columns and titles that are not ours make a file longer than its rows need.
const MOST_BYTES_A_ROW: usize = 1 << 10;
const MOST_OTHER_BYTES: usize = 1 << 20;
const FORM_TYPE: &[u8] = b"application/x-www-form-urlencoded";

/// What a call says besides its rows.
struct Asked {
    id: BatchId,
    after: Option<BatchId>,
    shows_header: bool,
    ticket: Option<u64>,
    rows: Option<u64>,
    closed_ms: Option<u64>,
    flows: Flows,
    decimal_mark: Option<DecimalMark>,
    columns: Columns,
    ending: Ending,
    has_length: bool,
}

fn columns_in(pair: &str) -> Result<Columns, Refusal> {
    let (_, text) = form_urlencoded::parse(pair.as_bytes()).next().unwrap_or_default();
    text.parse().map_err(|why| Refusal::bad_request(format!("columns: {why}")))
}

impl Asked {
    /// A misspelt parameter is refused, since leaving one out lifts a check.
    fn of(call: &rpc::Request, id: &str) -> Result<Self, Refusal> {
        let (mut after, mut ticket, mut rows, mut decimal_mark) = (None, None, None, None);
        let mut columns = None;
        for pair in call.uri().query().unwrap_or("").split_terminator('&') {
            let is_repeated = match pair.split_once('=') {
                Some(("after", "any")) => after.replace(None).is_some(),
                Some(("after", id)) => after.replace(Some(rpc::parse(id, "after")?)).is_some(),
                Some(("ticket", it)) => ticket.replace(rpc::parse(it, "ticket")?).is_some(),
                Some(("rows", count)) => rows.replace(rpc::parse(count, "rows")?).is_some(),
                Some(("decimal-mark", "point")) => {
                    decimal_mark.replace(DecimalMark::Point).is_some()
                }
                Some(("decimal-mark", "comma")) => {
                    decimal_mark.replace(DecimalMark::Comma).is_some()
                }
                Some(("columns", _)) => columns.replace(columns_in(pair)?).is_some(),
                _ => true,
            };
            if is_repeated {
                return Err(Refusal::bad_request(
                    "the parameters are after, ticket, rows, columns and decimal-mark (point or comma), \
                     each at most once",
                ));
            }
        }
        if call.headers().contains_key(CONTENT_RANGE) {
            let whole =
                "a batch cannot be sent in parts: send the whole file, with no Content-Range";
            return Err(Refusal::bad_request(whole));
        }
        if call.headers().contains_key(AFTER_ROWS_HEADER) {
            return Err(Refusal::bad_request(format!(
                "a file takes no {AFTER_ROWS_HEADER}: send it once the batch before it is saved"
            )));
        }
        let no_after = "give ?after= with the last saved id, or after=any to follow any";
        let has_length = rpc::declared_bytes(call).is_some();
        let is_file = has_length && !may_be_from_pipe(call);
        Ok(Self {
            id: rpc::parse(id, "the batch's id")?,
            after: after.ok_or_else(|| Refusal::bad_request(no_after))?,
            shows_header: seen_header(call).is_some(),
            ticket,
            rows,
            closed_ms: header(call, TIME_HEADER, whole_milliseconds)?,
            flows: stated_flows(call)?,
            decimal_mark,
            columns: columns.unwrap_or_default(),
            ending: if is_file { Ending::Closed } else { Ending::Piped },
            has_length,
        })
    }

    /// A machine that is put back with its folder, and perhaps its memory, cannot tell that it has since
    /// saved ids after `last_id`. Only the caller can.
    fn require_account_of_skipped_ids(&self, last_id: BatchId) -> Result<(), Refusal> {
        let skips = self.id.0.saturating_sub(last_id.0) > 1 && self.id <= highest_id_after(last_id);
        if !skips || self.after.is_some() || self.shows_header {
            return Ok(());
        }
        Err(Refusal::bad_request(format!(
            "the last saved id is {last_id}, and with the anchor in a folder, after=any may skip none: \
             give ?after= with the last id that you were told is saved"
        )))
    }
}

/// curl gives a length and no type for `-T FILE`. It gives both for whatever `--data` or `--json`
/// has read, which may be a pipe whose writer died, or have lost its line breaks.
fn may_be_from_pipe(call: &rpc::Request) -> bool {
    let has = |name, start: &[u8]| {
        let mut values = call.headers().get_all(name).iter();
        values.any(|value| value.as_bytes().to_ascii_lowercase().starts_with(start))
    };
    has(CONTENT_TYPE, FORM_TYPE)
        || has(USER_AGENT, b"curl/") && call.headers().contains_key(CONTENT_TYPE)
}

/// `admitted` says whether this node takes the exchange's calls. If not, `passing` is the way to one
/// that does.
pub async fn put(
    node: &Arc<Node>,
    call: rpc::Request,
    id: &str,
    admitted: Result<(), Refusal>,
    passing: Option<Passing>,
) -> Result<Response, Refusal> {
    let begun = Asked::of(&call, id)
        .and_then(|asked| admitted.and_then(|()| Ok((asked, Admission::take(node)?))));
    let expects_continue = call.headers().contains_key(EXPECT);
    let Some(max_rows) = node.view().map(|view| view.state.max_rows) else {
        return Err(begun.err().unwrap_or_else(deposed));
    };
    let limit = MOST_OTHER_BYTES + MOST_BYTES_A_ROW * max_rows as usize;
    let mut body = BodyReader::new(call, limit)?;
    // Many clients read no answer until they have sent everything, unless they wait to be asked for it.
    let (asked, admission) = match begun {
        Ok(begun) => begun,
        Err(refusal) => {
            if let Some(passing) =
                passing.filter(|_| refusal.status == StatusCode::SERVICE_UNAVAILABLE)
            {
                let answered = passing.send(node, &mut body).await;
                body.discard().await;
                return answered;
            }
            if !expects_continue {
                body.discard().await;
            }
            return Err(refusal);
        }
    };
    let submitted = submit(node, asked, admission, &mut body).await;
    body.discard().await;
    let (answer, breaches, lines) = submitted?;
    respond(node, answer, &breaches, &lines)
}

async fn submit(
    node: &Arc<Node>,
    asked: Asked,
    admission: Admission,
    body: &mut BodyReader,
) -> Result<(Answer, Vec<Reason>, RowLines), Refusal> {
    let (_, view) = node.require_leader()?;
    let own_ticket = asked.ticket.unwrap_or(view.state.ticket.0);
    // Nobody knows when a call with no ticket began: it may have stalled in the network since before
    // its id was called rejected. So every fence on the id must stop it.
    let fences = &view.state.fences;
    let is_stopped =
        asked.ticket.is_none() && (fences.may_cover(asked.id) || fences.are_some_lost());
    let ticket = Ticket(own_ticket);
    let is_fenced = fences.stops(asked.id, ticket) && !fences.stops_by_mistake(asked.id, ticket);
    if !is_stopped && !is_fenced && !node.anchor.is_outside() {
        asked.require_account_of_skipped_ids(view.state.last_id)?;
    }
    let after = asked.after.map(|id| match id == view.state.last_id {
        true => After::saved(id),
        false => After { id, ticket: own_ticket },
    });
    let file = ArrivingFile::new(asked.ending, asked.decimal_mark, view.state.max_rows)
        .with_columns(asked.columns.clone());
    let mut parser = Parser::new(node, file);
    drop(view);

    // The kind of rows, which opens the batch, is in the file's first part.
    while parser.wants_bytes() {
        parser.give(body.next().await?);
    }
    let (mut parser, kind, mut chunks) = parser.parse().await?;
    // curl cannot rewind a pipe, so its retry sends only what is left.
    if parser.file.is_headless() && !asked.has_length && asked.rows.is_none() {
        return Err(Refusal::bad_request(
            "JSON Lines with no Content-Length may have lost its start: give ?rows= with the count",
        ));
    }
    let term = admission.term();
    let mut upload = admission.open(asked.id, kind, term, None)?;
    upload.flows = asked.flows.clone();
    loop {
        chunks.into_iter().try_for_each(|chunk| upload.push(chunk))?;
        if parser.has_ended {
            break;
        }
        while parser.wants_bytes() {
            parser.give(upload.read(body).await?);
        }
        (parser, _, chunks) = parser.parse().await?;
    }

    let (found, digest) = (parser.table.rows(), parser.table.digest(kind));
    if let Some(stated) = asked.rows.filter(|&stated| stated != u64::from(found)) {
        return Err(Refusal::bad_request(Cause::WrongCount { stated, found }));
    }
    let close = Close {
        ticket: if is_stopped { 0 } else { own_ticket },
        rows: found,
        digest,
        closed_ms: asked.closed_ms,
        after,
        after_rows: None,
    };
    let Explained { answer, breaches, .. } = upload.close(close).await?.answer.await;
    let answer = match answer {
        Answer::Rejected { reason } if is_by_fence(reason, is_stopped) => {
            fence(node, asked.id, asked.ticket).await
        }
        answer => answer,
    };
    Ok((answer, breaches, parser.file.into_lines()))
}

/// The log may take a stopped call for a retry of one whose true ticket was 0, and repeat that
/// one's reason. Only what is checked before the fences is about this call.
fn is_by_fence(reason: Reason, is_stopped: bool) -> bool {
    match reason {
        Reason::Fenced => true,
        Reason::SavedWithOtherRows { .. } | Reason::IdTooLow { .. } | Reason::IdTooHigh { .. } => {
            false
        }
        _ => is_stopped,
    }
}

/// A call that a fence stops raises none of its own. Its writer will take the id for rejected, so
/// every call with a later ticket must be ended first.
async fn fence(node: &Node, id: BatchId, ticket: Option<u64>) -> Answer {
    let Ok((leader, _)) = node.require_leader() else { return Answer::Retry };
    if !leader.right_of_way.lets_fence(id, ticket) {
        return Answer::Retry;
    }
    match leader.decide(Record::Fence { id }).await {
        Ok(Some(CommandResult::Fence { .. })) => {
            // Whoever calls `outcome` waits like this, but a stock client does not.
            sleep(LEAST_FENCE_MARGIN).await;
            Answer::Rejected { reason: Reason::Fenced }
        }
        Ok(Some(CommandResult::Stopped { reason })) => Answer::Rejected { reason },
        _ => Answer::Retry,
    }
}

/// Turns a body's bytes into chunks, a part at a time, off the threads that serve sockets.
struct Parser {
    workers: Arc<dyn Workers>,
    file: ArrivingFile,
    unread: Bytes,
    has_ended: bool,
    next_chunk: Option<ChunkBuilder>,
    table: ChunkTable,
}

impl Parser {
    fn new(node: &Node, file: ArrivingFile) -> Self {
        let (workers, table) = (node.host.workers.clone(), ChunkTable::default());
        Self { workers, file, unread: Bytes::new(), has_ended: false, next_chunk: None, table }
    }

    /// Whether the next part is still short, with all that has come.
    fn wants_bytes(&mut self) -> bool {
        self.unread.advance(self.file.fill(&self.unread));
        !self.file.is_full() && !self.has_ended
    }

    /// `None` is the body's end.
    fn give(&mut self, bytes: Option<Bytes>) {
        (self.has_ended, self.unread) = (bytes.is_none(), bytes.unwrap_or_default());
    }

    async fn parse(mut self) -> Result<(Self, Kind, Vec<RowsChunk>), Refusal> {
        let workers = self.workers.clone();
        let parse = move || {
            let mut full = Vec::new();
            let kind = self.file.read(|kind, row| {
                let chunk = self.next_chunk.get_or_insert_with(|| ChunkBuilder::new(kind));
                chunk.push(row).expect("the reader has checked it");
                full.extend(chunk.is_full().then(|| chunk.take()));
            })?;
            full.extend(
                self.next_chunk
                    .as_mut()
                    .filter(|last| self.has_ended && last.count() > 0)
                    .map(ChunkBuilder::take),
            );
            let chunks = self.workers.map(full, |chunk| chunk.pack());
            chunks.iter().for_each(|chunk| self.table.push(chunk));
            Ok((self, kind, chunks))
        };
        workers.run(Lane::Compute, parse).await.map_err(|fault: Error| match fault {
            Error::Line { cause: Cause::TooManyRows { .. }, .. } => {
                Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, fault)
            }
            _ => Refusal::bad_request(fault),
        })
    }
}

#[derive(Serialize)]
struct Rejected {
    #[serde(flatten)]
    answer: Answer,
    message: String,
    /// With which a new call for the id passes this rejection's fence.
    ticket: u64,
}

/// The status tells the outcome, since that is all that a script may look at.
fn respond(
    node: &Node,
    answer: Answer,
    breaches: &[Reason],
    lines: &RowLines,
) -> Result<Response, Refusal> {
    Ok(match answer {
        Answer::Saved { .. } => reply::json(&answer),
        Answer::Rejected { reason } => {
            let (ticket, are_some_lost) = node.view().map_or((0, false), |view| {
                (view.state.ticket.0, view.state.fences.are_some_lost())
            });
            let message = match reason {
                Reason::Fenced if are_some_lost => format!(
                    "this id may have been rejected, before a restore or since; to submit it anew, \
                     add ticket={ticket}, and keep that in the calls for later ids"
                ),
                Reason::Fenced => format!(
                    "this id was rejected before, or `outcome` was asked about it; \
                     to submit it anew, add ticket={ticket}"
                ),
                _ => lines.explain(&reason) + &reason.other_breaches(breaches),
            };
            let rejected = reply::json(&Rejected { answer, message, ticket });
            reply::with_status(StatusCode::UNPROCESSABLE_ENTITY, rejected)
        }
        Answer::Retry => return Err(undecided()),
    })
}
