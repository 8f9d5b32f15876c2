//! `pins`, `pin` and `unpin`: which batches stay provable after they leave the latest roots.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use clap::Args;
use indicatif::DecimalBytes;
use jiff::{Span, Timestamp};
use rootbook_admin::{Pinned, Survey, Unpinned};
use rootbook_history::{Listed, Order};
use rootbook_io::Knowledge;
use rootbook_protocol::BatchNumber;
use serde_json::json;

use super::{Asker, AskerFlags, BatchFlags, calendar, describe};
use crate::commands::ClusterFlag;
use crate::output::{Output, counted, harmless, note, time, with_causes};

/// The reasons come from other machines.
fn made_harmless(error: anyhow::Error) -> anyhow::Error {
    anyhow!(harmless(&with_causes(&error)))
}

fn until(until_ms: u64) -> String {
    if until_ms >= Order::FOR_EVER { "unpinned".into() } else { time(until_ms) }
}

#[derive(Args)]
pub struct Pins {
    #[command(flatten)]
    asker: AskerFlags,
}

impl Pins {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let asker = self.asker.open().await?;
        let (survey, newest) = (
            Survey::take(asker.past.transport()).await.map_err(made_harmless)?,
            asker.past.furthest_held().await?,
        );
        let rows = survey.pins(newest.slicing);
        // Newest first, for as long as each base leads to the batch before the next.
        let (archived, mut archived_from) = (asker.past.archived().await, None::<BatchNumber>);
        for base in survey.bases(newest.slicing).into_iter().rev() {
            let last = archived_from.map_or(newest.batch, |next| next - 1);
            if archived.replays(base, last).await != Knowledge::Has(()) {
                break;
            }
            archived_from = Some(base);
        }

        let mut text = format!(
            "{:>10}  {:20}  {:20}  copies  cosigners  {:>9}\n",
            "batch", "closed", "kept until", "on disk"
        );
        for row in &rows {
            let Pinned { batch, copies, cosigners, .. } = row;
            let (closed, kept) = (time(row.time_ms), until(row.until_ms));
            let remark = match &row.trouble {
                Some(trouble) => format!("  {}", harmless(trouble)),
                None if *copies == 0 => "  being written".into(),
                None if !row.is_cosigned => "  too few cosignatures for a receipt".into(),
                None => String::new(),
            };
            let size = DecimalBytes(row.bytes).to_string();
            text += &format!(
                "{batch:>10}  {closed:20}  {kept:20}  {copies:>6}  {cosigners:>9}  {size:>9}{remark}\n"
            );
        }
        text += &match archived_from {
            Some(first) => format!("Every batch from {first} to {} can be rebuilt.", newest.batch),
            None => {
                "The archive reaches no pin: only pinned and recent batches can be rebuilt.".into()
            }
        };
        let runs = archived.reach(survey.bases(newest.slicing));
        let is_earlier = |[first, last]: &&[BatchNumber; 2]| {
            first < last && archived_from.is_none_or(|from| *last < from)
        };
        for [first, last] in runs.iter().filter(is_earlier) {
            text += &format!("\nSo can {first} to {last}. The deltas that follow are missing.");
        }
        for (node, catalog) in &survey.ledgers {
            for Listed { batch, trouble, .. } in &catalog.pins {
                if let Some(trouble) = trouble.as_deref().map(harmless) {
                    text += &format!("\n{} cannot pin batch {batch}: {trouble}", node.name());
                }
            }
        }
        let missing = survey.missing(calendar::unix_ms(Timestamp::now()));
        for batch in &missing {
            text +=
                &format!("\nBatch {batch} was ordered pinned, but no node that answers has it.");
        }
        if !survey.silent.is_empty() {
            text += &format!("\nNo answer from {}.", survey.silent.join(", "));
        }
        let fields = json!({
            "pins": rows,
            "archived_from": archived_from,
            "rebuildable": runs,
            "missing": missing,
            "newest": newest.batch,
            "silent": survey.silent,
        });
        output.print(fields, text)
    }
}

#[derive(Args)]
pub struct Pin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    batch: BatchFlags,
    /// For how long from now, such as 90days or 7years. It never shortens a pin [default: until it is unpinned]
    #[arg(long, value_name = "PERIOD", value_parser = calendar::parse_period)]
    keep: Option<Span>,
}

impl Pin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.open()?;
        let header = self.batch.find(&Asker::exchange(cluster.clone())?.past).await?;
        let end = self.keep.and_then(|period| calendar::end_of(period, Timestamp::now()));
        let until_ms = end.map_or(Order::FOR_EVER, |end| end.as_millisecond() as u64);
        let row = cluster.pin(header.batch, until_ms).await.map_err(made_harmless)?;
        let text = format!(
            "Pinned until {}, with {} so far.\n{}",
            until(row.until_ms),
            counted(row.copies as u64, "whole copy", "whole copies"),
            describe(&header)
        );
        output.print(row, text)
    }
}

#[derive(Args)]
pub struct Unpin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[arg(long, value_name = "N")]
    batch: BatchNumber,
}

impl Unpin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let batch = self.batch;
        let Unpinned { base_until_ms, silent } =
            self.cluster.open()?.unpin(batch).await.map_err(made_harmless)?;
        if !silent.is_empty() {
            note(format_args!("{} will hear of it from the others", silent.join(", ")));
        }
        let files = match base_until_ms.map(time) {
            Some(end) => format!("stay until {end}, since later batches may have no other base"),
            None => "go, unless the schedule keeps it or it is a base".into(),
        };
        let text = format!("Batch {batch} is unpinned. Its files {files}.");
        output.print(json!({ "batch": batch, "base_until_ms": base_until_ms }), text)
    }
}
