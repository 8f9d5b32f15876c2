//! A cluster of ledger nodes, an exchange, and the books that it keeps beside them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rootbook_client::submit::api::{Answer, Ticket, TicketQuery};
use rootbook_client::submit::request::{Attempt, Request};
use rootbook_client::submit::{Batch, Outcome, Rows, Submitter, SubmitterSettings};
use rootbook_io::{Clock, Disk, Host, MemoryDisk, Metrics};
use rootbook_ledger::{Anchor, AnchorId, Generation, Genesis, Keys, Past, Settings, Status};
use rootbook_objects::{AsFolder, MemoryStore, Slots};
use rootbook_protocol::{
    Amount, AssetList, BatchId, BatchNumber, Digest, Encoded, LedgerId, OpenRecord, Path,
    SignedHeader,
};
use rootbook_protocol::{SigningKey, SliceRange, SliceSummary, Slicing, Trust};
use rootbook_replica::{GenesisSlice, Reader, Replica};
use rootbook_rpc::{Body, CallError, Member, Part, Peer, Role, Roster, Route, State, Transport};
use rootbook_store::{History, Policy, Run};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::books::{Books, Line, SECRET, asset, changes, tag, traffic};
use crate::network::Wires;
use crate::slow_workers::{DiskTime, SlowWorkers};
use crate::stuck_disk::StuckDisk;

pub const MAX_ROWS: u32 = 70_000;
pub const LEDGER: LedgerId = LedgerId([1; 32]);
/// Simulated, so a generous limit costs nothing unless a test fails.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn key(number: u8) -> SigningKey {
    SigningKey::from_seed([number; 32])
}

/// So that the same batches give the same headers.
pub struct StoppedClock;

impl Clock for StoppedClock {
    fn unix_ms(&self) -> u64 {
        0
    }
}

pub struct Machine {
    pub name: String,
    pub disk: MemoryDisk,
    pub disk_time: DiskTime,
    pub paging_time: DiskTime,
    pub keys: Keys,
    /// Its own way to the cluster's store.
    pub store: MemoryStore,
    /// Where its history is, if not beside the anchor.
    pub history_apart: Option<MemoryStore>,
    pub settings: Settings,
    /// Of its last start.
    pub metrics: Metrics,
    /// In place of the cluster's.
    pub clock: Option<Arc<dyn Clock>>,
    /// None if the node is not split.
    pub workers: Vec<WorkerMachine>,
    running: Option<Running>,
}

pub struct WorkerMachine {
    pub name: String,
    pub disk: MemoryDisk,
    pub hashing_time: Duration,
    range: SliceRange,
    running: Option<Running>,
}

struct Running {
    reader: Reader,
    transport: Transport,
    killed: CancellationToken,
    task: JoinHandle<Result<(), rootbook_ledger::Error>>,
}

#[derive(Clone, Copy)]
pub enum AnchorKind {
    Folder,
    Bucket,
}

pub struct Cluster {
    pub store: MemoryStore,
    pub anchor_id: AnchorId,
    anchor_kind: AnchorKind,
    pub machines: Vec<Machine>,
    pub wires: Wires,
    pub archives_are_stuck: Arc<AtomicBool>,
    /// How long each compute job takes on nodes that boot from now on.
    pub hashing_time: Duration,
    /// For nodes that boot from now on.
    pub trust: Trust,
    pub submitter: Submitter,
    pub books: Books,
    /// The newest batch that the books include, and its id.
    pub batch: BatchNumber,
    pub id: BatchId,
    roster: Roster,
    exchange: Transport,
}

impl Cluster {
    pub async fn start(voters: usize) -> Self {
        let mut cluster = Self::found(voters);
        cluster.start_all().await;
        cluster
    }

    /// With `WORKERS=N` in the environment, every node is split.
    pub fn found(voters: usize) -> Self {
        let workers = std::env::var("WORKERS").map_or(0, |count| count.parse().unwrap());
        Self::found_split(&vec![workers; voters])
    }

    /// Each node has its number of `workers`, or its own tree if that is 0.
    pub fn found_split(workers: &[usize]) -> Self {
        let voters = workers.len();
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _already_set =
            tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let names: Vec<_> = (0..voters).map(|node| format!("ledger-{node}")).collect();
        let ledgers = names.iter().map(|name| (name.as_str(), Role::Ledger));
        let others = [
            ("exchange", Role::Exchange),
            ("second", Role::Exchange),
            ("auditor", Role::OpenAuditor),
        ];
        let member = |((name, role), number): ((&str, Role), u8)| Member {
            name: name.into(),
            role,
            key: [number; 32],
            address: (role == Role::Ledger).then(|| name.into()),
            public_url: None,
            part: None,
        };
        let roster = Roster::new(ledgers.chain(others).zip(0..).map(member).collect()).unwrap();
        let store = MemoryStore::new(1);
        let anchor_id = AnchorId { generation: Generation(1), nonce: Digest([1; 32]) };
        let machine = |(name, &workers): (&String, _)| Machine {
            name: name.clone(),
            disk: genesis(&names, (workers == 0).then(|| slicing().all())),
            workers: Vec::new(),
            disk_time: DiskTime::default(),
            paging_time: DiskTime::default(),
            keys: Keys::new(SECRET, vec![key(1).into()]),
            store: store.handle(),
            history_apart: None,
            settings: small_settings(),
            metrics: Metrics::default(),
            clock: None,
            running: None,
        };
        let wires = Wires::default();
        let exchange = Transport::plain(
            wires.host("exchange", CancellationToken::new()),
            "exchange",
            roster.clone(),
        );
        let mut cluster = Self {
            machines: names.iter().zip(workers).map(machine).collect(),
            store,
            anchor_id,
            anchor_kind: AnchorKind::Folder,
            wires,
            archives_are_stuck: Arc::default(),
            hashing_time: Duration::ZERO,
            trust: Trust::new(LEDGER, key(1).public(), Vec::new()),
            submitter: Submitter::with_clock(
                exchange.clone(),
                Default::default(),
                Arc::new(StoppedClock),
            ),
            books: Books::genesis(),
            batch: BatchNumber(0),
            id: BatchId(0),
            roster,
            exchange,
        };
        cluster.found_anchor(AnchorKind::Folder, Past::Nothing);
        for (node, &count) in workers.iter().enumerate() {
            cluster.split(node, count);
            for worker in &mut cluster.machines[node].workers {
                write_slices(&worker.disk, worker.range);
            }
        }
        cluster
    }

    /// Gives a node `count` new workers, with empty disks. It uses them from its next start.
    pub fn split(&mut self, node: usize, count: usize) {
        let machine = &mut self.machines[node];
        let worker = |range: SliceRange| WorkerMachine {
            name: format!("{}-worker-{range}", machine.name),
            disk: MemoryDisk::new(),
            hashing_time: Duration::ZERO,
            range,
            running: None,
        };
        machine.workers = slicing().ranges(count).into_iter().flatten().map(worker).collect();
        let mut members = self.roster.members().to_vec();
        members.retain(|member| member.head() != Some(&machine.name));
        members.extend(machine.workers.iter().map(|worker| Member {
            name: worker.name.clone(),
            role: Role::Worker,
            key: rootbook_protocol::sha256(&[worker.name.as_bytes()]),
            address: Some(worker.name.clone()),
            public_url: None,
            part: Some(Part { slices: worker.range, of: Some(machine.name.clone()) }),
        }));
        self.set_members(members);
    }

    /// Lists a relay, which the test must run. Every start of the ledger then awaits it.
    pub fn list_relay(&mut self) {
        let (name, key) = (String::from("relay"), [200; 32]);
        let address = Some(name.clone());
        let relay = Member { name, role: Role::Relay, key, address, public_url: None, part: None };
        self.set_members([self.roster.members(), &[relay]].concat());
    }

    pub fn unlist(&mut self, name: &str) {
        self.set_members(
            self.roster.members().iter().filter(|it| it.name != name).cloned().collect(),
        );
    }

    fn set_members(&mut self, members: Vec<Member>) {
        self.roster = Roster::new(members).unwrap();
        let workers = self.machines.iter().flat_map(|it| &it.workers).map(|it| &it.running);
        let running = self.machines.iter().map(|it| &it.running).chain(workers).flatten();
        for transport in running.map(|it| &it.transport).chain([&self.exchange]) {
            transport.set_roster(self.roster.clone());
        }
    }

    /// For nodes that boot from now on.
    pub fn use_store(&mut self, store: MemoryStore) {
        self.machines.iter_mut().for_each(|machine| machine.store = store.handle());
        self.store = store;
    }

    /// In a new store.
    pub fn found_anchor(&mut self, kind: AnchorKind, past: Past<'_>) {
        self.anchor_kind = kind;
        self.use_store(MemoryStore::new(1));
        let founding = Anchor::found(self.slots(&self.store), LEDGER, self.anchor_id, past);
        founding.now_or_never().expect("the store has no delay").unwrap();
        let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
        let history = History::new(self.store.objects(), LEDGER);
        history.found(slicing(), policy).now_or_never().expect("the store has no delay").unwrap();
    }

    /// A folder may go back with the disks, and then only witnesses can tell.
    pub fn put_in_store(&self, contents: &BTreeMap<String, Bytes>) {
        self.store.empty();
        contents.iter().for_each(|(name, bytes)| self.store.overwrite(name, bytes.clone()));
    }

    pub fn anchor(&self) -> Anchor {
        self.anchor_through(&self.store)
    }

    fn anchor_through(&self, store: &MemoryStore) -> Anchor {
        Anchor::open(self.slots(store), LEDGER, self.anchor_id)
    }

    fn slots(&self, store: &MemoryStore) -> Arc<dyn Slots> {
        match self.anchor_kind {
            AnchorKind::Folder => Arc::new(AsFolder(store.slots())),
            AnchorKind::Bucket => store.slots(),
        }
    }

    pub fn transport(&self, name: &str) -> Transport {
        Transport::plain(self.wires.host(name, CancellationToken::new()), name, self.roster.clone())
    }

    /// A second process of the exchange, which has seen nothing yet.
    pub fn other_submitter(&self) -> Submitter {
        Submitter::with_clock(
            self.transport("second"),
            SubmitterSettings::default(),
            Arc::new(StoppedClock),
        )
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        self.nodes().filter(|&other| other != node).collect()
    }

    pub fn boot(&mut self, node: usize) {
        (0..self.machines[node].workers.len()).for_each(|worker| self.boot_worker(node, worker));
        self.boot_head(node);
    }

    pub fn boot_worker(&mut self, node: usize, worker: usize) {
        let mut settings = self.machines[node].settings.clone();
        let (machine, killed) =
            (&mut self.machines[node].workers[worker], CancellationToken::new());
        let network = self.wires.host(&machine.name, killed.clone());
        let transport = Transport::plain(network.clone(), &machine.name, self.roster.clone());
        let hashing_time = machine.hashing_time.max(self.hashing_time);
        let (paging_time, disk_time) = Default::default();
        let workers = Arc::new(SlowWorkers { hashing_time, paging_time, disk_time });
        let host = Host { network, workers, ..Host::inline(machine.disk.clone()) };
        let trust = watch::channel(Arc::new(self.trust.clone())).1;
        settings.replica.slices = Some(machine.range);
        let replica = Replica::new(host.clone(), settings.of_tree());
        let (reader, stop) = (replica.reader(), killed.clone());
        let run =
            rootbook_ledger::run_worker_on(replica, host, transport.clone(), trust, settings, stop);
        machine.running = Some(Running { reader, transport, killed, task: tokio::spawn(run) });
    }

    pub fn boot_head(&mut self, node: usize) {
        let anchor = self.anchor_through(&self.machines[node].store);
        let machine = &mut self.machines[node];
        let killed = CancellationToken::new();
        let network = self.wires.host(&machine.name, killed.clone());
        let transport = Transport::plain(network.clone(), &machine.name, self.roster.clone());
        let disk = StuckDisk::new(machine.disk.clone(), self.archives_are_stuck.clone());
        let (hashing_time, disk_time) = (self.hashing_time, machine.disk_time.clone());
        let paging_time = machine.paging_time.clone();
        let workers = Arc::new(SlowWorkers { hashing_time, paging_time, disk_time });
        let clock = machine.clock.clone().unwrap_or(Arc::new(StoppedClock));
        let host = Host { network, workers, clock, ..Host::inline(disk) };
        machine.metrics = host.metrics.clone();
        let trust = watch::channel(Arc::new(self.trust.clone())).1;
        let (keys, mut settings) = (machine.keys.clone(), machine.settings.clone());
        settings.workers = machine.workers.iter().map(|worker| worker.name.clone()).collect();
        let replica = Replica::new(host.clone(), settings.of_tree());
        let reader = replica.reader();
        let history = machine.history_apart.as_ref().unwrap_or(&machine.store);
        let run = rootbook_ledger::run_on(
            replica,
            host,
            transport.clone(),
            keys,
            (anchor, History::new(history.objects(), LEDGER)),
            trust,
            settings,
            killed.clone(),
        );
        machine.running = Some(Running { reader, transport, killed, task: tokio::spawn(run) });
    }

    pub async fn start_all(&mut self) {
        self.nodes().for_each(|node| self.boot(node));
        self.leader().await;
        for node in self.nodes() {
            let has_listened = |status: &Status| status.witnessed || !status.awaited.is_empty();
            self.until(node, "done listening for witnesses", has_listened).await;
        }
    }

    /// Cuts the node's power. Its old tasks can reach neither disk nor network as they wind down.
    pub fn kill(&mut self, node: usize) {
        (0..self.machines[node].workers.len()).for_each(|worker| self.kill_worker(node, worker));
        self.kill_head(node);
    }

    pub fn kill_worker(&mut self, node: usize, worker: usize) {
        let machine = &mut self.machines[node].workers[worker];
        machine.disk = machine.disk.power_cut((self.batch + worker as u64).0);
        machine.running.take().expect("the worker is running").killed.cancel();
    }

    pub fn kill_head(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.disk = machine.disk.power_cut((self.batch + node as u64).0);
        machine.running.take().expect("the node is running").killed.cancel();
    }

    pub fn kill_all(&mut self) {
        self.nodes().for_each(|node| self.kill(node));
    }

    pub fn has_exited(&self, node: usize) -> bool {
        self.machines[node].running.as_ref().is_none_or(|running| running.task.is_finished())
    }

    pub fn cut_off(&self, node: usize) {
        self.wires.cut_off(&self.machines[node].name);
    }

    pub fn running_transport(&self, node: usize) -> &Transport {
        &self.machines[node].running.as_ref().expect("the node is running").transport
    }

    pub fn reader(&self, node: usize) -> &Reader {
        &self.machines[node].running.as_ref().expect("the node is running").reader
    }

    /// Of whichever of the node's processes holds `slice`.
    pub fn holder(&self, node: usize, slice: usize) -> &Reader {
        match self.machines[node].workers.iter().find(|worker| worker.range.contains(slice)) {
            Some(worker) => &worker.running.as_ref().expect("the worker is running").reader,
            None => self.reader(node),
        }
    }

    pub fn peer(&self, node: usize) -> Peer {
        self.exchange.peer(&self.machines[node].name)
    }

    pub async fn status(&self, node: usize) -> Option<Status> {
        self.peer(node).get("/v1/status").timeout(Duration::from_millis(20)).json().await.ok()
    }

    pub async fn until(&self, node: usize, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let found = eventually(async || self.status(node).await.filter(&holds)).await;
        let last = self.status(node).await.map(|status| status.node);
        found.unwrap_or_else(|| panic!("ledger-{node} is never {what}: {last:?}"))
    }

    pub async fn leader(&self) -> usize {
        let find = async || {
            for node in self.nodes() {
                if self.status(node).await.is_some_and(|status| status.node.leader) {
                    return Some(node);
                }
            }
            None
        };
        eventually(find).await.expect("a leader is elected")
    }

    /// Waits until the node is ready with exactly the books' batch and root.
    pub async fn expect_level(&self, node: usize) {
        let is_level = |status: &Status| {
            status.node.state == State::Ready && status.node.batch >= Some(self.batch)
        };
        let status = self.until(node, "level with the books", is_level).await.node;
        assert_eq!(
            (status.batch, status.root),
            (Some(self.batch), Some(self.books.root().to_hex()))
        );
    }

    /// Also checks that all nodes have one unbroken chain from genesis.
    pub async fn expect_all_level(&self) {
        for node in self.nodes() {
            self.expect_level(node).await;
            assert_eq!(self.headers(node).await, self.headers(0).await);
        }
        let chain = self.headers(0).await;
        for pair in chain.windows(2) {
            pair[1].header.check_follows(&pair[0].header).unwrap();
            assert!(pair[1].is_signed_by(&pair[0].header.next_key));
        }
    }

    pub async fn headers(&self, node: usize) -> Vec<SignedHeader> {
        let fetch = async || {
            let joined = self.peer(node).get("/v1/headers?from=0&count=4096").bytes(1 << 24).await;
            let headers = SignedHeader::decode_joined(&joined.ok()?).unwrap();
            (headers.len() as u64 > self.batch.0).then_some(headers)
        };
        eventually(fetch).await.expect("the node has every header")
    }

    /// Enters the next batch in the books, and gives the outcome that it must have.
    pub fn book(&mut self, id: BatchId, lines: &[Line]) -> Outcome {
        (self.batch, self.id) = (self.batch + 1, id);
        Outcome::Saved { batch: self.batch.0, root: self.books.apply(lines).expect("no overdraft") }
    }

    pub fn submit(&self, id: BatchId, rows: Rows) -> impl Future<Output = Outcome> + use<> {
        self.submitter.submit(Batch { id: id.0, after: None, rows })
    }

    pub async fn save(&mut self, id: BatchId, lines: &[Line]) -> Outcome {
        let outcome = self.submit(id, changes(lines)).await;
        assert_eq!(outcome, self.book(id, lines));
        outcome
    }

    /// Starts `count` batches at once. The future checks their outcomes.
    pub fn pipeline(&mut self, count: u64) -> impl Future<Output = ()> + use<> {
        let ids = self.id.0 + 1..=self.id.0 + count;
        let start = |id| (self.submit(id, changes(&traffic(id))), self.book(id, &traffic(id)));
        let pending: Vec<_> = ids.map(BatchId).map(start).collect();
        async move {
            for (outcome, expected) in pending {
                assert_eq!(outcome.await, expected);
            }
        }
    }

    /// Saves `count` batches one at a time, with a pause for background work after each.
    pub async fn trade(&mut self, count: u64) {
        for _ in 0..count {
            self.pipeline(1).await;
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// A request as a submit that starts now would send it, to be delivered later.
    pub async fn request(&self, id: BatchId, rows: Rows) -> Request {
        let call = self
            .peer(self.leader().await)
            .post_json(Route::Ticket.path(), &TicketQuery { id, term: None });
        let Ticket { ticket, term, .. } = call.json().await.unwrap();
        Request { id, attempt: Attempt { ticket, term }, after: None, rows }
    }

    pub async fn deliver(&self, request: &Request) -> Result<Answer, CallError> {
        self.peer(self.leader().await)
            .post(Route::Submit.path(), Body::joined(request.encode()))
            .json()
            .await
    }
}

pub async fn eventually<T>(mut probe: impl AsyncFnMut() -> Option<T>) -> Option<T> {
    let poll = async {
        loop {
            if let Some(found) = probe().await {
                return found;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, poll).await.ok()
}

/// Small enough that a few dozen batches trim the log, fold segments and prune the archive.
fn small_settings() -> Settings {
    let mut settings = Settings { checkpoint_ms: 20, log_kept_entries: 10, ..Settings::default() };
    settings.replica = rootbook_replica::Settings::retaining(4);
    settings.replica.upkeep_ms = 5;
    settings.replica.scrub_records_per_s = 0;
    settings.replica.store.fold_cycle_batches = 4;
    settings.consensus.file_bytes = 4096;
    (settings.step_rows, settings.backlog_rows) = (2, 2);
    settings.consensus.reserve_bytes = 1 << 20;
    settings.feed.archive.keep_bytes = 0;
    settings.feed.archive.cache_bytes = 0;
    settings
}

pub fn slicing() -> Slicing {
    Slicing::new(2).unwrap()
}

/// In order of path.
pub fn genesis_entries() -> (AssetList, Vec<(Path, OpenRecord)>) {
    let mut assets = AssetList::default();
    let index = assets.insert(asset("BTC")).unwrap();
    let record = |((account, asset), amount)| {
        let tag = tag(account, &asset);
        (tag.path(), OpenRecord { tag, asset: index, amount: Amount(amount) })
    };
    let mut records: Vec<_> = Books::genesis().0.into_iter().map(record).collect();
    records.sort_by_key(|(path, _)| *path);
    (assets, records)
}

/// Gives the assets, and the summary of each slice in `range`.
fn write_slices(disk: &MemoryDisk, range: SliceRange) -> (AssetList, Vec<SliceSummary>) {
    let slicing = slicing();
    let (assets, records) = genesis_entries();
    let write = |slice| {
        let own: Vec<_> =
            records.iter().copied().filter(|(path, _)| slicing.slice_of(path) == slice).collect();
        let mut writer =
            GenesisSlice::create(disk, slicing, slice, Arc::new(assets.clone())).unwrap();
        writer.push(&own).unwrap();
        writer.finish(&SECRET.blinder(&LEDGER, BatchNumber(0), slice)).unwrap()
    };
    let table = range.slices().map(write).collect();
    (assets, table)
}

/// A head holds no `range`.
fn genesis(voters: &[String], range: Option<SliceRange>) -> MemoryDisk {
    let (disk, slicing) = (MemoryDisk::new(), slicing());
    let (assets, table) = write_slices(&MemoryDisk::new(), slicing.all());
    range.map(|range| write_slices(&disk, range));
    let voters = voters.to_vec();
    let genesis = Genesis {
        ledger: LEDGER,
        id: BatchId(0),
        time_ms: 0,
        slicing,
        assets,
        table,
        max_rows: MAX_ROWS,
        voters,
    };
    rootbook_ledger::found(&(Arc::new(disk.clone()) as Arc<dyn Disk>), genesis, &key(1).into())
        .unwrap();
    disk
}
