//! Backups and restores that meet a fault, or what an earlier run or ledger has left.

use std::collections::BTreeSet;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_exchange::{Batch, Changes, Exchange, Outcome};
use rootbook_protocol::{BatchId, BatchNumber, Cosignature};
use rootbook_rpc::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

use crate::backup::{
    back_up, damage, last_saved, restore, resume, with_batches_only_in_a_log, with_stale_backup,
};
use crate::other_ledgers::assert_refuses;
use crate::released;
use crate::shell::{Ran, Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

fn remove(site: &Site, name: &str) {
    let path = site.shell.path(name);
    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
}

/// No file can be written where a folder stands.
fn block(site: &Site, name: &str) {
    fs::create_dir(site.shell.path(name)).unwrap();
}

fn stop(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
}

/// With a short wait for what nobody has, which followers that have just started may also outlast.
fn restore_briefly(site: &Site, flags: &str) -> Ran {
    let mut ran = None;
    eventually("every follower has answered", || {
        !ran.insert(restore(site, &format!("{flags} --timeout 4")))
            .stderr
            .contains("Start what is down")
    });
    ran.unwrap()
}

#[test]
fn a_backup_whose_disk_takes_no_more_fails_and_stays_whole() {
    let site = with_stale_backup();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "calls", "-e", "inject=/^link:error=ENOSPC", THIS_BUILD]);
    strace.args(["backup", "-c", "c", "b"]).current_dir(site.shell.path(""));
    let ran = strace.output().expect("this test needs strace");
    assert_eq!(ran.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&ran.stderr).contains("is full"), "{ran:?}");
    assert_eq!(site.shell.run("backup b --verify --json").json(0)["batch"], 1);
    assert_eq!(back_up(&site), 3);
}

#[test]
fn a_backup_mends_what_its_newest_root_rests_on_and_when_asked_all_else() {
    let site = Site::running(SMALL);
    site.pay(1);
    let rows = Vec::from_iter((0..300).map(|asset| format!("kim,A{asset},1")));
    site.shell.submit(BatchId(2), &rows.join("\n")).json(0);
    back_up(&site);
    for (file, flags) in [
        ("b/forever/assets/00302", ""),
        ("b/kept/snapshots/000000/000/000/part-000000", ""),
        ("b/recent/batches/000000/000/001", ""),
        ("b/recent/batches/000000/000/002", ""),
        ("b/forever/assets/00002", " --mend"),
    ] {
        damage(&site, file);
        site.shell.run("backup b --verify").fails_with("cannot be used");
        site.shell.run(&format!("backup -c c b{flags}")).succeeds();
        site.shell.run("backup b --verify").succeeds();
    }
}

/// A node writes a header before its batch's file, and may die between the two.
#[test]
fn a_header_without_its_batch_is_not_signed_again() {
    let site = with_stale_backup();
    stop(&site, &["relay-1", "prover-1"]);
    site.pay(1);
    let file = "data/archive/000000000004.batch";
    eventually("it is archived", || site.shell.path(&format!("c/ledger-1/{file}")).exists());
    site.lose_ledger("old");
    site.unstore_after(1);
    for lost in [&format!("old/ledger-1/{file}"), "old/ledger-1/data/raft", "c/exchange/seen"] {
        remove(&site, lost);
    }
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    site.rename("old/ledger-1", "c/ledger-1");
    restore_briefly(&site, "--last-saved-id 3").fails_with("ledger-1's disk knows of batch 4");
    site.shell.write("4.csv", "account,asset,change\nkim,BTC,1\n");
    resume(&site, "--batch 4.csv");
}

#[test]
fn a_restarted_relay_shows_a_header_whose_batch_it_has_lost() {
    let site = with_stale_backup();
    stop(&site, &["prover-1", "auditor-1", "relay-1"]);
    site.lose_ledger("old");
    site.unstore_after(1);
    for lost in ["c/relay-1/data/archive/000000000003.batch", "c/exchange/seen"] {
        remove(&site, lost);
    }
    site.lose_last_batches();
    site.start("relay-1");
    site.shell.wait_for_node("relay-1", "stale", Some(BatchNumber(2)));
    restore_briefly(&site, "--absent prover-1,auditor-1").fails_with("relay-1 knows of batch 3");
}

#[test]
fn a_second_run_takes_nothing_on_the_first_runs_word() {
    let site = with_batches_only_in_a_log();
    remove(&site, "c/exchange/seen");
    remove(&site, "c/ledger-2/secret-check");
    block(&site, "c/ledger-2/secret-check");
    restore(&site, &last_saved(&site, 5)).fails_with("secret-check");
    remove(&site, "c/ledger-2/secret-check");
    let restored = restore(&site, &last_saved(&site, 4)).json(0);
    assert_eq!((&restored["id"], &restored["ids_only_in_log"]), (&json!(4), &json!([4])));
}

#[test]
fn a_second_run_has_the_batches_of_a_disk_that_the_first_has_set_aside() {
    let site = with_batches_only_in_a_log();
    remove(&site, "c/ledger-2/cert.pem");
    block(&site, "c/ledger-2/cert.pem");
    restore(&site, "").fails_with("cert.pem");
    // As if it had been killed before any node had its new data.
    for name in ["c/ledger-2/cert.pem", "c/ledger-1/data", "c/ledger-2/data"] {
        remove(&site, name);
    }
    resume(&site, "");
    assert!(site.shell.list("c").iter().all(|name| !name.starts_with(".restoring")));
}

#[test]
fn a_run_trusts_no_copy_that_a_killed_one_has_left() {
    let site = with_stale_backup();
    let followers = ["relay-1", "prover-1", "auditor-1"];
    stop(&site, &followers);
    site.wait_until_stored();
    stop(&site, &LEDGERS);
    site.snapshot_store();
    site.nodes().iter().for_each(|name| site.start(name));
    site.wait_until_level();
    stop(&site, &followers);
    // A sound batch 4, which only the killed run's folder has.
    site.pay(1);
    site.wait_until_stored();
    site.lose_ledger("old");
    for copy in ["c/.restoring/copy/data", "c/.restoring.discarded/copy"] {
        fs::create_dir_all(site.shell.path(copy)).unwrap();
        site.copy("old/ledger-1/data/archive", copy);
        site.copy("c/store", copy);
    }
    site.put_store_back();
    remove(&site, "c/exchange/seen");
    site.set_saved(3);
    followers.iter().for_each(|name| site.start(name));
    resume(&site, "");
}

#[test]
fn a_run_removes_the_drafts_that_a_killed_one_has_left() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    for place in ["c/ledger-1", "c/ledger-2/data"] {
        let draft = format!("{place}/.draft-of-rootbook-killed/segments");
        fs::create_dir_all(site.shell.path(&draft)).unwrap();
    }
    restore(&site, "").json(0);
    let names = ["c/ledger-1", "c/ledger-2", "c/ledger-2/data"].map(|it| site.shell.list(it));
    let is_left = |name: &String| name.starts_with(".draft") || name.starts_with("data.old");
    assert!(!names.iter().flatten().any(is_left), "{names:?}");
}

#[test]
fn a_disk_with_another_history_is_named_and_then_forgotten() {
    let site = with_stale_backup();
    stop(&site, &["relay-1", "prover-1"]);
    site.snapshot_store();
    site.shell.submit(BatchId(4), "eve,BTC,9").json(0);
    let file = site.shell.path("c/ledger-1/data/archive/000000000004.batch");
    eventually("it is archived", || file.exists());
    site.lose_ledger("away");
    site.put_store_back();
    remove(&site, "c/exchange/seen");
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    resume(&site, "");
    site.assert_sound();
    site.lose_ledger("old");

    site.unstore_after(1);
    site.rename("away/ledger-1", "c/ledger-1");
    restore_briefly(&site, "").fails_with("ledger-1's disk has another header for batch 4");
    remove(&site, "c/ledger-1");
    resume(&site, "");
}

#[test]
fn a_run_that_fails_between_the_exchanges_certificate_and_key_can_be_repeated() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    let certificate = site.shell.path("c/exchange/cert.pem");
    let before = fs::read(&certificate).unwrap();
    let run = site.shell.start("restore -c c b");
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    // No pause, since the key follows within two syncs.
    while fs::read(&certificate).unwrap() == before {
        assert!(std::time::Instant::now() < deadline, "the certificate was not replaced");
    }
    drop(run);
    resume(&site, "");
}

#[test]
fn lost_batches_whose_headers_nobody_kept_are_made_from_their_rows() {
    let site = with_stale_backup();
    stop(&site, &["relay-1", "prover-1"]);
    site.shell.submit(BatchId(7), "kim,BTC,1").json(0);
    let told = site.shell.submit(BatchId(9), "eve,ETH,2").json(0);
    site.lose_ledger("old");
    site.unstore_after(1);
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    site.shell.write("7.csv", "account,asset,change\nkim,BTC,1\n");
    site.shell.write("9.csv", "account,asset,change\neve,ETH,2\n");
    restore_briefly(&site, "--batch 9.csv --batch 9.csv").fails_with("not the rows");
    assert_eq!(restore(&site, "--batch 7.csv --batch 9.csv").json(0)["root"], told["root"]);
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.run("outcome -c c --id 7 --json").json(0)["batch"], 4);
    site.shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(5)));
}

#[test]
fn a_restored_folder_that_was_copied_over_an_old_one_is_refused() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    restore(&site, "").json(0);
    site.rename("c/ledger-1", "new");
    site.rename("old/ledger-1", "c/ledger-1");
    site.copy("new/.", "c/ledger-1");
    ["ledger-2", "ledger-3"].iter().for_each(|name| site.start(name));
    assert_refuses(&site, "ledger-1", "files from before the restore");
    remove(&site, "c/ledger-1/data");
    site.copy("new/.", "c/ledger-1");
    site.start("ledger-1");
    site.assert_sound();
    site.stop("ledger-1", Signal::KILL);
    site.start("ledger-1");
    site.assert_sound();
}

#[test]
fn an_earlier_release_refuses_a_restored_node_and_leaves_it_usable() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    restore(&site, "").json(0);
    LEDGERS.iter().for_each(|name| site.start_with(released::command(), name, |_| {}));
    LEDGERS.iter().for_each(|name| assert_eq!(site.wait_for_exit(name), Some(1)));
    assert!(site.shell.read("ledger-1.log").contains("unknown field `store`"));
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

/// Takes a stopped node's port. One whose queue is full answers nothing, as behind a cut.
pub fn silence(site: &Site, folder: &str) -> impl Sized + use<> {
    let config: toml::Table = site.shell.read(&format!("{folder}/node.toml")).parse().unwrap();
    let address = config["listen"].as_str().unwrap().parse().unwrap();
    let runtime = Runtime::new().unwrap();
    let _inside = runtime.enter();
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).and_then(|()| socket.bind(address)).unwrap();
    let port = socket.listen(1).unwrap().into_std().unwrap();
    let connect = || TcpStream::connect_timeout(&address, Duration::from_secs(1)).ok();
    (port, Vec::from_iter(std::iter::from_fn(connect)))
}

#[test]
fn a_ledger_node_that_is_out_of_reach_is_not_taken_for_stopped() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    let _cut = silence(&site, "old/ledger-2");

    restore(&site, "").fails_with("nothing answers at the address of ledger-2");
    assert_eq!(restore(&site, "--absent ledger-2").json(0)["batch"], 3);
}

fn restore_and_start(site: &Site) {
    restore(site, "").json(0);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
}

/// Any log may have been put back to before a rejection, so id 5 is stopped as id 4 is.
#[test]
fn a_put_needs_a_ticket_after_a_restore_though_every_log_survives() {
    let site = with_stale_backup();
    assert_eq!(site.shell.run("outcome -c c --id 4 --json").json(1)["outcome"], "rejected");
    stop(&site, &LEDGERS);
    let printed = site.shell.run("restore -c c b").succeeds();
    assert!(printed.contains("needs a new ticket"), "{printed}");
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    assert_eq!(put_without_ticket(&site, 4)["reason"]["code"], "fenced");
    // A submit that begins now is another.
    site.assert_sound();
    let fenced = put_without_ticket(&site, 5);
    assert_eq!(fenced["reason"]["code"], "fenced");
    assert_eq!(put(&site, 5, &format!("&ticket={}", fenced["ticket"]))["outcome"], "saved");
}

#[test]
fn a_second_restore_at_one_batch_ends_the_tickets_of_the_first() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    restore_and_start(&site);
    let ticket = format!("&ticket={}", put_without_ticket(&site, 4)["ticket"]);
    assert_eq!(site.shell.run("outcome -c c --id 5 --json").json(1)["outcome"], "rejected");
    site.lose_ledger("older");
    restore_and_start(&site);
    for _ in 0..5 {
        assert_eq!(site.shell.run("outcome -c c --id 9 --json").json(1)["outcome"], "rejected");
    }
    assert_eq!(put(&site, 5, &ticket)["reason"]["code"], "fenced");
}

/// curl reads its key anew for each retry, so a call can outlast a restore.
#[test]
fn no_put_from_before_a_restore_is_saved_though_every_log_is_lost() {
    let site = with_stale_backup();
    assert_eq!(site.shell.run("outcome -c c --id 4 --json").json(1)["outcome"], "rejected");
    let old_ticket = format!("&ticket={}", put_without_ticket(&site, 4)["ticket"]);
    assert_eq!(site.shell.run("outcome -c c --id 6 --json").json(1)["outcome"], "rejected");
    site.lose_ledger("old");
    restore_and_start(&site);

    assert_eq!(put_without_ticket(&site, 4)["reason"]["code"], "fenced");
    let fenced = put(&site, 6, &old_ticket);
    assert_eq!(fenced["reason"]["code"], "fenced");
    let ticket = format!("&ticket={}", fenced["ticket"]);
    assert_eq!(put(&site, 4, &ticket)["outcome"], "saved");
    assert_eq!(put_without_ticket(&site, 4)["outcome"], "saved");
    assert_eq!(put(&site, 5, &ticket)["outcome"], "saved");
    assert_eq!(put_without_ticket(&site, 7)["reason"]["code"], "fenced");
}

pub fn put_without_ticket(site: &Site, id: u64) -> Value {
    put(site, id, "")
}

fn put(site: &Site, id: u64, query: &str) -> Value {
    let (runtime, cluster) =
        (Runtime::new().unwrap(), Cluster::open(&site.shell.path("c")).unwrap());
    let put = async |name: &str| {
        let (peer, path) =
            (cluster.transport().unwrap().peer(name), format!("/v1/batches/{id}?after=any{query}"));
        let call = peer.request(Method::PUT, &path, "account,asset,change\neve,BTC,9\n");
        let answer: Value = call.send_unchecked().await.ok()?.json().await.ok()?;
        ["saved", "rejected"].map(Value::from).contains(&answer["outcome"]).then_some(answer)
    };
    let mut answer = None;
    eventually("the leader answers", || {
        answer = LEDGERS.iter().find_map(|name| runtime.block_on(put(name)));
        answer.is_some()
    });
    answer.unwrap()
}

#[test]
fn a_submit_that_began_before_its_exchange_was_opened_does_not_cross_a_restore() {
    let site = with_stale_backup();
    let began = tokio::time::Instant::now();
    assert_eq!(site.shell.run("outcome -c c --id 4 --json").json(1)["outcome"], "rejected");
    site.lose_ledger("old");
    restore(&site, "").json(0);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    let exchange = Exchange::open(site.shell.path("c")).unwrap();
    let rows = Changes::new().finish();
    let batch = Batch { id: 4, after: None, rows };
    let outcome =
        Runtime::new().unwrap().block_on(async { exchange.submit_since(began, batch).await });
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    site.assert_sound();
}

#[test]
fn a_genesis_that_was_killed_can_be_repeated() {
    let shell = Shell::with_cluster(&format!("{SMALL} --no-data"));
    fs::create_dir(shell.path("volume")).unwrap();
    let (first, _books) = shell.start_piped("genesis c/ledger-1 - --data volume");
    eventually("it has begun", || !shell.list("volume").is_empty());
    let line = "genesis c/ledger-1 books.csv --data volume";
    assert_eq!(shell.run(line).code, Some(1));
    first.stop(Signal::KILL);
    shell.run(line).succeeds();
    assert_eq!(shell.list("volume"), ["archive", "raft", "segments"]);
}

#[test]
fn a_first_backup_that_was_killed_as_it_began_can_be_repeated() {
    let site = Site::running(SMALL);
    fs::create_dir_all(site.shell.path("b/.draft-of-rootbook-killed")).unwrap();
    back_up(&site);
    ["b/forever", "b/kept"].iter().for_each(|name| remove(&site, name));
    back_up(&site);
    site.shell.run("backup -c c c").fails_with("already exists");
}

const COSIGNATURES: &str = "data/board/cosignatures";

/// Nothing runs. Only the disks in `old/` have batches 2 and 3, or any cosignature.
fn with_deltas_only_on_lost_disks() -> Site {
    let site = with_stale_backup();
    eventually("it has a cosignature", || {
        fs::metadata(site.shell.path(&format!("c/ledger-2/{COSIGNATURES}")))
            .is_ok_and(|it| it.len() > 0)
            && site.shell.path("c/ledger-2/data/archive/000000000003.batch").exists()
    });
    stop(&site, &["relay-1", "prover-1", "auditor-1"]);
    site.lose_ledger("old");
    site.unstore_after(1);
    remove(&site, "c/relay-1/data");
    for folder in ["c/store/kept/cosignatures", "c/store/kept/traces-of-cosignatures"] {
        let _perhaps_none_yet = fs::remove_dir_all(site.shell.path(folder));
    }
    site
}

fn cosignatures(site: &Site, node: &str) -> BTreeSet<[u8; Cosignature::BYTES + 4]> {
    let file = fs::read(site.shell.path(&format!("{node}/{COSIGNATURES}"))).unwrap();
    file.as_chunks().0.iter().copied().collect()
}

#[test]
fn a_node_folder_gives_the_deltas_and_cosignatures_that_the_store_lacks() {
    let site = with_deltas_only_on_lost_disks();
    site.lose_last_batches();
    site.shell.run("restore -c c --absent relay-1").fails_with("knows of batch 3");
    assert_eq!(
        site.shell.run("restore -c c old/ledger-2 --absent relay-1 --json").json(0)["batch"],
        3
    );
    assert_eq!(cosignatures(&site, "c/ledger-1"), cosignatures(&site, "old/ledger-2"));
    assert_eq!(site.shell.run("restore -c c --drill --json").json(0)["batch"], 3);
    site.shell.run("check c").succeeds();
}

/// Gives the renames of the main thread, which is the one that installs. It dies at the last
/// of `until`, which are those of an earlier run.
fn renames_of(site: &Site, line: &str, until: &[String]) -> Vec<String> {
    let mut trace = "-o calls -e trace=/^rename".to_owned();
    if let Some((name, _)) = until.last().and_then(|call| call.split_once('(')) {
        let nth = until.iter().filter(|call| call.starts_with(&format!("{name}("))).count();
        trace += &format!(" -e inject={name}:signal=KILL:when={nth}");
    }
    let mut strace = Command::new("strace");
    strace.args(trace.split(' ')).arg(THIS_BUILD).args(line.split(' '));
    strace.current_dir(site.shell.path("")).output().expect("this test needs strace");
    site.shell.read("calls").lines().map(String::from).collect()
}

#[test]
fn a_restore_that_is_killed_at_any_rename_on_a_surviving_disk_keeps_as_much_when_run_again() {
    kill_at_each_rename_and_run_again("b");
}

#[test]
fn a_restore_that_is_killed_at_any_rename_on_the_disk_that_it_reads_keeps_as_much_when_run_again() {
    kill_at_each_rename_and_run_again("c/ledger-2");
}

fn kill_at_each_rename_and_run_again(backup: &str) {
    let site = with_deltas_only_on_lost_disks();
    site.rename("old/ledger-2", "c/ledger-2");
    site.copy("c", "before");
    let cosigned = cosignatures(&site, "c/ledger-2");
    let begin_again = || {
        remove(&site, "c");
        site.copy("before", "c");
    };
    let delta = |batch| site.shell.path(&format!("c/ledger-2/data/archive/{batch:012}.batch"));
    let line = &format!("restore -c c {backup} --absent relay-1");
    begin_again();
    let renames = renames_of(&site, line, &[]);
    let names = site.shell.list("c/ledger-2/data");
    let on_disk = |call: &str| call.contains("ledger-2/data/") && !call.contains(".draft\"");
    let points = Vec::from_iter((1..).zip(&renames).filter(|(_, call)| on_disk(call)));
    assert!(points.len() > names.len(), "{renames:?}");
    for (nth, call) in points {
        begin_again();
        let calls = renames_of(&site, line, &renames[..nth]);
        assert!(calls.last().unwrap().contains("SIGKILL"), "{calls:?}");
        site.shell.run(line).succeeds();
        assert!((1..=site.saved()).all(|batch| delta(batch).exists()), "{call}");
        assert_eq!(cosignatures(&site, "c/ledger-2"), cosigned, "{call}");
        assert_eq!(site.shell.list("c/ledger-2/data"), names, "{call}");
        site.shell.run("check c/ledger-2").succeeds();
    }
}

/// The followers have batch 3. Only ledger-1's disk, which is in place, has batches 4 and 5.
fn with_two_batches_on_one_disk() -> Site {
    let (site, followers) = (with_stale_backup(), ["relay-1", "prover-1", "auditor-1"]);
    stop(&site, &followers);
    site.pay(2);
    let file = site.shell.path("c/ledger-1/data/archive/000000000005.batch");
    eventually("it is archived", || file.exists());
    site.lose_ledger("old");
    site.unstore_after(1);
    remove(&site, "old/ledger-1/data/raft");
    site.rename("old/ledger-1", "c/ledger-1");
    followers.iter().for_each(|name| site.start(name));
    site
}

#[test]
fn a_disk_is_read_though_the_gateway_to_its_node_takes_calls() {
    let site = with_two_batches_on_one_disk();
    remove(&site, "c/exchange/seen");
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap();
    site.shell.write("c/exchange/addresses.toml", format!("ledger-1 = \"{address}\"\n"));
    assert_eq!(restore(&site, "").json(0)["batch"], 5);
}

#[test]
fn a_disk_is_read_again_once_a_relay_has_filled_its_gap() {
    let site = with_two_batches_on_one_disk();
    remove(&site, "c/ledger-1/data/archive/000000000002.batch");
    assert_eq!(restore_briefly(&site, "").json(0)["batch"], 5);
}

/// A disk or MinIO reports the damage that its own checksum finds as an error.
#[test]
fn a_relay_makes_up_for_a_stored_batch_that_cannot_be_read() {
    let site = Site::running(SMALL);
    site.pay(3);
    site.wait_until_level();
    site.wait_until_stored();
    site.lose_ledger("old");
    let failing =
        "-f -o calls -P c/store/recent/batches/000000/000/002 -e inject=read,pread64:error=EIO";
    let mut command = Command::new("strace");
    command.args(failing.split(' ')).args([THIS_BUILD, "restore", "-c", "c"]);
    let ran = command.current_dir(site.shell.path("")).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    assert!(site.shell.path("c/store/recent/batches/000000/000/002.1").exists());
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}
