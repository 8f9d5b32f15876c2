//! Every series of cuts and moves in a small cluster, and under each weaker rule.
//!
//! A move gives one name two machines, and majorities count names. Logs are left out, since the other
//! models show that they are safe while any two majorities share a machine. This one checks that they do.
//! It takes a cut to last until the machines on each side have shared their rosters.

use stateright::{Checker, HasDiscoveries, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MoveNeeds {
    /// Ours. The old machine counts, and the operator may instead vouch that it is off.
    Half,
    AnyServer,
}

/// What one machine may lose, besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    Data,
    /// It is set up again from its first folder, with no data.
    DataAndRoster,
    /// It goes back to its first folder, with data.
    PutBack,
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    names: u8,
    moves: usize,
    move_needs: MoveNeeds,
    /// Ours does not.
    empty_counts_itself: bool,
    loss: Loss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Off,
    Empty,
    Recovering,
    Voting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Machine {
    name: u8,
    /// The first edition of the roster that has its key.
    listed_from: usize,
    edition: usize,
    /// On the operator's side of the cut.
    is_near: bool,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// Oldest first.
    machines: Vec<Machine>,
    edition: usize,
    has_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Cut { near: u8 },
    Move { name: u8, with_data: bool, is_gone: bool },
    Lose(usize),
    Recover(usize),
}

impl World {
    fn lists(&self, edition: usize, machine: &Machine) -> bool {
        let listed = |it: &&Machine| it.name == machine.name && it.listed_from <= edition;
        self.machines.iter().rfind(listed).is_some_and(|it| it.listed_from == machine.listed_from)
    }

    /// Those that answer this machine, with itself.
    fn heard_by(&self, asker: usize) -> impl Iterator<Item = usize> {
        let one = &self.machines[asker];
        (0..self.machines.len()).filter(move |&other| {
            let other = &self.machines[other];
            ![one.phase, other.phase].contains(&Phase::Off)
                && one.is_near == other.is_near
                && self.lists(one.edition, other)
                && self.lists(other.edition, one)
        })
    }

    fn share_rosters(&mut self) {
        let count = self.machines.len();
        for at in (0..count).cycle().take(count * count) {
            if let Some(newest) = self.heard_by(at).map(|it| self.machines[it].edition).max() {
                self.tell(at, newest);
            }
        }
    }

    fn tell(&mut self, at: usize, edition: usize) {
        self.machines[at].edition = edition;
        if !self.lists(edition, &self.machines[at]) {
            self.machines[at].phase = Phase::Off;
        }
    }
}

impl Cluster {
    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.names.into()
    }

    fn do_majorities_meet(&self, world: &World) -> bool {
        let votes = |at: &usize| world.machines[*at].phase == Phase::Voting;
        let counted = |at| world.heard_by(at).filter(votes).fold(0_u8, |set, it| set | 1 << it);
        let sets = (0..world.machines.len()).filter(votes).map(counted);
        let majorities = Vec::from_iter(sets.filter(|it| self.is_majority(it.count_ones() as _)));
        majorities.iter().all(|one| majorities.iter().all(|other| one & other != 0))
    }

    fn is_safe(self) -> bool {
        let checked = self.checker().finish_when(HasDiscoveries::Any).spawn_bfs().join();
        let breach = checked.discoveries().into_values().next().map(|path| path.into_actions());
        println!("{self:?}: {} states, breach {breach:?}", checked.unique_state_count());
        breach.is_none()
    }
}

impl Model for Cluster {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let machine = |name| Machine {
            name,
            listed_from: 0,
            edition: 0,
            is_near: true,
            phase: Phase::Voting,
        };
        vec![World {
            machines: (0..self.names).map(machine).collect(),
            edition: 0,
            has_lost: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let count = world.machines.len();
        steps.extend((0..=u8::MAX >> (8 - count)).map(|near| Step::Cut { near }));
        steps.extend((0..count).map(Step::Recover));
        steps.extend((0..count).filter(|_| !world.has_lost).map(Step::Lose));
        // Names that have never moved are alike, so one of them stands for all.
        for name in (0..self.names).take(world.edition + 1).filter(|_| world.edition < self.moves) {
            for (with_data, is_gone) in [(false, false), (false, true), (true, false), (true, true)]
            {
                steps.push(Step::Move { name, with_data, is_gone });
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let places = 0..world.machines.len();
        match step {
            Step::Cut { near } => {
                places.for_each(|at| world.machines[at].is_near = near >> at & 1 == 1);
            }
            Step::Move { name, with_data, is_gone } => {
                let answering = Vec::from_iter(places.filter(|&at| {
                    let it = &before.machines[at];
                    it.is_near && it.phase != Phase::Off && before.lists(before.edition, it)
                }));
                let unaware = usize::from(self.names) - answering.len();
                if is_gone {
                    world.machines.iter_mut().rfind(|it| it.name == name)?.phase = Phase::Off;
                } else if self.move_needs == MoveNeeds::Half && self.is_majority(unaware) {
                    return None;
                }
                world.edition += 1;
                let (listed_from, edition) = (world.edition, world.edition);
                let phase = if with_data { Phase::Recovering } else { Phase::Empty };
                world.machines.push(Machine { name, listed_from, edition, is_near: true, phase });
                answering.into_iter().for_each(|at| world.tell(at, edition));
            }
            Step::Lose(at) => {
                world.has_lost = true;
                let machine = Some(&mut world.machines[at]).filter(|it| it.phase != Phase::Off)?;
                machine.phase =
                    if self.loss == Loss::PutBack { Phase::Recovering } else { Phase::Empty };
                if self.loss != Loss::Data {
                    machine.edition = machine.listed_from;
                }
            }
            // As in a lull, the anchor vouches for any log.
            Step::Recover(at) => {
                let has_log = |it: usize| before.machines[it].phase != Phase::Empty;
                let counts = |it: &usize| *it != at || has_log(at) || self.empty_counts_itself;
                let has_heard_most = self.is_majority(before.heard_by(at).filter(counts).count());
                if !(has_heard_most && before.heard_by(at).any(has_log)) {
                    return None;
                }
                world.machines[at].phase = Phase::Voting;
            }
        }
        world.share_rosters();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("any two majorities share a machine", Self::do_majorities_meet)]
    }
}

const THREE: Cluster = Cluster {
    names: 3,
    moves: 2,
    move_needs: MoveNeeds::Half,
    empty_counts_itself: false,
    loss: Loss::Data,
};
const FIVE: Cluster = Cluster { names: 5, moves: 2, ..THREE };

#[test]
fn no_cuts_and_moves_give_two_majorities() {
    for (names, moves) in [(1, 2), (2, 2), (3, 2), (4, 1), (5, 1)] {
        assert!(Cluster { names, moves, ..THREE }.is_safe());
    }
}

#[test]
#[ignore = "too slow for every run"]
fn nor_do_three_moves_among_three_or_two_among_five() {
    assert!(Cluster { moves: 3, ..THREE }.is_safe());
    assert!(FIVE.is_safe());
}

#[test]
fn a_move_that_needs_only_some_server_does() {
    for cluster in [THREE, FIVE] {
        assert!(!Cluster { move_needs: MoveNeeds::AnyServer, ..cluster }.is_safe());
    }
}

/// This is why a bare majority with one empty disk does not start.
#[test]
fn so_does_an_empty_disk_that_counts_itself_since_it_may_have_forgotten_a_move() {
    let forgetful = Cluster { moves: 1, loss: Loss::DataAndRoster, ..THREE };
    assert!(forgetful.is_safe());
    assert!(!Cluster { empty_counts_itself: true, ..forgetful }.is_safe());
}

/// This is why the old machine must still be wiped.
#[test]
fn so_does_a_machine_that_is_put_back_to_before_a_move_beside_the_old_one() {
    assert!(!Cluster { moves: 1, loss: Loss::PutBack, ..THREE }.is_safe());
}
