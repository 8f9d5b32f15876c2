//! The simulation's processes, and the service manager that keeps them running.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rootbook_admin::{Cluster, Node};
use rootbook_io::{Entropy, MemoryDisk};
use rootbook_rpc::Role;
use tokio::runtime::{self, Handle};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use turmoil::Sim;

use crate::machine::{Machine, now};
use crate::world::{CLUSTER, EXCHANGE, OPERATOR, World};
use crate::{exchange, operator, spool};

const MOST_RESTART_MS: u64 = 300;

/// A node, the exchange's back end or the operator's shell. Each has a host of its name.
pub struct Process {
    pub name: String,
    pub role: Role,
    pub machine: Machine,
    pub life: Mutex<Life>,
}

#[derive(Default)]
pub struct Life {
    pub stage: Stage,
    /// A fault keeps it down until then.
    pub down_until: Duration,
    /// The operator keeps it down.
    pub is_held: bool,
    /// `--absent`, for its next start.
    pub absent: Vec<String>,
    /// Cancelling it stops a node cleanly.
    pub stop: CancellationToken,
    pub runtime: Option<runtime::Id>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stage {
    /// Its host has yet to be made.
    #[default]
    New,
    Running,
    /// It has no disk or network any more, and its tasks are dropped before the next tick.
    Dead,
    Down,
    /// The exchange or the operator has no more to do.
    Done,
}

impl Process {
    pub fn is_node(&self) -> bool {
        self.role != Role::Exchange
    }

    pub fn folder(&self) -> PathBuf {
        Path::new(CLUSTER).join(&self.name)
    }

    pub fn data(&self) -> PathBuf {
        self.folder().join("data")
    }

    pub fn disk<T>(&self, act: impl FnOnce(&mut MemoryDisk) -> T) -> T {
        self.machine.volumes.with(&self.data(), act)
    }

    /// The cluster folder, as this process's commands see it.
    pub fn cluster(&self) -> Result<Cluster> {
        Ok(Cluster::open(Path::new(CLUSTER))?.on(Arc::new(self.machine.clone())))
    }

    /// Takes effect at once, even in the middle of a task. It starts again at `until`.
    pub fn kill(&self, until: Duration) {
        let mut life = self.life.lock();
        life.down_until = life.down_until.max(until);
        if matches!(life.stage, Stage::Running | Stage::Done) {
            life.stage = Stage::Dead;
            self.machine.die();
        }
        self.machine.observer.lock().disturb(&self.name, until);
    }

    /// Stops a node cleanly, and keeps it down until [`Self::start`].
    pub async fn stop(&self) {
        self.life.lock().is_held = true;
        self.life.lock().stop.cancel();
        while self.life.lock().stage == Stage::Running {
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn start(&self) {
        self.life.lock().is_held = false;
    }

    /// To be called between ticks.
    pub fn supervise(self: &Arc<Self>, world: &Arc<World>, sim: &mut Sim<'_>) {
        if self.life.lock().stage == Stage::Dead {
            sim.crash(&*self.name);
            self.life.lock().stage = Stage::Down;
        }
        let Life { stage, down_until, is_held, .. } = *self.life.lock();
        let is_due = !is_held && down_until <= now();
        if stage == Stage::New {
            let (process, world) = (self.clone(), world.clone());
            sim.host(&*self.name, move || process.clone().live(world.clone()));
            sim.crash(&*self.name);
            self.life.lock().stage = Stage::Down;
        } else if stage == Stage::Down && is_due {
            let mut life = self.life.lock();
            (life.stage, life.stop) = (Stage::Running, CancellationToken::new());
            drop(life);
            self.machine.boot();
            self.machine.observer.lock().disturb(&self.name, now());
            sim.bounce(&*self.name);
        }
    }

    async fn live(self: Arc<Self>, world: Arc<World>) -> turmoil::Result {
        self.life.lock().runtime = Some(Handle::current().id());
        let ended = match &*self.name {
            EXCHANGE if world.shape.is_spooled => spool::run(&world, &self).await,
            EXCHANGE => exchange::run(&world, &self).await,
            OPERATOR => operator::run(&world, &self).await,
            _ => self.run_node().await,
        };
        tracing::warn!(
            "the process ended: {:?}",
            ended.as_ref().map_err(|error| format!("{error:#}"))
        );
        if self.is_node() || ended.is_err() {
            let pause_ms = 1 + self.machine.next_u64() % MOST_RESTART_MS;
            self.kill(now() + Duration::from_millis(pause_ms));
        } else if let stage @ Stage::Running = &mut self.life.lock().stage {
            *stage = Stage::Done;
        }
        std::future::pending().await
    }

    async fn run_node(&self) -> Result<()> {
        let (absent, stop) = {
            let mut life = self.life.lock();
            (std::mem::take(&mut life.absent), life.stop.clone())
        };
        let node = Node::open(&self.folder())?.on(Arc::new(self.machine.clone()));
        node.without_voters(absent)?.run_until(stop.cancelled_owned()).await
    }
}
