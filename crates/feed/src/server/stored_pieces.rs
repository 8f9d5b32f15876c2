//! Pieces at any kept batch, worked out from the store. They serve a follower that starts while the
//! ledger is down, and one that must replay a batch which the ledger's own pieces have passed.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::ready;
use futures::{StreamExt, TryFutureExt, stream};
use rootbook_io::{Lane, Workers, drive};
use rootbook_protocol::{BatchNumber, Encoded, Form, Record, SliceHead};
use rootbook_rpc::Refusal;
use rootbook_store::{HistoryError, Kept, PastBatch, Prefix};

use super::obstacles::{Obstacles, is_obstacle};
use crate::{Chunks, DeltaCache};

/// A chunk takes about 20 MB while it is made.
const CHUNK_ENTRIES: u64 = 100_000;

/// At the kept batch nearest to `near`. Its reader checks it, like any piece.
///
/// Only a reader that `may_skip` is led past lasting damage, to a later batch or else to `None`. An
/// auditor would never cosign the batches between, even once the object is put back.
pub async fn stored_piece(
    archive: &DeltaCache,
    obstacles: &Arc<Obstacles>,
    form: Form,
    slice: usize,
    near: BatchNumber,
    may_skip: bool,
) -> Result<Option<Chunks>, Refusal> {
    let history = archive.history().ok_or_else(|| Refusal::gone("this node has no store"))?.clone();
    let workers = archive.workers().clone();
    let known = obstacles.clone();
    let opening = async move {
        let kept = history.current().await?;
        Opener { kept, obstacles: known, slice, may_skip }.nearest(near).await
    };
    let batch =
        drive(workers.clone(), Lane::History, opening).await.map_err(Refusal::unavailable)?;
    Ok(batch.map(|batch| chunks_of(workers, batch, form, slice, obstacles.clone())))
}

pub fn piece_of(workers: Arc<dyn Workers>, batch: PastBatch, form: Form, slice: usize) -> Chunks {
    chunks_of(workers, batch, form, slice, Arc::default())
}

fn chunks_of(
    workers: Arc<dyn Workers>,
    batch: PastBatch,
    form: Form,
    slice: usize,
    obstacles: Arc<Obstacles>,
) -> Chunks {
    let front = batch.front();
    let count = front.published.table[slice].subtree.count;
    let blinder = (form == Form::Open).then_some(front.slices[slice].blinder);
    let head = SliceHead { batch: front.header().batch, slice, count, blinder };

    let whole = Prefix::new(front.header().slicing.bits(), slice as u64);
    let depth = whole.depth() + count.div_ceil(CHUNK_ENTRIES).next_power_of_two().ilog2() as usize;
    let make = move |prefix| {
        let obstacles = obstacles.clone();
        let made = drive(workers.clone(), Lane::History, chunk(batch.clone(), prefix, form));
        made.map_err(move |failure| {
            obstacles.meet(&failure, Some((slice, prefix)));
            io::Error::other(failure)
        })
    };
    let chunks = stream::iter(whole.at(depth)).then(make);
    stream::once(ready(Ok(head.encode().into()))).chain(chunks).boxed()
}

struct Opener {
    kept: Kept,
    obstacles: Arc<Obstacles>,
    slice: usize,
    may_skip: bool,
}

impl Opener {
    async fn nearest(&self, near: BatchNumber) -> Result<Option<PastBatch>, HistoryError> {
        let mut failure = match self.first_kept_from(near).await {
            Err(failure) if is_obstacle(&failure) => failure,
            opened => return opened.map(Some),
        };
        let last = self.kept.last_batch().await?;
        if last < near {
            failure = match self.first_kept_from(last).await {
                Ok(batch) => return Ok(Some(batch)),
                Err(failure) => failure,
            };
        }
        let has_lasted = self.obstacles.meet(&failure, None);
        if !(has_lasted && self.may_skip) {
            return Err(failure);
        }
        tracing::warn!(%failure, "no piece can be made at batch {near}, so a later one is given");
        self.first_sound(near, last).await
    }

    /// The batches that need one object lie in a row, so a search finds where they end.
    async fn first_sound(
        &self,
        from: BatchNumber,
        last: BatchNumber,
    ) -> Result<Option<PastBatch>, HistoryError> {
        let (mut untried, mut sound) = (from..last + 1, None);
        while !untried.is_empty() {
            let middle = untried.start.midpoint(untried.end);
            match self.first_kept_from(middle).await {
                Err(failure) if is_obstacle(&failure) => untried.start = middle + 1,
                opened => (untried.end, sound) = (middle, Some(opened?)),
            }
        }
        Ok(sound)
    }

    /// It tries the chunks that have failed lately, since an answer that has begun can only be cut.
    async fn first_kept_from(&self, from: BatchNumber) -> Result<PastBatch, HistoryError> {
        let mut runs = self.kept.policy.runs().into_iter();
        let run = runs.find(|run| run.last.is_none_or(|last| from <= last));
        let run = run.expect("the newest run has no end");
        let published = self.kept.claimed_published(from.max(run.base)).await?;
        let batch = self.kept.store.past_batch(run, published.header()).await?;
        for prefix in self.obstacles.failed_chunks(self.slice) {
            batch.clone().claimed_cell(prefix).await?;
        }
        Ok(batch)
    }
}

async fn chunk(batch: PastBatch, prefix: Prefix, form: Form) -> Result<Bytes, HistoryError> {
    let cell = batch.claimed_cell(prefix).await?;
    let mut bytes = Vec::with_capacity(cell.records.len() * form.record_bytes());
    match form {
        Form::Open => cell.records.iter().for_each(|record| record.write(&mut bytes)),
        Form::Blind => cell.leaves.iter().for_each(|leaf| leaf.write(&mut bytes)),
    }
    Ok(bytes.into())
}
