//! When a spooled batch closed. Its checksum's file may say so, in lines that `sha256sum -c` skips:
//!
//! ```text
//! # spooled-at 2027-01-05T16:00:00.52Z
//! # closed-at 2027-01-05T16:00:00.5Z
//! # since-boot 86400520 9f2c41d07be3a655
//! ```
//!
//! The last has the milliseconds of a clock that nobody sets, and a name for that boot of that machine.

use jiff::Timestamp;
use rootbook_client::submit::CloseTime;
use rootbook_client::submit::api::is_in_future;
use rootbook_io::Clock;
use sha2::{Digest, Sha256};

const SPOOLED: &str = "spooled-at";
const CLOSED: &str = "closed-at";
const SINCE_BOOT: &str = "since-boot";

/// In milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Times {
    pub spooled_ms: u64,
    /// If its writer said.
    pub closed_ms: Option<u64>,
    /// [`Clock::steady_ms`] at `spooled_ms`.
    mark: Option<(u64, Boot)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Boot(u64);

impl Boot {
    pub fn of(clock: &dyn Clock) -> Option<Self> {
        let digest = Sha256::digest(clock.uptime()?.clock_name);
        digest.first_chunk().map(|bytes| Self(u64::from_be_bytes(*bytes)))
    }
}

/// What a submitter knows of the time as it reads a batch.
#[derive(Clone, Copy)]
pub(super) struct Present {
    pub now: CloseTime,
    /// A reading that the ledger has confirmed. This machine's clock may have jumped ahead.
    pub checked: Option<CloseTime>,
    pub boot: Option<Boot>,
    /// How far the ledger's clock is ahead, if this machine's is known to be slow.
    pub behind_ms: u64,
    /// The time of a batch that is saved, before which no later one closed.
    pub saved_ms: u64,
}

impl Times {
    /// Unless it is marked, `spooled` may be by a clock of the caller's own.
    pub fn of_new(spooled: CloseTime, closed_ms: Option<u64>, clock: &dyn Clock) -> Self {
        let times = Self { spooled_ms: spooled.unix_ms(), closed_ms, mark: None };
        let boot = Boot::of(clock);
        times.seen_at(Some(spooled), boot).seen_at(Some(CloseTime::now(clock)), boot)
    }

    /// A file that appeared with about the time that this machine's clock showed was timed by that clock.
    pub fn seen_at(self, seen: Option<CloseTime>, boot: Option<Boot>) -> Self {
        let is_near = |seen: &CloseTime| !is_in_future(seen.unix_ms().abs_diff(self.spooled_ms), 0);
        match (self.mark, seen.filter(is_near).map(|seen| seen.moved_to(self.spooled_ms))) {
            (None, Some(CloseTime::Marked { steady_ms, .. })) => {
                Self { mark: boot.map(|boot| (steady_ms, boot)), ..self }
            }
            _ => self,
        }
    }

    /// `written_ms` is when the batch's files were last written. `None` if a line's time is unreadable.
    pub fn decode(text: &str, written_ms: u64) -> Option<Self> {
        let stated = |key: &str| {
            let Some((_, rest)) = text.split_once(key) else { return Some(None) };
            let time = rest.lines().next()?.trim_start_matches([':', '=']).trim();
            Some(Some(time.parse::<Timestamp>().ok()?.as_millisecond().max(0) as u64))
        };
        let mark = text.split_once(SINCE_BOOT).and_then(|(_, rest)| {
            let (steady_ms, boot) = rest.lines().next()?.trim().split_once(' ')?;
            Some((steady_ms.parse().ok()?, Boot(u64::from_str_radix(boot, 16).ok()?)))
        });
        Some(Self {
            mark,
            spooled_ms: stated(SPOOLED)?.unwrap_or(written_ms),
            closed_ms: stated(CLOSED)?,
        })
    }

    pub fn encode(self) -> String {
        let line = |(key, unix_ms): (_, u64)| {
            let time =
                i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
            format!("# {key} {}\n", time.unwrap_or(Timestamp::MAX))
        };
        let closed = self.closed_ms.map(|closed_ms| (CLOSED, closed_ms));
        let mark = self.mark.map(|(ms, Boot(boot))| format!("# {SINCE_BOOT} {ms} {boot:016x}\n"));
        [(SPOOLED, self.spooled_ms)].into_iter().chain(closed).map(line).chain(mark).collect()
    }

    fn spooled(self, present: Present) -> CloseTime {
        match self.mark.filter(|(_, boot)| Some(*boot) == present.boot) {
            Some((steady_ms, _)) => CloseTime::Marked { unix_ms: self.spooled_ms, steady_ms },
            None => CloseTime::Observed(self.spooled_ms),
        }
    }

    /// A batch closed before it was spooled, and before any that follows it closed. Without those limits,
    /// one file that is mistyped, mended or late would misdate the whole backlog behind it.
    ///
    /// But the clock that spooled it may have been slow. So a later stated time stands, unless it is
    /// still to come or a follower states an earlier one.
    pub fn close_time(self, followers: &[Self], present: Present) -> CloseTime {
        let corrected_ms =
            |time: &CloseTime| time.corrected_ms(present.checked.unwrap_or(present.now));
        let spooled = self.spooled(present);
        let stated = followers.iter().filter_map(|it| it.closed_ms);
        let first_stated_ms = stated.filter(|&ms| ms >= present.saved_ms).min();
        // A mark of this boot would show that the clock had been slow, unless it still is.
        let may_have_been_slow =
            present.behind_ms > 0 || !matches!(spooled, CloseTime::Marked { .. });
        let is_possible = |&closed_ms: &u64| {
            !is_in_future(closed_ms, corrected_ms(&spooled))
                || may_have_been_slow
                    && !is_in_future(closed_ms, present.now.unix_ms() + present.behind_ms)
                    && first_stated_ms.is_none_or(|next_ms| !is_in_future(closed_ms, next_ms))
        };
        if let Some(closed_ms) = self.closed_ms.filter(is_possible) {
            return CloseTime::Stated(closed_ms);
        }
        // One that states a time after its spooling may have had a slow clock.
        let is_credible =
            |it: &&Self| it.closed_ms.is_none_or(|ms| !is_in_future(ms, it.spooled_ms));
        let limits = followers.iter().filter(is_credible).map(|it| it.spooled(present));
        let limits = limits.chain(first_stated_ms.map(CloseTime::Observed));
        limits.fold(spooled, |one, other| std::cmp::min_by_key(one, other, corrected_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_people_write_it_or_refused() {
        let times = Times {
            spooled_ms: 1_800_000_000_520,
            closed_ms: Some(1_800_000_000_500),
            mark: Some((9, Boot(7))),
        };
        assert_eq!(Times::decode(&times.encode(), 7), Some(times));
        assert_eq!(
            Times::decode("abc  1.csv\n", 7),
            Some(Times { spooled_ms: 7, closed_ms: None, mark: None })
        );
        let closed_ms = |line| Times::decode(line, 7).map(|times| times.closed_ms);
        assert_eq!(closed_ms("#closed-at: 1970-01-01 01:00:02+01:00\r\nabc"), Some(Some(2000)));
        for line in ["# closed-at", "# closed-at 1970-01-01T00:00:02", "# closed-at yesterday"] {
            assert_eq!(closed_ms(line), None);
        }
    }
}
