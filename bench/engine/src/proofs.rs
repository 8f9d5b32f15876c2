//! One thread that proves entries at every retained root, while batches are committed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench_harness::measure::{percentile, thread_cpu};
use bench_harness::traffic::scramble;
use rootbook_replica::{PinError, ProveError, Reader};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::json;

use crate::books::Books;
use crate::runs::{Report, fields};

/// Proofs between two readings of the thread's clock, which is a system call.
const ROUND: u64 = 64;

pub fn during(
    reader: &Reader,
    books: &Books,
    core: Option<usize>,
    work: impl FnOnce() -> Result<()>,
) -> Result<Report> {
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let prover = scope.spawn(|| prove_until(&is_done, reader, books, core));
        let outcome = work();
        is_done.store(true, Relaxed);
        outcome.and(prover.join().expect("a panic ends the process"))
    })
}

/// Each proof is made alone, and verified outside the timing.
fn prove_until(
    is_done: &AtomicBool,
    reader: &Reader,
    books: &Books,
    core: Option<usize>,
) -> Result<Report> {
    if let Some(core) = core {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).context("cannot move to --proof-core")?;
    }
    let (mut delays, mut cpu, mut draws) = (Vec::new(), Duration::ZERO, 0..);
    while !is_done.load(Relaxed) || delays.is_empty() {
        let draws = Vec::from_iter(draws.by_ref().take(ROUND as usize));
        let entries = Vec::from_iter(draws.iter().map(|&draw| books.lasting_entry(draw)));
        let (wanted, mut proved) = (books.records(&entries), Vec::new());
        let before = thread_cpu();
        for ((path, record), draw) in wanted.into_iter().zip(draws) {
            let start = Instant::now();
            let window = reader.window().context("the replica shows no batch")?;
            let age = scramble(!draw) % (*window.end() - *window.start() + 1);
            // The oldest root may leave the window at any moment.
            let pinned = match reader.pin(*window.end() - age) {
                Err(PinError::TooOld { .. }) => continue,
                pinned => pinned?,
            };
            let walk = match pinned.prove(&path) {
                Err(ProveError::Pruned) => continue,
                walk => walk?,
            };
            delays.push(start.elapsed());
            proved.push((path, record.tag, walk, pinned));
        }
        cpu += thread_cpu() - before;
        for (path, tag, (proof, record), pinned) in proved {
            let root = pinned.published().header().post_root;
            ensure!(proof.hash(&path, 0).0 == root.0, "a proof does not verify");
            let record = record.filter(|record| record.tag == tag);
            let leaf = record.and_then(|record| record.blind(pinned.assets()));
            ensure!(leaf.is_some() && leaf == proof.end, "a proof is not of its entry");
        }
    }
    let in_microseconds = || delays.iter().map(|&delay| delay * 1000);
    Ok(fields(json!({
        "proofs": delays.len(),
        "proof_cpu_us": percentile([cpu * 1000 / delays.len() as u32], 100),
        "proof_p50_us": percentile(in_microseconds(), 50),
        "proof_p99_us": percentile(in_microseconds(), 99),
        "proof_max_us": percentile(in_microseconds(), 100),
        "proofs_over_1_ms": delays.iter().filter(|delay| delay.as_micros() > 1000).count(),
    })))
}
