//! The store's shared state: opening it, adding to it and reading from it.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Metrics, Turns, Workers};
use rootbook_protocol::{BatchNumber, Cosignature, Header, PublicKey, Trust};
use rootbook_rpc::Transport;
use rootbook_store::{CosignedRun, Cosigner, Coverage, History};
use tokio::sync::watch;

use super::held::{Held, NoRoom, Room};
use super::{Due, file};
use crate::calls::MAX_COSIGNATURES;
use crate::{CosignatureStoreSettings, DeltaCache, LiveTrust};

/// An auditor can sign any batch number. If a feed server is further behind than this, half an hour
/// at full rate, the one that its auditors read has their cosignatures.
const MOST_BATCHES_AHEAD: u64 = 1 << 12;
/// Jobs that check signatures, so that however many are posted, a root waits behind this many.
const CHECKS_AT_ONCE: usize = 2;

/// Why some cosignatures were not added. The sound ones in the same call were kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unaccepted {
    #[error("a cosignature is under a key that the trust file does not list for its batch")]
    Stranger,
    #[error("a cosignature is forged")]
    Forged,
    #[error("too many of this auditor's cosignatures are waiting for the store")]
    Full,
}

/// What only a feed server has.
#[derive(Clone)]
pub struct Beside {
    pub archive: DeltaCache,
    pub history: History,
    pub transport: Transport,
}

impl Beside {
    pub(crate) fn head(&self) -> Option<BatchNumber> {
        self.archive.head().map(|head| head.batch())
    }

    /// A feed server's auditors may be behind it or ahead of it.
    fn oldest_wanted(&self, settings: &CosignatureStoreSettings) -> BatchNumber {
        self.head().unwrap_or_default().saturating_sub(settings.keep_batches as u64 / 2)
    }
}

/// Cheap to clone. Nothing reaches the disk unless [`Self::run`] is running.
#[derive(Clone)]
pub struct CosignatureStore(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) workers: Arc<dyn Workers>,
    pub(super) checks: Turns,
    pub(super) metrics: Metrics,
    pub(super) beside: Option<Beside>,
    pub(super) trust: LiveTrust,
    pub(super) settings: CosignatureStoreSettings,
    pub(super) held: Mutex<Held>,
    pub(super) packing: tokio::sync::Mutex<()>,
    /// The window's end.
    pub(super) added: watch::Sender<u64>,
    pub(super) written: watch::Sender<Written>,
}

#[derive(Clone, Default)]
pub(super) struct Written {
    /// How many had been added when it was last written.
    pub(super) additions: u64,
    /// How many records the file has, if it is known to be sound.
    pub(super) records: Option<usize>,
    /// Why the last attempt failed.
    pub(super) failure: Option<String>,
}

impl CosignatureStore {
    pub async fn open(
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
    ) -> io::Result<Self> {
        Self::start(host, trust, settings, None).await
    }

    /// A feed server's, which keeps every cosignature until it is in the store.
    pub async fn open_beside(
        beside: Beside,
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
    ) -> io::Result<Self> {
        Self::start(host, trust, settings, Some(beside)).await
    }

    async fn start(
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
        beside: Option<Beside>,
    ) -> io::Result<Self> {
        let data = host.disk.clone();
        let read = move || {
            let disk = data.folder(file::FOLDER)?;
            file::read(&*disk).map(|records| (disk, records))
        };
        let (disk, records) = host.workers.run(Lane::Disk, read).await?;
        let mut held = Held::new(settings.keep_batches);
        held.window.wanted_from =
            beside.as_ref().map_or(BatchNumber::GENESIS, |it| it.oldest_wanted(&settings));
        let is_kept = |one: &Cosignature| {
            let trust = trust.borrow();
            trust.ever_counts(one) || (beside.is_some() && is_unlisted(&trust, one))
        };
        // The log does not say which were seen in the store, so all are looked for again.
        let room =
            beside.as_ref().map(|_| Room { last_batch: BatchNumber::MAX, per_auditor: usize::MAX });
        for one in records.into_iter().flatten().filter(is_kept) {
            held.add(one, room).expect("the room has no limit");
        }
        Ok(Self(Arc::new(Shared {
            disk,
            workers: host.workers.clone(),
            checks: Turns::new(host.workers.clone(), Lane::Compute, CHECKS_AT_ONCE),
            metrics: host.metrics.clone(),
            beside,
            trust,
            settings,
            added: watch::Sender::new(held.window.end()),
            held: Mutex::new(held),
            packing: tokio::sync::Mutex::default(),
            written: watch::Sender::default(),
        })))
    }

    pub(crate) fn beside(&self) -> &Beside {
        self.0.beside.as_ref().expect("only a feed server uses the store")
    }

    /// Whether auditors post here. Otherwise cosignatures come only from the store.
    pub(crate) fn is_posted_to(&self) -> bool {
        self.0.beside.as_ref().is_none_or(|Beside { transport, .. }| {
            transport.roster().feed_servers().any(|it| it.name == transport.name())
        })
    }

    pub(crate) fn history(&self) -> Option<History> {
        self.0.beside.as_ref().map(|beside| beside.history.clone())
    }

    /// Keeps those that an enrolled auditor signed. One that is here already costs no check. A feed
    /// server keeps them for any batch, and [`Self::stored`] waits for its disk.
    pub async fn add(&self, cosignatures: Vec<Cosignature>) -> Result<(), Unaccepted> {
        self.add_from(None, cosignatures).await
    }

    /// Also keeps the own cosignatures of a `poster` whom the roster admits, and the trust file has
    /// yet to list. That file is copied by hand, and an auditor need not sign them a second time.
    pub(crate) async fn add_from(
        &self,
        poster: Option<PublicKey>,
        cosignatures: Vec<Cosignature>,
    ) -> Result<(), Unaccepted> {
        let auditors = self.trust().auditors.iter().filter(|it| it.last_batch.is_none()).count();
        let room = self.0.beside.as_ref().map(|beside| Room {
            last_batch: beside
                .head()
                .unwrap_or(BatchNumber::MAX)
                .saturating_add(MOST_BATCHES_AHEAD),
            per_auditor: self.0.settings.max_unstored.div_ceil(auditors.max(1)),
        });
        self.add_within(room, poster, cosignatures).await
    }

    pub(super) async fn add_within(
        &self,
        room: Option<Room>,
        poster: Option<PublicKey>,
        mut cosignatures: Vec<Cosignature>,
    ) -> Result<(), Unaccepted> {
        let trust = self.0.trust.borrow().clone();
        // An auditor need not know of its first batch, and would post these again if refused.
        cosignatures.retain(|one| one.batch >= trust.earliest_batch_of(one.auditor));
        let offered = cosignatures.len();
        cosignatures.retain(|one| {
            trust.ever_counts(one) || (poster == Some(one.auditor) && is_unlisted(&trust, one))
        });
        let mut outcome =
            if cosignatures.len() == offered { Ok(()) } else { Err(Unaccepted::Stranger) };
        let (checked, mut unchecked): (Vec<_>, Vec<_>);
        {
            let from = self.0.beside.as_ref().map(|it| it.oldest_wanted(&self.0.settings));
            let mut held = self.0.held.lock();
            held.window.wanted_from = from.unwrap_or(held.window.wanted_from);
            (checked, unchecked) = cosignatures.into_iter().partition(|one| held.window.has(one));
            unchecked.retain(|one| {
                held.window.wants(one) || room.is_some_and(|room| held.is_for_outbox(one, room))
            });
        }
        let mut fits = self.hold(checked, room);
        // In short jobs, so that a long list never holds a thread that a root is waiting for.
        for some in unchecked.chunks(16).map(<[_]>::to_vec) {
            let check = move || some.into_iter().partition(Cosignature::is_signed);
            let (signed, forged): (Vec<_>, Vec<_>) = self.0.checks.run(check).await;
            if !forged.is_empty() {
                outcome = Err(Unaccepted::Forged);
            }
            fits = fits.and(self.hold(signed, room));
        }
        fits.and(outcome)
    }

    fn hold(&self, checked: Vec<Cosignature>, room: Option<Room>) -> Result<(), Unaccepted> {
        let mut held = self.0.held.lock();
        let before = held.additions;
        let mut outcome = Ok(());
        for one in checked {
            outcome = outcome.and(held.add(one, room).map_err(|NoRoom| Unaccepted::Full));
        }
        if held.additions > before {
            self.0.added.send_replace(held.window.end());
        }
        outcome
    }

    /// On a feed server, waits until all that was added before this call would outlast a power cut.
    pub async fn stored(&self) -> io::Result<()> {
        if self.0.beside.is_none() {
            return Ok(());
        }
        let additions = self.0.held.lock().additions;
        let mut changes = self.0.written.subscribe();
        let written =
            changes.wait_for(|it| it.failure.is_some() || it.additions >= additions).await;
        let failure = written.expect("the store holds the sender").failure.clone();
        failure.map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }

    /// The cosignatures of exactly this header, that any trust file counts.
    pub fn cosignatures(&self, header: &Header) -> Vec<Cosignature> {
        let (trust, hash) = (self.0.trust.borrow().clone(), header.hash());
        let counts = |one: &&Cosignature| {
            one.header == hash && one.slices.fits(header.slicing) && trust.ever_counts(one)
        };
        self.0.held.lock().window.of_batch(header.batch).filter(counts).copied().collect()
    }

    /// Those that a ledger node should pack now, of the batches up to `last`.
    pub(crate) fn offer(&self, last: BatchNumber, due: Due) -> Vec<Cosignature> {
        self.0.held.lock().outbox.offer(last, due)
    }

    /// Without those of batches that it has not seen, which may never come.
    pub(crate) async fn unstored(&self) -> Vec<CosignedRun> {
        let head = self.0.beside.as_ref().and_then(Beside::head);
        let shared = self.0.clone();
        let join = move || {
            let run = |one: &Cosignature| {
                (Some(one.batch) <= head).then(|| (Cosigner::of(one), one.batch..=one.batch))
            };
            let each = Vec::from_iter(shared.held.lock().outbox.all().filter_map(run));
            Coverage::from_iter(each).beyond(&Coverage::default()).collect()
        };
        self.0.workers.run(Lane::Background, join).await
    }

    /// Waits, with no time-out of its own, until [`Self::cosignatures`] are `enough`.
    pub async fn wait_for(
        &self,
        header: &Header,
        mut enough: impl FnMut(&[Cosignature]) -> bool,
    ) -> Vec<Cosignature> {
        loop {
            let end = *self.0.added.borrow();
            let cosignatures = self.cosignatures(header);
            if enough(&cosignatures) {
                return cosignatures;
            }
            self.grown_past(end).await;
        }
    }

    pub(crate) fn trust(&self) -> Arc<Trust> {
        self.0.trust.borrow().clone()
    }

    /// Changes whenever a cosignature is added.
    pub fn changes(&self) -> watch::Receiver<u64> {
        self.0.added.subscribe()
    }

    pub(super) async fn grown_past(&self, end: u64) {
        self.changes().wait_for(|&now| now > end).await.expect("the store holds the sender");
    }

    /// The next few to arrive after `cursor` for batch `from` or later. Safe to cancel.
    pub(crate) async fn next(&self, cursor: &mut u64, from: BatchNumber) -> Vec<Cosignature> {
        loop {
            self.grown_past(*cursor).await;
            let window = &self.0.held.lock().window;
            let wanted = window.since(*cursor).filter(|(_, one)| one.batch >= from);
            let (arrivals, some): (Vec<_>, Vec<_>) = wanted.take(MAX_COSIGNATURES).unzip();
            *cursor = arrivals.last().map_or(window.end(), |last| last + 1);
            if !some.is_empty() {
                return some;
            }
        }
    }
}

/// Whether the trust file lacks its key, even as a revoked one.
pub(super) fn is_unlisted(trust: &Trust, one: &Cosignature) -> bool {
    trust.auditors.iter().all(|auditor| auditor.key != one.auditor)
}
