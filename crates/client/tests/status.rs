//! The survey of a cluster in which some nodes are down, hung or halted.

use std::sync::Arc;

use rootbook_client::status::status;
use rootbook_io::Tcp;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::{Member, NodeStatus, Request, Role, Roster, State, Transport, reply};
use serde_json::json;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

#[tokio::test]
async fn every_node_is_listed_whatever_became_of_it() {
    let roles = [
        ("exchange", Role::Exchange),
        ("ledger-1", Role::Ledger),
        ("ledger-2", Role::Ledger),
        ("auditor-1", Role::OpenAuditor),
        ("auditor-2", Role::BlindAuditor),
        ("auditor-3", Role::BlindAuditor),
        ("auditor-4", Role::BlindAuditor),
    ];
    let member = |((name, role), key): ((&str, Role), u8)| Member {
        name: name.into(),
        role,
        key: [key; 32],
        address: None,
        public_url: None,
        part: None,
    };
    let mut members: Vec<_> = roles.into_iter().zip(0..).map(member).collect();
    let transport = |name, members: &[Member]| {
        Transport::plain(Arc::new(Tcp), name, Roster::new(members.to_vec()).unwrap())
    };

    let leader = transport("ledger-1", &members).with_listen_address("127.0.0.1:0");
    let leader = leader.listen().await.unwrap();
    members[1].address = Some(format!("127.0.0.1:{}", leader.port().unwrap()));
    let answer = |_, request: Request| async move {
        let own = NodeStatus::new("ledger-1", Role::Ledger, State::Ready);
        let own = NodeStatus {
            batch: Some(BatchNumber(9)),
            root: Some("ab".into()),
            id: Some(BatchId(90)),
            leader: true,
            ..own
        };
        let reports = json!([
            {"name": "auditor-1", "age_ms": 10, "state": "ready", "batch": 9, "root": "ab"},
            {"name": "auditor-2", "age_ms": 60_000, "state": "ready", "batch": 4},
            {"name": "auditor-3", "age_ms": 60_000, "state": "halted", "batch": 5},
        ]);
        Ok(if request.uri() == "/v1/status" { reply::json(&own) } else { reply::json(&reports) })
    };
    tokio::spawn(leader.serve(answer, CancellationToken::new()));
    let hung = TcpListener::bind("127.0.0.1:0").await.unwrap();
    members[2].address = Some(hung.local_addr().unwrap().to_string());

    let cluster = json!(status(&transport("exchange", &members)).await);
    assert_eq!(json!([cluster["batch"], cluster["root"], cluster["id"]]), json!([9, "ab", 90]));
    let row = |node: &serde_json::Value| {
        json!([node["name"], node["role"], node["state"], node["batch"], node["leader"]])
    };
    let rows: Vec<_> = cluster["nodes"].as_array().unwrap().iter().map(row).collect();
    let expected = json!([
        ["ledger-1", "ledger", "ready", 9, true],
        ["ledger-2", "ledger", "down", null, false],
        ["auditor-1", "auditor", "ready", 9, false],
        ["auditor-2", "auditor", "down", 4, false],
        ["auditor-3", "auditor", "halted", 5, false],
        ["auditor-4", "auditor", "down", null, false],
    ]);
    assert_eq!(json!(rows), expected);
}
