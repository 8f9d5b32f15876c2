//! A second batch that is computed behind the first, and what others conclude from the logs: a proof
//! server that asks for the newest batch, and `restore`.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_keeps_every_promise};

const ONE_CHAIN: &str = "all signed headers are of one chain";
const FRESH: &str = "every majority has a log that names the newest signed batch";
const RESTORABLE: &str = "every majority has a log that gives each signed header";
const BOTH: &str = "both batches can be published";

const BATCHES: usize = 2;
const NODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Seal,
    /// As in `agreement.rs`, and only the oldest unsealed batch is claimed.
    Claim,
    // Each of the rest is one of those with one thing less.
    SignBeforeCommit,
    ClaimBehindUnsealed,
    FreshnessSkipsClaims,
    RestoreSkipsClaims,
}

/// A wrong node's second header follows its own first, so a result stands for a whole chain.
type IsWrong = bool;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Entry {
    Close,
    Claim(usize, IsWrong),
    Seal(usize, IsWrong),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    holds: usize,
    /// Until it restarts.
    is_wrong: IsWrong,
    /// How many batches it has reported, rightly and wrongly.
    reported: [usize; 2],
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct World {
    log: Vec<Entry>,
    committed: usize,
    nodes: [Node; NODES],
    /// The newest batch that anybody has signed, of the right chain and of the wrong one.
    signed: [Option<usize>; 2],
    has_elected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Log(Entry),
    Receive(usize),
    Commit,
    Sign(usize, IsWrong),
    /// Its tree is rebuilt, and right.
    Restart(usize),
    Elect {
        kept: usize,
    },
}

#[derive(Debug)]
struct Chain(Rule);

fn closes(log: &[Entry]) -> usize {
    log.iter().filter(|entry| **entry == Entry::Close).count()
}

impl World {
    fn is_agreed(&self, batch: usize, is_wrong: IsWrong) -> bool {
        self.nodes.iter().filter(|node| node.reported[usize::from(is_wrong)] > batch).count()
            > NODES / 2
    }

    /// Whether some log of every majority has such an entry.
    fn most_hold(&self, is_it: impl Fn(Entry) -> bool) -> bool {
        let holds = |node: &&Node| self.log[..node.holds].iter().any(|entry| is_it(*entry));
        self.nodes.iter().filter(holds).count() > NODES / 2
    }

    fn all_signed(&self, holds: impl Fn(usize, IsWrong) -> bool) -> bool {
        [false, true].into_iter().all(|is_wrong| {
            self.signed[usize::from(is_wrong)].is_none_or(|batch| holds(batch, is_wrong))
        })
    }
}

impl Chain {
    fn steps(&self, world: &World, batch: usize, is_wrong: IsWrong) -> impl Iterator<Item = Step> {
        let (rule, log) = (self.0, &world.log);
        let (claim, seal) = (Entry::Claim(batch, is_wrong), Entry::Seal(batch, is_wrong));
        let sealed = log.iter().filter(|entry| matches!(entry, Entry::Seal(..))).count();
        let has_rival = log.contains(&Entry::Claim(batch, !is_wrong));
        let is_agreed = world.is_agreed(batch, is_wrong);
        let may_seal = batch == sealed && is_agreed && !has_rival;

        let is_next = batch == sealed || (batch > sealed && rule == Rule::ClaimBehindUnsealed);
        let has_claims = !matches!(rule, Rule::Seal | Rule::SignBeforeCommit);
        let is_computed =
            world.nodes.iter().any(|node| node.reported[usize::from(is_wrong)] > batch);
        let may_claim = has_claims && is_next && is_computed && !has_rival && !log.contains(&claim);

        // A node halts at a seal that is not of its own result, and so signs nothing after it.
        let known = if rule == Rule::SignBeforeCommit { log } else { &log[..world.committed] };
        let has_halted = (0..batch).any(|earlier| known.contains(&Entry::Seal(earlier, !is_wrong)));
        let may_sign =
            !has_halted && (known.contains(&seal) || known.contains(&claim) && is_agreed);
        let steps = [
            (may_seal, Step::Log(seal)),
            (may_claim, Step::Log(claim)),
            (may_sign, Step::Sign(batch, is_wrong)),
        ];
        steps.into_iter().filter_map(|(may, step)| may.then_some(step))
    }
}

impl Model for Chain {
    type State = World;
    type Action = Step;

    /// With up to two wrong nodes of three.
    fn init_states(&self) -> Vec<World> {
        let node = |is_wrong| Node { is_wrong, ..Node::default() };
        let nodes = |wrong| std::array::from_fn(|index| node(index + wrong >= NODES));
        (0..NODES).map(|wrong| World { nodes: nodes(wrong), ..World::default() }).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((closes(&world.log) < BATCHES).then_some(Step::Log(Entry::Close)));
        for batch in 0..closes(&world.log) {
            steps.extend([false, true].into_iter().flat_map(|it| self.steps(world, batch, it)));
        }
        for (index, node) in world.nodes.iter().enumerate() {
            steps.extend((node.holds < world.log.len()).then_some(Step::Receive(index)));
            steps.extend(node.is_wrong.then_some(Step::Restart(index)));
        }
        let holders = world.nodes.iter().filter(|node| node.holds > world.committed).count();
        steps.extend((holders > NODES / 2).then_some(Step::Commit));
        if !world.has_elected {
            steps.extend((world.committed..world.log.len()).map(|kept| Step::Elect { kept }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Log(entry) => world.log.push(entry),
            Step::Receive(node) => world.nodes[node].holds += 1,
            Step::Commit => world.committed += 1,
            Step::Sign(batch, is_wrong) => {
                let signed = &mut world.signed[usize::from(is_wrong)];
                *signed = Some(batch).max(*signed);
            }
            Step::Restart(node) => world.nodes[node].is_wrong = false,
            Step::Elect { kept } => {
                world.log.truncate(kept);
                world.has_elected = true;
            }
        }
        // A node reports each close as soon as it holds it, and a report is of that entry alone.
        for node in &mut world.nodes {
            node.holds = node.holds.min(world.log.len());
            node.reported = node.reported.map(|count| count.min(closes(&world.log)));
            node.reported[usize::from(node.is_wrong)] = closes(&world.log[..node.holds]);
        }
        world.nodes.sort();
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CHAIN, |_, world: &World| world.signed.contains(&None)),
            Property::always(FRESH, |model: &Self, world: &World| {
                world.all_signed(|signed, _| {
                    world.most_hold(|entry| match entry {
                        Entry::Claim(..) if model.0 == Rule::FreshnessSkipsClaims => false,
                        Entry::Claim(batch, _) | Entry::Seal(batch, _) => batch >= signed,
                        Entry::Close => false,
                    })
                })
            }),
            Property::always(RESTORABLE, |model: &Self, world: &World| {
                let reads_claims = model.0 != Rule::RestoreSkipsClaims;
                world.all_signed(|batch, is_wrong| {
                    let (claim, seal) =
                        (Entry::Claim(batch, is_wrong), Entry::Seal(batch, is_wrong));
                    world.most_hold(|entry| entry == seal || reads_claims && entry == claim)
                })
            }),
            Property::sometimes(BOTH, |_, world: &World| world.signed[0] == Some(BATCHES - 1)),
        ]
    }
}

#[test]
fn stacked_batches_keep_every_promise() {
    [Rule::Seal, Rule::Claim].map(Chain).into_iter().for_each(assert_keeps_every_promise);
}

#[test]
fn each_weaker_rule_breaks_one_within_the_same_bounds() {
    for (rule, promise) in [
        (Rule::SignBeforeCommit, FRESH),
        (Rule::ClaimBehindUnsealed, ONE_CHAIN),
        (Rule::FreshnessSkipsClaims, FRESH),
        (Rule::RestoreSkipsClaims, RESTORABLE),
    ] {
        assert_breaks(Chain(rule), promise);
    }
}
