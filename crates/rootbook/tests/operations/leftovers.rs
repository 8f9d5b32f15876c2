//! What a refused or interrupted command has left behind changes nothing.

use rootbook_control::Control;
use rustix::process::Signal;

use crate::site::{SMALL, Site};

#[test]
fn a_refused_change_of_authority_is_not_made_by_a_renewal() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let authority = site.shell.read("c/exchange/ca.pem");
    site.stop("relay-1", Signal::TERM);
    site.rename("c/relay-1", "relay-1");
    site.shell.run("certificates add -c c --authority").fails_with("makes its own next key");
    site.rename("relay-1", "c/relay-1");
    site.start("relay-1");
    site.wait_until_level();
    // As a kill before the record leaves it.
    site.shell.run("control keygen c/admin/next-ca-key.pem").succeeds();
    site.shell.run("certificates renew -c c").succeeds();
    assert_eq!(site.shell.read("c/exchange/ca.pem"), authority);
}

#[test]
fn an_old_copy_cannot_hand_over_to_a_key_that_was_given_up() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.shell.run("signing-key add -c c").succeeds();
    site.copy_cluster("copy");
    site.shell.run("signing-key add -c c --replace").succeeds();
    for step in ["use", "change", "add"] {
        assert_eq!(site.shell.run(&format!("signing-key {step} -c copy")).code, Some(1));
    }
    site.shell.run("signing-key use -c c").succeeds();
}

/// The record of an interrupted command may be on its way to the anchor, for the next number.
#[test]
fn setting_a_value_as_it_is_takes_the_next_number() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let records = Control::open(&site.shell.path("c")).unwrap().records();
    for line in
        ["links --last forever", "control signers --remove eve", "control apply c/trust.json"]
    {
        let due = records.due().unwrap();
        site.shell.run(&format!("{line} -c c")).succeeds();
        assert_eq!(records.due().unwrap(), due + 1, "{line}");
    }
}
