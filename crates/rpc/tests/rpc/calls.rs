use rootbook_rpc::{Body, CallError};

use super::*;

#[tokio::test]
async fn a_large_body_arrives_whole_on_one_reused_connection() {
    let fixture = Fixture::start(Limits { connections_per_member: 1, ..Limits::default() }).await;
    let peer = fixture.seen_by("exchange");
    let batch: Bytes = (0..2_500_000u32).map(|index| (index % 251) as u8).collect();
    let parts = || [batch.slice(..7), Bytes::new(), batch.slice(7..)];
    let streamed = Body::stream(stream::iter(parts().map(Ok)));
    for body in [batch.clone().into(), Body::joined(parts()), streamed] {
        assert!(
            peer.post("/v1/batches", body).timeout(PATIENCE).bytes(BODY_LIMIT).await.unwrap()
                == batch
        );
    }
}

#[tokio::test]
async fn a_stream_that_fails_never_looks_complete() {
    let fixture = Fixture::start(Limits::default()).await;
    let cut = fixture.seen_by("exchange").get("/v1/stream/cut").bytes(100).await;
    assert!(matches!(cut, Err(CallError::Broken(_))));
}

#[tokio::test]
async fn silence_is_a_time_out_and_a_closed_port_is_unreachable() {
    let fixture = Fixture::start(Limits::default()).await;
    let peer = fixture.seen_by("exchange");
    let soon = Duration::from_millis(20);
    let mut silent = peer.get("/v1/stream/silent").send().await.unwrap();
    assert!(matches!(silent.chunk(soon).await, Err(CallError::TimedOut)));
    who(&peer).await.unwrap();
    assert!(matches!(
        peer.get("/v1/stream/never").timeout(soon).bytes(0).await,
        Err(CallError::TimedOut)
    ));

    fixture.stop().await;
    assert!(matches!(silent.chunk(PATIENCE).await, Err(CallError::Broken(_))));
    assert!(matches!(peer.post("/v1/batches", "").bytes(0).await, Err(CallError::Unreachable(_))));
}

#[tokio::test]
async fn a_peer_rides_through_a_restart() {
    let fixture = Fixture::start(Limits::default()).await;
    let (peer, address) = (fixture.seen_by("exchange"), fixture.address.clone());
    who(&peer).await.unwrap();
    fixture.stop().await;
    let _restarted = Fixture::start_at(&address, Limits::default()).await;
    assert_eq!(who(&peer).await.unwrap(), "exchange");
}

#[tokio::test]
async fn the_plain_transport_names_its_caller_too() {
    let server = Transport::plain(Arc::new(Tcp), "ledger-1", roster("127.0.0.1:0", |_| {}));
    let port = server.listen().await.unwrap();
    let roster = roster(&format!("127.0.0.1:{}", port.port().unwrap()), |_| {});
    let handler = |caller, request| handle(caller, request, Arc::default());
    tokio::spawn(port.serve(handler, CancellationToken::new()));
    let seen_by = |name| Transport::plain(Arc::new(Tcp), name, roster.clone()).peer("ledger-1");
    assert_eq!(who(&seen_by("auditor-1")).await.unwrap(), "auditor-1");
    assert_eq!(who(&seen_by("stranger")).await.unwrap_err().status().unwrap(), 403);
}

#[tokio::test]
async fn the_ledger_nodes_stay_feed_servers_until_the_first_relay_answers() {
    let fixture = Fixture::start(Limits::default()).await;
    // The only member that listens is the relay.
    let listing = |relays: &[&str]| {
        roster(&fixture.address, |members| {
            let member = |name: &str, role| {
                let key = key_of(name).public();
                Member { name: name.into(), role, key, ..members[0].clone() }
            };
            let relays = relays.iter().map(|name| member(name, Role::Relay));
            let servers = Vec::from_iter(relays.chain([member("ledger-2", Role::Ledger)]));
            members.splice(..1, servers);
        })
    };
    let auditor = transport("auditor-1", listing(&[]));
    let feed_servers = || Vec::from_iter(auditor.roster().feed_servers().map(|it| it.name.clone()));
    auditor.set_roster(listing(&["relay-2"]));
    assert!(who(&auditor.peer("relay-2")).await.is_err());
    assert_eq!(feed_servers(), ["relay-2", "ledger-2"]);

    auditor.set_roster(listing(&["ledger-1", "relay-2"]));
    assert_eq!(feed_servers(), ["ledger-1", "relay-2", "ledger-2"]);
    who(&auditor.peer("ledger-1")).await.unwrap();
    assert_eq!(feed_servers(), ["ledger-1", "relay-2"]);
    auditor.set_roster(listing(&["relay-2"]));
    assert_eq!(feed_servers(), ["relay-2"]);
}
