//! Runs the whole product on one thread, over a simulated network, disk and clock, under faults.
//! A seed decides everything, so it replays its run.

mod books;
mod clock;
mod exchange;
mod faults;
mod folders;
mod forks;
mod machine;
mod notebook;
mod observer;
mod operator;
mod points;
mod process;
mod run;
mod shape;
mod spool;
mod supervisor;
mod users;
mod volumes;
mod world;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::{env, fs, io, thread};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::run::Tally;
use crate::shape::{Mode, Theme};

#[derive(Parser)]
#[command(about)]
enum Arguments {
    /// Run many seeds, and name those that fail
    Search {
        count: usize,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// By default, one for each core
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
        /// Take only the seeds with this theme
        #[arg(long)]
        only: Option<Theme>,
        /// Start no more seeds once one has failed
        #[arg(long)]
        fail_fast: bool,
        #[command(flatten)]
        mode: Mode,
    },
    /// Run one seed. RUST_LOG=info shows the faults and every node's log
    Replay {
        seed: u64,
        /// Leave the cluster folder and the record in this folder
        #[arg(long, value_name = "DIR")]
        keep: Option<PathBuf>,
        #[command(flatten)]
        mode: Mode,
    },
}

/// One seed in this many is run twice, to see that it replays.
const REPLAY_EVERY: u64 = 20;

fn main() -> Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Search { count, first, jobs, only, fail_fast, mode } => {
            let jobs = jobs.map_or_else(thread::available_parallelism, Ok)?;
            let seeds = (first..).filter(|&seed| only.is_none_or(|only| Theme::of(seed) == only));
            Ok(search(seeds.take(count), jobs, fail_fast, mode))
        }
        Arguments::Replay { seed, keep, mode } => {
            let scratch = keep.is_none().then(scratch).transpose()?;
            for folder in keep.as_deref().into_iter().chain(scratch.as_ref().map(TempDir::path)) {
                fs::create_dir_all(folder)?;
                env::set_current_dir(folder)?;
            }
            run::run(seed, mode)?.print();
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// In memory if that can be had, since the product syncs every file that it writes.
fn scratch() -> io::Result<TempDir> {
    TempDir::with_prefix_in("rootbook-", "/dev/shm").or_else(|_| TempDir::new())
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: u64,
    counts: Vec<(String, u64)>,
    /// How many seeds reached each named point.
    points: BTreeMap<String, u64>,
}

impl Totals {
    fn add(&mut self, Tally { mut counts, points, .. }: Tally) {
        counts.iter_mut().zip(&self.counts).for_each(|(new, old)| new.1 += old.1);
        (self.passed, self.counts) = (self.passed + 1, counts);
        points.into_keys().for_each(|name| *self.points.entry(name).or_default() += 1);
    }
}

fn search(
    seeds: impl Iterator<Item = u64> + Send,
    jobs: NonZero<usize>,
    fail_fast: bool,
    mode: Mode,
) -> ExitCode {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Totals::default()));
    let work = || {
        let next = || seeds.lock().next().filter(|_| !fail_fast || totals.lock().failed == 0);
        while let Some(seed) = next() {
            match run_checking_replay(seed, mode) {
                Ok(tally) => totals.lock().add(tally),
                Err(error) => {
                    totals.lock().failed += 1;
                    println!("seed {seed}: {error:.700}");
                }
            }
        }
    };
    thread::scope(|scope| (0..jobs.get()).for_each(|_| drop(scope.spawn(work))));
    let Totals { passed, failed, counts, points } = totals.into_inner();
    points::report(&points);
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    println!("{}", counts.join(", "));
    println!("{passed} passed, {failed} failed");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_checking_replay(seed: u64, mode: Mode) -> Result<Tally> {
    let tally = run_apart(seed, mode)?;
    ensure!(
        !seed.is_multiple_of(REPLAY_EVERY) || run_apart(seed, mode)? == tally,
        "it does not replay"
    );
    Ok(tally)
}

/// Each seed gets a process, so that a panic fails one seed and no library's state carries over.
fn run_apart(seed: u64, mode: Mode) -> Result<Tally> {
    let mut command = Command::new(env::current_exe()?);
    command.args(["replay", &seed.to_string()]).env_remove("RUST_LOG").env("RUST_BACKTRACE", "0");
    // It is this process's to remove, since a panic would leave it behind.
    let folder = scratch()?;
    command.arg("--keep").arg(folder.path()).env("RAYON_NUM_THREADS", "1");
    command.args(mode.ranges.then_some("--ranges")).args(mode.workers.then_some("--workers"));
    command.args(mode.members.then_some("--members"));
    let output = command.output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        bail!("{}", complaint.split_whitespace().collect::<Vec<_>>().join(" "));
    }
    Ok(serde_json::from_slice(&output.stdout)?)
}
