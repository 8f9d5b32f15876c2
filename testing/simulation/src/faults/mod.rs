//! Chooses faults, applies them, and undoes them.

mod aim;
mod cold_start;
mod losses;
mod state;
mod store;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rootbook_checker::record::NEVER;
use rootbook_io::{Aftermath, DiskFault};
use rootbook_rpc::Role;
use turmoil::Sim;

use self::state::{Aim, LONGEST};
pub use self::state::{Fault, Faults, Trap};
pub use self::store::STORE_TIME_OUT;
use crate::clock::now;
use crate::machine::USUAL_SLOWNESS_MS;
use crate::observer::head_of;
use crate::process::{Process, USERS};
use crate::store::StoreKind;
use crate::world::World;

/// A connection that has lost packets hangs until a time-out.
const TIME_OUT: Duration = Duration::from_secs(3);

use Fault::*;

const FAULTS: [Fault; 26] = [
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
    Pause,
    DamageFile,
    KillExchange,
    ShowHeader,
    Disaster,
    // It has many forms.
    TroubleStore,
    TroubleStore,
    TroubleStore,
    TroubleHistory,
    TroubleHistory,
    WoundObject,
];

impl Faults {
    pub fn new(world: Arc<World>, mut random: SmallRng) -> Self {
        let may_lose_most = world.shape.may_lose_most;
        let kind_count = random.random_range(1..=FAULTS.len());
        let mut kinds: Vec<_> = FAULTS.choose_multiple(&mut random, kind_count).copied().collect();
        if world.shape.is_operated {
            let is_against_runbook =
                |kind| matches!(kind, RollBack | DamageFile | ShowHeader | Disaster);
            kinds
                .iter_mut()
                .filter(|kind| is_against_runbook(**kind))
                .for_each(|kind| *kind = Kill);
        }
        if world.shape.tends_history {
            kinds.extend([TroubleHistory, TroubleHistory, WoundObject, WoundObject, ClockJump]);
        }
        // With many faults around a disaster, nobody who holds a lost header would be in reach.
        let gaps_ms = if may_lose_most { [1000, 3000, 8000] } else { [150, 400, 1000] };
        // The floor rises only while a keeper runs for some seconds on end.
        let mean_gap_ms = gaps_ms[random.random_range(usize::from(world.shape.tends_history)..3)];
        let disaster_at = world.shape.amid_faults(random.random_range(0.4..0.95));
        let mut extra = Vec::from_iter(may_lose_most.then_some((disaster_at, Disaster)));
        // Each of these stops the ledger for seconds, so they are not left to the gaps.
        let cold_starts = match world.shape.store {
            StoreKind::Bucket if world.shape.has_absentees => random.random_range(1..=2),
            StoreKind::Bucket => random.random_bool(0.3).into(),
            StoreKind::Folder => 0,
        };
        for _ in 0..cold_starts {
            let at = world.shape.amid_faults(random.random_range(0.15..0.9));
            // So that there is a result which is committed and not anchored.
            let before = at.saturating_sub(Duration::from_millis(random.random_range(0..500)));
            extra.extend([(before, TroubleStore), (at, ColdStart)]);
        }
        if random.random_bool(0.12) {
            extra.push((world.shape.amid_faults(random.random_range(0.1..0.9)), HarmStore));
        }
        let lull = world.shape.lull;
        Self {
            world,
            kinds,
            mean_gap_ms,
            extra,
            next_at: lull + Duration::from_millis(random.random_range(0..mean_gap_ms.max(1500))),
            aim: Aim { salt: random.random(), one_in: [6, 20, 1000][random.random_range(0..3)] },
            random,
            planned: BTreeMap::new(),
            actions: 0,
            snapshots: Vec::new(),
            next_snapshot_at: Duration::ZERO,
            was_followed: true,
            was_audited: true,
            strikes: BTreeMap::new(),
            trap: Trap::Unset,
            count: 0,
        }
    }

    /// Does what is due, between ticks. After the storm it only finishes what it began.
    pub fn step(&mut self, sim: &mut Sim<'_>) {
        let now = now();
        if now < self.world.shape.storm && now >= self.next_snapshot_at {
            self.next_snapshot_at = now + self.some_time(1500);
            self.take_snapshot();
        }
        if now < self.world.shape.storm && now >= self.next_at {
            self.next_at = now + self.some_time(2 * self.mean_gap_ms);
            let (fault, node) =
                (*self.kinds.choose(&mut self.random).expect("there is a kind"), self.victim());
            self.strike(fault, &node, 0..20);
        }
        self.extra.retain(|(at, _)| *at < self.world.shape.storm);
        let extra: Vec<_> = self.extra.extract_if(.., |(at, _)| *at <= now).collect();
        for (_, fault) in extra {
            let node = self.victim();
            self.strike(fault, &node, 0..20);
        }
        while let Some(due) = self.planned.first_entry().filter(|first| first.key().0 <= now) {
            due.remove()(sim);
        }
    }

    fn some_time(&mut self, most_ms: u64) -> Duration {
        Duration::from_millis(self.random.random_range(1..=most_ms))
    }

    fn plan(&mut self, at: Duration, action: impl FnOnce(&mut Sim<'_>) + Send + 'static) {
        self.actions += 1;
        self.planned.insert((at, self.actions), Box::new(action));
    }

    /// The leader a third of the time, any ledger node another third, and otherwise any node. A
    /// worker counts as its ledger node.
    fn victim(&mut self) -> Arc<Process> {
        let leader = self.world.observer.lock().leader.clone();
        let way = self.random.random_range(0..3);
        let mut nodes = self.world.nodes();
        // It may have been removed since.
        let leader = leader.filter(|leader| nodes.iter().any(|node| node.name == *leader));
        nodes.retain(|node| match (way, &leader) {
            (0, Some(leader)) => head_of(&node.name) == leader,
            (0 | 1, _) => matches!(node.role, Role::Ledger | Role::Worker),
            _ => true,
        });
        nodes.choose(&mut self.random).expect("there is a ledger node").clone()
    }

    /// A fault of the disk comes after a number of calls that is drawn from `calls`.
    fn strike(&mut self, fault: Fault, node: &Arc<Process>, calls: Range<u64>) {
        let (now, seed, calls) =
            (now(), self.random.random::<u64>(), self.random.random_range(calls));
        let longest_ms = [30, 700, LONGEST.as_millis() as u64][self.random.random_range(0..3)];
        let until = now + self.some_time(longest_ms);
        if matches!(fault, FlipBit | DiskError) {
            // Damage can lie unseen for the rest of the run, so its node never counts as recovered.
            if !self.may_forget(node, Duration::MAX) {
                return;
            }
            self.note_loss(until);
            self.world.observer.lock().disturb(&node.name, Duration::MAX);
        }
        if matches!(fault, Wipe | RollBack | FlipBit | DiskError | FullDisk) {
            self.world.observer.lock().harmed.insert(node.name.clone());
        }
        self.count += 1;
        tracing::warn!("FAULT {fault:?} on {} until {until:?}", node.name);
        // The other faults are noted as the ends of processes and the cuts that they come to.
        let kind = match fault {
            FlipBit => Some("corrupt"),
            DiskError => Some("failing-disk"),
            FullDisk => Some("full-disk"),
            Slow => Some("slow-disk"),
            _ => None,
        };
        if let Some(kind) = kind {
            // An error waits for its call, however late that comes.
            let until = if fault == DiskError { Duration::from_micros(NEVER) } else { until };
            self.world.observer.lock().note_fault(kind, &[&node.name], until);
        }
        let later = node.clone();
        match fault {
            Kill => node.kill(until),
            CleanStop => {
                node.signal_stop();
                self.world.observer.lock().disturb(&node.name, now + TIME_OUT);
            }
            PowerCut => cut_power(node, seed, until),
            PowerCutMidWrite => {
                if self.random.random_bool(0.5) {
                    cut_power(node, !seed, now);
                }
                node.disk(|disk| disk.fail_after(calls, DiskFault::PowerOff));
                let wait = self.some_time(400);
                self.world.observer.lock().disturb(&node.name, until + wait);
                self.world.observer.lock().note_fault("power-cut", &[&node.name], until + wait);
                self.plan(now + wait, move |_| cut_power(&later, seed, until + wait));
            }
            PowerCutEverywhere => {
                for (node, seed) in self.world.nodes().iter().zip(seed / 2..) {
                    cut_power(node, seed, now + self.some_time(longest_ms));
                }
            }
            Wipe => self.wipe(node, until),
            RollBack => {
                let (snapshot, is_whole) = (self.some_snapshot(), self.random.random_bool(0.3));
                self.roll_back(node, snapshot, is_whole, until);
            }
            FlipBit => {
                if let Some((path, size)) = node.disk(|disk| disk.files()).choose(&mut self.random)
                {
                    let bit = seed % (8 * size).max(1);
                    tracing::warn!("bit {bit} of {path}, which has {size} bytes");
                    node.disk(|disk| disk.flip_bit(path, bit));
                }
                if self.random.random_bool(0.5) {
                    node.kill(until);
                }
            }
            DiskError => {
                let kinds = [ErrorKind::Other, ErrorKind::StorageFull, ErrorKind::Interrupted];
                let aftermaths = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short];
                let error =
                    DiskFault::Error(kinds[seed as usize % 3], aftermaths[seed as usize / 3 % 3]);
                node.disk(|disk| disk.fail_after(calls, error));
            }
            FullDisk => {
                node.disk(|disk| disk.set_capacity(Some(disk.used_bytes() + seed % 4000)));
                self.world.observer.lock().disturb(&node.name, until);
                self.plan(until, move |_| later.disk(|disk| disk.set_capacity(None)));
            }
            Slow => {
                node.machine.slowness_ms.store(20 + seed % 300, Relaxed);
                self.world.observer.lock().disturb(&node.name, until);
                self.plan(until, move |_| {
                    later.machine.slowness_ms.store(USUAL_SLOWNESS_MS, Relaxed)
                });
            }
            ClockJump => {
                let error_ms = self.random.random_range(-9..9) * 3_600_000;
                node.machine.clock_error_ms.store(error_ms, Relaxed);
                self.world.observer.lock().note_clock_jump();
            }
            Partition | OneWayPartition | Delay => self.cut_off(fault, node, until),
            Pause => self.pause(node, until),
            DamageFile => {
                let process =
                    if self.random.random_bool(0.3) { self.world.exchange() } else { later };
                self.damage_file(&process, until);
                if self.random.random_bool(0.5) {
                    process.kill(now);
                }
            }
            KillExchange => self.world.exchange().kill(until),
            ShowHeader => self.world.observer.lock().to_show.push(node.name.clone()),
            Disaster => self.strike_many(until),
            TroubleStore => self.trouble_store(node, until),
            TroubleHistory => self.trouble_history(node, until),
            WoundObject => self.wound_object(until),
            HarmStore => {
                let harm = self.some_harm();
                self.harm_store(harm);
            }
            ColdStart => self.start_cold(until),
        }
    }

    pub fn hosts(&self) -> Vec<String> {
        self.world.processes().iter().map(|it| it.name.clone()).chain([USERS.into()]).collect()
    }

    fn pause(&mut self, process: &Process, until: Duration) {
        let mut paused_until = process.machine.paused_until.lock();
        *paused_until = until.max(*paused_until);
        for other in self.hosts().iter().filter(|other| **other != process.name) {
            self.cut_link(Delay, &process.name, other, until);
        }
        self.world.observer.lock().disturb(&process.name, until);
    }

    /// Cuts `node` and up to one other off from all the rest, or from some.
    fn cut_off(&mut self, fault: Fault, node: &Arc<Process>, until: Duration) {
        let companion = if self.random.random_bool(0.4) { self.victim() } else { node.clone() };
        let side = [&node.name, &companion.name];
        let (share, is_outbound) =
            ([0.5, 1.0][self.random.random_range(0..2)], self.random.random_bool(0.5));
        let mut others = self.hosts();
        others.retain(|name| !side.contains(&name) && self.random.random_bool(share));
        for inside in side {
            for outside in &others {
                let (from, to) = if is_outbound { (inside, outside) } else { (outside, inside) };
                self.cut_link(fault, from, to, until);
            }
        }
    }

    /// Tells the record of a cut.
    pub fn note_cut(&self, fault: Fault, from: &str, to: &str, until: Duration) {
        let is_feed_server = |name: &str| name.starts_with("ledger") || name.starts_with("relay");
        let mended_at = if fault == Delay { until } else { until + TIME_OUT };
        for (name, _) in
            [(from, to), (to, from)].into_iter().filter(|(_, other)| is_feed_server(other))
        {
            self.world.observer.lock().disturb(name, mended_at);
        }
        // A server that has lost only its sources still owes its users an answer.
        let felt: &[&str] = if from == USERS || to == USERS { &[from, to] } else { &[] };
        self.world.observer.lock().note_fault("cut", felt, mended_at);
    }

    fn cut_link(&mut self, fault: Fault, from: &str, to: &str, until: Duration) {
        self.note_cut(fault, from, to, until);
        let link = (from.to_owned(), to.to_owned());
        let (from, to) = link.clone();
        self.plan(now(), move |sim| match fault {
            Delay => sim.hold(from, to),
            Partition => sim.partition(from, to),
            _ => sim.partition_oneway(from, to),
        });
        let (from, to) = link;
        self.plan(until, move |sim| {
            sim.release(&*from, &*to);
            sim.repair(from, to);
        });
    }
}

pub fn cut_power(node: &Process, seed: u64, until: Duration) {
    node.kill(until);
    node.disk(|disk| *disk = disk.power_cut(seed));
}
