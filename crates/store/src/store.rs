//! One ledger's objects, and the spare copies that stand in for damaged ones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use rootbook_objects::{Creation, Objects};
use rootbook_protocol::{AssetList, Encoded, Header, LedgerId, Slicing};
use tokio::sync::Semaphore;

use crate::crew::Crew;
use crate::error::{HistoryError, require, unless_missing};
use crate::names::{COPIES, Name};
use crate::pacing::{Pace, Paced};
use crate::sharing::{Dealer, Made, Work};
use crate::spacing::Spacing;

/// They bound memory. A read takes one turn, and one more for each [`BYTES_PER_TURN`].
const TURNS: u32 = 512;
const BYTES_PER_TURN: u64 = 1 << 19;
/// For an object of unknown length.
const TURNS_FOR_A_WHOLE: u32 = 2;

/// Calls hash and sort on the task that makes them: up to a second at a time when packing, and a
/// tenth of that for a proof. Keep them off the threads that a root waits for.
#[derive(Clone)]
pub struct HistoryStore {
    pub(crate) objects: Arc<dyn Objects>,
    /// For a read that must join no queue.
    pub(crate) unpaced: Arc<dyn Objects>,
    pub(crate) ledger: LedgerId,
    pub(crate) slicing: Slicing,
    pub(crate) part_versions: u64,
    /// Takes the parts of its layers off the caller's task.
    pub(crate) crew: Option<Crew>,
    /// Gives them to keeper nodes instead, where there are any.
    pub(crate) dealer: Option<Arc<Dealer>>,
    turns: Arc<Semaphore>,
}

/// Which copy has the bytes, and whether this call wrote it.
pub(crate) struct Put {
    pub copy: u8,
    pub creation: Creation,
}

/// One copy of an object.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    store: &'a HistoryStore,
    name: Name,
    copy: u8,
}

impl Stored<'_> {
    pub async fn whole(self) -> Result<Bytes, HistoryError> {
        let _turn = self.store.turns.acquire_many(TURNS_FOR_A_WHOLE).await;
        let found = self.store.objects.read(&self.name.of_copy(self.copy)).await?;
        found.ok_or(HistoryError::Missing(self.name))
    }

    /// Shorter than `range` if the object is.
    pub async fn range(self, range: Range<u64>) -> Result<Bytes, HistoryError> {
        let turns = (1 + (range.end - range.start) / BYTES_PER_TURN).min(TURNS.into());
        let _turns = self.store.turns.acquire_many(turns as u32).await;
        let found = self.store.objects.read_range(&self.name.of_copy(self.copy), range).await?;
        found.ok_or(HistoryError::Missing(self.name))
    }

    pub fn damaged(self, problem: impl ToString) -> HistoryError {
        HistoryError::damaged(self.name, problem)
    }
}

/// What `read` makes of the copy `first`, or failing that of another.
pub(crate) async fn any_copy<T, F>(first: u8, read: impl Fn(u8) -> F) -> Result<T, HistoryError>
where
    F: Future<Output = Result<T, HistoryError>>,
{
    let mut failure = match read(first).await {
        Err(failure) if failure.calls_for_another_copy() => failure,
        answer => return answer,
    };
    for answer in join_all((1..COPIES).map(|step| read((first + step) % COPIES))).await {
        match answer {
            Ok(found) => return Ok(found),
            Err(next) if failure.calls_for_another_copy() => failure = failure.then(next),
            Err(_) => {}
        }
    }
    Err(failure)
}

impl HistoryStore {
    pub fn new(objects: Arc<dyn Objects>, ledger: LedgerId, slicing: Slicing) -> Self {
        Self::at_pace(objects, ledger, slicing, Pace::Brisk)
    }

    pub fn at_pace(
        objects: Arc<dyn Objects>,
        ledger: LedgerId,
        slicing: Slicing,
        pace: Pace,
    ) -> Self {
        let paced = Arc::new(Paced::new(objects.clone(), pace));
        Self { unpaced: objects, ..Self::over_paced(paced, ledger, slicing) }
    }

    /// The same ledger in `objects`, for one of a keeper's jobs.
    pub(crate) fn for_job(&self, objects: Arc<dyn Objects>, pace: Pace, crew: Crew) -> Self {
        let paced = Paced::new(objects.clone(), pace).showing(crew.meters.read_window.clone());
        let store = Self::over_paced(Arc::new(paced), self.ledger, self.slicing);
        Self { unpaced: objects, crew: Some(crew), ..store }
    }

    /// For `objects` whose reads are [paced](Paced) already.
    pub(crate) fn over_paced(
        objects: Arc<dyn Objects>,
        ledger: LedgerId,
        slicing: Slicing,
    ) -> Self {
        let turns = Arc::new(Semaphore::new(TURNS as usize));
        Self {
            unpaced: objects.clone(),
            objects,
            ledger,
            slicing,
            part_versions: Spacing::current().part_versions,
            crew: None,
            dealer: None,
            turns,
        }
    }

    /// Cuts the layers that it writes into smaller parts, as a test needs. Readers go by manifests,
    /// but two writers that differ in this would use up each other's spare names.
    #[must_use]
    pub fn with_parts_of(self, part_versions: u64) -> Self {
        assert!((1..=Spacing::USUAL.part_versions).contains(&part_versions));
        Self { part_versions, ..self }
    }

    /// Makes sure that some copy has `bytes`, durably. `judge` says whether other bytes under the name
    /// do as well, and fails if they are worse than damage.
    pub(crate) async fn put_unless(
        &self,
        name: Name,
        bytes: Bytes,
        judge: impl Fn(&[u8]) -> Result<bool, HistoryError>,
    ) -> Result<Put, HistoryError> {
        let mut failure =
            HistoryError::damaged(name, "its spare names are used up. Remove its copies");
        for copy in 0..COPIES {
            let found = match self.objects.create(&name.of_copy(copy), bytes.clone()).await {
                Ok(Creation::Created) => return Ok(Put { copy, creation: Creation::Created }),
                Ok(Creation::Taken) => self.copy_of(name, copy).whole().await,
                Err(error) => Err(error.into()),
            };
            match found {
                Ok(found) if found == bytes || judge(&found)? => {
                    return Ok(Put { copy, creation: Creation::Taken });
                }
                Ok(_) => {}
                Err(next) if next.is_unreadable() => failure = next,
                Err(other) => return Err(other),
            }
        }
        Err(failure)
    }

    pub(crate) async fn put(&self, name: Name, bytes: Bytes) -> Result<u8, HistoryError> {
        self.put_unless(name, bytes, |_| Ok(false)).await.map(|put| put.copy)
    }

    pub(crate) fn copy_of(&self, name: Name, copy: u8) -> Stored<'_> {
        Stored { store: self, name, copy }
    }

    pub(crate) async fn get<'a, T, F>(
        &'a self,
        name: Name,
        first: u8,
        read: impl Fn(Stored<'a>) -> F,
    ) -> Result<T, HistoryError>
    where
        F: Future<Output = Result<T, HistoryError>>,
    {
        any_copy(first, |copy| read(self.copy_of(name, copy))).await
    }

    /// Has keeper nodes do all of `work`, on a layer whose parts are of `part_depth`, if they can.
    pub(crate) async fn deal(
        &self,
        work: Work,
        header: &Header,
        part_depth: usize,
    ) -> Option<Made> {
        self.dealer.as_ref()?.deal(work, header, part_depth.min(self.slicing.bits())).await
    }

    /// Whether any copy is there, sound or not.
    pub async fn has(&self, name: Name) -> Result<bool, HistoryError> {
        match unless_missing(self.get(name, 0, |stored| stored.range(0..1)).await) {
            Err(failure) if failure.is_unreadable() => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    pub fn slicing(&self) -> Slicing {
        self.slicing
    }

    /// Must be done before the first batch or snapshot that has this list counts as stored.
    pub async fn put_assets(
        &self,
        header: &Header,
        assets: &AssetList,
    ) -> Result<(), HistoryError> {
        require(assets.digest() == header.assets, || "the asset list".into())?;
        self.put_asset_list(header.asset_count, assets).await
    }

    /// The same, for a caller that knows the list to be the ledger's first `count`.
    pub async fn put_asset_list(&self, count: u32, assets: &AssetList) -> Result<(), HistoryError> {
        self.put(Name::Assets(count), assets.encode().into()).await.map(drop)
    }

    pub async fn assets(&self, header: &Header) -> Result<AssetList, HistoryError> {
        self.get(Name::Assets(header.asset_count), 0, |stored| async move {
            let list = AssetList::decode(&stored.whole().await?).ok();
            let signed = list.filter(|list| list.digest() == header.assets);
            signed.ok_or_else(|| stored.damaged("it is not the list that the header names"))
        })
        .await
    }
}
