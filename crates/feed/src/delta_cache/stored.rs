//! Reading batches and headers from the store, on threads that no root waits for.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rootbook_io::{Counter, Host, Lane, Workers, drive};
use rootbook_protocol::{AssetList, BatchNumber, Header, Keyring, Published, SignedHeader};
use rootbook_store::{History, HistoryError, Kept, Name, Run, Unpacked};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Wanted;
use super::unpacked::Stretches;
use crate::{Batch, RecentPolicy};

/// Batches' own objects being read at once, which bounds the memory that readers can claim.
const READS_AT_ONCE: usize = 16;
const LONGEST_READ: Duration = Duration::from_secs(30);
/// Short enough that a stream can still begin before its reader gives up.
const UNPACKING_PATIENCE: Duration = Duration::from_secs(1);

/// Why the store did not give a batch.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Unstored {
    /// By its policy. Nothing else is final.
    #[error("the store no longer keeps it")]
    Gone,
    #[error("it is being unpacked from the store")]
    Unpacking,
    #[error("there is no header to check the store's copy against")]
    NoHeader,
    #[error("the store does not answer")]
    Silent,
    #[error(transparent)]
    Failed(#[from] HistoryError),
}

impl Unstored {
    /// Whether the store has answered, and has no sound copy as it stands.
    pub(super) fn is_lack(&self) -> bool {
        use HistoryError::{Damaged, Missing};
        matches!(self, Self::Gone | Self::Failed(Missing(_) | Damaged { .. }))
    }
}

pub(super) struct StoreReader {
    pub(super) history: History,
    policy: RecentPolicy,
    workers: Arc<dyn Workers>,
    turns: Semaphore,
    stretches: Stretches,
    is_failing: AtomicBool,
    reads: Counter,
    failures: Counter,
}

/// Where the policy keeps what is wanted of a batch.
#[derive(Clone, Copy)]
enum Place {
    In(Run),
    /// A delta from before the store, which no snapshot precedes.
    OwnObject,
}

/// A run's base has a front, in its snapshot, and no delta. Genesis needs none.
fn place_of(kept: &Kept, batch: BatchNumber, wanted: Wanted) -> Result<Place, Unstored> {
    match kept.policy.run_of(batch) {
        Some(run) if run.base < batch || !needs_slices(batch, wanted) => Ok(Place::In(run)),
        _ if kept.policy.has_bare_delta(batch) => Ok(Place::OwnObject),
        _ => Err(Unstored::Gone),
    }
}

fn needs_slices(batch: BatchNumber, wanted: Wanted) -> bool {
    batch > BatchNumber::GENESIS && !matches!(wanted, Wanted::Front)
}

impl StoreReader {
    pub(super) fn new(host: &Host, history: History, unpack_bytes: u64) -> Arc<Self> {
        let metrics = &host.metrics;
        Arc::new(Self {
            policy: RecentPolicy::of(history.clone()),
            history,
            workers: host.workers.clone(),
            turns: Semaphore::new(READS_AT_ONCE),
            stretches: Stretches::new(host.workers.clone(), unpack_bytes),
            is_failing: AtomicBool::new(false),
            reads: metrics.counter("archive_store_reads", "Old batches read from the store"),
            failures: metrics.counter("archive_store_failures", "Those that it did not give"),
        })
    }

    /// The batch under the header that `trusted` gives, with all of its slices or none. `assets` is
    /// the newest list.
    pub(super) async fn batch(
        self: &Arc<Self>,
        batch: BatchNumber,
        wanted: Wanted,
        trusted: impl Future<Output = Option<SignedHeader>>,
        assets: Arc<AssetList>,
    ) -> Result<Batch, Unstored> {
        let read = async {
            let kept = match self.history.last_known() {
                Some(kept) if place_of(&kept, batch, wanted).is_ok() => kept,
                _ => self.policy.recent().await?,
            };
            let place = place_of(&kept, batch, wanted)?;
            let signed = trusted.await.ok_or(Unstored::NoHeader)?;
            let read = self.clone().read(kept, place, signed, wanted, assets);
            let outcome = drive(self.workers.clone(), Lane::History, read).await;
            if outcome.as_ref().is_err_and(Unstored::is_lack) {
                // The floor may have risen.
                place_of(&self.policy.current().await?, batch, wanted)?;
            }
            outcome
        };
        let outcome = timeout(LONGEST_READ, read).await.unwrap_or(Err(Unstored::Silent));
        self.count(batch, &outcome);
        outcome
    }

    fn count(&self, batch: BatchNumber, outcome: &Result<Batch, Unstored>) {
        match outcome {
            Ok(_) => {
                self.reads.inc();
                self.is_failing.store(false, Relaxed);
            }
            Err(error @ (Unstored::Silent | Unstored::Failed(_))) => {
                self.failures.inc();
                if !self.is_failing.swap(true, Relaxed) {
                    tracing::warn!(batch = batch.0, %error, "cannot read a batch from the store");
                }
            }
            Err(Unstored::Gone | Unstored::Unpacking | Unstored::NoHeader) => {}
        }
    }

    async fn read(
        self: Arc<Self>,
        kept: Kept,
        place: Place,
        signed: SignedHeader,
        wanted: Wanted,
        newest: Arc<AssetList>,
    ) -> Result<Batch, Unstored> {
        let header = &signed.header;
        let Unpacked { published, slices } = match place {
            Place::In(run) if !needs_slices(header.batch, wanted) => {
                let published = kept.store.front(run, header).await?.published;
                Unpacked { published, slices: Vec::new() }
            }
            _ => self.delta(&kept, place, header).await?,
        };
        if published.header() != header {
            return Err(HistoryError::OtherHeader(Box::new(published.signed)).into());
        }
        let assets = match newest.prefix(header.asset_count) {
            Some(list) if list.digest() == header.assets => list,
            _ => kept.store.assets(header).await?,
        };
        // Nothing has checked the stored signature.
        let published = Published { signed, ..published };
        Ok(Batch::whole(Arc::new(published), Arc::new(assets), slices))
    }

    async fn delta(
        &self,
        kept: &Kept,
        place: Place,
        header: &Header,
    ) -> Result<Unpacked, Unstored> {
        if let Some(found) = self.stretches.at_hand(header.batch) {
            return Ok(found);
        }
        let turn = self.turns.acquire().await;
        let of_own_object = match kept.store.batch(header, header.slicing.all()).await {
            Ok((front, slices)) => return Ok(Unpacked { published: front.published, slices }),
            Err(failure) => failure,
        };
        drop(turn);
        let run = match place {
            Place::In(run) if of_own_object.calls_for_another_copy() => run,
            _ => return Err(of_own_object.into()),
        };
        let unpacking = self.stretches.unpack(&kept.store, run, header.batch);
        match timeout(UNPACKING_PATIENCE, unpacking).await.map_err(|_| Unstored::Unpacking)? {
            Err(HistoryError::Missing(Name::Fronts(_))) => Err(of_own_object.into()),
            unpacked => Ok(unpacked?),
        }
    }

    /// Those of `batches` that the store has, and that `keyring` or its successors have signed.
    pub(super) async fn headers(
        &self,
        batches: Range<BatchNumber>,
        mut keyring: Keyring,
    ) -> Result<Vec<SignedHeader>, Unstored> {
        let history = self.history.clone();
        let read = drive(self.workers.clone(), Lane::History, async move {
            let kept = history.current().await?;
            let mut found = Vec::new();
            let groups = batches.start.round_down(Name::HEADER_BATCHES)..batches.end;
            for group in BatchNumber::each(groups).step_by(Name::HEADER_BATCHES as usize) {
                let claimed = match kept.claimed_headers(group).await {
                    Err(HistoryError::Damaged { .. }) => kept.store.salvaged_group(group).await,
                    claimed => claimed,
                };
                let claimed = match claimed.map_err(Unstored::from) {
                    Err(error) if error.is_lack() => continue,
                    claimed => claimed?,
                };
                for signed in claimed {
                    if batches.contains(&signed.header.batch) && keyring.check(&signed).is_ok() {
                        keyring.introduce(signed.header.key_id, signed.header.next_key);
                        found.push(signed);
                    }
                }
            }
            Ok(found)
        });
        timeout(LONGEST_READ, read).await.unwrap_or(Err(Unstored::Silent))
    }
}
