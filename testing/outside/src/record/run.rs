//! The recorder's options, and what all of its parts share.

use std::sync::atomic::AtomicBool;
use std::{
    fs::{self},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use hex::FromHex;
use rootbook_checker::record::{Ask, Event, Hex, SeenHeader, Setup, Span, Time};
use rootbook_checker::spec::{Hash, WINDOW};
use rootbook_workload::{Books, Slot};

use super::roster::Members;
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
    /// For a caller that needs every kind of step in the record, however slow the machine is.
    /// The load then outlasts `seconds` until the exchange has taken each once.
    #[arg(skip)]
    pub takes_every_step: bool,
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
    /// Half of each batch's changes go to entries drawn by Zipf's law
    #[arg(long)]
    pub skewed: bool,
    /// Shorten the retention to this, three fifths of the way through
    #[arg(long)]
    pub keep_seconds: Option<u64>,
    /// Also run the commands that open the store itself. A bucket needs its keys for that
    #[arg(long)]
    pub opens_store: bool,
    /// If more batches are kept at the end, only this many are rebuilt
    #[arg(long, default_value_t = 100)]
    pub most_rebuilds: u64,
    /// Write each submit here as ID-AFTER-CALL.csv, for a `restore` that asks for it
    #[arg(long)]
    pub sent: Option<PathBuf>,
    /// For a caller that changes the members. The last look must come after that, or it misses a node.
    #[arg(skip)]
    pub is_operating: Arc<AtomicBool>,
}

impl Options {
    /// A record may span a change of key, and only a member's copy still lists the retired one.
    pub(super) fn trust_file(&self) -> PathBuf {
        let members = self.cluster.join("issuer/trust.json");
        if members.exists() { members } else { self.cluster.join("trust.json") }
    }
}

/// What every part of the recorder shares.
pub struct Run {
    pub options: Options,
    pub secret: Hash,
    pub books: Books,
    pub calls: AtomicU64,
    pub members: Mutex<Arc<Members>>,
    pub began: Instant,
    /// Whether `takes_every_step` still holds the load open.
    owes_steps: AtomicBool,
    /// The second of the run from which `recovery_seconds` count.
    recovery_from: AtomicU64,
    pub newest_batch: AtomicU64,
    /// The id of the batch that the exchange drew last.
    pub drawn_id: AtomicU64,
    pub pinned_batches: Mutex<Vec<u64>>,
    /// The entries of the first receipts for a balance and for an absence.
    pub kept_receipts: Mutex<[Option<Slot>; 2]>,
    /// Some entries of the latest submit, which users ask about more than others.
    pub touched: Mutex<Vec<Slot>>,
    pub events: mpsc::Sender<Event>,
    pub asks: mpsc::Sender<Ask>,
}

impl Run {
    pub fn new(
        options: Options,
        events: mpsc::Sender<Event>,
        asks: mpsc::Sender<Ask>,
    ) -> Result<Self> {
        let keys = options.cluster.join("exchange");
        let run = Self {
            secret: Hash::from_hex(fs::read_to_string(keys.join("secret"))?.trim())?,
            books: books::of(options.entries),
            calls: AtomicU64::new(0),
            members: Mutex::new(Members::read(&keys, &Members::default())?.into()),
            began: Instant::now(),
            owes_steps: AtomicBool::new(options.takes_every_step),
            recovery_from: AtomicU64::new(options.seconds),
            newest_batch: AtomicU64::new(0),
            drawn_id: AtomicU64::new(1),
            pinned_batches: Mutex::default(),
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
            trust: fs::read_to_string(run.options.trust_file())?,
        }));
        run.tell(Event::Began(0));
        Ok(run)
    }

    pub fn keys(&self) -> PathBuf {
        self.options.cluster.join("exchange")
    }

    pub fn members(&self) -> Arc<Members> {
        self.members.lock().expect("no holder panics").clone()
    }

    pub fn tell(&self, event: Event) {
        // Only a writer that has failed hangs up, and its error ends the run.
        let _ = self.events.send(event);
    }

    pub fn tell_header(&self, node: &str, at: Time, signed: &[u8]) {
        self.tell(Event::Header(SeenHeader { node: node.into(), at, signed: Hex(signed.into()) }));
    }

    pub fn next_call(&self) -> u64 {
        self.calls.fetch_add(1, Ordering::Relaxed)
    }

    pub fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    pub fn since(&self, began: Time) -> Span {
        Span { began, ended: self.now() }
    }

    pub fn newest(&self) -> u64 {
        self.newest_batch.load(Ordering::Relaxed)
    }

    /// Each batch that `pin` has promised to keep.
    pub fn pins(&self) -> Vec<u64> {
        self.pinned_batches.lock().expect("no holder panics").clone()
    }

    pub fn is_loading(&self) -> bool {
        self.began.elapsed().as_secs() < self.options.seconds
            || (self.owes_steps.load(Ordering::Relaxed) && self.is_patient())
    }

    /// Steps that were owed do not use up the time for recovery.
    pub fn note_step(&self, ends_round: bool) {
        if self.owes_steps.load(Ordering::Relaxed) && self.is_patient() {
            self.recovery_from.fetch_max(self.began.elapsed().as_secs(), Ordering::Relaxed);
            self.owes_steps.store(!ends_round, Ordering::Relaxed);
        }
    }

    pub fn is_patient(&self) -> bool {
        let from = self.recovery_from.load(Ordering::Relaxed);
        self.began.elapsed().as_secs() < from + self.options.recovery_seconds
    }
}

pub fn wall_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn rfc3339(time_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}

pub async fn pause(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}
