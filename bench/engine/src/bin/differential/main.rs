//! Runs the store beside a plain map, whose hashes are rebuilt from the definition for every batch.
//!
//! A run is a series of ledgers, each with settings drawn from its own seed. Their batches come in
//! steps, are refused, discarded and stacked, and grow and shrink the ledger. Meanwhile one thread
//! compacts and scrubs, and another proves at every retained root. Now and then the store restarts.

mod model;
mod onlookers;
mod trial;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use clap::Parser;
use rootbook_io::{OsDisk, Threads};
use rootbook_protocol::{BlindRecord, OpenRecord};

use crate::trial::{Counts, Plan, Trial};

#[derive(Parser)]
struct Args {
    /// How many changes to publish in all.
    #[arg(long, default_value_t = 100_000_000)]
    changes: u64,
    /// The seed of the first ledger. A seed fixes the batches, but not the timing of the threads.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Ledgers run side by side. Each takes about four cores and up to 2 GB.
    #[arg(long, default_value_t = 2)]
    at_once: usize,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (seeds, total) = (AtomicU64::new(args.seed), Mutex::new(Counts::default()));
    let run_ledgers = || {
        while total.lock().unwrap().changes < args.changes {
            let seed = seeds.fetch_add(1, Relaxed);
            match run_ledger(&args, seed) {
                Ok(counts) => total.lock().unwrap().add(&counts),
                Err(error) => {
                    eprintln!("Seed {seed} failed: {error:?}\n{:?}", Plan::draw(seed));
                    std::process::exit(1);
                }
            }
            eprintln!("Seed {seed} passed. {} changes so far.", total.lock().unwrap().changes);
        }
    };
    std::thread::scope(|scope| (0..args.at_once).for_each(|_| _ = scope.spawn(run_ledgers)));
    let (ledgers, total) = (seeds.into_inner() - args.seed, total.into_inner()?);
    println!("The store and the model agreed on {ledgers} ledgers. {total:?}");
    Ok(())
}

fn run_ledger(args: &Args, seed: u64) -> Result<Counts> {
    let (plan, folder) = (Plan::draw(seed), tempfile::tempdir_in(&args.folder)?);
    let (disk, workers) = (Arc::new(OsDisk::lock(folder.path())?), Arc::new(Threads::new(3)?));
    match plan.is_blind {
        true => Trial::<BlindRecord>::run(plan, disk, workers),
        false => Trial::<OpenRecord>::run(plan, disk, workers),
    }
}
