//! A seed's cluster: how many nodes it has, and their settings.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rootbook_admin::StoreFlags;
use rootbook_control::Plan;
use rootbook_rpc::Role;
use toml::Value;

use crate::store::{self, StoreKind};

const MAX_ROWS: u32 = 1000;
/// An archive of this size drops nothing.
pub const AMPLE_BYTES: u64 = 1 << 30;

/// What a run is mostly about. Seeds take them in turn.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Theme {
    /// Many faults, with most ledger disks sound
    Storm,
    /// The operator's commands
    Runbook,
    /// Most ledger disks go back or are lost
    Disaster,
}

impl Theme {
    pub fn of(seed: u64) -> Self {
        [Self::Storm, Self::Runbook, Self::Disaster][(seed % 3) as usize]
    }
}

/// Sizes are tiny, so that a few seconds reach the pruning, folding, trimming and snapshots that
/// take a real cluster minutes.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Whether the operator has all of the runbook to do. The worst faults are then left out, since
    /// the runbook's promises do not hold under them.
    pub is_operated: bool,
    /// Whether a scenario says what happens. There is then no storm.
    pub is_scripted: bool,
    pub may_lose_most: bool,
    /// Whether the exchange hands its batches to a spool.
    pub is_spooled: bool,
    /// Faults start, and batches are sent, for this long.
    pub storm: Duration,
    /// Its first part has no faults, only many batches.
    pub lull: Duration,
    /// Whether the operator changes the retention, and the store is scrubbed every few seconds.
    pub tends_history: bool,
    pub store: StoreKind,
    /// The most that a request to the store takes, while no fault slows it.
    pub store_round_trip: Duration,
    /// Whether some stay away from a cold start until a batch has been saved without them.
    pub has_absentees: bool,
    /// At the start, and never fewer.
    pub ledgers: usize,
    pub changes_members: bool,
    /// Whether the operator sets limits, and batches that break them are approved.
    pub has_limits: bool,
    /// Whether ledger nodes have workers, or may be given them.
    pub has_workers: bool,
    /// For each ledger node at the start. 1 is unsplit.
    pub ledger_ranges: usize,
    pub relays: usize,
    pub keepers: usize,
    pub provers: usize,
    pub auditors: usize,
    /// How many key ranges the proof servers are dealt to, and each auditor is split into.
    pub prover_ranges: usize,
    pub auditor_ranges: usize,
    pub slice_bits: u8,
    pub window: u64,
    pub fold_cycle_batches: u64,
    /// Whether slices have caches to restart from, as only large ones do by default.
    pub has_caches: bool,
    /// The size from which auditors hold a slice as leaves, as they do only large ones by default.
    pub leaves_from_entries: u64,
    pub log_kept_entries: u64,
    pub archive_bytes: u64,
    pub cache_bytes: u64,
    pub max_unstored_bytes: u64,
    /// At the default, every batch here waits for the seal before it. At 2, nearly none does.
    pub backlog_rows: u32,
}

impl Shape {
    pub fn random(random: &mut SmallRng, seed: u64) -> Self {
        let theme = Theme::of(seed);
        let mut pick = |choices: &[u64]| *choices.choose(random).expect("there is a choice");
        let is_operated = theme == Theme::Runbook;
        let store = if pick(&[0, 1]) == 0 { StoreKind::Folder } else { StoreKind::Bucket };
        let has_absentees = store == StoreKind::Bucket && !is_operated && pick(&[0, 1]) == 1;
        Self {
            store,
            store_round_trip: Duration::from_millis(pick(match store {
                StoreKind::Folder => &[0, 4],
                StoreKind::Bucket => &[4, 4, 30, 100],
            })),
            has_absentees,
            lull: Duration::ZERO,
            tends_history: false,
            max_unstored_bytes: AMPLE_BYTES,
            is_operated,
            is_scripted: false,
            may_lose_most: theme == Theme::Disaster,
            is_spooled: is_operated && pick(&[0, 0, 1]) == 1,
            storm: Duration::from_secs(if is_operated || has_absentees { 16 } else { 8 }),
            ledgers: pick(&[3, 3, 5]) as usize,
            relays: pick(if is_operated { &[1, 2, 2] } else { &[0, 1, 2] }) as usize,
            provers: pick(&[1, 1, 2]) as usize,
            auditors: pick(&[2, 2, 3]) as usize,
            keepers: 0,
            changes_members: false,
            has_limits: false,
            has_workers: false,
            ledger_ranges: 1,
            prover_ranges: 1,
            auditor_ranges: 1,
            slice_bits: pick(&[0, 1, 2]) as u8,
            window: pick(&[2, 4, 10]),
            fold_cycle_batches: pick(&[2, 8, 600]),
            has_caches: !seed.is_multiple_of(3),
            leaves_from_entries: [0, 0, 0, 8, 1 << 20][seed as usize % 5],
            log_kept_entries: pick(&[0, 6, 1000]),
            archive_bytes: pick(&[
                if is_operated { AMPLE_BYTES } else { 10_000 },
                40_000,
                AMPLE_BYTES,
            ]),
            cache_bytes: pick(&[0, 4000, 1 << 20]),
            backlog_rows: match seed % 4 {
                3 => rootbook_ledger::Settings::default().backlog_rows,
                _ => 2,
            },
        }
    }

    pub fn in_mode(self, random: &mut SmallRng, mode: Mode) -> Self {
        let shape = if mode.ranges { self.split_by_range(random) } else { self };
        let shape = if mode.workers { shape.split_ledger(random) } else { shape };
        let shape = if mode.members { shape.with_changing_members() } else { shape };
        let shape =
            if mode.spans { Self { keepers: random.random_range(0..=3), ..shape } } else { shape };
        let shape = Self { has_limits: mode.limits, ..shape };
        if mode.history || mode.spans { shape.with_long_history(random) } else { shape }
    }

    /// The time when this share of the faults' time has passed.
    pub fn amid_faults(&self, share: f64) -> Duration {
        self.lull + (self.storm - self.lull).mul_f64(share)
    }

    /// The floor stays 100 batches behind the head.
    fn with_long_history(self, random: &mut SmallRng) -> Self {
        Self {
            tends_history: true,
            lull: Duration::from_secs(10),
            storm: Duration::from_secs(34),
            store_round_trip: self.store_round_trip.min(Duration::from_millis(30)),
            max_unstored_bytes: if random.random_bool(0.2) { 20_000 } else { AMPLE_BYTES },
            ..self
        }
    }

    /// A scenario names nodes, so their counts are fixed. The seed still draws most settings.
    pub fn scripted(self, adjust: fn(&mut Self)) -> Self {
        let mut shape = Self {
            is_scripted: true,
            is_operated: false,
            is_spooled: false,
            has_absentees: false,
            may_lose_most: true,
            storm: Duration::ZERO,
            ledgers: 3,
            relays: 1,
            provers: 1,
            auditors: 2,
            archive_bytes: AMPLE_BYTES,
            ..self
        };
        adjust(&mut shape);
        let ranges = shape.ledger_ranges.max(shape.prover_ranges).max(shape.auditor_ranges);
        shape.slice_bits = shape.slice_bits.max(ranges.next_power_of_two().ilog2() as u8);
        shape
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

    /// An operator may find the ledger unsplit, and split it.
    fn split_ledger(self, random: &mut SmallRng) -> Self {
        let ledger_ranges = random.random_range(if self.is_operated { 1 } else { 2 }..=3);
        Self { has_workers: true, ledger_ranges, slice_bits: self.slice_bits.max(2), ..self }
    }

    fn with_changing_members(self) -> Self {
        Self { changes_members: true, ledgers: 3, storm: Duration::from_secs(16), ..self }
    }

    /// Each node gets a host of its own name.
    pub fn plan(&self, secret: [u8; 32]) -> Plan {
        let mut hosts = Vec::new();
        for (kind, count, parts) in [
            ("ledger", self.ledgers, 1),
            ("relay", self.relays, 1),
            ("keeper", self.keepers, 1),
            ("prover", self.provers, 1),
            ("auditor", self.auditors, self.auditor_ranges),
        ] {
            for host in (1..=count).map(|number| format!("{kind}={kind}-{number}")) {
                let of_part =
                    |part| if parts > 1 { format!("{host}-part-{part}") } else { host.clone() };
                hosts.extend((1..=parts).map(of_part));
            }
        }
        for head in (1..=self.ledgers).filter(|_| self.ledger_ranges > 1) {
            let host = |worker| format!("worker=ledger-{head}-worker-{worker}");
            hosts.extend((1..=self.ledger_ranges).map(host));
        }
        Plan {
            ledger_ranges: self.ledger_ranges as u16,
            ledgers: self.ledgers as u16,
            provers: self.provers as u16,
            relays: self.relays as u16,
            keepers: self.keepers as u16,
            auditors: self.auditors as u16,
            prover_ranges: self.prover_ranges as u16,
            auditor_ranges: self.auditor_ranges as u16,
            base_port: Some(7000),
            hosts,
            places: StoreFlags {
                store: Some(store::URL.parse().expect("it is a URL")),
                anchor: None,
            },
            behind_proxy: true,
            max_rows: MAX_ROWS,
            slice_bits: self.slice_bits,
            secret: Some(rootbook_protocol::Secret(secret)),
            ..Plan::default()
        }
    }

    /// The `[settings]` of a node's `node.toml`.
    pub fn settings(&self, role: Role) -> Result<Value> {
        let (replica, feed) = (self.replica(), self.feed());
        Ok(match role {
            Role::Ledger | Role::Worker => Value::try_from(self.ledger())?,
            Role::Keeper => Value::try_from(rootbook_ledger::KeeperNodeSettings {
                memory_mib: 1024,
                keeper: self.ledger().keeper,
            })?,
            Role::Relay => Value::try_from(feed)?,
            Role::Prover => {
                let feed = feed.client;
                Value::try_from(rootbook_follower::prover::Settings {
                    replica,
                    feed,
                    ..Default::default()
                })?
            }
            _ => {
                let mut settings = rootbook_follower::auditor::Settings {
                    feed: feed.client,
                    leaves_from_entries: self.leaves_from_entries,
                    ..Default::default()
                };
                settings.replica.store.fold_cycle_batches = replica.store.fold_cycle_batches;
                settings.replica.store.cache_from_records = replica.store.cache_from_records;
                settings.replica.store.memory_mib = replica.store.memory_mib;
                settings.replica.scrub_records_per_s = replica.scrub_records_per_s;
                Value::try_from(settings)?
            }
        })
    }

    fn replica(&self) -> rootbook_replica::Settings {
        let mut settings = rootbook_replica::Settings::retaining(self.window as usize);
        settings.store.fold_cycle_batches = self.fold_cycle_batches;
        settings.store.bucket_capacity = 4;
        if self.has_caches {
            settings.store.cache_from_records = 0;
        } else {
            // As in a flood, a proof server then restarts from its own deltas.
            settings.store.cache_up_to_batch = 0;
        }
        // Or it would follow the real machine.
        settings.store.memory_mib = 1 << 20;
        settings.scrub_records_per_s = 40;
        settings
    }

    fn feed(&self) -> rootbook_feed::Settings {
        let mut settings = rootbook_feed::Settings::default();
        // Batches here are tiny, and should still be forwarded and replayed in parts.
        settings.client.check_bytes = 100;
        settings.archive.keep_bytes = self.archive_bytes;
        settings.archive.cache_bytes = self.cache_bytes;
        settings.archive.scrub_pause_ms = 3000;
        settings.client.request_ms = 2000;
        settings
    }

    fn ledger(&self) -> rootbook_ledger::Settings {
        let mut settings = rootbook_ledger::Settings {
            checkpoint_ms: 300,
            max_unstored_bytes: self.max_unstored_bytes,
            step_rows: 2,
            backlog_rows: self.backlog_rows,
            log_kept_entries: self.log_kept_entries,
            replica: self.replica(),
            feed: self.feed(),
            ..Default::default()
        };
        if self.tends_history {
            settings.keeper.scrub_pause_ms = 4000;
            settings.keeper.scrub_bytes_per_s = 32 << 20;
        }
        settings.consensus.backlog_entries = 8 + self.log_kept_entries;
        settings.consensus.file_bytes = 8192;
        settings.consensus.cache_bytes = self.cache_bytes;
        settings.consensus.message_bytes = 2000;
        settings.consensus.reserve_bytes = 2000;
        settings
    }
}

#[derive(clap::Args, Clone, Copy)]
pub struct Mode {
    /// Split the proof servers and auditors by key range
    #[arg(long)]
    pub ranges: bool,
    /// Split the ledger nodes over workers, from the start or by the operator
    #[arg(long)]
    pub workers: bool,
    /// Have the operator add and remove ledger nodes and relays, under every theme
    #[arg(long)]
    pub members: bool,
    /// Run for long enough that history is packed, pinned, mended and let go
    #[arg(long)]
    pub history: bool,
    /// The same with short spans and tiny parts, so that every size of block is made, and with up to three keepers
    #[arg(long)]
    pub spans: bool,
    /// Have the operator change the limits on batches, and the approver give and withdraw approvals
    #[arg(long)]
    pub limits: bool,
}

impl Mode {
    pub fn flags(self) -> impl Iterator<Item = String> {
        let flags = [
            ("--ranges", self.ranges),
            ("--workers", self.workers),
            ("--members", self.members),
            ("--history", self.history),
            ("--spans", self.spans),
            ("--limits", self.limits),
        ];
        flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag.to_owned())
    }
}
