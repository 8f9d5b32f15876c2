//! Links that expire.

use std::collections::BTreeSet;

use rootbook_io::{Clock, SystemClock};
use rootbook_rpc::{ControlRecord, SignedRecord};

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
    let record = json!({
        "version": ControlRecord::VERSION, "number": 0, "previous": Digest::ZERO, "time_ms": 0,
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
}
