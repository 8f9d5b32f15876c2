//! Writes the record that `rootbook_checker` reads.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rootbook_admin::Cluster;
use rootbook_checker::record::{self, Ask, Event, Hex, Record, SeenHeader, Setup, Span, Time};
use rootbook_checker::spec::WINDOW;
use rootbook_checker::trust::Trust;
use rootbook_workload::Books;

pub struct Recorder {
    pub setup: Setup,
    /// The highest id that earlier runs of this record used.
    pub last_id: u64,
    trust_file: PathBuf,
    opened: Instant,
    opened_at: Time,
    events: Mutex<File>,
    asks: Mutex<BufWriter<File>>,
    headers: Mutex<HashSet<Vec<u8>>>,
    calls: AtomicU64,
}

impl Recorder {
    /// Starts a record, or adds a run to one of the same cluster.
    pub fn open(folder: &Path, cluster: &Cluster, books: Books) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let (path, trust_file) = (folder.join(record::EVENTS), cluster.path().join("trust.json"));
        let (trust, wall_clock) = (fs::read_to_string(&trust_file)?, UNIX_EPOCH.elapsed()?);
        let (opened, is_new) = (Instant::now(), !rootbook_io::is_there(&path)?);
        let ledger = Trust::parse(&trust)?.ledger;
        let mut events = OpenOptions::new().create(true).append(true).open(path)?;
        if is_new {
            let setup = Setup {
                began_ms: wall_clock.as_millis() as u64,
                books,
                secret: books.secret(),
                trust,
                window: WINDOW,
                is_simulated: false,
                reads_archives: false,
                takes_copies: false,
            };
            record::write_event(&mut events, &Event::Setup(setup))?;
        }
        let Record { setup, runs, submits, questions, statuses, .. } = Record::read(folder)?;
        let is_same = Trust::parse(&setup.trust)?.ledger == ledger;
        ensure!(is_same, "{} is the record of another ledger", folder.display());
        let elapsed = (wall_clock.as_micros() as Time).saturating_sub(setup.began_ms * 1000);
        let last_times = statuses.iter().map(|status| status.span.ended);
        let last_times = last_times.chain(runs.iter().filter_map(|run| run.ended_at));
        let calls = submits.iter().map(|it| it.call).chain(questions.iter().map(|it| it.call));
        let asks = File::create(record::asks_file(folder, runs.len()))?;
        Ok(Self {
            setup,
            last_id: submits.iter().map(|submit| submit.id).max().unwrap_or(0),
            trust_file,
            opened,
            opened_at: last_times.fold(elapsed, Time::max),
            events: Mutex::new(events),
            asks: Mutex::new(BufWriter::with_capacity(1 << 18, asks)),
            headers: Mutex::default(),
            calls: AtomicU64::new(calls.max().map_or(0, |last| last + 1)),
        })
    }

    pub fn now(&self) -> Time {
        self.opened_at + self.opened.elapsed().as_micros() as Time
    }

    pub fn since(&self, began: Time) -> Span {
        Span { began, ended: self.now() }
    }

    pub fn unix_ms(&self) -> u64 {
        self.setup.began_ms + self.now() / 1000
    }

    pub fn next_call(&self) -> u64 {
        self.calls.fetch_add(1, Ordering::Relaxed)
    }

    /// Unbuffered, so that a killed recorder has sent nothing that its record lacks.
    pub fn event(&self, event: Event) -> Result<()> {
        record::write_event(&mut *self.events.lock(), &event)
    }

    pub fn trust(&self) -> Result<()> {
        self.event(Event::Trust(fs::read_to_string(&self.trust_file)?))
    }

    pub fn header(&self, node: &str, signed: &[u8]) -> Result<()> {
        if !self.headers.lock().insert(signed.to_owned()) {
            return Ok(());
        }
        let (node, signed) = (node.to_owned(), Hex(signed.to_owned()));
        self.event(Event::Header(SeenHeader { node, at: self.now(), signed }))
    }

    pub fn ask(&self, ask: &Ask) -> Result<()> {
        record::write_ask(&mut *self.asks.lock(), ask)
    }

    pub fn flush(&self) -> Result<()> {
        self.asks.lock().flush().context("cannot write the record")
    }
}
