//! Plays the exchange and its users. It judges nothing: it only writes down what happens.

mod closing;
mod commands;
mod encoding;
mod exchange;
mod http;
mod ledger;
mod loiterer;
mod pipe;
mod roster;
mod users;
mod watch;

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use hex::FromHex;
use rootbook_checker::record::{self, Ask, Calm, Event, Hex, NEVER, SeenHeader, Setup, Span, Time};
use rootbook_checker::spec::{Hash, WINDOW};
use rootbook_workload::{Books, Slot};
use tokio::{runtime::Runtime, task::JoinSet};

use self::{exchange::Exchange, ledger::Ledger, roster::Members};
use crate::books;

#[derive(clap::Args)]
pub struct Options {
    /// The cluster folder. Its ledger must be at genesis
    #[arg(short)]
    pub cluster: PathBuf,
    /// A new folder for the record
    pub record: PathBuf,
    /// The command under test
    #[arg(long, default_value = "rootbook")]
    pub rootbook: PathBuf,
    /// What `books` was given
    #[arg(long)]
    pub entries: u32,
    /// How long the load lasts. End every fault before then
    #[arg(long)]
    pub seconds: u64,
    /// How long the cluster then has to recover
    #[arg(long, default_value_t = 120)]
    pub recovery_seconds: u64,
    #[arg(long, default_value_t = 50_000)]
    pub changes: u32,
    #[arg(long, default_value_t = 500)]
    pub period_ms: u64,
    /// Requests for proofs a second
    #[arg(long, default_value_t = 20_000)]
    pub proofs: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// For disks with no room for a second copy of the books: no pins, backup or reconciliation
    #[arg(long)]
    pub no_copies: bool,
}

pub fn run(options: Options) -> Result<()> {
    fs::create_dir(&options.record).context("cannot make the record's folder")?;
    let (events, events_to_write) = mpsc::channel();
    let (asks, asks_to_write) = mpsc::channel();
    let folder = options.record.clone();
    thread::scope(|scope| {
        let events_writer = scope
            .spawn(|| write(&folder.join(record::EVENTS), events_to_write, record::write_event));
        let asks_writer =
            scope.spawn(|| write(&record::asks_file(&folder, 0), asks_to_write, record::write_ask));
        let balances = books::genesis(&books::of(options.entries));
        let run = Arc::new(Run::new(options, events, asks)?);
        Runtime::new()?.block_on(play(run, balances))?;
        events_writer.join().expect("writing does not panic")?;
        asks_writer.join().expect("writing does not panic")
    })
}

/// Writes each item, until every sender has gone.
fn write<T>(
    path: &Path,
    items: mpsc::Receiver<T>,
    write: fn(&mut BufWriter<File>, &T) -> Result<()>,
) -> Result<()> {
    let mut file = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
    items.iter().try_for_each(|item| write(&mut file, &item))?;
    Ok(file.flush()?)
}

async fn play(run: Arc<Run>, balances: Vec<u128>) -> Result<()> {
    let mut watchers = JoinSet::new();
    watchers.spawn(watch::polls_of_first_roster(run.clone(), run.members()));
    watchers.spawn(roster::follow(run.clone()));
    watchers.spawn(watch::polls(run.clone()));
    watchers.spawn(watch::samples(run.clone()));
    watchers.spawn(watch::cosignatures(run.clone()));
    watchers.spawn(commands::statuses(run.clone()));
    watchers.spawn(commands::receipts(run.clone()));
    let users = tokio::spawn(users::load(run.clone()));
    let (mut keeper, mut latecomer) = (JoinSet::new(), JoinSet::new());
    if !run.options.no_copies {
        keeper.spawn(commands::pin_and_back_up(run.clone()));
        latecomer.spawn(commands::pin_late(run.clone()));
    }
    let ledger = Ledger::new(run.clone());
    let prober = tokio::spawn(exchange::probe_fences(run.clone(), ledger.clone()));
    let loiterer = tokio::spawn(loiterer::loiter(run.clone(), ledger.clone()));

    let mut exchange = Exchange::new(run.clone(), ledger, balances);
    exchange.trade().await?;
    users.await?;
    prober.await?;
    // Full disks may have cost that batch its deltas or its cosignatures, so it is not waited for.
    latecomer.shutdown().await;
    // Each thing is asked for until `recovery_seconds` are up, so what is late is simply missing.
    run.tell(Event::Calm(Calm { at: run.now(), saved_by: NEVER, whole_by: NEVER }));
    exchange.close().await;
    loiterer.await?;
    keeper.join_all().await;
    closing::inspect(&run, exchange).await?;
    run.tell(Event::Trust(fs::read_to_string(run.options.cluster.join("trust.json"))?));
    run.tell(Event::Ended(run.now()));
    Ok(())
}

/// What every part of the recorder shares.
struct Run {
    options: Options,
    secret: Hash,
    books: Books,
    calls: AtomicU64,
    members: Mutex<Arc<Members>>,
    began: Instant,
    newest_batch: AtomicU64,
    /// The id of the batch that the exchange drew last.
    drawn_id: AtomicU64,
    pinned_batches: Mutex<Vec<u64>>,
    /// The entries of the first receipts for a balance and for an absence.
    kept_receipts: Mutex<[Option<Slot>; 2]>,
    /// Some entries of the latest submit, which users ask about more than others.
    touched: Mutex<Vec<Slot>>,
    events: mpsc::Sender<Event>,
    asks: mpsc::Sender<Ask>,
}

impl Run {
    fn new(options: Options, events: mpsc::Sender<Event>, asks: mpsc::Sender<Ask>) -> Result<Self> {
        let keys = options.cluster.join("exchange");
        let run = Self {
            secret: Hash::from_hex(fs::read_to_string(keys.join("secret"))?.trim())?,
            books: books::of(options.entries),
            calls: AtomicU64::new(0),
            members: Mutex::new(Members::read(&keys, &Members::default())?.into()),
            began: Instant::now(),
            newest_batch: AtomicU64::new(0),
            drawn_id: AtomicU64::new(1),
            pinned_batches: Mutex::new(if options.no_copies { vec![] } else { vec![0] }),
            kept_receipts: Mutex::default(),
            touched: Mutex::new(vec![0]),
            events,
            asks,
            options,
        };
        run.tell(Event::Setup(Setup {
            began_ms: wall_clock_ms(),
            books: run.books,
            window: WINDOW,
            is_simulated: false,
            reads_archives: true,
            takes_copies: !run.options.no_copies,
            secret: run.secret,
            trust: fs::read_to_string(run.options.cluster.join("trust.json"))?,
        }));
        run.tell(Event::Began(0));
        Ok(run)
    }

    fn keys(&self) -> PathBuf {
        self.options.cluster.join("exchange")
    }

    fn members(&self) -> Arc<Members> {
        self.members.lock().expect("no holder panics").clone()
    }

    fn tell(&self, event: Event) {
        // Only a writer that has failed hangs up, and its error ends the run.
        let _ = self.events.send(event);
    }

    fn tell_header(&self, node: &str, at: Time, signed: &[u8]) {
        self.tell(Event::Header(SeenHeader { node: node.into(), at, signed: Hex(signed.into()) }));
    }

    fn next_call(&self) -> u64 {
        self.calls.fetch_add(1, Ordering::Relaxed)
    }

    fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    fn since(&self, began: Time) -> Span {
        Span { began, ended: self.now() }
    }

    fn newest(&self) -> u64 {
        self.newest_batch.load(Ordering::Relaxed)
    }

    /// Genesis, and then each batch that `pin` has promised to keep.
    fn pins(&self) -> Vec<u64> {
        self.pinned_batches.lock().expect("no holder panics").clone()
    }

    fn is_loading(&self) -> bool {
        self.began.elapsed().as_secs() < self.options.seconds
    }

    fn is_patient(&self) -> bool {
        self.began.elapsed().as_secs() < self.options.seconds + self.options.recovery_seconds
    }
}

fn wall_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn rfc3339(time_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}

async fn pause(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}
