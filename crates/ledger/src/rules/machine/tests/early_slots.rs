//! A batch whose slot is written while its seal commits.

use super::*;

const CLOSE: LogId = at(1, 1);
const SEAL: LogId = at(1, 2);

fn saved() -> CommandResult {
    let batch = BatchNumber(1);
    CommandResult::Publish { id: BatchId(1), batch, header: header(batch).hash() }
}

/// It has computed the batch, whose close is committed.
fn with_close(mut machine: Machine) -> Machine {
    after(&mut machine, [rows(CLOSE, BatchId(1), 0..1, true), Event::Committed(CLOSE)]);
    after(&mut machine, [worked(saved())]);
    machine
}

/// Its next entry is the seal.
fn first_leader() -> Machine {
    let mut leader = with_close(machine());
    after(&mut leader, [Event::Leading(Some(Term(1))), sealed(SEAL, CLOSE, saved())]);
    leader
}

/// It has restarted, lacks the seal, and has committed the first entry of the next term.
fn second_leader() -> Machine {
    let mut leader = with_close(started(CLOSE, BatchNumber(0)));
    let elected = [Event::Leading(Some(Term(2))), Event::Appended(at(2, 2), Record::NewTerm)];
    let committed = [Event::Committed(at(2, 2))];
    assert!(after(&mut leader, elected.into_iter().chain(committed)).is_empty());
    leader
}

#[test]
fn a_batch_takes_effect_once_both_its_slot_and_its_seal_are_in() {
    let leader = &mut first_leader();
    assert!(level(leader).is_its_turn);
    let slot = next_slot(leader);
    let entry = Seal::early_entry(&slot).unwrap();
    let seal = Seal { position: CLOSE, result: saved(), anchor: ANCHOR.generation };
    assert_eq!((entry.id, Record::decode(entry.command)), (SEAL, Some(Record::Seal(seal))));
    assert!(once_anchored(leader).is_empty());
    let committed = [Event::CommittedInTerm(SEAL), Event::Committed(SEAL)];
    assert_eq!(after(leader, committed), ["apply 1@1"]);
}

/// A leader of term 2 may have logged another entry in the seal's place, and that log reaches the slot's commit.
#[test]
fn a_seal_that_commits_only_in_a_later_term_waits_for_a_slot_of_that_term() {
    let leader = &mut first_leader();
    assert!(once_anchored(leader).is_empty());
    let elected = [Event::Leading(None), Event::Appended(at(3, 3), Record::NewTerm)];
    after(leader, elected.into_iter().chain([Event::CommittedInTerm(at(3, 3))]));
    assert!(after(leader, [Event::Committed(SEAL), Event::Committed(at(3, 3))]).is_empty());
    assert!(level(leader).inherits);
    assert_eq!(next_slot(leader).committed, at(3, 3));
    assert_eq!(once_anchored(leader), ["apply 1@1"]);
}

#[test]
fn a_node_that_holds_back_what_the_leader_released_goes_on_with_its_next_slot() {
    let fences = || {
        [3, 5].into_iter().flat_map(|index| {
            let fence = Event::Appended(at(1, index), Record::Fence { id: BatchId(index) });
            [
                fence,
                sealed(at(1, index + 1), at(1, index), RIGHT),
                Event::Committed(at(1, index + 1)),
            ]
        })
    };
    let leader = &mut first_leader();
    let early = next_slot(leader);
    leader.take_slot(early.clone()).unwrap();
    after(leader, [Event::CommittedInTerm(SEAL)].into_iter().chain(fences()));

    let late = &mut with_close(machine());
    late.take_slot(early).unwrap();
    after(late, [sealed(SEAL, CLOSE, saved())].into_iter().chain(fences()));
    assert!(late.wants_more_log() && !level(late).was_written);
    late.take_slot(next_slot(leader)).unwrap();
    assert_eq!(after(late, []), ["apply 1@1"]);
    assert_eq!(
        after(late, [worked(RIGHT)]),
        ["report 3@1", "apply 3@1", "execute 5@1 from chunk 0"]
    );
}

#[test]
fn a_slot_is_not_early_if_the_seal_has_committed_meanwhile() {
    assert_eq!(level(&first_leader()).next_slot(SEAL).early_seal, None);
}

#[test]
fn only_a_leader_writes_early_and_only_its_own_batch_whose_seal_follows_the_commit() {
    let is_early = |machine: &Machine| level(machine).early_seal.is_some();
    let follower = &mut with_close(machine());
    after(follower, [sealed(SEAL, CLOSE, saved())]);
    assert!(!is_early(follower));

    let leads = || Event::Leading(Some(Term(1)));
    let repeat = &mut with_close(machine());
    after(repeat, [leads(), sealed(SEAL, CLOSE, RIGHT)]);
    assert!(!is_early(repeat));

    let busy = &mut with_close(machine());
    after(
        busy,
        [leads(), rows(at(1, 2), BatchId(2), 0..1, false), sealed(at(1, 3), CLOSE, saved())],
    );
    assert!(!is_early(busy));
    after(busy, [Event::Committed(at(1, 2))]);
    assert!(is_early(busy));

    let heir = &mut second_leader();
    after(heir, [sealed(at(2, 3), CLOSE, saved())]);
    assert!(!is_early(heir));
}

#[test]
fn a_deposed_leader_writes_nothing_early_behind_the_slot_of_a_later_one() {
    let deposed = &mut first_leader();
    deposed.take_slot(next_slot(&second_leader())).unwrap();
    assert!(level(deposed).waiting.is_empty());
}

#[test]
fn a_later_leader_seals_it_with_no_report_and_applies_it_once_a_slot_covers_that_seal() {
    let leader = &mut second_leader();
    let early = next_slot(&first_leader());
    leader.take_slot(early.clone()).unwrap();
    assert_eq!(after(leader, []), [format!("seal 1@1 {:?}", saved())]);
    after(leader, [sealed(at(2, 3), CLOSE, saved())]);
    assert!(after(leader, [Event::Committed(at(2, 3))]).is_empty());
    assert_eq!(leader.count_anchored(), 0);

    leader.take_slot(early.next_start(Term(0)).into()).unwrap();
    assert!(after(leader, []).is_empty() && level(leader).is_awaited());
    let covering = next_slot(leader);
    assert_eq!(once_anchored(leader), ["apply 1@1"]);
    assert_eq!(leader.progress().state.anchored, Some(Tip::at_end_of(&covering)));
}

#[test]
fn a_follower_asks_for_the_slot_that_its_leader_may_be_unable_to_write() {
    let follower = &mut with_close(machine());
    assert!(!level(follower).is_awaited());
    after(follower, [Event::Appended(at(2, 2), Record::NewTerm), Event::Committed(at(2, 2))]);
    assert!(level(follower).is_awaited() && !level(follower).is_its_turn);
}

#[test]
fn an_early_slot_of_another_command_at_that_position_is_not_sealed() {
    let leader = &mut machine();
    after(leader, [Event::Leading(Some(Term(1))), rows(CLOSE, BatchId(2), 0..1, true)]);
    leader.take_slot(next_slot(&first_leader())).unwrap();
    assert_eq!(after(leader, [Event::Committed(CLOSE)]), ["lead 1"]);
}
