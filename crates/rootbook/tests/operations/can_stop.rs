//! `can-stop` counts only those who would do the job.

use rustix::process::Signal;

use crate::rosters::copy_without_nodes;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

fn wait_until_spare(shell: &Shell, name: &str) {
    shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
}

fn refusal(shell: &Shell, cluster: &str, name: &str) -> String {
    shell.run(&format!("can-stop -c {cluster} {name} --json")).json(1)["reason"].to_string()
}

#[test]
fn an_auditor_that_has_just_stopped_is_not_counted() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 3"));
    wait_until_spare(&site.shell, "auditor-3");
    site.stop("auditor-2", Signal::KILL);
    // Its last report may still be on its way.
    site.status();
    assert!(refusal(&site.shell, "c", "auditor-3").contains("auditor-2"));
}

#[test]
fn ledger_nodes_that_an_old_copy_of_the_folder_lacks_are_counted() {
    let site = Site::running(SMALL);
    copy_without_nodes(&site);
    wait_until_spare(&site.shell, "ledger-1");
    site.shell.run(&format!("ledger add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    assert!(refusal(&site.shell, "copy", "ledger-1").contains("roots need 3"));
}

#[test]
fn ledger_nodes_that_do_not_reach_each_other_are_no_majority() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    let leads =
        |name: &str| site.status().iter().any(|it| it["name"] == name && it["leader"] == true);
    let mut names = LEDGERS;
    eventually("one leads", || {
        names.rotate_left(1);
        leads(names[0])
    });
    let [leader, one, other] = names;
    wait_until_spare(shell, leader);
    // A new address applies only to new connections.
    site.stop(other, Signal::KILL);
    shell.write(&format!("c/{one}/addresses.toml"), format!("{other} = \"127.0.0.1:1\"\n"));
    eventually("it is taken up", || {
        shell.read(&format!("{one}.log")).contains("roster has changed")
    });
    site.start(other);
    eventually("the link is missed", || {
        let said = shell.run(&format!("can-stop -c c {leader}")).stdout;
        // If a busy machine has moved the lead to one end of the link, the other falls behind.
        said.contains(&format!("{one} does not hear {other}"))
            || said.contains("not ready") && leads(one)
    });
}

#[test]
fn a_ledger_node_that_has_lost_a_worker_can_be_spared() {
    let site = Site::running(&format!("{SMALL} --ledger-ranges 2"));
    wait_until_spare(&site.shell, "ledger-1");
    site.stop("ledger-1-worker-1", Signal::KILL);
    site.pay(1);
    wait_until_spare(&site.shell, "ledger-1");
    assert!(site.shell.run("ledger remove -c c ledger-1").succeeds().contains("keep its data/"));
}

#[test]
fn two_removals_at_once_do_not_count_on_each_other() {
    let site = Site::running(&SMALL.replace("--relays 1", "--relays 2"));
    let (shell, relays) = (&site.shell, ["relay-1", "relay-2"]);
    relays.iter().for_each(|name| wait_until_spare(shell, name));
    let removals = relays.map(|name| shell.start(&format!("relay remove -c c {name} --timeout 1")));
    removals.into_iter().for_each(|removal| _ = removal.wait());
    assert!(site.nodes().iter().any(|name| name.starts_with("relay")));
}

#[test]
fn a_crashed_relay_is_needed_while_only_it_may_have_a_receipts_cosignatures() {
    let site = Site::running(&SMALL.replace("--relays 1", "--relays 2"));
    site.assert_sound();
    site.stop("relay-1", Signal::KILL);
    wait_until_spare(&site.shell, "relay-1");
    // Nobody who is left can tell this from a cosignature that only the relay got.
    site.stop("auditor-1", Signal::KILL);
    site.pay(1);
    site.wait_until_level();
    assert!(refusal(&site.shell, "c", "relay-1").contains("batch 2 lacks cosignatures"));
    site.start("auditor-1");
    wait_until_spare(&site.shell, "relay-1");
}

#[test]
fn a_proof_server_that_missed_a_trust_file_is_no_spare() {
    let site = Site::running(&SMALL.replace("--provers 1", "--provers 2"));
    let shell = &site.shell;
    crate::rosters::send_far(&site, "prover-1");
    let made = shell.run("auditor keygen outside --name maker --json").json(0);
    let key = made["key"].as_str().unwrap();
    let old = shell.read("far-prover-1/trust.json");
    shell.run(&format!("auditor enrol -c c --name maker --key {key} --require 1")).succeeds();
    shell.write("far-prover-1/trust.json", old);
    eventually("only it says so", || {
        let mut nodes = site.status();
        nodes.retain(|it| it["detail"].to_string().contains("lacks an auditor"));
        nodes.len() == 1 && nodes[0]["name"] == "prover-1"
    });
    eventually("it is not counted", || {
        shell.run("can-stop -c c prover-2").stdout.contains("not ready: prover-1")
    });
    site.copy("c/prover-2/trust.json", "far-prover-1/trust.json");
    wait_until_spare(shell, "prover-2");
}

#[test]
fn a_relay_that_no_auditor_reaches_is_no_spare() {
    let shell = Shell::with_cluster(&SMALL.replace("--relays 1", "--relays 2"));
    shell.write("c/auditor-1/addresses.toml", "relay-2 = \"127.0.0.1:1\"\n");
    let site = Site::run_by(THIS_BUILD, shell);
    wait_until_spare(&site.shell, "relay-2");
    eventually("it is refused for that", || {
        refusal(&site.shell, "c", "relay-1").contains("no other relay hears from auditor-1")
    });
}
