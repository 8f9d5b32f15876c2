//! A replica driven as a ledger node drives it, with its archive, compaction and scrub running.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bench_harness::measure::bytes_handed_to_files;
use rootbook_feed::{DeltaCache, DeltaCacheSettings, FeedClient, Sources};
use rootbook_io::{Host, Lane, Pipes, Threads, Workers};
use rootbook_model::{LEDGER, LEDGER_SEEDS, SECRET};
use rootbook_protocol::{BatchNumber, Header, SignedHeader, SigningKey};
use rootbook_replica::{Reader, Replica, SEGMENTS_FOLDER, Settings, Staged, Tagger};
use rootbook_rpc::{Member, Role, Roster, Transport};
use rootbook_submit::{Kind, Malformed, RowsChunk};
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::books::Books;
use crate::runs::{Report, State, Subject, Timing, folder_bytes, sleep_until};
use crate::{Args, proofs};

pub struct Ledger {
    runtime: Runtime,
    host: Host,
    settings: Settings,
    archive: DeltaCache,
    /// `None` only during a restart.
    node: Option<Node>,
    books: Books,
    key: Arc<SigningKey>,
    newest: SignedHeader,
    segments: PathBuf,
    proof_core: Option<usize>,
}

/// What a restart loses.
struct Node {
    workers: Arc<dyn Workers>,
    replica: Arc<Mutex<Replica>>,
    reader: Reader,
    _running: DropGuard,
}

pub struct Batch {
    parts: Vec<Vec<RowsChunk>>,
    entries_after: u64,
}

impl Ledger {
    pub fn load(args: &Args, folder: &Path) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build()?;
        let (host, books) =
            (Host::real(folder, args.threads)?, Books::new(args.entries, args.mix)?);
        books.write_genesis(&host)?;
        let hashing = Some(args.lanes()?.name().parse().map_err(anyhow::Error::msg)?);
        let settings = Settings { hashing, store: args.store()?, ..Settings::default() };

        // Only the deltas that a restart needs are kept.
        let kept = DeltaCacheSettings { keep_bytes: 1 << 28, ..Default::default() };
        let archive = runtime.block_on(DeltaCache::open(&host, kept))?;
        archive.set_floor(BatchNumber::GENESIS);
        let writer = archive.clone();
        runtime.spawn(async move { writer.run(CancellationToken::new()).await });
        let (node, newest) =
            runtime.block_on(Node::start(&host, &settings, &archive, BatchNumber::GENESIS))?;
        Ok(Self {
            runtime,
            host,
            settings,
            archive,
            node: Some(node),
            books,
            key: Arc::new(rootbook_model::key(LEDGER_SEEDS[0])),
            newest,
            segments: folder.join(SEGMENTS_FOLDER),
            proof_core: args.proof_core,
        })
    }

    fn node(&self) -> &Node {
        self.node.as_ref().expect("the node is up")
    }

    /// Runs a job on a compute thread, which is where a ledger node calls its replica.
    fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Replica) -> T + Send + 'static,
    ) -> T {
        let mut replica = self.node().replica.clone().blocking_lock_owned();
        self.runtime.block_on(self.node().workers.run(Lane::Compute, move || job(&mut replica)))
    }
}

impl Subject for Ledger {
    type Batch = Batch;

    fn draw(&mut self, parts: &[Range<u64>]) -> Result<Batch> {
        let parts = self.books.draw(&*self.host.workers, parts)?;
        Ok(Batch { parts, entries_after: self.books.entries() })
    }

    fn commit(&mut self, batch: Batch, close: Instant, gap: Duration) -> Result<Timing> {
        let arrivals = (0..batch.parts.len() as u32).rev().map(|later| close - gap * later);
        let mut parts = arrivals.zip(batch.parts).peekable();
        let mut is_open = false;
        let (staged, signed, first_stage) = loop {
            // Whatever has arrived while the last rows were applied goes in together.
            let (arrival, mut chunks) = parts.next().expect("the last part ends the loop");
            sleep_until(arrival);
            while let Some((_, more)) = parts.next_if(|(arrival, _)| *arrival <= Instant::now()) {
                chunks.extend(more);
            }
            let (was_open, is_last) =
                (std::mem::replace(&mut is_open, true), parts.peek().is_none());
            let (key, previous) = (self.key.clone(), self.newest.header);
            let closed = self.compute(move |replica| {
                if !was_open {
                    replica.open(&SECRET, Kind::Changes);
                }
                match is_last {
                    true => replica.apply_last(&chunks, read_chunk)?,
                    false => replica.apply(&chunks, read_chunk)?,
                }
                let applied = close.elapsed();
                let staged = is_last.then(|| replica.close()).transpose()?;
                anyhow::Ok(staged.map(|staged| {
                    let signed = header_after(&previous, &staged).sign(&key);
                    (staged, signed, applied)
                }))
            })?;
            if let Some(closed) = closed {
                break closed;
            }
        };
        let root = close.elapsed();

        let entries: u64 = staged.table.iter().map(|slice| slice.subtree.count).sum();
        ensure!(entries == batch.entries_after, "entries were lost or made");
        let published = self.node().replica.blocking_lock().publish(signed).published().clone();
        let delta = rootbook_feed::Batch::whole(published, staged.assets, staged.open);
        self.runtime.block_on(self.archive.append(delta))?;
        self.archive.set_floor(self.node().reader.oldest_segment().unwrap_or(BatchNumber::GENESIS));
        self.newest = signed;
        Ok(Timing { first_stage, root, durable: None })
    }

    /// The replica's upkeep keeps its own pace, and shows that it is done by writing no more.
    fn finish_upkeep(&mut self) -> Result<Instant> {
        let (mut written, mut last_write) = (bytes_handed_to_files(), Instant::now());
        while last_write.elapsed() < Duration::from_secs(2) {
            std::thread::sleep(Duration::from_millis(20));
            // Waking the runtime is a write too, of a few bytes.
            let before = std::mem::replace(&mut written, bytes_handed_to_files());
            if written > before + 4096 {
                last_write = Instant::now();
            }
        }
        Ok(last_write)
    }

    fn state(&self) -> State {
        let Header { batch, post_root: root, .. } = self.newest.header;
        State {
            root,
            entries: self.books.entries(),
            replay_batches: batch
                - self.node().reader.oldest_segment().unwrap_or(BatchNumber::GENESIS),
            disk_bytes: folder_bytes(&self.segments),
        }
    }

    fn workers(&self) -> Arc<dyn Workers> {
        self.host.workers.clone()
    }

    fn prove_during(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<Report> {
        let (reader, books) = (self.node().reader.clone(), self.books.clone());
        proofs::during(&reader, &books, self.proof_core, || work(self))
    }

    fn restart(&mut self) -> Result<Duration> {
        self.runtime.block_on(async {
            self.archive.flush().await?;
            let workers = Arc::downgrade(&self.node.take().expect("the node is up").workers);
            // A step of compaction runs on to its end, and no slice may be opened beside it.
            while workers.strong_count() > 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let (start, batch) = (Instant::now(), self.newest.header.batch);
            let (node, newest) =
                Node::start(&self.host, &self.settings, &self.archive, batch).await?;
            ensure!(newest == self.newest, "the restart ended at another header");
            self.node = Some(node);
            Ok(start.elapsed())
        })
    }
}

impl Node {
    async fn start(
        host: &Host,
        settings: &Settings,
        archive: &DeltaCache,
        batch: BatchNumber,
    ) -> Result<(Self, SignedHeader)> {
        let workers: Arc<dyn Workers> = Arc::new(Threads::new(host.workers.compute_threads())?);
        let own_host = Host { workers: workers.clone(), ..host.clone() };
        let mut replica = Replica::new(own_host, settings.clone());
        let shutdown = CancellationToken::new();
        // A segment must not pass the deltas that are durable.
        let (limit, compaction_limit) = watch::channel(BatchNumber::GENESIS);
        let mut durable = archive.durable();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move {
            loop {
                limit.send_replace(durable.borrow_and_update().unwrap_or(BatchNumber::GENESIS));
                if durable.changed().await.is_err() {
                    break;
                }
            }
        }));
        tokio::spawn(replica.upkeep(Some(compaction_limit), shutdown.clone()));
        let newest = replica.restore(&lone_feed(host)?, Some(archive), batch).await?;
        let (reader, replica) = (replica.reader(), Arc::new(Mutex::new(replica)));
        Ok((
            Self { workers, replica, reader, _running: shutdown.drop_guard() },
            newest.published().signed,
        ))
    }
}

fn read_chunk(chunk: &RowsChunk, tagger: &mut Tagger<'_>) -> Result<(), Malformed> {
    chunk.read(Kind::Changes, &mut Vec::new()).map(|rows| tagger.push(&rows))
}

fn header_after(previous: &Header, staged: &Staged) -> Header {
    let id = previous.id.next();
    Header {
        batch: staged.batch,
        id,
        previous: previous.hash(),
        pre_root: previous.post_root,
        post_root: staged.root,
        table: staged.table_digest,
        rows_mark: SECRET.rows_mark(&LEDGER, id, &staged.rows_digest),
        ..*previous
    }
}

/// A feed with no peer, so that everything comes from the node's own disk.
fn lone_feed(host: &Host) -> Result<FeedClient> {
    let (name, role) = ("lone".to_owned(), Role::OpenAuditor);
    let member = Member { name, role, key: [0; 32], address: None, public_url: None, part: None };
    let transport =
        Transport::plain(Arc::new(Pipes::default()), "lone", Roster::new(vec![member])?);
    let trust = watch::channel(Arc::new(rootbook_model::trust())).1;
    Ok(FeedClient::new(host, transport, trust, Sources::FeedServers, Default::default()))
}
