//! Removing what the policy does not keep.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use rootbook_objects::{Objects, StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::Name;
use crate::retention::Policy;
use crate::store::HistoryStore;

const PAGE_NAMES: usize = 1000;
const REMOVALS_AT_ONCE: usize = 16;
/// A stretch ends with the page in which this many have been refused.
const MOST_LOCKED: usize = 500;
const FIRST_STRIDE_BATCHES: u64 = 256;
const REREAD_POLICY_AFTER: Duration = Duration::from_secs(1);
/// An answer that took longer may be from before a pause of this process.
const SLOWEST_POLICY: Duration = Duration::from_secs(10);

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
    newest: Option<Newest>,
    has_skipped: bool,
}

/// The store's policy as it now is, with when that was asked.
struct Newest {
    history: History,
    read: Mutex<Option<(Instant, Kept)>>,
}

struct Sweep<'a> {
    objects: &'a dyn Objects,
    policy: &'a Policy,
    newest: Option<&'a Newest>,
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

impl Newest {
    async fn keeps(&self, name: Name) -> Result<bool, StoreError> {
        let mut read = self.read.lock().await;
        let (asked, kept) = match &*read {
            Some(recent) if recent.0.elapsed() < REREAD_POLICY_AFTER => recent,
            _ => {
                let asked = Instant::now();
                let kept = self.history.current().await.map_err(|failure| match failure {
                    HistoryError::Unknown(error) => error,
                    other => StoreError::damaged(other.to_string()),
                })?;
                read.insert((asked, kept))
            }
        };
        if asked.elapsed() > SLOWEST_POLICY {
            return Err(StoreError::unreachable(
                "its policy came too slowly to remove anything by",
            ));
        }
        Ok(kept.policy.keeps(name))
    }
}

impl Sweeper {
    /// One that also spares what the newest policy of `history` keeps at the moment of each removal.
    /// A restore or a put-back may have brought it back since the sweep fell due.
    pub fn heeding(history: History) -> Self {
        Self { newest: Some(Newest { history, read: Mutex::default() }), ..Self::default() }
    }

    /// `policy` must be that of an edition in the store. What goes is at the start of each folder, so
    /// the work grows with that and with the holds, and not with all that is kept or locked.
    pub async fn sweep(
        &mut self,
        store: &HistoryStore,
        policy: &Policy,
    ) -> Result<Swept, StoreError> {
        let newest = self.newest.as_ref();
        let mut sweep = Sweep { objects: &*store.objects, policy, newest, swept: Swept::default() };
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
        let Self { objects, policy, newest, .. } = *self;
        let most_locked = self.swept.locked + MOST_LOCKED;
        while self.swept.locked < most_locked {
            let page = objects
                .list(sample.folder(), after.as_deref(), PAGE_NAMES)
                .await
                .map_err(Stop::Listing)?;
            after = page.last().cloned();
            let reached = page.iter().rev().find_map(|text| Name::parse(text)?.batch());
            let is_last_page = page.len() < PAGE_NAMES || reached >= Some(policy.kept_from(sample));

            let named = page.into_iter().filter_map(|text| Some((Name::parse(&text)?, text)));
            let unkept = Vec::from_iter(named.filter(|(name, _)| !policy.keeps(*name)));
            let remove = |(name, text): (Name, String)| async move {
                match newest {
                    Some(newest) if newest.keeps(name).await? => Ok(0),
                    _ => objects.remove(&text).await.map(|()| 1),
                }
            };
            let mut removals = stream::iter(unkept).map(remove).buffer_unordered(REMOVALS_AT_ONCE);
            while let Some(answer) = removals.next().await {
                match answer {
                    Ok(removed) => self.swept.removed += removed,
                    Err(error) if error.kind == StoreErrorKind::Locked => self.swept.locked += 1,
                    Err(error) => return Err(Stop::Removal(error)),
                }
            }
            if is_last_page {
                return Ok(None);
            }
        }
        Ok(after)
    }
}
