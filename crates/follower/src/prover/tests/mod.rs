//! A whole proof server, following a mock ledger, asked over its public port.

mod caching;
mod changes;
mod checks;
mod cold;
mod cosigned;
mod crowds;
mod floods;
mod halting;
mod ledger;
mod moments;
mod overload;
mod past;
mod past_crowds;
mod ranges;
mod refusals;
mod rollback_answer;
mod served;
mod tokens;

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rootbook_client::prove::{FetchError, ProofClient, ProofServer};
use rootbook_io::MemoryDisk;
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use rootbook_rpc::{Method, NodeStatus, Peer, State, header};
use rootbook_store::History;
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use self::ledger::*;
use super::*;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// No wait runs out, however busy the machine.
fn patient() -> Settings {
    let public_address = "localhost:80".into();
    Settings {
        public_address,
        rounds: giving_up_after(60_000),
        batch_wait_ms: 60_000,
        spare_roots: 0,
        ..Settings::default()
    }
}

fn giving_up_after(timeout_ms: u64) -> RoundSettings {
    RoundSettings { timeout_ms, ..RoundSettings::default() }
}

struct Running {
    server: ProofServer,
    raw: Peer,
    transport: Transport,
    shutdown: CancellationToken,
    task: JoinHandle<io::Result<()>>,
}

impl Running {
    fn spawn(ledger: &Ledger, disk: MemoryDisk, settings: Settings) -> Self {
        Self::spawn_as(ledger, transport(&ledger.network, "prover-1"), disk, settings)
    }

    fn spawn_as(
        ledger: &Ledger,
        transport: Transport,
        disk: MemoryDisk,
        settings: Settings,
    ) -> Self {
        Self::spawn_on(ledger, transport, Host::inline(disk), settings)
    }

    fn spawn_on(ledger: &Ledger, transport: Transport, host: Host, settings: Settings) -> Self {
        let host = Host { network: ledger.network.clone(), ..host };
        let (url, trust) = (format!("http://{}", settings.public_address), ledger.trust.clone());
        let shutdown = CancellationToken::new();
        let history = History::new(ledger.store.objects(), trust.borrow().ledger);
        let task = tokio::spawn(run(
            host,
            (transport.clone(), key(PROVER_KEY)),
            history,
            trust,
            Exposure::Loopback,
            settings,
            shutdown.clone(),
        ));
        let server = ProofServer::behind_proxy(ledger.network.clone(), &url, None)
            .unwrap()
            .with_timeout(PATIENCE);
        Self {
            server,
            raw: Peer::public(ledger.network.clone(), &url, None).unwrap(),
            transport,
            shutdown,
            task,
        }
    }

    async fn start(ledger: &Ledger, settings: Settings) -> Self {
        let running = Self::spawn(ledger, MemoryDisk::new(), settings);
        eventually(async || running.server.ready().await.ok()).await;
        running
    }

    async fn stop(self) {
        self.shutdown.cancel();
        self.task.await.unwrap().unwrap();
    }
}

async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(2)).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.expect("it happens in time")
}

fn request(batch: Option<BatchNumber>, accounts: impl IntoIterator<Item = u64>) -> ProofRequest {
    ProofRequest { batch, tags: accounts.into_iter().map(tag).collect() }
}

/// Holds an answer against the ledger's own header and the model's balances.
fn check(ledger: &Ledger, answer: &ProofAnswer, accounts: impl IntoIterator<Item = u64> + Clone) {
    let entries: Vec<_> =
        accounts.clone().into_iter().map(|number| (tag(number), asset())).collect();
    let found =
        answer.verify(&ledger.headers[answer.batch.0 as usize].post_root, &entries).unwrap();
    let expected = accounts.into_iter().map(|number| Holding::from(balance(number, answer.batch)));
    assert_eq!(found, Vec::from_iter(expected));
}

#[tokio::test]
async fn the_latest_hundred_roots_are_provable_and_older_ones_are_refused() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    ledger.keep_from(31).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    for batch in (31..=130).map(BatchNumber) {
        let answer = server.fetch(&request(Some(batch), 0..4)).await.unwrap();
        assert_eq!((answer.batch, answer.stale), (batch, false));
        check(&ledger, &answer, 0..4);
    }
    assert!(matches!(
        server.fetch(&request(Some(BatchNumber(30)), [1])).await,
        Err(FetchError::TooOld(_))
    ));
    assert!(matches!(
        server.root(Some(BatchNumber(30)), 0, Duration::ZERO).await,
        Err(FetchError::TooOld(_))
    ));
    for batch in [141, BatchNumber::MAX.0] {
        assert!(matches!(
            server.fetch(&request(Some(BatchNumber(batch)), [1])).await,
            Err(FetchError::NotYet(_))
        ));
    }
}

#[tokio::test]
async fn json_and_binary_give_one_proof_for_up_to_a_thousand_tags() {
    let ledger = Ledger::start().await;
    let Running { server, raw, .. } = Running::start(&ledger, patient()).await;
    for accounts in [vec![7], vec![7, 0, 7], (0..1000).collect()] {
        let request = request(None, accounts.clone());
        let answer = server.fetch(&request).await.unwrap();
        check(&ledger, &answer, accounts);
        assert_eq!(
            raw.post_json("/v1/proofs", &request).json::<ProofAnswer>().await.unwrap(),
            answer
        );
    }
    let root: Attested = raw.get("/v1/roots/latest").json().await.unwrap();
    assert_eq!(root.header.header, ledger.headers[0]);
    let trust = raw.get("/v1/trust").header(header::ORIGIN, "null").send().await.unwrap();
    assert_eq!(trust.headers()[header::ACCESS_CONTROL_ALLOW_ORIGIN], "*");
    assert_eq!(trust.json::<Trust>().await.unwrap(), **ledger.trust.borrow());
}

#[tokio::test]
async fn the_asset_list_is_the_one_that_headers_bind() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    let bytes = raw.get("/v1/assets/1").header(header::ACCEPT, "application/octet-stream");
    assert_eq!(Digest::of(&bytes.bytes(1024).await.unwrap()), ledger.headers[0].assets);
    assert_eq!(raw.get("/v1/assets/1").json::<Value>().await.unwrap(), json!({"assets": ["BTC"]}));
    assert_eq!(raw.get("/v1/assets/2").bytes(0).await.unwrap_err().status().unwrap(), 404);
}

#[tokio::test]
async fn bad_requests_are_refused() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    let json = |body: Value| raw.post_json("/v1/proofs", &body);
    for (call, status) in [
        (json(json!({"tags": []})), 400),
        (json(json!({"tags": ["ab"]})), 400),
        (json(json!({"tags": [tag(1)], "bach": 0})), 400),
        (json(json!(request(None, 0..1001))), 400),
        (json(json!(request(None, 0..3000))), 413),
        (raw.post("/v1/proofs", "RBQ1"), 400),
        (raw.get("/v1/roots/-1"), 400),
        (raw.get("/v1/moments/noon"), 400),
        (raw.get("/v1/roots/0?wait_ms=soon"), 400),
        (raw.get("/v1/proofs"), 404),
        (raw.get("/v1/status"), 404),
    ] {
        assert_eq!(call.bytes(0).await.unwrap_err().status().unwrap(), status);
    }
}

/// A proxy may keep a 200, 404 or 410 that says nothing of caching, for as long as it sees fit.
#[tokio::test]
async fn no_cache_may_keep_an_answer_that_will_change() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    for path in ["/v1/roots/latest", "/v1/roots/99", "/v1/trust", "/v1/pins", "/readyz"] {
        let reply = raw.get(path).send_unchecked().await.unwrap();
        assert_eq!(reply.headers().get(header::CACHE_CONTROL).unwrap(), "no-store", "{path}");
    }
}

/// HAProxy's health check once passed for a browser's preflight, which always succeeds.
#[tokio::test]
async fn options_tells_a_balancer_whether_the_server_is_ready() {
    let mut ledger = Ledger::start().await;
    let Running { raw, server, .. } = Running::start(&ledger, patient()).await;
    let options = |path| raw.request(Method::OPTIONS, path, "").timeout(PATIENCE);
    let status = async |call: rootbook_rpc::Call| call.send_unchecked().await.unwrap().status();
    assert_eq!(status(options("/readyz")).await, 204);

    ledger.publish_false_totals().await;
    eventually(async || server.ready().await.err()).await;
    for (path, expected) in [("/readyz", 503), ("/", 503), ("/healthz", 204)] {
        assert_eq!(status(options(path)).await, expected, "{path}");
    }
    let preflight = options("/v1/proofs").header(header::ACCESS_CONTROL_REQUEST_METHOD, "POST");
    assert_eq!(status(preflight).await, 204);
}

#[tokio::test]
async fn a_batch_just_ahead_is_waited_for() {
    let mut ledger = Ledger::start().await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    ledger.switches.seals_ahead.store(1, SeqCst);
    let (named, newest) = (request(Some(BatchNumber(1)), [1]), request(None, [1]));
    assert_eq!(server.fetch(&newest).await.unwrap().batch, 0);
    let (named, newest, ()) =
        tokio::join!(server.fetch(&named), server.fetch_caught_up(&newest), async {
            sleep(Duration::from_millis(50)).await;
            ledger.switches.seals_ahead.store(0, SeqCst);
            ledger.publish(1).await;
        });
    assert_eq!((named.unwrap().batch, newest.unwrap().batch), (BatchNumber(1), BatchNumber(1)));
}

#[tokio::test]
async fn catching_up_outlasts_a_round_that_found_the_server_behind() {
    const ROUND_MS: u64 = 100;
    let mut ledger = Ledger::start().await;
    let settings = Settings { rounds: giving_up_after(ROUND_MS), ..patient() };
    let Running { server, .. } = Running::start(&ledger, settings).await;
    ledger.switches.seals_ahead.store(3, SeqCst);
    let newest = request(None, [1]);
    // On a busy machine a round may hear nobody, and then there is nothing to wait for.
    let waiting = eventually(async || {
        let mut fetch = Box::pin(server.fetch_caught_up(&newest));
        let waited = timeout(Duration::from_millis(20 * ROUND_MS), &mut fetch).await;
        waited.is_err().then_some(fetch)
    });
    let waiting = waiting.await;
    ledger.switches.seals_ahead.store(0, SeqCst);
    ledger.publish(3).await;
    assert_eq!(waiting.await.unwrap().batch, 3);
}

#[tokio::test]
async fn through_bursts_no_answer_is_stale_or_over_two_batches_behind() {
    let mut ledger = Ledger::start().await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    for burst in 1..=20 {
        ledger.publish(burst).await;
        let answer = server.fetch(&request(None, [1, 2])).await.unwrap();
        assert!(!answer.stale && answer.batch + 2 >= ledger.headers.last().unwrap().batch);
        check(&ledger, &answer, [1, 2]);
    }
}

#[tokio::test]
async fn a_server_that_is_behind_or_cut_off_says_stale_and_still_proves() {
    let ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { rounds: giving_up_after(100), ..patient() }).await;
    let (request, switches) = (request(None, [1]), &ledger.switches);
    let operator = transport(&ledger.network, "ledger-1").peer("prover-1");
    for (seals_ahead, seals_are_down) in [(3, false), (0, true)] {
        switches.seals_ahead.store(seals_ahead, SeqCst);
        switches.seals_are_down.store(seals_are_down, SeqCst);
        for _ in 0..5 {
            let answer = server.fetch(&request).await.unwrap();
            assert!(answer.stale);
            check(&ledger, &answer, [1]);
        }
        let status: NodeStatus = operator.get("/v1/status").json().await.unwrap();
        assert_eq!((status.state, status.batch), (State::Stale, Some(BatchNumber(0))));
        server.ready().await.unwrap();

        switches.seals_ahead.store(0, SeqCst);
        switches.seals_are_down.store(false, SeqCst);
        eventually(async || (!server.fetch(&request).await.unwrap().stale).then_some(())).await;
    }
}

/// A balancer turns to another server only after a 503.
#[tokio::test]
async fn a_stale_server_calls_nothing_still_to_come() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } =
        Running::start(&ledger, Settings { rounds: giving_up_after(100), ..patient() }).await;
    ledger.switches.seals_ahead.store(50, SeqCst);
    let saved = request(Some(BatchNumber(50)), [1]);
    for (call, status) in [
        (raw.post_json("/v1/checks", &saved), 503),
        (raw.post_json("/v1/proofs", &saved), 503),
        (raw.get("/v1/roots/50"), 503),
        (raw.get("/v1/assets/2"), 503),
        (raw.get("/v1/nothing"), 404),
    ] {
        assert_eq!(call.timeout(PATIENCE).send_unchecked().await.unwrap().status(), status);
    }
}

#[tokio::test]
async fn after_a_restart_the_first_answer_is_at_the_head() {
    let (mut ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    ledger.publish(5).await;
    let first = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || first.server.ready().await.ok()).await;
    first.stop().await;

    ledger.publish(150).await;
    // With no rounds to hold it back, only catching up keeps the server from answering early.
    ledger.switches.seals_are_down.store(true, SeqCst);
    let settings = Settings { rounds: giving_up_after(1), ..patient() };
    let Running { server, .. } = Running::spawn(&ledger, disk.power_cut(1), settings);
    let answer = eventually(async || server.fetch(&request(None, [1])).await.ok()).await;
    assert_eq!(answer.batch, 155);
    check(&ledger, &server.fetch(&request(Some(BatchNumber(56)), [1, 2])).await.unwrap(), [1, 2]);
}

#[tokio::test]
async fn a_server_that_restarts_ahead_of_its_source_proves_what_that_has_as_stale() {
    let (mut ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    ledger.publish(5).await;
    let first = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || first.server.ready().await.ok()).await;
    first.stop().await;

    let mut behind = Ledger::start().await;
    behind.publish(3).await;
    let Running { server, .. } = Running::spawn(&behind, disk.power_cut(1), patient());
    let answer = eventually(async || server.fetch(&request(None, 0..4)).await.ok()).await;
    assert_eq!((answer.batch, answer.stale), (BatchNumber(3), true));
    check(&ledger, &answer, 0..4);
    check(&ledger, &server.fetch(&request(Some(BatchNumber(1)), 0..4)).await.unwrap(), 0..4);
    behind.publish(3).await;
    ledger.publish(1).await;
    let answer = server.fetch_caught_up(&request(None, 0..4)).await.unwrap();
    assert_eq!((answer.batch, answer.stale), (BatchNumber(6), false));
    check(&ledger, &answer, 0..4);
}

#[tokio::test]
async fn cosignatures_are_waited_for_and_outlive_the_server_and_its_feed_server() {
    let (ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    let first = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || first.server.ready().await.ok()).await;
    assert_eq!(
        first.server.root(None, 1, Duration::from_millis(10)).await.unwrap().cosignatures,
        []
    );
    let (cosigned, ()) =
        tokio::join!(first.server.root(Some(BatchNumber(0)), 1, PATIENCE), ledger.cosign(0));
    ledger.trust.borrow().check(&cosigned.unwrap()).unwrap();
    first.stop().await;

    let forgetful = Ledger::start().await;
    let Running { server, .. } = Running::spawn(&forgetful, disk.power_cut(1), patient());
    let kept =
        eventually(async || server.root(Some(BatchNumber(0)), 0, Duration::ZERO).await.ok()).await;
    ledger.trust.borrow().check(&kept).unwrap();
}

#[tokio::test]
async fn a_trust_file_from_before_a_change_of_key_still_gets_receipts() {
    let mut ledger = Ledger::start().await;
    ledger.next_key = 1;
    ledger.publish(3).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    ledger.next_key = 2;
    ledger.publish(2).await;
    ledger.cosign(5).await;

    let trust = Trust::clone(&ledger.trust.borrow());
    let client = ProofClient::new(vec![server], trust).with_patience(PATIENCE);
    for number in [1, 2] {
        let credential = Credential::issue(LEDGER, &SECRET, account(number), &key(2));
        let proven = client.prove(&credential, asset(), None).await.unwrap();
        assert_eq!(proven.statement.holding, balance(number, BatchNumber(5)).into());
        assert_eq!(proven.receipt.handovers.len(), 2);
    }
}

/// With no server around it.
fn bare_follower(ledger: &Ledger) -> rootbook_replica::Reader {
    let host = Host::inline(MemoryDisk::new());
    let (transport, trust) = (transport(&ledger.network, "prover-1"), ledger.trust.clone());
    let feed = FeedClient::new(&host, transport, trust, Sources::Ledgers, Default::default());
    let follower = Follower::new(host, feed, Default::default());
    let reader = follower.reader();
    tokio::spawn(follower.run(|_| {}, CancellationToken::new()));
    reader
}

#[tokio::test]
async fn a_flipped_bit_is_never_sent_and_gets_repaired() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let reader = bare_follower(&ledger);
    let tags = request(None, 0..ACCOUNTS).tags;
    let sweep = |reader: &rootbook_replica::Reader| {
        let pinned = reader.pin(BatchNumber(3)).ok()?;
        let answers = tags.iter().map(|&tag| proving::prove(&pinned, &[tag]));
        let sent =
            (0..).zip(answers).filter_map(|(number, answer)| Some((number, answer.ok()?.answer)));
        Some(sent.map(|(number, answer)| check(&ledger, &answer, [number])).count())
    };
    for bit in [0, 77, 255] {
        eventually(async || sweep(&reader).filter(|&sent| sent == tags.len())).await;
        reader.flip_bit(&tag(7).path(), 1, bit);
        assert!(sweep(&reader).unwrap() < tags.len());
    }
}

#[tokio::test]
async fn a_ledger_with_one_key_is_proved_though_its_oldest_headers_are_lost() {
    let ledger = Ledger::start().await;
    ledger.switches.has_no_handovers.store(true, SeqCst);
    let Running { server, .. } = &Running::spawn(&ledger, MemoryDisk::new(), patient());
    eventually(async || server.ready().await.ok()).await;
    check(&ledger, &server.fetch(&request(None, 0..3)).await.unwrap(), 0..3);
}
