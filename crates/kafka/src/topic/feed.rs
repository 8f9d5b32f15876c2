//! Reads every partition into the cutter, as fast as that takes it, with one fetch at a time to each leader.
//!
//! It ends at any gap that the cutter needs, and at any change of a log. The survey then judges that.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use futures::future::try_join_all;
use krafka::__private::protocol::FetchPartitionResponse;
use krafka::error::{ErrorCode, KrafkaError};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::account::{Cursor, account};
use super::brokers::{Brokers, Changed, RETRY_PAUSE, Reply};
use super::calls::Ask;
use super::layout::Layout;
use super::trouble::refusal;
use crate::cutting::{Stop, TopicId};
use crate::kept_ids::KeptIds;
use crate::shared::{Ended, Shared};

/// How long a broker may hold a fetch that finds nothing. A quiet topic's events wait for about two.
const FETCH_WAIT: Duration = Duration::from_millis(20);
/// How soon a partition is asked for once the cutter has room for it, if no answer comes before.
const TICK: Duration = Duration::from_millis(5);
/// How far a producer's clock may be ahead of ours.
const MOST_AHEAD: Duration = Duration::from_secs(1);
/// Under load some transaction is always open. One that stays so for this long hides later events.
const BLOCKED_AFTER: Duration = Duration::from_secs(1);
const BLOCK_IS_TOLD_AFTER: Duration = Duration::from_secs(5);

struct Feed<'a> {
    brokers: &'a Brokers,
    id: TopicId,
    kept: KeptIds,
    shared: &'a Shared,
    partitions: Vec<Progress>,
}

#[derive(Default)]
struct Progress {
    cursor: Cursor,
    /// The broker serves a fetch's partitions in order, so the one that has waited longest goes first.
    served: Duration,
    /// It is not asked for until then.
    retry: Duration,
    /// Since when an open transaction has kept the cursor where it is, and whether that was told.
    stuck: Option<(Duration, bool)>,
}

struct Fetched {
    address: String,
    began: Duration,
    asks: Vec<Ask>,
    /// Where the last cut ended in each of those, as the fetch began.
    cut_ends: Vec<u64>,
    answers: Result<Vec<FetchPartitionResponse>, KrafkaError>,
}

pub(crate) async fn feed(
    brokers: Arc<Brokers>,
    id: TopicId,
    kept: KeptIds,
    shared: Arc<Shared>,
) -> Result<Infallible, Ended> {
    let mut feed = Feed { brokers: &brokers, id, kept, shared: &shared, partitions: Vec::new() };
    let (mut fetches, mut busy) = (JoinSet::new(), BTreeSet::new());
    loop {
        let layout = brokers.layout()?;
        if layout.id != id {
            return Err(Ended::Afresh("the topic was made anew".into()));
        }
        feed.take_up_partitions(layout.leaders.len()).await?;
        for (address, asks) in feed.plan(&layout, &busy)? {
            busy.insert(address.to_owned());
            let cutter = shared.cutter.lock();
            let cut_ends = asks.iter().map(|ask| cutter.last_cut().partitions[ask.partition].to);
            let (cut_ends, began) = (cut_ends.collect(), shared.now());
            let (brokers, address) = (brokers.clone(), address.to_owned());
            fetches.spawn(async move {
                let answers = brokers.calls().fetch(&address, id, &asks, FETCH_WAIT).await;
                Fetched { address, began, asks, cut_ends, answers }
            });
        }
        tokio::select! {
            Some(fetched) = fetches.join_next() => {
                let fetched = fetched.context("a fetch failed")?;
                busy.remove(&fetched.address);
                feed.take(fetched)?;
            }
            () = sleep(TICK) => {}
        }
    }
}

impl Feed<'_> {
    async fn take_up_partitions(&mut self, count: usize) -> Result<(), Ended> {
        let new = self.partitions.len()..count;
        if new.is_empty() {
            return Ok(());
        }
        self.shared.cutter.lock().add_partitions(count);
        let offsets = new.clone().map(|partition| self.brokers.offsets(self.id, partition));
        let offsets = try_join_all(offsets).await.map_err(|error| match error.is::<Changed>() {
            true => Ended::Afresh(error.to_string()),
            false => Ended::Failed(error),
        })?;
        let mut cutter = self.shared.cutter.lock();
        for (partition, offsets) in new.zip(offsets) {
            let offset = cutter.begin(partition, offsets.start, offsets.end)?;
            cutter.recall(partition, || self.kept.read(partition));
            let cut = &cutter.last_cut().partitions[partition];
            let cursor = Cursor { offset, epoch: cut.epoch.filter(|_| offset == cut.to) };
            self.partitions.push(Progress { cursor, ..Progress::default() });
        }
        Ok(())
    }

    /// What to ask of each leader that is not `busy`.
    fn plan<'a>(
        &self,
        layout: &'a Layout,
        busy: &BTreeSet<String>,
    ) -> Result<BTreeMap<&'a str, Vec<Ask>>, Ended> {
        let mut plan = BTreeMap::<_, Vec<_>>::new();
        let (mut cutter, now) = (self.shared.cutter.lock(), self.shared.now());
        for (partition, (progress, leader)) in
            self.partitions.iter().zip(&layout.leaders).enumerate()
        {
            match &leader.address {
                _ if cutter.is_backed_up(partition) => cutter.note_unasked(partition, now),
                Some(address) if busy.contains(address) => {}
                _ if progress.retry > now => {}
                Some(address) => {
                    let ask =
                        Ask { partition, leader_epoch: leader.epoch, cursor: progress.cursor };
                    plan.entry(address.as_str()).or_default().push(ask);
                }
                None => self.endure(partition, refusal(ErrorCode::LeaderNotAvailable))?,
            }
        }
        for asks in plan.values_mut() {
            asks.sort_by_key(|ask| self.partitions[ask.partition].served);
        }
        Ok(plan)
    }

    fn endure(&self, partition: usize, error: KrafkaError) -> anyhow::Result<()> {
        self.brokers.endure(&format!("partition {partition}"), error)
    }

    fn take(&mut self, fetched: Fetched) -> Result<(), Ended> {
        let Fetched { address, began, asks, cut_ends, answers } = fetched;
        let retry = self.shared.now() + RETRY_PAUSE;
        let answers = match answers {
            Ok(answers) => answers,
            Err(error) => {
                asks.iter().for_each(|ask| self.partitions[ask.partition].retry = retry);
                return Ok(self.brokers.endure(&format!("the broker at {address}"), error)?);
            }
        };
        let layout = self.brokers.layout()?;
        let mut answers = BTreeMap::from_iter(answers.into_iter().map(|it| (it.partition, it)));
        for (Ask { partition, leader_epoch, cursor }, cut_end) in asks.into_iter().zip(cut_ends) {
            // Another leader may have been asked meanwhile.
            let is_current = self.partitions[partition].cursor == cursor
                && layout.leaders.get(partition).is_some_and(|it| it.epoch == leader_epoch);
            let Some(answer) = answers.remove(&(partition as i32)).filter(|_| is_current) else {
                continue;
            };
            let differs = match Reply::of(answer, cursor) {
                Err(error) => {
                    self.partitions[partition].retry = retry;
                    self.endure(partition, error)?;
                    false
                }
                // Another connector has read more than there is now.
                Ok(Reply::Records(answer))
                    if cursor.offset.max(answer.high_watermark as u64) < cut_end =>
                {
                    true
                }
                Ok(Reply::Records(answer)) => {
                    self.read(partition, answer, began).map(|()| false)?
                }
                Ok(Reply::Differs { .. }) => true,
            };
            if differs {
                return Err(Stop::Rewritten { partition, to: cursor.offset.max(cut_end) }.into());
            }
        }
        self.shared.has_read.notify_one();
        Ok(())
    }

    fn read(
        &mut self,
        partition: usize,
        answer: FetchPartitionResponse,
        began: Duration,
    ) -> Result<(), Ended> {
        let (stable, high) = (answer.last_stable_offset, answer.high_watermark);
        let latest =
            (SystemTime::now() + MOST_AHEAD).duration_since(UNIX_EPOCH).unwrap_or_default();
        let (latest_ms, arrived) = (latest.as_millis() as i64, self.shared.now());
        let columns = &self.brokers.columns;
        let progress = &mut self.partitions[partition];
        let before = progress.cursor.offset;
        let mut pieces = Vec::new();
        account(answer, &mut progress.cursor, |piece| {
            pieces.push(piece.map(|stored| stored.parse(columns, latest_ms, arrived)));
        })?;
        let position = progress.cursor.offset;
        if position > before {
            (progress.served, progress.stuck) = (arrived, None);
        }
        // A new leader tells an older end until its followers have caught up.
        let is_at_end = position as i64 == stable;
        let mut is_blocked = false;
        if is_at_end && stable < high {
            let (since, was_told) = progress.stuck.get_or_insert((arrived, false));
            is_blocked = arrived >= *since + BLOCKED_AFTER;
            if arrived >= *since + BLOCK_IS_TOLD_AFTER && !std::mem::replace(was_told, true) {
                warn!(
                    "partition {partition}: an open transaction hides all from offset {stable} on"
                );
            }
        }
        let mut cutter = self.shared.cutter.lock();
        pieces.into_iter().try_for_each(|piece| cutter.read(partition, piece))?;
        cutter.set_blocked(partition, is_blocked);
        Ok(cutter.reach(partition, position, is_at_end.then_some(began))?)
    }
}
