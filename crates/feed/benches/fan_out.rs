//! The time from a ledger node's append until auditors hold the batch, checked.
//!
//! `cargo bench -p rootbook-feed -- [RELAYS [AUDITORS [BATCHES [BASE_PORT]]]]`
//!
//! One process, with mutual TLS over loopback, real files, and threads of its own for each node. A
//! batch is 50,000 changes in 64 slices, and one comes every 500 ms. Every fifth auditor is open.

#[path = "../tests/feed/support/chain.rs"]
#[allow(dead_code)]
mod chain;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use chain::{Chain, LEDGER, key};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryStreamExt};
use http_body_util::BodyExt;
use rootbook_feed::*;
use rootbook_io::{Host, Tcp};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, Form, Trust};
use rootbook_rpc::{Authority, Body, Member, NodeKey, Refusal, Role, Roster, Transport};
use rootbook_store::History;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const CADENCE: Duration = Duration::from_millis(500);
/// Left out of the figures, since connections are still being made.
const WARM_UP_BATCHES: usize = 10;

struct Node {
    role: Role,
    host: Host,
    transport: Transport,
    runtime: Runtime,
}

fn main() -> Result<()> {
    let numbers: Vec<usize> = std::env::args().filter_map(|text| text.parse().ok()).collect();
    let number = |place: usize, default| numbers.get(place).copied().unwrap_or(default);
    let (relays, auditors, batches) =
        (number(0, 4), number(1, 30), WARM_UP_BATCHES + number(2, 60));

    let folder = tempfile::tempdir()?;
    let nodes = make_nodes(folder.path(), relays, auditors, number(3, 24_000))?;
    let chain = Chain::sized(BatchNumber(batches as u64), 6, 50_000 / 64);
    let trust = watch::channel(Arc::new(Trust::new(LEDGER, key(0).public(), Vec::new()))).1;
    let sent_bytes = Arc::new(AtomicUsize::new(0));

    let ledger = &nodes[0];
    let archive = ledger.runtime.block_on(serve(ledger, trust.clone(), sent_bytes.clone()))?;
    let mut arrivals = Vec::new();
    for Node { role, host, transport, runtime } in &nodes[1..] {
        let (host, transport, trust) = (host.clone(), transport.clone(), trust.clone());
        if *role == Role::Relay {
            let history = History::new(MemoryStore::new(0).objects(), trust.borrow().ledger);
            runtime.spawn(relay::run(
                host,
                transport,
                history,
                trust,
                Settings::default(),
                never(),
            ));
            continue;
        }
        let form = if *role == Role::OpenAuditor { Form::Open } else { Form::Blind };
        let client =
            FeedClient::new(&host, transport, trust, Sources::FeedServers, Default::default());
        let genesis = chain.signed(BatchNumber::GENESIS);
        arrivals.push(runtime.spawn(async move {
            let (mut follower, mut times) = (client.follow(genesis, form, None), Vec::new());
            while times.len() < batches {
                follower.next().await.expect("the chain is sound");
                times.push(Instant::now());
            }
            times
        }));
    }

    let (appended, arrivals) = ledger.runtime.block_on(async {
        let (start, mut appended) = (Instant::now(), Vec::new());
        for (batch, place) in chain.batches.iter().zip(0..) {
            sleep_until(start + CADENCE * place).await;
            appended.push(Instant::now());
            archive.append(batch.clone()).await?;
        }
        anyhow::Ok((appended, try_join_all(arrivals).await?))
    })?;

    let until_last = |index: usize| {
        let last = arrivals.iter().map(|times| times[index]).max().expect("there is an auditor");
        (last - appended[index + 1]).as_secs_f64() * 1e3
    };
    let mut delays_ms: Vec<_> = (WARM_UP_BATCHES..batches).map(until_last).collect();
    delays_ms.sort_by(f64::total_cmp);
    println!(
        "{relays} relays, {auditors} auditors: the last has the batch after {:.1} ms at the median \
         and {:.1} ms at worst; the ledger node sends {:.1} MB a batch",
        delays_ms[delays_ms.len() / 2],
        delays_ms[delays_ms.len() - 1],
        sent_bytes.load(Ordering::Relaxed) as f64 / batches as f64 / 1e6,
    );
    Ok(())
}

/// The ledger node comes first.
fn make_nodes(
    folder: &std::path::Path,
    relays: usize,
    auditors: usize,
    base_port: usize,
) -> Result<Vec<Node>> {
    let auditor = |place| if place % 5 == 0 { Role::OpenAuditor } else { Role::BlindAuditor };
    let roles =
        [vec![Role::Ledger], vec![Role::Relay; relays], (0..auditors).map(auditor).collect()];
    let (mut members, mut keys) = (Vec::new(), Vec::new());
    for (place, role) in roles.concat().into_iter().enumerate() {
        let (name, key) = (format!("{}-{place}", role.kind()), NodeKey::generate());
        let address = Some(format!("127.0.0.1:{}", base_port + place));
        members.push(Member {
            name,
            role,
            key: key.public(),
            address,
            public_url: None,
            part: None,
        });
        keys.push(key);
    }
    let (roster, authority) = (Roster::new(members)?, Authority::new(NodeKey::generate()));
    let node = |(Member { name, role, .. }, key): (&Member, &NodeKey)| {
        let credentials = authority.issue(name, &[], key)?;
        let threads = if role.is_auditor() { 1 } else { 4 };
        Ok(Node {
            role: *role,
            host: Host::real(&folder.join(name), threads)?,
            transport: Transport::tls(Arc::new(Tcp), name, &credentials, roster.clone())?,
            runtime: Builder::new_multi_thread().worker_threads(threads).enable_all().build()?,
        })
    };
    roster.members().iter().zip(&keys).map(node).collect()
}

async fn serve(node: &Node, trust: LiveTrust, sent_bytes: Arc<AtomicUsize>) -> Result<DeltaCache> {
    let Settings { archive, cosignature_store, server, .. } = Settings::default();
    let archive = DeltaCache::open(&node.host, archive).await?;
    let cosignature_store = CosignatureStore::open(&node.host, trust, cosignature_store).await?;
    let server =
        FeedServer::new(&node.host, archive.clone(), cosignature_store, Arc::new(NoPieces), server);
    let counting = move |caller, request| {
        let (server, sent_bytes) = (server.clone(), sent_bytes.clone());
        async move {
            let count = move |chunk: &bytes::Bytes| {
                sent_bytes.fetch_add(chunk.len(), Ordering::Relaxed);
            };
            let response = server.handle(caller, request).await?;
            Ok(response.map(|body| Body::stream(body.into_data_stream().inspect_ok(count))))
        }
    };
    tokio::spawn(node.transport.listen().await?.serve(counting, never()));
    let writing = archive.clone();
    tokio::spawn(async move { writing.run(never()).await });
    Ok(archive)
}

fn never() -> CancellationToken {
    CancellationToken::new()
}

struct NoPieces;

impl Pieces for NoPieces {
    fn piece(&self, _: Form, _: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        async { Err(Refusal::unavailable("there is no tree here")) }.boxed()
    }
}
