//! The least time that each phase could take, from the best that the hardware did during the run.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::hint::black_box;
use std::time::{Duration, Instant};

use rootbook_hash::Lanes;
use rootbook_io::trace::{Meter, Micros, Stage};
use rootbook_rpc::{Role, Route, Transport};

use super::markdown::{heading, ms, row};
use super::sample::{GROUPS, Group, Point, Sample, reached_by};
use crate::run::Load;

/// About what a row with a numeric account takes on the wire.
const ROW_BYTES: u64 = 24;
const TIMEOUT: Duration = Duration::from_secs(2);
const MOST_METRICS_BYTES: usize = 16 << 20;
const PEER_TRIPS: &str = "rootbook_peer_round_trip_seconds{";
const HASHED_AT_ONCE: usize = 1024;
const HASHING_TRIES: usize = 200;

#[derive(Default)]
pub(super) struct Floors {
    /// The last one.
    leader: Option<String>,
    sync: Option<Micros>,
    anchor_write: Option<Micros>,
    /// From each machine to its source, and its deltas' total bytes and count.
    followers: BTreeMap<Group, BTreeMap<String, Follower>>,
    cores: BTreeMap<Group, usize>,
    bytes_a_micro: f64,

    exchange_trip: Option<Micros>,
    majority_trip: Option<Micros>,
    prover_trip: Option<Micros>,
    hash_ns: f64,
    hashes: f64,
    /// Of the rows that are still to be sent at the close.
    late_bytes: u64,
}

#[derive(Default)]
struct Follower {
    trip: Option<Micros>,
    bytes: u64,
    deltas: u64,
}

fn lower(least: &mut Option<Micros>, seen: Option<Micros>) {
    *least = least.iter().copied().chain(seen).min();
}

impl Floors {
    pub fn add(&mut self, sample: &Sample) {
        if let Some((name, _)) = sample.leader {
            self.leader = Some(name.into());
        }
        for group in GROUPS {
            for (&name, note) in &sample.machines[&group] {
                lower(&mut self.sync, note.shortest_us.get(&Meter::Sync).copied());
                lower(&mut self.anchor_write, note.shortest_us.get(&Meter::AnchorWrite).copied());
                let cores = self.cores.entry(group).or_default();
                *cores = note.cores.max(*cores);
                let Some(delivered) = note.at(Stage::Delivered) else { continue };
                let follower =
                    self.followers.entry(group).or_default().entry(name.into()).or_default();
                lower(&mut follower.trip, note.round_trip_us);
                follower.bytes += note.bytes;
                follower.deltas += 1;
                let source =
                    note.source.as_deref().and_then(|it| sample.machines[&Group::Ledger].get(it));
                if let Some(sent) = source.and_then(|source| source.at(Stage::Published)) {
                    // The header may be read late, but not before it was sent.
                    let began =
                        note.at(Stage::Announced).map_or(sent, |announced| announced.min(sent));
                    let speed = note.bytes as f64 / (delivered - began).max(1) as f64;
                    self.bytes_a_micro = self.bytes_a_micro.max(speed);
                }
            }
        }
    }

    /// Adds what the notes lack, once the load has stopped.
    pub async fn finish(&mut self, transport: &Transport, load: &Load, entries: u64) {
        let trip_to = |name: &str| Some(transport.tracer().clock_of(name)?.round_trip);
        let roster = transport.roster();
        self.prover_trip = roster.with_role(Role::Prover).filter_map(|it| trip_to(&it.name)).min();
        if let Some(leader) = &self.leader {
            self.exchange_trip = trip_to(leader);
            self.majority_trip = majority_trip(transport, leader).await;
        }
        let changes = f64::from(load.traffic.changes);
        self.hashes = changes * ((entries as f64 / changes.max(1.0)).log2().max(0.0) + 2.0);
        self.hash_ns = time_a_hash();
        self.late_bytes =
            if load.streamed { 0 } else { u64::from(load.traffic.changes) * ROW_BYTES };
    }

    pub fn least(&self, point: Point) -> Option<Micros> {
        let to_ledger = self.exchange_trip? / 2 + self.sending(self.late_bytes);
        let majority_trip = self.majority_trip?;
        let hashing = if self.late_bytes == 0 { 0 } else { self.hashing(Group::Ledger) };
        let computed = to_ledger.max(self.exchange_trip? / 2 + hashing);
        let sealed = (to_ledger + self.sync?).max(computed) + majority_trip;
        let anchored = computed + self.anchor_write?;
        let published = sealed.max(anchored);
        let one_way = |group| self.typical(group, |it| it.trip).map(|trip| trip / 2);
        let announced = |group| {
            let relayed = if group == Group::Relay { None } else { one_way(Group::Relay) };
            Some(published + relayed.unwrap_or(0) + one_way(group)?)
        };
        let sending = |group| self.typical(group, |it| Some(self.sending(it.bytes / it.deltas)));
        let replayed = |group| Some(announced(group)? + sending(group)?.max(self.hashing(group)));
        let returned = || Some(replayed(Group::Auditor)? + self.sync? + one_way(Group::Auditor)?);
        Some(match point {
            Point::Machines(Group::Ledger, Stage::Logged) => to_ledger + majority_trip / 2,
            Point::Machines(Group::Ledger, Stage::Computed) => computed + majority_trip / 2,
            Point::Machines(Group::Ledger, Stage::Sealed) => sealed,
            Point::Machines(Group::Ledger, Stage::Anchored) => anchored,
            Point::Machines(Group::Ledger, Stage::Published) => published,
            Point::Machines(Group::Ledger, _) => return None,
            Point::Machines(group, Stage::Delivered) => announced(group)? + sending(group)?,
            Point::Machines(group, Stage::Replayed) => replayed(group)?,
            Point::Machines(group, _) => replayed(group)? + self.sync?,
            Point::Saved => published + self.exchange_trip? / 2,
            Point::Returned => returned()?,
            // The cosignatures go on to a proof server and to the user, who then asks for a proof.
            Point::Proved => returned()? + one_way(Group::Prover)? + self.prover_trip? * 3 / 2,
        })
    }

    /// A trip to the proof server, and one from there to a majority of ledger nodes.
    pub fn least_proof(&self) -> Option<Micros> {
        Some(self.prover_trip? + self.majority_trip?)
    }

    fn sending(&self, bytes: u64) -> Micros {
        if self.bytes_a_micro > 0.0 { (bytes as f64 / self.bytes_a_micro) as Micros } else { 0 }
    }

    fn hashing(&self, group: Group) -> Micros {
        let cores = self.cores.get(&group).map_or(1, |&cores| cores.max(1));
        (self.hashes * self.hash_ns / 1e3 / cores as f64) as Micros
    }

    /// The median over a group's machines.
    fn typical(&self, group: Group, of: impl Fn(&Follower) -> Option<Micros>) -> Option<Micros> {
        let mut values = Vec::from_iter(self.followers.get(&group)?.values().filter_map(of));
        values.sort_unstable();
        reached_by(&values, 50)
    }

    pub fn write(&self, out: &mut String) -> fmt::Result {
        let about = "Each figure is the best that was seen in this run, so the least is a bound and not a forecast.";
        heading(out, "How the least is counted", about, &["What", "Measured"])?;
        let time =
            |micros: Option<Micros>| micros.map_or("not seen".into(), |it| ms(it as f64) + " ms");
        let mut rows = vec![
            ("Round trip from the exchange to the leader".to_owned(), time(self.exchange_trip)),
            ("Round trip from the leader to a majority".into(), time(self.majority_trip)),
            ("Round trip from the users to a proof server".into(), time(self.prover_trip)),
            ("A sync of a ledger node's log".into(), time(self.sync)),
            ("A write to the anchor".into(), time(self.anchor_write)),
            ("A link from a ledger node".into(), format!("{:.0} MB/s", self.bytes_a_micro)),
            (
                "Hashing a tree's node, on one core of the exchange's machine".into(),
                format!("{:.1} ns", self.hash_ns),
            ),
        ];
        for group in self.followers.keys().copied() {
            let trip = time(self.typical(group, |it| it.trip));
            let bytes =
                self.typical(group, |it| Some((it.bytes / it.deltas) as Micros)).unwrap_or(0);
            let what = format!("{}: round trip to the source; a delta", group.title());
            rows.push((what, format!("{trip}; {:.2} MB", bytes as f64 / 1e6)));
        }
        rows.into_iter().try_for_each(|(what, measured)| row(out, &[what, measured]))?;
        writeln!(
            out,
            "\nA root needs the trip from the exchange and back. Between those come the longer of a sync with a \
             trip to a majority, and a write to the anchor. Rows that are not streamed must first be sent, at \
             {ROW_BYTES} bytes each, and hashed. A batch needs about {:.0} hashes, which is its changes times \
             (log2(entries / changes) + 2), spread over all of a machine's cores. A follower hashes while it \
             receives, and then syncs once.",
            self.hashes
        )
    }
}

/// From the leader's own pings.
async fn majority_trip(transport: &Transport, leader: &str) -> Option<Micros> {
    let peers_needed = transport.roster().with_role(Role::Ledger).count() / 2;
    if peers_needed == 0 {
        return Some(0);
    }
    let call = transport.peer(leader).get(Route::Metrics.path()).timeout(TIMEOUT);
    let text = String::from_utf8(call.bytes(MOST_METRICS_BYTES).await.ok()?.into()).ok()?;
    let seconds =
        |line: &str| line.strip_prefix(PEER_TRIPS)?.rsplit_once(' ')?.1.parse::<f64>().ok();
    let trips = text.lines().filter_map(seconds).map(|seconds| (seconds * 1e6) as Micros);
    // A peer that has never answered has 0.
    let mut trips = Vec::from_iter(trips.filter(|&trip| trip > 0));
    trips.sort_unstable();
    trips.get(peers_needed - 1).copied()
}

/// In nanoseconds. The best of many short tries, since a shared machine only ever adds time.
fn time_a_hash() -> f64 {
    let lanes = Lanes::fastest();
    let pairs = vec![[[7; 32]; 2]; HASHED_AT_ONCE];
    let mut digests = vec![[0; 32]; HASHED_AT_ONCE];
    let tries = (0..HASHING_TRIES).map(|_| {
        let began = Instant::now();
        lanes.nodes(1, black_box(&pairs), black_box(&mut digests));
        began.elapsed()
    });
    tries.min().unwrap_or_default().as_nanos() as f64 / HASHED_AT_ONCE as f64
}
