//! Running totals of what a node spends its time on, which can be read at any recent moment.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Micros;
use super::time::KEPT_US;

/// Enough for a log that syncs 70 times a second for an hour. It is 8 MiB.
const MOST_POINTS: usize = 1 << 19;
const POINTS_SEARCHED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Meter {
    /// The process's time on all cores.
    Cpu,
    /// Its log was being written and synced.
    Sync,
    /// It was replaying a delta.
    Replay,
    /// It knew of no leader, or awaited a majority's word.
    Majority,
    /// A sealed result awaited the anchor.
    Anchor,
    /// It was writing to the anchor.
    AnchorWrite,
    /// The process was paused or starved.
    Stopped,
    /// The process had not started.
    Down,
    /// Some task of the machine waited for a core.
    CoreStall,
    /// Some task of the machine waited for a disk.
    DiskStall,
    /// What the machine's host took of all its cores.
    Stolen,
}

/// A total, which is taken to rise evenly between two points.
#[derive(Default)]
pub(super) struct Series {
    points: VecDeque<Point>,
    /// How many spells have begun and not ended. Time in several at once counts once.
    open: u32,
}

#[derive(Clone, Copy)]
struct Point {
    at: Micros,
    total: Micros,
}

impl Series {
    pub fn push(&mut self, at: Micros, total: Micros) {
        while let Some(first) = self.points.front()
            && (self.points.len() >= MOST_POINTS || first.at < at - KEPT_US)
            && self.points.len() > 1
        {
            self.points.pop_front();
        }
        // Two threads may read the clock in one order, and get here in the other.
        let at = self.points.back().map_or(at, |last| last.at.max(at));
        self.points.push_back(Point { at, total });
    }

    pub fn begin(&mut self, at: Micros) {
        if self.open == 0 {
            self.push(at, self.total_at(at));
        }
        self.open += 1;
    }

    pub fn end(&mut self, at: Micros) {
        if self.open == 1 {
            self.push(at, self.total_at(at));
        }
        self.open -= 1;
    }

    /// Among the last few spells that lie within `span`.
    pub fn shortest_spell(&self, span: RangeInclusive<Micros>) -> Option<Micros> {
        let end = self.points.partition_point(|point| point.at <= *span.end());
        let points = self.points.range(..end).rev().take(POINTS_SEARCHED);
        let points = points.take_while(|point| point.at >= *span.start());
        let rises = points.clone().zip(points.skip(1)).map(|(end, start)| end.total - start.total);
        rises.filter(|&rise| rise > 0).min()
    }

    pub fn total_at(&self, at: Micros) -> Micros {
        let later = self.points.partition_point(|point| point.at <= at);
        let before = later.checked_sub(1).map(|index| self.points[index]);
        match (before, self.points.get(later)) {
            (None, first) => first.map_or(0, |first| first.total),
            (Some(last), None) if self.open > 0 => last.total + (at - last.at),
            (Some(last), None) => last.total,
            (Some(before), Some(after)) => {
                let share = (at - before.at) as f64 / (after.at - before.at) as f64;
                before.total + ((after.total - before.total) as f64 * share).round() as Micros
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spells_that_overlap_count_once_and_an_open_one_counts_so_far() {
        let mut series = Series::default();
        series.begin(10);
        series.begin(15);
        series.end(20);
        series.end(30);
        series.begin(50);
        let totals = [0, 10, 25, 30, 45, 50, 57].map(|at| series.total_at(at));
        assert_eq!(totals, [0, 0, 15, 20, 20, 20, 27]);
        series.end(58);
        assert_eq!([0..=60, 0..=55].map(|span| series.shortest_spell(span)), [Some(8), Some(20)]);
    }
}
