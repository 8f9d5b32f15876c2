//! The feed's routes, and who may use each.

mod backfill;
mod desk;
mod pace;
mod shelf;
mod stopwatch;
mod streams;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use rootbook_io::Host;
use rootbook_protocol::{
    BatchNumber, Cosignature, Encoded, Evidence, Form, SignedHeader, SliceRange,
};
use rootbook_rpc::{Caller, Method, Refusal, Request, Response, Role};
use rootbook_rpc::{parse, query, read_body, read_json, reply, segments};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::archive::Wanted;
use crate::feed_server::{Cosigner, MAX_COSIGNATURES, MAX_GAPS, Report, joined};
use crate::frames::Extra;
use crate::{Archive, CosignatureStore, FeedClient, MAX_HEADERS, ServerSettings};
use desk::Desk;
use shelf::Shelf;
use stopwatch::Stopwatch;

/// The request header in which a caller shows the newest signed header that it has seen.
pub const SEEN: &str = "rootbook-seen";

const MAX_REPORT_BYTES: usize = 16 << 10;
/// An auditor's next cosignature waits for its last post, so a hung disk must not hold one long.
const STORING_TIMEOUT: Duration = Duration::from_secs(2);

/// Who may learn tags, assets and amounts. Everything else in the feed is for every member.
const OPEN_READERS: &[Role] =
    &[Role::Ledger, Role::Worker, Role::Relay, Role::Prover, Role::OpenAuditor, Role::Exchange];
const FEED_SERVERS: &[Role] = &[Role::Ledger, Role::Relay];
const EVIDENCE_READERS: &[Role] = &[Role::Exchange, Role::Ledger, Role::Relay];

/// Bytes in chunks of any size. An error means that the rest will not come.
pub type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// Where a feed server gets snapshot pieces.
pub trait Pieces: Send + Sync {
    /// The encoding of a slice's newest piece. It is pulled only as fast as the caller reads.
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>>;
}

/// What the caller shows in [`SEEN`], with its signature not yet checked.
pub fn seen_header(request: &Request) -> Option<SignedHeader> {
    request.headers().get(SEEN)?.to_str().ok()?.parse().ok()
}

/// Cheap to clone.
#[derive(Clone)]
pub struct FeedServer(Arc<Shared>);

struct Shared {
    shelf: Arc<Shelf>,
    cosignature_store: CosignatureStore,
    desk: Desk,
    stopwatch: Stopwatch,
    pieces: Arc<dyn Pieces>,
    settings: ServerSettings,
    /// Each of a follower's streams holds a clone of its entry.
    seats: Mutex<BTreeMap<String, Arc<()>>>,
    streams_end: CancellationToken,
    rounds: backfill::Rounds,
}

impl FeedServer {
    /// Serves what `archive` has, and no more.
    pub fn new(
        host: &Host,
        archive: Archive,
        cosignature_store: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        Self::over(host, Shelf::new(archive, None), cosignature_store, pieces, settings)
    }

    /// Fetches from `upstream` the older batches that `archive` lacks.
    pub(crate) fn relaying(
        host: &Host,
        archive: Archive,
        upstream: FeedClient,
        cosignature_store: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        Self::over(host, Shelf::new(archive, Some(upstream)), cosignature_store, pieces, settings)
    }

    fn over(
        host: &Host,
        shelf: Shelf,
        cosignature_store: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        let stopwatch = Stopwatch::start(host, shelf.archive.clone(), cosignature_store.clone());
        let (shelf, desk, seats) = (Arc::new(shelf), Desk::new(host), Mutex::default());
        let streams_end = CancellationToken::new();
        Self(Arc::new(Shared {
            shelf,
            cosignature_store,
            desk,
            stopwatch,
            pieces,
            settings,
            seats,
            streams_end,
            rounds: Default::default(),
        }))
    }

    /// Answers any request, with 404 for a path that is not the feed's. So mount it last.
    pub async fn handle(&self, caller: Caller, request: Request) -> Result<Response, Refusal> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let Shared { shelf, cosignature_store, desk, pieces, settings, .. } = &*self.0;
        let heartbeat = Duration::from_millis(settings.heartbeat_ms);
        let form = |text| {
            let form = parse(text, "the form")?;
            if form == Form::Open { caller.require(OPEN_READERS) } else { Ok(()) }.map(|()| form)
        };
        let from = || query(&uri, "from")?.ok_or_else(|| Refusal::bad_request("from is missing"));

        match (method, &segments(&uri)[..]) {
            (Method::GET, ["v1", "head"]) => Ok(reply::bytes(shelf.head()?.encode())),
            (Method::GET, ["v1", "newest"]) => Ok(reply::json(&shelf.newest().await?)),
            (Method::GET, ["v1", "batches", batch]) => {
                let held = shelf.batch(parse(batch, "the batch")?, Wanted::Front).await?;
                Ok(reply::bytes(held.published.encode()))
            }
            (Method::GET, ["v1", "batches", batch, text, slice]) => {
                let (form, slice) = (form(text)?, parse(slice, "the slice")?);
                let range = SliceRange::new(slice, slice).map_err(Refusal::bad_request)?;
                let held = shelf.batch(parse(batch, "the batch")?, Wanted::Range(range)).await?;
                Ok(reply::bytes(held.slice(form, slice.into()).await?))
            }
            (Method::GET, ["v1", "headers"]) => match query(&uri, "count")?.unwrap_or(1) {
                count @ 1..=MAX_HEADERS => {
                    Ok(reply::bytes(joined(&shelf.headers(from()?, count).await?)))
                }
                _ => Err(Refusal::bad_request(format!("count must be from 1 to {MAX_HEADERS}"))),
            },
            (Method::GET, ["v1", "handovers"]) => {
                Ok(reply::bytes(joined(&shelf.handovers().await?)))
            }
            (Method::GET, ["v1", "assets", count]) => {
                caller.require(OPEN_READERS)?;
                let count = parse(count, "the count")?;
                let list = shelf.archive.assets().and_then(|newest| newest.prefix(count));
                let list =
                    list.ok_or_else(|| Refusal::not_found("there are fewer assets so far"))?;
                Ok(reply::bytes(list.encode()))
            }
            (Method::GET, ["v1", "stream", text]) => {
                let (form, range) = (form(text)?, query(&uri, "slices")?);
                let pace = if caller.role.is_auditor() { settings.pace_bytes_per_s } else { 0 };
                let extra = Extra::named(query(&uri, "extra")?);
                let warm = heartbeat.min(Duration::from_millis(settings.keep_warm_ms.max(1)));
                let heartbeat = if extra == Extra::None { heartbeat } else { warm };
                let stream =
                    streams::batches(shelf.clone(), form, from()?, range, extra, heartbeat, pace);
                self.seated(&caller, stream).await
            }
            (Method::GET, ["v1", "heads"]) => {
                self.seated(&caller, async { Ok(streams::heads(&shelf.archive, heartbeat)) }).await
            }
            (Method::GET, ["v1", "pieces", text, slice]) => {
                let (form, slice) = (form(text)?, parse(slice, "the slice")?);
                if slice >= shelf.head()?.header().slicing.count() {
                    return Err(Refusal::bad_request("the ledger has no such slice"));
                }
                self.seated(&caller, async { pieces.piece(form, slice).await }).await
            }
            (Method::GET, ["v1", "cosignatures"]) => {
                let stream = streams::cosignatures(
                    cosignature_store.clone(),
                    shelf.clone(),
                    from()?,
                    heartbeat,
                );
                self.seated(&caller, async { Ok(stream) }).await
            }
            (Method::GET, ["v1", "cosignatures", batch]) => {
                let kept = cosignature_store.of_batch(parse(batch, "the batch")?).await;
                Ok(reply::bytes(joined(&kept.map_err(unreadable)?)))
            }
            (Method::POST, ["v1", "cosignatures"]) => {
                caller.require(Role::AUDITORS)?;
                let body = read_body(request, MAX_COSIGNATURES * Cosignature::BYTES).await?;
                let cosignatures =
                    Cosignature::decode_joined(&body).map_err(Refusal::bad_request)?;
                // An auditor takes a 400 as final, and the two files of its enrolment come one by
                // one.
                let has_own = cosignatures.iter().any(|one| one.auditor.0 == caller.key);
                if has_own && !cosignature_store.knows(&caller.key) {
                    return Err(Refusal::unavailable("trust.json does not list your key yet"));
                }
                let verdict = cosignature_store.add(cosignatures).await;
                let stored = timeout(STORING_TIMEOUT, cosignature_store.stored()).await;
                stored.unwrap_or_else(|late| Err(late.into())).map_err(unreadable)?;
                verdict.map(|()| reply::empty()).map_err(Refusal::bad_request)
            }
            (Method::GET, ["v1", "uncosigned", text, key]) => {
                let (form, auditor) = (parse(text, "the form")?, parse(key, "the key")?);
                let slices = query(&uri, "slices")?;
                let slices = slices.ok_or_else(|| Refusal::bad_request("slices is missing"))?;
                let batches = from()?..=query(&uri, "to")?.unwrap_or(BatchNumber::MAX);
                let gaps =
                    cosignature_store.uncosigned(Cosigner { auditor, form, slices }, batches);
                let newest = gaps[gaps.len().saturating_sub(MAX_GAPS)..].iter();
                let ends = newest.flat_map(|gap| [*gap.start(), *gap.end()]);
                Ok(reply::bytes(Vec::from_iter(ends.flat_map(u64::to_be_bytes))))
            }
            (Method::GET, ["v1", "recent"]) => {
                caller.require(&[Role::Exchange])?;
                Ok(reply::json(&self.0.stopwatch.recent()))
            }
            (Method::GET, ["v1", "reports"]) => Ok(reply::json(&desk.reports())),
            (Method::POST, ["v1", "reports"]) => {
                caller.require(Role::AUDITORS)?;
                let report: Report = read_json(request, MAX_REPORT_BYTES).await?;
                desk.file_report(&caller.name, report);
                Ok(reply::empty())
            }
            (Method::POST, ["v1", "evidence"]) => {
                caller.require(&[Role::OpenAuditor, Role::BlindAuditor, Role::Prover])?;
                let _seat = self.seat(&caller, "evidence", 1)?;
                desk.receive_evidence(&caller.name, request).await.map(|()| reply::empty())
            }
            // Evidence may hold open records, so it is not for other auditors.
            (Method::GET, ["v1", "evidence"]) => {
                caller.require(EVIDENCE_READERS)?;
                Ok(reply::json(&desk.evidence_names().await?))
            }
            (Method::GET, ["v1", "evidence", name]) => {
                caller.require(EVIDENCE_READERS)?;
                Ok(reply::bytes(desk.evidence(name).await?))
            }
            (Method::GET, ["v1", "inventory"]) => {
                caller.require(FEED_SERVERS)?;
                Ok(reply::json(&self.inventory().await?))
            }
            (Method::GET, ["v1", "deltas"]) => Ok(reply::json(&shelf.archive.stretches().await)),
            (Method::GET, ["v1", "deltas", batch]) => {
                caller.require(FEED_SERVERS)?;
                backfill::serve_delta(&shelf.archive, parse(batch, "the batch")?).await
            }
            (Method::GET, ["v1", "cosignature-groups", first]) => {
                caller.require(FEED_SERVERS)?;
                let group = cosignature_store
                    .group(parse(first, "the batch")?)
                    .await
                    .map_err(unreadable)?;
                Ok(reply::bytes(joined(&Vec::from_iter(group.into_values()))))
            }
            (Method::GET, ["v1", "backfill"]) => {
                caller.require(&[Role::Exchange])?;
                Ok(reply::json(&self.backfilled().await))
            }
            _ => Err(Refusal::no_route()),
        }
    }

    /// For a node that will publish no more, whose heartbeats would pass for an idle ledger's.
    pub fn end_streams(&self) {
        self.0.streams_end.cancel();
    }

    /// Durably keeps evidence that the node `name` found itself.
    pub async fn keep_evidence(&self, name: &str, evidence: &Evidence) -> Result<(), Refusal> {
        self.0.desk.file_evidence(name, evidence.encode().into()).await
    }

    /// Whether the member `name` has left any evidence here.
    pub(crate) async fn has_evidence_from(&self, name: &str) -> Result<bool, Refusal> {
        let names = self.0.desk.evidence_names().await?;
        Ok(names.iter().any(|kept| kept.split('.').next() == Some(name)))
    }

    /// Answers with a stream that counts against the caller's limit until it ends.
    async fn seated(
        &self,
        caller: &Caller,
        start: impl Future<Output = Result<Chunks, Refusal>>,
    ) -> Result<Response, Refusal> {
        // A relay asks on behalf of many, so only the port's limit on connections holds it.
        let is_feed_server = FEED_SERVERS.contains(&caller.role);
        let limit = if is_feed_server { usize::MAX } else { self.0.settings.streams_per_follower };
        let seat = self.seat(caller, "streams", limit)?;
        let chunks = start.await?.take_until(self.0.streams_end.clone().cancelled_owned());
        Ok(reply::stream(chunks.inspect(move |_| _ = &seat)))
    }

    fn seat(&self, caller: &Caller, what: &str, limit: usize) -> Result<Arc<()>, Refusal> {
        let mut seats = self.0.seats.lock();
        let seat = seats.entry(format!("{what} of {}", caller.name)).or_default();
        if Arc::strong_count(seat) > limit {
            let message = format!("the limit on a member's {what} at once is {limit}");
            return Err(Refusal::unavailable(message));
        }
        Ok(seat.clone())
    }
}

fn unreadable(error: io::Error) -> Refusal {
    Refusal::unavailable(format!("cannot use the disk: {error}"))
}
