//! Times an auditor's engine on sorted deltas, with its upkeep running beside the batches.
//!
//! A few slices stand for a large ledger: `--slice-bits 4 --entries 75000000 --changes 125000
//! --memory-mib 4000` is a quarter of 300 million entries in 16 GiB, with batches of 500,000.
//! At the end the slices are opened again from the disk, and must have the same subtrees.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench_harness::measure::{Cost, memory_mb, percentile, thread_cpu};
use bench_harness::traffic::scramble;
use clap::Parser;
use rootbook_engine::{Choice, Compactor, Engine, LeafSettings, Merger, Settings, Store, Unlogged};
use rootbook_hash::{Hashable, Lanes};
use rootbook_io::{Lane, OsDisk, SystemEntropy, Threads, Workers};
use rootbook_protocol::{
    Amount, AssetList, BatchNumber, BlindRecord, OpenRecord, Path, Slicing, Tag, ValueHash,
};
use serde_json::json;

const ASSETS: u64 = 200;
const LOGS_PAUSE: Duration = Duration::from_millis(20);
const UPKEEP_PAUSE: Duration = Duration::from_millis(250);

#[derive(Parser)]
struct Args {
    #[arg(long)]
    entries: u64,
    #[arg(long, default_value_t = 6)]
    slice_bits: u8,
    /// In a batch. Of each 20, one is an insert and one a delete.
    #[arg(long, default_value_t = 500_000)]
    changes: u64,
    /// Untimed batches. The logs are in their steady state after as many changes as entries.
    #[arg(long, default_value_t = 0)]
    warm_up: u64,
    #[arg(long, default_value_t = 100)]
    batches: u64,
    #[arg(long)]
    blind: bool,
    /// Keep records, as ledger nodes and proof servers do.
    #[arg(long)]
    records: bool,
    #[arg(long, default_value_t = 0)]
    memory_mib: u64,
    /// A control group's limit file, which is set to that memory for the timed batches. The script
    /// `capped` passes it. The disk's limit is then measured too.
    #[arg(long)]
    cap: Option<PathBuf>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value = ".")]
    folder: PathBuf,
}

trait Made: Hashable {
    /// With a `draw` of 0, it deletes the entry.
    fn made(entry: u64, draw: u64) -> Self;
}

fn name(entry: u64) -> [u8; 32] {
    let words = [0, 1, 2, 3].map(|word| scramble(4 * entry + word).to_be_bytes());
    words.as_flattened().try_into().expect("four words")
}

impl Made for BlindRecord {
    fn made(entry: u64, draw: u64) -> Self {
        let value_hash = if draw == 0 { ValueHash::ZERO } else { ValueHash(name(draw >> 2)) };
        Self { path: Path(name(entry)), value_hash }
    }
}

impl Made for OpenRecord {
    /// As the load generator's: eight decimals, and one in ten with eighteen.
    fn made(entry: u64, draw: u64) -> Self {
        let dust = if draw % 10 == 1 { draw >> 31 } else { 0 };
        let units = u128::from(draw % 1_000_000_000_000 + u64::from(draw > 0));
        let amount = Amount(units * 10_u128.pow(10) + u128::from(dust));
        Self { tag: Tag(name(entry)), asset: (entry % ASSETS) as u16, amount }
    }
}

/// Each slice's records in path order. Of two for one path, one is dropped.
fn dealt<R: Made>(slicing: Slicing, records: Vec<R>) -> Vec<Vec<R>> {
    let paths = R::paths(Lanes::fastest(), &records);
    let word = |path: &Path| u64::from_be_bytes(path.0.as_chunks().0[0]);
    let mut order = Vec::from_iter(paths.iter().map(word).zip(0_u32..));
    order.sort_unstable();
    order.dedup_by_key(|(_, at)| paths[*at as usize]);
    let mut slices = vec![Vec::new(); slicing.count()];
    for (_, at) in order {
        slices[slicing.slice_of(&paths[at as usize])].push(records[at as usize]);
    }
    slices
}

fn write_genesis<R: Made>(
    args: &Args,
    store: &Store,
    slicing: Slicing,
    workers: &Arc<dyn Workers>,
    assets: &AssetList,
) -> Result<()> {
    const PART: usize = 1 << 16;
    let made = |entry: u64| R::made(entry, scramble(!entry) | 1);
    let parts = workers.map((0..args.entries).step_by(PART), |first| {
        let entries = (first..args.entries).take(PART);
        let paths = R::paths(Lanes::fastest(), &Vec::from_iter(entries.clone().map(made)));
        let mut by_slice = vec![Vec::new(); slicing.count()];
        entries.zip(paths).for_each(|(it, path)| by_slice[slicing.slice_of(&path)].push(it as u32));
        by_slice
    });
    let written = workers.map(0..slicing.count(), |slice| {
        let records = parts.iter().flat_map(|part| &part[slice]).map(|&it| made(it.into()));
        let mut loader = store.load(slice, BatchNumber::GENESIS)?;
        loader.push(&dealt(slicing, records.collect())[slice])?;
        loader.finish_without_tree(assets).map(drop)
    });
    Ok(written.into_iter().collect::<Result<_, _>>()?)
}

/// Deletes take the oldest entries, and inserts follow the newest.
fn draw<R: Made>(args: &Args, batch: u64) -> Vec<R> {
    let turnover = args.changes / 20;
    let oldest = batch * turnover;
    let change = |row: u64| {
        let draw = scramble(!(batch << 32 | row) << 1);
        match row.checked_sub(turnover) {
            None => R::made(oldest + row, 0),
            Some(nth) if nth < turnover => R::made(oldest + args.entries + nth, draw | 1),
            Some(_) => {
                R::made(oldest + turnover + scramble(draw) % (args.entries - turnover), draw | 1)
            }
        }
    };
    (0..args.changes).map(change).collect()
}

fn commit<R: Made>(engine: &mut Engine<R>, assets: &AssetList, records: &[R]) -> Result<()> {
    let batch = engine.batch() + 1;
    match engine {
        Engine::Records(slice) => {
            slice.apply_records(batch, assets, records)?;
            slice.publish(batch)?;
        }
        Engine::Leaves(leaves) => {
            let mut encoded = Vec::with_capacity(records.len() * R::BYTES);
            records.iter().for_each(|record| record.write(&mut encoded));
            leaves.apply(assets, records, encoded.into())?;
            leaves.publish();
        }
    }
    Ok(())
}

fn run<R: Made>(args: &Args) -> Result<()> {
    let folder = tempfile::tempdir_in(&args.folder)?;
    let workers: Arc<dyn Workers> = Arc::new(Threads::new(args.threads)?);
    let slicing = Slicing::new(args.slice_bits)?;
    let mut assets = AssetList::default();
    for asset in 0..ASSETS {
        assets.insert(format!("A{asset}").parse()?)?;
    }
    let settings = Settings {
        retained_versions: 1,
        serves_proofs: false,
        memory_mib: args.memory_mib,
        largest_batch: args.changes,
        fold_cycle_batches: 1400,
        ..Settings::default()
    };
    let mut store =
        Store::new(Arc::new(OsDisk::lock(folder.path())?), slicing, slicing.all(), settings);
    if !args.records {
        let [key_bits, fingerprint_bits] = LeafSettings::ALL_BITS;
        let settings = LeafSettings { from_entries: 0, key_bits, fingerprint_bits };
        store = store.keeping_leaves(settings, &SystemEntropy);
    }
    write_genesis::<R>(args, &store, slicing, &workers, &assets)?;
    let open = || {
        let open = |slice| store.stored::<R>(slice)?.open(Choice::Best, &assets, |(), _| {});
        let opened =
            workers.map(0..slicing.count(), |slice| open(slice).map(|(engine, ())| engine));
        opened.into_iter().collect::<Result<Vec<_>, _>>()
    };
    let mut engines = open()?;
    bench_harness::allocator::keep_freed_memory();

    let mut readers = Vec::new();
    let mut logs = Vec::new();
    for engine in &engines {
        match engine {
            Engine::Records(slice) => readers.push(slice.reader()),
            Engine::Leaves(leaves) => logs.push(leaves.handle().log),
        }
    }
    let is_done = AtomicBool::new(false);
    let upkeep = || {
        let mut compactor = Compactor::default();
        let mut merger = Merger::default();
        while !is_done.load(Relaxed) {
            compactor.step(&readers, BatchNumber::MAX).map_err(|(_, error)| error)?;
            merger.step(&logs, &*workers, Lane::UrgentUpkeep).map_err(|(_, error)| error)?;
            if !compactor.is_in_arrears() && !merger.is_in_arrears() {
                std::thread::sleep(UPKEEP_PAUSE);
            }
        }
        anyhow::Ok(())
    };
    let mut cost = Cost::default();
    let mut times = Vec::new();
    let mut drawing = Duration::ZERO;
    let mut applying = Duration::ZERO;
    let mut changes = 0;
    let mut batches = || {
        for batch in 0..args.warm_up + args.batches {
            if let Some(limit) = args.cap.as_ref().filter(|_| batch == args.warm_up) {
                std::fs::write(limit, (args.memory_mib << 20).to_string())?;
            }
            let start = Cost::so_far();
            let before_drawing = thread_cpu();
            let delta = dealt(slicing, draw::<R>(args, batch));
            let drawn = thread_cpu() - before_drawing;
            let began = Instant::now();
            while Unlogged::of(&logs, 0) == Unlogged::Full {
                Merger::relieve(&logs);
                std::thread::sleep(LOGS_PAUSE);
            }
            let applied = workers.map(engines.iter_mut().zip(&delta), |(engine, records)| {
                let before = thread_cpu();
                commit(engine, &assets, records).map(|()| thread_cpu() - before)
            });
            let applied = applied.into_iter().sum::<Result<Duration>>()?;
            if batch >= args.warm_up {
                times.push(began.elapsed());
                cost.add_since(start);
                drawing += drawn;
                applying += applied;
                changes += delta.iter().map(Vec::len).sum::<usize>();
            }
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let upkeep = scope.spawn(upkeep);
        let outcome = batches();
        is_done.store(true, Relaxed);
        outcome.and(upkeep.join().expect("a panic aborts"))
    })?;

    let leaf_bytes = engines.iter().map(|engine| match engine {
        Engine::Leaves(leaves) => leaves.memory_bytes(),
        Engine::Records(_) => 0,
    });
    let each = |time: Duration| time.as_nanos() as usize / changes;
    let mut report = json!({
        "slices_of_leaves": logs.len(),
        "leaves_mib": leaf_bytes.sum::<u64>() >> 20,
        "memory_mb": memory_mb(),
        "cpu_ns": each(cost.cpu - drawing),
        "applying_ns": each(applying),
        "changes_per_s": (changes as f64 / times.iter().sum::<Duration>().as_secs_f64()) as u64,
        "read_bytes": cost.read_bytes as usize / changes,
        "written_bytes": cost.written_bytes as usize / changes,
        "batch_p50_ms": percentile(times.iter().copied(), 50),
        "batch_worst_ms": percentile(times, 100),
    });
    if let Some(limit) = &args.cap {
        let segment = |slice| folder.path().join(Store::file_name(slice));
        let segments = Vec::from_iter((0..slicing.count()).map(segment));
        report["disk_reads_per_s"] = json!(bench_harness::disk::random_reads_per_s(&segments)?);
        std::fs::write(limit, "-1")?;
    }
    logs.iter().try_for_each(|log| log.append(BatchNumber::MAX).map(drop))?;
    Compactor::default().compact_all(&readers, BatchNumber::MAX).map_err(|(_, error)| error)?;
    drop((readers, logs));
    let subtrees = Vec::from_iter(engines.into_iter().map(|engine| engine.subtree()));
    ensure!(subtrees.iter().map(|it| it.count).sum::<u64>() == args.entries, "entries were lost");
    let began = Instant::now();
    let start = Cost::so_far();
    ensure!(open()?.iter().map(Engine::subtree).eq(subtrees.clone()), "the disk has other records");
    report["restart_s"] = json!(began.elapsed().as_secs_f64());
    report["restart_cpu_s"] = json!((Cost::so_far().cpu - start.cpu).as_secs_f64());
    report["first_subtree"] = json!(subtrees[0].hash.to_string());
    println!("{report}");
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.blind { run::<BlindRecord>(&args) } else { run::<OpenRecord>(&args) }
}
