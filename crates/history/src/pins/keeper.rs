//! Deciding which batches are pinned, and keeping all of each but its slices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_feed::hub::cosignatures_of;
use rootbook_feed::{Board, ClientSettings};
use rootbook_host::{Clock, Disk, Gauge, Host};
use rootbook_protocol::{Cosignature, SliceRange};
use rootbook_replica::Reader;
use rootbook_wire::{Peer, Transport};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::schedule::Schedule;
use super::settings::pause;
use super::{Pin, PinSettings, Pins, Unhurried, folder, merge};
use crate::rebuild::Stored;
use crate::{Catalog, Front, Order, Past, PastError};

/// Looks after a proof server's [`Pins`].
pub struct Keeper {
    pub(super) pins: Pins,
    pub(super) past: Past,
    pub(super) settings: PinSettings,
    /// The server's key range.
    pub(super) range: Option<SliceRange>,
    /// Whether the folder may hold files of a batch that is not pinned.
    pub(super) needs_sweep: AtomicBool,
    pub(super) to_scrub: Notify,
    reader: Reader,
    board: Board,
    clock: Arc<dyn Clock>,
    failing: Gauge,
    /// The batches that should be pinned, each with the schedule's promise for it.
    wanted: Mutex<BTreeMap<u64, u64>>,
    /// Those of them that the archive cannot make, which only another server can bring back.
    lost: Mutex<BTreeSet<u64>>,
    /// No pin ends before the others have been asked: it may have been extended meanwhile.
    has_asked_for_orders: AtomicBool,
    /// Orders of theirs that the disk has not taken. They still keep a pin from ending, and
    /// others must go on ending, since that is what makes room.
    unsaved: Mutex<BTreeSet<Order>>,
}

impl Keeper {
    pub fn new(
        host: &Host,
        transport: Transport,
        pins: Pins,
        (reader, range): (Reader, Option<SliceRange>),
        board: Board,
        (settings, feed): (PinSettings, ClientSettings),
    ) -> Self {
        let host = Host { workers: Arc::new(Unhurried(host.workers.clone())), ..host.clone() };
        let past = Past::on(&host, transport, pins.0.trust.clone(), feed);
        let (needs_sweep, (wanted, lost)) = (AtomicBool::new(true), Default::default());
        let failing = host.metrics.gauge("pins_failing", "Pinned batches that cannot be written.");
        let (clock, to_scrub) = (host.clock, Notify::new());
        Self {
            pins,
            past,
            settings,
            range,
            needs_sweep,
            to_scrub,
            reader,
            board,
            clock,
            failing,
            wanted,
            lost,
            has_asked_for_orders: AtomicBool::new(false),
            unsaved: Mutex::default(),
        }
    }

    /// Runs until it is dropped.
    pub async fn run(self) {
        let tend = self.tend().boxed();
        join_all([tend, self.sync().boxed(), self.write().boxed(), self.scrub().boxed()]).await;
    }

    /// All that must happen while a batch is recent. It waits for no other proof server.
    async fn tend(&self) {
        let mut schedule = Schedule::default();
        loop {
            if let Some(newest) = self.reader.newest().map(|newest| *newest.published().header()) {
                // Either clock may jump ahead, and it takes both to end a pin.
                let now_ms = newest.time_ms.min(self.clock.unix_ms());
                let advanced = schedule.advance(&self.past, newest, now_ms, self.settings).await;
                let may_expire = self.has_asked_for_orders.load(Acquire);
                self.want(&schedule, now_ms).await;
                match advanced {
                    Ok(()) if may_expire => {
                        self.note_due();
                        self.expire(now_ms).await;
                    }
                    Ok(()) => {}
                    Err(error) => tracing::debug!(%error, "cannot tell yet which batches to pin"),
                }
            }
            for pin in self.pins.all() {
                pin.add_cosignatures(self.board.cosignatures(pin.header()));
                self.save(&pin).await;
            }
            let failing = self.pins.all().into_iter().filter(|pin| pin.state().trouble.is_some());
            self.failing.set(failing.count() as f64);
            sleep(pause(self.settings.tend_ms)).await;
        }
    }

    async fn want(&self, schedule: &Schedule, now_ms: u64) {
        // In this order, since one leaves `unsaved` only once it is among the saved.
        let unsaved = self.unsaved.lock().clone();
        let mut orders = self.pins.0.orders.lock().clone();
        merge(&mut orders, unsaved);
        let orders = orders.into_values();
        let ordered = orders.filter(|order| order.until_ms > now_ms).map(|order| (order.batch, 0));
        let wanted: BTreeMap<_, _> = ordered.chain(schedule.marks.clone()).collect();
        let before = std::mem::replace(&mut *self.wanted.lock(), wanted.clone());
        for (batch, promised_ms) in wanted {
            let pin = match (self.pins.get(batch), self.reader.pin(batch)) {
                (Some(pin), _) => pin,
                (None, Ok(recent)) => {
                    let (published, assets) = (recent.published().clone(), recent.assets().clone());
                    self.adopt(Front { published, assets, cosignatures: Vec::new() }).await
                }
                (None, Err(_)) if before.contains_key(&batch) => continue,
                (None, Err(_)) => {
                    self.pins.0.to_sync.notify_one();
                    continue;
                }
            };
            pin.promise(promised_ms);
        }
    }

    fn note_due(&self) {
        let wanted: BTreeSet<_> = self.wanted.lock().keys().copied().collect();
        let due = &wanted - &self.lost.lock();
        self.pins.0.due.send_replace(Some(due));
    }

    async fn adopt(&self, front: Front) -> Arc<Pin> {
        let pin = Pin::new(self.pins.0.disk.clone(), self.pins.0.to_write.clone(), front);
        pin.state().segments = self.segments(&pin);
        let find = move |disk: &dyn Disk| {
            folder::find_slices(disk, &pin);
            Arc::new(pin)
        };
        let pin = self.pins.in_background(find).await;
        let pin = self.pins.0.pins.lock().entry(pin.batch()).or_insert(pin).clone();
        if !pin.state().written.is_empty() {
            // Whatever took its front may have harmed these too.
            self.to_scrub.notify_one();
        }
        self.pins.0.to_write.notify_one();
        pin
    }

    /// The live store's segments that have not been folded past the pin's batch.
    pub(super) fn segments(&self, pin: &Pin) -> Vec<Arc<dyn Stored>> {
        let segments = (0..pin.published().table.len()).filter_map(|it| self.reader.segment(it));
        let usable = segments.filter(|segment| segment.batch() <= pin.batch());
        usable.map(|segment| Arc::new(segment) as _).collect()
    }

    async fn save(&self, pin: &Arc<Pin>) {
        if pin.state().is_saved {
            return;
        }
        let (batch, contents) = (pin.batch(), pin.encode_note());
        let write =
            move |disk: &dyn Disk| folder::save_front(disk, batch, &contents).map(|()| contents);
        match self.pins.in_background(write).await {
            Ok(saved) if saved == pin.encode_note() => pin.state().is_saved = true,
            Ok(_changed_meanwhile) => {}
            Err(error) => tracing::debug!(batch, %error, "cannot save a pin's cosignatures yet"),
        }
    }

    async fn expire(&self, now_ms: u64) {
        let mut kept: BTreeSet<_> = self.wanted.lock().keys().copied().collect();
        for pin in self.pins.all() {
            if pin.state().promised_ms > now_ms {
                kept.insert(pin.batch());
            } else if !kept.contains(&pin.batch()) {
                tracing::info!(batch = pin.batch(), "a batch is no longer pinned");
                self.pins.0.pins.lock().remove(&pin.batch());
                self.needs_sweep.store(true, Relaxed);
            }
        }
        if self.needs_sweep.swap(false, Relaxed) {
            let swept = self.pins.in_background(move |disk| folder::remove_all_but(disk, &kept));
            self.needs_sweep.fetch_or(swept.await.is_err(), Relaxed);
        }
    }

    /// Learns what this server missed: orders, batches that are no longer recent, and cosignatures.
    async fn sync(&self) {
        loop {
            let catalogs = self.past.catalogs().await;
            let orders = catalogs.iter().flat_map(|(_, catalog)| catalog.orders.clone());
            self.unsaved.lock().extend(orders);
            let unsaved = Vec::from_iter(self.unsaved.lock().clone());
            match self.pins.take_orders(unsaved).await {
                Ok(()) => self.unsaved.lock().clear(),
                Err(error) => tracing::warn!(%error, "cannot save the orders to pin"),
            }
            self.has_asked_for_orders.store(true, Release);
            let wanted: Vec<_> = self.wanted.lock().keys().copied().collect();
            self.lost.lock().retain(|batch| wanted.contains(batch));
            for batch in wanted.into_iter().filter(|&batch| self.pins.get(batch).is_none()) {
                let mut theirs = catalogs.iter().filter_map(|(_, catalog)| catalog.pin(batch));
                let is_hopeful = self.pins.ordered_ms(batch) > 0 || theirs.any(|pin| pin.bytes > 0);
                if !is_hopeful && self.lost.lock().contains(&batch) {
                    continue;
                }
                match self.past.front(batch, &catalogs).await {
                    Ok(front) => drop(self.adopt(front).await),
                    Err(PastError::Gone { .. }) => self.note_lost(batch),
                    Err(error) => tracing::debug!(batch, %error, "cannot pin a batch yet"),
                }
            }
            for (server, catalog) in &catalogs {
                self.copy_cosignatures(server, catalog).await;
            }
            self.fetch_late_cosignatures().await;
            let _ = timeout(pause(self.settings.sync_ms), self.pins.0.to_sync.notified()).await;
        }
    }

    /// Drops a scheduled pin that has no base and nothing worth keeping, such as one from before
    /// the cluster made pins. Otherwise it would be listed and fail for weeks, with no remedy.
    pub(super) fn give_up_if_empty(&self, pin: &Pin) {
        let is_empty = {
            let state = pin.state();
            state.written.is_empty() && state.cosignatures.is_empty()
        };
        let batch = pin.batch();
        if is_empty && self.pins.ordered_ms(batch) == 0 && self.reader.pin(batch).is_err() {
            self.note_lost(batch);
            self.pins.0.pins.lock().remove(&batch);
        }
    }

    fn note_lost(&self, batch: u64) {
        if self.lost.lock().insert(batch) {
            tracing::warn!(batch, "a batch to pin cannot be made from the archive or any server");
        }
    }

    async fn copy_cosignatures(&self, server: &Peer, catalog: &Catalog) {
        let trust = self.pins.0.trust.borrow().clone();
        for theirs in &catalog.pins {
            let Some(pin) = self.pins.get(theirs.batch) else { continue };
            let ours = pin.listed(&trust, 0);
            if (theirs.cosigners > ours.cosigners || (theirs.is_cosigned && !ours.is_cosigned))
                && let Ok(front) = Front::fetch(server, ours.batch).await
            {
                self.add_if_sound(pin, front.cosignatures).await;
            }
        }
    }

    /// For a batch that had left this server's board when it was pinned.
    async fn fetch_late_cosignatures(&self) {
        let (transport, trust) = (&self.past.transport, self.pins.0.trust.borrow().clone());
        let mut hubs = Vec::from_iter(transport.roster().hubs().map(|it| transport.peer(&it.name)));
        for pin in self.pins.all().into_iter().filter(|pin| !pin.listed(&trust, 0).is_cosigned) {
            let answers = join_all(hubs.iter().map(|hub| cosignatures_of(hub, pin.batch()))).await;
            // A silent hub costs a round one time-out, and not one for each pin.
            let mut has_answered = answers.iter().map(Result::is_ok);
            hubs.retain(|_| has_answered.next() == Some(true));
            self.add_if_sound(pin, answers.into_iter().flatten().flatten().collect()).await;
        }
    }

    async fn add_if_sound(&self, pin: Arc<Pin>, offered: Vec<Cosignature>) {
        let trust = self.pins.0.trust.borrow().clone();
        let check = move |_: &dyn Disk| {
            for one in offered {
                let is_known = pin.state().cosignatures.contains(&one);
                let counts = one.is_about(pin.header()) && trust.auditor_of(&one).is_some();
                if !is_known && counts && one.is_signed() {
                    pin.add_cosignatures(vec![one]);
                }
            }
        };
        self.pins.in_background(check).await;
    }
}
