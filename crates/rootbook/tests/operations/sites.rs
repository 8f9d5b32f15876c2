//! What the operator's commands say of whole sites. Each address of loopback stands for a machine.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Shell, eventually, own_ports};
use crate::site::{SMALL, Site};

pub const THREE_SITES: &str = "--hosts 127.0.0.1@a,127.0.0.2@b,127.0.0.3@c";

fn warnings(shell: &Shell, machines: &str) -> Value {
    shell.run(&format!("sites -c c --json {machines}")).json(0)["warnings"].take()
}

#[test]
fn a_layout_that_cannot_outlive_a_site_is_named_until_it_is_mended() {
    let shell = Shell::new();
    shell.write("books.csv", "account,asset,balance\nkim,BTC,1\n");
    let hosts = "ledger=127.0.0.1@a,ledger=127.0.0.2@a,ledger=127.0.0.3@b,prover=127.0.0.1,\
                 relay=127.0.0.3,auditor=127.0.0.9";
    let made = shell.run(&format!("init c --genesis books.csv {SMALL} --hosts {hosts} --json"));
    let without_a = "Without site a there would be no roots or proofs.";
    let without_b = "Without site b there would be no cosignatures.";
    assert_eq!(made.json(0)["warnings"], json!([without_a, without_b]));
    assert!(made.stderr.contains(without_a));

    let without_a = "Without site a there would be no proofs.";
    assert_eq!(warnings(&shell, "127.0.0.2@c"), json!([without_a, without_b]));
    shell.run("prover add -c c --at 127.0.0.1:7 --site c").fails_with("127.0.0.1 is in site a");
    shell.run("prover add -c c --at 127.0.0.4:7 --site c").succeeds();
    let added = shell.run("relay add -c c --at 127.0.0.5:7");
    assert!(added.stderr.contains("no site is known for 127.0.0.5"), "{}", added.stderr);
    assert_eq!(warnings(&shell, "127.0.0.5@a"), json!([]));

    let without_c = "Without site c there would be no cosignatures.";
    assert_eq!(warnings(&shell, "127.0.0.9@c"), json!([without_c]));
    let added = shell.run("ledger add -c c --at 127.0.0.6:7 --site a");
    assert!(added.stderr.contains("Without site a there would be no roots."), "{}", added.stderr);
}

#[test]
fn a_ledger_node_goes_with_the_site_of_any_of_its_workers() {
    let hosts = "ledger=127.0.0.1@a,ledger=127.0.0.2@b,ledger=127.0.0.3@c,127.0.0.4@d";
    let flags = format!("--provers 0 --relays 0 --auditors 0 --ledger-ranges 2 --hosts {hosts}");
    let shell = Shell::with_cluster(&flags);
    assert_eq!(warnings(&shell, ""), json!(["Without site d there would be no roots."]));
}

#[test]
fn a_slip_is_refused_and_a_damaged_file_holds_up_no_other_command() {
    let shell = Shell::with_cluster(SMALL);
    for (machines, words) in [
        ("127.0.0.1", "is not HOST@SITE"),
        ("127.0.0.1@A", "must be 1 to 63"),
        ("127.0.0.7@a", "neither a node's host nor an auditor"),
        ("ledger-1@a", "name 127.0.0.1"),
        ("127.0.0.1@a 127.0.0.1@b", "cannot be in b too"),
    ] {
        shell.run(&format!("sites -c c {machines}")).fails_with(words);
    }
    assert!(shell.run("sites -c c").succeeds().contains("No machine has a site"));
    shell.run("can-stop -c c --site a").fails_with("no node is in a site named a");

    shell.write("c/exchange/sites.toml", "\"127.0.0.1\" = ");
    shell.run("sites -c c").fails_with("sites.toml");
    assert!(shell.run("status -c c --json").json(0)["nodes"].is_array());
    shell.run("relay add -c c --at 127.0.0.1:7").succeeds();
}

#[test]
fn status_and_can_stop_answer_for_a_whole_site() {
    let flags = "--provers 2 --relays 2 --auditors 0 --slice-bits 2 --compute-threads 2";
    let cluster = Site::running(&format!("{flags} {THREE_SITES}"));
    let shell = &cluster.shell;
    let sites = || shell.run("status -c c --json").json(0)["sites"].take();
    let refusal = |site: &str| {
        shell.run(&format!("can-stop -c c --site {site} --json")).json(1)["reason"].to_string()
    };
    cluster.pay(1);
    for site in ["a", "b", "c"] {
        shell.run(&format!("can-stop -c c --site {site} --wait 60")).succeeds();
    }

    let site_a = ["ledger-1", "prover-1", "relay-2"];
    site_a.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.pay(1);
    let expected = json!([
        { "name": "a", "nodes": site_a, "ready": 0, "needed_for": [] },
        { "name": "b", "nodes": ["ledger-2", "prover-2"], "ready": 2, "needed_for": ["roots", "proofs"] },
        { "name": "c", "nodes": ["ledger-3", "relay-1"], "ready": 2, "needed_for": ["roots", "cosignatures"] },
    ]);
    eventually("both other sites are needed", || sites() == expected);
    let table = shell.run("status -c c").succeeds();
    assert!(table.contains("site a: 0 of 3 nodes ready"), "{table}");
    assert!(refusal("b").contains("roots need 2"));

    cluster.start("ledger-1");
    eventually("only proofs need b", || refusal("b").contains("no other proof server"));
    eventually("only auditors need c", || refusal("c").contains("need another relay"));
    shell.run(&format!("relay add -c c --at 127.0.0.4:{}", own_ports())).succeeds();
    assert!(refusal("a").contains("no site is known for 127.0.0.4"));
}
