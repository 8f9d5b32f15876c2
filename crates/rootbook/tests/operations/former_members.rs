//! What members have been, and which keys they have had, comes from the control records.

use rootbook_control::Control;
use rootbook_protocol::PublicKey;

use crate::out_of_reach::{invite, join_and_start};
use crate::site::{SMALL, Site};

#[test]
fn a_theft_withdraws_every_key_that_a_member_has_had_even_after_its_removal() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let cluster = Control::open(&site.shell.path("c")).unwrap();
    let key_of = |name| PublicKey(cluster.roster().unwrap().named(name).unwrap().key);
    let desks_first = key_of("desk");
    site.shell.run("certificates renew -c c desk").succeeds();
    let (name, _) = invite(&site.shell, "prover");
    let stolen = [desks_first, key_of(&name)];
    site.shell.run("desk remove -c c --stolen").succeeds();
    site.shell.run(&format!("prover remove -c c {name}")).succeeds();
    assert_ne!(invite(&site.shell, "prover").0, name);
    site.shell.run(&format!("prover remove -c c {name} --stolen")).succeeds();

    let listed = cluster.trust().unwrap().ledger_keys;
    assert!(stolen.iter().all(|key| listed.iter().any(|it| it.key == *key && !it.certifies)));
}

#[test]
fn a_change_of_signing_key_leaves_no_new_ledger_node_behind() {
    let site = Site::running(SMALL);
    let run = |line: &str| site.shell.run(&format!("{line} -c c"));
    let (name, token) = invite(&site.shell, "ledger");
    site.shell.run(&format!("join c/{name} --token {token}")).succeeds();
    run("signing-key add").succeeds();
    run("signing-key use").fails_with(&name);
    site.start(&name);
    site.wait_until_level();
    run("signing-key use").succeeds();

    let invited = invite(&site.shell, "ledger");
    site.pay(2);
    run("signing-key retire").succeeds();
    std::fs::create_dir(site.shell.path("machines")).unwrap();
    join_and_start(&site, invited);
}
