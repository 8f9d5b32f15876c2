//! `limits` and `approve`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use rootbook_books::{Input, LIMITS_COLUMNS, OTHER_ASSETS, read_batch, read_limits};
use rootbook_client::submit::api::{Approval, KeptApproval};
use rootbook_client::submit::{AssetLimits, BatchLimits, MAX_ROWS, approval_digest};
use rootbook_control::{Approver, Control};
use rootbook_protocol::{Amount, BatchId};
use serde_json::{Value, json};

use super::{ClusterFlag, NotationFlag};
use crate::input::{in_file, name_of};
use crate::output::{Output, counted, time};

#[derive(Args)]
#[command(
    after_long_help = "The file is CSV. Each limit is about an asset's total over all accounts:
  asset,most_in,most_out,most_owed,balanced
  BTC,500,500,45000,yes
  *,1000000,,,no

most_in and most_out are for one batch, and an empty cell is no limit. With balanced, the total
must move by exactly the flow that the batch states. * is every other asset: without it, a batch
that names one is rejected. A header with no rows removes all limits."
)]
pub struct Limits {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Put these in place of all the present limits; - for standard input
    #[arg(long, value_name = "FILE")]
    set: Option<PathBuf>,
    /// List every approval and withdrawal that the store has instead, and the ids whose approval is in force
    #[arg(long, conflicts_with = "set")]
    approvals: bool,
}

impl Limits {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.control()?;
        if self.approvals {
            return list_approvals(&cluster, output).await;
        }
        let limits = match &self.set {
            None => cluster.rules().await?.limits,
            Some(path) => {
                let limits =
                    Input::open(path).and_then(read_limits).with_context(|| name_of(path))?;
                cluster.set_limits(limits.clone()).await?;
                limits
            }
        };
        let rows = Vec::from_iter(rows(&limits).map(in_json));
        output.print(json!({ "limits": rows }), in_csv(&limits))
    }
}

fn rows(limits: &BatchLimits) -> impl Iterator<Item = (&str, &AssetLimits)> {
    let listed = limits.listed.iter().map(|(asset, limits)| (asset.as_str(), limits));
    listed.chain(limits.others.iter().map(|limits| (OTHER_ASSETS, limits)))
}

fn in_json((asset, limits): (&str, &AssetLimits)) -> Value {
    let AssetLimits { most_in, most_out, most_owed, balanced } = limits;
    json!({
        "asset": asset, "most_in": most_in, "most_out": most_out, "most_owed": most_owed,
        "balanced": balanced,
    })
}

/// As `--set` takes them.
fn in_csv(limits: &BatchLimits) -> String {
    if limits.is_empty() {
        return "There are no limits. `rootbook limits --help` shows how to set some.".into();
    }
    let line = |(asset, limits): (&str, &AssetLimits)| {
        let cell = |most: Option<Amount>| most.map(|it| it.to_string()).unwrap_or_default();
        let cells = [limits.most_in, limits.most_out, limits.most_owed].map(cell).join(",");
        format!("\n{asset},{cells},{}", if limits.balanced { "yes" } else { "no" })
    };
    LIMITS_COLUMNS.join(",") + &String::from_iter(rows(limits).map(line))
}

async fn list_approvals(cluster: &Control, output: Output) -> Result<ExitCode> {
    let (approvals, in_force) = (cluster.approvals().await?, cluster.approved_ids().await?);
    let mut lines = Vec::from_iter(approvals.iter().map(describe));
    let is_listed = |id: &&BatchId| approvals.iter().any(|it| it.id == **id && it.mark.is_some());
    for id in in_force.iter().flatten().filter(|id| !is_listed(id)) {
        lines.push(format!("id {id}, approved, but the store has lost when and by whom"));
    }
    lines.push(match &in_force {
        None => "No leader says which approvals are in force, and the store may lack some.".into(),
        Some(_) if lines.is_empty() => "The store has no approval, and none is in force.".into(),
        Some(ids) => format!("In force: {}.", listed(ids)),
    });
    output.print(json!({ "approvals": approvals, "in_force": in_force }), lines.join("\n"))
}

fn listed(ids: &BTreeSet<BatchId>) -> String {
    let ids = Vec::from_iter(ids.iter().map(BatchId::to_string));
    if ids.is_empty() { "none".into() } else { ids.join(", ") }
}

fn describe(KeptApproval { id, mark, time_ms, by, key }: &KeptApproval) -> String {
    let done = if mark.is_some() { "approved" } else { "withdrawn" };
    format!("id {id}, {done} at {}, by {by} with the key {key}", time(*time_ms))
}

#[derive(Args)]
pub struct Approve {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The batch's rows, in any order, as CSV or JSON Lines; - for standard input
    #[arg(required_unless_present = "withdraw")]
    file: Option<PathBuf>,
    /// The id that it will be submitted under
    #[arg(long, value_name = "N")]
    id: BatchId,
    /// Take back every approval of that id instead, unless its batch is saved
    #[arg(long, conflicts_with = "file")]
    withdraw: bool,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Approve {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let approver = Approver::open(&self.cluster.path).await?;
        let Some(file) = &self.file else { return withdraw(&approver, self.id, output).await };
        let batch = read_batch(self.notation.open(file)?, MAX_ROWS);
        let rows = batch.map_err(|error| in_file(error.into(), file))?.rows;
        let digest = approval_digest(rows.kind(), rows.read()?);
        let approved = approver.approve(Approval { id: self.id, rows: Some(digest) }).await?;
        let text = format!(
            "approved: id {} may pass the limits with just that file's {}. Submit it again, unless a \
             spool or a connector is waiting to.",
            self.id,
            counted(rows.count().into(), "row", "rows")
        );
        output.print(json!({ "id": self.id, "rows": rows.count(), "approved": approved }), text)
    }
}

/// It names the other ids, so that a mistyped one shows.
async fn withdraw(approver: &Approver, id: BatchId, output: Output) -> Result<ExitCode> {
    let approved = approver.approve(Approval { id, rows: None }).await?;
    let others = listed(&approved);
    let text = format!("withdrawn: id {id} has no approval. Ids that still have one: {others}.");
    output.print(json!({ "id": id, "approved": approved }), text)
}
