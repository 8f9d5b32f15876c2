//! Which sources are near. A follower reads one of those, so a delta crosses between sites less often.

use std::collections::BTreeMap;
use std::time::Duration;

use rootbook_io::LeastTime;

/// A minute's worth or more, so that a busy source does not come to look far, and send all its
/// followers to the next.
const TIMES_KEPT: usize = 64;
/// A source is far if its round trip is longer than the nearest's by this and a quarter.
const MARGIN: Duration = Duration::from_millis(5);

/// Each source's round trips.
#[derive(Default)]
pub(super) struct Nearness(BTreeMap<String, LeastTime>);

impl Nearness {
    /// Sources that are not among `answered` are forgotten, so the nearest is one that works.
    pub(super) fn note(&mut self, answered: BTreeMap<String, Duration>) {
        self.0.retain(|source, _| answered.contains_key(source));
        for (source, took) in answered {
            self.0.entry(source).or_insert_with(|| LeastTime::keeping(TIMES_KEPT)).note(took);
        }
    }

    pub(super) fn round_trip_to(&self, source: &str) -> Option<Duration> {
        self.0.get(source)?.so_far()
    }

    /// The near ones, and the far ones. One that has not been measured is not known to be far.
    pub(super) fn split(&self, sources: Vec<String>) -> (Vec<String>, Vec<String>) {
        let round_trip = |source: &String| self.0.get(source)?.settled();
        let nearest = sources.iter().filter_map(round_trip).min();
        let limit = nearest.map(|nearest| nearest * 5 / 4 + MARGIN);
        sources.into_iter().partition(|source| round_trip(source) <= limit)
    }
}
