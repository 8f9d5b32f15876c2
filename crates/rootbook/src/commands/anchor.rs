//! `anchor`: moving a ledger to another store, or going on after the loss of its own.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use rootbook_admin::{Anchoring, Discreet, StoreFlags};
use rootbook_objects::Location;
use rootbook_protocol::BatchNumber;
use rootbook_recovery::{OldAnchor, Recovery};
use rootbook_store::{Kept, Run};
use serde_json::{Map, Value, json};

use super::ClusterFlag;
use crate::logging::show_warnings;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Anchor {
    /// Found the next anchor, with the ledger nodes stopped. The old one is closed, and --store moves the history too
    Found(Found),
}

#[derive(Args)]
pub struct Found {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    places: StoreFlags,
    /// The anchor or some history is gone for good. The nodes' disks refill what they can
    #[arg(long)]
    lost: bool,
    /// The slot that a ledger node or `restore` has found missing. A shortened anchor looks sound
    #[arg(long, value_name = "SLOT", requires = "lost")]
    lacks: Option<u64>,
    /// The old store or anchor, if it is silent or denies access and will never be read again
    #[arg(long, value_name = "URL", requires = "lost", value_parser = Discreet)]
    gone: Vec<Location>,
}

impl Anchor {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let Self::Found(Found { cluster, places, lost, lacks, gone }) = self;
        show_warnings();
        let old = match lacks {
            Some(slot) => OldAnchor::Lacking(slot),
            None if lost => OldAnchor::Lost,
            None => OldAnchor::Readable,
        };
        let opened = Recovery::open(&cluster.path)?;
        let anchoring = opened.found_next_anchor(&places, old, &gone).await?;
        let mut report = Report::default();
        let unstored = if lost { opened.unstored_batches().await? } else { None };
        let first_floor = opened.history()?.first_floor().await;
        let end = unstored.map(|(stored, _)| stored);
        report.add_history(opened.kept().await?.as_ref(), first_floor, end);
        report.add_anchor(&cluster.path, &anchoring)?;
        report.lines.extend(anchoring.elsewhere.iter().map(|(name, host)| {
            let own = cluster.path.join(name).join("node.toml");
            match rootbook_io::is_there(&own).unwrap_or(true) {
                true => format!(
                    "Copy {} to {host}, or only its [store] section into the file there.",
                    own.display()
                ),
                // It joined by a token.
                false => format!(
                    "In {name}'s node.toml on {host}, replace the [store] section with the one in {}.",
                    cluster.path.join("exchange/store.toml").display()
                ),
            }
        }));
        if let Some((stored, saved)) = unstored {
            report.add_fields(json!({"stored": stored, "saved": saved}));
            report.lines.push(format!(
                "The store lacks {}, and no ledger node's disk is here. Before all else, copy out what was written, run `rootbook upgrade --node FOLDER --ahead` where those disks are, and then this again, which names any gap. If you have done that, or the disks are lost, go on.",
                batches(stored + 1, saved)
            ));
        }
        if lost && report.fields.contains_key("runs") {
            report.lines.push(format!(
                "If you have a backup, first run `rootbook restore -c {} BACKUP`, which brings back its holds, retention and older batches.",
                cluster.path.display()
            ));
        }
        let last_step = match (report.fields.contains_key("runs"), places.store) {
            (false, _) => {
                "The store has no history. If ledger nodes have their disks on other machines, first copy out what was written, run `rootbook upgrade --node FOLDER --ahead` there, and then this again with --lost. If those are lost, run `rootbook restore` with a backup. For an earlier release, run `rootbook upgrade`."
            }
            (true, None) => "Start the ledger nodes.",
            (true, Some(_)) => {
                "Start the ledger nodes, and restart the relays, proof servers and keepers."
            }
        };
        let code = report.print(last_step, output)?;
        if lost {
            // Last, so that no ledger stays stopped while years of history are read.
            opened.require_whole_history().await.context("the ledger can go on")?;
        }
        Ok(code)
    }
}

/// What a command has made of the store.
#[derive(Default)]
pub(super) struct Report {
    pub lines: Vec<String>,
    fields: Map<String, Value>,
}

impl Report {
    pub fn add_fields(&mut self, fields: Value) {
        self.fields.extend(fields.as_object().cloned().unwrap_or_default());
    }

    /// The batches from `first_floor` to the floor have expired. `end` is the store's last batch, if
    /// later ones were saved.
    pub fn add_history(
        &mut self,
        kept: Option<&Kept>,
        first_floor: Option<BatchNumber>,
        end: Option<BatchNumber>,
    ) {
        let Some(Kept { policy, .. }) = kept else { return };
        let mut runs = Vec::new();
        let mut next = BatchNumber::GENESIS;
        if first_floor.is_some_and(|first| first < policy.floor()) {
            next = policy.floor();
            self.lines.push(format!("Expired: every batch before {next} that is not pinned."));
        }
        for Run { base, last, .. } in policy.runs() {
            if next < base {
                self.lines.push(format!("Gap: {} cannot be rebuilt.", batches(next, base - 1)));
            }
            self.lines.push(match last.or(end) {
                Some(last) => format!("Kept: {}.", batches(base, last)),
                None => format!("Kept: every batch from {base} on."),
            });
            runs.push(json!({"from": base, "to": last}));
            next = last.unwrap_or(base) + 1;
        }
        let holds = Vec::from_iter(policy.holds().map(|(batch, _)| batch));
        self.add_fields(json!({"runs": runs, "holds": holds, "keep_ms": policy.keep_ms()}));
    }

    pub fn add_anchor(&mut self, cluster: &Path, anchoring: &Anchoring) -> Result<()> {
        let Anchoring { section, written, elsewhere } = anchoring;
        let generation = section.anchor_id().generation;
        let places = section.places();
        let base = section.base(cluster);
        let anchor = places.of_anchor(generation)?.under(&base);
        self.lines.push(format!("The anchor is in `{anchor}`."));
        self.lines.extend(written.iter().map(|path| format!("Wrote {}", path.display())));
        if !written.is_empty() {
            self.lines.push("Copy exchange/store.toml into every other copy of exchange/.".into());
        }
        if !elsewhere.is_empty() && !anchor.is_outside() {
            let store = places.store.under(&base);
            self.lines.push(format!(
                "Copy the folder `{store}` to where the servers run, unless it is there already."
            ));
        }
        self.add_fields(json!({
            "store": places.store.under(&base),
            "anchor": anchor,
            "generation": generation,
            "written": Vec::from_iter(written.iter().map(|path| path.to_string_lossy())),
            "copy_to": elsewhere,
        }));
        Ok(())
    }

    pub fn print(mut self, last_step: &str, output: Output) -> Result<ExitCode> {
        self.lines.push(last_step.to_owned());
        output.print(Value::Object(self.fields), self.lines.join("\n"))
    }
}

fn batches(first: BatchNumber, last: BatchNumber) -> String {
    if first == last { format!("batch {first}") } else { format!("batches {first} to {last}") }
}
