//! Times the engine alone, and prints one line of JSON.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench_harness::measure::{Cost, Timing, megabytes, memory_mb, milliseconds, percentile};
use bench_harness::rootbook::{FromUpdate, Rootbook};
use bench_harness::traffic::{Mix, Traffic};
use clap::Parser;
use rootbook_lanes::Lanes;
use rootbook_protocol::{BlindRecord, OpenRecord};
use rootbook_store::Settings;
use serde_json::json;

/// As in the `rootbook` command.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROOFS: usize = 100_000;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    entries: u64,
    /// Changes in a batch.
    #[arg(long, default_value_t = 50_000)]
    changes: u64,
    /// The largest batch that the store is told to expect, if that is more than `--changes`.
    #[arg(long, default_value_t = Settings::default().largest_batch)]
    largest_batch: u64,
    #[arg(long, value_enum, default_value_t = Mix::Uniform)]
    mix: Mix,
    /// Untimed batches: by default a full window and then a whole cycle of folding.
    #[arg(long, default_value_t = 700)]
    warm_up: u64,
    /// Timed batches.
    #[arg(long, default_value_t = 600)]
    batches: u64,
    /// Empty batches after those, before the sizes are taken.
    #[arg(long, default_value_t = 0)]
    idle: u64,
    /// Close timed batches at this cadence, with folding running freely. With 0, a batch follows as
    /// soon as the step of folding after the last one ends.
    #[arg(long, default_value_t = 0)]
    interval_ms: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Keep blind records, as most auditors do.
    #[arg(long)]
    blind: bool,
    /// avx512, sha-ni or portable. By default the fastest.
    #[arg(long)]
    lanes: Option<String>,
    #[arg(long, default_value_t = Settings::default().retained_versions)]
    versions: usize,
    #[arg(long, default_value_t = Settings::default().bucket_capacity)]
    bucket_capacity: usize,
    #[arg(long, default_value_t = Settings::default().fold_cycle_batches)]
    fold_cycle: u64,
    /// The memory that the store is told it has.
    #[arg(long, default_value_t = 0)]
    memory_mib: u64,
    /// A control group's limit file, which is set to that memory before the timed batches. The
    /// script `capped` passes it.
    #[arg(long)]
    cap: Option<PathBuf>,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.blind { run::<BlindRecord>(&args) } else { run::<OpenRecord>(&args) }
}

fn run<R: FromUpdate>(args: &Args) -> Result<()> {
    let is_chosen = |lanes: &Lanes| args.lanes.as_ref().is_none_or(|name| name == lanes.name());
    let lanes = Lanes::available().find(is_chosen).context("no such back end on this processor")?;
    let settings = Settings {
        retained_versions: args.versions,
        bucket_capacity: args.bucket_capacity,
        memory_mib: args.memory_mib,
        largest_batch: args.changes.max(args.largest_batch),
        fold_cycle_batches: args.fold_cycle,
        ..Settings::default()
    };
    let folder = tempfile::tempdir_in(&args.folder)?;
    let mut engine = Rootbook::<R>::new(folder.path(), args.threads, lanes, settings)?;
    engine.write_genesis(args.entries)?;
    let start = Instant::now();
    engine.open()?;
    let opening = start.elapsed();

    let mut traffic = Traffic::new(args.mix, args.entries);
    run_untimed(&mut engine, &mut traffic, args.warm_up, args.changes)?;
    if let Some(limit) = &args.cap {
        std::fs::write(limit, (args.memory_mib << 20).to_string()).context("cannot set the cap")?;
    }
    eprintln!("warmed up");

    let (mut timings, mut folds, mut cost, mut replay) =
        (Vec::new(), Vec::new(), Cost::default(), 0);
    let (interval, mut close) = (Duration::from_millis(args.interval_ms), Instant::now());
    for _ in 0..args.batches {
        let batch: Arc<[_]> = traffic.batch(args.changes).into();
        let before = Cost::so_far();
        close += interval;
        std::thread::sleep(close.saturating_duration_since(Instant::now()));
        timings.push(engine.commit(&batch)?);
        engine.start_folding()?;
        if interval.is_zero() {
            folds.push(engine.finish_folding()?);
        }
        cost.add_since(before);
        replay = replay.max(engine.replay_batches());
    }
    engine.finish_folding()?;
    run_untimed(&mut engine, &mut traffic, args.idle, 0)?;
    ensure!(engine.crown().entries() == traffic.entries(), "the count of entries is wrong");

    let (memory, usage) = (memory_mb(), engine.usage());
    let root_of = |timings: &[Timing], percent| {
        percentile(timings.iter().filter_map(|timing| timing.root), percent)
    };
    let root = |percent| root_of(&timings, percent);
    let durable = |percent| percentile(timings.iter().map(|timing| timing.durable), percent);
    let batches = args.batches.max(1);
    let report = json!({
        "entries": args.entries, "batches": args.batches, "changes": args.changes, "mix": args.mix, "blind": args.blind,
        "lanes": lanes.name(), "bucket_capacity": args.bucket_capacity, "versions": args.versions,
        "largest_batch": args.changes.max(args.largest_batch),
        "memory_mib": args.memory_mib, "interval_ms": args.interval_ms, "capped": args.cap.is_some(),
        "root_p50_ms": root(50), "root_p99_ms": root(99), "root_max_ms": root(100),
        "root_p50_ms_by_100": Vec::from_iter(timings.chunks(100).map(|some| root_of(some, 50))),
        "root_max_ms_by_100": Vec::from_iter(timings.chunks(100).map(|some| root_of(some, 100))),
        "durable_p50_ms": durable(50), "durable_p99_ms": durable(99), "durable_max_ms": durable(100),
        "over_500_ms": timings.iter().filter(|timing| timing.durable.as_millis() >= 500).count(),
        "fold_p50_ms": percentile(folds, 50), "cpu_ms": milliseconds(cost.cpu / batches as u32),
        "read_mb": megabytes(cost.read_bytes / batches),
        "reads": cost.reads / batches,
        "written_mb": megabytes(cost.written_bytes / batches),
        "memory_mb": memory, "tree_mb": megabytes(usage.tree), "overlay_mb": megabytes(engine.overlay_bytes()),
        "index_mb": megabytes(usage.index), "disk_mb": megabytes(usage.disk),
        "proofs_per_s": proofs_per_second(&engine, &mut traffic)?,
        "open_ms": milliseconds(opening), "replay_batches": replay,
        "root": engine.crown().root().to_hex()[..16],
    });
    println!("{report}");
    Ok(())
}

fn run_untimed<R: FromUpdate>(
    engine: &mut Rootbook<R>,
    traffic: &mut Traffic,
    batches: u64,
    changes: u64,
) -> Result<()> {
    for _ in 0..batches {
        engine.commit(&traffic.batch(changes).into())?;
        engine.start_folding()?;
        engine.finish_folding()?;
    }
    Ok(())
}

/// On one core, spread over all retained roots. Each is verified, outside the timing.
fn proofs_per_second<R: FromUpdate>(engine: &Rootbook<R>, traffic: &mut Traffic) -> Result<u64> {
    let (mut spent, mut count) = (Duration::ZERO, 0);
    while count < PROOFS && spent.as_secs() < 2 {
        let start = Instant::now();
        let proofs = (0..100).map(|age| engine.prove(&traffic.any_key(), age));
        let proofs = proofs.collect::<Result<Vec<_>>>()?;
        (spent, count) = (spent + start.elapsed(), count + proofs.len());
        ensure!(proofs.iter().all(|proof| proof.holds()), "a proof does not verify");
    }
    Ok((count as f64 / spent.as_secs_f64()) as u64)
}
