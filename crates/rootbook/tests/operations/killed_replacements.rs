//! Each form of `anchor found --lost`, killed at each step and repeated.

use std::fs;

use rootbook_ledger::{Content, Slot};
use rustix::process::Signal;

use crate::site::Site;
use crate::stores::{ALONE, assert_all_name_one_open_anchor, kill_at_each_step, last_slot};

/// At batch 2. The copy `early` of its anchor ends at batch 1.
fn stopped_with_an_anchor_apart() -> Site {
    let site = Site::running(&format!("{ALONE} --store c/first --anchor c/apart"));
    site.pay(1);
    site.copy("c/apart", "early");
    site.pay(1);
    site.wait_until_stored();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site
}

fn remove(site: &Site, folder: &str) {
    fs::remove_dir_all(site.shell.path(folder)).unwrap();
}

/// Like wrong keys, this fails at once, where a missing folder is waited for.
fn ruin(site: &Site, folder: &str) {
    remove(site, folder);
    site.shell.write(folder, "not a folder");
}

/// Gives `check` the next anchor's founding slot.
fn assert_any_kill_is_made_good(site: &Site, flags: &str, check: impl Fn(Slot)) {
    let shell = &site.shell;
    let line = format!("anchor found -c c --lost {flags}");
    kill_at_each_step(shell, &line, || {
        assert_eq!(shell.run(&format!("{line} --json")).json(0)["generation"], 2);
        assert_all_name_one_open_anchor(shell);
        check(last_slot(shell, "c"));
        site.copy("before/exchange/store.toml", "c/exchange/store.toml");
        assert_eq!(last_slot(shell, "c").content, Content::Closing);
    });
}

/// It once stayed open, so machines that were put back signed a second header through it.
#[test]
fn a_shortened_anchor_is_closed_and_its_end_is_not_taken_for_the_ledgers() {
    let site = stopped_with_an_anchor_apart();
    remove(&site, "c/apart");
    site.rename("early", "c/apart");
    let flags = format!("--lacks {}", last_slot(&site.shell, "c").number + 1);
    assert_any_kill_is_made_good(&site, &flags, |founding| assert_eq!(founding.newest(), None));
}

/// The repeat once took its own closing for the loss of the next anchor, and forgot every batch.
#[test]
fn a_sound_anchor_that_leaves_with_a_lost_store_passes_on_what_it_knew() {
    let site = stopped_with_an_anchor_apart();
    ruin(&site, "c/first");
    assert_any_kill_is_made_good(&site, "--gone c/first --store c/second", |founding| {
        assert_eq!(founding.newest().map(|it| it.batch.0), Some(2));
    });
}

/// It was once refused, since the anchor was sound and the store answered.
#[test]
fn an_emptied_store_is_replaced_though_its_anchor_is_sound() {
    let site = stopped_with_an_anchor_apart();
    ["forever", "kept", "recent"].iter().for_each(|it| remove(&site, &format!("c/first/{it}")));
    site.shell.run("anchor found -c c --lost --store c/second --anchor c/apart").succeeds();
    assert_eq!(last_slot(&site.shell, "c").newest().map(|it| it.batch.0), Some(2));
    site.shell.run("totals -c c --offline --batch 2").succeeds();
}

#[test]
fn a_folder_that_was_put_back_gives_up_the_next_anchor_only_if_that_is_gone() {
    let site = stopped_with_an_anchor_apart();
    let shell = &site.shell;
    site.copy_cluster("before");
    let from_the_old_folder = |flags: &str| {
        for file in ["exchange/store.toml", "ledger-1/node.toml", "prover-1/node.toml"] {
            site.copy(&format!("before/{file}"), &format!("c/{file}"));
        }
        shell.run(&format!("anchor found -c c {flags}"))
    };
    from_the_old_folder("--anchor second").succeeds();
    from_the_old_folder("--lost --anchor third").fails_with("/second`");
    ruin(&site, "second");
    from_the_old_folder("--lost --anchor third").fails_with("may still have the next anchor");
    from_the_old_folder("--lost --gone second --anchor third").succeeds();
    from_the_old_folder("--lost --gone second --anchor fourth").fails_with("/third`");
}
