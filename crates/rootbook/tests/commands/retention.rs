//! What a regulator can still get once the archive has dropped a batch's delta.

use std::fs;

use rootbook_protocol::BatchId;

use crate::shell::{Shell, eventually};

const BRIEF: &str = "
[settings.replica.store]
retained_versions = 3
fold_cycle_batches = 2
[settings.feed.archive]
keep_ms = 1
cache_bytes = 0
";

#[test]
fn past_its_retention_a_batch_is_refused_unless_it_was_pinned() {
    let shell =
        Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 0 --slice-bits 2");
    shell.write("c/ledger-1/node.toml", shell.read("c/ledger-1/node.toml") + BRIEF);
    let _up = shell.up();
    let mut ids = 1..;
    let mut submit = || shell.submit(BatchId(ids.next().unwrap()), "1001,BTC,1").json(0);
    let pinned = submit();
    shell.run("pin -c c --batch 1").succeeds();
    submit();
    eventually("the delta of batch 3 is dropped", || {
        submit();
        shell.run("rebuild -c c --id 3").code != Some(0)
    });
    assert!(shell.run("pins -c c --json").json(0)["archived_from"].is_null());

    assert_eq!(shell.run("rebuild -c c --id 1 --json").json(0)["root"], pinned["root"]);
    shell.run("rebuild -c c --id 3 --out 3.csv").fails_with("batch 3");
    assert!(!fs::exists(shell.path("3.csv")).unwrap());
    // The nearest pin leads nowhere now, which once kept the ledger's pieces from being tried.
    let newest = submit();
    assert_eq!(shell.run("rebuild -c c --json").json(0)["root"], newest["root"]);
    // Its header stays for ever.
    assert_eq!(shell.run("outcome -c c --id 3 --json").json(0)["batch"], 3);
}
