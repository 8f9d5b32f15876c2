//! The pins that a ledger node keeps when proof servers do not, so that any batch in its archive can
//! be rebuilt.
//!
//! Its segments move on within minutes, and proof servers may be late, away or new. Only ledger
//! nodes are there for every batch.

use std::io;

use futures::future::BoxFuture;
use rootbook_feed::{Archive, Board, LiveTrust};
use rootbook_history::{Duty, Keeper, PinSettings, Pins};
use rootbook_host::{Host, Lane};
use rootbook_replica::{Reader, keep_genesis};
use rootbook_wire::{Caller, Refusal, Request, Response, Transport};

use crate::Settings;

type Answering = BoxFuture<'static, Result<Response, Refusal>>;

/// Nothing changes unless the keeper is run.
pub async fn open(
    host: &Host,
    transport: &Transport,
    trust: &LiveTrust,
    (reader, board): (Reader, Board),
    archive: &Archive,
    settings: &Settings,
) -> io::Result<(Pins, Keeper)> {
    if let Some(head) = archive.head().filter(|_| settings.workers.is_empty()) {
        let (data, slicing) = (host.disk.clone(), head.header().slicing);
        if let Err(error) =
            host.workers.run(Lane::Disk, move || keep_genesis(&*data, slicing)).await
        {
            tracing::info!(%error, "any segments of batch 0 are held only while this process runs");
        }
    }
    let pins = Pins::open(host, trust.clone()).await?;
    // A pin outlives its period by this, and is no base once the delta after it has gone.
    let of_use_ms = settings.feed.archive.keep_ms.saturating_sub(settings.pins.every_ms);
    let schedule = PinSettings { keep_ms: settings.pins.keep_ms.min(of_use_ms), ..settings.pins };
    let (live, pinning) = ((reader, Duty::Bases), (schedule, settings.feed.client));
    let reserve = settings.feed.archive.leave_free_bytes.max(settings.consensus.reserve_bytes);
    let keeper = Keeper::new(host, transport.clone(), pins.clone(), live, board, pinning);
    Ok((pins, keeper.with_reserve(reserve)))
}

/// Adds the routes of pins. A node that has halted serves them too, since nobody believes a pin
/// without checking it against a header.
pub fn serve(
    pins: Pins,
    others: impl Fn(Caller, Request) -> Answering,
) -> impl Fn(Caller, Request) -> Answering {
    move |caller, request| {
        if !Pins::serves(request.uri().path()) {
            return others(caller, request);
        }
        let pins = pins.clone();
        Box::pin(async move { pins.handle(caller, request).await })
    }
}
