//! When the users' port closes a connection: to make room, and to stop.

use rootbook_io::PublicTcp;
use rootbook_rpc::{Exposure, PublicServer};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::*;

/// Far more than the kernel takes for a caller who is not reading.
const LARGE_BYTES: usize = 32 << 20;

struct Port {
    number: u16,
    /// Has a permit for each request for `/held` that has arrived.
    arrived: Arc<Semaphore>,
    /// And for each that has ended, answered or not.
    ended: Arc<Semaphore>,
    /// Lets those be answered.
    release: CancellationToken,
    shutdown: CancellationToken,
    serving: JoinHandle<()>,
}

struct Ending(Arc<Semaphore>);

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.add_permits(1);
    }
}

impl Port {
    async fn open(connections: usize) -> Self {
        Self::open_on(PublicTcp { loops: 1 }, connections).await
    }

    async fn open_on(network: PublicTcp, connections: usize) -> Self {
        let limits = Limits { connections, stall_timeout_ms: 3_600_000, ..Limits::default() };
        let server = PublicServer::listen(&network, "127.0.0.1:0", &Exposure::Loopback, limits);
        let server = server.await.unwrap();
        let number = server.port().unwrap();
        let arrived = Arc::new(Semaphore::new(0));
        let release = CancellationToken::new();
        let shutdown = CancellationToken::new();
        let ended = Arc::new(Semaphore::new(0));
        let shared = (arrived.clone(), ended.clone(), release.clone());
        let answer = move |request: Request| {
            let (arrived, ended, release) = shared.clone();
            async move {
                if request.uri() == "/large" {
                    return Ok(reply::bytes(vec![0; LARGE_BYTES]));
                }
                if request.uri() == "/held" {
                    let _ending = Ending(ended);
                    arrived.add_permits(1);
                    release.cancelled().await;
                }
                Ok(reply::empty())
            }
        };
        let serving = tokio::spawn(server.serve(answer, shutdown.clone()));
        Self { number, arrived, ended, release, shutdown, serving }
    }

    async fn connect(&self) -> std::io::Result<TcpStream> {
        TcpStream::connect(("127.0.0.1", self.number)).await
    }

    async fn send(&self, path: &str) -> TcpStream {
        let mut user = self.connect().await.unwrap();
        send(&mut user, path).await;
        user
    }

    /// It gives the server no turn, so the caller is still in the kernel's queue.
    fn queue(&self) -> TcpStream {
        let mut user = std::net::TcpStream::connect(("127.0.0.1", self.number)).unwrap();
        std::io::Write::write_all(&mut user, b"GET / HTTP/1.1\r\n\r\n").unwrap();
        user.set_nonblocking(true).unwrap();
        TcpStream::from_std(user).unwrap()
    }

    async fn hold(&self) -> TcpStream {
        let user = self.send("/held").await;
        self.arrived.acquire().await.unwrap().forget();
        user
    }

    async fn served(&self) -> TcpStream {
        let mut user = self.send("/").await;
        expect(&mut user, 204).await;
        user
    }
}

async fn send(user: &mut TcpStream, path: &str) {
    user.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
}

/// Reads an answer's head, and gives it.
async fn expect(user: &mut TcpStream, status: u16) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(timeout(PATIENCE, user.read_u8()).await.unwrap().unwrap().into());
    }
    assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
    head
}

async fn expect_closed(user: &mut TcpStream) {
    assert_eq!(timeout(PATIENCE, user.read(&mut [0])).await.unwrap().unwrap(), 0);
}

/// Browsers that had their answers once filled the port, and all who came later got 503.
#[tokio::test]
async fn users_who_stay_connected_keep_nobody_out() {
    let port = Port::open(20).await;
    let mut staying = Vec::new();
    for _ in 0..200 {
        staying.push(port.served().await);
    }
    for user in &mut staying[..180] {
        expect_closed(user).await;
    }
    for user in &mut staying[180..] {
        send(user, "/").await;
        expect(user, 204).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_is_larger_than_the_port_is_served() {
    let port = Port::open_on(PublicTcp { loops: 0 }, 20).await;
    for user in &mut Vec::from_iter((0..60).map(|_| port.queue())) {
        expect(user, 204).await;
    }
}

#[tokio::test]
async fn a_connection_in_steady_use_outlasts_younger_ones() {
    let port = Port::open(4).await;
    let mut proxy = port.served().await;
    let mut staying = Vec::new();
    for _ in 0..20 {
        staying.push(port.served().await);
        send(&mut proxy, "/").await;
        expect(&mut proxy, 204).await;
    }
}

#[tokio::test]
async fn nobody_makes_way_before_they_have_their_whole_answer() {
    let port = Port::open(2).await;
    let mut waiting = port.served().await;
    send(&mut waiting, "/held").await;
    port.arrived.acquire().await.unwrap().forget();
    let mut slow_reader = port.send("/large").await;
    expect(&mut slow_reader, 200).await;

    expect(&mut port.send("/").await, 503).await;
    port.release.cancel();
    expect(&mut waiting, 204).await;
    slow_reader.read_exact(&mut vec![0; LARGE_BYTES]).await.unwrap();
    port.served().await;
}

/// The port once closed a connection after 30 s, just as a proxy might be sending into it.
#[tokio::test]
async fn an_idle_connection_outlasts_the_minute_for_which_nginx_keeps_it() {
    let server = PublicServer::listen(&Tcp, "127.0.0.1:0", &Exposure::Loopback, Limits::default());
    let server = server.await.unwrap();
    let mut proxy = TcpStream::connect(("127.0.0.1", server.port().unwrap())).await.unwrap();
    tokio::spawn(server.serve(|_| async { Ok(reply::empty()) }, CancellationToken::new()));
    for _ in 0..2 {
        send(&mut proxy, "/").await;
        expect(&mut proxy, 204).await;
        tokio::time::pause();
        sleep(Duration::from_secs(65)).await;
        tokio::time::resume();
    }
}

/// A stop once cut every connection at once, and a proxy does not send a POST again.
#[tokio::test]
async fn a_stop_refuses_new_connections_and_answers_on_those_that_it_has() {
    let port = Port::open(10).await;
    let mut under_way = port.hold().await;
    let mut kept = port.served().await;
    let mut unused = port.served().await;

    // The stop's clock stands still for as long as this blocking task runs.
    tokio::time::pause();
    let (thaw, frozen) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || frozen.recv_timeout(PATIENCE));
    let mut queued = port.queue();
    port.shutdown.cancel();
    while port.connect().await.is_ok() {}
    send(&mut kept, "/").await;
    port.release.cancel();
    for user in [&mut kept, &mut under_way, &mut queued] {
        assert!(expect(user, 204).await.contains("connection: close"));
        expect_closed(user).await;
    }
    tokio::time::resume();
    drop(thaw);

    expect_closed(&mut unused).await;
    timeout(PATIENCE, port.serving).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_request_that_outlasts_a_stop_is_told_so() {
    let port = Port::open(10).await;
    let mut endless = port.hold().await;
    port.shutdown.cancel();
    expect(&mut endless, 503).await;
    timeout(PATIENCE, port.serving).await.unwrap().unwrap();
}

/// Its request once ran to the end, since a caller who has left looks like one who half-closes.
#[tokio::test]
async fn a_caller_who_leaves_ends_its_request_and_one_who_half_closes_gets_every_byte_once() {
    let port = Port::open(8).await;
    let mut waiting = port.hold().await;
    waiting.shutdown().await.unwrap();
    drop(port.hold().await);
    timeout(PATIENCE, port.ended.acquire()).await.unwrap().unwrap().forget();

    let mut start = [0; 2];
    waiting.read_exact(&mut start).await.unwrap();
    assert_eq!(port.ended.available_permits(), 0);
    port.release.cancel();
    let mut rest = String::new();
    timeout(PATIENCE, waiting.read_to_string(&mut rest)).await.unwrap().unwrap();
    assert_eq!((&start, &*rest), (b"HT", "TP/1.1 204 No Content\r\n\r\n"));
}

#[tokio::test]
async fn requests_that_are_sent_together_before_a_half_close_are_answered_in_turn() {
    let port = Port::open(8).await;
    let mut user = port.send("/large").await;
    send(&mut user, "/held").await;
    user.shutdown().await.unwrap();
    sleep(Duration::from_millis(200)).await;
    expect(&mut user, 200).await;
    let mut body = vec![1; LARGE_BYTES];
    user.read_exact(&mut body).await.unwrap();
    assert!(body == vec![0; LARGE_BYTES]);
    sleep(Duration::from_millis(200)).await;
    port.release.cancel();
    expect(&mut user, 204).await;
}
