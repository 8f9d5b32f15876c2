//! An open auditor answers from its own folder, with every other node stopped.

use std::fs;

use rootbook_protocol::BatchNumber;
use rootbook_store::{Layer, Level, Life, Name};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::past_proofs::{SMALL_CACHE, stream, wait_until_stored};
use crate::shell::{Running, Shell, eventually};

const OFFLINE: &str = "--auditor c/auditor-1 --offline";

fn btc_total(totals: &Value) -> &str {
    let mut owed = totals["totals"].as_array().unwrap().iter();
    owed.find(|owed| owed["asset"] == "BTC").unwrap()["total"].as_str().unwrap()
}

const HISTORY: &str = "c/auditor-1/data/history";

fn cluster(flags: &str) -> Shell {
    Shell::with_cluster(&format!("--ledgers 1 --slice-bits 2 --provers 0 {flags}"))
}

/// With a ledger node, and `auditor-1`, whose history has begun at genesis.
fn recording(flags: &str) -> (Shell, Running, Running) {
    let shell = cluster(flags);
    shell.configure("auditor-1", "settings.history_days = 30");
    shell.configure("auditor-1", "settings.keeper.scrub_pause_ms = 1000");
    shell.configure("ledger-1", SMALL_CACHE);
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let [ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    wait_until_kept(&shell, 0);
    (shell, ledger, auditor)
}

fn start(shell: &Shell, node: &str) -> Running {
    let running = shell.start(&format!("node c/{node}"));
    match node.starts_with("ledger") {
        true => shell.go_on_without_servers(node),
        false => shell.wait_for_node(node, "ready", None),
    }
    running
}

fn is_kept(shell: &Shell, batch: u64) -> bool {
    shell.run(&format!("rebuild {OFFLINE} --batch {batch} --out -")).code == Some(0)
}

fn wait_until_kept(shell: &Shell, batch: u64) {
    eventually(&format!("the auditor can rebuild batch {batch}"), || is_kept(shell, batch));
}

fn close_on(shell: &Shell, id: u64, day: &str) {
    let line = format!("submit -c c --id {id} --closed-at 2020-{day}T12:00:0{id}Z -");
    shell.pipe("account,asset,change\n1001,BTC,1\n", &line).succeeds();
}

fn offline_receipt(shell: &Shell, when: &str) -> Option<Value> {
    let ran = shell.run(&format!("prove 1001 BTC --proof-key key {OFFLINE} {when}"));
    let verify = |receipt: String| shell.pipe(&receipt, "verify - --trust c/trust.json --json");
    (ran.code == Some(0)).then(|| verify(ran.succeeds()).json(0))
}

#[test]
fn by_default_it_states_its_newest_totals_running_or_stopped() {
    let shell = cluster("--relays 0 --auditors 1");
    let [ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let totals = format!("totals {OFFLINE} --json");
    let states = |expected: &Value| {
        let ran = shell.run(&totals);
        ran.code == Some(0) && ran.json(0) == *expected
    };
    let at_genesis = shell.run("totals -c c --json").json(0);
    eventually("it states those of genesis", || states(&at_genesis));
    let file = "c/auditor-1/data/totals";
    // It can state them from their sums, before this file is written.
    eventually("it has saved them", || shell.path(file).exists());
    let older = shell.read(file);
    stream(&shell, 1..=3);
    let expected = shell.run("totals -c c --json").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(3)));
    ledger.stop(Signal::TERM);

    eventually("it states them while it runs", || states(&expected));
    assert_eq!(auditor.stop(Signal::TERM), Some(0));
    assert!(states(&expected));
    shell.run(&format!("totals {OFFLINE} --batch 1")).fails_with("history_days");

    let mut saved: Value = serde_json::from_str(&shell.read(file)).unwrap();
    // As after a kill between accepting a batch and saving its totals.
    shell.write(file, older);
    assert!(states(&expected));
    // As when the disk has refused their sums too.
    ["sums.0", "sums.1"].iter().for_each(|it| shell.write(&format!("c/auditor-1/data/{it}"), ""));
    let behind = shell.run(&totals).json(2);
    assert_eq!([&behind["batch"], &behind["newest_accepted"]], [0, 3]);

    saved["slices"].as_array_mut().unwrap().rotate_left(1);
    shell.write(file, saved.to_string());
    shell.run(&totals).fails_with("damaged");
}

#[test]
fn its_own_history_outlasts_a_crash_and_every_other_node() {
    let (shell, ledger, auditor) =
        recording("--relays 0 --auditors 2 --closed-at 2020-03-01T00:00:00Z");
    let blind = start(&shell, "auditor-2");
    (1..=2).for_each(|id| close_on(&shell, id, "03-01"));
    auditor.stop(Signal::KILL);
    (3..=4).for_each(|id| close_on(&shell, id, "03-02"));
    let auditor = start(&shell, "auditor-1");
    close_on(&shell, 5, "03-03");
    wait_until_kept(&shell, 5);
    let totals =
        |asker, batch| shell.run(&format!("totals {asker} --batch {batch} --json")).json(0);
    let expected = Vec::from_iter((0..=5).map(|batch| totals("-c c", batch)));
    let rows = shell.run("rebuild -c c --batch 3 --out -").succeeds();
    for batch in [3, 5] {
        let when = format!("--batch {batch}");
        eventually("it has the cosignatures", || offline_receipt(&shell, &when).is_some());
    }
    drop((ledger, blind));
    assert_eq!(totals(OFFLINE, 1), expected[1]);
    assert_eq!(auditor.stop(Signal::TERM), Some(0));

    for (batch, expected) in expected.iter().enumerate() {
        assert_eq!(totals(OFFLINE, batch), *expected);
    }
    assert_eq!(shell.run(&format!("rebuild {OFFLINE} --id 3 --out -")).succeeds(), rows);
    for (when, batch) in
        [("--batch 1", 1), ("--id 3", 3), ("--at 2020-03-03T00:00:00Z", 4), ("", 5)]
    {
        let shown = offline_receipt(&shell, when).unwrap();
        assert_eq!(
            (&shown["batch"], &shown["balance"]),
            (&json!(batch), &json!(format!("{batch}.5")))
        );
    }
    shell.run(&format!("totals {OFFLINE} --id 3 --out statement.json")).succeeds();
    let verified = shell.run("verify statement.json --trust c/trust.json --json").json(0);
    assert_eq!(btc_total(&verified), btc_total(&expected[3]));
    for later in ["--batch 6", "--id 6", "--at 2020-03-04T00:00:00Z"] {
        shell.run(&format!("totals {OFFLINE} {later}")).fails_with("ends at batch 5");
    }

    shell.run("check c/auditor-1").succeeds();
    let part = Name::Part(Layer::Snapshot(Life::Lasting, BatchNumber(0)), 0);
    shell.write(&format!("{HISTORY}/{part}"), "rot");
    assert!(!is_kept(&shell, 0));
    shell.run("check c/auditor-1 --json").json(1);
}

#[test]
fn lost_batches_a_damaged_base_and_late_or_lost_cosignatures_are_fetched_again() {
    let (shell, _ledger, auditor) = recording("--relays 0 --auditors 2");
    start(&shell, "auditor-2").stop(Signal::TERM);
    stream(&shell, 1..=140);
    wait_until_kept(&shell, 140);
    let has_receipts = || {
        [1, 139].iter().all(|batch| offline_receipt(&shell, &format!("--batch {batch}")).is_some())
    };
    assert!(!has_receipts());
    let _late = start(&shell, "auditor-2");
    eventually("it has the late cosignatures", has_receipts);

    auditor.stop(Signal::TERM);
    fs::remove_dir_all(shell.path(&format!("{HISTORY}/kept/cosignatures"))).unwrap();
    fs::remove_file(shell.path(&format!("{HISTORY}/{}", Name::Batch(BatchNumber(135))))).unwrap();
    let part = Name::Part(Layer::Snapshot(Life::Lasting, BatchNumber(0)), 0);
    shell.write(&format!("{HISTORY}/{part}"), "rot");
    let _auditor = start(&shell, "auditor-1");
    eventually("all is mended", has_receipts);
}

#[test]
fn an_outage_beyond_the_ledgers_floor_leaves_a_gap_and_begins_a_new_run() {
    let (shell, _ledger, auditor) = recording("--relays 0 --auditors 1");
    stream(&shell, 1..=2);
    wait_until_kept(&shell, 2);
    auditor.stop(Signal::TERM);
    shell.run("retention -c c --keep 1s --drop-older").succeeds();
    let mut last = 2;
    eventually("the ledger has dropped the next batches", || {
        stream(&shell, last + 1..=last + 20);
        last += 20;
        shell.run("retention -c c --json").json(0)["from"].as_u64() > Some(4)
            && !shell.path("c/ledger-1/data/archive/000000000004.batch").exists()
    });
    let _auditor = start(&shell, "auditor-1");
    eventually("a second run has begun", || {
        last += 1;
        stream(&shell, last..=last);
        is_kept(&shell, last - 1) || is_kept(&shell, last - 20)
    });
    wait_until_kept(&shell, last);
    assert_eq!([0, 2, 3, 4].map(|batch| is_kept(&shell, batch)), [true, true, false, false]);
}

#[test]
fn a_silent_relay_holds_up_no_new_batch() {
    let shell = cluster("--relays 2 --auditors 1");
    shell.configure("auditor-1", "settings.history_days = 30");
    let [_ledger, _relay, silent, auditor] =
        ["ledger-1", "relay-1", "relay-2", "auditor-1"].map(|node| start(&shell, node));
    wait_until_kept(&shell, 0);
    stream(&shell, 1..=100);
    wait_until_kept(&shell, 100);
    auditor.stop(Signal::TERM);
    silent.signal(Signal::STOP);
    let _auditor = shell.start("node c/auditor-1");
    stream(&shell, 101..=101);
    wait_until_kept(&shell, 101);
}

#[test]
fn a_history_that_cannot_be_written_delays_no_cosignature_and_then_catches_up() {
    let (shell, _ledger, _auditor) = recording("--relays 0 --auditors 1");
    let in_the_way =
        format!("{HISTORY}/{}", Name::Batch(BatchNumber(1)).folder().trim_end_matches('/'));
    fs::create_dir_all(shell.path(&in_the_way).parent().unwrap()).unwrap();
    shell.write(&in_the_way, "");
    stream(&shell, 1..=110);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(110)));
    wait_until_stored(&shell, 110);
    assert!(!is_kept(&shell, 1));
    // Without these it must trace what it accepted through the feed's headers.
    for name in shell.list("c/auditor-1/data/headers") {
        shell.write(&format!("c/auditor-1/data/headers/{name}"), "");
    }
    fs::remove_file(shell.path(&in_the_way)).unwrap();
    [1, 110].into_iter().for_each(|batch| wait_until_kept(&shell, batch));
}

#[test]
fn only_a_whole_line_shortens_or_ends_the_history() {
    let (shell, _ledger, auditor) = recording("--relays 0 --auditors 1");
    auditor.stop(Signal::TERM);
    let file = "c/auditor-1/node.toml";
    let text = shell.read(file);
    let plain = &text[..text.find("\n[settings").unwrap()];
    let run_with = |end: &str, batch: u64| {
        shell.write(file, format!("{plain}\n[settings]\n{end}"));
        let auditor = start(&shell, "auditor-1");
        stream(&shell, batch..=batch);
        shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(batch)));
        auditor
    };
    let cases =
        [("", 30), ("history_days = 3", 30), ("history_days = 40", 40), ("history_days = 3\n", 3)];
    for (batch, (end, days)) in (1..).zip(cases) {
        let auditor = run_with(end, batch);
        wait_until_kept(&shell, batch);
        auditor.stop(Signal::TERM);
        let editions = (0..).map(|number| format!("{HISTORY}/{}", Name::Policy(number)));
        let newest = shell.read(&editions.take_while(|it| shell.path(it).exists()).last().unwrap());
        assert!(newest.contains(&format!(r#""keep_ms":{},"#, days * 86_400_000_u64)), "{newest}");
    }
    let auditor = run_with("history_days = 0\n", 5);
    wait_until_stored(&shell, 5);
    auditor.stop(Signal::TERM);
    assert_eq!([4, 5].map(|batch| is_kept(&shell, batch)), [true, false]);
}

#[test]
fn a_restart_before_the_first_copy_is_done_leaves_no_batch_out() {
    let shell = cluster("--relays 0 --auditors 1");
    let [_ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    stream(&shell, 1..=2);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(2)));
    auditor.stop(Signal::TERM);

    shell.configure("auditor-1", "settings.history_days = 30");
    fs::create_dir(shell.path(HISTORY)).unwrap();
    let in_the_way = format!("{HISTORY}/kept");
    shell.write(&in_the_way, "");
    let auditor = start(&shell, "auditor-1");
    stream(&shell, 3..=9);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(9)));
    auditor.stop(Signal::KILL);
    fs::remove_file(shell.path(&in_the_way)).unwrap();

    let _auditor = start(&shell, "auditor-1");
    wait_until_kept(&shell, 9);
    assert_eq!([1, 2, 3].map(|batch| is_kept(&shell, batch)), [false, true, true]);
}

#[test]
fn a_running_auditor_fetches_a_damaged_pack_again() {
    let (shell, _ledger, auditor) = recording("--relays 0 --auditors 2");
    let _other = start(&shell, "auditor-2");
    let has_receipt = |batch| offline_receipt(&shell, &format!("--batch {batch}")).is_some();
    for id in 1..=3 {
        stream(&shell, id..=id);
        eventually("it has the cosignatures", || has_receipt(id));
    }
    // It then gets them all in one pack, which the ledger's store does not have.
    auditor.stop(Signal::TERM);
    for folder in ["cosignatures", "traces-of-cosignatures"] {
        fs::remove_dir_all(shell.path(&format!("{HISTORY}/kept/{folder}"))).unwrap();
    }
    let _auditor = start(&shell, "auditor-1");
    let has_receipts = || (1..=3).all(has_receipt);
    eventually("it has copied them", has_receipts);
    // For its last look at the ledger's packs, which would hide the fault.
    std::thread::sleep(std::time::Duration::from_secs(6));
    let packs = format!("{HISTORY}/kept/cosignatures/000000/000/000");
    shell.list(&packs).iter().for_each(|pack| shell.write(&format!("{packs}/{pack}"), "rot"));
    eventually("it has them again", has_receipts);
}

#[test]
fn cosignatures_that_came_before_the_trust_file_named_their_auditor_are_fetched() {
    let shell = cluster("--relays 0 --auditors 2");
    shell.configure("auditor-1", "settings.history_days = 30");
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let file = "c/auditor-1/trust.json";
    let whole = shell.read(file);
    let mut earlier: Value = serde_json::from_str(&whole).unwrap();
    earlier["auditors"][1]["key"] =
        json!(rootbook_protocol::SigningKey::from_seed([9; 32]).public());
    shell.write(file, earlier.to_string());
    let _nodes = ["ledger-1", "auditor-1", "auditor-2"].map(|node| start(&shell, node));
    stream(&shell, 1..=140);
    wait_until_kept(&shell, 140);
    // For its last look at the ledger's packs, which would hide the fault.
    std::thread::sleep(std::time::Duration::from_secs(8));
    shell.write(file, whole);
    eventually("it has both auditors'", || offline_receipt(&shell, "--batch 1").is_some());
}

/// The store takes none below its floor, and the history once had no other source for them.
#[test]
fn it_has_its_own_cosignatures_of_batches_that_the_store_has_dropped() {
    let shell = cluster("--relays 0 --auditors 1");
    shell.configure("auditor-1", "settings.history_days = 30");
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let [_ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    wait_until_kept(&shell, 0);
    auditor.stop(Signal::TERM);
    shell.run("retention -c c --keep 1s --drop-older").succeeds();
    let mut last = 0;
    eventually("the store has dropped the first batches", || {
        stream(&shell, last + 1..=last + 20);
        last += 20;
        shell.run("retention -c c --json").json(0)["from"].as_u64() > Some(200)
    });
    let _auditor = start(&shell, "auditor-1");
    for batch in [1, 30, 63] {
        eventually("it has a receipt", || {
            offline_receipt(&shell, &format!("--batch {batch}")).is_some()
        });
    }
}

/// Packing, and so all expiry, once waited at that batch until a restart.
#[test]
fn it_packs_on_past_a_batch_that_it_has_lost_and_the_ledger_no_longer_keeps() {
    let (shell, _ledger, auditor) = recording("--relays 0 --auditors 1");
    stream(&shell, 1..=200);
    wait_until_kept(&shell, 200);
    auditor.signal(Signal::STOP);
    fs::remove_file(shell.path(&format!("{HISTORY}/{}", Name::Batch(BatchNumber(195))))).unwrap();
    shell.run("retention -c c --keep 1s --drop-older").succeeds();
    stream(&shell, 201..=298);
    eventually("the ledger has let it go", || {
        shell.run("retention -c c --json").json(0)["from"] == 198
            && !shell.path("c/ledger-1/data/archive/000000000195.batch").exists()
    });
    auditor.signal(Signal::CONT);
    let block = Name::Manifest(Layer::Block(Level::Small, BatchNumber(199)));
    eventually("it packs again", || shell.path(&format!("{HISTORY}/{block}")).exists());
    [194, 198, 298].into_iter().for_each(|batch| wait_until_kept(&shell, batch));
}
