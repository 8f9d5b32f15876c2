//! The digest of a batch's rows without a tree, to recognise a retry of a batch that is published.

use rootbook_hash::Lanes;
use rootbook_io::Workers;
use rootbook_protocol::{Digest, Secret, Slicing};
use rootbook_submit::{Kind, Malformed};

use super::rows::{Rows, join_digests};
use super::tagging::{Tagger, Tagging};

/// Works out [`Staged::rows_digest`](super::Staged::rows_digest) alone, which needs no tree.
pub struct RowsDigest {
    tagging: Tagging,
    kind: Kind,
    slices: Vec<Rows>,
}

impl RowsDigest {
    pub fn new(secret: &Secret, slicing: Slicing, kind: Kind) -> Self {
        let tagging = Tagging { secret: *secret, slicing, lanes: Lanes::fastest(), count: 0 };
        Self { tagging, kind, slices: (0..slicing.count()).map(|_| Rows::default()).collect() }
    }

    /// Takes rows as [`Replica::apply`](crate::Replica::apply) does.
    pub fn add<C: Sync>(
        &mut self,
        workers: &(dyn Workers + 'static),
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), Malformed> {
        for run in self.tagging.tag(workers, None, chunks, read)? {
            self.slices.iter_mut().zip(0..).for_each(|(rows, n)| rows.extend(run.in_slice(n)));
        }
        Ok(())
    }

    pub fn finish(self, workers: &(dyn Workers + 'static)) -> Digest {
        let digests = workers.map(self.slices, |mut rows| {
            let mut bytes = rows.digest_buffer();
            rows.entries_from(0).for_each(|entry| entry.write_for_digest(&mut bytes));
            Digest::of(&bytes)
        });
        join_digests(self.kind, &digests)
    }
}
