//! Runs a whole cluster's production code on one thread, over a simulated network, disk and clock,
//! under faults. A seed decides everything, so it replays its run.

mod books;
mod check;
mod clients;
mod cluster;
mod faults;
mod host;
mod record;
mod run;

use std::num::NonZero;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, fmt, thread};

use anyhow::{Result, bail, ensure};
use clap::{Args, Parser};
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::run::Tally;

#[derive(Parser)]
#[command(about)]
enum Arguments {
    /// Run many seeds, and name those that fail
    Search {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// By default, one for each core
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Run one seed. RUST_LOG=info shows the faults and every node's log
    Replay {
        seed: u64,
        #[command(flatten)]
        mode: Mode,
    },
}

#[derive(Args, Clone, Copy)]
struct Mode {
    /// Split the proof servers and auditors by key range
    #[arg(long)]
    ranges: bool,
}

/// One seed in this many is run twice, to see that it replays.
const REPLAY_EVERY: u64 = 20;

fn main() -> Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Search { count, first, jobs, mode } => {
            Ok(search(first, count, jobs.map_or_else(thread::available_parallelism, Ok)?, mode))
        }
        Arguments::Replay { seed, mode } => {
            let timer: fn(&mut Writer<'_>) -> fmt::Result =
                |to| write!(to, "{:.3}", host::now().as_secs_f64());
            if let Ok(filter) = EnvFilter::try_from_default_env() {
                let logger = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
                logger.with_ansi(false).with_writer(std::io::stderr).init();
            }
            println!("{}", serde_json::to_string(&run::run(seed, mode.ranges)?)?);
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn search(first: u64, count: u64, jobs: NonZero<usize>, mode: Mode) -> ExitCode {
    let (next, failed, total) =
        (AtomicU64::new(first), AtomicU64::new(0), Mutex::new(Tally::default()));
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in seeds.take_while(|&seed| seed < first + count) {
            match run_checking_replay(seed, mode) {
                Ok(tally) => {
                    let mut total = total.lock();
                    total.faults += tally.faults;
                    total.batches += tally.batches;
                    total.proofs += tally.proofs;
                    total.chunks_tagged_early += tally.chunks_tagged_early;
                }
                Err(error) => {
                    failed.fetch_add(1, Relaxed);
                    println!("seed {seed}: {error:.700}");
                }
            }
        }
    };
    thread::scope(|scope| (0..jobs.get()).for_each(|_| drop(scope.spawn(work))));
    let (Tally { faults, batches, proofs, chunks_tagged_early, .. }, failed) =
        (total.into_inner(), failed.into_inner());
    println!(
        "{faults} faults, {batches} batches, {proofs} proofs, {chunks_tagged_early} chunks tagged early"
    );
    println!("{} passed, {failed} failed", count - failed);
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
    command.args(mode.ranges.then_some("--ranges"));
    let output = command.output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        bail!("{}", complaint.split_whitespace().collect::<Vec<_>>().join(" "));
    }
    Ok(serde_json::from_slice(&output.stdout)?)
}
