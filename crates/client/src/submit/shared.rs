//! What a submitter and all of its running submits share.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use rootbook_io::{Clock, Entropy};
use rootbook_protocol::BatchId;
use rootbook_rpc::{CallError, Route};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::api::{Answer, OutcomeQuery};
use super::close_time::ClockRecord;
use super::leader::{Leader, LeaderFinder, NO_ID};
use super::overtime::Overtime;
use super::pipeline::Pipeline;
use super::settings::FENCE_MARGIN;
use super::sleep::SleepWatch;
use super::{FenceKeeper, Outcome, SlowClock, SubmitterSettings};

const SLOW_CLOCK_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Shared {
    pub finder: Arc<LeaderFinder>,
    pub settings: SubmitterSettings,
    pub clock: Arc<dyn Clock>,
    pub entropy: Arc<dyn Entropy>,
    pub pipeline: Pipeline,
    pub sleep: SleepWatch,
    /// Runs [`LeaderFinder::watch`]. Started by the first batch, since making a submitter needs no runtime.
    pub watcher: OnceLock<AbortOnDropHandle<()>>,
    /// Fences from before this may be lost.
    pub restored_by: Mutex<Option<Instant>>,
    pub fence_keeper: OnceLock<Arc<dyn FenceKeeper>>,
    pub overtime: Overtime,
    pub clock_record: Mutex<ClockRecord>,
}

impl Shared {
    pub fn compare_clock(&self, ledger_ms: Option<u64>) -> Option<SlowClock> {
        let mut record = self.clock_record.lock();
        record.compare(ledger_ms?, &*self.clock);
        record.slow_clock()
    }

    /// Asks afresh, since a clock may have been set while a batch was open.
    pub async fn await_agreeing_clocks(&self) -> Result<(), SlowClock> {
        while let Some(slow) = self.compare_clock(self.finder.find(NO_ID).await.ticket.now_ms) {
            if !self.settings.waits_for_clocks {
                return Err(slow);
            }
            sleep(SLOW_CLOCK_PAUSE).await;
        }
        Ok(())
    }

    pub fn was_restored_since(&self, began: Instant) -> bool {
        Some(began) < *self.restored_by.lock()
    }

    /// Nobody hears that a batch is saved until its header is durable.
    pub async fn kept(&self, outcome: Outcome) -> Outcome {
        if let Outcome::Saved { batch, .. } = outcome
            && let Some((keeper, newest)) =
                self.finder.keeper.get().zip(self.finder.newest_header())
            && let Err(error) = keeper.clone().make_durable(newest).await
        {
            let cause = format!("the ledger has it as batch {batch}, but {error:#}");
            return Outcome::Unknown { cause };
        }
        outcome
    }

    /// Asks `outcome` until there is an answer.
    pub async fn fence(&self, id: BatchId) -> Outcome {
        loop {
            let leader = self.finder.find(NO_ID).await;
            let query = OutcomeQuery { id, ticket: Some(leader.ticket.ticket) };
            let (asked_at, call) =
                (Instant::now(), leader.peer.post_json(Route::Outcome.path(), &query));
            let answer = tokio::select! {
                biased;
                answer = call.timeout(self.settings.attempt_timeout).json() => answer,
                _ = self.finder.successor(&leader, async {}) => continue,
            };
            match self.outcome_in(&leader, answer) {
                Some(rejected @ Outcome::Rejected(_)) => {
                    // So that a submit which starts as we return is plainly younger than the fence.
                    let took = asked_at.elapsed();
                    let margin = sleep(took.clamp(*FENCE_MARGIN.start(), *FENCE_MARGIN.end()));
                    let noting = timeout(took + *FENCE_MARGIN.end(), self.note_fence(id));
                    let _may_go_unnoted = join(margin, noting).await;
                    return rejected;
                }
                Some(outcome) => return outcome,
                None => sleep(self.settings.retry_pause).await,
            }
        }
    }

    pub async fn note_fence(&self, id: BatchId) {
        if let Some(keeper) = self.fence_keeper.get()
            && let Some(fence) = self.finder.find(id).await.ticket.fence
            && keeper.least_age(id, fence).is_none()
        {
            keeper.note(id, fence);
            // The same margin, from the note.
            sleep(*FENCE_MARGIN.start()).await;
        }
    }

    /// `None` if the attempt decided nothing.
    pub fn outcome_in(
        &self,
        leader: &Leader,
        answer: Result<Answer, CallError>,
    ) -> Option<Outcome> {
        match answer.inspect_err(|error| self.finder.note_trouble(&leader.peer, error)).ok()? {
            Answer::Saved { batch, root, header } => {
                self.finder.note_saved(*header);
                Some(Outcome::Saved { batch: batch.0, root })
            }
            Answer::Rejected { reason } => Some(Outcome::Rejected(reason)),
            Answer::Retry => None,
        }
    }
}
