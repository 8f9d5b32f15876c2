//! Copying headers, deltas, cosignatures, papers and evidence to the store. None of that needs other disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use rootbook_admin::papers::send_papers;
use rootbook_feed::Batch;
use rootbook_protocol::{AssetList, BatchNumber, Cosignature, Digest, Header, Published};
use rootbook_store::{Document, Level, Name, Run, Span, cosignature_pack_name, is_sound};

use crate::chain::Headers;
use crate::losses::{Loss, Lost};
use crate::source::Source;
use crate::work::{KnownBy, Work};
use crate::{listing, side_by_side};

/// Packing one holds up to a million changes.
pub(super) const SPANS_AT_ONCE: usize = 8;
const BATCHES_AT_ONCE: usize = 32;
const PACKS_AT_ONCE: usize = 32;

fn group_of(batch: BatchNumber) -> BatchNumber {
    batch.round_down(Name::HEADER_BATCHES)
}

impl Work {
    /// Nothing is written until all the headers are known to agree.
    pub async fn send(self: &Arc<Self>) -> Result<()> {
        let whole = self.whole_groups().await?;
        let groups = self.groups_to_read(&whole);
        for &first in &groups {
            self.chain(first).await?;
        }
        for first in groups {
            let chain = self.chain(first).await?;
            self.send_fronts(&chain).await?;
            if !whole.contains(&first) {
                self.send_headers(first, &chain).await?;
            }
            self.send_deltas(&chain).await?;
            if !self.is_founded {
                self.pack_whole_spans(&chain).await?;
            }
        }
        self.send_cosignatures().await?;
        if !self.is_founded {
            // In a store that is in use, the scrub does this.
            let like = |kind| Name::Document(kind, BatchNumber::GENESIS, Digest::ZERO);
            let groups = Name::Headers(BatchNumber::GENESIS);
            for like in [groups, like(Document::Headers), like(Document::Cosignatures)] {
                self.kept.store.add_traces(like).await?;
            }
        }
        for source in &self.sources {
            send_papers(&*source.data, &self.kept).await?;
            for file in source.evidence() {
                if let Some(file) = self.unless_unread(file) {
                    self.kept.store.put_evidence(&file).await?;
                }
            }
        }
        Ok(())
    }

    async fn whole_groups(&self) -> Result<BTreeSet<BatchNumber>> {
        let listed = listing::header_groups(&**self.objects()).await?;
        if self.known_by == KnownBy::Name {
            return Ok(listed);
        }
        let mut jobs = Vec::new();
        for first in listed {
            let store = self.kept.store.clone();
            jobs.push(
                async move { Ok(is_sound(store.whole_group(first).await)?.then_some(first)) },
            );
        }
        Ok(side_by_side(PACKS_AT_ONCE, jobs).await?.into_iter().flatten().collect())
    }

    /// Two histories never join again, so one that the store has `whole` needs comparing only at a
    /// disk's end.
    fn groups_to_read(&self, whole: &BTreeSet<BatchNumber>) -> BTreeSet<BatchNumber> {
        let mut groups = BTreeSet::from([BatchNumber::GENESIS]);
        for source in &self.sources {
            let slots = source.archives.iter().flat_map(|archive| &archive.slots);
            let firsts = slots.flat_map(|slots| {
                (slots.start.0..slots.end.0).step_by(Name::HEADER_BATCHES as usize).map(BatchNumber)
            });
            let firsts = BTreeSet::from_iter(firsts);
            groups.extend(firsts.difference(whole).chain(firsts.last()));
            groups.extend(source.batches().max().map(group_of));
            groups.extend(source.batches().filter(|&batch| self.lacks(batch)).map(group_of));
            groups.extend(source.pins.fronts.keys().copied().map(group_of));
        }
        groups
    }

    fn lacks(&self, batch: BatchNumber) -> bool {
        let is_harmed = self.harmed.lock().contains(&batch);
        is_harmed || (batch > self.settled && !self.deltas.lock().contains(&batch))
    }

    async fn send_headers(&self, first: BatchNumber, chain: &Headers) -> Result<()> {
        let headers = Vec::from_iter(chain.values().copied());
        if self.stored_headers(first, &headers).await?.len() == chain.len() {
            return Ok(());
        }
        for signed in &headers {
            // On its own too, where it is found without reading every group.
            if signed.header.hands_over() {
                self.kept.store.put_headers(&[*signed]).await?;
            }
        }
        Ok(self.kept.store.put_headers(&headers).await?)
    }

    /// Notes the tables of the pins and of genesis, which no delta may have.
    async fn send_fronts(&self, chain: &Headers) -> Result<()> {
        let genesis = chain.get(&BatchNumber::GENESIS).and_then(|it| self.sound_copy(&it.header));
        let mut fronts: Vec<(&Published, &AssetList)> = Vec::new();
        fronts.extend(genesis.iter().map(|it| (&*it.published, &*it.assets)));
        for source in &self.sources {
            fronts.extend(source.pins.fronts.values().map(|it| (&it.published, &it.assets)));
        }
        for (published, assets) in fronts {
            if chain.get(&published.batch()).is_some_and(|it| it.header == *published.header()) {
                self.send_assets(published.header(), assets).await?;
                self.notes.lock().add_front(published);
            }
        }
        Ok(())
    }

    async fn send_assets(&self, header: &Header, assets: &AssetList) -> Result<()> {
        let mut sent = self.asset_counts.lock().await;
        if !sent.contains(&header.asset_count) {
            self.kept.store.put_assets(header, assets).await?;
            sent.insert(header.asset_count);
        }
        Ok(())
    }

    fn sound_copy(&self, header: &Header) -> Option<Batch> {
        let of = Lost::Delta(header.batch);
        let mut losses = Vec::new();
        for Source { name, archives, .. } in &self.sources {
            for archive in archives {
                losses.extend(match archive.whole(header.batch) {
                    Ok(batch) if batch.header() == header => return Some(batch),
                    Ok(_) => Some(Loss::certain(
                        of,
                        format!("{name}: its file of batch {} has another header", header.batch),
                    )),
                    Err(error) => Loss::in_archive(of, name, error),
                });
            }
        }
        self.lose(losses);
        None
    }

    async fn send_deltas(self: &Arc<Self>, chain: &Headers) -> Result<()> {
        let lacking = chain.values().filter(|signed| self.lacks(signed.header.batch));
        let jobs = lacking.map(|signed| self.clone().send_delta(signed.header)).collect();
        side_by_side(BATCHES_AT_ONCE, jobs).await.map(drop)
    }

    async fn send_delta(self: Arc<Self>, header: Header) -> Result<()> {
        if let Some(batch) = self.sound_copy(&header) {
            self.send_assets(&header, &batch.assets).await?;
            let note = self.sources.iter().find_map(|source| source.notes().of(&header));
            let note = note.map(|it| it.as_bytes());
            self.kept.store.put_batch(&batch.published, &batch.slices, note).await?;
            self.deltas.lock().insert(header.batch);
            self.harmed.lock().remove(&header.batch);
        }
        Ok(())
    }

    /// Those are the same whatever the runs turn out to be, so each machine packs its own.
    async fn pack_whole_spans(self: &Arc<Self>, chain: &Headers) -> Result<()> {
        let mut jobs = Vec::new();
        for (&batch, signed) in chain {
            let is_whole = |span: &Span| {
                span.last == batch
                    && self.deltas.lock().range(span.batches()).count() as u64 == span.count()
            };
            let span = Run::FROM_GENESIS.span_of(Level::Small, batch).filter(is_whole);
            jobs.extend(span.map(|span| self.clone().pack(span, signed.header)));
        }
        side_by_side(SPANS_AT_ONCE, jobs).await.map(drop)
    }

    pub async fn pack(self: Arc<Self>, span: Span, last: Header) -> Result<()> {
        if !self.packed.lock().contains(&span.first) {
            self.kept.store.pack(span, &last).await?;
            self.packed.lock().insert(span.first);
        }
        Ok(())
    }

    async fn send_cosignatures(self: &Arc<Self>) -> Result<()> {
        let mut groups = BTreeMap::<BatchNumber, Vec<Cosignature>>::new();
        for source in &self.sources {
            let newest = self.unless_unread(source.cosignatures(None)).unwrap_or_default();
            let pinned = source.pins.fronts.values().flat_map(|front| &front.cosignatures);
            for one in newest.iter().chain(pinned) {
                groups.entry(one.batch.round_down(Name::COSIGNED_BATCHES)).or_default().push(*one);
            }
            source.cosigned.iter().for_each(|&first| _ = groups.entry(first).or_default());
        }
        let Some((&first, &last)) = groups.keys().min().zip(groups.keys().max()) else {
            return Ok(());
        };
        let like = |batch| Name::Document(Document::Cosignatures, batch, Digest::ZERO);
        let stored = listing::names(self.objects(), like, first..=last).await?;
        let stored = Arc::new(BTreeSet::from_iter(stored.iter().map(Name::to_string)));
        let mut jobs = Vec::new();
        for (first, mut group) in groups {
            let work = self.clone();
            let stored = stored.clone();
            jobs.push(async move {
                for source in work.sources.iter().filter(|it| it.cosigned.contains(&first)) {
                    let filed = work.unless_unread(source.cosignatures(Some(first)));
                    group.extend(filed.unwrap_or_default());
                }
                let name = cosignature_pack_name(first, &group);
                let is_stored = stored.contains(&name.to_string())
                    && (work.known_by == KnownBy::Name
                        || is_sound(work.kept.store.document(name).await)?);
                if !is_stored {
                    work.kept.store.put_cosignatures(&group).await?;
                }
                Ok(())
            });
        }
        side_by_side(PACKS_AT_ONCE, jobs).await.map(drop)
    }

    fn unless_unread<T>(&self, read: Result<T>) -> Option<T> {
        read.map_err(|error| self.lose([Loss::unread(Lost::Other, format!("{error:#}"))])).ok()
    }
}
