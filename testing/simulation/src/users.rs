//! The users and the monitor, who watch the cluster, and the last checks once the faults are over.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{FutureExt, join_all};
use rand::Rng;
use rand::rngs::SmallRng;
use rootbook_checker::Rule;
use rootbook_checker::record::{Archive, Attested, Calm, Event, Members, Status};
use rootbook_checker::spec::SIGNED_HEADER_BYTES;
use rootbook_client::prove::ProofServer;
use rootbook_client::status::status;
use rootbook_client::submit::Outcome;
use rootbook_control::Control;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{NodeStatus, Peer, Role, State};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::books::{SLOTS, credit};
use crate::clock::{CALM, now};
use crate::exchange::{FOR_EVER, Session};
use crate::levels::Lull;
use crate::observer::{micros, since};
use crate::process::{OPERATOR, Process, Stage, USERS};
use crate::proofs::prove;
use crate::world::World;
use crate::{absentees, past};

/// From then, a new batch must be saved within this. A partition here ruins connections without
/// closing them, and each costs a time-out of two or three seconds.
const HEALING: Duration = Duration::from_secs(10);
/// After the storm, every node must be back at the head within this.
const RECOVERY: Duration = Duration::from_secs(55);
/// A call that is under way then is given this much longer.
const LAST_CALL: Duration = Duration::from_secs(5);
/// From then, the history must be whole within this. A ledger node surveys the store every 30 s.
const MENDING: Duration = Duration::from_secs(75);

pub struct Users {
    world: Arc<World>,
    pub process: Process,
}

enum Recovery {
    Whole,
    /// The checker says whether more was owed.
    Partial,
}

impl Users {
    pub fn new(world: Arc<World>) -> Self {
        Self { process: world.process(USERS, Role::Exchange), world }
    }

    pub async fn run(&self) -> Result<()> {
        let servers = self.process.cluster()?.proof_servers()?;
        let users = servers
            .iter()
            .map(|(name, server)| self.user(name, server, self.process.machine.random()));
        let historians = servers.iter().map(|(name, server)| self.historian(name, server));
        let storm_end = self.storm_end().shared();
        let background = async {
            futures::join!(
                join_all(users),
                join_all(historians),
                self.monitor(),
                self.show_headers(),
                async { self.dismiss_the_emptied(storm_end.clone().await).await }
            )
        };
        let last_checks = async {
            let storm = storm_end.clone().await;
            let limit = storm + RECOVERY + LAST_CALL - now();
            (storm, timeout(limit, self.recover(storm)).await)
        };
        let recovery = tokio::select! {
                    biased;
                    (storm, finished) = last_checks => match finished {
                        Ok(result) => result?,
                        Err(_) => {
                            self.note_calm(storm, now());
                            self.status().await?;
        Recovery::Partial
                        }
                    },
                    _ = background => unreachable!("users and the monitor never stop"),
                };
        self.note(Event::Ended(micros(now())));
        if let Recovery::Whole = recovery {
            self.wait_for_history().await;
        }
        Ok(())
    }

    /// When faults stop being started. In a scenario, or with absentees, that is known only once it has come.
    async fn storm_end(&self) -> Duration {
        if self.world.shape.is_scripted {
            self.world.errands.serve(USERS).await;
        } else if self.world.shape.has_absentees {
            absentees::go_on_without(&self.world, &self.process).await;
        } else {
            return self.world.shape.storm;
        }
        now()
    }

    fn note(&self, event: Event) {
        self.world.observer.lock().events.push(event);
    }

    /// The last fault was undone, or the last chore done, at `calm`.
    fn note_calm(&self, storm: Duration, calm: Duration) {
        let [at, saved_by, whole_by] = [now(), calm + HEALING, storm + RECOVERY].map(micros);
        self.note(Event::Calm(Calm { at, saved_by, whole_by }));
    }

    pub async fn status(&self) -> Result<Vec<NodeStatus>> {
        let (asked_at, transport) = (now(), self.process.cluster()?.transport()?);
        let mut found = status(&transport).await.nodes;
        // That halt is right, and ends with the restart on the mended file.
        for node in found.iter_mut().filter(|node| node.state == State::Halted) {
            let blames_its_file = node.detail.as_ref().is_some_and(|it| it.contains("node.toml"));
            let until = self.world.observer.lock().misconfigured.get(&node.name).copied();
            if blames_its_file && Some(asked_at) <= until {
                node.state = State::Down;
            }
        }
        for (name, stored) in found.iter().filter_map(|node| Some((&node.name, node.stored?))) {
            let heard = self.world.chronicle().hear_stored(&self.world.store, stored.0);
            if let Err(untrue) = heard {
                self.world.observer.lock().fail(Rule::HistoryLost, format!("{name}: {untrue}"));
            }
        }
        let nodes = serde_json::from_value(serde_json::to_value(&found)?)?;
        self.world.observer.lock().add_status(Status { span: since(asked_at), nodes });
        Ok(found)
    }

    /// As a client would that has kept the newest header, and reaches only one node.
    async fn show_headers(&self) {
        loop {
            sleep(Duration::from_millis(20)).await;
            let observer = &mut *self.world.observer.lock();
            let newest = observer.headers[&observer.head()].0.to_string();
            for name in std::mem::take(&mut observer.to_show) {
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
    async fn dismiss_the_emptied(&self, storm: Duration) {
        sleep(storm.saturating_sub(now())).await;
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
        let mut names = self.world.observer.lock().replaced.clone();
        names.extend(self.world.notebook.lock().newcomers.clone());
        // An auditor from `init` that has yet to join is as new as one that was enrolled later.
        let auditors = cluster.trust()?.auditors.into_iter().map(|auditor| auditor.name);
        names.extend(
            auditors.filter(|name| !self.world.observer.lock().cosigners.contains_key(name)),
        );
        // So is a relay or proof server. But the ledger has no cause to wait for one while every
        // follower that it had can still speak, as at a first start.
        if self.world.observer.lock().has_lost_a_witness {
            let servers = self.world.nodes().into_iter();
            let servers = servers.filter(|node| matches!(node.role, Role::Relay | Role::Prover));
            let servers = servers.map(|node| node.name.clone());
            names.extend(
                servers.filter(|name| !self.world.observer.lock().has_shown.contains(name)),
            );
        }
        names.retain(is_empty);
        // An auditor's disk is also new until it has first been level.
        let is_refilled =
            |name: &String| statuses.iter().flatten().any(|it| it["awaited"][name] == "refilled");
        let nodes = self.world.nodes().into_iter().map(|node| node.name.clone());
        let may_be = |name: &String| self.world.observer.lock().may_be_refilled(name);
        names.extend(nodes.filter(is_refilled).filter(may_be));
        if !names.is_empty() {
            self.world.observer.lock().cosigners.retain(|name, _| !names.contains(name));
            Control::from(cluster.clone()).dismiss(&names).await?;
        }
        Ok(())
    }

    async fn user(&self, name: &str, server: &ProofServer, mut random: SmallRng) {
        loop {
            let head = self.world.observer.lock().head();
            let older = head.saturating_sub(random.random_range(0..2 * self.world.shape.window));
            let slots = (0..random.random_range(1..4)).map(|_| random.random_range(0..SLOTS));
            let slots = slots.collect();
            let _may_be_refused =
                prove(&self.world, name, server, random.random_bool(0.4).then_some(older), slots)
                    .await;
            sleep(Duration::from_millis(random.random_range(0..150))).await;
        }
    }

    /// Asks about any batch that there has been.
    async fn historian(&self, name: &str, server: &ProofServer) {
        let mut random = self.process.machine.random();
        loop {
            sleep(Duration::from_millis(random.random_range(0..1000))).await;
            let batch = random.random_range(0..=self.world.observer.lock().head());
            let slots = vec![random.random_range(0..SLOTS)];
            let _may_be_refused = prove(&self.world, name, server, Some(batch), slots).await;
        }
    }

    /// Only a ledger node has cause to halt, and only once most of their disks have been lost.
    async fn monitor(&self) {
        let mut lull = Lull::default();
        loop {
            let asked_at = now();
            if let Ok(nodes) = self.status().await {
                let observer = &mut *self.world.observer.lock();
                lull.note(observer, &nodes);
                for node in nodes {
                    let may_halt = observer.has_lost_most() && node.name.starts_with("ledger");
                    observer.has_failed |= node.state == State::Halted && !may_halt;
                    if node.leader {
                        observer.leader = Some(node.name.clone());
                    }
                    observer.states.insert(node.name, (node.state, asked_at));
                }
            }
            sleep(Duration::from_millis(250)).await;
        }
    }

    /// Once the faults are over, saves one more batch, and asks for everything until all is given.
    async fn recover(&self, storm: Duration) -> Result<Recovery> {
        let mut calm = storm + CALM;
        sleep(calm - now()).await;
        let is_done = |it: &Arc<Process>| it.life.lock().stage == Stage::Done;
        if self.world.observer.lock().stands_still() {
            let goes_on = self.goes_on().await && !self.has_halted_node();
            let is_being_restored = self.world.notebook.lock().remedies.is_some();
            if !goes_on && !is_being_restored && self.world.observer.lock().stands_still() {
                return Ok(Recovery::Partial);
            }
            self.world.observer.lock().has_gone_on = true;
            calm = now();
        }
        loop {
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
        self.note_calm(storm, calm);
        let id = self.world.observer.lock().last_ids().1 + 1;
        let session = || Session::open(&self.world, &self.process, FOR_EVER);
        // A writer that hangs with a batch open must not keep the next one out.
        let _stalled = match id % 2 {
            0 => Some(session()?.stall(id, &credit(2))),
            _ => None,
        };
        sleep(Duration::from_millis(50)).await;
        let last = session()?.submit(id, None, credit(1)).1.await;
        let Outcome::Saved { batch: head, .. } = last else { return Ok(Recovery::Partial) };
        while let Err(lacking) = self.ask_for_everything(head).await {
            tracing::warn!("not yet whole: {lacking:#}");
            if now() > storm + RECOVERY {
                return Ok(Recovery::Partial);
            }
            sleep(Duration::from_millis(500)).await;
        }
        Ok(Recovery::Whole)
    }

    async fn wait_for_history(&self) {
        let mut lacking = "it gives no answer".to_owned();
        let ask = async {
            while let Err(error) = self.ask_for_history().await {
                lacking = format!("{error:#}");
                tracing::warn!("the history is not yet whole: {lacking}");
                sleep(Duration::from_secs(1)).await;
            }
        };
        if timeout(MENDING, ask).await.is_err() {
            self.world.observer.lock().fail(Rule::HistoryLost, lacking);
        }
    }

    pub async fn ask_for_history(&self) -> Result<()> {
        let head = Some(BatchNumber(self.world.observer.lock().head()));
        for node in self.status().await?.iter().filter(|node| node.role == Role::Ledger) {
            ensure!(node.stored == head, "{} has stored only {:?}", node.name, node.stored);
        }
        past::require_whole(&self.world, &self.process).await
    }

    /// A ledger that has lost most disks may wait for ever. The exchange keeps offering it batches.
    async fn goes_on(&self) -> bool {
        let (head, deadline) = (self.world.observer.lock().head(), now() + HEALING);
        while self.world.observer.lock().head() == head && now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        self.world.observer.lock().head() > head
    }

    /// One that was rolled back stays halted until its operator acts, even if the others go on.
    fn has_halted_node(&self) -> bool {
        let (nodes, observer) = (self.world.nodes(), self.world.observer.lock());
        nodes.iter().any(|node| matches!(observer.states.get(&node.name), Some((State::Halted, _))))
    }

    /// Fails at the first thing that is not given yet. The checker judges what was.
    async fn ask_for_everything(&self, head: u64) -> Result<()> {
        let cluster = self.process.cluster()?;
        let (trust, servers) = (cluster.trust()?, cluster.proof_servers()?);
        let ledgers = cluster.transport()?.peers(Role::Ledger);
        self.note(Event::Look(micros(now())));
        self.note(Event::Trust(serde_json::to_string(&trust)?));
        // Relays are left out, since their archives may be too small for every header.
        self.note(Event::Members(Members {
            at: micros(now()),
            ledgers: ledgers.iter().map(|ledger| ledger.name().into()).collect(),
            provers: servers.iter().map(|(name, _)| name.clone()).collect(),
            ..Members::default()
        }));
        for node in self.status().await? {
            let batch = (node.role != Role::Keeper).then_some(BatchNumber(head));
            ensure!((node.state, node.batch) == (State::Ready, batch), "at {head}: {node:?}");
        }
        for ledger in ledgers {
            let joined = ledger.get("/v1/headers?from=0&count=4096").bytes(2 << 20).await?;
            let headers = (joined.len() / SIGNED_HEADER_BYTES) as u64;
            self.world.observer.lock().read_headers(&joined);
            self.note(Event::Archive(Archive { node: ledger.name().into(), headers }));
            ensure!(headers > head, "{} lacks headers", ledger.name());
        }
        for (name, server) in &servers {
            for batch in (head + 1).saturating_sub(self.world.shape.window)..=head {
                let stale =
                    prove(&self.world, name, server, Some(batch), (0..SLOTS).collect()).await;
                ensure!(!stale.with_context(|| format!("{name} at {batch}"))?, "stale");
            }
            let attested = server.root(Some(BatchNumber(head)), 0, Duration::ZERO).await?;
            let (prover, json) = (name.clone(), serde_json::to_string(&attested)?);
            self.note(Event::Attested(Attested { prover, at: micros(now()), batch: head, json }));
            let mut auditors = trust.auditors.iter().filter(|it| it.last_batch.is_none());
            let has_cosigned = |key| attested.cosignatures.iter().any(|it| it.auditor == key);
            ensure!(auditors.all(|it| has_cosigned(it.key)), "{name} lacks cosignatures");
        }
        Ok(())
    }
}
