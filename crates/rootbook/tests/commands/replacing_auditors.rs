//! Every batch is cosigned by an auditor or by its successor.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rootbook_admin::Cluster;
use rootbook_protocol::{
    BatchId, BatchNumber, Cosignature, Encoded, Form, ProofRequest, SignedHeader, SigningKey, Tag,
    Trust,
};
use rustix::process::Signal;

use crate::past_proofs::{SMALL_CACHE, stream, wait_until_stored};
use crate::shell::{Ran, Shell, eventually};

const SMALL: &str = "--ledgers 1 --provers 1 --relays 1 --auditors 1 --slice-bits 1";

#[test]
fn an_auditor_that_is_replaced_under_load_ends_at_a_batch_that_it_has_cosigned() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber::GENESIS));
    let (is_done, key) = (AtomicBool::new(false), SigningKey::from_seed([7; 32]).public());
    let replaced = std::thread::scope(|scope| {
        scope.spawn(|| {
            for id in (1..).take_while(|_| !is_done.load(Relaxed)) {
                shell.submit(BatchId(id), "1001,BTC,1");
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
        });
        let ran = shell.run(&format!(
            "auditor enrol -c c --name next --open --key {key} --replaces auditor-1"
        ));
        is_done.store(true, Relaxed);
        ran
    });
    replaced.succeeds();
    let trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    let last = trust.auditors[0].last_batch.unwrap();
    assert_eq!(trust.first_batch_of(key), last + 1);
    shell.run(&format!("prove -c c 1001 BTC --batch {last}")).succeeds();
}

/// Once the last cosigned batch had left the latest roots, users got no balance at all.
#[test]
fn while_one_is_away_users_get_the_last_batch_that_it_cosigned_even_from_a_new_server() {
    let shell = Shell::with_cluster(SMALL);
    let [_ledger, _relay, prover, auditor] = ["ledger-1", "relay-1", "prover-1", "auditor-1"]
        .map(|node| shell.start(&format!("node c/{node}")));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    await_receipt(&shell, "--batch 1");
    auditor.stop(Signal::KILL);
    drop(prover);
    std::fs::remove_dir_all(shell.path("c/prover-1/data/board")).unwrap();
    stream(&shell, 2..=140);
    let _prover = shell.start("node c/prover-1");
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(140)));
    let mut cluster = Cluster::open(&shell.path("c")).unwrap().proof_servers().unwrap();
    let (_, server) = cluster.remove(0);
    let request = ProofRequest { batch: None, tags: vec![Tag([1; 32])] };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("it goes back to that batch", || {
        let found = runtime.block_on(server.fetch_cosigned(&request, None));
        found.is_ok_and(|it| (it.checked.answer.batch.0, it.behind) == (1, 139))
    });
}

/// Makes the folder `name`, and gives a way to enrol it that also hands it its files.
fn newcomer(shell: &Shell, name: &str) -> impl Fn(&str) -> Ran {
    let made = shell.run(&format!("auditor keygen {name} --name {name} --open --json")).json(0);
    move |flags| {
        let key = made["key"].as_str().unwrap();
        let ran =
            shell.run(&format!("auditor enrol -c c --name {name} --open --key {key} {flags}"));
        for file in ["ca.pem", "roster.toml", "trust.json"].iter().filter(|_| ran.code == Some(0)) {
            shell.write(&format!("{name}/{file}"), shell.read(&format!("c/{name}/{file}")));
        }
        ran
    }
}

fn await_receipt(shell: &Shell, flags: &str) -> String {
    let prove = || shell.run(&format!("prove -c c 1001 BTC --from prover-1 {flags}"));
    eventually("there is a receipt", || prove().code == Some(0));
    prove().succeeds()
}

#[test]
fn one_that_is_down_is_not_left_to_count_for_the_batches_that_it_missed() {
    let shell = Shell::with_cluster(SMALL);
    let [_ledger, _relay, _prover, auditor] = ["ledger-1", "relay-1", "prover-1", "auditor-1"]
        .map(|node| shell.start(&format!("node c/{node}")));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    await_receipt(&shell, "--batch 1");
    auditor.stop(Signal::KILL);
    (2..=3).for_each(|id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0));

    let enrol = newcomer(&shell, "next");
    let way_on = "--last-batch 1 --not-stolen";
    enrol("--replaces auditor-1").fails_with(way_on);
    enrol(&format!("--replaces auditor-1 {way_on}")).succeeds();
    newcomer(&shell, "third")("--replaces next --stolen").succeeds();
    let _third = shell.start("node third");
    await_receipt(&shell, "--batch 2");
}

/// A receipt needs three of the four, and two never start.
#[test]
fn the_second_of_two_dead_auditors_leaves_its_successor_what_both_have_missed() {
    let shell = Shell::with_cluster(&SMALL.replace("--auditors 1", "--auditors 4"));
    let _nodes = ["ledger-1", "relay-1", "prover-1", "auditor-1", "auditor-2"]
        .map(|node| shell.start(&format!("node c/{node}")));
    let advance = |from, to| {
        stream(&shell, from..=to);
        for node in ["auditor-1", "auditor-2", "relay-1"] {
            shell.wait_for_node(node, "ready", Some(BatchNumber(to)));
        }
    };
    advance(1, 3);
    newcomer(&shell, "first")("--replaces auditor-4 --last-batch 3 --not-stolen").succeeds();
    advance(4, 6);

    let enrol = newcomer(&shell, "second");
    let way_on = "--last-batch 0 --not-stolen";
    enrol("--replaces auditor-3").fails_with(way_on);
    enrol(&format!("--replaces auditor-3 {way_on}")).succeeds();
    let _second = shell.start("node second");
    await_receipt(&shell, "--batch 2");

    // Neither seat is free for batch 3: `first` never had it, and `second` has taken the other.
    newcomer(&shell, "third")("--replaces first --last-batch 0 --not-stolen").succeeds();
    newcomer(&shell, "fourth")(&format!("--replaces auditor-3 {way_on}")).succeeds();
    let trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    let due = Vec::from_iter(trust.auditors[4..].iter().map(|it| it.due_from().0));
    assert_eq!(due, [4, 1, 4, 4]);
}

/// A receipt needs three of the four. One never starts, and another stops after batch 2. The successor
/// of that one gives the newest batches their receipts, so only batches 3 and 4 lack one.
fn with_one_of_two_dead_auditors_replaced(replace_the_other: impl Fn(&Shell)) {
    let shell = Shell::with_cluster(&SMALL.replace("--auditors 1", "--auditors 4"));
    let _nodes = ["ledger-1", "relay-1", "prover-1", "auditor-1", "auditor-2"]
        .map(|node| shell.start(&format!("node c/{node}")));
    let auditor = shell.start("node c/auditor-4");
    stream(&shell, 1..=2);
    await_receipt(&shell, "--batch 2");
    auditor.stop(Signal::KILL);
    stream(&shell, 3..=4);
    newcomer(&shell, "first")("--replaces auditor-4 --last-batch 4 --not-stolen").succeeds();
    let _first = shell.start("node first");
    stream(&shell, 5..=6);
    await_receipt(&shell, "--batch 6");

    replace_the_other(&shell);
    let trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    assert!((1..=3).contains(&trust.auditors[5].due_from().0), "{trust:?}");
    let _second = shell.start("node second");
    await_receipt(&shell, "--batch 3");
}

const REVOKE_THE_OTHER: &str = "auditor revoke -c c --name auditor-3 --last-batch 0 --not-stolen";

#[test]
fn a_second_successor_that_is_enrolled_after_the_revocation_cosigns_what_both_have_missed() {
    with_one_of_two_dead_auditors_replaced(|shell| {
        shell.run(REVOKE_THE_OTHER).succeeds();
        newcomer(shell, "second")("").succeeds();
    });
}

#[test]
fn a_second_successor_that_is_enrolled_before_the_revocation_cosigns_what_both_have_missed() {
    with_one_of_two_dead_auditors_replaced(|shell| {
        newcomer(shell, "second")("").succeeds();
        shell.run(REVOKE_THE_OTHER).succeeds();
    });
}

#[test]
fn a_demand_is_not_raised_past_the_auditors_that_count_for_the_newest_batch() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    await_receipt(&shell, "--batch 1");
    newcomer(&shell, "next")("--replaces auditor-1").succeeds();
    let enrol = newcomer(&shell, "second");
    enrol("--require 2").fails_with("submit a batch");
    (2..=3).for_each(|id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0));
    enrol("--require 2").succeeds();
    let trust: Trust = serde_json::from_str(&shell.read("second/trust.json")).unwrap();
    let due = Vec::from_iter(trust.auditors.iter().map(|it| it.due_from().0));
    assert_eq!(due, [0, 2, 2]);
}

#[test]
fn no_receipt_is_given_that_a_higher_demand_would_fail_once_it_is_published() {
    let shell = Shell::with_cluster(SMALL);
    std::fs::create_dir(shell.path("far")).unwrap();
    for file in shell.list("c/prover-1").iter().filter(|it| *it != "data") {
        let [here, there] = ["c/prover-1", "far"].map(|folder| shell.path(folder).join(file));
        std::fs::copy(here, there).unwrap();
    }
    let _nodes = ["c/ledger-1", "c/relay-1", "far", "c/auditor-1"]
        .map(|folder| shell.start(&format!("node {folder}")));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    await_receipt(&shell, "--batch 1");
    let lower = shell.read("far/trust.json");
    newcomer(&shell, "second")("--require 2").succeeds();
    // As between the two records of that change, of which the first only announces the demand.
    shell.write("far/trust.json", lower);
    shell.submit(BatchId(2), "1001,BTC,1").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(2)));
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(2)));

    crate::shell::eventually("the proof server has the lower one again", || {
        let nodes = shell.run("status -c c --json").json(0)["nodes"].to_string();
        nodes.contains("lacks an auditor")
    });
    let earlier = await_receipt(&shell, "--batch 1 --trust far/trust.json");
    shell.pipe(&earlier, "verify - --trust c").succeeds();
    shell
        .run("prove -c c 1001 BTC --batch 2 --trust far/trust.json")
        .fails_with("not yet cosigned");
    let fallen_back = shell.run("prove -c c 1001 BTC --trust far/trust.json");
    assert!(fallen_back.stderr.contains("batch 1, which is 1 behind"), "{}", fallen_back.stderr);
    assert_eq!(fallen_back.older_receipt()["stale"], true);
    shell.pipe(&fallen_back.stdout, "verify - --trust c").succeeds();
    shell.write("far/trust.json", shell.read("c/prover-1/trust.json"));
    let _second = shell.start("node second");
    await_receipt(&shell, "--batch 2");
}

#[test]
fn what_a_stopped_auditor_has_missed_falls_to_newcomers_and_holds_up_its_revocation() {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("ledger-1", SMALL_CACHE);
    let [_ledger, _relay, _prover, auditor] = ["ledger-1", "relay-1", "prover-1", "auditor-1"]
        .map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=1);
    await_receipt(&shell, "--batch 1");
    auditor.stop(Signal::KILL);
    stream(&shell, 2..=150);
    newcomer(&shell, "late")("--require 1").succeeds();
    shell.run("auditor revoke -c c --name auditor-1").fails_with("no batch after 1,");

    newcomer(&shell, "auditor-1")("--require 1").succeeds();
    let _nodes = ["node auditor-1", "node late"].map(|line| shell.start(line));
    eventually("both have cosigned it", || {
        let receipt = await_receipt(&shell, "--batch 2");
        shell.pipe(&receipt, "verify - -c c --json").json(0)["cosigners"] == 2
    });
}

/// A receipt needs four of the six, so it never needs any one of them alone.
#[test]
fn a_successor_that_is_enrolled_separately_and_a_late_founder_begin_where_receipts_stopped() {
    let shell = Shell::with_cluster(&SMALL.replace("--auditors 1", "--auditors 6"));
    shell.configure("ledger-1", SMALL_CACHE);
    std::fs::remove_dir_all(shell.path("c/auditor-2/data")).unwrap();
    let _nodes = ["ledger-1", "relay-1", "prover-1", "auditor-1"]
        .map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=150);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(150)));
    shell.run("auditor revoke -c c --name auditor-4 --last-batch 1 --not-stolen").succeeds();
    newcomer(&shell, "next")("").succeeds();
    assert!(newest_is_needed_from(&shell) <= 2);
    let _late = ["next", "c/auditor-2", "c/auditor-3"].map(|it| shell.start(&format!("node {it}")));
    await_receipt(&shell, "--batch 2");
}

#[test]
fn what_a_stolen_key_cosigned_falls_to_keys_enrolled_before_and_after_its_revocation() {
    let shell = Shell::with_cluster(SMALL);
    let _nodes = ["ledger-1", "relay-1", "prover-1", "auditor-1"]
        .map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=5);
    await_receipt(&shell, "--batch 5");
    let stolen = Cluster::open(&shell.path("c")).unwrap().trust().unwrap().auditors[0].key;
    newcomer(&shell, "auditor-1")("").succeeds();
    assert_eq!(newest_is_needed_from(&shell), 5);
    let revoke = format!("auditor revoke -c c --name auditor-1 --key {stolen}");
    let revoked = shell.run(&format!("{revoke} --stolen --last-batch 1"));
    assert!(revoked.stderr.contains("joined after batch 2 goes back to it"), "{}", revoked.stderr);
    revoked.succeeds();
    assert_eq!(newest_is_needed_from(&shell), 2);
    newcomer(&shell, "other")("--require 1").succeeds();
    assert_eq!(newest_is_needed_from(&shell), 2);
}

fn newest_is_needed_from(shell: &Shell) -> u64 {
    let trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    trust.auditors.last().unwrap().needed_from().unwrap().0
}

#[test]
fn an_open_auditor_gets_no_blind_part() {
    let (shell, key) = (Shell::with_cluster(SMALL), SigningKey::from_seed([7; 32]).public());
    let enrol =
        format!("auditor enrol -c c --name half --key {key} --part-of auditor-1 --slices 0-0");
    shell.run(&enrol).fails_with("all be open or all be blind");
    shell.run(&format!("{enrol} --open")).succeeds();
}

#[test]
fn a_founder_that_receipts_need_cosigns_every_batch_however_late_it_first_starts() {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("ledger-1", SMALL_CACHE);
    std::fs::remove_dir_all(shell.path("c/auditor-1/data")).unwrap();
    let _servers =
        ["ledger-1", "relay-1", "prover-1"].map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=150);
    let _auditor = shell.start("node c/auditor-1");
    await_receipt(&shell, "--batch 2");
}

#[test]
fn an_auditor_that_awaits_a_lost_object_names_it_and_a_successor_can_begin_past_it() {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("ledger-1", SMALL_CACHE);
    std::fs::remove_dir_all(shell.path("c/auditor-1/data")).unwrap();
    let _servers =
        ["ledger-1", "relay-1", "prover-1"].map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=150);
    wait_until_stored(&shell, 150);
    std::fs::remove_dir_all(shell.path("c/store/kept/snapshots/000000/000/000")).unwrap();
    let _auditor = shell.start("node c/auditor-1");
    eventually("the auditor names the object", || {
        let status = shell.run("status -c c --json").json(0);
        let nodes = status["nodes"].as_array().unwrap();
        let auditor = nodes.iter().find(|node| node["name"] == "auditor-1").unwrap();
        auditor["detail"].as_str().is_some_and(|it| it.contains("kept/snapshots/000000/000/000"))
    });
    newcomer(&shell, "next")("--replaces auditor-1 --last-batch 150 --not-stolen").succeeds();
    let _next = shell.start("node next");
    stream(&shell, 151..=151);
    await_receipt(&shell, "--batch 151");
}

#[test]
fn a_next_key_owes_no_batch_that_has_a_receipt_even_while_the_store_is_away() {
    let flags = SMALL.replace("--auditors 1", "--auditors 3 --anchor anchor");
    let shell = Shell::with_cluster(&flags);
    let _nodes = ["ledger-1", "relay-1", "prover-1", "auditor-1", "auditor-2"]
        .map(|node| shell.start(&format!("node c/{node}")));
    stream(&shell, 1..=5);
    await_receipt(&shell, "--batch 5");
    let enrol = |name: &str, seed: u8, flags: &str| {
        let key = SigningKey::from_seed([seed; 32]).public();
        shell.run(&format!("auditor enrol -c c --name {name} --key {key} {flags}")).succeeds();
        newest_is_needed_from(&shell)
    };
    assert_eq!(enrol("auditor-3", 7, ""), 5);
    std::fs::rename(shell.path("c/store"), shell.path("away")).unwrap();
    shell.write("c/store", "not a folder");
    assert_eq!(enrol("other", 8, "--require 2"), 5);
}

#[test]
fn one_that_cosigns_other_slices_than_its_roster_says_is_not_taken_for_stopped() {
    let shell = Shell::with_cluster(SMALL);
    let _servers =
        ["ledger-1", "relay-1", "prover-1"].map(|it| shell.start(&format!("node c/{it}")));
    stream(&shell, 1..=9);
    shell.wait_for_node("relay-1", "ready", Some(BatchNumber(9)));
    let cluster = Cluster::open(&shell.path("c")).unwrap();
    let key = SigningKey::from_seed(cluster.folder("auditor-1").key("key.pem").unwrap().seed());
    let cosign_in_halves = |from: u64, count: u64| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let relay = cluster.transport_of("auditor-1").unwrap().peer("relay-1");
            let headers = relay.get(&format!("/v1/headers?from={from}&count={count}"));
            let headers = SignedHeader::decode_joined(&headers.bytes(1 << 20).await.unwrap());
            for SignedHeader { header, .. } in headers.unwrap() {
                let halves = ["0-0", "1-1"].map(|half| {
                    Cosignature::new(&header, Form::Open, half.parse().unwrap(), header.batch, &key)
                });
                relay
                    .post("/v1/cosignatures", halves.map(|it| it.encode()).concat())
                    .send()
                    .await
                    .unwrap();
            }
        });
    };
    let enrol = newcomer(&shell, "next");
    cosign_in_halves(1, 5);
    enrol("--replaces auditor-1").fails_with("--last-batch 5 ");
    cosign_in_halves(6, 4);
    enrol("--replaces auditor-1").succeeds();
}
