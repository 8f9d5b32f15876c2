//! `totals --follow`: each batch's totals as it is published, held against any reserves.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use rootbook_admin::{Alert, LiveTotals, Reserves};
use rootbook_protocol::{Asset, BatchNumber, Header, Owed};
use serde_json::{Value, json};
use tokio::time::timeout;
use tracing::Level;

use super::owed::{fields, line_of};
use crate::input::{name_of, read_text};
use crate::output::{Output, note, note_at};

/// Reserves can fall while the ledger is idle, so their file is read this often between batches.
const LOOK: Duration = Duration::from_secs(1);
/// After this it says, once, that nothing comes.
const QUIET: Duration = Duration::from_secs(10);

/// It ends only on an error. `source` says who must be running.
pub async fn follow(
    mut batches: LiveTotals,
    source: &str,
    reserves: Option<&Path>,
    output: Output,
) -> Result<ExitCode> {
    let mut watch = reserves.map(Watch::open).transpose()?;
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

/// A total that stays over its reserves is not said again twice a second.
fn is_news(alert: &Alert, standing: &[Alert]) -> bool {
    let over = |alert: &Alert| match alert {
        Alert::OverReserves { asset, .. } => Some(*asset),
        Alert::Jump { .. } => None,
    };
    over(alert).is_none_or(|asset| standing.iter().all(|old| over(old) != Some(asset)))
}

fn read(path: &Path) -> Result<Reserves> {
    read_text(path)?.parse::<Reserves>().with_context(|| name_of(path))
}

/// The reserves, and what has already been said about them.
struct Watch<'a> {
    /// `None` for a pipe, which can be read only once.
    file: Option<&'a Path>,
    reserves: Reserves,
    complaint: Option<String>,
    standing: Vec<Alert>,
    /// Each asset that the file has listed so far.
    met: BTreeSet<Asset>,
}

impl<'a> Watch<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        Ok(Self {
            file: path.metadata().is_ok_and(|it| it.is_file()).then_some(path),
            reserves: read(path)?,
            complaint: None,
            standing: Vec::new(),
            met: BTreeSet::new(),
        })
    }

    /// Says those that are news, and gives them all.
    fn raise_alerts(
        &mut self,
        batch: BatchNumber,
        before: Option<&[Owed]>,
        totals: &[Owed],
    ) -> &[Alert] {
        self.read_again();
        self.doubt_new_names(totals);
        let alerts = self.reserves.alerts(before, totals);
        for alert in alerts.iter().filter(|alert| is_news(alert, &self.standing)) {
            note_at(Level::ERROR, format_args!("ALERT at batch {batch}: {alert}"));
        }
        self.standing = alerts;
        &self.standing
    }

    /// Gives the totals that moved, over batches that were missed, by more than one batch may move them.
    fn raise_moves(
        &self,
        since: BatchNumber,
        before: &[Owed],
        batch: BatchNumber,
        totals: &[Owed],
    ) -> Value {
        let mut moves = Vec::new();
        for alert in self.reserves.alerts(Some(before), totals) {
            let Alert::Jump { asset, total, before } = alert else { continue };
            let text = format!(
                "ALERT at batch {batch}: the total of {asset} may have jumped: it went from {before} to {total} since batch {since}"
            );
            note_at(Level::ERROR, text);
            moves.push(json!({ "asset": asset, "total": total, "before": before }));
        }
        moves.into()
    }

    fn read_again(&mut self) {
        match self.file.map(read) {
            Some(Ok(reserves)) => {
                self.reserves = reserves;
                self.complaint = None;
            }
            Some(Err(error)) => {
                let complaint = format!("{error:#}. The reserves from before stay in force");
                if self.complaint.as_ref() != Some(&complaint) {
                    note_at(Level::WARN, self.complaint.insert(complaint));
                }
            }
            None => {}
        }
    }

    /// A misspelt asset would leave the real one unwatched.
    fn doubt_new_names(&mut self, totals: &[Owed]) {
        for &asset in self.reserves.0.keys() {
            if self.met.insert(asset) && totals.iter().all(|owed| owed.asset != asset) {
                let text =
                    format!("nothing is owed in {asset}: check its spelling in the reserves");
                note_at(Level::WARN, text);
            }
        }
    }
}
