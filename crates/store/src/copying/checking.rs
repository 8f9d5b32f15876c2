//! How each kind of object is checked on its way to a copy.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_protocol::{AssetList, BatchNumber, DecodeError, Encoded, Header, Reader};

use super::Pass;
use crate::batches::Whole;
use crate::cells;
use crate::error::HistoryError;
use crate::front::Front;
use crate::names::{Document, Layer, Name};
use crate::part::{Part, with_preamble};
use crate::prefix::Prefix;
use crate::spans::{Level, Run, Span};

/// Each may be 50 MB.
const PARTS_AT_ONCE: usize = 4;

impl Pass<'_> {
    pub(super) async fn copy(&self, name: Name) -> Result<(), HistoryError> {
        let from = &*self.source.store;
        match name {
            Name::Batch(batch) => {
                let Whole { front, slices, note } = from.claimed_with_note(batch).await?;
                self.assets(front.header()).await?;
                self.to.put_batch(&front.published, &slices, note.as_deref()).await?;
            }
            Name::Manifest(layer) | Name::Part(layer, _) => self.layer(layer).await?,
            Name::Fronts(first) => {
                let span = self.small_span(first).ok_or(HistoryError::Missing(name))?;
                let fronts = from.packed_fronts(span, span.first, span.last).await?;
                for front in &fronts {
                    self.assets(front.header()).await?;
                }
                self.to.put(name, fronts.iter().flat_map(Front::encode).collect()).await?;
            }
            Name::Headers(first) => {
                let headers = self.source.claimed_headers(first).await?;
                self.to.put_headers(&headers).await?;
                if headers.len() < Name::HEADER_BATCHES as usize {
                    return Err(HistoryError::Missing(name));
                }
            }
            Name::Document(Document::Cosignatures, first, _) => self.pack(name, first).await?,
            Name::Document(..) => self.to.put_traced(name, from.document(name).await?).await?,
            Name::Trace(traced) => {
                // Its subject may be newer than the listing of those. If it is lost, the copy must know.
                let subject = traced.subject();
                Box::pin(self.offer_if_lacking(subject, self.need_of_listed(subject))).await?;
                from.copy_trace(traced, &self.to).await?;
            }
            Name::Policy(number) => self.history.copy_edition(number, &self.to).await?,
            Name::Assets(_) => {
                _ = self.bytes(name, 0, |it| AssetList::decode(it).map(drop)).await?
            }
            Name::Cells(first) => {
                let span = self.small_span(first).ok_or(HistoryError::Missing(name))?;
                let fronts = from.claimed_fronts(span, span.first, span.last).await?;
                self.bytes(name, 0, |bytes| cells::check(bytes, &fronts)).await?;
            }
        }
        self.progress.lock().objects += 1;
        Ok(())
    }

    /// With its damage, since the rest of a layer or of fronts still proves accounts.
    pub(super) async fn copy_as_it_is(&self, name: Name) -> Result<(), HistoryError> {
        let from = &*self.source.store;
        for text in from.objects_of(name).await?.into_iter().rev() {
            if let Some(bytes) = from.objects.read(&text).await? {
                let _or_copied_before = self.to.objects.create(&text, bytes).await?;
            }
        }
        Ok(())
    }

    /// In place of a pack that is harmed, the copy gets what the source still has of its group.
    async fn pack(&self, name: Name, first: BatchNumber) -> Result<(), HistoryError> {
        let from = &*self.source.store;
        let failure = match from.document(name).await {
            Err(failure) if failure.is_of_one_object() => failure,
            read => return self.to.put_traced(name, read?).await,
        };
        let theirs = from.cosignatures_of_group(first).await;
        let own = self.to.cosignatures_of_group(first).await;
        for doubt in [theirs.doubt, own.doubt] {
            if let Some(silence @ HistoryError::Unknown(_)) = doubt {
                return Err(silence);
            }
        }
        let lacking = theirs.found.iter().filter(|one| !own.found.contains(one));
        self.to.put_cosignatures(&Vec::from_iter(lacking.copied())).await?;
        match from.lost_with(name, &theirs.found).await {
            Ok(lost) if lost.is_empty() => Ok(()),
            Err(silence) if !silence.is_fault() => Err(silence),
            _ => Err(failure),
        }
    }

    /// The floor may lie inside it.
    fn small_span(&self, first: BatchNumber) -> Option<Span> {
        let batch = first.max(self.source.policy.floor() + 1);
        // The floor may cut it, and its earlier fronts are kept too.
        let large = self.source.policy.run_of(batch)?.span_of(Level::Large, batch)?;
        let span = Run::new(large.first - 1, Some(large.last)).span_of(Level::Small, first);
        span.filter(|span| span.first == first)
    }

    pub(super) async fn assets(&self, header: &Header) -> Result<(), HistoryError> {
        if !self.progress.lock().asset_lists.contains(&header.asset_count) {
            if self.to.assets(header).await.is_err() {
                self.to.put_assets(header, &self.source.store.assets(header).await?).await?;
            }
            self.progress.lock().asset_lists.insert(header.asset_count);
        }
        Ok(())
    }

    async fn layer(&self, layer: Layer) -> Result<(), HistoryError> {
        let mut manifest = self.source.store.manifest(layer).await?;
        if let Some(top) = &manifest.top {
            self.assets(top.front.header()).await?;
        }
        let chunk_depth = manifest.shape.chunk_depth;
        let prefixes = Prefix::ROOT.at(manifest.shape.part_depth);
        let parts: Vec<_> = prefixes.zip(manifest.copies).collect();
        let copies = stream::iter(parts).map(|(prefix, copy)| {
            let part = Part { ledger: self.to.ledger, layer, prefix, chunk_depth };
            self.bytes(part.name(), copy, move |bytes| check_part(part, bytes))
        });
        manifest.copies = copies.buffered(PARTS_AT_ONCE).try_collect().await?;
        self.to.put_manifest(layer, &manifest).await
    }

    /// Takes the source's copy `first`, or another that passes `check`. Gives the number that it got.
    async fn bytes(
        &self,
        name: Name,
        first: u8,
        check: impl Fn(&Bytes) -> Result<(), DecodeError>,
    ) -> Result<u8, HistoryError> {
        let check = &check;
        let sound = self.source.store.get(name, first, |stored| async move {
            let bytes: Bytes = stored.whole().await?;
            check(&bytes).map_err(|error| stored.damaged(error))?;
            Ok(bytes)
        });
        let sound = sound.await?;
        let is_part = matches!(name, Name::Part(..));
        self.to.put(name, if is_part { with_preamble(sound) } else { sound }).await
    }
}

fn check_part(part: Part, bytes: &Bytes) -> Result<(), DecodeError> {
    let index = part.index_of(&[part.prefix]);
    let mut reader = Reader::new(bytes);
    reader.take(index.start as usize)?;
    let places = part.places(&[part.prefix], reader.take((index.end - index.start) as usize)?)?;
    places.iter().try_for_each(|place| {
        let chunk = reader.take((place.bytes.end - place.bytes.start) as usize)?;
        part.chunk(place, bytes.slice_ref(chunk))?.visit(&[part.prefix], drop)
    })
}
