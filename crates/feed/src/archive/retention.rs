//! How old a delta may be before it is pruned.

use std::io;
use std::ops::Range;

use rootbook_io::{Disk, Host, Lane, reached};
use rootbook_protocol::{BatchNumber, Header};

use super::Archive;
use crate::RetentionClock;

/// The hold is kept on disk, since a node prunes as soon as it starts, before it can ask anybody.
const HOLD: &str = "archive.hold";

/// The clock of an archive that opens with this head, and whether it awaits its peers' time.
///
/// Only genesis starts a clock. Any later header's time may have leapt, while the other feed
/// servers still keep what came before. So any other new clock runs from 1970, and nothing expires.
pub(super) async fn clock(
    host: &Host,
    keep_ms: u64,
    head: Option<&Header>,
) -> (RetentionClock, bool) {
    let founded_ms = head.filter(|it| it.batch == BatchNumber::GENESIS).map(|it| it.time_ms);
    let clock =
        RetentionClock::new(host, "archive.clock", keep_ms).starting_at(founded_ms.unwrap_or(0));
    let has_time = head.is_some() && matches!(clock.is_new().await, Ok(false));
    (clock, founded_ms.is_none() && !has_time)
}

/// A hold that cannot be read holds everything, until its owner has asked again. Blocks.
pub(super) fn read_hold(data: &dyn Disk) -> Option<Range<BatchNumber>> {
    let decode = |bytes: &[u8]| {
        let (start, end) = str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split_once(' ')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let hold = data.read(HOLD).transpose()?.ok().and_then(|bytes| decode(&bytes));
    Some(hold.unwrap_or(BatchNumber::GENESIS..BatchNumber::MAX)).filter(|hold| !hold.is_empty())
}

impl Archive {
    /// The time that ages are counted back from, once there is a head and a floor.
    async fn retention_ms(&self) -> Option<u64> {
        let reading_ms = {
            let state = self.0.state.lock();
            state.floor.and(state.head.as_ref()).map(|head| head.header().time_ms)
        };
        let unread = |error: &_| tracing::debug!(%error, "no delta expires by age for now");
        self.0.clock.now_ms(reading_ms?).await.inspect_err(unread).ok()
    }

    /// The time of the oldest batch that is not too old to keep.
    pub(crate) async fn oldest_kept_ms(&self) -> u64 {
        self.retention_ms().await.map_or(0, |now_ms| now_ms.saturating_sub(self.0.settings.keep_ms))
    }

    /// The retention's time, if another feed server may take it for its own.
    pub(crate) async fn known_time_ms(&self) -> Option<u64> {
        let is_known = !self.0.state.lock().awaits_time;
        self.retention_ms().await.filter(|_| is_known)
    }

    /// Changes nothing unless the archive joined late, and has yet to learn the time.
    pub async fn learn_time(&self, now_ms: u64) {
        let saved = {
            let mut state = self.0.state.lock();
            if !std::mem::take(&mut state.awaits_time) {
                return;
            }
            reached!("archive: took the retention's time from other feed servers");
            self.0.clock.set(now_ms)
        };
        saved.await;
    }

    /// The deltas that outlast their retention, since a pin has yet to be made from them.
    pub fn hold(&self) -> Option<Range<BatchNumber>> {
        self.0.state.lock().hold.clone()
    }

    /// Lets none of these deltas, nor any later one, go for its age. The limits on size still apply.
    /// After an error it holds only until the next start.
    pub async fn set_hold(&self, hold: Option<Range<BatchNumber>>) -> io::Result<()> {
        let Range { start, end } = hold.clone().unwrap_or_default();
        let (data, line) = (self.0.data.clone(), format!("{start} {end}\n"));
        self.0.state.lock().hold = hold;
        self.0.to_write.notify_one();
        self.0.workers.run(Lane::Disk, move || data.replace(HOLD, line.as_bytes())).await
    }
}
