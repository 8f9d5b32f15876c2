//! Receipts outlast a change of auditors or demands, whoever signs it, when, and from which copy.

use rootbook_protocol::{Requirement, Trust};
use rustix::process::Signal;

use crate::rosters::copy_without_nodes;
use crate::shell::eventually;
use crate::site::Site;
use crate::two_people::{propose, require_two, run_as};

fn running() -> Site {
    Site::running("--ledgers 1 --provers 1 --relays 1 --auditors 3 --slice-bits 1")
}

/// Of a new batch. Gives its file.
fn receipt(site: &Site) -> String {
    site.pay(1);
    let file = format!("receipt-{}", site.saved());
    eventually("it has a receipt", || {
        let proved = site.shell.run(&format!("prove -c c kim BTC --batch {}", site.saved()));
        site.shell.write(&file, proved.stdout);
        proved.code == Some(0)
    });
    file
}

fn assert_holds(site: &Site, receipt: &str) {
    for who in ["--trust c", "--desk c/desk"] {
        site.shell.run(&format!("verify {receipt} {who}")).succeeds();
    }
}

/// Gives the command that puts it in force.
fn edit(site: &Site, edit: impl FnOnce(&mut Trust)) -> &'static str {
    let mut trust: Trust = serde_json::from_str(&site.shell.read("c/trust.json")).unwrap();
    edit(&mut trust);
    site.shell.write("edited.json", serde_json::to_string(&trust).unwrap());
    "control apply edited.json"
}

fn make_the_only_maker(trust: &mut Trust, place: usize) {
    trust.auditors.iter_mut().for_each(|it| it.groups.retain(|group| group != "makers"));
    trust.auditors[place].groups.push("makers".into());
    trust.require.truncate(2);
    trust.require.push(Requirement { at_least: 1, open: false, group: Some("makers".into()) });
}

#[test]
fn a_replaced_auditor_counts_until_the_second_signature() {
    let mut site = running();
    require_two(&mut site);
    let key =
        site.shell.run("auditor keygen c/new --name firm --open --json").json(0)["key"].clone();
    let replace = format!(
        "auditor enrol --name firm --open --key {} --replaces auditor-1",
        key.as_str().unwrap()
    );
    receipt(&site);
    let with_a_batch = propose(&mut site, &format!("{replace} --last-batch 1 --not-stolen"));
    let proposal = propose(&mut site, &replace);
    let since = receipt(&site);

    run_as(&mut site, "bo", &format!("control sign {with_a_batch}")).fails_with("after 1");
    for _ in 0..2 {
        run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
        assert_holds(&site, &since);
    }
    let trust: Trust = serde_json::from_str(&site.shell.read("c/trust.json")).unwrap();
    let (old, new) = (&trust.auditors[0], &trust.auditors[3]);
    assert_eq!((old.last_batch.unwrap().0, new.first_batch().unwrap().0), (2, 3));
    assert_eq!(new.past_groups(), [""; 0]);
    for file in ["ca.pem", "roster.toml", "trust.json"] {
        site.copy(&format!("c/firm/{file}"), &format!("c/new/{file}"));
    }
    site.start("new");
    assert_holds(&site, &receipt(&site));
}

#[test]
fn the_terms_in_force_hold_until_the_second_signature_and_no_longer() {
    let mut site = running();
    require_two(&mut site);
    let line = edit(&site, |trust| make_the_only_maker(trust, 2));
    let proposal = propose(&mut site, line);
    site.stop("auditor-3", Signal::TERM);
    let since = receipt(&site);
    run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    assert_holds(&site, &since);

    site.pay(1);
    for who in ["-c c", "-c c --trust c", "--desk c/desk"] {
        assert_ne!(site.shell.run(&format!("prove {who} kim BTC --batch 2")).code, Some(0));
    }
}

#[test]
fn a_proposal_that_nobody_signs_leaves_no_trust_file() {
    let mut site = running();
    require_two(&mut site);
    propose(&mut site, "auditor revoke --name auditor-3 --require 1 --last-batch 1000");
    let key =
        site.shell.run("auditor keygen firm --name firm --open --json").json(0)["key"].clone();
    let enrol =
        format!("auditor enrol --name firm --open --require 3 --key {}", key.as_str().unwrap());
    let proposal = propose(&mut site, &enrol);
    assert!(!site.shell.path("c/earlier-trust").exists());

    run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    propose(
        &mut site,
        "auditor revoke --name auditor-1 --same-as firm --last-batch 1000 --not-stolen",
    );
    assert_eq!(site.shell.list("c/earlier-trust"), ["up-to-batch-0.json"]);
}

/// As 0.4.0 left one behind a proposal.
#[test]
fn a_file_that_reaches_past_a_higher_demand_is_cut_back() {
    let mut site = running();
    std::fs::create_dir(site.shell.path("c/earlier-trust")).unwrap();
    site.copy("c/trust.json", "c/earlier-trust/up-to-batch-1000.json");
    site.shell.write("lower.json", site.shell.read("c/trust.json"));
    site.stop("auditor-3", Signal::TERM);
    let before = receipt(&site);
    let line = edit(&site, |trust| trust.require[0].at_least = 3);
    run_as(&mut site, "", line).succeeds();
    assert_holds(&site, &before);

    site.pay(1);
    eventually("two have cosigned", || {
        let proved = site.shell.run("prove -c c kim BTC --batch 2 --trust lower.json");
        site.shell.write("later", proved.stdout);
        proved.code == Some(0)
    });
    site.shell.run("verify later --trust c").fails_with("2 of the 3");
}

#[test]
fn another_copy_publishes_the_earlier_files_too() {
    let mut site = running();
    copy_without_nodes(&site);
    site.stop("auditor-3", Signal::TERM);
    let before = receipt(&site);
    let line = edit(&site, |trust| trust.require[0].at_least = 3);
    run_as(&mut site, "", line).succeeds();
    site.shell.run("links -c copy --last 1hour").succeeds();
    site.shell.run(&format!("verify {before} --trust copy/trust.json")).fails_with("2 of the 3");
    site.shell.run(&format!("verify {before} --trust copy")).succeeds();
}

#[test]
fn the_desk_gives_receipts_that_rest_on_an_auditor_that_has_left_a_group() {
    let mut site = running();
    let line = edit(&site, |trust| make_the_only_maker(trust, 1));
    run_as(&mut site, "", line).succeeds();
    site.stop("auditor-3", Signal::TERM);
    let before = receipt(&site);
    let line = edit(&site, |trust| make_the_only_maker(trust, 2));
    run_as(&mut site, "", line).succeeds();
    assert_holds(&site, &before);
    site.wait_until_stored();
    eventually("the desk has a receipt", || {
        site.shell.run("prove --desk c/desk kim BTC --batch 1").code == Some(0)
    });
}

/// Its revocation postpones the newest auditor, and so notes earlier terms.
#[test]
fn one_person_revokes_a_stolen_auditor_whose_seat_another_shares() {
    let mut site = running();
    site.pay(1);
    let key = site.shell.run("auditor keygen firm --name firm --json").json(0)["key"].clone();
    let enrol = format!("auditor enrol --name firm --require 2 --key {}", key.as_str().unwrap());
    run_as(&mut site, "", &enrol).succeeds();
    require_two(&mut site);
    let revoke = "auditor revoke --name auditor-3 --stolen --last-batch";
    run_as(&mut site, "ann", &format!("{revoke} 1043")).fails_with("the newest batch is 1");
    run_as(&mut site, "ann", &format!("{revoke} 1")).succeeds();
    assert!(site.shell.read("c/trust.json").contains("counted-0-to-1"));
}
