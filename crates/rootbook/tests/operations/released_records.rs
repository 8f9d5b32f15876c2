//! The control records of 0.4.0 still open. `../fixtures/README.md` tells their story.

use std::fs;
use std::path::Path;
use std::process::Command;

use rootbook_control::Control;

use crate::shell::{Shell, own_ports};
use crate::site::Site;
use crate::two_people::{propose, run_as};

const NODES: [&str; 6] = ["ledger-1", "relay-1", "prover-1", "auditor-2", "auditor-3", "../firm"];

/// The records have the ports that it had, so each member is told where to dial instead.
fn unpacked() -> Shell {
    let shell = Shell::new();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/8fffa523-control");
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), shell.path("").join(file.file_name())).unwrap();
    }
    let mut tar = Command::new("tar");
    tar.args(["xzf", "cluster.tar.gz", "--no-same-owner"]).current_dir(shell.path(""));
    assert!(tar.status().unwrap().success());
    // As on the machine that wrote them, the anchor's files must not show as copies.
    fs::remove_file(shell.path("c/store/anchor/births")).unwrap();

    let first = own_ports();
    let moved = |text: String| {
        (9000..9010)
            .zip(first..)
            .fold(text, |text, (old, new)| text.replace(&format!(":{old}\""), &format!(":{new}\"")))
    };
    let roster = Control::open(&shell.path("c")).unwrap().roster().unwrap();
    let line =
        |it: &rootbook_rpc::Member| Some(format!("{} = {:?}\n", it.name, it.address.as_ref()?));
    let addresses = moved(roster.members().iter().filter_map(line).collect());
    for name in NODES.into_iter().chain(["exchange", "admin"]) {
        shell.write(&format!("c/{name}/addresses.toml"), &addresses);
    }
    for file in NODES.map(|name| format!("c/{name}/node.toml")) {
        shell.write(&file, moved(shell.read(&file)));
    }
    shell
}

#[test]
fn the_chain_goes_on_and_its_receipts_hold() {
    let mut site = Site::stopped(unpacked());
    let records = Control::open(&site.shell.path("c")).unwrap().records();
    let mut before = None;
    for record in records.from(0) {
        assert_eq!(record.check_follows(before.as_ref()), Ok(()));
        before = Some(record);
    }
    assert_eq!(before.unwrap().number(), 5);

    NODES.iter().for_each(|name| site.start(name));
    site.set_saved(6);
    site.wait_until_level();
    site.copy("ann.pem", "ann");
    let proposal = propose(&mut site, "auditor revoke --name auditor-3 --require 2");
    run_as(&mut site, "bo.pem", &format!("control sign {proposal}")).succeeds();
    assert!(site.shell.read("firm/trust.json").contains("counted-0-to-1"));
    fs::remove_dir_all(site.shell.path("c/earlier-trust")).unwrap();
    run_as(&mut site, "ann", "links --last 1hour").succeeds();
    for batch in 1..=6 {
        site.shell.run(&format!("verify receipt-{batch}.json --trust c")).succeeds();
    }
}
