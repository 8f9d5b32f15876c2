//! A search of the chain in few round trips.

use futures::future::try_join_all;
use rootbook_protocol::{BatchNumber, Header, SignedHeader};

/// A search asks about this many batches in each round trip.
const PROBES: u64 = 7;

/// The last header before batch `end` that `holds`, which is true up to some batch only. `first_from`
/// gives the first header that there is from a batch on.
pub async fn last_where<F, E>(
    mut end: BatchNumber,
    first_from: impl Fn(BatchNumber) -> F,
    holds: impl Fn(&Header) -> bool,
) -> Result<Option<SignedHeader>, E>
where
    F: Future<Output = Result<SignedHeader, E>>,
{
    let mut first = BatchNumber::GENESIS;
    let mut last_found = None;
    while first < end {
        let place = |probe| first + (end - first) * probe / (PROBES + 1);
        let mut places = Vec::from_iter((1..=PROBES).map(place));
        places.dedup();
        let found = try_join_all(places.iter().copied().map(&first_from)).await?;
        for (place, signed) in places.into_iter().zip(found) {
            if signed.header.batch >= end || !holds(&signed.header) {
                end = place;
                break;
            }
            first = signed.header.batch + 1;
            last_found = Some(signed);
        }
    }
    Ok(last_found)
}
