//! How far other machines' clocks are from this one's.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use super::Micros;
use super::time::KEPT_US;

const MOST_READINGS: usize = 8192;
/// How many readings on either side of a moment are weighed.
const NEARBY: usize = 32;
/// Two clocks are taken to drift apart by at most one part in this many.
const DRIFT: Micros = 20_000;
const EXCHANGE_READINGS: usize = 16;
/// A greater difference is taken for a request that was held up, which a trace must show.
const MOST_EXCHANGE_SKEW_US: Micros = 500_000;
/// A difference up to this is taken for the request's trip, and the clocks for equal.
const USUAL_TRIP_US: RangeInclusive<Micros> = -1000..=5000;

#[derive(Default)]
pub(super) struct Clocks {
    peers: BTreeMap<String, VecDeque<Reading>>,
    /// For each recent submit, the wall time here when it came, less the one that it stated.
    exchange_behind: VecDeque<Micros>,
}

#[derive(Clone, Copy)]
pub struct Reading {
    at: Micros,
    /// How far the peer's clock was ahead.
    pub ahead: Micros,
    pub round_trip: Micros,
}

impl Clocks {
    pub fn hear(&mut self, peer: &str, asked: Micros, theirs: Micros, answered: Micros) {
        let at = asked.midpoint(answered);
        let ahead = theirs.saturating_sub(at);
        let readings = self.peers.entry(peer.to_owned()).or_default();
        readings.truncate(MOST_READINGS);
        readings.push_front(Reading { at, ahead, round_trip: answered - asked });
        while readings.pop_back_if(|oldest| oldest.at < at - KEPT_US).is_some() {}
    }

    /// By the reading that leaves the least doubt: half its round trip, and the drift since.
    pub fn best(&self, peer: &str, at: Micros) -> Option<Reading> {
        let readings = self.peers.get(peer)?;
        let later = readings.partition_point(|reading| reading.at > at);
        let nearby = readings.iter().skip(later.saturating_sub(NEARBY)).take(2 * NEARBY);
        let doubt = |reading: &&Reading| reading.round_trip / 2 + (reading.at - at).abs() / DRIFT;
        nearby.min_by_key(doubt).copied()
    }

    pub fn all_ahead(&self, at: Micros) -> BTreeMap<String, Micros> {
        let each = |peer: &String| Some((peer.clone(), self.best(peer, at)?.ahead));
        self.peers.keys().filter_map(each).collect()
    }

    pub fn hear_exchange(&mut self, behind: Micros) {
        if (-MOST_EXCHANGE_SKEW_US..=MOST_EXCHANGE_SKEW_US).contains(&behind) {
            self.exchange_behind.truncate(EXCHANGE_READINGS - 1);
            self.exchange_behind.push_front(behind);
        }
    }

    /// It includes the quickest recent trip from the exchange, which one side cannot tell from skew.
    pub fn exchange_behind(&self) -> Micros {
        let least = self.exchange_behind.iter().copied().min();
        least.filter(|least| !USUAL_TRIP_US.contains(least)).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exchanges_skew_is_told_from_a_request_that_was_held_up() {
        let behind = |readings: &[Micros]| {
            let mut clocks = Clocks::default();
            readings.iter().for_each(|&ms| clocks.hear_exchange(ms * 1000));
            clocks.exchange_behind() / 1000
        };
        let cases: [&[_]; 4] = [&[51, 300, 50], &[-50, 200], &[300, 2], &[3000]];
        assert_eq!(cases.map(behind), [50, -50, 0, 0]);
    }

    #[test]
    fn a_slow_answer_is_passed_over_and_an_old_moment_has_the_difference_of_its_own_time() {
        let mut clocks = Clocks::default();
        let hour = 3_600_000_000;
        clocks.hear("peer", 0, 50_500, 1000);
        clocks.hear("peer", 1_000_000, 1_050_500, 1_300_000);
        clocks.hear("peer", hour, hour + 80_200, hour + 400);
        assert_eq!(clocks.best("peer", 1_100_000).unwrap().ahead, 50_000);
        assert_eq!(clocks.best("peer", hour).unwrap().ahead, 80_000);
        assert!(clocks.best("stranger", 0).is_none());
    }
}
