//! Links that expire.

use std::collections::BTreeSet;

use rootbook_io::{Clock, Disk, Network, SystemClock};
use rootbook_rpc::{ControlRecord, Member, Roster, SignedRecord};
use rootbook_store::Document;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::*;

const HOUR_MS: u64 = 3_600_000;

/// Every route of the users' port that takes no tags. Any other must demand a token.
const WITHOUT_TAGS: [&str; 10] = [
    "GET /",
    "GET /%23",
    "GET /healthz",
    "GET /readyz",
    "GET /v1/assets/",
    "GET /v1/moments/",
    "GET /v1/pins",
    "GET /v1/roots/",
    "GET /v1/trust",
    "POST /v1/tokens",
];

/// The method and path of each arm of the router, but for OPTIONS, which reads no body.
fn routes() -> BTreeSet<String> {
    let (_, router) = include_str!("../api.rs").split_once("request.uri().path()) {").unwrap();
    let (router, _) = router.split_once("_ => Err(Refusal::no_route())").unwrap();
    let arms = Vec::from_iter(router.split("&Method::").skip(1));
    assert_eq!(arms.len(), router.matches("=>").count(), "an arm names no method");
    let routes = arms.iter().filter(|arm| !arm.starts_with("OPTIONS")).flat_map(|arm| {
        let (pattern, _) = arm.split_once("=>").unwrap();
        let (method, rest) = pattern.split_once(',').unwrap();
        assert!(rest.contains('"'), "{pattern} names no path");
        rest.split('"').skip(1).step_by(2).map(move |path| format!("{method} {path}"))
    });
    routes.collect()
}

fn expiring(ledger: &Ledger, transport: &Transport, links_last_ms: Option<u64>) {
    show_record(ledger, transport, 0, links_last_ms);
}

fn show_record(ledger: &Ledger, transport: &Transport, number: u64, links_last_ms: Option<u64>) {
    let record = json!({
        "version": ControlRecord::VERSION, "number": number, "previous": Digest::ZERO, "time_ms": 0,
        "roster_file": "members = []", "authorities": "", "trust": **ledger.trust.borrow(),
        "signers": [], "needs_two": false, "rules": Digest::ZERO, "links_last_ms": links_last_ms,
    });
    let record = serde_json::from_value(record).unwrap();
    let record = SignedRecord::new(record, Default::default(), Digest::ZERO).unwrap();
    transport.record_sync().show(Some(record));
}

fn token(number: u64, issued_ms: u64) -> Token {
    Token::issue(&SECRET, &LEDGER, issued_ms, &account(number), &[asset()])
}

async fn status(raw: &Peer, path: &str, numbers: &[u64], token: Option<Token>) -> u16 {
    let mut body = json!({ "tags": request(None, numbers.to_vec()).tags, "token": token });
    if path == "/v1/changes" {
        body["from_batch"] = 0.into();
    }
    let call = raw.post_json(&format!("{path}?wait_ms=0"), &body).timeout(PATIENCE);
    call.send_unchecked().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn every_route_that_takes_tags_demands_a_current_token_for_just_those() {
    let ledger = Ledger::start().await;
    let Running { raw, transport, .. } = Running::start(&ledger, patient()).await;
    let routes = routes();
    assert!(WITHOUT_TAGS.iter().all(|route| routes.contains(*route)));
    let guarded = Vec::from_iter(routes.iter().filter(|it| !WITHOUT_TAGS.contains(&it.as_str())));
    assert!(guarded.len() >= 3);
    let now_ms = SystemClock.unix_ms();
    let foreign = Token::issue(&Secret([9; 32]), &LEDGER, now_ms, &account(1), &[asset()]);
    for route in guarded {
        let path = route.strip_prefix("POST ").unwrap_or_else(|| panic!("has {route} no tags?"));
        expiring(&ledger, &transport, None);
        assert_eq!(status(&raw, path, &[1], None).await, 200, "{path}");
        assert_eq!(status(&raw, path, &[1], Some(token(2, 0))).await, 200, "{path}");

        expiring(&ledger, &transport, Some(HOUR_MS));
        eventually(async || {
            (status(&raw, path, &[1], Some(token(1, now_ms))).await == 200).then_some(())
        })
        .await;
        for (numbers, shown, expected) in [
            (&[1][..], None, 401),
            (&[1], Some(token(1, now_ms - HOUR_MS)), 401),
            (&[1], Some(token(1, now_ms + HOUR_MS)), 401),
            (&[1], Some(foreign.clone()), 401),
            (&[1], Some(token(2, now_ms)), 403),
            (&[2, 1], Some(token(2, now_ms)), 403),
        ] {
            assert_eq!(status(&raw, path, numbers, shown).await, expected, "{path} {numbers:?}");
        }
    }
    // This one goes back to an older root after most refusals.
    ledger.cosign(0).await;
    let call = raw.post("/v1/checks?cosigned=true", request(None, [1]).encode());
    assert_eq!(call.bytes(0).await.unwrap_err().status().unwrap(), 401);
}

/// It once kept whatever the first ledger node gave, for an hour.
#[tokio::test]
async fn keys_from_a_ledger_node_whose_clock_is_slow_are_asked_for_again() {
    let ledger = Ledger::start().await;
    let Running { raw, transport, .. } = Running::start(&ledger, patient()).await;
    ledger.switches.days_slow.store(10, SeqCst);
    expiring(&ledger, &transport, Some(HOUR_MS));
    let ask = || status(&raw, "/v1/proofs", &[1], Some(token(1, SystemClock.unix_ms())));
    assert_eq!(ask().await, 503);
    ledger.switches.days_slow.store(0, SeqCst);
    eventually(async || (ask().await == 200).then_some(())).await;
}

#[tokio::test]
async fn a_server_that_has_no_key_proves_nothing() {
    let ledger = Ledger::start().await;
    let settings = Settings { rounds: giving_up_after(1), ..patient() };
    let Running { raw, transport, .. } = Running::start(&ledger, settings).await;
    ledger.switches.seals_are_down.store(true, SeqCst);
    expiring(&ledger, &transport, Some(HOUR_MS));
    let shown = token(1, SystemClock.unix_ms());
    assert_eq!(status(&raw, "/v1/proofs", &[1], Some(shown)).await, 503);
    assert_eq!(status(&raw, "/v1/proofs", &[1], None).await, 401);
    assert_eq!(raw.get("/readyz").send_unchecked().await.unwrap().status(), 503);
}

#[tokio::test]
async fn while_the_ledger_is_down_an_emptied_server_gets_its_keys_from_another() {
    let ledger = Ledger::start().await;
    let _first = with_clock(&ledger, &Arc::default(), MemoryDisk::new()).await;
    ledger.switches.seals_are_down.store(true, SeqCst);
    let own = transport(&ledger.network, "prover-2");
    expiring(&ledger, &own, Some(HOUR_MS));
    let public_address = "localhost:81".into();
    let settings = Settings { public_address, rounds: giving_up_after(1), ..patient() };
    let emptied = Running::spawn_as(&ledger, own, MemoryDisk::new(), settings);
    eventually(async || emptied.server.ready().await.ok()).await;
    eventually(async || (of_age(&emptied, 0).await == 200).then_some(())).await;
}

/// Links last an hour, and it has its keys.
async fn with_clock(ledger: &Ledger, clock: &Arc<SetClock>, disk: MemoryDisk) -> Running {
    let host = Host { clock: clock.clone(), ..Host::inline(disk.clone()) };
    let settings = Settings { rounds: giving_up_after(100), ..patient() };
    let running = Running::spawn_on(ledger, transport(&ledger.network, "prover-1"), host, settings);
    eventually(async || running.server.ready().await.ok()).await;
    expiring(ledger, &running.transport, Some(HOUR_MS));
    eventually(async || (of_age(&running, 0).await == 200).then_some(())).await;
    until_links_have_ended(&disk).await;
    running
}

fn saved_end(disk: &MemoryDisk) -> Option<u64> {
    let bytes = disk.read("ended-links").unwrap()?;
    serde_json::from_slice::<Value>(&bytes[32..]).unwrap()["ended_ms"].as_u64()
}

/// On a busy machine, a look may not hear the ledger.
async fn until_links_have_ended(disk: &MemoryDisk) {
    eventually(async || saved_end(disk).filter(|&ms| ms > 0)).await;
}

/// The status for a link that was issued so many minutes ago, by the true time.
async fn of_age(running: &Running, minutes: u64) -> u16 {
    let shown = token(1, SystemClock.unix_ms() - minutes * 60_000);
    status(&running.raw, "/v1/proofs", &[1], Some(shown)).await
}

fn set(clock: &SetClock, minutes_ahead: i64) {
    clock.ahead_ms.store(minutes_ahead * 60_000, SeqCst);
}

#[tokio::test]
async fn one_wrong_clock_neither_calls_a_new_link_expired_nor_honours_an_old_one() {
    let (ledger, clock) = (Ledger::start().await, Arc::default());
    let running = with_clock(&ledger, &clock, MemoryDisk::new()).await;
    let operator = transport(&ledger.network, "ledger-1").peer("prover-1");
    for (minutes_ahead, new) in [(-2, 200), (-600, 200), (600, 503), (0, 200)] {
        set(&clock, minutes_ahead);
        assert_eq!(of_age(&running, 0).await, new, "{minutes_ahead}");
        assert_eq!(of_age(&running, 61).await, 401, "{minutes_ahead}");
        let status: NodeStatus = operator.get("/v1/status").json().await.unwrap();
        assert_eq!(status.detail.is_some_and(|it| it.contains("clock")), minutes_ahead != 0);
    }

    set(&ledger.switches.clock, 600);
    eventually(async || (of_age(&running, 0).await == 503).then_some(())).await;
    set(&ledger.switches.clock, 0);
    eventually(async || (of_age(&running, 0).await == 200).then_some(())).await;
}

#[tokio::test]
async fn an_expired_link_stays_so_when_every_clock_goes_back_and_after_a_restart() {
    let (ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    let clock = &ledger.switches.clock;
    let running = with_clock(&ledger, clock, disk.clone()).await;
    set(clock, -30);
    assert_eq!(of_age(&running, 61).await, 401);
    running.stop().await;

    for is_ledger_down in [false, true] {
        ledger.switches.seals_are_down.store(is_ledger_down, SeqCst);
        let host = Host { clock: clock.clone(), ..Host::inline(disk.power_cut(1)) };
        let settings = Settings { rounds: giving_up_after(100), ..patient() };
        let own = transport(&ledger.network, "prover-1");
        let running = Running::spawn_on(&ledger, own, host, settings);
        eventually(async || running.server.ready().await.ok()).await;
        expiring(&ledger, &running.transport, Some(HOUR_MS));
        eventually(async || (of_age(&running, 61).await == 401).then_some(())).await;
        // Its clock is behind, so with no ledger node it cannot tell how long it was away.
        let expected = if is_ledger_down { 503 } else { 200 };
        eventually(async || (of_age(&running, 0).await == expected).then_some(())).await;
        running.stop().await;
    }
}

/// It cannot tell that from a shorter time of which it has not heard.
#[tokio::test]
async fn a_server_that_hears_neither_most_ledger_nodes_nor_the_store_honours_only_new_links() {
    for (has_record, expected) in [(false, 503), (true, 200)] {
        let ledger = Ledger::start().await;
        let own = transport(&ledger.network, "prover-1");
        let mut members = own.roster().members().to_vec();
        let (name, address) = ("ledger-2".into(), Some("ledger-2:1".into()));
        members.push(Member { name, address, key: [77; 32], ..members[0].clone() });
        own.set_roster(Roster::new(members).unwrap());
        expiring(&ledger, &own, Some(HOUR_MS));
        if has_record {
            let record = own.record_sync().newest().unwrap().encode().into();
            let store = ledger.history.unfounded(slicing());
            store.put_document(Document::Control, BatchNumber::GENESIS, record).await.unwrap();
        }
        let settings = Settings { rounds: giving_up_after(100), ..patient() };
        let running = Running::spawn_as(&ledger, own, MemoryDisk::new(), settings);
        eventually(async || running.server.ready().await.ok()).await;
        eventually(async || (of_age(&running, 0).await == 200).then_some(())).await;
        eventually(async || (of_age(&running, 2).await == expected).then_some(())).await;
        assert_eq!(of_age(&running, 61).await, 401);
    }
}

/// One that was down during `links --last` came back, and showed new balances to any link.
#[tokio::test]
async fn where_links_expire_a_proof_server_that_follows_no_records_is_not_fed() {
    let ledger = Ledger::start().await;
    let feed_server = transport(&ledger.network, "prover-2").peer("ledger-1");
    let head = async || feed_server.get("/v1/head").send_unchecked().await.unwrap().status();
    // In place of its members' port, one that knows no route.
    let port = ledger.network.listen("prover-2:1").await.unwrap();
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(port.accept().await.unwrap());
            let mut line = String::new();
            while stream.read_line(&mut line).await.unwrap() > 0 && !line.ends_with("\r\n\r\n") {}
            let answer = "HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
            stream.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    assert_eq!(head().await, 200);
    expiring(&ledger, &ledger.transport, Some(HOUR_MS));
    eventually(async || (head().await == 503).then_some(())).await;
    let running = Running::start(&ledger, patient()).await;
    running.server.fetch(&request(None, [1])).await.unwrap();
}

async fn with_short_links(ledger: &Ledger, disk: &MemoryDisk) -> Running {
    let own = transport(&ledger.network, "prover-1");
    expiring(ledger, &own, Some(1000));
    let running = Running::spawn_as(ledger, own, disk.clone(), patient());
    eventually(async || running.server.ready().await.ok()).await;
    running
}

/// It once ended them for good, by the short time that it still went by.
#[tokio::test]
async fn links_that_were_issued_while_a_server_had_missed_a_longer_time_work_once_it_knows() {
    let ledger = Ledger::start().await;
    show_record(&ledger, &ledger.transport, 1, Some(HOUR_MS));
    let (disk, issued_ms) = (MemoryDisk::new(), SystemClock.unix_ms() - 2000);
    let running = with_short_links(&ledger, &disk).await;
    eventually(async || saved_end(&disk)).await;
    let ask = || status(&running.raw, "/v1/proofs", &[1], Some(token(1, issued_ms)));
    assert_eq!(ask().await, 401);
    show_record(&ledger, &running.transport, 1, Some(HOUR_MS));
    assert_eq!(ask().await, 200);
}

/// After a restart it once doubted those of the first seconds, for as long as they lasted.
#[tokio::test]
async fn a_longer_time_revives_no_link_and_a_restart_ends_none() {
    let (ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    let running = with_short_links(&ledger, &disk).await;
    until_links_have_ended(&disk).await;
    expiring(&ledger, &running.transport, Some(HOUR_MS));
    let new = token(1, SystemClock.unix_ms());
    running.stop().await;

    let running = with_clock(&ledger, &Arc::default(), disk.power_cut(1)).await;
    assert_eq!(status(&running.raw, "/v1/proofs", &[1], Some(new)).await, 200);
    assert_eq!(of_age(&running, 1).await, 401);
}
