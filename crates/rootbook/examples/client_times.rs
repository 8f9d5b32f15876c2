//! Times the Rust client and the HTTP API on warm connections, for `bench/interfaces/run`, which
//! makes the cluster and its books. It prints a line of JSON for each case.
//!
//! Usage: `client_times DIR FIRST_FREE_ID`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::Cluster;
use rootbook_client::prove::{FetchError, ProofClient};
use rootbook_client::submit::{Batch, Kind, Outcome, Row, RowsBuilder, Sign};
use rootbook_io::Tcp;
use rootbook_protocol::{Asset, BatchNumber, Encoded, ProofAnswer, ProofRequest, Root};
use rootbook_rpc::Peer;
use rustix::time::{ClockId, clock_gettime};

/// Holds the assets `A0` to `A999`.
const ACCOUNT: &str = "whale";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let mut next = || arguments.next().context("usage: client_times DIR FIRST_FREE_ID");
    let cluster = Cluster::open(Path::new(&next()?))?;
    let (batch, root) = submits(&cluster, next()?.parse()?).await?;
    // The newest root is the last one saved only once the proof server has caught up.
    let (_, server) = cluster.proof_servers()?.remove(0);
    while let Err(error) = server.root(Some(BatchNumber(batch)), 0, Duration::from_secs(10)).await {
        ensure!(matches!(error, FetchError::NotYet(_)), error);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for count in [1, 10, 100, 1000] {
        let assets = (0..count).map(|number| format!("A{number}").parse());
        proofs(&cluster, root, &assets.collect::<Result<Vec<_>, _>>()?).await?;
    }
    Ok(())
}

/// Gives the last batch, and its root.
async fn submits(cluster: &Cluster, mut id: u64) -> Result<(u64, Root)> {
    let mut last = (0, Root::ZERO);
    let (submitter, asset) = (cluster.submitter()?, "BTC".parse()?);
    for count in [1, 50_000] {
        let accounts: Vec<_> = (0..count).map(|number| number.to_string()).collect();
        time(&format!("Rust `submit`, {count} rows"), 9, async || {
            let mut rows = RowsBuilder::new(Kind::Changes);
            for account in &accounts {
                rows.push(Row { account, asset, sign: Sign::Plus, amount: 1 })?;
            }
            let rows = rows.finish();
            let bytes = rows.encoded().len();
            let outcome = submitter.submit(Batch { id, after: None, rows }).await;
            let Outcome::Saved { batch, root } = outcome else { bail!("{outcome:?}") };
            (id, last) = (id + 1, (batch, root));
            Ok(bytes)
        })
        .await?;
    }
    Ok(last)
}

async fn proofs(cluster: &Cluster, root: Root, assets: &[Asset]) -> Result<()> {
    let (count, credential) = (assets.len(), cluster.issue_key(ACCOUNT.parse()?)?);
    let (_, server) = cluster.proof_servers()?.remove(0);
    let peer = Peer::public(Arc::new(Tcp), server.url(), None)?;
    let client =
        ProofClient::new(vec![server], cluster.trust()?).with_patience(Duration::from_secs(60));
    let entry =
        |&asset| (credential.proof_key.nonce(&asset).tag(credential.account(), &asset), asset);
    let entries: Vec<_> = assets.iter().map(entry).collect();

    for (format, is_json) in [("binary", false), ("JSON", true)] {
        let fetch = async |entries: &[_]| {
            let tags = entries.iter().map(|&(tag, _)| tag).collect();
            let request = ProofRequest { batch: None, tags };
            let call = if is_json {
                peer.post_json("/v1/proofs", &request)
            } else {
                peer.post("/v1/proofs", request.encode())
            };
            let body = call.bytes(16 << 20).await?;
            let answer =
                if is_json { serde_json::from_slice(&body)? } else { ProofAnswer::decode(&body)? };
            answer.verify(&root, entries)?;
            anyhow::Ok(body.len())
        };
        time(&format!("HTTP {format}, {count} tags in one proof"), 51, async || {
            fetch(&entries).await
        })
        .await?;
        if count > 1 && !is_json {
            time(&format!("HTTP {format}, {count} tags one by one"), 3, async || {
                let mut bytes = 0;
                for entry in entries.chunks(1) {
                    bytes += fetch(entry).await?;
                }
                Ok(bytes)
            })
            .await?;
        }
    }
    time(&format!("Rust `prove_all`, {count} assets"), 21, async || {
        Ok(serde_json::to_vec(&client.prove_all(&credential, assets, None).await?.receipt)?.len())
    })
    .await?;
    if (2..=100).contains(&count) {
        time(&format!("Rust `prove`, {count} times"), 3, async || {
            let mut bytes = 0;
            for &asset in assets {
                bytes +=
                    serde_json::to_vec(&client.prove(&credential, asset, None).await?.receipt)?
                        .len();
            }
            Ok(bytes)
        })
        .await?;
    }
    Ok(())
}

/// `case` gives the bytes that it sent or got.
async fn time(name: &str, runs: usize, mut case: impl AsyncFnMut() -> Result<usize>) -> Result<()> {
    let cpu_now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let bytes = case().await?;
    let (mut wall_ms, mut cpu_ms) = (Vec::new(), Vec::new());
    for _ in 0..runs {
        let (began, cpu_before) = (Instant::now(), cpu_now()?);
        case().await?;
        wall_ms.push(began.elapsed().as_secs_f64() * 1e3);
        cpu_ms.push((cpu_now()? - cpu_before).as_secs_f64() * 1e3);
    }
    println!(
        "{}",
        serde_json::json!({ "name": name, "wall_ms": wall_ms, "cpu_ms": cpu_ms, "bytes": bytes })
    );
    Ok(())
}
