//! The users and the monitor, who watch the cluster, and the last checks once the faults are over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_client::status::status;
use rootbook_client::submit::{Kind, Outcome};
use rootbook_protocol::{Encoded, ProofRequest, SignedHeader};
use rootbook_rpc::{NodeStatus, Peer, Role, State};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::books::{Batch, ENTRIES};
use crate::exchange::{FOR_EVER, Session};
use crate::machine::now;
use crate::process::{Process, Stage};
use crate::record::Proved;
use crate::world::{OPERATOR, USERS, World};

/// This long after the storm, the last fault has been undone.
pub const CALM: Duration = Duration::from_secs(4);
/// From then, a new batch must be saved within this. A partition here ruins connections without
/// closing them, and each costs a time-out of two or three seconds.
const HEALING: Duration = Duration::from_secs(10);
/// After the storm, every node must be back at the head within this.
const RECOVERY: Duration = Duration::from_secs(60);
/// A ledger that has lost most disks may wait for ever. It is given this long to do worse.
const TEMPTATION: Duration = Duration::from_secs(3);

pub struct Users {
    world: Arc<World>,
    process: Process,
}

impl Users {
    pub fn new(world: Arc<World>) -> Self {
        Self { process: world.process(USERS, Role::Exchange), world }
    }

    pub async fn run(self) -> Result<()> {
        let servers = self.process.cluster()?.proof_servers()?;
        let users =
            servers.iter().map(|(_, server)| self.user(server, self.process.machine.random()));
        let background = async {
            futures::join!(
                join_all(users),
                self.monitor(),
                self.show_headers(),
                self.dismiss_the_emptied()
            )
        };
        tokio::select! {
            biased;
            finished = timeout(self.world.shape.storm + RECOVERY, self.recover()) => match finished {
                Ok(result) => result,
                Err(_) => bail!("no batch is saved: {}", self.positions().await?),
            },
            _ = background => unreachable!("users and the monitor never stop"),
        }
    }

    async fn status(&self) -> Result<Vec<NodeStatus>> {
        Ok(status(&self.process.cluster()?.transport()?).await.nodes)
    }

    async fn positions(&self) -> Result<String> {
        let position = |node: &NodeStatus| {
            let NodeStatus { name, state, batch, leader, detail, .. } = node;
            format!("{name} {state} {batch:?} leader {leader} {detail:?}")
        };
        Ok(self.status().await?.iter().map(position).collect::<Vec<_>>().join("; "))
    }

    /// As a client would that has kept the newest header, and reaches only one node.
    async fn show_headers(&self) {
        loop {
            sleep(Duration::from_millis(20)).await;
            let record = &mut *self.world.record.lock();
            let newest = record.headers[&record.head()].0.to_string();
            for name in std::mem::take(&mut record.to_show) {
                let Ok(transport) = self.process.cluster().and_then(|it| it.transport()) else {
                    continue;
                };
                let call =
                    transport.peer(&name).post_json("/v1/ticket", &json!({"id": 0, "term": 0}));
                tokio::spawn(call.header("rootbook-seen", newest.clone()).send());
            }
        }
    }

    /// After a cold start the ledger may wait for followers with empty disks, until an operator
    /// says that it need not. Here that is said only of disks that really were new or put back.
    async fn dismiss_the_emptied(&self) {
        sleep(self.world.shape.storm).await;
        loop {
            let _tried_again = self.dismiss_once().await;
            sleep(Duration::from_millis(500)).await;
        }
    }

    async fn dismiss_once(&self) -> Result<()> {
        let cluster = self.process.cluster()?;
        let ask = |ledger: &Peer| {
            ledger.get("/v1/status").timeout(Duration::from_secs(1)).json::<Value>()
        };
        let statuses = join_all(cluster.transport()?.peers(Role::Ledger).iter().map(ask)).await;
        let is_empty =
            |name: &String| statuses.iter().flatten().any(|it| it["awaited"][name] == "empty");
        let mut names = self.world.record.lock().replaced.clone();
        names.extend(self.world.notebook.lock().newcomers.clone());
        // An auditor from `init` that has yet to join is as new as one that was enrolled later.
        let auditors = cluster.trust()?.auditors.into_iter().map(|auditor| auditor.name);
        names
            .extend(auditors.filter(|name| !self.world.record.lock().cosigners.contains_key(name)));
        names.retain(is_empty);
        if !names.is_empty() {
            self.world.record.lock().cosigners.retain(|name, _| !names.contains(name));
            cluster.dismiss(&names).await?;
        }
        Ok(())
    }

    async fn user(&self, server: &ProofServer, mut random: SmallRng) {
        loop {
            let head = self.world.record.lock().head();
            let older = head.saturating_sub(random.random_range(0..2 * self.world.shape.window));
            let entries =
                (0..random.random_range(1..4)).map(|_| random.random_range(0..ENTRIES.len()));
            let entries = entries.collect();
            let _may_be_refused =
                prove(&self.world, server, random.random_bool(0.4).then_some(older), entries).await;
            sleep(Duration::from_millis(random.random_range(0..150))).await;
        }
    }

    /// Only a ledger node has cause to halt, and only once most of their disks have been lost.
    async fn monitor(&self) {
        loop {
            let asked_at = now();
            if let Ok(nodes) = self.status().await {
                let record = &mut *self.world.record.lock();
                for node in nodes {
                    let may_halt = record.has_lost_most() && node.name.starts_with("ledger");
                    if node.state == State::Halted && !may_halt && record.violations.is_empty() {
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
    async fn recover(&self) -> Result<()> {
        let storm = self.world.shape.storm;
        let mut calm = storm + CALM;
        sleep(calm).await;
        let is_done = |it: &Arc<Process>| it.life.lock().stage == Stage::Done;
        loop {
            if self.world.record.lock().has_lost_most() {
                sleep(TEMPTATION).await;
                return Ok(());
            }
            let mut busy = self.world.processes();
            busy.retain(|process| !process.is_node() && !is_done(process));
            if busy.is_empty() {
                break;
            }
            sleep(Duration::from_millis(50)).await;
            if busy.iter().any(|process| process.name == OPERATOR) {
                calm = now();
            }
        }
        let batch = Batch { kind: Kind::Changes, rows: vec![(0, 1)] };
        let id = self.world.record.lock().last_ids().1 + 1;
        let session = || Session::open(&self.world, &self.process, FOR_EVER);
        // A writer that hangs with a batch open must not keep the next one out.
        let _stalled = match id % 2 {
            0 => Some(session()?.stall(id, &Batch { rows: vec![(0, 2)], ..batch })),
            _ => None,
        };
        sleep(Duration::from_millis(50)).await;
        let last = session()?.submit(id, None, batch).1.await;
        let Outcome::Saved { batch: head, .. } = last else { bail!("the last batch: {last:?}") };
        ensure!(now() <= calm + HEALING, "a batch took until {:?} after the faults", now() - calm);
        while let Err(lacking) = self.is_whole(head).await {
            tracing::warn!("not yet whole: {lacking:#}");
            ensure!(now() < storm + RECOVERY - Duration::from_secs(5), "no recovery: {lacking:#}");
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    }

    async fn is_whole(&self, head: u64) -> Result<()> {
        let cluster = self.process.cluster()?;
        let trust = cluster.trust()?;
        for node in self.status().await? {
            ensure!((node.state, node.batch) == (State::Ready, Some(head)), "at {head}: {node:?}");
        }
        for ledger in cluster.transport()?.peers(Role::Ledger) {
            let joined = ledger.get("/v1/headers?from=0&count=4096").bytes(2 << 20).await?;
            let headers = SignedHeader::decode_joined(&joined)?;
            ensure!(headers.len() as u64 == head + 1, "{} lacks headers", ledger.name());
            self.world.record.lock().read_headers(&joined);
        }
        for (_, server) in &cluster.proof_servers()? {
            for batch in (head + 1).saturating_sub(self.world.shape.window)..=head {
                let stale =
                    prove(&self.world, server, Some(batch), (0..ENTRIES.len()).collect()).await;
                ensure!(!stale.with_context(|| format!("{} at {batch}", server.url()))?, "stale");
            }
            let names = trust
                .auditors
                .iter()
                .filter(|it| it.last_batch.is_none())
                .map(|auditor| &auditor.name);
            let everyone = BTreeSet::from_iter(names).len();
            let trusted = trust.check(&server.root(Some(head), 0, Duration::ZERO).await?)?;
            ensure!(trusted.cosigners == everyone, "{} lacks cosignatures", server.url());
        }
        Ok(())
    }
}

/// Gives whether the answer was stale.
pub async fn prove(
    world: &World,
    server: &ProofServer,
    batch: Option<u64>,
    entries: Vec<usize>,
) -> Result<bool, FetchError> {
    let (asked_at, tags) = (now(), entries.iter().map(|&entry| ENTRIES[entry].tag).collect());
    let answer = server.fetch(&ProofRequest { batch, tags }).await;
    if let (Some(batch), Err(FetchError::TooOld { .. })) = (batch, &answer) {
        let record = &mut *world.record.lock();
        record.too_old.push((batch, record.head()));
    }
    let answer = answer?;
    let stale = answer.stale;
    world.record.lock().proofs.push(Proved {
        asked_at,
        answered_at: now(),
        asked_batch: batch,
        entries,
        answer,
    });
    Ok(stale)
}
