//! Every run of three voters under the rules of `backlog.rs` and `full_disk.rs`, and under weaker ones.
//!
//! Logs are prefixes of one history, since `model.rs` has their conflicts, and there a follower may
//! already ignore any message. This one is about what a delay can jam, and what a checkpoint can drop.

use stateright::{Checker, Model, Property};

const VOTERS: usize = 3;
const ENTRIES: u8 = 3;
const RESTARTS: u8 = 1;
/// Committed entries that a follower may have unread, and still take another.
const BACKLOG: u8 = 0;
/// It has no tree of its own, as a head without its workers, and takes each batch from a peer.
const BORROWER: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Ours,
    NoExceptionForNewLeaders,
    AnyCheckpointFreesAFullDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    is_down: bool,
    /// Its log has the entries after `base`, up to `end`.
    base: u8,
    end: u8,
    known_commit: u8,
    /// Below `base`, it must restore from a peer.
    applied: u8,
    /// While its disk is full: the length of the history when Raft stopped.
    full_since: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    voters: [Voter; VOTERS],
    /// With its first entry.
    leader: Option<(usize, u8)>,
    restarts: u8,
    has_filled: bool,
    has_dropped_a_needed_copy: bool,
}

impl World {
    fn is_running(&self, at: usize) -> bool {
        !self.voters[at].is_down && self.voters[at].full_since.is_none()
    }

    fn running(&self) -> impl Iterator<Item = usize> {
        (0..VOTERS).filter(|&at| self.is_running(at))
    }

    fn with(&self, at: usize, change: impl FnOnce(&mut Voter)) -> Self {
        let mut next = self.clone();
        change(&mut next.voters[at]);
        next
    }

    fn with_checkpoint(&self, at: usize, index: u8) -> Self {
        let Voter { applied, end, .. } = self.voters[at];
        let dropped = index.min(end);
        let others = (0..VOTERS).filter(|&other| other != at && self.voters[other].end >= dropped);
        let mut next = self.with(at, |it| {
            (it.base, it.end, it.known_commit) =
                (index, end.max(index), it.known_commit.max(index));
        });
        next.has_dropped_a_needed_copy |= dropped > applied && others.count() <= VOTERS / 2;
        next
    }

    /// What happens with no fault and no request.
    fn steps(&self, rule: Rule) -> Vec<Self> {
        let mut next = Vec::new();
        for at in self.running() {
            let own = self.voters[at];
            let peer_has = |index| self.running().any(|it| self.voters[it].applied >= index);
            if own.applied < own.base {
                next.extend(peer_has(own.base).then(|| self.with(at, |it| it.applied = it.base)));
            } else if own.applied < own.known_commit
                && (at != BORROWER || peer_has(own.applied + 1))
            {
                next.push(self.with(at, |it| it.applied += 1));
            }
            // A leader with a shorter log would truncate.
            let is_newest = self.voters.iter().all(|other| other.end <= own.end);
            if self.leader.is_none() && is_newest && self.running().count() > VOTERS / 2 {
                let leader = Some((at, own.end + 1));
                next.push(Self { leader, ..self.with(at, |it| it.end += 1) });
            }
        }
        let Some((leader, first)) = self.leader else { return next };
        let Voter { base, end, known_commit, .. } = self.voters[leader];
        let has_committed = known_commit >= first;
        for at in (0..VOTERS).filter(|&at| at != leader && !self.voters[at].is_down) {
            let own = self.voters[at];
            if let Some(length) = own.full_since {
                let is_vouched_for = has_committed && known_commit > length;
                if base > own.base && (is_vouched_for || rule == Rule::AnyCheckpointFreesAFullDisk)
                {
                    next.push(self.with_checkpoint(at, base).with(at, |it| it.full_since = None));
                }
                continue;
            }
            let is_held = own.known_commit.saturating_sub(own.applied.max(own.base)) > BACKLOG
                && (has_committed || rule == Rule::NoExceptionForNewLeaders);
            if own.end < base {
                next.push(self.with_checkpoint(at, base));
            } else if own.end < end && !is_held {
                next.push(self.with(at, |it| it.end += 1));
            }
            if own.end >= first && own.end > known_commit {
                next.push(self.with(leader, |it| it.known_commit = own.end));
            }
            if has_committed && own.known_commit < known_commit.min(own.end) {
                next.push(self.with(at, |it| it.known_commit = known_commit.min(own.end)));
            }
        }
        next
    }

    /// What need not happen: requests, purges and faults.
    fn chances(&self) -> Vec<Self> {
        let mut next = Vec::new();
        let length = self.voters.iter().map(|it| it.end).max().unwrap_or(0);
        if let Some((leader, _)) = self.leader.filter(|_| length < ENTRIES) {
            next.push(self.with(leader, |it| it.end += 1));
        }
        for (at, own) in self.voters.iter().enumerate() {
            let leader = self.leader.filter(|(leader, _)| *leader != at);
            if own.is_down {
                next.push(self.with(at, |it| it.is_down = false));
                continue;
            }
            if own.base < own.applied {
                next.push(self.with(at, |it| it.base = it.applied));
            }
            if self.restarts < RESTARTS && self.voters.iter().all(|it| !it.is_down) {
                let crashed = self.with(at, |it| {
                    (it.is_down, it.known_commit) = (true, it.base);
                    it.applied = it.applied.min(it.base);
                });
                next.push(Self { leader, restarts: self.restarts + 1, ..crashed });
            }
            if !self.has_filled && leader.is_some() {
                let filled = self.with(at, |it| it.full_since = Some(length));
                next.push(Self { has_filled: true, ..filled });
            }
        }
        next
    }

    /// A leader has a majority, with no restore under way, and yet nothing moves.
    fn is_jammed(&self, rule: Rule) -> bool {
        let length = self.voters.iter().map(|it| it.end).max().unwrap_or(0);
        let can_go_on = self.running().count() > VOTERS / 2
            && self.running().all(|at| self.voters[at].applied >= self.voters[at].base);
        let is_level = self.running().all(|at| self.voters[at].applied >= length);
        can_go_on && !is_level && self.leader.is_some() && self.steps(rule).is_empty()
    }
}

impl Model for Rule {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<World>) {
        actions.extend(world.steps(*self).into_iter().chain(world.chances()));
    }

    fn next_state(&self, _: &World, next: World) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing jams", |rule, world: &World| !world.is_jammed(*rule)),
            Property::always(
                "a majority of the others has what a checkpoint drops",
                |_, world: &World| !world.has_dropped_a_needed_copy,
            ),
            Property::sometimes("a full disk frees itself", |_, world: &World| {
                world.has_filled && world.voters.iter().all(|it| it.full_since.is_none())
            }),
        ]
    }
}

#[test]
fn no_backlog_jams_the_log_or_drops_a_needed_copy() {
    let checked = Rule::Ours.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn each_weaker_rule_does() {
    for (rule, property) in [
        (Rule::NoExceptionForNewLeaders, "nothing jams"),
        (Rule::AnyCheckpointFreesAFullDisk, "a majority of the others has what a checkpoint drops"),
    ] {
        assert!(rule.checker().spawn_bfs().join().discovery(property).is_some(), "{rule:?}");
    }
}
