//! The entries under a prefix at any batch: a snapshot's, with the changes since laid over them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{Amount, BatchNumber, OpenRecord, Path, Record, Tag};

use crate::error::HistoryError;
use crate::history::Kept;
use crate::layers::Manifest;
use crate::names::{Layer, Life, Name};
use crate::prefix::Prefix;
use crate::spacing::Spacing;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;
use crate::stretch::Stretch;
use crate::versions::{Version, start_of};

/// Enough to reach a lasting one at the first try.
const SNAPSHOTS_AT_ONCE: usize = (Spacing::USUAL.large / Spacing::USUAL.snapshot) as usize;
const PAGE_NAMES: usize = 1000;

impl Kept {
    /// Whether the newest batches rest on a later snapshot than that of `batch`, sound or not.
    pub async fn has_snapshot_after(&self, batch: BatchNumber) -> Result<bool, HistoryError> {
        let mut later = Vec::new();
        for life in [Life::Lasting, Life::Interim] {
            later.extend(self.store.next_snapshot(life, batch).await?);
        }
        Ok(batch < self.policy.newest_run().base || !later.is_empty())
    }
}

impl HistoryStore {
    /// The entries under `prefix` after `batches`, from those before them. The caller must hash them.
    pub async fn brought_on(
        &self,
        run: Run,
        records: Vec<OpenRecord>,
        batches: RangeInclusive<BatchNumber>,
        prefix: Prefix,
    ) -> Result<Vec<OpenRecord>, HistoryError> {
        Ok(lay_over(vec![records], self.net_changes(run, batches, &[prefix]).await?))
    }

    /// The entries under `prefix` after `batch`, in order of path. The caller must hash them.
    pub async fn claimed_entries(
        &self,
        run: Run,
        batch: BatchNumber,
        prefix: Prefix,
    ) -> Result<Vec<OpenRecord>, HistoryError> {
        self.entries_under(run, batch, &[prefix]).await
    }

    /// Each tag's balance after `batch`, on the word of checksums. It reads a chunk for each, where a
    /// proof reads a cell.
    pub async fn claimed_balances(
        &self,
        run: Run,
        batch: BatchNumber,
        tags: &[Tag],
    ) -> Result<Vec<Amount>, HistoryError> {
        let records = self.entries_under(run, batch, &Prefix::of_tags(tags)).await?;
        let held = HashMap::from_iter(records.iter().map(|record| (record.tag, record.amount)));
        Ok(tags.iter().map(|tag| held.get(tag).copied().unwrap_or_default()).collect())
    }

    /// Reads every manifest and front that the batch's entries rest on, but no entry.
    pub(crate) async fn find_layers(
        &self,
        run: Run,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        // A reader goes down a level only once it has missed the block above, in two round trips.
        let levels = [Level::Large, Level::Medium, Level::Small].into_iter();
        let spans = levels.filter_map(|level| run.span_of(level, batch));
        let ahead = join_all(Vec::from_iter(spans.map(|span| self.manifest(Layer::of(span)))));
        join(self.entries_under(run, batch, &[]), ahead).await.0.map(drop)
    }

    /// Starts from the newest sound snapshot at or before `batch`.
    async fn entries_under(
        &self,
        run: Run,
        batch: BatchNumber,
        prefixes: &[Prefix],
    ) -> Result<Vec<OpenRecord>, HistoryError> {
        let usual = snapshots_before(run, batch);
        let failure = match self.entries_from(&usual, run, batch, prefixes).await? {
            Err(failure) if run.contains(batch) => failure,
            answer => return answer,
        };
        let others = self.other_snapshots(run, batch, &usual).await?;
        if others.is_empty() {
            return Err(failure);
        }
        self.entries_from(&others, run, batch, prefixes).await?.map_err(|next| failure.then(next))
    }

    /// The floor may have risen since, or a ledger node may have made up for a damaged one.
    pub(crate) async fn other_snapshots(
        &self,
        run: Run,
        batch: BatchNumber,
        usual: &[Layer],
    ) -> Result<Vec<Layer>, HistoryError> {
        let (mut others, mut listed) = (Vec::new(), run.base);
        while let Some(next) = self.next_snapshot(Life::Lasting, listed).await?
            && next <= batch
        {
            others.insert(0, Layer::Snapshot(Life::Lasting, next));
            listed = next;
        }
        others.retain(|layer| !usual.contains(layer));
        Ok(others)
    }

    /// The first after `batch` whose manifest is listed.
    pub(crate) async fn next_snapshot(
        &self,
        life: Life,
        batch: BatchNumber,
    ) -> Result<Option<BatchNumber>, HistoryError> {
        let own = Name::Manifest(Layer::Snapshot(life, batch));
        let mut after = own.to_string();
        loop {
            let mut page = self.objects.list(own.folder(), Some(&after), PAGE_NAMES).await?;
            let found = page.iter().find_map(|text| match Name::parse(text)? {
                Name::Manifest(layer) if layer.batch() > batch => Some(layer.batch()),
                _ => None,
            });
            if found.is_some() || page.len() < PAGE_NAMES {
                return Ok(found);
            }
            after = page.pop().expect("the page is full");
        }
    }

    /// Starts from the first of `snapshots` that is sound. The inner error says that none is.
    async fn entries_from(
        &self,
        snapshots: &[Layer],
        run: Run,
        batch: BatchNumber,
        prefixes: &[Prefix],
    ) -> Result<Result<Vec<OpenRecord>, HistoryError>, HistoryError> {
        let mut failure = HistoryError::Missing(Name::Batch(batch));
        for candidates in snapshots.chunks(SNAPSHOTS_AT_ONCE) {
            let manifests = join_all(candidates.iter().map(|&layer| self.manifest(layer))).await;
            for (&layer, manifest) in candidates.iter().zip(manifests) {
                let read = async {
                    let manifest = manifest?;
                    let chunks = self.chunks(layer, &manifest, prefixes);
                    let since = self.net_changes(run, layer.batch() + 1..=batch, prefixes);
                    let (chunks, changes) = join(chunks, since).await;
                    Ok::<_, HistoryError>((chunks?, changes))
                };
                match read.await {
                    // An earlier snapshot would need the same changes.
                    Ok((chunks, changes)) => return Ok(Ok(lay_over(chunks, changes?))),
                    Err(next) if next.calls_for_another_copy() => failure = failure.then(next),
                    Err(other) => return Err(other),
                }
            }
        }
        Ok(Err(failure))
    }

    /// Of a snapshot, in order of path.
    async fn chunks(
        &self,
        layer: Layer,
        manifest: &Manifest,
        prefixes: &[Prefix],
    ) -> Result<Vec<Vec<OpenRecord>>, HistoryError> {
        let chunks = Mutex::new(BTreeMap::new());
        let sink = |found: &[Version]| {
            if let Some(first) = found.first() {
                let records = found.iter().map(|version| version.record).collect();
                chunks.lock().insert(first.record.tag.path(), records);
            }
        };
        self.read_layer(layer, manifest, prefixes, &sink).await?;
        Ok(chunks.into_inner().into_values().collect())
    }

    /// The last change of each entry, in order of path.
    async fn net_changes(
        &self,
        run: Run,
        batches: RangeInclusive<BatchNumber>,
        prefixes: &[Prefix],
    ) -> Result<Vec<(Path, OpenRecord)>, HistoryError> {
        let newest = Mutex::new((HashMap::<Tag, u32>::default(), Vec::<Version>::new()));
        let sink = |stretch: Stretch| {
            // A stretch that proves damaged gives nothing.
            let mut found = Vec::new();
            stretch.visit_last(prefixes, &batches, |version| found.push(version))?;
            let (places, newest) = &mut *newest.lock();
            for version in found {
                let place = *places.entry(version.record.tag).or_insert(newest.len() as u32);
                match newest.get_mut(place as usize) {
                    Some(known) if version.batch > known.batch => *known = version,
                    Some(_) => {}
                    None => newest.push(version),
                }
            }
            Ok(())
        };
        self.read_stretches(run, batches.clone(), prefixes, &sink).await?;
        let records = Vec::from_iter(newest.into_inner().1.into_iter().map(|it| it.record));
        let paths = OpenRecord::paths(Lanes::fastest(), &records);
        let mut changes = Vec::from_iter(paths.into_iter().zip(records));
        // They came in long runs, which this sort merges.
        changes.sort_by(|one, next| compare(&one.0, &next.0));
        Ok(changes)
    }
}

/// The first word nearly always decides, and costs no call.
fn compare(one: &Path, other: &Path) -> Ordering {
    start_of(one).cmp(&start_of(other)).then_with(|| one.cmp(other))
}

fn lay_over(chunks: Vec<Vec<OpenRecord>>, changes: Vec<(Path, OpenRecord)>) -> Vec<OpenRecord> {
    let mut merged = Vec::with_capacity(chunks.iter().map(Vec::len).sum::<usize>() + changes.len());
    let mut changes = changes.into_iter().peekable();
    for chunk in chunks {
        for (path, record) in OpenRecord::paths(Lanes::fastest(), &chunk).into_iter().zip(chunk) {
            merged.extend(
                iter::from_fn(|| changes.next_if(|new| compare(&new.0, &path).is_lt()))
                    .map(|new| new.1),
            );
            merged.push(changes.next_if(|change| change.0 == path).map_or(record, |it| it.1));
        }
    }
    merged.extend(changes.map(|(_, record)| record));
    merged.retain(|record| !record.is_delete());
    merged
}

/// Those that the run should have at or before `batch`, the newest first.
pub(crate) fn snapshots_before(run: Run, batch: BatchNumber) -> Vec<Layer> {
    let mut snapshots = Vec::new();
    let mut next = batch.round_down(Spacing::current().snapshot);
    while next > run.base {
        let life = if next % Level::Large.batches() == 0 { Life::Lasting } else { Life::Interim };
        snapshots.push(Layer::Snapshot(life, next));
        next = next - Spacing::current().snapshot;
    }
    snapshots.push(Layer::Snapshot(Life::Lasting, run.base));
    if run.contains(batch) { snapshots } else { Vec::new() }
}
