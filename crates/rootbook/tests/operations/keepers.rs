//! Keepers that come and go, on a ledger whose spans are short enough for every size of block.

use rootbook_protocol::BatchNumber;
use rootbook_store::{Layer, Level, Name, Spacing};
use rustix::process::Signal;

use crate::released;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::Site;

const SPANS: &str = "2,4,8,16";

#[test]
fn keepers_pack_for_the_ledger_nodes_which_go_on_without_them() {
    let mut shell = Shell::new();
    shell.set_variables(vec![(Spacing::VARIABLE.into(), SPANS.into())]);
    let port = own_ports();
    let flags = "--ledgers 1 --keepers 1 --provers 1 --relays 0 --auditors 1 --compute-threads 2";
    shell.run(&format!("init c --genesis books.csv --base-port {port} {flags}")).succeeds();
    let site = Site::stopped(shell);
    let shell = &site.shell;
    ["ledger-1", "prover-1", "keeper-1"].into_iter().for_each(|name| site.start(name));
    // An outside auditor must take a roster that lists a keeper.
    site.start_with(released::command(), "auditor-1", |_| {});
    let is_ready = |name: &str| {
        site.status()
            .iter()
            .any(|it| it["name"] == name && it["role"] == "keeper" && it["state"] == "ready")
    };
    let has_made = |name, chore| {
        site.metrics(name).contains(&format!("keeper_shares_total{{chore=\"{chore}\""))
    };
    let pay_for_a_large_block = || {
        let manifest = Name::Manifest(Layer::Block(Level::Large, BatchNumber(site.saved() + 1)));
        site.pay(16);
        eventually("the large block is made", || {
            shell.path(&format!("c/store/{manifest}")).exists()
        });
    };

    eventually("the keeper is ready", || is_ready("keeper-1"));
    pay_for_a_large_block();
    for chore in ["small_blocks", "medium_blocks", "large_blocks", "snapshots"] {
        eventually(chore, || has_made("keeper-1", chore));
    }

    site.signal("keeper-1", Signal::STOP);
    pay_for_a_large_block();

    let added = shell.run(&format!("keeper add -c c --at 127.0.0.1:{} --json", port + 9)).json(0);
    assert_eq!(added["name"], "keeper-2");
    site.start("keeper-2");
    eventually("the new keeper is ready", || is_ready("keeper-2"));
    site.stop("keeper-1", Signal::KILL);
    shell.run("keeper remove -c c ledger-1").fails_with("there is no keeper named ledger-1");
    for _ in 0..2 {
        shell.run("keeper remove -c c keeper-1").succeeds();
    }
    assert!(site.status().iter().all(|node| node["name"] != "keeper-1"));
    eventually("the new keeper has had a share", || {
        site.pay(2);
        has_made("keeper-2", "small_blocks")
    });
    assert_eq!(site.stop("keeper-2", Signal::TERM), Some(0));
    shell.run("check c/keeper-2").succeeds();
    site.assert_sound();
}

#[test]
fn a_store_is_read_only_with_the_spans_that_it_was_made_with() {
    let mut shell = Shell::new();
    let mut run = |spans: Option<&str>, line| {
        shell.set_variables(
            spans.map(|it| (Spacing::VARIABLE.into(), it.into())).into_iter().collect(),
        );
        shell.run(line)
    };
    let init = "init c --genesis books.csv --ledgers 1 --provers 0 --relays 0 --auditors 1";
    run(Some("2,4,8,17"), init).fails_with("ROOTBOOK_SPANS: give four rising powers of two");
    run(Some(SPANS), init).succeeds();
    run(Some(SPANS), "check c").succeeds();
    run(None, "backup -c c copy --offline").fails_with("set ROOTBOOK_SPANS=2,4,8,16");
}
