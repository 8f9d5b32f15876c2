//! Finding the anchor's end, as a rule in one read, and not at the name that is being written.
//!
//! The end is where a slot is known and the next is found free. A free slot further on would show too
//! little: the one between may be a closing marker, which nothing ever follows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, join};
use rootbook_io::reached;
use tokio::time::Instant;

use crate::anchor::way::Reading;
use crate::anchor::{AnchorError, KnownAnchor};
use crate::rules::slot::Slot;

/// After so many steps the node is far behind, and searches.
const MOST_STEPS: usize = 3;
/// About what a short search reads.
const READS_IN_A_SEARCH: u32 = 16;
/// A proof cannot wait for many such reads in turn, so two slots are read side by side.
const SLOW_READ: Duration = Duration::from_millis(250);

/// A slot that was the last at some time after this call, for a node that has lately found the anchor
/// sound. It may be a stray, so it is only a bound, and must not be learnt: that would release its results.
///
/// `None` if a write takes too long. A later call then reads that slot, and so serves more questions.
/// `pay_for_more` is told of every read but the first.
pub async fn find_end(
    anchor: &KnownAnchor,
    pay_for_more: impl Fn(u32),
) -> Result<Option<Arc<Slot>>, AnchorError> {
    let Some(mut last) = anchor.newest_slot() else {
        pay_for_more(READS_IN_A_SEARCH);
        return anchor.last().await.map(Some);
    };
    let has_read = AtomicBool::new(false);
    let glance_at = async |number, _reading: Reading<'_>| {
        if has_read.swap(true, Relaxed) {
            pay_for_more(1);
        }
        let began = Instant::now();
        let found = anchor.handle().glance_at(number).await;
        found.inspect(|_| anchor.slowness.note_read(began.elapsed()))
    };
    let is_slow = anchor.slowness.slowest_read() >= SLOW_READ;
    let mut intrusion = anchor.way.try_intruding(last.number + 1);
    for _ in 0..MOST_STEPS {
        let next = last.number + 1;
        if let Some(reading) = intrusion.take().or_else(|| anchor.way.try_read(next)) {
            let ahead = is_slow.then(|| anchor.way.try_read(next + 1)).flatten();
            let further = OptionFuture::from(ahead.map(|reading| glance_at(next + 1, reading)));
            let (found, further) = join(glance_at(next, reading), further).await;
            let Some(found) = found? else { return Ok(Some(last)) };
            match further.transpose()? {
                Some(None) => return Ok(Some(Arc::new(found))),
                further => last = Arc::new(further.flatten().unwrap_or(found)),
            }
            continue;
        }
        reached!("anchor: a look waits for the slot that is being written");
        let Some(reading) = anchor.way.try_read(next + 1) else { return Ok(None) };
        let (further, has_ended) =
            join(glance_at(next + 1, reading), anchor.way.until_written(next)).await;
        // The write shows what its own slot holds, whoever took it and when.
        match (further?, anchor.slot(next)) {
            (Some(found), _) => last = Arc::new(found),
            (None, Some(written)) => return Ok(Some(written)),
            (None, None) if has_ended => {}
            (None, None) => return Ok(None),
        }
    }
    pay_for_more(READS_IN_A_SEARCH);
    Ok(Some(Arc::new(anchor.handle().last(last.number).await?)))
}
