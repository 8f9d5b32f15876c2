//! Finding the anchor's end, as a rule in one read, and not at the name that is being written.
//!
//! The end is where a slot is known and the next is found free. A free slot further on would show too
//! little: the one between may be a closing marker, which nothing ever follows.

use std::sync::Arc;

use futures::future::join;
use rootbook_io::reached;

use crate::anchor::way::Reading;
use crate::anchor::{AnchorError, KnownAnchor};
use crate::rules::slot::Slot;

/// After so many steps the node is far behind, and searches.
const MOST_STEPS: usize = 3;
/// About what a short search reads.
const READS_IN_A_SEARCH: u32 = 16;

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
    let mut reads = 0;
    let mut glance_at = async |number, _reading: Reading<'_>| {
        reads += 1;
        if reads > 1 {
            pay_for_more(1);
        }
        anchor.handle().glance_at(number).await
    };
    let mut intrusion = anchor.way.try_intruding(last.number + 1);
    for _ in 0..MOST_STEPS {
        let next = last.number + 1;
        if let Some(reading) = intrusion.take().or_else(|| anchor.way.try_read(next)) {
            let Some(found) = glance_at(next, reading).await? else { return Ok(Some(last)) };
            last = Arc::new(found);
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
