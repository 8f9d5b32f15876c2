//! The pins that a ledger node keeps, so that any batch in its archive can be rebuilt from one. On a
//! split node, each worker keeps those of its own slices.
//!
//! Segments are rewritten within minutes, and proof servers, which also pin, may be late, away or new.
//! Only ledger nodes are there for every batch.

use std::io;

use futures::future::BoxFuture;
use rootbook_feed::{CosignatureStore, LiveTrust};
use rootbook_history::{Duty, Keeper, PinSettings, Pins, answer_for_workers};
use rootbook_io::{Host, Lane};
use rootbook_protocol::{SliceRange, Slicing};
use rootbook_replica::Reader;
use rootbook_rpc::{Caller, Refusal, Request, Response, Transport};

use crate::Settings;

pub type Answering = BoxFuture<'static, Result<Response, Refusal>>;

/// Call it before folding starts.
pub async fn keep_genesis(host: &Host, slicing: Slicing, range: SliceRange) {
    let data = host.disk.clone();
    let keep = move || rootbook_replica::keep_genesis(&*data, slicing, range);
    if let Err(error) = host.workers.run(Lane::Disk, keep).await {
        tracing::info!(%error, "any segments of batch 0 are held only while this process runs");
    }
}

/// Nothing changes unless the keeper is run.
pub async fn open(
    host: &Host,
    transport: &Transport,
    trust: &LiveTrust,
    (reader, cosignature_store): (Reader, Option<CosignatureStore>),
    settings: &Settings,
) -> io::Result<(Pins, Keeper)> {
    let pins = Pins::open(host, trust.clone()).await?;
    // Nothing can be rebuilt from a pin once the delta after it has left the archive.
    let of_use_ms = settings.feed.archive.keep_ms.saturating_sub(settings.pins.every_ms);
    let schedule = PinSettings { keep_ms: settings.pins.keep_ms.min(of_use_ms), ..settings.pins };
    let live = (reader, Duty::Bases(settings.replica.slices));
    let pinning = (schedule, settings.feed.client);
    let reserve = settings.feed.archive.leave_free_bytes.max(settings.consensus.reserve_bytes);
    let keeper =
        Keeper::new(host, transport.clone(), pins.clone(), live, cosignature_store, pinning);
    Ok((pins, keeper.with_reserve(reserve).with_bases_kept_for(settings.pins.keep_ms)))
}

/// Adds the routes of `pins`, or on a head those of its workers' pins. A node that has halted
/// serves them too, since nobody believes a pin without checking it against a header.
pub fn serve(
    pins: Option<Pins>,
    transport: Transport,
    workers: Vec<String>,
    others: impl Fn(Caller, Request) -> Answering,
) -> impl Fn(Caller, Request) -> Answering {
    move |caller, request| {
        if !Pins::serves(request.uri().path()) {
            return others(caller, request);
        }
        let (pins, transport, workers) = (pins.clone(), transport.clone(), workers.clone());
        Box::pin(async move {
            match pins {
                Some(pins) => pins.handle(caller, request).await,
                None => answer_for_workers(&transport, &workers, request).await,
            }
        })
    }
}
