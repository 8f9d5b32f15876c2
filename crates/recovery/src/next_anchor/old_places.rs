//! Finding out what is left of the anchor and the store that are to be replaced.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::store::{Places, Store, StoreSection, seen_from};
use rootbook_ledger::{Anchor, AnchorError, Content, Generation, Slot, Tip};
use rootbook_objects::{Folder, Location, StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;
use rootbook_store::HistoryError;
use tokio::time::{Instant, sleep, timeout};

use crate::{Recovery, files};

/// How long a place that is said to be lost may take to show that it is not. Silence proves nothing.
const TIME_TO_ANSWER: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

/// What the operator says of the anchor that is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldAnchor {
    Readable,
    Lost,
    /// Lost, since it lacks this slot, of which the cluster folder may know nothing.
    Lacking(u64),
}

/// What the cluster folder names, and the operator's word on it.
pub(super) struct OldPlaces<'a> {
    pub cluster: &'a Recovery,
    pub section: &'a StoreSection,
    pub base: &'a Path,
    pub said: OldAnchor,
    pub gone: &'a [Location],
}

pub(super) enum AnchorState {
    /// It is whole, and ends with this slot.
    Open(Slot),
    /// An earlier run wrote this marker.
    Closed(Slot),
    /// It is in reach, and has lost slots or is damaged.
    Harmed,
    /// It is out of reach for good, or something else is in its place.
    Gone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StoreState {
    InReach,
    /// It is apart from the anchor, and answers, but has lost its history or most of its servers.
    Harmed,
    Gone,
}

impl OldPlaces<'_> {
    pub fn store(&self) -> Result<Store> {
        self.cluster.store_at(self.base, self.section.places())
    }

    pub fn anchor(&self) -> Result<Anchor> {
        self.store()?.anchor(self.section.anchor_id())
    }

    pub fn is_said_lost(&self) -> bool {
        self.said != OldAnchor::Readable
    }

    /// A whole anchor reaches `tip`, and knows of the batch `held`.
    pub async fn anchor_state(&self, tip: Option<Tip>, held: BatchNumber) -> Result<AnchorState> {
        let start = Instant::now();
        loop {
            match self.last_slot(tip, held).await? {
                Err(AnchorError::Store(StoreError {
                    kind: StoreErrorKind::Unreachable, ..
                })) if self.is_said_lost() && start.elapsed() < TIME_TO_ANSWER => {
                    sleep(PAUSE).await;
                }
                last => return self.state_by(last),
            }
        }
    }

    async fn last_slot(
        &self,
        tip: Option<Tip>,
        held: BatchNumber,
    ) -> Result<Result<Slot, AnchorError>> {
        let anchor = self.anchor()?;
        // One that takes no write cannot be closed, and may only seem to lack its slots.
        let tried = if self.is_said_lost() { anchor.try_writing().await } else { Ok(()) };
        let last = self.cluster.last_slot(self.section, tip).await?;
        let reaching = async {
            tried?;
            // As it was written, since a doubt about the service must not excuse what it lacks.
            let last = anchor.last(last?.number).await?;
            let newest = last.newest().map_or(BatchNumber::GENESIS, |newest| newest.batch);
            // Later batches than a closed anchor's are in the next.
            let has_all = last.knows_all && last.content != Content::Closing;
            if has_all && newest < held { Err(AnchorError::LacksBatch(held)) } else { Ok(last) }
        };
        Ok(reaching.await)
    }

    fn state_by(&self, last: Result<Slot, AnchorError>) -> Result<AnchorState> {
        match last {
            Ok(last) if last.content == Content::Closing => Ok(AnchorState::Closed(last)),
            Ok(last) => Ok(AnchorState::Open(last)),
            Err(error @ AnchorError::LaterVersion(_)) => bail!(error),
            Err(error) if !self.is_said_lost() => {
                bail!("{error}. Mend that, or if the anchor is gone for good, add --lost")
            }
            Err(error) if error.is_harm() => Ok(AnchorState::Harmed),
            Err(AnchorError::Store(error)) => {
                let generation = self.section.anchor_id().generation;
                self.require_anchor_gone(&self.section.places(), generation, "the anchor", &error)?;
                Ok(AnchorState::Gone)
            }
            Err(_) => Ok(AnchorState::Gone),
        }
    }

    pub async fn held_against_the_lacked_slot(&self, state: AnchorState) -> Result<AnchorState> {
        let (OldAnchor::Lacking(slot), AnchorState::Open(_) | AnchorState::Closed(_)) =
            (self.said, &state)
        else {
            return Ok(state);
        };
        match self.state_by(self.anchor()?.last(slot).await)? {
            AnchorState::Open(_) => bail!("the anchor is not lost: it has slot {slot}"),
            AnchorState::Closed(marker) if marker.number == slot => Ok(AnchorState::Harmed),
            state => Ok(state),
        }
    }

    /// The next anchor is no copy, so its first start would not ask what a start on this one does.
    pub async fn require_no_copy(&self, state: &AnchorState) -> Result<()> {
        let way_on = match state {
            AnchorState::Open(_) => {
                "start the ledger nodes here, run `rootbook dismiss anchor`, wait until they are ready, stop them, and run this again"
            }
            // No node starts on a closed one.
            AnchorState::Closed(_) if !self.is_said_lost() => "add --lost",
            AnchorState::Closed(_) | AnchorState::Harmed | AnchorState::Gone => return Ok(()),
        };
        ensure!(
            !self.anchor()?.is_a_copied_folder().await?,
            "the anchor's files are copies, and the ledger may have saved batches since they were made. Signing those again would fork the history, so run this on the original. If that saved nothing later and will never run again, {way_on}"
        );
        Ok(())
    }

    /// It comes before any folder is made, which would put a new store in place of a volume that is not
    /// mounted.
    pub async fn store_state(&self, is_moved: bool) -> Result<StoreState> {
        let Places { store: place, anchor } = self.section.places();
        let store = self.store()?;
        let mut state = StoreState::InReach;
        if self.is_said_lost() {
            let history = store.history()?;
            if anchor.is_some() {
                let _asked_again_below = timeout(TIME_TO_ANSWER, history.patient().current()).await;
            }
            match history.current().await {
                Err(HistoryError::Unknown(error)) if shows_nothing(&error) => {
                    self.require_gone(&place, "the history", &error)?;
                    tracing::warn!("going on without the history in `{place}`: {error}");
                    return Ok(StoreState::Gone);
                }
                Err(_) if anchor.is_some() => state = StoreState::Harmed,
                _ => {}
            }
        }
        if is_moved && let Some(error) = store.lack_of_quorum().await? {
            self.require_gone(&place, "more history than it shows", &error)?;
            state = StoreState::Harmed;
        }
        Ok(state)
    }

    /// For a call to a harmed anchor, which may fail if the operator has called its place gone.
    pub fn unless_gone<T>(&self, answer: Result<T>) -> Result<Option<T>> {
        let place = self.section.places().anchor_place().clone();
        if self.is_named_gone(&place) {
            return Ok(answer.ok());
        }
        let place = place.under(self.base);
        answer.map(Some).with_context(|| {
            format!("cannot close the old anchor. Mend that, or if it is gone for good, add `--gone {place}`")
        })
    }

    pub fn require_anchor_gone(
        &self,
        places: &Places,
        generation: Generation,
        what: &str,
        error: &StoreError,
    ) -> Result<()> {
        if let Location::Folder(path) = places.of_anchor(generation)?.under(self.base)
            && path.parent().is_some_and(|store| Folder::is_at(store).is_ok_and(|is_at| is_at))
            && is_absent(&path)
        {
            return Ok(());
        }
        self.require_gone(places.anchor_place(), what, error)
    }

    /// For a place that has given only `error`, and may still have `what`.
    fn require_gone(&self, place: &Location, what: &str, error: &StoreError) -> Result<()> {
        // The cluster folder is in reach, and a volume that is not mounted would leave a name in it.
        let is_removed = matches!(place, Location::Folder(path) if path.parent() == Some(Path::new(""))
            && is_absent(&self.base.join(path)));
        let is_named = self.is_named_gone(place);
        let place = place.under(self.base);
        let lost = if self.is_said_lost() { "" } else { "--lost " };
        ensure!(
            is_named || is_removed,
            "cannot use `{place}`, which may still have {what}: {error}\nMend that, or if it is gone for good, add `{lost}--gone {place}`"
        );
        Ok(())
    }

    pub fn is_named_gone(&self, place: &Location) -> bool {
        self.gone.iter().any(|named| seen_from(self.base, named).is_ok_and(|it| it == *place))
    }
}

fn is_absent(path: &Path) -> bool {
    files::is_there(path).is_ok_and(|is_there| !is_there)
}

pub(super) fn shows_nothing(error: &StoreError) -> bool {
    error.kind != StoreErrorKind::Damaged
}
