//! Deciding which batches are pinned, and keeping all of each but its slices.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_feed::feed_server::cosignatures_of;
use rootbook_feed::{ClientSettings, CosignatureStore, RetentionClock, Sources};
use rootbook_io::{Clock, Disk, Gauge, Host, reached};
use rootbook_protocol::{BatchNumber, Cosignature, Header, SliceRange};
use rootbook_replica::Reader;
use rootbook_rpc::{Peer, Transport};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::bases::Need;
use super::genesis::Genesis;
use super::joining::Joining;
use super::schedule::Schedule;
use super::settings::pause;
use super::standing::{Round, Standing};
use super::{Pin, PinSettings, Pins, Unhurried, folder};
use crate::catalog::Catalogs;
use crate::rebuild::Stored;
use crate::{Catalog, Front, Past, ScheduleTime};

/// While an order may be unknown, the pause before the next round starts at this and doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// Why a node keeps pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// A proof server's: the scheduled pins and the ordered ones, for its key range.
    Proofs(Option<SliceRange>),
    /// A ledger node's: the [bases](super::bases) that proof servers lack. It only remembers
    /// orders, for new servers. A worker has a key range.
    Bases(Option<SliceRange>),
    /// An open auditor's: the bases of its [own history](crate::Recorder). It gives its own orders,
    /// and no other node has a say in what it keeps.
    OwnHistory,
}

/// Looks after a node's [`Pins`].
pub struct Keeper {
    pub(super) pins: Pins,
    /// The node's data folder, of which the pins have a part.
    pub(super) data: Arc<dyn Disk>,
    pub(super) past: Past,
    pub(super) settings: PinSettings,
    /// The server's key range.
    pub(super) range: Option<SliceRange>,
    /// Whether the folder may hold files of a batch that is not pinned.
    pub(super) needs_sweep: AtomicBool,
    pub(super) to_scrub: Notify,
    duty: Duty,
    pub(super) reader: Reader,
    /// Without one, cosignatures are fetched from the feed servers.
    cosignature_store: Option<CosignatureStore>,
    clock: Arc<dyn Clock>,
    pub(super) schedule: tokio::sync::Mutex<Schedule>,
    /// Follows the headers, since scheduled pins are dated by them.
    pub(super) schedule_clock: RetentionClock,
    /// Follows this machine's clock, since an order's end is a date, whatever backlog there is.
    orders_clock: RetentionClock,
    failing: Gauge,
    /// The batches that should be pinned, each with the schedule's promise for it.
    wanted: Mutex<BTreeMap<BatchNumber, u64>>,
    /// On a ledger node, for each scheduled batch that the last round judged.
    needs: Mutex<BTreeMap<BatchNumber, Need>>,
    pub(super) genesis: Genesis,
    reserved_bytes: u64,
}

impl Keeper {
    pub fn new(
        host: &Host,
        transport: Transport,
        pins: Pins,
        (reader, duty): (Reader, Duty),
        cosignature_store: impl Into<Option<CosignatureStore>>,
        (settings, feed): (PinSettings, ClientSettings),
    ) -> Self {
        let host = Host { workers: Arc::new(Unhurried(host.workers.clone())), ..host.clone() };
        let (range, sources) = match duty {
            Duty::Proofs(range) => (range, Sources::RelaysThenLedgers),
            Duty::Bases(range) => (range, Sources::ItselfThenFeedServers),
            Duty::OwnHistory => (None, Sources::FeedServers),
        };
        let past = Past::on(&host, transport, pins.0.trust.clone(), (sources, feed));
        let (needs_sweep, (wanted, needs)) = (AtomicBool::new(true), Default::default());
        let genesis = Genesis::new(&host);
        let failing = host.metrics.gauge("pins_failing", "Pinned batches that cannot be written.");
        let schedule_clock = RetentionClock::new(&host, "pins.clock", settings.keep_ms);
        let orders_clock = RetentionClock::new(&host, "orders.clock", settings.keep_ms);
        let (clock, to_scrub) = (host.clock, Notify::new());
        Self {
            pins,
            data: host.disk,
            past,
            settings,
            range,
            needs_sweep,
            to_scrub,
            duty,
            reader,
            cosignature_store: cosignature_store.into(),
            clock,
            schedule: Default::default(),
            schedule_clock,
            orders_clock,
            failing,
            wanted,
            needs,
            genesis,
            reserved_bytes: 0,
        }
    }

    /// For a node that takes no batch with less than this free.
    pub fn with_reserve(self, reserved_bytes: u64) -> Self {
        Self { reserved_bytes, ..self }
    }

    /// Runs until it is dropped.
    pub async fn run(self) {
        let _ = self.reader.subscribe().wait_for(Option::is_some).await;
        let newest = self.reader.newest().map(|newest| *newest.published().header());
        let slicing = newest.expect("a batch has been published").slicing;
        self.genesis.hold(slicing, self.segments(0)).await;
        self.show_genesis();
        let joining = if self.duty == Duty::OwnHistory { None } else { self.joining().await };
        let (tend, sync) = (self.tend().boxed(), self.sync(joining).boxed());
        join_all([tend, sync, self.write().boxed(), self.scrub().boxed()]).await;
    }

    /// All that must happen while a batch is recent. It waits for no other proof server.
    async fn tend(&self) {
        loop {
            // As with the archive, the past gives way before the ledger stops.
            if self.genesis.is_in_the_way(self.segments(0).len(), self.reserved_bytes).await {
                tracing::warn!(
                    "the disk is nearly full, so this node gives up its copy of batch 0"
                );
                self.genesis.release().await;
                self.show_genesis();
            }
            if let Some((newest, orders_ms)) = self.now().await {
                let mut schedule = self.schedule.lock().await;
                let now_ms = or_never(self.schedule_clock.now_ms(orders_ms).await);
                let advanced = schedule.advance(&self.past, newest, now_ms, self.settings).await;
                self.want(&schedule, orders_ms).await;
                match advanced {
                    Ok(()) => {
                        let is_whole = |pin: Arc<Pin>| pin.missing(self.range).is_empty();
                        let is_spare = self.needs.lock().get(&0) == Some(&Need::Spare);
                        if !schedule.marks.contains_key(&0)
                            || is_spare
                            || self.duty == Duty::OwnHistory
                            || self.pins.get(0).is_some_and(is_whole)
                        {
                            self.genesis.release().await;
                            self.show_genesis();
                        }
                        self.show(&schedule, now_ms);
                        self.expire(&schedule, now_ms).await;
                    }
                    Err(error) => tracing::debug!(%error, "cannot tell yet which batches to pin"),
                }
            }
            for pin in self.pins.all() {
                self.cosignature_store
                    .iter()
                    .for_each(|it| pin.add_cosignatures(it.cosignatures(pin.header())));
                self.save(&pin).await;
            }
            self.failing.set(self.pins.troubles().len() as f64);
            sleep(pause(self.settings.tend_ms)).await;
        }
    }

    fn keeps_bases(&self) -> bool {
        matches!(self.duty, Duty::Bases(_))
    }

    /// A proof server holds its segments only while it runs, so they are no copy.
    fn show_genesis(&self) {
        if self.keeps_bases() {
            let slices = self.genesis.segments().iter().map(|segment| segment.slice()).collect();
            self.pins.0.outlook.send_modify(|outlook| outlook.genesis = slices);
        }
    }

    fn show(&self, schedule: &Schedule, now_ms: u64) {
        self.pins.0.outlook.send_modify(|outlook| {
            outlook.schedule = Some(ScheduleTime { now_ms, keep_ms: self.settings.keep_ms });
            let before = outlook.marks.replace(schedule.marks.clone());
            let is_new = before.is_none_or(|before| !before.keys().eq(schedule.marks.keys()));
            if is_new && self.keeps_bases() {
                self.pins.0.to_sync.notify_one();
            }
        });
    }

    /// The newest header, and the time for orders. It takes the exchange's clock and ours to end a
    /// pin.
    pub(super) async fn now(&self) -> Option<(Header, u64)> {
        let newest = *self.reader.newest()?.published().header();
        let own_ms = or_never(self.orders_clock.now_ms(self.clock.unix_ms()).await);
        Some((newest, newest.time_ms.min(own_ms)))
    }

    async fn want(&self, schedule: &Schedule, now_ms: u64) {
        let mut wanted = schedule.marks.clone();
        if self.keeps_bases() {
            let needs = self.needs.lock();
            wanted.retain(|batch, _| needs.get(batch) == Some(&Need::Write));
        } else {
            if self.duty == Duty::OwnHistory {
                // Its first order is for the batch at which its history begins.
                let first = self.pins.0.orders.lock().keys().next().copied();
                wanted.retain(|&batch, _| first.is_some_and(|first| first <= batch));
            }
            for order in self.pins.0.orders.lock().values().filter(|it| it.until_ms > now_ms) {
                wanted.entry(order.batch).or_insert(0);
            }
            let outlook = self.pins.0.outlook.borrow();
            for (batch, until_ms) in outlook.round.iter().flat_map(|round| round.promises(now_ms)) {
                let promised_ms = wanted.entry(batch).or_default();
                *promised_ms = until_ms.max(*promised_ms);
            }
        }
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

    async fn adopt(&self, front: Front) -> Arc<Pin> {
        let pin = Pin::new(self.pins.0.disk.clone(), self.pins.0.to_write.clone(), front);
        pin.state().segments = self.segments(pin.batch());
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

    /// The live store's segments that have not been folded past `batch`.
    pub(super) fn segments(&self, batch: BatchNumber) -> Vec<Arc<dyn Stored>> {
        let slices = self.reader.newest().map_or(0, |newest| newest.published().table.len());
        let segments = (0..slices).filter_map(|slice| self.reader.segment(slice));
        let usable = segments.filter(|segment| segment.batch() <= batch);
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

    async fn expire(&self, schedule: &Schedule, now_ms: u64) {
        let (pins, duty, wanted) = (self.pins.clone(), self.duty, self.wanted.lock().clone());
        let (marks, needs) = (schedule.marks.clone(), self.needs.lock().clone());
        let has_ended = move |batch| match duty {
            _ if wanted.contains_key(&batch) => false,
            Duty::Proofs(_) => pins.standing(batch) == Standing::Unpinned,
            Duty::Bases(_) if marks.contains_key(&batch) => needs.get(&batch) == Some(&Need::Spare),
            Duty::Bases(_) | Duty::OwnHistory => {
                pins.get(batch).is_none_or(|pin| pin.state().promised_ms <= now_ms)
            }
        };
        for batch in self.pins.all().iter().map(|pin| pin.batch()).filter(|&it| has_ended(it)) {
            reached!("pins: a pin has ended");
            tracing::info!(batch, "a batch is no longer pinned");
            self.pins.0.pins.lock().remove(&batch);
            self.needs_sweep.store(true, Relaxed);
        }
        if self.needs_sweep.swap(false, Relaxed) {
            let pins = self.pins.clone();
            let is_stray = move |batch| pins.get(batch).is_none();
            let sweep = move |disk: &dyn Disk| folder::sweep(disk, is_stray, has_ended);
            let is_clean = matches!(self.pins.in_background(sweep).await, Ok(true));
            self.needs_sweep.fetch_or(!is_clean, Relaxed);
        }
    }

    /// Learns what this node missed: orders, batches that are no longer recent, and cosignatures.
    async fn sync(&self, mut joining: Option<Joining>) {
        let (longest_pause, mut next_pause) = (pause(self.settings.sync_ms), FIRST_PAUSE);
        let mut short_since = BTreeMap::new();
        loop {
            let asked_ms = self.now().await.map_or(0, |(_, now_ms)| now_ms);
            let catalogs = self.past.catalogs().await;
            if let Some(unfinished) = joining {
                joining = self.join_schedule(&catalogs, unfinished).await;
            }
            let is_in_doubt =
                self.duty != Duty::OwnHistory && self.copy_orders(asked_ms, &catalogs).await;
            if self.keeps_bases() {
                let needs = self.bases_needed(&catalogs, &mut short_since).await;
                *self.needs.lock() = needs;
            }
            self.fetch_fronts(&catalogs).await;
            for (server, catalog) in catalogs.iter() {
                self.copy_cosignatures(server, catalog).await;
            }
            self.fetch_late_cosignatures().await;

            let mut wait = longest_pause;
            if is_in_doubt {
                reached!("pins: a proof server is silent about its orders");
                wait = wait.min(next_pause);
            }
            next_pause = if is_in_doubt { wait.saturating_mul(2) } else { FIRST_PAUSE };
            let _ = timeout(wait, self.pins.0.to_sync.notified()).await;
        }
    }

    /// Says whether a node that was silent may have an order that this one needs.
    async fn copy_orders(&self, asked_ms: u64, catalogs: &Catalogs) -> bool {
        let round = Round::new(asked_ms, catalogs);
        let is_in_doubt = !self.keeps_bases() && !round.is_whole();
        // Shown before the orders are saved, which fails on a full disk. Pins must go on ending
        // then, since that is what makes room.
        self.pins.0.outlook.send_modify(|outlook| outlook.round = Some(round));
        let orders = catalogs.iter().flat_map(|(_, catalog)| catalog.orders.clone());
        if let Err(error) = self.pins.take_orders(orders.collect()).await {
            tracing::warn!(%error, "cannot save the orders to pin");
        }
        is_in_doubt
    }

    async fn fetch_fronts(&self, catalogs: &Catalogs) {
        let wanted: Vec<_> = self.wanted.lock().keys().copied().collect();
        let mut unmade = BTreeMap::new();
        for batch in wanted.into_iter().filter(|&batch| self.pins.get(batch).is_none()) {
            match self.past.front(batch, catalogs).await {
                Ok(front) => drop(self.adopt(front).await),
                Err(error) => {
                    reached!("pins: a batch to pin cannot be had");
                    if !self.pins.0.unmade.lock().contains_key(&batch) {
                        tracing::warn!(batch, %error, "cannot pin a batch; will try again");
                    }
                    unmade.insert(batch, error.to_string());
                }
            }
        }
        *self.pins.0.unmade.lock() = unmade;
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

    /// For a batch that had left this server's cosignature store when it was pinned.
    async fn fetch_late_cosignatures(&self) {
        let (transport, trust) = (&self.past.transport, self.pins.0.trust.borrow().clone());
        let mut feed_servers =
            Vec::from_iter(transport.roster().feed_servers().map(|it| transport.peer(&it.name)));
        for pin in self.pins.all().into_iter().filter(|pin| !pin.listed(&trust, 0).is_cosigned) {
            let answers = join_all(
                feed_servers.iter().map(|feed_server| cosignatures_of(feed_server, pin.batch())),
            )
            .await;
            // A silent feed server costs a round one time-out, and not one for each pin.
            let mut has_answered = answers.iter().map(Result::is_ok);
            feed_servers.retain(|_| has_answered.next() == Some(true));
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

/// While the time is not known, no pin's end has come.
fn or_never(now_ms: io::Result<u64>) -> u64 {
    now_ms.inspect_err(|error| tracing::debug!(%error, "cannot read a pin clock")).unwrap_or(0)
}
