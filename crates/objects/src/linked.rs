//! Slots in a bucket, one object each.
//!
//! A bucket cannot make one object's write depend on another, so a claim checks its predecessor
//! while it writes. If the anchor has just been shortened, that leaves a stray object past its end.
//! Were a stray to count, a ledger could go on from it while a restore went on from the shortened
//! end. So each object has a random mark and names its predecessor's, and:
//!
//! - An object counts only while the predecessor that it names is there. A stray reads as damage.
//! - A writer names only an object that it has seen count. So nothing ever follows a stray.
//!
//! Calls look at the next slot too, so that one lost object is not taken for the end.
//!
//! A service may show an object that a power cut could still take. Such a one counts only once it has
//! been synced, which whoever finds it at the end may do. One that has a successor has counted.

mod link;
mod repeats;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, try_join_all};
use parking_lot::Mutex;
use rootbook_io::Entropy;
use tokio::time::Instant;

pub use self::link::{HEAD_BYTES, Link, slot_name};
use self::link::{SLOTS_PREFIX, slot_named};
use self::repeats::Repeats;
use crate::error::{StoreError, StoreErrorKind};
use crate::objects::{Creation, Objects};
use crate::search::Search;
use crate::slots::{Claim, Place, Sighting, Slots, check_size};

/// For this long after seeing a slot, a claim of the next writes without reading first. Nothing is
/// unsafe with any value. A short one keeps a process that slept from leaving strays.
const RECENT: Duration = Duration::from_secs(10);
/// One page.
const NAMES_LISTED: usize = 1000;
/// An anchor that was founded without slot 0's version cannot name it in its slots. Once the bucket
/// has given one, this object says so, and each origin that a leader has relied on has an object too.
const ORIGINS_ARE_NOTED: &str = "origins/noted";
/// Between [repeats](repeats), in usual times of the request. A sync often meets a lock, and the rest seldom.
const SYNCS_APART: f64 = 1.0;
const OTHERS_APART: f64 = 2.5;

pub struct Reply<T> {
    pub value: T,
    /// Whether the object is known to be durable.
    pub is_synced: bool,
}

impl<T> Reply<T> {
    pub fn synced(value: T) -> Self {
        Self { value, is_synced: true }
    }
}

/// Objects kept outside the ledger's machines. Reads are linearizable. The methods that are provided
/// suit a service that shows only what is durable.
#[async_trait]
pub trait Service: Objects {
    /// Where the object is and when the service made it, which a copy does not share.
    async fn origin(&self, name: &str) -> Result<Option<String>, StoreError>;

    async fn create_slot(&self, name: &str, bytes: Bytes) -> Result<Reply<Creation>, StoreError> {
        self.create(name, bytes).await.map(Reply::synced)
    }

    async fn read_slot(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, StoreError> {
        let found = match range {
            Some(range) => self.read_range(name, range).await?,
            None => self.read(name).await?,
        };
        Ok(found.map(Reply::synced))
    }

    /// A read that may be held back or refused, to leave room for the others.
    async fn glance_at(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read_slot(name, None).await?.map(|found| found.value))
    }

    /// [`Objects::list`], under a prefix whose folders each have at most a thousand entries.
    async fn list_slots(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.list(prefix, after, limit).await
    }

    /// See [`Slots::locks_names`].
    fn locks_names(&self) -> bool {
        false
    }

    /// Makes durable whatever has the name by now, after a reply that was not synced. Fails if nothing has.
    async fn sync(&self, _name: &str) -> Result<(), StoreError> {
        Ok(())
    }
}

/// A claim takes one round trip if this handle has just seen the slot before, and otherwise two. A
/// service that must be asked to sync adds two more.
pub struct LinkedSlots {
    service: Arc<dyn Service>,
    entropy: Arc<dyn Entropy>,
    newest_seen: Mutex<Option<(Link, Instant)>>,
    noted_origin: Mutex<Option<String>>,
    newest_made_unsynced: Mutex<Option<u64>>,
    refused_sync: Mutex<Option<StoreError>>,
    creates: Repeats,
    syncs: Repeats,
    reads: Repeats,
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    /// A root may be waiting for its reads.
    Writer,
    /// Its calls are never repeated, since each could put a writer to sleep.
    Other,
}

/// What was found of some neighbouring slots.
#[derive(Default)]
struct View {
    /// `None` for a slot that is free.
    links: BTreeMap<u64, Option<Link>>,
    /// Of the one slot that was read whole.
    contents: Option<Bytes>,
    unsynced: BTreeSet<u64>,
}

impl View {
    fn link(&self, slot: u64) -> Option<Link> {
        self.links[&slot]
    }

    fn lacks_predecessor_of(&self, slot: u64) -> bool {
        slot > 0 && self.link(slot - 1).is_none()
    }

    fn highest(&self) -> Option<Link> {
        self.links.values().rev().find_map(|link| *link)
    }

    fn check(&self) -> Result<(), StoreError> {
        for (before, link) in self.links.values().zip(self.links.values().skip(1)) {
            let Some(link) = link else { continue };
            let problem = match before {
                Some(before) if before.mark == link.mark_before => continue,
                Some(_) => "was lost and written again",
                None => "is lost",
            };
            let slot = link.slot;
            let name = slot_name(slot - 1);
            let message = format!("the anchor has slot {slot}, but {name} before it {problem}");
            return Err(StoreError::damaged(message));
        }
        Ok(())
    }
}

fn origin_name(origin: &str) -> String {
    format!("origins/{:08x}", crc32fast::hash(origin.as_bytes()))
}

fn around(slot: u64, before: u64, after: u64) -> RangeInclusive<u64> {
    slot.saturating_sub(before)..=slot.saturating_add(after)
}

impl LinkedSlots {
    pub fn new(service: Arc<dyn Service>, entropy: Arc<dyn Entropy>) -> Self {
        Self {
            service,
            entropy,
            newest_seen: Mutex::default(),
            noted_origin: Mutex::default(),
            newest_made_unsynced: Mutex::default(),
            refused_sync: Mutex::default(),
            creates: Repeats::every(OTHERS_APART),
            syncs: Repeats::every(SYNCS_APART),
            reads: Repeats::every(OTHERS_APART),
        }
    }

    async fn origin(&self) -> Result<String, StoreError> {
        let name = slot_name(0);
        let lacking = || StoreError::damaged(format!("the anchor lacks its first slot, {name}"));
        self.service.origin(&name).await?.ok_or_else(lacking)
    }

    async fn has(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.service.origin(name).await?.is_some())
    }

    fn recently_seen(&self) -> Option<Link> {
        self.newest_seen.lock().filter(|(_, when)| when.elapsed() < RECENT).map(|(link, _)| link)
    }

    /// `link` was seen together with the predecessor that it names.
    fn remember(&self, link: Link) {
        if self.recently_seen().is_none_or(|seen| seen.slot <= link.slot) {
            *self.newest_seen.lock() = Some((link, Instant::now()));
        }
    }

    fn repeats_for(&self, reader: Reader) -> bool {
        reader == Reader::Writer && self.locks_names()
    }

    /// Reads `slots` side by side into `view`: only their heads, but for `whole`.
    async fn fetch(
        &self,
        reader: Reader,
        slots: Vec<u64>,
        whole: Option<u64>,
        view: &mut View,
    ) -> Result<(), StoreError> {
        let may_sleep = self.repeats_for(reader);
        let reads = slots.iter().map(|&slot| async move {
            let range = (whole != Some(slot)).then_some(0..HEAD_BYTES as u64);
            let name = slot_name(slot);
            self.reads.send(may_sleep, || self.service.read_slot(&name, range.clone())).await
        });
        let objects = try_join_all(reads).await?;
        for (slot, object) in slots.into_iter().zip(objects) {
            if object.as_ref().is_some_and(|it| !it.is_synced) {
                view.unsynced.insert(slot);
            }
            let link = match object.map(|it| it.value) {
                Some(object) if whole == Some(slot) => {
                    let (link, contents) = Link::decode_whole(slot, &object)?;
                    view.contents = Some(contents);
                    Some(link)
                }
                Some(head) => Some(Link::decode(slot, &head)?),
                None => None,
            };
            view.links.insert(slot, link);
        }
        Ok(())
    }

    async fn view(
        &self,
        slots: RangeInclusive<u64>,
        whole: Option<u64>,
    ) -> Result<View, StoreError> {
        let mut view = View::default();
        self.fetch(Reader::Other, slots.clone().collect(), whole, &mut view).await?;
        // The reads were not made at one moment. A gap is real only if it is still there afterwards.
        let highest = view.highest().map_or(0, |link| link.slot);
        let gaps = slots.filter(|&slot| slot < highest && view.link(slot).is_none()).collect();
        self.fetch(Reader::Other, gaps, whole, &mut view).await?;
        Ok(view)
    }

    /// Fails unless all that `view` has up to `slot` counts.
    async fn settle(&self, reader: Reader, view: &View, slot: u64) -> Result<(), StoreError> {
        view.check()?;
        let counted = self.newest_seen.lock().map(|(link, _)| link);
        let is_in_doubt = |end: &Link| {
            end.slot <= slot && view.unsynced.contains(&end.slot) && Some(*end) != counted
        };
        let Some(end) = view.highest().filter(is_in_doubt) else { return Ok(()) };
        let name = slot_name(end.slot);
        match self.syncs.send(self.repeats_for(reader), || self.service.sync(&name)).await {
            // A reader's keys may not do it, nor a writer's with the rights that earlier releases needed.
            // A service that only looks like MinIO may have no such call.
            Err(refusal)
                if matches!(
                    refusal.kind,
                    StoreErrorKind::Denied | StoreErrorKind::Misconfigured
                ) =>
            {
                let message =
                    format!("a power cut can take the anchor's newest slot: {}", refusal.message);
                *self.refused_sync.lock() = Some(StoreError { message, ..refusal });
            }
            synced => synced?,
        }
        // The power may have gone just before, and another writer have taken the slot since.
        let mut synced = View::default();
        self.fetch(reader, vec![end.slot], None, &mut synced).await?;
        if synced.link(end.slot) != Some(end) {
            return Err(StoreError::unreachable(format!("{name} was lost before it was synced")));
        }
        Ok(())
    }

    /// What a claim of `slot` would meet, without writing.
    async fn prospect(&self, slot: u64) -> Result<Prospect, StoreError> {
        let view = self.view(around(slot, 2, 1), Some(slot)).await?;
        if view.lacks_predecessor_of(slot) {
            return Ok(Prospect::Settled(Claim::NoPredecessor));
        }
        self.settle(Reader::Writer, &view, slot).await?;
        let before = slot.checked_sub(1).and_then(|before| view.link(before));
        Ok(match view.link(slot).zip(view.contents) {
            Some((link, contents)) => {
                self.remember(link);
                Prospect::Settled(Claim::Held(contents))
            }
            None => Prospect::Free { mark_before: before.map_or(0, |link| link.mark) },
        })
    }
}

enum Prospect {
    Settled(Claim),
    Free { mark_before: u64 },
}

#[async_trait]
impl Slots for LinkedSlots {
    async fn claim(&self, slot: u64, bytes: Bytes) -> Result<Claim, StoreError> {
        check_size(&bytes)?;
        let mark_before = match self.recently_seen() {
            Some(seen) if Some(seen.slot) == slot.checked_sub(1) => seen.mark,
            _ => match self.prospect(slot).await? {
                Prospect::Settled(claim) => return Ok(claim),
                Prospect::Free { mark_before } => mark_before,
            },
        };
        let link = Link { slot, mark: self.entropy.next_u64(), mark_before };
        let mut view = View::default();
        let neighbours = around(slot, 1, 1).filter(|&other| other != slot).collect();
        let name = slot_name(slot);
        let object = link.encode(&bytes);
        let create = || self.service.create_slot(&name, object.clone());
        let (creation, fetched) = join(
            self.creates.send(self.locks_names(), create),
            self.fetch(Reader::Writer, neighbours, None, &mut view),
        )
        .await;
        let creation = creation?;
        let is_taken = creation.value == Creation::Taken;
        // A repeat may have met the first copy, and been answered before it.
        let is_own = is_taken
            && self.locks_names()
            && self.view(slot..=slot, None).await?.link(slot) == Some(link);
        if is_taken && !is_own {
            return match self.prospect(slot).await? {
                Prospect::Settled(claim) => Ok(claim),
                Prospect::Free { .. } => Err(StoreError::unreachable(format!(
                    "{name} is said to be taken, but cannot be read"
                ))),
            };
        }
        fetched?;
        if view.lacks_predecessor_of(slot) {
            return Ok(Claim::NoPredecessor);
        }
        view.links.insert(slot, Some(link));
        if is_own || !creation.is_synced {
            view.unsynced.insert(slot);
            *self.newest_made_unsynced.lock() = Some(slot);
        }
        self.settle(Reader::Writer, &view, slot).await?;
        self.remember(link);
        Ok(Claim::Won)
    }

    fn has_made_unsynced(&self, slot: u64) -> bool {
        *self.newest_made_unsynced.lock() == Some(slot)
    }

    fn locks_names(&self) -> bool {
        self.service.locks_names()
    }

    async fn read(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        let view = self.view(around(slot, 1, 1), Some(slot)).await?;
        view.check()?;
        if let Some(link) = view.link(slot) {
            self.settle(Reader::Other, &view, slot).await?;
            self.remember(link);
        }
        Ok(view.contents)
    }

    async fn glance_at(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        let Some(object) = self.service.glance_at(&slot_name(slot)).await? else { return Ok(None) };
        Ok(Some(Link::decode_whole(slot, &object)?.1))
    }

    async fn last(&self, at_least: u64) -> Result<Option<u64>, StoreError> {
        let mut search = Search::near(at_least);
        while let Some(slot) = search.question() {
            let view = self.view(around(slot, 1, 2), None).await?;
            view.check()?;
            if let Some(link) = view.highest().filter(|link| link.slot == slot) {
                self.settle(Reader::Other, &view, slot).await?;
                self.remember(link);
                return Ok(Some(slot));
            }
            search.learn(slot, view.link(slot).is_some());
        }
        Ok(search.last())
    }

    async fn listed_past_gap(&self, gap: u64) -> Result<Option<u64>, StoreError> {
        let before = gap.checked_sub(1).map(slot_name);
        match self.service.list_slots(SLOTS_PREFIX, before.as_deref(), NAMES_LISTED).await {
            Ok(names) if names.contains(&slot_name(gap)) => Ok(None),
            Ok(names) => Ok(names.iter().rev().find_map(|name| slot_named(name))),
            // A bucket that holds only the anchor need not be able to list.
            Err(StoreError {
                kind: StoreErrorKind::Denied | StoreErrorKind::Misconfigured,
                ..
            }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn place(&self) -> Result<Place, StoreError> {
        self.origin().await.map(Place::Outside)
    }

    async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        Ok(self.has(ORIGINS_ARE_NOTED).await?
            && !self.has(&origin_name(&self.origin().await?)).await?)
    }

    async fn note_servers(&self, newest: u64) -> Result<(), StoreError> {
        let origin = self.origin().await?;
        if self.noted_origin.lock().as_ref() == Some(&origin) {
            return Ok(());
        }
        if origin.lines().count() > 1 || self.has(ORIGINS_ARE_NOTED).await? {
            if !self.has(&slot_name(newest)).await? {
                return Ok(());
            }
            for name in [&origin_name(&origin), ORIGINS_ARE_NOTED] {
                let _or_by_a_peer = self.service.create(name, format!("{origin}\n").into()).await?;
            }
        }
        *self.noted_origin.lock() = Some(origin);
        Ok(())
    }

    fn is_outside(&self) -> bool {
        true
    }

    /// The name is new each time, since a service may call one taken before it looks at rights.
    async fn try_writing(&self) -> Result<(), StoreError> {
        let name = format!("check/{:016x}/0", self.entropy.next_u64());
        let _taken_if_it_was_sent_twice = self.service.create(&name, "trial".into()).await?;
        let _a_lock_may_keep_it = self.service.remove(&name).await;
        Ok(())
    }

    fn refused_upkeep(&self) -> Option<StoreError> {
        self.refused_sync.lock().take()
    }

    fn newest_sighting(&self) -> Option<Sighting> {
        self.recently_seen().map(Sighting)
    }

    fn take_sighting(&self, Sighting(link): Sighting) {
        // Handles that tell each other must not keep one sighting recent for ever.
        if self.newest_seen.lock().is_none_or(|(seen, _)| seen.slot < link.slot) {
            self.remember(link);
        }
    }
}
