//! Submits a spool's batches in order, several at a time, through any outage.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rootbook_books::{BatchReader, Input, RowLines};
use rootbook_client::folder::ClusterFolder;
use rootbook_client::status::status;
use rootbook_client::submit::{
    Breaches, CloseTime, FULL_DISK_PAUSE, Outcome, Reason, SubmitterSettings,
};
use rootbook_protocol::{BatchNumber, Root};
use rootbook_rpc::newest::newest;
use tokio::time::{Instant, sleep, timeout};

use super::folder::{Stamp, Stated};
use super::times::{Boot, Present, Times};
use super::trim::Trimmer;
use super::unstored::Unstored;
use super::{Name, Spool, Stop};
use crate::Exchange;

/// Twice what a ledger works on at once, so that its next batch has always arrived.
const PIPELINE_DEPTH: usize = 8;
/// Looking is one system call on a folder that is nearly empty. Unlike notifications, it works on NFS.
const POLL: Duration = Duration::from_millis(5);
/// A folder that once held many files may stay slow to list. While it shows no change, listing it takes
/// one part in this many of the time.
const IDLE_SHARE: u32 = 200;
/// How often the folder is listed while batches wait for the ledger.
const ARRIVALS_PERIOD: Duration = Duration::from_secs(1);
/// How many later batches limit the close time of one that states none.
const LOOK_AHEAD: usize = 64;
const STOPPED_POLL: Duration = Duration::from_millis(200);
/// How long a file may stay unfinished and unchanged before that is reported.
const WRITER_GRACE: Duration = Duration::from_secs(3);
/// Some stops end with no change to the folder, as when a file can be read again.
const STOPPED_RETRY: Duration = Duration::from_secs(10);
/// The leader is told of a stop this often, since the next one would not know of it.
const NOTICE_PERIOD: Duration = Duration::from_secs(2);
/// How long an outage lasts before it is reported, and between reports.
const PATIENCE: Duration = Duration::from_secs(10);
const TRIM_PERIOD: Duration = Duration::from_secs(600);
const DELETE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// Return when the folder is empty, or at a [`Stop`].
    Empty,
    /// Wait for more files, and for each [`Stop`] to be mended.
    Forever,
}

#[derive(Debug)]
pub enum Event<'a> {
    /// The ledger has it. After a crash this may be said twice of one batch.
    Saved { file: &'a Name, batch: u64, root: Root },
    /// It was put away unsent, because the dump that the ledger began with includes it.
    InGenesis { file: &'a Name },
    /// The ledger is out of reach. Nobody need act on the spool.
    Outage { cause: &'a str },
    /// Repeated every 10 s, until it is mended.
    Stopped(&'a Stop),
    /// A file whose name is not a batch's. Said once.
    Ignored { file: &'a str },
}

pub struct Drain {
    pub cluster: ClusterFolder,
    pub spool: Spool,
    pub until: Until,
    /// Delete each batch once the store has it, where it would otherwise stay in `saved/`.
    pub delete: bool,
}

impl Drain {
    /// Returns the stop that ended it, if one did. It may be dropped or killed at any instant.
    pub async fn run(self, tell: impl FnMut(Event) + Send) -> Result<Option<Stop>> {
        let _only_submitter = self.spool.lock()?;
        let trimmer = Arc::new(Mutex::new(Trimmer::new(self.spool.saved())));
        let unstored = Arc::new(Unstored::new(self.spool.clone(), !self.delete));
        let trimming = async {
            loop {
                self.trim(unstored.clone(), Some(trimmer.clone())).await;
                let next = Instant::now() + TRIM_PERIOD;
                while Instant::now() < next {
                    sleep(DELETE_PERIOD).await;
                    if !unstored.is_empty() {
                        self.trim(unstored.clone(), None).await;
                    }
                }
            }
        };
        let stop = tokio::select! {
            biased;
            never = trimming => never,
            stop = self.submit_all(&unstored, tell) => stop?,
        };
        self.trim(unstored, Some(trimmer)).await;
        Ok(stop)
    }

    async fn trim(&self, unstored: Arc<Unstored>, trimmer: Option<Arc<Mutex<Trimmer>>>) {
        let stored_id = match self.exchange() {
            Ok(exchange) => exchange.stored_id().await,
            Err(_) => None,
        };
        let trim = move || {
            let deleted = stored_id.map_or(Ok(()), |id| unstored.delete_up_to(id));
            trimmer.map_or(Ok(()), |trimmer| trimmer.lock().trim(stored_id)).and(deleted)
        };
        if let Ok(Err(error)) = self.cluster.platform().blocking(trim).await {
            tracing::warn!(%error, "cannot trim the spool's saved batches");
        }
    }

    fn exchange(&self) -> Result<Exchange> {
        // A new submit begins at row 0, so any deadline would stop some batch on some link for good.
        let settings =
            SubmitterSettings { patience: Duration::MAX, ..SubmitterSettings::default() };
        Exchange::of(self.cluster.clone(), settings)
    }

    async fn submit_all(
        &self,
        unstored: &Unstored,
        mut tell: impl FnMut(Event) + Send,
    ) -> Result<Option<Stop>> {
        let exchange = self.exchange()?;
        let mut run = Run {
            drain: self,
            unstored,
            exchange,
            tell: &mut tell,
            genesis: Genesis::Unknown,
            highest_id: 0,
            ledger_ms: 0,
            later_times: BTreeMap::new(),
            boot: Boot::of(&*self.cluster.platform().clock()),
            first_seen: BTreeMap::new(),
            next_listing: Instant::now(),
            ignored: BTreeSet::new(),
            may_be_flagged: true,
        };
        loop {
            match run.pipeline().await? {
                Break::Empty => return Ok(None),
                Break::StartAgain => sleep(POLL).await,
                Break::Stopped(stop, stamp) => {
                    if run.is_lasting(&stop, stamp).await? {
                        self.spool.flag(Some(&stop));
                        run.may_be_flagged = true;
                        if self.until == Until::Empty {
                            run.exchange.report_stop(&stop.notice()).await;
                            return Ok(Some(stop));
                        }
                        (run.tell)(Event::Stopped(&stop));
                        run.await_mending(&stop, stamp).await?;
                    }
                }
            }
        }
    }
}

/// Why a pipeline ended. Whatever was still in it is abandoned, and sent again by the next.
enum Break {
    Empty,
    StartAgain,
    /// With the file as it was before it was read.
    Stopped(Stop, Stamp),
}

/// Old ids are passed over only while going live. Later they are a fault, such as a writer whose
/// ids have begun again, and no batch of that may vanish.
#[derive(Clone, Copy)]
enum Genesis {
    Unknown,
    IsNewest { id: u64 },
    Passed,
}

impl Genesis {
    fn includes(self, name: &Name) -> bool {
        matches!(self, Self::IsNewest { id } if name.id <= id)
    }
}

fn faulty(file: Name, fault: rootbook_books::Error) -> Stop {
    Stop::Rejected { file, reason: fault.to_string() }
}

async fn keep_reporting(exchange: Exchange, stop: &Stop) -> Infallible {
    loop {
        exchange.report_stop(&stop.notice()).await;
        sleep(NOTICE_PERIOD).await;
    }
}

struct Sent {
    name: Name,
    stamp: Stamp,
    lines: RowLines,
    breaches: Breaches,
    has_new_id: bool,
    close_time: CloseTime,
    /// Otherwise a true stated time may have been taken for one that is still to come.
    knew_slow_clock: bool,
    outcome: BoxFuture<'static, Outcome>,
}

struct Run<'a> {
    drain: &'a Drain,
    unstored: &'a Unstored,
    exchange: Exchange,
    tell: &'a mut (dyn FnMut(Event) + Send),
    genesis: Genesis,
    /// The highest that the ledger was found to have, or has been sent since.
    highest_id: u64,
    /// The time of a batch that is saved, before which no later one closed.
    ledger_ms: u64,
    /// Of the batches behind the one being sent, so that each is read once for a listing.
    later_times: BTreeMap<Name, Times>,
    boot: Option<Boot>,
    /// When the waiting batches up to each id were first listed. Other programs leave no mark of their own.
    first_seen: BTreeMap<u64, CloseTime>,
    next_listing: Instant,
    ignored: BTreeSet<String>,
    may_be_flagged: bool,
}

impl Run<'_> {
    /// Each batch names the rows of the one before it, so if one fails, the ledger rejects all that
    /// are behind. But one that is saved already says so whatever it follows, and a ledger of 0.3.0 then lets
    /// the next through. So batches go alone until one with a new id has been saved, and after each pause.
    async fn pipeline(&mut self) -> Result<Break> {
        let (mut waiting, mut sent) = (BTreeSet::new(), VecDeque::<Sent>::new());
        let (mut depth, mut report_at) = (1, Instant::now());
        'filling: loop {
            let (folder, listed) = (self.drain.spool.stamp_of_folder(), Instant::now());
            if waiting.is_empty() {
                waiting = self.list()?;
                self.later_times.clear();
                waiting.retain(|name| sent.back().is_none_or(|last| name.id > last.name.id));
            }
            let was_idle = sent.is_empty();
            while sent.len() < depth
                && let Some(name) = waiting.first().cloned()
                && sent.back().is_none_or(|last| last.name.id == name.after)
            {
                let stamp = self.drain.spool.stamp(&name);
                if self.is_in_genesis(&name).await {
                    if !self.unstored.put_away(&name, stamp)? {
                        return Ok(Break::StartAgain);
                    }
                    // Once a later batch is saved, a power cut must not bring these back.
                    if waiting.iter().nth(1).is_none_or(|next| !self.genesis.includes(next)) {
                        self.unstored.delete_up_to(name.id)?;
                        self.drain.spool.sync()?;
                    }
                    (self.tell)(Event::InGenesis { file: &name });
                } else {
                    match self.send(&name, stamp, &waiting).await? {
                        Ok(batch) => sent.push_back(batch),
                        Err(stop) if sent.is_empty() => return Ok(Break::Stopped(stop, stamp)),
                        Err(_comes_up_again_in_its_turn) => break,
                    }
                }
                waiting.pop_first();
            }

            if sent.is_empty() {
                // The file at fault was removed, so no close will end the leader's notice.
                if self.may_be_flagged && self.drain.spool.is_flagged() {
                    self.exchange.submitter().report_stop(None).await;
                }
                self.lower_flag();
                if self.drain.until == Until::Empty && self.list()?.is_empty() {
                    return Ok(Break::Empty);
                }
                depth = 1;
                self.idle(folder, listed.elapsed()).await;
                continue;
            }
            if was_idle {
                report_at = Instant::now() + PATIENCE;
            }
            let outcome = loop {
                if let Ok(outcome) = timeout(POLL, &mut sent[0].outcome).await {
                    break outcome;
                } else if sent.iter().any(|it| self.drain.spool.stamp(&it.name) != it.stamp) {
                    // A ledger that came back would save rows that have been replaced.
                    return Ok(Break::StartAgain);
                } else if Instant::now() >= report_at {
                    if !self.waits_on() {
                        return Ok(Break::StartAgain);
                    }
                    report_at = Instant::now() + PATIENCE;
                }
                if waiting.is_empty() {
                    continue 'filling;
                }
                self.note_arrivals();
            };
            let oldest = sent.pop_front().expect("the oldest");
            report_at = Instant::now() + PATIENCE;
            if oldest.has_new_id {
                depth = PIPELINE_DEPTH;
            }
            if let Some(end) = self.settle(oldest, outcome).await? {
                return Ok(end);
            }
        }
    }

    /// Reports that there is no answer yet, and says whether the submits under way are still of use.
    fn waits_on(&mut self) -> bool {
        let goes_on = !self.exchange.has_lost_its_key();
        let cause = self.exchange.submitter().trouble();
        match goes_on {
            true => (self.tell)(Event::Outage { cause: &cause }),
            false => self.note_outage(&cause),
        }
        goes_on
    }

    /// Waits until the folder may differ from how it was before a listing that `took` so long.
    async fn idle(&mut self, folder: Stamp, took: Duration) {
        let deadline = Instant::now() + (took * IDLE_SHARE).min(PATIENCE);
        loop {
            sleep(POLL).await;
            if Instant::now() >= deadline || self.drain.spool.stamp_of_folder() != folder {
                return;
            }
        }
    }

    /// `name` is the first of those `waiting`.
    async fn send(
        &mut self,
        name: &Name,
        stamp: Stamp,
        waiting: &BTreeSet<Name>,
    ) -> Result<Result<Sent, Stop>> {
        let later = Vec::from_iter(waiting.iter().skip(1).take(LOOK_AHEAD).cloned());
        if let Some(other) = later.first().filter(|next| next.id == name.id) {
            return Ok(Err(Stop::SameId { file: name.clone(), other: other.clone() }));
        }
        let (spool, mark) = (self.drain.spool.clone(), name.decimal_mark());
        let (file, max_rows, platform) =
            (name.clone(), self.drain.cluster.max_rows()?, self.drain.cluster.platform());
        let mut later_times = std::mem::take(&mut self.later_times);
        let checked = self.exchange.submitter().checked_time().await;
        let slow_clock = self.exchange.submitter().slow_clock();
        let present = Present {
            now: CloseTime::now(&*platform.clock()),
            checked,
            boot: self.boot,
            behind_ms: slow_clock.map_or(0, |slow| slow.behind_ms),
            saved_ms: self.ledger_ms,
        };
        let seen = |name: &Name| self.first_seen.range(name.id..).next().map(|(_, seen)| *seen);
        let later = Vec::from_iter(later.into_iter().map(|name| (seen(&name), name)));
        let seen = seen(name);
        let started = platform.blocking(move || {
            let (contents, Stated { times, flows }) = spool.read(&file)?;
            // One that cannot be read only sets no limit here. It stops the spool in its turn.
            let times_of = |(seen, name): (_, Name)| {
                let times =
                    later_times.remove(&name).or_else(|| Some(spool.stated(&name).ok()?.times))?;
                Some((name, times.seen_at(seen, present.boot)))
            };
            let later_times = BTreeMap::from_iter(later.into_iter().filter_map(times_of));
            let followers = Vec::from_iter(later_times.values().copied());
            let close_time = times.seen_at(seen, present.boot).close_time(&followers, present);
            let input = Input::from_stream(Cursor::new(contents)).with_decimal_mark(mark);
            let reader = BatchReader::start(input).map_err(|fault| faulty(file, fault))?;
            Ok((reader, close_time, flows, later_times))
        });
        let (reader, close_time, flows, later_times) = match started.await? {
            Ok(started) => started,
            Err(stop) => return Ok(Err(stop)),
        };
        self.later_times = later_times;
        let mut batch = self.exchange.open_batch(name.id, Some(name.after), reader.kind());
        batch.set_flows(flows);
        let read = platform.blocking(move || {
            let lines =
                reader.read(max_rows, |row| batch.push(row).expect("the reader has checked it"));
            lines.map(|lines| (batch, lines))
        });
        Ok(read.await?.map_err(|fault| faulty(name.clone(), fault)).map(|(batch, lines)| {
            let has_new_id = name.id > self.highest_id;
            self.highest_id = self.highest_id.max(name.id);
            let (breaches, outcome) = (batch.breaches(), batch.close_with(close_time).boxed());
            let knew_slow_clock = slow_clock.is_some();
            Sent {
                name: name.clone(),
                stamp,
                lines,
                breaches,
                has_new_id,
                close_time,
                knew_slow_clock,
                outcome,
            }
        }))
    }

    /// `None` if the pipeline goes on.
    async fn settle(&mut self, sent: Sent, outcome: Outcome) -> Result<Option<Break>> {
        let file = sent.name;
        if let Outcome::Saved { .. } = outcome {
            self.genesis = Genesis::Passed;
            if sent.has_new_id {
                self.ledger_ms = self.ledger_ms.max(sent.close_time.unix_ms());
            }
        }
        let stop = match outcome {
            Outcome::Saved { batch, root } if self.unstored.put_away(&file, sent.stamp)? => {
                self.lower_flag();
                (self.tell)(Event::Saved { file: &file, batch, root });
                return Ok(None);
            }
            // It has changed, and stays, so that the ledger compares it with what was saved.
            Outcome::Saved { .. } => None,
            Outcome::Unknown { .. }
                if !sent.close_time.is_stated()
                    && let Some(clock) = self.exchange.submitter().slow_clock() =>
            {
                sent.knew_slow_clock.then_some(Stop::SlowClock { file, clock })
            }
            Outcome::Unknown { cause } => {
                self.note_outage(&cause);
                None
            }
            Outcome::Rejected(Reason::DiskFull) => {
                self.note_outage("its disk is full");
                sleep(FULL_DISK_PAUSE).await;
                None
            }
            // These are about an attempt, perhaps one of an earlier run, and not about the batch.
            Outcome::Rejected(Reason::Fenced | Reason::AfterRejected { .. }) => None,
            Outcome::Rejected(Reason::NotAfter { after, last_id }) => Some(match after > last_id {
                true => Stop::Missing { file, last_id },
                false => Stop::Overtaken { file, last_id },
            }),
            Outcome::Rejected(reason) => {
                let others = reason.other_breaches(&sent.breaches.take());
                Some(Stop::Rejected { file, reason: sent.lines.explain(&reason) + &others })
            }
        };
        Ok(Some(stop.map_or(Break::StartAgain, |stop| Break::Stopped(stop, sent.stamp))))
    }

    fn note_outage(&mut self, cause: &str) {
        (self.tell)(Event::Outage { cause });
        // A restore may have replaced the exchange's key, which no open transport takes up.
        if let Ok(reopened) = self.drain.exchange() {
            self.exchange = reopened;
        }
    }

    /// The first call waits for a leader.
    async fn is_in_genesis(&mut self, name: &Name) -> bool {
        let mut since = Instant::now();
        while let Genesis::Unknown = self.genesis {
            self.note_arrivals();
            let nodes = status(&self.exchange.transport).await.nodes;
            let leaders = nodes.iter().filter(|node| node.leader);
            self.ledger_ms = leaders.clone().filter_map(|it| it.time_ms).max().unwrap_or(0);
            match leaders.filter_map(|leader| leader.batch.zip(leader.id)).max() {
                // A deposed leader may not know of later batches, and this decides what goes unsent.
                Some((BatchNumber::GENESIS, id))
                    if name.id > id.0
                        || matches!(
                            newest(&self.exchange.transport, PATIENCE).await,
                            Ok(BatchNumber::GENESIS)
                        ) =>
                {
                    self.genesis = Genesis::IsNewest { id: id.0 };
                }
                Some((BatchNumber(1..), id)) => {
                    (self.genesis, self.highest_id) = (Genesis::Passed, id.0)
                }
                _ if since.elapsed() < PATIENCE => sleep(STOPPED_POLL).await,
                _ => {
                    self.note_outage("no ledger node leads");
                    since = Instant::now();
                }
            }
        }
        self.genesis.includes(name)
    }

    /// A file may be unfinished because it is being written, or missing because it arrived during
    /// the listing. Neither is worth an alarm.
    async fn is_lasting(&mut self, stop: &Stop, stamp: Stamp) -> Result<bool> {
        let is_unfinished = matches!(stop, Stop::Unfinished { .. });
        let grace = if is_unfinished { WRITER_GRACE } else { Duration::ZERO };
        Ok(!self.changes_within(grace, POLL, stop, stamp).await?)
    }

    /// Ends when the stopped file is worth another try.
    async fn await_mending(&mut self, stop: &Stop, stamp: Stamp) -> Result<()> {
        let reporting = keep_reporting(self.exchange.clone(), stop);
        tokio::select! {
            biased;
            waited = self.changes_within(STOPPED_RETRY, STOPPED_POLL, stop, stamp) => waited.map(drop),
            never = reporting => match never {},
        }
    }

    /// Whether the stopped file changes, or stops being the next.
    async fn changes_within(
        &mut self,
        time: Duration,
        poll: Duration,
        stop: &Stop,
        stamp: Stamp,
    ) -> Result<bool> {
        let deadline = Instant::now() + time;
        loop {
            let began = Instant::now();
            let batches = self.list()?;
            if batches.first() != Some(stop.file())
                || self.drain.spool.stamp(stop.file()) != stamp
                || matches!(stop, Stop::SameId { other, .. } if !batches.contains(other))
            {
                return Ok(true);
            } else if began >= deadline {
                return Ok(false);
            }
            // A long stop makes a long listing, which must not take a whole core.
            sleep(poll.max(10 * began.elapsed())).await;
        }
    }

    /// Only a batch that is seen soon after it came can be redated if the clock proves to be slow.
    fn note_arrivals(&mut self) {
        if Instant::now() >= self.next_listing {
            let _fails_again_when_it_is_needed = self.list();
        }
    }

    fn list(&mut self) -> Result<BTreeSet<Name>> {
        let began = Instant::now();
        let listing = self.drain.spool.list();
        self.next_listing = began + ARRIVALS_PERIOD.max(10 * began.elapsed());
        let mut listing = listing?;
        for file in listing.strays {
            if !self.ignored.contains(&file) {
                (self.tell)(Event::Ignored { file: &file });
                self.ignored.insert(file);
            }
        }
        listing.batches.retain(|name| !self.unstored.is_unmoved(name));
        if let Some((first, last)) = listing.batches.first().zip(listing.batches.last()) {
            self.first_seen = self.first_seen.split_off(&first.id);
            let now = || CloseTime::now(&*self.drain.cluster.platform().clock());
            self.first_seen.entry(last.id).or_insert_with(now);
        }
        Ok(listing.batches)
    }

    fn lower_flag(&mut self) {
        if std::mem::take(&mut self.may_be_flagged) {
            self.drain.spool.flag(None);
        }
    }
}
