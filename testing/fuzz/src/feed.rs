//! Both ends of the feed, over a connection in memory.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, ready};
use rootbook_feed::calls::Report;
use rootbook_feed::{
    Chunks, CosignatureStore, DeltaCache, FeedClient, FeedError, FeedServer, Pieces, Sources,
};
use rootbook_io::{Host, Listener, MemoryDisk, Network, Stream};
use rootbook_protocol::{BatchNumber, Encoded, Form, FrameKind};
use rootbook_rpc::{Member, Refusal, Role, Roster, State, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::chain::{CHAIN, live_trust};
use crate::files::archived;
use crate::protocol::accusations;
use crate::target::{Target, block_on, tagged};

/// A network with one connection, for whoever dials or accepts first. It opens no socket.
#[derive(Clone)]
struct Pipe(Arc<Mutex<Option<DuplexStream>>>);

impl Pipe {
    fn take(&self) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        match self.0.lock().unwrap().take() {
            Some(stream) => ready(Ok(Box::new(stream) as _)).boxed(),
            None => pending().boxed(),
        }
    }
}

impl Network for Pipe {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        self.take()
    }

    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        ready(Ok(Box::new(self.clone()) as _)).boxed()
    }
}

impl Listener for Pipe {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        self.take()
    }

    fn port(&self) -> io::Result<u16> {
        Ok(1)
    }
}

/// The member `name`'s transport, and the other end of its one connection.
fn connected(name: &str) -> (Transport, DuplexStream) {
    let member = |name: &str, role, key, address: Option<&str>| {
        let (name, address) = (name.into(), address.map(Into::into));
        Member { name, role, key: [key; 32], address, public_url: None, part: None }
    };
    let feed_server = member("hub", Role::Relay, 1, Some("hub:1"));
    let roster =
        Roster::new(vec![feed_server, member("auditor", Role::BlindAuditor, 2, None)]).unwrap();
    let (near, far) = duplex(1 << 20);
    (Transport::plain(Arc::new(Pipe(Arc::new(Some(near).into()))), name, roster), far)
}

fn stream(form: Form) -> Vec<u8> {
    let frame =
        |kind: FrameKind, payload: Vec<u8>| [&kind.prefix(payload.len()), &payload[..]].concat();
    let mut frames = vec![frame(FrameKind::Head, 2u64.to_be_bytes().into())];
    for stage in &CHAIN[1..] {
        frames.push(frame(FrameKind::Published, stage.published.encode()));
        if form == Form::Open && stage.published.batch() == 1 {
            frames.push(frame(FrameKind::Assets, stage.model.assets.encode()));
        }
        frames.extend(stage.slices(form).into_iter().map(|slice| frame(FrameKind::Slice, slice)));
    }
    tagged((form == Form::Open).into(), frames.concat())
}

/// Whatever a feed server streams, a follower gets the true batches in order, and blames no honest
/// ledger.
pub const FRAMES: Target = Target {
    name: "feed-frames",
    seeds: || vec![stream(Form::Open), stream(Form::Blind)],
    check: |input| {
        let Some((&choice, frames)) = input.split_first() else { return false };
        let form = if choice == 1 { Form::Open } else { Form::Blind };
        let reply = [b"HTTP/1.1 200 OK\r\n\r\n", frames].concat();
        block_on(async {
            let (transport, mut feed_server) = connected("auditor");
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1)).await;
                let _follower_may_be_gone = feed_server.write_all(&reply).await;
                pending::<()>().await
            });
            let host = Host::inline(MemoryDisk::new());
            let client = FeedClient::new(
                &host,
                transport,
                live_trust(),
                Sources::FeedServers,
                Default::default(),
            );
            let mut follower = client.follow(CHAIN[0].published.signed, form, None);
            for stage in &CHAIN[1..] {
                let batch = match timeout(Duration::from_secs(4), follower.next()).await {
                    Ok(Ok(batch)) => batch,
                    Ok(Err(FeedError::Contradiction(_))) => panic!("an honest ledger is blamed"),
                    _ => return false,
                };
                assert_eq!(*batch.published, stage.published);
                assert_eq!(batch.slices, stage.slices(form));
                assert!(form == Form::Blind || *batch.assets == stage.model.assets);
            }
            true
        })
    },
};

struct NoPieces;

impl Pieces for NoPieces {
    fn piece(&self, _: Form, _: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        ready(Err(Refusal::unavailable("this feed server holds no tree"))).boxed()
    }
}

/// Whatever a blind auditor asks of a feed server, it never sees a tag. An input is a method and a
/// path on one line, then the body.
pub const REQUESTS: Target = Target {
    name: "feed-requests",
    seeds: || {
        let paths = "head batches/1 batches/1/blind/1 headers?from=1&count=2 handovers reports \
                     stream/blind?from=1&slices=0-1 cosignatures?from=1";
        let gets = paths.split(' ').map(|path| format!("GET /v1/{path}\n").into_bytes());
        let post =
            |path: &str, body: &[u8]| [format!("POST /v1/{path}\n").as_bytes(), body].concat();
        let (header, detail) = (Some(CHAIN[1].published.signed), Some("fine".into()));
        let report = Report {
            state: State::Ready,
            batch: Some(BatchNumber(1)),
            root: None,
            header,
            detail,
            is_unconfirmed: Some(true),
            version: Some("0.4.0".into()),
        };
        let posts = [
            post("reports", &serde_json::to_vec(&report).unwrap()),
            post("cosignatures", &CHAIN[1].cosignature(2).encode()),
            post("evidence", &accusations()[5]),
        ];
        gets.chain(posts).collect()
    },
    check: |input| {
        let Some(end) = input.iter().position(|&byte| byte == b'\n') else { return false };
        let (line, body) = (&input[..end], &input[end + 1..]);
        let headers = format!(" HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
        let request = [b"\x07auditor", line, headers.as_bytes(), body].concat();
        let reply = block_on(async {
            let host = Host::inline(archived().await);
            let archive = DeltaCache::open(&host, Default::default()).await.unwrap();
            let cosignature_store =
                CosignatureStore::open(&host, live_trust(), Default::default()).await.unwrap();
            let feed = FeedServer::new(
                &host,
                archive,
                cosignature_store,
                Arc::new(NoPieces),
                Default::default(),
            );
            let (transport, mut auditor) = connected("hub");
            let handle = move |caller, request| {
                let feed = feed.clone();
                async move { feed.handle(caller, request).await }
            };
            let mut reply = Vec::new();
            let ask = async {
                auditor.write_all(&request).await?;
                auditor.read_to_end(&mut reply).await
            };
            tokio::select! {
                biased;
                () = transport.listen().await.unwrap().serve(handle, CancellationToken::new()) => {}
                _ = timeout(Duration::from_millis(1500), ask) => {}
            }
            reply
        });
        let shows = |bytes: &[u8], tag: &[u8; 32]| bytes.windows(32).any(|window| window == tag);
        for entry in CHAIN.iter().flat_map(|stage| stage.model.entries.values()) {
            assert!(!shows(&reply, &entry.open.tag.0) || shows(input, &entry.open.tag.0));
        }
        reply.starts_with(b"HTTP/1.1 2")
    },
};
