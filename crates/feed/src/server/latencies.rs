//! How long each batch takes to be cosigned, and by each auditor, as this feed server sees it.
//!
//! A batch's time counts from its close. An auditor's counts from when the batch got here, so that it
//! is not blamed for a root that was held up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::trace::Stage;
use rootbook_io::{Histogram, Host, Labelled};
use rootbook_protocol::{
    BatchNumber, Cosignature, Header, HeaderHash, PROVABLE_ROOTS, PublicKey, Trust,
};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::recent::{AuditorTime, Recent, RecentRoot};
use crate::{Ages, CosignatureStore, DeltaCache};

const ROOTS_SHOWN: usize = 20;
/// Cosignatures that came before their batch did. Past this many the oldest go untimed.
const EARLY_KEPT: usize = 4096;
/// A batch that waits for cosignatures is watched past the window, since its trace matters most.
const UNCOSIGNED_KEPT: usize = 2048;

/// Reads the archive and the cosignature store from a task of its own, so neither ever waits for
/// it.
pub(super) struct Latencies {
    cosignatures: CosignatureStore,
    timings: Arc<Mutex<Timings>>,
    _task: AbortOnDropHandle<()>,
}

struct Timings {
    ages: Ages,
    by_auditor: Labelled<Histogram>,
    intervals: Histogram,
    batches: BTreeMap<BatchNumber, Timing>,
    auditors: BTreeMap<PublicKey, AuditorTime>,
}

struct Timing {
    header: Header,
    hash: HeaderHash,
    /// `None` for genesis, and if the feed server had the batch before it started.
    arrived: Option<Instant>,
    /// Kept only until they are enough.
    cosignatures: Option<Vec<Cosignature>>,
    cosigned_ms: Option<u64>,
}

impl Latencies {
    pub(super) fn start(host: &Host, archive: DeltaCache, cosignatures: CosignatureStore) -> Self {
        let help = "From a batch's arrival here until that of an auditor's cosignature";
        let between = "From one batch's arrival here to the next one's";
        let timings = Arc::new(Mutex::new(Timings {
            ages: Ages::new(host),
            by_auditor: host.metrics.histograms("auditor_latency_seconds", help, ["auditor"]),
            intervals: host.metrics.histogram("batch_interval_seconds", between),
            batches: BTreeMap::new(),
            auditors: BTreeMap::new(),
        }));
        let held = archive.head().map_or(BatchNumber::GENESIS, |head| head.batch());
        let task = tokio::spawn(watch(archive, held, cosignatures.clone(), timings.clone()));
        Self { cosignatures, timings, _task: AbortOnDropHandle::new(task) }
    }

    pub(super) fn keep_notes(&self, auditor: &str, notes: Vec<serde_json::Value>) {
        let timings = self.timings.lock();
        for note in notes.into_iter().flat_map(serde_json::from_value) {
            timings.ages.tracer().keep_auditors_note(auditor, note);
        }
    }

    /// How many ms the auditor's last cosignature took, unless it has fallen behind since.
    pub(super) fn of_late(&self, auditor: &PublicKey) -> Option<u64> {
        let timings = self.timings.lock();
        let last = timings.auditors.get(auditor)?;
        let mut later = timings.batches.range(last.batch + 1..);
        let is_behind = later.next().is_some_and(|(_, next)| next.age_ms() > Some(last.latency_ms));
        Some(last.latency_ms).filter(|_| !is_behind)
    }

    pub(super) fn recent(&self) -> Recent {
        let (newest, auditors): (Vec<_>, _) = {
            let timings = self.timings.lock();
            let newest = timings.batches.values().rev().take(ROOTS_SHOWN);
            let newest = newest.map(|timing| {
                (timing.header, timing.age_ms(), timing.cosignatures.is_none(), timing.cosigned_ms)
            });
            (newest.collect(), timings.auditors.values().copied().collect())
        };
        let trust = self.cosignatures.trust();
        let root = |(header, age_ms, is_cosigned, cosigned_ms): (Header, _, _, _)| RecentRoot {
            batch: header.batch,
            id: header.id,
            root: header.post_root,
            time_ms: header.time_ms,
            age_ms,
            cosigners: trust.cosigners(&header, &self.cosignatures.cosignatures(&header)),
            is_cosigned,
            cosigned_ms,
        };
        let slice_bits = newest.first().map(|(header, ..)| header.slicing);
        Recent { roots: newest.into_iter().map(root).collect(), auditors, slice_bits }
    }
}

async fn watch(
    archive: DeltaCache,
    held: BatchNumber,
    cosignatures: CosignatureStore,
    timings: Arc<Mutex<Timings>>,
) {
    let mut heads = archive.watch_head();
    heads.mark_changed();
    let (mut next_batch, mut cursor, mut untimed) = (BatchNumber::default(), 0, VecDeque::new());
    loop {
        let oldest = timings.lock().batches.keys().next().copied().unwrap_or(next_batch);
        let from = oldest.min(next_batch.saturating_sub(PROVABLE_ROOTS));
        tokio::select! {
            biased;
            Ok(()) = heads.changed() => {
                let head = heads.borrow_and_update().as_ref().map(|head| head.batch());
                let end = head.map_or(BatchNumber::GENESIS, |head| head + 1);
                for batch in BatchNumber::each(next_batch.max(end.saturating_sub(PROVABLE_ROOTS))..end) {
                    if let Ok(signed) = archive.header(batch).await {
                        let arrived = (batch > held).then(Instant::now);
                        timings.lock().begin(signed.header, arrived, &cosignatures.trust());
                    }
                }
                next_batch = end;
            }
            arrived = cosignatures.next(&mut cursor, from) => {
                untimed.extend(arrived);
                untimed.drain(..untimed.len().saturating_sub(EARLY_KEPT));
            }
        }
        let (mut timings, trust) = (timings.lock(), cosignatures.trust());
        // Those that come from the store are too late to be worth timing.
        let is_posted_to = cosignatures.is_posted_to();
        untimed.retain(|one: &Cosignature| {
            let is_early = one.batch >= next_batch;
            if !is_early && is_posted_to {
                timings.time(one, &trust);
            }
            is_early
        });
    }
}

impl Timings {
    fn begin(&mut self, header: Header, arrived: Option<Instant>, trust: &Trust) {
        if arrived.is_some() {
            self.ages.reach(Stage::Taken, &header);
        }
        let before = header.batch.checked_sub(1).and_then(|before| self.batches.get(&before));
        if let Some(interval_ms) = before.and_then(Timing::age_ms) {
            self.intervals.observe(interval_ms as f64 / 1e3);
        }
        let cosignatures = Some(Vec::new());
        let mut timing =
            Timing { header, hash: header.hash(), arrived, cosignatures, cosigned_ms: None };
        timing.finish_if_enough(trust, &self.ages, None);
        self.batches.insert(header.batch, timing);
        while let Some((_, oldest)) = self.batches.first_key_value()
            && self.batches.len() > oldest.batches_kept()
        {
            self.batches.pop_first();
        }
    }

    fn time(&mut self, cosignature: &Cosignature, trust: &Trust) {
        let Cosignature { auditor: key, batch, header: hash, .. } = *cosignature;
        let timing = self.batches.get_mut(&batch).filter(|timing| timing.hash == hash);
        let (Some(timing), Some(auditor)) = (timing, trust.auditor_of(cosignature)) else { return };
        if timing.arrived.is_some() {
            self.ages.tracer().returned(batch.0, &auditor.name);
        }
        if let Some(latency_ms) = timing.age_ms()
            && self.auditors.get(&key).is_none_or(|last| last.batch < batch)
        {
            self.auditors.insert(key, AuditorTime { key, batch, latency_ms });
            self.by_auditor.of([&auditor.name]).observe(latency_ms as f64 / 1e3);
        }
        if let Some(so_far) = &mut timing.cosignatures
            && cosignature.slices.fits(timing.header.slicing)
        {
            so_far.push(*cosignature);
            timing.finish_if_enough(trust, &self.ages, Some(&auditor.name));
        }
    }
}

impl Timing {
    fn age_ms(&self) -> Option<u64> {
        self.arrived.map(|arrived| arrived.elapsed().as_millis() as u64)
    }

    fn batches_kept(&self) -> usize {
        let is_awaited = self.arrived.is_some() && self.cosignatures.is_some();
        if is_awaited { UNCOSIGNED_KEPT } else { PROVABLE_ROOTS as usize }
    }

    fn finish_if_enough(&mut self, trust: &Trust, ages: &Ages, decider: Option<&str>) {
        let Some(so_far) = &self.cosignatures else { return };
        // The full count looks up every key, so it is skipped until it could succeed.
        if trust.require.iter().all(|needed| so_far.len() >= needed.at_least)
            && trust.count_cosigners(&self.header, so_far).is_ok()
        {
            self.cosignatures = None;
            if self.arrived.is_some() {
                self.cosigned_ms = Some(ages.age_ms(&self.header));
                ages.tracer().cosigned(self.header.batch.0, decider);
                ages.reach(Stage::Cosigned, &self.header);
            }
        }
    }
}
