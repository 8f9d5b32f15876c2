//! Tagging a request's rows while the rest of it is still arriving.
//!
//! What arrives is only a hint. Work on a chunk is used if the log turns out to hold that very
//! chunk, and the assets are still the same. So a hint that is wrong, late or lost costs only time.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_client::submit::{Chunk, ChunkLabel, Cutter};
use rootbook_host::{Counter, Lane, Workers};
use rootbook_protocol::{AssetList, Secret, Slicing};

use crate::entries::TaggedChunk;

/// The work on one request. It holds no more than the largest batch needs, and no account's name
/// once its chunk is tagged.
pub struct HeadStart {
    secret: Secret,
    slicing: Slicing,
    assets: Arc<AssetList>,
    cutter: Cutter,
    chunks: Vec<(ChunkLabel, Arc<Mutex<Work>>)>,
    used: Counter,
}

#[derive(Default)]
enum Work {
    Waiting(Bytes),
    Done(TaggedChunk),
    /// Taken, or at fault.
    #[default]
    Gone,
}

impl HeadStart {
    pub fn new(
        secret: Secret,
        slicing: Slicing,
        assets: Arc<AssetList>,
        max_rows: u32,
        used: Counter,
    ) -> Self {
        Self { secret, slicing, assets, cutter: Cutter::new(max_rows), chunks: Vec::new(), used }
    }

    /// Takes the request's next bytes, and starts a job for each chunk that they complete.
    pub fn push(&mut self, workers: &dyn Workers, bytes: &[u8]) {
        for (label, bytes) in self.cutter.push(bytes) {
            let work = Arc::new(Mutex::new(Work::Waiting(bytes)));
            // Weak, so that the jobs of a request that is given up hold nothing and do nothing.
            let wanted = Arc::downgrade(&work);
            self.chunks.push((label, work));
            let (secret, slicing, assets) = (self.secret, self.slicing, self.assets.clone());
            let job = move || {
                let Some(work) = wanted.upgrade() else { return };
                let mut work = work.lock();
                if let Work::Waiting(bytes) = mem::take(&mut *work) {
                    let tagged = TaggedChunk::new(&secret, slicing, &assets, &label.on(&bytes));
                    *work = tagged.map_or(Work::Gone, Work::Done);
                }
            };
            workers.spawn(Lane::Compute, Box::new(job));
        }
    }

    /// What tagging `chunk` against `assets` would give, if that is known. It waits for a job that
    /// is running, but never for one to start.
    pub fn take(
        &self,
        assets: &Arc<AssetList>,
        place: usize,
        chunk: &Chunk<'_>,
    ) -> Option<TaggedChunk> {
        let (label, work) = self.chunks.get(place)?;
        let Work::Done(tagged) = mem::take(&mut *work.lock()) else { return None };
        let is_same = Arc::ptr_eq(assets, &self.assets) && *label == chunk.label();
        (is_same && chunk.is_intact()).then_some(tagged).inspect(|_| _ = self.used.inc())
    }
}

#[cfg(test)]
mod tests {
    use rootbook_client::submit::request::{Attempt, Request};
    use rootbook_client::submit::{Kind, Row, Rows, RowsBuilder, Sign};
    use rootbook_host::Inline;

    use super::*;

    /// Two chunks, of which the second has `last` as its only amount.
    fn rows(kind: Kind, last: u128) -> Rows {
        let mut builder = RowsBuilder::new(kind);
        for amount in (0..512).chain([last]) {
            let asset = "BTC".parse().unwrap();
            builder.push(Row { account: "a", asset, sign: Sign::Plus, amount }).unwrap();
        }
        builder.finish()
    }

    fn with_last_byte_changed(rows: &Rows) -> Rows {
        let mut encoded = rows.encoded().to_vec();
        *encoded.last_mut().unwrap() ^= 2;
        Rows::decode(encoded.into()).unwrap()
    }

    /// For each of the logged chunks, whether the work on the hinted ones is used.
    fn used(hinted: &Rows, logged: &Rows, assets_change: bool) -> Vec<bool> {
        let mut assets = Arc::default();
        let slicing = Slicing::new(2).unwrap();
        let mut head_start =
            HeadStart::new(Secret([7; 32]), slicing, Arc::clone(&assets), 1000, Counter::default());
        let attempt = Attempt { ticket: 1, term: 1 };
        let request = Request { id: 1, attempt, after: None, rows: hinted.clone() };
        request.encode().iter().for_each(|part| head_start.push(&Inline, part));
        if assets_change {
            Arc::make_mut(&mut assets).insert("BTC".parse().unwrap()).unwrap();
        }
        let take = |(place, chunk)| head_start.take(&assets, place, &chunk).is_some();
        logged.chunks().enumerate().map(take).collect()
    }

    #[test]
    fn work_is_used_only_for_the_same_intact_chunk_and_assets() {
        let sent = rows(Kind::Changes, 1);
        assert_eq!(used(&sent, &sent, false), [true, true]);
        assert_eq!(used(&sent, &sent, true), [false, false]);
        assert_eq!(used(&rows(Kind::Changes, 2), &sent, false), [true, false]);
        assert_eq!(used(&rows(Kind::Balances, 1), &sent, false), [false, false]);
        assert_eq!(used(&with_last_byte_changed(&sent), &sent, false), [true, false]);
        assert_eq!(used(&sent, &with_last_byte_changed(&sent), false), [true, false]);
    }
}
