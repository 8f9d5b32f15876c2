//! The anchor together with Raft and its recovery: elections, old disks, late writes, changes of
//! voters, machines that are put back, and a restore that the old ledger outlives.
//!
//! Raft has no messages here, but a leader goes on counting an acknowledgement whose sender has
//! forgotten it. One entry stands for a command with its seal. `journal/anchor.md` has the results.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_keeps_every_promise};

const ONE_CHAIN: &str = "all that is released lies on one chain";
const ROWS_KEPT: &str = "some log has the rows of every anchored result";
const NO_HALT: &str = "nobody halts";
const ONE_ENTRY: &str = "a log id names one entry";
const FRESH: &str = "every running majority has all that is released";
const CHECKPOINTS_STAND: &str = "the newest log agrees with every checkpoint";
const ANSWER_IS_TRUE: &str = "only a leader that was elected after a call answers it";
const CALL_IS_HEARD: &str = "a call is answered once such a leader has committed an entry";
const ANSWERED: &str = "a call is answered";
const GOES_ON: &str = "a result is released after a marker, with a voter still away";

const NODES: usize = 3;
const EVERYONE: Names = 0b111;
/// More than a run has elections.
const TERMS_IN_AN_EPOCH: u8 = 8;
const MOST_MARKERS: u8 = 3;
/// The first result of a restored ledger.
const AFTER_RESTORE: u8 = u8::MAX;

/// One bit for each node.
type Names = u8;
/// A term and an index.
type Id = (u8, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Whole,
    // Each of the rest is `Whole` with one thing less.
    WrittenBehind,
    StartOnlyReads,
    StartOnAnyLog,
    MarkerKeepsTerm,
    OldTermWrites,
    /// A slot names its last result's entry, and not the commit that its writer knew of.
    SlotNamesResult,
    VotersChangeUnanchored,
    CheckpointUnanchored,
    FencedNodeHalts,
    RestoreOnlyReads,
    CallKeepsTerm,
    /// A call for a leader is a start's marker like any other.
    CallAsksNothing,
    StartDropsCall,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Content {
    /// A leader's first entry, or a batch that is dropped.
    Nothing,
    Result(u8),
    Voters(Names),
}

type Entry = (u8, Content);

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Role {
    Starting,
    /// It has the newest log of a majority, and has yet to write its marker.
    Copied,
    Follower,
    Leader {
        acknowledged: [u8; NODES],
    },
    Halted,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Node {
    term: u8,
    log: Vec<Entry>,
    committed: usize,
    checkpoint: usize,
    role: Role,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Slot {
    epoch: u8,
    committed: Id,
    /// From the beginning, as the chain's hash implies.
    results: Vec<u8>,
    is_restore: bool,
    calls_for_leader: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Budget {
    elections: u8,
    results: u8,
    nothings: u8,
    changes: u8,
    restarts: u8,
    old_disks: u8,
    /// By a restore, which then finds a leader and gives up.
    calls: u8,
    /// Machines put back with their memory, and restores. Only [`ONE_CHAIN`] outlasts these.
    disasters: u8,
}

/// What has happened since a call for a leader.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Call {
    has_elected: bool,
    is_answered: bool,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct World {
    nodes: [Node; NODES],
    /// The anchor's last slot. A write to an earlier one fails, and so changes nothing.
    last: Slot,
    /// A write to the next slot, which may land at any time. Of several only one would.
    flying: Option<Slot>,
    released: Vec<u8>,
    is_forked: bool,
    call: Option<Call>,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect { node: usize, by: Names },
    Log { node: usize, content: Content },
    Replicate { node: usize, to: usize },
    Write { node: usize },
    Land,
    Read { node: usize },
    Restart { node: usize },
    OldDisk { node: usize, kept: usize },
    RollCall { node: usize },
    Copy { node: usize, heard: Names },
    Mark { node: usize },
    Resume { node: usize, kept: usize },
    Call,
    Restore,
}

#[derive(Debug)]
struct Anchored {
    rule: Rule,
    budget: Budget,
}

fn each(names: Names) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| names & (1 << node) != 0)
}

fn is_majority(names: Names, voters: Names) -> bool {
    2 * (names & voters).count_ones() > voters.count_ones()
}

fn last_id(log: &[Entry]) -> Id {
    (log.last().map_or(0, |(term, _)| *term), log.len())
}

fn results(log: &[Entry]) -> Vec<u8> {
    let result = |entry: &Entry| if let Content::Result(it) = entry.1 { Some(it) } else { None };
    log.iter().filter_map(result).collect()
}

fn agree<T: PartialEq>(one: &[T], other: &[T]) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

impl Node {
    fn voters(&self) -> Names {
        let voters =
            |entry: &Entry| if let Content::Voters(it) = entry.1 { Some(it) } else { None };
        self.log.iter().rev().find_map(voters).unwrap_or(EVERYONE)
    }

    fn is_running(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader { .. })
    }

    fn settled(&self) -> &[Entry] {
        &self.log[..self.committed]
    }

    fn restart(&mut self) {
        self.committed = self.checkpoint;
        self.role = Role::Starting;
    }

    fn go_back(&mut self, kept: usize) {
        self.log.truncate(kept);
        self.term = last_id(&self.log).0;
        self.checkpoint = self.checkpoint.min(kept);
        self.restart();
    }

    fn take_log(&mut self, log: &[Entry]) {
        if self.log.get(..log.len()).is_none_or(|own| last_id(own) != last_id(log)) {
            self.log = log.to_vec();
            self.checkpoint = self.checkpoint.min(log.len());
            self.committed = self.committed.min(log.len());
        }
    }
}

impl World {
    fn newest(&self, names: Names) -> &Node {
        each(names).map(|node| &self.nodes[node]).max_by_key(|node| last_id(&node.log)).unwrap()
    }

    fn highest_term(&self, names: Names) -> u8 {
        each(names).map(|node| self.nodes[node].term).max().unwrap()
    }

    fn all(&self, names: Names, holds: impl Fn(&Node) -> bool) -> bool {
        each(names).all(|node| holds(&self.nodes[node]))
    }

    fn take_slot(&mut self, slot: Slot) {
        self.last = slot;
        self.flying = None;
    }

    fn release(&mut self, results: &[u8]) {
        self.is_forked |= !agree(results, &self.released);
        if results.len() > self.released.len() {
            self.released = results.to_vec();
        }
    }

    fn copy(&mut self, node: usize, heard: Names, role: Role) {
        let log = self.newest(heard).log.clone();
        self.nodes[node].term = self.highest_term(heard);
        self.nodes[node].take_log(&log);
        self.nodes[node].role = role;
    }

    fn count_acknowledgement(&mut self, node: usize, from: usize) {
        let leader = &mut self.nodes[node];
        let voters = leader.voters();
        let Role::Leader { acknowledged } = &mut leader.role else { return };
        acknowledged[from] = leader.log.len() as u8;
        for length in leader.committed + 1..=leader.log.len() {
            let holders = each(EVERYONE).filter(|it| usize::from(acknowledged[*it]) >= length);
            let holders = holders.map(|it| 1 << it).sum();
            if is_majority(holders, voters) && leader.log[length - 1].0 == leader.term {
                leader.committed = length;
            }
        }
    }

    /// Whether a majority would confirm that this node has all that is committed.
    fn passes_barrier(&self, node: &Node) -> bool {
        let confirm = |names| self.all(names, |it| it.is_running() && it.term <= node.term);
        matches!(node.role, Role::Leader { .. })
            && last_id(node.settled()).0 == node.term
            && (0..=EVERYONE).any(|names| is_majority(names, node.voters()) && confirm(names))
    }
}

impl Anchored {
    fn may_change_voters(&self, world: &World, leader: &Node) -> bool {
        let committed = last_id(leader.settled());
        committed == (leader.term, leader.log.len())
            && (committed <= world.last.committed && world.last.epoch < leader.term
                || self.rule == Rule::VotersChangeUnanchored)
    }

    fn has_anchored_rows(&self, world: &World, node: &Node) -> bool {
        !world.last.is_restore && last_id(&node.log) >= world.last.committed
            || self.rule == Rule::StartOnAnyLog
    }

    fn slot_of(&self, node: &Node, last: &Slot) -> Option<Slot> {
        let mut committed = last_id(node.settled());
        let results = results(node.settled());
        let is_fenced = committed.0 <= last.epoch && self.rule != Rule::OldTermWrites;
        if self.rule == Rule::SlotNamesResult {
            let end = node.settled().iter().rposition(|it| matches!(it.1, Content::Result(_)))?;
            committed = last_id(&node.log[..=end]);
        }
        let may_write = !is_fenced && !last.is_restore && results.starts_with(&last.results);
        let slot = Slot { committed: committed.max(last.committed), results, ..last.clone() };
        (may_write && slot != *last).then_some(Slot { calls_for_leader: false, ..slot })
    }

    /// A node may write at any time, but it is sure to only for a result or a call.
    fn must_write(&self, node: &Node, last: &Slot) -> bool {
        let is_needed = |slot: Slot| last.calls_for_leader || slot.results != last.results;
        self.slot_of(node, last).is_some_and(is_needed)
    }

    fn read(&self, world: &mut World, index: usize) {
        let last = world.last.clone();
        let own = results(world.nodes[index].settled());
        let is_behind = own.len() < last.results.len() && world.passes_barrier(&world.nodes[index]);
        let node = &mut world.nodes[index];
        if last.is_restore {
            node.role = Role::Halted;
        } else if !agree(&own, &last.results) || is_behind {
            let is_fenced = last_id(node.settled()).0 <= last.epoch;
            match is_fenced && self.rule != Rule::FencedNodeHalts {
                true => node.restart(),
                false => node.role = Role::Halted,
            }
        } else if node.term < last.epoch {
            node.term = last.epoch;
            node.role = Role::Follower;
        }
    }

    /// Each node releases and checkpoints all that it may as soon as it may, which is the worst case.
    fn act_on_the_anchor(&self, world: &mut World, index: usize) {
        let node = &mut world.nodes[index];
        let mut own = results(node.settled());
        let id = last_id(node.settled());
        let is_anchored = id.0 == world.last.committed.0 && id <= world.last.committed;
        if world.last.results.starts_with(&own)
            && (is_anchored || self.rule == Rule::CheckpointUnanchored)
        {
            node.checkpoint = node.committed;
        }
        if self.rule != Rule::WrittenBehind {
            own.truncate(own.iter().zip(&world.last.results).take_while(|(a, b)| a == b).count());
        }
        world.release(&own);
    }

    fn mark(&self, world: &mut World, node: usize) {
        let known = world.nodes[node].term.max(world.last.epoch).max(world.last.committed.0);
        let epoch = match self.rule {
            Rule::MarkerKeepsTerm | Rule::StartOnlyReads => known,
            _ => known + TERMS_IN_AN_EPOCH,
        };
        if self.rule != Rule::StartOnlyReads {
            let calls_for_leader = world.last.calls_for_leader && self.rule != Rule::StartDropsCall;
            world.take_slot(Slot { epoch, calls_for_leader, ..world.last.clone() });
        }
        world.nodes[node].term = epoch;
        world.nodes[node].role = Role::Follower;
    }

    /// The caller hears no node, which is the worst case.
    fn call(&self, world: &mut World) {
        let epoch = match self.rule {
            Rule::CallKeepsTerm => world.last.epoch,
            _ => world.last.epoch.max(world.last.committed.0) + TERMS_IN_AN_EPOCH,
        };
        let calls_for_leader = self.rule != Rule::CallAsksNothing;
        world.take_slot(Slot { epoch, calls_for_leader, ..world.last.clone() });
        world.call = Some(Call::default());
    }

    fn leaders_steps(&self, world: &World, node: usize, steps: &mut Vec<Step>) {
        let leader = &world.nodes[node];
        let others = each(EVERYONE ^ (1 << node));
        let mut contents = vec![Content::Result(world.left.results), Content::Nothing];
        if self.may_change_voters(world, leader) {
            contents.extend(others.clone().map(|it| Content::Voters(leader.voters() ^ (1 << it))));
        }
        steps.extend(contents.into_iter().map(|content| Step::Log { node, content }));
        let follows =
            |to: &usize| world.all(1 << to, |it| it.is_running() && it.term <= leader.term);
        steps.extend(others.filter(follows).map(|to| Step::Replicate { node, to }));
    }
}

impl Model for Anchored {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let node = |role| Node { term: 1, log: Vec::new(), committed: 0, checkpoint: 0, role };
        let roles = [Role::Leader { acknowledged: [0; NODES] }, Role::Follower, Role::Follower];
        vec![World {
            nodes: roles.map(node),
            last: Slot::default(),
            flying: None,
            released: Vec::new(),
            is_forked: false,
            call: None,
            left: self.budget,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Land, Step::Call]);
        steps.extend((!world.last.is_restore).then_some(Step::Restore));
        for (node, own) in world.nodes.iter().enumerate() {
            let groups = (0..=EVERYONE).filter(|names| names & (1 << node) != 0);
            match own.role {
                Role::Starting => {
                    let is_warm = world.nodes.iter().any(Node::is_running);
                    steps.extend(is_warm.then_some(Step::RollCall { node }));
                    let suffices = |heard: &Names| {
                        let newest = world.newest(*heard);
                        is_majority(*heard, newest.voters())
                            && self.has_anchored_rows(world, newest)
                    };
                    steps.extend(groups.filter(suffices).map(|heard| Step::Copy { node, heard }));
                }
                Role::Copied => {
                    steps.extend(self.has_anchored_rows(world, own).then_some(Step::Mark { node }));
                }
                Role::Follower => {
                    let votes =
                        |it: &Node| it.is_running() && last_id(&it.log) <= last_id(&own.log);
                    let wins = |by: &Names| {
                        by & !own.voters() == 0
                            && is_majority(*by, own.voters())
                            && world.all(*by, votes)
                    };
                    steps.extend(groups.filter(wins).map(|by| Step::Elect { node, by }));
                }
                Role::Leader { .. } => self.leaders_steps(world, node, steps),
                Role::Halted => {}
            }
            if own.is_running() {
                steps.extend([Step::Read { node }, Step::Restart { node }]);
                steps.extend(world.flying.is_none().then_some(Step::Write { node }));
                for kept in 0..=own.log.len() {
                    steps.extend([Step::OldDisk { node, kept }, Step::Resume { node, kept }]);
                }
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        match step {
            Step::Elect { node, by } => {
                spend(&mut world.left.elections)?;
                for voter in each(by) {
                    world.nodes[voter].term = before.highest_term(by) + 1;
                    world.nodes[voter].role = Role::Follower;
                }
                world.nodes[node].role = Role::Leader { acknowledged: [0; NODES] };
                world.call = before.call.map(|call| Call { has_elected: true, ..call });
            }
            Step::Log { node, content } => {
                spend(match content {
                    Content::Nothing => &mut world.left.nothings,
                    Content::Result(_) => &mut world.left.results,
                    Content::Voters(_) => &mut world.left.changes,
                })?;
                world.nodes[node].log.push((before.nodes[node].term, content));
                world.count_acknowledgement(node, node);
            }
            Step::Replicate { node, to } => {
                let leader = &before.nodes[node];
                let follower = &mut world.nodes[to];
                if leader.log.starts_with(follower.settled()) {
                    follower.take_log(&leader.log);
                    follower.committed = follower.committed.max(leader.committed);
                    follower.term = leader.term;
                    follower.role = Role::Follower;
                    world.count_acknowledgement(node, to);
                } else {
                    follower.restart();
                }
            }
            Step::Write { node } => {
                world.flying = Some(self.slot_of(&world.nodes[node], &world.last)?);
            }
            Step::Land => {
                world.take_slot(before.flying.clone()?);
                world.call = before.call.map(|call| Call { is_answered: true, ..call });
            }
            Step::Read { node } => self.read(&mut world, node),
            Step::Restart { node } => {
                spend(&mut world.left.restarts)?;
                world.nodes[node].restart();
            }
            Step::OldDisk { node, kept } => {
                spend(&mut world.left.old_disks)?;
                // Nothing can keep the rows that a lone voter has lost.
                if !world.all(EVERYONE, |it| it.voters() != 1 << node) {
                    return None;
                }
                world.nodes[node].go_back(kept);
            }
            Step::RollCall { node } => world.copy(node, EVERYONE, Role::Follower),
            Step::Copy { node, heard } => world.copy(node, heard, Role::Copied),
            Step::Mark { .. } if world.last.epoch >= MOST_MARKERS * TERMS_IN_AN_EPOCH => {
                return None;
            }
            Step::Mark { node } => self.mark(&mut world, node),
            Step::Resume { node, kept } => {
                spend(&mut world.left.disasters)?;
                world.nodes[node].go_back(kept);
                world.nodes[node].role = Role::Follower;
            }
            Step::Call => {
                spend(&mut world.left.calls)?;
                self.call(&mut world);
            }
            Step::Restore => {
                spend(&mut world.left.disasters)?;
                if self.rule != Rule::RestoreOnlyReads {
                    world.take_slot(Slot { is_restore: true, ..before.last.clone() });
                }
                world.release(&[&before.last.results[..], &[AFTER_RESTORE]].concat());
            }
        }
        for node in each(EVERYONE) {
            if world.nodes[node].is_running() {
                self.act_on_the_anchor(&mut world, node);
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let one_chain = Property::always(ONE_CHAIN, |_, world: &World| !world.is_forked);
        if self.budget.disasters > 0 {
            return vec![one_chain];
        }
        let mut properties = vec![
            one_chain,
            Property::always(ROWS_KEPT, |_, world: &World| {
                world.nodes.iter().any(|node| results(&node.log).starts_with(&world.last.results))
            }),
            Property::always(NO_HALT, |_, world: &World| {
                world.all(EVERYONE, |node| node.role != Role::Halted)
            }),
            Property::always(ONE_ENTRY, |_, world: &World| {
                let is_alike = |(one, other): (&Entry, &Entry)| one.0 != other.0 || one == other;
                world.all(EVERYONE, |one| {
                    world.all(EVERYONE, |other| one.log.iter().zip(&other.log).all(is_alike))
                })
            }),
            Property::always(FRESH, |_, world: &World| {
                !(1..=EVERYONE).any(|names| {
                    world.all(names, |node| {
                        node.is_running()
                            && is_majority(names, node.voters())
                            && results(&node.log).len() < world.released.len()
                    })
                })
            }),
            Property::always(CHECKPOINTS_STAND, |_, world: &World| {
                let newest = world.newest(EVERYONE);
                !newest.is_running()
                    || world.all(EVERYONE, |node| agree(&newest.log, &node.log[..node.checkpoint]))
            }),
            Property::sometimes(GOES_ON, |_, world: &World| {
                world.last.epoch > 0
                    && world.last.committed.0 > world.last.epoch
                    && !world.released.is_empty()
                    && world.nodes.iter().any(|node| node.term < world.last.epoch)
            }),
        ];
        if self.budget.calls > 0 {
            properties.extend(properties_of_calls());
        }
        properties
    }
}

fn properties_of_calls() -> [Property<Anchored>; 3] {
    [
        Property::always(ANSWER_IS_TRUE, |_, world: &World| {
            world.call.is_none_or(|call| call.has_elected || !call.is_answered)
        }),
        Property::always(CALL_IS_HEARD, |model: &Anchored, world: &World| {
            let leads = |node: &Node| node.term > world.last.epoch && world.passes_barrier(node);
            world.call.is_none_or(|call| call.is_answered)
                || world.all(EVERYONE, |node| !leads(node) || model.must_write(node, &world.last))
        }),
        Property::sometimes(ANSWERED, |_, world: &World| {
            world.call.is_some_and(|call| call.is_answered)
        }),
    ]
}

const NOTHING: Budget = Budget {
    elections: 0,
    results: 0,
    nothings: 0,
    changes: 0,
    restarts: 0,
    old_disks: 0,
    calls: 0,
    disasters: 0,
};
const OLD_DISK: Budget = Budget { elections: 2, results: 2, old_disks: 1, ..NOTHING };
const RESTART_TOO: Budget = Budget { elections: 1, restarts: 1, ..OLD_DISK };
const CHECKPOINTS: Budget = Budget { elections: 1, results: 1, nothings: 1, ..OLD_DISK };
const VOTERS: Budget = Budget { elections: 1, results: 1, changes: 2, ..OLD_DISK };
const CALL: Budget = Budget { calls: 1, ..CHECKPOINTS };
const DISASTERS: Budget = Budget { elections: 1, results: 2, disasters: 2, ..NOTHING };

#[test]
fn the_anchor_keeps_every_promise_through_elections_and_an_old_disk() {
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: OLD_DISK });
}

#[test]
fn the_anchor_keeps_every_promise_when_another_node_restarts_too() {
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: RESTART_TOO });
}

#[test]
fn the_anchor_keeps_every_promise_through_checkpoints_and_changes_of_voters() {
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: CHECKPOINTS });
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: VOTERS });
}

#[test]
fn a_call_for_a_leader_is_answered_truly_and_breaks_no_promise() {
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: CALL });
}

#[test]
fn the_anchor_allows_one_chain_through_any_disaster() {
    assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget: DISASTERS });
}

#[test]
fn each_weaker_anchor_breaks_a_promise_within_the_same_bounds() {
    for (rule, budget, promise) in [
        (Rule::WrittenBehind, DISASTERS, ONE_CHAIN),
        (Rule::RestoreOnlyReads, DISASTERS, ONE_CHAIN),
        (Rule::StartOnlyReads, OLD_DISK, ROWS_KEPT),
        (Rule::StartOnAnyLog, OLD_DISK, ROWS_KEPT),
        (Rule::OldTermWrites, OLD_DISK, ROWS_KEPT),
        (Rule::MarkerKeepsTerm, OLD_DISK, ONE_ENTRY),
        (Rule::FencedNodeHalts, OLD_DISK, NO_HALT),
        (Rule::CheckpointUnanchored, CHECKPOINTS, CHECKPOINTS_STAND),
        (Rule::CallKeepsTerm, CALL, ANSWER_IS_TRUE),
        (Rule::CallAsksNothing, CALL, CALL_IS_HEARD),
        (Rule::StartDropsCall, CALL, CALL_IS_HEARD),
    ] {
        assert_breaks(Anchored { rule, budget }, promise);
    }
}

#[test]
#[ignore = "it takes many minutes and tens of gigabytes, even in a release build"]
fn two_more_rules_are_needed_only_in_longer_runs() {
    let voters = Budget { results: 2, ..VOTERS };
    let elections = Budget { elections: 3, nothings: 2, ..CHECKPOINTS };
    assert_breaks(Anchored { rule: Rule::VotersChangeUnanchored, budget: voters }, FRESH);
    assert_breaks(Anchored { rule: Rule::SlotNamesResult, budget: elections }, FRESH);
    for budget in [voters, elections] {
        assert_keeps_every_promise(Anchored { rule: Rule::Whole, budget });
    }
}
