//! The users' port with TLS, when it has too many of them.

use std::io;

use rootbook_io::{PublicTcp, Stream};
use rootbook_rpc::{Exposure, Peer, PublicCertificate, PublicServer};
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use super::*;
use crate::stock_clients::site_credentials;

struct Port {
    number: u16,
    peer: Peer,
    is_stuck: Arc<Notify>,
    /// A request for `/stuck` holds up the only event loop until this is sent to.
    go_on: std::sync::mpsc::Sender<()>,
}

impl Port {
    async fn open(connections: usize) -> Self {
        let site = site_credentials();
        let tls =
            Exposure::Tls(PublicCertificate::new(&site.certificate_pem, &site.key_pem).unwrap());
        let limits = Limits { connections, handshake_timeout_ms: 3_600_000, ..Limits::default() };
        let server = PublicServer::listen(&PublicTcp { loops: 1 }, "127.0.0.1:0", &tls, limits);
        let server = server.await.unwrap();
        let number = server.port().unwrap();
        let is_stuck = Arc::new(Notify::new());
        let (go_on, stuck) = std::sync::mpsc::channel();
        let shared = (is_stuck.clone(), std::sync::Mutex::new(stuck));
        let answer = move |request: Request| {
            if request.uri() == "/stuck" {
                shared.0.notify_one();
                _ = shared.1.lock().unwrap().recv();
            }
            let is_last = request.uri() == "/last";
            async move { Ok(if is_last { reply::likely_last(reply::empty()) } else { reply::empty() }) }
        };
        tokio::spawn(server.serve(answer, CancellationToken::new()));
        let url = format!("https://127.0.0.1:{number}");
        let peer = Peer::public(Arc::new(Tcp), &url, Some(&authority().certificate_pem())).unwrap();
        Self { number, peer, is_stuck, go_on }
    }

    async fn connect(&self) -> TcpStream {
        TcpStream::connect(("127.0.0.1", self.number)).await.unwrap()
    }

    async fn shake_hands(&self) -> io::Result<Box<dyn Stream>> {
        self.peer.dial_as_newcomer(|socket| socket).await
    }
}

async fn ask(user: &mut Box<dyn Stream>, path: &str) -> String {
    user.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(timeout(PATIENCE, user.read_u8()).await.unwrap().unwrap().into());
    }
    assert!(head.starts_with("HTTP/1.1 204"), "{head}");
    head
}

#[tokio::test]
async fn a_port_that_cannot_keep_up_turns_users_away_before_their_handshake() {
    let port = Port::open(100_000).await;
    let mut first = port.shake_hands().await.unwrap();
    let crowd = async {
        port.is_stuck.notified().await;
        let mut queued = Vec::new();
        loop {
            let mut user = port.connect().await;
            if timeout(Duration::from_millis(5), user.read_u8()).await.is_ok() {
                break;
            }
            queued.push(user);
            assert!(queued.len() < 300, "all were left waiting");
        }
        port.go_on.send(()).unwrap();
    };
    tokio::join!(ask(&mut first, "/stuck"), crowd);
    timeout(PATIENCE, async { while port.shake_hands().await.is_err() {} }).await.unwrap();
}

/// A slow phone was once the first to make way, after its handshake had been paid for.
#[tokio::test]
async fn a_silent_caller_makes_way_before_an_earlier_one_whose_handshake_is_slow() {
    let port = Port::open(2).await;
    let (answered, is_answered) = oneshot::channel();
    let (deliver, is_delivered) = oneshot::channel();
    let slow_way = |mut socket: Box<dyn Stream>| -> Box<dyn Stream> {
        let (near, mut far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            let mut bytes = Vec::with_capacity(1 << 16);
            far.read_buf(&mut bytes).await?;
            socket.write_all(&bytes).await?;
            let first = socket.read_u8().await?;
            answered.send(()).unwrap();
            is_delivered.await.unwrap();
            far.write_u8(first).await?;
            tokio::io::copy_bidirectional(&mut far, &mut socket).await
        });
        Box::new(near)
    };
    let others = async {
        is_answered.await.unwrap();
        let _silent = port.connect().await;
        sleep(Duration::from_millis(600)).await;
        ask(&mut port.shake_hands().await.unwrap(), "/").await;
        deliver.send(()).unwrap();
    };
    let (phone, ()) = tokio::join!(port.peer.dial_as_newcomer(slow_way), others);
    ask(&mut phone.unwrap(), "/").await;
}

#[tokio::test]
async fn past_half_full_a_connection_ends_with_its_users_last_answer() {
    let port = Port::open(4).await;
    let mut staying = Vec::new();
    for is_closed in [false, false, true] {
        let mut user = port.shake_hands().await.unwrap();
        assert!(!ask(&mut user, "/").await.contains("connection: close"));
        assert_eq!(ask(&mut user, "/last").await.contains("connection: close"), is_closed);
        staying.push(user);
    }
}
