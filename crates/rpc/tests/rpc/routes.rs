//! The table of routes, held against the rights as they are spelt out here.

use std::collections::BTreeSet;

use rootbook_rpc::{ADMIN, APPROVER, BACKUP, DESK, MONITOR, Method, Part, PortKind, Route};

use super::*;

/// The columns of the matrices.
const CALLERS: [(&str, Role); 10] = [
    ("ledger-1", Role::Ledger),
    ("worker", Role::Worker),
    ("relay", Role::Relay),
    ("prover", Role::Prover),
    ("open", Role::OpenAuditor),
    ("blind", Role::BlindAuditor),
    ("exchange", Role::Exchange),
    (MONITOR, Role::Exchange),
    (BACKUP, Role::Exchange),
    (DESK, Role::Exchange),
];

/// A letter where the caller is let through, and a dash where it gets 403, while the roster has no admin.
const USUAL: &str = "
    LWRPOBE-KD GET /v1/seal?among=a,b
    ---P-----D GET /v1/mandate
    ---------D POST /v1/credentials
    ---P------ GET /v1/link-keys
    ---P------ POST /v1/tokens
    ------E--- POST /v1/ticket
    ------E--- POST /v1/batches
    ------E--- POST /v1/submit
    ------E--- PUT /v1/batches/7
    L--------- PUT /v1/passed-batches/7
    ------E--- POST /v1/outcome
    ------E--- GET /v1/note
    ------E--- POST /v1/stopped
    ---------- POST /v1/approvals
    ------E--- POST /v1/signing-key
    ------E--- POST /v1/max-rows
    ------E--- POST /v1/remove-ledger-node
    ------E--- POST /v1/retention
    ------E-K- POST /v1/backed-up
    LWRPOBEM-- GET /healthz
    LWRPOBEM-- GET /readyz
    ------EM-- GET /metrics
    ------EM-- GET /v1/trace
    LWRPOBEMKD GET /v1/status
    LWRPOBEMK- GET /v1/roster
    LWRPOBE--- POST /v1/roster
    LWRPOBEMK- GET /v1/control?from=0
    ------E--- POST /v1/control
    ------E--- POST /v1/control-proposal
    LWRPOBEMK- GET /v1/shut-outs
    LWRP--E--- POST /v1/shut-outs
    ------E--- POST /v1/keys/next
    ------E--- POST /v1/keys/certificate
    ------E--- POST /v1/keys/signing
    ---------- POST /v1/join
    ------E--- POST /v1/control-logging
    LWRPOBE-KD GET /v1/head
    LWRPOBE--- GET /v1/heads
    LWRPOBE--D GET /v1/newest
    LWRPOBE-KD GET /v1/headers
    LWRPOBE-KD GET /v1/handovers
    LWRPOBE-K- GET /v1/batches/7
    LWRPOBE-K- GET /v1/batches/7/blind/0
    LWRPO-E-K- GET /v1/batches/7/open/0
    LWRPOBE-K- GET /v1/stream/blind
    LWRPO-E-K- GET /v1/stream/open?from=1
    LWRPOBE-K- GET /v1/pieces/blind/0
    LWRPO-E-K- GET /v1/pieces/open/0
    LWRPO-E-KD GET /v1/assets/3
    LWRPOBE--- GET /v1/deltas
    LWRPO-E-KD GET /v1/store/object
    LWRPO-E-KD POST /v1/store/ranges
    LWRPO-E-KD GET /v1/store/names
    LWRPO-E-KD GET /v1/store/edition
    LWRPOBE--- GET /v1/cosignatures
    LWRPOBE--D GET /v1/cosignatures/7
    ----OB---- POST /v1/cosignatures
    LWRPOBE--- GET /v1/uncosigned/open/key
    L--------- GET /v1/unstored-cosignatures
    ------EM-- GET /v1/recent
    LWRPOBEM-- GET /v1/reports
    ----OB---- POST /v1/reports
    L-R---E--- GET /v1/evidence
    L-R---E--- GET /v1/evidence/name
    ----OB---- GET /v1/contradiction
    ---POB---- POST /v1/evidence
    ----O-E--- GET /v1/pins
    ----O-E--- GET /v1/pins/7
    ----O-E--- GET /v1/pins/7/0
    ------E--D GET /v1/totals
    ------E--- GET /v1/served/7
    ------E--- GET /v1/held
    ------E--- GET /v1/held/7
    ------E--- GET /v1/held-entries/7/0
    ------E--- GET /v1/held-changes/7/0
    ---P------ GET /v1/shares
    L--------- GET /v1/results
    ------E--- GET /v1/standby
    L--P--E--- GET /v1/clock
    L--------- POST /v1/fence-age
    L--------- POST /v1/promises
    L--------- POST /v1/keeper/share
    L--------- GET /v1/work
    L--------- GET /v1/cells/7
    -W-------- GET /v1/blinders/7/0
    L--------- GET /v1/raft/replicate
    L--------- POST /v1/raft/vote
    LWRPOBE--- GET /v1/seen
    L--------- POST /v1/witnesses/testimony
    L--------- POST /v1/witnesses/contradiction
    ------E--- POST /v1/witnesses/dismiss
    ------E--- GET /v1/succession
    ------E--- POST /v1/succession";
const ON_A_WORKER: &str = "
    LWR---E-K- GET /v1/pieces/blind/0
    LWR---E-K- GET /v1/pieces/open/0";

fn rows(matrix: &str) -> impl Iterator<Item = (&str, Method, &str)> {
    matrix.trim().lines().map(|line| {
        let [rights, method, path] = Vec::from_iter(line.split_whitespace())[..] else {
            panic!("{line}")
        };
        (rights, method.parse().unwrap(), path)
    })
}

/// A port whose handler takes everything, as each of [`CALLERS`] sees it, and the handler's calls.
async fn open_port(kind: PortKind) -> ([Peer; 10], Arc<AtomicUsize>) {
    let server = transport("ledger-1", Roster::default()).with_listen_address("127.0.0.1:0");
    let port = server.listen().await.unwrap().with_kind(kind);
    let member = |(name, role): (&str, Role)| Member {
        name: name.into(),
        role,
        key: key_of(name).public(),
        address: Some(format!("127.0.0.1:{}", port.port().unwrap())),
        public_url: None,
        part: (role == Role::Worker)
            .then(|| Part { slices: "0-1".parse().unwrap(), of: Some("ledger-1".into()) }),
    };
    let roster = Roster::new(CALLERS.map(member).to_vec()).unwrap();
    server.set_roster(roster.clone());
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let handler = move |_, _| {
        counted.fetch_add(1, Ordering::Relaxed);
        async { Ok(reply::empty()) }
    };
    tokio::spawn(port.serve(handler, CancellationToken::new()));
    (CALLERS.map(|(name, _)| transport(name, roster.clone()).peer("ledger-1")), calls)
}

async fn status_of(peer: &Peer, method: &Method, path: &str) -> u16 {
    let call = peer.request(method.clone(), path, Bytes::new()).timeout(PATIENCE);
    call.send_unchecked().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn every_caller_has_exactly_its_rights_on_every_route() {
    let ports = [(PortKind::Usual, USUAL), (PortKind::Worker, ON_A_WORKER)];
    for (kind, exceptions) in ports {
        let (peers, calls) = open_port(kind).await;
        for (usual, method, path) in rows(USUAL) {
            let exception = rows(exceptions).find(|row| (&row.1, row.2) == (&method, path));
            let mut found = String::new();
            for (peer, letter) in peers.iter().zip("LWRPOBEMKD".chars()) {
                let calls_before = calls.load(Ordering::Relaxed);
                let is_refused = status_of(peer, &method, path).await == 403;
                assert!(!is_refused || calls.load(Ordering::Relaxed) == calls_before);
                found.push(if is_refused { '-' } else { letter });
            }
            assert_eq!(found, exception.map_or(usual, |row| row.0), "{method} {path} on {kind:?}");
        }
    }
}

#[test]
fn an_admin_in_the_roster_takes_from_the_exchange_all_that_changes_the_cluster() {
    let member = |name: &str, role| {
        let key = key_of(name).public();
        Member { name: name.into(), role, key, address: None, public_url: None, part: None }
    };
    let [exchange, admin] = ["exchange", ADMIN].map(|name| member(name, Role::Exchange));
    let allowed = |caller: &Member, other: &Member| {
        let roster = Roster::new(vec![other.clone(), exchange.clone()]).unwrap();
        let may_call =
            |route: &Route| route.admit([""; 3], PortKind::Usual, caller, &roster).is_ok();
        BTreeSet::from_iter(Route::all().filter(may_call))
    };
    let changes = BTreeSet::from([
        Route::NextKey,
        Route::Certificate,
        Route::NextSigningKey,
        Route::SigningKey,
        Route::MaxRows,
        Route::RemoveLedgerNode,
        Route::Retention,
        Route::Dismiss,
        Route::Succession,
    ]);
    let to_find_the_leader = BTreeSet::from([Route::Ticket, Route::Health, Route::Status]);
    assert_eq!(allowed(&admin, &admin), &changes | &to_find_the_leader);

    assert_eq!(
        allowed(&member(APPROVER, Role::Exchange), &admin),
        [Route::Approve, Route::Records, Route::Status].into()
    );

    // An earlier release let an auditor have that name.
    let namesake = member(ADMIN, Role::OpenAuditor);
    assert_eq!(&allowed(&exchange, &namesake) - &allowed(&exchange, &admin), changes);
    assert!(allowed(&namesake, &namesake).is_disjoint(&changes));
}

#[test]
fn the_matrix_reaches_every_route_and_the_printed_table_lists_it() {
    let route_of = |(_, method, path): (_, _, &str)| {
        Route::find(&method, path.split('?').next().unwrap()).unwrap().0
    };
    assert_eq!(BTreeSet::from_iter(rows(USUAL).map(route_of)), BTreeSet::from_iter(Route::all()));
    let table = Route::table().to_string();
    assert_eq!(table.lines().count(), 2 + Route::all().count());
    assert!(table.contains(". On a worker: ledger, worker, relay, exchange, backup | A snapshot"));
    assert!(table.contains("| `GET /v1/head` | all but monitor, admin, approver, keeper |"));
}

#[tokio::test]
async fn a_route_that_is_not_in_the_table_reaches_no_handler() {
    let (peers, calls) = open_port(PortKind::Usual).await;
    let unlisted = "
        - GET /
        - GET /v1/secret
        - GET /v1/status/
        - GET /v1/submit
        - DELETE /v1/retention
        - GET /v1/batches/7/open
        - GET /v1/pieces/blind/0/1";
    for (_, method, path) in rows(unlisted) {
        for peer in &peers {
            assert_eq!(status_of(peer, &method, path).await, 404, "{method} {path}");
        }
    }
    assert_eq!(calls.load(Ordering::Relaxed), 0);
}

#[test]
fn a_path_gives_back_the_parameters_that_it_was_made_with() {
    let path = Route::BatchSlice.with(&[&7, &"open", &3]);
    assert_eq!(path, "/v1/batches/7/open/3");
    assert_eq!(Route::find(&Method::GET, &path), Ok((Route::BatchSlice, ["7", "open", "3"])));
}
