//! Writes the record that `rootbook_checker` reads.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rootbook_admin::Cluster;
use rootbook_checker::record::{self, Event, Fetch, Hex, Line, Micros};

use crate::workload::BOOKS_FILE;

pub struct Recorder {
    opened: Instant,
    opened_at: Micros,
    events: Mutex<File>,
    proofs: Mutex<BufWriter<File>>,
    headers: Mutex<HashSet<Vec<u8>>>,
    calls: AtomicU64,
    /// The highest id that earlier runs of this record used.
    pub last_id: u64,
}

impl Recorder {
    /// Starts a record, or adds a run to one of the same cluster.
    pub fn open(folder: &Path, cluster: &Cluster) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let (events, trust) = (folder.join(record::EVENTS), folder.join(record::TRUST));
        let earlier =
            if rootbook_io::is_there(&events)? { record::read_events(folder)? } else { Vec::new() };
        if !earlier.is_empty() {
            let is_same = rootbook_admin::read_trust(&trust)?.ledger == cluster.trust()?.ledger;
            ensure!(is_same, "{} is the record of another ledger", folder.display());
        }
        for name in [record::TRUST, BOOKS_FILE] {
            fs::copy(cluster.path().join(name), folder.join(name))?;
        }
        let runs = earlier.iter().filter(|line| matches!(line.event, Event::Began { .. })).count();
        let ids = earlier.iter().filter_map(|line| match line.event {
            Event::Submit { id, .. } => Some(id),
            _ => None,
        });
        let wall_clock = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as Micros;
        let proofs = File::create(record::proofs_file(folder, runs))?;
        Ok(Self {
            opened: Instant::now(),
            opened_at: wall_clock.max(earlier.last().map_or(0, |line| line.at)),
            events: Mutex::new(OpenOptions::new().create(true).append(true).open(events)?),
            proofs: Mutex::new(BufWriter::with_capacity(1 << 18, proofs)),
            headers: Mutex::default(),
            calls: AtomicU64::new(earlier.len() as u64),
            last_id: ids.max().unwrap_or(0),
        })
    }

    pub fn now(&self) -> Micros {
        self.opened_at + self.opened.elapsed().as_micros() as Micros
    }

    pub fn next_call(&self) -> u64 {
        self.calls.fetch_add(1, Ordering::Relaxed)
    }

    /// Unbuffered, so that a killed recorder has sent nothing that its record lacks.
    pub fn event(&self, event: Event) -> Result<()> {
        let mut file = self.events.lock();
        let line = serde_json::to_string(&Line { at: self.now(), event })? + "\n";
        file.write_all(line.as_bytes()).context("cannot write the record")
    }

    pub fn header(&self, node: &str, signed: &[u8]) -> Result<()> {
        if !self.headers.lock().insert(signed.to_owned()) {
            return Ok(());
        }
        self.event(Event::Header { node: node.to_owned(), signed: Hex(signed.to_owned()) })
    }

    pub fn fetch(&self, fetch: &Fetch) -> Result<()> {
        fetch.write(&mut *self.proofs.lock()).context("cannot write the record")
    }

    pub fn flush(&self) -> Result<()> {
        self.proofs.lock().flush().context("cannot write the record")
    }
}
