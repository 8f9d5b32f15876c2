//! Holds whatever the cluster says against the model, the signed headers and its earlier answers.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_protocol::{
    Amount, Asset, Attested, BatchNumber, Header, Holding, ProofAnswer, ProofRequest,
};
use rootbook_protocol::{Cosignature, Root, Secret, SignedHeader, Tag, Trust, TrustError};
use rootbook_workload::{BalanceModel, Slot};
use tokio::sync::OnceCell;

use crate::naming::Entry;

pub struct Oracle {
    pub model: BalanceModel,
    pub trust: Trust,
    secret: Secret,
    /// Whether no batch can be published that the model lacks.
    knows_every_batch: bool,
    batches: RwLock<BTreeMap<BatchNumber, Arc<Seen>>>,
}

/// What has been seen of one batch.
#[derive(Default)]
struct Seen {
    /// From whoever spoke first.
    root: OnceLock<Root>,
    /// Fetched and checked once, however many proofs rest on it.
    header: OnceCell<Header>,
    /// Likewise, since a whole check's signatures would cost the generator a millisecond.
    signed: OnceLock<SignedHeader>,
    cosignatures: RwLock<Vec<Cosignature>>,
}

/// Why a question got no good answer.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The cluster broke a promise.
    #[error("{0}")]
    Wrong(String),
    /// Another server, or another try, may do better.
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error("a stale answer, from batch {0}, was too old for the model to check")]
    Forgotten(BatchNumber),
    #[error("the model had not got as far as batch {0}")]
    Unmodelled(BatchNumber),
}

/// A request, and what its answer is checked against.
pub struct Asked<'a> {
    pub request: ProofRequest,
    slots: &'a [Slot],
    entries: Vec<(Tag, Asset)>,
}

/// An answer that verified and matched the model.
pub struct Checked {
    pub batch: BatchNumber,
    pub stale: bool,
    pub holdings: Vec<Holding>,
}

impl Oracle {
    pub fn new(model: BalanceModel, trust: Trust) -> Self {
        let (secret, batches) = (Secret(model.books().secret()), RwLock::default());
        Self { secret, model, trust, knows_every_batch: true, batches }
    }

    /// For batches that somebody else submits, who may get ahead of the model.
    pub fn of_others_batches(model: BalanceModel, trust: Trust) -> Self {
        Self { knows_every_batch: false, ..Self::new(model, trust) }
    }

    /// Asks `server` to prove `slots` at `batch`, or at its newest, and checks all of its answer.
    pub async fn prove(
        &self,
        server: &ProofServer,
        batch: Option<BatchNumber>,
        slots: &[Slot],
    ) -> Result<Checked, Failure> {
        let asked = self.ask(batch, slots);
        self.check(server, &asked, &server.fetch(&asked.request).await?).await
    }

    pub fn ask<'a>(&self, batch: Option<BatchNumber>, slots: &'a [Slot]) -> Asked<'a> {
        let name = |&slot| {
            let entry = Entry::of(self.model.books(), slot);
            (entry.tag(&self.secret), entry.asset)
        };
        let entries: Vec<(Tag, Asset)> = slots.iter().map(name).collect();
        let request = ProofRequest { batch, tags: entries.iter().map(|&(tag, _)| tag).collect() };
        Asked { request, slots, entries }
    }

    /// `server` is asked for the signed header, unless that has been seen.
    pub async fn check(
        &self,
        server: &ProofServer,
        Asked { request, slots, entries }: &Asked<'_>,
        answer: &ProofAnswer,
    ) -> Result<Checked, Failure> {
        let wrong =
            |what| Failure::Wrong(format!("{} at batch {}: {what}", server.url(), answer.batch));
        if let Some(asked) = request.batch.filter(|&asked| asked != answer.batch) {
            return Err(wrong(format!("it was asked for batch {asked}")));
        }
        let root = self.signed_root(server, answer.batch).await?;
        let holdings = answer.verify(&root, entries).map_err(|error| wrong(error.to_string()))?;
        self.compare(answer, slots, &holdings)?;
        Ok(Checked { batch: answer.batch, stale: answer.stale, holdings })
    }

    fn compare(
        &self,
        answer: &ProofAnswer,
        slots: &[Slot],
        found: &[Holding],
    ) -> Result<(), Failure> {
        let batch = answer.batch;
        // Read first, or the model could reach the batch between the two looks.
        let modelled = self.model.newest_batch();
        let Some(books) = self.model.at(batch) else {
            if batch > modelled && !self.knows_every_batch {
                return Err(Failure::Unmodelled(batch));
            } else if answer.stale && batch < modelled {
                return Err(Failure::Forgotten(batch));
            }
            return Err(Failure::Wrong(format!(
                "a proof came from batch {batch}, out of the window"
            )));
        };
        for (&slot, &found) in slots.iter().zip(found) {
            let (expected, found) =
                (Amount(books.balance(slot)), found.balance().unwrap_or_default());
            if found != expected {
                let what = format!("batch {batch} proves {found} in slot {slot}, not {expected}");
                return Err(Failure::Wrong(what));
            }
        }
        Ok(())
    }

    async fn signed_root(&self, server: &ProofServer, batch: BatchNumber) -> Result<Root, Failure> {
        let fetch = || {
            Box::pin(async {
                let attested = server.root(Some(batch), 0, Duration::ZERO).await?;
                self.check_signature(batch, &attested).map_err(Failure::Wrong)
            })
        };
        Ok(self.seen(batch).header.get_or_try_init(fetch).await?.post_root)
    }

    /// Checks that the ledger signed this header for `batch`, and has shown no other.
    pub fn observe_header(&self, batch: BatchNumber, attested: &Attested) -> Result<(), String> {
        let header = self.check_signature(batch, attested)?;
        let seen = self.seen(batch);
        let _already_known = seen.header.set(header);
        match seen.header.get() {
            Some(known) if *known != header => Err(format!("batch {batch} has two signed headers")),
            _ => Ok(()),
        }
    }

    /// Checks every signature, and says whether the trust file demands more of them.
    pub fn is_cosigned(&self, batch: BatchNumber, attested: &Attested) -> Result<bool, String> {
        let (seen, header) = (self.seen(batch), &attested.header.header);
        if seen.signed.get() != Some(&attested.header) {
            self.observe_header(batch, attested)?;
            let _already_known = seen.signed.set(attested.header);
        }
        let known = seen.cosignatures.read();
        let new = Vec::from_iter(attested.cosignatures.iter().filter(|one| !known.contains(one)));
        drop(known);
        for one in new {
            if !one.is_about(header) || !one.is_signed() {
                return Err(format!("batch {batch}: {}", TrustError::BadCosignature));
            }
            let mut known = seen.cosignatures.write();
            if !known.contains(one) {
                known.push(*one);
            }
        }
        Ok(self.trust.count_cosigners(header, &attested.cosignatures).is_ok())
    }

    fn check_signature(&self, batch: BatchNumber, attested: &Attested) -> Result<Header, String> {
        let keyring = self.trust.keyring().after(&attested.handovers);
        let header = keyring.and_then(|keyring| keyring.check(&attested.header).copied());
        let header = header.map_err(|error| error.to_string())?;
        if header.batch != batch {
            return Err(format!("the header of batch {} was given for {batch}", header.batch));
        }
        self.observe_root(batch, header.post_root, "its signed header")?;
        Ok(header)
    }

    /// Checks that everybody gives `batch` the same root.
    pub fn observe_root(&self, batch: BatchNumber, root: Root, from: &str) -> Result<(), String> {
        match *self.seen(batch).root.get_or_init(|| root) {
            first if first == root => Ok(()),
            first => Err(format!("batch {batch} has the root {first}, but {from} gives {root}")),
        }
    }

    pub fn root(&self, batch: BatchNumber) -> Option<Root> {
        self.seen(batch).root.get().copied()
    }

    /// Checks that each header that was seen follows the one before it.
    pub fn check_chain(&self) -> Result<(), String> {
        let batches = self.batches.read();
        let headers: Vec<_> = batches.values().filter_map(|seen| seen.header.get()).collect();
        let mut neighbours = headers.windows(2).filter(|pair| pair[0].batch + 1 == pair[1].batch);
        neighbours.try_for_each(|pair| {
            let link = pair[1].check_follows(pair[0]);
            link.map_err(|error| format!("the chain breaks at batch {}: {error}", pair[1].batch))
        })
    }

    fn seen(&self, batch: BatchNumber) -> Arc<Seen> {
        let known = self.batches.read().get(&batch).cloned();
        known.unwrap_or_else(|| self.batches.write().entry(batch).or_default().clone())
    }
}
