//! `upgrade`: moving a cluster of an earlier release to a store.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use rootbook_admin::{Platform, RealPlatform};
use rootbook_migrate::{Migration, UpgradeFlags, Upgraded, upgrade_nodes};
use serde_json::json;

use super::ClusterFlag;
use super::anchor::Report;
use crate::output::Output;

const AHEAD: &str =
    "The bulk is copied. Stop all nodes but the auditors, and run this without --ahead.";
const NO_HISTORY: &str = "No disk here has any history, so the store has none yet. Where the servers run, \
    run `rootbook upgrade --node FOLDER`, and then this again. If their disks are lost, run `rootbook restore`.";

#[derive(Args)]
pub struct Upgrade {
    /// The cluster folder
    #[arg(
        short,
        long,
        value_name = "DIR",
        env = "ROOTBOOK_CLUSTER",
        required_unless_present = "node"
    )]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    flags: UpgradeFlags,
    /// Go on without this node's history, and leave its disk as it is
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with = "node")]
    without: Vec<String>,
    /// In place of -c: a server's folder, on a machine that has no cluster folder
    #[arg(long, value_name = "FOLDER", num_args = 1..)]
    node: Vec<PathBuf>,
    /// As for `rootbook node`
    #[arg(long, value_name = "FOLDER", requires = "node")]
    data: Option<PathBuf>,
}

impl Upgrade {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let Self { cluster, flags, without, node, data } = self;
        let cluster = cluster.filter(|_| node.is_empty()).map(|path| ClusterFlag { path });
        let mut report = Report::default();
        let mut anchoring = None;
        let Upgraded { kept, moved, edited, losses } = if let Some(cluster) = &cluster {
            let (named, upgraded) =
                Migration::open(&cluster.path)?.upgrade(&flags, &without).await?;
            anchoring = Some(named);
            upgraded
        } else {
            let platform: Arc<dyn Platform> = Arc::new(RealPlatform);
            upgrade_nodes(&platform, &node, data.as_deref(), &flags).await?
        };
        if !moved.is_empty() {
            report.lines.push(format!("Moved the history of {}.", moved.join(", ")));
        }
        report.add_history(kept.as_ref(), None, None);
        report.lines.extend(losses.iter().map(|loss| format!("Not moved: {loss}")));
        let edited = Vec::from_iter(edited.iter().map(|path| path.to_string_lossy()));
        report.lines.extend(edited.iter().map(|path| format!("Took old settings out of {path}")));
        report.add_fields(json!({"moved": moved, "not_moved": losses, "edited": edited}));
        if let Some((anchoring, cluster)) = anchoring.zip(cluster) {
            report.add_anchor(&cluster.path, &anchoring)?;
            let more = if flags.ahead { " --ahead" } else { "" };
            let section = &anchoring.section;
            let store = section.places().store.under(&section.base(&cluster.path));
            report.lines.extend(anchoring.elsewhere.iter().map(|(name, host)| {
                format!(
                    "For {name}, unless that is done, run on {host}: rootbook upgrade --node FOLDER --store {store}{more}"
                )
            }));
        }
        let last_step = match kept {
            _ if flags.ahead => AHEAD,
            None => NO_HISTORY,
            Some(_) => "Start the nodes with this release.",
        };
        report.print(last_step, output)
    }
}
