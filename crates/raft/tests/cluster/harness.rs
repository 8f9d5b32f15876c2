//! Whole nodes on faulty disks and a faulty network, in paused time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rootbook_io::{Disk, DiskImage, Entropy, Host, Job, Lane, MemoryDisk, Workers};
use rootbook_raft::{Consensus, Phase, Settings, Status, bootstrap};
use rootbook_rpc::{Member, Refusal, Request, Role, Roster, Transport};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::machine::{self, Applied, History, command};
use crate::network::Switch;

/// In paused time, so it does not depend on the machine.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Dice(Mutex<fastrand::Rng>);

impl Entropy for Dice {
    fn next_u64(&self) -> u64 {
        self.0.lock().u64(..)
    }
}

/// Runs each job a while after it was started, so that there are unsynced entries to lose.
struct SlowWorkers(Arc<AtomicU64>);

impl Workers for SlowWorkers {
    fn spawn(&self, _lane: Lane, job: Job) {
        tokio::spawn(sleep(Duration::from_millis(self.0.load(Relaxed))).map(|()| job()));
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

pub struct Process {
    pub log: Consensus,
    pub transport: Transport,
    pub applied: watch::Receiver<Applied>,
    machine: JoinHandle<()>,
    dead: CancellationToken,
}

/// Or the nodes of a finished cluster would run on beside the test's next one.
impl Drop for Process {
    fn drop(&mut self) {
        self.dead.cancel();
        self.machine.abort();
    }
}

pub struct Node {
    pub disk: MemoryDisk,
    pub disk_delay_ms: Arc<AtomicU64>,
    /// How long its state machine takes over each event.
    pub machine_delay_ms: Arc<AtomicU64>,
    /// Whether it takes no new stream of entries. Heartbeats still arrive.
    pub refuses_streams: Arc<AtomicBool>,
    pub process: Option<Process>,
    address: String,
    /// One that is taken off the roster never starts again.
    pub is_listed: bool,
}

impl Node {
    fn new(name: &str) -> Self {
        Self {
            disk: MemoryDisk::new(),
            disk_delay_ms: Arc::new(AtomicU64::new(2)),
            machine_delay_ms: Arc::default(),
            refuses_streams: Arc::default(),
            process: None,
            address: format!("{name}:1"),
            is_listed: true,
        }
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub switch: Switch,
    pub settings: Settings,
    pub dice: fastrand::Rng,
    pub history: History,
    next_number: u64,
}

pub fn name(node: usize) -> String {
    format!("ledger-{}", node + 1)
}

pub async fn pause(ms: u64) {
    sleep(Duration::from_millis(ms)).await;
}

/// Runs `test` on three voters for even seeds and five for odd. `CONSENSUS_SEEDS=FROM..TO` runs others.
pub fn for_each_seed(test: impl AsyncFn(Cluster)) {
    let seeds = std::env::var("CONSENSUS_SEEDS").unwrap_or("0..40".into());
    let (from, to) = seeds.split_once("..").expect("CONSENSUS_SEEDS is FROM..TO");
    for seed in from.parse::<u64>().unwrap()..to.parse().unwrap() {
        println!("seed {seed}");
        let voters = if seed.is_multiple_of(2) { 3 } else { 5 };
        let run = async { test(Cluster::new(voters, seed).await).await };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run);
    }
}

impl Cluster {
    pub async fn new(voters: usize, seed: u64) -> Self {
        let names: Vec<_> = (0..voters).map(name).collect();
        let nodes = names.iter().map(|name| {
            let node = Node::new(name);
            bootstrap(&(Arc::new(node.disk.clone()) as Arc<dyn Disk>), &names, &[]).unwrap();
            node
        });
        let mut cluster = Self {
            nodes: nodes.collect(),
            switch: Switch::default(),
            settings: Settings {
                file_bytes: 2048,
                cache_bytes: 1024,
                message_bytes: 1500,
                window_bytes: 4000,
                reserve_bytes: 4096,
                ..Settings::default()
            },
            dice: fastrand::Rng::with_seed(seed),
            history: History::default(),
            next_number: 0,
        };
        cluster.start_all().await;
        cluster
    }

    fn roster(&self) -> Roster {
        let member = |(at, node): (usize, &Node)| Member {
            name: name(at),
            role: Role::Ledger,
            key: [at as u8; 32],
            address: Some(node.address.clone()),
            public_url: None,
            part: None,
        };
        let exchange = Member {
            name: "exchange".into(),
            role: Role::Exchange,
            key: [99; 32],
            address: None,
            public_url: None,
            part: None,
        };
        let listed = self.nodes.iter().enumerate().filter(|(_, node)| node.is_listed);
        Roster::new(listed.map(member).chain([exchange]).collect()).unwrap()
    }

    pub fn exchange(&self) -> Transport {
        let port = self.switch.port(usize::MAX, CancellationToken::new());
        Transport::plain(Arc::new(port), "exchange", self.roster())
    }

    pub async fn start_all(&mut self) {
        for node in self.all() {
            if self.nodes[node].process.is_none() && self.nodes[node].is_listed {
                self.start(node).await;
            }
        }
    }

    pub async fn start(&mut self, node: usize) {
        self.try_start(node, &[]).await.unwrap();
    }

    pub async fn try_start(&mut self, node: usize, absent: &[usize]) -> std::io::Result<()> {
        let dead = CancellationToken::new();
        let host = Host {
            network: Arc::new(self.switch.port(node, dead.clone())),
            workers: Arc::new(SlowWorkers(self.nodes[node].disk_delay_ms.clone())),
            entropy: Arc::new(Dice(self.dice.fork().into())),
            ..Host::inline(self.nodes[node].disk.clone())
        };
        let transport = Transport::plain(host.network.clone(), &name(node), self.roster());
        let absent_voters = absent.iter().copied().map(name).collect();
        let settings = Settings { absent_voters, ..self.settings.clone() };
        let (log, events) = Consensus::start(&host, &transport, settings).await?;

        log.set_dependable();
        let (served, refuses_streams) = (log.clone(), self.nodes[node].refuses_streams.clone());
        let handler = move |caller, request: Request| {
            let log = served.clone();
            let is_refused =
                refuses_streams.load(Relaxed) && request.uri().path().ends_with("/replicate");
            async move {
                if is_refused {
                    return Err(Refusal::unavailable("the test refuses streams"));
                }
                log.handle(caller, request).await
            }
        };
        tokio::spawn(transport.listen().await?.serve(handler, dead.clone()));
        let (sender, applied) = watch::channel(Applied::default());
        let (history, delay_ms) = (self.history.clone(), self.nodes[node].machine_delay_ms.clone());
        let machine = tokio::spawn(machine::run(log.clone(), events, sender, history, delay_ms));
        self.nodes[node].process = Some(Process { log, transport, applied, machine, dead });
        Ok(())
    }

    fn end(&mut self, node: usize, disk: impl FnOnce(&MemoryDisk) -> MemoryDisk) {
        self.check_machines();
        let node = &mut self.nodes[node];
        node.process = None;
        node.disk = disk(&node.disk);
    }

    pub fn kill(&mut self, node: usize) {
        self.end(node, MemoryDisk::kill);
    }

    pub fn cut_power(&mut self, node: usize) {
        let seed = self.dice.u64(..);
        self.end(node, |disk| disk.power_cut(seed));
    }

    pub fn roll_back(&mut self, node: usize, image: DiskImage) {
        self.end(node, |disk| disk.restore(image));
    }

    pub fn wipe(&mut self, node: usize) {
        self.roll_back(node, DiskImage::default());
    }

    pub fn move_to(&mut self, node: usize, address: &str) {
        self.nodes[node].address = address.to_owned();
        self.spread_roster();
    }

    /// With an empty disk, and not started.
    pub fn list_new_node(&mut self) -> usize {
        self.nodes.push(Node::new(&name(self.nodes.len())));
        self.spread_roster();
        self.nodes.len() - 1
    }

    pub fn unlist(&mut self, node: usize) {
        self.nodes[node].is_listed = false;
        self.kill(node);
        self.spread_roster();
    }

    pub fn spread_roster(&self) {
        self.processes().for_each(|(_, process)| process.transport.set_roster(self.roster()));
    }

    pub fn isolate(&self, node: usize) {
        for other in self.all() {
            self.switch.cut(node, other);
            self.switch.cut(other, node);
        }
    }

    pub fn stop_and_move_away(&mut self, node: usize, round_trip: Duration) {
        self.kill(node);
        self.all().for_each(|other| self.switch.set_round_trip(node, other, round_trip));
    }

    pub fn set_every_disk_delay(&self, delay_ms: u64) {
        self.nodes.iter().for_each(|node| node.disk_delay_ms.store(delay_ms, Relaxed));
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    /// The nodes after `node`, going round.
    pub fn after<const N: usize>(&self, node: usize) -> [usize; N] {
        std::array::from_fn(|step| (node + 1 + step) % self.nodes.len())
    }

    pub fn processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.all().filter_map(|at| Some((at, self.nodes[at].process.as_ref()?)))
    }

    pub fn process(&self, node: usize) -> &Process {
        self.nodes[node].process.as_ref().expect("the node is running")
    }

    pub fn status(&self, node: usize) -> Status {
        self.process(node).log.status().borrow().clone()
    }

    pub fn applied(&self, node: usize) -> Applied {
        self.process(node).applied.borrow().clone()
    }

    pub fn is_voting(&self, node: usize) -> bool {
        self.nodes[node].process.is_some() && self.status(node).phase == Phase::Voting
    }

    pub fn current_leader(&self) -> Option<usize> {
        let leading = self.processes().map(|(at, _)| at).filter(|&at| self.status(at).leading);
        leading.max_by_key(|&at| self.status(at).term)
    }

    pub async fn leader(&self) -> usize {
        self.until("a leader", || self.current_leader().is_some()).await;
        self.current_leader().unwrap()
    }

    pub async fn until(&self, what: &str, done: impl Fn() -> bool) {
        let waited = timeout(PATIENCE, async {
            while !done() {
                pause(2).await;
            }
        });
        if waited.await.is_err() {
            let statuses: Vec<_> = self.processes().map(|(at, _)| (at, self.status(at))).collect();
            panic!("gave up waiting for {what}: {statuses:#?}");
        }
    }

    /// Proposes the next number on `node`, whether or not it leads.
    pub fn propose(&mut self, node: usize) -> u64 {
        self.next_number += 1;
        drop(self.process(node).log.propose(self.status(node).term, command(self.next_number)));
        self.next_number
    }

    /// Commits at least `count` more numbers, through any failover.
    pub async fn commit(&mut self, count: usize) {
        for _ in 0..100 {
            let leader = self.leader().await;
            let term = self.status(leader).term;
            let last = (0..count).map(|_| self.propose(leader)).last().unwrap();
            let committed = || self.applied(leader).numbers.contains(&last);
            let deposed = || !self.status(leader).leading || self.status(leader).term != term;
            self.until("a commit", || committed() || deposed()).await;
            if committed() {
                return;
            }
        }
        panic!("no leader lasts long enough to commit");
    }

    pub async fn checkpoint_and_purge(&self, node: usize) {
        let log = &self.process(node).log;
        if let Some(checkpoint) = self.applied(node).checkpoint() {
            log.purge(checkpoint.applied.index);
            let _disk_may_be_failing = log.save_checkpoint(checkpoint).await;
        }
    }

    /// Commits once more, and checks that every running node then has all that was ever committed.
    pub async fn assert_nothing_lost(&mut self) {
        self.commit(1).await;
        let all = || self.history.lock().values().filter_map(|it| it.1).collect::<Vec<_>>();
        let agree = || self.processes().all(|(at, _)| self.applied(at).numbers == all());
        self.until("every node to have every commit", agree).await;
        assert!(all().is_sorted(), "proposals were reordered");
        self.check_machines();
    }

    fn check_machines(&mut self) {
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            if process.machine.is_finished() {
                let ended = std::mem::replace(&mut process.machine, tokio::spawn(async {}));
                let failed = tokio::task::unconstrained(ended).now_or_never().unwrap().is_err();
                assert!(!failed, "a state machine saw a broken promise");
            }
        }
    }
}
