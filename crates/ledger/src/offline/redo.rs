//! Making lost batches' deltas again from their rows, one key range at a time. Nothing here signs.

use std::sync::Arc;

use rootbook_feed::Batch;
use rootbook_io::Workers;
use rootbook_protocol::{
    AssetList, BatchId, Header, PublicKey, Published, Secret, SignedHeader, SliceRange,
};
use rootbook_replica::{Part, PartitionedRows, Partitioner, Replica, StageError, Staged};
use rootbook_submit::{Kind, Rows, RowsChunk};

use super::lost_headers::{self, Unfound};
use crate::rules::execute::{header_after, reader};

#[derive(Clone)]
pub struct LostRows {
    pub(super) kind: Kind,
    pub(super) chunks: Vec<RowsChunk>,
}

impl From<&Rows> for LostRows {
    fn from(rows: &Rows) -> Self {
        Self { kind: rows.kind(), chunks: rows.to_chunks().collect() }
    }
}

/// Some batches in a row. It leaves out the first that the ledger would refuse, and all after it.
pub struct Redoing<'a> {
    secret: &'a Secret,
    previous: Header,
    batches: Vec<Unfinished>,
}

struct Unfinished {
    kind: Kind,
    rows: [PartitionedRows; 2],
    assets: Arc<AssetList>,
    parts: Vec<Part>,
}

/// A batch that lacks only its id, time and next key.
pub struct Redone(Staged);

impl<'a> Redoing<'a> {
    /// Takes batches until it has `enough_rows`, since it holds them all in memory. Blocks.
    pub fn new(
        workers: &Arc<dyn Workers>,
        secret: &'a Secret,
        (previous, mut assets): (Header, Arc<AssetList>),
        lost: impl Iterator<Item = LostRows>,
        enough_rows: u64,
    ) -> Self {
        let mut batches = Vec::new();
        let mut rows = 0;
        for LostRows { kind, chunks } in lost {
            let tagging = (secret, previous.slicing);
            let mut partitioner =
                Partitioner::new(workers.clone(), &Default::default(), tagging, kind, assets);
            let Ok(listed) = partitioner.partition(&chunks, reader(kind)) else { break };
            rows += u64::from(partitioner.rows());
            let Ok((unlisted, list)) = partitioner.finish() else { break };
            assets = list.clone();
            batches.push(Unfinished {
                kind,
                rows: [listed, unlisted],
                assets: list,
                parts: vec![],
            });
            if rows >= enough_rows {
                break;
            }
        }
        Self { secret, previous, batches }
    }

    /// Call it for each key range in order, with a `replica` of that range at `previous`. Blocks.
    pub fn stage(&mut self, range: SliceRange, mut replica: Replica) -> Result<(), StageError> {
        let Header { ledger, batch: previous, .. } = self.previous;
        for place in 0..self.batches.len() {
            let Unfinished { kind, rows, assets, parts } = &mut self.batches[place];
            let blinder =
                |slice| self.secret.blinder(&ledger, previous + (place as u64 + 1), slice);
            replica.open_part(*kind, &Vec::from_iter(range.slices().map(blinder)));
            let mut encoded = Vec::new();
            rows.iter().for_each(|rows| rows.encode(range, &mut encoded));
            replica.take_rows(&[encoded.into()]).expect("they were just encoded for this range");
            match replica.close_part(Some(assets.clone())) {
                Ok(part) => parts.push(part),
                Err(damage @ StageError::Damaged { .. }) => return Err(damage),
                Err(_refused) => {
                    self.batches.truncate(place);
                    break;
                }
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Vec<Redone> {
        let Header { batch, slicing, .. } = self.previous;
        let join = |(Unfinished { kind, assets, parts, .. }, nth)| {
            Redone(Staged::join((batch + nth, slicing), kind, assets, parts))
        };
        self.batches.into_iter().zip(1u64..).map(join).collect()
    }
}

impl Redone {
    pub fn header(
        &self,
        secret: &Secret,
        previous: &Header,
        (id, closed_ms): (BatchId, u64),
        next_key: PublicKey,
    ) -> Header {
        header_after(previous, secret, &self.0, (id, closed_ms), next_key)
    }

    /// `signed` is one that [`Self::header`] gave.
    pub fn into_batch(self, signed: SignedHeader) -> Batch {
        let Staged { table, table_digest, assets, open, .. } = self.0;
        assert_eq!(table_digest, signed.header.table);
        Batch::whole(Arc::new(Published { signed, table }), assets, open)
    }

    /// The headers of `batches`, which lie between `previous` and `next`.
    pub fn find_headers(
        batches: &[Self],
        secret: &Secret,
        (previous, next): (&Header, &Header),
        next_key: PublicKey,
    ) -> Result<Vec<Header>, Unfound> {
        let mut drafts = Vec::new();
        let mut last = *previous;
        for batch in batches {
            last = batch.header(secret, &last, (last.id, 0), next_key);
            drafts.push((last, batch.0.rows_digest));
        }
        if last.post_root != next.pre_root {
            return Err(Unfound::OtherRows);
        }
        lost_headers::find(secret, previous, &drafts, next)
    }
}
