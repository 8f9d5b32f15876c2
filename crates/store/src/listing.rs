//! What a store has, going by names.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;

use crate::error::{HistoryError, is_sound};
use crate::names::{COPIES, Layer, Life, Name};
use crate::spans::Span;
use crate::store::HistoryStore;

pub(crate) const PAGE_NAMES: usize = 1000;

impl HistoryStore {
    /// `names` are in order and in one folder.
    pub(crate) async fn lacking(&self, mut names: Vec<Name>) -> Result<Vec<Name>, HistoryError> {
        let (Some(&first), Some(last)) = (names.first(), names.last()) else { return Ok(names) };
        let last = last.to_string();
        let mut after = just_before(first);
        let mut held = HashSet::new();
        while after < last {
            let mut page = self.objects.list(first.folder(), Some(&after), PAGE_NAMES).await?;
            held.extend(page.iter().filter_map(|text| Some(Name::parse(text)?.to_string())));
            if page.len() < PAGE_NAMES {
                break;
            }
            after = page.pop().expect("the page is full");
        }
        names.retain(|name| !held.contains(&name.to_string()));
        Ok(names)
    }

    /// The same for batches' own objects.
    pub(crate) async fn lacking_batches(
        &self,
        batches: impl IntoIterator<Item = BatchNumber>,
    ) -> Result<BTreeSet<BatchNumber>, HistoryError> {
        let names = self.lacking(batches.into_iter().map(Name::Batch).collect()).await?;
        Ok(names.into_iter().filter_map(Name::batch).collect())
    }

    /// One that ends at a gap has the same name as a whole one, but fewer fronts.
    pub(crate) async fn has_small_block(&self, span: Span) -> Result<bool, HistoryError> {
        Ok(self.has(Name::Manifest(Layer::of(span))).await?
            && is_sound(self.packed_fronts(span, span.last, span.last).await)?)
    }

    /// Every name that a copy of it may have. For a manifest, its parts' follow.
    pub(crate) async fn objects_of(&self, name: Name) -> Result<Vec<String>, HistoryError> {
        let text = name.to_string();
        Ok(match text.strip_suffix("manifest") {
            Some(folder) => self.objects.list(folder, None, usize::MAX).await?,
            None => (0..COPIES).map(|copy| name.of_copy(copy)).collect(),
        })
    }

    pub(crate) async fn snapshots_after(
        &self,
        packed: BatchNumber,
    ) -> Result<BTreeSet<BatchNumber>, HistoryError> {
        let mut snapshots = BTreeSet::new();
        self.for_each_after(Name::Manifest(Layer::Snapshot(Life::Lasting, packed)), |name| {
            if let Name::Manifest(Layer::Snapshot(_, batch)) = name {
                snapshots.insert(batch);
            }
        })
        .await?;
        Ok(snapshots)
    }

    pub(crate) async fn own_objects_after(
        &self,
        packed: BatchNumber,
    ) -> Result<Vec<RangeInclusive<BatchNumber>>, HistoryError> {
        let mut stretches = Vec::<RangeInclusive<BatchNumber>>::new();
        self.for_each_after(Name::Batch(packed), |name| {
            let Some(batch) = name.batch().filter(|&batch| batch > packed) else { return };
            let joined = stretches.pop_if(|stretch| batch <= *stretch.end() + 1);
            stretches.push(joined.map_or(batch, |stretch| *stretch.start())..=batch);
        })
        .await?;
        Ok(stretches)
    }

    /// Goes through the rest of the folder of `start`, in order.
    async fn for_each_after(
        &self,
        start: Name,
        mut visit: impl FnMut(Name),
    ) -> Result<(), HistoryError> {
        let mut after = Some(start.to_string());
        while after.is_some() {
            let mut page = self.objects.list(start.folder(), after.as_deref(), PAGE_NAMES).await?;
            page.iter().filter_map(|text| Name::parse(text)).for_each(&mut visit);
            after = page.pop();
        }
        Ok(())
    }
}

/// A listing after this text starts at most nine batches before `name`.
pub(crate) fn just_before(name: Name) -> String {
    let mut text = name.to_string();
    text.truncate(name.folder().len() + "000000/000/000".len());
    text.pop();
    text
}
