//! Holds whatever the cluster says against the model, the signed headers and its earlier answers.
//!
//! Proofs, headers, links and cosignatures are judged by `rootbook_checker`, which shares no code
//! with the nodes. A run has too many answers to record and check afterwards, so this applies those
//! rules to each as it comes, and remembers only what is known of each batch.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rootbook_checker::spec::{self, Header, Position, Query};
use rootbook_checker::trust::{self, Cosigner};
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_io::{Clock, SystemClock};
use rootbook_protocol::{Amount, Attested, BatchNumber, Cosignature, Encoded, ProofRequest};
use rootbook_protocol::{Root, Secret, SignedHeader, Tag, Token, Trust};
use rootbook_workload::{BalanceModel, Slot};
use tokio::sync::OnceCell;

use crate::naming::Entry;

pub struct Oracle {
    pub model: BalanceModel,
    pub trust: Trust,
    /// The same trust file, as the checker reads it.
    rules: trust::Trust,
    secret: [u8; 32],
    /// Each request then gets a new token, as each user would.
    pub links_expire: bool,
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
    /// Those that have been verified. One by a key that the trust file lacks counts for nothing.
    cosignatures: RwLock<Vec<(Cosignature, Option<Cosigner>)>>,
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
    #[error("an answer from batch {0} was too old for the model to check")]
    Forgotten(BatchNumber),
    #[error("the model had not got as far as batch {0}")]
    Unmodelled(BatchNumber),
}

/// A request, and what its answer is checked against.
pub struct Asked<'a> {
    batch: Option<BatchNumber>,
    slots: &'a [Slot],
    query: Query,
    token: Option<Token>,
}

impl Asked<'_> {
    pub fn request(&self) -> Vec<u8> {
        let mut request = self.query.encode(self.batch.map(u64::from));
        self.token.iter().for_each(|token| token.write(&mut request));
        request
    }
}

/// An answer that verified and matched the model.
pub struct Checked {
    pub batch: BatchNumber,
    pub stale: bool,
    pub has_absent_entry: bool,
}

impl Oracle {
    pub fn new(model: BalanceModel, trust: Trust) -> Self {
        let json = serde_json::to_string(&trust).expect("a trust file is JSON");
        let rules = trust::Trust::parse(&json).expect("the checker reads every valid trust file");
        let (secret, batches) = (model.books().secret(), RwLock::default());
        Self { secret, model, trust, rules, links_expire: false, knows_every_batch: true, batches }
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
        let tags = asked.query.0.iter().map(|&(tag, _)| Tag(tag)).collect();
        let showing = asked.token.clone().map(|token| server.clone().with_token(token));
        let answer =
            showing.as_ref().unwrap_or(server).fetch(&ProofRequest { batch, tags }).await?;
        self.check(server, &asked, &answer.encode()).await
    }

    pub fn ask<'a>(&self, batch: Option<BatchNumber>, slots: &'a [Slot]) -> Asked<'a> {
        let books = self.model.books();
        let query = Query::new(books, &self.secret, slots);
        let token = slots.first().filter(|_| self.links_expire).map(|&slot| {
            let account = Entry::of(books, slot).account;
            let tags = query.0.iter().map(|&(tag, _)| Tag(tag));
            let now_ms = SystemClock.unix_ms();
            Token::issue_for_tags(&Secret(self.secret), &self.trust.ledger, now_ms, &account, tags)
        });
        Asked { batch, slots, query, token }
    }

    /// `server` is asked for the signed header, unless that has been seen.
    pub async fn check(
        &self,
        server: &ProofServer,
        asked: &Asked<'_>,
        answer: &[u8],
    ) -> Result<Checked, Failure> {
        let wrong = |what| Failure::Wrong(format!("{}: {what}", server.url()));
        let (position, balances) =
            asked.query.verify(answer).map_err(|error| wrong(format!("a bad proof: {error}")))?;
        let Position { batch, root, stale } = position;
        if let Some(asked) = asked.batch.filter(|&asked| asked != batch) {
            return Err(wrong(format!("it was asked for batch {asked}, and gave {batch}")));
        }
        if Root(root) != self.signed_root(server, BatchNumber(batch)).await? {
            return Err(wrong(format!("a proof at batch {batch} is not under its signed root")));
        }
        self.compare(position, asked, &balances)?;
        Ok(Checked { batch: BatchNumber(batch), stale, has_absent_entry: balances.contains(&0) })
    }

    fn compare(
        &self,
        position: Position,
        asked: &Asked<'_>,
        found: &[u128],
    ) -> Result<(), Failure> {
        let Position { batch, stale, .. } = position;
        // Read first, or the model could reach the batch between the two looks.
        let modelled = self.model.newest_batch();
        let Some(books) = self.model.at(batch) else {
            if batch > modelled && !self.knows_every_batch {
                return Err(Failure::Unmodelled(BatchNumber(batch)));
            } else if (stale || asked.batch.is_some()) && batch < modelled {
                // A server proves any batch that is named, long after the model has dropped it.
                return Err(Failure::Forgotten(BatchNumber(batch)));
            }
            return Err(Failure::Wrong(format!(
                "a proof came from batch {batch}, out of the window"
            )));
        };
        for (&slot, &found) in asked.slots.iter().zip(found) {
            let (expected, found) = (Amount(books.balance(slot)), Amount(found));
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
        Ok(Root(self.seen(batch).header.get_or_try_init(fetch).await?.post_root))
    }

    /// Checks that the ledger signed this header for `batch`, and has shown no other.
    pub fn observe_header(&self, batch: BatchNumber, attested: &Attested) -> Result<(), String> {
        let header = self.check_signature(batch, attested)?;
        let seen = self.seen(batch);
        let _already_known = seen.header.set(header.clone());
        match seen.header.get() {
            Some(known) if *known != header => Err(format!("batch {batch} has two signed headers")),
            _ => Ok(()),
        }
    }

    /// Checks every signature, and says whether the trust file demands more of them.
    pub fn is_cosigned(&self, batch: BatchNumber, attested: &Attested) -> Result<bool, String> {
        let seen = self.seen(batch);
        if seen.signed.get() != Some(&attested.header) {
            self.observe_header(batch, attested)?;
            let _already_known = seen.signed.set(attested.header);
        }
        let header = Header::read(&attested.header.encode()).expect("it has been checked");
        let mut cosigners = Vec::with_capacity(attested.cosignatures.len());
        for one in &attested.cosignatures {
            let known = seen.cosignatures.read().iter().find(|(known, _)| known == one).cloned();
            cosigners.extend(match known {
                Some((_, cosigner)) => cosigner,
                None => {
                    let cosigner = self.cosigner(&header, one);
                    let cosigner = cosigner.map_err(|error| format!("batch {batch}: {error}"))?;
                    let mut known = seen.cosignatures.write();
                    if known.iter().all(|(known, _)| known != one) {
                        known.push((*one, cosigner.clone()));
                    }
                    cosigner
                }
            });
        }
        Ok(self.rules.are_enough(&header, &cosigners))
    }

    /// An auditor may have been enrolled since the run read the trust file.
    fn cosigner(&self, header: &Header, one: &Cosignature) -> anyhow::Result<Option<Cosigner>> {
        let bytes = one.encode();
        if self.trust.auditors.iter().any(|auditor| auditor.key == one.auditor) {
            return self.rules.cosigner(header, &bytes).map(Some);
        }
        let read = spec::Cosignature::read(&bytes)?;
        let is_about = (read.batch, read.header_hash) == (header.batch, header.hash);
        anyhow::ensure!(is_about && spec::is_signed(&bytes, &read.key), "a bad cosignature");
        Ok(None)
    }

    fn check_signature(&self, batch: BatchNumber, attested: &Attested) -> Result<Header, String> {
        let handovers = Vec::from_iter(attested.handovers.iter().map(Encoded::encode));
        let header = self.rules.header(&attested.header.encode(), &handovers);
        let header = header.map_err(|error| format!("the header of batch {batch}: {error}"))?;
        if header.batch != batch.0 {
            return Err(format!("the header of batch {} was given for {batch}", header.batch));
        }
        self.observe_root(batch, Root(header.post_root), "its signed header")?;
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
