//! A MinIO with a frozen server takes 30 s for each GET of an object that exists. Every slot was read so, and
//! given up after 4 s. A proxy here counts and holds back the GETs of a sound one.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::{Entropy, Inline, SystemEntropy};
use rootbook_objects::{Access, Claim, Creation, S3Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::contract::text;

struct Proxy {
    access: Access,
    /// The method of each read so far.
    reads: Arc<Mutex<Vec<&'static str>>>,
}

impl Proxy {
    async fn before(server: &S3Server, delay_of_gets: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let variables = S3Server::variables_through(listener.local_addr().unwrap());
        let (reads, target) = (Arc::<Mutex<Vec<_>>>::default(), server.address());
        let seen = reads.clone();
        tokio::spawn(async move {
            loop {
                let caller = listener.accept().await.unwrap().0;
                tokio::spawn(pass_on(caller, target, delay_of_gets, seen.clone()));
            }
        });
        Self { access: Access::with_variables("", Arc::new(Inline), variables), reads }
    }

    fn count(&self, method: &str) -> usize {
        self.reads.lock().iter().filter(|it| **it == method).count()
    }
}

async fn pass_on(
    caller: TcpStream,
    target: SocketAddr,
    delay_of_gets: Duration,
    reads: Arc<Mutex<Vec<&'static str>>>,
) -> std::io::Result<()> {
    let (mut from_caller, mut to_caller) = caller.into_split();
    let (mut from_server, mut to_server) = TcpStream::connect(target).await?.into_split();
    tokio::spawn(async move { copy(&mut from_server, &mut to_caller).await });
    let mut buffer = vec![0; 64 << 10];
    while let length @ 1.. = from_caller.read(&mut buffer).await? {
        let is_asked = |method: &&str| buffer.starts_with(format!("{method} /").as_bytes());
        let method = ["GET", "HEAD"].into_iter().find(is_asked);
        reads.lock().extend(method);
        if method == Some("GET") {
            sleep(delay_of_gets).await;
        }
        to_server.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

/// They cannot be deflated.
fn random(length: usize) -> Bytes {
    (0..length).map(|_| SystemEntropy.next_u64() as u8).collect()
}

#[tokio::test]
async fn minios_slots_take_no_get_but_for_a_large_one_that_another_wrote() {
    let server = S3Server::start();
    let proxy = Proxy::before(&server, Duration::ZERO).await;
    let open = || server.location("books").slots(&proxy.access).unwrap();
    let contents = [text(0), random(1300), random(1500), random(40_000)];
    let (writer, reader) = (open(), open());
    // The first object that it gives or takes shows a handle that this is MinIO.
    assert_eq!(writer.claim(0, text(0)).await, Ok(Claim::Won));
    let place = reader.place().await.unwrap();
    proxy.reads.lock().clear();
    for (slot, bytes) in (0..).zip(&contents).skip(1) {
        assert_eq!(writer.claim(slot, bytes.clone()).await, Ok(Claim::Won));
        assert_eq!(writer.read(slot).await.unwrap().as_ref(), Some(bytes));
    }
    assert_eq!(reader.last(0).await, Ok(Some(3)));
    assert_eq!(reader.place().await, Ok(place));
    assert_eq!(reader.was_rebuilt().await, Ok(false));
    assert_eq!(reader.claim(1, text(1)).await, Ok(Claim::Held(contents[1].clone())));
    assert_eq!(reader.glance_at(4).await, Ok(None));
    let gets_of_small_slots = proxy.count("GET");
    for _ in 0..2 {
        for (slot, bytes) in (0..).zip(&contents) {
            assert_eq!(reader.read(slot).await.unwrap().as_ref(), Some(bytes));
        }
    }
    if S3Server::is_minio() {
        assert_eq!((gets_of_small_slots, proxy.count("GET")), (0, 2));
    } else {
        assert_eq!(proxy.count("HEAD"), 0);
    }
}

#[tokio::test]
async fn a_late_get_is_awaited_while_minio_shows_that_it_has_the_object() {
    let server = S3Server::start();
    let proxy = Proxy::before(&server, Duration::from_secs(5)).await;
    let store = server.location("books").objects(&proxy.access).unwrap();
    assert_eq!(store.create("there", text(1)).await, Ok(Creation::Created));
    let (there, absent) = tokio::join!(store.read("there"), store.read("absent"));
    assert_eq!(there.ok(), S3Server::is_minio().then_some(Some(text(1))));
    assert!(absent.unwrap_err().message.contains("no answer came in time"));
}
