//! What release 0.3.0 stored still opens. `../fixtures/README.md` tells the fixture's story.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use rootbook_protocol::{
    AssetList, BatchId, BatchNumber, Encoded, Form, FrameKind, Published, Trust, sha256,
};
use serde_json::json;

use crate::shell::{Shell, eventually, own_ports};

/// The ports that the fixtures' clusters had.
const PORTS: [Range<u16>; 3] = [9000..9006, 26000..26006, 28000..28008];
const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
const FOLLOWERS: [&str; 4] = ["relay-1", "prover-1", "auditor-1", "auditor-2"];
const ROOT_AT_130: &str = "f257be65fca452b543f68bee79d6159fe4006fe904b8fb25e07c2bd7ad023a41";

fn unpacked() -> Shell {
    fixture("0.3.0")
}

pub fn fixture(release: &str) -> Shell {
    let shell = old_fixture(release);
    shell.run("upgrade -c c").succeeds();
    shell
}

/// A release's files, with its cluster moved to free ports.
pub fn old_fixture(release: &str) -> Shell {
    let shell = Shell::new();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release);
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), shell.path("").join(file.file_name())).unwrap();
    }
    let mut tar = Command::new("tar");
    tar.args(["xzf", "cluster.tar.gz", "--no-same-owner"]).current_dir(shell.path(""));
    assert!(tar.status().unwrap().success());

    // As on the machine that wrote them, the anchor's files must not show as copies.
    let _most_releases_have_none = fs::remove_file(shell.path("c/store/anchor/births"));

    let first_port = own_ports();
    for folder in shell.list("c") {
        for file in ["node.toml", "roster.toml"].map(|name| format!("c/{folder}/{name}")) {
            if shell.path(&file).exists() {
                let ports = PORTS.into_iter().flat_map(|ports| ports.zip(first_port..));
                let moved = ports.fold(shell.read(&file), |text, (old, new)| {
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
    let shell = unpacked();
    for trust in ["trust-before-theft.json", "trust-before-handover.json"] {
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
    let root = unpacked().run("root books.csv --secret-file secret --json").json(0);
    assert_eq!(root["root"], ROOT_AT_130);
}

/// A follower treats files that it cannot read as missing and fetches them again, which would hide
/// a broken format. With the ledger down there are no pieces to fetch.
#[test]
fn old_followers_resume_from_their_own_disks() {
    let shell = unpacked();
    assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
    let _running = FOLLOWERS.map(|name| shell.start(&format!("node c/{name}")));
    for auditor in ["auditor-1", "auditor-2"] {
        shell.wait_for_node(auditor, "ready", Some(BatchNumber(130)));
    }
    eventually("the oldest root of the window is proved", || {
        let ran = shell.run("prove -c c 1001 BTC --batch 31");
        ran.code == Some(0) && ran.json(0)["balance"] == "31"
    });
}

#[test]
fn an_old_cluster_remembers_its_history_and_goes_on() {
    let shell = unpacked();
    let _up = shell.up();
    let saved = shell.run("outcome -c c --id 1300 --json").json(0);
    assert_eq!((&saved["batch"], &saved["root"]), (&json!(130), &json!(ROOT_AT_130)));
    assert_eq!(shell.run("outcome -c c --id 10 --json").json(0)["batch"], 1);
    assert_eq!(shell.run("outcome -c c --id 1305 --json").json(1)["outcome"], "rejected");

    assert_eq!(shell.submit(BatchId(1310), "1001,BTC,1").json(0)["batch"], 131);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(131)));

    let roster = shell.read("c/exchange/roster.toml");
    let url = roster.split('"').find(|text| text.starts_with("http://")).unwrap();
    for key in ["proof-key", "link"] {
        let as_user = format!("--url {url} --trust trust-before-handover.json --proof-key {key}");
        let prove = |asset| shell.run(&format!("prove 1001 {asset} {as_user}")).json(0);
        assert_eq!(prove("BTC")["balance"], "131");
        assert_eq!(prove("DOGE").get("balance"), Some(&json!(null)));
    }
}

#[test]
fn an_old_feed_decodes_to_a_signed_chain() {
    let shell = unpacked();
    let trust: Trust = serde_json::from_str(&shell.read("trust.json")).unwrap();
    for (form, file) in [(Form::Open, "feed-open.bin"), (Form::Blind, "feed-blind.bin")] {
        let bytes = fs::read(shell.path(file)).unwrap();
        let (mut rest, mut chain, mut slices) = (&bytes[..], Vec::<Published>::new(), 0);
        while let Some((prefix, after)) = rest.split_first_chunk() {
            let (kind, length) = FrameKind::read_prefix(*prefix).unwrap();
            let payload;
            (payload, rest) = after.split_at(length);
            match kind {
                FrameKind::Inserts | FrameKind::ShortSlice => panic!("nobody asked for {kind:?}"),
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
    let shell = unpacked();
    let verify = |name: &str| shell.run(&format!("verify {name}.json --trust trust.json --json"));
    for (form, btc, usdt) in
        [("opened", "7", "1265.75"), ("endorsed", "7", "1265.75"), ("with-headers", "9", "1271.75")]
    {
        let owed = [("BTC", btc), ("ETH", "10"), ("USDT", usdt)];
        let owed = json!(owed.map(|(asset, total)| json!({ "asset": asset, "total": total })));
        assert_eq!(verify(&format!("totals-{form}")).json(0)["totals"], owed);
    }
    assert_eq!(verify("receipt-pinned").json(0)["balance"], "5");
    verify("receipt-absence").fails_with("withdrawn");
    shell.run("verify receipt-absence.json --trust trust-before-theft.json").succeeds();
}

/// With the ledger down and the pin of genesis gone, there is no base to rebuild the pin from. Its
/// cosignatures are nowhere else either.
#[test]
fn an_old_pin_is_proved_from_its_own_files() {
    let shell = old_fixture("0.3.0");
    let pins = "c/prover-1/data/pins";
    for file in shell.list(pins).iter().filter(|file| file.starts_with("0.")) {
        fs::remove_file(shell.path(pins).join(file)).unwrap();
    }
    for name in ["relay-1", "prover-1"] {
        fs::remove_dir_all(shell.path(&format!("c/{name}/data/board"))).unwrap();
    }
    assert_eq!(shell.run("upgrade -c c --json").json(0)["holds"], json!([5]));
    let _running = ["relay-1", "prover-1"].map(|name| shell.start(&format!("node c/{name}")));
    eventually("the pinned batch is proved", || {
        let ran = shell.run("prove -c c 1001 BTC --batch 5");
        ran.code == Some(0) && ran.json(0)["balance"] == "5"
    });
}

#[test]
fn an_old_backup_verifies_and_restores() {
    let shell = unpacked();
    let held = shell.run("backup --verify backup --trust trust.json --json").json(0);
    assert_eq!((&held["batch"], &held["entries"]), (&json!(128), &json!(78)));

    for name in LEDGERS {
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
    }
    let _running = FOLLOWERS.map(|name| shell.start(&format!("node c/{name}")));
    FOLLOWERS[2..]
        .iter()
        .for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(130))));
    assert_eq!(shell.run("restore -c c backup --json").json(0)["batch"], 130);
    let _ledger = LEDGERS.map(|name| shell.start(&format!("node c/{name}")));
    assert_eq!(shell.submit(BatchId(1310), "1001,BTC,1").json(0)["batch"], 131);

    let old = shell.list("backup/data/archive");
    shell.run("backup -c c backup").succeeds();
    assert_eq!(shell.run("backup --verify backup --json").json(0)["batch"], 131);
    assert_eq!(shell.list("backup/data/archive"), old);
}

#[test]
fn an_old_spool_drains_and_an_old_change_of_certificates_finishes() {
    let shell = unpacked();
    let _up = shell.up();
    for step in ["use", "retire"] {
        let changed = shell.run(&format!("certificates {step} -c c --json")).json(0);
        assert_eq!(changed["members"].as_array().unwrap().len(), 6);
    }
    let drained = shell.run("spool drain -c c spool --json").json(0);
    assert_eq!((&drained["saved"], &drained["id"]), (&json!(3), &json!(1310)));
    assert_eq!(shell.run("prove -c c 1001 BTC --batch 133").json(0)["balance"], "141.125");
}

/// The auditors stay down, so only the relay's files of older cosignatures can give a receipt.
#[test]
fn old_cosignatures_give_a_late_pin_its_receipts_and_old_rejections_keep_their_reasons() {
    let shell = unpacked();
    fs::remove_dir_all(shell.path("c/prover-1/data/board")).unwrap();
    let nodes = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "prover-1"];
    let _running = nodes.map(|name| shell.start(&format!("node c/{name}")));
    // The auditors stay down, or they would cosign again.
    crate::shell::eventually("the ledger goes on without its auditors", || {
        shell.run("dismiss -c c auditor-1,auditor-2");
        let status = shell.run("status -c c --json").json(0);
        status["nodes"].as_array().unwrap().iter().take(3).all(|node| node["state"] == "ready")
    });
    nodes.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(130))));
    assert_eq!(shell.run("pin -c c --batch 9 --json").json(0)["cosigners"], 2);
    assert_eq!(shell.run("prove -c c 1001 BTC --batch 9").json(0)["balance"], "9");

    let reason = |id| shell.run(&format!("outcome -c c --id {id} --json")).json(1)["reason"].take();
    assert!(reason(1305).as_str().unwrap().contains("overdraft"));
    assert!(!reason(1306).as_str().unwrap().contains("overdraft"));
    assert_eq!(shell.submit(BatchId(1306), "1001,BTC,1").json(0)["batch"], 131);
}

#[test]
fn old_evidence_shows_the_same_faults() {
    let shell = unpacked();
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
