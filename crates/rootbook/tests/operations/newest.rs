//! Commands that act on "the newest batch" get it from a majority of ledger nodes, or fail.

use rootbook_admin::Cluster;
use rootbook_protocol::BatchNumber;
use rustix::process::Signal;

use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};

/// Has `folder` look for `others` where nothing listens.
pub fn misdirect(shell: &Shell, folder: &str, others: &[&str]) {
    let nowhere = others.iter().map(|name| format!("{name} = \"127.0.0.1:{}\"\n", own_ports()));
    shell.write(&format!("{folder}/addresses.toml"), String::from_iter(nowhere));
}

/// `backup` once asked a single ledger node, and exited 0 at that node's old batch.
#[test]
fn a_ledger_node_that_is_cut_off_does_not_decide_which_batch_is_the_newest() {
    let site = Site::running("--provers 0 --relays 0 --auditors 2 --slice-bits 2");
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_level();
    site.stop("ledger-1", Signal::TERM);
    misdirect(shell, "c/ledger-1", &LEDGERS[1..]);
    for other in &LEDGERS[1..] {
        misdirect(shell, &format!("c/{other}"), &LEDGERS[..1]);
    }
    site.pay(2);
    site.start("ledger-1");
    shell.wait_for_node("ledger-1", "joining", Some(BatchNumber(1)));
    assert_eq!(shell.run("backup -c c b --json").json(0)["batch"], 3);

    for name in ["ledger-2", "ledger-3", "auditor-1", "auditor-2"] {
        site.stop(name, Signal::KILL);
    }
    let trust = shell.read("c/trust.json");
    std::thread::scope(|scope| {
        for (line, code) in [
            ("backup -c c fresh --timeout 1", 1),
            ("totals -c c", 1),
            ("totals -c c --id 3", 1),
            ("rebuild -c c", 1),
            ("pin -c c", 1),
            ("reconcile -c c books.csv", 2),
            ("auditor revoke -c c --name auditor-2 --require 1", 1),
        ] {
            scope.spawn(move || {
                let ran = shell.run(line);
                let says_why = ran.stderr.contains("the newest batch is not known");
                assert!(ran.code == Some(code) && says_why, "{line}: {ran:?}");
            });
        }
    });
    assert_eq!(shell.read("c/trust.json"), trust);
    // What a signed header settles needs no majority.
    assert!(!shell.run("totals -c c --id 1").stderr.contains("newest"));
}

/// A relay that hears only such a node has nothing to make it doubt that it is level.
#[test]
fn a_relay_that_follows_a_ledger_node_that_is_cut_off_is_no_spare() {
    let site = Site::running("--provers 0 --relays 2 --auditors 0 --slice-bits 2");
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_level();
    shell.run("can-stop -c c relay-2 --wait 60").succeeds();
    // With other keys in the roster, open connections close too.
    let roster = Cluster::open(&shell.path("c")).unwrap().roster().unwrap();
    let estrange = |folder: &str, others: &[&str]| {
        let path = format!("c/{folder}/roster.toml");
        let text = others.iter().zip(1..).fold(shell.read(&path), |text, (name, byte)| {
            text.replace(&hex::encode(roster.named(name).unwrap().key), &hex::encode([byte; 32]))
        });
        shell.write(&path, text);
    };
    estrange("ledger-1", &["ledger-2", "ledger-3", "relay-2"]);
    estrange("relay-1", &["ledger-2", "ledger-3"]);
    eventually("relay-1 is far behind", || {
        site.pay(1);
        let relay = site.status().into_iter().find(|node| node["name"] == "relay-1").unwrap();
        relay["batch"].as_u64().unwrap() + 5 < site.saved()
    });
    let refusal = shell.run("can-stop -c c relay-2 --json").json(1);
    assert_eq!(refusal["reason"], "auditors need another relay; not ready: relay-1");

    // From where the operator is, every node may be as cut off as that one.
    shell.run("can-stop -c c relay-1 --wait 60").succeeds();
    misdirect(shell, "c/exchange", &LEDGERS[1..]);
    // It must refuse every time, but names this cause only when it has found no other.
    eventually("that is all that is in the way", || {
        let refusal = shell.run("can-stop -c c relay-1 --json").json(1);
        refusal["reason"].as_str().unwrap().starts_with("the newest batch is not known")
    });
}

#[test]
fn an_auditor_that_reaches_only_a_relay_learns_the_newest_batch_through_it() {
    let site = Site::running(SMALL);
    site.pay(2);
    site.wait_until_level();
    misdirect(&site.shell, "c/auditor-1", &LEDGERS);
    assert_eq!(site.shell.run("totals --auditor c/auditor-1 --json").json(0)["batch"], 2);
    LEDGERS[1..].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.shell.run("totals --auditor c/auditor-1").fails_with("the newest batch is not known");
}

/// `backup -c c s3://bucket/x` once exited 0, and made a local folder named `s3:`.
#[test]
fn a_url_is_never_taken_for_a_path() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let before = shell.list(".");
    for line in [
        "backup -c c s3:/bucket/x",
        "backup -c c root@db1:/var/backups",
        "backup -c c ~/backups",
        "init gs://bucket/c --genesis books.csv",
        "auditor keygen s3://bucket/a --name a",
        "spool add s3://bucket/spool books.csv --id 1 --after 0",
        "key -c c --accounts books.csv --out file:///keys.csv",
        "root books.csv --secret-file secret --scratch s3://bucket",
    ] {
        let ran = shell.run(line);
        let says_why = ran.stderr.contains("local paths") || ran.stderr.contains("the ~");
        assert!(ran.code == Some(64) && says_why, "{line}: {ran:?}");
    }
    assert_eq!(shell.list("."), before);
    for local in ["./s3:/a", "2027-01-01T10:00"] {
        shell.run(&format!("auditor keygen {local} --name a")).succeeds();
    }
}
