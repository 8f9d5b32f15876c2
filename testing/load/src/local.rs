//! A throwaway cluster on this machine.

use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::{Cluster, Summary, summarize};
use rootbook_books::{Dump, Loading};
use rootbook_client::status::status;
use rootbook_control::{Founded, Plan, init_with};
use rootbook_node::{Supervisor, stop_signal};
use rootbook_protocol::{Secret, Slicing};
use rootbook_rpc::{Role, State};
use rootbook_workload::Books;
use tempfile::TempDir;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::naming::OpeningDump;
use crate::product::product;
use crate::recipe::Recipe;

const START_PATIENCE: Duration = Duration::from_secs(120);
/// Every follower copies the books, and all of them share one disk.
const ENTRIES_A_SECOND_OF_PATIENCE: u64 = 50_000;

/// Makes a cluster folder of the exchange's books, which load can be run against. It blocks.
pub fn found(folder: &Path, books: &Books, plan: &Plan, loading: Loading) -> Result<Founded> {
    books.validate()?;
    let plan = Plan { secret: Some(Secret(books.secret())), ..plan.clone() };
    let founded = init_with(folder, &plan, Dump::Generated(&OpeningDump(*books)), loading)?;
    Recipe::new(*books).write(folder)?;
    for warning in Cluster::open(folder)?.layout_warnings() {
        eprintln!("{warning}");
    }
    Ok(founded)
}

/// Of the exchange's books: read from `file`, or else worked out and kept there. It blocks.
pub fn kept_summary(
    file: &Path,
    books: &Books,
    slicing: Slicing,
    loading: Loading,
) -> Result<Summary> {
    books.validate()?;
    let in_file = || format!("in {}", file.display());
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        text => {
            let (of, summary): (Books, _) =
                serde_json::from_slice(&text.with_context(in_file)?).with_context(in_file)?;
            ensure!(of == *books, "{} is the summary of other books", file.display());
            return Ok(summary);
        }
    }
    let loading = Loading { scratch: file.with_file_name("."), ..loading };
    let summary = summarize(
        Dump::Generated(&OpeningDump(*books)),
        &Secret(books.secret()),
        slicing,
        &loading,
    )?;
    fs::write(file, serde_json::to_vec(&(books, &summary))?).with_context(in_file)?;
    Ok(summary)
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
    _folders: Vec<TempDir>,
}

/// Where a throwaway cluster keeps its files.
#[derive(clap::Args, Debug, Default)]
pub struct Scratch {
    /// Where the cluster's folder goes [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Put the data of all but the ledger nodes here, so that they do not share the ledger's disk
    #[arg(long, value_name = "DIR")]
    follower_scratch: Option<PathBuf>,
    /// Leave the cluster's folder behind, with its logs
    #[arg(long)]
    pub keep: bool,
}

impl Scratch {
    fn new_folder(&self, parent: &Path) -> Result<TempDir> {
        let mut builder = tempfile::Builder::new();
        let folder = builder.prefix("rootbook-").disable_cleanup(self.keep).tempdir_in(parent);
        folder.with_context(|| format!("cannot make a folder in {}", parent.display()))
    }
}

/// Swaps each follower's `data/`, which is still empty, for a link into `elsewhere`.
fn move_followers(cluster: &Cluster, elsewhere: &Path) -> Result<()> {
    let roster = cluster.roster()?;
    let is_follower = |role| !matches!(role, Role::Ledger | Role::Worker | Role::Exchange);
    for member in roster.members().iter().filter(|member| is_follower(member.role)) {
        let (link, data) =
            (cluster.path().join(&member.name).join("data"), elsewhere.join(&member.name));
        fs::DirBuilder::new().mode(0o700).create(&data)?;
        fs::remove_dir(&link)?;
        symlink(std::path::absolute(data)?, link)?;
    }
    Ok(())
}

impl Local {
    /// Makes the cluster in a new folder, and starts its nodes.
    pub fn start(
        scratch: &Scratch,
        books: &Books,
        plan: &Plan,
        interrupt: &Interrupt,
    ) -> Result<Self> {
        ensure!(
            plan.hosts.is_empty() && !plan.no_data,
            "for a cluster on other machines, use `bench init`, then `bench cluster -c DIR`"
        );
        let program = product()?;
        let folder = scratch.new_folder(&scratch.scratch.clone().unwrap_or_else(env::temp_dir))?;
        let path = folder.path().join("cluster");
        let founded =
            tokio::task::block_in_place(|| found(&path, books, plan, interrupt.loading()))?;
        let cluster = Cluster::open(&path)?;
        let mut folders = vec![folder];
        if let Some(parent) = &scratch.follower_scratch {
            let elsewhere = scratch.new_folder(parent)?;
            move_followers(&cluster, elsewhere.path())
                .context("cannot move the followers' data")?;
            folders.push(elsewhere);
        }
        let supervisor = Supervisor::start(&program, &cluster)?;
        Ok(Self { supervisor, cluster, founded, _folders: folders })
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
