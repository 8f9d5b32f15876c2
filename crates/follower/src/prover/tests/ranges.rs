//! Proof servers that each hold one of the mock ledger's two slices.

use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use rootbook_io::{Inline, Job, Lane, Workers};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{CallError, Member, Part, Peer, Role, Roster};

use super::*;
use crate::prover::routing::share::{Frames, Question, Share, frames, split_id};

/// `prover-1`, which users ask, holds slice 0. `prover-2` and `prover-3` hold slice 1.
fn ranged(ledger: &Ledger, name: &str) -> Transport {
    let transport = transport(&ledger.network, name);
    let mut members = transport.roster().members()[..1].to_vec();
    members.extend([(1, "0-0"), (2, "1-1"), (3, "1-1")].map(|(number, slices)| Member {
        name: format!("prover-{number}"),
        role: Role::Prover,
        key: [10 + number; 32],
        address: Some(format!("prover-{number}:1")),
        public_url: None,
        part: Some(Part { slices: slices.parse().unwrap(), of: None }),
    }));
    transport.set_roster(Roster::new(members).unwrap());
    transport
}

async fn start(ledger: &Ledger, number: u16, mut settings: Settings) -> Running {
    settings.routing.timeout_ms = 60_000;
    start_on(ledger, number, Host::inline(MemoryDisk::new()), settings).await
}

async fn start_on(ledger: &Ledger, number: u16, host: Host, mut settings: Settings) -> Running {
    let transport = ranged(ledger, &format!("prover-{number}"));
    settings.public_address = format!("localhost:{}", 80 + number);
    settings.replica.slices = transport.roster().named(transport.name()).unwrap().slices();
    let running = Running::spawn_on(ledger, transport, host, settings);
    // It is ready only once the other range has a holder.
    eventually(async || running.server.root(None, 0, Duration::ZERO).await.ok()).await;
    running
}

/// Stands in for `prover-2`, and gives every question the answer that `answer` makes of it.
async fn impostor<F: Future<Output = Vec<u8>> + Send + 'static>(
    ledger: &Ledger,
    answer: impl Fn(Question) -> F + Clone + Send + Sync + 'static,
) {
    let handler = move |_, request| {
        let answer = answer.clone();
        std::future::ready(rootbook_rpc::upgrade(request, async move |stream| {
            let (sink, frames) = frames(stream).split();
            let replies = frames.map(|message| {
                let (id, question) = split_id(message.unwrap().freeze()).unwrap();
                let share = answer(Question::decode(&question).unwrap());
                async move { Ok(Bytes::from([&id.to_be_bytes(), &share.await[..]].concat())) }
            });
            replies.buffer_unordered(1000).forward(sink).await.unwrap();
        }))
    };
    let server = ranged(ledger, "prover-2").listen().await.unwrap();
    tokio::spawn(server.serve(handler, CancellationToken::new()));
}

async fn connect(holder: &Peer) -> Result<Frames, CallError> {
    holder.upgrade("/v1/shares?heartbeat_ms=50", Duration::from_secs(60)).await.map(frames)
}

/// The next answer that is not a heartbeat.
async fn next_answer(frames: &mut Frames) -> (u64, Bytes) {
    loop {
        if let Some(answer) = split_id(frames.next().await.unwrap().unwrap().freeze()) {
            return answer;
        }
    }
}

async fn share_from(holder: Peer, question: Question) -> Vec<u8> {
    let mut frames = connect(&holder).await.unwrap();
    frames.send(question.encode(1, true)).await.unwrap();
    next_answer(&mut frames).await.1.to_vec()
}

fn question(batch: BatchNumber, accounts: impl IntoIterator<Item = u64>) -> Question {
    Question { batch, at_least: batch, tags: request(None, accounts).tags }
}

fn accounts_in(slice: usize) -> impl Iterator<Item = u64> + Clone {
    (0..ACCOUNTS).filter(move |&number| slicing().slice_of(&tag(number).path()) == slice)
}

#[tokio::test]
async fn any_server_gives_one_proof_for_tags_in_any_ranges() {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    let servers = [start(&ledger, 1, patient()).await, start(&ledger, 2, patient()).await];
    for Running { server, .. } in &servers {
        let one_each = [0, 1].map(|slice| accounts_in(slice).take(1).collect());
        for accounts in one_each.into_iter().chain([vec![9, 2, 1, 9, 0, 3], (0..1000).collect()]) {
            for batch in [None, Some(10), Some(11), Some(60)] {
                let answer =
                    server.fetch(&request(batch.map(BatchNumber), accounts.clone())).await.unwrap();
                assert_eq!(
                    (answer.batch, answer.stale),
                    (BatchNumber(batch.unwrap_or(110)), false)
                );
                check(&ledger, &answer, accounts.clone());
            }
        }
    }
}

#[tokio::test]
async fn through_bursts_a_routed_answer_is_fresh_and_at_most_two_batches_behind() {
    let mut ledger = Ledger::start().await;
    let front = start(&ledger, 1, patient()).await;
    let _holder = start(&ledger, 2, patient()).await;
    for burst in 1..=8 {
        ledger.publish(burst).await;
        let head = ledger.headers.last().unwrap().batch;
        let answer = front.server.fetch(&request(None, 0..20)).await.unwrap();
        assert!(!answer.stale && answer.batch + 2 >= head);
        check(&ledger, &answer, 0..20);
        assert_eq!(front.server.fetch_caught_up(&request(None, 0..20)).await.unwrap().batch, head);
    }
}

#[tokio::test]
async fn a_range_with_no_holder_left_is_refused_and_the_others_are_still_served() {
    let ledger = Ledger::start().await;
    let Running { server, .. } = start(&ledger, 1, patient()).await;
    let holders = [start(&ledger, 2, patient()).await, start(&ledger, 3, patient()).await];
    for holder in holders {
        for _ in 0..10 {
            check(&ledger, &server.fetch(&request(None, 0..20)).await.unwrap(), 0..20);
        }
        holder.stop().await;
    }
    assert!(matches!(server.fetch(&request(None, 0..20)).await, Err(FetchError::Unavailable(_))));
    check(&ledger, &server.fetch(&request(None, accounts_in(0))).await.unwrap(), accounts_in(0));
}

#[tokio::test]
async fn a_holder_that_is_silent_or_lies_is_passed_over() {
    for is_silent in [true, false] {
        let ledger = Ledger::start().await;
        let mut settings = patient();
        settings.routing.shun_ms = 0;
        let Running { server, .. } = start(&ledger, 1, settings).await;
        let _honest = start(&ledger, 3, patient()).await;
        let honest = ranged(&ledger, "prover-2").peer("prover-3");
        let questions = Arc::new(std::sync::atomic::AtomicU64::new(0));
        let counted = questions.clone();
        impostor(&ledger, move |question| {
            counted.fetch_add(1, SeqCst);
            let call = share_from(honest.clone(), question);
            async move {
                if is_silent {
                    std::future::pending().await
                }
                let mut share = call.await;
                // The last byte of the first balance.
                share[65] ^= 1;
                share
            }
        })
        .await;
        while questions.load(SeqCst) < 3 {
            check(&ledger, &server.fetch(&request(None, 0..20)).await.unwrap(), 0..20);
        }
    }
}

#[tokio::test]
async fn a_holder_that_is_behind_sets_the_root_and_is_stale_from_three_batches_on() {
    let mut ledger = Ledger::start().await;
    let Running { server, transport, .. } = start(&ledger, 1, patient()).await;
    let _honest = start(&ledger, 3, patient()).await;
    // The users' server knows only of a holder that is stuck at batch 0.
    stuck_holder(&ledger).await;
    let mut members = transport.roster().members().to_vec();
    members.pop();
    transport.set_roster(Roster::new(members).unwrap());

    for head in 1..=4 {
        ledger.publish(1).await;
        // It waits for that batch. An answer there would make every later one at batch 0 stale.
        let named = server.fetch(&request(Some(BatchNumber(head)), 0..20)).await;
        assert!(matches!(named, Err(FetchError::Unavailable(_))));
        let answer = server.fetch(&request(None, 0..20)).await.unwrap();
        assert_eq!((answer.batch, answer.stale), (BatchNumber(0), head > 2));
        check(&ledger, &answer, 0..20);
    }
    for batch in (1..=4).map(BatchNumber) {
        let own = server.fetch(&request(Some(batch), accounts_in(0))).await.unwrap();
        assert_eq!((own.batch, own.stale), (batch, false));
    }
}

/// Stands in for a holder that has only batch 0.
async fn stuck_holder(ledger: &Ledger) {
    let honest = ranged(ledger, "prover-2").peer("prover-3");
    impostor(ledger, move |question| {
        let honest = honest.clone();
        async move {
            match question.batch {
                BatchNumber(0) => share_from(honest, question).await,
                _ => vec![0; 9],
            }
        }
    })
    .await;
}

#[tokio::test]
async fn no_fresh_answer_is_older_than_an_earlier_answer() {
    let mut ledger = Ledger::start().await;
    let Running { server, transport, .. } = start(&ledger, 1, patient()).await;
    let twin = start(&ledger, 3, patient()).await;
    stuck_holder(&ledger).await;
    ledger.publish(1).await;
    twin.server.fetch(&request(Some(BatchNumber(1)), accounts_in(1))).await.unwrap();
    assert_eq!(server.fetch_caught_up(&request(None, 0..20)).await.unwrap().batch, 1);
    let ask = async || {
        let answer = server.fetch(&request(None, 0..20)).await.unwrap();
        (answer.batch.0, answer.stale)
    };
    for _ in 0..20 {
        assert_eq!(ask().await, (1, false));
    }
    let mut members = transport.roster().members().to_vec();
    members.pop();
    transport.set_roster(Roster::new(members).unwrap());
    assert_eq!(ask().await, (0, true));
}

#[tokio::test]
async fn no_fresh_answer_is_older_than_an_earlier_answer_at_a_named_batch() {
    let mut ledger = Ledger::start().await;
    let Running { server, transport, .. } = start(&ledger, 1, patient()).await;
    let _twin = start(&ledger, 3, patient()).await;
    stuck_holder(&ledger).await;
    let mut members = transport.roster().members().to_vec();
    members.pop();
    transport.set_roster(Roster::new(members).unwrap());
    ledger.publish(1).await;
    server.fetch(&request(Some(BatchNumber(1)), accounts_in(0))).await.unwrap();
    let answer = server.fetch(&request(None, accounts_in(1))).await.unwrap();
    assert_eq!((answer.batch.0, answer.stale), (0, true));
}

#[tokio::test]
async fn no_fresh_answer_is_older_than_an_earlier_answer_at_the_newest_cosigned_root() {
    let mut ledger = Ledger::start().await;
    let Running { server, transport, .. } = start(&ledger, 1, patient()).await;
    let _twin = start(&ledger, 3, patient()).await;
    stuck_holder(&ledger).await;
    let mut members = transport.roster().members().to_vec();
    members.pop();
    transport.set_roster(Roster::new(members).unwrap());
    ledger.publish(2).await;
    // No other call may show a later batch than 0 meanwhile.
    let peer = ranged(&ledger, "ledger-1").peer("prover-1");
    let status = async || peer.get("/v1/status").json::<NodeStatus>().await.unwrap();
    eventually(async || (status().await.batch == Some(BatchNumber(2))).then_some(())).await;
    ledger.cosign(0).await;
    server.root(Some(BatchNumber(0)), 1, PATIENCE).await.unwrap();
    ledger.cosign(1).await;
    let own = request(None, accounts_in(0));
    let cosigned = async || server.fetch_cosigned(&own, None).await.unwrap().checked.answer.batch;
    eventually(async || (cosigned().await == 1).then_some(())).await;
    let answer = server.fetch(&request(None, accounts_in(1))).await.unwrap();
    assert_eq!((answer.batch.0, answer.stale), (0, true));
}

#[tokio::test]
async fn a_holder_that_lags_does_not_hide_a_twin_that_is_slow() {
    let mut ledger = Ledger::start().await;
    let Running { server, .. } = start(&ledger, 1, patient()).await;
    let disk = Arc::new(SlowDisk::default());
    let host = Host { workers: disk.clone(), ..Host::inline(MemoryDisk::new()) };
    let twin = start_on(&ledger, 3, host, patient()).await;
    stuck_holder(&ledger).await;
    ledger.publish(1).await;
    twin.server.fetch(&request(Some(BatchNumber(1)), accounts_in(1))).await.unwrap();
    disk.0.store(true, SeqCst);
    let answer = server.fetch(&request(Some(BatchNumber(1)), 0..ACCOUNTS)).await.unwrap();
    check(&ledger, &answer, 0..ACCOUNTS);
}

#[tokio::test]
async fn a_holder_that_was_stuck_is_waited_for_again_once_it_has_moved() {
    let mut ledger = Ledger::start().await;
    let Running { server, transport, .. } = start(&ledger, 1, patient()).await;
    let _honest = start(&ledger, 3, patient()).await;
    let honest = ranged(&ledger, "prover-2").peer("prover-3");
    let is_stuck = Arc::new(AtomicBool::new(true));
    let watched = is_stuck.clone();
    // Once it is no longer stuck at batch 0, it has batch 1, and gets batch 2 if it may wait.
    impostor(&ledger, move |question| {
        let (honest, newest) = (honest.clone(), u8::from(!watched.load(SeqCst)));
        async move {
            if question.batch.0 <= newest.into() || (newest == 1 && question.at_least == 2) {
                return share_from(honest, question).await;
            }
            [&[0; 8][..], &[newest]].concat()
        }
    })
    .await;
    let mut members = transport.roster().members().to_vec();
    members.pop();
    transport.set_roster(Roster::new(members).unwrap());

    ledger.publish(1).await;
    assert_eq!(server.fetch_caught_up(&request(None, 0..20)).await.unwrap().batch, 0);
    let checked = server.fetch_attested(&request(None, 0..20), 0, Duration::ZERO).await.unwrap();
    assert_eq!(checked.attested.header.header, ledger.headers[0]);
    is_stuck.store(false, SeqCst);
    ledger.publish(1).await;
    assert_eq!(server.fetch_caught_up(&request(None, 0..20)).await.unwrap().batch, 2);
}

#[tokio::test]
async fn a_holder_never_routes_and_serves_only_proof_servers() {
    let ledger = Ledger::start().await;
    let _servers = [start(&ledger, 1, patient()).await, start(&ledger, 2, patient()).await];
    let holder = |caller| ranged(&ledger, caller).peer("prover-1");
    let ask = async |slice| {
        let answer =
            share_from(holder("prover-3"), question(BatchNumber(0), accounts_in(slice))).await;
        let share = Share::decode(&answer, &question(BatchNumber(0), accounts_in(slice)).tags);
        share.map(|it| it.batch()).map_err(|refusal| refusal.status.as_u16())
    };
    assert_eq!([ask(0).await, ask(1).await], [Ok(BatchNumber::GENESIS), Err(503)]);
    let refused = connect(&holder("ledger-1")).await.err();
    assert!(matches!(refused, Some(CallError::Refused(it)) if it.status.as_u16() == 403));
}

#[tokio::test]
async fn a_question_that_waits_holds_up_no_other_and_can_be_withdrawn() {
    let mut ledger = Ledger::start().await;
    let settings = Settings { batch_wait_ms: 60_000, requests_at_once: 3, ..patient() };
    let _holder = start(&ledger, 2, settings).await;
    let mut frames = connect(&ranged(&ledger, "prover-1").peer("prover-2")).await.unwrap();
    for (id, batch) in [(1, 1), (2, 1), (3, 0)] {
        frames
            .send(question(BatchNumber(batch), accounts_in(1).take(1)).encode(id, true))
            .await
            .unwrap();
    }
    assert_eq!(next_answer(&mut frames).await.0, 3);

    frames.send(Bytes::copy_from_slice(&1u64.to_be_bytes())).await.unwrap();
    // There is room for these only if the withdrawn one has given up its place.
    for (id, batch) in [(4, 1), (5, 0)] {
        frames
            .send(question(BatchNumber(batch), accounts_in(1).take(1)).encode(id, true))
            .await
            .unwrap();
    }
    let (id, answer) = next_answer(&mut frames).await;
    assert!(
        id == 5
            && Share::decode(&answer, &question(BatchNumber(0), accounts_in(1).take(1)).tags)
                .is_ok()
    );
    ledger.publish(1).await;
    let mut late = [next_answer(&mut frames).await.0, next_answer(&mut frames).await.0];
    late.sort();
    assert_eq!(late, [2, 4]);
}

const SILENCE: Duration = Duration::from_millis(500);

/// While it is set, each job for the disk takes three times [`SILENCE`].
#[derive(Default)]
struct SlowDisk(AtomicBool);

impl Workers for SlowDisk {
    fn spawn(&self, lane: Lane, job: Job) {
        if lane == Lane::Disk && self.0.load(SeqCst) {
            tokio::spawn(async {
                sleep(3 * SILENCE).await;
                job()
            });
        } else {
            job()
        }
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task)
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

async fn impatient_front(ledger: &Ledger) -> Running {
    let mut settings = patient();
    settings.routing.timeout_ms = SILENCE.as_millis() as u64;
    start_on(ledger, 1, Host::inline(MemoryDisk::new()), settings).await
}

/// The time-out once covered the holder's work, so a root that took longer got 503 every time.
#[tokio::test]
async fn a_holder_is_waited_for_as_long_as_it_works_on_its_share() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let (front, disk) = (impatient_front(&ledger).await, Arc::new(SlowDisk::default()));
    let host = Host { workers: disk.clone(), ..Host::inline(MemoryDisk::new()) };
    let _holder = start_on(&ledger, 2, host, patient()).await;
    disk.0.store(true, SeqCst);
    let fetch = async || front.server.fetch(&request(Some(BatchNumber(1)), 0..ACCOUNTS)).await.ok();
    check(&ledger, &eventually(fetch).await, 0..ACCOUNTS);
}

#[tokio::test]
async fn the_only_holder_is_given_up_on_once_it_is_silent() {
    let ledger = Ledger::start().await;
    let front = impatient_front(&ledger).await;
    impostor(&ledger, |_| std::future::pending()).await;
    let refused = front.server.fetch(&request(Some(BatchNumber(0)), 0..20)).await;
    assert!(matches!(refused, Err(FetchError::Unavailable(_))));
}

/// They share one key, and each keeps a connection for every event loop.
#[tokio::test]
async fn a_holder_has_connections_for_many_copies_of_another_server() {
    let ledger = Ledger::start().await;
    let _holder = start(&ledger, 2, patient()).await;
    let holder = ranged(&ledger, "prover-1").peer("prover-2");
    let mut links = Vec::new();
    for _ in 0..20 * 16 {
        links.push(connect(&holder).await.expect("it is let in"));
    }
}

/// A balancer once kept sending users to a server that could answer only half of them.
#[tokio::test]
async fn a_server_is_ready_only_while_it_reaches_every_range() {
    let ledger = Ledger::start().await;
    let Running { server, .. } = start(&ledger, 1, patient()).await;
    let unready = async || server.ready().await.err().map(|refusal| refusal.to_string());
    assert_eq!(unready().await.unwrap(), "no server that holds slice 1 answers");
    impostor(&ledger, |_| std::future::pending()).await;
    let holder = start(&ledger, 3, patient()).await;
    eventually(async || server.ready().await.ok()).await;
    holder.stop().await;
    eventually(unready).await;
}
