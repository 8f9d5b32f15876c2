//! Naming the store, and founding, moving and replacing the anchor in it.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::process::Command;

use rootbook_admin::Cluster;
use rootbook_io::ReadOnlyDisk;
use rootbook_ledger::{Content, Slot, kept_tip};
use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::upgrade::founded_by_the_release;

pub const ALONE: &str = "--ledgers 1 --provers 1 --relays 0 --auditors 1 --slice-bits 0";

pub fn stop_ledger(site: &Site) {
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
}

pub fn start_ledger(site: &Site) {
    LEDGERS.iter().for_each(|name| site.start(name));
}

pub fn wait_until_ledger_says(site: &Site, words: &str) {
    eventually(&format!("every ledger node says {words:?}"), || {
        site.status()[..3].iter().all(|node| node["detail"].to_string().contains(words))
    });
}

pub fn last_slot(shell: &Shell, cluster: &str) -> Slot {
    let anchor = Cluster::open(&shell.path(cluster)).unwrap().anchor().unwrap();
    Runtime::new().unwrap().block_on(anchor.last(0)).unwrap()
}

pub fn wait_for_checkpoints(site: &Site, slot: u64) {
    for name in LEDGERS {
        let data = ReadOnlyDisk::unlocked(&site.shell.path(&format!("c/{name}/data")));
        eventually("its checkpoint knows of the slot", || {
            kept_tip(&data).unwrap().is_some_and(|it| it.slot >= slot)
        });
    }
}

/// Stopped, with a checkpoint that knows of a slot which the copy `early-store` lacks.
fn stopped_after_a_checkpoint() -> Site {
    let site = Site::running(SMALL);
    site.copy("c/store", "early-store");
    site.pay(1);
    wait_for_checkpoints(&site, last_slot(&site.shell, "c").number);
    stop_ledger(&site);
    site
}

/// Kills `line` before each file is synced or named, each time on a new copy of `c`, and then calls `check`.
fn kill_at_each_file(shell: &Shell, line: &str, check: impl Fn()) {
    kill_at_files(shell, line, false, check);
}

/// [`kill_at_each_file`], but only at the last of the many alike with which a store is tried.
pub fn kill_at_each_step(shell: &Shell, line: &str, check: impl Fn()) {
    kill_at_files(shell, line, true, check);
}

fn kill_at_files(shell: &Shell, line: &str, skips_trials: bool, check: impl Fn()) {
    let script = |text: &str| {
        Command::new("sh").args(["-c", text, THIS_BUILD]).current_dir(shell.path("")).output()
    };
    fs::rename(shell.path("c"), shell.path("before")).unwrap();
    // So that each copy passes for the original.
    assert!(script("find before -name births -delete").unwrap().status.success());
    let run_traced = |flags: String| {
        assert!(script("rm -rf c && cp -a before c").unwrap().status.success());
        script(&format!("exec strace -f -o calls {flags} \"$0\" {line}")).unwrap()
    };
    // strace counts each kind of call by itself.
    for call in ["fdatasync", "linkat", "/^rename"] {
        let mut is_trial = Vec::new();
        if skips_trials {
            run_traced(format!("-y -qq -e trace={call}"));
            is_trial.extend(shell.read("calls").lines().map(|it| it.contains("/check/")));
        }
        for nth in (1..).filter(|nth| is_trial.get(nth - 1..nth + 1) != Some(&[true; 2])) {
            let ran =
                run_traced(format!("-e trace={call} -e inject={call}:signal=KILL:when={nth}"));
            if let Some(code) = ran.status.code() {
                assert!(code == 0 && nth > 1, "{ran:?}");
                break;
            }
            check();
        }
    }
}

pub fn assert_all_name_one_open_anchor(shell: &Shell) {
    let section = |file| shell.read(file).parse::<toml::Table>().unwrap()["store"].clone();
    assert_eq!(section("c/ledger-1/node.toml"), section("c/exchange/store.toml"));
    assert_eq!(last_slot(shell, "c").content, Content::Founding);
}

#[test]
fn the_default_store_moves_with_the_cluster_folder_and_is_found_from_a_linked_node() {
    let (first, shell) = (Shell::with_cluster(ALONE), Shell::new());
    fs::rename(first.path("c"), shell.path("c")).unwrap();
    fs::rename(shell.path("c/ledger-1"), first.path("volume")).unwrap();
    symlink(first.path("volume"), shell.path("c/ledger-1")).unwrap();
    let site = Site::run_by(THIS_BUILD, shell);
    site.assert_sound();
    assert_eq!(last_slot(&site.shell, "c").newest().unwrap().batch, 1);
}

#[test]
fn a_node_that_is_copied_out_keeps_its_store_and_a_copy_of_the_whole_folder_has_its_own() {
    let site = Site::running(ALONE);
    site.stop("ledger-1", Signal::TERM);
    site.rename("c/ledger-1", "out");
    site.start("../out");
    site.pay(1);
    site.stop("../out", Signal::TERM);

    site.copy_cluster("copy");
    site.pass_for_a_snapshot("copy/store");
    site.copy("out", "copy/ledger-1");
    site.start("../copy/ledger-1");
    site.pay(1);
    let newest = |cluster| last_slot(&site.shell, cluster).newest().unwrap().batch.0;
    assert_eq!(["c", "copy"].map(newest), [1, 2]);
}

#[test]
fn an_anchor_may_be_apart_from_the_store_and_neither_place_takes_a_second_ledger() {
    let site = Site::running(&format!("{ALONE} --store slow --anchor quick"));
    site.assert_sound();
    let has = |path| site.shell.path(path).exists();
    assert!(has("quick/anchor") && !has("slow/anchor") && !has("c/store"));
    for flags in ["--store slow", "--store quick", "--anchor slow"] {
        let init = site.shell.run(&format!("init d --genesis books.csv {flags}"));
        init.fails_with("another ledger's store");
    }
    let said = site.shell.run("init e --genesis books.csv --anchor e/apart").succeeds();
    assert!(said.contains("\n  anchor  e/apart\n"), "{said}");
}

#[test]
fn servers_on_several_machines_are_refused_a_folder() {
    let hosts = "--hosts ledger=a.invalid,ledger=b.invalid,127.0.0.1";
    let shell = Shell::with_cluster(SMALL);
    for store in ["", "--store shared"] {
        let init = shell.run(&format!("init d --genesis books.csv {hosts} {store}"));
        init.fails_with("Name a bucket");
    }
    let files =
        || ["exchange/roster.toml", "ledger-2/key.pem"].map(|it| shell.read(&format!("c/{it}")));
    let before = files();
    for line in [
        "ledger add -c c --at a.invalid:7000",
        "relay add -c c --at a.invalid:7000",
        "move -c c relay-1 --to a.invalid:7000",
        "move -c c ledger-2 --to a.invalid:7000",
    ] {
        shell.run(line).fails_with("rootbook anchor found -c c --store s3://");
    }
    assert_eq!(files(), before);

    let older = founded_by_the_release(&format!("{SMALL} {hosts}"));
    older.run("upgrade -c c").fails_with("Name a bucket");
    assert!(!older.path("c/store").exists());
}

#[test]
fn a_node_names_the_upgrade_which_keeps_the_operators_text() {
    let shell = founded_by_the_release(SMALL);
    let file = "c/ledger-1/node.toml";
    let own = shell.read(file) + "\n# Ours.\n[settings]\ncheckpoint_ms = 1_000  # no sooner";
    shell.write(file, &own);
    shell.run("node c/ledger-1").fails_with("`rootbook upgrade -c DIR`");
    shell.run("anchor found -c c").fails_with("rootbook upgrade -c c");

    let said = shell.run("upgrade -c c").succeeds();
    assert!(said.contains("Wrote c/relay-1/node.toml"), "{said}");
    let text = shell.read(file);
    let [start, end] = ["[store]", "[machine]"].map(|header| text.find(header).unwrap());
    assert_eq!([&text[..start], &text[end..]].concat(), own);
    assert!(!last_slot(&shell, "c").knows_all);

    assert_eq!(shell.run("upgrade -c c --store c/store --json").json(0)["written"], json!([]));
    shell.run("upgrade -c c --store other").fails_with("`rootbook anchor found` moves it");
}

#[test]
fn an_upgrade_that_is_killed_is_finished_by_the_next() {
    let shell = founded_by_the_release(ALONE);
    kill_at_each_file(&shell, "upgrade -c c", || {
        assert_eq!(shell.run("upgrade -c c --json").json(0)["generation"], 1);
        assert_all_name_one_open_anchor(&shell);
    });
}

#[test]
fn a_move_of_the_anchor_that_is_killed_is_finished_by_the_next() {
    let site = Site::running(ALONE);
    site.pay(1);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let shell = &site.shell;
    let line = "anchor found -c c --store c/next";
    kill_at_each_file(shell, line, || {
        assert_eq!(shell.run(&format!("{line} --json")).json(0)["store"], "c/next");
        assert_all_name_one_open_anchor(shell);
        assert_eq!(last_slot(shell, "c").newest().unwrap().batch, 1);
        site.copy("before/exchange/store.toml", "c/exchange/store.toml");
        assert_eq!(last_slot(shell, "c").content, Content::Closing);
    });
}

#[test]
fn an_upgrade_never_founds_an_anchor_for_a_ledger_that_has_had_one() {
    let site = stopped_after_a_checkpoint();
    let shell = &site.shell;
    let assert_refused = || {
        shell.run("upgrade -c c").fails_with("anchor found --lost");
        assert!(!shell.path("c/store/anchor").exists());
    };
    site.rename("c/store/anchor", "anchor");
    assert_refused();
    fs::remove_file(shell.path("c/exchange/store.toml")).unwrap();
    assert_refused();
    for file in LEDGERS.map(|name| format!("c/{name}/node.toml")) {
        let mut config: toml::Table = shell.read(&file).parse().unwrap();
        config.remove("store").unwrap();
        shell.write(&file, config.to_string());
    }
    assert_refused();

    site.rename("anchor", "c/store/anchor");
    shell.run("upgrade -c c").succeeds();
    start_ledger(&site);
    site.assert_sound();
}

#[test]
fn an_anchor_is_given_up_only_if_it_is_lost_and_the_operator_says_so() {
    let site = stopped_after_a_checkpoint();
    let shell = &site.shell;
    shell.run("anchor found -c c --lost").fails_with("the anchor is not lost");
    site.rename("c/store", "lost");
    shell.run("anchor found -c c").fails_with("add --lost");
    site.rename("early-store", "c/store");
    shell.run("anchor found -c c").fails_with("emptied or put back");

    assert_eq!(shell.run("anchor found -c c --lost --json").json(0)["generation"], 2);
    assert!(!last_slot(shell, "c").knows_all);
    start_ledger(&site);
    site.assert_sound();
    shell.run("anchor found -c c").fails_with("first stop ledger-1, ledger-2, ledger-3");
}

#[test]
fn nodes_that_still_name_the_closed_anchor_say_so() {
    let site = stopped_after_a_checkpoint();
    let copy_configurations = |from: &str| {
        for name in LEDGERS {
            site.copy(&format!("{from}/{name}/node.toml"), &format!("c/{name}/node.toml"));
        }
    };
    site.copy_cluster("old");
    site.shell.run("anchor found -c c --store next").succeeds();
    site.copy_cluster("new");
    copy_configurations("old");
    start_ledger(&site);
    eventually("a node names the file", || {
        site.status().iter().any(|node| node["detail"].to_string().contains("node.toml"))
    });
    stop_ledger(&site);

    copy_configurations("new");
    start_ledger(&site);
    site.assert_sound();
}

#[test]
fn the_status_and_the_gauge_name_an_anchor_that_is_away_and_all_resumes_with_it() {
    let site = Site::running(SMALL);
    let cluster = Cluster::open(&site.shell.path("c")).unwrap();
    let wait_for_gauge = |value: &str| {
        eventually(&format!("the gauge is {value}"), || {
            let scrape = async {
                let peer = cluster.transport().unwrap().peer("ledger-1");
                peer.get("/metrics").send().await.unwrap().bytes(1 << 20).await.unwrap()
            };
            let text = Runtime::new().unwrap().block_on(scrape);
            String::from_utf8_lossy(&text).contains(&format!("\nrootbook_anchor_failing {value}"))
        });
    };
    site.rename("c/store", "unmounted");
    // The uploader may notice first.
    wait_until_ledger_says(&site, "the anchor cannot be used");
    wait_until_ledger_says(&site, "no store is there");
    assert!(site.shell.run("status -c c").stdout.contains("the anchor cannot be used"));
    wait_for_gauge("1");

    site.rename("unmounted", "c/store");
    site.assert_sound();
    wait_for_gauge("0");
}

#[test]
fn check_finds_a_store_that_was_cut_put_back_or_removed() {
    let site = stopped_after_a_checkpoint();
    for name in site.nodes().iter().filter(|name| !LEDGERS.contains(&name.as_str())) {
        site.stop(name, Signal::TERM);
    }
    let shell = &site.shell;
    let finds = |words: &str| {
        let found = shell.run("check c --json").json(1);
        assert_eq!(found["damage"][0]["node"], "store");
        assert!(found["damage"][0]["problem"].to_string().contains(words), "{found}");
    };
    shell.run("check c").succeeds();
    shell.write("c/store/anchor/000000000000.log", "");
    shell.write("c/store/anchor/000000000000.spare", "");
    finds("the store is damaged");
    fs::remove_dir_all(shell.path("c/store")).unwrap();
    finds("no store is there");
    site.rename("early-store", "c/store");
    finds("lacks slot");
}

#[test]
fn a_damaged_ledger_id_is_not_called_another_ledgers() {
    let shell = Shell::with_cluster(ALONE);
    shell.write("c/store/ledger-id", "");
    shell.run("anchor found -c c").fails_with("`ledger-id` is damaged");
    shell.run("anchor found -c c --store c/next").succeeds();
}

fn backed_up_and_lost() -> Site {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_level();
    site.shell.run("backup -c c books").succeeds();
    site.lose_ledger("old");
    site
}

#[test]
fn a_restore_in_a_copy_says_that_it_uses_the_old_folders_store() {
    let site = backed_up_and_lost();
    let shell = &site.shell;
    site.copy_cluster("copy");
    fs::remove_dir_all(shell.path("copy/store")).unwrap();
    let said = shell.run("restore -c copy books").succeeds();
    assert!(said.contains("/c/store`: the ledger goes on using that store"), "{said}");
}

/// With a store that is a folder, `restore` runs where the service's own files are.
#[test]
fn a_restore_by_root_gives_new_data_to_the_owner_of_the_nodes_folder() {
    let site = backed_up_and_lost();
    let node = site.shell.path("c/ledger-1");
    fs::create_dir(&node).unwrap();
    let _only_root_can = chown(&node, Some(1234), Some(1234));
    site.shell.run("restore -c c books").succeeds();
    let owner = |part: &str| fs::metadata(node.join(part)).unwrap().uid();
    assert_eq!(["data", "data/raft", "data/segments"].map(owner), [owner(""); 3]);
}

/// The repeat once took its own closing of the anchor for the loss of the next.
#[test]
fn a_repeated_replacement_of_a_store_keeps_what_the_anchor_knew() {
    let site = Site::running(&format!("{ALONE} --store first --anchor apart"));
    let shell = &site.shell;
    site.pay(2);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(shell.path("first")).unwrap();
    shell.write("first", "not a folder");
    site.copy("c", "before");
    let line = "anchor found -c c --lost --gone first --store second --anchor apart";
    shell.run(line).succeeds();

    // As if it had been killed just after the closing.
    fs::remove_dir_all(shell.path("apart/generation-2")).unwrap();
    fs::remove_dir_all(shell.path("c")).unwrap();
    site.rename("before", "c");
    shell.run(line).succeeds();
    assert_eq!(last_slot(shell, "c").newest().map(|it| it.batch.0), Some(2));
}
