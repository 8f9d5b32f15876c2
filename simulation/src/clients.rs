//! The exchange, its users and its operator, who write the record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{OptionFuture, join, join_all};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_client::status::status;
use rootbook_client::submit::{self, Outcome, Submitter, SubmitterSettings};
use rootbook_host::Clock;
use rootbook_protocol::{Encoded, ProofRequest, SignedHeader};
use rootbook_wire::{NodeStatus, Role, State, Transport};
use tokio::time::{sleep, timeout};

use crate::books::{Batch, ENTRIES};
use crate::cluster::{Cluster, NEXT_LEDGER_KEY, key};
use crate::host::now;
use crate::record::{Proved, Submit};

/// Faults start, and batches are sent, for this long.
pub const STORM: Duration = Duration::from_secs(8);
/// By then the last fault has been undone.
const CALM: Duration = STORM.saturating_add(Duration::from_secs(4));
/// From then, a new batch must be saved within this. A partition here ruins connections without
/// closing them, and each costs a time-out of two or three seconds.
const HEALING: Duration = Duration::from_secs(10);
/// After the storm, every node must be back at the head within this.
const RECOVERY: Duration = Duration::from_secs(60);

pub struct Clients {
    pub cluster: Arc<Cluster>,
    pub transport: Transport,
    pub clock: Arc<dyn Clock>,
    pub proof_servers: Vec<ProofServer>,
    pub seed: u64,
}

impl Clients {
    pub async fn run(self) -> Result<()> {
        let random = |stream: u64| SmallRng::seed_from_u64(self.seed ^ stream);
        let users =
            self.proof_servers.iter().zip(1..).map(|(server, n)| self.user(server, random(n)));
        let background = async { futures::join!(join_all(users), self.operator()) };
        let main = async {
            let last_id = self.exchange(random(0)).await;
            self.recover(last_id).await
        };
        tokio::select! {
            biased;
            finished = timeout(STORM + RECOVERY, main) => match finished {
                Ok(result) => result,
                Err(_) => bail!("no batch is saved: {}", self.positions().await),
            },
            _ = background => unreachable!("users and the operator never stop"),
        }
    }

    async fn positions(&self) -> String {
        let nodes = status(&self.transport).await.nodes;
        let position = |node: &NodeStatus| {
            let NodeStatus { name, state, batch, leader, detail, .. } = node;
            format!("{name} {state} {batch:?} leader {leader} {detail:?}")
        };
        nodes.iter().map(position).collect::<Vec<_>>().join("; ")
    }

    fn submitter(&self, patience_ms: u64) -> Submitter {
        let (patience, attempt_timeout) =
            (Duration::from_millis(patience_ms), Duration::from_secs(3));
        let settings = SubmitterSettings { patience, attempt_timeout, ..Default::default() };
        Submitter::with_clock(self.transport.clone(), settings, self.clock.clone())
    }

    /// Sends pipelined bursts, and acts on each outcome as an exchange would. Gives the last id used.
    async fn exchange(&self, mut random: SmallRng) -> u64 {
        let patient = self.submitter(u32::MAX.into());
        let submitters = [self.submitter(15), self.submitter(400), patient.clone()];
        let asker = self.submitter(u32::MAX.into());
        let (mut last_saved, mut last_used) = (0, 0);
        let mut key_change_at = STORM.mul_f64(random.random_range(0.0..3.0));
        while now() < STORM {
            if now() > key_change_at {
                key_change_at = Duration::MAX;
                let _may_be_lost =
                    submitters[1].change_signing_key(key(NEXT_LEDGER_KEY).public()).await;
            }
            // An id that was rejected may be used again, with other rows.
            let mut id = if random.random_bool(0.5) { last_saved } else { last_used };
            let (submitter, mut previous) = (&submitters[random.random_range(0..3)], last_saved);
            let burst: Vec<_> = (0..random.random_range(1..6))
                .map(|_| {
                    id += random.random_range(1..3);
                    let after = Some(std::mem::replace(&mut previous, id));
                    let sent = send(submitter, id, after, Batch::random(&mut random));
                    // Now and then somebody asks for the outcome, perhaps while the submit still runs.
                    let wait = Duration::from_millis(random.random_range(1..60));
                    let (is_asked, asker) = (random.random_bool(0.08), &asker);
                    let ask = async move {
                        sleep(wait).await;
                        asker.outcome(id).await
                    };
                    async move {
                        let (submit, fenced) =
                            join(sent, OptionFuture::from(is_asked.then_some(ask))).await;
                        Submit { fenced, ..submit }
                    }
                })
                .collect();
            last_used = last_used.max(id);
            for mut submit in join_all(burst).await {
                if submit.fenced.is_none() && matches!(submit.outcome, Outcome::Unknown { .. }) {
                    submit.fenced = Some(asker.outcome(submit.id).await);
                }
                let is_saved = submit.answers().any(|it| matches!(it, Outcome::Saved { .. }));
                let (id, after, rows) = (submit.id, submit.after, submit.batch.clone());
                self.note(submit);
                last_saved = if is_saved { last_saved.max(id) } else { last_saved };
                if is_saved && random.random_bool(0.1) {
                    let rows =
                        if random.random_bool(0.5) { rows } else { Batch::random(&mut random) };
                    self.note(send(&patient, id, after, rows).await);
                }
            }
            sleep(Duration::from_millis(random.random_range(0..300))).await;
        }
        last_used
    }

    fn note(&self, submit: Submit) {
        tracing::info!("{submit:?}");
        self.cluster.record.lock().submits.push(submit);
    }

    async fn user(&self, server: &ProofServer, mut random: SmallRng) {
        loop {
            let head = self.cluster.record.lock().head();
            let older = head.saturating_sub(random.random_range(0..2 * self.cluster.shape.window));
            let entries =
                (0..random.random_range(1..4)).map(|_| random.random_range(0..ENTRIES.len()));
            let entries = entries.collect();
            let _may_be_refused =
                self.prove(server, random.random_bool(0.4).then_some(older), entries).await;
            sleep(Duration::from_millis(random.random_range(0..150))).await;
        }
    }

    /// Gives whether the answer was stale.
    async fn prove(
        &self,
        server: &ProofServer,
        batch: Option<u64>,
        entries: Vec<usize>,
    ) -> Result<bool, FetchError> {
        let (asked_at, tags) = (now(), entries.iter().map(|&entry| ENTRIES[entry].tag).collect());
        let answer = server.fetch(&ProofRequest { batch, tags }).await;
        if let (Some(batch), Err(FetchError::TooOld { .. })) = (batch, &answer) {
            let record = &mut *self.cluster.record.lock();
            record.too_old.push((batch, record.head()));
        }
        let answer = answer?;
        let stale = answer.stale;
        self.cluster.record.lock().proofs.push(Proved {
            asked_at,
            asked_batch: batch,
            entries,
            answer,
        });
        Ok(stale)
    }

    /// No fault here gives any node cause to halt.
    async fn operator(&self) {
        loop {
            let asked_at = now();
            let nodes = status(&self.transport).await.nodes;
            {
                let record = &mut *self.cluster.record.lock();
                for node in nodes {
                    if node.state == State::Halted && record.violations.is_empty() {
                        record.violations.push(format!("{} halted: {:?}", node.name, node.detail));
                    }
                    record.positions.extend(node.batch.zip(node.root));
                    if node.leader {
                        record.leader = Some(node.name.clone());
                    }
                    record.states.insert(node.name, (node.state, asked_at));
                }
            }
            sleep(Duration::from_millis(250)).await;
        }
    }

    /// Once the faults are over, everything must work again, and nothing be missing.
    async fn recover(&self, last_id: u64) -> Result<()> {
        sleep(CALM.saturating_sub(now())).await;
        let batch = Batch { kind: submit::Kind::Changes, rows: vec![(0, 1)] };
        let last = send(&self.submitter(u32::MAX.into()), last_id + 1, None, batch).await;
        let Outcome::Saved { batch: head, .. } = last.outcome else {
            bail!("the last batch: {last:?}")
        };
        ensure!(now() <= CALM + HEALING, "a batch took until {:?} after the faults", now() - CALM);
        self.note(last);
        while let Err(lacking) = self.is_whole(head).await {
            tracing::warn!("not yet whole: {lacking:#}");
            ensure!(now() < STORM + RECOVERY - Duration::from_secs(5), "no recovery: {lacking:#}");
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    }

    async fn is_whole(&self, head: u64) -> Result<()> {
        for node in status(&self.transport).await.nodes {
            ensure!((node.state, node.batch) == (State::Ready, Some(head)), "at {head}: {node:?}");
        }
        for ledger in self.transport.peers(Role::Ledger) {
            let joined = ledger.get("/v1/headers?from=0&count=4096").bytes(2 << 20).await?;
            let headers = SignedHeader::decode_joined(&joined)?;
            ensure!(headers.len() as u64 == head + 1, "{} lacks headers", ledger.name());
            headers
                .into_iter()
                .for_each(|signed| self.cluster.record.lock().see_header(signed, now()));
        }
        for server in &self.proof_servers {
            for batch in (head + 1).saturating_sub(self.cluster.shape.window)..=head {
                let stale = self.prove(server, Some(batch), (0..ENTRIES.len()).collect()).await;
                ensure!(!stale.with_context(|| format!("{} at {batch}", server.url()))?, "stale");
            }
            let names = self.cluster.trust.auditors.iter().map(|auditor| &auditor.name);
            let everyone = BTreeSet::from_iter(names).len();
            let trusted =
                self.cluster.trust.check(&server.root(Some(head), 0, Duration::ZERO).await?)?;
            ensure!(trusted.cosigners == everyone, "{} lacks cosignatures", server.url());
        }
        Ok(())
    }
}

/// Starts a submit now.
fn send(
    submitter: &Submitter,
    id: u64,
    after: Option<u64>,
    batch: Batch,
) -> impl Future<Output = Submit> + use<> {
    let (began_at, sent) =
        (now(), submitter.submit(submit::Batch { id, after, rows: batch.encode() }));
    async move { Submit { id, after, batch, began_at, outcome: sent.await, fenced: None } }
}
