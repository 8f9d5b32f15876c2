//! The state that a node's pin tasks share. `upkeep.rs` and `writer.rs` have the tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rootbook_feed::{ClientSettings, CosignatureStore, RetentionClock, Sources};
use rootbook_io::{Clock, Disk, Gauge, Host};
use rootbook_protocol::{BatchNumber, Header, SliceRange};
use rootbook_replica::Reader;
use rootbook_rpc::Transport;
use tokio::sync::Notify;

use super::bases::Need;
use super::genesis::Genesis;
use super::schedule::Schedule;
use super::{BackgroundWorkers, PinSettings, Pins};
use crate::Past;
use crate::rebuild::{Stored, live_segments};

/// Why a node keeps pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// A proof server's: the scheduled pins and the ordered ones, for its key range.
    Proofs(Option<SliceRange>),
    /// A ledger node's: the [bases](super::bases) that proof servers lack, and the ordered pins,
    /// which outlast the archive. A worker has a key range.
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
    pub(super) duty: Duty,
    pub(super) reader: Reader,
    /// Without one, cosignatures are fetched from the feed servers.
    pub(super) cosignature_store: Option<CosignatureStore>,
    pub(super) clock: Arc<dyn Clock>,
    pub(super) schedule: tokio::sync::Mutex<Schedule>,
    /// Follows the headers, since scheduled pins are dated by them.
    pub(super) schedule_clock: RetentionClock,
    /// Follows this machine's clock, since an order's end is a date, whatever backlog there is.
    pub(super) orders_clock: RetentionClock,
    pub(super) failing: Gauge,
    /// The batches that should be pinned, each with the schedule's promise for it.
    pub(super) wanted: Mutex<BTreeMap<BatchNumber, u64>>,
    /// On a ledger node, for each scheduled batch that the last round judged.
    pub(super) needs: Mutex<BTreeMap<BatchNumber, Need>>,
    /// On a ledger node that is short of room, the pins of which proof servers have enough copies.
    pub(super) given_up: Mutex<BTreeSet<BatchNumber>>,
    /// On a ledger node, the batch from which its archive had every delta when this process first
    /// looked.
    pub(super) had_deltas_from: OnceLock<BatchNumber>,
    /// The most by which a [new base](super::new_base) outlives its period.
    pub(super) base_keep_ms: u64,
    pub(super) genesis: Genesis,
    pub(super) reserved_bytes: u64,
    pub(super) wanted_room: Arc<Mutex<Option<u64>>>,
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
        let host =
            Host { workers: Arc::new(BackgroundWorkers(host.workers.clone())), ..host.clone() };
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
            given_up: Mutex::default(),
            had_deltas_from: OnceLock::new(),
            base_keep_ms: settings.keep_ms,
            genesis,
            reserved_bytes: 0,
            wanted_room: Arc::default(),
        }
    }

    /// For a node that takes no batch with less than this free.
    pub fn with_reserve(self, reserved_bytes: u64) -> Self {
        Self { reserved_bytes, ..self }
    }

    /// For a ledger node whose own pins end sooner than a base for every archive may.
    pub fn with_bases_kept_for(self, base_keep_ms: u64) -> Self {
        Self { base_keep_ms, ..self }
    }

    pub(super) fn keeps_bases(&self) -> bool {
        matches!(self.duty, Duty::Bases(_))
    }

    /// The newest header, and the time for orders. That is the earlier of the header's and this
    /// machine's, so that one wrong clock ends no pin.
    pub(super) async fn now(&self) -> Option<(Header, u64)> {
        let newest = *self.reader.newest()?.published().header();
        let own_ms = or_never(self.orders_ms().await);
        Some((newest, newest.time_ms.min(own_ms)))
    }

    /// This machine's time, less any jump.
    pub(super) async fn orders_ms(&self) -> io::Result<u64> {
        self.orders_clock.now_ms(self.clock.unix_ms()).await
    }

    pub(super) fn segments(&self, batch: BatchNumber) -> Vec<Arc<dyn Stored>> {
        live_segments(&self.reader, batch)
    }
}

/// While the time is not known, no pin's end has come.
pub(super) fn or_never(now_ms: io::Result<u64>) -> u64 {
    now_ms.inspect_err(|error| tracing::debug!(%error, "cannot read a pin clock")).unwrap_or(0)
}
