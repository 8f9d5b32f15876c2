//! A regulator asks about batches that have left the latest roots.

mod asking;
mod bases;
mod new_bases;
mod newcomers;
mod outages;
mod own_history;
mod unpin;

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt, symlink};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rootbook_protocol::{BatchId, BatchNumber};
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
[settings.pins]
sync_ms = 200
tend_ms = 20
leave_free_bytes = 0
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

fn pins(shell: &Shell) -> Vec<Value> {
    shell.run("pins -c c --json").json(0)["pins"].as_array().unwrap().clone()
}

fn wait_for_pin(shell: &Shell, batch: BatchNumber, copies: usize) {
    eventually(&format!("batch {batch} has {copies} copies"), || {
        let is_it = |pin: &Value| pin["batch"] == batch.0 && pin["copies"] == copies;
        pins(shell).iter().any(|pin| is_it(pin) && pin["is_cosigned"] == true)
    });
}

/// A held asset and an absent one, verified offline.
#[track_caller]
pub fn assert_proves(shell: &Shell, batch: BatchNumber, server: &str) {
    let receipt =
        shell.run(&format!("prove -c c 1001 BTC USDT ETH --batch {batch} --from {server}"));
    let shown = shell.pipe(&receipt.succeeds(), "verify - --trust c/trust.json --json").json(0);
    let balances = [0, 1, 2].map(|place| &shown["entries"][place]["balance"]);
    assert_eq!(json!(balances), json!([format!("{batch}.5"), "1250.75", null]));
    assert_eq!(shown["batch"], batch.0);
}

fn wait_until_old(shell: &Shell, batch: BatchNumber, server: &str) {
    let prove = format!("prove -c c 1001 BTC --batch {batch} --from {server}");
    eventually("an unpinned batch is refused", || shell.run(&prove).stderr.contains("not pinned"));
}

#[test]
fn a_pin_outlives_the_window_a_crash_damage_and_every_server_that_saw_it() {
    let shell = cluster(2, "--auditors 1");
    let _ledger = start(&shell, "ledger-1");
    let auditor = start(&shell, "auditor-1");
    let first = start(&shell, "prover-1");
    submit(&shell, 1..=2);
    let pinned = shell.run("pin -c c --id 2 --json").json(0);
    assert_eq!((&pinned["batch"], &pinned["cosigners"]), (&json!(2), &json!(1)));
    submit(&shell, 3..=9);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(9)));
    shell
        .run("prove -c c 1001 BTC --batch 3 --from prover-1")
        .fails_with("too old for the latest roots");
    assert_proves(&shell, BatchNumber(2), "prover-1");

    // The cosignature now exists only in the pin.
    drop(auditor);
    first.stop(Signal::KILL);
    let first = start(&shell, "prover-1");
    assert_proves(&shell, BatchNumber(2), "prover-1");
    assert_proves(&shell, BatchNumber(0), "prover-1");

    let _second = start(&shell, "prover-2");
    wait_for_pin(&shell, BatchNumber(2), 2);
    let (folder, mark) = ("c/prover-1/data/pins", "2.whole-0-3");
    eventually("it is marked", || shell.path(folder).join(mark).exists());
    assert_eq!(first.stop(Signal::TERM), Some(0));
    assert_proves(&shell, BatchNumber(2), "prover-2");

    let [slice, away] = [shell.path(folder).join("2.003.slice"), shell.path("away")];
    fs::rename(&slice, &away).unwrap();
    let found = shell.run("check c/prover-1 --json").json(1).to_string();
    assert!(found.contains("2.003.slice") && found.contains("missing"), "{found}");
    fs::rename(&away, &slice).unwrap();

    let mut names = shell.list(folder);
    names.retain(|name| name.starts_with("2.") && name != mark);
    let read = |name: &String| fs::read(shell.path(&format!("{folder}/{name}"))).unwrap();
    let slices: Vec<_> = names.iter().filter(|name| name.ends_with(".slice")).collect();
    let sound: Vec<_> = slices.iter().copied().map(read).collect();
    for name in &names {
        let mut bytes = read(name);
        bytes[20] ^= 1;
        shell.write(&format!("{folder}/{name}"), bytes);
    }
    let found = shell.run("check c/prover-1 --json").json(1);
    assert_eq!(found["damage"].as_array().unwrap().len(), names.len());
    let _first = start(&shell, "prover-1");
    eventually("the front is back", || {
        shell.run("prove -c c 1001 BTC --batch 2 --from prover-1").code == Some(0)
    });
    assert_proves(&shell, BatchNumber(2), "prover-1");
    eventually("the damage is mended", || {
        slices.iter().copied().map(read).eq(sound.iter().cloned())
    });

    shell.run("unpin -c c --batch 2").succeeds();
    eventually("its files go", || !shell.list(folder).iter().any(|name| name.starts_with("2.")));
    wait_until_old(&shell, BatchNumber(2), "prover-1");
    shell.run("unpin -c c --batch 0").fails_with("nobody ordered");
}

#[test]
fn servers_agree_on_the_last_batch_of_each_period_even_if_they_were_down() {
    const PERIOD_MS: u64 = 3000;
    let shell = cluster(2, "--auditors 1 --prover-ranges 2");
    for server in ["prover-1", "prover-2"] {
        configure(&shell, server, &format!("settings.pins.every_ms = {PERIOD_MS}"));
    }
    let _nodes = ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    sleep(Duration::from_millis(PERIOD_MS - now_ms % PERIOD_MS));
    submit(&shell, 3..=3);
    eventually("batch 2 is cosigned", || {
        pins(&shell).iter().any(|pin| pin["batch"] == 2 && pin["is_cosigned"] == true)
    });
    submit(&shell, 4..=8);

    let period = |batch: BatchNumber| {
        let rebuilt = shell.run(&format!("rebuild -c c --batch {batch} --json")).json(0);
        rebuilt["time_ms"].as_u64().unwrap() / PERIOD_MS
    };
    let periods: Vec<_> = (0..=8).map(BatchNumber).map(period).collect();
    let is_due = |&batch: &usize| batch == 0 || periods[batch] < periods[batch + 1];
    let due: Vec<_> = (0..8).filter(is_due).map(|batch| json!([batch, 1])).collect();
    let _late = start(&shell, "prover-2");
    eventually("both ranges hold just the batches that are due", || {
        pins(&shell).iter().map(|pin| json!([pin["batch"], pin["copies"]])).eq(due.clone())
    });
    for (server, slices) in [("prover-1", "000"), ("prover-2", "002")] {
        let files = shell.list(&format!("c/{server}/data/pins"));
        let own: Vec<_> = files.iter().filter(|it| it.starts_with("2.0")).collect();
        assert_eq!((own.len(), own[0]), (2, &format!("2.{slices}.slice")));
        eventually("it has the cosignature", || {
            shell.run(&format!("prove -c c 1001 BTC --batch 2 --from {server}")).code == Some(0)
        });
        assert_proves(&shell, BatchNumber(2), server);
    }
}

#[test]
fn a_full_disk_is_reported_and_the_pin_is_written_once_there_is_room() {
    let shell = cluster(1, "--auditors 1");
    configure(&shell, "prover-1", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    let _nodes = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let server = start(&shell, "prover-1");
    submit(&shell, 1..=1);
    shell.run("pin -c c --keep 7years").fails_with("prover-1: the disk needs");
    assert!(shell.run("status -c c").succeeds().contains("cannot pin batch 1"));
    submit(&shell, 2..=6);
    assert_proves(&shell, BatchNumber(6), "prover-1");

    server.stop(Signal::TERM);
    configure(&shell, "prover-1", FORGETFUL);
    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(1), 1);
    wait_until_old(&shell, BatchNumber(2), "prover-1");
    assert_proves(&shell, BatchNumber(1), "prover-1");
}

#[test]
fn any_archived_batch_rebuilds_and_has_totals_that_verify_offline() {
    let shell = cluster(1, "--auditors 2");
    // The ledger's own pieces move on, and its cosignature store forgets, so only the pins can
    // serve.
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.feed.board.keep_batches = 3");
    let up = shell.up();
    wait_for_pin(&shell, BatchNumber(0), 1);
    let crowd: String = (0..400).map(|it| format!("u{it},BTC,0.01\nu{it},USDT,2\n")).collect();
    shell.submit(BatchId(10), &crowd).json(0);
    let root = shell.submit(BatchId(20), "1002,BTC,-2\n1001,RARE,7").json(0)["root"].clone();
    (21..=30).for_each(|id| drop(shell.submit(BatchId(id), "1001,BTC,1\nu7,USDT,0.1").json(0)));
    let listed = shell.run("pins -c c --json").json(0);
    assert_eq!((&listed["archived_from"], &listed["newest"]), (&json!(0), &json!(12)));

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

fn until_ms(shell: &Shell, batch: BatchNumber) -> Option<u64> {
    pins(shell).iter().find(|pin| pin["batch"] == batch.0)?["until_ms"].as_u64()
}

/// Once it returns, the server has been through its pins at least twice.
fn pin_next(shell: &Shell, id: BatchId) {
    submit(shell, id.0..=id.0);
    shell.run(&format!("pin -c c --batch {id}")).succeeds();
}

/// Only damaged orders were once taken for lost. With none, the pin was deleted at the next start.
#[test]
fn a_pin_outlives_the_loss_of_the_orders_and_a_shorter_schedule() {
    let shell = cluster(1, "--auditors 0");
    let _ledger = start(&shell, "ledger-1");
    let server = start(&shell, "prover-1");
    pin_next(&shell, BatchId(1));
    server.stop(Signal::TERM);
    for copy in ["orders", "orders.copy"] {
        fs::remove_file(shell.path(&format!("c/prover-1/data/pins/{copy}"))).unwrap();
    }
    let server = start(&shell, "prover-1");
    pin_next(&shell, BatchId(2));
    assert!(until_ms(&shell, BatchNumber(1)).is_some(), "the ordered pin has gone");

    shell.run("unpin -c c --batch 0").succeeds();
    let promised = until_ms(&shell, BatchNumber(0));
    server.stop(Signal::TERM);
    configure(&shell, "prover-1", "settings.pins.keep_ms = 86_400_000");
    let _server = start(&shell, "prover-1");
    pin_next(&shell, BatchId(3));
    assert_eq!(until_ms(&shell, BatchNumber(0)), promised);
}

/// It once deleted its range, of which it had the only copy, and then heard of the order.
#[test]
fn a_server_that_was_down_hears_that_a_pin_was_extended_before_it_ends_it() {
    let shell = cluster(2, "--auditors 0 --prover-ranges 2");
    let _ledger = start(&shell, "ledger-1");
    let [first, second] = ["prover-1", "prover-2"].map(|node| start(&shell, node));
    submit(&shell, 1..=1);
    let ends_ms = shell.run("pin -c c --batch 1 --keep 3s --json").json(0)["until_ms"].clone();
    second.stop(Signal::TERM);
    let _covers_one_range = shell.start("pin -c c --batch 1");
    eventually("the order is taken", || until_ms(&shell, BatchNumber(1)) > ends_ms.as_u64());
    sleep(Duration::from_secs(3));
    submit(&shell, 2..=2);

    // The server that knows is slow to answer.
    let slice = shell.path("c/prover-2/data/pins/1.002.slice");
    let held = fs::File::open(slice).unwrap();
    first.signal(Signal::STOP);
    let _second = shell.start("node c/prover-2");
    sleep(Duration::from_secs(1));
    first.signal(Signal::CONT);
    pin_next(&shell, BatchId(3));
    assert_eq!(held.metadata().unwrap().nlink(), 1, "the slice was deleted");
}

/// It once forgot an order that it could not write down, and deleted the only copy of its range.
#[test]
fn a_server_that_cannot_save_an_extension_still_keeps_the_pin() {
    let shell = cluster(2, "--auditors 0 --prover-ranges 2");
    let _ledger = start(&shell, "ledger-1");
    let _servers = ["prover-1", "prover-2"].map(|node| start(&shell, node));
    // A pin ends only once a header is later than its end, so neither can end before batch 3.
    submit(&shell, 1..=2);
    let pin = |batch| shell.run(&format!("pin -c c --batch {batch} --keep 5s --json")).json(0);
    pin(1);
    let ends_ms = pin(2)["until_ms"].as_u64();

    // A folder in the draft's place fails the write, as a full disk does.
    let file = |name: &str| shell.path(&format!("c/prover-2/data/pins/{name}"));
    fs::create_dir(file("orders.draft")).unwrap();
    let _covers_one_range = shell.start("pin -c c --batch 1");
    eventually("the order is taken", || until_ms(&shell, BatchNumber(1)) > ends_ms);
    sleep(Duration::from_secs(5));
    submit(&shell, 3..=3);
    eventually("the other pin goes, which makes room", || !file("2.002.slice").exists());
    assert!(file("1.002.slice").exists(), "the slice was deleted");
}

#[test]
fn a_server_that_cannot_save_a_withdrawal_still_ends_the_pin() {
    let shell = cluster(2, "--auditors 0");
    let _nodes = ["ledger-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    let file = |name: &str| shell.path(&format!("c/prover-2/data/pins/{name}"));
    for batch in 1..=2 {
        shell.run(&format!("pin -c c --batch {batch} --keep 7years")).succeeds();
        eventually("it is written", || file(&format!("{batch}.002.slice")).exists());
    }

    // A folder in the draft's place fails the write, as a full disk does.
    fs::create_dir(file("orders.draft")).unwrap();
    shell.run("unpin -c c --batch 1").succeeds();
    eventually("the pin goes, which makes room", || !file("1.002.slice").exists());
    assert!(file("2.002.slice").exists(), "the other pin was deleted");
}

#[test]
fn an_order_that_no_server_took_is_given_again() {
    let shell = cluster(1, "--auditors 0");
    let _nodes = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    submit(&shell, 2..=2);

    // A folder in the draft's place fails every write, for a fraction of the command's patience.
    let draft = shell.path("c/prover-1/data/pins/orders.draft");
    std::fs::create_dir(&draft).unwrap();
    let mending = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(2));
        std::fs::remove_dir(draft).unwrap();
    });
    shell.run("pin -c c --batch 2").succeeds();
    mending.join().unwrap();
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
/// neither save a batch nor read a pin, and it took that for damage.
#[test]
fn users_cannot_take_the_files_that_a_server_needs() {
    const FILES: usize = 512;
    let port = own_ports();
    let shell = cluster(1, &format!("--auditors 0 --base-port {port}"));
    let _ledger = start(&shell, "ledger-1");
    let _server = shell.start_with_file_limit(FILES, "node c/prover-1");
    shell.wait_for_node("prover-1", "ready", None);
    pin_next(&shell, BatchId(1));

    let connect = |_| std::net::TcpStream::connect(("127.0.0.1", port + 2)).unwrap();
    let _idle: Vec<_> = (0..FILES).map(connect).collect();
    pin_next(&shell, BatchId(2));
}

/// The later order once won whatever it said, and the files went at its end.
#[test]
fn a_later_pin_never_shortens_an_earlier_even_one_that_only_a_stopped_server_knows() {
    let shell = cluster(2, "--auditors 0");
    let ledger = start(&shell, "ledger-1");
    let first = start(&shell, "prover-1");
    submit(&shell, 1..=1);
    let pin_for = |period: &str| {
        shell.run(&format!("pin -c c --batch 1 --keep {period} --json")).json(0)["until_ms"]
            .as_u64()
    };
    let long = pin_for("7years");
    assert_eq!(pin_for("1day"), long);

    first.stop(Signal::TERM);
    // The ledger node's copy of the order would give it away.
    ledger.stop(Signal::TERM);
    fs::remove_dir_all(shell.path("c/ledger-1/data/pins")).unwrap();
    let _ledger = shell.start("node c/ledger-1");
    let dismiss = || shell.run("dismiss -c c prover-1,prover-2").code == Some(0);
    eventually("the ledger goes on without its proof servers", dismiss);
    let _second = start(&shell, "prover-2");
    assert!(pin_for("1day") < long);
    let first = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(1), 2);
    eventually("the other has taken the longer order", || {
        fs::read(shell.path("c/prover-2/data/pins/orders"))
            .is_ok_and(|note| String::from_utf8_lossy(&note).contains(&long.unwrap().to_string()))
    });
    first.stop(Signal::TERM);
    assert_eq!(until_ms(&shell, BatchNumber(1)), long);

    shell.run("unpin -c c --batch 1").succeeds();
    assert!(pin_for("1day") < long);
}

/// Feed servers once forgot a batch's cosignatures after a few minutes, and kept its delta for
/// days.
#[test]
fn a_batch_that_is_pinned_long_after_every_cosignature_store_has_moved_on_has_receipts() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --slice-bits 2 --provers 1 --auditors 1");
    configure(&shell, "prover-1", FORGETFUL);
    configure(&shell, "relay-1", "settings.board.keep_batches = 3");
    let [_ledger, relay, auditor, _server] =
        ["ledger-1", "relay-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    submit(&shell, 1..=9);
    assert_proves(&shell, BatchNumber(9), "prover-1");
    drop(auditor);
    relay.stop(Signal::TERM);
    let _relay = start(&shell, "relay-1");
    assert_eq!(shell.run("pin -c c --batch 2 --json").json(0)["cosigners"], 1);
    assert_proves(&shell, BatchNumber(2), "prover-1");
}

/// The command once said to delete the folder, and the new server could no longer copy from it.
#[test]
fn the_only_server_that_has_a_pin_is_not_removed() {
    let shell = cluster(2, "--auditors 0");
    let _nodes = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    shell.run("prover remove -c c prover-1").fails_with("only prover-1 has all of pinned batch");
    let _second = start(&shell, "prover-2");
    eventually("the pins are copied", || shell.run("prover remove -c c prover-1").code == Some(0));
    assert_proves(&shell, BatchNumber(1), "prover-2");
}

/// It once said that the batch was not pinned, which tells a user to give up.
#[test]
fn a_new_server_that_has_yet_to_hear_of_a_pin_does_not_deny_it() {
    let shell = cluster(2, "--auditors 0");
    let [_ledger, first] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    submit(&shell, 2..=6);
    // The server that knows is slow to answer.
    first.signal(Signal::STOP);
    let _second = shell.start("node c/prover-2");
    let asked = std::thread::scope(|scope| {
        eventually("it serves", || {
            shell.run("prove -c c 1001 BTC --from prover-2").code == Some(0)
        });
        let asking = scope.spawn(|| shell.run("prove -c c 1001 BTC --batch 1 --from prover-2"));
        sleep(Duration::from_millis(500));
        first.signal(Signal::CONT);
        asking.join().unwrap()
    });
    asked.succeeds();
    wait_until_old(&shell, BatchNumber(2), "prover-2");
}

#[test]
fn one_account_is_proved_at_an_old_id_or_time_with_no_pin() {
    let shell = cluster(1, "--auditors 1");
    let [_ledger, auditor, prover] =
        ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    let between = jiff::Timestamp::now();
    submit(&shell, 3..=9);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(9)));
    wait_until_old(&shell, BatchNumber(3), "prover-1");
    let at = format!("--at {between}");
    for (when, batch) in [("--id 3", 3), ("--batch 3", 3), (&*at, 2), ("--id 9", 9)] {
        let receipt = shell.run(&format!("prove -c c 1001 BTC USDT ETH {when}")).succeeds();
        let shown = shell.pipe(&receipt, "verify - --trust c/trust.json --json").json(0);
        let balances = [0, 1, 2].map(|place| &shown["entries"][place]["balance"]);
        assert_eq!(json!(balances), json!([format!("{batch}.5"), "1250.75", null]));
        assert_eq!([&shown["batch"], &shown["cosigners"]], [batch, 1]);
    }
    assert!(pins(&shell).iter().all(|pin| pin["batch"] == 0));
    shell.run("prove -c c 1001 BTC --id 99").fails_with("no batch has the id 99");

    drop(auditor);
    submit(&shell, 10..=16);
    wait_until_old(&shell, BatchNumber(10), "prover-1");
    shell.run("prove -c c 1001 BTC --id 10").fails_with("no receipt that the trust file accepts");

    drop(prover);
    assert_eq!(shell.run("prove -c c 1001 BTC --batch 3").json(0)["balance"], "3.5");
}
