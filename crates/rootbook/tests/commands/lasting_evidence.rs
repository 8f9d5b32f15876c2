//! Evidence about an early batch, made before and after each routine change, verifies. A thief's does not.

use std::fs;
use std::path::Path;

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchId, BatchNumber, Encoded, ListSignature, Mandate, SigningKey};
use rootbook_rpc::Route;
use rootbook_store::Document;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Running, Shell, eventually};

const SMALL: &str = "--ledgers 1 --slice-bits 2 --provers 1 --relays 0 --auditors 1";
const PERIOD: &str = "1001 --from-batch 0 --to-batch 2";
const KINDS: [&str; 6] = ["receipt", "absence", "exchanges", "desks", "auditors", "totals"];

/// Two batches, with evidence of each kind in `old-KIND`.
fn with_old_evidence() -> (Shell, Running) {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("auditor-1", "settings.history_days = 30");
    shell.run("signing-key add -c c").succeeds();
    let up = shell.up();
    shell.write("key", shell.run("key -c c 1001").succeeds());
    for batch in 0..=2 {
        if batch > 0 {
            pay(&shell, batch);
        }
        let own = "statement --auditor c/auditor-1 1001 --proof-key key --from-batch 0";
        let is_kept = || shell.run(&format!("{own} --to-batch {batch}")).code == Some(0);
        eventually("the auditor's history has it", is_kept);
    }
    make_all(&shell, "old", "c/auditor-1");
    (shell, up)
}

fn pay(shell: &Shell, id: u64) {
    shell.submit(BatchId(id), "1001,BTC,1").json(0);
}

fn make_all(shell: &Shell, age: &str, auditor: &str) {
    let commands = [
        "prove -c c 1001 BTC --batch 1".to_owned(),
        "prove --desk c/desk 1001 XRP --id 1".to_owned(),
        format!("statement -c c {PERIOD}"),
        format!("statement --desk c/desk {PERIOD}"),
        format!("statement --auditor {auditor} {PERIOD} --proof-key key"),
    ];
    for (kind, command) in KINDS.iter().zip(commands) {
        shell.write(&format!("{age}-{kind}"), shell.run(&command).succeeds());
    }
    shell.run(&format!("totals --auditor {auditor} --batch 1 --out {age}-totals")).succeeds();
}

fn assert_all_hold(shell: &Shell, age: &str, flags: &str) {
    for kind in KINDS {
        shell.run(&format!("verify {age}-{kind} {flags}")).succeeds();
    }
}

fn files_under(path: &Path) -> usize {
    let Ok(entries) = fs::read_dir(path) else { return path.is_file().into() };
    entries.flatten().map(|entry| files_under(&entry.path())).sum()
}

/// Its folder is `next`, and it is not started.
fn enrol(shell: &Shell, name: &str, flags: &str) {
    let made = shell.run(&format!("auditor keygen next --name {name} --open --json")).json(0);
    let key = made["key"].as_str().unwrap();
    shell.run(&format!("auditor enrol -c c --name {name} --open --key {key} {flags}")).succeeds();
    for file in ["ca.pem", "roster.toml", "trust.json"] {
        shell.write(&format!("next/{file}"), shell.read(&format!("c/{name}/{file}")));
    }
}

#[test]
fn an_auditors_statements_outlast_its_key_unless_that_is_stolen() {
    let (shell, _up) = with_old_evidence();
    let trust: Value = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    let old_key = trust["auditors"][0]["key"].as_str().unwrap();
    enrol(&shell, "auditor-1", "");
    let revoke = format!("auditor revoke -c c --name auditor-1 --key {old_key} --last-batch 2");
    shell.run(&revoke).fails_with("or else --not-stolen");
    shell.run(&format!("{revoke} --not-stolen")).succeeds();
    assert_all_hold(&shell, "old", "--trust c");
    shell.run("verify old-auditors --trust c/trust.json").fails_with("earlier trust file");
    let files = ["c/earlier-trust/up-to-batch-2.json", "c/trust.json"];
    let [earlier, newest] = files.map(|file| shell.read(file));
    eventually("the store has the file", || {
        shell.run("verify old-auditors --desk c/desk").code == Some(0)
    });

    shell.run(&format!("{revoke} --stolen")).succeeds();
    let with_theft = shell.read(files[1]);
    shell.write(files[1], newest);
    shell.run("desk add -c c").succeeds();
    assert_eq!(shell.read(files[1]), with_theft);
    shell.run(&format!("{revoke} --not-stolen")).succeeds();
    let assert_void = |flags: &str| {
        shell.run(&format!("verify old-auditors {flags}")).fails_with("signed");
        shell.run(&format!("verify old-totals {flags}")).fails_with("endorsements");
        shell.run(&format!("verify old-receipt {flags}")).succeeds();
    };
    assert_void(&format!("--trust {}", files[0]));
    shell.write(files[0], earlier);
    shell.write("found.json", shell.run("trust -c c --batch 2").succeeds());
    ["--trust c", "-c c", "--desk c/desk", "--trust found.json"].into_iter().for_each(assert_void);
}

#[test]
fn evidence_outlasts_new_certificates_a_new_signing_key_and_another_auditor() {
    let (shell, _up) = with_old_evidence();
    shell.write("first.json", shell.read("c/trust.json"));
    for step in ["add -c c desk prover-1", "use -c c", "retire -c c"] {
        shell.run(&format!("certificates {step}")).succeeds();
    }
    shell.run("signing-key use -c c").succeeds();
    (3..=4).for_each(|id| pay(&shell, id));
    let across = "statement --desk c/desk 1001 BTC XRP --from-batch 0";
    shell.write("across", shell.run(across).succeeds());
    shell.run("signing-key retire -c c").succeeds();
    make_all(&shell, "new", "c/auditor-1");
    assert_all_hold(&shell, "new", "--trust first.json");

    enrol(&shell, "other", "--replaces auditor-1");
    make_all(&shell, "others", "next --data c/auditor-1/data");
    for age in ["old", "new", "others"] {
        assert_all_hold(&shell, age, "--trust c");
    }
    shell.run("verify across --trust c").succeeds();
    let signers = &shell.run("verify others-auditors --trust c --json").json(0)["signers"];
    assert_eq!(*signers, json!([{"kind": "auditor", "name": "other"}]));
    let link = shell.run("link -c c 1001 BTC").succeeds();
    let url = link.split("/#").next().unwrap();
    let as_user = format!("prove 1001 BTC --batch 1 --url {url} --proof-key key --trust c");
    shell.run(&as_user).succeeds();

    let names = shell.list("c/earlier-trust").into_iter().map(|it| format!("c/earlier-trust/{it}"));
    let copies = Vec::from_iter(names.map(|name| (shell.read(&name), name)));
    shell.run("signing-key retire -c c --stolen").succeeds();
    for _with_old_copies_too in 0..2 {
        for flags in ["--trust c", "-c c", "--desk c/desk"] {
            shell.run(&format!("verify old-receipt {flags}")).fails_with("not signed");
        }
        shell.run(&as_user).fails_with("not signed");
        shell.run("trust -c c --batch 1").fails_with("safely");
        copies.iter().for_each(|(text, name)| shell.write(name, text));
    }
}

#[test]
fn evidence_under_a_routinely_retired_key_outlasts_the_theft_of_a_later_one() {
    let (shell, up) = with_old_evidence();
    let trust: Value = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    let first = trust["ledger_keys"][0]["key"].as_str().unwrap();
    let certifying = trust["ledger_keys"][1]["key"].as_str().unwrap();
    let second = shell.run("signing-key use -c c --json").json(0)["key"].clone();
    (3..=4).for_each(|id| pay(&shell, id));
    shell.run("signing-key retire -c c").succeeds();
    shell.write("seconds", shell.run("prove -c c 1001 BTC --batch 4").succeeds());
    shell.run("signing-key add -c c").succeeds();
    up.stop(Signal::TERM);
    let _up = shell.up();
    shell.run("signing-key use -c c").succeeds();
    (5..=6).for_each(|id| pay(&shell, id));

    let retire =
        |key: &str| shell.run(&format!("signing-key retire -c c --stolen --not-stolen {key}"));
    retire(second.as_str().unwrap()).fails_with(&format!("{first}, up to batch 3"));
    let both = format!("{first} --not-stolen {certifying}");
    retire(&both).succeeds();
    retire(&both).succeeds();
    shell.write("new-receipt", shell.run("prove -c c 1001 BTC --batch 1").succeeds());
    for flags in ["--trust c", "-c c", "--desk c/desk"] {
        assert_all_hold(&shell, "old", flags);
        shell.run(&format!("verify new-receipt {flags}")).succeeds();
        shell.run(&format!("verify seconds {flags}")).fails_with("not signed");
    }

    retire(first).succeeds();
    for kept in ["old-receipt", "new-receipt", "old-auditors", "old-totals"] {
        shell.run(&format!("verify {kept} --trust c")).succeeds();
    }
    shell.run("verify old-exchanges --trust c").fails_with("does not hold");
    shell.run("signing-key retire -c c --stolen").succeeds();
    retire(first).fails_with("is not one");
    shell.run("verify old-receipt --trust c").fails_with("not signed");
}

#[test]
fn after_a_higher_demand_the_newest_trust_file_alone_gives_the_one_for_earlier_batches() {
    let (shell, _up) = with_old_evidence();
    enrol(&shell, "other", "--require 2");
    let traces = shell.path("c/store/forever/traces-of-earlier-trust");
    eventually("the store has the earlier file", || files_under(&traces) > 0);
    fs::rename(shell.path("c/earlier-trust"), shell.path("lost")).unwrap();
    shell.run("verify old-receipt --trust c").fails_with("1 of the 2");
    assert_all_hold(&shell, "old", "-c c");
    make_all(&shell, "new", "c/auditor-1");
    shell.write("found.json", shell.run("trust --desk c/desk --batch 2").succeeds());
    assert_all_hold(&shell, "new", "--trust found.json");

    pay(&shell, 3);
    shell.run("prove -c c 1001 BTC --batch 3").fails_with("of the 2");
}

#[test]
fn a_lower_demand_does_not_last_until_the_store_learns_of_the_higher() {
    let (shell, _up) = with_old_evidence();
    shell.write("first.json", shell.read("c/trust.json"));
    enrol(&shell, "other", "--require 2");
    (3..=4).for_each(|id| pay(&shell, id));
    // What a ledger node files if it starts at batch 3 with the old file, and gets the new one at 4.
    let history = Cluster::open(&shell.path("c")).unwrap().history().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let kept = history.current().await.unwrap();
        for (batch, file) in [(3, "first.json"), (4, "c/trust.json")] {
            let text = shell.read(file).into();
            kept.store.put_document(Document::Trust, BatchNumber(batch), text).await.unwrap();
        }
    });
    let link = shell.run("link -c c 1001 BTC").succeeds();
    let url = link.split("/#").next().unwrap();
    let prove = format!("prove 1001 BTC --batch 3 --url {url} --proof-key key --trust first.json");
    eventually("one auditor has cosigned", || shell.run(&prove).code == Some(0));
    shell.write("late", shell.run(&prove).succeeds());

    for flags in ["-c c", "--desk c/desk", "--auditor c/auditor-1"] {
        shell.run(&format!("verify late {flags}")).fails_with("1 of the 2");
        let old = format!("verify old-receipt {flags}");
        eventually("the earlier receipt holds", || shell.run(&old).code == Some(0));
    }
    shell.run("prove --desk c/desk 1001 BTC --batch 3").fails_with("of the 2");
}

#[test]
fn a_proof_servers_signature_outlasts_it_unless_its_key_is_stolen() {
    let shell = Shell::with_cluster(&SMALL.replace("--provers 1", "--provers 2"));
    let _up = shell.up();
    (1..=2).for_each(|id| pay(&shell, id));
    let mut statement = shell.run(&format!("statement -c c {PERIOD}")).json(0);
    let exchanges: ListSignature = statement["signatures"][0].as_str().unwrap().parse().unwrap();
    let cluster = Cluster::open(&shell.path("c")).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mandate = runtime.block_on(async {
        let ledger = cluster.transport_of("prover-2").unwrap().peer("ledger-1");
        ledger.get(Route::Mandate.path()).bytes(Mandate::BYTES).await.unwrap()
    });
    let key = SigningKey::from_seed(cluster.folder("prover-2").key("key.pem").unwrap().seed());
    let mandate = Mandate::decode(&mandate).unwrap();
    statement["signatures"] = json!([ListSignature::new(exchanges.subject, &key, Some(mandate))]);
    let verify = || shell.pipe(&statement.to_string(), "verify - -c c");

    shell.run("prover remove -c c prover-2").succeeds();
    verify().succeeds();
    shell.run("prover remove -c c prover-2 --stolen").succeeds();
    verify().fails_with("signed");
}
