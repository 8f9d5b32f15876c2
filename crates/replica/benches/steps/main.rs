//! Times a replica from decoded rows to a signed header, and then replays all that it made.
//!
//! `cargo bench -p rootbook-replica --bench steps -- --help`. The replay holds every batch to its
//! header, by another path than the one that made it.

mod books;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rootbook_client::submit::{Kind, Malformed};
use rootbook_feed::{Archive, Batch, FeedClient, Sources};
use rootbook_host::{Host, Lane, Pipes};
use rootbook_model::{LEDGER, LEDGER_SEEDS, SECRET};
use rootbook_protocol::{Header, SignedHeader, SigningKey};
use rootbook_replica::{Hashing, Replica, Settings, Staged, Tagger};
use rootbook_wire::{Member, Role, Roster, Transport};
use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;

use crate::books::{Books, Line};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHUNK_ROWS: usize = 512;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000_000)]
    entries: u32,
    #[arg(long, default_value_t = 50_000)]
    rows: usize,
    /// For each way of sending.
    #[arg(long, default_value_t = 20)]
    batches: usize,
    /// Untimed batches, back to back, before the first way.
    #[arg(long, default_value_t = 120)]
    warm_up: usize,
    #[arg(long, default_value_t = 500)]
    interval_ms: u64,
    #[arg(long, default_value_t = 0)]
    memory_mib: u64,
    #[arg(long)]
    hashing: Option<Hashing>,
    /// Where to keep the books. They are made if the folder is not there, and are left unchanged.
    #[arg(long)]
    books: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "whole,every20ms,every5ms,rush,sustained")]
    ways: Vec<Way>,
    /// The threads that replay. With 0 there is no replay.
    #[arg(long, default_value_t = 4)]
    replay_threads: usize,
    /// Passed by cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    /// All the rows come with the close.
    Whole,
    /// Whole batches, back to back.
    Sustained,
    Every20ms,
    Every5ms,
    Every1ms,
    /// Every 5 ms, with a fifth of the rows on four entries.
    Hot,
    /// Every 5 ms, and a fifth of the rows come with the close.
    Rush,
}

impl Way {
    /// How many rows have come by each of the moments, which are evenly spaced. The last is the close.
    fn arrivals(self, rows: usize, interval_ms: u64) -> Vec<usize> {
        let (gap_ms, spread) = match self {
            Self::Whole | Self::Sustained => return vec![rows],
            Self::Every20ms => (20, rows),
            Self::Every5ms | Self::Hot => (5, rows),
            Self::Every1ms => (1, rows),
            Self::Rush => (5, rows - rows / 5),
        };
        let moments = (interval_ms / gap_ms) as usize;
        (1..moments).map(|moment| spread * moment / moments).chain([rows]).collect()
    }
}

struct Node {
    host: Host,
    replica: Arc<Mutex<Replica>>,
    archive: Archive,
    key: Arc<SigningKey>,
    newest: SignedHeader,
}

/// From the coming of a batch's last rows.
struct Timing {
    applied: Duration,
    signed: Duration,
}

impl Node {
    /// Each arrival is a job for the compute threads, as it is on a ledger node.
    async fn commit(
        &mut self,
        lines: &Arc<Vec<Line>>,
        arrivals: &[usize],
        gap: Duration,
    ) -> Result<Timing> {
        let start = Instant::now();
        self.replica.lock().await.open(&SECRET, Kind::Changes);
        let mut sent = 0;
        for (&arrived, moment) in arrivals.iter().zip(1..) {
            std::thread::sleep((start + gap * moment).saturating_duration_since(Instant::now()));
            let (began, is_last) = (Instant::now(), moment as usize == arrivals.len());
            let (lines, key, previous) = (lines.clone(), self.key.clone(), self.newest.header);
            let mut replica = self.replica.clone().lock_owned().await;
            let job = move || {
                let chunks = Vec::from_iter(lines[sent..arrived].chunks(CHUNK_ROWS));
                if is_last {
                    replica.apply_last(&chunks, read)
                } else {
                    replica.apply(&chunks, read)
                }?;
                let applied = began.elapsed();
                let staged = is_last.then(|| replica.close()).transpose()?;
                anyhow::Ok(staged.map(|it| (header_of(&it, &previous).sign(&key), it, applied)))
            };
            if let Some((signed, staged, applied)) =
                self.host.workers.run(Lane::Compute, job).await?
            {
                let timing = Timing { applied, signed: began.elapsed() };
                let published = self.replica.lock().await.publish(signed).published().clone();
                self.archive.append(Batch::whole(published, staged.assets, staged.open)).await?;
                self.newest = signed;
                return Ok(timing);
            }
            sent = arrived;
        }
        unreachable!("the last arrival closes the batch")
    }
}

fn read(lines: &&[Line], tagger: &mut Tagger<'_>) -> Result<(), Malformed> {
    tagger.push(&Vec::from_iter(lines.iter().map(Line::row)));
    Ok(())
}

fn header_of(staged: &Staged, previous: &Header) -> Header {
    Header {
        batch: staged.batch,
        id: previous.id + 1,
        previous: previous.hash(),
        pre_root: previous.post_root,
        post_root: staged.root,
        table: staged.table_digest,
        rows_mark: SECRET.rows_mark(&LEDGER, previous.id + 1, &staged.rows_digest),
        ..*previous
    }
}

/// The processor time of the threads whose names start so. Zero except on Linux.
fn cpu(name: &str) -> Duration {
    let of_thread = |folder: PathBuf| {
        std::fs::read_to_string(folder.join("comm")).ok().filter(|it| it.starts_with(name))?;
        std::fs::read_to_string(folder.join("schedstat"))
            .ok()?
            .split(' ')
            .next()?
            .parse::<u64>()
            .ok()
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    Duration::from_nanos(threads.filter_map(|thread| of_thread(thread.path())).sum())
}

fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

/// A feed with nobody to ask.
fn no_feed(host: &Host) -> Result<FeedClient> {
    let (name, role, address) = ("alone".to_owned(), Role::OpenAuditor, None);
    let member = Member { name, role, key: [0; 32], address, public_url: None, part: None };
    let transport =
        Transport::plain(Arc::new(Pipes::default()), "alone", Roster::new(vec![member])?);
    let trust = watch::channel(Arc::new(rootbook_model::trust())).1;
    Ok(FeedClient::new(host, transport, trust, Sources::Hubs, Default::default()))
}

/// Segments never change, so a copy of the books can share them.
fn copy(from: &std::path::Path, to: &std::path::Path) -> Result<()> {
    std::fs::create_dir_all(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        let (source, target) = (entry.path(), to.join(entry.file_name()));
        match entry.file_type()?.is_dir() {
            true => copy(&source, &target)?,
            false if from.ends_with(rootbook_replica::SEGMENTS_FOLDER) => {
                std::fs::hard_link(source, target)?
            }
            false => drop(std::fs::copy(source, target)?),
        }
    }
    Ok(())
}

async fn measure(
    node: &mut Node,
    books: &mut Books,
    args: &Args,
    way: Way,
    batches: usize,
) -> Result<String> {
    let random = &mut StdRng::seed_from_u64(node.newest.header.batch);
    let hot = if way == Way::Hot { 0.2 } else { 0.0 };
    let drawn = Vec::from_iter((0..batches).map(|_| Arc::new(books.draw(random, args.rows, hot))));
    let arrivals = way.arrivals(args.rows, args.interval_ms);
    let interval_ms = if way == Way::Sustained { 0 } else { args.interval_ms };
    let gap = Duration::from_millis(interval_ms) / arrivals.len() as u32;

    let (start, before, mut timings) = (Instant::now(), cpu("compute"), Vec::new());
    for lines in &drawn {
        timings.push(node.commit(lines, &arrivals, gap).await?);
    }
    let rate = (batches * args.rows) as f64 / start.elapsed().as_secs_f64();
    let cpu_ms = ms(cpu("compute") - before) / batches as f64;
    let rank = |of: fn(&Timing) -> Duration, percent: usize| {
        let mut sorted = Vec::from_iter(timings.iter().map(of));
        sorted.sort();
        ms(sorted[(batches * percent).div_ceil(100) - 1])
    };
    Ok(format!(
        "{:<9} header p50 {:.2} p99 {:.2} (apply {:.2} close {:.2}) cpu {cpu_ms:.1} ms, {:.2}M rows/s",
        format!("{way:?}"),
        rank(|it| it.signed, 50),
        rank(|it| it.signed, 99),
        rank(|it| it.applied, 50),
        rank(|it| it.signed - it.applied, 50),
        rate / 1e6,
    ))
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let mut books = Books::new(args.entries)?;
    if std::fs::create_dir(&args.books).is_ok() {
        books.found(&Host::real(&args.books, 0)?)?;
    }
    let scratch = tempfile::tempdir_in(args.books.join(".."))?;
    let [made, replayed] = ["made", "replayed"].map(|name| scratch.path().join(name));
    copy(&args.books, &made)?;
    copy(&args.books, &replayed)?;
    let mut settings = Settings { hashing: args.hashing, stride_bytes: 0, ..Settings::default() };
    settings.store.memory_mib = args.memory_mib;
    settings.store.serves_proofs = false;

    let (host, stop) = (Host::real(&made, 0)?, CancellationToken::new());
    let archive = Archive::open(&host, Default::default()).await?;
    let writer = archive.clone();
    tokio::spawn(async move { writer.run(CancellationToken::new()).await });
    let mut replica = Replica::new(host.clone(), settings.clone());
    let upkeep = tokio::spawn(replica.upkeep(None, stop.clone()));
    let newest = replica.restore(&no_feed(&host)?, Some(&archive), 0).await?.published().signed;
    let (replica, key) =
        (Arc::new(Mutex::new(replica)), Arc::new(rootbook_model::key(LEDGER_SEEDS[0])));
    let mut node = Node { host, replica, archive, key, newest };
    measure(&mut node, &mut books, &args, Way::Sustained, args.warm_up.max(1)).await?;
    for &way in &args.ways {
        let batches = args.batches * if way == Way::Sustained { 10 } else { 1 };
        println!("{}", measure(&mut node, &mut books, &args, way, batches).await?);
    }
    stop.cancel();
    upkeep.await?;
    let Node { archive, newest, replica, .. } = node;
    drop(replica);

    if args.replay_threads > 0 {
        let host = Host::real(&replayed, args.replay_threads)?;
        let (mut replica, feed) = (Replica::new(host.clone(), settings), no_feed(&host)?);
        replica.restore(&feed, Some(&archive), 0).await?;
        tokio::spawn(replica.upkeep(None, CancellationToken::new()));
        let (start, before, batches) = (Instant::now(), cpu("compute"), newest.header.batch);
        let reached: rootbook_replica::Pinned =
            replica.restore(&feed, Some(&archive), batches).await?;
        ensure!(reached.published().signed == newest, "the replay ended elsewhere");
        let rate = batches as f64 * args.rows as f64 / start.elapsed().as_secs_f64() / 1e6;
        let cpu_ms = ms(cpu("compute") - before) / batches as f64;
        println!(
            "Replay    on {} threads: cpu {cpu_ms:.1} ms, {rate:.2}M rows/s",
            args.replay_threads
        );
    }
    Ok(())
}
