//! "Rejected" is safe to act on.

use std::time::Duration;

use futures::future::join_all;
use rootbook_client::submit::api::{AFTER_ROWS_HEADER, Answer, Ticket, TicketQuery};
use rootbook_client::submit::request::After;
use rootbook_client::submit::{Batch, Outcome, Reason};
use rootbook_protocol::{BatchId, BatchNumber, Digest};
use rootbook_rpc::{Body, Route};
use tokio::time::sleep;

use crate::books::{Line, changes};
use crate::harness::{Cluster, MAX_ROWS};

const DEPOSIT: &[Line] = &[(1, "BTC", 5)];
const OVERDRAFT: &[Line] = &[(1, "BTC", -101)];
const FENCED: Outcome = Outcome::Rejected(Reason::Fenced);

#[tokio::test(start_paused = true)]
async fn a_delayed_request_stops_at_the_fence_and_a_fresh_submit_passes() {
    let mut cluster = Cluster::start(3).await;
    let delayed = cluster.request(BatchId(1), changes(DEPOSIT)).await;
    assert_eq!(cluster.other_submitter().outcome(BatchId(1)).await, FENCED);
    let fresh = cluster.request(BatchId(1), changes(OVERDRAFT)).await;
    assert_eq!(
        cluster.deliver(&delayed).await.unwrap(),
        Answer::Rejected { reason: Reason::Fenced }
    );
    // Judged on its rows, so the late copy raised no fence in its way.
    assert_eq!(
        cluster.deliver(&fresh).await.unwrap(),
        Answer::Rejected { reason: Reason::Overdraft { row: 0 } }
    );
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_fence_outlives_every_process_and_the_log_that_held_it() {
    let mut cluster = Cluster::start(3).await;
    let mut retry = cluster.request(BatchId(900), changes(DEPOSIT)).await;
    assert_eq!(cluster.other_submitter().outcome(BatchId(900)).await, FENCED);
    cluster.trade(40).await;
    cluster.kill_all();
    cluster.start_all().await;
    retry.attempt.term = cluster.request(BatchId(900), changes(&[])).await.attempt.term;
    assert_eq!(cluster.deliver(&retry).await.unwrap(), Answer::Rejected { reason: Reason::Fenced });
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_an_overdraft_stays_rejected_once_the_funds_arrive() {
    let mut cluster = Cluster::start(3).await;
    let request = cluster.request(BatchId(5), changes(OVERDRAFT)).await;
    let reason = Reason::Overdraft { row: 0 };
    assert_eq!(cluster.deliver(&request).await.unwrap(), Answer::Rejected { reason });
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    assert_eq!(cluster.deliver(&request).await.unwrap(), Answer::Rejected { reason });
    assert_eq!(cluster.other_submitter().outcome(BatchId(5)).await, Outcome::Rejected(reason));
    let _ = cluster.save(BatchId(5), OVERDRAFT).await;
}

#[tokio::test(start_paused = true)]
async fn outcome_ends_the_retries_of_a_submit_that_is_still_running() {
    let mut cluster = Cluster::start(3).await;
    let _ = cluster.save(BatchId(1), &[]).await;
    let leader = cluster.leader().await;
    cluster.others(leader).into_iter().for_each(|follower| cluster.cut_off(follower));
    let running = cluster.submit(BatchId(2), changes(DEPOSIT));
    sleep(Duration::from_millis(50)).await;
    // The request is in one log, unsealed. Its submit is cut off while another process asks.
    cluster.kill(leader);
    cluster.wires.heal();
    cluster.wires.cut_off("exchange");
    assert_eq!(cluster.other_submitter().outcome(BatchId(2)).await, FENCED);
    cluster.wires.heal();
    assert_eq!(running.await, FENCED);
    cluster.boot(leader);
    cluster.expect_all_level().await;
    let _ = cluster.save(BatchId(2), DEPOSIT).await;
}

/// A submit whose very first question was held up in the network once took a ticket from after the
/// fence, and was saved although `outcome` had said "rejected".
#[tokio::test(start_paused = true)]
async fn outcome_ends_a_submit_that_was_still_looking_for_the_ledger() {
    let mut cluster = Cluster::start(3).await;
    for (id, delay_ms) in [(1, 20), (2, 3000)] {
        cluster.wires.cut_off("exchange");
        let running = cluster.submit(BatchId(id), changes(DEPOSIT));
        sleep(Duration::from_millis(delay_ms)).await;
        assert_eq!(cluster.other_submitter().outcome(BatchId(id)).await, FENCED);
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.wires.heal();
        assert_eq!(running.await, FENCED);
        assert_eq!(cluster.submitter.outcome(BatchId(id)).await, FENCED);
        let _ = cluster.save(BatchId(id), DEPOSIT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn outcome_and_a_racing_submit_always_agree() {
    let mut cluster = Cluster::start(3).await;
    let (other, mut fenced) = (cluster.other_submitter(), 0);
    for id in 1..=40 {
        let mut request = cluster.request(BatchId(id), changes(DEPOSIT)).await;
        request.after = Some(After { id: cluster.id, ticket: request.attempt.ticket });
        let after_yields = async |count: u64| {
            for _ in 0..count {
                tokio::task::yield_now().await
            }
        };
        let (answer, outcome) = tokio::join!(
            async {
                after_yields(5 * id).await;
                cluster.deliver(&request).await.unwrap()
            },
            async {
                after_yields(200 - 5 * id).await;
                other.outcome(BatchId(id)).await
            },
        );
        match answer {
            Answer::Saved { .. } => assert_eq!(outcome, cluster.book(BatchId(id), DEPOSIT)),
            other => {
                assert_eq!((other, outcome), (Answer::Rejected { reason: Reason::Fenced }, FENCED));
                fenced += 1;
            }
        }
    }
    assert!((1..40).contains(&fenced), "each side must win sometimes, but {fenced} were fenced");
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn outcome_leaves_other_ids_alone() {
    let mut cluster = Cluster::start(3).await;
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    let request = cluster.request(BatchId(3), changes(DEPOSIT)).await;
    for id in [0, 1, 2, 4].map(BatchId) {
        let _ = cluster.other_submitter().outcome(id).await;
    }
    assert!(matches!(
        cluster.deliver(&request).await.unwrap(),
        Answer::Saved { batch: BatchNumber(2), .. }
    ));
}

#[tokio::test(start_paused = true)]
async fn a_rejection_passes_down_the_pipeline() {
    let mut cluster = Cluster::start(3).await;
    let batches = [DEPOSIT, &[(2, "BTC", -101)], DEPOSIT, DEPOSIT];
    let outcomes =
        join_all((1..).zip(batches).map(|(id, lines)| cluster.submit(BatchId(id), changes(lines))))
            .await;
    let passed_on = |after| Outcome::Rejected(Reason::AfterRejected { after });
    let overdraft = Outcome::Rejected(Reason::Overdraft { row: 0 });
    assert_eq!(
        outcomes,
        [cluster.book(BatchId(1), DEPOSIT), overdraft, passed_on(2), passed_on(3)]
    );
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_behind_a_rejected_one_does_not_follow_its_correction() {
    let mut cluster = Cluster::start(3).await;
    let first = cluster.request(BatchId(1), changes(OVERDRAFT)).await;
    assert!(matches!(cluster.deliver(&first).await.unwrap(), Answer::Rejected { .. }));
    let mut second = cluster.request(BatchId(2), changes(DEPOSIT)).await;
    second.after = Some(After { id: BatchId(1), ticket: first.attempt.ticket });
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    assert_eq!(
        cluster.deliver(&second).await.unwrap(),
        Answer::Rejected { reason: Reason::AfterRejected { after: 1 } }
    );
}

/// A submit once forgot the one before it as soon as that was answered, so whether a rejection
/// passed on depended on how long the caller took to read its next file.
#[tokio::test(start_paused = true)]
async fn a_rejection_passes_on_until_the_caller_has_seen_it() {
    let mut cluster = Cluster::start(3).await;
    let theirs = cluster
        .other_submitter()
        .submit(Batch { id: 1, after: None, rows: changes(DEPOSIT) })
        .await;
    assert_eq!(theirs, cluster.book(BatchId(1), DEPOSIT));
    let second = || Batch { id: 2, after: Some(1), rows: changes(DEPOSIT) };
    let first = cluster.submit(BatchId(1), changes(&[]));
    sleep(Duration::from_secs(5)).await;
    let passed_on = Outcome::Rejected(Reason::AfterRejected { after: 1 });
    assert_eq!(cluster.submitter.submit(second()).await, passed_on);
    assert_eq!(first.await, Outcome::Rejected(Reason::SavedWithOtherRows { batch: 1 }));
    assert_eq!(cluster.submitter.submit(second()).await, cluster.book(BatchId(2), DEPOSIT));
}

/// A repeat says "saved" whatever it follows, and once let through the batches behind it.
#[tokio::test(start_paused = true)]
async fn a_rejection_passes_through_batches_that_another_writer_has_saved() {
    for their_first in [1, 2] {
        let mut cluster = Cluster::start(3).await;
        for id in their_first..=3 {
            let batch = Batch { id, after: None, rows: changes(DEPOSIT) };
            assert_eq!(
                cluster.other_submitter().submit(batch).await,
                cluster.book(BatchId(id), DEPOSIT)
            );
        }
        let ours = [(1, &[][..]), (2, DEPOSIT), (3, DEPOSIT), (4, DEPOSIT)];
        let outcomes =
            join_all(ours.map(|(id, lines)| cluster.submit(BatchId(id), changes(lines)))).await;
        assert!(matches!(
            outcomes[..3],
            [Outcome::Rejected(_), Outcome::Saved { .. }, Outcome::Saved { .. }]
        ));
        assert_eq!(outcomes[3], Outcome::Rejected(Reason::AfterRejected { after: 3 }));

        let again = [2, 3, 4].map(|id| cluster.submit(BatchId(id), changes(DEPOSIT)));
        assert_eq!(join_all(again).await[2], cluster.book(BatchId(4), DEPOSIT));
    }
}

/// The ledger cannot pass on what it has never seen, so the submitter must.
#[tokio::test(start_paused = true)]
async fn a_submit_that_never_reached_the_log_stops_the_batches_behind_a_repeat() {
    for is_dropped in [false, true] {
        let mut cluster = Cluster::start(3).await;
        for id in 1..=2 {
            let batch = Batch { id, after: None, rows: changes(DEPOSIT) };
            assert_eq!(
                cluster.other_submitter().submit(batch).await,
                cluster.book(BatchId(id), DEPOSIT)
            );
        }
        let too_many =
            cluster.submit(BatchId(1), changes(&vec![(1, "BTC", 1); MAX_ROWS as usize + 1]));
        let [repeat, last] = [2, 3].map(|id| cluster.submit(BatchId(id), changes(DEPOSIT)));
        if is_dropped {
            drop(too_many);
            assert!(matches!(last.await, Outcome::Unknown { .. }));
        } else {
            assert_eq!(too_many.await, Outcome::Rejected(Reason::SavedWithOtherRows { batch: 1 }));
            assert!(matches!(repeat.await, Outcome::Saved { batch: 2, .. }));
            assert_eq!(last.await, Outcome::Rejected(Reason::AfterRejected { after: 2 }));
        }
        assert_eq!(cluster.submit(BatchId(3), changes(&[])).await, cluster.book(BatchId(3), &[]));
    }
}

/// No fence helps here, since the batch that is named never reached the ledger.
#[tokio::test(start_paused = true)]
async fn a_batch_follows_only_the_rows_that_it_names_even_after_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill_all();
    cluster.start_all().await;
    let _ = cluster.submitter.outcome(BatchId(1)).await;
    let behind = async |lines| {
        let mut request = cluster.request(BatchId(2), changes(DEPOSIT)).await;
        request.after = Some(After { id: BatchId(1), ticket: request.attempt.ticket });
        let call = cluster
            .peer(cluster.leader().await)
            .post(Route::Submit.path(), Body::joined(request.encode()));
        let named = Digest(changes(lines).digest()).to_string();
        call.header(AFTER_ROWS_HEADER, named).json::<Answer>().await.unwrap()
    };
    assert_eq!(
        behind(OVERDRAFT).await,
        Answer::Rejected { reason: Reason::AfterRejected { after: 1 } }
    );
    assert!(matches!(behind(DEPOSIT).await, Answer::Saved { batch: BatchNumber(2), .. }));
}

#[tokio::test(start_paused = true)]
async fn a_batch_follows_a_repeat_whose_rows_are_in_another_order() {
    let mut cluster = Cluster::start(3).await;
    let saved = cluster.save(BatchId(1), &[(1, "BTC", 5), (2, "BTC", 6)]).await;
    let repeat = cluster.submit(BatchId(1), changes(&[(2, "BTC", 6), (1, "BTC", 5)]));
    let _ = cluster.save(BatchId(2), DEPOSIT).await;
    assert_eq!(repeat.await, saved);
}

/// A submit once started its stopwatch when its task first ran. So on a busy runtime it passed for
/// younger than an `outcome` that was asked after it, and was saved although that said "rejected".
#[tokio::test]
async fn outcome_ends_a_submit_whose_task_has_not_run_yet() {
    // The clock is real, and only a round trip shorter than the pause shows which came first.
    assert_eq!(submit_that_starts_after_outcome(Duration::from_secs(1)).await, FENCED);
    let at_once = submit_that_starts_after_outcome(Duration::ZERO).await;
    assert!(matches!(at_once, FENCED | Outcome::Unknown { .. }), "{at_once:?}");
}

async fn submit_that_starts_after_outcome(pause: Duration) -> Outcome {
    let cluster = Cluster::start(1).await;
    let busy = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let running = {
        let _spawning_there = busy.enter();
        cluster.submit(BatchId(1), changes(DEPOSIT))
    };
    sleep(pause).await;
    assert_eq!(cluster.other_submitter().outcome(BatchId(1)).await, FENCED);
    sleep(Duration::from_millis(200)).await;
    let submitted = tokio::task::spawn_blocking(move || busy.block_on(running)).await.unwrap();
    assert_eq!(cluster.other_submitter().outcome(BatchId(1)).await, FENCED);
    submitted
}

/// A node once dated each fence that it had not seen raised by its own start, so a submit that had
/// waited for the ledger to start was taken for one that `outcome` had ended.
#[tokio::test(start_paused = true)]
async fn an_earlier_rejection_does_not_end_a_submit_that_waits_through_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let overdraft = Outcome::Rejected(Reason::Overdraft { row: 0 });
    assert_eq!(cluster.submit(BatchId(1), changes(OVERDRAFT)).await, overdraft);
    sleep(Duration::from_secs(1)).await;
    cluster.kill_all();
    let corrected = cluster.submit(BatchId(1), changes(DEPOSIT));
    sleep(Duration::from_secs(1)).await;
    cluster.start_all().await;
    assert_eq!(corrected.await, cluster.book(BatchId(1), DEPOSIT));
}

/// Only a node that does not lead has run since the question, and its stopwatch must decide.
#[tokio::test(start_paused = true)]
async fn a_leader_that_learnt_of_a_fence_late_still_knows_which_submits_it_ends() {
    let mut cluster = Cluster::found(3);
    let never_leads = &mut cluster.machines[2].settings.consensus;
    (never_leads.election_min_ms, never_leads.election_max_ms) = (600, 700);
    cluster.start_all().await;
    cluster.wires.cut_off("second");
    let ended =
        cluster.other_submitter().submit(Batch { id: 1, after: None, rows: changes(DEPOSIT) });
    sleep(Duration::from_millis(50)).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    let fresh =
        cluster.other_submitter().submit(Batch { id: 1, after: None, rows: changes(OVERDRAFT) });
    sleep(Duration::from_millis(50)).await;
    for node in [0, 1] {
        cluster.kill(node);
        cluster.boot(node);
        cluster.expect_all_level().await;
    }
    assert_ne!(cluster.leader().await, 2);
    cluster.wires.heal();
    assert_eq!(fresh.await, Outcome::Rejected(Reason::Overdraft { row: 0 }));
    assert_eq!(ended.await, FENCED);
}

#[tokio::test(start_paused = true)]
async fn many_other_fences_do_not_end_a_waiting_submit() {
    let mut cluster = Cluster::start(1).await;
    let other = cluster.other_submitter();
    assert_eq!(other.outcome(BatchId(1)).await, FENCED);
    cluster.wires.cut_off("exchange");
    let fresh = cluster.submit(BatchId(1), changes(DEPOSIT));
    for id in (2..300).map(BatchId) {
        assert_eq!(other.outcome(id).await, FENCED);
    }
    cluster.wires.heal();
    assert_eq!(fresh.await, cluster.book(BatchId(1), DEPOSIT));
}

/// Its ticket could be older than a rejection by its successor, and would end a submit begun since.
#[tokio::test(start_paused = true)]
async fn a_leader_that_may_have_been_deposed_gives_no_ticket() {
    let cluster = Cluster::start(3).await;
    let term = Some(cluster.request(BatchId(1), changes(&[])).await.attempt.term);
    let old = cluster.leader().await;
    cluster.others(old).into_iter().for_each(|follower| cluster.cut_off(follower));
    let consensus = &cluster.machines[old].settings.consensus;
    sleep(Duration::from_millis(consensus.election_max_ms + consensus.heartbeat_ms)).await;
    assert!(cluster.status(old).await.unwrap().node.leader);
    let asked =
        cluster.peer(old).post_json(Route::Ticket.path(), &TicketQuery { id: BatchId(1), term });
    assert!(asked.json::<Ticket>().await.is_err());
}

/// The new leader once waited a whole election for the silent node to date the fence. With slow
/// elections that was longer than the client waits, so that id never got a ticket.
#[tokio::test(start_paused = true)]
async fn a_silent_node_does_not_keep_a_fenced_id_from_its_ticket() {
    let mut cluster = Cluster::found(3);
    for machine in &mut cluster.machines {
        let consensus = &mut machine.settings.consensus;
        (consensus.election_min_ms, consensus.election_max_ms) = (1500, 3000);
    }
    cluster.start_all().await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    sleep(Duration::from_secs(1)).await;
    cluster.cut_off(cluster.leader().await);
    assert_eq!(
        cluster.submit(BatchId(1), changes(DEPOSIT)).await,
        cluster.book(BatchId(1), DEPOSIT)
    );
}
