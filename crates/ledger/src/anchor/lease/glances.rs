//! Looks at the anchor's end, each of which serves the questions that came before it began.
//!
//! However many ask, five ledger nodes make under 200 reads a second for freshness: 143 by the leader, 34
//! by all the others while it is silent, and 4 by each to renew its lease.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_rpc::newest::LookAllowance;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::end::find_end;
use crate::anchor::KnownAnchor;
use crate::rules::slot::Slot;

const LEADERS_GAP: Duration = Duration::from_millis(7);
const LEADERS_LONGEST_GAP: Duration = Duration::from_millis(50);
const OTHERS_GAP: Duration = Duration::from_millis(30);
/// A store that queues its requests then has few of these ahead of a write.
const AT_ONCE: usize = 4;
/// A question waits this long for one of those to end, and then begins its own.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);
/// Likewise for its own, which may have failed.
const REPEAT_AFTER: Duration = Duration::from_millis(200);
/// A glance that takes this much more than its allowance has failed. It goes on, to show how slow the anchor is.
const PATIENCE: Duration = Duration::from_secs(1);
/// Each failure in a row doubles the pause before the next glance, up to this.
const LONGEST_PAUSE: Duration = Duration::from_millis(320);

/// A node's part of the ledger's reads.
#[derive(Clone, Copy)]
pub enum Share {
    Leader,
    OneOf { others: usize },
}

impl Share {
    /// The least time for each read. Many at once would make a slow MinIO slower, and outlast the start of a write.
    fn gap(self, usual_read: Duration) -> Duration {
        match self {
            Self::Leader => (usual_read / 2).clamp(LEADERS_GAP, LEADERS_LONGEST_GAP),
            Self::OneOf { others } => OTHERS_GAP.max(usual_read * 2) * others.max(1) as u32,
        }
    }
}

pub struct Glances {
    anchor: Arc<KnownAnchor>,
    begun: AtomicU64,
    /// `begun` changes only under its lock.
    pace: Arc<Mutex<Pace>>,
    turn: Arc<Semaphore>,
    newest: watch::Sender<Option<Glance>>,
    /// Each outlives the question that began it, since others rely on it.
    under_way: Mutex<JoinSet<()>>,
}

struct Pace {
    /// When the next glance may begin.
    due: Instant,
    /// After the last failure, unless a glance has succeeded since.
    pause: Duration,
}

impl Pace {
    fn note_end(&mut self, has_failed: bool) {
        if has_failed {
            self.pause = (2 * self.pause).clamp(OVERLAP_AFTER, LONGEST_PAUSE);
            self.due = self.due.max(Instant::now() + self.pause);
        } else {
            self.pause = Duration::ZERO;
        }
    }
}

struct Glance {
    /// How many had begun before it.
    number: u64,
    last: Arc<Slot>,
}

impl Glances {
    pub fn new(anchor: Arc<KnownAnchor>) -> Self {
        Self {
            anchor,
            begun: AtomicU64::default(),
            pace: Arc::new(Mutex::new(Pace { due: Instant::now(), pause: Duration::ZERO })),
            turn: Arc::new(Semaphore::new(AT_ONCE)),
            newest: watch::Sender::default(),
            under_way: Mutex::default(),
        }
    }

    /// A slot that was the last at some time after this call. No clock has a part in that.
    pub async fn next(&self, share: Share) -> Arc<Slot> {
        let first = self.begun.load(SeqCst);
        let mut newest = self.newest.subscribe();
        let mut own = first;
        loop {
            let begin = async {
                self.begin(own, share.gap(self.anchor.way.usual_read())).await;
                sleep(REPEAT_AFTER).await;
            };
            let serves = |it: &Option<Glance>| it.as_ref().is_some_and(|it| it.number >= first);
            let found = async { Some(newest.wait_for(serves).await.ok()?.as_ref()?.last.clone()) };
            tokio::select! {
                biased;
                Some(last) = found => return last,
                () = begin => own = self.begun.load(SeqCst),
            }
        }
    }

    /// Unless another question has.
    async fn begin(&self, number: u64, gap: Duration) {
        let turn = timeout(OVERLAP_AFTER, self.turn.clone().acquire_owned()).await;
        loop {
            let due = {
                let mut pace = self.pace.lock();
                if self.begun.load(SeqCst) != number {
                    return;
                } else if pace.due <= Instant::now() {
                    pace.due = Instant::now() + gap;
                    self.begun.store(number + 1, SeqCst);
                    break;
                }
                pace.due
            };
            sleep_until(due).await;
        }
        let anchor = self.anchor.clone();
        let newest = self.newest.clone();
        let pace = self.pace.clone();
        let mut under_way = self.under_way.lock();
        while under_way.try_join_next().is_some() {}
        under_way.spawn(async move {
            let pay_for_more = |reads: u32| {
                let mut pace = pace.lock();
                pace.due = pace.due.max(Instant::now()) + gap * reads;
            };
            let mut finding = pin!(find_end(&anchor, pay_for_more));
            let mut found = timeout(PATIENCE + anchor.slowness.allowance().0, &mut finding).await;
            pace.lock().note_end(!matches!(found, Ok(Ok(_))));
            drop(turn);
            if found.is_err() {
                found = timeout(LookAllowance::MOST.0, finding).await;
            }
            if let Ok(Ok(Some(last))) = found {
                newest.send_modify(|newest| {
                    if newest.as_ref().is_none_or(|it| it.number < number) {
                        *newest = Some(Glance { number, last });
                    }
                });
            }
        });
    }
}
