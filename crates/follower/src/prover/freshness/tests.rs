//! The rule against mock ledger nodes, whose answers a test sets, holds back or refuses.

use std::num::NonZero;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesOrdered;
use rootbook_io::{Network, Pipes, Tcp};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::newest::{
    ALLOWANCE_HEADER, LOOK_HEADER, LOOKERS_HEADER, Look, LookAllowance, Lookers, VOTERS_HEADER,
};
use rootbook_rpc::{Member, Refusal, Request, Roster, reply};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::Mood::{Answering, Delayed, Far, Refusing};
use super::*;

mod slow_anchor;

/// Fewer than a test's sockets allow, so that the limit shows.
const ROUNDS_PER_S: NonZero<u32> = NonZero::new(1_000).unwrap();
/// For rounds that must succeed, however busy the machine.
const LONG: Duration = Duration::from_secs(60);
/// For rounds that must fail.
const SHORT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Answering,
    /// Reads its seal at once, but the answer is delayed until the mood changes.
    Delayed,
    /// The same, for this long.
    Far(Duration),
    Refusing,
}

struct Node {
    state: watch::Sender<(BatchNumber, Mood)>,
    questions: watch::Sender<usize>,
    /// Whom it names as the voters, if anybody.
    voters: OnceLock<&'static str>,
    /// What it says of the anchor if only the leader need look, and if all must. By default nothing.
    looks: OnceLock<[Look; 2]>,
    /// How long a look at the anchor takes, and what the node says of that.
    anchor: Mutex<(Duration, Option<LookAllowance>)>,
}

struct Fixture {
    nodes: Vec<Arc<Node>>,
    held: watch::Sender<Option<BatchNumber>>,
    checker: Arc<FreshnessChecker>,
}

impl Fixture {
    async fn start(held: BatchNumber, nodes: &[(u64, Mood)], timeout: Duration) -> Self {
        Self::over(Arc::new(Tcp), held, nodes, timeout, 60 * LONG).await
    }

    async fn over(
        network: Arc<dyn Network>,
        held: BatchNumber,
        nodes: &[(u64, Mood)],
        timeout: Duration,
        warm_every: Duration,
    ) -> Self {
        Self::exposed(&Exposure::Loopback, network, held, nodes, timeout, warm_every).await
    }

    async fn exposed(
        exposure: &Exposure,
        network: Arc<dyn Network>,
        held: BatchNumber,
        nodes: &[(u64, Mood)],
        timeout: Duration,
        warm_every: Duration,
    ) -> Self {
        let member = |name: String, role, key, address| Member {
            name,
            role,
            key,
            address,
            public_url: None,
            part: None,
        };
        let mut members = vec![member("prover".into(), Role::Prover, [255; 32], None)];
        let mut started = Vec::new();
        for (index, &(seal, mood)) in (0..).zip(nodes) {
            let name = format!("ledger-{index}");
            let roster = Roster::new(members.clone()).unwrap();
            let transport = Transport::plain(network.clone(), &name, roster);
            let server = transport.with_listen_address("127.0.0.1:0").listen().await.unwrap();
            let address = format!("127.0.0.1:{}", server.port().unwrap());
            members.push(member(name, Role::Ledger, [index; 32], Some(address)));
            let node = Arc::new(Node {
                state: watch::Sender::new((BatchNumber(seal), mood)),
                questions: watch::Sender::new(0),
                voters: OnceLock::new(),
                looks: OnceLock::new(),
                anchor: Mutex::default(),
            });
            started.push(node.clone());
            let answer = move |_, request: Request| {
                let node = node.clone();
                async move {
                    let (seal, mood) = *node.state.borrow();
                    node.questions.send_modify(|count| *count += 1);
                    if mood == Refusing {
                        return Err(Refusal::unavailable("not voting"));
                    }
                    if let Far(time) = mood {
                        sleep(time).await;
                    }
                    node.state.subscribe().wait_for(|now| now.1 != Delayed).await.unwrap();
                    let mut answer = reply::bytes(seal.to_be_bytes().to_vec());
                    let (look, allowance) = *node.anchor.lock();
                    if !look.is_zero() && request.headers()[LOOKERS_HEADER] != Lookers::None.name()
                    {
                        sleep(look).await;
                    }
                    if let Some(allowance) = allowance {
                        answer.headers_mut().insert(ALLOWANCE_HEADER, allowance.header_value());
                    }
                    if let Some(voters) = node.voters.get() {
                        answer.headers_mut().insert(VOTERS_HEADER, voters.parse().unwrap());
                    }
                    if let Some(looks) = node.looks.get() {
                        let all = request.headers()[LOOKERS_HEADER] == Lookers::All.name();
                        let look = looks[usize::from(all)].name();
                        answer.headers_mut().insert(LOOK_HEADER, look.parse().unwrap());
                    }
                    Ok(answer)
                }
            };
            tokio::spawn(server.serve(answer, CancellationToken::new()));
        }
        let transport = Transport::plain(network, "prover", Roster::new(members).unwrap());
        let (held, watched) = watch::channel(Some(held));
        let timeout_ms = timeout.as_millis() as u64;
        let settings =
            RoundSettings { timeout_ms, per_s: ROUNDS_PER_S, ..RoundSettings::default() };
        let checker = Arc::new(FreshnessChecker::new(settings, exposure));
        let holder = checker.clone();
        tokio::spawn(async move { holder.hold_rounds(transport, watched, warm_every).await });
        Self { nodes: started, held, checker }
    }

    fn set_all(&self, seal: BatchNumber, mood: Mood) {
        self.nodes.iter().for_each(|node| _ = node.state.send_replace((seal, mood)));
    }

    /// The first node leads. The others answer with `if_all_look` when all must look.
    async fn led(held: u64, nodes: &[(u64, Mood)], if_all_look: Look, timeout: Duration) -> Self {
        let fixture = Self::start(BatchNumber(held), nodes, timeout).await;
        let (leader, others) = fixture.nodes.split_first().unwrap();
        leader.looks.set([Look::TakenAsLeader; 2]).unwrap();
        others.iter().for_each(|node| node.looks.set([Look::Skipped, if_all_look]).unwrap());
        fixture
    }

    fn request(&self) -> tokio::task::JoinHandle<Freshness> {
        let checker = self.checker.clone();
        tokio::spawn(async move { checker.check().await })
    }

    async fn until_each_was_asked(&self, times: usize) {
        for node in &self.nodes {
            node.questions.subscribe().wait_for(|&count| count >= times).await.unwrap();
        }
    }
}

async fn check(held: BatchNumber, nodes: &[(u64, Mood)], timeout: Duration) -> Freshness {
    Fixture::start(held, nodes, timeout).await.checker.check().await
}

fn fresh(ledger_at_most: BatchNumber) -> Freshness {
    Freshness::Fresh { ledger_at_most }
}

#[tokio::test]
async fn two_batches_behind_is_fresh_and_three_is_stale() {
    assert_eq!(check(BatchNumber(8), &[(10, Answering); 3], LONG).await, fresh(BatchNumber(10)));
    assert!(!check(BatchNumber(7), &[(10, Answering); 3], SHORT).await.is_fresh());
}

#[tokio::test]
async fn a_minority_that_agrees_with_the_server_proves_nothing() {
    for absent in [Delayed, Refusing] {
        let three = [(5, Answering), (9, absent), (9, absent)];
        assert_eq!(check(BatchNumber(5), &three, SHORT).await, Freshness::Stale);
        let five = [(5, Answering), (5, Answering), (9, Answering), (9, absent), (9, absent)];
        assert!(!check(BatchNumber(5), &five, SHORT).await.is_fresh());
        let four = [(5, Answering), (5, Answering), (9, absent), (9, absent)];
        assert_eq!(check(BatchNumber(5), &four, SHORT).await, Freshness::Stale);
    }
}

#[tokio::test]
async fn a_silent_minority_or_a_deposed_leader_does_not_make_a_healthy_server_stale() {
    for odd_one in [(5, Delayed), (5, Refusing), (12, Answering)] {
        let fixture =
            Fixture::start(BatchNumber(5), &[odd_one, (5, Answering), (5, Answering)], LONG).await;
        for _ in 0..20 {
            assert_eq!(fixture.checker.check().await, fresh(BatchNumber(5)));
        }
    }
}

/// As with machines that were resumed, whose seals are all from long ago.
#[tokio::test]
async fn a_majority_proves_nothing_without_a_look_at_the_anchor_that_agrees() {
    for leader in [(5, Delayed), (5, Refusing), (9, Answering)] {
        let nodes = [leader, (5, Answering), (5, Answering)];
        let fixture = Fixture::led(5, &nodes, Look::Skipped, 3 * SHORT).await;
        assert!(!fixture.checker.check().await.is_fresh());
    }
}

#[tokio::test]
async fn the_others_look_for_a_leader_that_is_silent_or_deposed() {
    for leader in [(5, Delayed), (5, Refusing), (12, Answering)] {
        let nodes = [leader, (5, Answering), (5, Answering)];
        let fixture = Fixture::led(5, &nodes, Look::Taken, LONG).await;
        for _ in 0..3 {
            assert_eq!(fixture.checker.check().await, fresh(BatchNumber(5)));
        }
    }
}

#[tokio::test]
async fn a_look_counts_for_no_request_that_came_after_its_question() {
    let nodes = [(5, Delayed), (5, Answering), (5, Answering)];
    let fixture = Fixture::led(5, &nodes, Look::Skipped, LONG).await;
    let early = fixture.request();
    fixture.until_each_was_asked(1).await;
    fixture.nodes[0].state.send_replace((BatchNumber(30), Delayed));
    let late = fixture.request();
    fixture.until_each_was_asked(2).await;

    fixture.nodes[0].state.send_replace((BatchNumber(30), Answering));
    assert_eq!(early.await.unwrap(), fresh(BatchNumber(5)));
    fixture.held.send_replace(Some(BatchNumber(29)));
    assert_eq!(late.await.unwrap(), fresh(BatchNumber(30)));
}

#[tokio::test]
async fn a_burst_delays_the_answer_until_the_server_is_close_again() {
    let fixture = Fixture::start(BatchNumber(0), &[(20, Answering); 3], LONG).await;
    let request = fixture.request();
    fixture.until_each_was_asked(1).await;
    for batch in (1..=18).map(BatchNumber) {
        sleep(Duration::from_millis(1)).await;
        assert!(!request.is_finished());
        fixture.held.send_replace(Some(batch));
    }
    assert_eq!(request.await.unwrap(), fresh(BatchNumber(20)));
}

/// The answers on their way say 5. They were true when given, and are not for a later request.
#[tokio::test]
async fn a_request_never_rides_on_a_round_that_began_before_it() {
    let fixture = Fixture::start(BatchNumber(5), &[(5, Delayed); 3], LONG).await;
    let early = fixture.request();
    fixture.until_each_was_asked(1).await;
    fixture.set_all(BatchNumber(30), Delayed);
    let mut late = std::pin::pin!(fixture.checker.check());
    assert_eq!(late.as_mut().now_or_never(), None);

    fixture.set_all(BatchNumber(30), Answering);
    assert_eq!(early.await.unwrap(), fresh(BatchNumber(5)));
    fixture.held.send_replace(Some(BatchNumber(29)));
    assert_eq!(late.await, fresh(BatchNumber(30)));
}

#[tokio::test]
async fn a_round_does_not_wait_for_the_one_before_but_only_so_many_overlap() {
    let fixture = Fixture::start(BatchNumber(5), &[(5, Delayed); 3], LONG).await;
    let mut requests = Vec::new();
    for round in 1..=8 {
        requests.push(fixture.request());
        fixture.until_each_was_asked(round).await;
    }
    requests.push(fixture.request());
    sleep(SHORT).await;
    assert!(fixture.nodes.iter().all(|node| *node.questions.borrow() == 8));
    fixture.set_all(BatchNumber(5), Answering);
    assert!(
        join_all(requests)
            .await
            .into_iter()
            .all(|freshness| freshness.unwrap() == fresh(BatchNumber(5)))
    );
}

/// All eight once began within 30 ms, and whoever came next waited for their end and then for a round.
#[tokio::test(start_paused = true)]
async fn slow_rounds_spread_out_so_that_a_request_waits_for_little_more_than_one() {
    for round in [15, 70, 400].map(Duration::from_millis) {
        let pipes = Arc::new(Pipes::default());
        let fixture = Fixture::over(pipes, BatchNumber(5), &[(5, Far(round))], LONG, LONG).await;
        let wait_from = async |ms| {
            sleep(Duration::from_millis(ms)).await;
            let arrived = Instant::now();
            assert_eq!(fixture.checker.check().await, fresh(BatchNumber(5)));
            arrived.elapsed()
        };
        let requests = FuturesOrdered::from_iter((0..6_000).map(|request| wait_from(request / 2)));
        // It must first have seen rounds end.
        let mut waits: Vec<_> = requests.skip(2_000).collect().await;
        waits.sort();
        let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("rounds of {round:?}: a wait of {median:?}, and {longest:?} at most");
        assert!(longest <= round * 5 / 4 + 5 * TIMER_TICK);
    }
}

/// As for a process that was paused, and finds old answers in its sockets when it wakes.
#[tokio::test]
async fn answers_that_missed_their_round_count_for_no_other() {
    let fixture = Fixture::start(BatchNumber(5), &[(5, Delayed); 3], SHORT).await;
    let first = fixture.request();
    fixture.until_each_was_asked(1).await;
    assert_eq!(first.await.unwrap(), Freshness::Stale);
    fixture.set_all(BatchNumber(30), Delayed);
    let mut second = std::pin::pin!(fixture.checker.next_round());
    assert_eq!(second.as_mut().now_or_never(), None);
    while !fixture.checker.waiting.lock().threads.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    // The second request's round is under way when the first one's answers arrive.
    fixture.set_all(BatchNumber(30), Answering);
    assert!(!second.await.is_fresh());
}

#[tokio::test]
async fn a_cut_off_server_says_stale_at_once_and_recovers_unprompted() {
    let fixture = Fixture::start(BatchNumber(5), &[(5, Refusing); 3], SHORT).await;
    for _ in 0..FAILURES_BEFORE_GIVING_UP {
        assert_eq!(fixture.checker.next_round().await, Freshness::Stale);
    }
    assert_eq!(fixture.checker.check().now_or_never(), Some(Freshness::Stale));
    fixture.set_all(BatchNumber(5), Answering);
    let recovered = async {
        while fixture.checker.is_out_of_touch() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(LONG, recovered).await.unwrap();
}

#[tokio::test]
async fn one_round_serves_every_request_that_was_waiting() {
    let fixture = Fixture::start(BatchNumber(5), &[(5, Answering); 3], LONG).await;
    let mut requests: Vec<_> = (0..1000).map(|_| Box::pin(fixture.checker.check())).collect();
    assert!(requests.iter_mut().all(|request| request.now_or_never().is_none()));
    assert_eq!(join_all(requests).await, [fresh(BatchNumber(5)); 1000]);
    assert!(fixture.nodes.iter().all(|node| *node.questions.borrow() <= 1));
}

#[tokio::test]
async fn eager_users_cannot_make_rounds_come_faster_than_the_limit() {
    let start = Instant::now();
    let fixture = Fixture::start(BatchNumber(5), &[(5, Answering)], LONG).await;
    for _ in 0..102 {
        fixture.checker.check().await;
    }
    assert!(start.elapsed() >= Duration::from_secs(100) / ROUNDS_PER_S.get());
    let period_us = |servers| RoundSettings::default().period(servers, 1).as_micros();
    assert_eq!([2, 10, 50].map(period_us), [200, 1_000, 5_000]);
}

#[tokio::test]
async fn the_new_voters_are_found_once_the_former_are_gone() {
    let (batch, nodes) = (BatchNumber(5), [(5, Answering), (5, Refusing), (5, Refusing)]);
    let fixture = Fixture::start(batch, &nodes, 5 * SHORT).await;
    let until_fresh = async || {
        // A server that is out of touch answers at once, which would starve its own rounds.
        while fixture.checker.check().await != fresh(batch) {
            sleep(SHORT).await;
        }
    };
    fixture.nodes[0].voters.set("ledger-0").unwrap();
    tokio::time::timeout(LONG, until_fresh()).await.unwrap();

    fixture.set_all(batch, Answering);
    fixture.nodes[0].state.send_replace((batch, Refusing));
    tokio::time::timeout(LONG, until_fresh()).await.unwrap();
}

/// The node holds back its answers, so each question is on a connection of its own.
#[tokio::test]
async fn in_a_lull_a_connection_is_kept_in_use_for_every_round_that_may_overlap() {
    let fixture =
        Fixture::over(Arc::new(Tcp), BatchNumber(5), &[(5, Delayed)], LONG, TIMER_TICK).await;
    tokio::time::timeout(LONG, fixture.until_each_was_asked(8)).await.unwrap();
    // Those answers are from before the request.
    fixture.set_all(BatchNumber(6), Delayed);
    let request = fixture.request();
    fixture.set_all(BatchNumber(6), Answering);
    assert_eq!(request.await.unwrap(), fresh(BatchNumber(6)));
}
