//! `data/totals`: an open auditor's newest totals, so that it can state them with no other node up.
//!
//! The file is an [`Opening`] in JSON. It opens the commitments in a signed header, so a reader
//! checks it against that header and need not believe the disk.

use std::io;
use std::time::Duration;

use rootbook_io::{Host, Lane};
use rootbook_protocol::{OpenedSlice, Opening};
use rootbook_replica::NewestTotals;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

pub const TOTALS_FILE: &str = "totals";
const LEAST_PAUSE: Duration = Duration::from_millis(50);
/// The file grows with the number of assets, so each pause is also this many times the write.
const PAUSE_FACTOR: u32 = 20;

/// Rewrites the file as batches are accepted, and once more when the follower has stopped.
pub async fn keep(host: &Host, mut totals: watch::Receiver<Option<NewestTotals>>) {
    let (mut until_stopped, mut is_unsaved) = (totals.clone(), false);
    while is_unsaved || totals.changed().await.is_ok() {
        let Some(newest) = totals.borrow_and_update().clone() else { continue };
        let (began, was_unsaved) = (Instant::now(), is_unsaved);
        let saved = save(host, newest).await;
        if let Err(error) = &saved
            && !was_unsaved
        {
            tracing::warn!(%error, "cannot save the newest totals");
        }
        let pause = LEAST_PAUSE.max(began.elapsed() * PAUSE_FACTOR);
        let has_stopped = timeout(pause, until_stopped.wait_for(|_| false)).await.is_ok();
        is_unsaved = saved.is_err() && !has_stopped;
    }
}

async fn save(host: &Host, newest: NewestTotals) -> io::Result<()> {
    let (disk, NewestTotals { published, assets, slices }) = (host.disk.clone(), newest);
    let write = move || {
        let slices = slices
            .iter()
            .map(|(blinder, totals)| OpenedSlice { blinder: *blinder, totals: (**totals).clone() });
        let (published, assets) = ((*published).clone(), (*assets).clone());
        let opening = Opening { published, assets, slices: slices.collect() };
        disk.replace(TOTALS_FILE, &serde_json::to_vec(&opening)?)
    };
    host.workers.run(Lane::Background, write).await
}
