//! The exchange's back end, which submits batches and acts on their outcomes.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join, join_all, join3};
use futures::stream::StreamExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_checker::record::Submit;
use rootbook_client::submit::{self, CloseTime, Dated, Outcome, SubmitterSettings};
use rootbook_control::Approver;
use rootbook_exchange::{Exchange, OpenBatch};
use rootbook_io::Clock;
use rootbook_protocol::SignedHeader;
use rootbook_rpc::APPROVER;
use rootbook_workload::{Batch, Kind, Slot};
use tokio::time::{sleep, timeout};

use crate::books::{self, SLOTS, draw_batch};
use crate::clock::now;
use crate::limits;
use crate::process::{EXCHANGE, Process};
use crate::site::Site;
use crate::world::World;

pub const FOR_EVER: Duration = Duration::from_secs(3600);
const PATIENCES: [Duration; 3] = [Duration::from_millis(15), Duration::from_millis(400), FOR_EVER];
const APPROVERS_PATIENCE: Duration = Duration::from_secs(1);

/// A lull aims at this many batches.
const RUSHED: u64 = 130;
/// More would only slow the run down.
const MOST_RUSHED: u64 = 260;

pub fn seen_path(process: &Process) -> PathBuf {
    Site::of(&process.name).cluster().join(EXCHANGE).join("seen")
}

/// It may be killed at any point. Its own books are the record.
pub async fn run(world: &World, process: &Process) -> Result<()> {
    let mut random = process.machine.random();
    // A ledger that has lost batches shows it only when it is given another.
    let is_wanted = || now() < world.shape.storm || world.observer.lock().stands_still();
    let goes_on = || is_wanted() && !world.notebook.lock().has_halted_trading;
    loop {
        let asker = Session::open(world, process, FOR_EVER)?;
        asker.settle().await;
        if !goes_on() {
            return Ok(());
        }
        let patience = PATIENCES[random.random_range(0..3)];
        let patience = if now() < world.shape.lull { FOR_EVER } else { patience };
        let session = Session::open(world, process, patience)?;
        // A command, or a server that lives for a while.
        for _ in (0..[1, 1, 3, 8][random.random_range(0..4)]).take_while(|_| goes_on()) {
            if world.shape.tends_history {
                session.rush(&asker, &mut random).await;
            }
            if now() < world.shape.lull && world.observer.lock().head() < RUSHED {
                continue;
            }
            match random.random_bool(0.5) {
                true => session.burst(&asker, &mut random).await,
                false => session.stream(&asker, &mut random).await,
            }
            if world.shape.has_limits {
                let approver = Approver(process.cluster()?.transport_of(APPROVER)?);
                session.appeal(&asker, &approver, &mut random).await;
            }
            sleep(Duration::from_millis(random.random_range(0..300))).await;
        }
    }
}

/// One [`Exchange`], all of whose submits go in the record.
pub struct Session<'a> {
    world: &'a World,
    exchange: Exchange,
    clock: Arc<dyn Clock>,
    /// The newest batch that it has been told is saved, or that `exchange/seen` should have told it.
    knows: Cell<u64>,
}

impl<'a> Session<'a> {
    pub fn open(world: &'a World, process: &Process, patience: Duration) -> Result<Self> {
        let attempt_timeout = Duration::from_secs(3);
        let settings = SubmitterSettings { patience, attempt_timeout, ..Default::default() };
        let cluster = process.cluster()?;
        let clock = cluster.platform().clock();
        let exchange = Exchange::of(cluster, settings)?;
        let seen = world.tampered.proper(&seen_path(process)).unwrap_or_default();
        let seen = String::from_utf8_lossy(&seen).trim().parse::<SignedHeader>();
        Ok(Self {
            world,
            exchange,
            clock,
            knows: Cell::new(seen.map_or(0, |seen| seen.header.batch.0)),
        })
    }

    /// Clock jumps never end here, and only a batch that states its time is sent while most ledger
    /// nodes' clocks are ahead. Until the first, the library dates each batch.
    fn stated_ms(&self) -> Option<u64> {
        let has_a_clock_jumped = self.world.observer.lock().has_a_clock_jumped;
        has_a_clock_jumped.then(|| self.clock.unix_ms())
    }

    /// Starts a submit now. Gives its place in the record, and then its outcome.
    pub fn submit(
        &self,
        id: u64,
        after: Option<u64>,
        batch: Batch,
    ) -> (usize, impl Future<Output = Outcome>) {
        let rows = books::encode(&self.world.setup.books, &batch);
        let closed_ms = self.stated_ms();
        let sent =
            self.exchange.submit(Dated { batch: submit::Batch { id, after, rows }, closed_ms });
        let place = self.world.observer.lock().submit(id, after, batch, self.knows.get());
        (place, self.note(place, sent))
    }

    async fn note(&self, place: usize, sent: impl Future<Output = Outcome>) -> Outcome {
        let outcome = sent.await;
        if let Outcome::Saved { batch, .. } = outcome {
            self.knows.set(self.knows.get().max(batch));
        }
        self.world.observer.lock().answer(place, &outcome);
        outcome
    }

    /// Opens a batch that has no rows yet. Gives its place in the record too.
    fn open_batch(&self, id: u64, after: Option<u64>, batch: &Batch) -> (usize, OpenBatch) {
        let place = self.world.observer.lock().open(id, after, batch.clone(), self.knows.get());
        (place, self.exchange.open_batch(id, after, books::kind(batch)))
    }

    fn push(&self, open: &mut OpenBatch, row: &(Slot, i128)) {
        books::push_row(&self.world.setup.books, row, |row| open.push(row));
    }

    /// Opens a batch and sends its rows, as a writer that then hangs would.
    pub fn stall(&self, id: u64, batch: &Batch) -> (usize, OpenBatch) {
        let (place, mut open) = self.open_batch(id, None, batch);
        batch.rows.iter().for_each(|row| self.push(&mut open, row));
        (place, open)
    }

    pub fn close(&self, place: usize, open: OpenBatch) -> impl Future<Output = Outcome> {
        self.world.observer.lock().close(place);
        let observed = CloseTime::Observed(self.clock.unix_ms());
        self.note(place, open.close_with(self.stated_ms().map_or(observed, CloseTime::Stated)))
    }

    pub async fn ask(&self, place: usize) -> Outcome {
        let id = self.world.observer.lock().submits[place].id;
        let question = self.world.observer.lock().ask(place);
        let outcome = self.exchange.outcome(id).await;
        self.world.observer.lock().answer_question(question, &outcome);
        outcome
    }

    /// Asks about each submit whose outcome is unknown.
    async fn settle(&self) {
        let unsettled = || self.world.observer.lock().unsettled();
        while let Some(place) = unsettled() {
            let _recorded = self.ask(place).await;
        }
    }

    /// Sends a few batches row by row, each opened as the last is closed. Some are abandoned, some
    /// are asked about while they are open, and now and then another writer gets in the way.
    async fn stream(&self, asker: &Self, random: &mut SmallRng) {
        let (last_saved, last_used) = self.world.observer.lock().last_ids();
        let mut id = if random.random_bool(0.5) { last_saved } else { last_used };
        let rival = random.random_bool(0.15).then(|| (id + 1, draw_batch(random)));
        let [before, held] = [0..100, 0..2000].map(|ms| random.random_range(ms));
        let interfere = async move {
            let Some((id, batch)) = rival else { return };
            sleep(Duration::from_millis(before)).await;
            let _stalled = asker.stall(id, &batch);
            sleep(Duration::from_millis(held)).await;
        };

        let (closed, outcomes) = futures::channel::mpsc::unbounded();
        let mut random = SmallRng::from_rng(random);
        let write = async move {
            let mut previous = last_saved;
            for _ in 0..random.random_range(1..6) {
                id += random.random_range(1..3);
                let batch = draw_batch(&mut random);
                let (place, mut open) = self.open_batch(id, Some(previous), &batch);
                let pauses = random.random_range(0.0..6.0) / (batch.rows.len() as f64).max(6.0);
                for row in &batch.rows {
                    self.push(&mut open, row);
                    if random.random_bool(pauses) {
                        sleep(Duration::from_millis(random.random_range(0..60))).await;
                    }
                }
                match random.random_range(0..20) {
                    0 | 1 => continue,
                    2 => drop(asker.ask(place).await),
                    3..10 => sleep(Duration::from_millis(random.random_range(0..40))).await,
                    _ => {}
                }
                closed.unbounded_send(self.close(place, open)).expect("it is being read");
                previous = id;
            }
        };
        let read = outcomes.for_each_concurrent(None, |noted| async { drop(noted.await) });
        join3(write, read, interfere).await;
        asker.settle().await;
    }

    /// Sends the next batch again if it broke a limit, with an approval that may be for other rows,
    /// withdrawn, or never confirmed.
    async fn appeal(&self, asker: &Self, approver: &Approver, random: &mut SmallRng) {
        let (last_saved, _) = self.world.observer.lock().last_ids();
        let is_limited = |it: &&Submit| it.id > last_saved && it.answer.has_code("too_much_in");
        let limited = self.world.observer.lock().submits.iter().rfind(is_limited).cloned();
        let Some(Submit { id, rows, .. }) = limited else { return };
        let rows = rows.batch(&self.world.setup.books).into_owned();
        let approved = if random.random_bool(0.8) { rows.clone() } else { draw_batch(random) };
        for call in
            [Some(approved), None].into_iter().take(1 + usize::from(random.random_bool(0.3)))
        {
            let approving = limits::approve(self.world, approver, id, call);
            let _recorded = timeout(APPROVERS_PATIENCE, approving).await;
            sleep(Duration::from_millis(random.random_range(0..200))).await;
        }
        let _recorded = self.submit(id, Some(last_saved), rows).1.await;
        asker.settle().await;
    }

    /// Sends many small batches that no books can refuse, unless the run is ahead of its time.
    async fn rush(&self, asker: &Self, random: &mut SmallRng) {
        let due = MOST_RUSHED as f64 * now().div_duration_f64(self.world.shape.storm).min(1.0);
        if self.world.observer.lock().head() >= RUSHED.max(due as u64) {
            return;
        }
        let (mut previous, last_used) = self.world.observer.lock().last_ids();
        let send = |id| {
            let rows = vec![(random.random_range(0..SLOTS), random.random_range(1..1000))];
            let after = std::mem::replace(&mut previous, id);
            self.submit(id, Some(after), Batch { kind: Kind::Changes, rows }).1
        };
        join_all(Vec::from_iter((last_used + 1..).take(12).map(send))).await;
        asker.settle().await;
    }

    /// Sends a few whole batches, pipelined.
    async fn burst(&self, asker: &Self, random: &mut SmallRng) {
        let (last_saved, last_used) = self.world.observer.lock().last_ids();
        // An id that was rejected may be used again, with other rows.
        let mut id = if random.random_bool(0.5) { last_saved } else { last_used };
        let (count, mut previous) = (random.random_range(1..6), last_saved);
        let follows_any = count == 1 && random.random_bool(0.8);
        let send = |_| {
            id += random.random_range(1..3);
            let after = (!follows_any).then_some(std::mem::replace(&mut previous, id));
            let (place, sent) = self.submit(id, after, draw_batch(random));
            // Now and then somebody asks for the outcome, perhaps while the submit still runs.
            let wait = Duration::from_millis(random.random_range(1..60));
            let is_asked = random.random_bool(0.08);
            let ask = async move {
                if is_asked {
                    sleep(wait).await;
                    let _recorded = asker.ask(place).await;
                }
            };
            async move { (join(sent, ask).await, place).1 }
        };
        let places = join_all((0..count).map(send).collect::<Vec<_>>()).await;
        asker.settle().await;
        for place in places {
            let submit = self.world.observer.lock().submits[place].clone();
            let is_saved = self.world.observer.lock().is_saved(&submit);
            if is_saved && random.random_bool(0.1) {
                let rows = if random.random_bool(0.5) {
                    submit.rows.batch(&self.world.setup.books).into_owned()
                } else {
                    draw_batch(random)
                };
                let _recorded = asker.submit(submit.id, submit.after, rows).1.await;
            }
        }
    }
}
