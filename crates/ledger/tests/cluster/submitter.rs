//! What the Rust library sends for an open batch, and when.

use std::time::Duration;

use rootbook_client::submit::{Batch, Kind, OpenBatch, Outcome, Reason, Row, Sign};
use rootbook_protocol::BatchId;
use tokio::time::{Instant, sleep};

use crate::books::{Line, asset, changes};
use crate::harness::{Cluster, MAX_ROWS};

const MILLISECOND: Duration = Duration::from_millis(1);
const DEPOSIT: &[Line] = &[(1, "BTC", 5)];
/// Much less than a batch of [`deposits`], and room for a few HTTP headers and answers.
const FEW_BYTES: usize = 6000;

fn deposits() -> Vec<Line> {
    (1..=3000u64).map(|n| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15), "BTC", n.into())).collect()
}

fn open(cluster: &Cluster, id: BatchId) -> OpenBatch {
    cluster.submitter.open_batch(id, Some(BatchId(id.0 - 1)), Kind::Changes)
}

fn push(batch: &mut OpenBatch, lines: &[Line]) {
    for &(account, name, amount) in lines {
        let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
        let (account, amount) = (&account.to_string(), amount.unsigned_abs());
        batch.push(Row { account, asset: asset(name), sign, amount }).unwrap();
    }
}

/// Over 300 ms, with one row left for the close.
async fn trickle(batch: &mut OpenBatch, lines: &[Line]) {
    let (last, most) = lines.split_last().unwrap();
    for run in most.chunks(100) {
        push(batch, run);
        sleep(10 * MILLISECOND).await;
    }
    push(batch, &[*last]);
}

async fn warm() -> Cluster {
    let cluster = Cluster::start(3).await;
    cluster.leader().await;
    cluster.wires.delay_all(MILLISECOND);
    cluster.submitter.warm_up();
    sleep(100 * MILLISECOND).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn only_the_last_rows_follow_the_close_and_a_steady_stream_makes_no_new_connection() {
    let (mut cluster, lines) = (warm().await, deposits());
    for id in 1..=5 {
        let mut batch = open(&cluster, BatchId(id));
        trickle(&mut batch, &lines).await;
        let before = cluster.wires.take_traffic("exchange");
        assert_eq!(batch.close().await, cluster.book(BatchId(id), &lines));
        let after = cluster.wires.take_traffic("exchange");
        assert!(before.bytes > 4 * FEW_BYTES && after.bytes < FEW_BYTES / 4, "{}", after.bytes);
        assert_eq!(after.connections, 0);
        assert!(id == 1 || before.connections == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_carries_on_under_the_next_leader_as_soon_as_there_is_one() {
    for is_killed in [true, false] {
        let (mut cluster, lines) = (warm().await, deposits());
        let (mut batch, leader) = (open(&cluster, BatchId(1)), cluster.leader().await);
        trickle(&mut batch, &lines).await;
        cluster.wires.take_traffic("exchange");
        if is_killed {
            cluster.kill(leader)
        } else {
            cluster.cut_off(leader)
        }
        let (closing, closed_at) = (batch.close(), Instant::now());
        assert_eq!(closing.await, cluster.book(BatchId(1), &lines));
        let (took, most_ms) = (closed_at.elapsed(), if is_killed { 100 } else { 250 });
        assert!(took < most_ms * MILLISECOND, "{took:?}");
        assert!(cluster.wires.take_traffic("exchange").bytes < 2 * FEW_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_may_stay_open_for_longer_than_any_time_out_and_through_any_outage() {
    let (mut cluster, lines) = (warm().await, deposits());
    let bytes_in_a_while = async || {
        sleep(Duration::from_secs(1)).await;
        cluster.wires.take_traffic("exchange");
        sleep(Duration::from_secs(40)).await;
        cluster.wires.take_traffic("exchange").bytes
    };
    let (with_no_batch, mut batch) = (bytes_in_a_while().await, open(&cluster, BatchId(1)));
    push(&mut batch, &lines[..1000]);
    assert!(bytes_in_a_while().await < with_no_batch + FEW_BYTES, "nothing is sent twice");

    cluster.kill_all();
    push(&mut batch, &lines[1000..2000]);
    sleep(Duration::from_secs(60)).await;
    cluster.start_all().await;
    push(&mut batch, &lines[2000..]);
    assert_eq!(batch.close().await, cluster.book(BatchId(1), &lines));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_passes_the_limit_while_open_is_rejected() {
    let mut cluster = warm().await;
    let mut batch = open(&cluster, BatchId(1));
    push(&mut batch, DEPOSIT);
    sleep(100 * MILLISECOND).await;
    push(&mut batch, &DEPOSIT.repeat(MAX_ROWS as usize));
    assert_eq!(batch.close().await, Outcome::Rejected(Reason::TooManyRows { limit: MAX_ROWS }));
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
}

/// The spool gives up a file at its first bad row, and opens it again once it is mended. And
/// `batch = open(..)` drops the old one only after it has opened the new.
#[tokio::test(start_paused = true)]
async fn a_batch_that_is_opened_again_still_follows_only_the_rows_before_it() {
    for is_dropped_first in [true, false] {
        let mut cluster = warm().await;
        let _ = cluster.save(BatchId(1), DEPOSIT).await;
        let other_rows = cluster.submit(BatchId(1), changes(&[]));
        // A ticket from before that rejection would stop the next batch by itself.
        sleep(100 * MILLISECOND).await;
        let replaced = Some(open(&cluster, BatchId(2))).filter(|_| !is_dropped_first);
        let batch = open(&cluster, BatchId(2));
        drop(replaced);
        assert_eq!(batch.close().await, Outcome::Rejected(Reason::AfterRejected { after: 1 }));
        assert_eq!(other_rows.await, Outcome::Rejected(Reason::SavedWithOtherRows { batch: 1 }));
    }
}

/// A refusal asks `outcome`, which would also end the batch that is opened in this one's place.
#[tokio::test(start_paused = true)]
async fn a_batch_that_is_never_closed_ends_no_other_submit_of_its_id() {
    let too_many = DEPOSIT.repeat(MAX_ROWS as usize + 1);
    for is_behind_a_refusal in [false, true] {
        let mut cluster = warm().await;
        let refused = is_behind_a_refusal.then(|| cluster.submit(BatchId(1), changes(&too_many)));
        let mut doomed = cluster.submitter.open_batch(BatchId(2), None, Kind::Changes);
        push(&mut doomed, if is_behind_a_refusal { DEPOSIT } else { &too_many });
        let mut other = cluster.other_submitter().open_batch(BatchId(2), None, Kind::Changes);
        push(&mut other, DEPOSIT);
        sleep(500 * MILLISECOND).await;
        drop((doomed, refused));
        assert_eq!(other.close().await, cluster.book(BatchId(2), DEPOSIT));
    }
}

/// Two slow answers once got it rejected as `fenced`.
#[tokio::test(start_paused = true)]
async fn a_submit_that_begins_after_outcome_is_not_fenced_however_slow_its_first_answers_are() {
    let mut cluster = warm().await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, Outcome::Rejected(Reason::Fenced));
    cluster.wires.delay_all(40 * MILLISECOND);
    let pending = cluster.submitter.submit(Batch { id: 1, after: None, rows: changes(DEPOSIT) });
    sleep(500 * MILLISECOND).await;
    cluster.wires.delay_all(MILLISECOND);
    assert_eq!(pending.await, cluster.book(BatchId(1), DEPOSIT));
}

#[tokio::test(start_paused = true)]
async fn a_far_ledger_is_reached_from_cold() {
    let mut cluster = Cluster::found(3);
    cluster.wires.delay_all(200 * MILLISECOND);
    cluster.nodes().for_each(|node| cluster.boot(node));
    sleep(Duration::from_secs(60)).await;
    cluster.pipeline(4).await;
}

/// A submit sets out with the leader's last ticket, which has the old limit.
#[tokio::test(start_paused = true)]
async fn a_running_submitter_takes_up_a_limit_that_another_has_raised() {
    let cluster = Cluster::start(3).await;
    let [running, operator] = [(); 2].map(|()| cluster.other_submitter());
    assert_eq!(running.max_rows().await, Some(MAX_ROWS));
    assert_eq!(operator.raise_max_rows(MAX_ROWS + 1).await.unwrap(), MAX_ROWS + 1);
    assert_eq!(operator.raise_max_rows(1).await.unwrap(), MAX_ROWS + 1);
    operator.raise_max_rows(1_000_001).await.unwrap_err();

    let mut batch = running.open_batch(BatchId(1), None, Kind::Changes);
    push(&mut batch, &DEPOSIT.repeat(MAX_ROWS as usize + 1));
    assert!(matches!(batch.close().await, Outcome::Saved { batch: 1, .. }));
}
