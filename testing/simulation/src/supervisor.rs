//! Starts each process, and starts it again when it ends, as a service manager would.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rootbook_io::Entropy;
use rootbook_node::Node;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use turmoil::Sim;

use crate::clock::now;
use crate::process::{EXCHANGE, Life, OPERATOR, Process, Stage};
use crate::world::World;
use crate::{exchange, folders, operator, spool};

const MOST_RESTART_MS: u64 = 300;

impl Process {
    /// To be called between ticks.
    pub fn supervise(self: &Arc<Self>, world: &Arc<World>, sim: &mut Sim<'_>) {
        if self.life.lock().stage == Stage::Dead {
            sim.crash(&*self.name);
            self.life.lock().stage = Stage::Down;
        }
        let Life { stage, down_until, is_held, is_away, .. } = *self.life.lock();
        let is_due = !is_held && !is_away && down_until <= now();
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
            self.machine.observer.lock().note_start(&self.name);
            self.note_if_configured(world);
            sim.bounce(&*self.name);
        }
    }

    fn note_if_configured(&self, world: &World) {
        let path = self.folder().join("node.toml");
        if let Some(until) = world.observer.lock().misconfigured.get_mut(&self.name)
            && world.tampered.proper(&path) == folders::read(&path)
        {
            *until = now().min(*until);
        }
    }

    async fn live(self: Arc<Self>, world: Arc<World>) -> turmoil::Result {
        self.life.lock().runtime = Some(Handle::current().id());
        if world.shape.is_scripted && !self.is_node() {
            world.errands.serve(&self.name).await;
        }
        let ended = match &*self.name {
            EXCHANGE if world.shape.is_spooled => spool::run(&world, &self).await,
            EXCHANGE => exchange::run(&world, &self).await,
            OPERATOR if world.shape.is_scripted => Ok(()),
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
