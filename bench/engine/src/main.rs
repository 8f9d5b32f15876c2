//! Times the engine with no network, and prints a line of JSON for each run.

mod books;
mod floor;
mod ledger;
mod proofs;
mod runs;
mod tree;

use std::path::PathBuf;

use anyhow::{Context, Result};
use bench_harness::traffic::Mix;
use clap::{Parser, ValueEnum};
use rootbook_engine::Settings;
use rootbook_hash::Lanes;
use rootbook_protocol::{BlindRecord, OpenRecord};

use crate::ledger::Ledger;
use crate::runs::{Run, Subject};
use crate::tree::Tree;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    entries: u64,
    #[arg(long, value_enum, default_value_t = Layer::Tree)]
    layer: Layer,
    /// What to time, one after another, each as NAME or NAME:BATCHES.
    ///
    /// back-to-back: whole batches, each as soon as the last one is done.
    /// whole: a whole batch at the end of each interval.
    /// streamed: rows come all through the interval, and the time is from the last.
    /// rush: as streamed, but a fifth of the rows come with the close.
    /// sustained: as back-to-back, with the upkeep running beside the batches.
    /// idle: empty batches, which let compaction catch up.
    /// proofs: as sustained, while a thread proves entries at all the retained roots.
    /// restart: from the files on disk to the newest root.
    #[arg(long, value_delimiter = ',', default_value = "back-to-back:600", verbatim_doc_comment)]
    runs: Vec<Run>,
    /// Changes in a batch.
    #[arg(long, default_value_t = 50_000)]
    changes: u64,
    #[arg(long, value_enum, default_value_t = Mix::Uniform)]
    mix: Mix,
    /// Untimed batches: by default a full window and then a whole cycle of compaction.
    #[arg(long, default_value_t = 700)]
    warm_up: u64,
    #[arg(long, default_value_t = 500)]
    interval_ms: u32,
    /// Streamed rows come this often.
    #[arg(long, default_value_t = 5)]
    step_ms: u32,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// A core for the thread that proves. Without it, its delays include waiting for one.
    #[arg(long)]
    proof_core: Option<usize>,
    /// Keep blind records in the tree, as most auditors do.
    #[arg(long)]
    blind: bool,
    /// avx512, sha-ni, avx2 or portable. By default the fastest.
    #[arg(long)]
    lanes: Option<String>,
    /// The memory that the store is told it has.
    #[arg(long, default_value_t = 0)]
    memory_mib: u64,
    /// Keep the hashes that batches replace, as a proof server does. Other nodes keep none.
    #[arg(long)]
    serves_proofs: bool,
    /// Other settings of the store, as JSON: {"retained_versions":1}.
    #[arg(long, default_value = "{}")]
    store: String,
    /// A control group's limit file, which is set to that memory before the timed batches. The
    /// script `capped` passes it.
    #[arg(long)]
    cap: Option<PathBuf>,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Layer {
    /// From unsorted, unhashed keys to the root, beside a synced log.
    Tree,
    /// From packed rows to a signed header, through the calls that a ledger node makes.
    Ledger,
}

impl Args {
    fn lanes(&self) -> Result<Lanes> {
        let is_chosen = |lanes: &Lanes| self.lanes.as_ref().is_none_or(|name| name == lanes.name());
        Lanes::available().find(is_chosen).context("no such back end on this processor")
    }

    fn store(&self) -> Result<Settings> {
        let mut settings: Settings = serde_json::from_str(&self.store).context("in --store")?;
        (settings.memory_mib, settings.serves_proofs) = (self.memory_mib, self.serves_proofs);
        settings.largest_batch = settings.largest_batch.max(self.changes);
        Ok(settings)
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let folder = tempfile::tempdir_in(&args.folder)?;
    match (args.layer, args.blind) {
        (Layer::Tree, false) => measure(&args, Tree::<OpenRecord>::load(&args, folder.path())?),
        (Layer::Tree, true) => measure(&args, Tree::<BlindRecord>::load(&args, folder.path())?),
        (Layer::Ledger, false) => measure(&args, Ledger::load(&args, folder.path())?),
        (Layer::Ledger, true) => anyhow::bail!("a ledger node keeps open records"),
    }
}

fn measure(args: &Args, mut subject: impl Subject) -> Result<()> {
    bench_harness::allocator::keep_freed_memory();
    runs::warm_up(args, &mut subject)?;
    if let Some(limit) = &args.cap {
        std::fs::write(limit, (args.memory_mib << 20).to_string()).context("cannot set the cap")?;
    }
    eprintln!("warmed up");
    for run in &args.runs {
        println!("{}", serde_json::Value::from(run.time(args, &mut subject)?));
    }
    Ok(())
}
