use rootbook_rpc::{CallError, Credentials, Exposure, PublicServer, RosterError, StatusCode};

use super::*;

fn outsider(name: &str, key: &NodeKey, roster: Roster) -> Peer {
    let credentials = Credentials {
        authority_pem: authority().certificate_pem(),
        certificate_pem: key.self_signed(name).unwrap(),
        key_pem: key.to_pem(),
    };
    Transport::tls(Arc::new(Tcp), name, &credentials, roster).unwrap().peer("ledger-1")
}

#[tokio::test]
async fn rights_follow_the_role() {
    let fixture = Fixture::start(Limits::default()).await;
    fixture.seen_by("exchange").post("/v1/submit", "").send().await.unwrap();
    let refused = fixture.seen_by("auditor-1").post("/v1/submit", "").bytes(0).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN));
}

#[tokio::test]
async fn a_caller_is_its_key_whatever_name_its_certificate_claims() {
    let fixture = Fixture::start(Limits::default()).await;
    let peer = outsider("exchange", &key_of("auditor-1"), roster(&fixture.address, |_| {}));
    assert_eq!(who(&peer).await.unwrap(), "auditor-1");
}

#[tokio::test]
async fn a_key_outside_the_roster_is_refused_even_if_the_authority_signed_it() {
    let fixture = Fixture::start(Limits::default()).await;
    let refused = who(&fixture.seen_by("stranger")).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN));

    fixture.server.set_roster(roster(&fixture.address, |members| {
        members[2].key = key_of("stranger").public();
    }));
    assert_eq!(who(&fixture.seen_by("stranger")).await.unwrap(), "auditor-1");
}

#[tokio::test]
async fn a_caller_without_a_certificate_gets_no_answer() {
    let key = key_of("ledger-1");
    let credentials = authority().issue("ledger-1", &["127.0.0.1".into()], &key).unwrap();
    let server =
        Transport::tls(Arc::new(Tcp), "ledger-1", &credentials, Roster::default()).unwrap();
    let port = server.with_listen_address("127.0.0.1:0").listen().await.unwrap();
    let address = format!("127.0.0.1:{}", port.port().unwrap());
    tokio::spawn(port.serve(|_, _| async { Ok(reply::empty()) }, CancellationToken::new()));

    for scheme in ["https", "http"] {
        let url = format!("{scheme}://{address}");
        let peer = Peer::public(Arc::new(Tcp), &url, Some(&credentials.authority_pem)).unwrap();
        let error = peer.get("/").bytes(0).await.unwrap_err();
        assert!(matches!(error, CallError::Broken(_) | CallError::Unreachable(_)), "{error}");
    }
}

#[tokio::test]
async fn revocation_ends_open_streams_and_spares_other_members() {
    let fixture = Fixture::start(Limits::default()).await;
    let (auditor, exchange) = (fixture.seen_by("auditor-1"), fixture.seen_by("exchange"));
    let mut feed = auditor.get("/v1/stream/silent").send().await.unwrap();
    let mut raw = auditor.upgrade("/v1/stream/raw", PATIENCE).await.unwrap();
    let mut spared = exchange.upgrade("/v1/stream/raw", PATIENCE).await.unwrap();

    fixture.server.set_roster(roster(&fixture.address, |members| drop(members.pop())));
    assert!(matches!(feed.chunk(PATIENCE).await, Err(CallError::Broken(_))));
    assert!(raw.read_u64().await.is_err());
    assert_eq!(who(&auditor).await.unwrap_err().status(), Some(StatusCode::FORBIDDEN));
    spared.write_u64(1).await.unwrap();
    spared.flush().await.unwrap();
    assert_eq!(spared.read_u64().await.unwrap(), 2);
}

/// The server keeps its old roster, as a machine that was shut out does.
#[tokio::test]
async fn a_callers_stream_ends_once_its_roster_drops_the_server() {
    let fixture = Fixture::start(Limits::default()).await;
    let caller = transport("exchange", roster(&fixture.address, |_| {}));
    let open = async || caller.peer("ledger-1").upgrade("/v1/stream/raw", PATIENCE).await.unwrap();
    let (mut idle, mut waiting) = (open().await, open().await);
    let waiting = tokio::spawn(async move { waiting.read_u64().await });
    caller.set_roster(roster(&fixture.address, |members| drop(members.pop())));
    idle.write_u64(1).await.unwrap();
    idle.flush().await.unwrap();
    assert_eq!(idle.read_u64().await.unwrap(), 2);

    caller.set_roster(roster(&fixture.address, |members| members[0].key = key_of("new").public()));
    assert!(idle.write_u64(1).await.is_err());
    assert!(tokio::time::timeout(PATIENCE, waiting).await.unwrap().unwrap().is_err());
}

#[tokio::test]
async fn a_change_of_role_reaches_a_connection_that_is_already_open() {
    let fixture = Fixture::start(Limits::default()).await;
    let exchange = fixture.seen_by("exchange");
    exchange.post("/v1/submit", "").bytes(0).await.unwrap();
    fixture.server.set_roster(roster(&fixture.address, |members| members[1].role = Role::Relay));
    let refused = exchange.post("/v1/submit", "").repeatable().bytes(0).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN));
}

#[tokio::test]
async fn a_server_needs_the_authority_the_name_and_the_key() {
    let fixture = Fixture::start(Limits::default()).await;
    let right = || roster(&fixture.address, |_| {});
    let foreign = Authority::new(key_of("another")).issue("exchange", &[], &key_of("exchange"));
    let other_authority = Transport::tls(Arc::new(Tcp), "exchange", &foreign.unwrap(), right());
    let other_name = roster(&fixture.address, |members| members[0].name = "ledger-2".into());
    let other_key = roster(&fixture.address, |members| members[0].key = key_of("new").public());
    for peer in [
        other_authority.unwrap().peer("ledger-1"),
        transport("exchange", other_name).peer("ledger-2"),
        transport("exchange", other_key).peer("ledger-1"),
    ] {
        assert!(matches!(who(&peer).await, Err(CallError::Unreachable(_))));
    }
}

#[tokio::test]
async fn plain_http_stays_on_loopback() {
    for address in ["0.0.0.0:0", "[::]:0", "localhost.example:0"] {
        let refused = PublicServer::listen(&Tcp, address, &Exposure::Loopback, Limits::default());
        assert!(refused.await.err().unwrap().to_string().contains("not loopback"));
    }
}

#[tokio::test]
async fn users_reach_a_port_with_the_operators_certificate() {
    let operator = Authority::new(NodeKey::generate());
    let site = operator.issue("proofs", &["127.0.0.1".into()], &NodeKey::generate()).unwrap();
    let certificate = rootbook_rpc::PublicCertificate::new(&site.certificate_pem, &site.key_pem);
    let exposure = Exposure::Tls(certificate.unwrap());
    let server = PublicServer::listen(&Tcp, "127.0.0.1:0", &exposure, Limits::default());
    let server = server.await.unwrap();
    let url = format!("https://127.0.0.1:{}/base/", server.port().unwrap());
    let path = |request: Request| async move { Ok(reply::json(&request.uri().path())) };
    tokio::spawn(server.serve(path, CancellationToken::new()));

    let user = |authority: &str| Peer::public(Arc::new(Tcp), &url, Some(authority)).unwrap();
    assert_eq!(who(&user(&site.authority_pem)).await.unwrap(), "/base/v1/status");
    let distrustful = who(&user(&authority().certificate_pem())).await;
    assert!(matches!(distrustful, Err(CallError::Unreachable(_))));
}

#[test]
fn a_roster_has_one_member_for_each_name_and_key() {
    let edited = |edit: fn(&mut Vec<Member>)| {
        let mut members = roster("", |_| {}).members().to_vec();
        edit(&mut members);
        let json = serde_json::json!({ "members": members });
        assert!(serde_json::from_value::<Roster>(json).is_err());
        Roster::new(members).unwrap_err()
    };
    assert!(matches!(edited(|all| all[1].key = all[0].key), RosterError::RepeatedKey(_)));
    assert!(matches!(
        edited(|all| all[1].name = all[0].name.clone()),
        RosterError::RepeatedName(_)
    ));
    assert!(matches!(edited(|all| all[1].name = "a\nb".into()), RosterError::BadName(_)));
}

#[test]
fn a_key_survives_pem() {
    let key = NodeKey::generate();
    assert_eq!(NodeKey::from_pem(&key.to_pem()).unwrap().seed(), key.seed());
    assert!(NodeKey::from_pem(&authority().certificate_pem()).is_err());
}
