//! The proof client against mock servers that are down, stale, short of cosignatures or lying.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rootbook_client::prove::{
    FetchError, MomentError, ProofClient, ProofServer, ProveError, Proven,
};
use rootbook_io::{Pipes, Tcp};
use rootbook_protocol::{BatchId, BatchNumber, *};
use rootbook_rpc::{Exposure, Limits, PublicServer, Refusal, Request, query, read_body, reply};
use tokio_util::sync::CancellationToken;

const LEDGER: LedgerId = LedgerId([1; 32]);
const SECRET: Secret = Secret([2; 32]);
const BATCH: BatchNumber = BatchNumber(7);
const NEXT_MS: u64 = 500;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn account() -> Account {
    "1001".parse().unwrap()
}

/// Needs two of three auditors, and the last of them, which is the only open one.
fn trust() -> Trust {
    let auditor = |seed: u8| Auditor {
        name: format!("auditor-{seed}"),
        key: key(seed).public(),
        form: form_of(seed),
        groups: Vec::new(),
        last_batch: None,
    };
    Trust::new(LEDGER, key(0).public(), (1..=3).map(auditor).collect())
}

fn form_of(auditor: u8) -> Form {
    if auditor == 3 { Form::Open } else { Form::Blind }
}

/// A server for a ledger whose one entry is a bitcoin.
#[derive(Clone, Copy)]
struct Mock {
    refusal: Option<fn(&'static str) -> Refusal>,
    /// The only one that it has.
    batch: BatchNumber,
    /// Whether it knows `POST /v1/checks`.
    has_checks: bool,
    stale: bool,
    claimed: Amount,
    ledger_key: u8,
    /// It hears from one more auditor each time that it is asked, up to this many.
    cosigners: usize,
    /// Instead, all of them come a moment after each question, so only a caller that waits gets any.
    is_early: bool,
    /// How long each proof takes.
    delay: Duration,
    /// Changes the header after its own, and says how many auditors cosign that.
    forge_successor: fn(&mut Header) -> u8,
}

const HONEST: Mock = Mock {
    refusal: None,
    batch: BATCH,
    has_checks: true,
    stale: false,
    claimed: Amount::ONE,
    ledger_key: 0,
    cosigners: 3,
    is_early: false,
    delay: Duration::ZERO,
    forge_successor: |_| 3,
};

/// One address, whose calls go to each of `mocks` in turn.
async fn balanced(mocks: Vec<Mock>) -> ProofServer {
    let server = PublicServer::listen(&Tcp, "127.0.0.1:0", &Exposure::Loopback, Limits::default());
    let server = server.await.unwrap();
    let url = format!("http://127.0.0.1:{}", server.port().unwrap());
    let heard = Arc::new(AtomicUsize::new(0));
    let calls = AtomicUsize::new(0);
    let handler = move |request| {
        let heard = heard.clone();
        let mock = mocks[calls.fetch_add(1, Ordering::Relaxed) % mocks.len()];
        async move { mock.answer(request, &heard).await.map(reply::bytes) }
    };
    tokio::spawn(server.serve(handler, CancellationToken::new()));
    ProofServer::new(Arc::new(Tcp), &url, None).unwrap().with_timeout(Duration::from_secs(60))
}

impl Mock {
    /// In memory, for a paused clock. Every call takes `trip` longer, and those for proofs are counted.
    async fn at_distance(self, trip: Duration) -> (ProofServer, Arc<AtomicUsize>) {
        const ADDRESS: &str = "127.0.0.1:7100";
        let pipes = Arc::new(Pipes::default());
        let server = PublicServer::listen(&*pipes, ADDRESS, &Exposure::Loopback, Limits::default());
        let proofs = Arc::new(AtomicUsize::new(0));
        let counted = proofs.clone();
        let handler = move |request: Request| {
            counted.fetch_add((request.uri().path() == "/v1/checks").into(), Ordering::Relaxed);
            async move {
                tokio::time::sleep(trip).await;
                self.answer(request, &AtomicUsize::new(self.cosigners)).await.map(reply::bytes)
            }
        };
        tokio::spawn(server.await.unwrap().serve(handler, CancellationToken::new()));
        (ProofServer::new(pipes, &format!("http://{ADDRESS}"), None).unwrap(), proofs)
    }

    async fn start(self) -> ProofServer {
        balanced(vec![self]).await
    }

    async fn answer(self, request: Request, heard: &AtomicUsize) -> Result<Vec<u8>, Refusal> {
        if let Some(refusal) = self.refusal {
            return Err(refusal("no"));
        }
        if ["/healthz", "/readyz"].contains(&request.uri().path()) {
            return Ok(Vec::new());
        }
        let asset = "BTC".parse().unwrap();
        let tag = SECRET.tag(&account(), &asset);
        let leaf = Leaf { path: tag.path(), value_hash: value_hash(&tag, Amount::ONE, &asset) };
        let root = Subtree::of(&[leaf], 0).root();
        let heard = match query::<u64>(request.uri(), "wait_ms")? {
            Some(0) if self.is_early => 0,
            _ if self.is_early => self.cosigners,
            _ => (heard.fetch_add(1, Ordering::Relaxed) + 1).min(self.cosigners),
        };
        let attested = self.attested(root, heard as u8);
        if let Some(batch) = request.uri().path().strip_prefix("/v1/roots/") {
            return match batch.parse::<u64>().unwrap().cmp(&self.batch.0) {
                std::cmp::Ordering::Less => Err(Refusal::gone("too old")),
                std::cmp::Ordering::Equal => Ok(attested.encode()),
                std::cmp::Ordering::Greater => Err(Refusal::not_found("not here yet")),
            };
        }
        if request.uri().path().starts_with("/v1/moments/") {
            let next = Box::new(self.successor(&attested.header.header));
            return Ok(serde_json::to_vec(&Moment::Settled { next }).unwrap());
        }
        if !self.has_checks {
            return Err(Refusal::no_route());
        }
        let asked = ProofRequest::decode(&read_body(request, 100).await?).unwrap().tags[0];
        tokio::time::sleep(self.delay).await;
        let walk = PathProof { siblings: Vec::new(), end: Some(leaf) };
        let balances = vec![if asked == tag { self.claimed } else { Amount::ZERO }];
        let proof = Proof::join(&[(asked.path(), walk)]);
        let answer = ProofAnswer { batch: self.batch, root, stale: self.stale, balances, proof };
        Ok(AttestedAnswer { answer, attested }.encode())
    }

    /// It gives this for any time.
    fn successor(self, header: &Header) -> Attested {
        let mut next = Header {
            batch: header.batch + 1,
            id: BatchId(header.id.0 + 1),
            time_ms: NEXT_MS,
            previous: header.hash(),
            pre_root: header.post_root,
            ..*header
        };
        let cosigners = (self.forge_successor)(&mut next);
        let cosign = |seed| {
            Cosignature::new(&next, form_of(seed), next.slicing.all(), BatchNumber(0), &key(seed))
        };
        let cosignatures = (1..=cosigners).map(cosign).collect();
        Attested { header: next.sign(&key(0)), handovers: Vec::new(), cosignatures }
    }

    fn attested(self, post_root: Root, cosigners: u8) -> Attested {
        let ledger_key = key(self.ledger_key);
        let header = Header {
            ledger: LEDGER,
            batch: self.batch,
            id: BatchId(self.batch.0),
            time_ms: 0,
            previous: HeaderHash::ZERO,
            pre_root: Root::ZERO,
            post_root,
            slicing: Slicing::DEFAULT,
            table: Digest::ZERO,
            asset_count: 1,
            assets: Digest::ZERO,
            rows_mark: Digest::ZERO,
            key_id: ledger_key.public().id(),
            next_key: ledger_key.public(),
        };
        let cosign = |seed| {
            Cosignature::new(
                &header,
                form_of(seed),
                header.slicing.all(),
                BatchNumber(0),
                &key(seed),
            )
        };
        let cosignatures = (1..=cosigners).map(cosign).collect();
        Attested { header: header.sign(&ledger_key), handovers: Vec::new(), cosignatures }
    }
}

async fn client(mocks: &[Mock]) -> ProofClient {
    let servers = futures::future::join_all(mocks.iter().map(|mock| mock.start())).await;
    ProofClient::new(servers, trust()).with_patience(Duration::from_secs(60))
}

async fn prove(
    client: ProofClient,
    asset: &str,
    batch: Option<BatchNumber>,
) -> Result<Proven, ProveError> {
    let credential = Credential::issue(LEDGER, &SECRET, account(), &key(0));
    client.prove(&credential, asset.parse().unwrap(), batch).await
}

#[tokio::test]
async fn it_waits_for_the_kinds_of_cosignature_that_the_trust_file_demands() {
    let present = prove(client(&[HONEST]).await, "BTC", None).await.unwrap();
    assert_eq!(present.statement.holding, Holding::Present(Amount::ONE));
    assert_eq!(present.statement.cosigners, 3);
    let absent = prove(client(&[HONEST]).await, "ETH", Some(BATCH)).await.unwrap();
    assert_eq!(absent.receipt.verify(&trust()).unwrap().holding, Holding::Absent);
}

#[tokio::test]
async fn without_the_open_auditor_there_is_no_receipt() {
    let client = client(&[Mock { cosigners: 2, ..HONEST }]).await;
    let error = prove(client.with_patience(Duration::from_millis(300)), "BTC", None).await;
    assert!(matches!(error, Err(ProveError::NotCosigned { batch: BATCH, .. })));
}

#[tokio::test]
async fn it_passes_over_servers_that_refuse_lie_or_are_stale() {
    let mocks = [
        Mock { refusal: Some(Refusal::unavailable), ..HONEST },
        Mock { claimed: Amount::MAX, ..HONEST },
        Mock { cosigners: 0, ..HONEST },
        Mock { stale: true, ..HONEST },
        HONEST,
    ];
    let Proven { receipt, .. } = prove(client(&mocks).await, "BTC", None).await.unwrap();
    assert_eq!((receipt.balance, receipt.stale), (Some(Amount::ONE), false));
}

#[tokio::test]
async fn a_silent_server_does_not_use_up_the_wait_for_cosignatures() {
    let patience = Duration::from_secs(3);
    let never_accepts = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", never_accepts.local_addr().unwrap());
    let silent = ProofServer::new(Arc::new(Tcp), &url, None).unwrap().with_timeout(patience);
    let servers = vec![silent, Mock { is_early: true, ..HONEST }.start().await];
    let client = ProofClient::new(servers, trust()).with_patience(patience);
    assert_eq!(prove(client, "BTC", None).await.unwrap().statement.cosigners, 3);
}

/// A root on disk can take longer than a call's time-out, and once failed every time.
#[tokio::test]
async fn an_old_root_is_waited_for_while_its_server_lives() {
    let timeout = Duration::from_secs(2);
    let never_accepts = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", never_accepts.local_addr().unwrap());
    let silent = ProofServer::new(Arc::new(Tcp), &url, None).unwrap().with_timeout(timeout / 10);
    let slow = Mock { delay: 2 * timeout, ..HONEST }.start().await.with_timeout(timeout);
    let client = ProofClient::new(vec![silent, slow], trust()).with_patience(30 * timeout);
    assert_eq!(prove(client, "BTC", Some(BATCH)).await.unwrap().receipt.batch, BATCH);
}

#[tokio::test]
async fn a_stale_receipt_is_the_last_resort_and_says_so() {
    let mocks =
        [Mock { stale: true, ..HONEST }, Mock { refusal: Some(Refusal::unavailable), ..HONEST }];
    assert!(prove(client(&mocks).await, "BTC", None).await.unwrap().receipt.stale);
}

#[tokio::test]
async fn a_lie_is_never_a_receipt() {
    for (mock, batch) in [
        (Mock { claimed: Amount::MAX, ..HONEST }, None),
        (Mock { claimed: Amount::ZERO, ..HONEST }, None),
        (Mock { ledger_key: 9, ..HONEST }, None),
        (HONEST, Some(BATCH + 1)),
    ] {
        let error = prove(client(&[mock]).await, "BTC", batch).await;
        assert!(matches!(error, Err(ProveError::Invalid { .. })), "{error:?}");
    }
}

#[tokio::test]
async fn a_batch_that_is_too_old_is_not_waited_for() {
    let client = client(&[Mock { refusal: Some(Refusal::gone), ..HONEST }]).await;
    let forever = client.with_patience(Duration::from_secs(86_400));
    let error = prove(forever, "BTC", Some(BatchNumber(1))).await;
    assert!(matches!(error, Err(ProveError::Fetch { error: FetchError::TooOld(_), .. })));
}

/// Each of these needs three calls for its cosignatures, and cannot complete the others' answers.
#[tokio::test]
async fn servers_that_share_an_address_and_no_batch_still_give_a_receipt() {
    let behind = Mock { batch: BatchNumber(1), stale: true, cosigners: 0, ..HONEST };
    let bad_gateway = |why| Refusal::new(rootbook_rpc::StatusCode::BAD_GATEWAY, why);
    let down = Mock { refusal: Some(bad_gateway), ..HONEST };
    for mocks in [
        vec![HONEST, behind],
        vec![behind, HONEST],
        vec![behind, HONEST, HONEST],
        vec![down, HONEST],
    ] {
        let client = ProofClient::new(vec![balanced(mocks).await], trust());
        let proven = prove(client.with_patience(Duration::from_secs(60)), "BTC", None).await;
        assert_eq!(proven.unwrap().receipt.batch, BATCH);
    }
}

#[tokio::test]
async fn a_server_that_knows_no_checks_is_told_from_one_that_lacks_the_batch() {
    let older = Mock { has_checks: false, ..HONEST };
    for (batch, words) in [
        (None, "older than this program"),
        (Some(BATCH), "older than this program"),
        (Some(BatchNumber(BATCH.0 + 1)), "not here yet"),
    ] {
        let client = ProofClient::new(vec![older.start().await], trust());
        let error = prove(client.with_patience(Duration::ZERO), "BTC", batch).await.unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[tokio::test]
async fn a_batch_passes_for_a_time_only_if_its_cosigned_successor_closed_then_or_later() {
    let credential = Credential::issue(LEDGER, &SECRET, account(), &key(0));
    let prove_at = async |mock: Mock, time_ms| {
        let client = ProofClient::new(vec![mock.start().await], trust());
        let assets = ["BTC".parse().unwrap()];
        client.prove_all_at(&credential, &assets, time_ms).await
    };
    for time_ms in [1, NEXT_MS] {
        assert_eq!(prove_at(HONEST, time_ms).await.unwrap().0.receipt.batch, BATCH);
    }
    let unlink = |next: &mut Header| {
        next.previous = HeaderHash::ZERO;
        3
    };
    let of_a_fork = Mock { forge_successor: unlink, ..HONEST };
    for (mock, time_ms) in [(HONEST, 0), (HONEST, NEXT_MS + 1), (of_a_fork, 1)] {
        assert!(matches!(prove_at(mock, time_ms).await, Err(MomentError::OtherBatch)));
    }
    let uncosigned = prove_at(Mock { forge_successor: |_| 1, ..HONEST }, 1).await;
    assert!(matches!(uncosigned, Err(MomentError::Prove(ProveError::NotCosigned { .. }))));
}

/// Each call once waited out the silent server's whole time-out.
#[tokio::test]
async fn a_silent_server_is_left_long_before_its_time_out_and_then_asked_last() {
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    let for_ever = Duration::from_secs(3600);
    let first = ProofServer::new(Arc::new(Tcp), &url, None).unwrap().with_timeout(for_ever);
    let with = async |other: Mock| {
        ProofClient::new(vec![first.clone(), other.start().await], trust()).with_patience(for_ever)
    };
    let client = with(Mock { is_early: true, ..HONEST }).await;
    for batch in [None, Some(BATCH), None, None] {
        let proven = tokio::time::timeout(for_ever / 60, prove(client.clone(), "BTC", batch)).await;
        assert_eq!(proven.unwrap().unwrap().receipt.batch, BATCH);
    }
    let mut callers = 0;
    while tokio::time::timeout(Duration::from_millis(50), silent.accept()).await.is_ok() {
        callers += 1;
    }
    // A call that tries it makes two connections.
    assert!((2..8).contains(&callers), "{callers}");

    // This one has its cosignatures only in a later round.
    let proven = tokio::time::timeout(for_ever / 60, prove(with(HONEST).await, "BTC", None)).await;
    assert_eq!(proven.unwrap().unwrap().statement.cosigners, 3);
}

/// A server in a slow site answered its health checks in time, and so kept its users.
#[tokio::test(start_paused = true)]
async fn a_server_is_left_if_the_next_is_much_nearer_and_ready_but_not_for_a_long_proof() {
    let ms = Duration::from_millis;
    let taking = |time| Mock { delay: ms(time), ..HONEST };
    let starting = Mock { refusal: Some(Refusal::unavailable), ..HONEST };
    for (first, second, expected) in [
        ((taking(900), 175), (HONEST, 20), [1, 4]),
        // Its answer still comes first.
        ((taking(300), 175), (taking(200), 20), [1, 4]),
        ((taking(900), 175), (starting, 20), [4, 0]),
        ((taking(900), 250), (HONEST, 200), [4, 0]),
        ((taking(2_000), 20), (HONEST, 0), [4, 0]),
    ] {
        let first = first.0.at_distance(ms(first.1)).await;
        let second = second.0.at_distance(ms(second.1)).await;
        let client = ProofClient::new(vec![first.0, second.0], trust());
        for _ in 0..4 {
            prove(client.clone(), "BTC", None).await.unwrap();
        }
        assert_eq!([first.1, second.1].map(|proofs| proofs.load(Ordering::Relaxed)), expected);
    }
}
