//! Removing what the policy does not keep.

mod guard;

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use rootbook_objects::{Objects, StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;

use self::guard::{Guard, ROUND_BYTES, Unkept};
use crate::history::{History, Kept};
use crate::names::Name;
use crate::retention::Policy;
use crate::store::HistoryStore;

const PAGE_NAMES: usize = 1000;
const REMOVALS_AT_ONCE: usize = 16;
/// A stretch ends with the page in which this many have been refused.
const MOST_LOCKED: usize = 500;
const FIRST_STRIDE_BATCHES: u64 = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Swept {
    pub removed: usize,
    /// The bucket's lock keeps these for now, which is no fault.
    pub locked: usize,
}

/// Remembers how far into each folder's locked objects it has tried.
#[derive(Default)]
pub struct Sweeper {
    reached: BTreeMap<&'static str, String>,
    guard: Option<Guard>,
    has_skipped: bool,
}

struct Sweep<'a> {
    objects: &'a dyn Objects,
    policy: &'a Policy,
    guard: Option<&'a mut Guard>,
    swept: Swept,
}

impl Policy {
    pub(crate) fn keeps_the_same_as(&self, other: &Self) -> bool {
        let bounds = |policy: &Self| -> Vec<_> {
            let folders = Name::in_each_folder(BatchNumber::GENESIS);
            let held = policy.holds().map(|(batch, _)| batch);
            folders.map(|name| policy.kept_from(name)).chain(held).collect()
        };
        bounds(self) == bounds(other)
    }
}

impl Sweeper {
    /// Has later sweeps spare what the store needs after a restore or a put-back, even one that comes
    /// between two of their requests. All that the edition `basis` relies on is in `history`.
    pub(crate) async fn heed(&mut self, history: &History, basis: &Kept) -> Result<(), StoreError> {
        self.settle().await?;
        self.guard = Some(Guard::new(history.clone(), basis.clone()));
        Ok(())
    }

    /// After a sweep that has failed, only this sweeper may have objects that the store needs.
    pub(crate) async fn settle(&mut self) -> Result<(), StoreError> {
        match &mut self.guard {
            Some(guard) => guard.settle().await,
            None => Ok(()),
        }
    }

    /// `policy` must be that of an edition in the store. What goes is at the start of each folder, so
    /// the work grows with that and with the holds, and not with all that is kept or locked.
    pub async fn sweep(
        &mut self,
        store: &HistoryStore,
        policy: &Policy,
    ) -> Result<Swept, StoreError> {
        let guard = self.guard.as_mut();
        let mut sweep = Sweep { objects: &*store.objects, policy, guard, swept: Swept::default() };
        let samples: Vec<_> = Name::in_each_folder(BatchNumber::GENESIS).collect();
        let mut failure = None;
        self.has_skipped = false;
        for sample in samples {
            if policy.kept_from(sample) == BatchNumber::GENESIS {
                continue;
            }
            let from_the_start = async {
                // Locks mostly end oldest first. The second stretch is for those that do not.
                let Some(stop) = sweep.stretch(sample, None).await? else { return Ok(()) };
                let resumed = self.reached.remove(sample.folder()).max(Some(stop));
                let stop = sweep.stretch(sample, resumed).await?;
                self.reached.extend(stop.map(|name| (sample.folder(), name)));
                Ok(())
            };
            match from_the_start.await {
                Ok(()) => {}
                Err(Stop::Listing(_)) if sweep.backwards(sample).await => self.has_skipped = true,
                Err(Stop::Listing(error) | Stop::Removal(error)) => failure = Some(error),
            }
        }
        failure.map_or(Ok(sweep.swept), Err)
    }

    /// Whether the last sweep could not list the start of some folder.
    pub(crate) fn has_skipped(&self) -> bool {
        self.has_skipped
    }
}

enum Stop {
    Listing(StoreError),
    Removal(StoreError),
}

impl Sweep<'_> {
    /// Sweeps from ever further before what is kept, and says whether the folder could be listed there.
    /// A bucket with versions walks a marker for each name that was removed, which may take too long.
    async fn backwards(&mut self, sample: Name) -> bool {
        let mut start = self.policy.kept_from(sample).0;
        let (mut stride, mut has_listed) = (FIRST_STRIDE_BATCHES, start <= 1);
        while start > 1 {
            start = start.saturating_sub(stride).max(start / 2);
            let mut names = Name::in_each_folder(BatchNumber(start));
            let after = names.find(|it| it.folder() == sample.folder()).map(|it| it.to_string());
            drop(names);
            match self.stretch(sample, after).await {
                Ok(None) => (stride, has_listed) = (stride.saturating_mul(4), true),
                Ok(Some(_locked)) => return true,
                Err(_) => break,
            }
        }
        has_listed
    }

    /// Sweeps the folder of `sample`. Gives the last name tried, if locks stopped it short.
    async fn stretch(
        &mut self,
        sample: Name,
        mut after: Option<String>,
    ) -> Result<Option<String>, Stop> {
        let Self { objects, policy, .. } = *self;
        let mut locked_bytes = 0;
        let most_locked = self.swept.locked + MOST_LOCKED;
        while self.swept.locked < most_locked {
            let page = objects
                .list(sample.folder(), after.as_deref(), PAGE_NAMES)
                .await
                .map_err(Stop::Listing)?;
            after = page.last().cloned();
            let reached = page.iter().rev().find_map(|text| Name::parse(text)?.batch());
            let is_last_page = page.len() < PAGE_NAMES || reached >= Some(policy.kept_from(sample));

            let named =
                |text: String| Some(Unkept { name: Name::parse(&text)?, text, bytes: None });
            let mut unkept = Vec::from_iter(page.into_iter().filter_map(named));
            unkept.retain(|it| !policy.keeps(it.name));
            let mut rest = &unkept[..];
            while !rest.is_empty() {
                locked_bytes += self.remove_some(&mut rest).await.map_err(Stop::Removal)?;
                // Each was read in vain.
                if locked_bytes >= ROUND_BYTES {
                    return Ok(Some(unkept[unkept.len() - rest.len() - 1].text.clone()));
                }
            }
            if is_last_page {
                return Ok(None);
            }
        }
        Ok(after)
    }

    /// Takes them from the start of `rest`. Gives the bytes that were held for those that are locked.
    async fn remove_some(&mut self, rest: &mut &[Unkept]) -> Result<usize, StoreError> {
        let round = match &mut self.guard {
            Some(guard) => guard.next_round(rest).await?,
            None => std::mem::take(rest).to_vec(),
        };
        let objects = self.objects;
        let remove = |it: Unkept| async move { (objects.remove(&it.text).await, it.held_bytes()) };
        let mut removals = stream::iter(round).map(remove).buffer_unordered(REMOVALS_AT_ONCE);
        let (mut locked_bytes, mut failure) = (0, None);
        while let Some((answer, bytes)) = removals.next().await {
            match answer {
                Ok(()) => self.swept.removed += 1,
                Err(error) if error.kind == StoreErrorKind::Locked => {
                    self.swept.locked += 1;
                    locked_bytes += bytes;
                }
                // One that was dropped could land after the look that is to confirm it.
                Err(error) if self.guard.is_some() => failure = Some(error),
                Err(error) => return Err(error),
            }
        }
        if let Some(guard) = &mut self.guard {
            guard.settle().await?;
        }
        failure.map_or(Ok(locked_bytes), Err)
    }
}
