//! Which sources keep getting their batches later than the others.
//!
//! Such a source is *tardy*. Its followers move, and come back only once it has been on time for a
//! good while. They can see that without reading it, so no batch is spent on trying.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

/// With a quarter of the round trip, since a move costs more from far away.
const LEAST_MARGIN: Duration = Duration::from_millis(3);
/// Of a source's mean, its newest batch is one part in this many.
const WEIGHT: u32 = 8;
/// No batch counts as later than this many margins, so it takes three to make a source tardy.
const MOST_MARGINS: u32 = 4;
/// A tardy source must come within this fraction of the margin, which takes 11 to 21 batches.
const RECOVERY: u32 = 4;
const FIRSTS_KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Punctuality {
    sources: BTreeMap<String, Record>,
    /// When each new head was first heard of. They rise.
    firsts: VecDeque<(BatchNumber, Instant)>,
}

struct Record {
    head: BatchNumber,
    /// A running mean of how long after the first source it had a batch.
    lateness: Duration,
    is_tardy: bool,
}

impl Punctuality {
    /// `source` has just said that `head` is its newest batch.
    pub(super) fn note(&mut self, source: &str, head: BatchNumber, round_trip: Option<Duration>) {
        let new = || Record { head, lateness: Duration::ZERO, is_tardy: false };
        let before = self.sources.entry(source.into()).or_insert_with(new).head;
        // The first word on a connection does not say since when.
        if head <= before {
            return;
        }
        if self.firsts.back().is_none_or(|&(newest, _)| newest < head) {
            self.firsts.push_back((head, Instant::now()));
            self.firsts.drain(..self.firsts.len().saturating_sub(FIRSTS_KEPT));
        }
        let first = self.firsts.iter().find(|&&(batch, _)| batch > before);
        let late = first.map_or(Duration::ZERO, |(_, heard_at)| heard_at.elapsed());
        let best = self.sources.values().map(|record| record.lateness).min().unwrap_or_default();

        let margin = LEAST_MARGIN + round_trip.unwrap_or_default() / 4;
        let record = self.sources.get_mut(source).expect("it was put there above");
        record.head = head;
        record.lateness =
            (record.lateness * (WEIGHT - 1) + late.min(margin * MOST_MARGINS)) / WEIGHT;
        let allowed = if record.is_tardy { margin / RECOVERY } else { margin };
        record.is_tardy = record.lateness > best + allowed;
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&str) -> bool) {
        self.sources.retain(|source, _| is_kept(source));
        // What a source claimed must not go on making the others late.
        let newest = self.sources.values().map(|record| record.head).max();
        self.firsts.retain(|&(batch, _)| Some(batch) <= newest);
    }

    pub(super) fn tardy(&self) -> BTreeSet<String> {
        let tardy = self.sources.iter().filter(|(_, record)| record.is_tardy);
        tardy.map(|(source, _)| source.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// For each batch, whether the second source is tardy once it has had it that much later.
    async fn verdicts(round_trip_ms: u64, late_ms: impl IntoIterator<Item = u64>) -> String {
        let mut punctuality = Punctuality::default();
        let round_trip = Some(Duration::from_millis(round_trip_ms));
        let mut verdicts = String::new();
        for (batch, late_ms) in (0..).map(BatchNumber).zip([0].into_iter().chain(late_ms)) {
            punctuality.note("first", batch, round_trip);
            sleep(Duration::from_millis(late_ms)).await;
            punctuality.note("second", batch, round_trip);
            assert!(!punctuality.tardy().contains("first"));
            verdicts.push(if punctuality.tardy().is_empty() { '.' } else { 'T' });
        }
        verdicts.split_off(1)
    }

    #[tokio::test(start_paused = true)]
    async fn three_late_batches_make_a_source_tardy_and_it_takes_many_more_to_come_back() {
        assert_eq!(verdicts(0, [400, 400, 0, 0]).await, "....");
        let late_then_well = [400; 3].into_iter().chain([0; 14]);
        assert_eq!(verdicts(0, late_then_well).await, "..TTTTTTTTTTTTT..");
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_follower_moves_only_for_more() {
        assert!(verdicts(0, [10; 30]).await.ends_with('T'));
        assert!(!verdicts(100, [20; 30]).await.contains('T'));
        assert!(verdicts(100, [60; 30]).await.ends_with('T'));
    }
}
