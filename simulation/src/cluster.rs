//! A seed's cluster: its shape, its settings, its genesis, and how each node is started.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rootbook_client::prove::ProofServer;
use rootbook_host::{DiskImage, Host, MemoryDisk};
use rootbook_protocol::*;
use rootbook_replica::GenesisSlice;
use rootbook_wire::{Exposure, Member, Part, Role, Roster, Transport};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use turmoil::Sim;

use crate::books::{Books, ENTRIES, GENESIS_ENTRIES, SECRET};
use crate::clients::Clients;
use crate::host::{EPOCH_MS, Machine};
use crate::record::{Record, SharedRecord};

/// The host that the exchange and the users share.
pub const CLIENTS: &str = "exchange";
const LEDGER: LedgerId = LedgerId([0x11; 32]);
const LEDGER_KEY: u8 = 200;
pub const NEXT_LEDGER_KEY: u8 = 201;

pub fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Sizes are tiny, so that a few seconds reach the pruning, folding, trimming and snapshots that
/// take a real cluster minutes.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub ledgers: usize,
    relays: usize,
    provers: usize,
    /// How many key ranges the proof servers are dealt to, and each auditor is split into.
    prover_ranges: usize,
    auditor_ranges: usize,
    slice_bits: u8,
    pub window: u64,
    fold_cycle_batches: u64,
    log_kept_entries: u64,
    archive_bytes: u64,
    cache_bytes: u64,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: Arc<Machine>,
    pub first_disk: DiskImage,
    /// Cancelling it stops the running process cleanly, after which it is started again.
    pub stop: Mutex<CancellationToken>,
    key: SigningKey,
    part: Option<Part>,
}

pub struct Cluster {
    pub shape: Shape,
    pub nodes: Vec<Node>,
    pub trust: Arc<Trust>,
    pub genesis: Books,
    pub record: SharedRecord,
    roster: Roster,
}

impl Shape {
    fn random(random: &mut SmallRng) -> Self {
        let mut pick = |choices: &[u64]| *choices.choose(random).expect("there is a choice");
        Self {
            ledgers: pick(&[3, 3, 5]) as usize,
            relays: pick(&[0, 1, 2]) as usize,
            provers: pick(&[1, 1, 2]) as usize,
            prover_ranges: 1,
            auditor_ranges: 1,
            slice_bits: pick(&[0, 1, 2]) as u8,
            window: pick(&[2, 4, 10]),
            fold_cycle_batches: pick(&[2, 8, 600]),
            log_kept_entries: pick(&[0, 6, 1000]),
            archive_bytes: pick(&[10_000, 40_000, 1 << 30]),
            cache_bytes: pick(&[0, 4000, 1 << 20]),
        }
    }

    /// Some ranges get one proof server and some two, and auditors may be cut elsewhere.
    fn split_by_range(self, random: &mut SmallRng) -> Self {
        let (slice_bits, prover_ranges) = (random.random_range(2..=5), random.random_range(2..=3));
        let provers = prover_ranges + random.random_range(0..=2);
        Self {
            slice_bits,
            provers,
            prover_ranges,
            auditor_ranges: random.random_range(1..=3),
            ..self
        }
    }

    /// The name and range of each node that makes up the `index`th member with this role.
    fn parts(&self, name: String, role: Role, index: usize) -> Result<Vec<(String, Option<Part>)>> {
        let slicing = Slicing::new(self.slice_bits)?;
        let ranges = |count| slicing.ranges(count).expect("there are enough slices");
        Ok(if role == Role::Prover && self.prover_ranges > 1 {
            let slices = ranges(self.prover_ranges)[index % self.prover_ranges];
            vec![(name, Some(Part { slices, of: None }))]
        } else if role.is_auditor() && self.auditor_ranges > 1 {
            let part = |slices| {
                (format!("{name}-{slices}"), Some(Part { slices, of: Some(name.clone()) }))
            };
            ranges(self.auditor_ranges).into_iter().map(part).collect()
        } else {
            vec![(name, None)]
        })
    }

    fn replica(&self) -> rootbook_replica::Settings {
        let mut settings = rootbook_replica::Settings::retaining(self.window as usize);
        settings.store.fold_cycle_batches = self.fold_cycle_batches;
        settings.store.bucket_capacity = 4;
        settings.scrub_records_per_s = 40;
        settings
    }

    fn feed(&self) -> rootbook_feed::Settings {
        let mut settings = rootbook_feed::Settings::default();
        // Batches here are tiny, and should still be forwarded and replayed in parts.
        settings.client.check_bytes = 100;
        settings.archive.keep_bytes = self.archive_bytes;
        settings.archive.cache_bytes = self.cache_bytes;
        settings.archive.leave_free_bytes = 2000;
        settings.archive.scrub_pause_ms = 3000;
        settings.client.request_ms = 2000;
        settings
    }

    fn ledger(&self) -> rootbook_ledger::Settings {
        let mut settings = rootbook_ledger::Settings {
            checkpoint_ms: 300,
            log_kept_entries: self.log_kept_entries,
            replica: self.replica(),
            feed: self.feed(),
            ..Default::default()
        };
        settings.consensus.file_bytes = 8192;
        settings.consensus.cache_bytes = self.cache_bytes;
        settings.consensus.message_bytes = 2000;
        settings.consensus.ahead_bytes = 50;
        settings.consensus.reserve_bytes = 2000;
        settings
    }
}

impl Cluster {
    pub fn found(random: &mut SmallRng, ranges: bool) -> Result<Self> {
        let shape = Shape::random(random);
        let shape = if ranges { shape.split_by_range(random) } else { shape };
        let ledger_keys = [LEDGER_KEY, NEXT_LEDGER_KEY].map(|seed| key(seed).public()).into();
        let record = SharedRecord::new(Mutex::new(Record { ledger_keys, ..Record::default() }));
        let held = [0, 1, GENESIS_ENTRIES][random.random_range(0..3)];
        let genesis = Books((0..held).map(|entry| (entry, 1000)).collect());
        let (ledger_disk, header) = write_genesis(shape, &genesis)?;
        record.lock().see_header(header, Duration::ZERO);

        let roles = [
            ("ledger", Role::Ledger, shape.ledgers),
            ("relay", Role::Relay, shape.relays),
            ("prover", Role::Prover, shape.provers),
            ("open", Role::OpenAuditor, 1),
            ("blind", Role::BlindAuditor, 1),
        ];
        let mut nodes = Vec::new();
        for (kind, role, count) in roles {
            let members =
                (0..count).map(|index| shape.parts(format!("{kind}-{}", index + 1), role, index));
            for (name, part) in members.collect::<Result<Vec<_>>>()?.concat() {
                let first_disk =
                    if role == Role::Ledger { ledger_disk.clone() } else { DiskImage::default() };
                let machine = Machine::new(random.random(), record.clone());
                machine.swap_disk(|disk| disk.restore(first_disk.clone()));
                let (stop, key) = (Mutex::default(), key(nodes.len() as u8 + 1));
                nodes.push(Node { name, role, machine, first_disk, stop, key, part });
            }
        }
        let auditors = nodes.iter().filter(|node| node.role.is_auditor()).map(Node::as_auditor);
        let trust = Arc::new(Trust::new(LEDGER, key(LEDGER_KEY).public(), auditors.collect()));
        let exchange = Member {
            name: CLIENTS.into(),
            role: Role::Exchange,
            key: [0; 32],
            address: None,
            public_url: None,
            part: None,
        };
        let roster = Roster::new(nodes.iter().map(Node::as_member).chain([exchange]).collect())?;
        Ok(Self { shape, nodes, trust, genesis, record, roster })
    }

    pub fn start(self: &Arc<Self>, sim: &mut Sim<'_>) {
        for (index, node) in self.nodes.iter().enumerate() {
            let cluster = self.clone();
            sim.host(&*node.name, move || {
                let cluster = cluster.clone();
                async move {
                    let node = &cluster.nodes[index];
                    let stop = CancellationToken::new();
                    *node.stop.lock() = stop.clone();
                    let ended = cluster.run(node, node.machine.host(), stop).await;
                    tracing::warn!("the process ended: {ended:?}");
                    cluster.record.lock().ended.push(index);
                    std::future::pending().await
                }
            });
        }
    }

    async fn run(&self, node: &Node, host: Host, stop: CancellationToken) -> Result<()> {
        let transport = Transport::plain(host.network.clone(), &node.name, self.roster.clone());
        let (_never_changed, trust) = watch::channel(self.trust.clone());
        let (mut replica, feed) = (self.shape.replica(), self.shape.feed());
        replica.slices = node.as_member().slices();
        match node.role {
            Role::Ledger => {
                let signing = vec![key(LEDGER_KEY), key(NEXT_LEDGER_KEY)];
                let keys = rootbook_ledger::Keys { secret: SECRET, signing };
                rootbook_ledger::run(host, transport, keys, trust, self.shape.ledger(), stop)
                    .await?;
            }
            Role::Relay => rootbook_feed::relay::run(host, transport, trust, feed, stop).await?,
            Role::Prover => {
                let settings =
                    rootbook_prover::Settings { replica, feed: feed.client, ..Default::default() };
                rootbook_prover::run(host, transport, trust, Exposure::BehindProxy, settings, stop)
                    .await?;
            }
            _ => {
                let identity = rootbook_auditor::Identity {
                    key: node.key.clone(),
                    form: node.as_auditor().form,
                };
                let mut settings =
                    rootbook_auditor::Settings { feed: feed.client, ..Default::default() };
                settings.replica.store.fold_cycle_batches = replica.store.fold_cycle_batches;
                settings.replica.slices = replica.slices;
                settings.replica.scrub_records_per_s = replica.scrub_records_per_s;
                rootbook_auditor::run(host, transport, trust, identity, settings, stop).await?;
            }
        }
        Ok(())
    }

    pub fn clients(self: &Arc<Self>, seed: u64) -> Result<Clients> {
        let network = Machine::new(seed, self.record.clone());
        let urls = self.roster.members().iter().flat_map(|member| &member.public_url);
        let proof_servers = urls.map(|url| ProofServer::behind_proxy(network.clone(), url, None));
        Ok(Clients {
            cluster: self.clone(),
            proof_servers: proof_servers.collect::<Result<_, _>>()?,
            clock: network.clone(),
            transport: Transport::plain(network, CLIENTS, self.roster.clone()),
            seed,
        })
    }
}

impl Node {
    fn as_auditor(&self) -> Auditor {
        let form = if self.role == Role::OpenAuditor { Form::Open } else { Form::Blind };
        Auditor {
            name: self.as_member().auditor_name().into(),
            key: self.key.public(),
            form,
            groups: vec![],
            last_batch: None,
        }
    }

    fn as_member(&self) -> Member {
        Member {
            name: self.name.clone(),
            role: self.role,
            key: self.key.public().0,
            address: (!self.role.is_auditor()).then(|| format!("{}:7000", self.name)),
            public_url: (self.role == Role::Prover).then(|| format!("http://{}:7100", self.name)),
            part: self.part.clone(),
        }
    }
}

fn write_genesis(shape: Shape, books: &Books) -> Result<(DiskImage, SignedHeader)> {
    let (disk, slicing) = (MemoryDisk::new(), Slicing::new(shape.slice_bits)?);
    let (mut assets, mut records) = (AssetList::default(), Vec::new());
    for &index in books.0.keys() {
        let entry = &ENTRIES[index];
        let (asset, amount) = (assets.insert(entry.asset)?, books.amount(index));
        records.push((entry.path, OpenRecord { tag: entry.tag, asset, amount }));
    }
    records.sort_by_key(|&(path, _)| path);
    let write_slice = |slice| {
        let mut own = records.clone();
        own.retain(|(path, _)| slicing.slice_of(path) == slice);
        let mut writer = GenesisSlice::create(&disk, slicing, slice, Arc::new(assets.clone()))?;
        writer.push(&own)?;
        writer.finish(&SECRET.blinder(&LEDGER, 0, slice))
    };
    let genesis = rootbook_ledger::Genesis {
        ledger: LEDGER,
        id: 0,
        time_ms: EPOCH_MS,
        slicing,
        table: (0..slicing.count()).map(write_slice).collect::<Result<_, _>>()?,
        assets,
        max_rows: 1000,
        voters: (1..=shape.ledgers).map(|number| format!("ledger-{number}")).collect(),
    };
    let published =
        rootbook_ledger::found(&(Arc::new(disk.clone()) as _), genesis, &key(LEDGER_KEY))?;
    Ok((disk.image(), published.signed))
}
