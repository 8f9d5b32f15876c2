//! What the feed server answers on each of its routes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, Evidence, Form, PublicKey, SliceRange};
use rootbook_rpc::{Caller, Refusal, Request, Response, Role, Route};
use rootbook_rpc::{parse, query, read_body, read_json, reply};
use tokio::time::timeout;

use super::batches::Reach;
use super::handle::Shared;
use super::stored_pieces::stored_piece;
use super::streams::Manner;
use super::{FeedServer, streams, unreadable};
use crate::calls::{CACHED_ONLY, Cosigner, MAX_COSIGNATURES, MAX_GAPS, TracedReport};
use crate::calls::{WANTS_COSIGNATURES, joined};
use crate::cosignature_store::Due;
use crate::delta_cache::Wanted;
use crate::frames::Extra;
use crate::{Chunks, MAX_HEADERS, Unaccepted};

const MAX_REPORT_BYTES: usize = 16 << 10;
/// An auditor's next cosignature waits for its last post, so a hung disk must not hold one long.
const STORING_TIMEOUT: Duration = Duration::from_secs(2);
/// For an old batch to be fetched. It is less than a reader waits for an answer.
const FETCH_PATIENCE: Duration = Duration::from_secs(8);
/// The longest silence on a stream with any extra. Linux halves the window of a connection that has
/// sent nothing for a round trip and 200 ms, and the next batch then takes a round trip more.
/// Readers of the plain feed may count heartbeats as seconds.
const KEEP_WARM: Duration = Duration::from_millis(150);

impl FeedServer {
    /// Answers any request, with 404 for a path that is not the feed's. So mount it last.
    pub async fn handle(&self, caller: Caller, request: Request) -> Result<Response, Refusal> {
        let uri = request.uri().clone();
        let Shared { source, cosignatures, inbox, accusations, pieces, settings, .. } = &*self.0;
        let heartbeat = Duration::from_millis(settings.heartbeat_ms);
        let form = |text| parse::<Form>(text, "the form");
        let from = || query(&uri, "from")?.ok_or_else(|| Refusal::bad_request("from is missing"));
        let reach =
            if request.headers().contains_key(CACHED_ONLY) { Reach::Cache } else { Reach::Store };
        let held = |batch, wanted| source.batch(batch, wanted, reach, FETCH_PATIENCE);

        match Route::find(request.method(), uri.path())? {
            (Route::Head, _) => Ok(reply::bytes(source.head()?.encode())),
            (Route::Newest, _) => Ok(reply::json(&source.newest().await?)),
            (Route::Batch, [batch, ..]) => {
                let held = held(parse(batch, "the batch")?, Wanted::Front).await?;
                Ok(reply::bytes(held.published.encode()))
            }
            (Route::BatchSlice, [batch, text, slice]) => {
                let (form, slice) = (form(text)?, parse(slice, "the slice")?);
                let range = SliceRange::new(slice, slice).map_err(Refusal::bad_request)?;
                let held = held(parse(batch, "the batch")?, Wanted::Range(range)).await?;
                Ok(reply::bytes(held.slice(form, slice.into()).await?))
            }
            (Route::Headers, _) => match query(&uri, "count")?.unwrap_or(1) {
                count @ 1..=MAX_HEADERS => {
                    let may_skip = query(&uri, "skip")?.unwrap_or(false);
                    Ok(reply::bytes(joined(&source.headers(from()?, count, may_skip).await?)))
                }
                _ => Err(Refusal::bad_request(format!("count must be from 1 to {MAX_HEADERS}"))),
            },
            (Route::Handovers, _) => Ok(reply::bytes(joined(&source.handovers().await?))),
            (Route::Assets, [count, ..]) => {
                let count = parse(count, "the count")?;
                let list = source.archive.assets().and_then(|newest| newest.prefix(count));
                let list =
                    list.ok_or_else(|| Refusal::not_found("there are fewer assets so far"))?;
                Ok(reply::bytes(list.encode()))
            }
            (Route::Stream, [text, ..]) => {
                let (form, range) = (form(text)?, query(&uri, "slices")?);
                let extra = Extra::named(query(&uri, "extra")?);
                let warm = heartbeat.min(KEEP_WARM);
                let heartbeat = if extra == Extra::None { heartbeat } else { warm };
                let manner = Manner {
                    reader: caller.role,
                    accusations: accusations.standing().clone(),
                    form,
                    extra,
                    reach,
                    heartbeat,
                    pace_bytes_per_s: settings.pace_bytes_per_s,
                    place: caller
                        .role
                        .is_auditor()
                        .then(|| self.0.turns.join(PublicKey(caller.key))),
                };
                let stream = streams::batches(source.clone(), from()?, range, manner);
                self.limited(&caller, stream).await
            }
            (Route::Heads, _) => {
                self.limited(&caller, async { Ok(streams::heads(&source.archive, heartbeat)) })
                    .await
            }
            (Route::Piece, [text, slice, ..]) => {
                let (form, slice) = (form(text)?, parse(slice, "the slice")?);
                if slice >= source.head()?.header().slicing.count() {
                    return Err(Refusal::bad_request("the ledger has no such slice"));
                }
                let near = query(&uri, "near")?;
                let may_skip =
                    query(&uri, "skip")?.unwrap_or(false) || self.0.settings.auditors_may_skip;
                let obstacles = &self.0.obstacles;
                let piece = async {
                    if let Some(near) = near
                        && let Some(stored) =
                            stored_piece(&source.archive, obstacles, form, slice, near, may_skip)
                                .await?
                    {
                        return Ok(stored);
                    }
                    pieces.piece(form, slice).await
                };
                self.limited(&caller, piece).await
            }
            (Route::Cosignatures, _) => {
                let stream =
                    streams::cosignatures(cosignatures.clone(), source.clone(), from()?, heartbeat);
                let wish = query(&uri, "all")?.unwrap_or(false).then(|| self.0.all_wanted.clone());
                self.limited(&caller, async { Ok(stream.inspect(move |_| _ = &wish).boxed()) })
                    .await
            }
            (Route::BatchCosignatures, [batch, ..]) => {
                let batch = parse(batch, "the batch")?;
                let mut kept = cosignatures.of_batch(batch).await?;
                if !is_feed_server(&caller) {
                    cosignatures.add_those_posted_elsewhere(batch, &mut kept).await;
                }
                Ok(reply::bytes(joined(&kept)))
            }
            (Route::PostCosignatures, _) => {
                let body = read_body(request, MAX_COSIGNATURES * Cosignature::BYTES).await?;
                let posted = Cosignature::decode_joined(&body).map_err(Refusal::bad_request)?;
                let added = cosignatures.add_from(Some(PublicKey(caller.key)), posted).await;
                let stored = timeout(STORING_TIMEOUT, cosignatures.stored()).await;
                stored.unwrap_or_else(|late| Err(late.into())).map_err(unreadable)?;
                match added {
                    Ok(()) => Ok(reply::empty()),
                    Err(full @ Unaccepted::Full) => Err(Refusal::unavailable(full)),
                    Err(unsound) => Err(Refusal::bad_request(unsound)),
                }
            }
            (Route::UnstoredCosignatures, _) => {
                let is_overdue = query(&uri, "overdue")?.unwrap_or(false);
                let due = if is_overdue { Due::LongAgo } else { Due::Now };
                let last = query(&uri, "to")?.unwrap_or(BatchNumber::MAX);
                Ok(reply::bytes(joined(&cosignatures.offer(last, due))))
            }
            (Route::Uncosigned, [text, key, ..]) => {
                let (form, auditor) = (form(text)?, parse(key, "the key")?);
                let slices = query(&uri, "slices")?;
                let slices = slices.ok_or_else(|| Refusal::bad_request("slices is missing"))?;
                let batches = from()?..=query(&uri, "to")?.unwrap_or(BatchNumber::MAX);
                let gaps = cosignatures.uncosigned(Cosigner { auditor, form, slices }, batches)?;
                let newest = gaps[gaps.len().saturating_sub(MAX_GAPS)..].iter();
                let ends = newest.flat_map(|gap| [*gap.start(), *gap.end()]);
                Ok(reply::bytes(Vec::from_iter(ends.flat_map(BatchNumber::to_be_bytes))))
            }
            (Route::Recent, _) => Ok(reply::json(&self.0.latencies.recent())),
            (Route::Reports, _) => Ok(reply::json(&inbox.reports())),
            (Route::PostReport, _) => {
                let TracedReport { report, notes } = read_json(request, MAX_REPORT_BYTES).await?;
                self.0.latencies.keep_notes(&caller.name, notes);
                inbox.keep_report(&caller.name, report);
                let mut answer = reply::empty();
                if Arc::strong_count(&self.0.all_wanted) > 1 {
                    answer.headers_mut().insert(WANTS_COSIGNATURES, 1.into());
                }
                Ok(answer)
            }
            (Route::PostEvidence, _) => {
                let _slot = self.take_slot(&caller, "evidence", 1)?;
                inbox.receive_evidence(&caller.name, request).await.map(|()| reply::empty())
            }
            (Route::EvidenceNames, _) => match query(&uri, "stored")?.unwrap_or(true) {
                true => Ok(reply::json(&inbox.all_evidence_names().await?)),
                false => Ok(reply::json(&inbox.evidence_names().await?)),
            },
            (Route::Evidence, [name, ..]) => Ok(reply::bytes(inbox.evidence(name).await?)),
            (Route::RelayEvidence, _) => {
                let own = match source.upstream() {
                    Ok(relaying) => inbox.evidence_from(relaying.transport().name()).await?,
                    Err(_) => None,
                };
                Ok(reply::bytes(accusations.next_for(&caller, own, inbox).await?))
            }
            (Route::Deltas, _) => Ok(reply::json(&source.archive.delta_ranges())),
            _ => Err(Refusal::no_route()),
        }
    }

    /// Waits until a relay's fetch of an old batch shows a contradiction.
    pub(crate) async fn contradicted(&self) -> Evidence {
        self.0.source.contradicted().await
    }

    /// Answers with a stream that counts against the caller's limit until it ends.
    async fn limited(
        &self,
        caller: &Caller,
        start: impl Future<Output = Result<Chunks, Refusal>>,
    ) -> Result<Response, Refusal> {
        // A relay asks on behalf of many, so only the port's limit on connections holds it.
        let limit =
            if is_feed_server(caller) { usize::MAX } else { self.0.settings.streams_per_follower };
        let slot = self.take_slot(caller, "streams", limit)?;
        let chunks = start.await?.take_until(self.0.streams_end.clone().cancelled_owned());
        Ok(reply::stream(chunks.inspect(move |_| _ = &slot)))
    }

    fn take_slot(&self, caller: &Caller, what: &str, limit: usize) -> Result<Arc<()>, Refusal> {
        let mut slots = self.0.slots.lock();
        let slot = slots.entry(format!("{what} of {}", caller.name)).or_default();
        if Arc::strong_count(slot) > limit {
            let message = format!("the limit on a member's {what} at once is {limit}");
            return Err(Refusal::unavailable(message));
        }
        Ok(slot.clone())
    }
}

fn is_feed_server(caller: &Caller) -> bool {
    matches!(caller.role, Role::Ledger | Role::Relay)
}
