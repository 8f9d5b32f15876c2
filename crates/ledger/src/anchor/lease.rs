//! A node vouches for freshness only shortly after its own read of the anchor's end.
//!
//! Any two majorities of one ledger share a node, but a restore makes a ledger that shares none with the
//! old one. Only the anchor is common to both. `restore` marks it, and outwaits [`LEASE`].
//!
//! A machine that is resumed with its memory resumes its lease too. So an anchor outside must also have
//! been [glanced at](glances) since the question came, though by only one node of those that are counted.
//! A folder would have gone back with the machine.
//! `journal/freshness.md` has the argument.

mod end;
mod glances;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Clock;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Refusal;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::glances::Glances;
pub use self::glances::Share;
use super::KnownAnchor;
use crate::rules::slot::{Content, Slot};

/// From the beginning of a read.
pub const LEASE: Duration = Duration::from_secs(10);
/// It leaves time for a slow read, or several that fail.
const RENEW_AFTER: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// It leaves a peer time to answer within a proof server's round.
pub const GLANCE_IS_OVERDUE: Duration = Duration::from_millis(150);

pub struct Lease {
    anchor: Arc<KnownAnchor>,
    clock: Arc<dyn Clock>,
    reading: watch::Sender<Option<Reading>>,
    renewals: Mutex<Renewals>,
    glances: Glances,
}

/// Each outlives the question that began it, which does not wait while the last read holds. They overlap,
/// since on a slow anchor two in turn take longer than a lease lasts.
#[derive(Default)]
struct Renewals {
    under_way: JoinSet<()>,
    last_began: Option<Instant>,
}

/// Neither a peer's word nor a write makes one. A write can find its own bytes in a slot that a peer
/// took long ago.
struct Reading {
    began: Instant,
    began_ms: u64,
    /// No later slot had been taken when the read began.
    last: Arc<Slot>,
}

impl Lease {
    pub fn new(anchor: Arc<KnownAnchor>, clock: Arc<dyn Clock>) -> Self {
        let glances = Glances::new(anchor.clone());
        Self {
            anchor,
            clock,
            reading: watch::Sender::default(),
            renewals: Mutex::default(),
            glances,
        }
    }

    /// The stopwatch stands still while a machine is suspended, but its wall clock is soon put right.
    fn age(&self, reading: &Reading) -> Duration {
        let by_wall = self.clock.unix_ms().saturating_sub(reading.began_ms);
        reading.began.elapsed().max(Duration::from_millis(by_wall))
    }

    /// A marker that the node has not got past may be the one that ends it.
    fn is_in_force_at(&self, last: &Slot) -> bool {
        let reached = self.anchor.standing.borrow().slot();
        last.content != Content::Closing
            && self.anchor.slot(reached).is_some_and(|slot| slot.epoch >= last.epoch)
    }

    /// The last slot by the last read, if that still holds.
    fn held(&self) -> Option<Arc<Slot>> {
        let reading = self.reading.borrow();
        let holds = |it: &&Reading| self.age(it) < LEASE && self.is_in_force_at(&it.last);
        reading.as_ref().filter(holds).map(|it| it.last.clone())
    }

    /// The newest batch that an anchor outside had when this was called, or a folder at the last read.
    pub async fn newest_anchored(&self, share: Share) -> Result<BatchNumber, Refusal> {
        self.renew_if_due();
        let patience = ANSWER_PATIENCE + self.anchor.slowness.allowance().0;
        let last = timeout(patience, self.last_in_force(share)).await.map_err(|_| {
            Refusal::unavailable(
                "the anchor has not lately shown that this ledger is still in force",
            )
        })?;
        Ok(last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch))
    }

    async fn last_in_force(&self, share: Share) -> Arc<Slot> {
        let glanced = match self.anchor.is_outside() {
            true => Some(self.glances.next(share).await),
            false => None,
        };
        let last = || {
            let read = self.held()?;
            match glanced.as_ref().filter(|it| it.number > read.number) {
                Some(later) => self.is_in_force_at(later).then(|| later.clone()),
                None => Some(read),
            }
        };
        if let Some(last) = last() {
            return last;
        }
        let mut reading = self.reading.subscribe();
        let mut standing = self.anchor.standing.subscribe();
        loop {
            if let Some(last) = last() {
                return last;
            }
            tokio::select! {
                biased;
                _ = reading.changed() => {}
                _ = standing.changed() => {}
            }
        }
    }

    /// Ends when a question that has just come had better go to the peers too.
    pub async fn until_overdue(&self) {
        if self.held().is_some() {
            sleep(GLANCE_IS_OVERDUE).await;
        }
    }

    /// Only a question begins a read, since a bucket charges for each request.
    pub fn renew_if_due(&self) {
        if self.reading.borrow().as_ref().is_some_and(|it| self.age(it) < RENEW_AFTER) {
            return;
        }
        let Renewals { under_way, last_began } = &mut *self.renewals.lock();
        while under_way.try_join_next().is_some() {}
        if !under_way.is_empty() && last_began.is_some_and(|it| it.elapsed() < RENEW_AFTER) {
            return;
        }
        *last_began = Some(Instant::now());
        let (anchor, reading) = (self.anchor.clone(), self.reading.clone());
        let (clock, has_time) = (self.clock.clone(), self.held().is_some());
        under_way.spawn(async move {
            let _reading =
                if has_time { Some(anchor.way.read_between_writes().await) } else { None };
            let (began, began_ms) = (Instant::now(), clock.unix_ms());
            let Ok(Ok(last)) = timeout(LEASE, anchor.last()).await else {
                return sleep(PAUSE_AFTER_FAILURE).await;
            };
            reading.send_modify(|reading| {
                if reading.as_ref().is_none_or(|held| held.began <= began) {
                    *reading = Some(Reading { began, began_ms, last });
                }
            });
        });
    }
}
