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
use super::time::{KEPT_US, Micros};
use super::{Mark, Meter, Note, Reading, Stage};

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
    cores: usize,
    machine: Machine,
}

#[derive(Default)]
struct Batches {
    records: BTreeMap<u64, Record>,
    /// The newest that this node has marked itself.
    newest: u64,
    /// Those before it have no auditor's note but the decider's.
    thinned: u64,
    newest_cosigned: Option<u64>,
    last_source: Option<String>,
}

#[derive(Default)]
struct Record {
    marks: Vec<(Stage, Micros)>,
    source: Option<String>,
    earlier_source: Option<String>,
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
        let cores = thread::available_parallelism().map_or(0, usize::from);
        self.0.process.get_or_init(|| Process { began_us, cores, machine: Machine::open() });
        self.series(Meter::Down, |series| {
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

    /// Marks the time in a batch's header. `now_ms` is by this machine's wall clock.
    pub fn closed(&self, batch: u64, time_ms: u64, now_ms: u64) {
        let age_us = micros_between(time_ms, now_ms);
        let age_us = age_us.saturating_sub(self.0.clocks.lock().exchange_behind());
        self.reached_at(batch, Stage::Closed, self.now().saturating_sub(age_us));
    }

    pub fn delivered(&self, batch: u64, source: &str, bytes: u64) {
        let now = self.stamp();
        let earlier = self.0.batches.lock().last_source.replace(source.into());
        self.update(batch, |record| {
            // A follower that is catching up may read a batch's slices on several streams.
            record.marks.retain(|&(stage, _)| stage != Stage::Delivered);
            record.mark(Stage::Delivered, now);
            record.source = Some(source.into());
            record.earlier_source = earlier.filter(|earlier| earlier != source);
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
        batches.newest_cosigned = batches.newest_cosigned.max(Some(batch));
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
        let Note { batch, mut marks, bytes, round_trip_us, cores, .. } = told;
        marks.remove(&Stage::Returned);
        marks.extend(kept.marks.remove_entry(&Stage::Returned));
        let is_name = |name: &String| name.len() <= MOST_NAME_BYTES;
        let source = told.source.filter(is_name);
        let earlier_source = told.earlier_source.filter(is_name);
        *kept = Note {
            batch,
            marks,
            source,
            earlier_source,
            bytes,
            round_trip_us,
            cores,
            ..Note::default()
        };
    }

    pub fn spend(&self, meter: Meter) -> Spending {
        self.series(meter, |series| series.begin(self.now()));
        Spending(self.clone(), meter)
    }

    /// `peer` has just answered, with `theirs` on its clock, a call that was made at `asked`.
    pub fn hear_clock(&self, peer: &str, asked: Instant, theirs: Micros) {
        self.0.clocks.lock().hear(peer, self.moment(asked), theirs, self.now());
    }

    /// The best recent reading of a peer's clock.
    pub fn clock_of(&self, peer: &str) -> Option<Reading> {
        self.clock_at(peer, self.now())
    }

    pub fn clock_at(&self, peer: &str, at: Micros) -> Option<Reading> {
        self.0.clocks.lock().best(peer, at)
    }

    /// A submit has just come, with the exchange's wall time. Its close times are by that clock.
    pub fn hear_exchange(&self, theirs_ms: u64, now_ms: u64) {
        self.0.clocks.lock().hear_exchange(micros_between(theirs_ms, now_ms));
    }

    /// Up to `count` notes, the newest of those in `range`, oldest first.
    pub fn notes(&self, range: RangeInclusive<u64>, count: usize, all_auditors: bool) -> Vec<Note> {
        if range.is_empty() {
            return Vec::new();
        }
        let notes: Vec<_> = {
            let batches = self.0.batches.lock();
            let newest = batches.records.range(range).rev().take(count);
            newest.map(|(&batch, record)| record.note(batch, all_auditors)).collect()
        };
        notes.into_iter().rev().map(|note| self.complete(note)).collect()
    }

    pub fn newest_cosigned(&self) -> Option<u64> {
        self.0.batches.lock().newest_cosigned
    }

    /// Adds what the meters and the clocks say.
    fn complete(&self, mut note: Note) -> Note {
        let times = note.marks.values().map(|mark| mark.at_us);
        let Some((first, last)) = times.clone().min().zip(times.max()) else { return note };
        for (&meter, series) in &*self.0.meters.lock() {
            let before = series.total_at(first);
            for mark in note.marks.values_mut() {
                let spent = series.total_at(mark.at_us) - before;
                mark.spent_us.extend((spent > 0).then_some((meter, spent)));
            }
            if matches!(meter, Meter::Sync | Meter::AnchorWrite) {
                note.shortest_us.extend(series.shortest_spell(first..=last).map(|it| (meter, it)));
            }
        }
        if let Some((at, source)) = note.at(Stage::Delivered).zip(note.source.as_ref()) {
            let clocks = self.0.clocks.lock();
            note.round_trip_us = clocks.best(source, at).map(|reading| reading.round_trip);
            note.ahead_us = clocks.all_ahead(at);
        }
        note.cores = self.0.process.get().map_or(0, |process| process.cores);
        note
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

    fn note(&self, batch: u64, all_auditors: bool) -> Note {
        let is_wanted = |name: &String| all_auditors || Some(name) == self.decider.as_ref();
        let auditors = self.auditors.iter().filter(|(name, _)| is_wanted(name));
        let mark = |&(stage, at_us): &(Stage, Micros)| (stage, Mark { at_us, ..Mark::default() });
        Note {
            batch,
            marks: self.marks.iter().map(mark).collect(),
            source: self.source.clone(),
            earlier_source: self.earlier_source.clone(),
            bytes: self.bytes,
            decider: self.decider.clone(),
            auditors: auditors.map(|(name, note)| (name.clone(), note.clone())).collect(),
            ..Note::default()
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
