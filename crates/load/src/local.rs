//! A throwaway cluster on this machine.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_books::{Dump, Loading};
use rootbook_client::status::status;
use rootbook_cluster::{Cluster, Founded, Plan, Supervisor, init_with, stop_signal};
use rootbook_wire::State;
use tempfile::TempDir;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::exchange::Exchange;
use crate::recipe::Recipe;

const START_PATIENCE: Duration = Duration::from_secs(120);
/// Every follower copies the books, and all of them share one disk.
const ENTRIES_A_SECOND_OF_PATIENCE: u64 = 50_000;

/// Makes a cluster folder of the exchange's books, which load can be run against. It blocks.
pub fn found(folder: &Path, exchange: &Exchange, plan: &Plan, loading: Loading) -> Result<Founded> {
    exchange.validate()?;
    let plan = Plan { secret: Some(exchange.secret()), ..plan.clone() };
    let founded = init_with(folder, &plan, Dump::Generated(exchange), loading)?;
    Recipe::new(*exchange).write(folder)?;
    Ok(founded)
}

/// Ctrl-C or SIGTERM, caught so that nodes are stopped and their folder is removed.
pub struct Interrupt {
    token: CancellationToken,
    flag: Arc<AtomicBool>,
}

impl Interrupt {
    pub fn listen() -> Result<Self> {
        let signal = stop_signal()?;
        let (token, flag) = (CancellationToken::new(), Arc::<AtomicBool>::default());
        let listening = Self { token: token.clone(), flag: flag.clone() };
        tokio::spawn(async move {
            signal.await;
            flag.store(true, Ordering::Relaxed);
            token.cancel();
        });
        Ok(listening)
    }

    pub fn loading(&self) -> Loading {
        Loading { show_progress: true, interrupt: self.flag.clone(), ..Loading::default() }
    }

    pub async fn ends<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.token.run_until_cancelled(work).await.context("interrupted")?
    }
}

/// Dropping it kills the nodes, and then removes their folder.
pub struct Local {
    pub supervisor: Supervisor,
    pub cluster: Cluster,
    pub founded: Founded,
    pub folder: TempDir,
}

impl Local {
    /// Makes the cluster in a new folder under `scratch`, and starts its nodes.
    pub fn start(
        scratch: &Path,
        exchange: &Exchange,
        plan: &Plan,
        interrupt: &Interrupt,
    ) -> Result<Self> {
        ensure!(
            plan.hosts.is_empty() && !plan.no_data,
            "for a cluster on other machines, use `bench init`, then `bench cluster -c DIR`"
        );
        let folder = tempfile::Builder::new().prefix("rootbook-").tempdir_in(scratch);
        let folder =
            folder.with_context(|| format!("cannot make a folder in {}", scratch.display()))?;
        let path = folder.path().join("cluster");
        let founded =
            tokio::task::block_in_place(|| found(&path, exchange, plan, interrupt.loading()))?;
        let cluster = Cluster::open(&path)?;
        let supervisor = Supervisor::start(&std::env::current_exe()?, &cluster)?;
        Ok(Self { supervisor, cluster, founded, folder })
    }

    /// Waits for every node. A cluster can work without some, but that is not what was asked for.
    pub async fn ready(&mut self) -> Result<()> {
        let copying = Duration::from_secs(self.founded.entries / ENTRIES_A_SECOND_OF_PATIENCE);
        let deadline = Instant::now() + START_PATIENCE + copying;
        let transport = self.cluster.transport()?;
        loop {
            self.supervisor.ready(deadline - Instant::now()).await?;
            let nodes = status(&transport).await.nodes;
            match nodes.iter().find(|node| node.state != State::Ready) {
                None => return Ok(()),
                Some(node) if Instant::now() > deadline => {
                    bail!(
                        "{} is still {}:\n{}",
                        node.name,
                        node.state,
                        self.supervisor.log_tail(&node.name)
                    )
                }
                Some(_) => {}
            }
        }
    }

    /// Fails if a node has ended by itself.
    pub fn check_running(&mut self) -> Result<()> {
        if let Some((name, status)) = self.supervisor.ended().pop() {
            bail!("{name} stopped ({status}). Its log ends:\n{}", self.supervisor.log_tail(&name));
        }
        Ok(())
    }
}
