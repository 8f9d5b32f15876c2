//! What a restore takes in, and what becomes of those who come late or run on.

use std::fs;
use std::io::Write;

use rootbook_objects::S3Server;
use rustix::process::Signal;

use crate::from_the_store::stream;
use crate::lost_majority::{kill, on_machines};
use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site};

/// It once signed its roster on the old one, and so admitted the stolen key again.
#[test]
fn an_old_copy_of_the_folder_learns_from_the_store_who_was_shut_out() {
    let server = S3Server::start();
    let site = on_machines(&server, "");
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    site.copy_cluster("copy");
    let has_desk =
        |cluster| shell.read(&format!("{cluster}/exchange/roster.toml")).contains("\"desk\"");
    assert!(has_desk("copy"));
    shell.run("desk remove -c c --stolen").succeeds();
    let objects = server.location("main").objects(&server.access()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let newest = rootbook_protocol::Digest::of(shell.read("c/exchange/roster.toml").as_bytes());
    eventually("the store has the roster", || {
        let names = runtime.block_on(objects.list("forever/rosters/", None, 100)).unwrap();
        names.iter().any(|name| name.contains(&newest.to_string()))
    });
    eventually("the store has the record", || {
        runtime.block_on(objects.list("forever/control/", None, 100)).unwrap().len() == 2
    });
    shell.run("backup -c c backup").succeeds();
    site.nodes().iter().for_each(|name| kill(&site, &[name]));

    let roster = shell.read("copy/exchange/roster.toml");
    shell.run("restore -c copy --drill").succeeds();
    assert_eq!(shell.read("copy/exchange/roster.toml"), roster);

    let empty = |folder: &str| {
        for name in runtime.block_on(objects.list(folder, None, 100)).unwrap() {
            runtime.block_on(objects.remove(&name)).unwrap();
        }
    };
    // The anchor loses the record, so only the store can tell.
    empty("control/");
    shell.run("restore -c copy --drill").succeeds();

    // Only the stored roster shows that a record is missing.
    ["forever/control/", "forever/traces-of-control/"].into_iter().for_each(empty);
    site.copy("copy", "refused");
    shell.run("restore -c refused --drill").fails_with("it is an old copy");
    assert_eq!(shell.read("refused/exchange/roster.toml"), roster);
    for _ in 0..2 {
        shell.run("restore -c refused").fails_with("it is an old copy");
    }
    shell.run("restore -c c --drill").succeeds();
    shell.run("restore -c copy backup --drill").succeeds();

    // Here only the backup can tell.
    ["rosters/", "forever/rosters/", "forever/traces-of-rosters/"].into_iter().for_each(empty);
    shell.run("restore -c copy backup").succeeds();
    assert_eq!(shell.read("copy/trust.json"), shell.read("c/trust.json"));
    assert!(!has_desk("copy"));
}

#[test]
fn a_spooled_files_name_settles_its_decimal_mark() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    ["relay-1", "prover-1", "auditor-1"].iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for (id, mark) in [(1, "point"), (2, "comma")] {
        let file = format!("{id}.{mark}.csv");
        shell.write(&file, "account;asset;change\nkim;BTC;1,234\n");
        shell.run(&format!("submit -c c {file} --id {id} --decimal-mark {mark}")).succeeds();
    }
    site.lose_ledger("lost");
    site.unstore_after(0);
    let restored = shell.run("restore -c c --batch 1.point.csv --batch 2.comma.csv --json");
    assert_eq!(restored.json(0)["batch"], 2);
}

#[test]
fn a_node_with_no_data_joins_though_the_store_no_longer_keeps_its_entries() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    site.lose_ledger("lost");
    shell.run("restore -c c --no-data").succeeds();
    site.copy("c/ledger-3/data", "unstarted");
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    kill(&site, &["ledger-3"]);
    stream(&site, 2..=170);
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the floor rises", || shell.run("retention -c c --json").json(0)["from"] != 0);

    fs::remove_dir_all(shell.path("c/ledger-3/data")).unwrap();
    site.rename("unstarted", "c/ledger-3/data");
    site.start("ledger-3");
    site.assert_sound();
}

#[test]
fn a_stream_that_tells_of_stored_ids_ends_once_its_key_is_replaced() {
    let site = Site::running(SMALL);
    let (stream, mut input) = site.shell.start_piped("stream -c c --after 0 --stored --json");
    let row = r#"{"account":"kim","asset":"BTC","change":"1"}"#;
    writeln!(input, "{{\"open\":1}}\n{row}\n{{\"close\":1,\"rows\":1}}").unwrap();
    while !stream.next_line().contains("\"saved\"") {}
    site.set_saved(1);
    site.wait_until_stored();
    site.lose_ledger("lost");
    site.shell.run("restore -c c").succeeds();
    assert_ne!(stream.wait(), Some(0));
}

/// `signing-key use` is confirmed, and then every ledger disk is lost.
fn lost_with_a_handover_due() -> Site {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.pay(1);
    site.shell.run("signing-key add -c c").succeeds();
    site.stop("ledger-1", Signal::TERM);
    site.start("ledger-1");
    site.shell.run("signing-key use -c c").succeeds();
    // The change is then no longer the anchor's last result.
    site.shell.run("outcome -c c --id 9");
    site.wait_until_stored();
    site.stop("ledger-1", Signal::KILL);
    fs::remove_dir_all(site.shell.path("c/ledger-1/data")).unwrap();
    site
}

#[test]
fn the_first_batch_after_a_restore_makes_the_handover_that_was_due() {
    let site = lost_with_a_handover_due();
    site.shell.run("restore -c c").succeeds();
    site.start("ledger-1");
    site.pay(2);
    assert_eq!(site.shell.run("signing-key retire -c c --json").json(0)["last_batch"], 2);
}

#[test]
fn no_batch_hands_over_to_a_key_that_was_lost_with_the_ledger() {
    let site = lost_with_a_handover_due();
    for folder in ["offline", "ledger-1"] {
        fs::remove_file(site.shell.path(&format!("c/{folder}/signing-key-2.pem"))).unwrap();
    }
    site.shell.run("restore -c c").succeeds();
    site.start("ledger-1");
    site.pay(2);
    site.assert_sound();
}
