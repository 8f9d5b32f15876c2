//! `totals --follow`: each batch's totals as it is published, held against any reserves.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use rootbook_admin::{Alert, LiveTotals, Reserves};
use rootbook_protocol::{BatchNumber, Header, Owed};
use serde_json::json;
use tokio::time::timeout;
use tracing::Level;

use super::owed::{fields, line_of};
use crate::input::{name_of, read_text};
use crate::output::{Output, note, note_at};

/// After this it says, once, that nothing comes.
const QUIET: Duration = Duration::from_secs(10);

/// It ends only on an error. `source` says who must be running.
pub async fn follow(
    mut batches: LiveTotals,
    source: &str,
    reserves: Option<&Path>,
    output: Output,
) -> Result<ExitCode> {
    let mut file = reserves.map(ReservesFile::open).transpose()?;
    let mut last: Option<(BatchNumber, Vec<Owed>)> = None;
    let mut standing = Vec::new();
    loop {
        let (header, totals) = match timeout(QUIET, batches.next()).await {
            Ok(batch) => batch?,
            Err(_) => {
                let seconds = QUIET.as_secs();
                note(format_args!(
                    "no batch for {seconds} s: the ledger is idle, or {source} down"
                ));
                batches.next().await?
            }
        };
        let Header { batch, .. } = header;
        if let Some(first) = last.as_ref().map(|(last, _)| *last + 1).filter(|&it| it < batch) {
            let text = format!(
                "batches {first} to {} were missed. `totals --batch N` gives each of them",
                batch - 1
            );
            note_at(Level::WARN, text);
        }
        let mut fields = fields(&header, &totals);
        if let Some(file) = &mut file {
            let before = last.as_ref().map(|(_, totals)| &totals[..]);
            let alerts = file.current().alerts(before, &totals);
            fields["alerts"] = json!(alerts);
            for alert in alerts.iter().filter(|alert| is_news(alert, &standing)) {
                note_at(Level::ERROR, format_args!("ALERT at batch {batch}: {alert}"));
            }
            standing = alerts;
        }
        output.print(fields, line_of(&header, &totals))?;
        last = Some((batch, totals));
    }
}

/// A total that stays over its reserves is not said again twice a second.
fn is_news(alert: &Alert, standing: &[Alert]) -> bool {
    let over = |alert: &Alert| match alert {
        Alert::OverReserves { asset, .. } => Some(*asset),
        Alert::Jump { .. } => None,
    };
    over(alert).is_none_or(|asset| standing.iter().all(|old| over(old) != Some(asset)))
}

/// Reserves move too, so a file is read again for each batch.
struct ReservesFile<'a> {
    path: &'a Path,
    reserves: Reserves,
    complaint: Option<String>,
}

impl<'a> ReservesFile<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        let reserves = read_text(path)?.parse::<Reserves>().with_context(|| name_of(path))?;
        Ok(Self { path, reserves, complaint: None })
    }

    fn current(&mut self) -> &Reserves {
        // A pipe can be read only once.
        match self.path.is_file().then(|| Self::open(self.path)) {
            Some(Ok(file)) => *self = file,
            Some(Err(error)) => {
                let complaint = format!("{error:#}. The reserves from before stay in force");
                if self.complaint.as_ref() != Some(&complaint) {
                    note_at(Level::WARN, self.complaint.insert(complaint));
                }
            }
            None => {}
        }
        &self.reserves
    }
}
