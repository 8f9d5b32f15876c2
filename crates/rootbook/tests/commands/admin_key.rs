//! Only `admin/` changes a cluster.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_protocol::BatchId;
use rootbook_rpc::{Peer, Role, Route, StatusCode};
use tokio::runtime::Runtime;

use crate::released::fixture;
use crate::shell::{Shell, eventually, own_ports};

fn is_retention_forbidden_to_exchange(shell: &Shell) -> bool {
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let transport = Cluster::open(&shell.path("c")).unwrap().transport().unwrap();
    let refuses = |node: &Peer| {
        let call = node.post(Route::Retention.path(), Vec::new());
        runtime.block_on(call.send_unchecked()).is_ok_and(|it| it.status() == StatusCode::FORBIDDEN)
    };
    transport.peers(Role::Ledger).iter().all(refuses)
}

/// With the submitting key alone, the retention was once cut from seven years to a day.
fn assert_exchange_only_submits(shell: &Shell, next_id: u64) {
    fs::create_dir_all(shell.path("submitter/exchange")).unwrap();
    shell.write("submitter/trust.json", shell.read("c/trust.json"));
    for file in shell.list("c/exchange") {
        let contents = fs::read(shell.path(&format!("c/exchange/{file}"))).unwrap();
        shell.write(&format!("submitter/exchange/{file}"), contents);
    }
    let add_relay = format!("relay add --at 127.0.0.1:{}", own_ports());
    let changes = [
        "retention --keep 1day --drop-older",
        "pin --batch 1",
        "max-rows 200000",
        "dismiss relay-1",
        "ledger remove ledger-3",
        "certificates add",
        "desk remove",
        &add_relay,
        "restore",
    ];
    let before = shell.run("retention -c c --json").json(0);
    for change in changes {
        shell.run(&format!("{change} -c submitter")).fails_with("only submits and asks");
    }
    // The nodes refuse it too, as they would a program that does not look for admin/ first.
    eventually("the nodes have the roster", || is_retention_forbidden_to_exchange(shell));
    assert_eq!(shell.run("retention -c submitter --json").json(0), before);

    let batch = "account,asset,change\nkim,BTC,1\n";
    shell.pipe(batch, &format!("submit -c submitter - --id {next_id}")).succeeds();
    shell.run(&format!("outcome -c submitter --id {next_id}")).succeeds();
    shell.run("retention -c c --keep 8years").succeeds();
    shell.run(&format!("{add_relay} -c c")).succeeds();
}

#[test]
fn in_a_new_cluster_the_submitting_key_changes_nothing() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1 --slice-bits 2");
    let _up = shell.up();
    shell.submit(BatchId(1), "kim,BTC,1").succeeds();
    assert_exchange_only_submits(&shell, 2);
}

#[test]
fn an_upgraded_cluster_is_run_by_the_submitting_key_until_its_keys_are_split() {
    let shell = fixture("76499c28-store");
    let _up = shell.up();
    shell.run("pin -c c --batch 200").succeeds();
    shell.run("certificates add -c c --authority").succeeds();
    let keys = |folder| {
        ["ca-key.pem", "next-ca-key.pem"].map(|it| fs::read(shell.path(folder).join(it)).ok())
    };
    let authorities = keys("c/exchange");

    shell.run("split-keys -c c").succeeds();
    assert_eq!((keys("c/admin"), keys("c/exchange")), (authorities.clone(), [None, None]));
    // As a kill leaves it, and then as an old copy would.
    shell.write("c/exchange/ca-key.pem", authorities[0].as_ref().unwrap());
    shell.run("split-keys -c c").succeeds();
    assert_eq!(keys("c/exchange"), [None, None]);
    shell.write("c/exchange/ca-key.pem", authorities[1].as_ref().unwrap());
    shell.run("split-keys -c c").fails_with("an old copy");
    fs::remove_file(shell.path("c/exchange/ca-key.pem")).unwrap();

    shell.run("certificates use -c c").succeeds();
    shell.run("certificates retire -c c").succeeds();
    assert_exchange_only_submits(&shell, 2010);
}
