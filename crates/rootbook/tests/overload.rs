//! Real processes on loopback go on saving batches, in bounded memory, whatever their callers do.
//!
//! No assertion is timed. `--nocapture` prints figures, and `OVERLOAD_CALLERS` sets the crowd.

#[path = "commands/ports.rs"]
mod ports;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io};

use rootbook_admin::Cluster;
use rootbook_books::Loading;
use rootbook_client::prove::ProofServer;
use rootbook_client::status::status;
use rootbook_client::submit::{Batch, Kind, Outcome, Row, RowsBuilder, Sign, Submitter};
use rootbook_control::Plan;
use rootbook_io::Tcp;
use rootbook_load::{Books, found};
use rootbook_node::Supervisor;
use rootbook_protocol::{
    BatchNumber, Cosignature, Encoded, Form, ProofRequest, SigningKey, Tag, sha256,
};
use rootbook_rpc::{Credentials, NodeKey, Peer, Role, StatusCode, Transport};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);
const BATCHES_A_TRIAL: usize = 12;
/// Several times what any node needs here, and far less than the callers send.
const MEMORY_LIMIT_MIB: u64 = 1024;
const AUDITOR: &str = "auditor-2";

struct Rig {
    nodes: Supervisor,
    cluster: Cluster,
    submitter: Submitter,
    prover: ProofServer,
    batch: BatchNumber,
    callers: usize,
    _folder: tempfile::TempDir,
}

/// Callers that each do one thing over and over, until they are dropped.
struct Crowd {
    deeds: Arc<AtomicU64>,
    _tasks: JoinSet<()>,
}

impl Crowd {
    /// A deed that cannot connect is not counted.
    fn of<F>(size: usize, deed: impl Fn(usize) -> F + Clone + Send + 'static) -> Self
    where
        F: Future<Output = io::Result<()>> + Send,
    {
        let (deeds, mut tasks) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
        for caller in 0..size {
            let (deed, deeds) = (deed.clone(), deeds.clone());
            tasks.spawn(async move {
                loop {
                    match deed(caller).await {
                        Ok(()) => _ = deeds.fetch_add(1, Ordering::Relaxed),
                        Err(_) => sleep(Duration::from_millis(50)).await,
                    }
                }
            });
        }
        Self { deeds, _tasks: tasks }
    }
}

impl Rig {
    async fn start() -> Self {
        rootbook_node::raise_file_limit();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cluster");
        let plan = Plan {
            provers: 1,
            relays: 1,
            auditors: 2,
            compute_threads: Some(2),
            base_port: Some(ports::own_ports()),
            ..Plan::default()
        };
        found(&path, &Books::new(100_000, 1), &plan, Loading::default()).unwrap();
        let cluster = Cluster::open(&path).unwrap();
        let program = Path::new(env!("CARGO_BIN_EXE_rootbook"));
        let mut nodes = Supervisor::start(program, &cluster).unwrap();
        nodes.ready(PATIENCE).await.unwrap();
        Self {
            nodes,
            submitter: cluster.submitter().unwrap(),
            prover: cluster.proof_servers().unwrap().remove(0).1,
            cluster,
            batch: BatchNumber(0),
            callers: env::var("OVERLOAD_CALLERS").map_or(100, |count| count.parse().unwrap()),
            _folder: folder,
        }
    }

    fn public_address(&self) -> Arc<str> {
        self.prover.url().strip_prefix("http://").unwrap().into()
    }

    fn as_auditor(&self) -> (Transport, SigningKey) {
        let read = |name| fs::read_to_string(self.cluster.path().join(AUDITOR).join(name)).unwrap();
        let (authority_pem, certificate_pem) = (read("ca.pem"), read("cert.pem"));
        let credentials = Credentials { authority_pem, certificate_pem, key_pem: read("key.pem") };
        let key = SigningKey::from_seed(NodeKey::from_pem(&credentials.key_pem).unwrap().seed());
        let roster = self.cluster.roster().unwrap();
        (Transport::tls(Arc::new(Tcp), AUDITOR, &credentials, roster).unwrap(), key)
    }

    /// Saves a batch, and waits for the proof server to hold it. Gives the time to each.
    async fn save(&mut self) -> (Duration, Duration) {
        let mut rows = RowsBuilder::new(Kind::Changes);
        for account in 0..2000 {
            let (account, asset) = (&format!("new-{account}"), "BTC".parse().unwrap());
            rows.push(Row { account, asset, sign: Sign::Plus, amount: 1 }).unwrap();
        }
        self.batch += 1;
        let (began, batch) =
            (Instant::now(), Batch { id: self.batch.0, after: None, rows: rows.finish() });
        let outcome = self.submitter.submit(batch).await;
        assert!(
            matches!(outcome, Outcome::Saved { batch, .. } if batch == self.batch.0),
            "{outcome:?}"
        );
        let saved = began.elapsed();
        let held =
            async { while self.prover.root(Some(self.batch), 0, PATIENCE).await.is_err() {} };
        timeout(PATIENCE, held).await.expect("the proof server gets the batch");
        (saved, began.elapsed())
    }

    async fn withstands(&mut self, trouble: &str, crowd: Option<Crowd>) {
        let deeds = || crowd.as_ref().map(|crowd| crowd.deeds.load(Ordering::Relaxed));
        let (began, mut saved, mut held) = (Instant::now(), Vec::new(), Vec::new());
        while saved.len() < BATCHES_A_TRIAL || deeds() == Some(0) {
            assert!(deeds() != Some(0) || began.elapsed() < PATIENCE, "{trouble} never began");
            sleep(Duration::from_millis(100)).await;
            let times = self.save().await;
            saved.push(times.0);
            held.push(times.1);
        }
        assert_eq!(self.nodes.ended(), [], "{trouble}");
        let memory = ["ledger", "relay", "prover"].map(|role| self.peak_mib(role));
        let [saved, held] = [saved, held].map(|mut times| {
            times.sort();
            format!("{:.0?}, at worst {:.0?}", times[times.len() / 2], times[times.len() - 1])
        });
        let deeds = deeds().unwrap_or(0);
        println!("{trouble} ({deeds} times): saved in {saved}; held in {held}; {memory:?} MiB");
        assert!(memory.iter().all(|&mib| mib < MEMORY_LIMIT_MIB), "{trouble}: {memory:?} MiB");
    }

    /// The most that a node of this role has held so far. Only Linux tells, so elsewhere it is 0.
    fn peak_mib(&self, role: &str) -> u64 {
        let peak = |name: String| {
            let status =
                fs::read_to_string(format!("/proc/{}/status", self.nodes.pid(&name)?)).ok()?;
            status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        };
        let nodes = self.nodes.running().into_iter().filter(|name| name.starts_with(role));
        nodes.filter_map(peak).max().unwrap_or(0) / 1024
    }
}

fn proof_request(tags: u32) -> ProofRequest {
    let tags = (0..tags).map(|number| Tag(sha256(&[&number.to_be_bytes()]))).collect();
    ProofRequest { batch: None, tags }
}

fn http_head(length: usize) -> String {
    let content_type = "content-type: application/octet-stream";
    format!("POST /v1/proofs HTTP/1.1\r\n{content_type}\r\ncontent-length: {length}\r\n\r\n")
}

async fn status_of(address: &str, request: &[u8]) -> String {
    let (mut stream, mut line) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
    stream.write_all(request).await.unwrap();
    stream.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_caller_stops_roots_or_grows_a_node_without_bound() {
    let mut rig = Rig::start().await;
    rig.withstands("nothing", None).await;
    users(&mut rig).await;
    oversized_requests(&mut rig).await;
    auditors(&mut rig).await;
    silent_connections(&mut rig).await;

    // Every limit has been given back.
    let answered = async { while rig.prover.fetch(&proof_request(1000)).await.is_err() {} };
    timeout(PATIENCE, answered).await.expect("large requests are answered again");
}

async fn users(rig: &mut Rig) {
    for tags in [1, 60, 1000] {
        let (prover, request) = (rig.prover.dedicated(), Arc::new(proof_request(tags)));
        let flood = Crowd::of(rig.callers, move |_| {
            let (prover, request) = (prover.clone(), request.clone());
            async move { prover.fetch(&request).await.map(drop).map_err(io::Error::other) }
        });
        rig.withstands(&format!("a flood of proofs for {tags} tags"), Some(flood)).await;
    }

    let body = proof_request(1000).encode();
    let request: Arc<[u8]> = [http_head(body.len()).into_bytes(), body].concat().into();
    for (trouble, requests, stay_ms) in
        [("users who hang up", 1, 20), ("users who never read", 20, 1000)]
    {
        let (address, request) = (rig.public_address(), request.clone());
        let rude = Crowd::of(rig.callers, move |_| {
            let (address, request) = (address.clone(), request.clone());
            async move {
                let mut stream = TcpStream::connect(&*address).await?;
                let send = async {
                    for _ in 0..requests {
                        stream.write_all(&request).await?;
                    }
                    std::future::pending::<io::Result<()>>().await
                };
                let _closed_or_still_open = timeout(Duration::from_millis(stay_ms), send).await;
                Ok(())
            }
        });
        rig.withstands(trouble, Some(rude)).await;
    }
}

async fn oversized_requests(rig: &mut Rig) {
    let address = rig.public_address();
    let head: Arc<str> = http_head(1 << 40).into();
    let refused = async { while status_of(&address, head.as_bytes()).await != "413" {} };
    timeout(PATIENCE, refused).await.expect("it is refused with no body sent");
    let headers = format!("GET /healthz HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(100_000));
    assert_eq!(status_of(&address, headers.as_bytes()).await, "431");

    // The parser's complaint quotes the field, and once came back whole.
    let public = Peer::public(Arc::new(Tcp), rig.prover.url(), None).unwrap();
    let refusal = public.post_json("/v1/proofs", &json!({"x".repeat(1900): 1}));
    refusal.send_unchecked().await.unwrap().bytes(1100).await.unwrap();

    let (auditor, exchange) = (rig.as_auditor().0, rig.cluster.transport().unwrap());
    let nodes = status(&exchange).await.nodes;
    let leader = exchange.peer(&nodes.iter().find(|node| node.leader).unwrap().name);
    let relay = auditor.peer("relay-1");
    for (peer, path) in [(&relay, "cosignatures"), (&relay, "reports"), (&leader, "submit")] {
        let sent =
            peer.post(&format!("/v1/{path}"), vec![0; 20 << 20]).timeout(PATIENCE).send().await;
        assert_eq!(sent.err().unwrap().status(), Some(StatusCode::PAYLOAD_TOO_LARGE), "{path}");
    }

    let pushy = Crowd::of(8, move |_| {
        let (address, head) = (address.clone(), head.clone());
        async move {
            let mut stream = TcpStream::connect(&*address).await?;
            stream.write_all(head.as_bytes()).await?;
            let _until_closed = tokio::io::copy(&mut tokio::io::repeat(0), &mut stream).await;
            Ok(())
        }
    });
    rig.withstands("endless bodies", Some(pushy)).await;
}

async fn auditors(rig: &mut Rig) {
    rig.nodes.pause(AUDITOR).unwrap();
    rig.withstands("a paused auditor", None).await;

    // A member's connections are limited, so a larger crowd would only be turned away.
    let ((auditor, key), size) = (rig.as_auditor(), rig.callers.min(600));
    let feed_servers = [auditor.peers(Role::Ledger), auditor.peers(Role::Relay)].concat();
    let header = rig.prover.root(None, 0, PATIENCE).await.unwrap().header.header;
    let genuine =
        Cosignature::new(&header, Form::Blind, header.slicing.all(), BatchNumber(0), &key);
    let forged = (1..=64)
        .flat_map(|ahead| Cosignature { batch: BatchNumber(ahead << 32), ..genuine }.encode());
    let (forged, targets): (Arc<[u8]>, _) = (forged.collect(), feed_servers.clone());
    let forgers = Crowd::of(size, move |caller| {
        let post = targets[caller % targets.len()].post("/v1/cosignatures", forged.to_vec());
        async move {
            let status = post.send().await.err().expect("forgeries are refused").status();
            (status == Some(StatusCode::BAD_REQUEST))
                .then_some(())
                .ok_or(io::ErrorKind::Other.into())
        }
    });
    rig.withstands("an auditor that forges cosignatures", Some(forgers)).await;

    let paths = ["/v1/stream/blind?from=1", "/v1/pieces/blind/0", "/v1/cosignatures?from=0"];
    let deaf = Crowd::of(size, move |caller| {
        let get = feed_servers[caller % feed_servers.len()].get(paths[caller % paths.len()]);
        async move {
            let _never_read = get.send().await.map_err(io::Error::other)?;
            sleep(Duration::from_secs(1)).await;
            Ok(())
        }
    });
    rig.withstands("an auditor that opens streams and reads none", Some(deaf)).await;

    rig.nodes.resume(AUDITOR).unwrap();
    let cosigned =
        async || rig.prover.root(Some(rig.batch), 2, PATIENCE).await.unwrap().cosignatures;
    let caught_up = async { while cosigned().await.len() < 2 {} };
    timeout(PATIENCE, caught_up).await.expect("the paused auditor catches up");
}

/// On every port, connections that start a request or a handshake and never finish it.
async fn silent_connections(rig: &mut Rig) {
    let roster = rig.cluster.roster().unwrap();
    let members = roster.members().iter().filter_map(|member| member.address.as_deref());
    let addresses: Vec<Arc<str>> = members.map(Arc::from).collect();
    let public = rig.public_address();
    let silent = Crowd::of(6 * rig.callers, move |caller| {
        let (address, start) = match addresses.get(caller % (addresses.len() + 1)) {
            Some(member) => (member.clone(), &b"\x16\x03\x01\x02\x00\x01"[..]),
            None => (public.clone(), &b"POST /v1/pro"[..]),
        };
        async move {
            let mut stream = TcpStream::connect(&*address).await?;
            stream.write_all(start).await?;
            let _closed_by_the_server = stream.read_to_end(&mut Vec::new()).await;
            Ok(())
        }
    });
    let before = rig.peak_mib("relay");
    rig.withstands("half-open connections", Some(silent)).await;
    // Each once had a buffer of 128 KiB before its caller was known.
    let allowed = 32 + rig.callers as u64 * 48 / 1024;
    // The kernel counts pages in batches, so a peak can read a little lower than before.
    let grown = rig.peak_mib("relay").saturating_sub(before);
    assert!(grown <= allowed, "they took {grown} MiB");
}
