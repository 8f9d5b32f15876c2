//! Which nodes a new cluster has, and where each of them runs.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use rootbook_admin::addresses::{LOOPBACK, check_host};
use rootbook_admin::sites::file::Sites;
use rootbook_admin::store::StoreFlags;
use rootbook_admin::summary::Summary;
use rootbook_client::submit::MAX_ROWS;
use rootbook_io::{Entropy, SystemEntropy};
use rootbook_protocol::{BatchId, Secret, SliceRange, Slicing};
use rootbook_rpc::{Part, Role};

use crate::KeyPlace;
use crate::founding::placement::Placement;

/// Below the ports that any common system hands to outgoing connections.
const DEFAULT_PORTS: std::ops::Range<u16> = 10_000..20_000;
const OPEN_AUDITOR_EVERY: u16 = 5;
pub(crate) const MOST_PROVERS: u16 = 200;
/// A job has no more shares.
pub(crate) const MOST_KEEPERS: u16 = 64;
const KINDS: [&str; 6] = ["ledger", "worker", "prover", "relay", "keeper", "auditor"];

/// The shape of a new cluster. Its fields are the flags of `rootbook init`.
#[derive(Args, Clone)]
pub struct Plan {
    /// Ledger nodes: 3 or 5, or 1 for a trial
    #[arg(long, value_name = "N", default_value_t = Self::default().ledgers)]
    pub ledgers: u16,
    /// Proof servers
    #[arg(long, value_name = "N", default_value_t = Self::default().provers)]
    pub provers: u16,
    /// Relays, which carry deltas to auditors and proof servers
    #[arg(long, value_name = "N", default_value_t = Self::default().relays)]
    pub relays: u16,
    // They take packing off the ledger nodes' cores and links. There are none by default, since each is
    // one more machine. Add them once packing falls behind. See `journal/packing-a-million.md`.
    /// Nodes that pack, snapshot and scrub the store. With none, ledger nodes do it
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub keepers: u16,
    /// Auditors with trial keys. Every fifth, from auditor-1, is open
    #[arg(long, value_name = "N", default_value_t = Self::default().auditors)]
    pub auditors: u16,
    // The three splits let a tree outgrow one machine. They are off by default, since each takes more
    // machines and adds a hop or a part to wait for. Turn one on when that role's tree no longer fits
    // its memory. See `journal/split-ledger.md` and `journal/key-ranges.md`.
    /// Split each ledger node's tree over this many workers. With 1, the node holds it itself
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub ledger_ranges: u16,
    /// Deal the proof servers in turn to this many key ranges. Each holds only its own
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub prover_ranges: u16,
    /// Split each auditor into this many nodes, one for each key range
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub auditor_ranges: u16,
    /// The first of the consecutive ports that nodes listen on [default: a free range]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Give each node in turn a port on loopback from this one on, for metrics and health checks
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    pub monitor_port: Option<u16>,
    /// Machines that nodes are dealt to in turn, each as HOST or, for one role only, as ROLE=HOST.
    /// HOST@SITE also says which site it is in
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    pub hosts: Vec<String>,
    #[command(flatten)]
    pub places: StoreFlags,
    /// Serve users plain HTTP on every host, because a proxy in front ends TLS
    #[arg(long)]
    pub behind_proxy: bool,
    /// The most rows in one batch. `rootbook max-rows` can raise it later
    #[arg(long, value_name = "N", default_value_t = Self::default().max_rows)]
    pub max_rows: u32,
    /// The exchange's id for the last batch that genesis includes
    #[arg(long, value_name = "N", default_value_t = BatchId(0))]
    pub genesis_id: BatchId,
    /// Cut the tree into 2^N slices
    #[arg(long, value_name = "N", default_value_t = Self::default().slice_bits)]
    pub slice_bits: u8,
    /// Hashing threads on each node [default: by its share of its machine]
    #[arg(long, value_name = "N")]
    pub compute_threads: Option<usize>,
    /// Write no data/ folders. `rootbook genesis` then makes each on its own machine
    #[arg(long)]
    pub no_data: bool,
    #[command(flatten)]
    pub key_place: KeyPlace,
    /// A new one is made if there is none.
    #[arg(skip)]
    pub secret: Option<Secret>,
    /// When the exchange dumped the books, in milliseconds since 1970. By default, now.
    #[arg(skip)]
    pub genesis_time_ms: Option<u64>,
    /// Of the books, if it is known already. With `no_data` they are then not read.
    #[arg(skip)]
    pub summary: Option<Summary>,
}

/// `[ROLE=]HOST[@SITE]`.
struct HostEntry<'a> {
    kind: Option<&'a str>,
    host: &'a str,
    /// `HOST@SITE`, if it names a site.
    with_site: Option<&'a str>,
}

impl<'a> HostEntry<'a> {
    fn split(entry: &'a str) -> Self {
        let (kind, rest) =
            entry.split_once('=').map_or((None, entry), |(kind, rest)| (Some(kind), rest));
        match rest.split_once('@') {
            Some((host, _)) => Self { kind, host, with_site: Some(rest) },
            None => Self { kind, host: rest, with_site: None },
        }
    }
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            ledgers: 3,
            provers: 2,
            relays: 4,
            keepers: 0,
            auditors: 30,
            ledger_ranges: 1,
            prover_ranges: 1,
            auditor_ranges: 1,
            base_port: None,
            monitor_port: None,
            hosts: Vec::new(),
            places: StoreFlags::default(),
            behind_proxy: false,
            max_rows: 100_000,
            genesis_id: BatchId(0),
            slice_bits: 6,
            compute_threads: None,
            no_data: false,
            key_place: KeyPlace::default(),
            secret: None,
            genesis_time_ms: None,
            summary: None,
        }
    }
}

/// Leaves the secret out.
impl std::fmt::Debug for Plan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { ledgers, provers, relays, auditors, .. } = self;
        let workers = match self.ledger_ranges {
            1 => String::new(),
            count => format!(" of {count} workers"),
        };
        write!(
            formatter,
            "{ledgers} ledgers{workers}, {provers} provers, {relays} relays, {auditors} auditors"
        )
    }
}

impl Plan {
    pub(crate) fn placements(&self) -> Result<Vec<Placement>> {
        self.check()?;
        let mut shared_hosts = self.hosts_for(None).into_iter().cycle();
        let mut placements = Vec::new();
        let split = if self.ledger_ranges > 1 { self.ledgers } else { 0 };
        let counts = [self.ledgers, split, self.provers, self.relays, self.keepers, self.auditors];
        let ledger_ranges = self.ranges(self.ledger_ranges, "--ledger-ranges")?;
        let prover_ranges = self.ranges(self.prover_ranges, "--prover-ranges")?;
        let auditor_ranges = self.ranges(self.auditor_ranges, "--auditor-ranges")?;
        let mut ports = self.first_port()?..=u16::MAX;
        for (kind, count) in KINDS.into_iter().zip(counts) {
            let mut own_hosts = self.hosts_for(Some(kind)).into_iter().cycle();
            for index in 0..count {
                let role = match kind {
                    "ledger" => Role::Ledger,
                    "worker" => Role::Worker,
                    "prover" => Role::Prover,
                    "relay" => Role::Relay,
                    "keeper" => Role::Keeper,
                    _ if index % OPEN_AUDITOR_EVERY == 0 => Role::OpenAuditor,
                    _ => Role::BlindAuditor,
                };
                let ranges = match role {
                    Role::Worker => &ledger_ranges,
                    Role::Prover => &prover_ranges[usize::from(index) % prover_ranges.len()..][..1],
                    _ if role.is_auditor() => &auditor_ranges,
                    _ => &[None][..],
                };
                let (whole, piece) =
                    if kind == "worker" { ("ledger", kind) } else { (kind, "part") };
                let name = format!("{whole}-{}", index + 1);
                for (number, range) in (1..).zip(ranges) {
                    let host = own_hosts.next().or_else(|| shared_hosts.next());
                    let Some(host) = host.or(self.hosts.is_empty().then_some(LOOPBACK)) else {
                        bail!("--hosts names no machine for the {kind} nodes");
                    };
                    let mut port_if = |wanted: bool| if wanted { ports.next() } else { None };
                    let of = (ranges.len() > 1).then(|| name.clone());
                    placements.push(Placement {
                        name: of
                            .as_ref()
                            .map_or(name.clone(), |of| format!("{of}-{piece}-{number}")),
                        role,
                        host: host.to_owned(),
                        port: port_if(!role.is_auditor()),
                        public_port: port_if(role == Role::Prover),
                        behind_proxy: self.behind_proxy,
                        part: range.map(|slices| Part { slices, of }),
                        share: 1.0,
                        memory_share: 1.0,
                    });
                }
            }
        }
        for index in 0..placements.len() {
            let share = |weight: fn(&Self, Role) -> f64| {
                let neighbours =
                    placements.iter().filter(|placement| placement.host == placements[index].host);
                let total: f64 = neighbours.map(|placement| weight(self, placement.role)).sum();
                (weight(self, placements[index].role) / total * 1e4).round().max(1.0) / 1e4
            };
            (placements[index].share, placements[index].memory_share) =
                (share(Self::core_weight), share(Self::memory_weight));
        }
        if let Some(first) = self.monitor_port {
            let end = u16::try_from(usize::from(first) + placements.len());
            let wanted = first..end.context("--monitor-port leaves no room for every node")?;
            let mut taken = placements
                .iter()
                .flat_map(|placement| [placement.port, placement.public_port])
                .flatten();
            if let Some(port) = taken.find(|port| wanted.contains(port)) {
                bail!("--monitor-port: port {port} is a node's own already");
            }
        }
        Ok(placements)
    }

    /// `None` stands for every slice.
    fn ranges(&self, count: u16, flag: &str) -> Result<Vec<Option<SliceRange>>> {
        let slicing = Slicing::new(self.slice_bits)?;
        let ranges = slicing.ranges(count.into());
        let ranges = ranges.with_context(|| {
            format!("{flag} must be 1 to {}, the number of slices", slicing.count())
        })?;
        Ok(ranges.into_iter().map(|range| (count > 1).then_some(range)).collect())
    }

    fn check(&self) -> Result<()> {
        ensure!(
            matches!(self.ledgers, 1 | 3 | 5 | 7),
            "--ledgers must be 1, 3, 5 or 7: an even number survives no more failures than one fewer"
        );
        ensure!(self.provers <= MOST_PROVERS, "--provers must be at most {MOST_PROVERS}");
        ensure!(self.relays <= 64, "--relays must be at most 64");
        ensure!(self.keepers <= MOST_KEEPERS, "--keepers must be at most {MOST_KEEPERS}");
        ensure!(self.auditors <= 500, "--auditors must be at most 500");
        ensure!((1..=MAX_ROWS).contains(&self.max_rows), "--max-rows must be 1 to {MAX_ROWS}");
        let highest_id = rootbook_ledger::highest_id_after(BatchId(0));
        ensure!(
            self.genesis_id <= highest_id,
            "--genesis-id must be at most {highest_id}, to leave room for later ids"
        );
        ensure!(
            self.prover_ranges <= self.provers.max(1),
            "--prover-ranges must be at most --provers, or some range would have no proof server"
        );
        ensure!(
            u32::from(self.auditors) * u32::from(self.auditor_ranges) <= 2000,
            "--auditors times --auditor-ranges must be at most 2000"
        );
        ensure!(self.slice_bits <= 8, "--slice-bits must be 0 to 8");
        for HostEntry { kind, host, .. } in self.host_entries() {
            let kind = kind.unwrap_or(KINDS[0]);
            ensure!(KINDS.contains(&kind), "--hosts: {kind:?} is not one of {}", KINDS.join(", "));
            check_host(host).context("--hosts")?;
        }
        self.sites().map(drop)
    }

    pub(crate) fn sites(&self) -> Result<Sites> {
        Sites::parse(self.host_entries().filter_map(|entry| entry.with_site)).context("--hosts")
    }

    fn host_entries(&self) -> impl Iterator<Item = HostEntry<'_>> {
        self.hosts.iter().map(|entry| HostEntry::split(entry))
    }

    fn hosts_for(&self, kind: Option<&str>) -> Vec<&str> {
        self.host_entries().filter(|entry| entry.kind == kind).map(|entry| entry.host).collect()
    }

    fn first_port(&self) -> Result<u16> {
        let workers = if self.ledger_ranges > 1 { self.ledgers * self.ledger_ranges } else { 0 };
        let count = self.ledgers + workers + self.relays + self.keepers + 2 * self.provers;
        if let Some(first) = self.base_port {
            ensure!(
                first.checked_add(count - 1).is_some(),
                "--base-port leaves no room for {count} ports"
            );
            return Ok(first);
        }
        // At random, because another cluster's folder may exist whose nodes are not running now.
        let choices = DEFAULT_PORTS.len() as u64 - u64::from(count);
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        (0..100)
            .map(|_| DEFAULT_PORTS.start + (SystemEntropy.next_u64() % choices) as u16)
            .find(|&first| (first..first + count).all(is_free))
            .context("found no free range of ports; give --base-port")
    }

    /// Every batch waits for the ledger nodes and users wait for proof servers, so they get the most.
    fn core_weight(&self, role: Role) -> f64 {
        match role {
            Role::Ledger if self.ledger_ranges > 1 => 4.0,
            Role::Ledger | Role::Worker => 8.0 / f64::from(self.ledger_ranges),
            Role::Prover | Role::Keeper => 4.0,
            _ => 1.0,
        }
    }

    /// Auditors hold the whole tree too, but not 100 versions of it. Relays and heads hold none.
    fn memory_weight(&self, role: Role) -> f64 {
        match role {
            Role::Ledger if self.ledger_ranges > 1 => 1.0,
            Role::Ledger | Role::Worker => 8.0 / f64::from(self.ledger_ranges),
            Role::Prover => 8.0,
            Role::Keeper | Role::Relay => 1.0,
            _ => 4.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placements(hosts: &str) -> Result<Vec<Placement>> {
        let hosts = hosts.split_terminator(',').map(String::from).collect();
        Plan { auditors: 6, relays: 1, base_port: Some(7000), hosts, ..Plan::default() }
            .placements()
    }

    #[test]
    fn every_fifth_auditor_is_open_and_one_machine_is_shared_out() {
        let placements = placements("").unwrap();
        let open = placements.iter().filter(|placement| placement.role == Role::OpenAuditor);
        assert_eq!(
            open.map(|placement| &placement.name).collect::<Vec<_>>(),
            ["auditor-1", "auditor-6"]
        );
        let ports = placements
            .iter()
            .flat_map(|placement| [placement.port, placement.public_port])
            .flatten();
        assert!(ports.eq(7000..7008));
        assert!(
            (placements.iter().map(|placement| placement.share).sum::<f64>() - 1.0).abs() < 0.01
        );
    }

    #[test]
    fn a_role_with_hosts_of_its_own_keeps_to_them() {
        let placements = placements("ledger=a,ledger=b,ledger=c,x,y").unwrap();
        let hosts: String = placements.iter().map(|placement| placement.host.as_str()).collect();
        assert_eq!(hosts, "abcxyxyxyxyx");
        assert_eq!(placements[0].share, 1.0);
    }

    #[test]
    fn ranges_are_dealt_to_proof_servers_and_split_each_auditor() {
        let plan = Plan {
            provers: 4,
            prover_ranges: 3,
            auditors: 1,
            auditor_ranges: 2,
            ..Plan::default()
        };
        let describe =
            |placement: Placement| Some(format!("{} {}", placement.name, placement.part?.slices));
        let parts: Vec<_> = plan.placements().unwrap().into_iter().filter_map(describe).collect();
        assert_eq!(
            parts.join(", "),
            "prover-1 0-20, prover-2 21-41, prover-3 42-63, prover-4 0-20, \
             auditor-1-part-1 0-31, auditor-1-part-2 32-63"
        );
        for (prover_ranges, auditor_ranges) in [(0, 1), (5, 1), (1, 0), (1, 65)] {
            assert!(Plan { prover_ranges, auditor_ranges, ..plan.clone() }.placements().is_err());
        }
    }

    #[test]
    fn each_ledger_node_gets_workers_on_the_hosts_that_are_named_for_them() {
        let hosts = "worker=a,worker=b,worker=c,worker=d,x".split(',').map(String::from).collect();
        let plan = Plan { ledger_ranges: 2, hosts, ..Plan::default() };
        let describe = |placement: Placement| {
            let Part { slices, of } = placement.part?;
            Some(format!("{} {slices} of {} on {}", placement.name, of?, placement.host))
        };
        let workers: Vec<_> = plan.placements().unwrap().into_iter().filter_map(describe).collect();
        assert_eq!(workers.len(), 6);
        assert_eq!(workers[0], "ledger-1-worker-1 0-31 of ledger-1 on a");
        assert_eq!(workers[3], "ledger-2-worker-2 32-63 of ledger-2 on d");
        for ledger_ranges in [0, 65, u16::MAX] {
            assert!(Plan { ledger_ranges, ..plan.clone() }.placements().is_err());
        }
    }

    #[test]
    fn unusable_hosts_are_refused() {
        for hosts in ["ledger=a", "judge=a", "a:7000", "a,,b", "a@", "@x", "a@X", "a@x,relay=a@y"] {
            assert!(placements(hosts).is_err(), "{hosts}");
        }
    }
}
