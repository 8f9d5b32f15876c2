//! Listing as Amazon's page on `ListObjectsV2` has it for directory buckets, against a stand-in on loopback.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use rootbook_io::Inline;
use rootbook_objects::{Access, Location, S3Server, slot_name};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const ENTRIES_PER_PAGE: usize = 7;

/// In reverse order, and `None` if it is asked to start after a name.
fn page(keys: &[String], request: &str) -> Option<String> {
    let query = request.split(' ').nth(1)?.replace("%2F", "/");
    let value = |name| query.split(['?', '&']).find_map(|it| it.strip_prefix(name));
    let prefix =
        value("prefix=").filter(|it| it.ends_with('/') && value("start-after=").is_none())?;
    let entry = |rest: &str| match rest.split_once('/').filter(|_| value("delimiter=").is_some()) {
        Some((folder, _)) => {
            format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
        }
        None => format!(
            "<Contents><Key>{prefix}{rest}</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        ),
    };
    let entries =
        BTreeSet::from_iter(keys.iter().filter_map(|key| key.strip_prefix(prefix)).map(entry));
    let start = value("continuation-token=").map_or(0, |it| it.parse().unwrap());
    let end = start + ENTRIES_PER_PAGE;
    let more = (end < entries.len())
        .then(|| format!("<NextContinuationToken>{end}</NextContinuationToken>"));
    let listed = String::from_iter(entries.into_iter().rev().take(end).skip(start));
    Some(format!("<ListBucketResult>{listed}{}</ListBucketResult>", more.unwrap_or_default()))
}

async fn stand_in(keys: Vec<String>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            let (status, body) = match page(&keys, &head) {
                Some(page) => (200, page),
                None => (501, "<Error><Code>NotImplemented</Code></Error>".into()),
            };
            let answer = format!("HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}");
            stream.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    address
}

/// The refusal of `start-after` once passed for a listing that showed nothing later.
#[tokio::test]
async fn a_run_of_lost_slots_does_not_pass_for_the_end() {
    let slots = (980..1010).chain(1015..1020).chain(5000..5003).chain(2_000_000..2_000_002);
    let address = stand_in(slots.map(|slot| format!("books/{}", slot_name(slot))).collect()).await;
    let mut variables = S3Server::variables_through(address);
    // A session could be opened only at Amazon's own host.
    variables.push(("AWS_S3_EXPRESS".into(), "false".into()));
    let location: Location = "s3://anchor--use1-az4--x-s3/books".parse().unwrap();
    let anchor = location.slots(&Access::with_variables("", Arc::new(Inline), variables)).unwrap();
    for gap in [1010, 1020, 5003] {
        assert_eq!(anchor.listed_past_gap(gap).await, Ok(Some(2_000_001)));
    }
    for no_gap in [1000, 2_000_002] {
        assert_eq!(anchor.listed_past_gap(no_gap).await, Ok(None));
    }
}
