//! What HTTP promises to any client or proxy, and what a URL means.

use rootbook_wire::{Exposure, Method, PublicServer};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::*;

/// All that a public port says to `requests` before it closes. It serves only GET.
async fn transcript(requests: &str) -> String {
    let server = PublicServer::listen(&Tcp, "127.0.0.1:0", &Exposure::Loopback, Limits::default());
    let server = server.await.unwrap();
    let mut user = TcpStream::connect(("127.0.0.1", server.port().unwrap())).await.unwrap();
    user.write_all(requests.as_bytes()).await.unwrap();
    let only_get = |request: Request| async move {
        let is_get = request.method() == Method::GET;
        is_get.then(|| reply::bytes("alive")).ok_or_else(Refusal::no_route)
    };
    tokio::spawn(server.serve(only_get, CancellationToken::new()));
    let mut said = String::new();
    timeout(PATIENCE, user.read_to_string(&mut said)).await.unwrap().unwrap();
    said
}

/// The refusal once said nothing of the close that followed it, so the caller sent its next
/// request into a dead connection, and could not tell whether that had been acted on.
#[tokio::test]
async fn a_refusal_that_leaves_a_body_unread_says_that_the_connection_closes() {
    let said = transcript("POST / HTTP/1.1\r\ncontent-length: 100\r\n\r\npart").await;
    assert!(said.starts_with("HTTP/1.1 404") && said.contains("connection: close"), "{said}");
}

#[tokio::test]
async fn a_refusal_of_a_body_that_has_all_arrived_keeps_the_connection() {
    let refused = "POST / HTTP/1.1\r\ncontent-length: 5\r\n\r\nwhole";
    let said = transcript(&format!("{refused}GET / HTTP/1.1\r\nconnection: close\r\n\r\n")).await;
    assert!(said.ends_with("alive"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_call_after_a_refused_upload_goes_through() {
    let fixture = Fixture::start(Limits::default()).await;
    let peer = fixture.seen_by("exchange");
    for _ in 0..100 {
        let upload = peer.post("/nowhere", vec![0; CHUNK_BYTES]).timeout(PATIENCE);
        assert!(upload.bytes(0).await.unwrap_err().status().is_some());
        peer.post("/submit", "").timeout(PATIENCE).bytes(0).await.unwrap();
    }
}

#[tokio::test]
async fn head_is_answered_as_get_is_without_the_body() {
    let said = transcript("HEAD / HTTP/1.1\r\nconnection: close\r\n\r\n").await;
    assert!(said.starts_with("HTTP/1.1 200") && said.contains("content-length: 5"), "{said}");
    assert!(said.ends_with("\r\n\r\n"), "{said}");
}

fn name_of(url: &str) -> Result<String, String> {
    let peer = Peer::public(Arc::new(Tcp), url, None);
    peer.map(|peer| peer.name().to_owned()).map_err(|error| error.to_string())
}

#[test]
fn a_mistyped_port_is_not_taken_for_the_default_one() {
    for url in ["http://127.0.0.1:71000", "http://127.0.0.1:71OO/api", "http://[::1]:-1"] {
        assert!(name_of(url).is_err(), "{url}");
    }
    for url in ["http://127.0.0.1", "http://127.0.0.1:/", "http://[::1]", "http://[::1]:7100/a:b"] {
        assert_eq!(name_of(url).as_deref(), Ok(url));
    }
}

/// Every error about a server names it.
#[test]
fn a_link_names_its_server_without_the_proof_key() {
    assert_eq!(name_of("http://127.0.0.1/#account=1&key=5242").unwrap(), "http://127.0.0.1/");
    assert!(!name_of("htp://127.0.0.1/#account=1&key=5242").unwrap_err().contains("5242"));
}
