//! `status`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use console::{Term, style};
use rootbook_client::status::{ClusterStatus, auditors, status};
use rootbook_protocol::Slicing;
use rootbook_wire::{NodeStatus, Role, State};

use super::ClusterFlag;
use crate::output::{Output, harmless};

const ROOT_DIGITS: usize = 16;

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Look again every second, until Ctrl-C. With --json, print a line each time
    #[arg(long, short)]
    watch: bool,
}

impl Status {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.open()?;
        let (transport, terminal) = (cluster.transport()?, Term::stdout());
        loop {
            let status = status(&transport).await;
            if self.watch && !output.json && terminal.is_term() {
                terminal.clear_screen()?;
            }
            let code = output.print(&status, table(&status, cluster.slicing()?))?;
            if !self.watch {
                return Ok(code);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            transport.set_roster(cluster.roster()?);
        }
    }
}

fn table(status: &ClusterStatus, slicing: Slicing) -> String {
    let head = match status {
        ClusterStatus { batch: Some(batch), root: Some(root), id: Some(id), .. } => {
            format!("batch {batch}, id {id}, root {}", harmless(root))
        }
        _ => "no node tells of any batch".to_owned(),
    };
    let ready = status.nodes.iter().filter(|node| node.state == State::Ready).count();
    let leader = status.nodes.iter().find(|node| node.leader);
    let leader = leader.map_or("no leader".to_owned(), |leader| format!("{} leads", leader.name));
    let width = status.nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    let columns = format!("{:width$}  {:13}  {:7}  {:>9}  ROOT", "NODE", "ROLE", "STATE", "BATCH");
    let mut lines = vec![
        head,
        format!(
            "{ready} of {} nodes ready, {leader}{}\n",
            status.nodes.len(),
            coverage(&status.nodes, slicing)
        ),
        style(columns).bold().to_string(),
    ];
    lines.extend(status.nodes.iter().map(|node| row(node, width)));
    lines.join("\n")
}

/// With key ranges, a count of nodes does not say whether the cluster can do its job.
fn coverage(nodes: &[NodeStatus], slicing: Slicing) -> String {
    if nodes.iter().all(|node| node.part.is_none()) {
        return String::new();
    }
    let is_serving = |node: &&NodeStatus| {
        node.role == Role::Prover && matches!(node.state, State::Ready | State::Stale)
    };
    let held = nodes.iter().filter(is_serving).map(|node| Some(node.part.as_ref()?.slices));
    let proofs = match slicing.gap(held) {
        Some(gap) => style(format!("no proof server for slices {gap}")).red().to_string(),
        None => "every slice has a proof server".to_owned(),
    };
    let auditors = auditors(nodes);
    let whole = auditors.values().filter(|&&is_running| is_running).count();
    format!("\n{proofs}, {whole} of {} auditors have all their parts running", auditors.len())
}

fn row(node: &NodeStatus, width: usize) -> String {
    let state = style(format!("{:7}", node.state));
    let state = match node.state {
        State::Ready => state.green(),
        State::Joining | State::Stale => state.yellow(),
        State::Halted | State::Down => state.red(),
    };
    let batch = node.batch.map_or("-".to_owned(), |batch| batch.to_string());
    let root = harmless(node.root.as_deref().unwrap_or("-"));
    let range = node.part.as_ref().map(|part| match &part.of {
        Some(auditor) => format!("slices {} for {auditor}", part.slices),
        None => format!("slices {}", part.slices),
    });
    let remarks = [node.leader.then_some("leader"), range.as_deref(), node.detail.as_deref()];
    let remarks = remarks.into_iter().flatten();
    let remarks = harmless(&remarks.collect::<Vec<_>>().join("; "));
    let NodeStatus { name, role, .. } = node;
    let row = format!(
        "{name:width$}  {role:13}  {state}  {batch:>9}  {root:ROOT_DIGITS$.ROOT_DIGITS$}  {remarks}"
    );
    row.trim_end().to_owned()
}
