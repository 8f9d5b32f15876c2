//! Giving a feed server the older cosignatures that it lacks.
//!
//! The auditor keeps none. The feed server says which kept batches lack one, the hash chain from an
//! accepted header shows that its headers for them are the ones that were replayed, and signing a
//! header again gives the very same bytes.

use std::ops::RangeInclusive;

use rootbook_feed::calls::{Cosigner, MAX_COSIGNATURES, post_cosignatures, uncosigned};
use rootbook_io::{Lane, Retry, reached};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, HeaderHash, SignedHeader};
use rootbook_replica::{Accepted, ended_stretches};
use rootbook_rpc::{CallError, Peer, Route, StatusCode};
use tokio::time::sleep;

use crate::auditor::outbox::Outbox;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("the feed server's header of batch {0} is not the one that was replayed")]
    OtherHeader(BatchNumber),
}

impl Outbox {
    /// Posts all that `feed_server` says it lacks, newest first.
    pub async fn fill_gaps(&self, feed_server: &Peer) -> Result<(), Failure> {
        let earlier = self.earlier.borrow().clone();
        for last in earlier.into_iter().chain(self.stretches().await).rev() {
            self.fill_stretch(feed_server, last).await?;
        }
        Ok(())
    }

    /// The last batch of each stretch that was replayed without a break, oldest first.
    pub async fn stretches(&self) -> Vec<Accepted> {
        let newest = self.recent.borrow().back().map(|(accepted, _)| *accepted);
        let Some(newest) = newest else { return Vec::new() };
        let disk = self.host.disk.clone();
        let mut all = self.host.workers.run(Lane::Disk, move || ended_stretches(&*disk)).await;
        all.push(newest);
        all
    }

    /// For the batches from `last.since` to `last`, which were replayed without a break.
    async fn fill_stretch(&self, feed_server: &Peer, last: Accepted) -> Result<(), Failure> {
        let Accepted { form, slices, since, .. } = last;
        let cosigner = Cosigner { auditor: self.key.public(), form, slices };
        let first_batch = since.max(self.first_batch());
        if last.batch() < first_batch {
            return Ok(());
        }
        let gaps = uncosigned(feed_server, cosigner, first_batch..=last.batch()).await?;
        let Some(oldest) = gaps.first().map(|gap| first_batch.max(*gap.start())) else {
            return Ok(());
        };
        reached!("auditor: a feed server lacks cosignatures");

        let (mut run, mut first) = (vec![last.signed], last.batch());
        loop {
            let previous = run[0].header.previous;
            run.retain(|signed| gaps.iter().any(|gap| gap.contains(&signed.header.batch)));
            run.retain(|signed| signed.header.batch >= first_batch);
            let key = self.key.clone();
            let sign = move |signed: SignedHeader| {
                Cosignature::new(&signed.header, form, slices, since, &key)
            };
            let sign_all = move || Vec::from_iter(run.into_iter().map(sign));
            let signed = self.host.workers.run(Lane::Background, sign_all).await;
            self.post_when_there_is_room(feed_server, &signed).await?;
            if first <= oldest {
                return Ok(());
            }
            let from = oldest.max(first.saturating_sub(MAX_COSIGNATURES as u64));
            (run, first) = (headers_up_to(previous, feed_server, from..=first - 1).await?, from);
        }
    }

    /// A long backlog outruns the store. To give up would mean walking the chain again from its end.
    async fn post_when_there_is_room(
        &self,
        feed_server: &Peer,
        signed: &[Cosignature],
    ) -> Result<(), CallError> {
        let mut retry =
            Retry::doubling(self.retry_pause(), self.repost_period().max(self.retry_pause()));
        loop {
            match post_cosignatures(feed_server, signed).await {
                Err(error) if error.status() == Some(StatusCode::SERVICE_UNAVAILABLE) => {
                    sleep(retry.next_pause()).await;
                }
                posted => return posted,
            }
        }
    }
}

/// The header of `batch` that `later` descends from.
pub async fn ancestor(
    mut later: SignedHeader,
    feed_server: &Peer,
    batch: BatchNumber,
) -> Result<SignedHeader, Failure> {
    while batch < later.header.batch {
        let last = later.header.batch - 1;
        let from = batch.max(later.header.batch.saturating_sub(MAX_COSIGNATURES as u64));
        later = headers_up_to(later.header.previous, feed_server, from..=last).await?[0];
    }
    Ok(later)
}

/// The headers of `batches`, if they lead to one whose hash is `hash`.
async fn headers_up_to(
    mut hash: HeaderHash,
    feed_server: &Peer,
    batches: RangeInclusive<BatchNumber>,
) -> Result<Vec<SignedHeader>, Failure> {
    let (mut run, (mut from, last)) = (Vec::new(), batches.into_inner());
    while from <= last {
        let count = (last - from + 1) as usize;
        let call = feed_server.get(&format!("{}?from={from}&count={count}", Route::Headers.path()));
        let more = SignedHeader::decode_joined(&call.bytes(count * SignedHeader::BYTES).await?);
        let more = more.ok().filter(|more| !more.is_empty()).ok_or(Failure::OtherHeader(from))?;
        from += more.len() as u64;
        run.extend(more);
    }
    for (signed, batch) in run.iter().rev().zip(BatchNumber::GENESIS.through(last).rev()) {
        if signed.header.hash() != hash {
            return Err(Failure::OtherHeader(batch));
        }
        hash = signed.header.previous;
    }
    Ok(run)
}
