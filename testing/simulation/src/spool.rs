//! An exchange that hands its batches to a spool, beside a second writer that should not be there.
//!
//! Every file must be saved in the end, and none while the spool is stopped at an earlier one.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use rand::rngs::SmallRng;
use rootbook_checker::Rule;
use rootbook_client::submit::{self, Outcome, SubmitterSettings};
use rootbook_exchange::Exchange;
use rootbook_exchange::spool::{Adding, Drain, Event, Format, Name, Spool, Stop, Until};
use rootbook_io::Clock;
use rootbook_protocol::Amount;
use rootbook_workload::Batch;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;

use crate::books::{self, draw_batch};
use crate::clock::now;
use crate::process::Process;
use crate::world::World;

const SPOOL: &str = "spool";

struct Writer<'a> {
    world: &'a World,
    process: &'a Process,
    spool: Spool,
}

/// It may be killed at any point.
pub async fn run(world: &World, process: &Process) -> Result<()> {
    let writer = Writer { world, process, spool: Spool::create(SPOOL)? };
    let (cluster, spool) = (process.cluster()?.into(), writer.spool.clone());
    let mut random = process.machine.random();
    // Large files take a while to read, which gives the second writer its chance.
    process.machine.slowness_ms.store([2, 30, 150][random.random_range(0..3)], Relaxed);
    let delete = random.random_bool(0.3);
    let (sender, stops) = unbounded_channel();
    let drain = Drain { cluster, spool, until: Until::Forever, delete }.run(|event| match event {
        Event::Saved { file, batch, root } => {
            if let Some((_, place)) = world.spooled.lock().remove(&file.id) {
                world.observer.lock().answer(place, &Outcome::Saved { batch, root });
            }
        }
        Event::Stopped(stop) => drop(sender.send(stop.clone())),
        _ => {}
    });
    tokio::select! {
        biased;
        ended = drain => bail!("the spool ended: {ended:?}"),
        ended = writer.write() => ended,
        failed = writer.mend(stops) => failed,
        failed = writer.intrude() => failed,
    }
}

impl Writer<'_> {
    async fn write(&self) -> Result<()> {
        let mut random = self.process.machine.random();
        while now() < self.world.shape.storm && !self.world.notebook.lock().has_halted_trading {
            // A stop would otherwise bury the run in files.
            let room = 12usize.saturating_sub(self.world.spooled.lock().len());
            for _ in 0..random.random_range(1..7).min(room) {
                let after = self.world.observer.lock().last_ids().1;
                self.add(after + random.random_range(1..3), after, draw_batch(&mut random))?;
            }
            pause(&mut random, 500).await;
        }
        while !self.world.spooled.lock().is_empty() {
            pause(&mut random, 100).await;
        }
        Ok(())
    }

    fn add(&self, id: u64, after: u64, batch: Batch) -> Result<()> {
        let name = Name::new(id, after, Format::Csv).expect("ids increase");
        let now_ms = Some(self.process.machine.unix_ms());
        let adding = Adding { replace: true, closed_ms: now_ms, now_ms };
        self.spool.add_with(
            &name,
            books::csv(&self.world.setup.books, &batch).as_bytes(),
            adding,
        )?;
        let place = self.world.observer.lock().submit(id, Some(after), batch, 0);
        self.world.spooled.lock().insert(id, (name, place));
        Ok(())
    }

    fn last_id(&self) -> u64 {
        self.world
            .observer
            .lock()
            .headers
            .values()
            .last()
            .map_or(0, |(signed, _)| signed.header.id.0)
    }

    /// What "The spool folder" in `docs/exchange.md` says to do about a stop.
    async fn mend(&self, mut stops: UnboundedReceiver<Stop>) -> Result<()> {
        let mut random = self.process.machine.random();
        while let Some(stop) = stops.recv().await {
            tracing::warn!("the spool stops: {stop}");
            pause(&mut random, 400).await;
            let Name { id, after, .. } = *stop.file();
            let Some(&(_, place)) = self.world.spooled.lock().get(&id) else { continue };
            let (last_id, mut observer) = (self.last_id(), self.world.observer.lock());
            let rows = observer.submits[place].rows.batch(&self.world.setup.books).into_owned();
            if last_id > id {
                observer.fail(
                    Rule::SpoolBroken,
                    format!("id {last_id} was saved after the stop at {stop}"),
                );
            } else if !matches!(stop, Stop::Rejected { .. } | Stop::Overtaken { .. }) {
                observer.fail(Rule::SpoolBroken, format!("the spool stopped for no cause: {stop}"));
            }
            drop(observer);
            match &stop {
                Stop::Overtaken { last_id, .. } if *last_id < id => self.add(id, *last_id, rows)?,
                Stop::Rejected { reason, .. } if reason.contains("overdraft") => {
                    self.add(id, after, draw_batch(&mut random))?;
                }
                Stop::Rejected { reason, .. } if reason.contains("limit:") => {
                    self.require_a_limit_passed(reason);
                    let within_every_limit = random.random_range(1..1 << 58);
                    self.add(id, after, books::credit(within_every_limit))?;
                }
                Stop::Rejected { file, reason } if reason.contains("different rows") => {
                    fs::remove_file(format!("{SPOOL}/{file}"))?;
                    fs::remove_file(format!("{SPOOL}/{file}.sha256"))?;
                    self.world.spooled.lock().remove(&id);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The record has no answer for a file that stops the spool, so the checker cannot judge this.
    fn require_a_limit_passed(&self, reason: &str) {
        let mut observer = self.world.observer.lock();
        let mut amounts = reason.split('"').skip(1).step_by(2).map(|it| it.parse::<Amount>().ok());
        let was_set = |most: Amount| {
            observer.limits.iter().any(|it| it.most_in.map(u128::from) == Some(most.0))
        };
        let is_true = reason.contains("the batch adds")
            && matches!(
                (amounts.next().flatten(), amounts.next().flatten()),
                (Some(added), Some(most)) if added > most && was_set(most)
            );
        if !is_true {
            observer.fail(Rule::SpoolBroken, format!("no such limit is passed: {reason}"));
        }
    }

    /// Takes the id of the spool's next file, or one that it skips.
    async fn intrude(&self) -> Result<()> {
        let mut random = self.process.machine.random();
        let eagerness = [0.0, 0.2, 0.5][random.random_range(0..3)];
        let settings =
            SubmitterSettings { patience: Duration::from_millis(400), ..Default::default() };
        let exchange = Exchange::of(self.process.cluster()?, settings)?;
        let next = || {
            let last_id = self.last_id();
            let waiting = self.world.spooled.lock();
            waiting.values().map(|(name, _)| name).find(|name| name.after == last_id).cloned()
        };
        loop {
            let before = next();
            while next() == before {
                pause(&mut random, 4).await;
            }
            let is_wanted = now() < self.world.shape.storm && random.random_bool(eagerness);
            // Behind what may be its own batch, it leaves the turn to the spool, which must not take it.
            let uses =
                |id| self.world.observer.lock().submits.iter().filter(|it| it.id == id).count();
            let is_free = |name: &Name| is_wanted && uses(name.after) <= 1;
            let Some(Name { id, after, .. }) = next().filter(is_free) else { continue };
            let id = if random.random_bool(0.7) { id } else { after + 1 };
            let batch = books::credit(random.random_range(1..1 << 60));
            let sent = submit::Batch {
                id,
                after: Some(after),
                rows: books::encode(&self.world.setup.books, &batch),
            };
            self.world.observer.lock().submit(id, Some(after), batch, 0);
            let closed_ms = Some(self.process.machine.unix_ms());
            let _only_the_chain_tells =
                exchange.submit(submit::Dated { batch: sent, closed_ms }).await;
        }
    }
}

async fn pause(random: &mut SmallRng, longest_ms: u64) {
    sleep(Duration::from_millis(random.random_range(1..longest_ms))).await;
}
