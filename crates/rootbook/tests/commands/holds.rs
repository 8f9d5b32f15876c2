//! `retention`, `pin`, `unpin` and `pins`, and what the store then keeps.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_control::Control;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_store::{Command, Layer, Life, Name};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::past_proofs::stream;
use crate::shell::{Shell, eventually};

fn is_stored(shell: &Shell, name: Name) -> bool {
    shell.path(&format!("c/store/{name}")).exists()
}

fn has_snapshot(shell: &Shell, batch: u64) -> bool {
    is_stored(shell, Name::Manifest(Layer::Snapshot(Life::Lasting, BatchNumber(batch))))
}

fn pinned(shell: &Shell, asker: &str) -> Value {
    let listed = shell.run(&format!("pins {asker} --json")).json(0);
    listed["pins"].as_array().unwrap().iter().map(|pin| pin["batch"].clone()).collect()
}

#[track_caller]
fn assert_proves(shell: &Shell, batch: u64) {
    let receipt = shell.run(&format!("prove -c c 1001 BTC --id {batch}")).succeeds();
    let shown = shell.pipe(&receipt, "verify - --trust c/trust.json --json").json(0);
    assert_eq!(shown["balance"], format!("{batch}.5"));
}

/// A pin that ended once took the only base of later batches with it. One that was unpinned stayed
/// for days, and one dead proof server kept all from ending.
#[test]
fn a_pin_outlasts_the_retention_and_its_end_costs_no_other_batch() {
    let shell = Shell::with_cluster("--relays 1 --provers 2 --auditors 1 --slice-bits 2");
    // With spare roots, it would still have the batch before the floor in memory.
    shell.configure("prover-1", "settings.spare_roots = 0");
    let names =
        ["ledger-1", "prover-2", "ledger-2", "ledger-3", "relay-1", "prover-1", "auditor-1"];
    let [ledger, prover, _others @ ..] = names.map(|node| shell.start(&format!("node c/{node}")));
    names.iter().for_each(|node| shell.wait_for_node(node, "ready", None));
    let retention = |flags| shell.run(&format!("retention -c c --json {flags}")).json(0);
    assert_eq!(retention(""), json!({ "keep_ms": 2557 * 86_400_000_u64, "from": 0 }));
    stream(&shell, 1..=170);
    let pin = |flags| shell.run(&format!("pin -c c --json {flags}")).json(0);
    let promised = pin("--batch 7 --keep 7years");
    assert_eq!((&promised["batch"], &promised["cosigners"]), (&json!(7), &json!(1)));
    assert_eq!(pin("--id 7 --keep 1s"), promised);
    pin("--batch 8");
    shell.run("pin -c c --batch 171").fails_with("has not been published");
    for node in [ledger, prover] {
        node.stop(Signal::KILL);
    }

    assert_eq!(shell.run("retention -c c --keep 6m").code, Some(64));
    assert_eq!(retention("--keep 2s --drop-older")["keep_ms"], 2000);
    eventually("the floor rises", || retention("")["from"] == 70);
    pin("--batch 70 --keep 1s");
    // It once called batch 8 gone.
    eventually("the changes are gone, and not the batch", || {
        let stated = shell.run("statement -c c 1001 --from-batch 7 --to-batch 8");
        stated.stderr.contains("the changes after batch 7 are not kept")
    });
    assert!(shell.run("unpin -c c --batch 8").succeeds().contains("goes for good"));
    eventually("what is not kept goes", || {
        let has_delta = is_stored(&shell, Name::Batch(BatchNumber(64)));
        !has_delta && !has_snapshot(&shell, 0) && !has_snapshot(&shell, 8)
    });
    eventually("the short pin ends", || pinned(&shell, "-c c") == json!([7]));
    [7, 70, 71, 170].into_iter().for_each(|batch| assert_proves(&shell, batch));
    for gone in ["rebuild -c c --batch 69 --out 69.csv", "pin -c c --batch 8"] {
        shell.run(gone).fails_with("no longer kept");
    }
    // It once blamed the auditors for the cosignatures that went with the batch.
    shell.run("prove -c c 1001 BTC --id 69").fails_with("no longer kept");
    for (batch, verdict) in
        [(69, "is no longer kept: the history starts at batch 70"), (171, "has not been published")]
    {
        let refused = shell.run(&format!("prove -c c 1001 BTC --batch {batch}"));
        refused.fails_with(&format!("error: batch {batch} {verdict}\n"));
    }
    assert!(!shell.path("69.csv").exists());
    assert_eq!(shell.run("outcome -c c --id 69 --json").json(0)["batch"], 69);
    shell.run("unpin -c c --batch 8").fails_with("nobody ordered");
    let listed = shell.run("pins --auditor c/auditor-1 --json").json(0);
    assert_eq!(listed["rebuildable"], json!([[70, 170]]));
    assert_eq!(listed["pins"][0]["until_ms"], promised["until_ms"]);
    assert_eq!(listed["missing"], json!([]));
    fs::remove_dir_all(shell.path("c/store/kept/snapshots/000000/000/007")).unwrap();
    assert_eq!(shell.run("pins -c c --json").json(0)["missing"], json!([7]));
}

/// One mistyped period once swept the store, and then its backup.
#[test]
fn a_mistaken_retention_loses_nothing_that_a_backup_has() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 0 --provers 1 --auditors 1 --slice-bits 2");
    let up = shell.up();
    let retention = || shell.run("retention -c c --json").json(0);
    let meant = retention();
    stream(&shell, 1..=100);
    shell.run("backup -c c b").succeeds();
    stream(&shell, 101..=170);
    // The floor counts back from the store's last batch, which lags the last that is saved.
    eventually("all are stored", || shell.run("status -c c --json").json(0)["stored_id"] == 170);
    // In its first hour a ledger once took any retention at its word.
    shell.run("retention -c c --keep 2s").fails_with("batches 0 to 69 would go at once");
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the first batches go", || retention()["from"] == 70 && !has_snapshot(&shell, 0));
    shell.run("backup -c c b").succeeds();
    up.stop(Signal::TERM);

    shell.run("restore -c c b").succeeds();
    let _up = shell.up();
    assert_eq!(retention(), meant);
    [1, 69, 70, 170].into_iter().for_each(|batch| assert_proves(&shell, batch));

    let history = Cluster::open(&shell.path("c")).unwrap().history().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for hours in [1, 2] {
            let tick = Command::Tick { running_ms: hours * 3_600_000, stored: BatchNumber(170) };
            history.change(&tick).await.unwrap().unwrap();
        }
    });
    shell.run("retention -c c --keep 2s").fails_with("batches 0 to 69 would go at once");
    assert_eq!(retention(), meant);
    shell.run("retention -c c --keep 90days").succeeds();
    shell.run("backup -c c next").succeeds();
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the floor rises", || retention()["from"] == 70);
    let first = shell.path(&format!("next/{}", Name::Batch(BatchNumber(1))));
    for (flag, is_kept) in [("", true), ("--drop-older", false)] {
        shell.run(&format!("backup -c c next {flag}")).succeeds();
        assert_eq!(first.exists(), is_kept);
    }
}

/// An `unpin` once swept the backup too, and a restore into an empty store took only what the old one kept.
#[test]
fn a_backup_undoes_an_unpin_and_a_mistaken_retention_though_the_store_is_lost() {
    for is_unpinned in [true, false] {
        let shell =
            Shell::with_cluster("--ledgers 1 --relays 0 --provers 1 --auditors 1 --slice-bits 2");
        let up = shell.up();
        stream(&shell, 1..=170);
        shell.run("pin -c c --batch 7").succeeds();
        shell.run("backup -c c b").succeeds();
        shell.run("retention -c c --keep 2s --drop-older").succeeds();
        eventually("the floor rises", || shell.run("retention -c c --json").json(0)["from"] == 70);
        if is_unpinned {
            shell.run("backup -c c b --drop-older").succeeds();
            shell.run("unpin -c c --batch 7").succeeds();
        }
        let warned = shell.run("backup -c c b");
        assert!(warned.stderr.contains("run `backup --drop-older`"), "{warned:?}");
        warned.succeeds();
        up.stop(Signal::TERM);

        for lost in ["store", "ledger-1/data", "prover-1/data", "auditor-1/data"] {
            fs::remove_dir_all(shell.path(&format!("c/{lost}"))).unwrap();
        }
        // A missing folder would be waited for.
        shell.write("c/store", "not a folder");
        shell.run("anchor found -c c --lost --gone c/store --store next").succeeds();
        shell.run("restore -c c b --absent prover-1,auditor-1").succeeds();
        assert_eq!(pinned(&shell, "-c c --offline"), json!([7]));
        for batch in [if is_unpinned { 70 } else { 1 }, 7, 170] {
            shell
                .run(&format!("rebuild -c c --offline --batch {batch} --out {batch}.csv"))
                .succeeds();
            assert!(shell.read(&format!("{batch}.csv")).contains(&format!(",{batch}.5\n")));
        }
    }
}

#[test]
fn only_a_stored_batch_is_pinned_and_the_pin_needs_no_node_after_that() {
    let shell = Shell::with_cluster("--ledgers 1 --relays 0 --provers 1 --auditors 1");
    let up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").succeeds();
    shell.run("pin -c c --keep 7years").succeeds();
    let obstacle = shell.path(&format!("c/store/{}", Name::Batch(BatchNumber(2))));
    fs::create_dir(&obstacle).unwrap();
    shell.submit(BatchId(2), "1001,BTC,1").succeeds();
    shell.run("pin -c c --batch 2").fails_with("not in the store yet");
    fs::remove_dir(obstacle).unwrap();

    let cluster = Control::open(&shell.path("c")).unwrap();
    let tick = Command::Tick { running_ms: 3_600_000, stored: BatchNumber(1) };
    let refused = tokio::runtime::Runtime::new().unwrap().block_on(cluster.change_policy(&tick));
    assert!(refused.unwrap_err().to_string().contains("only a keep, a hold or a release"));

    up.stop(Signal::TERM);
    for node in ["ledger-1", "prover-1", "auditor-1"] {
        fs::remove_dir_all(shell.path(&format!("c/{node}/data"))).unwrap();
    }
    assert_eq!(pinned(&shell, "-c c --offline"), json!([1]));
}

#[test]
fn a_restore_keeps_a_pin_that_only_the_disk_which_it_replaces_has() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 0 --provers 0 --auditors 0 --slice-bits 2");
    let up = shell.up();
    stream(&shell, 1..=3);
    shell.run("pin -c c --batch 2").succeeds();
    up.stop(Signal::TERM);
    for edition in (1..).map(Name::Policy).take_while(|&name| is_stored(&shell, name)) {
        for copy in ["", ".1"] {
            fs::remove_file(shell.path(&format!("c/store/{edition}{copy}"))).unwrap();
        }
    }
    assert_eq!(pinned(&shell, "-c c --offline"), json!([]));
    shell.run("restore -c c").succeeds();
    assert_eq!(pinned(&shell, "-c c --offline"), json!([2]));
}

#[test]
fn a_served_pin_is_on_every_servers_disk_once_the_command_returns_and_until_it_ends() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --provers 2 --auditors 1 --slice-bits 2");
    shell.configure("prover-2", "settings.served.index_mib = 0");
    shell.configure("prover-1", "settings.spare_roots = 0");
    let _cluster = shell.up();
    stream(&shell, 1..=110);
    let has_copy = |node| shell.path(&format!("c/{node}/data/served-7")).exists();
    let is_served = || shell.run("pins -c c --json").json(0)["pins"][0]["is_served"].clone();
    for end in ["--serving", ""] {
        let said = shell.run("pin -c c --batch 7 --serve").succeeds();
        assert!(said.contains("It is served by prover-1.\n"), "{said}");
        assert!(said.contains("add &batch="), "{said}");
        assert_eq!((has_copy("prover-1"), has_copy("prover-2")), (true, false));
        assert_eq!(is_served(), true);
        shell.run("prove -c c 1001 BTC --batch 7 --from prover-1").succeeds();
        shell.run(&format!("unpin -c c --batch 7 {end}")).succeeds();
        eventually("the copy goes", || !has_copy("prover-1"));
        assert_eq!(is_served(), if end.is_empty() { Value::Null } else { json!(false) });
    }
}

/// Both once went by the policy alone, which knows nothing of damage.
#[test]
fn a_batch_that_cannot_be_rebuilt_is_not_confirmed_by_pin_or_pins() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 0 --provers 1 --auditors 1 --slice-bits 2");
    // A scrub would mend it.
    shell.configure("ledger-1", "settings.keeper.scrub_bytes_per_s = 0");
    let _up = shell.up();
    stream(&shell, 1..=5);
    shell.run("pin -c c --batch 2").succeeds();
    let pins = || shell.run("pins -c c --json").json(0);
    let lose = |name: Name| fs::remove_file(shell.path(&format!("c/store/{name}"))).unwrap();

    let part = Name::Part(Layer::Snapshot(Life::Lasting, BatchNumber::GENESIS), 0);
    let file = shell.path(&format!("c/store/{part}"));
    let sound = fs::read(&file).unwrap();
    fs::write(&file, Vec::from_iter(sound.iter().map(|byte| byte ^ 1))).unwrap();
    shell.run("pin -c c --batch 4").fails_with("batch 4 cannot be rebuilt");
    lose(part);
    assert_eq!((&pins()["missing"], &pins()["rebuildable"]), (&json!([2, 4]), &json!([])));

    fs::write(&file, sound).unwrap();
    shell.run("pin -c c --batch 4").succeeds();
    assert_eq!(pins()["missing"], json!([]));
    lose(Name::Batch(BatchNumber(3)));
    assert_eq!(pins()["missing"], json!([4]));
    fs::remove_dir_all(shell.path("c/store/forever/assets")).unwrap();
    assert_eq!(pins()["missing"], json!([2, 4]));
}
