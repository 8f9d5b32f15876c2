//! A ledger node's task that takes cosignatures and evidence from every feed server to the store,
//! which relays cannot write.
//!
//! The node in charge asks every second. The others ask now and then for what is overdue, in case
//! that one cannot reach a feed server or the store. Two at once only cost a second pack.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use rootbook_io::{Lane, reached};
use rootbook_protocol::{BatchNumber, Encoded, Evidence};
use rootbook_rpc::{CallError, Peer, Refusal, Role};
use rootbook_store::{EvidenceFile, HistoryError, Name};
use tokio::time::{Instant, sleep};

use super::FeedServer;
use super::inbox::EVIDENCE_PER_MEMBER;
use crate::calls;
use crate::cosignature_store::Due;
use crate::evidence_files::{self, is_damaged, member_of};

const PERIOD: Duration = Duration::from_secs(1);
const STAND_IN_PERIOD: Duration = Duration::from_secs(30);
/// For evidence that is stored, in case the store is put back.
const LOOK_AGAIN: Duration = Duration::from_secs(60);
const WARNING_PAUSE: Duration = Duration::from_secs(600);
/// Nothing shows that evidence came from the member whom it names, so a relay may not fill the store
/// with it. An honest one passes a feed server's limit only after an operator has removed files.
const EVIDENCE_PER_SOURCE_AND_MEMBER: usize = 4 * EVIDENCE_PER_MEMBER;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Own(#[from] Refusal),
    #[error(transparent)]
    Store(#[from] HistoryError),
}

/// A feed server to collect from.
struct Source<'a> {
    server: &'a FeedServer,
    /// `None` for this node itself.
    peer: Option<Peer>,
    is_in_charge: &'a (dyn Fn() -> bool + Sync),
}

/// One source's evidence that has been dealt with.
#[derive(Default)]
struct Taken {
    /// Each with its object, unless it was unsound.
    names: BTreeMap<String, Option<Name>>,
    /// By member. Strangers count together, under `None`.
    counts: BTreeMap<Option<String>, usize>,
}

impl FeedServer {
    /// Only for a feed server whose cosignatures were [opened beside](crate::CosignatureStore::open_beside)
    /// a store that it may write. Drop the future to stop it.
    pub async fn collect(&self, is_in_charge: impl Fn() -> bool + Sync) -> Infallible {
        let transport = &self.0.cosignatures.beside().transport;
        let is_in_charge = &is_in_charge;
        let collecting = async {
            let mut rosters = transport.watch_roster();
            loop {
                let roster = rosters.borrow_and_update().clone();
                let mut sources = vec![Source { server: self, peer: None, is_in_charge }];
                for member in roster.members() {
                    let is_source = matches!(member.role, Role::Relay | Role::Ledger);
                    if is_source && member.name != transport.name() {
                        let peer = Some(transport.peer(&member.name));
                        sources.push(Source { server: self, peer, is_in_charge });
                    }
                }
                tokio::select! {
                    biased;
                    changed = rosters.changed() => changed.expect("the transport outlives this call"),
                    _ = join_all(sources.iter().map(Source::run)) => {}
                }
            }
        };
        tokio::select! {
            biased;
            never = collecting => never,
            never = self.0.cosignatures.keep_coverage(is_in_charge) => never,
        }
    }

    /// For when the store has lost cosignatures of the group of `batch`. A feed server that is asked for
    /// them finds that out. It then offers again those that it has, and asks auditors for the rest.
    pub async fn collect_again(&self, batch: BatchNumber) {
        let own = &self.0.cosignatures;
        let peers = [Role::Relay, Role::Ledger].map(|role| own.beside().transport.peers(role));
        let asked = peers.iter().flatten().map(|peer| calls::cosignatures_of(peer, batch));
        let _the_next_scrub_asks_again = join(join_all(asked), own.of_batch(batch)).await;
    }
}

impl Source<'_> {
    async fn run(&self) -> (Infallible, Infallible) {
        let cosignatures = async {
            let mut warned = None;
            loop {
                let due = self.next_turn().await;
                log("cosignatures", self.take_cosignatures(due).await, &mut warned);
            }
        };
        let evidence = async {
            let mut warned = None;
            let mut taken = Taken::default();
            let mut looked_at = Instant::now();
            loop {
                self.next_turn().await;
                if looked_at.elapsed() >= LOOK_AGAIN {
                    log("evidence", self.retake_lost_evidence(&mut taken).await, &mut warned);
                    looked_at = Instant::now();
                }
                log("evidence", self.take_evidence(&mut taken).await, &mut warned);
            }
        };
        join(cosignatures, evidence).await
    }

    async fn next_turn(&self) -> Due {
        let began = Instant::now();
        loop {
            sleep(PERIOD).await;
            if (self.is_in_charge)() {
                return Due::Now;
            } else if began.elapsed() >= STAND_IN_PERIOD {
                return Due::LongAgo;
            }
        }
    }

    async fn take_cosignatures(&self, due: Due) -> Result<(), Failure> {
        let own = &self.server.0.cosignatures;
        let Some(head) = own.beside().head() else { return Ok(()) };
        let offered = match &self.peer {
            Some(peer) => calls::unstored_cosignatures(peer, head, due).await?,
            None => own.offer(head, due),
        };
        Ok(own.pack(offered).await?)
    }

    /// One file that cannot be had holds up no other.
    async fn take_evidence(&self, taken: &mut Taken) -> Result<(), Failure> {
        let names = match &self.peer {
            Some(peer) => calls::evidence_on_disk(peer).await?,
            None => self.server.0.inbox.evidence_names().await?,
        };
        let own = &self.server.0.cosignatures;
        let roster = own.beside().transport.roster();
        let trust = own.trust();
        let mut outcome = Ok(());
        for name in names {
            let member = member_of(&name);
            let is_known =
                roster.named(member).is_some() || trust.auditors.iter().any(|it| it.name == member);
            let count = taken.counts.entry(is_known.then(|| member.to_owned())).or_default();
            if taken.names.contains_key(&name) || *count == EVIDENCE_PER_SOURCE_AND_MEMBER {
                continue;
            }
            match self.take_file(&name).await {
                Ok(object) => {
                    *count += 1;
                    taken.names.insert(name, object);
                }
                Err(failure) => outcome = Err(failure),
            }
        }
        if outcome.is_err() {
            // Evidence can be large, and each try fetches it.
            sleep(10 * PERIOD).await;
        }
        outcome
    }

    async fn retake_lost_evidence(&self, taken: &mut Taken) -> Result<(), Failure> {
        let history = &self.server.0.cosignatures.beside().history;
        let mut outcome = Ok(());
        for (name, object) in &mut taken.names {
            if let Some(stored) = *object
                && !history.current().await?.store.has(stored).await?
            {
                outcome = outcome.and(self.take_file(name).await.map(|new| *object = new));
            }
        }
        outcome
    }

    async fn take_file(&self, name: &str) -> Result<Option<Name>, Failure> {
        if !evidence_files::is_plain(name) {
            return Ok(None);
        }
        let inbox = &self.server.0.inbox;
        let kept = self.server.0.cosignatures.beside().history.current().await?;
        let encoded: Bytes = match &self.peer {
            Some(peer) => calls::evidence(peer, name).await?,
            None => inbox.evidence(name).await?,
        };
        let file = EvidenceFile { name: name.to_owned(), encoded };
        let check = move || {
            let is_sound =
                !is_damaged(&file.name, &file.encoded) && Evidence::decode(&file.encoded).is_ok();
            is_sound.then_some(file)
        };
        let Some(file) = inbox.workers.run(Lane::Background, check).await else { return Ok(None) };
        let object = kept.store.put_evidence(&file).await?;
        reached!("evidence: written to the store");
        Ok(Some(object))
    }
}

/// A feed server that is down is told of elsewhere.
fn log(what: &str, outcome: Result<(), Failure>, warned: &mut Option<Instant>) {
    match &outcome {
        Ok(()) => {}
        Err(Failure::Store(error)) if warned.is_none_or(|at| at.elapsed() >= WARNING_PAUSE) => {
            *warned = Some(Instant::now());
            tracing::warn!(%error, "cannot write {what} to the store; will keep trying");
        }
        Err(error) => tracing::debug!(%error, "cannot collect {what}"),
    }
}
