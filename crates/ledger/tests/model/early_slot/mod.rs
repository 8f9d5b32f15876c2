//! A batch's slot that is written while its seal commits, with Raft and its recovery as in `anchor.rs`.
//!
//! Closes, seals and cancels are entries of their own here. No node computes anything, since no rule rests
//! on a node's own result: a split head is like any other node, but for giving no report.
//! Nodes are renamed after each step, so a printed run names them by their order at that step.
//! `journal/anchor-beside-the-seal.md` has the rules and the results.

mod steps;
mod world;

use std::collections::HashSet;

use stateright::{Model, Property};

use self::steps::{EarlySlot, Rule, Step};
use self::world::{Budget, Commands, Entry, Node, Role, World, each, is_majority, last_id};
use crate::{assert_breaks, assert_keeps_every_promise};

const ONE_CHAIN: &str = "all that is released lies on one chain";
const ONE_ENTRY: &str = "a log id names one entry";
const ROWS_KEPT: &str = "some log reaches the last slot's commit";
const RESTORABLE: &str = "any such log gives a restore every anchored result";
const SEALS_KEPT: &str = "every running majority has the seal of all that is released";
const NO_HALT: &str = "nobody halts";
const NO_STALL: &str = "a leader needs no report to release all that is anchored";
const OVERLAPS: &str =
    "a result is released from a slot that was written before its seal committed";

fn has_one_entry_for_each_id(world: &World) -> bool {
    let is_alike = |(one, other): (&Entry, &Entry)| one.0 != other.0 || one == other;
    let pairs_with =
        |one: &Node| world.nodes.iter().all(|other| one.log.iter().zip(&other.log).all(is_alike));
    world.nodes.iter().all(pairs_with)
}

/// The rollback check and freshness count on it.
fn keeps_released_seals(world: &World) -> bool {
    let lacks = |node: &Node| {
        node.is_running() && Commands::of(&node.log).sealed.len() < world.released.len()
    };
    let lacking: u8 =
        each(world.everyone()).filter(|it| lacks(&world.nodes[*it])).map(|it| 1 << it).sum();
    let is_running_majority = |names: u8| {
        names & !lacking == 0 && world.all(names, |node| is_majority(names, world.voters(node)))
    };
    !(1..=lacking).any(is_running_majority)
}

fn can_release_all(model: &EarlySlot, world: &World) -> bool {
    let last = &world.last;
    let is_in_charge = |node: &&Node| {
        node.term > last.epoch && node.committed == node.log.len() && world.passes_barrier(node)
    };
    world.nodes.iter().filter(is_in_charge).all(|leader| {
        model.admitted(leader, last) == last.results
            || model.seals_without_reports(leader, last)
            || model.slot_of(leader, last, false).is_some()
    })
}

impl Model for EarlySlot {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![self.first_world()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.steps(world, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        self.after(before, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_CHAIN, |_, world: &World| !world.is_forked),
            Property::sometimes(OVERLAPS, |_, world: &World| {
                world.last.early_seal.is_some_and(|name| world.released.contains(&name))
            }),
        ];
        if self.budget.disasters > 0 || self.budget.lost_slots > 0 {
            return properties;
        }
        properties.extend([
            Property::always(ONE_ENTRY, |_, world: &World| has_one_entry_for_each_id(world)),
            Property::always(ROWS_KEPT, |_, world: &World| {
                world.nodes.iter().any(|node| last_id(&node.log) >= world.last.committed)
            }),
            Property::always(RESTORABLE, |model: &Self, world: &World| {
                world.nodes.iter().all(|node| {
                    last_id(&node.log) < world.last.committed
                        || model.salvaged(node, &world.last).starts_with(&world.last.results)
                })
            }),
            Property::always(SEALS_KEPT, |_, world: &World| keeps_released_seals(world)),
            Property::always(NO_HALT, |_, world: &World| {
                world.nodes.iter().all(|node| node.role != Role::Halted)
            }),
            Property::always(NO_STALL, can_release_all),
        ]);
        properties
    }
}

const NOTHING: Budget = Budget {
    elections: 0,
    closes: 0,
    fences: 0,
    changes: 0,
    restarts: 0,
    old_disks: 0,
    markers: 0,
    successions: 0,
    new_anchors: 0,
    disasters: 0,
    lost_slots: 0,
};
const ONE_BATCH: Budget = Budget { elections: 1, closes: 1, ..NOTHING };
const ELECTIONS: Budget = Budget { elections: 2, ..ONE_BATCH };
const FENCE: Budget = Budget { fences: 1, ..ONE_BATCH };
const OLD_DISK: Budget = Budget { old_disks: 1, markers: 1, ..ONE_BATCH };
const VOTERS: Budget = Budget { changes: 1, ..OLD_DISK };
const NEW_ANCHOR: Budget = Budget { new_anchors: 1, ..OLD_DISK };
const SUCCESSION: Budget = Budget { successions: 1, ..ELECTIONS };
const DISASTER: Budget = Budget { closes: 2, disasters: 1, ..NOTHING };
const LOST_SLOT: Budget = Budget { closes: 2, lost_slots: 1, ..ONE_BATCH };
/// An old disk, and then a lost anchor, and then another batch.
const FORK: Budget = Budget { elections: 2, closes: 2, ..NEW_ANCHOR };

fn assert_holds(nodes: usize, budgets: &[Budget]) {
    for &budget in budgets {
        assert_keeps_every_promise(EarlySlot { rule: Rule::Whole, nodes, budget });
    }
}

#[test]
fn an_early_slot_keeps_every_promise_through_elections_fences_and_disasters() {
    assert_holds(3, &[ELECTIONS, FENCE, SUCCESSION, DISASTER, LOST_SLOT]);
}

#[test]
fn an_early_slot_keeps_every_promise_through_old_disks_new_voters_and_new_anchors() {
    assert_holds(3, &[VOTERS, NEW_ANCHOR]);
}

#[test]
fn an_early_slot_keeps_every_promise_with_five_voters() {
    assert_holds(5, &[ONE_BATCH, Budget { elections: 0, ..OLD_DISK }]);
}

#[test]
fn each_weaker_early_slot_breaks_a_promise_within_the_same_bounds() {
    for (rule, budget, promise) in [
        (Rule::SealMayLieFurtherOn, OLD_DISK, ONE_ENTRY),
        (Rule::WritesAfterALaterTerm, ELECTIONS, NO_HALT),
        (Rule::SlotAloneReleases, ONE_BATCH, SEALS_KEPT),
        (Rule::SecondSealUnnamed, OLD_DISK, SEALS_KEPT),
        (Rule::SealCommitsInAnyTerm, SUCCESSION, SEALS_KEPT),
        (Rule::CancelsAtOnce, ONE_BATCH, NO_HALT),
        (Rule::SealsOnlyOnReports, ONE_BATCH, NO_STALL),
        (Rule::MissingSealHalts, ONE_BATCH, NO_HALT),
        (Rule::StartLeavesSeal, OLD_DISK, SEALS_KEPT),
        (Rule::HeirLeavesSeal, SUCCESSION, SEALS_KEPT),
        (Rule::MarkerDropsSeal, OLD_DISK, NO_HALT),
        (Rule::MoveDropsSeal, NEW_ANCHOR, NO_HALT),
        (Rule::RestoreNeedsSeal, ONE_BATCH, RESTORABLE),
    ] {
        assert_breaks(EarlySlot { rule, nodes: 3, budget }, promise);
    }
}

/// The run is too long for a search. So each step's kind is given, and any node may take it.
#[test]
fn a_start_that_leaves_the_seal_forks_once_the_anchor_is_lost_too() {
    let released = "Log Replicate Log Write Land Replicate";
    let seal_is_lost = "OldDisk Copy Mark Elect NewAnchor";
    let cancelled = "RollCall RollCall Elect Replicate Write Land Log";
    let another = "Log Log Replicate Write Land";
    let forks = |rule| {
        let model = EarlySlot { rule, nodes: 3, budget: FORK };
        let mut worlds = HashSet::from([model.first_world()]);
        for kind in [released, seal_is_lost, cancelled, another].join(" ").split(' ') {
            let next = worlds.iter().flat_map(|world| model.next_steps(world));
            let taken = next.filter(|(step, _)| format!("{step:?}").starts_with(kind));
            worlds = taken.map(|(_, world)| world).collect();
        }
        worlds.iter().any(|world| world.is_forked)
    };
    assert!(forks(Rule::StartLeavesSeal));
    assert!(!forks(Rule::Whole));
}

#[test]
#[ignore = "it takes many minutes"]
fn an_early_slot_keeps_every_promise_in_longer_runs() {
    let two_batches = Budget { closes: 2, ..ELECTIONS };
    let two_markers = Budget { restarts: 1, markers: 2, ..OLD_DISK };
    let two_changes = Budget { changes: 2, ..OLD_DISK };
    let two_disasters = Budget { elections: 1, disasters: 2, ..DISASTER };
    let two_moves = Budget { elections: 2, new_anchors: 2, ..NEW_ANCHOR };
    assert_holds(3, &[Budget { elections: 2, ..OLD_DISK }]);
    assert_holds(3, &[two_batches, two_markers, two_changes, two_moves, two_disasters]);
}

#[test]
#[ignore = "it takes an hour and gigabytes"]
fn an_early_slot_keeps_every_promise_in_longer_runs_with_five_voters() {
    let succession = Budget { elections: 1, ..SUCCESSION };
    let voters = Budget { changes: 1, ..ONE_BATCH };
    let two_old_disks = Budget { elections: 0, old_disks: 2, markers: 2, ..ONE_BATCH };
    assert_holds(5, &[succession, DISASTER, two_old_disks, OLD_DISK, ELECTIONS, voters, FENCE]);
    assert_holds(5, &[NEW_ANCHOR, Budget { elections: 1, ..two_old_disks }]);
}
