//! A sound batch is not rejected, every reason is true, and what nobody can tell is unknown.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rootbook_client::submit::api::{AFTER_ROWS_HEADER, Answer, Ticket, TicketQuery};
use rootbook_client::submit::request::{After, Request};
use rootbook_client::submit::{Batch, Kind, Outcome, Reason, RowsBuilder, Submitter};
use rootbook_io::Clock;
use rootbook_protocol::{BatchId, Digest};
use rootbook_rpc::{Body, Method, Route, StatusCode};
use serde_json::Value;
use tokio::time::sleep;

use crate::books::{Line, changes};
use crate::harness::Cluster;

const DEPOSIT: &[Line] = &[(1, "BTC", 5)];
const OVERDRAFT: &[Line] = &[(1, "BTC", -101)];
const FENCED: Outcome = Outcome::Rejected(Reason::Fenced);
const SECOND: Duration = Duration::from_secs(1);

/// Gives "saved", "unknown" or a rejection's code, and its ticket.
async fn put(cluster: &Cluster, id: u64, query: &str, change: i32) -> (String, Value) {
    let (path, file) =
        (format!("/v1/batches/{id}?{query}"), format!("account,asset,change\n1,BTC,{change}\n"));
    let call = cluster.peer(cluster.leader().await).request(Method::PUT, &path, file);
    let reply = call.send_unchecked().await.unwrap();
    if reply.status() == StatusCode::GATEWAY_TIMEOUT {
        return ("unknown".into(), Value::Null);
    }
    let answer: Value = reply.json().await.unwrap();
    let code = answer["reason"]["code"].as_str().or(answer["outcome"].as_str());
    (code.unwrap().to_owned(), answer["ticket"].clone())
}

#[tokio::test(start_paused = true)]
async fn a_put_that_is_called_fenced_ends_the_calls_under_way() {
    let cluster = Cluster::start(3).await;
    assert_eq!(put(&cluster, 1, "after=0", -1).await.0, "overdraft");
    let stalled = cluster.request(BatchId(1), changes(DEPOSIT)).await;
    let (code, ticket) = put(&cluster, 1, "after=0", 1).await;
    assert_eq!(code, "fenced");
    let late = cluster.deliver(&stalled).await.unwrap();
    assert_eq!(late, Answer::Rejected { reason: Reason::Fenced });
    assert_eq!(put(&cluster, 1, &format!("after=0&ticket={ticket}"), 1).await.0, "saved");
}

#[tokio::test(start_paused = true)]
async fn two_writers_that_take_turns_do_not_fence_each_other_for_ever() {
    let cluster = Cluster::start(3).await;
    let send =
        async |ticket: &Value| put(&cluster, 1, &format!("after=0&ticket={ticket}"), 1).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    let (_, one) = put(&cluster, 1, "after=0", 1).await;
    let (_, other) = put(&cluster, 1, "after=0", 1).await;
    let (code, one) = send(&one).await;
    assert_eq!(code, "fenced");
    assert_eq!(send(&other).await.0, "unknown");
    assert_eq!(put(&cluster, 1, "after=0", 1).await.0, "unknown");
    assert_eq!(send(&one).await.0, "saved");
    assert_eq!(send(&other).await.0, "saved");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_does_not_come_back_loses_its_right_of_way() {
    let cluster = Cluster::start(1).await;
    let send =
        async |ticket: &Value| put(&cluster, 1, &format!("after=0&ticket={ticket}"), 1).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    let (_, older) = send(&0.into()).await;
    assert_eq!(send(&0.into()).await.0, "fenced", "the same call is answered again");
    assert_eq!(send(&older).await.0, "unknown");
    sleep(30 * SECOND).await;
    let (code, newest) = send(&older).await;
    assert_eq!(code, "fenced");
    assert_eq!(send(&newest).await.0, "saved");
}

#[tokio::test(start_paused = true)]
async fn a_put_is_not_told_the_old_reason_of_the_first_command() {
    let cluster = Cluster::start(1).await;
    assert_eq!(put(&cluster, 2, "after=1", 1).await.0, "not_after");
    assert_eq!(put(&cluster, 1, "after=0", 1).await.0, "saved");
    assert_eq!(put(&cluster, 2, "after=1", 1).await.0, "fenced");
}

#[tokio::test(start_paused = true)]
async fn a_put_follows_a_saved_id_however_often_that_was_rejected() {
    let cluster = Cluster::start(1).await;
    let (_, first) = put(&cluster, 1, "after=0", -1).await;
    let (_, second) = put(&cluster, 2, "after=1", 1).await;
    let (_, first) = put(&cluster, 1, &format!("after=0&ticket={first}"), -2).await;
    assert_eq!(put(&cluster, 1, &format!("after=0&ticket={first}"), 1).await.0, "saved");
    assert_eq!(put(&cluster, 2, &format!("after=1&ticket={second}"), 1).await.0, "saved");
}

#[tokio::test(start_paused = true)]
async fn a_refused_resend_does_not_stop_another_writers_next_batch() {
    let mut cluster = Cluster::start(3).await;
    for (id, is_taken) in [(1, true), (3, false)] {
        let mut saved = Box::pin(cluster.submit(BatchId(id), changes(DEPOSIT)));
        let expected = cluster.book(BatchId(id), DEPOSIT);
        if is_taken {
            assert_eq!(saved.as_mut().await, expected);
        }
        let next = cluster.submitter.open_batch(BatchId(id + 1), Some(BatchId(id)), Kind::Changes);
        sleep(SECOND).await;
        let resent =
            cluster.other_submitter().submit(Batch { id, after: None, rows: changes(&[]) });
        assert_eq!(resent.await, Outcome::Rejected(Reason::SavedWithOtherRows { batch: id }));
        assert_eq!(next.close().await, cluster.book(BatchId(id + 1), &[]));
    }
}

#[tokio::test(start_paused = true)]
async fn no_rows_are_the_same_rows_in_either_kind() {
    let mut cluster = Cluster::start(3).await;
    let saved = cluster.submit(BatchId(1), RowsBuilder::new(Kind::Balances).finish()).await;
    assert_eq!(saved, cluster.book(BatchId(1), &[]));
    let repeat = cluster.submit(BatchId(1), changes(&[]));
    let _ = cluster.save(BatchId(2), DEPOSIT).await;
    assert_eq!(repeat.await, saved);
    let other = cluster.submit(BatchId(2), changes(&[])).await;
    assert_eq!(other, Outcome::Rejected(Reason::SavedWithOtherRows { batch: 2 }));
}

#[tokio::test(start_paused = true)]
async fn a_rejection_does_not_make_an_old_question_look_new() {
    let cluster = Cluster::start(3).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    sleep(SECOND).await;
    assert!(matches!(cluster.submit(BatchId(1), changes(OVERDRAFT)).await, Outcome::Rejected(_)));
    let (leader, query) = (cluster.leader().await, TicketQuery { id: BatchId(1), term: None });
    let call = cluster.peer(leader).post_json(Route::Ticket.path(), &query);
    assert!(call.json::<Ticket>().await.unwrap().fenced_ms_ago >= Some(1000));
}

#[tokio::test(start_paused = true)]
async fn a_submit_is_unknown_if_a_restart_has_lost_the_time_of_the_question() {
    let mut cluster = Cluster::start(3).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    sleep(SECOND).await;
    cluster.kill_all();
    let waiting = cluster.submit(BatchId(1), changes(DEPOSIT));
    sleep(SECOND).await;
    cluster.start_all().await;
    assert!(matches!(waiting.await, Outcome::Unknown { .. }));
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
}

struct SetClock(AtomicU64);

impl Clock for SetClock {
    fn unix_ms(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// To a machine that was suspended for a minute, only the wall clock shows that its submit is old.
#[tokio::test(start_paused = true)]
async fn a_submit_that_slept_through_the_question_is_not_saved() {
    let mut cluster = Cluster::start(3).await;
    let clock = Arc::new(SetClock(AtomicU64::new(0)));
    let sleeper =
        Submitter::with_clock(cluster.transport("second"), Default::default(), clock.clone());
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    sleep(SECOND).await;
    let batch = || Batch { id: 1, after: None, rows: changes(DEPOSIT) };
    let slept = sleeper.submit(batch());
    clock.0.store(60_000, Relaxed);
    assert!(matches!(slept.await, Outcome::Unknown { .. }));
    sleep(SECOND).await;
    assert_eq!(sleeper.submit(batch()).await, cluster.book(BatchId(1), DEPOSIT));
}

const MILLISECOND: Duration = Duration::from_millis(1);

/// The close quotes a ticket from before id 1 was saved.
#[tokio::test(start_paused = true)]
async fn a_refused_resend_does_not_stop_a_batch_that_began_before_the_first_send() {
    let mut cluster = Cluster::start(3).await;
    cluster.leader().await;
    let writer = cluster.other_submitter();
    let next = writer.open_batch(BatchId(2), Some(BatchId(1)), Kind::Changes);
    sleep(SECOND).await;
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    let resent = cluster.submit(BatchId(1), changes(&[])).await;
    assert_eq!(resent, Outcome::Rejected(Reason::SavedWithOtherRows { batch: 1 }));
    assert_eq!(next.close().await, cluster.book(BatchId(2), &[]));
}

#[tokio::test(start_paused = true)]
async fn a_refused_resend_does_not_hide_a_rejection_from_before_the_save() {
    let mut cluster = Cluster::start(3).await;
    cluster.leader().await;
    let writer = cluster.other_submitter();
    let next = writer.open_batch(BatchId(2), Some(BatchId(1)), Kind::Changes);
    sleep(SECOND).await;
    assert!(matches!(cluster.submit(BatchId(1), changes(OVERDRAFT)).await, Outcome::Rejected(_)));
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    assert!(matches!(cluster.submit(BatchId(1), changes(&[])).await, Outcome::Rejected(_)));
    assert_eq!(next.close().await, Outcome::Rejected(Reason::AfterRejected { after: 1 }));
}

/// Our submit of id 1 was ended, but is a repeat by the time that it arrives, and so is saved.
#[tokio::test(start_paused = true)]
async fn a_pipelined_batch_is_not_told_that_a_saved_one_was_rejected() {
    let mut cluster = Cluster::start(3).await;
    cluster.leader().await;
    cluster.wires.delay_all(MILLISECOND);
    let writer = cluster.other_submitter();
    let first = writer.open_batch(BatchId(1), None, Kind::Changes);
    let second = writer.open_batch(BatchId(2), Some(BatchId(1)), Kind::Changes).close();
    sleep(SECOND).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    let saved = cluster.save(BatchId(1), &[]).await;
    assert_eq!(first.close().await, saved);
    assert_eq!(second.await, cluster.book(BatchId(2), &[]));
}

/// Returns at the status line, as a client does that pipelines by the manual.
async fn send(
    cluster: &Cluster,
    leader: usize,
    mut request: Request,
    behind: Option<&Request>,
) -> impl Future<Output = Answer> + use<> {
    request.after = behind.map(|it| After { id: it.id, ticket: it.attempt.ticket });
    let mut call = cluster.peer(leader).post(Route::Submit.path(), Body::joined(request.encode()));
    if let Some(earlier) = behind {
        call = call.header(AFTER_ROWS_HEADER, Digest(earlier.rows.digest()).to_string());
    }
    let reply = call.send().await.unwrap();
    async { reply.json().await.unwrap() }
}

/// Sends `earlier` in order, and then `next` behind the first of them. Unless they `are_decided`,
/// the leader is cut off from its peers until `next` has arrived.
async fn pipeline(
    cluster: &Cluster,
    earlier: &[&Request],
    next: Request,
    are_decided: bool,
) -> Vec<Answer> {
    let leader = cluster.leader().await;
    if !are_decided {
        cluster.others(leader).into_iter().for_each(|node| cluster.cut_off(node));
    }
    let mut answers = Vec::new();
    for &request in earlier {
        answers.push(send(cluster, leader, request.clone(), None).await);
    }
    sleep(10 * MILLISECOND).await;
    let heal = sleep(10 * MILLISECOND).map(|()| cluster.wires.heal());
    answers.push(join(send(cluster, leader, next, Some(earlier[0])), heal).await.0);
    join_all(answers).await
}

#[tokio::test(start_paused = true)]
async fn a_batch_follows_an_ended_submit_that_is_saved_as_a_repeat() {
    for is_decided in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let first = cluster.request(BatchId(1), changes(DEPOSIT)).await;
        let second = cluster.request(BatchId(2), changes(DEPOSIT)).await;
        assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
        let _ = cluster.save(BatchId(1), DEPOSIT).await;
        let answers = pipeline(&cluster, &[&first], second, is_decided).await;
        assert!(matches!(answers[..], [Answer::Saved { .. }, Answer::Saved { .. }]), "{answers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn another_writers_rejection_passes_down_its_own_pipeline_alone() {
    for is_decided in [false, true] {
        let cluster = Cluster::start(3).await;
        let ours = cluster.request(BatchId(1), changes(DEPOSIT)).await;
        let theirs = cluster.request(BatchId(1), changes(&[])).await;
        let next = cluster.request(BatchId(2), changes(DEPOSIT)).await;
        let answers = pipeline(&cluster, &[&ours, &theirs], next, is_decided).await;
        let [Answer::Saved { .. }, Answer::Rejected { .. }, Answer::Saved { .. }] = answers[..]
        else {
            panic!("{answers:?}");
        };

        let ours = cluster.request(BatchId(2), changes(DEPOSIT)).await;
        let theirs = cluster.request(BatchId(2), changes(&[])).await;
        let next = cluster.request(BatchId(3), changes(DEPOSIT)).await;
        let answers = pipeline(&cluster, &[&theirs, &ours], next, is_decided).await;
        assert_eq!(answers[2], Answer::Rejected { reason: Reason::AfterRejected { after: 2 } });
    }
}

/// The client may have either answer, and must be able to rely on the rejection.
#[tokio::test(start_paused = true)]
async fn a_late_copy_that_is_saved_as_a_repeat_does_not_hide_its_submits_rejection() {
    // The ledger remembers only 64 rejections.
    for later_rejections in [0, 70] {
        send_a_late_copy(later_rejections).await;
    }
}

async fn send_a_late_copy(later_rejections: u64) {
    let mut cluster = Cluster::start(3).await;
    let first = cluster.request(BatchId(1), changes(DEPOSIT)).await;
    let second = cluster.request(BatchId(2), changes(DEPOSIT)).await;
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    assert_eq!(cluster.deliver(&first).await.unwrap(), Answer::Rejected { reason: Reason::Fenced });
    let _ = cluster.save(BatchId(1), DEPOSIT).await;
    for id in (100..100 + later_rejections).map(BatchId) {
        let overdraft = cluster.submit(id, changes(&[(999_999, "BTC", -1)])).await;
        assert!(matches!(overdraft, Outcome::Rejected(_)));
    }
    assert!(matches!(cluster.deliver(&first).await.unwrap(), Answer::Saved { .. }));
    let two = send(&cluster, cluster.leader().await, second, Some(&first)).await;
    assert_eq!(two.await, Answer::Rejected { reason: Reason::AfterRejected { after: 1 } });
}

#[tokio::test(start_paused = true)]
async fn the_fences_of_other_ids_end_no_batch_however_many_they_are() {
    let mut cluster = Cluster::start(1).await;
    cluster.leader().await;
    let writer = cluster.other_submitter();
    let open = |id| writer.open_batch(BatchId(id), Some(BatchId(id - 1)), Kind::Changes);
    let (next, later) = (open(1), open(4));
    sleep(SECOND).await;
    for id in (100..1200).map(BatchId) {
        assert_eq!(cluster.submitter.outcome(id).await, FENCED);
    }
    assert_eq!(next.close().await, cluster.book(BatchId(1), &[]));
    assert_eq!(later.close().await, Outcome::Rejected(Reason::NotAfter { after: 3, last_id: 1 }));
}

/// The library's answers are slower than the `PUT`'s was.
#[tokio::test(start_paused = true)]
async fn a_submit_that_follows_a_fenced_put_at_once_is_not_fenced() {
    for delay_ms in 1..=3 {
        let mut cluster = Cluster::start(1).await;
        assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
        sleep(SECOND).await;
        assert_eq!(put(&cluster, 1, "after=0", 1).await.0, "fenced");
        cluster.wires.delay_all(delay_ms * MILLISECOND);
        let _ = cluster.save(BatchId(1), DEPOSIT).await;
    }
}

/// Only a node that was cut off at the time has run since the question.
#[tokio::test(start_paused = true)]
async fn a_node_that_heard_of_a_question_late_does_not_end_a_later_submit() {
    let mut cluster = Cluster::found(3);
    let never_leads = &mut cluster.machines[2].settings.consensus;
    (never_leads.election_min_ms, never_leads.election_max_ms) = (600, 700);
    cluster.start_all().await;
    cluster.expect_all_level().await;
    cluster.cut_off(2);
    assert_eq!(cluster.submitter.outcome(BatchId(1)).await, FENCED);
    sleep(50 * MILLISECOND).await;
    cluster.wires.cut_off("second");
    let later =
        cluster.other_submitter().submit(Batch { id: 1, after: None, rows: changes(DEPOSIT) });
    sleep(50 * MILLISECOND).await;
    cluster.wires.heal();
    cluster.wires.cut_off("second");
    sleep(SECOND).await;
    for node in [0, 1] {
        cluster.kill(node);
        cluster.boot(node);
        cluster.expect_all_level().await;
    }
    cluster.wires.heal();
    assert_eq!(later.await, cluster.book(BatchId(1), DEPOSIT));
}

/// Unlike other requests, a `PUT` names no term.
#[tokio::test(start_paused = true)]
async fn a_put_stays_rejected_through_a_restart_of_every_node() {
    let mut cluster = Cluster::start(3).await;
    let (_, ticket) = put(&cluster, 1, "after=0", -1).await;
    assert!(matches!(cluster.submitter.outcome(BatchId(1)).await, Outcome::Rejected(_)));
    assert_eq!(cluster.submitter.outcome(BatchId(2)).await, FENCED);
    cluster.kill_all();
    cluster.start_all().await;
    assert_eq!(put(&cluster, 2, "after=0", 1).await.0, "fenced");
    assert_eq!(put(&cluster, 1, &format!("after=0&ticket={ticket}"), 1).await.0, "fenced");
}
