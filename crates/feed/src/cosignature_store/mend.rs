//! Fetching the cosignatures that came late or were lost, for an owner to whom the backfill's routes
//! are closed. Feed servers stream only those of recent batches.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_io::{Lane, Retry};
use rootbook_protocol::{BatchNumber, Cosignature, SignedHeader};
use rootbook_rpc::Transport;
use tokio::time::{Instant, sleep};

use super::{CosignatureStore, GROUP_BATCHES, file, group_files};
use crate::Archive;
use crate::calls::cosignatures_of;

/// Between two looks at the group that is still growing, and at first at one that falls short.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// When to look at a group again.
struct Due {
    at: Instant,
    retry: Retry,
}

impl CosignatureStore {
    /// Reads the cosignatures of every batch in `archive`, over and over, and asks the feed servers
    /// for those that are too few for a statement of totals. Drop the future to stop it.
    pub async fn mend(&self, archive: &Archive, transport: &Transport) -> Infallible {
        let (mut groups, mut oldest_before) = (BTreeMap::<_, Due>::new(), BatchNumber::MAX);
        loop {
            let Some((oldest, head)) = archive.oldest().zip(archive.head()) else {
                sleep(FIRST_PAUSE).await;
                continue;
            };
            // Files go with their deltas, so a group whose deltas have come back starts afresh.
            let before = std::mem::replace(&mut oldest_before, oldest);
            let kept_from = if oldest < before { before } else { oldest.round_down(GROUP_BATCHES) };
            groups = groups.split_off(&kept_from);

            let (now, newest) = (Instant::now(), head.batch());
            let firsts = (oldest.0 / GROUP_BATCHES..=newest.0 / GROUP_BATCHES).rev();
            let firsts = firsts.map(|group| BatchNumber(group * GROUP_BATCHES));
            let mut due = firsts.filter(|first| groups.get(first).is_none_or(|due| due.at <= now));
            // The newest are looked at most often, and must not keep the rest waiting for ever.
            let turn = [due.next(), due.next(), due.next_back()];
            if turn[0].is_none() {
                sleep(FIRST_PAUSE).await;
            }
            for first in turn.into_iter().flatten() {
                let last = first + (GROUP_BATCHES - 1);
                let batches = first.max(oldest)..=last.min(newest);
                let is_whole = self.mend_group(archive, transport, batches).await;
                let fresh = || Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE);
                let mut retry = groups.remove(&first).map_or_else(fresh, |due| due.retry);
                let pause = match is_whole {
                    _ if last > newest => FIRST_PAUSE,
                    Ok(true) => Duration::from_millis(archive.settings().scrub_pause_ms),
                    Ok(false) | Err(_) => retry.next_pause(),
                };
                groups.insert(first, Due { at: Instant::now() + pause, retry });
            }
        }
    }

    /// Says whether they were all there, and sound, to begin with.
    async fn mend_group(
        &self,
        archive: &Archive,
        transport: &Transport,
        batches: RangeInclusive<BatchNumber>,
    ) -> io::Result<bool> {
        let (first, count) = (*batches.start(), (*batches.end() - *batches.start() + 1) as usize);
        let headers = archive.headers(first, count).await.map_err(io::Error::other)?;
        // Memory first, since a cosignature leaves it only once it is on disk.
        let mut held: Vec<_> = {
            let window = self.0.window.lock();
            let all = window.since(0).map(|(_, one)| *one);
            all.filter(|one| batches.contains(&one.batch)).collect()
        };
        let disk = self.0.disk.clone();
        let read = move || file::read(&*disk, &group_files::name(first));
        let records = self.0.workers.run(Lane::Background, read).await?;
        let (bytes, is_damaged) = (records.len() * file::RECORD_BYTES, records.contains(&None));
        held.extend(records.into_iter().flatten());
        let rate = archive.settings().scrub_bytes_per_s.max(1) as f64;
        sleep(Duration::from_secs_f64(bytes as f64 / rate)).await;

        let (trust, mut is_whole) = (self.trust(), headers.len() == count);
        let mut servers =
            Vec::from_iter(transport.roster().feed_servers().map(|it| transport.peer(&it.name)));
        for SignedHeader { header, .. } in headers.iter().rev() {
            let batch = header.batch;
            let is_enough = |all: &[Cosignature]| trust.count_vouchers(batch, header, all).is_ok();
            let mut known = Vec::from_iter(held.iter().filter(|one| one.batch == batch).copied());
            if is_enough(&known) && !is_damaged {
                continue;
            }
            is_whole = false;
            // Or it would turn away those that it believes to be on disk.
            self.0.window.lock().filed.forget(batch..batch + 1);
            let mut answers = FuturesUnordered::from_iter(
                (servers.iter().cloned())
                    .map(|it| async move { (cosignatures_of(&it, batch).await, it) }),
            );
            while let Some((answer, server)) = answers.next().await {
                let Ok(mut offered) = answer else {
                    // A silent feed server costs a group one time-out, and not one for each batch.
                    servers.retain(|other| other.name() != server.name());
                    continue;
                };
                offered.retain(|one| one.is_about(header) && !known.contains(one));
                if self.add(offered.clone()).await.is_ok() {
                    known.extend(offered);
                }
                if is_enough(&known) {
                    break;
                }
            }
        }
        Ok(is_whole)
    }
}
