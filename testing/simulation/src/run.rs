//! One seed's run, from `init` to the check.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_checker::record::{Event, Fork, Hex};
use rootbook_checker::{Report, Rule};
use rootbook_protocol::Encoded;
use rootbook_rpc::Role;
use rootbook_store::Spacing;
use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;
use turmoil::Sim;

use crate::clock::{BETWEEN_TICKS, TICK, now};
use crate::faults::Faults;
use crate::notebook::Notebook;
use crate::observer::micros;
use crate::process::USERS;
use crate::shape::{Mode, Shape};
use crate::users::Users;
use crate::world::World;
use crate::{forks, levels, points};

/// Sooner than a sweep can take what was written since.
const CHRONICLE_MS: u128 = 200;
const OWED: &str = "requests that were owed an answer";
const OVER_A_LIMIT: &str = "batches over a limit";
/// The record ends with a second header. The run goes on until every auditor can have been sent it.
const AFTER_A_FORK: Duration = Duration::from_secs(7);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Vec<(String, u64)>,
    /// Each named point that was reached, and how often a fault struck there.
    pub points: BTreeMap<String, u64>,
    pub fingerprint: u64,
}

impl Tally {
    pub fn print(&self) {
        println!("{}", serde_json::json!(self));
    }
}

/// A run with a long history then has three or four large blocks.
const SHORT_SPANS: Spacing =
    Spacing { small: 8, medium: 16, snapshot: 32, large: 64, part_versions: 16 };

/// Runs a seed's random faults.
pub fn run(seed: u64, mode: Mode) -> Result<Tally> {
    if mode.spans {
        SHORT_SPANS.choose();
    }
    let mut random = SmallRng::seed_from_u64(seed);
    let shape = Shape::random(&mut random, seed).in_mode(&mut random, mode);
    let mut run = Run::new(shape, random)?;
    let ended = run.play_out();
    run.judge(ended)
}

/// A cluster, its users and its faults. Time passes only in [`Self::step`].
pub struct Run {
    pub world: Arc<World>,
    pub faults: Arc<Mutex<Faults>>,
    pub users: Arc<Users>,
    pub sim: Sim<'static>,
}

impl Run {
    /// It writes in the working directory, and takes over the process's log.
    pub fn new(shape: Shape, mut random: SmallRng) -> Result<Self> {
        let world = Arc::new(World::found(&mut random, shape)?);
        let mut sim = turmoil::Builder::new()
            .rng_seed(random.random())
            .simulation_duration(Duration::from_secs(3600))
            .tick_duration(TICK)
            .max_message_latency(Duration::from_millis([2, 10, 40][random.random_range(0..3)]))
            .tcp_capacity(4096)
            .enable_random_order()
            .build();
        let faults = Arc::new(Mutex::new(Faults::new(world.clone(), random)));
        listen(faults.clone());
        tracing::warn!("{:?}", world.shape);

        let users = Arc::new(Users::new(world.clone()));
        let client = users.clone();
        sim.client(
            USERS,
            async move { Ok(client.run().await.map_err(|error| format!("{error:#}"))?) },
        );
        Ok(Self { world, faults, users, sim })
    }

    /// One tick. Gives whether the last checks are over.
    pub fn step(&mut self) -> Result<bool> {
        let Self { world, faults, sim, .. } = self;
        let processes = [world.processes(), world.old_site.lock().clone()].concat();
        processes.iter().for_each(|process| process.supervise(world, sim));
        faults.lock().step(sim);
        note_contradictions(world);
        let is_over = sim.step().map_err(|error| anyhow!("{error}"));
        BETWEEN_TICKS.set(sim.elapsed());
        if now().as_millis().is_multiple_of(CHRONICLE_MS) {
            drop(world.chronicle());
            note_harmed_anchor(world);
            levels::note_unmarked(world);
        }
        require_anchored(world)?;
        is_over
    }

    pub fn play_out(&mut self) -> Result<()> {
        while !self.step()? && !self.world.observer.lock().is_decided() {}
        Ok(())
    }

    /// Holds the whole record to the checker and the fork detector.
    pub fn judge(mut self, ended: Result<()>) -> Result<Tally> {
        let world = self.world.clone();
        world.read_ledger_disks();
        let second_header = world.observer.lock().second_header;
        if let Some(second) = &second_header {
            let (signed, holder) = (Hex(second.encode()), forks::holder(&world, second));
            world.observer.lock().events.push(Event::Fork(Fork {
                at: micros(now()),
                signed,
                holder,
            }));
        }
        let report = {
            let observer = world.observer.lock();
            observer.write(&world.setup, Path::new("record"))?;
            rootbook_checker::check(&observer.record(&world.setup), || {
                observer.asks.iter().cloned().map(Ok)
            })?
        };
        // A scenario that has failed never came to its recovery.
        let is_cut_short = world.shape.is_scripted && ended.is_err();
        let findings =
            report.findings.iter().filter(|it| !is_cut_short || it.rule != Rule::NoRecovery);
        let findings = findings.map(|it| format!("{}: {}", it.rule, it.detail));
        let findings = Vec::from_iter(findings).join("; ");
        let tally = tally(&world, &self.faults.lock(), &report);
        let until = now() + AFTER_A_FORK;
        while second_header.is_some() && findings.is_empty() && now() < until && self.step().is_ok()
        {
        }
        // The nodes are never stopped, so there is nothing to learn from tearing them down.
        std::mem::forget(self.sim);
        ended.map_err(|error| anyhow!("{error:#}; {findings}"))?;
        ensure!(report.violations == 0, "{findings}");
        let turncoats = &world.observer.lock().turncoats;
        ensure!(turncoats.is_empty(), "bad cosignature: {turncoats:?} cosigned both histories");
        Ok(tally)
    }
}

/// No header is signed before the anchor has it, whatever becomes of either afterwards.
fn require_anchored(world: &World) -> Result<()> {
    let observer = &mut *world.observer.lock();
    for header in observer.newly_signed.drain(..) {
        let is_anchored = world.store.has_ever_held(header.hash());
        ensure!(is_anchored, "batch {} was signed unanchored", header.batch);
    }
    Ok(())
}

fn tally(world: &World, faults: &Faults, report: &Report) -> Tally {
    let policy = world.chronicle().policy.clone();
    let observer = world.observer.lock();
    let abandoned = observer.submits.iter().filter(|it| it.closed_at.is_none()).count() as u64;
    let Notebook { chores_done, restores, anchors_founded, .. } = *world.notebook.lock();
    let counts = [
        ("faults", faults.count),
        ("of them aimed", faults.strikes.values().sum()),
        ("batches", observer.head()),
        ("proofs", report.proofs),
        ("requests owed an answer", report.figures.get(OWED).copied().unwrap_or(0)),
        ("batches approved past a limit", report.figures.get(OVER_A_LIMIT).copied().unwrap_or(0)),
        ("chores", chores_done),
        ("restores", restores),
        ("anchors founded", anchors_founded),
        ("batches past retention", policy.floor()),
        ("of them pinned", policy.holds.range(..policy.floor()).count() as u64),
        ("batches left open", abandoned),
        ("runs went on without the absent", observer.went_on_without_absentees.into()),
        ("runs lost most ledger disks", observer.has_lost_most().into()),
        (
            "of them lost the anchor too",
            (observer.has_lost_most() && observer.anchor_lost_at.is_some()).into(),
        ),
        ("of them went on", observer.has_gone_on.into()),
        ("of them forked with nobody left to ask", observer.second_header.is_some().into()),
    ];
    Tally {
        counts: counts.map(|(name, count)| (name.to_owned(), count)).into(),
        points: faults.strikes.clone(),
        fingerprint: observer.fingerprint(),
    }
}

/// That fault lasts until the operator has made it good, which an earlier chore can put off.
fn note_harmed_anchor(world: &World) {
    let Notebook { harms_made_good, harms_to_anchor, .. } = *world.notebook.lock();
    if harms_made_good < harms_to_anchor {
        let next_look = now() + Duration::from_millis(CHRONICLE_MS as u64);
        world.observer.lock().note_fault("store", &[], next_look);
    }
}

fn note_contradictions(world: &World) {
    if !world.observer.lock().has_lost_most() || !now().as_millis().is_multiple_of(50) {
        return;
    }
    for node in world.nodes().iter().filter(|node| node.role == Role::Ledger) {
        let files = node.disk(|disk| disk.files());
        let contradicted = &mut world.observer.lock().contradicted;
        if files.iter().any(|(path, _)| path == "contradiction") {
            contradicted.entry(node.name.clone()).or_insert(now());
        } else {
            contradicted.remove(&node.name);
        }
    }
}

/// Tells the faults of each named point, and prints what `RUST_LOG` asks for.
fn listen(faults: Arc<Mutex<Faults>>) {
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |to| write!(to, "{:.3}", now().as_secs_f64());
    let log =
        tracing_subscriber::fmt::layer().with_timer(timer).with_ansi(false).with_writer(io::stderr);
    // With no filter at all, some seeds take another course than when they are replayed with logs.
    let log = log.with_filter(EnvFilter::try_from_default_env().unwrap_or(EnvFilter::new("off")));
    let points = points::layer(move |point| faults.lock().reached(point));
    tracing_subscriber::registry().with(points).with(log).init();
}
