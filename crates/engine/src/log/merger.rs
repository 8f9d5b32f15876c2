//! Appending to the logs of a store, merging them and scrubbing their files, in the background.
//!
//! The longest log is merged whenever all of them together pass half of the segments. The merges
//! then spread out evenly by themselves, and each comes when its log is as long as its segment. A
//! disk with less room allows the logs less, which costs only writes.
//!
//! Merges come in *rounds*. A round first makes every log durable up to one batch, and its merges go
//! no further. So whatever the crash, the files give all the slices at some one batch.

use std::io::ErrorKind;

use rootbook_hash::Hashable;
use rootbook_io::{Lane, Workers};
use rootbook_protocol::BatchNumber;

use super::format::checksum_of;
use super::stored::Place;
use super::{Log, SPARE_SEGMENTS, Sizes};
use crate::error::UNREAD;
use crate::segment::BLOCK_RECORDS;
use crate::{Compacted, Damage, Error};

/// A round comes at least once in this many steps. What a power cut takes is fetched again.
const STEPS_BETWEEN_ROUNDS: u64 = 64;
/// However small its batches, a log is merged once it has this many runs for each batch of
/// [`Settings::fold_cycle_batches`](crate::Settings::fold_cycle_batches). Each takes memory.
const RUNS_A_CYCLE_BATCH: u64 = 8;
/// However full the disk, the logs may grow to the segments over this.
const LEAST_SHARE: u64 = 64;
/// The runs of a round's slices stay in memory until their turn, so it has no more than this.
const MOST_IN_A_ROUND: usize = 8;

/// How the runs that are in memory stand to their share of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unlogged {
    None,
    Small,
    /// The logs should be [relieved](Merger::relieve).
    Large,
    /// No batch should be taken.
    Full,
}

impl Unlogged {
    /// `staged_bytes` are those of runs that are yet to be published.
    pub fn of<R: Hashable>(logs: &[Log<R>], staged_bytes: u64) -> Self {
        let Some(first) = logs.first() else { return Self::None };
        let share = first.0.store.waiting_bytes();
        match logs.iter().map(|log| log.sizes().due_bytes).sum::<u64>() + staged_bytes {
            0 => Self::None,
            bytes if bytes > share => Self::Full,
            bytes if bytes > share / 2 => Self::Large,
            _ => Self::Small,
        }
    }
}

/// There is one for each store, on a background thread.
#[derive(Default)]
pub struct Merger {
    steps_since_round: u64,
    /// The batch of the last round, and the slices that it has yet to merge, longest log first.
    round: BatchNumber,
    unmerged: Vec<usize>,
    /// Whether a log did not take its runs at the last step.
    was_refused: bool,
    is_stuck: bool,
    is_late: bool,
    scrubbed: Scrubbed,
    scrubs: u64,
}

/// How far the scrub has come.
#[derive(Default)]
struct Scrubbed {
    position: usize,
    records: u64,
    runs: usize,
}

impl Merger {
    /// Appends what waits, and does the merges that are due, side by side in `lane`. Call it about
    /// once a batch. An error names its slice, and a later call tries again.
    pub fn step<R: Hashable>(
        &mut self,
        logs: &[Log<R>],
        workers: &(dyn Workers + 'static),
        lane: Lane,
    ) -> Result<Compacted, (usize, Error)> {
        let Some(first) = logs.first() else {
            *self = Self { scrubs: self.scrubs, ..Self::default() };
            return Ok(Compacted::default());
        };
        self.unmerged.retain(|&slice| logs.iter().any(|log| log.slice() == slice));
        let (due, is_late) = due_for_merging(logs);
        self.is_late = is_late || (self.was_refused && !due.is_empty());
        self.steps_since_round += 1;
        let most_steps = STEPS_BETWEEN_ROUNDS.min(first.0.store.settings.fold_cycle_batches);
        let begins_round =
            self.unmerged.is_empty() && (self.is_late || self.steps_since_round >= most_steps);
        if begins_round {
            self.unmerged = due;
        }
        for log in logs {
            log.0.state.lock().awaits_merge = self.unmerged.contains(&log.slice());
        }

        // Only now, so that no log of the round has been relieved past it.
        let limit = oldest_retained(logs);
        let mut done = Compacted::default();
        let mut failure = None;
        let mut refusal = None;
        for log in logs.iter().filter(|log| begins_round || !log.awaits_merge()) {
            match log.append(limit) {
                Ok(bytes) => done.bytes_written += bytes,
                Err(error) if error.kind() == ErrorKind::StorageFull => {
                    refusal = refusal.or(Some((log.slice(), error.into())));
                }
                Err(error) => failure = failure.or(Some((log.slice(), error.into()))),
            }
        }
        self.was_refused = refusal.is_some() || failure.is_some();
        if begins_round {
            for log in logs {
                failure = failure.or(log.sync().err().map(|error| (log.slice(), error.into())));
            }
            self.steps_since_round = 0;
            self.round = limit;
        }

        let at_once = workers.upkeep_threads().min(merges_that_fit(logs)).min(self.unmerged.len());
        let now = Vec::from_iter(self.unmerged.drain(..at_once));
        let now = logs.iter().filter(|log| now.contains(&log.slice()));
        let merge = |log: &Log<R>| (log.slice(), log.merge(self.round));
        for (slice, merged) in workers.map_in(lane, now, merge) {
            match merged {
                Ok(bytes) => {
                    done.segments += 1;
                    done.bytes_written += bytes;
                }
                // Damage is repaired, so it outranks a failing disk.
                Err(error @ Error::Damaged(_)) => failure = Some((slice, error)),
                Err(error) => failure = failure.or(Some((slice, error))),
            }
        }
        // Logs that have used up their room are nothing amiss, for as long as merges give it back.
        let will_merge =
            done.segments > 0 || (!begins_round && !due_for_merging(logs).0.is_empty());
        let failure = failure.or(refusal.filter(|_| !will_merge));
        self.is_stuck = failure.is_some() && Unlogged::of(logs, 0) == Unlogged::Full;
        failure.map_or(Ok(done), Err)
    }

    /// Appends what waits, beside a step that is busy. It waits for no merge, and leaves errors to a step.
    pub fn relieve<R: Hashable>(logs: &[Log<R>]) {
        let limit = oldest_retained(logs);
        for log in logs {
            if let Some(mut writing) = log.0.writing.try_lock()
                && !log.awaits_merge()
            {
                let _ = log.append_with(&mut writing, limit);
            }
        }
    }

    /// Whether runs were over their memory at the last step, and the disk would not take them.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// Whether the last step left merges due, so that the next should not wait for a batch.
    pub fn is_in_arrears(&self) -> bool {
        self.is_late || !self.unmerged.is_empty()
    }

    /// Whether steps need as much right to the cores as batches have.
    pub fn is_behind<R: Hashable>(&self, logs: &[Log<R>]) -> bool {
        self.is_in_arrears() || Unlogged::of(logs, 0) > Unlogged::Small
    }

    /// Checks about `records` more records in the files, and stops early at the end of a pass.
    /// An error names its slice, and the next call moves on to the slice after it.
    pub fn scrub<R: Hashable>(
        &mut self,
        logs: &[Log<R>],
        records: usize,
    ) -> Result<(), (usize, Error)> {
        let before = self.scrubs;
        let mut checked = 0;
        while checked < records && self.scrubs == before && !logs.is_empty() {
            let log = &logs[self.scrubbed.position % logs.len()];
            let stretch = self.scrubbed.check_next(log);
            if !matches!(stretch, Ok(Some(_))) {
                let position = (self.scrubbed.position + 1) % logs.len();
                self.scrubbed = Scrubbed { position, ..Scrubbed::default() };
                self.scrubs += u64::from(position == 0);
            }
            checked += stretch.map_err(|damage| (log.slice(), damage.into()))?.unwrap_or(1);
        }
        Ok(())
    }

    /// How many times the scrub has gone over every slice.
    pub fn scrubs(&self) -> u64 {
        self.scrubs
    }
}

impl Scrubbed {
    /// Checks a block of the segment or a run of the log, and gives its records. `None` at the end.
    fn check_next<R: Hashable>(&mut self, log: &Log<R>) -> Result<Option<usize>, Damage> {
        let state = log.0.state.lock();
        let piece = state.written.piece.clone();
        let logged = state.written.file.clone().zip(state.written.runs.get(self.runs).cloned());
        drop(state);
        if self.records < piece.count() {
            piece.encoded(self.records, BLOCK_RECORDS)?;
            self.records += BLOCK_RECORDS as u64;
            return Ok(Some(BLOCK_RECORDS));
        }
        let Some((file, run)) = logged else { return piece.check_framing().map(|()| None) };
        let Place::Logged(start) = run.place else { unreachable!("it has been written") };
        self.runs += 1;
        let bytes = start..start + run.head.record_bytes::<R>();
        let cause = match checksum_of(&*file, bytes, &mut Vec::new()) {
            Ok(checksum) if checksum == run.head.checksum => {
                return Ok(Some(run.head.count.max(1) as usize));
            }
            Ok(_) => "a run fails its checksum",
            Err(_) => UNREAD,
        };
        Err(log.newest().damage(&run, cause))
    }
}

fn oldest_retained<R: Hashable>(logs: &[Log<R>]) -> BatchNumber {
    let retained = logs.iter().map(|log| log.0.state.lock().oldest_retained());
    retained.min().unwrap_or(BatchNumber::GENESIS)
}

fn free_bytes<R>(logs: &[Log<R>]) -> u64 {
    logs.first().and_then(|first| first.0.store.disk.free_bytes().ok()).unwrap_or(0)
}

/// A disk with little room still takes one at a time.
fn merges_that_fit<R: Hashable>(logs: &[Log<R>]) -> usize {
    let largest = logs.iter().map(|log| log.sizes().next_segment_bytes).max().unwrap_or(0);
    (free_bytes(logs).saturating_sub(largest / 2) / largest.max(1)).max(1) as usize
}

/// The slices, longest log first, and whether they are too long to wait for the next round.
fn due_for_merging<R: Hashable>(logs: &[Log<R>]) -> (Vec<usize>, bool) {
    let settings = &logs[0].0.store.settings;
    let length = |sizes: &Sizes| sizes.logged_bytes + sizes.due_bytes;
    let mut sized = Vec::from_iter(logs.iter().map(|log| (log, log.sizes())));
    sized.sort_by_key(|(_, sizes)| std::cmp::Reverse(length(sizes)));
    let all = || sized.iter().map(|(_, sizes)| sizes);
    let segments: u64 = all().map(|sizes| sizes.segment_bytes).sum();
    let logged: u64 = all().map(|sizes| sizes.logged_bytes).sum();
    let largest = all().map(|sizes| sizes.next_segment_bytes).max().unwrap_or(0);
    // The rest of what the logs could have takes the batches that come during a round.
    let room = free_bytes(logs).saturating_add(logged).saturating_sub(SPARE_SEGMENTS * largest);
    let room = room / 8 * 7;
    // On a small ledger, a merge's syncs cost more than its bytes.
    let wanted = segments.max(settings.fold_cycle_changes.saturating_mul(R::BYTES as u64)) / 2;
    // Runs that the disk refuses stop the batches once they fill their memory, so a merge must be due by then.
    let least = (segments / LEAST_SHARE).min(logs[0].0.store.waiting_bytes() / 4);
    let allowed = room.clamp(least, wanted);
    let most_runs = settings.fold_cycle_batches.saturating_mul(RUNS_A_CYCLE_BATCH);

    let mut left: u64 = all().map(length).sum();
    // A late round takes cores from the batches, so it is kept to a few merges.
    let is_late = left > allowed + allowed / 16;
    let mut due = Vec::new();
    for (log, sizes) in &sized {
        // Logs reach their most runs together, and are in no hurry.
        if left > allowed || (due.is_empty() && sizes.runs > most_runs) {
            left -= length(sizes);
            due.push(log.slice());
        }
    }
    due.truncate(MOST_IN_A_ROUND);
    (due, is_late)
}
