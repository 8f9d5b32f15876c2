//! A record is a folder:
//!
//! ```text
//! events.jsonl   an `Event` on each line, starting with the `Setup`
//! faults.jsonl   more of them, if somebody else caused the faults and wrote them down
//! proofs-N.bin   run N's `Ask`s, each as a little-endian u32 length and then postcard
//! ```
//!
//! A recorder writes only the events that it can observe, and each rule judges those that it finds.

mod event;
mod submit;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::iter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

pub use event::*;
pub use submit::*;

pub const EVENTS: &str = "events.jsonl";
pub const FAULTS: &str = "faults.jsonl";

/// The events, sorted by kind.
#[derive(Clone)]
pub struct Record {
    pub setup: Setup,
    /// The trust file as it was last read.
    pub trust: String,
    pub runs: Vec<Run>,
    /// When the last run's last look began.
    pub looked_at: Time,
    pub members: Vec<Members>,
    pub submits: Vec<Submit>,
    pub questions: Vec<Question>,
    pub garbled: Vec<Garbled>,
    pub abandoned: Vec<Abandoned>,
    pub limits: Vec<Limit>,
    pub approvals: Vec<Approval>,
    pub headers: Vec<SeenHeader>,
    pub cosignatures: Vec<SeenCosignature>,
    pub samples: Vec<Sample>,
    pub attested: Vec<Attested>,
    pub statuses: Vec<Status>,
    pub polls: Vec<Poll>,
    pub rosters: Vec<HeldRoster>,
    pub commands: Vec<Command>,
    pub archives: Vec<Archive>,
    pub kept: Vec<Kept>,
    pub rebuilt: Vec<Rebuilt>,
    pub faults: Vec<Fault>,
    pub starts: Vec<Start>,
    pub exits: Vec<Exit>,
    pub disk_losses: Vec<Time>,
    pub anchor_lost_at: Option<Time>,
    pub fork: Option<Fork>,
    pub failed_chores: Vec<FailedChore>,
    /// The place of each call among `submits` or `questions`.
    places: HashMap<u64, usize>,
}

/// One stretch of load. `rootbook torture -c` may add several to a record.
#[derive(Clone, Copy)]
pub struct Run {
    pub began_at: Time,
    /// Missing if the run was cut short.
    pub calm: Option<Calm>,
    pub ended_at: Option<Time>,
}

impl Record {
    pub fn new(setup: Setup) -> Self {
        Self {
            trust: setup.trust.clone(),
            setup,
            runs: Vec::new(),
            looked_at: NEVER,
            members: Vec::new(),
            submits: Vec::new(),
            questions: Vec::new(),
            garbled: Vec::new(),
            abandoned: Vec::new(),
            limits: Vec::new(),
            approvals: Vec::new(),
            headers: Vec::new(),
            cosignatures: Vec::new(),
            samples: Vec::new(),
            attested: Vec::new(),
            statuses: Vec::new(),
            polls: Vec::new(),
            rosters: Vec::new(),
            commands: Vec::new(),
            archives: Vec::new(),
            kept: Vec::new(),
            rebuilt: Vec::new(),
            faults: Vec::new(),
            starts: Vec::new(),
            exits: Vec::new(),
            disk_losses: Vec::new(),
            anchor_lost_at: None,
            fork: None,
            failed_chores: Vec::new(),
            places: HashMap::new(),
        }
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let mut events = read_events(folder.join(EVENTS))?;
        let Some(Event::Setup(setup)) = events.next().transpose()? else {
            bail!("{} holds no run", folder.display())
        };
        let mut record = Self::new(setup);
        events.try_for_each(|event| event.map(|event| record.add(event)))?;
        if folder.join(FAULTS).try_exists()? {
            read_events(folder.join(FAULTS))?.try_for_each(|it| it.map(|it| record.add(it)))?;
        }
        Ok(record)
    }

    pub fn add(&mut self, event: Event) {
        match event {
            Event::Setup(setup) => self.setup = setup,
            Event::Trust(trust) => self.trust = trust,
            Event::Began(began_at) => {
                self.looked_at = NEVER;
                self.runs.push(Run { began_at, calm: None, ended_at: None });
            }
            Event::Calm(calm) => {
                self.runs.last_mut().into_iter().for_each(|it| it.calm = Some(calm))
            }
            Event::Look(at) => {
                self.archives.clear();
                self.looked_at = at;
            }
            Event::Ended(at) => {
                self.runs.last_mut().into_iter().for_each(|it| it.ended_at = Some(at))
            }
            Event::Members(members) => self.members.push(members),
            Event::Submit(it) => put(&mut self.submits, &mut self.places, it.call, it),
            Event::Question(it) => put(&mut self.questions, &mut self.places, it.call, it),
            Event::Garbled(garbled) => self.garbled.push(garbled),
            Event::Abandoned(abandoned) => self.abandoned.push(abandoned),
            Event::Limit(limit) => self.limits.push(limit),
            Event::Approval(approval) => self.approvals.push(approval),
            Event::Header(header) => self.headers.push(header),
            Event::Cosignature(cosignature) => self.cosignatures.push(cosignature),
            Event::Sample(sample) => self.samples.push(sample),
            Event::Attested(attested) => self.attested.push(attested),
            Event::Status(status) => self.statuses.push(status),
            Event::Poll(poll) => self.polls.push(poll),
            Event::Roster(roster) => self.rosters.push(roster),
            Event::Command(command) => self.commands.push(command),
            Event::Archive(archive) => self.archives.push(archive),
            Event::Kept(kept) => self.kept.push(kept),
            Event::Rebuilt(rebuilt) => self.rebuilt.push(rebuilt),
            Event::Fault(fault) => self.faults.push(fault),
            Event::Start(start) => self.starts.push(start),
            Event::Exit(exit) => self.exits.push(exit),
            Event::DiskLoss(at) => self.disk_losses.push(at),
            Event::AnchorLoss(at) => _ = self.anchor_lost_at.get_or_insert(at),
            Event::Fork(fork) => self.fork = Some(fork),
            Event::FailedChore(chore) => self.failed_chores.push(chore),
        }
    }

    /// When the last run's load and faults were over.
    pub fn calm_at(&self) -> Time {
        self.runs.last().and_then(|run| run.calm).map_or(NEVER, |calm| calm.at)
    }

    /// A recorder that starts the nodes itself also causes the faults.
    pub fn has_every_fault(&self) -> bool {
        !self.starts.is_empty()
    }

    /// Whether the ledger must still know at `to` what it knew at `from`.
    pub fn must_remember(&self, from: Time, to: Time) -> bool {
        self.anchor_lost_at.is_none_or(|lost_at| lost_at > to) || self.kept_its_disks(from, to)
    }

    /// A restore fences every earlier ticket, and replaces the exchange's key.
    /// One that was refused has ended no call. One that was killed may have.
    pub fn was_restored_during(&self, span: Span) -> bool {
        let restores = self.commands.iter().filter(|it| it.purpose == Purpose::Restore);
        let mut restores = restores.filter(|it| it.exit.is_none_or(|code| code == 0));
        restores.any(|it| it.span.began < span.ended && it.span.ended > span.began)
    }

    pub fn kept_its_disks(&self, from: Time, to: Time) -> bool {
        !self.disk_losses.iter().any(|at| (from..=to).contains(at))
    }
}

fn read_events(path: PathBuf) -> Result<impl Iterator<Item = Result<Event>>> {
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(BufReader::new(file).lines().zip(1..).map(move |(line, number)| {
        let place = || format!("{}: line {number}", path.display());
        serde_json::from_str(&line.with_context(place)?).with_context(place)
    }))
}

/// A later event for a call replaces the earlier one.
fn put<T>(calls: &mut Vec<T>, places: &mut HashMap<u64, usize>, number: u64, call: T) {
    let place = *places.entry(number).or_insert(calls.len());
    match calls.get_mut(place) {
        Some(earlier) => *earlier = call,
        None => calls.push(call),
    }
}

pub fn write_event(file: &mut impl Write, event: &Event) -> Result<()> {
    let line = serde_json::to_string(event)? + "\n";
    file.write_all(line.as_bytes()).context("cannot write the record")
}

pub fn asks_file(folder: &Path, run: usize) -> PathBuf {
    folder.join(format!("proofs-{run}.bin"))
}

pub fn write_ask(file: &mut impl Write, ask: &Ask) -> Result<()> {
    let bytes = postcard::to_stdvec(ask)?;
    file.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
    file.write_all(&bytes).context("cannot write the record")
}

/// A recorder that was killed leaves part of a last ask, which is passed over.
pub fn read_asks(folder: &Path, runs: usize) -> impl Iterator<Item = Result<Ask>> {
    (0..runs).flat_map(move |run| {
        let (path, mut file) = (asks_file(folder, run), None);
        let mut next = move || -> Result<Option<Ask>> {
            let place = || format!("cannot read {}", path.display());
            let file = match &mut file {
                Some(file) => file,
                None => file.insert(BufReader::with_capacity(
                    1 << 20,
                    File::open(&path).with_context(place)?,
                )),
            };
            let (mut length, mut bytes) = ([0; 4], Vec::new());
            let read = file.read_exact(&mut length).and_then(|()| {
                bytes.resize(u32::from_le_bytes(length) as usize, 0);
                file.read_exact(&mut bytes)
            });
            match read {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
                read => read.with_context(place)?,
            }
            postcard::from_bytes(&bytes).with_context(place).map(Some)
        };
        iter::from_fn(move || next().transpose())
    })
}
