//! Once it is set, no one person can destroy history or lower a demand, and the record names each.

use rootbook_admin::identity::dialling_member;
use rootbook_client::folder::SignedRoster;
use rootbook_control::Control;
use rootbook_protocol::{BatchNumber, Trust};
use rootbook_rpc::{Role, Route, StatusCode};
use rootbook_store::Command;
use rustix::process::Signal;
use serde_json::json;

use crate::rosters::copy_without_nodes;
use crate::shell::{Ran, eventually, own_ports};
use crate::site::{SMALL, Site};

pub fn run_as(site: &mut Site, person: &str, line: &str) -> Ran {
    site.shell.set_variables(vec![("ROOTBOOK_SIGNER".into(), person.into())]);
    site.shell.run(&format!("{line} -c c"))
}

pub fn require_two(site: &mut Site) {
    for name in ["ann", "bo"] {
        let key = site.shell.run(&format!("control keygen {name} --json")).json(0)["key"].clone();
        let add = format!("control signers --add {name}={}", key.as_str().unwrap());
        run_as(site, "", &add).succeeds();
    }
    run_as(site, "", "control signers --need 2").succeeds();
}

/// Gives the proposal's file.
pub fn propose(site: &mut Site, line: &str) -> String {
    let ran = run_as(site, "ann", line);
    let file = ran.stderr.split_whitespace().last().unwrap_or_default().to_owned();
    ran.fails_with("takes a second person");
    file
}

#[tokio::test]
async fn weakening_takes_two_and_revoking_one() {
    let mut site =
        Site::running("--provers 1 --relays 1 --auditors 3 --slice-bits 2 --compute-threads 2");
    site.pay(2);
    site.wait_until_stored();
    require_two(&mut site);
    run_as(&mut site, "", "desk remove").fails_with("ROOTBOOK_SIGNER");
    run_as(&mut site, "ann", "pin --batch 1").succeeds();

    let cluster = Control::open(&site.shell.path("c")).unwrap();
    for command in [Command::Keep { ms: 1 << 30 }, Command::Release(BatchNumber(1))] {
        let node = cluster.admin_transport().unwrap().peer("ledger-1");
        let refusal = node.post_json(Route::Retention.path(), &(0, command)).send().await.err();
        assert_eq!(refusal.and_then(|it| it.status()), Some(StatusCode::FORBIDDEN));
    }
    let overtaken = propose(&mut site, "control signers --need 1");
    let proposal = propose(&mut site, "retention --keep 30days");
    run_as(&mut site, "ann", &format!("control sign {proposal}")).fails_with("second person");
    assert!(run_as(&mut site, "", "retention --json").json(0)["keep_ms"].as_u64() > Some(1 << 37));
    // Release 0.4.0 signs any bare record, and takes none of the steps that follow.
    let file = std::fs::read(site.shell.path(&proposal)).unwrap();
    assert!(rootbook_rpc::SignedRecord::decode(&file).is_err());
    let made = run_as(&mut site, "bo", &format!("control sign {proposal} --json")).json(0);
    assert_eq!(
        (&made["by"], &made["what"]),
        (&json!(["ann", "bo"]), &json!(["cuts the retention to 30 days"]))
    );
    assert_eq!(run_as(&mut site, "", "retention --json").json(0)["keep_ms"], 30 * 86_400_000_u64);
    run_as(&mut site, "bo", &format!("control sign {overtaken}"))
        .fails_with("another change has come");

    let key = site.shell.run("auditor keygen firm --name firm --json").json(0)["key"].clone();
    let enrol = format!("auditor enrol --name firm --require 4 --key {}", key.as_str().unwrap());
    let due = cluster.records().due().unwrap();
    for line in [&enrol, "auditor revoke --name auditor-3 --require 1"] {
        propose(&mut site, line);
    }
    assert_eq!(cluster.records().due().unwrap(), due);

    run_as(&mut site, "bo", "auditor revoke --name auditor-3 --stolen").succeeds();
    let demanded = cluster.trust().unwrap().demand();
    site.shell.write(
        "lower.json",
        site.shell.read("c/trust.json").replace("\"at_least\": 2", "\"at_least\": 1"),
    );
    let proposal = propose(&mut site, "control apply lower.json");
    assert_eq!(cluster.trust().unwrap().demand(), demanded);
    run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    assert_eq!(site.shell.read("c/prover-1/trust.json"), site.shell.read("lower.json"));
}

/// Every proposal for one record once had the same name.
#[test]
fn the_second_person_signs_only_the_proposal_that_their_command_names() {
    let mut site = Site::running(&format!("{SMALL} --ledgers 1"));
    require_two(&mut site);
    let first = propose(&mut site, "retention --keep 6years");
    let text = site.shell.read(&first);
    let later = propose(&mut site, "retention --keep 1day");
    assert_eq!(site.shell.read(&first), text);

    site.shell.write(&first, site.shell.read(&later));
    run_as(&mut site, "bo", &format!("control sign {first}")).fails_with("that its name says");
    site.shell.write(&first, text);
    run_as(&mut site, "bo", &format!("control sign {first}")).succeeds();
    assert!(run_as(&mut site, "", "retention --json").json(0)["keep_ms"].as_u64() > Some(1 << 37));
}

#[tokio::test]
async fn the_ledger_hands_over_only_to_a_key_that_two_people_have_signed_for() {
    let mut site = Site::running(&format!("{SMALL} --ledgers 1"));
    require_two(&mut site);
    run_as(&mut site, "", "signing-key add").fails_with("ROOTBOOK_SIGNER");
    let proposal = propose(&mut site, "signing-key add");
    run_as(&mut site, "", "signing-key use").fails_with("ROOTBOOK_SIGNER");
    run_as(&mut site, "ann", "signing-key change").fails_with("takes a second person");

    let cluster = Control::open(&site.shell.path("c")).unwrap();
    let key = cluster.signing_keys().unwrap()[&2].public();
    let refusal = cluster.admin_submitter().unwrap().change_signing_key(key).await.unwrap_err();
    assert_eq!(refusal.status(), Some(StatusCode::FORBIDDEN));

    let made = run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    assert!(made.contains(&format!("hand over to the key {key}, which is in files")), "{made}");
    run_as(&mut site, "ann", "signing-key use").succeeds();
    site.pay(2);
    run_as(&mut site, "ann", "signing-key retire").succeeds();
    assert_eq!(cluster.trust().unwrap().ledger_keys.last().unwrap().key, key);
}

/// A copy from before the signers once pinned with no record, which left the order to unpin the newest.
#[test]
fn an_order_to_unpin_cannot_be_used_again_after_a_pin_from_an_old_copy() {
    let mut site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.pay(1);
    site.wait_until_stored();
    copy_without_nodes(&site);
    require_two(&mut site);
    run_as(&mut site, "bo", "pin --batch 1").succeeds();
    let proposal = propose(&mut site, "unpin --batch 1");
    run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    site.shell.run("pin -c copy --batch 1").succeeds();
    run_as(&mut site, "ann", "unpin --batch 1").fails_with("takes a second person");
    assert_eq!(site.shell.run("pins -c c --json").json(0)["pins"][0]["batch"], 1);
}

/// The next record once took such a roster in, under the name of an author who had never seen it.
#[tokio::test]
async fn the_authority_alone_admits_nobody_once_people_sign() {
    let mut site = Site::running(SMALL);
    require_two(&mut site);
    let cluster = Control::open(&site.shell.path("c")).unwrap();
    let own = cluster.folder("exchange").signed_roster().unwrap();
    let mut members = own.roster.members().to_vec();
    members.insert(0, dialling_member("intruder", Role::OpenAuditor, [7; 32]));
    let roster = own.roster.with_members(members).unwrap();
    let authority = cluster.authority().unwrap();
    let signed = SignedRoster::sign(&roster, own.number + 1, Some(&own), authority.key()).unwrap();
    for name in ["ledger-1", "relay-1", "prover-1"] {
        let server = cluster.transport().unwrap().peer(name);
        let refusal =
            server.post(Route::OfferRoster.path(), signed.text.clone()).send().await.err();
        assert!(refusal.unwrap().to_string().contains("no control record here"));
    }
    site.shell.write("c/exchange/roster.toml", signed.text);
    run_as(&mut site, "ann", "desk remove").succeeds();
    let newest = cluster.records().newest().unwrap().unwrap();
    assert!(newest.roster().named("intruder").is_none());
}

/// With the anchor put back too, only the newcomer itself can tell a ledger node of it.
#[test]
fn a_node_whose_folder_is_from_before_a_server_joined_takes_that_servers_records() {
    let mut site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 1 --slice-bits 2");
    require_two(&mut site);
    site.stop("ledger-1", Signal::TERM);
    site.copy("c/ledger-1", "old-ledger");
    site.snapshot_store();
    site.start("ledger-1");
    site.wait_until_level();
    run_as(&mut site, "ann", &format!("relay add --at 127.0.0.1:{}", own_ports())).succeeds();
    site.start("relay-1");
    site.pay(1);
    site.wait_until_level();

    ["ledger-1", "auditor-1"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.rename("c/ledger-1", "lost");
    site.rename("old-ledger", "c/ledger-1");
    site.put_store_back();
    site.start("ledger-1");
    eventually("it knows the relay", || {
        site.shell.read("c/ledger-1/roster.toml").contains("relay-1")
    });
    site.shell.wait_for_node("ledger-1", "halted", None);
}

#[test]
fn the_second_person_is_shown_the_groups_and_the_demands() {
    let mut site = Site::running(&format!("{SMALL} --ledgers 1"));
    require_two(&mut site);
    let mut trust: Trust = serde_json::from_str(&site.shell.read("c/trust.json")).unwrap();
    trust.auditors[0].groups.push("state".into());
    trust.require[1].group = Some("state".into());
    site.shell.write("edited.json", serde_json::to_string(&trust).unwrap());
    let proposal = propose(&mut site, "control apply edited.json");
    let shown = run_as(&mut site, "bo", &format!("control sign {proposal} --show")).succeeds();
    for words in [
        r#"from auditor-1 (open, groups []) to auditor-1 (open, groups ["state""#,
        r#"from [1, 1 open] cosigners to [1, 1 open in "state"] cosigners"#,
    ] {
        assert!(shown.contains(words), "{shown}");
    }
}

/// The drill once passed with no person's key, and the restore was then refused.
#[test]
fn the_drill_needs_a_signers_key_as_the_restore_does_even_in_a_copy_from_before_the_signers() {
    let mut site = Site::running(&format!("{SMALL} --store books"));
    site.pay(1);
    site.wait_until_stored();
    site.copy_cluster("kept");
    require_two(&mut site);
    for folder in ["c", "kept"] {
        site.shell.run(&format!("restore -c {folder} --drill")).fails_with("ROOTBOOK_SIGNER");
    }
    site.lose_ledger("old");
    site.shell.run("restore -c kept").fails_with("ROOTBOOK_SIGNER");

    site.shell.set_variables(vec![("ROOTBOOK_SIGNER".into(), "bo".into())]);
    site.shell.run("restore -c kept --drill").succeeds();
    assert_eq!(site.shell.run("restore -c kept --json").json(0)["batch"], 1);
}
