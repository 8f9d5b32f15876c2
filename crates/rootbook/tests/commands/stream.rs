//! A writer's batches go down a pipe, and each is applied once and in order, whatever is killed.

use std::io::Write;
use std::ops::RangeInclusive;
use std::time::Duration;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use serde_json::{Value, json};

use crate::shell::{BOOKS, Ran, Running, Shell, eventually};

const ALONE: &str = "--ledgers 1 --provers 0 --relays 0 --auditors 0";

fn change(account: &str, asset: &str, change: &str) -> String {
    format!("{}\n", json!({ "account": account, "asset": asset, "change": change }))
}

fn batch(id: BatchId, rows: &str) -> String {
    format!("{{\"open\": {id}}}\n{rows}{{\"close\": {id}, \"rows\": {}}}\n", rows.lines().count())
}

/// Batch `n` moves a coin from account `n - 1` to `n`, which overdraws in any other order, or twice.
/// It also adds 1 to a counter in each of `counts` rows.
fn leg(n: u64, counts: usize) -> String {
    let from = if n == 1 { "1002".to_owned() } else { format!("leg-{}", n - 1) };
    let counting = change("counter", "X", "1").repeat(counts);
    batch(
        BatchId(n),
        &[change(&from, "BTC", "-2"), counting, change(&format!("leg-{n}"), "BTC", "2")].concat(),
    )
}

fn legs(ids: RangeInclusive<u64>, counts: usize) -> String {
    ids.map(|n| leg(n, counts)).collect()
}

fn root_after(shell: &Shell, legs: u64, counts: usize) -> Value {
    let books = BOOKS.replace("1002,", &format!("leg-{legs},"));
    let books = format!("{books}counter,X,{}\n", legs * counts as u64);
    shell.pipe(&books, "root - --secret-file secret --json").json(0)["root"].clone()
}

fn lines(ran: &Ran) -> Vec<Value> {
    ran.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn outcomes(ran: &Ran) -> String {
    let said = |line: &Value| match line["error"].is_string() {
        true => "error".to_owned(),
        false => format!("{} {}", line["id"], line["outcome"].as_str().unwrap()),
    };
    Vec::from_iter(lines(ran).iter().map(said)).join(", ")
}

/// Gives the last one's root.
#[track_caller]
fn expect_saved(stream: &Running, ids: RangeInclusive<u64>) -> Value {
    let mut root = Value::Null;
    for id in ids {
        let line: Value = serde_json::from_str(&stream.next_line()).unwrap();
        assert!(line["outcome"] == "saved" && line["id"] == id && line["batch"] == id, "{line}");
        root = line["root"].clone();
    }
    root
}

fn last_id(shell: &Shell) -> Value {
    shell.run("status -c c --json").json(0)["id"].clone()
}

/// One run in fifty was aborted as it exited, while a task of its own began a handshake.
#[test]
fn a_command_that_ends_at_once_is_not_aborted_by_its_own_tasks() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    for _ in 0..300 {
        assert_eq!(shell.pipe("", "stream -c c --after 0").succeeds(), "");
    }
}

#[test]
fn batches_of_either_kind_give_the_roots_of_their_files_and_may_be_sent_again() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let stream = |after: BatchId, input: &str| {
        shell.pipe(input, &format!("stream -c c --after {after} --json"))
    };
    let untidy = concat!(
        "\u{feff}{\"open\": \"3\"}\r\n\r\n",
        "{ \"asset\": \"btc\", \"account\": \"k\\u00e9\", \"balance\": \"7\", \"close\": 1 }\r\n",
        "{\"rows\": 1, \"close\": 3, \"closed_at\": \"2020-01-01T00:00:00Z\"}\r\n",
    );
    let (empty, last) = (batch(BatchId(4), ""), batch(BatchId(9), &change("ké", "BTC", "-1")));
    let input = [untidy, &empty, last.trim_end()].concat();
    let first = stream(BatchId(0), &input);
    assert_eq!((first.code, &*outcomes(&first)), (Some(0), "3 saved, 4 saved, 9 saved"));
    let books = shell.pipe(&format!("{BOOKS}ké,BTC,6\n"), "root - --secret-file secret --json");
    assert_eq!(lines(&first)[2]["root"], books.json(0)["root"]);
    let by_submit = shell.submit(BatchId(9), "ké,BTC,-1").json(0);
    assert_eq!(lines(&first)[2], by_submit);

    assert_eq!(stream(BatchId(0), &input).succeeds(), first.stdout);
    let mixed = stream(
        BatchId(9),
        &[&*empty, &batch(BatchId(10), ""), &last, &batch(BatchId(11), "")].concat(),
    );
    assert_eq!(outcomes(&mixed), "4 saved, 10 saved, 9 saved, 11 saved");
    assert_eq!(stream(BatchId(11), "").succeeds(), "");
}

#[test]
fn nothing_is_saved_after_a_rejection() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let ends = |after: BatchId, input: &[&str], said: &str, reason: &str| {
        let ran = shell.pipe(&input.concat(), &format!("stream -c c --after {after} --json"));
        assert_eq!((ran.code, &*outcomes(&ran)), (Some(1), said));
        assert!(lines(&ran).pop().unwrap()["reason"].to_string().contains(reason), "{ran:?}");
    };
    let later: String = (4..30).map(|id| batch(BatchId(id), "")).collect();
    let overdraft = batch(BatchId(3), &[change("a", "X", "1"), change("a", "BTC", "-1")].concat());
    ends(
        BatchId(0),
        &[&legs(1..=2, 0), &overdraft, &later],
        "1 saved, 2 saved, 3 rejected",
        "line 11: overdraft",
    );
    ends(BatchId(1), &[&batch(BatchId(3), ""), &later], "3 rejected", "must follow id 1");
    assert_eq!(last_id(&shell), 2);

    shell.pipe(&leg(3, 0), "stream -c c --after 2").succeeds();
    // A saved id says so whatever it follows, so it must not let the next through.
    ends(
        BatchId(0),
        &[&leg(1, 0), &leg(2, 1), &leg(3, 0), &later],
        "1 saved, 2 rejected",
        "different rows",
    );
    ends(BatchId(3), &[&leg(2, 1), &later], "2 rejected", "different rows");
    shell.pipe(&leg(2, 1), "stream -c c --after 3").fails_with("id 2");
    assert_eq!(last_id(&shell), 3);
}

#[test]
fn bad_input_ends_it_with_the_line_and_saves_only_what_came_before() {
    let shell = Shell::with_cluster(&format!("{ALONE} --max-rows 700"));
    let _up = shell.up();
    let (row, long) = (change("a", "X", "1"), "x".repeat(3 << 20));
    let inside: [(&[u8], &str); 14] = [
        (br#"{"close": 2, "rows": 601}"#, "line 606: wrong count"),
        (br#"{"close": 2}"#, "line 606: there is no `rows`"),
        (br#"{"close": 3, "rows": 600}"#, "line 606: id 2 is open"),
        (br#"{"open": 3}"#, "line 606: id 2 is open"),
        (br#"{"close": 2.0, "rows": 600}"#, "`close` must be a whole number"),
        (br#"{"close": 2, "rows": 600, "closed_at": "2027-01-01"}"#, "`closed_at` must be"),
        (br#"{"close": 2, "rows": 600, "closedAt": "2027-01-01T00:00Z"}"#, "no other key"),
        (br#"{"account": "a", "asset": "X", "change": 1}"#, "must be a JSON string"),
        (br#"{"account": "a", "asset": "X", "balance": "1"}"#, "one or the other"),
        (br#"{"account": "a", "asset": "X", "amount": "1"}"#, "a `balance` or a `change`"),
        (b"a,X,1", "line 606: expected JSON Lines"),
        (b"{\"account\": \"\xff\"}", "line 606: this line is not UTF-8"),
        (long.as_bytes(), "line 606: this line has no end"),
        (&row.repeat(101).into_bytes(), "line 706: too many rows"),
    ];
    let before = format!("{}{{\"open\": 2}}\n{}", leg(1, 0), row.repeat(600));
    let after = format!("\n{{\"close\": 2, \"rows\": 600}}\n{}", batch(BatchId(3), ""));
    let run = |input: &[&[u8]], said: &str, words: &str| {
        shell.write("input", input.concat());
        let ran = shell.redirect("input", "stream -c c --after 0 --json");
        ran.fails_with(words);
        assert_eq!(outcomes(&ran), said);
    };
    for (line, words) in inside {
        run(&[before.as_bytes(), line, after.as_bytes()], "1 saved, 2 rejected", words);
    }
    for cut in ["", r#"{"close": 2, "rows": 60"#] {
        run(
            &[before.as_bytes(), cut.as_bytes()],
            "1 saved, error",
            "ended before the close of id 2",
        );
    }
    run(&[leg(1, 0).as_bytes(), row.as_bytes()], "1 saved, error", "line 5: no batch is open");
    // Its id is saved, so "rejected" would mislead.
    run(&[leg(1, 0).replace("-2", "x").as_bytes()], "1 unknown", "line 2");
    assert_eq!(last_id(&shell), 1);
}

#[test]
fn every_batch_applies_once_through_kills_of_the_leader_and_of_the_stream() {
    const COUNTS: usize = 1500;
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let start = |node: usize| shell.start(&format!("node c/ledger-{} --log off", node + 1));
    let mut ledger = [0, 1, 2].map(start);
    // A node that is still starting needs both of its peers.
    (1..=3).for_each(|node| shell.wait_for_node(&format!("ledger-{node}"), "ready", None));
    let (mut stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    let (mut saved, mut root) = (0, Value::Null);
    for round in 0..6 {
        input.write_all(leg(saved + 1, COUNTS).as_bytes()).unwrap();
        expect_saved(&stream, saved + 1..=saved + 1);
        let status = shell.run("status -c c --json").json(0);
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let leader = nodes.position(|node| node["leader"] == true).unwrap_or(0);
        // Some batches are closed, and one is half written.
        let text = legs(saved + 2..=saved + 5, COUNTS);
        let (most, rest) = text.as_bytes().split_at(text.len() - 30 * COUNTS);
        input.write_all(most).unwrap();
        if round % 3 == 2 {
            stream.stop(Signal::KILL);
            (stream, input) = shell.start_piped(&format!("stream -c c --after {saved} --json"));
            input.write_all(legs(saved + 1..=saved + 5, COUNTS).as_bytes()).unwrap();
            root = expect_saved(&stream, saved + 1..=saved + 5);
        } else {
            ledger[leader].signal([Signal::KILL, Signal::STOP][round % 3]);
            input.write_all(rest).unwrap();
            root = expect_saved(&stream, saved + 2..=saved + 5);
            match round % 3 {
                0 => ledger[leader] = start(leader),
                _ => ledger[leader].signal(Signal::CONT),
            }
            shell.wait_for_node(
                &format!("ledger-{}", leader + 1),
                "ready",
                Some(BatchNumber(saved + 5)),
            );
        }
        saved += 5;
    }
    assert_eq!(root, root_after(&shell, saved, COUNTS));
    drop(input);
    assert_eq!(stream.wait(), Some(0));
}

#[test]
fn an_outage_holds_up_no_writer_and_what_outcome_ended_meanwhile_is_not_saved() {
    const LEGS: u64 = 40;
    let shell = Shell::with_cluster(ALONE);
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    // Twice what is kept in memory.
    let noted = format!("{{\"note\": \"{}\", \"account\"", "x".repeat(16_000));
    input.write_all(legs(1..=LEGS, 100).replace("{\"account\"", &noted).as_bytes()).unwrap();
    drop(input);

    stream.signal(Signal::STOP);
    let _up = shell.up();
    shell.run(&format!("outcome -c c --id {} --json", LEGS - 5)).json(1);
    stream.signal(Signal::CONT);
    assert_eq!(expect_saved(&stream, 1..=LEGS - 6), root_after(&shell, LEGS - 6, 100));
    assert!(stream.next_line().contains("every attempt under way has been ended"));
    assert_eq!(stream.wait(), Some(1));
    assert_eq!(last_id(&shell), LEGS - 6);
}

/// A restarted ledger cannot tell how old its fence is, and `stream` once gave up.
#[test]
fn a_batch_that_is_written_after_an_outcome_is_saved_though_the_ledger_restarts() {
    let shell = Shell::with_cluster(ALONE);
    let up = shell.up();
    shell.run("outcome -c c --id 1 --json").json(1);
    up.stop(Signal::TERM);
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    // More than a pipe holds, so the batch has begun before the ledger starts.
    input.write_all(leg(1, 30_000).as_bytes()).unwrap();
    let _up = shell.up();
    expect_saved(&stream, 1..=1);
}

#[test]
fn an_idle_stream_dates_the_fence_that_another_machine_raised() {
    let shell = Shell::with_cluster(ALONE);
    let up = shell.up();
    shell.run("outcome -c c --id 1 --json").json(1);
    // The note stays on the machine that asked.
    let notes = shell.path("c/exchange/.fences");
    std::fs::remove_file(&notes).unwrap();
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    eventually("the stream notes the fence", || notes.metadata().is_ok_and(|it| it.len() > 0));
    up.stop(Signal::TERM);
    // Input may have been written at any time since the pipe was last seen empty.
    std::thread::sleep(Duration::from_secs(1));
    input.write_all(leg(1, 30_000).as_bytes()).unwrap();
    let _up = shell.up();
    expect_saved(&stream, 1..=1);
}

#[test]
fn it_waits_until_the_ledger_has_room() {
    let shell = Shell::with_cluster(ALONE);
    let up_with_reserve = |bytes: i64| {
        shell.configure("ledger-1", &format!("settings.consensus.reserve_bytes = {bytes}"));
        shell.up()
    };
    shell.write("input", legs(1..=12, 100));

    let full = up_with_reserve(i64::MAX);
    let stream = shell.start_with_errors("stream -c c --after 0 < input");
    let said = std::iter::repeat_with(|| stream.next_line()).find(|line| line.contains("is full"));
    assert!(said.as_ref().is_some_and(|line| line.contains("waiting for the ledger")), "{said:?}");

    full.stop(Signal::TERM);
    let _with_room = up_with_reserve(0);
    assert_eq!(stream.wait(), Some(0));
    let status = shell.run("status -c c --json").json(0);
    assert_eq!((&status["id"], &status["root"]), (&json!(12), &root_after(&shell, 12, 100)));
}

#[test]
fn a_batch_that_waited_in_the_pipe_while_outcome_was_asked_is_not_saved() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    input.write_all(leg(1, 0).as_bytes()).unwrap();
    expect_saved(&stream, 1..=1);
    stream.signal(Signal::STOP);
    let paused = Pid::from_raw(stream.id() as i32);
    waitpid(paused, WaitOptions::UNTRACED).unwrap();
    input.write_all(leg(2, 0).as_bytes()).unwrap();
    drop(input);
    shell.run("outcome -c c --id 2 --json").json(1);
    // Only a batch that is read well after the question could pass for a later one.
    std::thread::sleep(Duration::from_millis(300));
    stream.signal(Signal::CONT);
    assert_eq!(stream.wait(), Some(2));
    assert_eq!(last_id(&shell), 1);
}

/// A close that is decided later would leave its fence in the way of the next run.
#[test]
fn the_batches_behind_a_rejected_one_are_decided_before_it_ends() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let overdraft = batch(BatchId(1), &change("a", "BTC", "-1"));
    let later: String = (2..=8).map(|id| batch(BatchId(id), "")).collect();
    shell.write("input", overdraft + &later);
    assert_eq!(outcomes(&shell.redirect("input", "stream -c c --after 0 --json")), "1 rejected");
    let last = shell.run("outcome -c c --id 8 --json").json(1);
    let reason = "it must follow id 7, and that or an earlier batch of its pipeline was rejected";
    assert_eq!(last["reason"], reason);
}

#[test]
fn a_writer_is_told_to_keep_its_batches_for_as_long_as_the_store_lacks_them() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    // A file where the batches' folder belongs stops their upload, and leaves the anchor alone.
    shell.write("c/store/recent", "");
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --stored --json");
    assert_eq!(stream.next_line().trim(), r#"{"stored_id":0}"#);
    for id in 1..=6 {
        input.write_all(leg(id, 0).as_bytes()).unwrap();
        expect_saved(&stream, id..=id);
        std::thread::sleep(Duration::from_millis(200));
    }
    drop(input);
    std::fs::remove_file(shell.path("c/store/recent")).unwrap();
    while stream.next_line().trim() != r#"{"stored_id":6}"# {}
}

/// It never saw a roster with both keys, and once took the change for a restore.
#[test]
fn a_stream_that_slept_through_a_change_of_certificates_goes_on() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let (stream, mut input) = shell.start_piped("stream -c c --after 0 --json");
    input.write_all(leg(1, 1).as_bytes()).unwrap();
    expect_saved(&stream, 1..=1);

    stream.signal(Signal::STOP);
    for step in ["add", "use", "retire"] {
        shell.run(&format!("certificates {step} -c c")).succeeds();
    }
    stream.signal(Signal::CONT);
    input.write_all(leg(2, 1).as_bytes()).unwrap();
    drop(input);
    assert_eq!(expect_saved(&stream, 2..=2), root_after(&shell, 2, 1));
    assert_eq!(stream.wait(), Some(0));
}
