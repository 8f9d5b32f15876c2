//! Takes the cutter's batches to the ledger, or stands by while another connector does.
//!
//! There is no lease. Each batch names the id that it follows, so of two connectors the ledger takes
//! one's, and the other learns that from its rejection.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rootbook_client::folder::{ClusterFolder, EXCHANGE};
use rootbook_client::submit::{Rows, RowsBuilder};
use rootbook_exchange::{
    Exchange, Kind, KnownLimits, LastNote, OpenBatch, Outcome, Position, Reason, Row,
};
use rootbook_protocol::Root;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use crate::cutting::{
    Cut, Cutter, Limited, PERIOD, Room, Settings, Skip, Skips, Stop, Summary, Unrelated,
};
use crate::kept_ids::KeptIds;
use crate::shared::{Ended, Shared};
use crate::start::{Source, Start, made_anew, rewritten};
use crate::topic::{Brokers, Finding, Layout, Topic, feed, survey};

/// How often a batch that breaks a limit is sent again, to see whether it has been approved.
const APPROVAL_PERIOD: Duration = Duration::from_secs(1);
/// A standby takes over once no connector has saved a batch for this long.
const TAKEOVER: Duration = Duration::from_millis(2500);
const WATCH_PERIOD: Duration = Duration::from_millis(200);
/// No batch closes while a partition has been silent for this long: its root would pass for current.
const SILENCE: Duration = Duration::from_millis(1500);
/// How long anything may be awaited before that is said.
const WORTH_TELLING: Duration = Duration::from_secs(5);

const WERE_CHECKED: &str = "an event's rows were checked as they were read";

pub struct Connector {
    pub cluster: ClusterFolder,
    pub topic: Topic,
    pub start: Option<Start>,
    pub skipped: Skips,
    /// An id is known while its event is among this many of a partition's last offsets.
    pub remembered: u64,
    /// How long a debit may wait for its credit.
    pub most_held: Duration,
}

pub enum Decided {
    Saved {
        id: u64,
        batch: u64,
        root: Root,
    },
    /// It breaks a limit, and no later batch is made until it passes. The `rows` may be one `event`'s.
    Limited {
        id: u64,
        /// With every limit that an approval would pass.
        reason: String,
        event: Option<Skip>,
        rows: Rows,
    },
}

impl Connector {
    /// It waits out any outage of the ledger or the brokers, and ends only if somebody must act.
    pub async fn run(self, mut tell: impl FnMut(Decided)) -> Result<Infallible> {
        let mut exchange = Exchange::waiting(self.cluster.clone())?;
        loop {
            tokio::select! {
                ended = self.run_on(&exchange, &mut tell) => return ended,
                () = loses_its_key(&exchange) => {}
            }
            warn!("opening the folder again: the exchange's key was replaced, as by a restore");
            match Exchange::waiting(self.cluster.clone()) {
                Ok(reopened) => exchange = reopened,
                Err(error) => warn!("waiting for the folder: {error:#}"),
            }
        }
    }

    async fn run_on(
        &self,
        exchange: &Exchange,
        tell: &mut impl FnMut(Decided),
    ) -> Result<Infallible> {
        let was_read = match position(exchange).await.note {
            LastNote::Saved(saved) => {
                Cut::decode(saved.note.as_bytes()).is_some_and(|cut| cut.topic == self.topic.name)
            }
            _ => false,
        };
        let brokers = Arc::new(Brokers::open(&self.topic, was_read).await?);
        brokers.refuse_compaction().await?;
        loop {
            let Err(mut ended) = self.run_from_last_cut(exchange, &brokers, tell).await;
            if let Ended::Stopped(doubt @ (Stop::Lost(_) | Stop::Rewritten { .. })) = &ended {
                ended = self.settle(doubt, exchange, &brokers).await?;
            }
            match ended {
                Ended::Afresh(cause) => warn!("reading again from the ledger's offsets: {cause}"),
                Ended::Failed(error) => return Err(error),
                Ended::Stopped(stop) => {
                    exchange.report_stop(&format!("topic {}: {stop}", self.topic.name)).await;
                    return Err(stop.into());
                }
            }
            sleep(PERIOD).await;
        }
    }

    async fn run_from_last_cut(
        &self,
        exchange: &Exchange,
        brokers: &Arc<Brokers>,
        tell: &mut impl FnMut(Decided),
    ) -> Result<Infallible, Ended> {
        let position = position(exchange).await;
        let layout = brokers.layout()?;
        let source = self.source(&layout);
        if source.last_cut(self.start.as_ref(), &position)?.is_none()
            && !matches!(
                exchange.outcome(position.last_id.0).await,
                Outcome::Saved { batch: 0, .. }
            )
            && !brokers.is_empty(&layout).await?
        {
            let cause = "the ledger has batches that may have come from this topic, and no offsets";
            return Err(anyhow!("{cause}. {}", source.how_to_start(&position)).into());
        }
        let cut = self.cut_at(source, &position)?;
        if !cut.may_be_of(source.id, source.partitions) {
            return Err(made_anew(source, &position).into());
        }
        let writer = rand::random_range(1..=u32::MAX);
        let settings = Settings {
            topic_id: source.id,
            writer,
            remembered: self.remembered,
            most_held_batches: self.most_held.div_duration_f64(PERIOD) as u64,
            skipped: self.skipped.clone(),
        };
        let shared = Arc::new(Shared::new(Cutter::new(settings, cut)));
        let kept = KeptIds { folder: self.cluster.path().join(EXCHANGE), topic: source.id };
        let reading = feed(brokers.clone(), source.id, kept.clone(), shared.clone());
        let reading = AbortOnDropHandle::new(tokio::spawn(reading));
        let maker = Maker {
            connector: self,
            source,
            exchange,
            shared: &shared,
            writer,
            position,
            known: KnownLimits::default(),
            told: None,
        };
        tokio::select! {
            ended = reading => ended.context("the topic's reader failed")?,
            ended = maker.run(tell) => ended,
            never = kept.keep(&shared) => match never {},
        }
    }

    /// What this connector has read may be older or newer than the ledger's cut. So it stops for a gap
    /// or another history only if any connector would that starts now.
    async fn settle(&self, doubt: &Stop, exchange: &Exchange, brokers: &Brokers) -> Result<Ended> {
        let position = position(exchange).await;
        let layout = brokers.layout()?;
        let cut = self.cut_at(self.source(&layout), &position)?;
        let has_gaps = matches!(doubt, Stop::Lost(_));
        Ok(match survey(brokers, &layout, &cut, &self.skipped, has_gaps).await? {
            None => Ended::Afresh(doubt.to_string()),
            Some(Finding::Lost(losses)) => Stop::Lost(losses).into(),
            Some(Finding::Rewritten(intact)) => rewritten(&cut, &intact, &position).into(),
        })
    }

    fn source(&self, layout: &Layout) -> Source<'_> {
        Source { name: &self.topic.name, id: layout.id, partitions: layout.leaders.len() }
    }

    fn cut_at(&self, source: Source, position: &Position) -> Result<Cut> {
        let cut = source.last_cut(self.start.as_ref(), position)?;
        Ok(cut.unwrap_or_else(|| Cut::start(&self.topic.name, &[])))
    }
}

/// A renewal writes the key and the roster one after the other, so a moment of that is no loss.
async fn loses_its_key(exchange: &Exchange) {
    let mut had_it = Instant::now();
    while had_it.elapsed() < WORTH_TELLING {
        sleep(PERIOD).await;
        if !exchange.has_lost_its_key() {
            had_it = Instant::now();
        }
    }
}

/// Says why, if the ledger takes long.
async fn from_the_ledger<T>(exchange: &Exchange, answer: impl Future<Output = T>) -> T {
    let mut answer = pin!(answer);
    if let Ok(answer) = timeout(WORTH_TELLING, &mut answer).await {
        return answer;
    }
    warn!("waiting for the ledger: {}", exchange.trouble());
    answer.await
}

async fn position(exchange: &Exchange) -> Position {
    let asking = async {
        loop {
            match timeout(TAKEOVER, exchange.last_note()).await {
                Ok(Ok(position)) => return position,
                _ => sleep(WATCH_PERIOD).await,
            }
        }
    };
    from_the_ledger(exchange, asking).await
}

struct Maker<'a> {
    connector: &'a Connector,
    source: Source<'a>,
    exchange: &'a Exchange,
    shared: &'a Shared,
    writer: u32,
    /// As the ledger last told it.
    position: Position,
    known: KnownLimits,
    /// The id, the rows and the reason of the last batch that was told of as limited.
    told: Option<(u64, [u8; 32], String)>,
}

impl Maker<'_> {
    async fn run(mut self, tell: &mut impl FnMut(Decided)) -> Result<Infallible, Ended> {
        loop {
            self.stand_by().await?;
            let mut last_id = self.position.last_id.0;
            let mut closes_at = Instant::now();
            while let Some(id) = self.make_batch(last_id, &mut closes_at, tell).await? {
                last_id = id;
                self.shared.cutter.lock().check_holds()?;
            }
            let position = position(self.exchange).await;
            if position.last_id.0 < last_id {
                return Err(Ended::Afresh(format!("its last id is now {}", position.last_id)));
            }
            self.adopt(position)?;
        }
    }

    fn adopt(&mut self, position: Position) -> Result<(), Ended> {
        let cut = self.connector.cut_at(self.source, &position)?;
        self.position = position;
        let adopted = self.shared.cutter.lock().adopt(cut)?;
        self.shared.has_moved.notify_one();
        adopted.map_err(|Unrelated| Ended::Afresh("they do not follow this connector's".into()))
    }

    fn noted_id(&self) -> Option<u64> {
        match &self.position.note {
            LastNote::Saved(saved) => Some(saved.id.0),
            _ => None,
        }
    }

    /// A partition that keeps a batch from being made.
    fn awaited(&self) -> Option<usize> {
        self.shared.cutter.lock().awaited(self.shared.now().saturating_sub(SILENCE))
    }

    /// Keeps up with another connector's batches. Ends once none come, and this one can make the next.
    async fn stand_by(&mut self) -> Result<(), Ended> {
        let mut noted_at = Instant::now();
        let mut is_standby = false;
        let mut has_warned = false;
        loop {
            let writer = self.shared.cutter.lock().last_cut().writer;
            let is_due = [0, self.writer].contains(&writer) || noted_at.elapsed() >= TAKEOVER;
            match self.awaited() {
                None if is_due => break,
                Some(partition) if noted_at.elapsed() >= WORTH_TELLING && !has_warned => {
                    warn!("no batch closes until partition {partition} is read");
                    has_warned = true;
                }
                _ => {}
            }
            sleep(WATCH_PERIOD).await;
            let position = position(self.exchange).await;
            // A lower one is from a leader that has lost its place.
            if position.last_id <= self.position.last_id {
                continue;
            }
            let noted_id = self.noted_id();
            self.adopt(position)?;
            if self.noted_id() != noted_id {
                noted_at = Instant::now();
                if !std::mem::replace(&mut is_standby, true) {
                    info!("standing by, since another connector saves batches");
                }
            }
        }
        if is_standby {
            info!("taking over after id {}", self.position.last_id);
        }
        Ok(())
    }

    /// Gives the id that it has saved. `None` if the ledger must be asked where it is: another batch may have the id.
    async fn make_batch(
        &mut self,
        after: u64,
        closes_at: &mut Instant,
        tell: &mut impl FnMut(Decided),
    ) -> Result<Option<u64>, Ended> {
        let id = after.checked_add(1).context("no id is left")?;
        let bounds = from_the_ledger(self.exchange, self.exchange.bounds()).await?;
        if bounds.has_limits {
            self.learn_limits().await;
        } else {
            self.known = KnownLimits::default();
        }
        let exchange = self.exchange;
        let open = || exchange.open_batch(id, Some(after), Kind::Changes);
        let mut batch = open();
        let began = Instant::now();
        let mut room = loop {
            let room = self.shared.cutter.lock().take(bounds, |row| push(&mut batch, row))?;
            // On a live topic the events' period ends about when ours does, and that is no backlog.
            let is_nearly_due =
                began.elapsed() >= PERIOD / 2 && Instant::now() + PERIOD / 5 >= *closes_at;
            if room == Room::Full && bounds.has_limits && is_nearly_due {
                break Room::Left;
            }
            if room == Room::Full || Instant::now() >= *closes_at {
                break room;
            }
            let _or_it_is_time = timeout_at(*closes_at, self.shared.has_read.notified()).await;
        };
        if self.awaited().is_some() {
            return Ok(None);
        }
        let is_on_time = room == Room::Left && closes_at.elapsed() < PERIOD / 2;
        let now = Instant::now();
        *closes_at = if is_on_time { now.min(*closes_at) } else { now } + PERIOD;
        self.shared.cutter.lock().close(bounds.max_rows as usize, |row| push(&mut batch, row));
        let refilled = |cutter: &Cutter| {
            let mut batch = open();
            cutter.rows().for_each(|row| push(&mut batch, row));
            batch
        };
        loop {
            if self.shared.cutter.lock().undo_netting(&self.known.limits) {
                (room, *closes_at) = (Room::Full, Instant::now());
                batch = refilled(&self.shared.cutter.lock());
                continue;
            }
            let Some(flows) = self.shared.cutter.lock().flows() else {
                batch = refilled(&self.shared.cutter.lock());
                continue;
            };
            batch.set_flows(flows);
            let cut = self.shared.cutter.lock().cut();
            if matches!(cut, Err(Stop::NoteFull)) {
                let mut cutter = self.shared.cutter.lock();
                if cutter.shorten_note().ok_or(Stop::NoteFull)? == Room::Full {
                    (room, *closes_at) = (Room::Full, Instant::now());
                }
                batch = refilled(&cutter);
                continue;
            }
            let (cut, note) = cut?;
            batch.set_note(note);
            let (shortfalls, breaches) = (batch.shortfalls(), batch.breaches());
            let outcome = from_the_ledger(self.exchange, batch.close()).await;
            if let Outcome::Unknown { cause } = &outcome {
                warn!("id {id} may or may not be saved, and the ledger will say: {cause}");
                sleep(PERIOD).await;
                return Ok(None);
            }
            if let Outcome::Rejected(reason) = outcome
                && reason.limited_asset().is_some()
            {
                // Others may have been set since the batch began, and it is cut by those in force.
                let cut_by = self.known.limits.clone();
                self.learn_limits().await;
                if self.known.limits != cut_by {
                    batch = refilled(&self.shared.cutter.lock());
                    continue;
                }
                let breaches = breaches.take();
                let limited = self.shared.cutter.lock().limited(breaches.iter().chain([&reason]));
                match limited {
                    // What was taken out is a backlog, on which a batch for each period would never gain.
                    Limited::Narrowed => (room, *closes_at) = (Room::Full, Instant::now()),
                    Limited::Awaits { event } => {
                        let reason = format!("{reason}{}", reason.other_breaches(&breaches));
                        self.await_approval(id, reason, event, tell).await;
                    }
                }
                batch = refilled(&self.shared.cutter.lock());
                continue;
            }
            let mut cutter = self.shared.cutter.lock();
            match outcome {
                Outcome::Saved { batch, root } => {
                    let summary = cutter.saved(cut, room);
                    report(&summary, &cutter);
                    drop(cutter);
                    self.shared.has_moved.notify_one();
                    tell(Decided::Saved { id, batch, root });
                    return Ok(Some(id));
                }
                Outcome::Rejected(Reason::Overdraft { .. }) => cutter.overdrawn(&shortfalls.take()),
                Outcome::Rejected(reason) if reason.row().is_some() => match cutter.blame() {
                    Some(event) => {
                        return Err(Stop::BadEvent { event, cause: reason.to_string() }.into());
                    }
                    None => (room, *closes_at) = (Room::Full, Instant::now()),
                },
                Outcome::Rejected(reason) if !is_about_another_writer(&reason) => {
                    return Err(anyhow!("id {id} was rejected: {reason}. It had {cut}").into());
                }
                Outcome::Rejected(_) | Outcome::Unknown { .. } => return Ok(None),
            }
            batch = refilled(&cutter);
        }
    }

    async fn await_approval(
        &mut self,
        id: u64,
        reason: String,
        event: Option<Skip>,
        tell: &mut impl FnMut(Decided),
    ) {
        let mut rows = RowsBuilder::new(Kind::Changes);
        self.shared.cutter.lock().rows().for_each(|row| rows.push(row).expect(WERE_CHECKED));
        let rows = rows.finish();
        if self.told.replace((id, rows.digest(), reason.clone())) != self.told {
            tell(Decided::Limited { id, reason, event, rows });
        }
        sleep(APPROVAL_PERIOD).await;
        // Looser ones may let the batch pass, and still hold some of its events.
        self.learn_limits().await;
    }

    async fn learn_limits(&mut self) {
        let learning = async {
            while self.exchange.update_limits(&mut self.known).await.is_err() {
                sleep(WATCH_PERIOD).await;
            }
        };
        from_the_ledger(self.exchange, learning).await;
    }
}

fn push(batch: &mut OpenBatch, row: Row) {
    batch.push(row).expect(WERE_CHECKED);
}

fn is_about_another_writer(reason: &Reason) -> bool {
    matches!(
        reason,
        Reason::SavedWithOtherRows { .. }
            | Reason::SavedWithOtherNote { .. }
            | Reason::IdTooLow { .. }
            | Reason::NotAfter { .. }
            | Reason::AfterRejected { .. }
            | Reason::Fenced
    )
}

fn report(summary: &Summary, cutter: &Cutter) {
    if let Some(place) = summary.reused_ids.first() {
        let count = summary.reused_ids.len();
        warn!(
            "{place}: dropped, since an earlier event with other rows has its id ({count} in this batch)"
        );
    }
    let telling_batches = WORTH_TELLING.div_duration_f64(PERIOD) as u64;
    if let Some((event, batches)) = cutter.longest_held()
        && batches > 0
        && batches % telling_batches == 0
    {
        let place = event.place();
        let count = cutter.held_count();
        warn!("{place}: held back, since it would overdraw a balance ({count} in all)");
    }
}
