//! Every run of a small cluster under the rule for old disks, and under each weaker rule.
//!
//! The model is Raft without messages: a vote or an acknowledgement reaches its candidate or leader
//! at once, and stays counted there whatever becomes of its sender, which is the whole danger.
//! Each question of a recovery and each copied entry is a step of its own.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Ours,
    NoRecovery,
    OneRound,
    QuorumOnly,
    SyncedEntriesOnly,
    VoteNotAdopted,
    /// The shortcut, taking whatever the leader has committed and not a fresh entry.
    StaleShortcut,
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    rule: Rule,
    voters: usize,
    last_term: u8,
    /// Restarts in a run, with or without an old disk.
    restarts: u8,
    /// Entries in a run, besides each leader's first.
    extra_entries: u8,
    poll: bool,
    shortcut: bool,
    /// Whether worlds that differ only in the voters' numbers count as one. A run that is found
    /// then renumbers them at each step.
    symmetry: bool,
}

const MAX_VOTERS: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    author: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    entries: [Entry; 5],
    len: u8,
}

impl Log {
    fn entries(&self) -> &[Entry] {
        &self.entries[..self.len.into()]
    }

    /// The last term, then the length: Raft's order of logs.
    fn id(&self) -> (u8, u8) {
        (self.entries().last().map_or(0, |entry| entry.term), self.len)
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
struct Floor {
    log: Log,
    term: u8,
    holder: u8,
}

/// Sets of voters are bit masks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: u8,
    },
    Leader {
        acknowledged: [u8; MAX_VOTERS],
        committed: u8,
    },
    /// `same_boot` holds those that have not restarted since they answered.
    Calling {
        second_round: bool,
        asked: u8,
        same_boot: u8,
        floor: Floor,
    },
    /// Waiting for `floor.holder` to commit `floor.log`.
    Silent {
        floor: Floor,
    },
    Copying {
        floor: Floor,
    },
}

const RECOVERING: Role =
    Role::Calling { second_round: false, asked: 0, same_boot: 0, floor: NO_FLOOR };
const NO_FLOOR: Floor =
    Floor { log: Log { entries: [Entry { term: 0, author: 0 }; 5], len: 0 }, term: 0, holder: 0 };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// A node votes at most once in a term, as it enters it.
    term: u8,
    log: Log,
    synced: u8,
    role: Role,
    /// From a rollback until it has rejoined.
    old: bool,
}

impl Node {
    fn is_voting(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate { .. } | Role::Leader { .. })
    }

    fn store(&mut self, log: Log) {
        (self.log, self.synced) = (log, log.len);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; MAX_VOTERS],
    restarts: u8,
    extra_entries: u8,
    /// The longest log ever committed.
    committed: Log,
    commit_contradicted: bool,
}

/// Gives each voter's new number.
type Renaming = [u8; MAX_VOTERS];

impl Log {
    fn renamed(mut self, names: &Renaming) -> Self {
        for entry in &mut self.entries[..self.len.into()] {
            entry.author = names[usize::from(entry.author)];
        }
        self
    }
}

impl Node {
    fn renamed(self, names: &Renaming) -> Self {
        let set = |mask: u8| {
            (0..MAX_VOTERS).fold(0, |renamed, old| renamed | (mask >> old & 1) << names[old])
        };
        let rename = |floor: Floor| match floor {
            NO_FLOOR => floor,
            Floor { log, term, holder } => {
                Floor { log: log.renamed(names), term, holder: names[usize::from(holder)] }
            }
        };
        let role = match self.role {
            Role::Follower => Role::Follower,
            Role::Candidate { votes } => Role::Candidate { votes: set(votes) },
            Role::Leader { acknowledged: by_old, committed } => {
                let mut acknowledged = [0; MAX_VOTERS];
                (0..MAX_VOTERS).for_each(|old| acknowledged[usize::from(names[old])] = by_old[old]);
                Role::Leader { acknowledged, committed }
            }
            Role::Calling { second_round, asked, same_boot, floor } => Role::Calling {
                second_round,
                asked: set(asked),
                same_boot: set(same_boot),
                floor: rename(floor),
            },
            Role::Silent { floor } => Role::Silent { floor: rename(floor) },
            Role::Copying { floor } => Role::Copying { floor: rename(floor) },
        };
        Self { log: self.log.renamed(names), role, ..self }
    }

    /// The same under any renaming.
    fn outline(&self) -> u32 {
        let role = match self.role {
            Role::Follower => 0,
            Role::Candidate { .. } => 1,
            Role::Leader { .. } => 2,
            Role::Calling { second_round, .. } => 3 + u8::from(second_round),
            Role::Silent { .. } => 5,
            Role::Copying { .. } => 6,
        };
        let fields = [role, self.term, self.log.id().0, self.log.len, self.synced, self.old.into()];
        fields.into_iter().fold(0, |packed, field| packed << 3 | u32::from(field))
    }

    /// What this node holds about `other`.
    fn view_of(&self, other: usize) -> u32 {
        let holds =
            |floor: Floor| u8::from(floor.log.len > 0 && usize::from(floor.holder) == other);
        u32::from(match self.role {
            Role::Follower => 0,
            Role::Candidate { votes } => votes >> other & 1,
            Role::Leader { acknowledged, .. } => acknowledged[other],
            Role::Calling { asked, same_boot, floor, .. } => {
                (asked >> other & 1) | (same_boot >> other & 1) << 1 | holds(floor) << 2
            }
            Role::Silent { floor } | Role::Copying { floor } => holds(floor),
        })
    }
}

impl World {
    /// The same world with its voters sorted by what tells them apart. No step depends on a voter's
    /// number, so any renaming is sound. Ties only leave some equal worlds to be visited twice.
    fn sorted(&self, voters: usize) -> Self {
        let mut order: [usize; MAX_VOTERS] = std::array::from_fn(|voter| voter);
        let keys = order.map(|voter| {
            let mut views = self.nodes.map(|node| node.outline() << 3 | node.view_of(voter));
            views.sort_unstable();
            (self.nodes[voter].outline(), views)
        });
        order[..voters].sort_by_key(|&voter| keys[voter]);
        let mut names = Renaming::default();
        order.iter().zip(0..).for_each(|(&old, new)| names[old] = new);
        let nodes = order.map(|old| self.nodes[old].renamed(&names));
        Self { nodes, committed: self.committed.renamed(&names), ..*self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Campaign,
    AskForVote(usize),
    Win,
    Append,
    Sync,
    Replicate(usize),
    /// Loses what is not synced.
    Restart,
    /// Restarts with only this many entries, and no later term.
    RollBack(u8),
    CallOut(usize),
    AskToVouch(usize),
    Copy,
}

impl Cluster {
    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }

    /// `None` if the node cannot take this step now.
    fn take(&self, world: &mut World, at: usize, step: Step) -> Option<()> {
        let node = world.nodes[at];
        match (step, node.role) {
            (Step::Campaign, Role::Follower | Role::Candidate { .. })
                if node.term < self.last_term =>
            {
                world.nodes[at].term += 1;
                world.nodes[at].role = Role::Candidate { votes: 1 << at };
            }
            (Step::AskForVote(other), Role::Candidate { votes }) => {
                let voter = &mut world.nodes[other];
                require(voter.is_voting() && voter.term < node.term)?;
                require(voter.log.id() <= node.log.id())?;
                *voter =
                    Node { term: node.term, synced: voter.log.len, role: Role::Follower, ..*voter };
                world.nodes[at].role = Role::Candidate { votes: votes | 1 << other };
            }
            (Step::Win, Role::Candidate { votes })
                if votes.count_ones() as usize >= self.majority() =>
            {
                world.nodes[at].role = Role::Leader { acknowledged: [0; _], committed: 0 };
                world.nodes[at].log.push(Entry { term: node.term, author: at as u8 });
            }
            (Step::Append, Role::Leader { .. }) => self.append(world, at)?,
            (Step::Sync, _) => world.nodes[at].synced = node.log.len,
            (Step::Replicate(other), Role::Leader { mut acknowledged, committed }) => {
                let follower = &mut world.nodes[other];
                require(follower.is_voting() && follower.term <= node.term)?;
                (follower.term, follower.role) = (node.term, Role::Follower);
                follower.store(if follower.log.holds(&node.log) { follower.log } else { node.log });
                acknowledged[other] = node.log.len;
                world.nodes[at].role = Role::Leader { acknowledged, committed };
            }
            (Step::Restart, _) => self.restart(world, at, node.log.prefix(node.synced))?,
            (Step::RollBack(len), _) if len <= node.synced => {
                let log = node.log.prefix(len);
                require((log, log.id().0) != (node.log, node.term))?;
                (world.nodes[at].term, world.nodes[at].old) = (log.id().0, true);
                require(world.nodes.iter().filter(|node| node.old).count() < self.majority())?;
                self.restart(world, at, log)?;
            }
            (Step::CallOut(other), _) if self.poll => self.call_out(world, at, other)?,
            (Step::AskToVouch(leader), role) if self.shortcut && role == RECOVERING => {
                let Role::Leader { committed, .. } = world.nodes[leader].role else { return None };
                let len = if self.rule == Rule::StaleShortcut {
                    committed
                } else {
                    self.append(world, leader)?;
                    world.nodes[leader].log.len
                };
                let Node { log, term, .. } = world.nodes[leader];
                let floor = Floor { log: log.prefix(len), term, holder: leader as u8 };
                world.nodes[at].role = Role::Silent { floor };
            }
            (Step::Copy, Role::Copying { floor }) => self.copy(world, at, floor),
            _ => return None,
        }
        (0..self.voters).for_each(|leader| self.commit(world, leader));
        Some(())
    }

    fn append(&self, world: &mut World, leader: usize) -> Option<()> {
        require(world.extra_entries < self.extra_entries)?;
        world.extra_entries += 1;
        let node = &mut world.nodes[leader];
        node.log.push(Entry { term: node.term, author: leader as u8 });
        Some(())
    }

    /// A leader commits as early as it can, which is the worst case.
    fn commit(&self, world: &mut World, at: usize) {
        let Node { term, log, synced, .. } = world.nodes[at];
        let Role::Leader { acknowledged, committed } = &mut world.nodes[at].role else { return };
        let mut lengths = *acknowledged;
        lengths[at] = synced;
        lengths.sort_unstable_by(|left, right| right.cmp(left));
        let agreed = log.prefix(lengths[self.majority() - 1]);
        if agreed.id().0 == term {
            *committed = agreed.len;
        }
        let committed = log.prefix(*committed);
        if committed.holds(&world.committed) {
            world.committed = committed;
        }
        world.commit_contradicted |= !world.committed.holds(&committed);

        for joiner in 0..self.voters {
            if let Role::Silent { floor } = world.nodes[joiner].role
                && (floor.holder, floor.term) == (at as u8, term)
                && committed.holds(&floor.log)
            {
                self.adopt(world, joiner, floor);
            }
        }
    }

    fn restart(&self, world: &mut World, at: usize, log: Log) -> Option<()> {
        require(world.restarts < self.restarts)?;
        world.restarts += 1;
        world.nodes[at].store(log);
        world.nodes[at].role = RECOVERING;
        for node in &mut world.nodes {
            if let Role::Calling { same_boot, .. } = &mut node.role {
                *same_boot &= !(1 << at);
            }
        }
        if self.rule == Rule::NoRecovery {
            self.adopt(world, at, NO_FLOOR);
        }
        Some(())
    }

    fn call_out(&self, world: &mut World, at: usize, other: usize) -> Option<()> {
        let Role::Calling { second_round, asked, same_boot, mut floor } = world.nodes[at].role
        else {
            return None;
        };
        require(asked & 1 << other == 0)?;
        let peer = &mut world.nodes[other];
        if self.rule != Rule::SyncedEntriesOnly {
            peer.synced = peer.log.len;
        }
        // A changed boot id makes this round the first of a new pair.
        let second_round = second_round && same_boot & 1 << other != 0;
        let (asked, same_boot) = (asked | 1 << other, same_boot | 1 << other);
        let counts = second_round || self.rule == Rule::OneRound;
        let log = peer.log.prefix(peer.synced);
        floor.term = floor.term.max(peer.term);
        if log.id() > floor.log.id() {
            (floor.log, floor.holder) = (log, other as u8);
        }

        let needed = if self.rule == Rule::QuorumOnly { self.majority() } else { self.voters };
        let round_is_over = asked.count_ones() as usize + 1 == needed;
        let kept = if counts { floor } else { NO_FLOOR };
        world.nodes[at].role = match round_is_over {
            true => Role::Calling { second_round: true, asked: 0, same_boot, floor: NO_FLOOR },
            false => Role::Calling { second_round, asked, same_boot, floor: kept },
        };
        if round_is_over && counts {
            self.adopt(world, at, floor);
        }
        Some(())
    }

    fn adopt(&self, world: &mut World, at: usize, floor: Floor) {
        let node = &mut world.nodes[at];
        if self.rule != Rule::VoteNotAdopted {
            node.term = node.term.max(floor.term);
        }
        node.role = Role::Copying { floor };
        if node.log.id() >= floor.log.id() {
            (node.role, node.old) = (Role::Follower, false);
        }
    }

    /// Takes one entry, in place of the first that differs and all after it.
    fn copy(&self, world: &mut World, at: usize, floor: Floor) {
        if !world.nodes[usize::from(floor.holder)].log.holds(&floor.log) {
            world.nodes[at].role = RECOVERING;
            return;
        }
        let node = &mut world.nodes[at];
        let pairs = node.log.entries().iter().zip(floor.log.entries());
        let shared = pairs.take_while(|(ours, theirs)| ours == theirs).count();
        node.store(floor.log.prefix(shared as u8 + 1));
        self.adopt(world, at, floor);
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

const KEPT: &str = "no commit is contradicted, or gone from every disk";

impl Model for Cluster {
    type State = World;
    type Action = (usize, Step);

    /// Node 0 has just won term 1.
    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.nodes[..self.voters].fill(Node { term: 1, ..Node::default() });
        world.nodes[0].role = Role::Leader { acknowledged: [0; _], committed: 0 };
        world.nodes[0].log.push(Entry { term: 1, author: 0 });
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for (at, node) in world.nodes[..self.voters].iter().enumerate() {
            let others = (0..self.voters).filter(|&other| other != at);
            let mut offer = |step| actions.push((at, step));
            match node.role {
                Role::Follower => offer(Campaign),
                Role::Candidate { .. } => {
                    others.map(AskForVote).chain([Campaign, Win]).for_each(offer)
                }
                Role::Leader { .. } => others.map(Replicate).chain([Append, Sync]).for_each(offer),
                Role::Calling { .. } => {
                    others.flat_map(|it| [CallOut(it), AskToVouch(it)]).for_each(offer)
                }
                Role::Copying { .. } => offer(Copy),
                Role::Silent { .. } => {}
            }
            if world.restarts < self.restarts {
                let faults = (0..=node.synced).map(RollBack).chain([Restart]);
                actions.extend(faults.map(|fault| (at, fault)));
            }
        }
    }

    fn next_state(&self, world: &World, (at, step): Self::Action) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, at, step)?;
        (next != *world).then(|| if self.symmetry { next.sorted(self.voters) } else { next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(KEPT, |_, world: &World| {
            let on_a_disk = |node: &Node| node.log.prefix(node.synced).holds(&world.committed);
            !world.commit_contradicted && world.nodes.iter().any(on_a_disk)
        })]
    }
}

impl Cluster {
    /// A shortest run that loses a commit.
    fn find_loss(self) -> Option<Vec<(usize, Step)>> {
        let checked = self.checker().spawn_bfs().join();
        let loss = checked.discovery(KEPT).map(|path| path.into_actions());
        println!("{self:?}: {} states, loss {loss:?}", checked.unique_state_count());
        loss
    }
}

const THREE: Cluster = Cluster {
    rule: Rule::Ours,
    voters: 3,
    last_term: 2,
    restarts: 3,
    extra_entries: 0,
    poll: true,
    shortcut: false,
    symmetry: false,
};

/// Three voters can take the shortcut too, and leave room for more faults than five do.
const THREE_WITH_SHORTCUT: Cluster =
    Cluster { restarts: 2, extra_entries: 1, shortcut: true, ..THREE };

const FIVE_BY_SHORTCUT: Cluster =
    Cluster { voters: 5, restarts: 1, extra_entries: 1, poll: false, shortcut: true, ..THREE };

const FIVE: Cluster = Cluster { voters: 5, restarts: 1, symmetry: true, ..THREE };

#[test]
fn five_voters_lose_nothing_by_the_poll() {
    assert_eq!(FIVE.find_loss(), None);
    assert!(Cluster { rule: Rule::NoRecovery, ..FIVE }.find_loss().is_some());
}

#[test]
fn symmetry_hides_no_loss() {
    use Rule::*;
    for rule in [NoRecovery, OneRound, QuorumOnly, SyncedEntriesOnly, VoteNotAdopted] {
        let shortest = |symmetry| Cluster { rule, symmetry, ..THREE }.find_loss().unwrap().len();
        assert_eq!(shortest(true), shortest(false), "{rule:?}");
    }
}

#[test]
fn the_poll_and_the_direct_copy_lose_nothing() {
    assert_eq!(THREE.find_loss(), None);
}

#[test]
fn the_shortcut_loses_nothing() {
    assert_eq!(THREE_WITH_SHORTCUT.find_loss(), None);
    assert_eq!(FIVE_BY_SHORTCUT.find_loss(), None);
}

#[test]
fn each_weaker_recovery_loses_a_commit_within_the_same_bounds() {
    use Rule::*;
    for rule in [NoRecovery, OneRound, QuorumOnly, SyncedEntriesOnly, VoteNotAdopted] {
        assert!(Cluster { rule, ..THREE }.find_loss().is_some(), "{rule:?}");
    }
    assert!(Cluster { rule: NoRecovery, restarts: 1, ..THREE }.find_loss().is_some());
}

#[test]
fn a_shortcut_without_a_fresh_entry_loses_a_commit() {
    for cluster in [THREE_WITH_SHORTCUT, FIVE_BY_SHORTCUT] {
        assert!(Cluster { rule: Rule::StaleShortcut, ..cluster }.find_loss().is_some());
    }
}

#[test]
#[ignore = "too slow for every run"]
fn three_terms_lose_nothing() {
    assert_eq!(Cluster { last_term: 3, restarts: 2, ..THREE }.find_loss(), None);
}

#[test]
#[ignore = "too slow for every run"]
fn five_voters_with_two_old_disks_lose_nothing_by_the_shortcut() {
    assert_eq!(Cluster { restarts: 2, ..FIVE_BY_SHORTCUT }.find_loss(), None);
}

/// With no election, since two terms and two faults do not finish.
#[test]
fn five_voters_with_two_old_disks_lose_nothing_by_the_poll() {
    assert_eq!(Cluster { restarts: 2, last_term: 1, ..FIVE }.find_loss(), None);
}
