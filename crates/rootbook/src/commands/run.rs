//! Running nodes: `up`, `node` and `move`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use rootbook_admin::{Cluster, Platform};
use rootbook_control::Needs;
use rootbook_node::{Supervisor, stop_signal};
use rootbook_rpc::Role;
use serde_json::json;

use super::join::how_to_join;
use super::{ClusterFlag, SiteFlag};
use crate::allocator;
use crate::logging::LogFlag;
use crate::output::{Output, counted, note};
use crate::paths::DataFlag;

#[derive(Args)]
pub struct Up {
    /// The cluster folder
    #[arg(value_name = "DIR")]
    path: PathBuf,
}

impl Up {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        output.never_wait()?;
        let signal = stop_signal()?;
        let cluster = Cluster::open(&self.path)?;
        let mut supervisor = Supervisor::start(&std::env::current_exe()?, &cluster)?;
        let ended = tokio::select! {
            () = signal => Ok(ExitCode::SUCCESS),
            failed = watch_over(&mut supervisor, &cluster, output) => failed,
        };
        supervisor.stop().await;
        ended
    }
}

/// Returns only on failure.
async fn watch_over(
    supervisor: &mut Supervisor,
    cluster: &Cluster,
    output: Output,
) -> Result<ExitCode> {
    let tell = |reason: &str| {
        note(format_args!("waiting: {reason}"));
        Ok(())
    };
    let batch = supervisor.ready_or_else(Duration::from_secs(10), tell).await?;
    let nodes = supervisor.running().len() as u64;
    let urls: Vec<_> = cluster.proof_urls()?.into_iter().map(|(_, url)| url).collect();
    let proofs =
        if urls.is_empty() { String::new() } else { format!(", proofs at {}", urls.join(" ")) };
    let text = format!("ready: {} at batch {batch}{proofs}", counted(nodes, "node", "nodes"));
    output.print(json!({ "ready": true, "batch": batch, "nodes": nodes, "urls": urls }), text)?;
    loop {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let _tried_again_next_time = supervisor.rotate_logs();
        for (name, status) in supervisor.ended() {
            let (log, folder) = (supervisor.log_path(&name), cluster.path().join(&name));
            let (log, folder) = (log.display(), folder.display());
            note(format_args!(
                "{name} stopped ({status}); see {log}, then run: rootbook node {folder}"
            ));
        }
        ensure!(!supervisor.running().is_empty(), "every node has stopped");
    }
}

#[derive(Args)]
pub struct Node {
    /// The node's folder
    #[arg(value_name = "DIR/NAME")]
    path: PathBuf,
    #[command(flatten)]
    data: DataFlag,
    /// Start without hearing from these ledger nodes. If this node's disk is old, batches
    /// that only they hold are lost
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    absent: Vec<String>,
    #[command(flatten)]
    log: LogFlag,
    /// Print every setting that the node would run with, and exit
    #[arg(long, conflicts_with = "absent")]
    settings: bool,
}

impl Node {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        self.play(rootbook_node::Node::with_data(&self.path, self.data.path())?, output)
    }

    /// With another disk and clock than the machine's own. Only `rootbook-tools` has one to give.
    pub fn run_on(self, platform: Arc<dyn Platform>, output: Output) -> Result<ExitCode> {
        self.play(
            rootbook_node::Node::with_data(&self.path, self.data.path())?.on(platform),
            output,
        )
    }

    fn play(&self, node: rootbook_node::Node, output: Output) -> Result<ExitCode> {
        if self.settings {
            let settings = node.settings()?;
            return output.print(&settings, &settings);
        }
        if node.has_little_memory() {
            allocator::spare_memory();
        } else if matches!(node.role(), Role::Ledger | Role::Worker | Role::Prover) {
            allocator::keep_freed_memory();
        } else {
            allocator::keep_freed_memory_briefly();
        }
        self.log.start(output)?;
        node.without_voters(self.absent.clone())?.giving_back_with(allocator::give_back).run()?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct Move {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// A ledger node, worker or relay, such as ledger-2
    name: String,
    /// Its new address
    #[arg(long, value_name = "HOST:PORT")]
    to: String,
    /// The ledger node's old machine is off for good. It takes this word if most ledger nodes are out
    /// of reach. If it is false, they can go on as a second ledger
    #[arg(long)]
    gone: bool,
    #[command(flatten)]
    site: SiteFlag,
}

impl Move {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let Self { cluster, name, to, gone, site } = &self;
        let needs = match cluster.open()?.roster()?.named(name).map(|member| member.role) {
            Some(Role::Ledger) if *gone => Needs::AnyServer,
            Some(Role::Ledger) => Needs::HalfBesides(name),
            Some(_) if *gone => bail!("--gone is for ledger nodes"),
            _ => Needs::AnchorOnceStarted,
        };
        let token = cluster
            .change_if(needs, async |it| site.place(it, to, it.move_node(name, to)).await)
            .await?;
        if let Some(token) = token {
            let text = format!(
                "{name} is now at {to}. The old node stops once it is told. Wipe what is left of it.\n{}",
                how_to_join(&token)
            );
            let token = token.to_string();
            return output.print(json!({ "name": name, "address": to, "token": token }), text);
        }
        let text = format!(
            "{name} is now at {to}, with a new key.\nCopy {} there, with or without its data/, \
             and start it. The old node stops once it is told. Wipe what is left of it.",
            cluster.path.join(name).display()
        );
        output.print(json!({ "name": name, "address": to }), text)
    }
}
