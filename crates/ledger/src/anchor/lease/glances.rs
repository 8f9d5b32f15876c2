//! Looks at the anchor's end, each of which serves the questions that came before it began.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::anchor::KnownAnchor;
use crate::rules::slot::Slot;

/// A question waits this long for the glance that is under way, and then begins its own.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);
/// Likewise for its own, which may have failed.
const REPEAT_AFTER: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Glances {
    anchor: Arc<KnownAnchor>,
    begun: AtomicU64,
    turn: Arc<Semaphore>,
    newest: watch::Sender<Option<Glance>>,
    /// Each outlives the question that began it, since others rely on it.
    under_way: Mutex<JoinSet<()>>,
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
            turn: Arc::new(Semaphore::new(1)),
            newest: watch::Sender::default(),
            under_way: Mutex::default(),
        }
    }

    /// A slot that was the last at some time after this call. No clock has a part in that.
    pub async fn next(&self) -> Arc<Slot> {
        let first = self.begun.load(SeqCst);
        let mut newest = self.newest.subscribe();
        let mut own = first;
        loop {
            let begin = async {
                self.begin(own).await;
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
    async fn begin(&self, number: u64) {
        let turn = timeout(OVERLAP_AFTER, self.turn.clone().acquire_owned()).await;
        if self.begun.compare_exchange(number, number + 1, SeqCst, SeqCst).is_err() {
            return;
        }
        let anchor = self.anchor.clone();
        let newest = self.newest.clone();
        let mut under_way = self.under_way.lock();
        while under_way.try_join_next().is_some() {}
        under_way.spawn(async move {
            match timeout(PATIENCE, anchor.last_at_a_glance()).await {
                Ok(Ok(last)) => newest.send_modify(|newest| {
                    if newest.as_ref().is_none_or(|it| it.number < number) {
                        *newest = Some(Glance { number, last });
                    }
                }),
                _ => sleep(OVERLAP_AFTER).await,
            }
            drop(turn);
        });
    }
}
