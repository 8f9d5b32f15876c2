//! What a running node knows of the anchor, and what the log's recovery asks of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, Stream, stream};
use parking_lot::Mutex;
use rootbook_io::{Gauge, Histogram, Metrics, reached};
use rootbook_objects::Sighting;
use rootbook_raft::{self as raft, Checkpoint, LogId, Marker, Term};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use super::handle::{Anchor, AnchorError};
use super::slowness::Slowness;
use super::way::RightOfWay;
use crate::halt::Halt;
use crate::rules::chain::Standing;
use crate::rules::record::Seal;
use crate::rules::slot::{AnchorId, Content, FOUNDING_SLOT, Slot};
use crate::rules::state::State;

const KEPT_SLOTS: usize = 512;
/// A peer that is further behind reads the anchor itself.
const SLOTS_TOLD_AT_FIRST: usize = 64;
/// A call that fails once is tried again before anybody is troubled with it.
const TROUBLE_AFTER: Duration = Duration::from_secs(1);
/// Less than `can-stop` waits for the answer.
const TRIAL_PATIENCE: Duration = Duration::from_secs(5);
/// More than passes between two looks of an idle node, so it costs a read only after a fault.
const CONFIRMED_FOR: Duration = Duration::from_secs(5);

/// A store may well take one and refuse the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Call {
    Write,
    Read,
}

pub struct KnownAnchor {
    anchor: Anchor,
    /// From the anchor or from peers. What a slot holds never changes.
    slots: watch::Sender<BTreeMap<u64, Arc<Slot>>>,
    pub(super) way: RightOfWay,
    pub slowness: Slowness,
    /// The newest that a checkpoint has named.
    recalled_slot: AtomicU64,
    pub(super) standing: watch::Sender<Standing>,
    /// A change of members waits for the anchor to know that this entry is committed.
    pub(super) wanted_commit: watch::Sender<LogId>,
    /// Fires once the node's checkpoint is past the slot that it waits for.
    pub overtaken: Notify,
    /// When the last call began that found the anchor as this node knows it, unless one has failed since.
    confirmed_at: Mutex<Option<Instant>>,
    /// Since when each has failed, and how it last did.
    failing: Mutex<BTreeMap<Call, (Instant, AnchorError)>>,
    is_failing: Gauge,
    write_times: Histogram,
}

impl KnownAnchor {
    pub fn new(anchor: Anchor, metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self {
            anchor,
            slots: watch::Sender::default(),
            way: RightOfWay::default(),
            slowness: Slowness::default(),
            recalled_slot: AtomicU64::new(FOUNDING_SLOT),
            standing: watch::Sender::new(Standing::Unread { slot: FOUNDING_SLOT }),
            wanted_commit: watch::Sender::new(LogId::GENESIS),
            overtaken: Notify::new(),
            confirmed_at: Mutex::default(),
            failing: Mutex::default(),
            is_failing: metrics.gauge("anchor_failing", "1 while this node cannot use the anchor"),
            write_times: metrics
                .histogram("anchor_write_seconds", "What a write to the anchor took"),
        })
    }

    pub fn id(&self) -> AnchorId {
        self.anchor.id()
    }

    pub fn is_outside(&self) -> bool {
        self.anchor.is_outside()
    }

    pub fn slot(&self, number: u64) -> Option<Arc<Slot>> {
        self.slots.borrow().get(&number).cloned()
    }

    /// Changes whenever a slot becomes known.
    pub fn news(&self) -> watch::Receiver<BTreeMap<u64, Arc<Slot>>> {
        self.slots.subscribe()
    }

    /// The newest slots, and then each later one, for a peer.
    pub fn to_tell(&self) -> impl Stream<Item = Vec<Arc<Slot>>> + use<> {
        stream::unfold((self.news(), 0), async |(mut news, untold)| {
            let slots = news.wait_for(|slots| slots.range(untold..).next().is_some()).await.ok()?;
            let newest = slots.range(untold..).rev().take(SLOTS_TOLD_AT_FIRST);
            let mut told = Vec::from_iter(newest.map(|(_, slot)| slot.clone()));
            drop(slots);
            let untold = told[0].number + 1;
            told.reverse();
            Some((told, (news, untold)))
        })
    }

    pub fn sighting(&self) -> Option<Sighting> {
        self.anchor.slots().newest_sighting()
    }

    /// With a peer's, a new leader's first write takes one round trip, like any other.
    pub fn take_sighting(&self, of: AnchorId, sighting: Sighting) {
        if of == self.id() {
            self.anchor.slots().take_sighting(sighting);
        }
    }

    pub fn learn(&self, slot: Arc<Slot>) {
        let needed = self.standing.borrow().slot();
        self.slots.send_if_modified(|slots| {
            if slot.anchor != self.id() || slots.contains_key(&slot.number) {
                return false;
            }
            slots.insert(slot.number, slot);
            if slots.len() > KEPT_SLOTS {
                match slots.range(..needed).next() {
                    Some(_) => slots.pop_first(),
                    None => slots.pop_last(),
                };
            }
            true
        });
    }

    pub fn set_standing(&self, standing: Standing) {
        if let Standing::Level(level) = &standing
            && level.last.calls_for_leader
        {
            let named = level.last.last_entry();
            let later = LogId { index: named.index + 1, ..named };
            self.wanted_commit.send_if_modified(|it| std::mem::replace(it, later.max(*it)) != *it);
        }
        self.standing.send_if_modified(|it| std::mem::replace(it, standing) != *it);
    }

    /// Why this node cannot use the anchor, if that has lasted.
    pub fn trouble(&self) -> Option<String> {
        let failing = self.failing.lock();
        let lasting = failing.values().find(|(since, _)| since.elapsed() >= TROUBLE_AFTER);
        lasting.map(|(_, error)| error.with_advice())
    }

    /// [`Self::trouble`], if it is holding up a result.
    pub fn hindrance(&self) -> Option<String> {
        let waits = match &*self.standing.borrow() {
            Standing::Unread { .. } => true,
            Standing::Behind { .. } => false,
            Standing::Level(level) => level.is_awaited(),
        };
        self.trouble().filter(|_| waits)
    }

    /// What a node awaits if anchored results have not taken effect here, and it has no leader.
    pub fn lacked(&self) -> Option<String> {
        let is_behind = matches!(*self.standing.borrow(), Standing::Behind { .. });
        let slots = self.slots.borrow();
        slots.values().next_back().filter(|_| is_behind).map(|newest| awaited_log(newest))
    }

    pub(super) async fn write(&self, slot: Slot) -> Result<Arc<Slot>, AnchorError> {
        let began = Instant::now();
        // Until the slot is learnt, which those who gave way then rely on.
        let _writing = self.way.write(slot.number, self.locks_names()).await;
        let claim = async {
            let before = slot.number - 1;
            self.require_confirmed(before).await?;
            let held = self.anchor.claim(slot).await?;
            // The process may have been paused just before the write.
            self.require_confirmed(before).await.map(|()| held)
        };
        let held = Arc::new(self.noted(Call::Write, self.confirming(claim).await)?);
        self.write_times.observe(began.elapsed().as_secs_f64());
        self.learn(held.clone());
        Ok(held)
    }

    /// Whether the slot is this node's own write, though a peer may be the first to see it synced.
    pub(super) fn has_made_unsynced(&self, number: u64) -> bool {
        self.anchor.slots().has_made_unsynced(number)
    }

    /// A slot that was lost may have been taken again, as by the marker that closes the anchor. No store
    /// refuses the next slot for that.
    async fn require_confirmed(&self, number: u64) -> Result<(), AnchorError> {
        if self.confirmed_at.lock().is_some_and(|it| it.elapsed() < CONFIRMED_FOR) {
            return Ok(());
        }
        let read = async {
            match self.anchor.require(number).await {
                Ok(slot) => self.require_as_known(&slot),
                // This node knows what it held.
                Err(error) if error.is_damage() => Ok(()),
                Err(error) => Err(error),
            }
        };
        self.confirming(read).await
    }

    fn require_as_known(&self, slot: &Slot) -> Result<(), AnchorError> {
        match self.slot(slot.number) {
            Some(known) if known.link() != slot.link() => Err(AnchorError::Missing(slot.number)),
            _ => Ok(()),
        }
    }

    async fn confirming<T>(
        &self,
        call: impl Future<Output = Result<T, AnchorError>>,
    ) -> Result<T, AnchorError> {
        let began = Instant::now();
        let result = call.await;
        *self.confirmed_at.lock() = result.is_ok().then_some(began);
        result
    }

    /// It counts as a failed write, since reads go on succeeding.
    pub(super) fn note_lost(&self, slot: u64) {
        _ = self.noted::<()>(Call::Write, Err(AnchorError::Missing(slot)));
    }

    /// Nothing is left to write, so no later write would show that the trouble is over.
    pub(super) fn forget_failed_writes(&self) {
        _ = self.noted(Call::Write, Ok(()));
    }

    /// From the anchor itself.
    pub async fn read(&self, number: u64) -> Result<Slot, AnchorError> {
        self.anchor.require(number).await
    }

    pub(super) async fn read_from(&self, known: u64) -> Result<(), AnchorError> {
        let read = async {
            let slots = self.anchor.read_from(known).await?;
            slots.iter().try_for_each(|slot| self.require_as_known(slot)).map(|()| slots)
        };
        let slots = self.noted(Call::Read, self.confirming(read).await)?;
        slots.into_iter().for_each(|slot| self.learn(Arc::new(slot)));
        Ok(())
    }

    /// Whether the anchor answers, and still cannot give the slots from this node's up to `wanted`.
    pub(super) async fn has_lost(&self, wanted: u64) -> bool {
        let known = self.standing.borrow().slot();
        let has_it = |slots: Vec<Slot>| slots.iter().any(|slot| slot.number == wanted);
        self.anchor.slots().place().await.is_ok()
            && !self.anchor.read_from(known).await.is_ok_and(has_it)
    }

    /// Why this node could not write a slot if it led. A follower has no other way to find out.
    pub async fn trouble_with_writing(&self) -> Option<String> {
        match timeout(TRIAL_PATIENCE, self.anchor.try_writing()).await {
            Ok(tried) => tried.err().map(|error| error.to_string()),
            Err(_) => Some("it does not answer".into()),
        }
    }

    pub(super) async fn read_again(&self, known: u64) -> Result<(), AnchorError> {
        let read = async { self.require_as_known(&self.anchor.require_here(known).await?) };
        self.noted(Call::Read, self.confirming(read).await)
    }

    /// Times one read. A follower has no write to time, and a read must go as far.
    pub(super) async fn round_trip(&self) -> Option<Duration> {
        let began = Instant::now();
        self.anchor.require(FOUNDING_SLOT).await.ok()?;
        self.slowness.note_read(began.elapsed());
        if self.locks_names() {
            self.way.note_read(began.elapsed());
        }
        Some(began.elapsed())
    }

    pub(super) fn locks_names(&self) -> bool {
        self.anchor.slots().locks_names()
    }

    pub(super) async fn last(&self) -> Result<Arc<Slot>, AnchorError> {
        let newest = self.slots.borrow().keys().next_back().copied().unwrap_or_default();
        let recalled = self.recalled_slot.load(Ordering::Relaxed);
        let known = newest.max(recalled).max(self.standing.borrow().slot());
        let last = Arc::new(self.noted(Call::Read, self.anchor.last(known).await)?);
        self.learn(last.clone());
        Ok(last)
    }

    /// [`Self::last`], for a node whose disk may be old, and end just where a run of lost slots begins.
    pub(super) async fn last_past_gaps(&self) -> Result<Arc<Slot>, AnchorError> {
        let last = Arc::unwrap_or_clone(self.last().await?);
        let last = Arc::new(self.noted(Call::Read, self.anchor.past_gaps(last).await)?);
        self.learn(last.clone());
        Ok(last)
    }

    pub(super) fn newest_slot(&self) -> Option<Arc<Slot>> {
        self.slots.borrow().values().next_back().cloned()
    }

    /// For reads whose results must not be learnt.
    pub(super) fn handle(&self) -> &Anchor {
        &self.anchor
    }

    /// `anchor found` copies the store for the last time after it has closed the anchor. So what was
    /// written there before this succeeds is not left behind.
    pub async fn require_open(&self) -> Result<(), AnchorError> {
        let is_closed = self.last().await?.content == Content::Closing;
        if is_closed { Err(AnchorError::Closed) } else { Ok(()) }
    }

    /// Whether it can stand in for those who are silent, if it ends with `last`.
    pub async fn knows_all(&self, last: &Slot) -> Result<bool, AnchorError> {
        self.anchor.knows_all(last).await
    }

    pub async fn is_a_copied_folder(&self) -> Result<bool, AnchorError> {
        self.anchor.is_a_copied_folder().await
    }

    /// For a node that has passed the rollback check, and so knows how far the anchor must reach.
    pub async fn note_servers(&self) {
        let newest = self.standing.borrow().slot();
        let before = self.lack_in_note();
        let _done_again_soon = self.anchor.slots().note_servers(newest).await;
        if let Some(lack) = self.lack_in_note().filter(|_| before.is_none()) {
            tracing::warn!("{lack}");
        }
    }

    /// As of this node's last note, which only a leader repeats.
    pub fn lack_in_note(&self) -> Option<&'static str> {
        self.anchor.slots().lack_in_note()
    }

    /// What is at risk, if the anchor's service refuses this node's upkeep.
    pub fn refused_upkeep(&self) -> Option<String> {
        self.anchor.slots().refused_upkeep().map(|refusal| refusal.message)
    }

    fn noted<T>(&self, call: Call, result: Result<T, AnchorError>) -> Result<T, AnchorError> {
        let mut failing = self.failing.lock();
        let was_failing = !failing.is_empty();
        let since = failing.remove(&call).map_or_else(Instant::now, |(since, _)| since);
        match &result {
            Err(error) => {
                failing.insert(call, (since, error.clone()));
                if !was_failing {
                    tracing::warn!("{error}");
                }
            }
            Ok(_) if was_failing && failing.is_empty() => tracing::info!("the anchor is back"),
            Ok(_) => {}
        }
        self.is_failing.set(f64::from(!failing.is_empty()));
        result
    }

    /// The last slot, if a log that ends at `log_end` has all that it needs. Else what to wait for.
    async fn last_within(&self, log_end: LogId) -> Result<Arc<Slot>, String> {
        let last = self.last_past_gaps().await.map_err(awaited)?;
        if log_end >= last.committed {
            return Ok(last);
        }
        reached!("anchor: no log in reach has what it holds");
        Err(match Halt::parted(&last, log_end.term) {
            halt @ Halt::Replaced => format!("an operator: {halt}"),
            _ => awaited_log(&last),
        })
    }
}

fn awaited_log(last: &Slot) -> String {
    format!(
        "a ledger node whose log has all that the anchor holds{}. If every disk was put back or lost, run `rootbook restore`",
        last.extent()
    )
}

fn awaited(error: AnchorError) -> String {
    format!("its store, since {}", error.with_advice())
}

impl raft::Anchor for KnownAnchor {
    fn recall(&self, checkpoint: &Checkpoint) {
        let tip = State::decode(checkpoint).and_then(|state| state.anchored);
        if let Some(tip) = tip.filter(|tip| tip.anchor == self.id()) {
            self.recalled_slot.fetch_max(tip.slot, Ordering::Relaxed);
        }
    }

    fn vouches_for(&self, log_end: LogId) -> BoxFuture<'_, Result<bool, String>> {
        async move { self.knows_all(&*self.last_within(log_end).await?).await.map_err(awaited) }
            .boxed()
    }

    fn holds_entry_after(&self, log_end: LogId) -> bool {
        self.slots.borrow().values().any(|it| it.early_seal.is_some() && it.committed == log_end)
    }

    fn mark(&self, log_end: LogId, heard: Term) -> BoxFuture<'_, Result<Marker, String>> {
        let mark = async move {
            let last = self.last_within(log_end).await?;
            // A marker after that one would have the anchor look open again.
            if last.content == Content::Closing {
                return Err(format!("an operator: {}", Halt::OtherAnchor));
            }
            let held = self.write(last.next_start(heard)).await.map_err(awaited)?;
            reached!("anchor: a start has written its marker");
            // Another node's marker serves as well, since it too was written after this start.
            match held.content {
                Content::Start => Ok(Marker { term: held.epoch, entry: Seal::early_entry(&held) }),
                _ => Err("the next slot of the anchor, where a leader is still writing".into()),
            }
        };
        mark.boxed()
    }

    fn record(&self, committed: LogId) -> BoxFuture<'_, ()> {
        self.wanted_commit.send_replace(committed);
        let has_it = move |slot: &Arc<Slot>| {
            slot.committed.term == committed.term && slot.last_entry() >= committed
        };
        async move { drop(self.news().wait_for(|slots| slots.values().any(has_it)).await) }.boxed()
    }
}
