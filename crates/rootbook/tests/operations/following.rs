//! Whoever was away, held a token or had a full disk comes to go by the newest control record.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_control::Control;
use rootbook_protocol::{BatchNumber, Digest};
use rootbook_rpc::{Route, StatusCode};
use rootbook_store::{Document, Name};
use rustix::process::Signal;

use crate::control_record::refuse_records;
use crate::out_of_reach::{invite, running_out_of_reach, wait_until_followed};
use crate::shell::{Shell, eventually};
use crate::site::{SMALL, Site};
use crate::two_people::{require_two, run_as};

fn running() -> Site {
    running_out_of_reach(Shell::with_cluster(&format!("{SMALL} --ledgers 1")))
}

/// Gives the command by which it joins.
fn invite_auditor(shell: &Shell) -> String {
    let key = shell.run("auditor keygen firm --name firm --json").json(0)["key"].clone();
    let enrol = "auditor enrol -c c --name firm --require 1 --invite --json --key";
    let token = shell.run(&format!("{enrol} {}", key.as_str().unwrap())).json(0)["token"].clone();
    format!("join firm --token {}", token.as_str().unwrap())
}

#[test]
fn a_node_and_a_token_outlast_a_change_of_authority() {
    let site = running();
    let join = invite_auditor(&site.shell);
    site.stop("auditor-1", Signal::KILL);
    for step in ["add --authority", "use", "retire"] {
        site.shell.run(&format!("certificates {step} -c c")).succeeds();
    }
    site.start("auditor-1");
    wait_until_followed(&site, "auditor-1");
    site.shell.run(&join).succeeds();
    site.assert_sound();
}

#[test]
fn a_token_finishes_a_killed_join_and_replaces_records_that_the_cluster_has_lost() {
    let site = running();
    let (shell, newest) = (&site.shell, || site.shell.read("c/exchange/roster.toml"));
    let join = invite_auditor(shell);
    shell.run(&join).succeeds();
    shell.run(&join).fails_with("has joined already");
    fs::remove_file(shell.path("firm/roster.toml")).unwrap();
    shell.run(&join).succeeds();
    assert_eq!(shell.read("firm/roster.toml"), newest());

    refuse_records(&site, "firm");
    site.rename("firm/control-1.json", "firm/control-2.json");
    shell.run(&join).succeeds();
    assert!(!shell.path("firm/control-2.json").exists());
    assert_eq!(shell.read("firm/control-0.json"), shell.read("machines/auditor-1/control-0.json"));
}

#[test]
fn the_approver_and_a_copy_that_submits_nothing_outlast_a_renewal() {
    let site = running();
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    shell.write("limits.csv", "asset,most_in,most_out,most_owed,balanced\nBTC,500,500,,no\n");
    shell.run("limits -c c --set limits.csv").succeeds();
    ["approvers", "office", "accounts"].iter().for_each(|copy| site.copy_cluster(copy));
    shell.run("certificates renew -c c").succeeds();
    shell.write("large.csv", "account,asset,change\nkim,BTC,1000\n");
    shell.run("approve -c approvers large.csv --id 2").succeeds();
    shell.run("statement -c office kim --from-batch 0").succeeds();
    shell.run("totals -c accounts").succeeds();
}

#[test]
fn a_relay_that_cannot_save_a_record_goes_by_its_roster() {
    let mut site = running();
    require_two(&mut site);
    let cluster = Control::open(&site.shell.path("c")).unwrap();
    let due = cluster.records().due().unwrap();
    fs::create_dir_all(site.shell.path(&format!("machines/relay-1/control-{due}.json/in-the-way")))
        .unwrap();
    site.copy_cluster("old");
    run_as(&mut site, "ann", "certificates add monitor").succeeds();
    run_as(&mut site, "ann", "desk remove").succeeds();
    let desk = Cluster::open(&site.shell.path("old")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let call = desk.transport_of("desk").unwrap().peer("relay-1").get(Route::Status.path());
        let refusal = call.send().await.err().and_then(|error| error.status());
        assert_eq!(refusal, Some(StatusCode::FORBIDDEN));
    });
}

#[test]
fn an_invitation_gives_its_token_though_the_ledger_node_has_not_taken_the_record() {
    let site = running();
    let in_the_way = site.shell.path("machines/ledger-1/control-1.json");
    fs::create_dir_all(in_the_way.join("in-the-way")).unwrap();
    let (name, token) = invite(&site.shell, "relay");
    fs::remove_dir_all(in_the_way).unwrap();
    eventually("it joins", || {
        site.shell.run(&format!("join {name} --token {token}")).code == Some(0)
    });
}

#[tokio::test]
async fn the_store_gives_no_auditor_or_desk_the_limits() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let cluster = Cluster::open(&site.shell.path("c")).unwrap();
    for kind in [Document::Control, Document::Approval] {
        let name = Name::Document(kind, BatchNumber::GENESIS, Digest::ZERO);
        for (member, is_refused) in [("auditor-1", true), ("desk", true), ("exchange", false)] {
            let relay = cluster.transport_of(member).unwrap().peer("relay-1");
            let answer =
                relay.get(&format!("{}?name={name}", Route::StoredObject.path())).send().await;
            let status = answer.err().and_then(|error| error.status());
            assert_eq!(status == Some(StatusCode::FORBIDDEN), is_refused, "{member}: {status:?}");
        }
    }
}

#[test]
fn a_renewal_names_the_files_for_a_node_whose_folder_is_read_only() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.stop("relay-1", Signal::TERM);
    site.rename("c/relay-1/data", "volume");
    site.copy("c/relay-1", "container");
    let _relay = site.shell.start("node container --data volume");
    site.shell.wait_for_node("relay-1", "ready", None);
    site.shell
        .run("certificates renew -c c")
        .fails_with("relay-1 runs, but its folder is read-only");
}
