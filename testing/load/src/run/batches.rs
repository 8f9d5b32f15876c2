//! Closes batches on schedule, and follows each to its published root.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use rootbook_client::submit::{Kind, Outcome, Reason, Sign};
use rootbook_protocol::{Amount, BatchId, BatchNumber};
use rootbook_workload::{Purpose, Random, arrivals};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::cosigning;
use super::load::Form;
use super::sender::{BatchSender, Submitted, Way, sleep_until};
use super::shared::{Shared, UNDER_WAY};
use crate::naming::{Entry, NamedBatch, NamedRow};

/// How many batches are made up before they are due.
const PREPARED: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What is handed over for one close.
struct Turn {
    /// The batch that it should become, or that it stands before.
    number: BatchNumber,
    batch: NamedBatch,
    way: Way,
    close: Instant,
    /// The row for which the ledger must reject it.
    overdraft: Option<u32>,
}

/// Starts two threads: one makes batches up, and one does nothing but hand them over on time.
pub fn start(shared: &Arc<Shared>, batch_sender: BatchSender, id_offset: u64) {
    let turns = prepare(shared.clone(), id_offset);
    let (shared, runtime, running) = (shared.clone(), Handle::current(), shared.tasks.token());
    thread::spawn(move || {
        let (_in_runtime, _running) = (runtime.enter(), running);
        // Two commands at once may reach the ledger in either order.
        let at_once = if shared.load.form() == Form::Csv { 1 } else { UNDER_WAY };
        let under_way = Arc::new(Semaphore::new(at_once));
        for Turn { number, batch, way, close, overdraft } in turns {
            let place = shared.stop.run_until_cancelled(under_way.clone().acquire_owned());
            let Some(place) = block_on(place) else { return };
            if let Some(opens) = close.checked_sub(shared.schedule.interval) {
                sleep_until(opens);
            }
            let first_try = batch_sender.send(&batch, way, close);
            if let Some(row) = overdraft {
                // The next batch has the same id, so it cannot open before this one is decided.
                let rejection = expect_overdraft(&shared, number, row, close, first_try);
                block_on(shared.stop.run_until_cancelled(rejection));
                continue;
            }
            let (publishing, batch_sender) = (shared.clone(), batch_sender.clone());
            shared.spawn(async move {
                publish(&publishing, &batch_sender, number, &batch, first_try).await;
                drop(place);
            });
            shared.spawn(cosigning::follow(shared.clone(), number));
        }
    });
}

fn prepare(shared: Arc<Shared>, id_offset: u64) -> Receiver<Turn> {
    let (sender, turns) = sync_channel(PREPARED + shared.load.backlog as usize);
    thread::spawn(move || {
        let Shared { load, schedule, oracle, .. } = &*shared;
        let books = oracle.model.books();
        for number in BatchNumber::each(schedule.before + 1..=schedule.last) {
            let batch = NamedBatch::of(
                books,
                &load.traffic.next_batch(&oracle.model),
                BatchId(id_offset + number.0),
            );
            oracle
                .model
                .forget_before(shared.published().saturating_sub(shared.remembered_batches()).0);
            let (close, mut random) =
                (schedule.close_of(number), Random::new(books.seed, Purpose::Arrivals, number.0));
            let rejected = load.is_after_rejected(number - schedule.before).then(|| {
                let row = random.below(batch.rows.len() as u64) as u32;
                (overdrawn(&shared, &batch, row), close - schedule.interval, Some(row))
            });
            for (batch, close, overdraft) in rejected.into_iter().chain([(batch, close, None)]) {
                let way = match way(&shared, &batch, &mut random) {
                    Ok(way) => way,
                    Err(error) => {
                        let what = format!("cannot write a batch's file: {error}");
                        return shared.record(|tally| tally.trouble(what));
                    }
                };
                if sender.send(Turn { number, batch, way, close, overdraft }).is_err() {
                    return;
                }
            }
            // The next is made halfway between two closes, when it takes no core from a root.
            if let Some(closed) = number.checked_sub(PREPARED as u64)
                && closed > schedule.before + u64::from(load.backlog)
            {
                sleep_until(schedule.close_of(closed) + schedule.interval / 2);
            }
        }
    });
    turns
}

fn way(
    Shared { load, .. }: &Shared,
    batch: &NamedBatch,
    random: &mut Random,
) -> std::io::Result<Way> {
    Ok(match load.form() {
        Form::Whole => Way::Whole,
        Form::Streamed => Way::Streamed(arrivals::before_close(
            batch.rows.len(),
            load.interval(),
            load.rush,
            random,
        )),
        Form::Csv => Way::Csv(batch.write_csv()?),
    })
}

/// Credits to the entries of `batch`, but for one debit from an account that has nothing. If any
/// were left behind, the batch after would give other balances than the model's.
fn overdrawn(shared: &Shared, batch: &NamedBatch, row: u32) -> NamedBatch {
    let books = shared.oracle.model.books();
    let mut rows = batch.rows.to_vec();
    rows.iter_mut().for_each(|row| row.sign = Sign::Plus);
    let stranger = Entry::of(books, books.slots());
    rows[row as usize] = NamedRow {
        account: stranger.account,
        asset: stranger.asset,
        sign: Sign::Minus,
        amount: Amount(1),
    };
    NamedBatch { id: batch.id, kind: Kind::Changes, rows: rows.into() }
}

async fn expect_overdraft(
    shared: &Shared,
    number: BatchNumber,
    row: u32,
    close: Instant,
    sent: Submitted,
) {
    match sent.await {
        Outcome::Rejected(reason) if reason == (Reason::Overdraft { row }) => {
            let time = close.elapsed();
            shared.record(|tally| {
                tally.rejected.record(time);
                tally.counts.rejected += 1;
            });
        }
        Outcome::Rejected(reason) if may_pass(reason, false) => {
            shared.record(|tally| tally.trouble(format!("an overdraft was rejected: {reason}")));
        }
        Outcome::Unknown { cause } => {
            shared.record(|tally| tally.trouble(format!("an overdraft had no outcome: {cause}")));
        }
        other => {
            let what = format!("row {row} before batch {number} overdraws, but it was {other:?}");
            shared.record(|tally| tally.wrong(what));
            shared.stop.cancel();
        }
    }
}

/// Keeps at one batch until it is saved, as an exchange would.
async fn publish(
    shared: &Shared,
    batch_sender: &BatchSender,
    number: BatchNumber,
    batch: &NamedBatch,
    first_try: Submitted,
) {
    let mut outcome = first_try.await;
    let mut follows_saved = false;
    let saved = loop {
        let trouble = match outcome {
            Outcome::Saved { batch, root } if batch == number.0 => {
                break shared.oracle.observe_root(number, root, "the answer to its submit");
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
        outcome = batch_sender.whole(batch).await;
    };
    if let Err(what) = saved {
        // The model and the ledger have parted, so nothing later would mean anything.
        shared.record(|tally| tally.wrong(what));
        return shared.stop.cancel();
    }

    shared.saved_at.lock().insert(number, Instant::now());
    let (time, leader) = (shared.schedule.close_of(number).elapsed(), shared.leader());
    shared.record(|tally| {
        tally.published.record(time);
        if let Some(leader) = leader {
            tally.published_by_leader.entry(leader).or_default().record(time);
        }
        tally.counts.batches += 1;
        tally.counts.changes += batch.rows.len() as u64;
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
