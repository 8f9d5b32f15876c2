//! Keeping up with how long links last.
//!
//! A server that is cut off cannot tell "all the others are down" from "the links were ended". So it goes
//! by the setting only for a while after it has heard most ledger nodes, or the store.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use rootbook_client::folder::membership::fetch_records;
use rootbook_feed::{all_stored_records, stored_records};
use rootbook_rpc::{LinkTerms, Refusal, Role, SignedRecord, Transport};
use rootbook_store::HistoryStore;
use tokio::time::{Instant, sleep, timeout};

use crate::prover::freshness::FreshnessChecker;

pub const LEDGER_PATIENCE: Duration = Duration::from_millis(800);
const STORE_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(10);

pub struct LinkLease {
    transport: Transport,
    /// A start has none.
    until: RwLock<Option<Instant>>,
}

impl LinkLease {
    pub fn new(transport: Transport) -> Self {
        Self { transport, until: RwLock::default() }
    }

    pub fn require_for(&self, age: Duration) -> Result<(), Refusal> {
        if age < LinkTerms::UNLEASED_LIFE || self.is_held() {
            return Ok(());
        }
        Err(Refusal::unavailable(
            "this proof server is cut off, and cannot tell whether that link was ended. A new one works",
        ))
    }

    /// For the server's status.
    pub fn trouble(&self) -> Option<String> {
        let words =
            "it hears neither most ledger nodes nor the store, so it honours only new links";
        (!self.is_held()).then(|| words.into())
    }

    fn is_held(&self) -> bool {
        self.until.read().is_some_and(|until| Instant::now() < until)
    }

    /// Before the first answer. A server that was down when links began to expire would honour old ones.
    /// Its relay may have been down with it, so it takes most ledger nodes' word, or else all that it can get.
    pub async fn take_later_records(&self, store: Option<HistoryStore>) {
        if !self.hear_most_ledger_nodes().await
            && let Some(store) = store
        {
            self.hear_store(&store, |_| true).await;
        }
    }

    /// It reads the store only if it is cut off, since that costs a request for each record. An idle server
    /// holds no round that would tell it so, and a round costs a look at the anchor, so it asks for records.
    pub async fn keep(
        &self,
        store: impl Fn() -> Option<HistoryStore>,
        rounds: &FreshnessChecker,
    ) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            let is_cut_off = !self.hear_most_ledger_nodes().await || rounds.is_out_of_touch();
            if let Some(store) = store().filter(|_| is_cut_off) {
                // Any other change can wait for a member. One of a restore would shut this witness out.
                self.hear_store(&store, |later| later.iter().any(|it| !self.goes_by(it))).await;
            }
        }
    }

    /// Whether most ledger nodes, asked now, have no later one to give.
    pub async fn has_newest_record(&self) -> bool {
        let due = self.transport.record_sync().due();
        self.hear_most_ledger_nodes().await && self.transport.record_sync().due() == due
    }

    /// Takes the later records of each ledger node and relay that answers. False if most ledger nodes do not.
    async fn hear_most_ledger_nodes(&self) -> bool {
        let (asked, sync) = (Instant::now(), self.transport.record_sync());
        let roster = self.transport.roster();
        let mut lacking = roster.with_role(Role::Ledger).count() / 2 + 1;
        let mut answers = FuturesUnordered::new();
        for role in [Role::Ledger, Role::Relay] {
            for server in self.transport.peers(role) {
                answers.push(async move {
                    (role, timeout(LEDGER_PATIENCE, fetch_records(&server, sync.due())).await)
                });
            }
        }
        while let Some((role, answer)) = answers.next().await {
            let Ok(Ok(later)) = answer else { continue };
            self.take(later).await;
            lacking -= usize::from(role == Role::Ledger);
            if lacking == 0 {
                self.renew(asked);
                return true;
            }
        }
        false
    }

    async fn hear_store(&self, store: &HistoryStore, is_wanted: impl Fn(&[SignedRecord]) -> bool) {
        let (asked, due) = (Instant::now(), self.transport.record_sync().due());
        let read = async {
            match all_stored_records(store, due).await {
                Some(all) => (all, true),
                None => (stored_records(store, due).await.unwrap_or_default(), false),
            }
        };
        let Ok((later, are_all)) = timeout(STORE_PATIENCE, read).await else { return };
        let last = later.last().cloned();
        if is_wanted(&later) {
            self.take(later).await;
        }
        if are_all && last.is_none_or(|last| self.goes_by(&last)) {
            self.renew(asked);
        }
    }

    fn goes_by(&self, record: &SignedRecord) -> bool {
        let terms = self.transport.record_sync().link_terms();
        record.record().links_last_ms == terms.map(|terms| terms.last_ms)
    }

    async fn take(&self, later: Vec<SignedRecord>) {
        if !later.is_empty() {
            let _fetched_again_later = self.transport.record_sync().offers.ask(later).await;
        }
    }

    fn renew(&self, asked: Instant) {
        let mut until = self.until.write();
        *until = until.max(Some(asked + LinkTerms::LEASE));
    }
}
