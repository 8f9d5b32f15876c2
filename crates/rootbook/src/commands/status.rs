//! `status`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use console::{Term, style, truncate_str};
use rootbook_admin::SiteStatus;
use rootbook_admin::monitor::Survey;
use rootbook_client::status::{ClusterStatus, auditors};
use rootbook_protocol::Slicing;
use rootbook_rpc::{NodeStatus, Role, State};
use serde::Serialize;
use tokio::time::sleep;

use super::ClusterFlag;
use crate::output::{Output, harmless, note};

const ROOT_DIGITS: usize = 16;
const WATCH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Look again every second, until Ctrl-C. With --json, print a line each time
    #[arg(long, short)]
    watch: bool,
}

#[derive(Serialize)]
struct Fields<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sites: Vec<SiteStatus>,
}

impl Status {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.open()?;
        let (transport, slicing) = (cluster.transport()?, cluster.slicing()?);
        let redraws = self.watch && !output.json && Term::stdout().is_term();
        tokio::spawn(cluster.keep_current(transport.clone()));
        loop {
            let (survey, next) =
                (Survey::settled(|| Survey::take(&transport)), sleep(WATCH_PERIOD));
            let survey = survey.await;
            let status = &survey.status;
            let is_ready = |name: &str| {
                status.nodes.iter().any(|it| it.name == name && it.state == State::Ready)
            };
            let sites = cluster.site_statuses(is_ready).unwrap_or_else(|error| {
                note(format_args!("Sites are unknown: {error:#}."));
                Vec::new()
            });
            let text = table(&survey, &sites, slicing);
            let code = output
                .print(Fields { status, sites }, if redraws { screen(&text) } else { text })?;
            if !self.watch {
                return Ok(code);
            }
            next.await;
        }
    }
}

/// Draws over the last screen, since clearing it first would flicker, and never scrolls.
fn screen(text: &str) -> String {
    const HOME: &str = "\x1b[H";
    const CLEAR_LINE: &str = "\x1b[K";
    const CLEAR_BELOW: &str = "\x1b[J";
    let (height, width) = Term::stdout().size();
    let (count, room) = (text.lines().count(), usize::from(height).saturating_sub(2));
    let fit = |line| truncate_str(line, usize::from(width).saturating_sub(1), "…");
    let lines = text.lines().take(room).map(|line| format!("{}{CLEAR_LINE}\n", fit(line)));
    let rest = if count > room { format!("and {} more", count - room) } else { String::new() };
    format!("{HOME}{}{rest}{CLEAR_BELOW}", lines.collect::<String>())
}

fn table(survey: &Survey, sites: &[SiteStatus], slicing: Slicing) -> String {
    let status = &survey.status;
    let head = match status {
        ClusterStatus { batch: Some(batch), root: Some(root), id: Some(id), .. } => {
            format!("batch {batch}, id {id}, root {}", harmless(root))
        }
        _ => "no node tells of any batch".to_owned(),
    };
    let ready = status.nodes.iter().filter(|node| node.state == State::Ready).count();
    let leader = match status.nodes.iter().find(|node| node.leader) {
        Some(NodeStatus { name, state: State::Ready, .. }) => format!("{name} leads"),
        Some(NodeStatus { name, .. }) => format!("{name} leads but takes no batch yet"),
        None => "no leader".to_owned(),
    };
    let width = status.nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    let versions = status.nodes.iter().map(|node| version_of(node).chars().count());
    let version_width = versions.max().unwrap_or(0).max("VERSION".len());
    let columns = format!(
        "{:width$}  {:13}  {:7}  {:>9}  {:ROOT_DIGITS$}  VERSION",
        "NODE", "ROLE", "STATE", "BATCH", "ROOT"
    );
    let mut lines = vec![
        head,
        format!(
            "{ready} of {} nodes ready, {leader}{}{}{}{}{}\n",
            status.nodes.len(),
            pace(survey),
            stored(status),
            troubled(&status.nodes),
            coverage(&status.nodes, slicing),
            String::from_iter(sites.iter().map(site_line))
        ),
        style(columns).bold().to_string(),
    ];
    lines.extend(
        status
            .nodes
            .iter()
            .map(|node| row(node, survey.latencies_ms.get(&node.name), width, version_width)),
    );
    lines.join("\n")
}

fn site_line(site: &SiteStatus) -> String {
    let verdict = match site.loss() {
        Some(loss) => style(format!("no {loss} without it")).yellow().to_string(),
        None => "the others can do without it".to_owned(),
    };
    format!("\nsite {}: {} of {} nodes ready, {verdict}", site.name, site.ready, site.nodes.len())
}

fn pace(survey: &Survey) -> String {
    let Some(age_ms) = survey.root_age_ms else { return String::new() };
    let cosigned = survey.roots.iter().find_map(|root| Some((root.batch, root.cosigned_ms?)));
    let cosigned =
        cosigned.map(|(batch, ms)| format!("; batch {batch} was cosigned after {ms} ms"));
    format!("\nthe newest root is {:.1} s old{}", age_ms as f64 / 1e3, cosigned.unwrap_or_default())
}

fn stored(status: &ClusterStatus) -> String {
    match status.stored.zip(status.stored_id) {
        Some((batch, id)) => format!("\nstored up to batch {batch}, id {id}"),
        None => "\nno ledger node can tell what is stored".to_owned(),
    }
}

/// At the top, because a terminal may have no room for their rows.
fn troubled(nodes: &[NodeStatus]) -> String {
    let line = |state| {
        let names = nodes.iter().filter(|node| node.state == state).map(|node| node.name.as_str());
        let names = names.collect::<Vec<_>>().join(", ");
        (!names.is_empty()).then(|| format!("\n{}", style(format!("{state}: {names}")).red()))
    };
    [State::Halted, State::Down].into_iter().filter_map(line).collect()
}

/// With key ranges, a count of nodes does not say whether the cluster can do its job.
fn coverage(nodes: &[NodeStatus], slicing: Slicing) -> String {
    if nodes.iter().all(|node| node.part.is_none() || node.role == Role::Worker) {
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

fn version_of(node: &NodeStatus) -> String {
    harmless(node.version.as_deref().unwrap_or("-")).to_string()
}

fn row(node: &NodeStatus, latency_ms: Option<&u64>, width: usize, version_width: usize) -> String {
    let state = style(format!("{:7}", node.state));
    let state = match node.state {
        State::Ready => state.green(),
        State::Joining | State::Stale => state.yellow(),
        State::Halted | State::Down => state.red(),
    };
    let batch = node.batch.map_or("-".to_owned(), |batch| batch.to_string());
    let root = harmless(node.root.as_deref().unwrap_or("-"));
    let range = node.part.as_ref().map(|part| match &part.of {
        Some(whole) => format!("slices {} for {whole}", part.slices),
        None => format!("slices {}", part.slices),
    });
    let latency = latency_ms.map(|ms| format!("cosigned after {ms} ms"));
    let remarks = [
        node.leader.then_some("leader"),
        range.as_deref(),
        latency.as_deref(),
        node.detail.as_deref(),
    ];
    let remarks = remarks.into_iter().flatten();
    let remarks = harmless(&remarks.collect::<Vec<_>>().join("; "));
    let NodeStatus { name, role, .. } = node;
    let version = version_of(node);
    let row = format!(
        "{name:width$}  {role:13}  {state}  {batch:>9}  {root:ROOT_DIGITS$.ROOT_DIGITS$}  {version:version_width$}  {remarks}"
    );
    row.trim_end().to_owned()
}
