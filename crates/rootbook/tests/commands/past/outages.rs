//! The past outlasts proof servers that are down, late or replaced.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::Instant;

use rootbook_protocol::{BatchId, BatchNumber};

use super::*;
use crate::shell::ROOT;

pub fn wait_until(time_ms: u64) {
    let now_ms = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    eventually("that time has passed", || now_ms() > time_ms);
}

fn metrics(port: u16) -> String {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
    write!(stream, "GET /metrics HTTP/1.0\r\nhost: 127.0.0.1\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    metrics
}

pub fn has_folded_past(shell: &Shell, node: &str, batch: BatchNumber) -> bool {
    (0..4).all(|slice| {
        let segment = shell.path(&format!("c/{node}/data/segments/slice-{slice:03}.segment"));
        fs::read(segment).is_ok_and(|bytes| bytes[8..16] > batch.to_be_bytes()[..])
    })
}

/// Submits until no segment of these nodes is at `batch` or before. Gives the last id.
pub fn fold_past(shell: &Shell, nodes: &[&str], batch: BatchNumber, mut id: BatchId) -> BatchId {
    eventually("every piece has moved on", || {
        id.0 += 1;
        submit(shell, id.0..=id.0);
        nodes.iter().all(|node| has_folded_past(shell, node, batch))
    });
    id
}

/// The other server once deleted the pin, and said that the batch was not pinned.
#[test]
fn a_pin_that_only_a_stopped_server_knows_to_be_extended_is_kept() {
    let shell = cluster(2, "--auditors 1");
    let [ledger, _auditor, first, second] =
        ["ledger-1", "auditor-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    for batch in [1, 2].map(BatchNumber) {
        shell.run(&format!("pin -c c --batch {batch} --keep 5s")).succeeds();
        wait_for_pin(&shell, batch, 2);
    }
    let ends_ms = until_ms(&shell, BatchNumber(2)).unwrap();
    second.stop(Signal::TERM);
    let extended = shell.run("pin -c c --batch 1 --keep 7years --json").json(0)["until_ms"].clone();
    first.stop(Signal::TERM);
    // The ledger node's copy of the order would give it away.
    ledger.stop(Signal::TERM);
    let _absent_in_old_releases = fs::remove_dir_all(shell.path("c/ledger-1/data/pins"));
    let _ledger = start(&shell, "ledger-1");
    let _second = start(&shell, "prover-2");

    wait_until(ends_ms);
    submit(&shell, 3..=8);
    pin_next(&shell, BatchId(9));
    assert_proves(&shell, BatchNumber(1), "prover-2");
    shell.run("prove -c c 1001 BTC --batch 3 --from prover-2").fails_with("cannot tell whether");

    let _first = start(&shell, "prover-1");
    wait_until_old(&shell, BatchNumber(2), "prover-2");
    assert_proves(&shell, BatchNumber(1), "prover-2");
    assert_eq!(until_ms(&shell, BatchNumber(1)), extended.as_u64());
}

/// Nobody once kept a base, so the first days were lost, and with them every later daily pin.
#[test]
fn a_first_proof_server_that_starts_late_pins_genesis_though_every_ledger_disk_was_replaced() {
    const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
    let shell = Shell::with_cluster("--relays 1 --slice-bits 2 --provers 1 --auditors 1");
    LEDGERS.iter().for_each(|node| configure(&shell, node, FOLDS_AT_ONCE));
    configure(&shell, "prover-1", FORGETFUL);
    let _others = ["relay-1", "auditor-1"].map(|node| shell.start(&format!("node c/{node}")));
    let ledgers = LEDGERS.map(|node| shell.start(&format!("node c/{node}")));
    LEDGERS.iter().for_each(|node| shell.go_on_without_servers(node));
    let newest = fold_past(&shell, &LEDGERS, BatchNumber(2), BatchId(0));
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);

    let mut replaced = Vec::new();
    for (node, running) in LEDGERS.into_iter().zip(ledgers) {
        eventually("it may stop", || shell.run(&format!("can-stop -c c {node}")).code == Some(0));
        running.stop(Signal::TERM);
        fs::remove_dir_all(shell.path(&format!("c/{node}/data"))).unwrap();
        replaced.push(start(&shell, node));
    }

    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(0), 1);
    assert_proves(&shell, BatchNumber(0), "prover-1");
    shell.run("pin -c c --batch 1").succeeds();
    assert_proves(&shell, BatchNumber(1), "prover-1");
    let listed = shell.run("pins -c c --json").json(0);
    assert_eq!(
        (listed["archived_from"].as_u64(), listed["newest"].as_u64()),
        (Some(0), Some(newest.0))
    );
}

#[test]
fn an_ordered_pin_comes_back_after_the_only_proof_server_has_lost_its_disk() {
    let shell = cluster(1, "--auditors 1");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    let [_ledger, _auditor, server] =
        ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    server.stop(Signal::KILL);
    fs::remove_dir_all(shell.path("c/prover-1/data")).unwrap();
    fold_past(&shell, &["ledger-1"], BatchNumber(1), BatchId(1));

    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(1), 1);
    assert_proves(&shell, BatchNumber(1), "prover-1");
}

/// Such a pin was once dropped without a word.
#[test]
fn a_scheduled_batch_with_no_base_anywhere_raises_the_alert() {
    let port = own_ports();
    let shell = cluster(1, &format!("--auditors 0 --monitor-port {port}"));
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.every_ms = 0");
    let _ledger = start(&shell, "ledger-1");
    let newest = fold_past(&shell, &["ledger-1"], BatchNumber(0), BatchId(0));
    // It may be on a disk that is not in view.
    shell.run("rebuild -c c --batch 0").fails_with("no answer from prover-1");

    let _server = start(&shell, "prover-1");
    shell.run("rebuild -c c --batch 0").fails_with("to replay from");
    assert_eq!(shell.run("pin -c c --json").json(0)["copies"], 1);
    eventually("the alert fires", || metrics(port + 1).contains("rootbook_pins_failing 1"));
    assert!(shell.run("status -c c").succeeds().contains("cannot pin batch 0"));
    assert_eq!(pins(&shell)[0]["copies"], 0);
    assert_eq!(shell.run("pins -c c --json").json(0)["archived_from"], newest.0);
}

/// A new server is ready before it has the pins, and the next disk could then be emptied.
#[test]
fn the_only_server_that_has_a_pin_is_no_spare() {
    let shell = cluster(2, "--auditors 0");
    configure(&shell, "prover-2", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    let [_ledger, first, second] =
        ["ledger-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    let refused = shell.run("can-stop -c c prover-1 --json").json(1);
    assert!(refused["reason"].as_str().unwrap().contains("pinned batch 0"), "{refused}");
    // One late answer once passed for having no pin.
    first.signal(Signal::STOP);
    shell.run("can-stop -c c prover-1 --json").json(1);
    first.signal(Signal::CONT);

    second.stop(Signal::TERM);
    configure(&shell, "prover-2", FORGETFUL);
    let _second = start(&shell, "prover-2");
    shell.run("can-stop -c c prover-1 --wait 60").succeeds();
}

/// It once said "not pinned", since every proof server had answered.
#[test]
fn a_server_that_has_lost_its_orders_calls_no_batch_unpinned_while_the_ledger_is_silent() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --slice-bits 2 --provers 1 --auditors 1");
    configure(&shell, "prover-1", FORGETFUL);
    let [ledger, _relay, _auditor, server] =
        ["ledger-1", "relay-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    submit(&shell, 2..=8);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(8)));
    server.stop(Signal::TERM);
    fs::remove_dir_all(shell.path("c/prover-1/data/pins")).unwrap();
    ledger.stop(Signal::TERM);

    let _server = shell.start("node c/prover-1");
    // By then it knows the schedule, and has asked for orders.
    eventually("it has pinned genesis again", || {
        shell.path("c/prover-1/data/pins/0.front").exists()
    });
    shell.run("prove -c c 1001 BTC --batch 1 --from prover-1").fails_with("cannot tell whether");

    let _ledger = start(&shell, "ledger-1");
    wait_for_pin(&shell, BatchNumber(1), 1);
    assert_proves(&shell, BatchNumber(1), "prover-1");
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

#[test]
fn the_only_copy_of_a_pin_that_fails_a_read_raises_the_alert_and_is_used_once_it_reads() {
    let port = own_ports();
    let shell = cluster(1, &format!("--auditors 0 --monitor-port {port}"));
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.every_ms = 0");
    configure(&shell, "prover-1", "settings.pins.scrub_pause_ms = 50");
    let _nodes = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    fold_past(&shell, &["ledger-1", "prover-1"], BatchNumber(0), BatchId(0));

    let [file, away] = ["c/prover-1/data/pins/0.001.slice", "away"].map(|name| shell.path(name));
    fs::rename(&file, &away).unwrap();
    eventually("the scrub fails to read it", || pins(&shell)[0]["copies"] == 0);
    fs::rename(&away, &file).unwrap();
    wait_for_pin(&shell, BatchNumber(0), 1);
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);
    assert!(metrics(port + 1).contains("rootbook_pins_damaged_slices_total 1"));
}

#[test]
fn a_server_that_missed_a_withdrawal_does_not_bring_the_long_pin_back() {
    let shell = cluster(2, "--auditors 0");
    let [_ledger, first, second] =
        ["ledger-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    pin_next(&shell, BatchId(1));
    wait_for_pin(&shell, BatchNumber(1), 2);
    second.stop(Signal::TERM);
    shell.run("unpin -c c --batch 1").succeeds();
    let short = shell.run("pin -c c --batch 1 --keep 1day --json").json(0)["until_ms"].as_u64();

    let _second = start(&shell, "prover-2");
    first.stop(Signal::TERM);
    eventually("it keeps the batch for a day", || until_ms(&shell, BatchNumber(1)) == short);
}

#[test]
fn a_pin_that_waits_for_room_keeps_its_deltas_past_their_retention() {
    let shell = cluster(1, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins = { every_ms = 0, sync_ms = 200 }");
    // Or the ledger node would write the pin, and no delta would be needed.
    let no_room = "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000";
    configure(&shell, "ledger-1", no_room);
    let [ledger, server] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    server.stop(Signal::TERM);
    configure(&shell, "prover-1", no_room);
    let server = start(&shell, "prover-1");
    submit(&shell, 1..=2);
    let pinning = shell.start("pin -c c --batch 2");
    eventually("the deltas are held", || shell.path("c/ledger-1/data/archive.hold").exists());
    drop(pinning);
    let last = fold_past(&shell, &["ledger-1", "prover-1"], BatchNumber(2), BatchId(2));
    server.stop(Signal::TERM);
    ledger.stop(Signal::TERM);

    configure(&shell, "ledger-1", "settings.feed.archive = { keep_ms = 1, cache_bytes = 0 }");
    configure(&shell, "prover-1", FORGETFUL);
    let _ledger = start(&shell, "ledger-1");
    let mut last = fold_past(&shell, &["ledger-1"], BatchNumber(last.0), last);
    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(2), 1);
    eventually("the deltas go", || {
        last.0 += 1;
        submit(&shell, last.0..=last.0);
        !shell.path("c/ledger-1/data/archive/000000000001.batch").exists()
    });
}

/// A restart needs every delta since the segments, and those expire by age.
#[test]
fn an_auditors_segments_catch_up_while_the_ledger_is_idle() {
    let shell = cluster(0, "--auditors 1");
    let _nodes = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=5);
    eventually("it needs no old delta", || has_folded_past(&shell, "auditor-1", BatchNumber(3)));
}

/// Ledger nodes once kept only the order, which is of no use after the deltas have gone.
#[test]
fn an_ordered_pin_outlives_its_deltas_and_every_proof_servers_disk() {
    const SERVERS: [&str; 2] = ["prover-1", "prover-2"];
    let shell = cluster(2, "--auditors 1");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let [ledger, _auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let servers = SERVERS.map(|node| start(&shell, node));
    let is_kept = |batch: u64| {
        (0..4).all(|slice| {
            shell.path(&format!("c/ledger-1/data/pins/{batch}.00{slice}.slice")).exists()
        })
    };
    for batch in 1..=2 {
        pin_next(&shell, BatchId(batch));
        wait_for_pin(&shell, BatchNumber(batch), 2);
        eventually("the ledger node has a copy", || is_kept(batch));
    }
    fold_past(&shell, &["ledger-1"], BatchNumber(3), BatchId(2));
    for (name, server) in SERVERS.into_iter().zip(servers) {
        server.stop(Signal::KILL);
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
    }
    ledger.stop(Signal::TERM);
    fs::remove_file(shell.path("c/ledger-1/data/archive/000000000001.batch")).unwrap();

    // However short of room it is, the last copies stay.
    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    let _ledger = start(&shell, "ledger-1");
    let _first = start(&shell, "prover-1");
    (1..=2).for_each(|batch| wait_for_pin(&shell, BatchNumber(batch), 1));
    assert_proves(&shell, BatchNumber(1), "prover-1");
    shell.run("unpin -c c --batch 2").succeeds();
    eventually("a withdrawn pin goes", || !is_kept(2));
    assert!(is_kept(1));

    let _second = start(&shell, "prover-2");
    eventually("a spare copy makes way", || !is_kept(1));
}

/// With one proof server, or one of two down, the copy once stayed and every batch was rejected.
#[test]
fn a_ledger_nodes_copy_of_a_pin_makes_way_for_batches_if_any_server_has_one() {
    let shell = cluster(1, "--auditors 0");
    let [ledger, _server] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    let is_kept = || shell.path("c/ledger-1/data/pins/1.003.slice").exists();
    pin_next(&shell, BatchId(1));
    eventually("the ledger node has a copy", is_kept);
    ledger.stop(Signal::TERM);

    let no_room = "settings.feed.archive.leave_free_bytes = 1_000_000_000_000_000_000";
    configure(&shell, "ledger-1", no_room);
    let _ledger = start(&shell, "ledger-1");
    eventually("the copy makes way", || !is_kept());
    assert_proves(&shell, BatchNumber(1), "prover-1");
}

#[test]
fn pins_names_an_ordered_pin_that_every_disk_has_lost() {
    let shell = cluster(1, "--auditors 1");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.feed.archive.keep_bytes = 0");
    let [ledger, _auditor, server] =
        ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    shell.run("pin -c c --batch 2").succeeds();
    let missing = || shell.run("pins -c c --json").json(0)["missing"].clone();
    assert_eq!(missing(), json!([]));
    fold_past(&shell, &["ledger-1", "prover-1"], BatchNumber(8), BatchId(2));
    let delta = shell.path("c/ledger-1/data/archive/000000000002.batch");
    eventually("its delta has gone", || !delta.exists());

    for (node, running) in [("prover-1", server), ("ledger-1", ledger)] {
        running.stop(Signal::TERM);
        let folder = format!("c/{node}/data/pins");
        for name in shell.list(&folder).iter().filter(|name| name.starts_with("2.")) {
            fs::remove_file(shell.path(&format!("{folder}/{name}"))).unwrap();
        }
    }
    let _again = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    assert_eq!(missing(), json!([2]));
    assert!(shell.run("pins -c c").succeeds().contains("Batch 2 was ordered pinned"));
    shell.run("unpin -c c --batch 2").succeeds();
    assert_eq!(missing(), json!([]));
}

fn cluster_with_a_relay(provers: usize) -> Shell {
    let flags = format!("--ledgers 1 --relays 1 --slice-bits 2 --provers {provers} --auditors 0");
    Shell::with_cluster(&flags)
}

fn wait_for_proof(shell: &Shell, batch: BatchNumber, server: &str) {
    let prove = format!("prove -c c 1001 BTC --batch {batch} --from {server}");
    eventually("it proves", || shell.run(&prove).code == Some(0));
    assert_proves(shell, batch, server);
}

/// For each slice, it once waited out every relay and ledger node first.
#[test]
fn an_empty_server_does_not_wait_for_a_silent_ledger() {
    let shell = cluster_with_a_relay(2);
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
    wait_for_proof(&shell, BatchNumber(2), "prover-2");
}

/// Only ledger nodes once kept the deltas since its segments, if those were past their retention.
#[test]
fn a_server_restarts_without_the_ledger_though_the_relay_has_dropped_its_deltas() {
    let shell = cluster_with_a_relay(1);
    configure(&shell, "relay-1", "settings.archive = { keep_ms = 1, cache_bytes = 0 }");
    configure(&shell, "prover-1", "settings.pins.leave_free_bytes = 0");
    let [ledger, _relay, server] =
        ["ledger-1", "relay-1", "prover-1"].map(|node| start(&shell, node));
    let mut last = 0;
    eventually("the relay has dropped the first", || {
        last += 1;
        submit(&shell, last..=last);
        last > 3 && !shell.path("c/relay-1/data/archive/000000000001.batch").exists()
    });
    eventually("it has its own copies", || {
        (0..=last).all(|it| shell.path(&format!("c/prover-1/data/deltas/{it:012}.batch")).exists())
    });
    ledger.stop(Signal::TERM);
    server.stop(Signal::TERM);
    shell.run("check c/prover-1").succeeds();
    let _server = shell.start("node c/prover-1");
    [last, 1].into_iter().for_each(|it| wait_for_proof(&shell, BatchNumber(it), "prover-1"));
}

/// A proof server that has stopped with its own copies of every delta, and the two nodes that feed it.
fn stopped_with_own_deltas() -> (Shell, [Running; 2]) {
    let shell = cluster_with_a_relay(1);
    configure(&shell, "relay-1", "settings.archive = { keep_ms = 1, cache_bytes = 0 }");
    configure(&shell, "prover-1", "settings.pins.leave_free_bytes = 0");
    let [ledger, relay, server] =
        ["ledger-1", "relay-1", "prover-1"].map(|node| start(&shell, node));
    let mut last = 0;
    eventually("it has begun to copy", || {
        last += 1;
        submit(&shell, last..=last);
        shell.path(&own_delta(1)).exists()
    });
    eventually("it has them all", || (0..=last).all(|it| shell.path(&own_delta(it)).exists()));
    server.stop(Signal::TERM);
    (shell, [ledger, relay])
}

fn own_delta(batch: u64) -> String {
    format!("c/prover-1/data/deltas/{batch:012}.batch")
}

/// They once stayed however short the disk was, and pins and compaction stopped. Later they went
/// whenever it was short, though nothing waited for the room, or they could not make it.
#[test]
fn a_servers_own_deltas_make_way_only_when_a_pin_then_fits() {
    const MIB: u64 = 1 << 20;
    let (shell, _others) = stopped_with_own_deltas();
    configure(
        &shell,
        "prover-1",
        "settings.pins = { leave_free_bytes = 16_777_216, sync_ms = 200 }",
    );
    let server = shell.start_on_small_disk("node c/prover-1", "c/prover-1/data", 64 * MIB);
    shell.wait_for_node("prover-1", "ready", None);
    let data = seen_by(&server, &shell, "c/prover-1/data");
    let count = || fs::read_dir(data.join("deltas")).unwrap().count() as u64;
    let last = count() + 39;
    submit(&shell, count()..=last);
    eventually("it has them all", || count() > last);
    let other = fs::File::create(data.join("other")).unwrap();
    let leave_free = |bytes: u64| {
        let disk = rustix::fs::fstatvfs(&other).unwrap();
        let size = other.metadata().unwrap().len() + disk.f_bavail * disk.f_frsize - bytes;
        other.set_len(size).unwrap();
        rustix::fs::fallocate(&other, rustix::fs::FallocateFlags::empty(), 0, size).unwrap();
    };
    let assert_all_stay = || {
        std::thread::sleep(Duration::from_secs(5));
        assert_eq!(count(), last + 1);
    };

    leave_free(16 * MIB - 16_384);
    assert_all_stay();

    leave_free(MIB);
    let _ordering = shell.start(&format!("pin -c c --batch {last}"));
    eventually("the pin waits", || shell.run("pins -c c").stdout.contains("more free"));
    assert_all_stay();

    leave_free(16 * MIB - 16_384);
    shell.run(&format!("pin -c c --batch {last}")).succeeds();
    assert!(count() <= last);
}

/// Runs the stopped server until it has its own copies of `more` new batches, and gives the last.
fn add_own_deltas(shell: &Shell, more: u64) -> u64 {
    let first = fs::read_dir(shell.path("c/prover-1/data/deltas")).unwrap().count() as u64;
    let (server, last) = (start(shell, "prover-1"), first + more - 1);
    submit(shell, first..=last);
    eventually("it has them all", || (0..=last).all(|it| shell.path(&own_delta(it)).exists()));
    server.stop(Signal::TERM);
    last
}

/// A path as the process sees it, among its own mounts.
fn seen_by(process: &Running, shell: &Shell, path: &str) -> PathBuf {
    format!("/proc/{}/root{}", process.id(), shell.path(path).display()).into()
}

#[test]
fn a_servers_own_deltas_make_way_for_a_compaction() {
    let (shell, _others) = stopped_with_own_deltas();
    let last = add_own_deltas(&shell, 10);
    // No version leaves the window, and so none is compacted, until the disk is full.
    let window = last + 5;
    let store = format!("{{ retained_versions = {window}, fold_cycle_batches = 2 }}");
    configure(&shell, "prover-1", &format!("settings.replica.store = {store}"));
    let server = shell.start_on_small_disk("node c/prover-1", "c/prover-1/data", 64 << 20);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(last)));
    let other = seen_by(&server, &shell, "c/prover-1/data/other");
    let filled = fs::write(other, vec![0; 64 << 20]);
    assert_eq!(filled.unwrap_err().kind(), std::io::ErrorKind::StorageFull);

    submit(&shell, last + 1..=window + 5);
    let has = |batch| seen_by(&server, &shell, &own_delta(batch)).exists();
    eventually("the newest has made way", || !has(last));
    // Batches bring compaction due, and the oldest goes once every segment is past it.
    let mut newest = window + 5;
    eventually("every slice is compacted", || {
        newest += 1;
        submit(&shell, newest..=newest);
        !has(0)
    });
}

/// Only those that a restart read were once checked.
#[test]
fn a_servers_damaged_delta_goes_though_no_restart_reads_it() {
    let (shell, _others) = stopped_with_own_deltas();
    // Far beyond the newest batch, so that no restart asks for it.
    shell.write(&own_delta(1_000_000), "damaged");
    assert_eq!(shell.run("check c/prover-1").code, Some(1));
    let server = start(&shell, "prover-1");
    eventually("it has gone", || !shell.path(&own_delta(1_000_000)).exists());
    server.stop(Signal::TERM);
    shell.run("check c/prover-1").succeeds();
}

/// For each slice, it once waited out every relay and ledger node for a piece that it did not need.
#[test]
fn a_rebuild_from_a_far_base_does_not_wait_for_a_silent_ledger() {
    let flags = "--ledgers 1 --relays 1 --provers 1 --auditors 0 --closed-at 2020-03-01T12:00:00Z";
    let shell = Shell::with_cluster(flags);
    configure(&shell, "prover-1", "settings.pins.leave_free_bytes = 0");
    configure(&shell, "ledger-1", "settings.pins.every_ms = 0");
    let [ledger, _relay, _server] =
        ["ledger-1", "relay-1", "prover-1"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    let batch = |id| {
        let close = json!({ "close": id, "rows": 0, "closed_at": "2020-03-01T12:00:00Z" });
        format!("{}\n{close}\n", json!({ "open": id }))
    };
    shell.write("batches", String::from_iter((1..=1010).map(batch)));
    shell.redirect("batches", "stream -c c --after 0").succeeds();
    shell.wait_for_node("relay-1", "ready", Some(BatchNumber(1010)));
    eventually("the relay has genesis", || {
        shell.path("c/relay-1/data/archive/000000000000.batch").exists()
    });
    ledger.signal(Signal::STOP);
    let mut rebuild = shell.start("rebuild -c c --batch 1005");
    eventually("it ends", || !rebuild.is_running());
    assert_eq!(rebuild.wait(), Some(0));
}
