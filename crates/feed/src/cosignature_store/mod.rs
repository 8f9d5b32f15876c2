//! The cosignature store: recent cosignatures, each checked, kept across restarts. A feed server
//! keeps older ones too.

mod annals;
mod coverage;
mod file;
mod groups;
mod window;
mod writer;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Turns, Workers};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, FrameKind, Header, Trust};
use rootbook_rpc::{CallError, Peer, Transport};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use coverage::Cosigner;
pub(crate) use file::check;
pub(crate) use groups::GROUP_BATCHES;
use window::Window;
use writer::Written;

use crate::feed_server::MAX_COSIGNATURES;
use crate::frames::{Frames, malformed};
use crate::{Archive, ClientSettings, CosignatureStoreSettings, LiveTrust};

/// Jobs that check signatures, so that however many are posted, a root waits behind this many.
const CHECKS_AT_ONCE: usize = 2;

/// The others in the same call were kept all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unaccepted {
    #[error("a cosignature is under a key that the trust file does not list for its batch")]
    Stranger,
    #[error("a cosignature is forged")]
    Forged,
}

/// Cheap to clone. Nothing reaches the disk unless [`Self::run`] is running.
#[derive(Clone)]
pub struct CosignatureStore(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    checks: Turns,
    /// On a feed server, whose annals go as far back as this does.
    archive: Option<Archive>,
    look_ups: Turns,
    trust: LiveTrust,
    settings: CosignatureStoreSettings,
    window: Mutex<Window>,
    sums: Arc<tokio::sync::Mutex<groups::Sums>>,
    /// The window's end.
    added: watch::Sender<u64>,
    written: watch::Sender<Written>,
}

impl CosignatureStore {
    pub async fn open(
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
    ) -> io::Result<Self> {
        Self::start(host, trust, settings, None).await
    }

    /// A feed server's cosignature store, which keeps every batch's cosignatures for as long as
    /// `archive` has its delta.
    pub async fn open_beside(
        archive: &Archive,
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
    ) -> io::Result<Self> {
        Self::start(host, trust, settings, Some(archive.clone())).await
    }

    async fn start(
        host: &Host,
        trust: LiveTrust,
        settings: CosignatureStoreSettings,
        archive: Option<Archive>,
    ) -> io::Result<Self> {
        let data = host.disk.clone();
        let read = move || {
            let disk = data.folder(file::FOLDER)?;
            file::read(&*disk, file::WINDOW).map(|records| (disk, records))
        };
        let (disk, records) = host.workers.run(Lane::Disk, read).await?;
        let mut window = Window::new(settings.keep_batches, archive.is_some());
        window.wanted_from = archive.as_ref().map_or(0, |it| oldest_wanted(it, &settings));
        let is_enrolled = |one: &Cosignature| trust.borrow().auditor_of(one).is_some();
        records.into_iter().flatten().filter(is_enrolled).for_each(|one| window.add(one));
        let (added, window) = (watch::Sender::new(window.end()), Mutex::new(window));
        let workers = host.workers.clone();
        let checks = Turns::new(workers.clone(), Lane::Compute, CHECKS_AT_ONCE);
        let look_ups = Turns::new(workers.clone(), Lane::Disk, 1);
        Ok(Self(Arc::new(Shared {
            disk,
            workers,
            checks,
            archive,
            look_ups,
            trust,
            settings,
            window,
            sums: Arc::default(),
            added,
            written: watch::Sender::default(),
        })))
    }

    /// Keeps those that an enrolled auditor signed. One that is here already costs no check. A feed
    /// server keeps them for any batch that it has, and [`Self::stored`] waits for its disk.
    pub async fn add(&self, mut cosignatures: Vec<Cosignature>) -> Result<(), Unaccepted> {
        let trust = self.0.trust.borrow().clone();
        let offered = cosignatures.len();
        cosignatures.retain(|one| trust.auditor_of(one).is_some());
        let mut verdict =
            if cosignatures.len() == offered { Ok(()) } else { Err(Unaccepted::Stranger) };
        {
            let from = self.0.archive.as_ref().map(|it| oldest_wanted(it, &self.0.settings));
            let mut window = self.0.window.lock();
            window.wanted_from = from.unwrap_or(window.wanted_from);
            cosignatures.retain(|one| window.wants(one));
        }
        // In short jobs, so that a long list never holds a thread that a root is waiting for.
        for some in cosignatures.chunks(16).map(<[_]>::to_vec) {
            self.wait_for_room().await;
            let check = move || some.into_iter().partition(Cosignature::is_signed);
            let (signed, forged): (Vec<_>, Vec<_>) = self.0.checks.run(check).await;
            if !forged.is_empty() {
                verdict = Err(Unaccepted::Forged);
            }
            let mut window = self.0.window.lock();
            signed.into_iter().for_each(|one| window.add(one));
            self.0.added.send_replace(window.end());
        }
        verdict
    }

    /// Whether the trust file lists that auditor's key, even as revoked.
    pub(crate) fn knows(&self, key: &[u8; 32]) -> bool {
        self.0.trust.borrow().auditors.iter().any(|auditor| auditor.key.0 == *key)
    }

    /// The cosignatures of exactly this header, by auditors who are enrolled now.
    pub fn cosignatures(&self, header: &Header) -> Vec<Cosignature> {
        let (trust, hash) = (self.0.trust.borrow().clone(), header.hash());
        let counts = |one: &&Cosignature| {
            one.header == hash && one.slices.fits(header.slicing) && trust.auditor_of(one).is_some()
        };
        self.0.window.lock().of_batch(header.batch).filter(counts).copied().collect()
    }

    /// All that it has for a batch of any age, under whatever header and key.
    pub(crate) async fn of_batch(&self, batch: BatchNumber) -> io::Result<Vec<Cosignature>> {
        // Memory first, since a cosignature leaves it only once it is on disk.
        let mut found: Vec<_> = {
            let window = self.0.window.lock();
            let unfiled = window.unfiled().map(|(_, one)| one).filter(|one| one.batch == batch);
            window.of_batch(batch).chain(unfiled).copied().collect()
        };
        let disk = self.0.disk.clone();
        found.extend(self.0.look_ups.run(move || annals::of_batch(&*disk, batch)).await?);
        Ok(found)
    }

    /// Those of `batches` that this feed server keeps, and knows that it lacks `cosigner`'s word
    /// on.
    pub(crate) fn uncosigned(
        &self,
        cosigner: Cosigner,
        batches: RangeInclusive<BatchNumber>,
    ) -> Vec<RangeInclusive<BatchNumber>> {
        let kept = self.0.archive.as_ref().and_then(|it| Some((it.oldest()?, it.head()?.batch())));
        let Some((oldest, newest)) = kept else { return Vec::new() };
        let (from, to) = batches.into_inner();
        self.0.window.lock().gaps(cosigner, from.max(oldest)..=to.min(newest))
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

    async fn grown_past(&self, end: BatchNumber) {
        self.changes().wait_for(|&now| now > end).await.expect("the board holds the sender");
    }

    /// The next few to arrive after `cursor` for batch `from` or later. Safe to cancel.
    pub(crate) async fn next(&self, cursor: &mut u64, from: BatchNumber) -> Vec<Cosignature> {
        loop {
            self.grown_past(*cursor).await;
            let window = self.0.window.lock();
            let wanted = window.since(*cursor).filter(|(_, one)| one.batch >= from);
            let (arrivals, some): (Vec<_>, Vec<_>) = wanted.take(MAX_COSIGNATURES).unzip();
            *cursor = arrivals.last().map_or(window.end(), |last| last + 1);
            if !some.is_empty() {
                return some;
            }
        }
    }

    /// Copies from every feed server in the roster, those that join later too. `from` gives the
    /// oldest batch of interest, which may move. Drop the future to stop it.
    pub async fn follow_feed_servers(
        &self,
        transport: &Transport,
        settings: ClientSettings,
        from: impl Fn() -> BatchNumber + Send + Sync + 'static,
    ) -> Infallible {
        let (mut roster, from) = (transport.watch_roster(), Arc::new(from));
        let mut tasks = BTreeMap::new();
        loop {
            let now = roster.borrow_and_update().clone();
            let feed_servers =
                now.feed_servers().filter(|feed_server| feed_server.name != transport.name());
            let follow = |name: &String| {
                let (cosignature_store, feed_server, from) =
                    (self.clone(), transport.peer(name), from.clone());
                let task =
                    async move { cosignature_store.follow(&feed_server, settings, &*from).await };
                AbortOnDropHandle::new(tokio::spawn(task))
            };
            tasks = feed_servers
                .map(|feed_server| tasks.remove_entry(&feed_server.name).ok_or(&feed_server.name))
                .map(|kept| kept.unwrap_or_else(|name| (name.clone(), follow(name))))
                .collect();
            roster.changed().await.expect("the transport outlives this call");
        }
    }

    async fn follow(
        &self,
        feed_server: &Peer,
        settings: ClientSettings,
        from: impl Fn() -> BatchNumber + Sync,
    ) {
        let stall = Duration::from_millis(settings.stall_ms);
        loop {
            let mut trust = self.0.trust.clone();
            trust.mark_unchanged();
            tokio::select! {
                biased;
                // Start over, for those of a new auditor that were turned away until now.
                Ok(()) = trust.changed() => {}
                Err(error) = self.copy(feed_server, stall, &from) => {
                    tracing::debug!(feed_server = feed_server.name(), %error, "lost a stream of cosignatures");
                    sleep(Duration::from_millis(settings.retry_ms)).await;
                }
            }
        }
    }

    async fn copy(
        &self,
        feed_server: &Peer,
        stall: Duration,
        from: &(impl Fn() -> BatchNumber + Sync),
    ) -> Result<Infallible, CallError> {
        let call = feed_server.get(&format!("/v1/cosignatures?from={}", from())).timeout(stall);
        let mut frames = Frames::new(call.send().await?, stall);
        loop {
            if let (FrameKind::Cosignatures, payload) = frames.next().await? {
                let wanted_from = from();
                self.0.window.lock().wanted_from = wanted_from;
                let added =
                    self.add(Cosignature::decode_joined(&payload).map_err(malformed)?).await;
                if added == Err(Unaccepted::Forged) {
                    tracing::warn!(
                        feed_server = feed_server.name(),
                        "a feed server passed on a forged cosignature"
                    );
                }
            }
        }
    }
}

/// A feed server's auditors may be behind it or ahead of it.
fn oldest_wanted(archive: &Archive, settings: &CosignatureStoreSettings) -> BatchNumber {
    archive.head().map_or(0, |head| head.batch().saturating_sub(settings.keep_batches as u64 / 2))
}
