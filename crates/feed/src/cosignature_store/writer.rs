//! The one task that changes the cosignature store's files.
//!
//! The window's file is a write-ahead log of all that is in memory. What has left the window stays
//! in both until the group files have it, so a cosignature that was once on disk is there after any
//! crash.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use rootbook_io::{Lane, Retry, reached};
use rootbook_protocol::{BatchNumber, Cosignature};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::handle::{FILED_AT_ONCE, Written};
use super::{CosignatureStore, GROUP_BATCHES, file, group_files};
use crate::Archive;

/// A feed server's auditors wait for its syncs. This lets one batch's cosignatures share a few.
const FEED_SERVER_PAUSE: Duration = Duration::from_millis(25);
/// 10 MB. Past it, while the disk fails, a feed server forgets them, and their auditors send them
/// again.
const MOST_UNFILED: usize = 1 << 16;
/// An auditor can sign any batch number. A feed server that is further behind than this, half an
/// hour at full rate, copies the cosignatures from the one that its auditors read.
const MOST_BATCHES_AHEAD: u64 = 1 << 12;
/// Between two writes of the window, for which every auditor's post waits.
const FILES_AT_ONCE: usize = 4;
/// Between two files, as the group files are read after a start.
const SURVEY_PAUSE: Duration = Duration::from_millis(5);

impl CosignatureStore {
    /// Writes until `shutdown`. Cosignatures can be had again from their auditors, so a failing
    /// disk is logged and tried again, and does not stop the node.
    pub async fn run(&self, shutdown: CancellationToken) {
        tokio::join!(biased; self.write_until(&shutdown), shutdown.run_until_cancelled(self.survey()));
    }

    async fn write_until(&self, shutdown: &CancellationToken) {
        let period = Duration::from_millis(self.0.settings.sync_ms);
        let (mut written, mut filing_at) = (Written::default(), Instant::now());
        loop {
            let is_last = shutdown.is_cancelled();
            let mut outcome = self.write_window(&mut written).await;
            // Filing reads a whole file, so it waits for more than one batch's worth.
            if Instant::now() >= filing_at || self.0.window.lock().unfiled().len() > FILED_AT_ONCE {
                let is_done = self.file_away().await;
                if !matches!(is_done, Ok(false)) {
                    filing_at = Instant::now() + period;
                }
                outcome = outcome.and(is_done.map(drop));
            }
            if let Err(error) = &outcome {
                if written.failure.is_none() {
                    tracing::error!(%error, "cannot write cosignatures; will keep trying");
                }
                let mut window = self.0.window.lock();
                let excess = window.unfiled().skip(MOST_UNFILED).map(|(arrival, _)| arrival);
                Vec::from_iter(excess).into_iter().for_each(|arrival| window.forget(arrival));
            }
            written.failure = outcome.err().map(|error| error.to_string());
            self.0.written.send_replace(written.clone());
            if is_last {
                return;
            }
            let is_awaited = self.0.archive.is_some() && written.failure.is_none();
            let pause = async {
                sleep(if is_awaited { FEED_SERVER_PAUSE.min(period) } else { period }).await;
                if written.failure.is_none() && self.0.window.lock().unfiled().len() == 0 {
                    self.grown_past(written.cursor).await;
                }
            };
            shutdown.run_until_cancelled(pause).await;
        }
    }

    async fn write_window(&self, written: &mut Written) -> io::Result<()> {
        let (records, cosignatures, end) = {
            let window = self.0.window.lock();
            if window.end() == written.cursor {
                return Ok(());
            }
            // Taken, so that after a failure the file is replaced, and nothing in it is relied on.
            let records = written.records.take().filter(|&records| records <= 4 * window.len());
            let cursor = if records.is_some() { written.cursor } else { 0 };
            (records, Vec::from_iter(window.since(cursor).map(|(_, one)| *one)), window.end())
        };
        let (disk, count) = (self.0.disk.clone(), cosignatures.len());
        let write = move || match records {
            Some(records) => file::append(&*disk, file::WINDOW, records, &cosignatures),
            None => file::replace(&*disk, file::WINDOW, &cosignatures),
        };
        self.0.workers.run(Lane::Disk, write).await?;
        (written.cursor, written.records) = (end, Some(records.unwrap_or(0) + count));
        Ok(())
    }

    /// Files those that have waited longest, and says whether that was all of them.
    async fn file_away(&self) -> io::Result<bool> {
        let Some(archive) = &self.0.archive else { return Ok(true) };
        let kept = archive.oldest().zip(archive.head());
        let kept =
            kept.map(|(oldest, head)| oldest..=head.batch().saturating_add(MOST_BATCHES_AHEAD));
        let (mut arrivals, mut unfiled) = (Vec::new(), Vec::new());
        let (mut files, mut is_done) = (BTreeSet::new(), true);
        for (arrival, one) in self.0.window.lock().unfiled() {
            if kept.as_ref().is_some_and(|kept| kept.contains(&one.batch)) {
                let file = one.batch.round_down(GROUP_BATCHES);
                if files.len() == FILES_AT_ONCE && !files.contains(&file) {
                    is_done = false;
                    continue;
                }
                files.insert(file);
                unfiled.push(*one);
            }
            arrivals.push(arrival);
        }
        if let Some(oldest) = kept.map(|kept| *kept.start()) {
            // Before their files go, so that it never lists what is not there.
            self.0.window.lock().filed.forget_before(oldest);
            let disk = self.0.disk.clone();
            let add = move || group_files::add(&*disk, &mut unfiled, oldest).map(|()| unfiled);
            let filed = of_own_headers(archive, self.0.workers.run(Lane::Disk, add).await?).await;
            let mut window = self.0.window.lock();
            filed.iter().for_each(|one| window.filed.insert(one));
        }
        let mut window = self.0.window.lock();
        arrivals.into_iter().for_each(|arrival| window.forget(arrival));
        Ok(is_done)
    }

    /// Learns what the group files hold, newest first.
    async fn survey(&self) {
        let Some(archive) = &self.0.archive else { return };
        let list = || {
            let disk = self.0.disk.clone();
            self.0.workers.run(Lane::Background, move || group_files::names(&*disk))
        };
        let retry = Retry::every(Duration::from_millis(self.0.settings.sync_ms.max(1)));
        let names = retry.run(list).await.expect("with no deadline, only success ends it");
        for name in names.into_iter().rev() {
            let (disk, first) = (self.0.disk.clone(), group_files::first_batch_of(&name));
            let read =
                self.0.workers.run(Lane::Background, move || file::read(&*disk, &name)).await;
            let filed = match read {
                Ok(records) => {
                    of_own_headers(archive, records.into_iter().flatten().collect()).await
                }
                // Nobody can be given these, so their auditors are asked for them again.
                Err(error) => {
                    reached!("cosignatures: a group file cannot be read");
                    tracing::warn!(%error, first = first.map(|first| first.0), "cannot read a file of cosignatures");
                    Vec::new()
                }
            };
            {
                let mut window = self.0.window.lock();
                filed.iter().for_each(|one| window.filed.insert(one));
                window.surveyed_from = first;
            }
            sleep(SURVEY_PAUSE).await;
        }
        self.0.window.lock().surveyed_from = Some(BatchNumber::GENESIS);
    }
}

/// Those that are known to be about the archive's headers. An auditor that has followed a thief has
/// cosigned others for the same batches. Any that are left out in doubt are asked for again.
async fn of_own_headers(archive: &Archive, mut all: Vec<Cosignature>) -> Vec<Cosignature> {
    all.sort_by_key(|one| one.batch);
    let mut own = Vec::new();
    for group in all.chunk_by(|one, next| {
        one.batch.round_down(GROUP_BATCHES) == next.batch.round_down(GROUP_BATCHES)
    }) {
        let (first, last) = (group[0].batch, group[group.len() - 1].batch);
        let Ok(headers) = archive.headers(first, (last - first + 1) as usize).await else {
            continue;
        };
        let hashes = Vec::from_iter(headers.iter().map(|signed| signed.header.hash()));
        let is_own =
            |one: &&Cosignature| hashes.get((one.batch - first) as usize) == Some(&one.header);
        own.extend(group.iter().filter(is_own));
    }
    own
}
