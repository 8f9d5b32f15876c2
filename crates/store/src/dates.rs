//! The ids and times of scattered batches, from as few bytes of signed headers as is worth while.

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rootbook_protocol::{BatchId, BatchNumber, Encoded, Keyring, SignedHeader};

use crate::error::{HistoryError, require};
use crate::names::Name;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;

/// Hashing this many headers takes as long as checking one signature.
const MOST_BETWEEN: u64 = 128;
const STRETCHES_AT_ONCE: usize = 1024;

fn is_chain(
    headers: &[SignedHeader],
    first: BatchNumber,
    last: BatchNumber,
    keyring: &Keyring,
) -> bool {
    headers.iter().map(|signed| signed.header.batch).eq(first.through(last))
        && headers.is_sorted_by(|one, next| next.header.previous == one.header.hash())
        && headers.last().is_some_and(|signed| keyring.check(signed).is_ok())
}

impl HistoryStore {
    /// One for each of `batches`, which rise, and whose deltas `run` has.
    pub(crate) async fn dates(
        &self,
        run: Run,
        batches: &[BatchNumber],
        keyring: &Keyring,
    ) -> Result<Vec<(BatchId, u64)>, HistoryError> {
        let mut reads = Vec::new();
        let group = |batch: BatchNumber| batch.round_down(Name::HEADER_BATCHES);
        for near in batches.chunk_by(|&a, &b| b - a <= MOST_BETWEEN && group(a) == group(b)) {
            let read = async move {
                let headers = self.stretch(run, near[0], near[near.len() - 1], keyring).await?;
                let wanted = near.iter().map(|&batch| &headers[(batch - near[0]) as usize].header);
                Ok(Vec::from_iter(wanted.map(|header| (header.id, header.time_ms))))
            };
            reads.push(read.boxed());
        }
        stream::iter(reads).buffered(STRETCHES_AT_ONCE).try_concat().boxed().await
    }

    /// Headers of one group.
    async fn stretch(
        &self,
        run: Run,
        first: BatchNumber,
        last: BatchNumber,
        keyring: &Keyring,
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let group = first.round_down(Name::HEADER_BATCHES);
        let offset = |batch: BatchNumber| (batch - group) * SignedHeader::BYTES as u64;
        let from_group = self.get(Name::Headers(group), 0, |stored| async move {
            let bytes = stored.range(offset(first)..offset(last + 1)).await?;
            let headers = SignedHeader::decode_joined(&bytes).ok();
            let headers = headers.filter(|headers| is_chain(headers, first, last, keyring));
            headers.ok_or_else(|| stored.damaged("it has headers that no trusted key signed"))
        });
        let failure = match from_group.await {
            Err(failure) if failure.calls_for_another_copy() => failure,
            answer => return answer,
        };
        let from_fronts = |span: Span| async move {
            let fronts = self.claimed_fronts(span, span.first.max(first), span.last.min(last));
            Ok(Vec::from_iter(fronts.await?.iter().map(|front| front.published.signed)))
        };
        let spans = run.spans(Level::Small, first..=last).into_iter();
        let headers = try_join_all(spans.map(from_fronts)).await;
        let headers = headers.map_err(|next| failure.then(next))?.concat();
        require(is_chain(&headers, first, last, keyring), || format!("the front of batch {last}"))?;
        Ok(headers)
    }
}
