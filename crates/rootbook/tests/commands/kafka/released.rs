//! A topic that 0.4.0 has read goes on from its note. `fixtures/README.md` tells the story.

use std::fs;
use std::process::{Command, Stdio};

use krafka::Record;
use rootbook_exchange::{Amount, Exchange, Kind, Note, Outcome, Row, Sign};

use super::broker::{Broker, TOPIC};
use super::{ALONE, connector, event, expect_balances, last_note};
use crate::shell::Shell;

const NOTE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/8fffa523-kafka/note");
const BALANCES: [(&str, i64); 2] = [("kim", 5), ("max", 1)];

/// The broker stamps the records, while a note's fingerprints are of the producer's times.
fn topic() -> Broker {
    let broker = Broker::real(3);
    broker.configure("message.timestamp.type", "LogAppendTime");
    let events = [(0, "kim", 5), (0, "lee", -2), (1, "max", 1), (1, "kim", 5)];
    for (time_ms, (partition, account, change)) in (1_600_000_000_000..).zip(events) {
        let record = Record::new(TOPIC, event(account, &[(account, change)]));
        broker.send_record(record.partition(partition).timestamp(time_ms));
    }
    broker
}

#[test]
#[ignore = "it writes the fixture, with the command that RELEASED names"]
fn write_the_note() {
    let (broker, shell) = (topic(), Shell::with_cluster(ALONE));
    let _up = shell.up();
    let mut released = Command::new(std::env::var("RELEASED").unwrap());
    released.args(connector(&broker, "").split_whitespace()).current_dir(shell.path(""));
    let mut released = released.stdout(Stdio::null()).spawn().unwrap();
    expect_balances(&shell, &BALANCES);
    released.kill().and_then(|()| released.wait()).unwrap();
    fs::write(NOTE, last_note(&shell, &broker)).unwrap();
}

#[test]
fn a_topic_goes_on_from_a_note_of_0_4_0_with_its_held_debit_and_its_ids() {
    let (broker, shell) = (topic(), Shell::with_cluster(ALONE));
    let _up = shell.up();
    let saved = broker.runtime.block_on(async {
        let mut batch = Exchange::open(shell.path("c")).unwrap().open_batch(1, None, Kind::Changes);
        for (account, balance) in BALANCES {
            let Amount(amount) = balance.to_string().parse().unwrap();
            let asset = "X".parse().unwrap();
            batch.push(Row { account, asset, sign: Sign::Plus, amount }).unwrap();
        }
        batch.set_note(Note::new(fs::read(NOTE).unwrap()).unwrap());
        batch.close().await
    });
    assert!(matches!(saved, Outcome::Saved { .. }), "{saved:?}");
    broker.send(2, &event("max", &[("max", 1)]));
    broker.send(1, &event("credit", &[("lee", 3)]));
    let _running = shell.start(&connector(&broker, ""));
    expect_balances(&shell, &[("kim", 5), ("lee", 1), ("max", 1)]);
}
