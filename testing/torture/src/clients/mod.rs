//! The exchange, its users and its operator. They judge nothing, and record everything.

mod exchange;
mod historian;
mod operator;
mod shared;
mod users;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::{try_join, try_join_all};
use rootbook_checker::record::{Calm, Event, Members, Time};
use rootbook_checker::spec::WINDOW;
use rootbook_client::status::status;
use rootbook_rpc::{Role, Transport};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use exchange::Exchange;
pub use shared::{Clients, Rates};

impl Clients {
    /// Keeps up the load until `faults` is over, then gives the cluster `recovery` to be whole.
    pub async fn run(
        self: &Arc<Self>,
        exchange_transport: Transport,
        mut random: Rng,
        faults: impl Future<Output = Result<()>>,
        recovery: Duration,
    ) -> Result<()> {
        let found = status(&self.transport).await;
        let (head, id) = found.batch.zip(found.id).context("no node of the cluster answers")?;
        ensure!(
            head == 0 || id <= self.recorder.last_id,
            "the ledger has batches that this record lacks: give the record of the earlier runs, \
             or start from a new `bench init`"
        );
        self.hear_of(head.0);
        let mut exchange = Exchange::new(self.clone(), exchange_transport, random.fork(), id.0);
        self.recorder.event(Event::Began(self.recorder.now()))?;
        self.record_members()?;

        let operator = self.clone();
        let mut until_the_end = JoinSet::new();
        until_the_end.spawn(async move { operator.dismiss_the_wiped().await });
        let mut tasks = JoinSet::new();
        self.start_users(&mut tasks, &mut random);
        self.start_operator(&mut tasks);
        tokio::select! {
            ended = faults => ended?,
            failed = exchange.run() => failed?,
            Some(failed) = tasks.join_next() => failed??,
        }
        tasks.shutdown().await;

        let at = self.recorder.now();
        let whole_by = at + recovery.as_micros() as Time;
        self.recorder.event(Event::Calm(Calm { at, saved_by: whole_by, whole_by }))?;
        self.record_members()?;
        match timeout(recovery, self.recover(&mut exchange, random)).await {
            Ok(recovered) => recovered?,
            Err(_) => {
                self.look().await?;
                try_join_all(
                    self.feed_servers().iter().map(|feed_server| self.read_archive(feed_server)),
                )
                .await?;
            }
        }
        self.recorder.flush()?;
        self.recorder.event(Event::Ended(self.recorder.now()))
    }

    fn record_members(&self) -> Result<()> {
        let names = |role| self.transport.peers(role).iter().map(|it| it.name().into()).collect();
        self.recorder.trust()?;
        self.recorder.event(Event::Members(Members {
            at: self.recorder.now(),
            ledgers: names(Role::Ledger),
            relays: names(Role::Relay),
            provers: self.proof_servers.iter().map(|(name, _)| name.clone()).collect(),
            ..Members::default()
        }))
    }

    /// Saves one more batch, and asks for everything until all of it is given.
    async fn recover(&self, exchange: &mut Exchange, random: Rng) -> Result<()> {
        let head = exchange.finish().await?;
        loop {
            self.recorder.event(Event::Look(self.recorder.now()))?;
            let archives = self.feed_servers().into_iter().map(|feed_server| async move {
                anyhow::Ok(self.read_archive(&feed_server).await? > head)
            });
            let windows = (0..self.proof_servers.len()).map(|server| {
                let mut random = random.clone();
                async move {
                    for batch in (head + 1).saturating_sub(WINDOW)..=head {
                        let (peer, batch) = (&self.proof_servers[server].1, Some(batch));
                        if !self.prove(server, peer, batch, &mut random, true).await? {
                            return Ok(false);
                        }
                    }
                    anyhow::Ok(self.read_attested(server, head).await? >= Some(self.auditors))
                }
            });
            self.look().await?;
            if self.survey.borrow().nodes.iter().all(|node| node.is_settled_at(head)) {
                let (archives, windows) =
                    try_join(try_join_all(archives), try_join_all(windows)).await?;
                if archives.into_iter().chain(windows).all(|is_whole| is_whole) {
                    return Ok(());
                }
            }
            sleep(Duration::from_millis(250)).await;
        }
    }
}
