//! The transport over real loopback sockets and real TLS.

mod calls;
mod control_record;
mod crowds;
mod limits;
mod public_port;
mod rights;
mod routes;
mod stock_clients;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rootbook_io::Tcp;
use rootbook_rpc::{
    Authority, Caller, Limits, Member, NodeKey, Peer, Refusal, Request, Response, Role, Roster,
    Transport, read_body, reply, segments, upgrade,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const BODY_LIMIT: usize = 3_000_000;
const CHUNK_BYTES: usize = 64 * 1024;

const MEMBERS: [(&str, Role); 3] =
    [("ledger-1", Role::Ledger), ("exchange", Role::Exchange), ("auditor-1", Role::BlindAuditor)];

fn key_of(name: &str) -> NodeKey {
    let mut seed = [0; 32];
    seed[..name.len()].copy_from_slice(name.as_bytes());
    NodeKey::from_seed(seed)
}

fn authority() -> Authority {
    Authority::new(key_of("authority"))
}

/// What the endless stream did.
#[derive(Default)]
struct Endless {
    chunks: AtomicUsize,
    dropped: Notify,
}

struct NotifyOnDrop(Arc<Endless>);

impl Drop for NotifyOnDrop {
    fn drop(&mut self) {
        self.0.dropped.notify_one();
    }
}

/// `ledger-1`, serving.
struct Fixture {
    server: Transport,
    address: String,
    endless: Arc<Endless>,
    shutdown: CancellationToken,
    serving: JoinHandle<()>,
}

impl Fixture {
    async fn start(limits: Limits) -> Self {
        Self::start_at("127.0.0.1:0", limits).await
    }

    async fn start_at(address: &str, limits: Limits) -> Self {
        let server = transport("ledger-1", Roster::default()).with_listen_address(address);
        let port = server.listen().await.unwrap().with_limits(limits);
        let address = format!("127.0.0.1:{}", port.port().unwrap());
        server.set_roster(roster(&address, |_| {}));
        let (endless, shutdown) = (Arc::<Endless>::default(), CancellationToken::new());
        let watched = endless.clone();
        let handler = move |caller, request| handle(caller, request, watched.clone());
        let serving = tokio::spawn(port.serve(handler, shutdown.clone()));
        Self { server, address, endless, shutdown, serving }
    }

    fn seen_by(&self, name: &str) -> Peer {
        transport(name, roster(&self.address, |_| {})).peer("ledger-1")
    }

    async fn stop(self) {
        self.shutdown.cancel();
        self.serving.await.unwrap();
    }
}

fn transport(name: &str, roster: Roster) -> Transport {
    let credentials = authority().issue(name, &[], &key_of(name)).unwrap();
    Transport::tls(Arc::new(Tcp), name, &credentials, roster).unwrap()
}

fn roster(address: &str, edit: impl FnOnce(&mut Vec<Member>)) -> Roster {
    let member = |(name, role): (&str, Role)| Member {
        name: name.into(),
        role,
        key: key_of(name).public(),
        address: (role == Role::Ledger).then(|| address.into()),
        public_url: None,
        part: None,
    };
    let mut members = MEMBERS.map(member).to_vec();
    edit(&mut members);
    Roster::new(members).unwrap()
}

async fn handle(
    caller: Caller,
    request: Request,
    endless: Arc<Endless>,
) -> Result<Response, Refusal> {
    match segments(&request.uri().clone())[1..] {
        ["status"] => Ok(reply::json(&caller.name)),
        ["submit"] => Ok(reply::empty()),
        ["batches"] => Ok(reply::bytes(read_body(request, BODY_LIMIT).await?)),
        ["stream", "never"] => std::future::pending().await,
        ["stream", "silent"] => Ok(reply::stream(stream::pending())),
        ["stream", "cut"] => {
            let failure =
                stream::once(tokio::task::yield_now()).map(|()| Err(std::io::Error::other("cut")));
            Ok(reply::stream(stream::iter([Ok(Bytes::from("part"))]).chain(failure)))
        }
        ["stream", "endless"] => {
            let watched = NotifyOnDrop(endless);
            Ok(reply::stream(stream::repeat_with(move || {
                watched.0.chunks.fetch_add(1, Ordering::Relaxed);
                Ok(Bytes::from_static(&[0; CHUNK_BYTES]))
            })))
        }
        ["stream", "raw"] => upgrade(request, |mut stream| async move {
            while let Ok(number) = stream.read_u64().await {
                stream.write_u64(number + 1).await.unwrap();
                stream.flush().await.unwrap();
            }
        }),
        _ => Err(Refusal::no_route()),
    }
}

async fn who(peer: &Peer) -> Result<String, rootbook_rpc::CallError> {
    peer.get("/v1/status").timeout(PATIENCE).json().await
}
