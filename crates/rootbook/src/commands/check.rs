//! `check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use rootbook_recovery::Damage;

use super::threads::on_this_thread;
use crate::logging::show_warnings;
use crate::not_known::NOT_KNOWN;
use crate::output::{Output, counted};
use crate::paths::DataFlag;

const NODE_ADVICE: &str = "A node repairs itself from its peers when it runs. It does not repair an \
    auditor's older headers in data/headers/, or a file in data/last-batches/ or data/papers/, which \
    it does without, nor another ledger's files, nor the anchor. ";
const STORE_ADVICE: &str = "Ledger nodes mend an object in the store if others have the same \
    history. Put any other back from a backup.";
const END_ADVICE: &str = "What it lacks is lost there, or not stored yet. Running ledger nodes \
    store it, so keep their disks and the submitted files, and check again.";

#[derive(Args)]
pub struct Check {
    /// A node's folder, or a cluster folder for all of its nodes
    #[arg(value_name = "DIR[/NAME]")]
    path: PathBuf,
    #[command(flatten)]
    data: DataFlag,
    /// Read only the history in the cluster's store, even in a bucket or while the nodes run
    #[arg(long, conflicts_with = "data")]
    store: bool,
}

impl Check {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let checked = if self.store {
            show_warnings();
            on_this_thread(rootbook_recovery::check_store(&self.path))?
        } else {
            on_this_thread(rootbook_recovery::check(&self.path, self.data.path()))?
        };
        let spot = |Damage { file, offset, problem, .. }: &Damage| {
            format!("{} at byte {offset}: {problem}", file.display())
        };
        let nodes = counted(checked.nodes.len() as u64, "node", "nodes");
        let nodes = match (self.store, checked.stored) {
            (true, Some(batch)) => format!("the store, up to batch {batch}"),
            (true, None) => "the store".into(),
            (false, Some(_)) => format!("{nodes} and the store"),
            (false, None) => nodes,
        };
        let is_sound = checked.damage.is_empty() && checked.unread.is_empty();
        let unchecked = |file: &PathBuf| format!("{} was not checked.", file.display());
        let mut lines = Vec::from_iter(checked.unchecked.iter().map(unchecked));
        if is_sound && checked.saved.is_none() {
            let rest = if lines.is_empty() { "" } else { "the rest of " };
            lines.push(format!("No damage in {rest}{nodes}."));
            return output.print(&checked, lines.join("\n"));
        }
        lines.extend(checked.damage.iter().map(spot));
        if !checked.damage.is_empty() {
            let count = counted(checked.damage.len() as u64, "damaged spot", "damaged spots");
            let of_nodes = if self.store { "" } else { NODE_ADVICE };
            lines.push(format!("{count} in {nodes}. {of_nodes}{STORE_ADVICE}"));
        }
        lines
            .extend(checked.unread.iter().map(|why| format!("The history was not checked: {why}")));
        lines.extend(checked.saved.zip(checked.stored).map(|(saved, stored)| {
            format!("The store ends at batch {stored}, but batch {saved} is saved. {END_ADVICE}")
        }));
        output.print(&checked, lines.join("\n"))?;
        Ok(if is_sound { ExitCode::from(NOT_KNOWN) } else { ExitCode::FAILURE })
    }
}
