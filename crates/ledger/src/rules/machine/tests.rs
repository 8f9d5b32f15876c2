//! The machine alone, with a tree that answers whatever the test says.

use std::ops::Range;

use rootbook_protocol::{
    BatchId, BatchNumber, Digest, HeaderHash, LedgerId, Root, SigningKey, Slicing,
};

use super::*;
use crate::rules::chain::{Level, Standing};
use crate::rules::command::examples::{chunks, close, open};
use crate::rules::slot::examples::{ANCHOR, founding};
use crate::rules::slot::{AnchorId, Anchored, Effect, Generation, Past, Slot};

mod early_slots;
mod formats;

const RIGHT: CommandResult = CommandResult::AlreadySaved { batch: BatchNumber(0) };
const WRONG: CommandResult = CommandResult::Void;

const fn at(term: u64, index: u64) -> LogId {
    LogId { term: Term(term), index }
}

fn header(batch: BatchNumber) -> Header {
    let key = SigningKey::from_seed([1; 32]).public();
    Header {
        ledger: LedgerId([1; 32]),
        batch,
        id: BatchId(batch.0),
        time_ms: 0,
        previous: HeaderHash::ZERO,
        pre_root: Root::ZERO,
        post_root: Root::ZERO,
        slicing: Slicing::new(2).unwrap(),
        table: Digest::ZERO,
        asset_count: 0,
        assets: Digest::ZERO,
        rows_mark: Digest::ZERO,
        key_id: key.id(),
        next_key: key,
    }
}

/// One of three voters, at genesis.
fn machine() -> Machine {
    started(LogId::GENESIS, BatchNumber(0))
}

/// With a log that ends at `found`, and a tree at `batch`.
fn started(found: LogId, batch: BatchNumber) -> Machine {
    let state = State::at(&header(BatchNumber(0)), 100);
    let tip = Tip::at_end_of(&founding());
    let mut machine = Machine::new(LogId::GENESIS, found, state, header(batch), tip);
    machine.take_slot(founding().into()).unwrap();
    machine.handle(Event::Voters(vec![0, 1, 2]));
    machine
}

fn rows(position: LogId, id: BatchId, rows: Range<u32>, closes: bool) -> Event {
    let close = closes.then(|| close(rows.end));
    Event::Appended(position, Record::Rows { open: open(id), chunks: chunks(rows), close })
}

fn sealed(entry: LogId, position: LogId, result: CommandResult) -> Event {
    Event::Appended(entry, Record::Seal(Seal { position, result, anchor: ANCHOR.generation }))
}

fn level(machine: &Machine) -> Level {
    let Standing::Level(level) = machine.standing() else { panic!("it is not level") };
    level
}

/// What it would write to the anchor now.
fn next_slot(machine: &Machine) -> Arc<Slot> {
    level(machine).next_slot(machine.committed).into()
}

/// What it does once that is written.
fn once_anchored(machine: &mut Machine) -> Vec<String> {
    machine.take_slot(next_slot(machine)).unwrap();
    after(machine, [])
}

/// It has computed a question about `id`, whose seal is committed.
fn with_decided_fence(id: u64, anchor: Generation) -> Machine {
    let mut machine = machine();
    after(&mut machine, [Event::Appended(at(1, 1), Record::Fence { id: BatchId(id) })]);
    let seal = Record::Seal(Seal { position: at(1, 1), result: RIGHT, anchor });
    after(&mut machine, [worked(RIGHT), Event::Appended(at(1, 2), seal)]);
    machine.handle(Event::Committed(at(1, 2)));
    machine
}

fn reported(voter: usize, position: LogId, result: CommandResult) -> Event {
    Event::Reported { voter, report: Report { position, result } }
}

fn worked(result: CommandResult) -> Event {
    Event::Worked(Some(result.into()))
}

/// What it does after `events`, in words.
fn after(machine: &mut Machine, events: impl IntoIterator<Item = Event>) -> Vec<String> {
    events.into_iter().for_each(|event| machine.handle(event));
    let describe = |action| match action {
        Action::ApplyRows { chunks, .. } => {
            Some(format!("rows {}..{}", chunks[0].first_row, chunks.last()?.end_row()))
        }
        Action::Execute { position, execution, .. } => {
            Some(format!("execute {position} from chunk {}", execution.applied))
        }
        Action::Hurry => Some("hurry".into()),
        Action::Discard { .. } => Some("discard".into()),
        Action::Report(report) => Some(format!("report {}", report.position)),
        Action::Seal { seal, .. } => Some(format!("seal {} {:?}", seal.position, seal.result)),
        Action::Cancel { .. } => Some("cancel".into()),
        Action::Apply { seal, .. } => Some(format!("apply {}", seal.position)),
        Action::Lead { inherited, .. } => Some(format!("lead {}", inherited.commands.len())),
        Action::Recall(_) | Action::Show => None,
    };
    std::iter::from_fn(|| machine.next_action().unwrap()).filter_map(describe).collect()
}

#[test]
fn rows_that_come_during_a_step_make_the_next_and_the_close_takes_the_rest() {
    let machine = &mut machine();
    assert_eq!(after(machine, [rows(at(1, 1), BatchId(1), 0..2, false)]), ["rows 0..2"]);
    assert!(
        after(
            machine,
            [rows(at(1, 2), BatchId(1), 2..3, false), rows(at(1, 3), BatchId(1), 3..5, false)]
        )
        .is_empty()
    );
    assert_eq!(after(machine, [Event::Worked(None)]), ["rows 2..5"]);
    assert_eq!(after(machine, [rows(at(1, 4), BatchId(1), 5..6, true)]), ["hurry"]);
    assert_eq!(after(machine, [Event::Worked(None)]), ["execute 4@1 from chunk 5"]);
    assert_eq!(after(machine, [worked(RIGHT)]), ["report 4@1"]);
    assert!(
        after(machine, [sealed(at(1, 5), at(1, 4), RIGHT), Event::Committed(at(1, 4))]).is_empty()
    );
    assert!(after(machine, [Event::Committed(at(1, 5))]).is_empty());
    assert_eq!(machine.progress().settled, at(1, 4));
    assert_eq!(once_anchored(machine), ["apply 4@1"]);
    assert_eq!(machine.progress().settled, at(1, 5));
}

#[test]
fn truncated_rows_are_taken_out_by_starting_again_even_if_as_many_replace_them() {
    let machine = &mut machine();
    after(
        machine,
        [rows(at(1, 1), BatchId(1), 0..2, false), rows(at(1, 2), BatchId(1), 2..4, false)],
    );
    let replaced = [
        Event::Truncated { from: 2 },
        Event::Appended(at(2, 2), Record::NewTerm),
        rows(at(2, 3), BatchId(1), 2..4, false),
    ];
    assert!(after(machine, replaced).is_empty());
    assert_eq!(after(machine, [Event::Worked(None)]), ["discard", "rows 0..4"]);
}

#[test]
fn work_that_was_built_on_a_truncated_command_is_never_reported() {
    let machine = &mut machine();
    after(
        machine,
        [rows(at(1, 1), BatchId(1), 0..1, true), rows(at(1, 2), BatchId(2), 0..1, true)],
    );
    assert_eq!(after(machine, [worked(RIGHT)]), ["report 1@1", "execute 2@1 from chunk 0"]);
    assert!(after(machine, [Event::Truncated { from: 1 }]).is_empty());
    assert_eq!(after(machine, [worked(RIGHT)]), ["discard"]);
}

#[test]
fn a_repeat_of_a_saved_id_leaves_the_tree_alone_until_its_close() {
    let machine = &mut machine();
    assert!(after(machine, [rows(at(1, 1), BatchId(0), 0..2, false)]).is_empty());
    assert_eq!(
        after(machine, [rows(at(1, 2), BatchId(0), 2..3, true)]),
        ["execute 2@1 from chunk 0"]
    );
}

#[test]
fn a_new_leader_seals_what_it_inherits_in_order_and_only_on_a_majoritys_word() {
    let machine = &mut machine();
    after(
        machine,
        [rows(at(1, 1), BatchId(1), 0..1, true), rows(at(1, 2), BatchId(2), 0..1, true)],
    );
    let second = [0, 1].map(|voter| reported(voter, at(1, 2), RIGHT));
    let elected = [Event::Leading(Some(Term(2))), Event::Appended(at(2, 3), Record::NewTerm)];
    assert!(after(machine, second.into_iter().chain(elected)).is_empty());
    assert_eq!(after(machine, [Event::Committed(at(2, 3))]), ["lead 2"]);

    let split = [reported(0, at(1, 1), WRONG), reported(1, at(1, 1), RIGHT)];
    assert!(after(machine, split).is_empty());
    let sealed = [at(1, 1), at(1, 2)].map(|position| format!("seal {position} {RIGHT:?}"));
    assert_eq!(after(machine, [reported(2, at(1, 1), RIGHT)]), sealed);
}

#[test]
fn a_leader_cancels_what_was_unsealed_when_it_started_and_all_that_is_behind_it() {
    let machine = &mut started(at(1, 1), BatchNumber(0));
    let positions = [at(1, 1), at(1, 2)];
    after(machine, positions.map(|position| rows(position, BatchId(position.index), 0..1, true)));
    let agreed =
        positions.into_iter().flat_map(|it| [0, 1].map(|voter| reported(voter, it, RIGHT)));
    let elected = [Event::Leading(Some(Term(2))), Event::Appended(at(2, 3), Record::NewTerm)];
    assert!(after(machine, agreed.chain(elected)).is_empty());
    assert!(after(machine, [Event::Committed(at(2, 3))]).is_empty());
    assert!(level(machine).is_awaited() && level(machine).is_its_turn);
    assert_eq!(once_anchored(machine), ["cancel"]);
    assert_eq!(after(machine, [Event::Appended(at(2, 4), Record::Cancel)]), ["lead 0"]);
    assert_eq!(after(machine, [worked(RIGHT)]), ["report 1@1", "discard"]);
}

#[test]
fn a_voter_that_is_lost_no_longer_counts() {
    let machine = &mut machine();
    after(machine, [Event::Leading(Some(Term(1))), rows(at(1, 1), BatchId(1), 0..1, true)]);
    let events =
        [reported(0, at(1, 1), RIGHT), Event::Lost { voter: 0 }, reported(1, at(1, 1), RIGHT)];
    assert!(after(machine, events).is_empty());
}

#[test]
fn a_node_halts_rather_than_apply_a_result_that_is_not_its_own() {
    let machine = &mut machine();
    after(machine, [rows(at(1, 1), BatchId(1), 0..1, true)]);
    after(machine, [worked(WRONG), sealed(at(1, 2), at(1, 1), RIGHT)]);
    machine.handle(Event::Committed(at(1, 2)));
    machine.take_slot(next_slot(machine)).unwrap();
    assert!(matches!(machine.next_action(), Err(Halt::Disagreed { .. })));
}

#[test]
fn a_tree_that_was_restored_past_the_checkpoint_reads_on_without_computing() {
    let machine = &mut started(LogId::GENESIS, BatchNumber(1));
    let result = CommandResult::Publish {
        id: BatchId(1),
        batch: BatchNumber(1),
        header: header(BatchNumber(1)).hash(),
    };
    assert!(
        after(
            machine,
            [rows(at(1, 1), BatchId(1), 0..1, true), rows(at(1, 2), BatchId(2), 0..2, false)]
        )
        .is_empty()
    );
    let decided = [sealed(at(1, 3), at(1, 1), result), Event::Committed(at(1, 3))];
    assert!(after(machine, decided).is_empty());
    assert_eq!(once_anchored(machine), ["apply 1@1", "rows 0..2"]);
}

#[test]
fn a_checkpoint_may_pass_an_aborted_batch_but_never_an_open_one() {
    let machine = &mut machine();
    after(machine, [rows(at(1, 1), BatchId(1), 0..2, false), Event::Committed(at(1, 1))]);
    assert_eq!(machine.progress().applied, LogId::GENESIS);
    after(
        machine,
        [Event::Appended(at(1, 2), Record::Abort), rows(at(1, 3), BatchId(1), 0..2, false)],
    );
    after(machine, [Event::Committed(at(1, 3))]);
    assert_eq!(machine.progress().applied, LogId::GENESIS);
    assert_eq!(level(machine).dropped_at, Some(at(1, 2)));
    once_anchored(machine);
    assert_eq!((machine.progress().applied, machine.progress().state.ticket.0), (at(1, 1), 0));
}

#[test]
fn a_command_of_a_doubted_term_is_cancelled_though_it_was_logged_after_the_doubt() {
    let start = |doubted| {
        let mut machine = machine();
        let elected = [Event::Leading(Some(Term(1))), Event::Appended(at(1, 1), Record::NewTerm)];
        after(&mut machine, elected.into_iter().chain([Event::Committed(at(1, 1))]));
        after(&mut machine, [Event::Doubted(Term(doubted))]);
        machine
    };
    let agreed = || {
        let reports = [0, 1].map(|voter| reported(voter, at(1, 2), RIGHT));
        [rows(at(1, 2), BatchId(1), 0..1, true)].into_iter().chain(reports)
    };
    assert_eq!(after(&mut start(0), agreed())[0], format!("seal 2@1 {RIGHT:?}"));

    let machine = &mut start(1);
    assert_eq!(after(machine, agreed()), ["cancel", "execute 2@1 from chunk 0"]);
    let behind = [0, 2].map(|voter| reported(voter, at(1, 3), RIGHT));
    let logged = [rows(at(1, 3), BatchId(2), 0..1, true), Event::Committed(at(1, 3))];
    assert!(after(machine, logged.into_iter().chain(behind)).is_empty());
    after(machine, [Event::Appended(at(1, 4), Record::Cancel)]);
    assert!(!machine.must_step_down());
    after(machine, [Event::Committed(at(1, 4))]);
    assert!(machine.must_step_down());
    after(machine, [Event::Leading(None)]);
    assert!(!machine.must_step_down());
}

#[test]
fn a_follower_that_gets_a_close_of_a_doubted_term_late_cancels_it_once_it_leads() {
    let machine = &mut machine();
    after(machine, [Event::Doubted(Term(1))]);
    after(machine, [rows(at(1, 1), BatchId(1), 0..1, true)]);
    after(machine, [0, 1].map(|voter| reported(voter, at(1, 1), RIGHT)));
    let elected = [Event::Leading(Some(Term(2))), Event::Appended(at(2, 2), Record::NewTerm)];
    assert!(after(machine, elected.into_iter().chain([Event::Committed(at(2, 2))])).is_empty());
    assert_eq!(once_anchored(machine), ["cancel"]);
}

#[test]
fn two_seals_share_a_slot_and_a_third_waits_for_it() {
    let machine = &mut machine();
    let positions = [at(1, 1), at(1, 2), at(1, 3)];
    let fences = positions.map(|it| Event::Appended(it, Record::Fence { id: BatchId(it.index) }));
    after(machine, [Event::Leading(Some(Term(1)))].into_iter().chain(fences));
    let agreed = positions.into_iter().flat_map(|it| [0, 1].map(|by| reported(by, it, RIGHT)));
    assert_eq!(after(machine, agreed).len(), 2);

    let seals = [sealed(at(1, 4), at(1, 1), RIGHT), sealed(at(1, 5), at(1, 2), RIGHT)];
    assert!(after(machine, seals.into_iter().chain([Event::Committed(at(1, 4))])).is_empty());
    assert!(!level(machine).is_its_turn);
    assert!(after(machine, [Event::Committed(at(1, 5))]).is_empty());
    assert!(level(machine).is_its_turn && level(machine).waiting.len() == 2);
    assert_eq!(once_anchored(machine), [format!("seal 3@1 {RIGHT:?}")]);
}

#[test]
fn a_node_halts_if_the_anchor_has_another_command_at_the_same_position() {
    let mut machine = with_decided_fence(1, ANCHOR.generation);
    machine.take_slot(next_slot(&with_decided_fence(2, ANCHOR.generation))).unwrap();
    assert!(matches!(machine.next_action(), Err(Halt::PutBack { .. })));
}

#[test]
fn a_node_whose_result_a_marker_has_dropped_starts_again() {
    let mut fenced = with_decided_fence(1, ANCHOR.generation);
    let mut other = with_decided_fence(2, ANCHOR.generation);
    for machine in [&mut fenced, &mut other] {
        machine.take_slot(founding().next_start(Term(1)).into()).unwrap();
    }
    fenced.take_slot(next_slot(&other)).unwrap();
    assert!(matches!(fenced.next_action(), Err(Halt::Fenced)));
}

#[test]
fn nothing_passes_the_marker_of_a_restore_or_of_a_move() {
    let restore = founding().next_restore(Term(1));
    assert!(matches!(machine().take_slot(restore.into()), Err(Halt::Replaced)));
    let closing = founding().next_closing();
    assert!(matches!(machine().take_slot(closing.into()), Err(Halt::OtherAnchor)));
}

/// It has a fence decided, and starts on the ledger's second anchor.
fn moved(past: Past<'_>) -> Machine {
    let second = AnchorId { generation: Generation(2), nonce: Digest([8; 32]) };
    let mut machine = with_decided_fence(1, ANCHOR.generation);
    machine.chain = Chain::new(Tip::within(second, None).unwrap());
    let founding = Slot::founding(LedgerId([1; 32]), second, past).placed(Digest::ZERO);
    machine.take_slot(founding.into()).unwrap();
    machine
}

#[test]
fn a_seal_for_an_earlier_anchor_takes_effect_only_if_that_or_the_next_has_it() {
    let closing = next_slot(&with_decided_fence(1, ANCHOR.generation)).next_closing();
    assert_eq!(after(&mut moved(Past::Closed(&closing)), []), ["apply 1@1"]);

    let other =
        Anchored { effect: Effect::Fenced { id: BatchId(2) }, ..closing.last_result().unwrap() };
    let closing = founding().next_results(vec![other], closing.committed).next_closing();
    assert!(matches!(moved(Past::Closed(&closing)).next_action(), Err(Halt::PutBack { .. })));

    for past in [Past::Closed(&founding().next_closing()), Past::Unknown] {
        let mut unanchored = moved(past);
        assert!(after(&mut unanchored, []).is_empty());
        assert_eq!(once_anchored(&mut unanchored), ["apply 1@1"]);
    }
}

#[test]
fn a_seal_for_a_later_anchor_halts() {
    let mut outdated = with_decided_fence(1, Generation(2));
    assert!(matches!(outdated.next_action(), Err(Halt::OtherAnchor)));
}
