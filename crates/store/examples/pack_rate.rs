//! What a keeper takes to pack 500,000 changes a batch, drawn evenly from 300 million entries. See
//! `journal/packing-a-million.md`.
//!
//! ```sh
//! cargo run --release -p rootbook-store --example pack_rate -- SLICES BATCHES [MS MB_PER_S [BUCKET]]
//! ```
//!
//! `SLICES` of the ledger's 64 are made, and the store is in memory. So `64 128` is two whole small
//! blocks, in 7 GB, and `1 2048` is a 64th of a medium one. Each request may be made to take `MS`
//! milliseconds, and its bytes' time at `MB_PER_S`. With an empty `BUCKET`, such as
//! `s3://books/run-1`, the store is there, and a keeper node does the work as it would beside etcd.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use rootbook_hash::Lanes;
use rootbook_io::{Host, NoDisk, Threads};
use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, Write, key};
use rootbook_objects::{Access, Creation, Location, MemoryStore, Objects, StoreError, async_trait};
use rootbook_protocol::{
    Amount, BatchId, BatchNumber, Blinder, Digest, OpenRecord, Published, SignedHeader,
    SliceSummary, Slicing, Tag, encode_slice,
};
use rootbook_store::{
    Helper, History, Keeper, KeeperSettings, Kept, Made, Name, Owner, Policy, Run, Share,
};
use rustix::time::{ClockId, clock_gettime};

const ENTRIES_A_SLICE: u64 = 300_000_000 / 64;
const CHANGES_A_SLICE: usize = 500_000 / 64;

/// When a manifest was written.
struct Mark {
    folder: &'static str,
    at: Instant,
    cpu: Duration,
    reads: Reads,
}

#[derive(Clone, Copy, Default)]
struct Reads {
    count: u64,
    took: Duration,
}

struct Timed {
    objects: Arc<dyn Objects>,
    round_trip: Duration,
    bytes_per_s: f64,
    marks: Mutex<Vec<Mark>>,
    reads: Mutex<Reads>,
}

impl Timed {
    fn mark(&self, folder: &'static str) {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let cpu = Duration::new(cpu.tv_sec as u64, cpu.tv_nsec as u32);
        self.marks.lock().push(Mark { folder, at: Instant::now(), cpu, reads: *self.reads.lock() });
    }

    async fn carry(&self, bytes: usize) {
        let time = self.round_trip + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }
}

#[async_trait]
impl Objects for Timed {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.carry(bytes.len()).await;
        if let Some(manifest @ Name::Manifest(_)) = Name::parse(name) {
            self.mark(manifest.folder());
        }
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.read_range(name, 0..u64::MAX).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let began = Instant::now();
        let found = self.objects.read_range(name, range).await?;
        self.carry(found.as_ref().map_or(0, Bytes::len)).await;
        let reads = &mut *self.reads.lock();
        reads.count += 1;
        reads.took += began.elapsed();
        Ok(found)
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.objects.remove(name).await
    }
}

/// As a ledger node of 32 GiB, which trusts every header.
struct LedgerNode {
    stored: BatchNumber,
    keeper_node: Option<Helper>,
}

#[async_trait]
impl Owner for LedgerNode {
    fn stored(&self) -> Option<BatchNumber> {
        Some(self.stored)
    }

    async fn trusts(&self, _: &SignedHeader) -> bool {
        true
    }

    fn memory_bytes(&self) -> u64 {
        (32 << 30) / 10
    }

    fn keeper_nodes(&self) -> Vec<String> {
        self.keeper_node.iter().map(|_| "keeper-1".into()).collect()
    }

    async fn ask_keeper_node(&self, _: &str, share: &Share) -> Result<Made, String> {
        let helper = self.keeper_node.as_ref().expect("only a node that was named is asked");
        helper.work_on(share).await.map_err(|failure| failure.to_string())
    }
}

fn delta(batch: BatchNumber, slicing: Slicing) -> Vec<Bytes> {
    let mut random = SmallRng::seed_from_u64(batch.0);
    let entries = ENTRIES_A_SLICE * slicing.count() as u64;
    let tag = |_| Tag(SmallRng::seed_from_u64(random.random_range(0..entries)).random());
    let tags = Vec::from_iter((0..CHANGES_A_SLICE * slicing.count()).map(tag));
    let mut changed = Vec::from_iter(Lanes::fastest().paths(&tags).into_iter().zip(tags));
    changed.sort_unstable();
    changed.dedup();
    let slices =
        changed.chunk_by(|one, next| slicing.slice_of(&one.0) == slicing.slice_of(&next.0));
    let encode = |(slice, changed): (usize, &[(_, Tag)])| {
        let records = changed.iter().map(|&(_, tag)| {
            let amount = Amount(random.random_range(1..1 << 40) * 10_000_000_000);
            OpenRecord { tag, asset: 0, amount }
        });
        encode_slice(batch, slice, Blinder::ZERO, records).into()
    };
    slices.enumerate().map(encode).collect()
}

/// No header has the true root, which packing never looks at.
async fn fill(kept: &Kept, mut published: Published, batches: u64) -> Result<()> {
    let slicing = published.header().slicing;
    let deltas: Vec<_> =
        (1..=batches).into_par_iter().map(|batch| delta(BatchNumber(batch), slicing)).collect();
    for slices in deltas {
        for (summary, slice) in published.table.iter_mut().zip(&slices) {
            summary.open = Digest::of(slice);
        }
        let header = &mut published.signed.header;
        header.previous = header.hash();
        header.id = BatchId(header.id.0 + 1);
        header.pre_root = header.post_root;
        header.batch += 1;
        header.table = SliceSummary::table_digest(&published.table);
        published.signed = header.sign(&key(LEDGER_SEEDS[0]));
        kept.store.put_batch(&published, &slices, None).await?;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let numbers: Vec<u64> =
        std::env::args().skip(1).take(4).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let bucket = std::env::args().nth(5).map(|it| it.parse::<Location>()).transpose()?;
    let (slices, batches, ms, bytes_per_s) = match numbers[..] {
        [slices, batches] => (slices, batches, 0, f64::INFINITY),
        [slices, batches, ms, mb_per_s] => (slices, batches, ms, mb_per_s as f64 * 1e6),
        _ => bail!("usage: pack_rate SLICES BATCHES [MS MB_PER_S [BUCKET]]"),
    };
    let genesis = Model::new(slices.ilog2() as u8).commit(&[Write::row("any", "BTC", 1)]).sign();
    let host = Host { workers: Arc::new(Threads::new(0)?), ..Host::inline(NoDisk) };
    let objects = match &bucket {
        Some(bucket) => bucket.objects(&Access::from_environment(".", host.workers.clone()))?,
        None => MemoryStore::new(0).objects(),
    };
    let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    let kept =
        History::new(objects.clone(), LEDGER).found(genesis.header().slicing, policy).await?;
    fill(&kept, genesis, batches).await?;

    let timed = Arc::new(Timed {
        objects: objects.clone(),
        round_trip: Duration::from_millis(ms),
        bytes_per_s,
        marks: Mutex::default(),
        reads: Mutex::default(),
    });
    let history = History::new(timed.clone(), LEDGER);
    let settings = KeeperSettings::default();
    let keeper_node = bucket
        .map(|_| Helper::new(&host, history.clone(), settings, 16 << 30).away_from_the_anchor());
    let owner = LedgerNode { stored: BatchNumber(batches), keeper_node };
    let keeper = Keeper::new(&host, history, Arc::new(owner), settings);
    timed.mark("");
    keeper.catch_up().await?;

    let changes = (CHANGES_A_SLICE as u64 * slices * batches) as f64;
    let marks = std::mem::take(&mut *timed.marks.lock());
    let ends =
        Vec::from_iter(marks.chunk_by(|one, next| one.folder == next.folder).flat_map(<[_]>::last));
    for (before, end) in ends.iter().zip(&ends[1..]) {
        let cpu_ns = (end.cpu - before.cpu).as_nanos() as f64 / changes;
        let rate = changes / 1e6 / (end.at - before.at).as_secs_f64();
        println!("{} {cpu_ns:.0} ns of CPU a change, {rate:.2} million a second", end.folder);
        let reads = end.reads.count - before.reads.count;
        let at_once = (end.reads.took - before.reads.took).div_duration_f64(end.at - before.at);
        println!("{} {reads} reads, {at_once:.1} at once on average", end.folder);
    }
    let mut sum = crc32fast::Hasher::new();
    for name in objects.list("", None, usize::MAX).await? {
        sum.update(&objects.read(&name).await?.unwrap_or_default());
    }
    println!("all objects: {:08x}", sum.finalize());
    Ok(())
}
