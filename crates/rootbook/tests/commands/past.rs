//! A regulator asks about batches that have left the latest roots.

mod asking;
mod following;

use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::time::{Duration, Instant};

use rootbook_io::OsDisk;
use rootbook_protocol::{BatchId, BatchNumber, Slicing};
use rootbook_replica::oldest_segment;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Running, Shell, eventually, own_ports};

/// A window of three roots, so that a batch is old after three more and not a hundred.
const FORGETFUL: &str = "
[settings.replica.store]
retained_versions = 3
fold_cycle_batches = 2
[settings.board]
keep_batches = 3
";

const FOLDS_AT_ONCE: &str =
    "settings.replica.store = { retained_versions = 3, fold_cycle_batches = 2 }";

pub fn configure(shell: &Shell, node: &str, settings: &str) {
    shell.configure(node, settings);
}

fn cluster(provers: usize, flags: &str) -> Shell {
    let flags = format!("--ledgers 1 --relays 0 --slice-bits 2 --provers {provers} {flags}");
    let shell = Shell::with_cluster(&flags);
    (1..=provers).for_each(|number| configure(&shell, &format!("prover-{number}"), FORGETFUL));
    shell
}

pub fn start(shell: &Shell, node: &str) -> Running {
    let running = shell.start(&format!("node c/{node}"));
    if node.starts_with("ledger") {
        shell.go_on_without_servers(node);
    } else {
        shell.wait_for_node(node, "ready", None);
    }
    running
}

/// Each credits `1001 BTC` with one, so its balance at batch N is N.5.
fn submit(shell: &Shell, ids: std::ops::RangeInclusive<u64>) {
    ids.for_each(|id| assert_eq!(shell.submit(BatchId(id), "1001,BTC,1").json(0)["batch"], id));
}

/// A held asset and an absent one, verified offline.
#[track_caller]
pub fn assert_proves(shell: &Shell, batch: BatchNumber, server: &str) {
    assert_receipt(shell, batch, &format!("--batch {batch} --from {server}"));
}

#[track_caller]
fn assert_receipt(shell: &Shell, batch: BatchNumber, flags: &str) {
    let receipt = shell.run(&format!("prove -c c 1001 BTC USDT ETH {flags}"));
    let shown = shell.pipe(&receipt.succeeds(), "verify - --trust c/trust.json --json").json(0);
    let balances = [0, 1, 2].map(|place| &shown["entries"][place]["balance"]);
    assert_eq!(json!(balances), json!([format!("{batch}.5"), "1250.75", null]));
    assert_eq!(shown["batch"], batch.0);
}

#[test]
fn any_kept_batch_rebuilds_and_has_totals_that_verify_offline() {
    let shell = cluster(1, "--auditors 2");
    // The ledger's own pieces move on, and its cosignature store forgets, so only the store serves.
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.feed.board.keep_batches = 3");
    let up = shell.up();
    let crowd: String = (0..400).map(|it| format!("u{it},BTC,0.01\nu{it},USDT,2\n")).collect();
    shell.submit(BatchId(10), &crowd).json(0);
    let root = shell.submit(BatchId(20), "1002,BTC,-2\n1001,RARE,7").json(0)["root"].clone();
    (21..=30).for_each(|id| drop(shell.submit(BatchId(id), "1001,BTC,1\nu7,USDT,0.1").json(0)));
    eventually("every batch is stored", || {
        let listed = shell.run("pins --auditor c/auditor-1 --json").json(0);
        [&listed["archived_from"], &listed["newest"]] == [0, 12]
    });

    let rebuilt = shell.run("rebuild --auditor c/auditor-1 --id 20 --out 2.csv --json").json(0);
    assert_eq!(
        (&rebuilt["batch"], &rebuilt["root"], &rebuilt["entries"]),
        (&json!(2), &root, &json!(803))
    );
    let rows = shell.read("2.csv");
    let worked_example = "8dfe37b64411a025aa92f414b9ba63c275ab9266a74c4f463e13c0382b65f7fe,BTC,0.5";
    assert!(rows.lines().count() == 804 && rows.lines().any(|row| row == worked_example));
    assert_eq!(shell.run("rebuild -c c --batch 2 --out -").succeeds(), rows);
    shell.run("rebuild -c c --batch 99").fails_with("has not been published");
    shell.run("rebuild -c c --id 15").fails_with("no batch has the id 15");
    shell.run("rebuild -c c --at 2001-01-01T00:00:00Z").fails_with("no batch closed before");
    shell.run("rebuild -c c --at 2999-01-01T00:00:00Z").fails_with("is still to come");
    let now = jiff::Timestamp::now();
    let unsettled = shell.run(&format!("rebuild -c c --at {now} --json")).json(2);
    assert!(unsettled["error"].as_str().unwrap().contains("--batch 12"), "{unsettled}");
    shell.run("rebuild --auditor c/auditor-2").fails_with("not an open auditor");

    let owed = |btc: &str, usdt: &str, rare: Option<&str>| {
        let all = [("BTC", Some(btc)), ("RARE", rare), ("USDT", Some(usdt))].into_iter();
        Value::from_iter(
            all.filter_map(|(asset, total)| Some(json!({ "asset": asset, "total": total? }))),
        )
    };
    assert_eq!(
        shell.run("totals -c c --json").json(0)["totals"],
        owed("14.5", "2051.75", Some("7"))
    );
    // No slice has few holders, but with a second statement it would show single changes.
    shell.run("totals -c c --batch 1 --out opened.json").fails_with("--reveal-balances");
    assert!(!shell.path("opened.json").exists());
    shell.run("totals -c c --batch 1 --out opened.json --reveal-balances").succeeds();
    let rare = shell.run("totals -c c --batch 2 --out rare.json --reveal-balances");
    assert!(rare.stderr.contains("single balances of RARE,"), "{rare:?}");
    shell.run("totals --auditor c/auditor-1 --batch 2 --out endorsed.json").succeeds();
    let said = shell.run("totals -c c --batch 0 --out genesis.json --reveal-balances").succeeds();
    assert!(said.contains("may see single balances") && !said.contains("published"), "{said}");
    assert_eq!(up.stop(Signal::TERM), Some(0));

    for (file, batch, totals, endorsers) in [
        ("genesis.json", 0, owed("2.5", "1250.75", None), json!([])),
        ("opened.json", 1, owed("6.5", "2050.75", None), json!([])),
        ("endorsed.json", 2, owed("4.5", "2050.75", Some("7")), json!(["auditor-1"])),
    ] {
        let shown = shell.run(&format!("verify {file} --trust c/trust.json --json")).json(0);
        assert_eq!(
            (&shown["batch"], &shown["totals"], &shown["endorsers"]),
            (&json!(batch), &totals, &endorsers)
        );
        let mut statement: Value = serde_json::from_str(&shell.read(file)).unwrap();
        assert_eq!(statement["links"], json!([]), "the batch has its own cosignatures");
        statement["totals"][0]["total"] = json!("1");
        shell
            .pipe(&statement.to_string(), "verify - --trust c/trust.json")
            .fails_with("does not hold");
    }
}

/// The first relay's newest batch was once taken for the ledger's, however far behind it was.
#[test]
fn a_relay_that_is_cut_off_does_not_decide_which_batch_was_the_last() {
    let shell = Shell::with_cluster("--ledgers 1 --relays 1 --provers 1 --auditors 0");
    let (ledger, relay) = (start(&shell, "ledger-1"), start(&shell, "relay-1"));
    submit(&shell, 1..=1);
    shell.wait_for_node("relay-1", "ready", Some(BatchNumber(1)));
    relay.stop(Signal::TERM);
    submit(&shell, 2..=2);
    shell.write("c/relay-1/addresses.toml", format!("ledger-1 = \"127.0.0.1:{}\"", own_ports()));
    let _relay = shell.start("node c/relay-1");
    shell.wait_for_node("relay-1", "stale", Some(BatchNumber(1)));

    let at_now = format!("--at {}", jiff::Timestamp::now());
    for flags in ["--id 2", ""] {
        assert_eq!(shell.run(&format!("totals -c c {flags} --json")).json(0)["batch"], 2);
    }
    let unsettled = shell.run(&format!("totals -c c {at_now} --json")).json(2);
    assert!(unsettled["error"].as_str().unwrap().contains("--batch 2"), "{unsettled}");
    drop(ledger);
    shell.run(&format!("totals -c c {at_now}")).fails_with("the newest batch is not known");
}

/// Each was once replaced by a plain file, as `/dev/null` would have been.
#[test]
fn a_pipe_or_a_link_is_written_through() {
    let shell = cluster(1, "--auditors 0");
    let _up = shell.up();
    let pipe = shell.path("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    let reader = std::thread::spawn(move || fs::read_to_string(pipe).unwrap());
    shell.run("rebuild -c c --out pipe").succeeds();
    assert!(fs::metadata(shell.path("pipe")).unwrap().file_type().is_fifo());
    assert_eq!(reader.join().unwrap().lines().count(), 4);

    symlink("list.csv", shell.path("link")).unwrap();
    for command in ["rebuild -c c", "key -c c --accounts books.csv"] {
        shell.write("list.csv", "");
        shell.run(&format!("{command} --out link")).succeeds();
        assert!(shell.path("link").is_symlink() && !shell.read("list.csv").is_empty());
    }
}

/// With fewer files allowed than connections, users once took them all. The server could then
/// save no batch, and it took that for damage.
#[test]
fn users_cannot_take_the_files_that_a_server_needs() {
    const FILES: usize = 512;
    let port = own_ports();
    let shell = cluster(1, &format!("--auditors 0 --base-port {port}"));
    let _ledger = start(&shell, "ledger-1");
    let _server = shell.start_with_file_limit(FILES, "node c/prover-1");
    shell.wait_for_node("prover-1", "ready", None);
    submit(&shell, 1..=1);
    assert_proves(&shell, BatchNumber(1), "prover-1");

    let connect = |_| std::net::TcpStream::connect(("127.0.0.1", port + 2)).unwrap();
    let idle: Vec<_> = (0..FILES).map(connect).collect();
    submit(&shell, 2..=8);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(8)));
    eventually("it writes new files", || has_folded_past(&shell, "prover-1", BatchNumber(1)));
    drop(idle);
    eventually("it takes users again", || shell.run("prove -c c 1001 BTC").code == Some(0));
    assert_proves(&shell, BatchNumber(8), "prover-1");
}

/// It once gave whichever batch the ledger had reached after two seconds.
#[test]
fn a_time_in_the_middle_of_a_backlog_waits_for_the_ledger_to_pass_it() {
    let shell = cluster(1, "--auditors 0 --closed-at 2020-03-01T00:00:00Z");
    let _ledger = start(&shell, "ledger-1");
    shell.write("credit.csv", "account,asset,change\n1001,BTC,1\n");
    // A batch is published between the start and the end of its command, so each span that is
    // measured here covers one whole wait for the next batch.
    let (mut previous_began, mut longest_span) = (Instant::now(), Duration::ZERO);
    let mut close = |id: BatchId, at: &str| {
        let began = Instant::now();
        shell.run(&format!("submit -c c --id {id} --closed-at {at} credit.csv")).succeeds();
        longest_span = longest_span.max(std::mem::replace(&mut previous_began, began).elapsed());
    };
    let mut last = 0;
    let asked = std::thread::scope(|scope| {
        let asking = scope.spawn(|| shell.run("totals -c c --at 2020-03-02T00:00:00Z --json"));
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(5) {
            last += 1;
            close(BatchId(last), "2020-03-01T12:00:00Z");
        }
        close(BatchId(last + 1), "2020-03-02T12:00:00Z");
        asking.join().unwrap()
    });
    // A starved machine can make the ledger look idle for two seconds, and the command must then
    // say just that.
    if longest_span >= Duration::from_secs(2) && asked.code != Some(0) {
        assert!(asked.json(2)["error"].to_string().contains("still in a spool"), "{asked:?}");
    } else {
        assert_eq!(asked.json(0)["batch"], last);
    }
}

/// For each slice, it once waited out every relay and ledger node first.
#[test]
fn an_empty_server_does_not_wait_for_a_silent_ledger() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --slice-bits 2 --provers 2 --auditors 0");
    configure(&shell, "relay-1", "settings.client.request_ms = 3_600_000");
    configure(&shell, "prover-2", "settings.feed.request_ms = 3_600_000");
    let [ledger, _relay, _first] =
        ["ledger-1", "relay-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(2)));
    eventually("the relay has genesis", || {
        shell.path("c/relay-1/data/archive/000000000000.batch").exists()
    });
    ledger.signal(Signal::STOP);
    fs::remove_dir_all(shell.path("c/prover-2/data")).ok();
    let _second = shell.start("node c/prover-2");
    eventually("it proves", || {
        shell.run("prove -c c 1001 BTC --batch 2 --from prover-2").code == Some(0)
    });
    assert_proves(&shell, BatchNumber(2), "prover-2");
}

#[test]
fn one_account_is_proved_at_any_id_or_time_through_the_nodes_and_from_the_store_alone() {
    let shell = cluster(1, "--auditors 1");
    let [ledger, auditor, prover] =
        ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    let at = format!("--at {}", jiff::Timestamp::now());
    asking::stream(&shell, 3..=140);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(140)));
    let assert_old_ones_prove = |way: &str| {
        for (when, batch) in [("--id 3", 3), ("--batch 0", 0), (&*at, 2), ("--id 70", 70)] {
            assert_receipt(&shell, BatchNumber(batch), &format!("{when} {way}"));
        }
    };
    assert_old_ones_prove("");
    shell.run("prove -c c 1001 BTC --id 999").fails_with("no batch has the id 999");

    drop(prover);
    assert_old_ones_prove("");
    submit(&shell, 141..=141);
    assert_receipt(&shell, BatchNumber(141), "--id 141");

    drop(auditor);
    submit(&shell, 142..=142);
    shell.run("prove -c c 1001 BTC --id 142").fails_with("no receipt that the trust file accepts");

    eventually("the cosignatures are stored", || {
        shell.run("prove -c c 1001 BTC --id 70 --offline").code == Some(0)
    });
    let totals = shell.run("totals -c c --json").json(0);
    drop(ledger);
    assert_old_ones_prove("--offline");
    assert_eq!(shell.run("totals -c c --offline --json").json(0), totals);
    shell.run("reconcile -c c books.csv --batch 0 --offline").succeeds();
    assert_eq!(shell.run("reconcile -c c books.csv --offline --json").json(1)["wrong_balance"], 1);
    shell.run("totals -c c --offline --id 143").fails_with("ends at batch 142");
}

#[test]
fn while_the_store_is_away_a_recent_batch_is_proved_and_no_batch_is_called_gone() {
    let shell = cluster(1, "--auditors 1");
    let _nodes = ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    assert_proves(&shell, BatchNumber(2), "prover-1");
    // As when its volume is not mounted.
    let [marker, away] = ["c/store/ROOTBOOK-STORE", "away"].map(|path| shell.path(path));
    fs::rename(&marker, &away).unwrap();
    assert_receipt(&shell, BatchNumber(2), "--id 2");
    shell.run("totals -c c --id 1").fails_with("the store cannot be reached");
    fs::rename(&away, &marker).unwrap();
    shell.run("totals -c c --id 1").succeeds();
}

#[test]
fn an_auditors_segments_catch_up_while_the_ledger_is_idle() {
    let shell = cluster(0, "--auditors 1");
    let _nodes = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=5);
    eventually("it needs no old delta", || has_folded_past(&shell, "auditor-1", BatchNumber(3)));
}

fn has_folded_past(shell: &Shell, node: &str, batch: BatchNumber) -> bool {
    let data = OsDisk::shared(&shell.path(&format!("c/{node}/data"))).unwrap();
    oldest_segment(&data, Slicing::new(2).unwrap()).is_ok_and(|oldest| oldest > batch)
}
