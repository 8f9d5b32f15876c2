//! A header's time is when the exchange closed its batch. It was once when the batch arrived, so
//! after an outage `--at` and the daily pins gave books that lacked the backlog.

use jiff::{SignedDuration, Timestamp};
use serde_json::Value;

use crate::shell::{Shell, eventually};

const SMALL: &str = "--ledgers 1 --provers 1 --relays 1 --auditors 0 --slice-bits 2";
const CREDIT: &str = "account,asset,change\nkim,NEW,1\n";

fn time(text: &str) -> Timestamp {
    text.parse().unwrap()
}

fn rebuilt(shell: &Shell, which: &str) -> Value {
    shell.run(&format!("rebuild -c c {which} --json")).json(0)
}

fn time_of(shell: &Shell, id: u64) -> Timestamp {
    let time_ms = rebuilt(shell, &format!("--id {id}"))["time_ms"].as_i64().unwrap();
    Timestamp::from_millisecond(time_ms).unwrap()
}

fn add(shell: &Shell, id: u64, flags: &str) {
    shell.pipe(CREDIT, format!("spool add s - --id {id} {flags}").trim()).succeeds();
}

#[test]
fn a_credit_that_was_spooled_before_a_time_is_in_the_books_at_that_time() {
    let shell = Shell::with_cluster(SMALL);
    add(&shell, 1, "");
    let noted = Timestamp::now() + SignedDuration::from_millis(1);
    eventually("that time has passed", || Timestamp::now() > noted);
    add(&shell, 2, "");
    // Neither a repeat nor a copy that renews the files' own times may date it again.
    add(&shell, 1, "");
    add(&shell, 1, "--replace");
    let _up = shell.up();
    shell.run("spool drain -c c s").succeeds();
    assert_eq!(rebuilt(&shell, &format!("--at {noted}"))["batch"], 1);
}

#[test]
fn no_date_stops_a_batch_or_takes_the_ledger_into_the_future() {
    let future = "--closed-at 2200-01-01T00:00:00Z";
    let shell = Shell::with_cluster(&format!("{SMALL} --closed-at 2020-03-01T00:00:00Z"));
    shell.run(&format!("init d --genesis books.csv {future}")).fails_with("still to come");
    let _up = shell.up();
    let submit = |id: u64, flag: &str| {
        let ran = shell.pipe(CREDIT, &format!("submit -c c - --id {id} {flag} --json"));
        assert_eq!(ran.json(0)["batch"], id);
        (time_of(&shell, id), ran.stderr)
    };
    let second = time("2020-03-02T00:00:00Z");
    assert_eq!(submit(1, &format!("--closed-at {second}")).0, second);
    assert_eq!(submit(1, "--closed-at 2020-03-03T00:00:00Z").0, second);
    assert_eq!(submit(2, "--closed-at 2002-03-03T00:00:00Z").0, second);
    let began = Timestamp::now() - SignedDuration::from_secs(1);
    let (dated, said) = submit(3, future);
    assert!((began..Timestamp::now()).contains(&dated) && said.contains("still to come"), "{said}");
}
