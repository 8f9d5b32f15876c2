//! Asks every proof server for proofs: at its newest root, across the window, and past its edges.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rootbook_checker::record::{Ask, Reply, Setup};
use rootbook_checker::spec::{Query, WINDOW};
use rootbook_rpc::Peer;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::shared::Clients;

/// Each user has a connection, and asks about this often.
const REQUESTS_A_SECOND: u32 = 25;
/// About this many answers a second are kept whole, at a kilobyte each.
const KEPT_A_SECOND: u32 = 500;
const TIMEOUT: Duration = Duration::from_secs(5);
const ANSWER_LIMIT_BYTES: usize = 1 << 20;

impl Clients {
    pub(super) fn start_users(self: &Arc<Self>, tasks: &mut JoinSet<Result<()>>, random: &mut Rng) {
        let rate = self.rates.proofs_a_second;
        let servers = self.proof_servers.len() as u32;
        let users = rate.div_ceil(REQUESTS_A_SECOND).next_multiple_of(servers.max(1));
        for server in (0..self.proof_servers.len()).cycle().take(users as usize) {
            let period = Duration::from_secs(users.into()) / rate;
            tasks.spawn(self.clone().user(server, period, random.fork()));
        }
    }

    async fn user(self: Arc<Self>, server: usize, period: Duration, mut random: Rng) -> Result<()> {
        let peer = self.proof_servers[server].1.dedicated();
        let mut ticks = interval_at(Instant::now() + period.mul_f64(random.f64()), period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let batch = match random.u8(..100) {
                0..60 => None,
                60..90 => Some(self.head().saturating_sub(random.u64(..WINDOW))),
                _ => Some(self.head().saturating_sub(random.u64(WINDOW - 4..WINDOW + 2))),
            };
            let keep_whole = random.u32(..self.rates.proofs_a_second) < KEPT_A_SECOND;
            self.prove(server, &peer, batch, &mut random, keep_whole).await?;
        }
    }

    /// Gives whether a fresh answer came.
    pub(super) async fn prove(
        &self,
        server: usize,
        peer: &Peer,
        batch: Option<u64>,
        random: &mut Rng,
        keep_whole: bool,
    ) -> Result<bool> {
        let count = if random.u8(..50) == 0 { random.usize(2..20) } else { 1 };
        let Setup { books, secret, .. } = &self.recorder.setup;
        let slots: Vec<_> = (0..count).map(|_| random.u32(..books.slots())).collect();
        let query = Query::new(books, secret, &slots);
        let call = peer.post("/v1/proofs", query.encode(batch)).repeatable().timeout(TIMEOUT);
        let asked_at = self.recorder.now();
        let answer = call.bytes(ANSWER_LIMIT_BYTES).await;
        let span = self.recorder.since(asked_at);
        let proved = answer.as_ref().ok().and_then(|answer| Some(query.verify(answer).ok()?.0));
        let reply = match (answer, proved) {
            (Ok(_), Some(proved)) if !keep_whole => Reply::Verified(proved),
            (Ok(answer), _) => Reply::Raw(answer.into()),
            (Err(error), _) => error
                .status()
                .map_or(Reply::Silence, |it| Reply::Refused(it.into(), error.to_string())),
        };
        let prover = self.proof_servers[server].0.clone();
        self.recorder.ask(&Ask { prover, slots, batch, catch_up: false, span, reply })?;
        self.proofs.fetch_add(proved.is_some().into(), Ordering::Relaxed);
        Ok(proved.is_some_and(|proved| !proved.stale))
    }
}
