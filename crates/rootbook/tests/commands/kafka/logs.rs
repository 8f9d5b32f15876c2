//! Whatever befalls the brokers and their logs, the books match, or every start stops alike.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use krafka::Record;
use krafka::admin::NewTopic;
use rootbook_kafka::Cut;
use rootbook_protocol::BatchId;
use rustix::process::Signal;

use super::broker::{Broker, Nodes, TOPIC};
use super::{
    ALONE, await_batches, await_words, connector, event, expect_balances, expect_stop, last_note,
    under_trades,
};
use crate::shell::{Shell, eventually};

fn deposit(id: &str, account: &str) -> String {
    event(id, &[(account, 1)])
}

/// A broker leaves a quiet partition out of a session's answers, which was taken for silence.
#[test]
fn a_quiet_partition_stops_no_root_and_a_silent_broker_stops_all() {
    let broker = Broker::real(3);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let running = shell.start_with_errors(&connector(&broker, ""));
    await_batches(&shell, 6);
    broker.send(0, &deposit("1", "kim"));
    expect_balances(&shell, &[("kim", 1)]);
    broker.nodes.signal(0, Signal::STOP);
    await_words(&running, "no batch closes until partition");
    broker.nodes.signal(0, Signal::CONT);
    broker.send(1, &deposit("2", "kim"));
    expect_balances(&shell, &[("kim", 2)]);
}

/// A partition that was too full to ask for passed for silent once a batch had taken its queue.
#[test]
fn a_restart_on_a_backlog_in_one_of_many_partitions_saves_it() {
    let broker = Broker::real(24);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let running = shell.start(&connector(&broker, ""));
    await_batches(&shell, 1);
    running.stop(Signal::TERM);
    broker.send_together(0, &Vec::from_iter((0..60_000).map(|id| deposit(&id.to_string(), "kim"))));
    let _running = shell.start(&connector(&broker, ""));
    expect_balances(&shell, &[("kim", 60_000)]);
}

#[test]
fn aborted_events_are_left_out_through_moved_leaders_and_new_partitions() {
    let mut nodes = Nodes::new();
    nodes.start(&[0, 1], &[]);
    let replicas = [(0, vec![1, 0]), (1, vec![0, 1]), (2, vec![1, 0])];
    let mut broker =
        Broker::on(nodes, NewTopic::with_replica_assignment(TOPIC, replicas.into()).unwrap());
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    under_trades(&shell, &broker, || {
        let running = shell.start(&connector(&broker, ""));
        await_batches(&shell, 1);
        let begin = |name, id, change| broker.begin(name, 1, &event(id, &[("kim", change)]));
        let (aborted, committed) = (begin("one", "out", 100), begin("two", "in", 1));
        committed.commit();
        aborted.abort();
        begin("one", "out", -1).commit();
        begin("two", "late", 100).abort();
        broker.nodes.signal(1, Signal::TERM);
        let has_left = || fs::read_to_string(broker.nodes.path(1, "log")).unwrap();
        eventually("the leaders move", || has_left().contains("shut down completed"));
        await_batches(&shell, 2);
        running
    });
    let books = shell.run("status -c c --json").json(0)["root"].clone();
    broker.send(0, &event("debit", &[("lee", -1)]));
    let _running = shell.start(&connector(&broker, ""));
    let cut = |broker: &Broker| Cut::decode(&last_note(&shell, broker)).unwrap();
    eventually("the debit is held", || cut(&broker).held().count() == 1);
    broker.nodes.stop(1);
    broker.nodes.start(&[1], &[]);
    broker.add_partitions(4);
    eventually("the new partition is read", || cut(&broker).partitions.len() == 4);
    broker.reconnect();
    broker.send(3, &deposit("credit", "lee"));
    eventually("the debit is released", || cut(&broker).held().count() == 0);
    assert_eq!(shell.run("status -c c --json").json(0)["root"], books);
}

/// Only a record at the offset of the last event was compared with it, so a restart went on. And the
/// `--from` that the stop asked for could leave out partitions, which were then read from their start.
#[test]
fn a_truncated_partition_stops_every_start_and_the_way_on_doubles_and_drops_nothing() {
    let mut broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let folder = broker.nodes.path(0, &format!("data/{TOPIC}-0"));
    let segment = folder.join(format!("{:020}.log", 0));
    broker.begin("one", 0, &deposit("a", "kim")).commit();
    broker.await_end(0, 2);
    let kept = fs::read(&segment).unwrap();
    for id in ["b", "c"] {
        broker.begin("one", 0, &deposit(id, "kim")).commit();
    }
    broker.await_end(0, 6);
    broker.send_together(1, &[deposit("other", "max"), event("early", &[("lee", -1)])]);
    let line = |broker: &Broker, flags: &str| connector(broker, flags);
    let running = shell.start_with_errors(&line(&broker, "--hold-for 1h"));
    let before = [("kim", 3), ("max", 1)];
    expect_balances(&shell, &before);

    // The log is then as an unclean election leaves it.
    running.signal(Signal::STOP);
    broker.nodes.stop(0);
    fs::write(&segment, kept).unwrap();
    for file in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        if file.extension().is_some_and(|it| it != "log" && it != "metadata") {
            fs::remove_file(file).unwrap();
        }
    }
    broker.nodes.start(&[0], &[]);
    broker.reconnect();
    let both = ["d", "e"].map(|id| broker.begin(id, 0, &deposit(id, "lee")));
    both.into_iter().for_each(|transaction| transaction.commit());
    broker.await_end(0, 6);
    broker.send(0, &deposit("f", "lee"));
    running.signal(Signal::CONT);
    let words = "partition 0 no longer has the events";
    await_words(&running, words);
    assert_eq!(running.wait(), Some(1));

    let id = shell.run("status -c c --json").json(0)["id"].as_u64().unwrap();
    let way_on = format!("--after {id} --from 0:2,1:2");
    expect_stop(&shell, &line(&broker, ""), &[words, &way_on], &before);
    for slip in [format!("--after {id}"), format!("--after {id} --from 0:2")] {
        expect_stop(&shell, &line(&broker, &slip), &["must name every partition"], &before);
    }
    let _running = shell.start(&line(&broker, &way_on));
    expect_balances(&shell, &[("kim", 3), ("lee", 2), ("max", 1)]);
}

#[test]
fn after_another_batch_the_operator_says_whether_the_books_have_a_held_debit() {
    let broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    broker.send_together(0, &[event("early", &[("lee", -1)]), deposit("1", "kim")]);
    let line = |flags: &str| connector(&broker, flags);
    expect_stop(&shell, &line("--hold-for 1s"), &["would overdraw"], &[("kim", 1)]);
    shell.submit(BatchId(1000), "lee,X,5").json(0);
    let (stated, books) = ("--after 1000 --from 0:2", [("kim", 1), ("lee", 5)]);
    expect_stop(&shell, &line(stated), &["offset 0: this debit", "--held keep"], &books);
    expect_stop(&shell, &line("--after 1000 --from 0:3 --held drop"), &["beyond"], &books);
    let _running = shell.start(&line(&format!("{stated} --held drop")));
    expect_balances(&shell, &books);
}

/// Its gaps were taken for those of transactions, once the policy had been set back.
#[test]
fn a_topic_that_was_compacted_stops_it_and_one_skip_passes_every_gap() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let line = |flags: &str| connector(&broker, flags);
    let keyed = |partition, id: &str, key: &str| {
        let value = deposit(&format!("{partition}{id}"), key);
        Record::new(TOPIC, value).key(key.to_owned()).partition(partition)
    };
    for partition in 0..2 {
        broker.send_record(keyed(partition, "gone", "kim"));
        let batch = [("a", "lee"), ("gone too", "kim"), ("b", "kim")];
        broker.send_records(batch.map(|(id, key)| keyed(partition, id, key)));
    }
    // The cleaner leaves the newest segment alone, and a much later record begins another.
    broker.configure("segment.ms", "60000");
    broker.configure("min.cleanable.dirty.ratio", "0.0");
    broker.configure("cleanup.policy", "compact");
    let later = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(600);
    for partition in 0..2 {
        broker.send_record(keyed(partition, "c", "max").timestamp(later.as_millis() as i64));
        let segment = broker.nodes.path(0, &format!("data/{TOPIC}-{partition}/{:020}.log", 0));
        let is_clean = |bytes: Vec<u8>| !String::from_utf8_lossy(&bytes).contains("gone");
        eventually("the cleaner has run", || fs::read(&segment).is_ok_and(is_clean));
    }
    expect_stop(&shell, &line(""), &["is compacted"], &[]);
    broker.configure("cleanup.policy", "delete");
    let words = ["partition 0 has lost 2 of the offsets 0 to 2", "So has another"];
    let lost = expect_stop(&shell, &line(""), &words, &[]);
    let _running = shell.start(&line(&format!("--skip {lost}")));
    expect_balances(&shell, &[("kim", 2), ("lee", 2), ("max", 2)]);
    shell.run(&line("--remake 1")).succeeds();
}

/// A new connector knew only the ids that were still in the topic.
#[test]
fn a_repeat_is_dropped_through_restarts_though_its_first_copy_has_expired() {
    let broker = Broker::real(2);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let file = shell.path("c/exchange/kafka-ids-0");
    for round in 1..=3 {
        let before = fs::read(&file).ok();
        broker.send(0, &deposit(&round.to_string(), "kim"));
        broker.send(1, &deposit("1", "kim"));
        let _running = shell.start(&connector(&broker, ""));
        expect_balances(&shell, &[("kim", round)]);
        eventually("the new id is kept", || {
            fs::read(&file).is_ok_and(|now| now.len() > before.as_ref().map_or(0, Vec::len))
        });
        (0..2).for_each(|partition| broker.expire(partition, round));
    }
}

#[test]
fn a_topic_that_has_lost_unread_events_or_was_made_anew_stops_it() {
    let mut broker = Broker::real(1);
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let plain = connector(&broker, "");
    let line = |flags: &str| format!("{plain} {flags}");
    let deposit = |n: i64| broker.send(0, &event(&n.to_string(), &[("kim", n)]));
    let running = shell.start(&plain);
    deposit(1);
    expect_balances(&shell, &[("kim", 1)]);
    drop(running);
    [10, 100, 1000].into_iter().for_each(deposit);
    broker.expire(0, 3);
    let lost = expect_stop(&shell, &plain, &["lost offsets 1 to 2", "--skip 0:1-2"], &[("kim", 1)]);
    let running = shell.start_with_errors(&line(&format!("--skip {lost}")));
    expect_balances(&shell, &[("kim", 1001)]);

    broker.make_anew(1);
    let events = (0..6).map(|n| event(&format!("new-{n}"), &[("lee", 1)]));
    broker.send_together(0, &Vec::from_iter(events));
    await_words(&running, "no longer has the events");
    assert_eq!(running.wait(), Some(1));
    let id = shell.run("status -c c --json").json(0)["id"].clone();
    let way_on = format!("--after {id} --from 0:0");
    expect_stop(&shell, &plain, &["made anew", &way_on], &[("kim", 1001)]);
    let _running = shell.start(&line(&way_on));
    expect_balances(&shell, &[("kim", 1001), ("lee", 6)]);
}
