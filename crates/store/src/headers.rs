//! Signed headers, which are kept for ever, in groups of 2,048 from a multiple of that.
//!
//! ```text
//! a whole group = its signed headers ‖ CRC-32 of them
//! ```
//!
//! Until a group is whole its headers are in fronts. Those that have none, or are about to lose it,
//! are joined in a [document](Document::Headers).

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rootbook_protocol::{BatchNumber, DecodeError, Encoded, Reader, SignedHeader};

use crate::checksum::{self, ensure};
use crate::error::{HistoryError, require, unless_missing};
use crate::history::Kept;
use crate::names::{Document, Layer, Life, Name};
use crate::owner::Owner;
use crate::spans::{Level, Span};
use crate::store::{HistoryStore, Stored};

fn group_of(signed: &SignedHeader) -> BatchNumber {
    signed.header.batch.round_down(Name::HEADER_BATCHES)
}

fn has_header_of(headers: &[SignedHeader], batch: BatchNumber) -> bool {
    headers.iter().any(|signed| signed.header.batch == batch)
}

/// They may leave gaps.
fn are_in_order(headers: &[SignedHeader]) -> bool {
    headers.is_sorted_by(|one, next| {
        next.header.batch > one.header.batch + 1 || next.header.check_follows(&one.header).is_ok()
    })
}

fn decode(bytes: &[u8], first: BatchNumber) -> Result<Vec<SignedHeader>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let joined = reader.take(Name::HEADER_BATCHES as usize * SignedHeader::BYTES)?;
    checksum::check(bytes, &mut reader)?;
    let headers = SignedHeader::decode_joined(joined)?;
    let is_group = headers.iter().all(|it| group_of(it) == first) && are_in_order(&headers);
    ensure(is_group, "it holds other batches").map(|()| headers)
}

impl HistoryStore {
    /// Keeps any headers for ever. They must be in order, and may leave gaps.
    pub async fn put_headers(&self, headers: &[SignedHeader]) -> Result<(), HistoryError> {
        let are_ours = headers.iter().all(|signed| signed.header.ledger == self.ledger);
        require(are_ours && are_in_order(headers), || "a chain of headers".into())?;
        for group in headers.chunk_by(|one, next| group_of(one) == group_of(next)) {
            self.put_group(group).await?;
        }
        Ok(())
    }

    async fn put_group(&self, headers: &[SignedHeader]) -> Result<(), HistoryError> {
        let first = group_of(&headers[0]);
        let mut bytes: Vec<_> = headers.iter().flat_map(SignedHeader::encode).collect();
        if headers.len() < Name::HEADER_BATCHES as usize {
            return self.put_document(Document::Headers, first, bytes.into()).await;
        }
        checksum::close(&mut bytes, 0);
        let judge = |found: &[u8]| {
            let Ok(found) = decode(found, first) else { return Ok(false) };
            let other =
                found.into_iter().zip(headers).find(|(theirs, ours)| theirs.header != ours.header);
            other.map_or(Ok(false), |(theirs, _)| Err(HistoryError::OtherHeader(Box::new(theirs))))
        };
        let bytes = Bytes::from(bytes);
        self.put_unless(Name::Headers(first), bytes.clone(), judge).await?;
        self.put_trace(Name::Headers(first), bytes).await
    }

    /// The caller must decide whether to trust them.
    pub async fn whole_group(&self, first: BatchNumber) -> Result<Vec<SignedHeader>, HistoryError> {
        self.get(Name::Headers(first), 0, |stored| async move {
            decode(&stored.whole().await?, first).map_err(|error| stored.damaged(error))
        })
        .await
    }

    /// What can be made out of a damaged group. The caller must check each one's signature.
    pub async fn salvaged_group(
        &self,
        first: BatchNumber,
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let mut bytes = Vec::from(self.get(Name::Headers(first), 0, Stored::whole).await?);
        checksum::mend_one_bit(&mut bytes);
        Ok(bytes.chunks_exact(SignedHeader::BYTES).flat_map(SignedHeader::decode).collect())
    }

    /// Whether it would outlast the batch's front.
    pub(crate) async fn has_lasting_header(
        &self,
        batch: BatchNumber,
    ) -> Result<bool, HistoryError> {
        let first = batch.round_down(Name::HEADER_BATCHES);
        if self.has(Name::Headers(first)).await? {
            return Ok(true);
        }
        let loose = self.documents(Document::Headers, Some(first)).await?;
        let mut headers = loose.iter().flat_map(|it| SignedHeader::decode_joined(it)).flatten();
        Ok(headers.any(|signed| signed.header.batch == batch))
    }

    /// Those of a small span that have been written. It does without a harmed batch whose header is
    /// `known`.
    async fn headers_in_fronts(
        &self,
        span: Span,
        known: &[SignedHeader],
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let failure = match self.packed_fronts(span, span.first, span.last).await {
            Err(failure) if failure.calls_for_another_copy() => failure,
            fronts => return Ok(fronts?.iter().map(|front| front.published.signed).collect()),
        };
        let mut headers = Vec::new();
        if self.has(Name::Batch(span.first)).await? {
            let batches = span.first.through(span.last);
            let read = async |batch| match self.claimed_batch(batch, 0..0).await {
                Err(harm) if harm.is_of_one_object() && has_header_of(known, batch) => Ok(None),
                found => unless_missing(found),
            };
            for found in join_all(batches.map(read)).await {
                headers.extend(found?.map(|(front, _)| front.published.signed));
            }
        }
        if (headers.len() as u64) < span.count() {
            unless_missing::<()>(Err(failure))?;
        }
        Ok(headers)
    }
}

impl Kept {
    /// All that the store has of the group of `batch`, in order. The caller must decide whether to
    /// trust them.
    pub async fn claimed_headers(
        &self,
        batch: BatchNumber,
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        self.claimed_headers_beside(batch, &[]).await
    }

    /// The same, for a caller that has `own` headers and so needs no harmed object for those batches.
    pub async fn claimed_headers_beside(
        &self,
        batch: BatchNumber,
        own: &[SignedHeader],
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let first = batch.round_down(Name::HEADER_BATCHES);
        let failure = match self.store.whole_group(first).await {
            Err(failure) if failure.calls_for_another_copy() => failure,
            answer => return answer,
        };
        let mut headers = BTreeMap::new();
        for signed in self.scattered_headers(first, own).await? {
            if headers.entry(signed.header.batch).or_insert(signed).header != signed.header {
                return Err(HistoryError::OtherHeader(Box::new(signed)));
            }
        }
        if headers.len() < Name::HEADER_BATCHES as usize {
            unless_missing::<()>(Err(failure))?;
        }
        Ok(headers.into_values().collect())
    }

    /// Writes the group of `batch` as one object, if the store has all of it. Otherwise it gives what
    /// the store has.
    pub(crate) async fn join_headers(
        &self,
        owner: &dyn Owner,
        batch: BatchNumber,
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let headers = self.claimed_headers(batch).await?;
        if headers.len() < Name::HEADER_BATCHES as usize {
            return Ok(headers);
        }
        owner.accept_all(&headers).await?;
        self.store.put_headers(&headers).await.map(|()| Vec::new())
    }

    /// Puts the headers from the floor to `last` where they outlast their fronts, or fails.
    pub(crate) async fn save_headers_through(
        &self,
        owner: &dyn Owner,
        last: BatchNumber,
    ) -> Result<(), HistoryError> {
        for run in self.policy.runs() {
            let last = run.last.unwrap_or(last).min(last);
            let mut next = run.base;
            while next <= last {
                let first = next.round_down(Name::HEADER_BATCHES);
                let mut loose = match self.join_headers(owner, first).await {
                    // Damage among those below the floor must not keep it from rising.
                    Err(failure) if failure.calls_for_mending() => {
                        self.headers_of_runs(first, &[]).await?
                    }
                    found => found?,
                };
                loose.retain(|signed| (next..=last).contains(&signed.header.batch));
                let mut wanted = next.through(last.min(first + (Name::HEADER_BATCHES - 1)));
                let is_lost =
                    |batch: &_| loose.binary_search_by_key(batch, |it| it.header.batch).is_err();
                if let Some(span) =
                    wanted.find(is_lost).and_then(|it| run.span_of(Level::Small, it))
                {
                    let whole = unless_missing(self.store.whole_group(first).await)?;
                    whole.ok_or(HistoryError::Missing(Name::Fronts(span.first)))?;
                }
                owner.accept_all(&loose).await?;
                self.store.put_headers(&loose).await?;
                next = first + Name::HEADER_BATCHES;
            }
        }
        Ok(())
    }

    async fn scattered_headers(
        &self,
        first: BatchNumber,
        own: &[SignedHeader],
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let mut headers = Vec::new();
        for bytes in self.store.documents(Document::Headers, Some(first)).await? {
            let decoded = SignedHeader::decode_joined(&bytes);
            headers.extend(decoded.map_err(|it| HistoryError::damaged(Name::Headers(first), it))?);
        }
        headers.retain(|signed| group_of(signed) == first);
        headers.extend(self.headers_of_runs(first, &[&headers, own].concat()).await?);
        Ok(headers)
    }

    /// Those of a group that kept snapshots and fronts have, in order. It does without a harmed
    /// snapshot or batch whose header is `known`.
    async fn headers_of_runs(
        &self,
        first: BatchNumber,
        known: &[SignedHeader],
    ) -> Result<Vec<SignedHeader>, HistoryError> {
        let last = first + (Name::HEADER_BATCHES - 1);
        let mut headers = Vec::new();
        for run in self.policy.runs() {
            if (first..=last).contains(&run.base) {
                let manifest = self.store.manifest(Layer::Snapshot(Life::Lasting, run.base));
                let is_known = has_header_of(known, run.base);
                match manifest.await {
                    Err(failure) if failure.calls_for_another_copy() && is_known => {}
                    read => headers.extend(read?.top.map(|top| top.front.published.signed)),
                }
            }
            let deltas = first.max(run.base + 1)..=last.min(run.last.unwrap_or(last));
            let spans = run.spans(Level::Small, deltas).into_iter();
            let found =
                try_join_all(spans.map(|span| self.store.headers_in_fronts(span, known))).await?;
            headers.extend(found.into_iter().flatten().filter(|it| it.header.batch > run.base));
        }
        headers.retain(|signed| group_of(signed) == first);
        Ok(headers)
    }
}
