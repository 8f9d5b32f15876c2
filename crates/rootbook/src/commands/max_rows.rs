//! `max-rows`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use rootbook_control::{Raised, Raising};
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct MaxRows {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The new limit. It can never fall again
    #[arg(value_name = "N")]
    rows: Option<u32>,
    /// Do not wait until the nodes have restarted. Until they have, large batches may be slow
    #[arg(long, requires = "rows")]
    now: bool,
}

impl MaxRows {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.control()?;
        let Some(rows) = self.rows else {
            let max_rows = cluster.learn_max_rows().await?;
            return output.print(json!({ "max_rows": max_rows }), limit(max_rows));
        };
        let raising = if self.now { Raising::Now } else { Raising::OnceNodesAreSized };
        let raised = cluster.raise_max_rows(rows, raising).await?;
        output.print(&raised, advice(&raised, rows))?;
        Ok(if raised.max_rows >= rows { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn limit(max_rows: u32) -> String {
    format!("A batch may have {max_rows} rows.")
}

fn advice(Raised { max_rows, edited, to_restart }: &Raised, rows: u32) -> String {
    let mut lines = vec![limit(*max_rows)];
    lines.extend(edited.iter().map(|file| format!("Edited {}", file.display())));
    if !to_restart.is_empty() {
        lines.push(format!(
            "These are sized for fewer than {rows}: {}.\nGive each its node.toml, with \
             `settings.replica.store.largest_batch = {rows}`, and restart them one at a time.",
            to_restart.join(", ")
        ));
    }
    lines.push(match *max_rows < rows {
        true => "Then run this again.".to_owned(),
        false => format!(
            "Run `rootbook max-rows` on every other copy of this folder, and restart any `stream`.\n\
             Auditors keep up best if they too restart with `largest_batch = {rows}`."
        ),
    });
    lines.join("\n")
}
