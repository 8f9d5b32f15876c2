//! How the nodes come to act on one result of a close, although some compute a wrong one.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_keeps_every_promise};

const ONE_RESULT: &str = "nobody acts on two results";
const RIGHT_RESULT: &str = "a wrong result takes a wrong majority";
const DECIDED: &str = "a close is left undecided only by a wrong leader or majority, and a restart";
const PUBLISHED: &str = "the right result can be published";
const CORRECTED: &str = "a wrong leader can be overruled";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Six trips: a leader of any term logs the result that a majority reports.
    Seal,
    /// Four trips, and then a seal: the close carries the leader's result as a claim. That leader
    /// alone acts on it, once it is committed and a majority has reported the same. A seal may
    /// differ from the claim only if that leader has withdrawn it.
    Claim,
    /// `Claim`, but a later leader seals whatever a majority reports.
    OverruleAnyClaim,
    /// Four trips: the close carries the leader's result, and a majority confirms it. To correct it,
    /// the leader logs a doubt, and a majority that has the doubt promises never to confirm.
    Confirm,
    // Each of the rest is `Confirm` with one thing less.
    LeadersWord,
    ActBeforeCommit,
    NewLeaderVoids,
    CorrectWithoutPromises,
    /// Nothing is logged before a promise, which is synced beside the log.
    PromiseWithoutDoubt,
    PromiseBeforeDoubtCommits,
    /// A restarted node promises if its disk has no note of a confirmation.
    PromiseAfterRestart,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Outcome {
    Right,
    /// All wrong nodes agree, which is the worst case.
    Wrong,
    /// The batch is dropped, and `outcome` may call it rejected.
    Void,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Entry {
    /// With the leader's result, which `Rule::Seal` ignores.
    Close(Outcome),
    Doubt,
    /// A seal, a correction, or whatever ends the batch in place of a close.
    Decision(Outcome),
}

/// What a node has said stays said: a message may arrive at any later time.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// How much of the log it holds.
    holds: usize,
    /// Until its next restart, which rebuilds its tree.
    is_wrong: bool,
    has_restarted: bool,
    said_right: bool,
    said_wrong: bool,
    has_confirmed: bool,
    has_promised: bool,
    /// What its disk remembers of those two. An old disk forgets.
    knows_it_confirmed: bool,
    knows_it_promised: bool,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct World {
    log: Vec<Entry>,
    committed: usize,
    nodes: Vec<Node>,
    /// Indexed by `Outcome`: somebody has signed it, or told the exchange.
    acted_on: [bool; 3],
    claimant: Claimant,
    spent: Faults,
}

/// The leader that logged the close.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Claimant {
    /// Deposed or not, it may yet act on its claim.
    Undecided,
    HasActed,
    HasWithdrawn,
    /// It has restarted, so nobody knows.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Faults {
    wrong: usize,
    restarts: usize,
    elections: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Log(Entry),
    Receive(usize),
    Commit,
    Report(usize),
    Promise(usize),
    Act(Outcome),
    ActOnClaim,
    Withdraw,
    RestartClaimant,
    GoWrong(usize),
    Restart {
        node: usize,
        has_old_disk: bool,
    },
    /// The new leader's log ends here.
    Elect {
        kept: usize,
    },
}

#[derive(Debug)]
struct Agreement {
    rule: Rule,
    nodes: usize,
    faults: Faults,
}

impl Node {
    fn computes(&self) -> Outcome {
        if self.is_wrong { Outcome::Wrong } else { Outcome::Right }
    }

    fn said(&self, outcome: Outcome) -> bool {
        if outcome == Outcome::Right { self.said_right } else { self.said_wrong }
    }
}

impl World {
    fn most(&self, holds: impl Fn(&Node) -> bool) -> bool {
        self.nodes.iter().filter(|node| holds(node)).count() > self.nodes.len() / 2
    }

    fn close(&self) -> Option<Outcome> {
        if let Some(Entry::Close(outcome)) = self.log.first() { Some(*outcome) } else { None }
    }

    fn has_decision(&self) -> bool {
        matches!(self.log.last(), Some(Entry::Decision(_)))
    }

    /// Of the results that most nodes have reported.
    fn agreed(&self) -> impl Iterator<Item = Outcome> {
        [Outcome::Right, Outcome::Wrong].into_iter().filter(|it| self.most(|node| node.said(*it)))
    }
}

impl Agreement {
    fn has_claims(&self) -> bool {
        matches!(self.rule, Rule::Claim | Rule::OverruleAnyClaim)
    }

    fn has_seals(&self) -> bool {
        self.rule == Rule::Seal || self.has_claims()
    }

    /// All that may happen without a fault. Any node may be the leader.
    fn progress(&self, world: &World) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.to_log(world).into_iter().map(Step::Log));
        if world.committed < world.log.len() && world.most(|node| node.holds > world.committed) {
            steps.push(Step::Commit);
        }
        for (index, node) in world.nodes.iter().enumerate() {
            steps.extend((node.holds < world.log.len()).then_some(Step::Receive(index)));
            if node.holds > 0 && world.close().is_some() {
                steps.push(Step::Report(index));
                steps.extend(self.may_promise(world, node).then_some(Step::Promise(index)));
            }
        }
        steps.extend(self.to_act_on(world).into_iter().map(Step::Act));
        if self.has_claims()
            && world.claimant == Claimant::Undecided
            && let Some(claim) = world.close()
        {
            let is_confirmed = world.committed > 0 && world.most(|node| node.said(claim));
            steps.extend(is_confirmed.then_some(Step::ActOnClaim));
            steps.push(Step::Withdraw);
        }
        steps
    }

    fn to_log(&self, world: &World) -> Vec<Entry> {
        let Some(close) = world.close() else {
            let closes = world.nodes.iter().map(|leader| Entry::Close(leader.computes()));
            let ends = closes.chain([Entry::Decision(Outcome::Void)]);
            return if world.log.is_empty() { ends.collect() } else { Vec::new() };
        };
        let mut others = world.agreed().filter(|agreed| *agreed != close).map(Entry::Decision);
        let has_doubt = world.log.contains(&Entry::Doubt);
        match self.rule {
            _ if world.has_decision() => Vec::new(),
            Rule::Claim if world.claimant != Claimant::HasWithdrawn => {
                world.agreed().filter(|agreed| *agreed == close).map(Entry::Decision).collect()
            }
            _ if self.has_seals() => world.agreed().map(Entry::Decision).collect(),
            Rule::CorrectWithoutPromises => others.collect(),
            _ if world.most(|node| node.has_promised) => others.collect(),
            Rule::PromiseWithoutDoubt => Vec::new(),
            _ => Vec::from_iter((!has_doubt && others.next().is_some()).then_some(Entry::Doubt)),
        }
    }

    fn may_promise(&self, world: &World, node: &Node) -> bool {
        let doubted_within = |length: usize| world.log[..length].contains(&Entry::Doubt);
        let is_asked = match self.rule {
            _ if self.has_seals() => false,
            Rule::CorrectWithoutPromises => false,
            Rule::PromiseWithoutDoubt => world.close() != Some(node.computes()),
            Rule::PromiseBeforeDoubtCommits => doubted_within(node.holds),
            _ => doubted_within(node.holds.min(world.committed)),
        };
        let remembers = !node.has_restarted || self.rule == Rule::PromiseAfterRestart;
        is_asked && remembers && !node.knows_it_confirmed
    }

    fn may_confirm(&self, world: &World, node: &Node) -> bool {
        let is_bound = match self.rule {
            Rule::PromiseWithoutDoubt => node.knows_it_promised,
            _ => world.log[..node.holds].contains(&Entry::Doubt),
        };
        !is_bound && world.close() == Some(node.computes())
    }

    /// Whoever acts may have heard of the close's commit and of nothing later.
    fn to_act_on(&self, world: &World) -> Vec<Outcome> {
        let decision = match world.log[..world.committed].last() {
            Some(Entry::Decision(outcome)) => Some(*outcome),
            _ => None,
        };
        let is_confirmed = world.most(|node| node.has_confirmed);
        let close_stands = match self.rule {
            _ if self.has_seals() => false,
            Rule::LeadersWord => world.committed > 0,
            Rule::ActBeforeCommit => is_confirmed,
            _ => world.committed > 0 && is_confirmed,
        };
        decision.into_iter().chain(world.close().filter(|_| close_stands)).collect()
    }

    fn elect(&self, world: &mut World, kept: usize) {
        world.log.truncate(kept);
        for node in &mut world.nodes {
            // What was said of a close is about that entry alone.
            let unsaid = Node { is_wrong: node.is_wrong, ..Node::default() };
            *node = if kept == 0 { unsaid } else { Node { holds: node.holds.min(kept), ..*node } };
        }
        if kept == 0 {
            world.claimant = Claimant::Undecided;
        }
        if self.rule == Rule::NewLeaderVoids && kept > 0 && !world.has_decision() {
            world.log.push(Entry::Decision(Outcome::Void));
        }
    }
}

impl Model for Agreement {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (nodes, spent) = (vec![Node::default(); self.nodes], Faults::default());
        vec![World {
            log: Vec::new(),
            committed: 0,
            nodes,
            acted_on: [false; 3],
            claimant: Claimant::Undecided,
            spent,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(self.progress(world));
        for node in 0..self.nodes {
            if world.spent.wrong < self.faults.wrong && !world.nodes[node].is_wrong {
                steps.push(Step::GoWrong(node));
            }
            if world.spent.restarts < self.faults.restarts {
                steps
                    .extend([false, true].map(|has_old_disk| Step::Restart { node, has_old_disk }));
            }
        }
        if self.has_claims()
            && world.close().is_some()
            && world.spent.restarts < self.faults.restarts
        {
            steps.push(Step::RestartClaimant);
        }
        if world.spent.elections < self.faults.elections {
            steps.extend((world.committed..=world.log.len()).map(|kept| Step::Elect { kept }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Log(entry) => world.log.push(entry),
            Step::Receive(node) => world.nodes[node].holds += 1,
            Step::Commit => world.committed += 1,
            Step::Report(node) => {
                let node = &mut world.nodes[node];
                *(if node.is_wrong { &mut node.said_wrong } else { &mut node.said_right }) = true;
                if !self.has_seals() && self.may_confirm(before, node) {
                    (node.has_confirmed, node.knows_it_confirmed) = (true, true);
                }
            }
            Step::Promise(node) => {
                let node = &mut world.nodes[node];
                (node.has_promised, node.knows_it_promised) = (true, true);
            }
            Step::Act(outcome) => world.acted_on[outcome as usize] = true,
            Step::ActOnClaim => {
                world.acted_on[before.close()? as usize] = true;
                world.claimant = Claimant::HasActed;
            }
            Step::Withdraw => world.claimant = Claimant::HasWithdrawn,
            Step::RestartClaimant => {
                world.claimant = Claimant::Gone;
                world.spent.restarts += 1;
            }
            Step::GoWrong(node) => {
                world.nodes[node].is_wrong = true;
                world.spent.wrong += 1;
            }
            Step::Restart { node, has_old_disk } => {
                let node = &mut world.nodes[node];
                (node.holds, node.is_wrong) = (world.committed, false);
                node.has_restarted = !world.log.is_empty();
                node.knows_it_confirmed &= !has_old_disk;
                node.knows_it_promised &= !has_old_disk;
                world.spent.restarts += 1;
            }
            Step::Elect { kept } => {
                self.elect(&mut world, kept);
                world.spent.elections += 1;
            }
        }
        // Worlds that differ only in the order of their nodes count once. So a step's index names a
        // place in that order, and not the same node throughout a run.
        world.nodes.sort();
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RESULT, |_, world: &World| {
                world.acted_on.iter().filter(|acted| **acted).count() <= 1
            }),
            Property::always(RIGHT_RESULT, |_, world: &World| {
                !world.acted_on[Outcome::Wrong as usize]
                    || world.spent.wrong > world.nodes.len() / 2
            }),
            Property::always(DECIDED, |model: &Self, world: &World| {
                let can_go_on = |step| model.next_state(world, step).is_some();
                let was_misled =
                    world.close() == Some(Outcome::Wrong) || world.spent.wrong > model.nodes / 2;
                let is_excused = model.rule != Rule::Seal && was_misled && world.spent.restarts > 0;
                world.acted_on.contains(&true)
                    || is_excused
                    || model.progress(world).into_iter().any(can_go_on)
            }),
            Property::sometimes(PUBLISHED, |_, world: &World| {
                world.acted_on[Outcome::Right as usize]
            }),
            Property::sometimes(CORRECTED, |_, world: &World| {
                world.close() == Some(Outcome::Wrong) && world.acted_on[Outcome::Right as usize]
            }),
        ]
    }
}

/// Two of three may be wrong. That may publish a wrong root, but must never publish two.
fn three_nodes(rule: Rule) -> Agreement {
    Agreement { rule, nodes: 3, faults: Faults { wrong: 2, restarts: 3, elections: 2 } }
}

#[test]
fn a_seal_a_claim_and_a_confirmed_close_all_keep_every_promise() {
    for rule in [Rule::Seal, Rule::Claim, Rule::Confirm] {
        assert_keeps_every_promise(three_nodes(rule));
        let faults = Faults { wrong: 3, restarts: 1, elections: 1 };
        assert_keeps_every_promise(Agreement { rule, nodes: 5, faults });
    }
}

#[test]
fn each_weaker_rule_breaks_one_within_the_same_bounds() {
    assert_breaks(three_nodes(Rule::LeadersWord), RIGHT_RESULT);
    for rule in [
        Rule::OverruleAnyClaim,
        Rule::ActBeforeCommit,
        Rule::NewLeaderVoids,
        Rule::CorrectWithoutPromises,
        Rule::PromiseWithoutDoubt,
        Rule::PromiseBeforeDoubtCommits,
        Rule::PromiseAfterRestart,
    ] {
        assert_breaks(three_nodes(rule), ONE_RESULT);
    }
}
