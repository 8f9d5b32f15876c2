//! Pins that are served: each has a copy on this server's disk, so a crowd needs nothing of the store.
//!
//! The store's policy says which they are. Whatever a copy lacks is proved as any past batch is.

mod failures;
mod room;
mod tending;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rootbook_io::{Counter, Host, Lane, Turns};
use rootbook_protocol::{BatchNumber, Header, ProofAnswer, ProofRequest, SignedHeader, Tag};
use rootbook_rpc::Refusal;
use rootbook_store::{BatchFile, Proven};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

pub use self::tending::tend;
use super::cosigned::Cosigned;
use crate::prover::gate::Gate;
use crate::prover::proving::checked;

/// Each has all of its reads under way at once. More would take the processors from the newest root.
const PROOFS_AT_ONCE: usize = 16;
/// In requests of the most tags. Eight cores clear so many in a quarter of a second.
const WAITING_PLACES: usize = 128;
/// However few tags it has, a request counts as so many.
const FEWEST_TAGS: usize = 16;
const LOOKING_PATIENCE: Duration = Duration::from_secs(2);

/// What a proof server says of one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Serving {
    /// The last policy that it read does not ask for it.
    Unasked,
    /// Its settings say that it serves no pin.
    Declined,
    NoRoom {
        reason: String,
    },
    Copying {
        percent: u8,
    },
    /// It keeps trying.
    Failing {
        reason: String,
    },
    Ready,
}

pub struct Served {
    pins: RwLock<BTreeMap<BatchNumber, Arc<ServedPin>>>,
    states: watch::Sender<States>,
    wanted: Notify,
    /// Whether an operator has asked since the last round began.
    is_awaited: AtomicBool,
    waiting: Arc<Gate>,
    turns: Turns,
    entries: Counter,
}

#[derive(Default)]
struct States {
    /// When the last round that has ended began.
    as_of: Option<Instant>,
    batches: BTreeMap<BatchNumber, Serving>,
}

pub struct ServedPin {
    pub signed: SignedHeader,
    file: BatchFile,
    /// For this header and the next, which a user who names a time needs too.
    cosigned: Mutex<Vec<(Header, Cosigned)>>,
}

impl ServedPin {
    fn cosigned(&self, header: &Header) -> Option<Cosigned> {
        self.cosigned.lock().iter().find(|(known, _)| known == header).map(|it| it.1.clone())
    }

    /// Blocks.
    fn prove(&self, tags: &[Tag]) -> Option<ProofAnswer> {
        let paths = &Vec::from_iter(tags.iter().map(Tag::path));
        let walks = self.file.claimed_walks(paths)?.into_iter();
        let walks = paths.iter().copied().zip(walks.map(|Proven { walk, record }| (walk, record)));
        let proved = checked(&self.signed.header, self.file.assets(), tags, walks);
        if proved.is_none() {
            self.file.drop_damaged(paths);
        }
        Some(proved?.answer)
    }
}

impl Served {
    pub fn new(host: &Host) -> Self {
        let help = "Balances and absences proved from the local copy of a served pin";
        let waiting =
            Gate::new(WAITING_PLACES, "large requests' worth of proofs under served pins");
        Self {
            pins: RwLock::default(),
            states: watch::Sender::default(),
            wanted: Notify::new(),
            is_awaited: AtomicBool::new(false),
            waiting: Arc::new(waiting.with_places_of(ProofRequest::MAX_TAGS)),
            turns: Turns::new(host.workers.clone(), Lane::Reads, PROOFS_AT_ONCE),
            entries: host.metrics.counter("served_entries", help),
        }
    }

    pub fn pin(&self, batch: BatchNumber) -> Option<Arc<ServedPin>> {
        self.pins.read().get(&batch).cloned()
    }

    /// Those before `batch`, the latest first.
    pub fn headers_before(&self, batch: BatchNumber) -> Vec<SignedHeader> {
        self.pins.read().range(..batch).rev().map(|(_, pin)| pin.signed).collect()
    }

    pub fn cosigned(&self, header: &Header) -> Option<Cosigned> {
        let mut batches = [Some(header.batch), header.batch.checked_sub(1)].into_iter().flatten();
        batches.find_map(|batch| self.pin(batch)?.cosigned(header))
    }

    /// `None` if there is no copy, or it lacks one of the tags' slices, or has just proved damaged.
    pub async fn prove(
        &self,
        batch: BatchNumber,
        tags: &[Tag],
    ) -> Result<Option<ProofAnswer>, Refusal> {
        let Some(pin) = self.pin(batch) else { return Ok(None) };
        let _waiting = self.waiting.enter_with(tags.len().max(FEWEST_TAGS))?;
        let tags = tags.to_vec();
        let answer = self.turns.run(move || pin.prove(&tags)).await;
        self.entries.inc_by(answer.as_ref().map_or(0, |answer| answer.balances.len() as u64));
        Ok(answer)
    }

    /// After a new look at the policy, unless that takes long.
    pub async fn state_of(&self, batch: BatchNumber) -> Serving {
        let asked = Some(Instant::now());
        let mut states = self.states.subscribe();
        self.is_awaited.store(true, Ordering::Relaxed);
        self.wanted.notify_one();
        let looked = async { states.wait_for(|states| states.as_of >= asked).await.is_ok() };
        let _or_it_is_busy = timeout(LOOKING_PATIENCE, looked).await;
        self.states.borrow().batches.get(&batch).cloned().unwrap_or(Serving::Unasked)
    }

    /// For the operator.
    pub fn trouble(&self) -> Option<String> {
        self.states.borrow().batches.iter().find_map(|(batch, state)| match state {
            Serving::NoRoom { reason } | Serving::Failing { reason } => {
                Some(format!("it cannot serve the pin of batch {batch}: {reason}"))
            }
            _ => None,
        })
    }
}
