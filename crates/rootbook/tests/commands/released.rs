//! What earlier releases stored still opens. `../fixtures/README.md` tells each fixture's story.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use rootbook_protocol::{AssetList, Encoded, Form, FrameKind, Published, Trust, sha256};
use serde_json::json;

use crate::shell::{Shell, eventually, own_ports};

/// A folder under `fixtures`, and the ports that its cluster had.
struct Fixture(&'static str, Range<u16>);

const FIRST: Fixture = Fixture("0.1", 26000..26006);
const SECOND: Fixture = Fixture("0.2", 23800..23804);
const THIRD: Fixture = Fixture("0.3", 21300..21304);
const ROOT_AT_130: &str = "e0932f16160bbcbc3b2631bf345315f34bc012baf9e857ff54f0bf5b4d922472";

/// The fixture's files, with its cluster moved to free ports.
fn unpacked(Fixture(name, ports): Fixture) -> Shell {
    let shell = Shell::new();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name);
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), shell.path("").join(file.file_name())).unwrap();
    }
    let mut tar = Command::new("tar");
    tar.args(["xzf", "cluster.tar.gz", "--no-same-owner"]).current_dir(shell.path(""));
    assert!(tar.status().unwrap().success());

    let first_port = own_ports();
    for folder in shell.list("c") {
        for file in ["node.toml", "roster.toml"].map(|name| format!("c/{folder}/{name}")) {
            if shell.path(&file).exists() {
                let moved =
                    ports.clone().zip(first_port..).fold(shell.read(&file), |text, (old, new)| {
                        text.replace(&format!(":{old}"), &format!(":{new}"))
                    });
                shell.write(&file, moved);
            }
        }
    }
    shell
}

#[test]
fn old_receipts_verify_under_old_trust_files() {
    let shell = unpacked(FIRST);
    for trust in ["trust.json", "trust-before-handover.json"] {
        let verify =
            |name| shell.run(&format!("verify receipt-{name}.json --trust {trust} --json"));
        assert_eq!(verify("first-key").json(0)["balance"], "20");
        assert_eq!(verify("balance").json(0)["balance"], "130");
        assert_eq!(verify("absence").json(0).get("balance"), Some(&json!(null)));
        let joint = verify("joint").json(0);
        assert_eq!(joint["root"], ROOT_AT_130);
        assert_eq!(joint["entries"].as_array().unwrap().len(), 3);
    }
}

#[test]
fn the_old_books_give_the_old_root() {
    let root = unpacked(FIRST).run("root books.csv --secret-file secret --json").json(0);
    assert_eq!(root["root"], ROOT_AT_130);
}

/// A follower treats files that it cannot read as missing and fetches them again, which would hide
/// a broken format. With the ledger down there are no pieces to fetch.
#[test]
fn old_followers_resume_from_their_own_disks() {
    let shell = unpacked(FIRST);
    assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
    let followers = ["relay-1", "prover-1", "auditor-1", "auditor-2"];
    let _running = followers.map(|name| shell.start(&format!("node c/{name}")));
    for auditor in ["auditor-1", "auditor-2"] {
        shell.wait_for_node(auditor, "ready", Some(130));
    }
    eventually("the oldest root of the window is proved", || {
        let ran = shell.run("prove -c c 1001 BTC --batch 31");
        ran.code == Some(0) && ran.json(0)["balance"] == "31"
    });
}

#[test]
fn an_old_cluster_remembers_its_history_and_goes_on() {
    let shell = unpacked(FIRST);
    let _up = shell.up();
    let saved = shell.run("outcome -c c --id 1300 --json").json(0);
    assert_eq!((&saved["batch"], &saved["root"]), (&json!(130), &json!(ROOT_AT_130)));
    assert_eq!(shell.run("outcome -c c --id 10 --json").json(0)["batch"], 1);
    assert_eq!(shell.run("outcome -c c --id 1305 --json").json(1)["outcome"], "rejected");

    assert_eq!(shell.submit(1310, "1001,BTC,1").json(0)["batch"], 131);
    shell.wait_for_node("prover-1", "ready", Some(131));

    let roster = shell.read("c/exchange/roster.toml");
    let url = roster.split('"').find(|text| text.starts_with("http://")).unwrap();
    let as_user = format!("--url {url} --trust trust-before-handover.json --proof-key proof-key");
    let prove = |asset| shell.run(&format!("prove 1001 {asset} {as_user}")).json(0);
    assert_eq!(prove("BTC")["balance"], "131");
    assert_eq!(prove("DOGE").get("balance"), Some(&json!(null)));
}

#[test]
fn an_old_feed_decodes_to_a_signed_chain() {
    let shell = unpacked(FIRST);
    let trust: Trust = serde_json::from_str(&shell.read("trust.json")).unwrap();
    for (form, file) in [(Form::Open, "feed-open.bin"), (Form::Blind, "feed-blind.bin")] {
        let bytes = fs::read(shell.path(file)).unwrap();
        let (mut rest, mut chain, mut slices) = (&bytes[..], Vec::<Published>::new(), 0);
        while let Some((prefix, after)) = rest.split_first_chunk() {
            let (kind, length) = FrameKind::read_prefix(*prefix).unwrap();
            let payload;
            (payload, rest) = after.split_at(length);
            match kind {
                FrameKind::Published => {
                    let published = Published::decode(payload).unwrap();
                    assert!(published.is_coherent() && published.encode() == payload);
                    trust.keyring().check(&published.signed).unwrap();
                    if let Some(before) = chain.last() {
                        published.header().check_follows(before.header()).unwrap();
                    }
                    chain.push(published);
                }
                FrameKind::Slice => {
                    let summary = &chain.last().unwrap().table[slices % 4];
                    assert_eq!(summary.digest(form).0, sha256(&[payload]));
                    slices += 1;
                }
                FrameKind::Assets => {
                    assert_eq!(AssetList::decode(payload).unwrap().encode(), payload)
                }
                FrameKind::Head | FrameKind::Cosignatures => {}
            }
        }
        assert_eq!((chain.len(), slices), (130, 130 * 4));
        assert_eq!(chain[129].header().post_root.to_string(), ROOT_AT_130);
    }
}

#[test]
fn old_statements_of_totals_verify_and_withdrawn_certificates_stay_so() {
    let shell = unpacked(SECOND);
    let verify = |name: &str| shell.run(&format!("verify {name}.json --trust trust.json --json"));
    for (form, btc) in [("opened", "15"), ("endorsed", "15"), ("with-headers", "17")] {
        let owed = json!([{ "asset": "BTC", "total": btc }, { "asset": "USDT", "total": "80" }]);
        assert_eq!(verify(&format!("totals-{form}")).json(0)["totals"], owed);
    }
    assert_eq!(verify("receipt-pinned").json(0)["balance"], "5");
    verify("receipt-withdrawn").fails_with("withdrawn");
    shell.run("verify receipt-withdrawn.json --trust trust-before-theft.json").succeeds();
}

/// With the ledger down there is no base to rebuild the pin from, and the boards have dropped its
/// cosignatures.
#[test]
fn an_old_pin_is_proved_from_its_own_files() {
    let shell = unpacked(SECOND);
    assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
    let _running = ["relay-1", "prover-1"].map(|name| shell.start(&format!("node c/{name}")));
    eventually("the pinned batch is proved", || {
        let ran = shell.run("prove -c c 1001 BTC --batch 5");
        ran.code == Some(0) && ran.json(0)["balance"] == "5"
    });
    // Only an order that was read can be withdrawn.
    shell.run("unpin -c c --batch 5").succeeds();
}

#[test]
fn an_old_backup_verifies_and_restores() {
    let shell = unpacked(SECOND);
    let held = shell.run("backup --verify backup --trust trust.json --json").json(0);
    assert_eq!((&held["batch"], &held["entries"]), (&json!(108), &json!(81)));

    fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
    let followers = ["relay-1", "prover-1", "auditor-1", "auditor-2"];
    let _running = followers.map(|name| shell.start(&format!("node c/{name}")));
    followers[2..].iter().for_each(|name| shell.wait_for_node(name, "ready", Some(110)));
    assert_eq!(shell.run("restore -c c backup --json").json(0)["batch"], 110);
    let _ledger = shell.start("node c/ledger-1");
    assert_eq!(shell.submit(111, "1001,BTC,1").json(0)["batch"], 111);
}

#[test]
fn an_old_spool_drains_and_an_old_change_of_certificates_finishes() {
    let shell = unpacked(SECOND);
    let _up = shell.up();
    for step in ["use", "retire"] {
        let changed = shell.run(&format!("certificates {step} -c c --json")).json(0);
        assert_eq!(changed["members"].as_array().unwrap().len(), 4);
    }
    let drained = shell.run("spool drain -c c spool --json").json(0);
    assert_eq!((&drained["saved"], &drained["id"]), (&json!(3), &json!(121)));
    assert_eq!(shell.run("prove -c c 1001 BTC --batch 113").json(0)["balance"], "122.125");
}

/// The auditor stays down, so only the relay's files of older cosignatures can give a receipt.
#[test]
fn old_cosignatures_give_a_late_pin_its_receipts_and_old_rejections_keep_their_reasons() {
    let shell = unpacked(THIRD);
    assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
    let nodes = ["ledger-1", "relay-1", "prover-1"];
    let _running = nodes.map(|name| shell.start(&format!("node c/{name}")));
    nodes.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(70)));
    assert_eq!(shell.run("pin -c c --batch 9 --json").json(0)["cosigners"], 1);
    assert_eq!(shell.run("prove -c c 1001 BTC --batch 9").json(0)["balance"], "9");

    let reason = |id| shell.run(&format!("outcome -c c --id {id} --json")).json(1)["reason"].take();
    assert!(reason(75).as_str().unwrap().contains("overdraft"));
    assert!(!reason(76).as_str().unwrap().contains("overdraft"));
    assert_eq!(shell.submit(76, "1001,BTC,1").json(0)["batch"], 71);
}

#[test]
fn old_evidence_shows_the_same_faults() {
    let shell = unpacked(THIRD);
    for (name, reason) in [
        ("fork", "two headers"),
        ("link", "pre-root"),
        ("table", "slice table"),
        ("assets", "asset list"),
        ("subtree", "replay gives the subtree ca78a50b"),
        ("totals", "other totals"),
    ] {
        let line = format!("explain {name}.evidence --trust trust-of-evidence.json --json");
        let found = shell.run(&line).json(0);
        assert_eq!((&found["wrong"], &found["batch"]), (&json!("ledger"), &json!(1)));
        assert!(found["reason"].as_str().unwrap().contains(reason), "{found}");
    }
}
