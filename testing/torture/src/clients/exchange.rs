//! Closes batches on a schedule, and does with each outcome what `docs/ledger-api.md` says to.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rootbook_checker::Inputs;
use rootbook_checker::record::{Event, Hex, Outcome, Recipe};
use rootbook_client::submit::{self, Batch, OpenBatch, Submitter, SubmitterSettings};
use rootbook_rpc::Transport;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Clients;
use crate::workload::Workload;

const PIPELINE: usize = 4;
/// After an outage, this many batches are sent as fast as the ledger takes them.
const LARGEST_BACKLOG: u32 = 40;
/// One submit in this many overdraws, one is given up within moments, one is raced by a question
/// about its outcome, one is repeated later, and one meets another writer that hangs with a batch open.
const ODD_ONE_IN: u32 = 25;
/// The rows of a streamed batch are handed over in this many parts.
const PARTS: u32 = 8;
const LONGEST_STALL_MS: u64 = 3000;
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_AFTER_REJECTION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct Order {
    id: u64,
    after: u64,
    recipe: Recipe,
}

type Pending = AbortOnDropHandle<Result<Outcome>>;

pub struct Exchange {
    main: Desk,
    /// As another process would, it repeats submits and asks for outcomes.
    second: Desk,
    /// It opens batches, and never closes one.
    hanging: Desk,
    random: Rng,
    due: Instant,
    in_flight: VecDeque<(Order, Pending)>,
    saved: Vec<Order>,
    last_saved: u64,
    last_used: u64,
    repeats: JoinSet<Result<Outcome>>,
}

impl Exchange {
    pub fn new(clients: Arc<Clients>, transport: Transport, random: Rng, last_saved: u64) -> Self {
        let settings = SubmitterSettings { patience: PATIENCE, ..Default::default() };
        let desk = || Desk {
            clients: clients.clone(),
            submitter: Submitter::new(transport.clone(), settings),
        };
        Self {
            main: desk(),
            second: desk(),
            hanging: desk(),
            random,
            due: Instant::now(),
            in_flight: VecDeque::new(),
            saved: Vec::new(),
            last_saved,
            last_used: last_saved.max(clients.recorder.last_id),
            repeats: JoinSet::new(),
        }
    }

    /// Returns only if the record cannot be written.
    pub async fn run(&mut self) -> Result<()> {
        let period = self.main.clients.rates.period;
        loop {
            let has_room = self.in_flight.len() < PIPELINE;
            tokio::select! {
                biased;
                Some(outcome) = async { Some((&mut self.in_flight.front_mut()?.1).await) } => {
                    let (order, _) = self.in_flight.pop_front().expect("it has just ended");
                    if !self.settle(order, outcome??).await? {
                        // Those behind it cannot follow. Their closes are made up for at once.
                        let unsaved = 1 + self.drain().await?;
                        self.due -= period * unsaved;
                        sleep(PAUSE_AFTER_REJECTION).await;
                    }
                }
                Some(repeated) = self.repeats.join_next() => drop(repeated??),
                () = sleep_until(self.due), if has_room => {
                    self.due = self.due.max(Instant::now() - period * LARGEST_BACKLOG) + period;
                    self.send_batch().await?;
                }
            }
        }
    }

    /// Settles what is under way, saves one more batch and gives its number.
    pub async fn finish(&mut self) -> Result<u64> {
        self.drain().await?;
        while let Some(repeated) = self.repeats.join_next().await {
            repeated??;
        }
        loop {
            let order = self.next_order(false);
            let outcome = self.main.submit(order, PATIENCE)?.await??;
            if self.settle(order, outcome).await? {
                return Ok(self.main.clients.head());
            }
            // A submit that was cut off with the load, or in an earlier run, may have been saved.
            for id in self.last_saved + 1..=self.last_used {
                if let Outcome::Saved { .. } = self.second.outcome(id).await? {
                    self.last_saved = id;
                }
            }
        }
    }

    fn is_odd(&mut self) -> bool {
        self.random.u32(..ODD_ONE_IN) == 0
    }

    fn next_order(&mut self, overdraws: bool) -> Order {
        let after = self.in_flight.back().map_or(self.last_saved, |(order, _)| order.id);
        // An id that was rejected may be used again, with other rows.
        let id = if self.random.bool() { after } else { self.last_used } + self.random.u64(1..3);
        self.last_used = self.last_used.max(id);
        let rows = if self.random.u8(..100) == 0 { 0 } else { self.main.clients.rates.rows };
        Order { id, after, recipe: Recipe { seed: self.random.u64(..), rows, overdraws } }
    }

    /// While the exchange is on time, half of its batches are streamed through the interval.
    async fn send_batch(&mut self) -> Result<()> {
        let (overdraws, gives_up) = (self.is_odd(), self.is_odd());
        let order = self.next_order(overdraws);
        let patience =
            if gives_up { Duration::from_micros(self.random.u64(..30_000)) } else { 2 * PATIENCE };
        let is_streamed = self.random.bool() && self.due > Instant::now();
        if self.is_odd() {
            self.stall(order);
        }
        let pending = if is_streamed {
            if self.is_odd() {
                let (desk, wait) = (self.second.clone(), self.due - Instant::now());
                self.repeats.spawn(async move {
                    sleep(wait / 2).await;
                    desk.outcome(order.id).await
                });
            }
            let (call, open) = self.main.stream(order, self.due - Instant::now()).await?;
            self.main.close(call, patience, || open.close())?
        } else {
            self.main.submit(order, patience)?
        };
        self.in_flight.push_back((order, pending));
        if self.is_odd() {
            self.ask_outcome(order.id);
        }
        if self.is_odd() && !self.saved.is_empty() {
            self.repeat_saved()?;
        }
        Ok(())
    }

    /// Another writer sends other rows under the same id, and never closes them.
    fn stall(&mut self, order: Order) {
        let recipe = Recipe { seed: self.random.u64(..), ..order.recipe };
        let held = Duration::from_millis(self.random.u64(..LONGEST_STALL_MS));
        let desk = self.hanging.clone();
        self.repeats.spawn(async move {
            let _open = desk.stream(Order { recipe, ..order }, Duration::ZERO).await?;
            sleep(held).await;
            Ok(Outcome::Unknown { cause: "it was never closed".into() })
        });
    }

    fn ask_outcome(&mut self, id: u64) {
        let desk = self.second.clone();
        self.repeats.spawn(async move { desk.outcome(id).await });
    }

    /// Asks about a saved id, or sends it again with its own rows or with others.
    fn repeat_saved(&mut self) -> Result<()> {
        let mut order = self.saved[self.random.usize(..self.saved.len())];
        match self.random.u8(..3) {
            0 => {
                self.ask_outcome(order.id);
                return Ok(());
            }
            1 => order.recipe = Recipe { seed: self.random.u64(..), rows: 10, overdraws: false },
            _ => {}
        }
        let pending = self.second.submit(order, PATIENCE)?;
        self.repeats.spawn(async { pending.await? });
        Ok(())
    }

    /// Gives how many of the submits under way were not saved.
    async fn drain(&mut self) -> Result<u32> {
        let mut unsaved = 0;
        while let Some((order, pending)) = self.in_flight.pop_front() {
            unsaved += u32::from(!self.settle(order, pending.await??).await?);
        }
        Ok(unsaved)
    }

    /// Learns for certain whether the order is saved.
    async fn settle(&mut self, order: Order, mut outcome: Outcome) -> Result<bool> {
        if matches!(outcome, Outcome::Unknown { .. }) && self.random.bool() {
            // That this one is rejected says nothing about the first.
            let again = self.second.submit(order, PATIENCE)?.await??;
            if let Outcome::Saved { .. } = again {
                outcome = again;
            }
        }
        while let Outcome::Unknown { .. } = outcome {
            outcome = self.second.outcome(order.id).await?;
        }
        let is_saved = matches!(outcome, Outcome::Saved { .. });
        if is_saved {
            self.last_saved = self.last_saved.max(order.id);
            self.saved.push(order);
        }
        Ok(is_saved)
    }
}

/// A submitter whose calls are recorded.
#[derive(Clone)]
struct Desk {
    clients: Arc<Clients>,
    submitter: Submitter,
}

impl Desk {
    fn begin(&self, Order { id, after, recipe }: Order) -> Result<(u64, rootbook_checker::Batch)> {
        let Clients { workload, recorder, .. } = &*self.clients;
        let batch = block_in_place(|| workload.batch(&recipe));
        let (call, digest) = (recorder.next_call(), Hex(block_in_place(|| batch.digest()).into()));
        recorder.event(Event::Submit { call, id, after, recipe, digest })?;
        Ok((call, batch))
    }

    fn submit(&self, order: Order, patience: Duration) -> Result<Pending> {
        let (call, batch) = self.begin(order)?;
        let rows = block_in_place(|| self.clients.workload.encode(&batch))?;
        let batch = Batch { id: order.id, after: Some(order.after), rows };
        let pending = self.close(call, patience, || self.submitter.submit(batch))?;
        self.clients.recorder.event(Event::UnderWay { call })?;
        Ok(pending)
    }

    /// Opens a batch, and hands over its rows within about `span`.
    async fn stream(&self, order: Order, span: Duration) -> Result<(u64, OpenBatch)> {
        let (call, batch) = self.begin(order)?;
        let kind = Workload::kind(&batch);
        let mut open = self.submitter.open_batch(order.id, Some(order.after), kind);
        self.clients.recorder.event(Event::UnderWay { call })?;
        for part in batch.rows.chunks(batch.rows.len().div_ceil(PARTS as usize).max(1)) {
            sleep(span / (PARTS + 2)).await;
            block_in_place(|| self.clients.workload.push_rows(part, |row| open.push(row)))?;
        }
        Ok((call, open))
    }

    fn close(
        &self,
        call: u64,
        patience: Duration,
        close: impl FnOnce() -> submit::Pending,
    ) -> Result<Pending> {
        self.clients.recorder.event(Event::Closing { call })?;
        let submit = close();
        self.clients.recorder.event(Event::Closed { call })?;
        let desk = self.clone();
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            let given_up = submit::Outcome::Unknown { cause: "the exchange gave up".into() };
            desk.answer(call, timeout(patience, submit).await.unwrap_or(given_up))
        })))
    }

    async fn outcome(&self, id: u64) -> Result<Outcome> {
        let call = self.clients.recorder.next_call();
        self.clients.recorder.event(Event::AskOutcome { call, id })?;
        self.answer(call, self.submitter.outcome(id).await)
    }

    fn answer(&self, call: u64, outcome: submit::Outcome) -> Result<Outcome> {
        let outcome = match outcome {
            submit::Outcome::Saved { batch, root } => {
                self.clients.hear_of(batch);
                Outcome::Saved { batch, root: root.0 }
            }
            submit::Outcome::Rejected(reason) => {
                Outcome::Rejected(serde_json::from_value(serde_json::to_value(reason)?)?)
            }
            submit::Outcome::Unknown { cause } => Outcome::Unknown { cause },
        };
        self.clients.recorder.event(Event::Answer { call, outcome: outcome.clone() })?;
        Ok(outcome)
    }
}
