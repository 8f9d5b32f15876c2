//! `status`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use console::{Term, style};
use rootbook_client::status::{ClusterStatus, status};
use rootbook_wire::{NodeStatus, State};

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
            let code = output.print(&status, table(&status))?;
            if !self.watch {
                return Ok(code);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            transport.set_roster(cluster.roster()?);
        }
    }
}

fn table(status: &ClusterStatus) -> String {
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
        format!("{ready} of {} nodes ready, {leader}\n", status.nodes.len()),
        style(columns).bold().to_string(),
    ];
    lines.extend(status.nodes.iter().map(|node| row(node, width)));
    lines.join("\n")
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
    let remarks = node.leader.then_some("leader").into_iter().chain(node.detail.as_deref());
    let remarks = harmless(&remarks.collect::<Vec<_>>().join("; "));
    let NodeStatus { name, role, .. } = node;
    let row = format!(
        "{name:width$}  {role:13}  {state}  {batch:>9}  {root:ROOT_DIGITS$.ROOT_DIGITS$}  {remarks}"
    );
    row.trim_end().to_owned()
}
