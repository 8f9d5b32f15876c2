//! Whoever makes evidence chooses a trust file as `verify` does, and a change of trust does what it says.

use std::process::Command;

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchId, BatchNumber, Digest, Requirement, Trust};
use rootbook_store::{Document, Name};

use crate::past_proofs::wait_until_stored;
use crate::released::fixture;
use crate::shell::{Ran, Running, Shell, eventually};

const SMALL: &str = "--ledgers 1 --slice-bits 1 --provers 1 --relays 0 --auditors 1";

/// It has its next signing key, and `first.json` goes on passing all that its auditor cosigns.
fn running() -> (Shell, Running) {
    let shell = Shell::with_cluster(&format!("{SMALL} --closed-at 2021-01-01T00:00Z"));
    shell.run("signing-key add -c c").succeeds();
    shell.write("key", shell.run("key -c c 1001").succeeds());
    shell.write("first.json", shell.read("c/trust.json"));
    let up = shell.up();
    (shell, up)
}

/// Batch N closes on N February. Its receipt goes in `receipt-N`.
fn pay(shell: &Shell, id: u64) {
    let submit = format!("submit -c c - --id {id} --closed-at 2021-02-0{id}T00:00Z");
    shell.pipe("account,asset,change\n1001,BTC,1\n", &submit).succeeds();
    eventually("it is cosigned", || {
        let proved = shell.run(&format!("prove -c c 1001 BTC --batch {id} --trust first.json"));
        shell.write(&format!("receipt-{id}"), proved.stdout);
        proved.code == Some(0)
    });
}

/// Batch 1 hands over, and the newest is 3.
fn after_a_change_of_key() -> (Shell, Running) {
    let (shell, up) = running();
    shell.run("signing-key use -c c").succeeds();
    (1..=3).for_each(|id| pay(&shell, id));
    shell.run("signing-key retire -c c").succeeds();
    (shell, up)
}

/// It never runs.
fn enrol(shell: &Shell, name: &str, flags: &str) -> Ran {
    let key = rootbook_protocol::SigningKey::from_seed(Digest::of(name.as_bytes()).0).public();
    shell.run(&format!("auditor enrol -c c --name {name} --open --key {key} {flags}"))
}

/// Every way to make evidence that begins at `batch`, which has a successor.
fn makers(shell: &Shell, batch: u64) -> Vec<String> {
    let link = shell.run("link -c c 1001 BTC").succeeds();
    let user = format!("--url {} --proof-key key -c c", link.split("/#").next().unwrap());
    let auditor = "--auditor c/auditor-1";
    let mut lines = Vec::new();
    for who in ["-c c", "--desk c/desk", &format!("{auditor} --proof-key key"), &user] {
        lines.push(format!("prove {who} 1001 --all --batch {batch}"));
        lines.push(format!("prove {who} 1001 BTC --at 2021-02-0{batch}T12:00Z"));
    }
    for who in ["-c c", "--desk c/desk"] {
        lines.push(format!("statement {who} 1001 --from-batch {batch} --to-batch {}", batch + 1));
    }
    for who in ["-c c --reveal-balances", auditor] {
        lines.push(format!("totals {who} --batch {batch} --out OUT"));
    }
    lines
}

/// Each must succeed with what `verify` accepts if `is_passed`, and otherwise refuse.
fn assert_makers_agree(shell: &Shell, named: &[Option<&str>], batches: &[(u64, bool)]) {
    let check = |line: String, named: Option<&str>, is_passed: bool| {
        let line = named.map_or(line.clone(), |trust| format!("{line} --trust {trust}"));
        let out = Digest::of(line.as_bytes()).to_string();
        let made = shell.run(&line.replace("OUT", &out));
        assert_eq!(made.code, Some((!is_passed).into()), "{line}: {made:?}");
        if is_passed {
            if !line.contains("OUT") {
                shell.write(&out, made.stdout);
            }
            shell.run(&format!("verify {out} --trust {}", named.unwrap_or("c"))).succeeds();
        }
    };
    // Many wait some seconds for cosignatures that never come.
    std::thread::scope(|scope| {
        for (&named, &(batch, is_passed)) in
            named.iter().flat_map(|it| batches.iter().map(move |at| (it, at)))
        {
            let verify = format!("verify receipt-{batch} --trust {}", named.unwrap_or("c"));
            assert_eq!(shell.run(&verify).code == Some(0), is_passed, "{verify}");
            for line in makers(shell, batch) {
                scope.spawn(move || check(line, named, is_passed));
            }
        }
    });
}

#[test]
fn around_a_retired_signing_key_and_once_it_is_stolen() {
    let (shell, _up) = after_a_change_of_key();
    assert_makers_agree(&shell, &[None, Some("c")], &[(1, true)]);
    assert_makers_agree(&shell, &[Some("c/trust.json")], &[(1, false), (2, true)]);
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.write("key", shell.run("key -c c 1001").succeeds());
    for named in [None, Some("c")] {
        assert_makers_agree(&shell, &[named], &[(1, false), (2, true)]);
    }
    let at_own_risk = "--batch 1 --trust c/earlier-trust/up-to-batch-1.json";
    shell.run(&format!("totals --auditor c/auditor-1 --out totals {at_own_risk}")).succeeds();
    shell.run(&format!("prove -c c 1001 BTC {at_own_risk}")).succeeds();
}

#[test]
fn a_retired_keys_batch_that_lacks_cosignatures_is_not_called_unsigned() {
    let shell = Shell::with_cluster(SMALL);
    shell.run("signing-key add -c c").succeeds();
    let _running = ["ledger-1", "prover-1"].map(|name| shell.start(&format!("node c/{name}")));
    shell.run("signing-key use -c c").succeeds();
    (1..=2).for_each(|id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0));
    shell.run("signing-key retire -c c").succeeds();
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(2)));
    let link = shell.run("link -c c 1001 BTC").succeeds();
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let user = format!("--url {} --proof-key key --trust c", link.split("/#").next().unwrap());
    shell.run(&format!("prove {user} 1001 BTC --batch 1")).fails_with("not yet cosigned");
}

#[test]
fn around_a_higher_demand_whatever_the_store_says() {
    let (shell, _up) = running();
    (1..=2).for_each(|id| pay(&shell, id));
    enrol(&shell, "firm", "--require 2").succeeds();
    (3..=4).for_each(|id| pay(&shell, id));
    let edited = shell.read("c/earlier-trust/up-to-batch-2.json");
    let edited = edited.replace("\"last_batch\": 2", "\"last_batch\": 4");
    let history = Cluster::open(&shell.path("c")).unwrap().history().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = history.current().await.unwrap().store;
        store.put_document(Document::EarlierTrust, BatchNumber(4), edited.into()).await.unwrap();
    });
    for who in ["-c c", "--desk c/desk", "--auditor c/auditor-1"] {
        shell.run(&format!("verify receipt-3 {who}")).fails_with("1 of the 2");
    }
    assert_makers_agree(&shell, &[None], &[(1, true), (3, false)]);
    assert_eq!(shell.run("pin -c c --batch 1 --json").json(0)["is_cosigned"], true);

    // The desk's own file passes batch 3, and the folder that it names does not.
    shell.write("c/desk/trust.json", shell.read("first.json"));
    assert_makers_agree(&shell, &[Some("c")], &[(1, true), (3, false)]);
}

#[test]
fn a_demand_is_not_raised_while_nobody_can_say_where_the_lower_one_ends() {
    let (shell, up) = running();
    pay(&shell, 1);
    up.stop(rustix::process::Signal::TERM);
    enrol(&shell, "firm", "--require 2").fails_with("start them");
    let rename = |from: &str, to: &str| std::fs::rename(shell.path(from), shell.path(to)).unwrap();
    let signs = [("c/store", "store"), ("c/exchange/seen", "seen")];
    signs.iter().for_each(|(place, away)| rename(place, away));
    enrol(&shell, "firm", "--require 2").fails_with("start them");
    signs.iter().for_each(|(place, away)| rename(away, place));
    assert_eq!(shell.read("c/trust.json"), shell.read("first.json"));
    let _up = shell.up();
    enrol(&shell, "firm", "--require 2").succeeds();
    shell.run("verify receipt-1 --trust c").succeeds();
}

#[test]
fn a_revocation_that_raises_it_meanwhile_ends_the_lower_one_where_the_anchor_does() {
    let (shell, up) = running();
    for name in ["firm-1", "firm-2"] {
        enrol(&shell, name, "--require 1").succeeds();
    }
    pay(&shell, 1);
    wait_until_stored(&shell, 1);
    up.stop(rustix::process::Signal::TERM);
    for sign in ["c/exchange/seen".into(), format!("c/store/{}", Name::Batch(BatchNumber(1)))] {
        std::fs::remove_file(shell.path(&sign)).unwrap();
    }
    shell.run("auditor revoke -c c --name firm-1 --last-batch 0 --stolen --require 2").succeeds();
    shell.run("verify receipt-1 --trust c").succeeds();
}

#[test]
fn a_demand_that_rises_falls_and_rises_at_one_batch_voids_no_receipt() {
    let (shell, _up) = running();
    enrol(&shell, "firm-1", "--require 2").succeeds();
    pay(&shell, 1);
    enrol(&shell, "firm-2", "--require 3").succeeds();
    enrol(&shell, "firm-3", "--require 1").succeeds();
    shell.run("verify receipt-1 --trust c/trust.json").succeeds();
    enrol(&shell, "firm-4", "--require 2").succeeds();
    for who in ["--trust c", "--desk c/desk"] {
        shell.run(&format!("verify receipt-1 {who}")).succeeds();
    }
}

#[test]
fn a_theft_voids_what_the_desks_former_key_signed() {
    let (shell, _up) = after_a_change_of_key();
    let state = || shell.run("statement --desk c/desk 1001 BTC --from-batch 2").succeeds();
    let former = state();
    for step in ["add -c c desk", "use -c c", "retire -c c"] {
        shell.run(&format!("certificates {step}")).succeeds();
    }
    let present = state();
    shell.pipe(&former, "verify - --trust c").succeeds();
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.pipe(&former, "verify - --trust c").fails_with("signed");
    shell.pipe(&present, "verify - --trust c").succeeds();
}

#[test]
fn it_does_so_in_the_middle_of_a_change_and_spares_a_key_that_is_yet_to_be_used() {
    let (shell, _up) = after_a_change_of_key();
    let state = || shell.run("statement --desk c/desk 1001 BTC --from-batch 2").succeeds();
    let former = state();
    for step in ["add -c c desk", "use -c c"] {
        shell.pipe(&former, "verify - --trust c").succeeds();
        shell.run(&format!("certificates {step}")).succeeds();
        shell.run("signing-key retire -c c --stolen").succeeds();
    }
    shell.pipe(&former, "verify - --trust c").fails_with("signed");
    shell.pipe(&state(), "verify - --trust c").succeeds();
}

#[test]
fn it_does_so_though_the_store_has_lost_every_roster_with_that_key() {
    let (shell, up) = after_a_change_of_key();
    let former = shell.run("statement --desk c/desk 1001 BTC --from-batch 2").succeeds();
    shell.run("desk remove -c c").succeeds();
    up.stop(rustix::process::Signal::TERM);
    let lose = "grep -rlZ '^name = .desk' c/store c/ledger-1/data | xargs -0 rm";
    let lost = Command::new("sh").args(["-c", lose]).current_dir(shell.path("")).status();
    assert!(lost.unwrap().success());
    let _up = shell.up();
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.pipe(&former, "verify - --trust c").fails_with("signed");
}

#[test]
fn members_pass_the_batches_from_before_the_first_auditor() {
    let shell = Shell::with_cluster(&SMALL.replace("--auditors 1", "--auditors 0"));
    let _up = shell.up();
    shell.write("first.json", shell.read("c/trust.json"));
    let prove = |flags| shell.run(&format!("prove --desk c/desk 1001 BTC {flags}")).succeeds();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    enrol(&shell, "firm", "--require 1").succeeds();
    shell.submit(BatchId(2), "1001,BTC,1").json(0);
    let (before, after) = (prove("--batch 1"), prove("--batch 2 --trust first.json"));
    for who in ["--trust c", "--desk c/desk"] {
        shell.pipe(&before, &format!("verify - {who}")).succeeds();
        shell.pipe(&after, &format!("verify - {who}")).fails_with("0 of the 1");
    }
}

#[test]
fn a_demand_on_a_group_holds_only_for_the_batches_of_its_time() {
    let (shell, _up) = running();
    pay(&shell, 1);
    enrol(&shell, "firm", "--require 2 --group regulators").succeeds();
    enrol(&shell, "firm", "--require 1 --group regulators").succeeds();
    let mut trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    trust.require.push(Requirement { at_least: 1, open: false, group: Some("regulators".into()) });
    shell.write("c/trust.json", serde_json::to_string(&trust).unwrap());
    shell.run("desk add -c c").fails_with("control apply c/trust.json.edited");
    shell.run("control apply -c c c/trust.json.edited").succeeds();
    shell.run("verify receipt-1 --trust c").succeeds();
    pay(&shell, 2);
    enrol(&shell, "other", "--require 2").succeeds();
    for who in ["--trust c", "--desk c/desk", "--auditor c/auditor-1"] {
        shell.run(&format!("verify receipt-1 {who}")).succeeds();
        shell.run(&format!("verify receipt-2 {who}")).fails_with("of the");
    }
}

#[test]
fn a_theft_is_not_declared_in_a_way_that_old_copies_of_the_earlier_files_undo() {
    let shell = fixture("0.3.0");
    let folders = shell.list("c").into_iter().chain([".".into()]);
    for file in folders.map(|it| format!("c/{it}/trust.json")).filter(|it| shell.path(it).exists())
    {
        shell.write(&file, shell.read("trust-before-theft.json"));
    }
    let _up = shell.up();
    shell.run("signing-key retire -c c").succeeds();
    shell.run("verify receipt-first-key.json --trust c").succeeds();
    let earlier = "c/earlier-trust/up-to-batch-60.json";
    let old_copy = shell.read(earlier);
    shell.run("signing-key retire -c c --stolen").fails_with("split-keys");
    shell.run("split-keys -c c").succeeds();
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.write(earlier, old_copy);
    shell.run("verify receipt-first-key.json --trust c").fails_with("not signed");
}

#[test]
fn an_absence_that_a_signing_key_of_0_3_0_certified_outlasts_that_key() {
    let shell = fixture("0.3.0");
    shell.write("key", shell.run("key -c c 1001").succeeds());
    shell.run("split-keys -c c").succeeds();
    shell.run("signing-key add -c c").succeeds();
    let _up = shell.up();
    shell.run("signing-key use -c c").succeeds();
    (2001..=2002).for_each(|id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0));
    let prove = || shell.run("prove -c c 1001 NONE --id 2002 --proof-key key");
    eventually("it is cosigned", || prove().code == Some(0));
    let absence = prove().succeeds();
    shell.run("signing-key retire -c c").succeeds();
    shell.pipe(&absence, "verify - --trust c").succeeds();
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.pipe(&absence, "verify - --trust c").fails_with("does not hold");
}
