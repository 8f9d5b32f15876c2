//! Traces of made-up notes, on machines whose clocks disagree.

use std::collections::BTreeMap;

use rootbook_io::trace::Stage::*;
use rootbook_io::trace::{Mark, Meter, Micros, Note, Stage};
use rootbook_rpc::Role;

use crate::{Gathered, Noted, Notes, Phase, Trace};

const MS: Micros = 1000;
const CLOCKS_MS: [(&str, Micros); 4] =
    [("ledger-1", 50), ("ledger-2", -50), ("ledger-3", 0), ("relay-1", -30)];

fn note(marks_ms: &[(Stage, Micros)]) -> Note {
    let mark = |&(stage, ms): &(Stage, Micros)| (stage, Mark { at_us: ms * MS, ..Mark::default() });
    Note { batch: 1, marks: marks_ms.iter().map(mark).collect(), ..Note::default() }
}

/// A batch of 100 ms, by true time.
fn usual() -> Notes {
    let leader = [
        (Closed, 0),
        (Received, 2),
        (Logged, 2),
        (Started, 2),
        (Computed, 5),
        (Agreed, 7),
        (Sealed, 9),
        (Anchored, 14),
        (Published, 14),
    ];
    let follower = |computed| {
        note(&[
            (Closed, 0),
            (Logged, 3),
            (Started, 3),
            (Computed, computed),
            (Sealed, 10),
            (Anchored, 15),
            (Published, 15),
        ])
    };
    let auditor = [
        (Closed, 0),
        (Announced, 25),
        (Delivered, 30),
        (Taken, 30),
        (Replayed, 90),
        (Accepted, 92),
        (Returned, 100),
    ];
    let auditor = Note { source: Some("relay-1".into()), ..note(&auditor) };
    let relay = Note {
        source: Some("ledger-2".into()),
        decider: Some("auditor-4".into()),
        auditors: BTreeMap::from([("auditor-4".into(), auditor)]),
        ..note(&[(Closed, 0), (Announced, 16), (Delivered, 20), (Taken, 20), (Cosigned, 100)])
    };
    let noted = |role, note| Noted { role, is_feed_server: role == Role::Relay, note };
    let servers = [
        ("ledger-1".into(), noted(Role::Ledger, note(&leader))),
        ("ledger-2".into(), noted(Role::Ledger, follower(6))),
        ("ledger-3".into(), noted(Role::Ledger, follower(8))),
        ("relay-1".into(), noted(Role::Relay, relay)),
    ];
    Notes { servers: servers.into(), ledger_nodes: 3 }
}

/// Everything after `at_ms` comes a second later, while `meter` runs on the `nodes`.
fn delayed(at_ms: Micros, meter: Meter, nodes: &[&str]) -> Notes {
    fn delay(name: &str, note: &mut Note, at_ms: Micros, meter: Meter, nodes: &[&str]) {
        for mark in note.marks.values_mut().filter(|mark| mark.at_us > at_ms * MS) {
            mark.at_us += 1000 * MS;
            mark.spent_us.extend(nodes.contains(&name).then_some((meter, 1000 * MS)));
        }
        note.auditors.iter_mut().for_each(|(name, note)| delay(name, note, at_ms, meter, nodes));
    }
    let mut notes = usual();
    notes.servers.iter_mut().for_each(|(name, it)| delay(name, &mut it.note, at_ms, meter, nodes));
    notes
}

/// Each note is given by its own machine's clock, and the relay's has since drifted by 40 ms.
fn trace(mut notes: Notes, newest_cosigned: Option<u64>) -> Trace {
    let clocks = BTreeMap::from(CLOCKS_MS.map(|(name, ms)| (name.to_owned(), ms * MS)));
    notes.servers.iter_mut().for_each(|(name, noted)| noted.note.shift(clocks[name]));
    let ledgers = clocks.iter().filter(|(name, _)| name.starts_with("ledger"));
    notes.servers.get_mut("relay-1").unwrap().note.ahead_us =
        ledgers.map(|(name, ahead)| (name.clone(), ahead - clocks["relay-1"])).collect();
    let mut now = clocks;
    *now.get_mut("relay-1").unwrap() += 40 * MS;
    notes.move_to_one_clock(&now);
    let batches = BTreeMap::from([(1, notes)]);
    Trace::of(&Gathered { batches, silent: Vec::new(), newest_cosigned, asked_us: 5000 * MS }, 1)
        .unwrap()
}

#[test]
fn phases_are_true_though_clocks_differ_and_drift() {
    let trace = trace(usual(), Some(1));
    assert_eq!(
        Vec::from_iter(trace.phases.values().copied()),
        [2.0, 3.0, 4.0, 5.0, 16.0, 60.0, 10.0]
    );
    assert_eq!(
        (trace.total_ms, trace.slowest, &*trace.machine),
        (100.0, Phase::Replay, "auditor-4")
    );
}

#[test]
fn a_delay_is_put_down_to_whoever_caused_it() {
    let cases: [(_, _, &[&str], _, _); 11] = [
        (1, Meter::Cpu, &[], Phase::Submit, "exchange"),
        (1, Meter::Stopped, &["ledger-3"], Phase::Submit, "exchange"),
        (1, Meter::Stopped, &["ledger-2", "ledger-3"], Phase::Agree, "ledger-3"),
        (1, Meter::Anchor, &["ledger-1"], Phase::Anchor, "anchor"),
        (2, Meter::Cpu, &[], Phase::Compute, "ledger-1"),
        (5, Meter::Cpu, &[], Phase::Agree, "ledger-2"),
        (5, Meter::Anchor, &["ledger-1"], Phase::Anchor, "anchor"),
        (12, Meter::Cpu, &[], Phase::Anchor, "anchor"),
        (15, Meter::Stopped, &["relay-1"], Phase::Relay, "relay-1"),
        (22, Meter::Stopped, &["auditor-4"], Phase::Replay, "auditor-4"),
        (95, Meter::Cpu, &[], Phase::Cosign, "auditor-4"),
    ];
    for (at_ms, meter, nodes, phase, machine) in cases {
        let trace = trace(delayed(at_ms, meter, nodes), Some(1));
        assert_eq!(
            (trace.total_ms, trace.slowest, &*trace.machine),
            (1100.0, phase, machine),
            "{trace}"
        );
    }
}

#[test]
fn a_close_that_waits_in_the_leader_for_paused_followers_is_not_put_down_to_computing() {
    let mut notes = delayed(1, Meter::Stopped, &["ledger-2", "ledger-3"]);
    let leader = &mut notes.servers.get_mut("ledger-1").unwrap().note;
    leader.marks.get_mut(&Received).unwrap().at_us = 2 * MS;
    let trace = trace(notes, Some(1));
    assert_eq!((trace.slowest, trace.phases[&Phase::Submit]), (Phase::Agree, 2.0), "{trace}");
}

#[test]
fn an_anchor_that_is_written_beside_the_seal_counts_only_for_what_it_outlasts() {
    let mut notes = usual();
    let leader = &mut notes.servers.get_mut("ledger-1").unwrap().note;
    leader.marks.get_mut(&Anchored).unwrap().at_us = 8 * MS;
    leader.marks.get_mut(&Sealed).unwrap().at_us = 14 * MS;
    let trace = trace(notes, Some(1));
    assert_eq!((trace.phases[&Phase::Agree], trace.phases[&Phase::Anchor]), (9.0, 0.0));
}

#[test]
fn an_auditors_wild_note_cannot_change_the_total() {
    for wild in [Micros::MIN, Micros::MAX] {
        let mut notes = usual();
        let relay = &mut notes.servers.get_mut("relay-1").unwrap().note;
        let auditor = relay.auditors.get_mut("auditor-4").unwrap();
        auditor.source = Some("\u{1b}[2J".into());
        for (_, mark) in auditor.marks.range_mut(Delivered..Returned) {
            mark.at_us = wild;
            mark.spent_us =
                [Meter::Stopped, Meter::Down, Meter::Replay].map(|it| (it, wild)).into();
        }
        let trace = trace(notes, Some(1));
        assert_eq!(trace.total_ms, 100.0);
        assert!(!trace.to_string().contains('\u{1b}'));
    }
}

#[test]
fn a_batch_waits_until_now_only_if_no_later_one_is_cosigned() {
    let mut notes = usual();
    notes.servers.get_mut("relay-1").unwrap().note.marks.remove(&Cosigned);
    let totals = [None, Some(2)]
        .map(|newest| trace(notes.clone(), newest))
        .map(|it| (it.is_cosigned, it.total_ms));
    assert_eq!(totals, [(false, 5000.0), (false, 20.0)]);
}

#[test]
fn a_batch_that_no_relay_has_taken_waits_for_the_relays() {
    let mut notes = usual();
    notes.servers.get_mut("relay-1").unwrap().note = note(&[]);
    let stuck = trace(notes, None);
    assert_eq!((stuck.total_ms, stuck.slowest), (5000.0, Phase::Relay));
}
