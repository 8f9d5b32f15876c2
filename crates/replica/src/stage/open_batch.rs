//! The slices of the batch that is taking rows, and how their work is shared among threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use rootbook_engine::Error;
use rootbook_feed::Inserts;
use rootbook_hash::Lanes;
use rootbook_io::Workers;
use rootbook_protocol::{AssetList, Digest, OpenRecord, SliceSummary};
use rootbook_submit::BadRows;
use tokio::time::Instant;

use super::share::{Encoded, Share};
use super::tagging::Run;
use super::{Partitioner, StageError};
use crate::Reader;
use crate::slice::Slice;

/// A slice takes a step once this many rows wait. Smaller steps leave the hashing lanes empty and
/// rehash the top of the tree more often. Larger ones leave more for the close.
const STEP_ROWS: usize = 16;
/// After a batch that would have taken more steps than this, they are larger. In a flood the cores count
/// for more than the few milliseconds that this adds to a close.
const MOST_STEPS: usize = 48;
/// Up to this many of a slice's rows are gathered on the caller's thread, so that the reads from
/// disk of all slices start at once. More are left for the thread that will work on them.
const FEW_ROWS: usize = 32;
/// Steps wake one more thread for every so many rows. Until the close nobody is waiting, and waking
/// a thread costs as much as some tens of rows.
const ROWS_A_STEPPING_THREAD: usize = 1024;
/// Rows that come faster than this are of a batch that was closed before it was sent, so somebody
/// is waiting already. No steady stream has so many.
const RUSH_ROWS_A_MILLISECOND: f64 = 1300.0;
const ROWS_A_RUSHING_THREAD: usize = 128;
const ROWS_A_CLOSING_THREAD: usize = 32;
/// A thread hashes this many slices' bytes side by side, which nearly fills 32 lanes.
const HASHED_TOGETHER: usize = 10;

/// What one key range makes of a batch. Each list has one item for each of its slices.
#[derive(Default)]
pub struct Part {
    pub table: Vec<SliceSummary>,
    pub rows_digests: Vec<Digest>,
    pub open: Vec<Bytes>,
    pub inserts: Vec<Inserts>,
    /// On a worker: the writes since [`report_writes`](crate::Replica::report_writes).
    pub unreported: Vec<Bytes>,
}

/// Lets another task say that the open batch's close has come, while an apply has the replica.
#[derive(Clone, Default)]
pub struct Hurry(Arc<AtomicBool>);

impl Hurry {
    /// Until the next batch opens, applies leave the tree to the close, which has every thread.
    /// That changes how soon the result comes, and never the result.
    pub fn ask(&self) {
        self.0.store(true, Relaxed);
    }

    pub(super) fn reset(&self) {
        self.0.store(false, Relaxed);
    }

    fn is_asked(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// The batch that is taking rows.
pub(crate) struct Open {
    /// A worker has none, since its head partitions the rows.
    pub partitioner: Option<Partitioner>,
    /// Or why they take no more.
    pub slices: Result<OpenBatch, StageError>,
}

pub struct OpenBatch {
    pub assets: Arc<AssetList>,
    /// One for each slice that the replica holds.
    pub shares: Vec<Share>,
    /// Rows that no slice has gathered yet.
    pub runs: Vec<Run>,
    /// How many it has taken in all.
    pub rows: usize,
    /// How many the batch before it took.
    pub earlier_rows: usize,
    pub lanes: Lanes,
    pub workers: Arc<dyn Workers>,
    /// Damaged slices are reported here.
    pub reader: Reader,
    pub opened_at: Instant,
}

/// One slice of a batch that is closed.
struct Closed {
    slice: usize,
    summary: SliceSummary,
    open: Bytes,
    inserts: Inserts,
    unreported: Bytes,
    rows_digest: Digest,
}

impl OpenBatch {
    pub fn take(&mut self, runs: Vec<Run>) {
        self.rows += runs.iter().map(Run::len).sum::<usize>();
        self.runs.extend(runs);
    }

    /// Hands each slice its rows. Those that then have enough take a step.
    pub fn step<'a>(
        &mut self,
        slices: impl Iterator<Item = &'a mut Slice<OpenRecord>>,
        hurry: &Hurry,
    ) -> Result<(), StageError> {
        let runs = std::mem::take(&mut self.runs);
        let step_rows = STEP_ROWS.max(self.earlier_rows / self.shares.len() / MOST_STEPS);
        let rows_a_thread = self.rows_a_thread();
        let (mut due, mut due_rows) = (Vec::new(), 0);
        for (slice, share) in slices.zip(&mut self.shares) {
            let coming: usize = runs.iter().map(|run| run.in_slice(slice.number()).len()).sum();
            let waiting = share.waiting() + coming;
            let is_due = waiting >= step_rows;
            let (now, later) =
                runs.split_at(if is_due && coming > FEW_ROWS { 0 } else { runs.len() });
            share.gather_ahead(slice, now);
            if is_due {
                due.push((slice, share, later));
                due_rows += waiting;
            }
        }
        let threads = due_rows.div_ceil(rows_a_thread);
        let stepped = self.workers.share_out(threads, due.into_iter(), |due| {
            for (slice, share, runs) in due {
                share.gather(slice, runs);
                if !hurry.is_asked() {
                    share.step(slice, &self.assets).map_err(damaged(&self.reader, slice))?;
                    share.redraft_if_due(slice);
                }
            }
            Ok(())
        });
        stepped.into_iter().collect()
    }

    fn rows_a_thread(&self) -> usize {
        let open_ms = self.opened_at.elapsed().as_secs_f64() * 1e3;
        let is_rush = self.rows as f64 > RUSH_ROWS_A_MILLISECOND * open_ms;
        if is_rush { ROWS_A_RUSHING_THREAD } else { ROWS_A_STEPPING_THREAD }
    }

    /// One pass, in which a thread takes each of its slices from the last rows to the digests.
    pub fn close<'a>(
        mut self,
        slices: impl Iterator<Item = &'a mut Slice<OpenRecord>> + Send,
    ) -> Result<Part, StageError> {
        let threads = self.rows.div_ceil(ROWS_A_CLOSING_THREAD);
        let shares = slices.zip(std::mem::take(&mut self.shares));
        let parts = self.workers.share_out(threads, shares, |shares| self.close_slices(shares));
        let (mut closed, mut refusals) = (Vec::new(), Vec::new());
        // Damage comes before any refusal, since a damaged slice may hide an earlier bad row.
        for part in parts {
            let (more_closed, more_refusals) = part?;
            closed.extend(more_closed);
            refusals.extend(more_refusals);
        }
        if let Some(bad_rows) = BadRows::join(refusals) {
            return Err(StageError::Refused(bad_rows));
        }

        closed.sort_unstable_by_key(|it| it.slice);
        Ok(Part {
            table: closed.iter().map(|it| it.summary).collect(),
            rows_digests: closed.iter().map(|it| it.rows_digest).collect(),
            inserts: closed.iter().map(|it| it.inserts.clone()).collect(),
            unreported: closed.iter().map(|it| it.unreported.clone()).collect(),
            open: closed.into_iter().map(|it| it.open).collect(),
        })
    }

    /// Gives the slices that closed, and the bad rows of each other.
    fn close_slices(
        &self,
        shares: &mut dyn Iterator<Item = (&mut Slice<OpenRecord>, Share)>,
    ) -> Result<(Vec<Closed>, Vec<BadRows>), StageError> {
        let (mut closed, mut refusals, mut unhashed) = (Vec::new(), Vec::new(), Vec::new());
        for (slice, mut share) in shares {
            share.gather(slice, &self.runs);
            share.step(slice, &self.assets).map_err(damaged(&self.reader, slice))?;
            match share.close(slice) {
                Ok(encoded) => unhashed.push((&*slice, encoded)),
                Err(refusal) => refusals.push(refusal),
            }
            if unhashed.len() == HASHED_TOGETHER {
                closed.extend(self.hash(std::mem::take(&mut unhashed)));
            }
        }
        closed.extend(self.hash(unhashed));
        Ok((closed, refusals))
    }

    fn hash(&self, slices: Vec<(&Slice<OpenRecord>, Encoded)>) -> Vec<Closed> {
        let messages = slices.iter().flat_map(|(_, it)| [&it.open[..], &it.blind, &it.rows]);
        let digests = self.lanes.long_messages(&Vec::from_iter(messages));
        let sum_up = |((slice, encoded), digests): ((&Slice<_>, Encoded), &[_; 3])| {
            let [open, blind, rows_digest] = digests.map(Digest);
            let summary = SliceSummary {
                open,
                blind,
                subtree: slice.subtree(),
                totals: slice.slice_totals().commitment().expect("it was closed with a blinder"),
            };
            Closed {
                slice: slice.number(),
                summary,
                open: encoded.open.into(),
                inserts: encoded.inserts,
                unreported: encoded.unreported.into(),
                rows_digest,
            }
        };
        slices.into_iter().zip(digests.as_chunks().0).map(sum_up).collect()
    }
}

/// Has the slice repaired at the next restore.
pub fn damaged<'a>(
    reader: &'a Reader,
    slice: &Slice<OpenRecord>,
) -> impl FnOnce(Error) -> StageError + use<'a> {
    let slice = slice.number();
    move |error| {
        reader.found_damage(slice, &error);
        StageError::Damaged { slice }
    }
}
