//! Chooses faults, applies them, and undoes them.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rootbook_host::{Aftermath, DiskFault, DiskImage, MemoryDisk};
use rootbook_wire::{Role, State};
use turmoil::Sim;

use crate::cluster::{CLIENTS, Cluster, Node};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    CleanStop,
    PowerCut,
    /// The power fails at one of the next few disk calls, which may be a part of recovery.
    PowerCutMidWrite,
    PowerCutEverywhere,
    Wipe,
    RollBack,
    FlipBit,
    DiskError,
    FullDisk,
    Slow,
    ClockJump,
    /// Packets are lost both ways, for good.
    Partition,
    OneWayPartition,
    /// Packets arrive, but only afterwards.
    Delay,
}

use Fault::*;

const FAULTS: [Fault; 15] = [
    Kill,
    CleanStop,
    PowerCut,
    PowerCutMidWrite,
    PowerCutEverywhere,
    Wipe,
    RollBack,
    FlipBit,
    DiskError,
    FullDisk,
    Slow,
    ClockJump,
    Partition,
    OneWayPartition,
    Delay,
];

type Action<'a> = Box<dyn FnOnce(&mut Sim<'_>) + 'a>;

pub struct Faults<'a> {
    cluster: &'a Cluster,
    random: SmallRng,
    /// Each run has only some kinds, so that rare pairs meet often in some run.
    kinds: Vec<Fault>,
    mean_gap_ms: u64,
    next_at: Duration,
    /// By when they are due, then by when they were planned.
    planned: BTreeMap<(Duration, u64), Action<'a>>,
    actions: u64,
    backups: BTreeMap<&'a str, DiskImage>,
    /// Ledger nodes that may have forgotten a promise, and from when they may be found to have
    /// made up for it. The design holds while these are a minority.
    forgetful: BTreeMap<&'a str, Duration>,
    pub count: u64,
}

impl<'a> Faults<'a> {
    pub fn new(cluster: &'a Cluster, mut random: SmallRng) -> Self {
        let kind_count = random.random_range(1..=FAULTS.len());
        Self {
            cluster,
            kinds: FAULTS.choose_multiple(&mut random, kind_count).copied().collect(),
            mean_gap_ms: [150, 400, 1000][random.random_range(0..3)],
            next_at: Duration::from_millis(random.random_range(0..1500)),
            random,
            planned: BTreeMap::new(),
            actions: 0,
            backups: BTreeMap::new(),
            forgetful: BTreeMap::new(),
            count: 0,
        }
    }

    /// Does what is due. Once `may_start` is false, it only finishes what it began.
    pub fn step(&mut self, sim: &mut Sim<'_>, may_start: bool) {
        let now = sim.elapsed();
        let ended = std::mem::take(&mut self.cluster.record.lock().ended);
        for index in ended {
            let until = now + self.some_time(300);
            self.take_down(&self.cluster.nodes[index], (now, until), MemoryDisk::kill);
        }
        while let Some(due) = self.planned.first_entry().filter(|first| first.key().0 <= now) {
            due.remove()(sim);
        }
        if may_start && now >= self.next_at {
            self.next_at = now + self.some_time(2 * self.mean_gap_ms);
            self.start(sim);
        }
    }

    fn some_time(&mut self, most_ms: u64) -> Duration {
        Duration::from_millis(self.random.random_range(1..=most_ms))
    }

    fn plan(&mut self, at: Duration, action: impl FnOnce(&mut Sim<'_>) + 'a) {
        self.actions += 1;
        self.planned.insert((at, self.actions), Box::new(action));
    }

    /// The leader a third of the time, any ledger node another third, and otherwise any node.
    fn victim(&mut self) -> &'a Node {
        let leader = self.cluster.record.lock().leader.clone();
        let way = self.random.random_range(0..3);
        let fits = |node: &&Node| match (way, &leader) {
            (0, Some(leader)) => node.name == *leader,
            (0 | 1, _) => node.role == Role::Ledger,
            _ => true,
        };
        let fitting: Vec<_> = self.cluster.nodes.iter().filter(fits).collect();
        fitting.choose(&mut self.random).expect("there is a ledger node")
    }

    /// Counts `node` as forgetful until it is ready after `until`, if that leaves a minority.
    fn may_forget(&mut self, node: &'a Node, until: Duration) -> bool {
        if node.role != Role::Ledger {
            return true;
        }
        let states = &self.cluster.record.lock().states;
        let has_recovered =
            |name: &str, since| matches!(states.get(name), Some(&(State::Ready, at)) if at > since);
        self.forgetful.retain(|name, since| !has_recovered(name, *since));
        let others = self.forgetful.keys().filter(|name| **name != node.name).count();
        let is_minority = others < self.cluster.shape.ledgers / 2;
        if is_minority {
            let since = self.forgetful.entry(&node.name).or_default();
            *since = until.max(*since);
        }
        is_minority
    }

    /// Stops a node at `at`, with `change` done to its disk, and starts it again at `until`.
    fn take_down(
        &mut self,
        node: &'a Node,
        (at, until): (Duration, Duration),
        change: impl FnOnce(&MemoryDisk) -> MemoryDisk + 'a,
    ) {
        self.plan(at, move |sim| {
            node.machine.swap_disk(change);
            sim.crash(&*node.name);
        });
        self.plan(until, move |sim| {
            if !sim.is_host_running(&*node.name) {
                sim.bounce(&*node.name);
            }
        });
    }

    fn start(&mut self, sim: &mut Sim<'_>) {
        let fault = *self.kinds.choose(&mut self.random).expect("there is a kind");
        let (node, now, seed) = (self.victim(), sim.elapsed(), self.random.random::<u64>());
        let longest_ms = [30, 700, 3000][self.random.random_range(0..3)];
        let until = now + self.some_time(longest_ms);
        let (machine, disk) = (&node.machine, node.machine.disk.lock().clone());
        // Damage can lie unseen for the rest of the run, so its node never counts as recovered.
        let is_allowed = match fault {
            Wipe | RollBack => self.may_forget(node, until),
            FlipBit | DiskError => self.may_forget(node, Duration::MAX),
            _ => true,
        };
        if !is_allowed {
            return;
        }
        self.count += 1;
        tracing::warn!("{now:?} FAULT {fault:?} on {} until {until:?}", node.name);
        match fault {
            Kill => self.take_down(node, (now, until), MemoryDisk::kill),
            CleanStop => node.stop.lock().cancel(),
            PowerCut => self.take_down(node, (now, until), move |disk| disk.power_cut(seed)),
            PowerCutMidWrite => {
                let is_at_start = self.random.random_bool(0.5);
                if is_at_start {
                    machine.swap_disk(|disk| disk.power_cut(!seed));
                    sim.bounce(&*node.name);
                }
                disk.fail_after(self.random.random_range(0..20), DiskFault::PowerOff);
                let wait = self.some_time(400);
                self.take_down(node, (now + wait, until + wait), move |disk| disk.power_cut(seed));
            }
            PowerCutEverywhere => {
                for (node, seed) in self.cluster.nodes.iter().zip(seed / 2..) {
                    let until = now + self.some_time(longest_ms);
                    self.take_down(node, (now, until), move |disk| disk.power_cut(seed));
                }
            }
            Wipe => self.take_down(node, (now, until), |disk| disk.restore(DiskImage::default())),
            RollBack => {
                let image = self.backups.get(&*node.name).unwrap_or(&node.first_disk).clone();
                if self.random.random_bool(0.7) {
                    self.backups.insert(&node.name, disk.image());
                }
                self.take_down(node, (now, until), |disk| disk.restore(image));
            }
            FlipBit => {
                if let Some((path, size)) = disk.files().choose(&mut self.random) {
                    let bit = seed % (8 * size).max(1);
                    tracing::warn!("bit {bit} of {path}, which has {size} bytes");
                    disk.flip_bit(path, bit);
                }
                if self.random.random_bool(0.5) {
                    self.take_down(node, (now, until), MemoryDisk::kill);
                }
            }
            DiskError => {
                let kinds = [ErrorKind::Other, ErrorKind::StorageFull, ErrorKind::Interrupted];
                let aftermaths = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short];
                let error =
                    DiskFault::Error(kinds[seed as usize % 3], aftermaths[seed as usize / 3 % 3]);
                disk.fail_after(self.random.random_range(0..20), error);
            }
            FullDisk => {
                disk.set_capacity(Some(disk.used_bytes() + seed % 4000));
                self.plan(until, move |_| disk.set_capacity(None));
            }
            Slow => {
                let usual = 2;
                machine.slowness_ms.store(20 + seed % 300, Relaxed);
                self.plan(until, move |_| machine.slowness_ms.store(usual, Relaxed));
            }
            ClockJump => {
                machine.clock_error_ms.store(self.random.random_range(-9..9) * 3_600_000, Relaxed)
            }
            Partition | OneWayPartition | Delay => self.cut_links(sim, fault, node, until),
        }
    }

    /// Cuts `node` and up to one other off from all the rest, or from some.
    fn cut_links(&mut self, sim: &mut Sim<'_>, fault: Fault, node: &'a Node, until: Duration) {
        let companion = if self.random.random_bool(0.4) { self.victim() } else { node };
        let side = [&*node.name, &*companion.name];
        let (share, is_outbound) =
            ([0.5, 1.0][self.random.random_range(0..2)], self.random.random_bool(0.5));
        let everyone = self.cluster.nodes.iter().map(|node| &*node.name).chain([CLIENTS]);
        let others: Vec<_> = everyone
            .filter(|name| !side.contains(name) && self.random.random_bool(share))
            .collect();
        for (inside, outside) in
            side.into_iter().flat_map(|name| others.iter().map(move |&other| (name, other)))
        {
            match (fault, is_outbound) {
                (Delay, _) => sim.hold(inside, outside),
                (Partition, _) => sim.partition(inside, outside),
                (_, true) => sim.partition_oneway(inside, outside),
                (_, false) => sim.partition_oneway(outside, inside),
            }
            self.plan(until, move |sim| {
                sim.release(inside, outside);
                sim.repair(inside, outside);
            });
        }
    }
}
