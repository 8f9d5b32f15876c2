//! `totals --follow`: each batch's totals as it is published, held against any reserves.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use rootbook_admin::LiveTotals;
use rootbook_protocol::{BatchNumber, Header, Owed};
use serde_json::json;
use tokio::time::timeout;
use tracing::Level;

use super::owed::{fields, line_of};
use super::reserves::Watch;
use crate::output::{Output, note, note_at};

/// Reserves can fall while the ledger is idle, so their file is read this often between batches.
const LOOK: Duration = Duration::from_secs(1);
/// After this it says, once, that nothing comes.
const QUIET: Duration = Duration::from_secs(10);

/// It ends only on an error. `source` says who must be running.
pub async fn follow(
    mut batches: LiveTotals,
    source: &str,
    mut watch: Option<Watch<'_>>,
    output: Output,
) -> Result<ExitCode> {
    let mut last: Option<(BatchNumber, Vec<Owed>)> = None;
    let mut idle = Duration::ZERO;
    loop {
        let Ok(next) = timeout(LOOK, batches.next()).await else {
            idle += LOOK;
            if idle == QUIET {
                let seconds = QUIET.as_secs();
                note(format_args!(
                    "no batch for {seconds} s: the ledger is idle, or {source} down"
                ));
            }
            if let Some((watch, (batch, totals))) = watch.as_mut().zip(last.as_ref()) {
                watch.raise_alerts(*batch, None, totals);
            }
            continue;
        };
        idle = Duration::ZERO;
        let (header, totals) = next?;
        let Header { batch, .. } = header;
        if let Some(first) = last.as_ref().map(|(last, _)| *last + 1).filter(|&it| it < batch) {
            let text = format!(
                "batches {first} to {} were missed. `totals --batch N` gives each of them",
                batch - 1
            );
            note_at(Level::WARN, text);
        }
        let mut fields = fields(&header, &totals);
        if let Some(watch) = &mut watch {
            let before = last.as_ref().filter(|(last, _)| *last + 1 == batch);
            let before = before.map(|(_, totals)| &totals[..]);
            fields["alerts"] = json!(watch.raise_alerts(batch, before, &totals));
            if let Some((since, earlier)) = last.as_ref().filter(|_| before.is_none()) {
                fields["moved_while_missed"] = watch.raise_moves(*since, earlier, batch, &totals);
            }
        }
        output.print(fields, line_of(&header, &totals))?;
        last = Some((batch, totals));
    }
}
