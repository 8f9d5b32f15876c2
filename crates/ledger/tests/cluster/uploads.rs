//! Work that starts before a request is whole.

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use rootbook_client::submit::api::{Answer, Ticket, TicketQuery};
use rootbook_client::submit::request::Request;
use rootbook_client::submit::{Batch, Kind, Outcome, Reason, Submitter, SubmitterSettings};
use rootbook_protocol::{BatchId, Digest};
use rootbook_rpc::{Body, CallError, Method, Route, StatusCode};
use tokio::time::{Instant, sleep};

use crate::books::{Line, changes};
use crate::harness::Cluster;

const PAUSE: Duration = Duration::from_millis(50);

/// Three chunks, which differ from one `variant` to another in the second and third.
fn deposits(asset: &'static str, variant: i128) -> Vec<Line> {
    (0..1100).map(|account| (account, asset, if account < 512 { 1 } else { variant })).collect()
}

/// Sends all but the last byte, and after a pause what `last` makes of that.
async fn trickle(
    cluster: &Cluster,
    request: &Request,
    last: fn(u8) -> Option<u8>,
) -> Result<Answer, CallError> {
    let mut front = request.encode().concat();
    let last = Vec::from_iter(front.pop().and_then(last));
    let after_a_pause = async {
        sleep(PAUSE).await;
        last
    };
    let parts = stream::iter([front]).chain(stream::once(after_a_pause));
    let body = Body::stream(parts.map(|part| Ok(part.into())));
    cluster.peer(cluster.leader().await).post(Route::Submit.path(), body).json().await
}

async fn save_slowly(cluster: &mut Cluster, id: BatchId, lines: &[Line]) {
    let request = cluster.request(id, changes(lines)).await;
    let rows_logged_early = async {
        sleep(PAUSE / 2).await;
        let leader = cluster.peer(cluster.leader().await);
        let ticket = leader
            .post_json(Route::Ticket.path(), &TicketQuery { id, term: None })
            .json::<Ticket>();
        ticket.await.unwrap().held.map(|held| held.rows)
    };
    let (answer, early) = tokio::join!(trickle(cluster, &request, Some), rows_logged_early);
    let Ok(Answer::Saved { batch, root, .. }) = answer else { panic!("batch {id} is not saved") };
    assert_eq!(early, Some(lines.len() as u32 / 512 * 512));
    assert_eq!(Outcome::Saved { batch: batch.0, root }, cluster.book(id, lines));
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn the_chunks_that_have_arrived_are_logged_ahead_of_the_rest() {
    let mut cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    // The first lists a new asset, which the second must then know.
    save_slowly(&mut cluster, BatchId(1), &deposits("ETH", 2)).await;
    save_slowly(&mut cluster, BatchId(2), &deposits("ETH", 3)).await;
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_cut_short_or_garbled_leaves_no_trace() {
    let mut cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    let request = cluster.request(BatchId(1), changes(&deposits("BTC", 2))).await;
    assert_eq!(trickle(&cluster, &request, |byte| Some(!byte)).await.unwrap(), Answer::Retry);
    assert!(trickle(&cluster, &request, |_| None).await.is_err());
    let _ = cluster.save(BatchId(1), &deposits("BTC", 3)).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_submit_that_guessed_its_ticket_meets_no_older_fence() {
    let mut cluster = Cluster::start(3).await;
    let _ = cluster.save(BatchId(1), &deposits("BTC", 2)).await;
    assert_eq!(
        cluster.other_submitter().outcome(BatchId(2)).await,
        Outcome::Rejected(Reason::Fenced)
    );
    let _ = cluster.save(BatchId(2), &deposits("BTC", 3)).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_headers_show_that_it_may_be_cut_is_not_saved() {
    let cluster = Cluster::start(1).await;
    let leader = cluster.peer(cluster.leader().await);
    let put = async |name, value| {
        let file = "account,asset,change\nkim,BTC,12";
        let call = leader.request(Method::PUT, "/v1/batches/1?after=any", file);
        call.header(name, value).send_unchecked().await.unwrap().status()
    };
    let statuses = [
        put("content-range", "bytes 0-30/34").await,
        put("content-type", "application/x-www-form-urlencoded; charset=UTF-8").await,
        put("content-type", "Application/X-WWW-Form-Urlencoded").await,
    ];
    assert_eq!(statuses, [StatusCode::BAD_REQUEST; 3]);
    assert_eq!(put("content-type", "text/csv; charset=UTF-8").await, StatusCode::OK);
}

/// The header was once ignored, so the file was saved behind another writer's rows.
#[tokio::test(start_paused = true)]
async fn a_file_that_must_follow_certain_rows_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let _ = cluster.save(BatchId(1), &deposits("BTC", 2)).await;
    let leader = cluster.peer(cluster.leader().await);
    let put = || leader.request(Method::PUT, "/v1/batches/2?after=1", FILE);
    assert_eq!(status_of(put().header("rootbook-after-rows", "07".repeat(32))).await, 400);
    assert_eq!(status_of(put()).await, 200);
}

const FILE: &str = "account,asset,change\nkim,BTC,12\n";

async fn status_of(call: rootbook_rpc::Call) -> u16 {
    call.timeout(Duration::from_secs(600)).send_unchecked().await.unwrap().status().as_u16()
}

/// It gives a length for what `--json` or `--data-binary` has read from a pipe.
#[tokio::test(start_paused = true)]
async fn a_typed_body_from_curl_must_end_in_a_line_break_on_any_node() {
    let cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    for node in cluster.nodes() {
        let put = |file| {
            let call = cluster.peer(node).request(Method::PUT, "/v1/batches/1?after=any", file);
            call.header("user-agent", "curl/8.5.0")
        };
        for media_type in ["application/json", "text/csv", "application/octet-stream"] {
            let typed = |file| status_of(put(file).header("content-type", media_type));
            assert_eq!(typed(&FILE[..FILE.len() - 2]).await, 400, "{media_type}");
            assert_eq!(typed(FILE).await, 200);
        }
        assert_eq!(status_of(put(FILE.trim_end())).await, 200);
    }
}

/// curl takes a redirect that it was not told to follow for a success.
#[tokio::test(start_paused = true)]
async fn any_node_gives_the_leaders_answer_to_a_file() {
    let cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    let leader = cluster.leader().await;
    let follower = cluster.peer(cluster.others(leader)[0]);
    let put = |call: &str, body: Body| {
        status_of(follower.request(Method::PUT, &format!("/v1/batches/{call}"), body))
    };
    let first_rows = || stream::iter([Ok(FILE.into())]);
    assert_eq!(put("1?after=any", Body::stream(first_rows().chain(stream::pending()))).await, 408);
    assert_eq!(put("1?after=any&rows=2", FILE.into()).await, 400);
    assert_eq!(put("1?after=any", FILE.replace("12", "7").into()).await, 200);
    assert_eq!(put("1?after=any", Body::stream(first_rows())).await, 422);

    cluster.cut_off(leader);
    let began = Instant::now();
    assert_eq!(put("2?after=1", FILE.into()).await, 504);
    assert!(began.elapsed() < Duration::from_secs(10));
}

/// A 403 would say that the exchange's own key is refused, by every node.
#[tokio::test(start_paused = true)]
async fn a_node_that_the_leader_shuts_out_sends_the_caller_there() {
    let cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    let leader = cluster.leader().await;
    let (removed, leading) = (cluster.others(leader)[0], cluster.running_transport(leader));
    let key = leading.roster().named(&cluster.machines[removed].name).unwrap().key;
    leading.set_roster(leading.roster().without_keys(&[key]));
    let call = cluster.peer(removed).request(Method::PUT, "/v1/batches/1?after=any", FILE);
    let Err(CallError::Refused(refusal)) = call.send().await else { panic!("it is not refused") };
    assert_eq!(refusal.status, StatusCode::SERVICE_UNAVAILABLE, "{refusal}");
    assert!(refusal.message.contains(&format!("send it to {}", leading.name())), "{refusal}");
}

/// The node that passes a file on may not yet know that a key was replaced.
#[tokio::test(start_paused = true)]
async fn the_leader_takes_a_passed_file_only_for_a_key_that_may_submit() {
    let cluster = Cluster::start(3).await;
    cluster.expect_all_level().await;
    let leader = cluster.leader().await;
    let follower = cluster.transport(&cluster.machines[cluster.others(leader)[0]].name);
    let key_of = |name| follower.roster().named(name).unwrap().key;
    for (key, status) in [([77; 32], 403), (key_of(follower.name()), 403), (key_of("second"), 200)]
    {
        let peer = follower.peer(&cluster.machines[leader].name);
        let call = peer.request(Method::PUT, "/v1/passed-batches/1?after=any", FILE);
        assert_eq!(
            status_of(call.header("rootbook-caller", Digest(key).to_string())).await,
            status
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_of_unknown_length_gets_time_only_for_the_bytes_that_have_come() {
    let cluster = Cluster::start(1).await;
    let leader = cluster.peer(cluster.leader().await);
    let put = |body| status_of(leader.request(Method::PUT, "/v1/batches/1?after=any", body));
    let began = Instant::now();
    let stalled = stream::iter([Ok(FILE.into())]).chain(stream::pending());
    assert_eq!(put(Body::stream(stalled)).await, 408);
    assert!(began.elapsed() < Duration::from_millis(10_500), "{:?}", began.elapsed());

    let late = stream::once(sleep(Duration::from_millis(10_500)).map(|()| Ok("\n".into())));
    let long = stream::iter([Ok([FILE, &"\n".repeat(900_000)].concat().into())]);
    assert_eq!(put(Body::stream(long.chain(late))).await, 200);
}

/// Its one chunk takes longer than an attempt may.
#[tokio::test(start_paused = true)]
async fn a_batch_that_is_still_arriving_is_not_sent_again() {
    let mut cluster = Cluster::start(1).await;
    cluster.leader().await;
    let settings = SubmitterSettings { patience: Duration::from_secs(600), ..Default::default() };
    let submitter = Submitter::new(cluster.transport("second"), settings);
    let lines = Vec::from_iter((0..500).map(|account| (account, "BTC", 1 + account as i128)));
    cluster.wires.slow_down("second", 25);
    let began = Instant::now();
    let outcome = submitter.submit(Batch { id: 1, after: None, rows: changes(&lines) }).await;
    assert_eq!(outcome, cluster.book(BatchId(1), &lines));
    assert!(began.elapsed() > 2 * settings.attempt_timeout);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_the_leader_has_lost_is_sent_again() {
    let mut cluster = Cluster::start(1).await;
    cluster.leader().await;
    let submitter = cluster.other_submitter();
    let batch = submitter.open_batch(BatchId(1), None, Kind::Changes);
    sleep(Duration::from_secs(1)).await;
    cluster.wires.forget_connections("second");
    assert_eq!(batch.close().await, cluster.book(BatchId(1), &[]));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_never_reaches_the_leader_is_soon_sent_again() {
    let mut cluster = Cluster::start(1).await;
    cluster.leader().await;
    let submitter = cluster.other_submitter();
    let submit = |id| submitter.submit(Batch { id, after: None, rows: changes(&[]) });
    // These leave idle connections for both the next ticket and the next request.
    for (id, outcome) in (1..).zip(join_all((1..=3).map(submit)).await) {
        assert_eq!(outcome, cluster.book(BatchId(id), &[]));
    }
    sleep(PAUSE).await;
    cluster.wires.forget_connections("second");
    let began = Instant::now();
    assert_eq!(submit(4).await, cluster.book(BatchId(4), &[]));
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_lost_after_its_status_line_is_soon_asked_for_again() {
    // Some of these cuts fall between the status line and the answer.
    for delays in 1..=12 {
        let mut cluster = Cluster::start(3).await;
        cluster.expect_all_level().await;
        let submitter = cluster.other_submitter();
        let submit = |id| submitter.submit(Batch { id, after: None, rows: changes(&[]) });
        assert_eq!(submit(1).await, cluster.book(BatchId(1), &[]));
        cluster.wires.delay_all(PAUSE / 5);
        let began = Instant::now();
        let cut = async {
            sleep(delays * PAUSE / 5 + Duration::from_millis(5)).await;
            cluster.wires.forget_connections("second");
        };
        let (outcome, ()) = tokio::join!(submit(2), cut);
        assert_eq!(outcome, cluster.book(BatchId(2), &[]));
        assert!(began.elapsed() < Duration::from_secs(15), "{delays}: {:?}", began.elapsed());
    }
}

/// That its id is saved does not mean that its answer is due.
#[tokio::test(start_paused = true)]
async fn a_repeat_whose_answer_is_slow_is_sent_once() {
    let mut cluster = Cluster::start(1).await;
    let lines = [(1, "BTC", 1)];
    let (saved, submitter) = (cluster.save(BatchId(1), &lines).await, cluster.other_submitter());
    let entries_for_a_repeat = async |disk_time| {
        let ticket = async || cluster.request(BatchId(2), changes(&[])).await.attempt.ticket;
        let before = ticket().await;
        *cluster.machines[0].disk_time.lock() = disk_time;
        assert_eq!(
            submitter.submit(Batch { id: 1, after: None, rows: changes(&lines) }).await,
            saved
        );
        *cluster.machines[0].disk_time.lock() = Duration::ZERO;
        sleep(Duration::from_secs(10)).await;
        ticket().await - before
    };
    let quick = entries_for_a_repeat(Duration::ZERO).await;
    for disk_ms in [300, 500, 700, 1500] {
        assert_eq!(entries_for_a_repeat(Duration::from_millis(disk_ms)).await, quick, "{disk_ms}");
    }
}
