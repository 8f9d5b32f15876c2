//! A ledger's store, as one process reaches it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_io::{Retry, Workers, reached};
use rootbook_ledger::{Anchor, AnchorId, Generation, Past};
use rootbook_objects::{Access, Location, Objects, Patient, Purpose, StoreError, StoreErrorKind};
use rootbook_protocol::{Digest, LedgerId};
use rootbook_store::History;
use tokio::time::timeout;

use super::leaving::{UntilLeft, is_left, mark_name};
use super::section::FIRST;
use super::{AnchoredRecords, Places, StoreSection};
use crate::Platform;
use crate::folder::TRUST;

/// Holds the id of the ledger whose store this is, wherever that ledger's anchor is by now.
pub const OWNER: &str = "ledger-id";
/// Beside an anchor that was replaced. It has a line with the next one's `--store`, and one with its
/// `--anchor`. If that one is given up for another, `successor-1` names the other, and so on.
const SUCCESSOR: &str = "successor";
const MARKING_PAUSE: Duration = Duration::from_millis(500);
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(5);
const MARKING_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Store {
    platform: Arc<dyn Platform>,
    access: Access,
    ledger: LedgerId,
    places: Places,
}

impl Store {
    /// Touches nothing. `base` is where a relative folder starts.
    pub fn new(
        platform: &Arc<dyn Platform>,
        workers: Arc<dyn Workers>,
        base: &Path,
        ledger: LedgerId,
        places: Places,
    ) -> Self {
        let access = Access::from_environment(base, workers);
        Self { platform: platform.clone(), access, ledger, places }
    }

    /// Asks the store nothing.
    pub fn anchor(&self, id: AnchorId) -> Result<Anchor> {
        let slots = self.platform.slots(&self.places.of_anchor(id.generation)?, &self.access)?;
        Ok(Anchor::open(slots, self.ledger, id))
    }

    /// Asks the store nothing.
    pub fn records(&self, generation: Generation) -> Result<AnchoredRecords> {
        let place = self.places.of_anchor(generation)?;
        Ok(AnchoredRecords(self.platform.objects(&place, &self.access)?))
    }

    /// Asks the store nothing.
    pub fn history(&self) -> Result<History> {
        Ok(History::new(self.platform.objects(&self.places.store, &self.access)?, self.ledger))
    }

    /// The same, but it fails once the store has been moved from there.
    pub fn history_until_left(&self, generation: Generation) -> Result<History> {
        let objects = self.platform.objects(&self.places.store, &self.access)?;
        Ok(History::new(Arc::new(UntilLeft::new(objects, generation)), self.ledger))
    }

    /// Fails unless this ledger can be founded there. It makes a folder, but claims nothing.
    pub async fn check(&self) -> Result<()> {
        for (place, purpose) in self.places.all().zip([Purpose::History, Purpose::Anchor]) {
            let check = async {
                place.make(&self.access).await?;
                let objects = self.platform.objects(place, &self.access)?;
                self.require_no_other_owner(&*objects).await?;
                // A keeper would sweep all that only the backup has.
                ensure!(
                    objects.read(OWNER).await?.is_some() || objects.read(TRUST).await?.is_none(),
                    "it holds a backup, as its `{TRUST}` shows. Name an unused prefix or folder. `rootbook restore` can then fill that from the backup"
                );
                let random = self.platform.entropy().next_u64();
                let _a_lock_may_keep_the_trial =
                    rootbook_objects::check_conditions(&*objects, purpose, random).await?;
                if purpose == Purpose::History && matches!(place, Location::Bucket(_)) {
                    rootbook_objects::check_largest(&*objects, random).await?;
                }
                anyhow::Ok(())
            };
            check.await.with_context(|| cannot_use(place))?;
        }
        Ok(())
    }

    pub async fn found_first_anchor(&self, past: Past<'_>) -> Result<StoreSection> {
        self.found_anchor(FIRST, past).await
    }

    /// Follows [`Self::check`], perhaps by hours, so it waits out an outage. A repeat gives the same anchor.
    pub async fn found_anchor(
        &self,
        generation: Generation,
        past: Past<'_>,
    ) -> Result<StoreSection> {
        self.claim_places().await?;
        let place = self.places.of_anchor(generation)?;
        let found = async {
            place.make(&self.access).await?;
            let slots = Arc::new(Patient(self.platform.slots(&place, &self.access)?));
            let id = AnchorId { generation, nonce: Digest(self.platform.random()) };
            anyhow::Ok(Anchor::found(slots, self.ledger, id, past).await?)
        };
        let anchor = found.await.with_context(|| cannot_use(&place))?;
        reached!("anchor: founded, and not yet named");
        Ok(StoreSection::new(self.places.clone(), anchor.id()))
    }

    /// Where the ledger has gone on from its anchor of that generation, oldest first. A note that is
    /// damaged gives `None`.
    pub async fn successors(&self, replaced: Generation) -> Result<Vec<Option<Places>>> {
        let objects = self.beside_anchor(replaced)?;
        let mut named = Vec::new();
        while let Some(note) = objects.read(&successor_name(named.len())).await? {
            named.push(places_in(&note));
        }
        Ok(named)
    }

    /// Fails if the anchor has other [successors](Self::successors) than the `earlier` ones by now.
    pub async fn name_successor(
        &self,
        replaced: Generation,
        earlier: usize,
        next: &Places,
    ) -> Result<()> {
        let objects = self.beside_anchor(replaced)?;
        let name = successor_name(earlier);
        let own = format!("{}\n{}\n", next.store, next.anchor_place());
        let _taken_if_it_was_sent_twice = objects.create(&name, own.clone().into()).await?;
        ensure!(
            objects.read(&name).await?.is_some_and(|named| named == own),
            "another command has just replaced the anchor. Run this again, to be led to the next"
        );
        Ok(())
    }

    fn beside_anchor(&self, generation: Generation) -> Result<impl Objects> {
        Ok(Patient(self.platform.objects(&self.places.of_anchor(generation)?, &self.access)?))
    }

    /// Why the store cannot be believed when it lacks an object. MinIO says "no such key" when too few
    /// of its servers answer, and only a write shows that they are too few.
    pub async fn lack_of_quorum(&self) -> Result<Option<StoreError>> {
        let tried = self.platform.slots(&self.places.store, &self.access)?.try_writing().await;
        Ok(tried.err().filter(|error| error.kind == StoreErrorKind::Unreachable))
    }

    /// A store that takes no writes is a reason to move, so a failure stops nothing.
    pub async fn mark_as_left(&self, last: Generation) {
        let place = &self.places.store;
        let mark = async {
            let objects = self.platform.objects(place, &self.access)?;
            let name = mark_name(last);
            let create = || objects.create(&name, "The ledger's store has been moved.\n".into());
            anyhow::Ok(Retry::every(MARKING_PAUSE).within(MARKING_PATIENCE).run(create).await?)
        };
        if let Err(error) = mark.await {
            tracing::warn!(
                "cannot note the move in `{place}`, so `backup --offline` with an old store.toml would not notice it: {error:#}"
            );
        }
    }

    /// The old store of a ledger that has moved would pass for that of an idle one.
    pub async fn require_not_left(&self, generation: Generation) -> Result<()> {
        let objects = self.platform.objects(&self.places.store, &self.access)?;
        ensure!(!is_left(&*objects, generation).await?, self.moved_away());
        Ok(())
    }

    /// The same for a store that a move did not mark, since it took no write or the release was older.
    /// This machine may be unable to reach the anchor, which then shows nothing.
    pub async fn require_no_other_successor(&self, mut generation: Generation) -> Result<()> {
        let mut next = self.clone();
        while let Ok(Ok(named)) = timeout(SUCCESSOR_PATIENCE, next.successors(generation)).await
            && let Some(places) = named.into_iter().flatten().next_back()
        {
            ensure!(places.store == self.places.store, self.moved_away());
            next.places = places;
            generation = Generation(generation.0 + 1);
        }
        Ok(())
    }

    fn moved_away(&self) -> String {
        format!(
            "the store has been moved from `{}`. Copy exchange/store.toml again from the folder where `rootbook anchor found` was run",
            self.places.store
        )
    }

    /// Keeps a mistyped name from taking a machine's history.
    pub async fn require_claimed(&self) -> Result<()> {
        let place = &self.places.store;
        let objects = self.platform.objects(place, &self.access)?;
        self.require_no_other_owner(&*objects).await.with_context(|| cannot_use(place))?;
        ensure!(
            objects.read(OWNER).await?.is_some(),
            "`{place}` is not this ledger's store. First run `rootbook upgrade -c DIR --ahead --store URL`, where the cluster folder is"
        );
        Ok(())
    }

    pub async fn claim_places(&self) -> Result<()> {
        for place in self.places.all() {
            self.claim(place).await.with_context(|| cannot_use(place))?;
        }
        Ok(())
    }

    async fn claim(&self, place: &Location) -> Result<()> {
        let objects = Patient(self.platform.objects(place, &self.access)?);
        let _taken_by_a_repeat = objects.create(OWNER, self.owner_line().into()).await?;
        self.require_no_other_owner(&objects).await
    }

    async fn require_no_other_owner(&self, objects: &dyn Objects) -> Result<()> {
        let other = objects.read(OWNER).await?.filter(|owner| *owner != self.owner_line());
        let Some(other) = other else { return Ok(()) };
        let cause = match String::from_utf8_lossy(&other).trim_end().parse::<LedgerId>() {
            Ok(id) if id != self.ledger => {
                format!("it is another ledger's store, as its `{OWNER}` shows")
            }
            _ => format!("its `{OWNER}` is damaged"),
        };
        bail!("{cause}. Name an unused prefix or folder")
    }

    fn owner_line(&self) -> String {
        format!("{}\n", self.ledger)
    }
}

fn successor_name(earlier: usize) -> String {
    if earlier == 0 { SUCCESSOR.into() } else { format!("{SUCCESSOR}-{earlier}") }
}

fn places_in(note: &[u8]) -> Option<Places> {
    let (store, anchor) = str::from_utf8(note).ok()?.strip_suffix('\n')?.split_once('\n')?;
    let anchor = if anchor == store { None } else { Some(anchor.parse().ok()?) };
    Some(Places { store: store.parse().ok()?, anchor })
}

fn cannot_use(place: &Location) -> String {
    format!("cannot use `{place}`")
}
