//! The routes by which control records pass from member to member, and a ledger node orders the next.
//!
//! Nothing is judged here. Whoever keeps the member's folder checks and saves them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::{Refusal, Request, Response, Role, Route, SignedRecord, query, read_json, reply};

/// A page of records ends with the one that passes this.
pub const RECORD_PAGE_BYTES: usize = 1 << 20;
pub(crate) const MAX_RECORDS_BYTES: usize = RECORD_PAGE_BYTES + 2 * SignedRecord::MAX_BYTES;

/// With a server's status: the number of a control record that it has not kept.
pub const REFUSED_RECORD_HEADER: &str = "rootbook-refused-record";

/// A question, and where to answer it.
pub type Asked<Q, A> = (Q, oneshot::Sender<Result<A, Refusal>>);

/// Passes a route's requests to the task that answers them. With no such task, there is no such route.
pub struct Counter<Q, A>(Mutex<Option<mpsc::Sender<Asked<Q, A>>>>);

impl<Q, A> Default for Counter<Q, A> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Q, A> Counter<Q, A> {
    pub fn open(&self) -> mpsc::Receiver<Asked<Q, A>> {
        let (sender, receiver) = mpsc::channel(1);
        *self.0.lock() = Some(sender);
        receiver
    }

    pub async fn ask(&self, question: Q) -> Result<A, Refusal> {
        let queue = self.0.lock().clone().ok_or_else(Refusal::no_route)?;
        let (sender, answer) = oneshot::channel();
        queue.send((question, sender)).await.map_err(Refusal::unavailable)?;
        answer.await.map_err(Refusal::unavailable)?
    }
}

/// How long proof servers honour a link, where that is not for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkTerms {
    pub last_ms: u64,
    /// Those that were issued up to this time stay ended.
    pub ended_ms: u64,
}

impl LinkTerms {
    /// How long a proof server goes by them after it has heard that there are no later ones.
    pub const LEASE: Duration = Duration::from_secs(30);
    /// After that it honours only links that are younger than this, which are right under any terms.
    pub const UNLEASED_LIFE: Duration = Duration::from_secs(60);
}

#[derive(Default)]
pub struct RecordSync {
    newest: watch::Sender<Option<SignedRecord>>,
    /// The last record that was [heeded](Self::heed): the number after it, and whether links expire.
    heeded: watch::Sender<(u64, bool)>,
    /// That record's, or 0. Every proof reads it, and so takes no lock.
    links_last_ms: AtomicU64,
    /// Likewise. It is set first, so a longer time is never read without it.
    links_ended_ms: AtomicU64,
    unordered: Mutex<Vec<SignedRecord>>,
    refused: Mutex<Option<u64>>,
    /// For a page of records, from a number on.
    pub pages: Counter<u64, Vec<SignedRecord>>,
    /// Answered once those that follow the newest are saved, with the number that is due next.
    pub offers: Counter<Vec<SignedRecord>, u64>,
    /// For the record of a [`ShutOut`](crate::ShutOut). Answered once that is saved and in force.
    pub shut_outs: Counter<SignedRecord, ()>,
    /// Says whether a record may come next, and saves nothing.
    pub checks: Counter<SignedRecord, ()>,
    /// On a ledger node. Answered with the record that has that number in the anchor, which may be a rival.
    pub proposals: Counter<SignedRecord, SignedRecord>,
}

impl RecordSync {
    pub fn newest(&self) -> Option<SignedRecord> {
        self.newest.borrow().clone()
    }

    /// It wakes for a new shut-out too.
    pub fn watch(&self) -> watch::Receiver<Option<SignedRecord>> {
        self.newest.subscribe()
    }

    pub fn show(&self, newest: Option<SignedRecord>) {
        newest.iter().for_each(|newest| self.heed(newest));
        self.newest.send_if_modified(|shown| std::mem::replace(shown, newest) != *shown);
    }

    /// Goes by a sound record's word on links, unless a later one was heeded. It need not have been saved.
    pub fn heed(&self, record: &SignedRecord) {
        let last_ms = record.record().links_last_ms;
        let ended_ms = record.record().links_ended_ms.unwrap_or(0);
        self.heeded.send_if_modified(|heeded| {
            let is_latest = record.number() + 1 >= heeded.0;
            if is_latest {
                *heeded = (record.number() + 1, last_ms.is_some());
                self.links_ended_ms.store(ended_ms, Ordering::Release);
                self.links_last_ms.store(last_ms.map_or(0, |ms| ms.max(1)), Ordering::Release);
            }
            is_latest
        });
    }

    pub async fn until_links_expire(&self) {
        let mut heeded = self.heeded.subscribe();
        drop(heeded.wait_for(|(_, do_expire)| *do_expire).await.expect("we hold the sender"));
    }

    /// `None` while links last for ever.
    pub fn link_terms(&self) -> Option<LinkTerms> {
        let last_ms = Some(self.links_last_ms.load(Ordering::Acquire)).filter(|&ms| ms > 0)?;
        Some(LinkTerms { last_ms, ended_ms: self.links_ended_ms.load(Ordering::Acquire) })
    }

    /// The records of the shut-outs that are in force here, and that the chain lacks.
    pub fn unordered(&self) -> Vec<SignedRecord> {
        self.unordered.lock().clone()
    }

    pub fn show_unordered(&self, records: Vec<SignedRecord>) {
        let before = std::mem::replace(&mut *self.unordered.lock(), records.clone());
        self.newest.send_if_modified(|_| records.iter().any(|it| !before.contains(it)));
    }

    /// It was given the record that is due, and has not kept it.
    pub fn note_refusal(&self) {
        *self.refused.lock() = Some(self.due());
    }

    /// Has the answer to a call for the status say so, for as long as that record is due.
    pub(crate) fn with_refusal(&self, mut status: Response) -> Response {
        if let Some(number) = self.refused.lock().filter(|number| *number == self.due()) {
            status.headers_mut().insert(REFUSED_RECORD_HEADER, number.into());
        }
        status
    }

    /// The number of the first record that this member lacks.
    pub fn due(&self) -> u64 {
        self.newest.borrow().as_ref().map_or(0, |newest| newest.number() + 1)
    }

    pub(crate) async fn answer(
        &self,
        route: Route,
        caller: Role,
        request: Request,
    ) -> Result<Response, Refusal> {
        let give = |mut records: Vec<SignedRecord>| {
            if caller.is_auditor() {
                records = records.into_iter().map(SignedRecord::for_auditors).collect();
            }
            Ok(reply::json(&records))
        };
        match route {
            Route::Records => match query(request.uri(), "from")?.unwrap_or(0) {
                from if from < self.due() => give(self.pages.ask(from).await?),
                _ => give(Vec::new()),
            },
            Route::ShutOuts => give(self.unordered()),
            Route::OfferShutOut => {
                let offered = read_json(request, SignedRecord::MAX_BYTES).await?;
                self.shut_outs.ask(offered).await.map(|()| reply::empty())
            }
            Route::OfferRecords => {
                let offered = read_json(request, MAX_RECORDS_BYTES).await?;
                Ok(reply::json(&self.offers.ask(offered).await?))
            }
            Route::ProposeRecord => {
                let proposed = read_json(request, SignedRecord::MAX_BYTES).await?;
                Ok(reply::json(&self.proposals.ask(proposed).await?))
            }
            _ => Err(Refusal::no_route()),
        }
    }
}
