//! The engine and its peers on the same batches, each in a process of its own.
//!
//! Every system gets unsorted 32-byte keys, and must hash them with SHA-256 if it wants them spread.
//! Durable means that the root is known and an `fsync` has covered all that recovery needs.

mod firewood;
#[cfg(feature = "jmt")]
mod jmt;
mod nomt;
mod qmdb;
mod rootbook;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench_harness::measure::{Cost, Timing, megabytes, memory_mb, milliseconds, percentile};
use bench_harness::traffic::{Key, Mix, Traffic, Update, genesis};
use clap::{Parser, ValueEnum};
use serde_json::json;

use crate::qmdb::Variant;

const RETAINED_ROOTS: usize = 100;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    entries: u64,
    /// Changes in a batch.
    #[arg(long, default_value_t = 50_000)]
    changes: u64,
    /// The systems to run.
    #[arg(long, value_delimiter = ',', default_value = "rootbook,nomt,firewood,jmt,qmdb")]
    systems: Vec<Name>,
    /// Untimed batches. By default as many as each system needs to reach its steady state.
    #[arg(long)]
    warm_up: Option<u64>,
    /// Timed batches. By default fewer for the systems that take seconds over each.
    #[arg(long)]
    batches: Option<u64>,
    /// By default one for each core that the process may use, up to 8.
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, |n| n.get().min(8)))]
    threads: usize,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
    /// Print a line of JSON for each system.
    #[arg(long)]
    json: bool,
    #[arg(long, hide = true)]
    child: Option<Name>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    Rootbook,
    Nomt,
    Firewood,
    Jmt,
    Qmdb,
    /// QMDB through its slower interface, which only writes.
    QmdbPlain,
    /// The form of QMDB that cannot prove a value to be current.
    QmdbAny,
}

impl std::fmt::Display for Name {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.pad(self.to_possible_value().expect("no name is skipped").get_name())
    }
}

/// What a system is set up for.
struct Setup<'a> {
    folder: &'a Path,
    entries: u64,
    threads: usize,
}

trait System {
    /// Untimed and timed batches.
    fn batches(&self) -> (u64, u64);

    fn load(&mut self, entries: u64) -> Result<()> {
        const STEP: u64 = 1_000_000;
        for first in (0..entries).step_by(STEP as usize) {
            self.commit(&(first..entries.min(first + STEP)).map(genesis).collect())?;
        }
        Ok(())
    }

    /// For trees that would otherwise rewrite most of their pages with every step.
    fn load_in_path_order(&mut self, entries: u64, step: usize) -> Result<()> {
        use rayon::prelude::*;
        let mut updates: Vec<_> = (0..entries).into_par_iter().map(genesis).collect();
        updates.par_sort_by_cached_key(|update| path(&update.key));
        updates.chunks(step).try_for_each(|part| self.commit(&part.into()).map(drop))
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing>;

    /// Pruning or folding that follows a batch. It counts as CPU and writes, not as latency.
    fn tidy(&mut self) -> Result<()> {
        Ok(())
    }

    fn proves(&self) -> bool {
        true
    }

    /// Proves each key under the newest root, on the calling thread.
    fn prove(&mut self, keys: &[Key]) -> Result<()>;
}

/// What the peers store for an entry: a 16-byte amount and an asset's name.
fn value(update: &Update) -> Option<[u8; 24]> {
    let mut value = *b"................ASSET...";
    value[..16].copy_from_slice(&u128::from(update.amount).to_be_bytes());
    (update.amount != 0).then_some(value)
}

fn path(key: &Key) -> Key {
    use sha2::Digest;
    sha2::Sha256::digest(key).into()
}

/// Hashes and sorts a batch on all threads.
fn by_path(updates: &[Update]) -> Vec<(Key, Option<[u8; 24]>)> {
    use rayon::prelude::*;
    let mut hashed: Vec<_> =
        updates.par_iter().map(|update| (path(&update.key), value(update))).collect();
    hashed.par_sort_unstable_by_key(|&(path, _)| path);
    hashed
}

fn main() -> Result<()> {
    let args = Args::parse();
    let Some(name) = args.child else {
        let mut failed = Vec::new();
        for name in args.systems.iter().map(Name::to_string) {
            let mut child = Command::new(std::env::current_exe()?);
            if !child.args(std::env::args_os().skip(1)).args(["--child", &name]).status()?.success()
            {
                failed.push(name);
            }
        }
        ensure!(failed.is_empty(), "these did not finish: {}", failed.join(", "));
        return Ok(());
    };

    rayon::ThreadPoolBuilder::new().num_threads(args.threads).build_global()?;
    let folder = tempfile::tempdir_in(&args.folder)?;
    let setup = Setup { folder: folder.path(), entries: args.entries, threads: args.threads };
    let run = |system: &mut dyn System| run(&args, name, system);
    match name {
        Name::Rootbook => run(&mut rootbook::open(&setup)?),
        Name::Nomt => run(&mut nomt::open(&setup)?),
        Name::Firewood => run(&mut firewood::open(&setup)?),
        #[cfg(feature = "jmt")]
        Name::Jmt => run(&mut jmt::open(&setup)?),
        #[cfg(not(feature = "jmt"))]
        Name::Jmt => anyhow::bail!("this build lacks the feature `jmt`"),
        Name::Qmdb => qmdb::with(&setup, Variant::Staged, run),
        Name::QmdbPlain => qmdb::with(&setup, Variant::Plain, run),
        Name::QmdbAny => qmdb::with(&setup, Variant::Any, run),
    }
}

fn run(args: &Args, name: Name, system: &mut dyn System) -> Result<()> {
    let start = Instant::now();
    system.load(args.entries)?;
    let loading = start.elapsed();
    bench_harness::allocator::keep_freed_memory();
    let warm_up = args.warm_up.unwrap_or(system.batches().0);
    let batches = args.batches.unwrap_or(system.batches().1).max(1);

    let mut traffic = Traffic::new(Mix::Uniform, args.entries);
    let (mut timings, mut cost) = (Vec::new(), Cost::default());
    for batch in 0..warm_up + batches {
        let updates = traffic.batch(args.changes).into();
        let before = Cost::so_far();
        let timing = system.commit(&updates)?;
        system.tidy()?;
        if batch >= warm_up {
            cost.add_since(before);
            timings.push(timing);
        }
    }

    let (mut spent, mut proofs) = (Duration::ZERO, 0);
    while system.proves() && spent.as_secs() < 2 {
        let keys: Vec<_> = (0..1000).map(|_| traffic.any_key()).collect();
        let start = Instant::now();
        system.prove(&keys)?;
        (spent, proofs) = (spent + start.elapsed(), proofs + keys.len());
    }

    let durable = |percent| percentile(timings.iter().map(|timing| timing.durable), percent);
    let report = json!({
        "system": name.to_string(),
        "root_p50_ms": percentile(timings.iter().filter_map(|timing| timing.root), 50),
        "durable_p50_ms": durable(50),
        "durable_p99_ms": durable(99),
        "cpu_ms": milliseconds(cost.cpu / batches as u32),
        "written_mb": megabytes(cost.written_bytes / batches),
        "proofs_per_s": (proofs > 0).then(|| (proofs as f64 / spent.as_secs_f64()) as u64),
        "memory_mb": memory_mb(),
        "load_s": loading.as_secs(),
        "batches": batches,
    });
    if args.json {
        println!("{report}");
    } else {
        let fields = report.as_object().into_iter().flatten().skip(1);
        let fields: Vec<_> = fields.map(|(field, value)| format!("{field} {value}")).collect();
        println!("{name:10} {}", fields.join("  "));
    }
    Ok(())
}
