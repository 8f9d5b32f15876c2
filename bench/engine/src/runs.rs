//! The ways of sending batches, and what is reported of each.

use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bench_harness::measure::{Cost, megabytes, memory_mb, milliseconds, percentile};
use clap::ValueEnum;
use rootbook_io::Workers;
use rootbook_protocol::Root;
use serde_json::{Map, Value, json};

use crate::Args;
use crate::floor::{Floor, blocks_hashed};

pub type Report = Map<String, Value>;

/// A layer of the engine under test, with the traffic for it.
pub trait Subject {
    type Batch;

    /// The next batch, in the parts that will arrive. Each is a range of its changes.
    fn draw(&mut self, parts: &[Range<u64>]) -> Result<Self::Batch>;
    /// Commits a batch whose last part arrives at `close`, and the others each a `gap` earlier.
    fn commit(&mut self, batch: Self::Batch, close: Instant, gap: Duration) -> Result<Timing>;
    /// Waits for the step of upkeep that the last batch set off, if batches set them off.
    fn finish_step(&mut self) -> Result<()> {
        Ok(())
    }
    /// Waits until no compaction is due, and says when the last of it ended.
    fn finish_upkeep(&mut self) -> Result<Instant> {
        self.finish_step().map(|()| Instant::now())
    }
    fn state(&self) -> State;
    fn workers(&self) -> Arc<dyn Workers>;

    /// Runs `work` while another thread fetches proofs, and reports on those.
    fn prove_during(&mut self, _work: impl FnOnce(&mut Self) -> Result<()>) -> Result<Report> {
        bail!("proofs during commits need --layer ledger")
    }

    /// Forgets all that is in memory, and says how long it took to come back to the same root.
    fn restart(&mut self) -> Result<Duration> {
        bail!("a restart needs --layer ledger")
    }
}

/// From a batch's close.
pub struct Timing {
    /// The end of the first stage: keys are hashed and dealt to slices, or all rows are applied.
    pub first_stage: Duration,
    /// The root, or the signed header.
    pub root: Duration,
    pub durable: Option<Duration>,
}

pub struct State {
    pub root: Root,
    pub entries: u64,
    /// How many batches a restart would replay for the slice that is furthest behind.
    pub replay_batches: u64,
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Pace {
    BackToBack,
    Whole,
    Streamed,
    Rush,
    Sustained,
    Idle,
    Proofs,
    Restart,
}

#[derive(Clone)]
pub struct Run {
    pace: Pace,
    batches: u32,
}

impl FromStr for Run {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, batches) = text.split_once(':').unwrap_or((text, "100"));
        let batches = batches.parse().ok().filter(|&batches| batches > 0);
        let batches = batches.ok_or("the count of batches must be a number above 0")?;
        Ok(Self { pace: Pace::from_str(name, false)?, batches })
    }
}

pub fn warm_up(args: &Args, subject: &mut impl Subject) -> Result<()> {
    for _ in 0..args.warm_up {
        let batch = subject.draw(&cut(args.changes, 1, 0))?;
        subject.commit(batch, Instant::now(), Duration::ZERO)?;
    }
    subject.finish_upkeep().map(drop)
}

pub fn sleep_until(moment: Instant) {
    std::thread::sleep(moment.saturating_duration_since(Instant::now()));
}

/// What the batches of one run took.
#[derive(Default)]
struct Sample {
    timings: Vec<Timing>,
    /// Drawing the traffic is left out of both.
    cost: Cost,
    elapsed: Duration,
    /// Until the last batch was done, with compaction perhaps still due.
    burst: Option<Duration>,
    blocks: Option<u64>,
    replay_batches: u64,
}

impl Sample {
    fn count<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (before, start) = (Cost::so_far(), Instant::now());
        let outcome = work(self);
        self.elapsed += start.elapsed();
        self.cost.add_since(before);
        outcome
    }

    fn commit<S: Subject>(
        &mut self,
        subject: &mut S,
        batch: S::Batch,
        close: Instant,
        gap: Duration,
    ) -> Result<()> {
        self.timings.push(subject.commit(batch, close, gap)?);
        Ok(())
    }

    fn commit_all<S: Subject>(&mut self, subject: &mut S, batches: Vec<S::Batch>) -> Result<()> {
        let commit = |batch| self.commit(subject, batch, Instant::now(), Duration::ZERO);
        batches.into_iter().try_for_each(commit)
    }
}

impl Run {
    pub fn time<S: Subject>(&self, args: &Args, subject: &mut S) -> Result<Report> {
        let name = self.pace.to_possible_value().expect("no pace is hidden");
        let mut report = fields(json!({ "run": name.get_name(), "lanes": args.lanes()?.name() }));
        let (mut sample, blocks_before) = (Sample::default(), blocks_hashed());
        let whole = cut(args.changes, 1, 0);
        match self.pace {
            Pace::BackToBack => self.one_by_one(subject, args.changes, &mut sample)?,
            Pace::Idle => self.one_by_one(subject, 0, &mut sample)?,
            Pace::Whole => self.on_schedule(args, subject, &whole, &mut sample)?,
            Pace::Streamed | Pace::Rush => {
                let parts = (args.interval_ms / args.step_ms.max(1)).max(1);
                let rush = if self.pace == Pace::Rush { args.changes / 5 } else { 0 };
                self.on_schedule(args, subject, &cut(args.changes, parts, rush), &mut sample)?;
            }
            Pace::Sustained => sustain(self.draw_all(subject, &whole)?, subject, &mut sample)?,
            Pace::Proofs => {
                ensure!(args.serves_proofs, "proofs need --serves-proofs");
                let batches = self.draw_all(subject, &whole)?;
                let commit_all = |it: &mut S| sample.count(|out| out.commit_all(it, batches));
                report.extend(subject.prove_during(commit_all)?);
                subject.finish_upkeep()?;
            }
            Pace::Restart => {
                report.insert("replay_batches".into(), subject.state().replay_batches.into());
                report.insert("restart_ms".into(), milliseconds(subject.restart()?).into());
                return Ok(report);
            }
        }
        sample.blocks = blocks_hashed().zip(blocks_before).map(|(after, before)| after - before);
        subject.finish_step()?;
        report.extend(self.describe(args, subject, &sample)?);
        report.retain(|_, value| !value.is_null());
        Ok(report)
    }

    fn one_by_one(&self, subject: &mut impl Subject, changes: u64, out: &mut Sample) -> Result<()> {
        for _ in 0..self.batches {
            let batch = subject.draw(&cut(changes, 1, 0))?;
            out.count(|out| {
                out.commit(subject, batch, Instant::now(), Duration::ZERO)?;
                subject.finish_step()
            })?;
            out.replay_batches = out.replay_batches.max(subject.state().replay_batches);
        }
        Ok(())
    }

    /// The load is open-loop: a batch is timed from its scheduled close, however late it starts.
    fn on_schedule<S: Subject>(
        &self,
        args: &Args,
        subject: &mut S,
        parts: &[Range<u64>],
        out: &mut Sample,
    ) -> Result<()> {
        let batches = self.draw_all(subject, parts)?;
        let (interval, start) = (Duration::from_millis(args.interval_ms.into()), Instant::now());
        out.count(|out| {
            for (batch, number) in batches.into_iter().zip(1..) {
                out.commit(
                    subject,
                    batch,
                    start + interval * number,
                    interval / parts.len() as u32,
                )?;
            }
            Ok(())
        })
    }

    fn draw_all<S: Subject>(&self, from: &mut S, parts: &[Range<u64>]) -> Result<Vec<S::Batch>> {
        (0..self.batches).map(|_| from.draw(parts)).collect()
    }

    fn describe(&self, args: &Args, subject: &impl Subject, sample: &Sample) -> Result<Report> {
        let Sample { timings, cost, .. } = sample;
        let (state, batches) = (subject.state(), u64::from(self.batches));
        let root = |percent| percentile(timings.iter().map(|it| it.root), percent);
        let durable = |percent| percentile(timings.iter().filter_map(|it| it.durable), percent);
        let interval = Duration::from_millis(args.interval_ms.into());
        let changes = (batches * args.changes).max(1) as f64;
        let each_change = |total: u64| (100.0 * total as f64 / changes).round() / 100.0;
        let is_flat_out = matches!(self.pace, Pace::Sustained | Pace::BackToBack);
        let rate = |time: Duration| (changes / time.as_secs_f64()) as u64;
        let floor = Floor::new(args, state.entries, &*subject.workers())?;
        Ok(fields(json!({
            "batches": batches,
            "root_p50_ms": root(50), "root_p99_ms": root(99), "root_max_ms": root(100),
            "floor_ms": milliseconds(floor.keys + floor.tree + floor.digests),
            "first_stage_p50_ms": percentile(timings.iter().map(|it| it.first_stage), 50),
            "floor_of_keys_ms": milliseconds(floor.keys),
            "floor_of_tree_ms": milliseconds(floor.tree),
            "floor_of_digests_ms": milliseconds(floor.digests),
            "durable_p50_ms": durable(50), "durable_p99_ms": durable(99),
            "late": timings.iter().filter(|it| it.durable.unwrap_or(it.root) >= interval).count(),
            "changes_per_s": is_flat_out.then(|| rate(sample.elapsed)),
            "burst_changes_per_s": sample.burst.map(rate),
            "cpu_ms": milliseconds(cost.cpu / self.batches),
            "blocks_a_change": sample.blocks.map(each_change),
            "floor_blocks_a_change": floor.blocks_a_change.round(),
            "reads_a_change": each_change(cost.reads),
            "read_mb": megabytes(cost.read_bytes / batches),
            "written_mb": megabytes(cost.written_bytes / batches),
            "memory_mb": memory_mb(), "disk_mb": megabytes(state.disk_bytes),
            "replay_batches": sample.replay_batches.max(state.replay_batches),
            "root": state.root.to_hex()[..16],
        })))
    }
}

/// Even parts, but for `rush` more changes in the last.
fn cut(changes: u64, parts: u32, rush: u64) -> Vec<Range<u64>> {
    let start = |part: u32| match part == parts {
        true => changes,
        false => (changes - rush) * u64::from(part) / u64::from(parts),
    };
    (0..parts).map(|part| start(part)..start(part + 1)).collect()
}

/// The time runs until compaction has caught up. A store owes at most one cycle of compaction, so on the
/// ledger layer, where batches do not wait for it, a longer run than that would flatter the rate.
fn sustain<S: Subject>(batches: Vec<S::Batch>, subject: &mut S, out: &mut Sample) -> Result<()> {
    let start = Instant::now();
    let end = out.count(|out| {
        out.commit_all(subject, batches)?;
        out.burst = Some(start.elapsed());
        subject.finish_upkeep()
    })?;
    out.elapsed = end - start;
    Ok(())
}

pub fn fields(object: Value) -> Report {
    let Value::Object(fields) = object else { unreachable!("reports are objects") };
    fields
}

/// The size of the files directly in a folder.
pub fn folder_bytes(folder: &std::path::Path) -> u64 {
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}
