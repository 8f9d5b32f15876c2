//! Whole batches for an open auditor who reads no store, and replays the deltas since one of them.
//! The commands of release 0.3.0 ask in this form, which therefore cannot change.
//!
//! ```text
//! GET /v1/pins        a list, in JSON
//! GET /v1/pins/N      published batch ‖ asset list ‖ u32 count ‖ cosignatures
//! GET /v1/pins/N/S    slice S, as an open piece
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_feed::{Chunks, piece_of};
use rootbook_protocol::{BatchId, BatchNumber, Encoded, Form, Root, SliceRange};
use rootbook_rpc::Refusal;
use rootbook_store::{Level, PastBatch, Policy};
use serde::Serialize;

use super::{Past, run_of};

/// At full load they reach back 48 days. An older batch is replayed from the start of its run.
const LISTED_SNAPSHOTS: u64 = 64;
const DESCRIBED_AT_ONCE: usize = 8;

#[derive(Serialize)]
pub struct Snapshots {
    pins: Vec<Listed>,
    orders: [(); 0],
}

#[derive(Serialize)]
struct Listed {
    batch: BatchNumber,
    id: BatchId,
    time_ms: u64,
    root: Root,
    cosigners: usize,
    is_cosigned: bool,
    /// The earliest time at which it may go.
    until_ms: u64,
    slices: [SliceRange; 1],
    /// On this server's disk.
    bytes: u64,
}

/// Each with the end of its hold, if it has one.
fn to_list(policy: &Policy) -> BTreeMap<BatchNumber, Option<u64>> {
    let length = Level::Large.batches();
    let last = policy.merged().round_down(length);
    let ends = (0..LISTED_SNAPSHOTS).map(|blocks| last.saturating_sub(blocks * length));
    let unheld = policy.runs().into_iter().map(|run| run.base).chain(ends);
    let unheld = unheld.filter(|&batch| policy.run_of(batch).is_some()).map(|batch| (batch, None));
    unheld.chain(policy.hold_dates().map(|(batch, end_ms)| (batch, Some(end_ms)))).collect()
}

impl Past {
    /// Only those that this server has accepted.
    pub async fn snapshots(self: &Arc<Self>) -> Result<Snapshots, Refusal> {
        let policy = self.in_turn(|past| async move { past.kept_now().await }).await?.policy;
        let newest = self.reader.window().map(|window| *window.end());
        let mut batches = to_list(&policy);
        batches.retain(|&batch, _| Some(batch) <= newest);
        let listed = stream::iter(batches)
            .map(|(batch, held_until_ms)| self.listed(batch, held_until_ms, policy.keep_ms()));
        Ok(Snapshots { pins: listed.buffered(DESCRIBED_AT_ONCE).try_collect().await?, orders: [] })
    }

    async fn listed(
        self: &Arc<Self>,
        batch: BatchNumber,
        held_until_ms: Option<u64>,
        keep_ms: u64,
    ) -> Result<Listed, Refusal> {
        let header = self.header(batch).await?.header;
        let cosignatures = self.cosignatures(header).await?.checked;
        let trust = self.trust.borrow().clone();
        Ok(Listed {
            batch,
            id: header.id,
            time_ms: header.time_ms,
            root: header.post_root,
            cosigners: trust.cosigners(&header, &cosignatures),
            is_cosigned: trust.count_cosigners(&header, &cosignatures).is_ok(),
            until_ms: held_until_ms.unwrap_or(header.time_ms.saturating_add(keep_ms)),
            slices: [header.slicing.all()],
            bytes: 0,
        })
    }

    pub async fn front(self: &Arc<Self>, batch: BatchNumber) -> Result<Vec<u8>, Refusal> {
        let whole = self.whole(batch).await?;
        let cosignatures = self.cosignatures(*whole.front().header()).await?.checked;
        let mut bytes = whole.front().published.encode();
        whole.assets().write(&mut bytes);
        bytes.extend((cosignatures.len() as u32).to_be_bytes());
        cosignatures.iter().for_each(|cosignature| cosignature.write(&mut bytes));
        Ok(bytes)
    }

    pub async fn slice(
        self: &Arc<Self>,
        batch: BatchNumber,
        slice: usize,
    ) -> Result<Chunks, Refusal> {
        let place = self.slices.enter_owned()?;
        let whole = self.whole(batch).await?;
        if slice >= whole.front().header().slicing.count() {
            return Err(Refusal::bad_request("the ledger has no such slice"));
        }
        let chunks = piece_of(self.workers.clone(), whole, Form::Open, slice);
        Ok(chunks
            .inspect(move |_| {
                let _until_the_end = &place;
            })
            .boxed())
    }

    async fn whole(self: &Arc<Self>, batch: BatchNumber) -> Result<PastBatch, Refusal> {
        if self.reader.window().is_none_or(|window| *window.end() < batch) {
            return Err(Refusal::not_found(format!("this server has not reached batch {batch}")));
        }
        self.in_turn(|past| async move {
            let kept = past.kept().await?;
            let header = past.header_in(&kept, batch).await?.header;
            match kept.store.past_batch(run_of(&kept, batch)?, &header).await {
                Ok(whole) => Ok(whole),
                Err(error) => Err(past.explain(batch, error).await),
            }
        })
        .await
    }
}
