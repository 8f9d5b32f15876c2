//! What vouches for each of the latest roots, counted and encoded once for all who ask.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use rootbook_feed::{CosignatureStore, LiveTrust};
use rootbook_protocol::{Attested, Auditor, BatchNumber, Encoded, SignedHeader, Trust};
use rootbook_rpc::Transport;
use tokio::sync::{OnceCell, watch};

/// More than the provable roots, so that none of those displaces another.
const SLOTS: u64 = 128;
const PAST_SLOTS: u64 = 31;

/// The cosignatures that a caller waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    Cosigners(usize),
    /// Those that this server's own trust file demands.
    ByTrustFile,
}

pub struct Attestation {
    pub attested: Attested,
    trust: Arc<Trust>,
    cosigners: usize,
    meets_trust_file: bool,
    binary: OnceLock<Vec<u8>>,
    json: OnceLock<Vec<u8>>,
}

impl Attestation {
    pub fn new(mut attested: Attested, trust: Arc<Trust>, announced: Option<Arc<Trust>>) -> Self {
        if announced.is_some_and(|announced| would_not_last(&attested, &trust, &announced)) {
            attested.cosignatures.clear();
        }
        let Attested { header: SignedHeader { header, .. }, cosignatures, .. } = &attested;
        let cosigners = trust.cosigners(header, cosignatures);
        let meets_trust_file = trust.count_cosigners(header, cosignatures).is_ok();
        Self {
            attested,
            trust,
            cosigners,
            meets_trust_file,
            binary: OnceLock::new(),
            json: OnceLock::new(),
        }
    }

    pub fn meets(&self, wanted: Wanted) -> bool {
        match wanted {
            Wanted::Cosigners(count) => self.cosigners >= count,
            Wanted::ByTrustFile => self.meets_trust_file,
        }
    }

    pub fn binary(&self) -> &[u8] {
        self.binary.get_or_init(|| self.attested.encode())
    }

    pub fn json(&self) -> &[u8] {
        self.json.get_or_init(|| serde_json::to_vec(&self.attested).expect("it has string keys"))
    }
}

/// Whether a receipt would pass under `own`, and fail for ever once a higher demand that the roster
/// has `announced` is published.
fn would_not_last(attested: &Attested, own: &Trust, announced: &Trust) -> bool {
    let header = &attested.header.header;
    let terms =
        |trust: &Trust| Vec::from_iter(trust.auditors.iter().flat_map(Auditor::earlier_terms));
    let passes = |trust: &Trust| trust.count_cosigners(header, &attested.cosignatures).is_ok();
    if !passes(own) || passes(announced) {
        return false;
    }
    let known = terms(own);
    terms(announced).iter().any(|term| term.last < header.batch && !known.contains(term))
}

pub struct Attestations {
    store: CosignatureStore,
    trust: LiveTrust,
    transport: Transport,
    arrivals: watch::Receiver<u64>,
    slots: Vec<Mutex<Option<Slot>>>,
    past_slots: Vec<Mutex<Option<PastSlot>>>,
    /// Those who wait for the same thing share a cell. One of them watches, and fills it.
    waits: Mutex<BTreeMap<Awaited, Weak<OnceCell<()>>>>,
}

type Awaited = (BatchNumber, Wanted);

struct Slot {
    attestation: Arc<Attestation>,
    /// How many cosignatures had arrived, for any batch, when it was last found complete.
    arrivals: u64,
}

struct PastSlot {
    attestation: Arc<Attestation>,
    announced: Option<Arc<Trust>>,
}

impl Attestations {
    pub fn new(store: CosignatureStore, trust: LiveTrust, transport: Transport) -> Self {
        let slots = (0..SLOTS).map(|_| Mutex::default()).collect();
        let past_slots = (0..PAST_SLOTS).map(|_| Mutex::default()).collect();
        let arrivals = store.changes();
        Self { arrivals, store, trust, transport, slots, past_slots, waits: Mutex::default() }
    }

    /// For a header from the store. A crowd at one such batch shares the counting and the encoding.
    pub fn of_past(&self, attested: Attested) -> Arc<Attestation> {
        let trust = self.trust.borrow().clone();
        let announced = self.transport.roster_sync().announced();
        let mut slot = self.past_slots[(attested.header.header.batch % PAST_SLOTS) as usize].lock();
        let known = slot.take().filter(|known| {
            Arc::ptr_eq(&known.attestation.trust, &trust)
                && known.announced.as_ref().map(Arc::as_ptr) == announced.as_ref().map(Arc::as_ptr)
                && known.attestation.attested == attested
        });
        let known = known.unwrap_or_else(|| PastSlot {
            attestation: Arc::new(Attestation::new(attested, trust, announced.clone())),
            announced,
        });
        slot.insert(known).attestation.clone()
    }

    /// Nothing has to clear the cache: each use holds it against all that it was made from.
    pub fn now(&self, signed: &SignedHeader, handovers: &[SignedHeader]) -> Arc<Attestation> {
        let trust = self.trust.borrow().clone();
        let arrivals = *self.arrivals.borrow();
        let mut slot = self.slots[(signed.header.batch % SLOTS) as usize].lock();
        let known = slot.take().filter(|Slot { attestation, .. }| {
            Arc::ptr_eq(&attestation.trust, &trust)
                && attestation.attested.header == *signed
                && attestation.attested.handovers == handovers
        });
        let attestation = match known {
            Some(known) if known.arrivals >= arrivals => known.attestation,
            known => {
                let cosignatures = self.store.cosignatures(&signed.header);
                let same = known.filter(|it| it.attestation.attested.cosignatures == cosignatures);
                same.map(|it| it.attestation).unwrap_or_else(|| {
                    let attested =
                        Attested { header: *signed, handovers: handovers.to_vec(), cosignatures };
                    // One that is kept from before an announcement is within the lower demand's time.
                    let announced = self.transport.roster_sync().announced();
                    Arc::new(Attestation::new(attested, trust, announced))
                })
            }
        };
        slot.insert(Slot { attestation, arrivals }).attestation.clone()
    }

    /// Waits, with no time-out of its own. Of all who want the same, an arrival wakes only one.
    pub async fn once_met(
        &self,
        signed: &SignedHeader,
        handovers: &[SignedHeader],
        wanted: Wanted,
    ) -> Arc<Attestation> {
        let watch = async || {
            let mut arrivals = self.arrivals.clone();
            let mut trust = self.trust.clone();
            while !self.now(signed, handovers).meets(wanted) {
                tokio::select! {
                    biased;
                    Ok(()) = trust.changed() => {}
                    arrived = arrivals.changed() => arrived.expect("the store holds the sender"),
                }
            }
        };
        loop {
            self.cell_for((signed.header.batch, wanted)).get_or_init(watch).await;
            let attestation = self.now(signed, handovers);
            if attestation.meets(wanted) {
                return attestation;
            }
        }
    }

    fn cell_for(&self, awaited: Awaited) -> Arc<OnceCell<()>> {
        let mut waits = self.waits.lock();
        let shared = waits.get(&awaited).and_then(Weak::upgrade);
        shared.filter(|cell| !cell.initialized()).unwrap_or_else(|| {
            let cell = Arc::default();
            waits.retain(|_, cell| cell.strong_count() > 0);
            waits.insert(awaited, Arc::downgrade(&cell));
            cell
        })
    }
}
