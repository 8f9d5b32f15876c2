//! A day of a share of a ledger with 300 million entries and 50,000 changes a batch: what the keeper
//! spends and keeps, and what proofs and statements then take. See `journal/runs/store.md`.
//!
//! ```sh
//! cargo run --release -p rootbook-store --example full_day -- uniform|skewed SHARE
//! ```
//!
//! With a share of 64, which is one slice, it needs Linux and 17 GB of memory.

mod books;
mod far_store;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use rootbook_io::{Host, NoDisk};
use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, Write, key};
use rootbook_protocol::{
    Asset, AssetList, BatchId, BatchNumber, Blinder, Digest, Header, OpenRecord, Published,
    SignedHeader, SliceSummary, Subtree, encode_slice,
};
use rootbook_store::{
    History, HistoryStore, Keeper, KeeperSettings, Kept, Level, Life, Name, Policy, Run, Spacing,
    Sweeper,
};
use rootbook_workload::Spread;
use tokio::runtime::{Builder, Runtime};

use crate::books::{Cell, FULL_CELL_DEPTH, Step};
use crate::far_store::{Cost, FarStore};

const DAY: u64 = 172_800;
const LARGE: u64 = Spacing::USUAL.large;
const RUN: Run = Run::FROM_GENESIS;
const ASSET: &str = "BTC";
const PORTFOLIO: u64 = 200;
const PROOFS: u64 = 300;
const PROOFS_AT_ONCE: usize = 4;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (spread, share) = match &arguments[..] {
        [spread, share] if spread == "uniform" => (Spread::Uniform, share.parse::<u32>()?),
        [spread, share] if spread == "skewed" => (Spread::Skewed, share.parse()?),
        _ => bail!("usage: full_day uniform|skewed SHARE"),
    };
    ensure!(share.is_power_of_two() && share <= 4096, "a share is a power of two up to 4096");

    let paused = Builder::new_current_thread().enable_time().start_paused(true).build()?;
    let far = Arc::new(paused.block_on(async { FarStore::new() }));
    let mut ledger = Ledger::new(FULL_CELL_DEPTH - share.ilog2() as usize, spread);
    paused.block_on(live_a_day(&mut ledger, &far))?;
    show_costs(&far);
    paused.block_on(cost_portfolio(&far, &ledger, "in a large block", 1..=LARGE))?;
    paused.block_on(cost_portfolio(&far, &ledger, "not yet merged", LARGE + 1..=DAY))?;

    Runtime::new()?.block_on(async {
        let kept = History::new(far, LEDGER).current().await?;
        time_proofs(&kept, &ledger, "in a large block", 1..=LARGE).await?;
        time_proofs(&kept, &ledger, "not yet merged", LARGE + 1..=DAY).await?;
        time_statements(&kept, &ledger).await
    })
}

async fn live_a_day(ledger: &mut Ledger, far: &Arc<FarStore>) -> Result<()> {
    let near = History::new(far.memory.objects(), LEDGER);
    let store = ledger.found(&near).await?.store;
    let keeper = Keeper::new(
        &Host::inline(NoDisk),
        History::new(far.clone(), LEDGER),
        Arc::new(|_: &SignedHeader| true),
        KeeperSettings::default(),
    );
    for span in RUN.spans(Level::Medium, BatchNumber(1)..=BatchNumber(DAY)) {
        ledger.commit(&store, span.count()).await?;
        far.begin_job();
        keeper.catch_up().await?;
        if span.last == LARGE {
            show_bytes(far, ledger.changes);
            Sweeper::default().sweep(&store, &near.current().await?.policy).await?;
        }
        eprint!("{}\r", span.last);
    }
    Ok(())
}

fn show_bytes(far: &FarStore, changes: u64) {
    let mut folders = BTreeMap::<_, (usize, usize)>::new();
    for (name, bytes) in far.memory.contents() {
        let name = Name::parse(&name).expect("the store has only its own objects");
        if !name.to_string().starts_with("kept/snapshots/000000/000/") {
            let sums = folders.entry(name.folder()).or_default();
            *sums = (sums.0 + 1, sums.1 + bytes.len());
        }
    }
    println!("{LARGE} batches made {changes} changes");
    for (folder, (objects, bytes)) in folders {
        let each = bytes as f64 / changes as f64;
        println!("{folder} {objects} objects, {bytes} bytes, {each:.2} a change");
    }
}

fn show_costs(far: &FarStore) {
    for (folder, cost) in &*far.costs.lock() {
        let job = if *folder == Name::Policy(0).folder() { "a snapshot's check" } else { folder };
        let each = |sum: f64| sum / cost.jobs as f64;
        println!(
            "{job} {} jobs, each {:.3} s of CPU, {:.2} s of waits, {:.0} reads of {:.1} MB, {:.0} writes",
            cost.jobs,
            each(cost.cpu.as_secs_f64()),
            each(cost.waited.as_secs_f64()),
            each(cost.reads as f64),
            each(cost.read_bytes as f64 / 1e6),
            each(cost.writes as f64),
        );
    }
}

/// At full size each of a portfolio's tags is in a cell of its own. So this rebuilds as many cells, each
/// at another batch, and leaves out opening those batches.
async fn cost_portfolio(
    far: &Arc<FarStore>,
    ledger: &Ledger,
    age: &str,
    batches: RangeInclusive<u64>,
) -> Result<()> {
    let kept = History::new(far.clone(), LEDGER).current().await?;
    let mut costs = Vec::new();
    for place in 0..PORTFOLIO {
        let batch = batches.start() + (batches.end() - batches.start()) * place / (PORTFOLIO - 1);
        let (header, sample) = ledger.samples[batch as usize - 1];
        let batch = kept.store.past_batch(RUN, &header).await?;
        far.begin_job();
        batch.cell(batch.cell_of(&sample.tag.path()).0).await?;
        costs.push(far.job_so_far());
    }
    let sum = |part: fn(&Cost) -> f64| costs.iter().map(part).sum::<f64>();
    println!(
        "{PORTFOLIO} cells {age}: {:.2} s of CPU, {:.1} s of waits, {} reads of {:.0} MB",
        sum(|it| it.cpu.as_secs_f64()),
        sum(|it| it.waited.as_secs_f64()),
        sum(|it| it.reads as f64),
        sum(|it| it.read_bytes as f64 / 1e6),
    );
    Ok(())
}

async fn time_proofs(
    kept: &Kept,
    ledger: &Ledger,
    age: &str,
    batches: RangeInclusive<u64>,
) -> Result<()> {
    let asset: Asset = ASSET.parse()?;
    let prove = |place| {
        let batch = batches.start() + (batches.end() - batches.start()) * place / (PROOFS - 1);
        let (header, sample) = ledger.samples[batch as usize - 1];
        let store = kept.store.clone();
        tokio::spawn(async move {
            let start = Instant::now();
            let answer = store.past_batch(RUN, &header).await?.answer(&[sample.tag]).await?;
            answer.verify(&header.post_root, &[(sample.tag, asset)])?;
            ensure!(answer.balances == [sample.amount], "a wrong balance at batch {batch}");
            Ok(start.elapsed().as_millis())
        })
    };
    let proofs = stream::iter(0..PROOFS).map(prove).buffer_unordered(PROOFS_AT_ONCE);
    let mut times: Vec<_> = proofs.map(|ended| ended?).try_collect().await?;
    times.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| times[times.len() * percent / 100 - 1]);
    println!("{PROOFS} proofs {age}: p50 {p50}, p99 {p99}, worst {worst} ms");
    Ok(())
}

async fn time_statements(kept: &Kept, ledger: &Ledger) -> Result<()> {
    for count in [8, 200] {
        let samples = &ledger.samples[LARGE as usize - count..LARGE as usize];
        let tags = Vec::from_iter(samples.iter().map(|(_, sample)| sample.tag));
        let start = Instant::now();
        let changes = kept.store.changes(RUN, BatchNumber(1)..=BatchNumber(LARGE), &tags).await?;
        let time = start.elapsed();
        for (header, sample) in samples {
            let mut own = changes.iter().filter(|change| change.record.tag == sample.tag);
            let last = own.rfind(|change| change.batch <= header.batch);
            ensure!(last.is_none_or(|it| it.record == *sample), "a statement has a wrong amount");
        }
        println!("{} changes of {count} entries in a large block: {time:.0?}", changes.len());
    }
    Ok(())
}

struct Ledger {
    cells: Vec<Cell>,
    spread: Spread,
    assets: AssetList,
    published: Published,
    changes: u64,
    /// For each batch from 1, its header and what one entry must prove to be.
    samples: Vec<(Header, OpenRecord)>,
}

impl Ledger {
    fn new(cell_depth: usize, spread: Spread) -> Self {
        let mut model = Model::new(0);
        let published = model.commit(&[Write::row("any", ASSET, 1)]).sign();
        let cells = books::cells(cell_depth, &model.assets);
        Self { cells, spread, assets: model.assets, published, changes: 0, samples: Vec::new() }
    }

    fn sign(&mut self, cells: &[Subtree]) {
        let Published { signed, table } = &mut self.published;
        table[0].subtree = books::join(cells);
        signed.header.post_root = table[0].subtree.root();
        signed.header.table = SliceSummary::table_digest(table);
        *signed = signed.header.sign(&key(LEDGER_SEEDS[0]));
    }

    async fn found(&mut self, history: &History) -> Result<Kept> {
        self.sign(&Vec::from_iter(self.cells.iter().map(Cell::subtree)));
        let header = self.published.header();
        let store = history.unfounded(header.slicing);
        store.put_assets(header, &self.assets).await?;
        let snapshot =
            store.begin_snapshot(Life::Lasting, self.published.clone(), &[Blinder::ZERO]).await?;
        let mut parts = Vec::new();
        for prefix in snapshot.parts() {
            let entries = self.cells.iter().flat_map(|cell| cell.entries_under(prefix));
            parts.push(snapshot.put_part(prefix, &Vec::from_iter(entries)).await?);
        }
        snapshot.finish(parts).await?;
        Ok(history.found(header.slicing, Policy::new(vec![RUN], Policy::DEFAULT_KEEP_MS)).await?)
    }

    /// Stores `count` more batches, which make whole small spans, and their cells.
    async fn commit(&mut self, store: &HistoryStore, count: u64) -> Result<()> {
        let Self { cells, spread, assets, .. } = self;
        let steps = |cell: &mut Cell| (0..count).map(|_| cell.step(*spread, assets)).collect();
        let by_cell: Vec<Vec<Step>> = cells.par_iter_mut().map(steps).collect();
        let mut span_cells = Vec::new();
        for place in 0..count as usize {
            let steps = Vec::from_iter(by_cell.iter().map(|steps| &steps[place]));
            span_cells.push(self.commit_one(store, &steps).await?);
            let batch = self.published.batch();
            if let Some(span) = RUN.span_of(Level::Small, batch).filter(|span| span.last == batch) {
                store.put_cells(span, steps.len().ilog2() as usize, &span_cells).await?;
                span_cells.clear();
            }
        }
        Ok(())
    }

    async fn commit_one(
        &mut self,
        store: &HistoryStore,
        steps: &[&Step],
    ) -> Result<(Header, Vec<Subtree>)> {
        let header = &mut self.published.signed.header;
        header.previous = header.hash();
        header.pre_root = header.post_root;
        header.batch += 1;
        header.id = BatchId(header.id.0 + 1);
        let changes = Vec::from_iter(steps.iter().flat_map(|step| &step.changes).copied());
        self.changes += changes.len() as u64;
        let delta = encode_slice(header.batch, 0, Blinder::ZERO, changes.into_iter());
        self.published.table[0].open = Digest::of(&delta);
        let cells = Vec::from_iter(steps.iter().map(|step| step.subtree));
        self.sign(&cells);
        store.put_batch(&self.published, &[delta.into()], None).await?;
        let header = *self.published.header();
        self.samples.push((header, steps[self.samples.len() % steps.len()].sample));
        Ok((header, cells))
    }
}
