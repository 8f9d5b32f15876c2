//! A replica keeps each object's name and time, and must still not pass for the original.

use std::sync::Arc;

use rootbook_io::Inline;
use rootbook_objects::{Access, Claim, Location, Place, S3Server, slot_name};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// Of an anchor whose first slot comes with these lines.
async fn place_with(lines: &'static str) -> Place {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let variables = S3Server::variables_through(listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            while stream.read_line(&mut String::new()).await.unwrap() > 2 {}
            let answer = format!(
                "HTTP/1.1 206 X\r\netag: 1\r\nlast-modified: Mon, 04 Jan 2027 10:00:00 GMT\r\n{lines}\
                 connection: close\r\ncontent-range: bytes 0-0/9\r\ncontent-length: 1\r\n\r\nR"
            );
            stream.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    let location: Location = "s3://bucket/books".parse().unwrap();
    let slots = location.slots(&Access::with_variables("", Arc::new(Inline), variables));
    slots.unwrap().place().await.unwrap()
}

#[tokio::test]
async fn a_replica_or_a_copy_that_keeps_the_time_is_another_place() {
    let original = place_with("x-amz-version-id: one\r\n").await;
    let replicated = "x-amz-version-id: one\r\nx-amz-replication-status: COMPLETED\r\n";
    assert_eq!(place_with(replicated).await, original);
    let replica = "x-amz-version-id: one\r\nx-amz-replication-status: REPLICA\r\n";
    assert_ne!(place_with(replica).await, original);
    assert_ne!(place_with("x-amz-version-id: two\r\n").await, original);
}

/// The slots of an anchor that an earlier release founded name only the time.
#[tokio::test]
async fn a_version_that_a_leader_has_noted_tells_a_copy() {
    let server = S3Server::start();
    let location = server.locked_location();
    let slots = location.slots(&server.access()).unwrap();
    assert_eq!(slots.claim(0, "first".into()).await, Ok(Claim::Won));
    slots.note_servers(0).await.unwrap();
    assert_eq!(slots.was_rebuilt().await, Ok(false));

    location.objects(&server.access()).unwrap().remove(&slot_name(0)).await.unwrap();
    assert_eq!(slots.claim(0, "first".into()).await, Ok(Claim::Won));
    slots.note_servers(1).await.unwrap();
    assert_eq!(slots.was_rebuilt().await, Ok(true));
    slots.note_servers(0).await.unwrap();
    assert_eq!(slots.was_rebuilt().await, Ok(false));
}
