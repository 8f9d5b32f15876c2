//! Raising the most rows in a batch, on a ledger that runs.

use rustix::process::Signal;
use serde_json::json;

use crate::shell::Ran;
use crate::site::{LEDGERS, SMALL, Site};

/// As every batch does, it pays kim 1.
pub fn submit_rows(site: &Site, id: u64, rows: u32) -> Ran {
    let others = String::from_iter((1..rows).map(|account| format!("{account},XRP,1\n")));
    site.shell.write("large.csv", format!("account,asset,change\nkim,BTC,1\n{others}"));
    site.shell.run(&format!("submit -c c large.csv --id {id} --json"))
}

#[test]
fn the_limit_rises_once_every_node_is_sized_for_it() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.copy_cluster("copy");
    let mut waiting = vec!["ledger-1", "ledger-2", "ledger-3", "prover-1"];
    while let Some(&next) = waiting.last() {
        let refused = shell.run("max-rows -c c 200000 --json").json(1);
        assert_eq!(refused["max_rows"], 100_000);
        assert_eq!(refused["to_restart"], json!(waiting));
        site.stop(next, Signal::TERM);
        site.start(next);
        site.wait_until_level();
        waiting.pop();
    }
    assert_eq!(shell.run("max-rows -c c 200000 --json").json(0)["max_rows"], 200_000);
    shell.run("max-rows -c c 200000").succeeds();
    shell.run("max-rows -c c 150000").fails_with("cannot fall");
    shell.run("max-rows -c c 1000001").fails_with("no ledger takes more");
    assert_eq!(shell.run("max-rows -c copy --json").json(0)["max_rows"], 200_000);
    assert!(shell.read("copy/exchange/exchange.toml").contains("max_rows = 200000"));
    site.assert_sound();
}

#[test]
fn a_raised_limit_outlives_a_crash_and_a_restore_from_an_older_folder() {
    let site = Site::running(&format!("{SMALL} --max-rows 10"));
    let shell = &site.shell;
    let old_terms = shell.read("c/exchange/exchange.toml");
    submit_rows(&site, 1, 20).json(1);
    shell.run("max-rows -c c 20 --now").succeeds();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().for_each(|name| site.start(name));
    submit_rows(&site, 1, 21).json(1);
    assert_eq!(submit_rows(&site, 1, 20).json(0)["batch"], 1);
    site.set_saved(1);
    site.assert_sound();
    site.wait_until_stored();

    site.lose_ledger("old");
    shell.write("c/exchange/exchange.toml", old_terms);
    shell.run("restore -c c").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    assert_eq!(shell.run("max-rows -c c --json").json(0)["max_rows"], 20);
    assert_eq!(submit_rows(&site, 1, 20).json(0)["batch"], 1);
}

#[test]
fn a_raised_limit_outlives_a_moved_store_and_a_lost_anchor() {
    let site = Site::running(&format!("{SMALL} --max-rows 10"));
    let shell = &site.shell;
    let old_terms = shell.read("c/exchange/exchange.toml");
    shell.run("max-rows -c c 20 --now").succeeds();
    assert_eq!(submit_rows(&site, 1, 20).json(0)["batch"], 1);
    site.set_saved(1);
    site.wait_until_stored();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    shell.run("anchor found -c c --store next --anchor apart").succeeds();

    shell.write("c/exchange/exchange.toml", old_terms);
    std::fs::remove_dir_all(shell.path("apart")).unwrap();
    shell.run("anchor found -c c --lost --anchor another --gone apart").succeeds();
    shell.run("restore -c c").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    assert_eq!(submit_rows(&site, 1, 20).json(0)["batch"], 1);
    assert_eq!(shell.run("max-rows -c c --json").json(0)["max_rows"], 20);
    shell.run("check c --store").succeeds();
}
