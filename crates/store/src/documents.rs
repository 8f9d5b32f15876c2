//! Objects that are named by their bytes. Rosters and trust files are kept just as they were read.

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_protocol::{BatchNumber, Digest};

use crate::error::HistoryError;
use crate::names::{Document, Name, Traced};
use crate::store::HistoryStore;

fn name(kind: Document, batch: BatchNumber, digest: Digest) -> Name {
    let batches = if kind == Document::Cosignatures { Name::COSIGNED_BATCHES } else { 1 };
    Name::Document(kind, batch.round_down(batches), digest)
}

impl HistoryStore {
    pub async fn put_document(
        &self,
        kind: Document,
        batch: BatchNumber,
        bytes: Bytes,
    ) -> Result<(), HistoryError> {
        self.put_traced(name(kind, batch, Digest::of(&bytes)), bytes).await
    }

    pub(crate) async fn put_traced(&self, name: Name, bytes: Bytes) -> Result<(), HistoryError> {
        self.put(name, bytes.clone()).await?;
        self.put_trace(name, bytes).await
    }

    /// Keeps a roster or trust file that was in force at `batch`. It adds nothing if the store
    /// already shows that file in force then or later, so every node may call it at every start.
    pub async fn put_edition(
        &self,
        kind: Document,
        batch: BatchNumber,
        bytes: Bytes,
    ) -> Result<(), HistoryError> {
        let names = self.document_names(kind, None).await?;
        let filed = || names.iter().filter_map(|name| name.batch());
        let in_force = filed().rfind(|&at| at <= batch);
        let digest = Digest::of(&bytes);
        let same =
            filed().find(|&at| Some(at) >= in_force && names.contains(&name(kind, at, digest)));
        // Under its old name, this only mends damage.
        self.put_document(kind, same.unwrap_or(batch), bytes).await
    }

    /// Those filed with `batch`, or with `None` all of the kind, oldest first. A listing may lag, so
    /// a new one may be left out. One that is lost is named, if it has left a trace.
    pub async fn document_names(
        &self,
        kind: Document,
        batch: Option<BatchNumber>,
    ) -> Result<Vec<Name>, HistoryError> {
        let sample = name(kind, batch.unwrap_or_default(), Digest::ZERO);
        let list = |sample: Name| async move {
            let whole = sample.to_string();
            let folder = match batch {
                Some(_) => whole.trim_end_matches(|letter| letter != '/'),
                None => sample.folder(),
            };
            self.objects.list(folder, None, usize::MAX).await
        };
        let mut listings = vec![list(sample)];
        listings.extend(Traced::of(sample).map(Name::Trace).map(list));
        let listed = try_join_all(listings).await?.concat();
        let mut names =
            Vec::from_iter(listed.iter().filter_map(|it| Some(Name::parse(it)?.subject())));
        names.sort_by_cached_key(Name::to_string);
        names.dedup();
        Ok(names)
    }

    /// All of [`Self::document_names`]. The caller checks their signatures.
    pub async fn documents(
        &self,
        kind: Document,
        batch: Option<BatchNumber>,
    ) -> Result<Vec<Bytes>, HistoryError> {
        let names = self.document_names(kind, batch).await?;
        try_join_all(names.into_iter().map(|name| self.document(name))).await
    }

    /// From its trace if need be, and if that is a copy.
    pub async fn document(&self, name: Name) -> Result<Bytes, HistoryError> {
        let copied = Traced::of(name).filter(|traced| traced.digest_of_copy().is_some());
        match (self.document_itself(name).await, copied) {
            (Err(failure), Some(traced)) if failure.calls_for_another_copy() => {
                let copy = self.trace(traced).await;
                copy.map_err(|second| if second.is_of_one_object() { failure } else { second })
            }
            (read, _) => read,
        }
    }

    pub(crate) async fn document_itself(&self, name: Name) -> Result<Bytes, HistoryError> {
        self.get(name, 0, |stored| async move {
            let bytes = stored.whole().await?;
            let is_named =
                matches!(name, Name::Document(.., digest) if digest == Digest::of(&bytes));
            if is_named { Ok(bytes) } else { Err(stored.damaged("it fails its digest")) }
        })
        .await
    }
}
