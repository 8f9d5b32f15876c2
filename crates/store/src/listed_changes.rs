//! The lines of statements: some entries' changes over any period, in order and in bounded memory.
//! `journal/statements.md` has the arithmetic.
//!
//! It reads in *rounds*. Each ends before its lines are given out, so a slow reader holds no request
//! open, and none of the store's turns.

use std::iter;
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rootbook_protocol::{Amount, AssetIndex, BatchNumber, Change, Header, Keyring, Period, Tag};

use crate::error::HistoryError;
use crate::history::Kept;
use crate::prefix::Prefix;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;
use crate::versions::{Version, is_one_entry};

/// A round is made long enough to find about this many changes.
const AIMED_CHANGES: usize = 1 << 18;
/// For each tag, a round has room for three times what a large block has at full load.
const ROOM_PER_TAG: usize = 64;
/// About 3 GB, once they are lines.
const MOST_ROOM: usize = 1 << 24;
const MOST_GROWTH: u64 = 8;
/// Up to this many are read on the caller's own task.
const TAGS_PER_TASK: usize = 4096;
const MOST_TASKS: usize = 32;

/// Changes by batch and then by asset, each with the place of its tag among those asked for.
pub type Lines = Vec<(usize, Change)>;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Found {
    batch: BatchNumber,
    place: u32,
    asset: AssetIndex,
    balance: Amount,
}

/// Every change up to `last`, which falls whenever they outgrow their room.
struct Earliest {
    found: Vec<Found>,
    last: BatchNumber,
    room: usize,
}

impl Earliest {
    fn add(&mut self, change: Found) {
        if self.found.len() >= self.room {
            let last = self.found.select_nth_unstable_by_key(self.room / 2, |it| it.batch).1.batch;
            self.found.retain(|it| it.batch <= last);
            self.last = last;
        }
        if change.batch <= self.last {
            self.found.push(change);
        }
    }
}

struct Search {
    aimed: usize,
    store: Arc<HistoryStore>,
    run: Run,
    closing: Header,
    keyring: Keyring,
    places: HashMap<Tag, u32>,
    prefixes: Vec<Prefix>,
}

impl Kept {
    /// Every change of these distinct tags in `period`, whose ends are trusted and are in `run`.
    ///
    /// Ids and times come from headers that `keyring` trusts. Blocks were checked against the signed
    /// headers when they were made, and here only against their checksums.
    pub fn listed_changes(
        &self,
        run: Run,
        period: &Period,
        tags: &[Tag],
        keyring: &Keyring,
    ) -> BoxStream<'static, Result<Lines, HistoryError>> {
        self.listed_changes_by(AIMED_CHANGES, run, period, tags, keyring)
    }

    /// The same in rounds of about `aimed` changes, for a caller that may stop early.
    pub fn listed_changes_by(
        &self,
        aimed: usize,
        run: Run,
        period: &Period,
        tags: &[Tag],
        keyring: &Keyring,
    ) -> BoxStream<'static, Result<Lines, HistoryError>> {
        let search = Arc::new(Search {
            aimed,
            store: self.store.clone(),
            run,
            closing: period.closing,
            keyring: keyring.clone(),
            places: tags.iter().copied().zip(0..).collect(),
            prefixes: Prefix::of_tags(tags),
        });
        assert_eq!(search.places.len(), tags.len(), "the tags are distinct");
        let rounds =
            stream::try_unfold((period.opening.batch, Level::Large.batches()), move |state| {
                search.clone().round(state)
            });
        rounds.boxed()
    }
}

/// The last batch that has been read, and how many to try next.
type Progress = (BatchNumber, u64);

impl Search {
    async fn round(
        self: Arc<Self>,
        (done, reach): Progress,
    ) -> Result<Option<(Lines, Progress)>, HistoryError> {
        if done >= self.closing.batch {
            return Ok(None);
        }
        // A block in which a round ends is read again by the next.
        let step = if reach < Level::Large.batches() { 1 } else { Level::Large.batches() };
        let tried = done.saturating_add(reach).round_down(step).min(self.closing.batch);
        let (found, last) = self.earliest(done + 1..=tried).await?;
        let reach = if last < tried {
            last - done
        } else {
            let fitting =
                (last - done).saturating_mul(self.aimed as u64) / found.len().max(1) as u64;
            fitting.clamp(reach.min(Level::Large.batches()), reach.saturating_mul(MOST_GROWTH))
        };
        Ok(Some((self.lines(found).await?, (last, reach))))
    }

    /// The changes from the first of `batches` up to some last one, in any order and perhaps twice.
    async fn earliest(
        self: &Arc<Self>,
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<(Vec<Found>, BatchNumber), HistoryError> {
        let room = (2 * self.aimed).max((ROOM_PER_TAG * self.places.len()).min(MOST_ROOM));
        // Half of it must hold more than any one batch has.
        let room = room.max(3 * self.places.len());
        let earliest = Earliest { found: Vec::new(), last: *batches.end(), room };
        let earliest = Arc::new(Mutex::new(earliest));
        let each = TAGS_PER_TASK.max(self.prefixes.len().div_ceil(MOST_TASKS));
        let share = |first: usize| {
            let search = self.clone();
            let earliest = earliest.clone();
            let batches = batches.clone();
            async move {
                let prefixes = &search.prefixes[first..search.prefixes.len().min(first + each)];
                let sink = |versions: &[Version]| search.keep(versions, &earliest);
                search.store.read_changes(search.run, batches, prefixes, &sink).await
            }
        };
        let spawned = (each..self.prefixes.len()).step_by(each).map(|first| {
            let (task, handle) = share(first).remote_handle();
            tokio::spawn(task);
            handle.boxed()
        });
        try_join_all(Vec::from_iter(iter::once(share(0).boxed()).chain(spawned))).await?;
        let mut earliest = earliest.lock();
        Ok((std::mem::take(&mut earliest.found), earliest.last))
    }

    fn keep(&self, versions: &[Version], earliest: &Mutex<Earliest>) {
        for entry in versions.chunk_by(is_one_entry) {
            let Some(&place) = self.places.get(&entry[0].record.tag) else { continue };
            let mut earliest = earliest.lock();
            for &Version { batch, record } in entry {
                earliest.add(Found { batch, place, asset: record.asset, balance: record.amount });
            }
        }
    }

    async fn lines(&self, mut found: Vec<Found>) -> Result<Lines, HistoryError> {
        if found.is_empty() {
            return Ok(Lines::new());
        }
        let assets = self.store.assets(&self.closing).await?.names();
        let mut by_name = Vec::from_iter(0..assets.len());
        by_name.sort_by_key(|&index| assets[index]);
        let mut ranks = vec![0; 1 << AssetIndex::BITS];
        by_name.into_iter().zip(0u32..).for_each(|(index, rank)| ranks[index] = rank);
        found.sort_unstable_by_key(|it| (it.batch, ranks[usize::from(it.asset)], it.place));
        found.dedup();

        let by_batch = found.chunk_by(|one, next| one.batch == next.batch);
        let batches = Vec::from_iter(by_batch.map(|changes| changes[0].batch));
        let dates = self.store.dates(self.run, &batches, &self.keyring).await?;
        let mut lines = Lines::with_capacity(found.len());
        let by_batch = found.chunk_by(|one, next| one.batch == next.batch);
        for (changes, (id, time_ms)) in by_batch.zip(dates) {
            for &Found { batch, place, asset, balance } in changes {
                let unknown = || HistoryError::Mismatch(format!("an asset in batch {batch}"));
                let asset = *assets.get(usize::from(asset)).ok_or_else(unknown)?;
                lines.push((place as usize, Change { batch, id, time_ms, asset, balance }));
            }
        }
        Ok(lines)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_that_outgrow_their_room_are_cut_between_two_batches() {
        let change = |number: u64| Found {
            batch: BatchNumber(number * 37 % 100),
            place: (number / 100) as u32,
            asset: 0,
            balance: Amount::ONE,
        };
        let mut earliest = Earliest { found: Vec::new(), last: BatchNumber(99), room: 20 };
        for number in 0..300 {
            earliest.add(change(number));
            assert!(earliest.found.len() <= 20);
        }
        let expected = (0..300).map(change).filter(|it| it.batch <= earliest.last);
        assert!(expected.clone().all(|it| earliest.found.contains(&it)));
        assert!(earliest.found.len() == expected.count() && earliest.found.len() >= 10);
    }
}
