//! A follower in a rolling upgrade. It once wrote slots and checkpoints of its own release, at which the
//! earlier one halts.

use rootbook_raft::Checkpoint;

use super::*;
use crate::rules::slot::examples::founding_in;

/// The versions of a checkpoint and a slot.
const OLD: (u8, u64) = (2, 1);
const NEW: (u8, u64) = (3, 2);

/// Started on what the earlier release left.
fn upgraded() -> Machine {
    let mut state = State::at(&header(BatchNumber(0)), 100).encode().to_vec();
    state[0] = OLD.0;
    let checkpoint = Checkpoint { applied: LogId::GENESIS, state: state.into() };
    let state = State::decode(&checkpoint).unwrap();
    let tip = Tip::at_end_of(&founding());
    let mut machine =
        Machine::new(LogId::GENESIS, LogId::GENESIS, state, header(BatchNumber(0)), tip);
    machine.take_slot(founding_in(Format::WithAnchor).into()).unwrap();
    machine
}

/// A command at `position` and its seal, neither of them committed.
fn log_a_fence(machine: &mut Machine, position: LogId, format: Format) -> LogId {
    let fence = Event::Appended(position, Record::Fence { id: BatchId(position.index) });
    after(machine, [fence, Event::AppendedIn(format)]);
    let seal = LogId { index: position.index + 1, ..position };
    after(machine, [worked(RIGHT), sealed(seal, position, RIGHT), Event::AppendedIn(format)]);
    seal
}

fn written(machine: &Machine) -> (u8, u64) {
    let slot = serde_json::to_value(next_slot(machine)).unwrap();
    (machine.progress().state.encode()[0], slot["version"].as_u64().unwrap())
}

#[test]
fn it_writes_the_old_versions_until_a_new_leaders_entry_is_committed() {
    let machine = &mut upgraded();
    let seal = log_a_fence(machine, at(1, 1), Format::WithAnchor);
    after(machine, [Event::Committed(seal)]);
    assert_eq!(written(machine), OLD);
    assert_eq!(once_anchored(machine), ["apply 1@1"]);
    after(machine, [Event::Appended(at(2, 3), Record::NewTerm), Event::Committed(at(2, 3))]);
    log_a_fence(machine, at(2, 4), Format::WithNotes);
    assert_eq!(written(machine), OLD);
    after(machine, [Event::Committed(at(2, 4))]);
    assert_eq!(written(machine), NEW);
}

#[test]
fn a_new_leaders_entries_that_are_truncated_leave_the_old_versions() {
    let machine = &mut upgraded();
    log_a_fence(machine, at(2, 1), Format::WithNotes);
    after(machine, [Event::Truncated { from: 1 }]);
    let seal = log_a_fence(machine, at(3, 1), Format::WithAnchor);
    after(machine, [Event::Committed(seal)]);
    assert_eq!(written(machine), OLD);
}

#[test]
fn a_slot_is_never_older_than_the_one_before_it() {
    let machine = &mut upgraded();
    machine.take_slot(founding().next_start(Term(1)).into()).unwrap();
    assert_eq!(written(machine), (OLD.0, NEW.1));
}
