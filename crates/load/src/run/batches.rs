//! Closes batches on schedule, and follows each to its published root.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use rootbook_client::submit::{Batch, Outcome, Reason, Submitter};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::{Shared, cosigning};

/// How many batches are made and encoded before they are due.
const PREPARED: usize = 2;
/// Bounds our memory when the ledger is stuck. Later batches wait, and their wait is timed.
pub const UNDER_WAY: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Starts two threads: one makes batches, and one does nothing but close them on time.
pub fn start(shared: &Arc<Shared>, submitter: Submitter, id_offset: u64) {
    let prepared = prepare(shared.clone(), id_offset);
    let (shared, runtime, running) = (shared.clone(), Handle::current(), shared.tasks.token());
    thread::spawn(move || {
        let (_in_runtime, _running) = (runtime.enter(), running);
        let under_way = Arc::new(Semaphore::new(UNDER_WAY));
        for (number, batch) in prepared {
            let close = shared.schedule.close_of(number);
            // Tokio's timers are up to 2 ms late, which would be charged to the ledger.
            thread::sleep(close.saturating_duration_since(Instant::now()));
            let place = shared.stop.run_until_cancelled(under_way.clone().acquire_owned());
            let Some(place) = futures::executor::block_on(place) else { return };

            let first_try = submitter.submit(batch.clone());
            let (publishing, submitter) = (shared.clone(), submitter.clone());
            shared.spawn(async move {
                publish(&publishing, &submitter, number, batch, first_try).await;
                drop(place);
            });
            shared.spawn(cosigning::follow(shared.clone(), number));
        }
    });
}

fn prepare(shared: Arc<Shared>, id_offset: u64) -> Receiver<(u64, Batch)> {
    let (sender, prepared) = sync_channel(PREPARED);
    thread::spawn(move || {
        let Shared { load, schedule, judge, .. } = &*shared;
        for number in schedule.before + 1..=schedule.last {
            let rows = load.traffic.next_batch(&judge.model).encode(judge.model.exchange());
            judge
                .model
                .forget_before(shared.published().saturating_sub(shared.remembered_batches()));
            let id = id_offset + number;
            if sender.send((number, Batch { id, after: Some(id - 1), rows })).is_err() {
                return;
            }
            // The next is made halfway between two closes, when it takes no core from the ledger.
            if let Some(closed) =
                number.checked_sub(PREPARED as u64).filter(|&n| n > schedule.before)
            {
                let lull = schedule.close_of(closed) + schedule.interval / 2;
                thread::sleep(lull.saturating_duration_since(Instant::now()));
            }
        }
    });
    prepared
}

/// Keeps at one batch until it is saved, as an exchange would.
async fn publish(
    shared: &Shared,
    submitter: &Submitter,
    number: u64,
    batch: Batch,
    first_try: impl Future<Output = Outcome>,
) {
    let mut outcome = first_try.await;
    let mut follows_saved = false;
    let saved = loop {
        let trouble = match outcome {
            Outcome::Saved { batch, root } if batch == number => {
                break shared.judge.hear_root(number, root, "the answer to its submit");
            }
            Outcome::Saved { batch, .. } => {
                break Err(format!("batch {number} was saved as {batch}"));
            }
            Outcome::Rejected(reason) if !may_pass(reason, follows_saved) => {
                break Err(format!("batch {number} is valid, but was rejected: {reason}"));
            }
            Outcome::Rejected(reason) => format!("a batch was rejected: {reason}"),
            Outcome::Unknown { cause } => format!("a batch's outcome was unknown: {cause}"),
        };
        shared.record(|tally| {
            tally.counts.resubmitted += 1;
            tally.trouble(trouble);
        });
        tokio::time::sleep(RETRY_PAUSE).await;
        shared.until_published(number - 1).await;
        follows_saved = true;
        outcome = submitter.submit(batch.clone()).await;
    };
    if let Err(what) = saved {
        // The model and the ledger have parted, so nothing later would mean anything.
        shared.record(|tally| tally.wrong(what));
        return shared.stop.cancel();
    }

    let time = shared.schedule.close_of(number).elapsed();
    shared.record(|tally| {
        tally.published.record(time);
        tally.counts.batches += 1;
        tally.counts.changes += u64::from(batch.rows.count());
        tally.counts.late_roots += u64::from(time > shared.schedule.interval);
    });
    shared.note_published(number);
    shared.waiting.lock().published.remove(&number);
}

/// Whether an honest ledger can reject a valid batch for this reason.
fn may_pass(reason: Reason, follows_saved: bool) -> bool {
    match reason {
        Reason::NotAfter { .. } => !follows_saved,
        Reason::AfterRejected { .. } | Reason::Fenced | Reason::DiskFull => true,
        _ => false,
    }
}
