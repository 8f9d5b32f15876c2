//! A topic's events reach the ledger once each and whole, whatever is killed.

mod broker;
mod logs;
mod released;
mod security;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use krafka::Record;
use krafka::admin::NewTopic;
use rootbook_exchange::{Exchange, LastNote};
use rootbook_kafka::Cut;
use rootbook_protocol::BatchId;
use rustix::process::Signal;
use serde_json::{Value, json};

use self::broker::{Broker, TOPIC};
use crate::limits::set_limits;
use crate::shell::{BOOKS, Running, Shell, eventually};

const ALONE: &str = "--ledgers 1 --provers 0 --relays 0 --auditors 0";

/// Changes to balances in an asset that the first books lack.
fn event(id: &str, changes: &[(&str, i64)]) -> String {
    let row = |(account, change): &(_, i64)| json!({ "account": account, "asset": "X", "change": change.to_string() });
    json!({ "id": id, "rows": Vec::from_iter(changes.iter().map(row)) }).to_string()
}

fn connector(broker: &Broker, flags: &str) -> String {
    format!("kafka -c c --brokers {} --topic {TOPIC} --json {flags}", broker.address)
}

fn root_with(shell: &Shell, balances: &[(&str, i64)]) -> Value {
    let rows = balances
        .iter()
        .map(|(account, balance)| format!("\"{}\",X,{balance}\n", account.replace('"', "\"\"")));
    let books = format!("{BOOKS}{}", String::from_iter(rows));
    shell.pipe(&books, "root - --secret-file secret --json").json(0)["root"].clone()
}

/// Until the ledger has just these, and then through two more batches.
#[track_caller]
fn expect_balances(shell: &Shell, balances: &[(&str, i64)]) {
    let root = root_with(shell, balances);
    let mut first = None;
    eventually(&format!("the ledger has {balances:?}"), || {
        let status = shell.run("status -c c --json").json(0);
        assert!(first.is_none() || status["root"] == root || status["root"].is_null());
        let batch = status["batch"].as_u64().filter(|_| status["root"] == root);
        first = first.or(batch);
        batch.is_some() && batch >= first.map(|first| first + 2)
    });
}

/// The connector must end with these words, and leave the ledger with these balances. Gives what it
/// would have `--skip` name.
#[track_caller]
fn expect_stop(shell: &Shell, line: &str, words: &[&str], balances: &[(&str, i64)]) -> String {
    let running = shell.start_with_errors(line);
    let error = (0..100).map(|_| running.next_line()).find(|line| line.starts_with("{\"error\""));
    let error = error.expect("it stops");
    assert!(words.iter().all(|word| error.contains(word)), "{error}");
    assert_eq!(running.wait(), Some(1));
    assert_eq!(shell.run("status -c c --json").json(0)["root"], root_with(shell, balances));
    error.split("`--skip ").nth(1).and_then(|rest| rest.split('`').next()).unwrap_or("").to_owned()
}

/// Gives the line that has them.
fn await_words(running: &Running, words: &str) -> String {
    let line = (0..200).map(|_| running.next_line()).find(|line| line.contains(words));
    line.unwrap_or_else(|| panic!("it never said {words}"))
}

/// What a message quotes last that begins with `start`.
fn advised(message: &str, start: &str) -> String {
    message.split('`').rfind(|quoted| quoted.starts_with(start)).unwrap().to_owned()
}

/// Gives the names of the files.
fn remake(shell: &Shell, broker: &Broker, first: u64) -> Vec<String> {
    let lines = shell.run(&connector(broker, &format!("--remake {first}"))).succeeds();
    let file =
        |line| serde_json::from_str::<Value>(line).unwrap()["file"].as_str().unwrap().to_owned();
    lines.lines().map(file).collect()
}

fn last_note(shell: &Shell, broker: &Broker) -> Vec<u8> {
    let exchange = Exchange::open(shell.path("c")).unwrap();
    match broker.runtime.block_on(exchange.last_note()).unwrap().note {
        LastNote::Saved(saved) => saved.note.as_bytes().to_vec(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_early_debit_waits_a_repeat_is_dropped_and_the_result_has_a_receipt() {
    let broker = Broker::real(3);
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    let deposit = event("deposit", &[("kim", 5)]);
    broker.send(0, &event("trade", &[("kim", -2), ("lee", 2)]));
    broker.send(0, &event("other", &[("max", 1)]));
    let running = shell.start_with_errors(&connector(&broker, ""));
    expect_balances(&shell, &[("max", 1)]);
    let line =
        (0..).find_map(|_| serde_json::from_str::<Value>(&running.next_line()).ok()).unwrap();
    assert!(line["outcome"] == "saved" && line["id"] == 1 && line["batch"] == 1, "{line}");
    await_words(&running, "partition 0, offset 0: held back");
    drop(running);

    let running = shell.start_with_errors(&connector(&broker, ""));
    broker.send(1, &deposit);
    broker.send(2, &deposit);
    expect_balances(&shell, &[("kim", 3), ("lee", 2), ("max", 1)]);
    broker.send(2, &event("other", &[("max", 100)]));
    await_words(&running, "partition 2, offset 1: dropped");
    shell.submit(BatchId(1000), "by-hand,X,7").json(0);
    broker.send(1, &event("last", &[("by-hand", -1)]));
    expect_balances(&shell, &[("kim", 3), ("lee", 2), ("max", 1), ("by-hand", 6)]);
    shell.write("receipt.json", shell.run("prove -c c kim X").succeeds());
    assert_eq!(
        shell.run("verify receipt.json --trust c/trust.json --json").json(0)["balance"],
        "3"
    );
    assert_eq!(running.stop(Signal::TERM), Some(0));
}

/// Passes a coin along, so that each event overdraws without the one before. Gives the balances.
fn trade_until(broker: &Broker, partitions: u64, is_done: &AtomicBool) -> BTreeMap<String, i64> {
    let mut sent = vec![event("first", &[("holder-0", 1)])];
    broker.send(0, &sent[0]);
    while !is_done.load(Relaxed) {
        let n = sent.len();
        let (from, to) = (format!("holder-{}", n - 1), format!("holder-{n}"));
        sent.push(event(&n.to_string(), &[(&from, -1), ("count", 1), (&to, 1)]));
        let partition = |salt: usize| ((n * n / 7 + salt) as u64 % partitions) as i32;
        broker.send(partition(0), &sent[n]);
        if n.is_multiple_of(5) {
            broker.send(partition(1), &sent[n / 2]);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    let last = sent.len() - 1;
    [(format!("holder-{last}"), 1), ("count".into(), last as i64)].into()
}

/// Runs `faults` under trades, and then checks the books.
fn under_trades<T>(shell: &Shell, broker: &Broker, faults: impl FnOnce() -> T) {
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let is_done = AtomicBool::new(false);
    let (balances, _still_running) = std::thread::scope(|scope| {
        let trading = scope.spawn(|| trade_until(broker, 3, &is_done));
        let done = Done(&is_done);
        let running = faults();
        drop(done);
        (trading.join().unwrap(), running)
    });
    let balances = balances.iter().map(|(account, balance)| (account.as_str(), *balance));
    expect_balances(shell, &Vec::from_iter(balances));
}

fn await_batches(shell: &Shell, count: u64) {
    let batch = || shell.run("status -c c --json").json(0)["batch"].as_u64();
    let mut first = None;
    eventually("more batches are saved", || {
        let batch = batch();
        first = first.or(batch);
        batch.is_some() && batch >= first.map(|first| first + count)
    });
}

#[test]
fn two_connectors_apply_each_event_once_through_kills_pauses_and_failovers() {
    let broker = Broker::real(3);
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let node = |at: usize| shell.start(&format!("node c/ledger-{}", at + 1));
    let mut nodes = [0, 1, 2].map(node);
    let start = || shell.start(&connector(&broker, ""));
    under_trades(&shell, &broker, || {
        let mut connectors = [start(), start()];
        for round in 0..4 {
            await_batches(&shell, 2);
            // Whichever of the two is at work, the other must take over, and the first wakes up late.
            connectors[round % 2].signal(Signal::STOP);
            await_batches(&shell, 2);
            connectors[round % 2].signal(Signal::CONT);
            let status = shell.run("status -c c --json").json(0);
            let mut all = status["nodes"].as_array().unwrap().iter();
            let leader = all.position(|node| node["leader"] == true).unwrap_or(0);
            nodes[leader].signal(Signal::KILL);
            await_batches(&shell, 1);
            nodes[leader] = node(leader);
            connectors[1 - round % 2] = start();
            shell.wait_for_node(&format!("ledger-{}", leader + 1), "ready", None);
        }
        connectors
    });
}

#[test]
fn each_stop_names_its_event_and_a_way_on_that_works() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let line = |flags: &str| connector(&broker, flags);
    broker.send(1, &event("1", &[("kim", 1)]));
    broker.send(1, &event("2", &[("kim", 1)]).replace("\"X\"", "\"a b\""));
    broker.send(1, &event("3", &[("kim", -5)]));
    broker.send(1, &event("4", &[("lee", 1)]));
    let bad = expect_stop(
        &shell,
        &line(""),
        &["partition 1, offset 1: row 1", "--skip 1:1"],
        &[("kim", 1)],
    );
    assert!(shell.run("status -c c --json").succeeds().contains("partition 1, offset 1"));
    let words = ["partition 1, offset 2: it would overdraw", "--skip 1:2"];
    let uncovered = expect_stop(
        &shell,
        &line(&format!("--skip {bad} --hold-for 1s")),
        &words,
        &[("kim", 1), ("lee", 1)],
    );
    let largest = event("5", &[("lee", 7)]).replace('7', "340282366920938463463");
    broker.send_together(0, &[event("sound", &[("lee", 1)]), largest]);
    let words = ["partition 0, offset 1: overflow", "--skip 0:1"];
    let overflow = expect_stop(
        &shell,
        &line(&format!("--skip {uncovered}")),
        &words,
        &[("kim", 1), ("lee", 2)],
    );
    let skips = format!("--skip {uncovered} --skip {overflow}");
    broker.send(0, &event("6", &[("kim", 1)]).replace(r#""asset""#, r#""user_id":"7","asset""#));
    expect_stop(&shell, &line(&skips), &["offset 2", "--columns"], &[("kim", 1), ("lee", 2)]);
    let _running = shell.start(&line(&format!("{skips} --columns change=change")));
    expect_balances(&shell, &[("kim", 2), ("lee", 2)]);
}

/// It set aside 20 early debits a second, and it blamed the largest debit of an account.
#[test]
fn one_batch_sets_aside_hundreds_of_early_debits_and_the_true_overdraft() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(&format!("{ALONE} --ledger-ranges 2"));
    let _up = shell.up();
    let own = [1000, -800, -300].map(|amount| event(&amount.to_string(), &[("kim", amount)]));
    broker.send_together(0, &own);
    let early = (0..800).map(|n| event(&format!("early-{n}"), &[(&format!("new-{n}"), -5)]));
    broker.send_together(0, &Vec::from_iter(early));
    broker.send(1, &event("deposit", &[("lee", 5)]));
    let words = ["partition 0, offset 2: it would overdraw"];
    expect_stop(&shell, &connector(&broker, "--hold-for 1s"), &words, &[("kim", 200), ("lee", 5)]);
}

#[test]
fn an_event_that_breaks_a_limit_waits_alone_through_a_restart_until_it_is_approved() {
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    set_limits(&shell, "X,100,,,yes");
    let deposit = |id: &str, amount: i64| {
        let flows = format!(r#"{{"flows": {{"X": "{amount}"}},"#);
        event(id, &[(id, amount)]).replacen('{', &flows, 1)
    };
    let wrong_unit = deposit("lee", 620).replacen("620", "6.2", 1);
    let one_side = event("one side", &[("kim", -1)]);
    let events = [deposit("kim", 5), wrong_unit, deposit("max", 1), one_side];
    broker.send_together(0, &events);
    let rejection = |running: &Running| {
        let lines = (0..100).map(|_| serde_json::from_str::<Value>(&running.next_line()).unwrap());
        lines.into_iter().find(|line| line["outcome"] == "rejected").unwrap()
    };
    let first = rejection(&shell.start(&connector(&broker, "")));
    let running = shell.start(&connector(&broker, ""));
    assert_eq!(rejection(&running), first);
    let reason = first["reason"].as_str().unwrap();
    assert!(
        reason.starts_with(r#"partition 0, offset 1: limit: the total of X moves by "620""#)
            && reason.contains(r#"the batch adds "620" X"#),
        "{reason}"
    );
    assert_eq!(shell.run("status -c c --json").json(0)["root"], root_with(&shell, &[("kim", 5)]));

    let approving = advised(reason, "rootbook approve ").replace("rootbook ", "");
    shell.run(&approving).succeeds();
    let second = rejection(&running);
    drop(running);
    let _running =
        shell.start(&connector(&broker, &advised(second["reason"].as_str().unwrap(), "--skip")));
    expect_balances(&shell, &[("kim", 5), ("lee", 620), ("max", 1)]);
}

/// The next connector cut more rows under the same id, and wrote them over the file that was read.
#[test]
fn the_printed_command_approves_the_rows_that_its_file_had_then() {
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    set_limits(&shell, "X,500,500");
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let ask = |accounts: &[&str]| {
        let record = |id: &&str| Record::new(TOPIC, event(id, &[(id, 300)])).timestamp(now_ms);
        broker.send_records(accounts.iter().map(record));
        let running = shell.start_with_errors(&connector(&broker, ""));
        let command = advised(&await_words(&running, "rootbook approve"), "rootbook approve ");
        let file = command.split(' ').find(|word| word.ends_with(".jsonl")).unwrap().to_owned();
        (shell.read(&file), file)
    };
    let (first_rows, first_file) = ask(&["kim", "lee"]);
    let (second_rows, _) = ask(&["max"]);
    assert!(second_rows.contains("max") && !first_rows.contains("max"));
    assert_eq!(shell.read(&first_file), first_rows);
}

/// Each event needs a batch. With one for each period, they would take longer than a test waits.
#[test]
fn a_backlog_whose_sum_breaks_a_limit_is_caught_up_with() {
    const EVENTS: i64 = 150;
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    set_limits(&shell, "X,1,,,no");
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    for age in (1..=EVENTS).rev() {
        let record = Record::new(TOPIC, event(&age.to_string(), &[("kim", 1)]));
        broker.send_record(record.partition(0).timestamp(now_ms - 600 * age));
    }
    let _running = shell.start(&connector(&broker, ""));
    expect_balances(&shell, &[("kim", EVENTS)]);
}

/// The whole backlog was one batch, whose net change was within the limit.
#[test]
fn later_withdrawals_in_a_backlog_do_not_hide_a_deposit_that_is_over_its_limit() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    set_limits(&shell, "X,500,500");
    let first_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 - 600_000;
    for n in 0..49 {
        let change = if n == 0 { 5000 } else { -100 };
        let record = Record::new(TOPIC, event(&n.to_string(), &[("kim", change)]));
        broker.send_record(record.partition(n as i32 % 2).timestamp(first_ms + 5000 * n));
    }
    let running = shell.start_with_errors(&connector(&broker, ""));
    let asked = await_words(&running, r#"the batch adds "5000" X"#);
    let status = shell.run("status -c c --json").json(0);
    assert_eq!(status["root"], root_with(&shell, &[]));
    shell.run(&advised(&asked, "rootbook approve ").replace("rootbook ", "")).succeeds();
    expect_balances(&shell, &[("kim", 200)]);
}

/// Time never falls within a partition, so all that followed the fast clock's event was one period.
#[test]
fn one_fast_clock_does_not_let_a_backlog_hide_a_deposit() {
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    set_limits(&shell, "X,500,500");
    let first_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 - 600_000;
    let withdrawals = (1..49).map(|n| (5000 * n, -100));
    for (n, (ms, change)) in [(295_000, 1), (0, 5000)].into_iter().chain(withdrawals).enumerate() {
        let record = Record::new(TOPIC, event(&n.to_string(), &[("kim", change)]));
        broker.send_record(record.partition(0).timestamp(first_ms + ms));
    }
    let running = shell.start_with_errors(&connector(&broker, ""));
    let asked = await_words(&running, r#"the batch adds "5000" X"#);
    drop(running);
    let status = shell.run("status -c c --json").json(0);
    assert_eq!(status["root"], root_with(&shell, &[("kim", 1)]));
    shell.run(&advised(&asked, "rootbook approve ").replace("rootbook ", "")).succeeds();
    let _running = shell.start(&connector(&broker, ""));
    expect_balances(&shell, &[("kim", 201)]);
}

#[test]
fn it_guesses_no_offsets_and_takes_no_topic_that_could_lose_events() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    broker.send(0, &event("1", &[("kim", 1)]));
    broker.send(0, &event("2", &[("kim", 10)]));
    shell.submit(BatchId(5), "kim,X,1").json(0);
    let line = |flags: &str| connector(&broker, flags);
    expect_stop(&shell, &line(""), &["and no offsets", "--after 5"], &[("kim", 1)]);
    expect_stop(&shell, &line("--after 4"), &["the last saved id is 5"], &[("kim", 1)]);
    for _same_flags_again in 0..2 {
        let _running = shell.start(&line("--after 5 --from 0:1,1:0"));
        broker.send(1, &event("1", &[("kim", 1)]));
        expect_balances(&shell, &[("kim", 11)]);
    }
    broker.create(NewTopic::new("other", 1, 1).unwrap());
    broker
        .create(NewTopic::new("compacted", 1, 1).unwrap().with_config("cleanup.policy", "compact"));
    for (topic, words) in [
        ("other", "follows the topic trades"),
        ("compacted", "is compacted"),
        ("typo", "topic typo"),
    ] {
        expect_stop(&shell, &line("").replace(TOPIC, topic), &[words], &[("kim", 11)]);
    }
}

#[test]
fn a_new_connector_and_a_remade_batch_may_start_within_a_producers_batch() {
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let mut events = Vec::from_iter((0..9).map(|n| event(&n.to_string(), &[("k\"m", 1 << n)])));
    events[4] = "bad".into();
    events[7] = events[6].clone();
    events.push("bad".into());
    broker.send_together(0, &events);
    let bad = expect_stop(&shell, &connector(&broker, ""), &["offset 4"], &[("k\"m", 15)]);
    let line = connector(&broker, &format!("--remember 1 --skip {bad}"));
    expect_stop(&shell, &line, &["offset 9"], &[("k\"m", 15 + 32 + 64 + 256)]);

    let files = remake(&shell, &broker, 1);
    let row =
        |change| format!("{}\n", json!({ "account": "k\"m", "asset": "X", "change": change }));
    assert_eq!(shell.read(files.last().unwrap()), ["32", "64", "256"].map(row).concat());
}

#[test]
fn after_every_disk_is_lost_the_topic_gives_the_unstored_batches_and_no_event_applies_twice() {
    let broker = Broker::real(3);
    let shell = Shell::with_cluster(ALONE);
    let node = shell.start("node c/ledger-1");
    under_trades(&shell, &broker, || {
        broker.send(1, &event("early", &[("kim", -1)]));
        let running = shell.start(&connector(&broker, ""));
        await_batches(&shell, 4);
        // It is left running, and the restore replaces its key.
        node.stop(Signal::KILL);
        std::fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
        std::fs::remove_dir_all(shell.path("c/store/recent/batches")).unwrap();
        shell.run("restore -c c").fails_with("the delta of batch 1");

        let files = remake(&shell, &broker, 1);
        shell.run(&format!("restore -c c --batch {}", files.join(" --batch "))).succeeds();
        let running = [shell.start("node c/ledger-1"), running];
        await_batches(&shell, 2);
        assert!(
            Cut::decode(&last_note(&shell, &broker)).unwrap().held().any(|it| it.partition == 1)
        );
        broker.send(2, &event("late", &[("kim", 1)]));
        running
    });
}
