//! Holding totals against a file of reserves.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_admin::{Alert, Reserves};
use rootbook_protocol::{Asset, BatchNumber, Owed};
use serde_json::{Value, json};
use tracing::Level;

use crate::input::{name_of, read_text};
use crate::output::note_at;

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
pub struct Watch<'a> {
    /// `None` for a pipe, which can be read only once.
    file: Option<&'a Path>,
    reserves: Reserves,
    complaint: Option<String>,
    standing: Vec<Alert>,
    /// Each asset that the file has listed so far.
    met: BTreeSet<Asset>,
}

impl<'a> Watch<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        Ok(Self {
            file: path.metadata().is_ok_and(|it| it.is_file()).then_some(path),
            reserves: read(path)?,
            complaint: None,
            standing: Vec::new(),
            met: BTreeSet::new(),
        })
    }

    pub fn limits_jumps(&self) -> bool {
        self.reserves.0.values().any(|limits| limits.jump.is_some())
    }

    /// Says those that are news, and gives them all.
    pub fn raise_alerts(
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
    pub fn raise_moves(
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
