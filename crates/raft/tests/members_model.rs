//! Every run of a small cluster whose members change, with old disks, and under each weaker rule.
//!
//! It is Raft without messages, as in `model.rs`, which checks the two rounds of a recovery and the
//! copy step by step. Here a recovery is one step, to leave room for changes. A proof server asks
//! about freshness in every state, with every roster that it could have.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Ours,
    /// A recovery asks the members that the node's own disk remembers.
    OwnMembers,
    /// A recovery asks only those who vote.
    VotersOnly,
    /// A voter goes straight out of recovery.
    NoRetirement,
    /// A change is made before the last one is committed.
    ChangesOverlap,
    /// A new leader makes a change before it has committed an entry.
    ChangeFirst,
    /// A node tells its newest seal to any proof server, as 0.3.0 does.
    AnswersAnybody,
    /// It does so if the proof server counts all its voters, and perhaps more.
    AnswersSuperset,
}

const NODES: usize = 5;

/// Sets of nodes are bit masks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Members {
    voters: u8,
    learners: u8,
    retired: u8,
}

fn each(set: u8) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

fn is_majority(some: u8, of: u8) -> bool {
    2 * (some & of).count_ones() > of.count_ones()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    author: u8,
    /// From this entry on.
    members: Members,
}

/// It begins with genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    entries: [Entry; 11],
    len: u8,
}

impl Log {
    fn entries(&self) -> &[Entry] {
        &self.entries[..self.len.into()]
    }

    fn last(&self) -> Entry {
        self.entries[usize::from(self.len) - 1]
    }

    fn id(&self) -> (u8, u8) {
        (self.last().term, self.len)
    }

    fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.len)] = entry;
        self.len += 1;
    }

    fn prefix(&self, len: u8) -> Self {
        let mut prefix = Self::default();
        self.entries()[..len.into()].iter().for_each(|&entry| prefix.push(entry));
        prefix
    }

    fn holds(&self, other: &Self) -> bool {
        self.entries().starts_with(other.entries())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: u8,
    },
    /// Votes and acknowledgements stay counted whatever becomes of their senders.
    Leader {
        acknowledged: [u8; NODES],
        committed: u8,
    },
    Calling,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    log: Log,
    role: Role,
}

impl Node {
    fn members(&self) -> Members {
        self.log.last().members
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    /// Those that have been rolled back, and have not rejoined.
    old: u8,
    roll_backs: u8,
    changes: u8,
    committed: Log,
    commit_contradicted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Campaign,
    AskForVote(usize),
    Replicate(usize),
    /// Moves that node to its next state.
    Advance(usize),
    /// Removes a learner that never got its vote.
    Dismiss(usize),
    /// Restarts with only this many entries, and no later term.
    RollBack(u8),
    /// Ends a recovery in which that node had the newest log.
    CallRoll(usize),
    /// The shortcut, with the fresh entry at every other member of that leader.
    AskToVouch(usize),
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    rule: Rule,
    nodes: usize,
    genesis: Members,
    last_term: u8,
    changes: u8,
    roll_backs: u8,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Cluster {
    fn called(&self, members: Members) -> u8 {
        match self.rule {
            Rule::VotersOnly => members.voters,
            _ => members.voters | members.learners | members.retired,
        }
    }

    /// `None` if the node cannot take this step now.
    fn take(&self, world: &mut World, at: usize, step: Step) -> Option<()> {
        let (node, members) = (world.nodes[at], world.nodes[at].members());
        match (step, node.role) {
            (Step::Campaign, role) if role != Role::Calling => {
                require(node.term < self.last_term && members.voters >> at & 1 == 1)?;
                world.nodes[at].term += 1;
                self.count_votes(world, at, 1 << at);
            }
            (Step::AskForVote(other), Role::Candidate { votes }) => {
                let voter = &mut world.nodes[other];
                require(members.voters >> other & 1 == 1 && voter.role != Role::Calling)?;
                require(voter.term < node.term && voter.log.id() <= node.log.id())?;
                (voter.term, voter.role) = (node.term, Role::Follower);
                self.count_votes(world, at, votes | 1 << other);
            }
            (Step::Replicate(other), Role::Leader { .. }) => self.replicate(world, at, other)?,
            (Step::Advance(other) | Step::Dismiss(other), Role::Leader { committed, .. }) => {
                require(world.changes < self.changes && other != at)?;
                let settled = node.log.prefix(committed.max(1)).last();
                let is_first =
                    node.log.entries().iter().filter(|it| it.term == node.term).count() == 1;
                require(match self.rule {
                    Rule::ChangesOverlap => settled.term == node.term,
                    Rule::ChangeFirst if is_first => world.committed.last().members == members,
                    _ => committed == node.log.len,
                })?;
                world.changes += 1;
                let members = self.moved(members, other, step)?;
                world.nodes[at].log.push(Entry { term: node.term, author: at as u8, members });
            }
            (Step::RollBack(len), _) => {
                require(world.roll_backs < self.roll_backs)?;
                let log = node.log.prefix(len);
                require((log, log.id().0) != (node.log, node.term))?;
                world.nodes[at] = Node { term: log.id().0, log, role: Role::Calling };
                (world.roll_backs, world.old) = (world.roll_backs + 1, world.old | 1 << at);
            }
            (Step::CallRoll(holder), Role::Calling) => self.call_roll(world, at, holder)?,
            (Step::AskToVouch(leader), Role::Calling) => self.vouch(world, leader, at)?,
            _ => return None,
        }
        self.commit(world, at);
        require(is_within_assumption(world))
    }

    fn count_votes(&self, world: &mut World, at: usize, votes: u8) {
        let node = &mut world.nodes[at];
        node.role = Role::Candidate { votes };
        if is_majority(votes, node.members().voters) {
            node.role = Role::Leader { acknowledged: [0; _], committed: 0 };
            node.log.push(Entry { term: node.term, author: at as u8, members: node.members() });
        }
    }

    fn replicate(&self, world: &mut World, at: usize, other: usize) -> Option<()> {
        let (leader, follower) = (world.nodes[at], &mut world.nodes[other]);
        let Members { voters, learners, retired } = leader.members();
        require((voters | learners | retired) >> other & 1 == 1)?;
        require(follower.role != Role::Calling && follower.term <= leader.term)?;
        let log = if follower.log.holds(&leader.log) { follower.log } else { leader.log };
        *follower = Node { term: leader.term, log, role: Role::Follower };
        let Role::Leader { acknowledged, .. } = &mut world.nodes[at].role else { return None };
        acknowledged[other] = leader.log.len;
        Some(())
    }

    /// The mark that a voter is leaving changes no count, and is left out.
    fn moved(&self, members: Members, node: usize, step: Step) -> Option<Members> {
        let (Members { voters, learners, retired }, one) = (members, 1 << node);
        let retiring = if self.rule == Rule::NoRetirement { retired } else { retired | one };
        Some(match step {
            Step::Dismiss(_) if learners & one == 0 => return None,
            Step::Dismiss(_) => Members { learners: learners ^ one, ..members },
            _ if learners & one != 0 => {
                Members { voters: voters | one, learners: learners ^ one, retired }
            }
            _ if voters & one != 0 => Members { voters: voters ^ one, learners, retired: retiring },
            _ if retired & one != 0 => Members { retired: retired ^ one, ..members },
            _ => Members { learners: learners | one, ..members },
        })
    }

    /// Nobody else is heard, which is the worst case.
    fn call_roll(&self, world: &mut World, at: usize, holder: usize) -> Option<()> {
        let floor = world.nodes[holder].log;
        let guide = if self.rule == Rule::OwnMembers { at } else { holder };
        let heard = self.called(world.nodes[guide].members()) | 1 << at | 1 << holder;
        require(each(heard).all(|it| world.nodes[it].log.id() <= floor.id()))?;
        let Members { voters, learners, retired } = floor.last().members;
        require((voters | learners | retired) >> at & 1 == 1)?;
        let term = each(heard).map(|it| world.nodes[it].term).max()?;
        world.nodes[at] = Node { term, log: floor, role: Role::Follower };
        world.old &= !(1 << at);
        Some(())
    }

    fn vouch(&self, world: &mut World, at: usize, joiner: usize) -> Option<()> {
        let Node { term, log, role: Role::Leader { .. } } = world.nodes[at] else { return None };
        let members = log.last().members;
        require(self.called(members) >> joiner & 1 == 1)?;
        world.nodes[at].log.push(Entry { term, author: at as u8, members });
        for other in each(members.voters).filter(|other| *other != at) {
            self.replicate(world, at, other);
        }
        self.commit(world, at);
        let Node { log, role: Role::Leader { committed, .. }, .. } = world.nodes[at] else {
            return None;
        };
        require(committed == log.len)?;
        world.nodes[joiner] =
            Node { term: term.max(world.nodes[joiner].term), log, role: Role::Follower };
        world.old &= !(1 << joiner);
        Some(())
    }

    /// A leader commits as early as it can, by a majority of the voters in its newest entry.
    fn commit(&self, world: &mut World, at: usize) {
        let Node { term, log, .. } = world.nodes[at];
        let Role::Leader { acknowledged, committed } = &mut world.nodes[at].role else { return };
        let holders = |len| {
            (0..NODES).filter(|&it| acknowledged[it] >= len).fold(1 << at, |set, it| set | 1 << it)
        };
        let agreed =
            (1..=log.len).rfind(|&len| is_majority(holders(len), log.last().members.voters));
        let Some(agreed) = agreed.map(|len| log.prefix(len)).filter(|it| it.id().0 == term) else {
            return;
        };
        *committed = agreed.len.max(*committed);
        if agreed.holds(&world.committed) {
            world.committed = agreed;
        }
        world.commit_contradicted |= !world.committed.holds(&agreed);
    }

    /// Whether a majority of `roster` would answer from their own logs, none of which has the last
    /// commit. Any other answer follows a ReadIndex, and so is right by itself.
    fn is_fooled(&self, world: &World, roster: u8) -> bool {
        let answers = |node: &Node| match self.rule {
            Rule::AnswersAnybody => true,
            Rule::AnswersSuperset => node.members().voters & !roster == 0,
            _ => node.members().voters == roster,
        };
        let is_behind = |at: &usize| {
            let node = &world.nodes[*at];
            node.role != Role::Calling && answers(node) && !node.log.holds(&world.committed)
        };
        is_majority(each(roster).filter(is_behind).fold(0, |set, it| set | 1 << it), roster)
    }
}

/// Fewer than half of the disks are old, in each list of voters that any log has.
fn is_within_assumption(world: &World) -> bool {
    let logs = world.nodes.iter().map(|node| &node.log).chain([&world.committed]);
    let mut lists = logs.flat_map(Log::entries).map(|entry| entry.members.voters);
    lists.all(|voters| 2 * (voters & world.old).count_ones() < voters.count_ones())
}

const KEPT: &str = "no commit is contradicted, or gone from every disk";
const ONE_LEADER: &str = "no term has two leaders";
const FRESH: &str = "no roster has a majority that calls an old root fresh";

impl Model for Cluster {
    type State = World;
    type Action = (usize, Step);

    /// Node 0 has won term 1, and every member has its first entry.
    fn init_states(&self) -> Vec<World> {
        let (mut world, mut log) = (World::default(), Log::default());
        log.push(Entry { term: 0, author: 0, members: self.genesis });
        world.nodes.fill(Node { term: 0, log, role: Role::Calling });
        log.push(Entry { term: 1, author: 0, members: self.genesis });
        for member in each(self.genesis.voters | self.genesis.learners) {
            world.nodes[member] = Node { term: 1, log, role: Role::Follower };
        }
        world.nodes[0].role = Role::Leader { acknowledged: [0; _], committed: 2 };
        world.committed = log;
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for (at, node) in world.nodes[..self.nodes].iter().enumerate() {
            let others = (0..self.nodes).filter(|&other| other != at);
            let mut offer = |step| actions.push((at, step));
            (1..=node.log.len).map(RollBack).for_each(&mut offer);
            match node.role {
                Role::Follower => offer(Campaign),
                Role::Candidate { .. } => others.map(AskForVote).chain([Campaign]).for_each(offer),
                Role::Leader { .. } => others
                    .flat_map(|it| [Replicate(it), Advance(it), Dismiss(it)])
                    .chain([Campaign])
                    .for_each(offer),
                Role::Calling => {
                    others.map(AskToVouch).chain((0..self.nodes).map(CallRoll)).for_each(offer)
                }
            }
        }
    }

    fn next_state(&self, world: &World, (at, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, at, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, world: &World| {
                !world.commit_contradicted
                    && world.nodes.iter().any(|it| it.log.holds(&world.committed))
            }),
            Property::always(ONE_LEADER, |_, world: &World| {
                let entries = || world.nodes.iter().flat_map(|node| node.log.entries());
                let mut authors = [None; 8];
                entries()
                    .all(|it| *authors[usize::from(it.term)].get_or_insert(it.author) == it.author)
            }),
            Property::always(FRESH, |cluster: &Self, world: &World| {
                // A weaker rule must fail with a roster that was once right.
                let lists =
                    || world.committed.entries().iter().map(|it| cluster.called(it.members));
                let may_have =
                    |roster: &u8| cluster.rule == Rule::Ours || lists().any(|it| it == *roster);
                (1..1 << cluster.nodes)
                    .filter(may_have)
                    .all(|roster| !cluster.is_fooled(world, roster))
            }),
        ]
    }
}

impl Cluster {
    /// The first promise that any run breaks.
    fn find_breach(self) -> Option<&'static str> {
        let checker = self.checker().finish_when(stateright::HasDiscoveries::Any);
        let checked = checker.spawn_bfs().join();
        let breach = checked.discoveries().into_iter().min_by_key(|(name, _)| *name);
        let breach = breach.map(|(name, path)| (name, path.into_actions()));
        println!("{self:?}: {} states, breach {breach:?}", checked.unique_state_count());
        breach.map(|(name, _)| name)
    }
}

const fn voters(voters: u8, learners: u8) -> Members {
    Members { voters, learners, retired: 0 }
}

/// A fourth node can be admitted and get its vote, and another lose its own.
const THREE: Cluster = Cluster {
    rule: Rule::Ours,
    nodes: 4,
    genesis: voters(0b111, 0),
    last_term: 2,
    changes: 3,
    roll_backs: 1,
};
const FOUR: Cluster = Cluster { genesis: voters(0b1111, 0), changes: 2, ..THREE };
const THREE_TERMS: Cluster = Cluster { last_term: 3, roll_backs: 0, ..FOUR };
/// Three voters can become five, and then three others.
const THERE_AND_BACK: Cluster = Cluster {
    nodes: 5,
    genesis: voters(0b111, 0b11000),
    last_term: 1,
    changes: 4,
    roll_backs: 0,
    ..THREE
};
const FIVE: Cluster =
    Cluster { genesis: voters(0b11111, 0), changes: 2, roll_backs: 2, ..THERE_AND_BACK };

#[test]
fn changes_of_members_lose_nothing_and_fool_no_proof_server() {
    let with_an_old_disk = Cluster { changes: 3, roll_backs: 1, ..THERE_AND_BACK };
    for cluster in [THREE, FOUR, THREE_TERMS, THERE_AND_BACK, with_an_old_disk, FIVE] {
        assert_eq!(cluster.find_breach(), None);
    }
}

#[test]
fn each_weaker_rule_breaks_a_promise_within_the_same_bounds() {
    for (rule, cluster) in [
        (Rule::OwnMembers, THREE),
        (Rule::VotersOnly, THREE),
        (Rule::NoRetirement, FOUR),
        (Rule::ChangesOverlap, FOUR),
        (Rule::ChangeFirst, THREE_TERMS),
        (Rule::AnswersAnybody, THERE_AND_BACK),
        (Rule::AnswersSuperset, THERE_AND_BACK),
    ] {
        assert!(Cluster { rule, ..cluster }.find_breach().is_some(), "{rule:?}");
    }
}

#[test]
#[ignore = "too slow for every run"]
fn nor_do_more_elections_with_an_old_disk() {
    let learner = Cluster { genesis: voters(0b111, 0b1000), ..THREE_TERMS };
    let five = Cluster { last_term: 2, changes: 2, ..THERE_AND_BACK };
    for cluster in [THREE_TERMS, learner, five] {
        assert_eq!(Cluster { roll_backs: 1, ..cluster }.find_breach(), None);
    }
}
