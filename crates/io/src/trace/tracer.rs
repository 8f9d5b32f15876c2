//! One node's record of its recent batches.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::clocks::Clocks;
use super::machine::Machine;
use super::meters::Series;
use super::{Mark, Meter, Note, Stage};
use crate::Clock;

/// A length of time, or a moment on some node's own clock. No setting of the wall clock moves that.
pub type Micros = i64;

pub(super) const KEPT_US: Micros = 65 * 60 * 1_000_000;
/// However old they are, so an idle ledger's last batches can be traced.
const LEAST_BATCHES: usize = 256;
/// An hour of 36 batches a second.
const MOST_BATCHES: usize = 1 << 17;
/// Only so many of the newest batches keep every auditor's note. The others keep the decider's.
const BATCHES_WITH_ALL_AUDITORS: u64 = 128;
/// A relay that is behind may hear from an auditor of batches that it does not have yet.
const MOST_BATCHES_AHEAD: u64 = 64;
const MOST_NAME_BYTES: usize = 128;

const TICK: Duration = Duration::from_millis(100);
/// A tick that is this late shows that the process was not running.
const STOPPED_US: Micros = 100_000;
const TICKS_A_SAMPLE: u64 = 5;
const STALLS: [Meter; 2] = [Meter::CoreStall, Meter::DiskStall];

/// Cheap to clone.
#[derive(Clone)]
pub struct Tracer(Arc<Shared>);

struct Shared {
    began: Instant,
    process: OnceLock<Process>,
    batches: Mutex<Batches>,
    meters: Mutex<BTreeMap<Meter, Series>>,
    clocks: Mutex<Clocks>,
}

struct Process {
    /// The wall time at `began`, so that a restart hardly moves the clock that peers have measured.
    began_us: Micros,
    machine: Machine,
}

#[derive(Default)]
struct Batches {
    records: BTreeMap<u64, Record>,
    /// The newest that this node has marked itself.
    newest: u64,
    /// Those before it have no auditor's note but the decider's.
    thinned: u64,
}

#[derive(Clone, Default)]
struct Record {
    marks: Vec<(Stage, Micros)>,
    source: Option<String>,
    bytes: u64,
    decider: Option<String>,
    auditors: BTreeMap<String, Note>,
}

/// Its meter runs until it is dropped.
#[must_use]
pub struct Spending(Tracer, Meter);

impl Drop for Spending {
    fn drop(&mut self) {
        self.0.series(self.1, |series| series.end(self.0.now()));
    }
}

impl Default for Tracer {
    fn default() -> Self {
        Self(Arc::new(Shared {
            began: Instant::now(),
            process: OnceLock::new(),
            batches: Mutex::default(),
            meters: Mutex::default(),
            clocks: Mutex::default(),
        }))
    }
}

impl Tracer {
    /// Adds the kernel's meters, and notices when the process stands still. It is for a node that has
    /// a real process to itself, before its first mark.
    pub fn watch_process(&self) -> io::Result<()> {
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros;
        let began_us = unix_us - self.now();
        self.0.process.get_or_init(|| Process { began_us, machine: Machine::open() });
        self.series(Meter::Stopped, |series| {
            series.push(began_us - KEPT_US, 0);
            series.push(began_us, KEPT_US);
        });
        let shared = Arc::downgrade(&self.0);
        thread::Builder::new().name("trace".into()).spawn(move || tick(&shared)).map(drop)
    }

    pub fn now(&self) -> Micros {
        self.moment(Instant::now())
    }

    pub fn moment(&self, instant: Instant) -> Micros {
        let began_us = self.0.process.get().map_or(0, |process| process.began_us);
        began_us + instant.saturating_duration_since(self.0.began).as_micros() as Micros
    }

    /// The time of a mark, for a caller that does not know its batch's number yet.
    pub fn stamp(&self) -> Micros {
        self.sample(Meter::Cpu);
        self.now()
    }

    /// Only the first mark of a stage counts.
    pub fn reach(&self, batch: u64, stage: Stage) {
        if matches!(stage, Stage::Announced | Stage::Replayed) {
            // No root waits for these two, so they can afford to read a file.
            STALLS.into_iter().for_each(|meter| self.sample(meter));
        }
        self.reached_at(batch, stage, self.stamp());
    }

    pub fn reached_at(&self, batch: u64, stage: Stage, at: Micros) {
        self.update(batch, |record| record.mark(stage, at));
    }

    /// For a stage that no batch reaches before all earlier ones have.
    pub fn reach_up_to(&self, batch: u64, stage: Stage) {
        let now = self.now();
        let mut batches = self.0.batches.lock();
        let newest_first = batches.records.range_mut(..=batch).rev().map(|(_, record)| record);
        for record in newest_first.take_while(|record| !record.has(stage)) {
            record.mark(stage, now);
        }
    }

    /// Marks the time in a batch's header.
    pub fn closed(&self, batch: u64, time_ms: u64, clock: &dyn Clock) {
        let age_us = micros_between(time_ms, clock.unix_ms());
        let age_us = age_us.saturating_sub(self.0.clocks.lock().exchange_behind());
        self.reached_at(batch, Stage::Closed, self.now().saturating_sub(age_us));
    }

    pub fn delivered(&self, batch: u64, source: &str, bytes: u64) {
        let now = self.stamp();
        self.update(batch, |record| {
            // A follower that is catching up may read a batch's slices on several streams.
            record.marks.retain(|&(stage, _)| stage != Stage::Delivered);
            record.mark(Stage::Delivered, now);
            record.source = Some(source.into());
            record.bytes += bytes;
        });
    }

    /// On a feed server: an auditor's cosignature has come.
    pub fn returned(&self, batch: u64, auditor: &str) {
        let mark = Mark { at_us: self.now(), ..Mark::default() };
        self.update(batch, |record| {
            let note = record.auditors.entry(auditor.into()).or_default();
            note.batch = batch;
            note.marks.entry(Stage::Returned).or_insert(mark);
        });
    }

    /// On a feed server. There is no `decider` if the trust file demands no cosignature.
    pub fn cosigned(&self, batch: u64, decider: Option<&str>) {
        let now = self.now();
        let mut batches = self.0.batches.lock();
        let is_thinned = batch < batches.thinned;
        let Some(record) = batches.records.get_mut(&batch) else { return };
        record.mark(Stage::Cosigned, now);
        record.decider = decider.map(String::from);
        if is_thinned {
            record.thin();
        }
    }

    /// On a feed server: an auditor's own note, by this node's clock. It is only the auditor's word.
    pub fn keep_auditors_note(&self, auditor: &str, told: Note) {
        let mut batches = self.0.batches.lock();
        let coming = batches.newest + 1..=batches.newest + MOST_BATCHES_AHEAD;
        let is_thinned = told.batch < batches.thinned;
        if coming.contains(&told.batch) {
            batches.records.entry(told.batch).or_default();
        }
        let Some(record) = batches.records.get_mut(&told.batch) else { return };
        if is_thinned && !record.auditors.contains_key(auditor) {
            return;
        }
        let kept = record.auditors.entry(auditor.into()).or_default();
        kept.marks.extend(told.marks.into_iter().filter(|&(stage, _)| stage != Stage::Returned));
        kept.source = told.source.filter(|source| source.len() <= MOST_NAME_BYTES);
        kept.batch = told.batch;
        kept.bytes = told.bytes;
    }

    pub fn spend(&self, meter: Meter) -> Spending {
        self.series(meter, |series| series.begin(self.now()));
        Spending(self.clone(), meter)
    }

    /// `peer` has just answered, with `theirs` on its clock, a call that was made at `asked`.
    pub fn hear_clock(&self, peer: &str, asked: Instant, theirs: Micros) {
        self.0.clocks.lock().hear(peer, self.moment(asked), theirs, self.now());
    }

    /// How far a peer's clock is ahead now, if it has ever told it.
    pub fn ahead(&self, peer: &str) -> Option<Micros> {
        self.0.clocks.lock().ahead(peer, self.now())
    }

    /// A submit has just come, with the exchange's wall time. Its close times are by that clock.
    pub fn hear_exchange(&self, unix_ms: u64, clock: &dyn Clock) {
        self.0.clocks.lock().hear_exchange(micros_between(unix_ms, clock.unix_ms()));
    }

    /// Up to `count` notes, the newest of those in `range`, oldest first.
    pub fn notes(&self, range: RangeInclusive<u64>, count: usize, all_auditors: bool) -> Vec<Note> {
        if range.is_empty() {
            return Vec::new();
        }
        let records: Vec<_> = {
            let batches = self.0.batches.lock();
            let newest = batches.records.range(range).rev().take(count);
            newest.map(|(&batch, record)| (batch, record.copy(all_auditors))).collect()
        };
        records.into_iter().rev().map(|(batch, record)| self.note(batch, record)).collect()
    }

    fn note(&self, batch: u64, record: Record) -> Note {
        let Record { marks, source, bytes, decider, auditors } = record;
        let first = marks.iter().map(|&(_, at)| at).min().unwrap_or(0);
        let mark = |&(stage, at_us): &(Stage, Micros)| {
            let meters = self.0.meters.lock();
            let spent = |(&meter, series): (&Meter, &Series)| {
                Some((meter, series.total_at(at_us) - series.total_at(first))).filter(|it| it.1 > 0)
            };
            (stage, Mark { at_us, spent_us: meters.iter().filter_map(spent).collect() })
        };
        let delivered = marks.iter().find(|(stage, _)| *stage == Stage::Delivered);
        let ahead_us = delivered.map(|&(_, at)| self.0.clocks.lock().all_ahead(at));
        let marks = marks.iter().map(mark).collect();
        Note {
            batch,
            marks,
            source,
            bytes,
            ahead_us: ahead_us.unwrap_or_default(),
            decider,
            auditors,
        }
    }

    fn update(&self, batch: u64, change: impl FnOnce(&mut Record)) {
        let mut batches = self.0.batches.lock();
        change(batches.records.entry(batch).or_default());
        if batch > batches.newest {
            batches.newest = batch;
            batches.forget(self.now());
        }
    }

    fn series(&self, meter: Meter, change: impl FnOnce(&mut Series)) {
        change(self.0.meters.lock().entry(meter).or_default());
    }

    fn sample(&self, meter: Meter) {
        if let Some(total) = self.0.process.get().and_then(|process| process.machine.total(meter)) {
            self.series(meter, |series| series.push(self.now(), total));
        }
    }
}

fn tick(shared: &Weak<Shared>) {
    let mut last = None;
    for count in 0_u64.. {
        let Some(tracer) = shared.upgrade().map(Tracer) else { return };
        let now = tracer.now();
        let due = last.replace(now).map_or(now, |last| last + TICK.as_micros() as Micros);
        if now - due > STOPPED_US {
            tracer.series(Meter::Stopped, |series| {
                series.begin(due);
                series.end(now);
            });
        }
        if count % TICKS_A_SAMPLE == 0 {
            STALLS.into_iter().chain([Meter::Stolen]).for_each(|meter| tracer.sample(meter));
        }
        drop(tracer);
        thread::sleep(TICK);
    }
}

fn micros_between(earlier_ms: u64, later_ms: u64) -> Micros {
    (later_ms as Micros).wrapping_sub(earlier_ms as Micros).saturating_mul(1000)
}

impl Batches {
    fn forget(&mut self, now: Micros) {
        while let Some((_, oldest)) = self.records.first_key_value()
            && self.records.len() > LEAST_BATCHES
            && (self.records.len() > MOST_BATCHES || oldest.is_before(now - KEPT_US))
        {
            self.records.pop_first();
        }
        let thinned = self.newest.saturating_sub(BATCHES_WITH_ALL_AUDITORS);
        self.records.range_mut(self.thinned..thinned).for_each(|(_, record)| record.thin());
        self.thinned = thinned;
    }
}

impl Record {
    fn has(&self, stage: Stage) -> bool {
        self.marks.iter().any(|&(marked, _)| marked == stage)
    }

    fn mark(&mut self, stage: Stage, at: Micros) {
        if !self.has(stage) {
            self.marks.push((stage, at));
        }
    }

    fn is_before(&self, moment: Micros) -> bool {
        self.marks.iter().all(|&(_, at)| at < moment)
    }

    fn thin(&mut self) {
        self.auditors.retain(|name, _| Some(name) == self.decider.as_ref());
    }

    fn copy(&self, all_auditors: bool) -> Self {
        let is_wanted = |name: &String| all_auditors || Some(name) == self.decider.as_ref();
        let auditors = self.auditors.iter().filter(|(name, _)| is_wanted(name));
        Self {
            marks: self.marks.clone(),
            source: self.source.clone(),
            bytes: self.bytes,
            decider: self.decider.clone(),
            auditors: auditors.map(|(name, note)| (name.clone(), note.clone())).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn note(tracer: &Tracer, batch: u64) -> Option<Note> {
        tracer.notes(batch..=batch, 1, true).pop()
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_keeps_its_waits_and_its_decider_for_an_hour_and_is_then_forgotten() {
        let tracer = Tracer::default();
        for batch in 1..=8000 {
            tracer.reach(batch, Stage::Computed);
            let syncing = tracer.spend(Meter::Sync);
            advance(Duration::from_millis(3)).await;
            drop(syncing);
            advance(Duration::from_millis(497)).await;
            tracer.reach(batch, Stage::Sealed);
            tracer.returned(batch, "quick");
            tracer.returned(batch, "slow");
            tracer.cosigned(batch, Some("slow"));
        }
        let hour_old = note(&tracer, 800).unwrap();
        assert_eq!(hour_old.spent(Meter::Sync, Stage::Computed, Stage::Sealed), 3000);
        assert_eq!(Vec::from_iter(hour_old.auditors.keys()), ["slow"]);
        assert_eq!(note(&tracer, 8000).unwrap().auditors.len(), 2);
        assert_eq!(note(&tracer, 100), None);
    }

    #[test]
    fn an_auditor_cannot_fill_a_feed_server_or_say_when_its_cosignature_came() {
        let tracer = Tracer::default();
        tracer.reach(1, Stage::Delivered);
        let marks = BTreeMap::from([(Stage::Returned, Mark::default())]);
        for batch in (0..10_000).chain([u64::MAX]) {
            let told = Note { batch, marks: marks.clone(), ..Note::default() };
            tracer.keep_auditors_note("auditor", told);
        }
        let notes = tracer.notes(0..=u64::MAX, usize::MAX, true);
        assert_eq!(notes.len() as u64, 1 + MOST_BATCHES_AHEAD);
        assert_eq!(notes[0].auditors["auditor"].at(Stage::Returned), None);
    }
}
