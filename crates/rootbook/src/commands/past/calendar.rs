//! Times and periods as people type them.

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use rootbook_client::submit::api::is_in_future;

use crate::output::{counted, note};

#[derive(Args)]
pub struct ClosedAtFlag {
    /// When the exchange closed the batch or dumped the books, such as 2027-01-01T00:00:00Z [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    closed_at: Option<Timestamp>,
}

impl ClosedAtFlag {
    /// Trading must not stop for a date, so one that cannot be right only earns a note. The ledger
    /// or the spool then dates the batch.
    pub fn of_batch(&self) -> Option<u64> {
        if let Err(error) = self.of_genesis() {
            note(format_args!("{error}, and no batch is dated in the future"));
        }
        self.closed_at.map(unix_ms)
    }

    /// No ledger is there yet to limit this one, and every later header would inherit it.
    pub fn of_genesis(&self) -> Result<Option<u64>> {
        let Some(time) = self.closed_at else { return Ok(None) };
        let is_to_come = is_in_future(unix_ms(time), unix_ms(Timestamp::now()));
        ensure!(!is_to_come, "--closed-at: {time} is still to come by this machine's clock");
        Ok(Some(unix_ms(time)))
    }
}

pub fn unix_ms(time: Timestamp) -> u64 {
    time.as_millisecond().max(0) as u64
}

/// A header's time is before `time` exactly if it is before this.
pub fn unix_ms_rounded_up(time: Timestamp) -> u64 {
    (time.as_nanosecond().max(0) as u128).div_ceil(1_000_000) as u64
}

/// A date alone is refused: it could mean either end of that day.
pub fn parse_time(text: &str) -> Result<Timestamp> {
    text.parse().ok().context(
        "give a date, a time and a zone, such as 2027-01-01T00:00:00Z or 2027-01-01T00:00+01:00",
    )
}

pub fn parse_period(text: &str) -> Result<Span> {
    let period: Span = text.parse().ok().context("give a period such as 90days or 7years")?;
    ensure!(!period.is_negative(), "a period cannot be negative");
    Ok(period)
}

/// By the calendar in UTC, since a retention of seven average years can end a day early. `None`
/// past the year 9999.
pub fn end_of(period: Span, start: Timestamp) -> Option<Timestamp> {
    start.to_zoned_datetime(TimeZone::UTC).checked_add(period).ok().map(|end| end.timestamp())
}

/// Months and years differ in length, and a retention must cover the longest.
pub fn longest_ms(period: Span) -> Option<u64> {
    let length_from = |month: i64| {
        let start = end_of(Span::new().months(month), Timestamp::UNIX_EPOCH)?;
        Some(unix_ms(end_of(period, start)?) - unix_ms(start))
    };
    (0..48).filter_map(length_from).max()
}

/// In full words, so that nobody takes minutes for months.
pub fn period(ms: u64) -> String {
    let units = [(86_400_000, "day"), (3_600_000, "hour"), (60_000, "minute"), (1000, "second")];
    let whole = units.into_iter().find(|&(each_ms, _)| ms.is_multiple_of(each_ms));
    let (each_ms, unit) = whole.unwrap_or((1, "millisecond"));
    counted(ms / each_ms, unit, &format!("{unit}s"))
}

/// `6m` is six minutes. Taken for months, it would erase the history.
pub fn parse_retention(text: &str) -> Result<Span> {
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    ensure!(units.all(|unit| !unit.eq_ignore_ascii_case("m")), "write months or minutes, not m");
    parse_period(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_ends_by_the_calendar() {
        let start = parse_time("2027-01-05T16:00:00Z").unwrap();
        let end = |period| end_of(parse_period(period).unwrap(), start).map(|end| end.to_string());
        assert_eq!(end("7years").unwrap(), "2034-01-05T16:00:00Z");
        assert_eq!(end("1month").unwrap(), "2027-02-05T16:00:00Z");
        assert_eq!(end("90days").unwrap(), "2027-04-05T16:00:00Z");
        assert_eq!(end("9000years"), None);
        assert!(parse_period("7").is_err() && parse_period("7 years ago").is_err());
    }

    #[test]
    fn a_retention_covers_its_period_from_any_day() {
        let kept = |text| period(longest_ms(parse_retention(text).unwrap()).unwrap());
        let expected = ["2,557 days", "31 days", "90 minutes", "5 seconds"];
        assert_eq!(["7years", "1month", "90min", "5s"].map(kept), expected);
        assert!(parse_retention("6m").is_err() && parse_retention("P6M").is_err());
    }

    #[test]
    fn a_time_needs_its_zone() {
        let midnight = parse_time("2027-01-01T00:00:00Z").unwrap();
        assert_eq!(parse_time("2027-01-01 09:00+09:00").unwrap(), midnight);
        assert!(parse_time("2027-01-01").is_err() && parse_time("2027-01-01T00:00:00").is_err());
    }
}
