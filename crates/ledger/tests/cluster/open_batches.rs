//! Batches whose rows come ahead of their close, sent frame by frame as any client might.

use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rootbook_client::submit::api::{Answer, Held, MIN_TERM_HEADER, Ticket, TicketQuery};
use rootbook_client::submit::frames::{Close, Frame, Open, SubmitName};
use rootbook_client::submit::{
    Batch, ChunkBuilder, ChunkTable, Kind, Outcome, Reason, Row, RowsChunk, Sign,
};
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::{Body, CallError, Route, StatusCode};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::books::{Line, asset, changes, rows};
use crate::harness::{Cluster, MAX_ROWS};

const MOMENT: Duration = Duration::from_millis(5);

/// A submit, with its rows cut beforehand.
struct Submit {
    open: Open,
    chunks: Vec<RowsChunk>,
    close: Close,
}

/// One request, whose body is still being written.
struct Attempt {
    frames: UnboundedSender<Frame>,
    answer: JoinHandle<Result<Answer, CallError>>,
}

async fn ticket(cluster: &Cluster, id: BatchId) -> Ticket {
    let leader = cluster.peer(cluster.leader().await);
    leader.post_json(Route::Ticket.path(), &TicketQuery { id, term: None }).json().await.unwrap()
}

fn deposits(count: u64, amount: i128) -> Vec<Line> {
    (0..count).map(|account| (account, "BTC", amount)).collect()
}

fn outcome(answer: Answer) -> Outcome {
    match answer {
        Answer::Saved { batch, root, .. } => Outcome::Saved { batch: batch.0, root },
        Answer::Rejected { reason } => Outcome::Rejected(reason),
        Answer::Retry => panic!("the attempt decided nothing"),
    }
}

impl Submit {
    /// With ten rows to a chunk.
    async fn new(cluster: &Cluster, id: BatchId, lines: &[Line]) -> Self {
        Self::cut(cluster, id, Kind::Changes, lines.chunks(10)).await
    }

    async fn cut(
        cluster: &Cluster,
        id: BatchId,
        kind: Kind,
        runs: impl Iterator<Item = &[Line]>,
    ) -> Self {
        let (mut builder, mut table) = (ChunkBuilder::new(kind), ChunkTable::default());
        let mut chunks = Vec::new();
        for run in runs {
            for &(account, name, amount) in run {
                let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
                let (account, amount) = (&account.to_string(), amount.unsigned_abs());
                builder.push(Row { account, asset: asset(name), sign, amount }).unwrap();
            }
            chunks.push(builder.take().pack());
            table.push(chunks.last().unwrap());
        }
        let (Ticket { ticket, term, .. }, digest) = (ticket(cluster, id).await, table.digest(kind));
        let rows = table.rows();
        Self {
            open: Open { id, term, kind, submit: SubmitName(*digest.first_chunk().unwrap()) },
            chunks,
            close: Close {
                ticket,
                rows,
                digest,
                closed_ms: Some(0),
                after: None,
                after_rows: None,
            },
        }
    }

    /// Sends the open, and those chunks.
    async fn begin(&self, cluster: &Cluster, chunks: std::ops::Range<usize>) -> Attempt {
        let (frames, sent) = unbounded::<Frame>();
        let body = Body::stream(sent.map(|frame| Ok(frame.encode())));
        let call = cluster.peer(cluster.leader().await).post(Route::SubmitFrames.path(), body);
        let answer = tokio::spawn(call.timeout(Duration::from_secs(600)).json());
        let attempt = Attempt { frames, answer };
        attempt.send(Frame::Open(self.open));
        attempt.trickle(&self.chunks[chunks]).await;
        attempt
    }

    /// Sends the chunks from `first` on, and the close.
    async fn finish(&self, attempt: Attempt, first: usize) -> Result<Outcome, Option<StatusCode>> {
        attempt.trickle(&self.chunks[first..]).await;
        attempt.send(Frame::Close(self.close));
        attempt.end().await.map(outcome)
    }

    fn held(&self, rows: u32) -> Option<Held> {
        Some(Held { submit: self.open.submit, rows })
    }
}

impl Attempt {
    fn send(&self, frame: Frame) {
        let _may_be_refused_already = self.frames.unbounded_send(frame);
    }

    async fn trickle(&self, chunks: &[RowsChunk]) {
        for chunk in chunks {
            self.send(Frame::Rows(chunk.clone()));
            sleep(MOMENT).await;
        }
    }

    async fn end(self) -> Result<Answer, Option<StatusCode>> {
        drop(self.frames);
        self.answer.await.unwrap().map_err(|error| error.status())
    }
}

/// Few accounts and amounts near their balances, so that sums dip below zero on the way.
fn random_lines(random: &mut SmallRng, kind: Kind) -> Vec<Line> {
    let (count, accounts) = (random.random_range(0..120), random.random_range(1..400));
    let mut lines = Vec::new();
    for _ in 0..count {
        let name = ["BTC", "BTC", "ETH", "A", "Z"][random.random_range(0..5)];
        let (account, amount) = (random.random_range(0..accounts), random.random_range(0..300));
        lines.push((account, name, amount));
        if kind == Kind::Changes && random.random_bool(0.7) {
            lines.push((account, name, -amount - i128::from(random.random_bool(0.01))));
        }
    }
    if kind == Kind::Balances && random.random_bool(0.7) {
        lines.sort();
        lines.dedup_by_key(|(account, name, _)| (*account, *name));
    }
    lines.shuffle(random);
    lines
}

#[tokio::test(start_paused = true)]
async fn streamed_and_whole_batches_give_the_same_headers_and_refusals_however_they_are_cut() {
    compare_with_whole_batches(Cluster::start(3).await, 1).await;
}

/// A lone node has no peer to take a result from, so each is its workers' own.
#[tokio::test(start_paused = true)]
async fn split_nodes_give_the_same_headers_and_refusals_with_any_number_of_workers() {
    for (workers, seed) in [&[1][..], &[2], &[3], &[4], &[0, 1, 2, 3, 4]].into_iter().zip(2..) {
        let mut split = Cluster::found_split(workers);
        split.start_all().await;
        compare_with_whole_batches(split, seed).await;
    }
}

async fn compare_with_whole_batches(streamed: Cluster, seed: u64) {
    let mut whole = Cluster::found_split(&[0]);
    whole.start_all().await;
    let (mut random, mut saved) = (SmallRng::seed_from_u64(seed), 0);
    for id in (1..=150).map(BatchId) {
        let kind = if random.random_bool(0.25) { Kind::Balances } else { Kind::Changes };
        let lines = random_lines(&mut random, kind);
        let expected = whole.submit(id, rows(kind, &lines)).await;
        saved += u64::from(matches!(expected, Outcome::Saved { .. }));

        let cut_odds = [0.02, 0.2, 1.0][random.random_range(0..3)];
        let runs = Vec::from_iter(lines.chunk_by(|_, _| !random.random_bool(cut_odds)));
        let submit = Submit::cut(&streamed, id, kind, runs.into_iter()).await;
        let paced = random.random_range(0..=submit.chunks.len());
        let attempt = submit.begin(&streamed, 0..paced).await;
        submit.chunks[paced..].iter().for_each(|chunk| attempt.send(Frame::Rows(chunk.clone())));
        assert_eq!(submit.finish(attempt, submit.chunks.len()).await, Ok(expected), "id {id}");
    }
    assert!((50..140).contains(&saved), "both must happen, but {saved} were saved");
    let headers = whole.headers(0).await;
    assert_eq!(headers.len() as u64, saved + 1);
    for node in streamed.nodes() {
        streamed.until(node, "level", |status| status.node.batch == Some(BatchNumber(saved))).await;
        assert_eq!(streamed.headers(node).await, headers);
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_batch_carries_on_under_the_next_leader_from_any_chunk() {
    let mut cluster = Cluster::start(3).await;
    for sent in 1..=5 {
        let (id, lines) = (sent as u64, deposits(50, sent as i128));
        let mut submit = Submit::new(&cluster, BatchId(id), &lines).await;
        let first = submit.begin(&cluster, 0..sent).await;
        let old = cluster.leader().await;
        cluster.kill(old);
        assert!(first.end().await.is_err());

        let ticket = ticket(&cluster, BatchId(id)).await;
        assert_eq!(ticket.held, submit.held(10 * sent as u32));
        submit.open.term = ticket.term;
        let second = submit.begin(&cluster, 0..0).await;
        assert_eq!(submit.finish(second, sent).await, Ok(cluster.book(BatchId(id), &lines)));
        cluster.boot(old);
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_seals_a_close_and_answers_without_the_rows() {
    let mut cluster = Cluster::found(3);
    cluster.hashing_time = Duration::from_millis(100);
    cluster.start_all().await;
    let lines = deposits(30, 1);
    let mut submit = Submit::new(&cluster, BatchId(1), &lines).await;
    let first = submit.begin(&cluster, 0..3).await;
    first.send(Frame::Close(submit.close));
    sleep(MOMENT).await;
    let old = cluster.leader().await;
    cluster.kill(old);
    let saved = cluster.book(BatchId(1), &lines);
    cluster.expect_level(cluster.others(old)[0]).await;

    let ticket = ticket(&cluster, BatchId(1)).await;
    assert_eq!(ticket.held, submit.held(30));
    submit.open.term = ticket.term;
    assert_eq!(submit.finish(submit.begin(&cluster, 0..0).await, 3).await, Ok(saved));
}

/// Only the exchange knows of the first header, so nothing may be signed before it calls.
#[tokio::test(start_paused = true)]
async fn a_close_that_old_disks_bring_back_gets_no_second_header() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let (leader, lost) =
        (cluster.leader().await, Submit::new(&cluster, BatchId(2), &deposits(5, 1)).await);
    let attempt = lost.begin(&cluster, 0..0).await;
    cluster.others(leader).into_iter().for_each(|node| cluster.kill(node));
    attempt.send(Frame::Rows(lost.chunks[0].clone()));
    attempt.send(Frame::Close(lost.close));
    sleep(MOMENT).await;
    cluster.kill(leader);
    let old_disks = Vec::from_iter(cluster.machines.iter().map(|it| it.disk.image()));
    let old_store = cluster.store.contents();

    for node in cluster.others(leader) {
        let name = cluster.machines[leader].name.clone();
        cluster.machines[node].settings.consensus.absent_voters = vec![name];
        cluster.boot(node);
        cluster.machines[node].settings.consensus.absent_voters.clear();
    }
    let exchange = cluster.other_submitter();
    let saved = exchange.submit(Batch { id: 2, after: Some(1), rows: changes(&deposits(5, 2)) });
    assert!(matches!(saved.await, Outcome::Saved { batch: 2, .. }));
    let seen = exchange.newest_header().unwrap();
    drop(exchange);

    cluster.others(leader).into_iter().for_each(|node| cluster.kill(node));
    for (machine, image) in cluster.machines.iter_mut().zip(old_disks) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.put_in_store(&old_store);
    cluster.start_all().await;
    sleep(Duration::from_secs(5)).await;
    cluster.expect_all_level().await;
    cluster.submitter.remember(seen);
    assert!(matches!(cluster.submit(BatchId(3), changes(&[])).await, Outcome::Unknown { .. }));
}

#[tokio::test(start_paused = true)]
async fn closes_that_a_power_cut_left_unsealed_are_saved_by_their_retries() {
    for voters in [1, 3] {
        let mut cluster = Cluster::found(voters);
        cluster.hashing_time = Duration::from_millis(100);
        cluster.start_all().await;
        let pipeline = cluster.pipeline(3);
        sleep(10 * MOMENT).await;
        cluster.kill_all();
        cluster.start_all().await;
        pipeline.await;
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_call_for_a_ticket_is_answered_by_whoever_leads_next() {
    let mut cluster = Cluster::start(3).await;
    let (old, term) = (cluster.leader().await, ticket(&cluster, BatchId(1)).await.term);
    let hold = |node| {
        let call = cluster
            .peer(node)
            .post_json(Route::Ticket.path(), &TicketQuery { id: BatchId(1), term: None });
        let call = call.header(MIN_TERM_HEADER, term + 1).timeout(Duration::from_secs(60));
        tokio::spawn(call.json::<Ticket>())
    };
    let held = Vec::from_iter(cluster.others(old).into_iter().map(hold));
    sleep(Duration::from_secs(1)).await;
    assert!(!held.iter().any(JoinHandle::is_finished));
    cluster.kill(old);
    let (first, _, other) = futures::future::select_all(held).await;
    assert_eq!(first.unwrap().unwrap().term, ticket(&cluster, BatchId(1)).await.term);
    let refused = other.into_iter().next().unwrap().await.unwrap().unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::SERVICE_UNAVAILABLE));
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_stalls_holds_up_nobody_and_is_told_so() {
    let mut cluster = Cluster::start(3).await;
    let stalled = Submit::new(&cluster, BatchId(1), &deposits(50, 1)).await;
    let attempt = stalled.begin(&cluster, 0..3).await;
    let began = Instant::now();
    let _ = cluster.save(BatchId(1), &deposits(40, 2)).await;
    assert!(began.elapsed() < 2 * MOMENT);
    sleep(Duration::from_secs(11)).await;
    assert_eq!(attempt.end().await, Err(Some(StatusCode::REQUEST_TIMEOUT)));
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn two_slow_writers_both_finish_at_their_first_attempt() {
    let mut cluster = Cluster::start(3).await;
    let (ours, theirs) = (deposits(50, 1), deposits(50, 2));
    let (first, second) = (
        Submit::new(&cluster, BatchId(2), &ours).await,
        Submit::new(&cluster, BatchId(1), &theirs).await,
    );
    let attempts = [first.begin(&cluster, 0..2).await, second.begin(&cluster, 0..2).await];
    for _ in 0..10 {
        sleep(Duration::from_secs(9)).await;
        attempts.iter().for_each(|attempt| attempt.send(Frame::KeepAlive));
    }
    let [holding, waiting] = attempts;
    assert_eq!(second.finish(waiting, 2).await, Ok(cluster.book(BatchId(1), &theirs)));
    assert_eq!(first.finish(holding, 2).await, Ok(cluster.book(BatchId(2), &ours)));
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_request_has_ended_waits_a_while_and_is_then_dropped() {
    let mut cluster = Cluster::start(3).await;
    let lines = deposits(50, 1);
    let submit = Submit::new(&cluster, BatchId(1), &lines).await;
    assert_eq!(submit.begin(&cluster, 0..3).await.end().await, Err(Some(StatusCode::BAD_REQUEST)));
    sleep(Duration::from_secs(9)).await;
    assert_eq!(ticket(&cluster, BatchId(1)).await.held, submit.held(30));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(ticket(&cluster, BatchId(1)).await.held, None);
    let from_the_middle = submit.begin(&cluster, 0..0).await;
    assert_eq!(submit.finish(from_the_middle, 3).await, Err(Some(StatusCode::CONFLICT)));
    let from_the_start = submit.begin(&cluster, 0..0).await;
    assert_eq!(submit.finish(from_the_start, 0).await, Ok(cluster.book(BatchId(1), &lines)));
}

#[tokio::test(start_paused = true)]
async fn outcome_ends_the_open_batch_of_its_id_and_no_other() {
    let mut cluster = Cluster::start(3).await;
    let (lines, fenced) = (deposits(50, 1), Outcome::Rejected(Reason::Fenced));
    for (asked, is_saved) in [(1, false), (7, true)] {
        let submit = Submit::new(&cluster, BatchId(1), &lines).await;
        let attempt = submit.begin(&cluster, 0..3).await;
        assert_eq!(cluster.other_submitter().outcome(BatchId(asked)).await, fenced);
        assert_eq!(ticket(&cluster, BatchId(1)).await.held, None);
        let expected = if is_saved { cluster.book(BatchId(1), &lines) } else { fenced.clone() };
        assert_eq!(submit.finish(attempt, 3).await, Ok(expected));
    }
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_writer_follows_its_own_cut_of_a_batch_that_another_has_cut_otherwise() {
    let mut cluster = Cluster::start(3).await;
    let lines = deposits(50, 1);
    let first = Submit::new(&cluster, BatchId(1), &lines).await;
    let saved = first.finish(first.begin(&cluster, 0..0).await, 0).await.unwrap();
    assert_eq!(saved, cluster.book(BatchId(1), &lines));
    assert_eq!(cluster.submit(BatchId(1), changes(&lines)).await, saved);
    let mut second = Submit::new(&cluster, BatchId(2), &lines).await;
    let after =
        rootbook_client::submit::request::After { id: BatchId(1), ticket: first.close.ticket };
    (second.close.after, second.close.after_rows) = (Some(after), Some(first.close.digest));
    assert_eq!(
        second.finish(second.begin(&cluster, 0..0).await, 0).await,
        Ok(cluster.book(BatchId(2), &lines))
    );
}

#[tokio::test(start_paused = true)]
async fn frames_that_make_no_sense_are_refused_and_change_nothing() {
    let mut cluster = Cluster::start(3).await;
    let submit = Submit::new(&cluster, BatchId(1), &deposits(50, 1)).await;
    let chunk = |change: fn(&mut RowsChunk)| {
        let mut chunk = submit.chunks[2].clone();
        change(&mut chunk);
        Frame::Rows(chunk)
    };
    for (frame, status) in [
        (Frame::Open(submit.open), 400),
        (Frame::Close(submit.close), 400),
        (Frame::Close(Close { ticket: 999, ..submit.close }), 400),
        (chunk(|it| it.first_row += 1), 400),
        (chunk(|it| it.bytes = vec![0; 5000].into()), 400),
        (chunk(|it| it.first_row = MAX_ROWS), 413),
    ] {
        let attempt = submit.begin(&cluster, 0..2).await;
        attempt.send(frame);
        assert_eq!(attempt.end().await.unwrap_err().unwrap(), status);
    }
    let _ = cluster.save(BatchId(1), &deposits(5, 3)).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn endless_opens_and_aborts_cost_no_disk() {
    let mut cluster = Cluster::start(3).await;
    let lines = Vec::from_iter((0..400).map(|n| (n * 7_919_311, "BTC", 1 << (n % 90))));
    let submit = Submit::cut(&cluster, BatchId(1), Kind::Changes, lines.chunks(200)).await;
    let mut used = Vec::new();
    for _ in 0..200 {
        let attempt = submit.begin(&cluster, 0..1).await;
        assert_eq!(ticket(&cluster, BatchId(1)).await.held, submit.held(200));
        attempt.send(Frame::Abort);
        assert!(attempt.end().await.is_err());
        used.push(cluster.machines[0].disk.used_bytes());
    }
    // The log grows until each checkpoint.
    let [first_peak, second_peak] =
        [&used[..100], &used[100..]].map(|it| *it.iter().max().unwrap());
    assert!(second_peak < first_peak + 10 * submit.chunks[0].bytes.len() as u64, "{used:?}");

    // The checkpoints have passed the ticket, which must still be the one that is issued.
    cluster.kill_all();
    cluster.start_all().await;
    assert_eq!(ticket(&cluster, BatchId(1)).await.ticket, submit.close.ticket);
    cluster.trade(1).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn an_auditor_sees_no_sign_of_an_open_batch() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    sleep(Duration::from_secs(5)).await;
    let leader = &cluster.machines[cluster.leader().await].name;
    let leader = cluster.transport("auditor").peer(leader);
    let look = async || {
        let paths = ["/v1/status", "/v1/seal", "/v1/head", "/v1/batches/2"];
        let answers = paths.map(|path| leader.get(path).bytes(1 << 20));
        Vec::from_iter(futures::future::join_all(answers).await.into_iter().map(Result::ok))
    };
    let before = look().await;
    let submit = Submit::new(&cluster, BatchId(2), &deposits(50, 1)).await;
    let _open = submit.begin(&cluster, 0..5).await;
    assert_eq!(ticket(&cluster, BatchId(2)).await.held, submit.held(50));
    assert_eq!(look().await, before);
    assert_eq!(before.iter().flatten().count(), 3);
}

#[tokio::test(start_paused = true)]
async fn only_a_backlog_of_rows_is_logged_ahead_of_the_seal_before_it() {
    let mut cluster = Cluster::found(3);
    cluster.hashing_time = 40 * MOMENT;
    cluster.machines.iter_mut().for_each(|machine| machine.settings.backlog_rows = 30);
    cluster.start_all().await;
    let lines = deposits(40, 1);
    let (first, second) = (
        Submit::new(&cluster, BatchId(1), &lines[..10]).await,
        Submit::new(&cluster, BatchId(2), &lines).await,
    );
    let closed = first.begin(&cluster, 0..1).await;
    closed.send(Frame::Close(first.close));

    let behind = second.begin(&cluster, 0..2).await;
    assert_eq!(ticket(&cluster, BatchId(2)).await.held, None);
    behind.trickle(&second.chunks[2..3]).await;
    assert_eq!(
        ticket(&cluster, BatchId(2)).await.held,
        Some(Held { submit: second.open.submit, rows: 30 })
    );
    assert!(!closed.answer.is_finished());

    assert_eq!(
        closed.answer.await.unwrap().map(outcome).ok(),
        Some(cluster.book(BatchId(1), &lines[..10]))
    );
    assert_eq!(second.finish(behind, 3).await, Ok(cluster.book(BatchId(2), &lines)));
}
