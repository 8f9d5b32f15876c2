//! A ledger whose disks survive goes on after its store has lost history.

use std::time::Duration;
use std::{fs, thread};

use rootbook_admin::Cluster;
use rootbook_store::{Name, Policy};
use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::backup::back_up;
use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::stores::{start_ledger, stop_ledger};
use crate::upgrade::{FORGETFUL, pay_until_forgotten};

fn assert_stores_the_next(site: &Site) {
    site.assert_sound();
    eventually("it is stored", || {
        site.shell.run("status -c c --json").json(0)["stored"] == site.saved()
    });
    assert_store_gives_the_newest(site);
}

fn assert_store_gives_the_newest(site: &Site) {
    let books = site.shell.run(&format!("totals -c c --offline --json --batch {}", site.saved()));
    assert_eq!(books.json(0)["totals"][0]["total"], format!("{}.5", site.saved() + 2));
}

#[test]
fn a_store_that_is_gone_is_filled_from_the_disks() {
    let site = Site::running(SMALL);
    site.pay(3);
    site.wait_until_level();
    stop_ledger(&site);
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    let said = site.shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!(said["runs"], json!([{"from": 0, "to": null}]));
    start_ledger(&site);
    assert_stores_the_next(&site);
}

#[test]
fn a_pin_that_ends_with_a_lost_store_is_named() {
    let site = with_small_caches();
    site.pay(3);
    site.shell.run("pin -c c --batch 1").succeeds();
    pay_until_forgotten(&site, &LEDGERS, 3);
    site.shell.run(&format!("pin -c c --batch {}", site.saved())).succeeds();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    for name in site.nodes().iter().filter(|name| !name.starts_with("ledger")) {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
    let found = site.shell.run("anchor found -c c --lost");
    let said = found.stderr.clone();
    found.succeeds();
    assert!(said.contains("batch 1 is lost, so its pin is ended"), "{said}");
    assert_eq!(said.matches("its pin is ended").count(), 1, "{said}");
}

/// The refill took the disks' word and dropped it, so only disks at hand could give `restore` the pin.
#[test]
fn a_pin_that_ended_with_a_lost_store_returns_once_with_its_batch() {
    let site = with_small_caches();
    let shell = &site.shell;
    site.pay(3);
    pay_until_forgotten(&site, &LEDGERS, 3);
    back_up(&site);
    let pin = shell.run("pin -c c --batch 1 --keep 20years --json").json(0);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(shell.path("c/store")).unwrap();
    let found = shell.run("anchor found -c c --lost");
    assert!(found.stderr.contains("batch 1 is lost, so its pin is ended"), "{}", found.stderr);
    found.succeeds();
    for name in LEDGERS {
        site.rename(&format!("c/{name}/data"), name);
    }
    shell.run("restore -c c b").succeeds();
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
    let pins = shell.run("pins -c c --json").json(0);
    assert_eq!(
        json!([pins["pins"][0]["batch"], pins["pins"][0]["until_ms"]]),
        json!([1, pin["until_ms"]])
    );
    // So no later restore can undo an `unpin`.
    let history = Cluster::open(&shell.path("c")).unwrap().history().unwrap();
    let notes = Runtime::new().unwrap().block_on(history.objects().list("upgrade/", None, 1));
    assert_eq!(notes.unwrap(), [""; 0]);
}

#[test]
fn disks_on_other_machines_give_a_refilled_store_its_batches_pins_and_retention() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0");
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    shell.run("backup -c c earlier").succeeds();
    site.pay(2);
    shell.run("pin -c c --batch 2 --keep 20years").succeeds();
    shell.run("retention -c c --keep 10years").succeeds();
    site.stop("ledger-1", Signal::TERM);
    for folder in Name::TOP_FOLDERS {
        let [earlier, store] = ["earlier", "c/store"].map(|top| shell.path(top).join(folder));
        fs::remove_dir_all(&store).unwrap();
        fs::rename(earlier, store).unwrap();
    }
    fs::remove_dir_all(shell.path("c/store/anchor")).unwrap();
    site.rename("c/ledger-1/data", "elsewhere");
    let said = shell.run("anchor found -c c --lost").succeeds();
    assert!(
        said.contains("Kept: batches 0 to 1.") && said.contains("lacks batches 2 to 3"),
        "{said}"
    );

    shell.run("upgrade --node c/ledger-1 --data elsewhere --ahead").succeeds();
    let found = shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!((&found["holds"], &found["saved"]), (&json!([2]), &json!(null)));
    assert!(found["keep_ms"].as_u64() > Some(Policy::DEFAULT_KEEP_MS));
}

#[test]
fn a_backup_that_is_a_data_folder_gives_its_batches_to_a_refilled_store() {
    let site = with_small_caches();
    let shell = &site.shell;
    site.pay(3);
    site.wait_until_level();
    site.stop("ledger-1", Signal::TERM);
    site.copy("c/ledger-1", "old");
    site.start("ledger-1");
    pay_until_forgotten(&site, &LEDGERS, 5);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(shell.path("c/store")).unwrap();
    shell.run("anchor found -c c --lost").succeeds();
    let totals = "totals -c c --offline --json --batch 3";
    shell.run(totals).fails_with("batch 3");
    assert_eq!(shell.run("restore -c c old --json").json(0)["backup_batch"], 3);
    assert_eq!(shell.run(totals).json(0)["totals"][0]["total"], "5.5");
    shell.run("check c --store").succeeds();
}

#[test]
fn an_emptied_store_beside_a_sound_anchor_is_refilled_from_another_machine() {
    let site = Site::running(
        "--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0 --anchor apart",
    );
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    for folder in Name::TOP_FOLDERS {
        fs::remove_dir_all(shell.path("c/store").join(folder)).unwrap();
    }
    fs::remove_file(shell.path("c/store/ledger-id")).unwrap();
    site.rename("c/ledger-1/data", "elsewhere");
    shell.run("anchor found -c c --lost").fails_with("upgrade --node FOLDER --ahead");
    shell.run("upgrade --node c/ledger-1 --data elsewhere --ahead").succeeds();
    shell.run("anchor found -c c --lost").succeeds();
    assert_store_gives_the_newest(&site);
}

/// `--ahead` once took the object for sound by its name, and then failed on it at every try.
#[test]
fn a_damaged_batch_in_an_emptied_store_is_sent_again_from_another_machine() {
    let site = Site::running(
        "--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0 --anchor apart",
    );
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    for folder in Name::TOP_FOLDERS {
        fs::remove_dir_all(shell.path("c/store").join(folder)).unwrap();
    }
    fs::create_dir_all(shell.path("c/store/recent/batches/000000/000")).unwrap();
    shell.write("c/store/recent/batches/000000/000/002", "damaged");
    site.rename("c/ledger-1/data", "elsewhere");
    shell.run("upgrade --node c/ledger-1 --data elsewhere --ahead").succeeds();
    let said = shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!(said["runs"], json!([{"from": 0, "to": null}]));
    assert_store_gives_the_newest(&site);
}

/// The command once failed on the header in that object, before it had sent anything.
#[test]
fn a_damaged_batch_that_no_block_has_is_sent_again() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0");
    site.pay(2);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    site.shell.write("c/store/recent/batches/000000/000/002", "damaged");
    let said = site.shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!(said["runs"], json!([{"from": 0, "to": null}]));
    assert_store_gives_the_newest(&site);
}

#[test]
fn a_damaged_batch_that_no_block_or_disk_has_becomes_a_gap() {
    let site = with_small_caches();
    pay_until_forgotten(&site, &LEDGERS, 3);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.shell.write("c/store/recent/batches/000000/000/003", "damaged");
    let said = site.shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!(said["runs"][0], json!({"from": 0, "to": 2}));
    assert_store_gives_the_newest(&site);
}

#[test]
fn an_edition_that_lands_in_an_emptied_store_does_not_keep_it_from_being_filled() {
    let site = with_small_caches();
    site.pay(3);
    pay_until_forgotten(&site, &LEDGERS, 3);
    site.shell.run("retention -c c --keep 9years").succeeds();
    let keep_ms = site.shell.run("retention -c c --json").json(0)["keep_ms"].clone();
    stop_ledger(&site);
    let path = |number| site.shell.path(&format!("c/store/{}", Name::Policy(number)));
    let newest = (0..).map(path).take_while(|path| path.exists()).last().unwrap();
    let edition = fs::read(&newest).unwrap();
    for folder in Name::TOP_FOLDERS {
        fs::remove_dir_all(site.shell.path(&format!("c/store/{folder}"))).unwrap();
    }
    fs::create_dir_all(newest.parent().unwrap()).unwrap();
    fs::write(newest, edition).unwrap();

    site.shell.run("anchor found -c c --lost").succeeds();
    start_ledger(&site);
    assert_stores_the_next(&site);
    assert_eq!(site.shell.run("retention -c c --json").json(0)["keep_ms"], keep_ms);
    site.shell.run("check c --store").succeeds();
}

#[test]
fn ledger_disks_that_went_back_to_genesis_do_not_keep_a_relays_from_filling_the_store() {
    let shell = Shell::with_cluster(SMALL);
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-a").args(["c", "earlier"].map(|it| shell.path(it))).status().unwrap().success()
    );
    let site = Site::run_by(THIS_BUILD, shell);
    site.pay(3);
    site.wait_until_level();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    for name in LEDGERS {
        let [data, earlier] =
            ["c", "earlier"].map(|it| site.shell.path(&format!("{it}/{name}/data")));
        fs::remove_dir_all(&data).unwrap();
        fs::rename(earlier, data).unwrap();
    }
    site.shell.run("anchor found -c c --lost").succeeds();
    assert_store_gives_the_newest(&site);
}

#[test]
fn a_short_outage_is_not_taken_for_a_loss() {
    let shell = Shell::with_cluster(SMALL);
    let [store, away] = ["c/store", "away"].map(|name| shell.path(name));
    fs::rename(&store, &away).unwrap();
    let outage = thread::spawn(move || {
        thread::sleep(Duration::from_secs(3));
        fs::rename(away, store).unwrap();
    });
    let answer = shell.run("anchor found -c c --lost --store next");
    outage.join().unwrap();
    answer.fails_with("the anchor is not lost");
}

#[test]
fn a_place_that_cannot_be_read_is_given_up_only_by_name() {
    let shell = Shell::with_cluster(&format!("{SMALL} --store first --anchor apart"));
    for place in ["first", "apart"] {
        fs::rename(shell.path(place), shell.path(&format!("{place}-away"))).unwrap();
        // Like wrong keys, this fails at once, where silence is waited for.
        shell.write(place, "not a folder");
    }
    let command = "anchor found -c c --lost --store next";
    shell.run(command).fails_with("may still have the anchor");
    shell.run(&format!("{command} --gone first")).fails_with("may still have the anchor");
    shell.run(&format!("{command} --gone apart")).fails_with("may still have the history");
    assert!(!shell.path("next").exists());
    let said = shell.run(&format!("{command} --gone apart --gone first --json")).json(0);
    assert_eq!(said["generation"], 2);
}

#[test]
fn a_store_that_is_away_is_not_taken_for_one_that_was_removed() {
    let shell = Shell::with_cluster(&format!("{SMALL} --store first --anchor apart"));
    fs::remove_dir_all(shell.path("apart/anchor")).unwrap();
    fs::rename(shell.path("first"), shell.path("away")).unwrap();
    shell.run("anchor found -c c --lost --store next").fails_with("may still have the history");
}

#[test]
fn no_store_is_made_in_place_of_a_volume_that_is_not_mounted() {
    let shell = Shell::with_cluster(SMALL);
    fs::rename(shell.path("c/store"), shell.path("away")).unwrap();
    fs::create_dir(shell.path("c/store")).unwrap();
    shell.run("anchor found -c c --lost").fails_with("--gone c/store");
    assert_eq!(fs::read_dir(shell.path("c/store")).unwrap().count(), 0);
}

fn with_small_caches() -> Site {
    let shell = Shell::with_cluster(&SMALL.replace("--relays 1", "--relays 0"));
    LEDGERS.iter().for_each(|name| shell.configure(name, FORGETFUL));
    shell.configure("prover-1", "settings.replica.store.retained_versions = 3");
    Site::run_by(THIS_BUILD, shell)
}

fn assert_restore_brings_back_every_batch(site: &Site) {
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.shell.run("restore -c c b").succeeds();
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(site);
    for batch in 0..=site.saved() {
        let books = site.shell.run(&format!("totals -c c --offline --json --batch {batch}"));
        assert_eq!(books.json(0)["totals"][0]["total"], format!("{}.5", batch + 2));
    }
    site.shell.run("backup -c c new").succeeds();
    site.shell.run("backup new --verify").succeeds();
}

#[test]
fn a_backup_gives_its_holds_and_older_batches_to_a_store_that_the_disks_have_refilled() {
    let site = with_small_caches();
    let shell = &site.shell;
    site.pay(3);
    shell.run("pin -c c --batch 2 --keep 7years").succeeds();
    shell.run("retention -c c --keep 10years").succeeds();
    let retention = shell.run("retention -c c --json").json(0);
    pay_until_forgotten(&site, &LEDGERS, 3);
    back_up(&site);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(shell.path("c/store")).unwrap();

    shell.run("restore -c c b").fails_with("anchor found --lost");
    let said = shell.run("anchor found -c c --lost").succeeds();
    assert!(said.contains("Gap: "), "{said}");
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
    shell.run(&format!("pin -c c --batch {}", site.saved())).succeeds();
    let held = json!([2, site.saved()]);
    shell.run("backup -c c b").fails_with("b is left as it is");
    assert_restore_brings_back_every_batch(&site);
    let pins = shell.run("pins -c c --json").json(0);
    assert_eq!(json!([pins["pins"][0]["batch"], pins["pins"][1]["batch"]]), held);
    assert_eq!(shell.run("retention -c c --json").json(0), retention);
}

#[test]
fn a_hole_that_no_disk_can_fill_becomes_a_gap_until_a_backup_fills_it() {
    let site = with_small_caches();
    site.pay(70);
    site.shell.run("pin -c c --batch 2").succeeds();
    pay_until_forgotten(&site, &LEDGERS, 2);
    back_up(&site);
    let block = site.shell.path("c/store/recent/small-blocks/000000/000/001");
    eventually("the first block is made", || block.join("manifest").exists());
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_file(site.shell.path("c/store/recent/batches/000000/000/002")).unwrap();
    fs::write(block.join("part-000000"), "damaged").unwrap();

    let said = site.shell.run("anchor found -c c --lost --json").json(0);
    assert_eq!((&said["runs"][0], &said["generation"]), (&json!({"from": 0, "to": 1}), &json!(1)));
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
    wait_until_merged_past_the_gap(&site);
    // Nothing could make its snapshot, so the floor would never pass it.
    let pinned = || site.shell.run("pins -c c --json").json(0)["pins"][0]["batch"].clone();
    assert_eq!(pinned(), json!(null));

    site.shell.run("backup -c c b").fails_with("b is left as it is");
    assert_restore_brings_back_every_batch(&site);
    assert_eq!(pinned(), 2);
}

#[test]
fn a_lost_snapshot_is_replaced_from_the_disks() {
    let site = with_small_caches();
    pay_until_forgotten(&site, &LEDGERS, 2);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.shell.write("c/store/kept/snapshots/000000/000/000/part-000000", "damaged");

    site.shell.run("anchor found -c c --lost").fails_with("kept/snapshots/000000/000/000");
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
}

#[test]
fn a_snapshot_that_is_lost_with_its_manifest_is_replaced_too() {
    let site = with_small_caches();
    pay_until_forgotten(&site, &LEDGERS, 2);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(site.shell.path("c/store/kept/snapshots/000000/000/000")).unwrap();

    site.shell.run("anchor found -c c --lost").fails_with("the ledger can go on");
    assert_store_gives_the_newest(&site);
}

#[test]
fn a_store_that_has_kept_only_its_policy_is_filled_from_the_disks() {
    let site = Site::running(SMALL);
    site.pay(3);
    site.wait_until_level();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let lasting = site.shell.list("c/store/forever").into_iter().filter(|name| name != "policy");
    for lost in lasting.map(|it| format!("forever/{it}")).chain(["kept".into(), "recent".into()]) {
        let path = site.shell.path(&format!("c/store/{lost}"));
        if path.is_dir() {
            fs::remove_dir_all(path).unwrap();
        }
    }

    site.shell.run("anchor found -c c --lost").succeeds();
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
}

#[test]
fn a_hole_in_a_large_block_is_named() {
    let site = with_small_caches();
    let shell = &site.shell;
    let stop = || site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    pay_until_forgotten(&site, &LEDGERS, 3);
    stop();
    // A gap ends a large block early.
    fs::remove_file(shell.path("c/store/recent/batches/000000/000/003")).unwrap();
    shell.run("anchor found -c c --lost").succeeds();
    site.nodes().iter().for_each(|name| site.start(name));
    assert_stores_the_next(&site);
    wait_until_merged_past_the_gap(&site);
    stop();

    shell.write("c/store/kept/blocks/000000/000/001/part-000000", "damaged");
    shell.run("anchor found -c c --lost").fails_with("kept/blocks/000000/000/001");
}

fn wait_until_merged_past_the_gap(site: &Site) {
    let history = Cluster::open(&site.shell.path("c")).unwrap().history().unwrap();
    eventually("the keeper gets past the gap", || {
        let policy = Runtime::new().unwrap().block_on(history.current()).unwrap().policy;
        policy.merged() == policy.newest_run().base
    });
}

#[test]
fn a_damaged_newest_edition_costs_at_most_its_own_command() {
    for way_on in ["restore -c c b", "restore -c c", "anchor found -c c --lost"] {
        let site = Site::running(SMALL);
        let shell = &site.shell;
        let kept = || {
            let history = Cluster::open(&shell.path("c")).unwrap().history().unwrap();
            Runtime::new().unwrap().block_on(history.current()).unwrap()
        };
        site.pay(3);
        shell.run("pin -c c --batch 1").succeeds();
        shell.run("pin -c c --batch 2").succeeds();
        site.wait_until_level();
        site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
        shell.run("backup -c c b --offline --last-saved-id 3").succeeds();
        let newest = Name::Policy(kept().edition);
        let is_copied = way_on.ends_with(" b") && shell.path(&format!("b/{newest}")).exists();
        for copy in ["", ".1"] {
            shell.write(&format!("c/store/{newest}{copy}"), "damaged");
        }

        shell.run(way_on).succeeds();
        let policy = kept().policy;
        assert_eq!(policy.holds().next().unwrap().0, 1);
        let keep_ms = if is_copied { Policy::DEFAULT_KEEP_MS } else { Policy::KEEP_ALL_MS };
        assert_eq!(policy.keep_ms(), keep_ms);
        site.nodes().iter().for_each(|name| site.start(name));
        assert_stores_the_next(&site);
        shell.run("check c --store").succeeds();
    }
}
