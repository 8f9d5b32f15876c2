//! When each row of a streamed batch happens.

use std::time::Duration;

use crate::random::Random;

/// A rush is over this long before the close.
pub const RUSH: Duration = Duration::from_millis(5);
/// A batch has about twice this many spells, each with a pace of its own.
const SPELLS: u64 = 25;
/// The busiest spell is 2 to this power times as fast as the quietest.
const PACE_DOUBLINGS: u64 = 4;

/// How long before the close each row happens, in order. The last is at the close itself.
pub fn before_close(
    rows: usize,
    interval: Duration,
    rush_percent: u8,
    random: &mut Random,
) -> Vec<Duration> {
    let rushed = rows * usize::from(rush_percent) / 100;
    let rush = if rushed == 0 { Duration::ZERO } else { RUSH.min(interval) };
    let mut times = uneven(rows - rushed, interval - rush, random);
    times.iter_mut().for_each(|time| *time += rush);
    times.extend(uneven(rushed, rush, random));
    times
}

/// Times before the end of `span`, in busy and quiet spells.
fn uneven(rows: usize, span: Duration, random: &mut Random) -> Vec<Duration> {
    let (mut gaps, mut elapsed) = (Vec::with_capacity(rows), 0);
    while gaps.len() < rows {
        let length = 1 + random.below(rows as u64 / SPELLS) as usize;
        let longest_gap = 64 << random.below(PACE_DOUBLINGS + 1);
        for _ in 0..length.min(rows - gaps.len()) {
            elapsed += 1 + random.below(longest_gap);
            gaps.push(elapsed);
        }
    }
    gaps.iter().map(|&at| span.mul_f64((elapsed - at) as f64 / elapsed as f64)).collect()
}
