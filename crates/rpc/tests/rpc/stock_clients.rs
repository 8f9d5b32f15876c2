//! What HTTP promises to any client or proxy, and what a URL means.

use rootbook_io::Stream;
use rootbook_rpc::{
    Credentials, Exposure, Method, PublicCertificate, PublicServer, certificates_in,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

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
        peer.post("/v1/submit", "").timeout(PATIENCE).bytes(0).await.unwrap();
    }
}

#[tokio::test]
async fn head_is_answered_as_get_is_without_the_body() {
    let said = transcript("HEAD / HTTP/1.1\r\nconnection: close\r\n\r\n").await;
    assert!(said.starts_with("HTTP/1.1 200") && said.contains("content-length: 5"), "{said}");
    assert!(said.ends_with("\r\n\r\n"), "{said}");
}

/// The address of a public port that echoes a body, though not at once.
async fn slow_echo(exposure: Exposure) -> String {
    let server = PublicServer::listen(&Tcp, "127.0.0.1:0", &exposure, Limits::default());
    let server = server.await.unwrap();
    let address = format!("127.0.0.1:{}", server.port().unwrap());
    let echo = async |request| {
        let body = read_body(request, BODY_LIMIT).await?;
        sleep(Duration::from_millis(50)).await;
        Ok(reply::bytes(body))
    };
    tokio::spawn(server.serve(echo, CancellationToken::new()));
    address
}

pub fn site_credentials() -> Credentials {
    authority().issue("site", &["127.0.0.1".into()], &key_of("site")).unwrap()
}

async fn dial_with(
    version: &'static SupportedProtocolVersion,
    address: &str,
    name: &'static str,
) -> std::io::Result<impl Stream + use<>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates_in(&authority().certificate_pem()).unwrap());
    let member = authority().issue("exchange", &[], &key_of("exchange")).unwrap();
    let (chain, key) = chain_and_key(&member);
    let client = ClientConfig::builder_with_provider(default_provider().into());
    let client = client.with_protocol_versions(&[version]).unwrap();
    let client = client.with_root_certificates(roots).with_client_auth_cert(chain, key).unwrap();
    let stream = TcpStream::connect(address).await?;
    TlsConnector::from(Arc::new(client)).connect(name.try_into().unwrap(), stream).await
}

fn chain_and_key(of: &Credentials) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let key = PrivateKeyDer::from_pem_slice(of.key_pem.as_bytes()).unwrap();
    (certificates_in(&of.certificate_pem).unwrap(), key)
}

async fn assert_echoed_after_a_half_close(mut user: impl Stream) {
    user.write_all(b"POST / HTTP/1.1\r\ncontent-length: 5\r\n\r\nwhole").await.unwrap();
    user.shutdown().await.unwrap();
    let mut said = String::new();
    timeout(PATIENCE, user.read_to_string(&mut said)).await.unwrap().unwrap();
    assert!(said.starts_with("HTTP/1.1 200") && said.ends_with("whole"), "{said}");
}

/// The end of the caller's bytes was once taken for the caller leaving, and nothing was sent.
#[tokio::test]
async fn a_caller_who_half_closes_is_answered() {
    let address = slow_echo(Exposure::Loopback).await;
    assert_echoed_after_a_half_close(TcpStream::connect(address).await.unwrap()).await;
}

#[tokio::test]
async fn the_public_port_speaks_tls_1_2_and_1_3() {
    let site = site_credentials();
    let certificate = PublicCertificate::new(&site.certificate_pem, &site.key_pem).unwrap();
    let address = slow_echo(Exposure::Tls(certificate)).await;
    for version in [&TLS12, &TLS13] {
        assert_echoed_after_a_half_close(dial_with(version, &address, "site").await.unwrap()).await;
    }
}

#[tokio::test]
async fn the_members_port_speaks_only_tls_1_3() {
    let fixture = Fixture::start(Limits::default()).await;
    assert!(dial_with(&TLS13, &fixture.address, "ledger-1").await.is_ok());
    assert!(dial_with(&TLS12, &fixture.address, "ledger-1").await.is_err());
}

#[tokio::test]
async fn a_user_reaches_a_proxy_that_has_only_tls_1_2() {
    let site = site_credentials();
    let (chain, key) = chain_and_key(&site);
    let proxy = ServerConfig::builder_with_provider(default_provider().into());
    let proxy = proxy.with_protocol_versions(&[&TLS12]).unwrap().with_no_client_auth();
    let proxy = TlsAcceptor::from(Arc::new(proxy.with_single_cert(chain, key).unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let behind = slow_echo(Exposure::Loopback).await;
    tokio::spawn(async move {
        let mut user = proxy.accept(listener.accept().await?.0).await?;
        tokio::io::copy_bidirectional(&mut user, &mut TcpStream::connect(behind).await?).await
    });
    let peer = Peer::public(Arc::new(Tcp), &url, Some(&site.authority_pem)).unwrap();
    assert_eq!(peer.post("/", "whole").timeout(PATIENCE).bytes(5).await.unwrap(), "whole");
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
