//! Times calls over mutual TLS on loopback: `cargo bench -p rootbook-rpc`.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rootbook_io::Tcp;
use rootbook_rpc::{
    Authority, Member, NodeKey, Peer, Role, Roster, Route, Transport, read_body, reply,
};
use tokio_util::sync::CancellationToken;

const BATCH_BYTES: usize = 2_500_000;
const CALLS: usize = 500;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let key = NodeKey::generate();
    let credentials = Authority::new(NodeKey::generate()).issue("node", &[], &key)?;
    let transport = Transport::tls(Arc::new(Tcp), "node", &credentials, Roster::default())?
        .with_listen_address("127.0.0.1:0");
    let server = transport.listen().await?;
    transport.set_roster(Roster::new(vec![Member {
        name: "node".into(),
        role: Role::Ledger,
        key: key.public(),
        address: Some(format!("127.0.0.1:{}", server.port()?)),
        public_url: None,
        part: None,
    }])?);
    let swallow =
        |_, request| async { read_body(request, BATCH_BYTES).await.map(|_| reply::empty()) };
    tokio::spawn(server.serve(swallow, CancellationToken::new()));

    let peer = transport.peer("node");
    let timing = async move {
        time("8 bytes", 8, || peer.clone()).await;
        time("8 bytes, new connection", 8, || peer.dedicated()).await;
        time("2.5 MB", BATCH_BYTES, || peer.clone()).await;
    };
    Ok(tokio::spawn(timing).await?)
}

async fn time(label: &str, body_bytes: usize, peer: impl Fn() -> Peer) {
    let body = Bytes::from(vec![7; body_bytes]);
    let mut micros = Vec::new();
    for _ in 0..CALLS {
        let start = Instant::now();
        peer()
            .post(Route::RaftMessage.with(&[&"echo"]).as_str(), body.clone())
            .bytes(0)
            .await
            .expect("the server is up");
        micros.push(start.elapsed().as_micros());
    }
    micros.sort();
    println!("{label:24} p50 {:5} us  p99 {:5} us", micros[CALLS / 2], micros[CALLS * 99 / 100]);
}
