//! The state of the model: the nodes, their logs and the anchor's last slot.

pub const MOST_NODES: usize = 5;

/// One bit for each node.
pub type Names = u8;
/// A term and an index.
pub type Id = (u8, usize);
pub type Entry = (u8, Content);

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Content {
    NewTerm,
    /// No two commands have the same name.
    Close(u8),
    /// Any command whose result is not a new batch.
    Fence(u8),
    Seal(u8),
    Cancel,
    Voters(Names),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Leader,
    Follower,
    Starting,
    /// It has the newest log of a majority, and has yet to write its marker.
    Copied,
    Halted,
    GivenUp,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    pub role: Role,
    pub term: u8,
    pub log: Vec<Entry>,
    pub committed: usize,
    /// The newest entry that it knew to be committed while it was in that entry's term.
    pub in_term: Id,
    /// On a leader: how much each node has said that it holds, whatever it has since forgotten.
    pub acknowledged: [u8; MOST_NODES],
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
pub struct Slot {
    pub epoch: u8,
    pub committed: Id,
    /// From the beginning, as the chain's hash implies.
    pub results: Vec<u8>,
    /// The seal of the last result, which is the entry after `committed`.
    pub early_seal: Option<u8>,
    pub is_restore: bool,
    /// It follows a lost anchor, and so stands in for no node.
    pub is_new: bool,
}

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub struct Budget {
    pub elections: u8,
    pub closes: u8,
    pub fences: u8,
    pub changes: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub markers: u8,
    pub successions: u8,
    /// By `anchor found`, whether the old one is closed or lost.
    pub new_anchors: u8,
    /// A machine that is put back with its memory, or a restore.
    pub disasters: u8,
    /// The anchor's last slot.
    pub lost_slots: u8,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
pub struct World {
    pub nodes: Vec<Node>,
    /// A write to an earlier slot fails, and so changes nothing.
    pub last: Slot,
    /// Kept only while the last may be lost.
    pub before_last: Option<Slot>,
    /// A write to the next slot, which may land at any time. Of several only one would.
    pub flying: Option<Slot>,
    pub released: Vec<u8>,
    pub is_forked: bool,
    pub left: Budget,
}

/// What a log says of its commands.
#[derive(Default)]
pub struct Commands {
    /// Each with the entry that seals it.
    pub sealed: Vec<(u8, Id)>,
    pub unsealed: Vec<u8>,
}

impl Commands {
    pub fn of(log: &[Entry]) -> Self {
        let mut commands = Self::default();
        for (&(term, content), index) in log.iter().zip(1..) {
            match content {
                Content::Close(name) | Content::Fence(name) => commands.unsealed.push(name),
                Content::Seal(name) if commands.unsealed.first() == Some(&name) => {
                    commands.sealed.push((commands.unsealed.remove(0), (term, index)));
                }
                Content::Cancel => commands.unsealed.clear(),
                _ => {}
            }
        }
        commands
    }

    pub fn results(&self) -> Vec<u8> {
        self.sealed.iter().map(|(name, _)| *name).collect()
    }
}

pub fn each(names: Names) -> impl Iterator<Item = usize> + Clone {
    (0..MOST_NODES).filter(move |node| names & (1 << node) != 0)
}

pub fn is_majority(names: Names, voters: Names) -> bool {
    2 * (names & voters).count_ones() > voters.count_ones()
}

pub fn last_id(log: &[Entry]) -> Id {
    (log.last().map_or(0, |(term, _)| *term), log.len())
}

pub fn agree(one: &[u8], other: &[u8]) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

impl Slot {
    pub fn last_entry(&self) -> Id {
        (self.committed.0, self.committed.1 + usize::from(self.early_seal.is_some()))
    }
}

impl Node {
    pub fn is_running(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader)
    }

    pub fn settled(&self) -> &[Entry] {
        &self.log[..self.committed]
    }

    pub fn set_role(&mut self, role: Role) {
        self.role = role;
        self.acknowledged = [0; MOST_NODES];
    }

    pub fn restart(&mut self) {
        self.committed = 0;
        self.in_term = (0, 0);
        self.set_role(Role::Starting);
    }

    pub fn go_back(&mut self, kept: usize) {
        self.log.truncate(kept);
        self.term = last_id(&self.log).0;
        self.restart();
    }

    pub fn take_log(&mut self, log: &[Entry]) {
        if self.log.get(..log.len()).is_none_or(|own| last_id(own) != last_id(log)) {
            self.log = log.to_vec();
            self.committed = self.committed.min(log.len());
        }
    }

    /// The slot is one more holder of that entry.
    pub fn take_early_seal(&mut self, slot: &Slot) {
        if let Some(name) = slot.early_seal.filter(|_| last_id(&self.log) == slot.committed) {
            self.log.push((slot.committed.0, Content::Seal(name)));
        }
    }
}

impl World {
    pub fn everyone(&self) -> Names {
        (1 << self.nodes.len()) - 1
    }

    pub fn voters(&self, node: &Node) -> Names {
        let voters =
            |entry: &Entry| if let Content::Voters(it) = entry.1 { Some(it) } else { None };
        node.log.iter().rev().find_map(voters).unwrap_or(self.everyone())
    }

    pub fn newest(&self, names: Names) -> &Node {
        each(names).map(|node| &self.nodes[node]).max_by_key(|node| last_id(&node.log)).unwrap()
    }

    pub fn highest_term(&self, names: Names) -> u8 {
        each(names).map(|node| self.nodes[node].term).max().unwrap()
    }

    pub fn all(&self, names: Names, holds: impl Fn(&Node) -> bool) -> bool {
        each(names).all(|node| holds(&self.nodes[node]))
    }

    pub fn take_slot(&mut self, slot: Slot) {
        let before = std::mem::replace(&mut self.last, slot);
        self.before_last = (self.left.lost_slots > 0).then_some(before);
        self.flying = None;
    }

    pub fn release(&mut self, results: &[u8]) {
        self.is_forked |= !agree(results, &self.released);
        if results.len() > self.released.len() {
            self.released = results.to_vec();
        }
    }

    pub fn copy(&mut self, node: usize, heard: Names, role: Role) {
        let log = self.newest(heard).log.clone();
        self.nodes[node].term = self.highest_term(heard);
        self.nodes[node].take_log(&log);
        self.nodes[node].set_role(role);
    }

    pub fn append(&mut self, leader: usize, content: Content) {
        let term = self.nodes[leader].term;
        self.nodes[leader].log.push((term, content));
        self.count_acknowledgement(leader, leader);
    }

    pub fn count_acknowledgement(&mut self, node: usize, from: usize) {
        let voters = self.voters(&self.nodes[node]);
        let leader = &mut self.nodes[node];
        leader.acknowledged[from] = leader.log.len() as u8;
        for length in leader.committed + 1..=leader.log.len() {
            let holders = each(voters).filter(|it| usize::from(leader.acknowledged[*it]) >= length);
            let holders = holders.map(|it| 1 << it).sum();
            if is_majority(holders, voters) && leader.log[length - 1].0 == leader.term {
                leader.committed = length;
            }
        }
        // These can commit nothing more, so states that differ only in them are one.
        let committed = leader.committed as u8;
        leader.acknowledged = leader.acknowledged.map(|it| if it > committed { it } else { 0 });
    }

    /// Whether a majority would confirm that this node has all that is committed.
    pub fn passes_barrier(&self, node: &Node) -> bool {
        let confirms = |it: &usize| self.all(1 << it, |it| it.is_running() && it.term <= node.term);
        let confirming = each(self.everyone()).filter(confirms).map(|it| 1 << it).sum();
        node.role == Role::Leader
            && last_id(node.settled()).0 == node.term
            && is_majority(confirming, self.voters(node))
    }

    /// Renames the nodes so that they are in order, since they are all alike.
    pub fn sort(&mut self) {
        let mut order = Vec::from_iter(0..self.nodes.len());
        order.sort_by_key(|&at| {
            let Node { role, term, log, committed, .. } = &self.nodes[at];
            let counted: u8 = self.nodes.iter().map(|it| it.acknowledged[at]).sum();
            (role, term, last_id(log), committed, counted)
        });
        let renamed = |names: Names| {
            let named = order.iter().enumerate().filter(|(_, old)| names & (1 << **old) != 0);
            named.map(|(new, _)| 1 << new).sum()
        };
        let rename = |&at: &usize| {
            let mut node = self.nodes[at].clone();
            for (new, old) in order.iter().enumerate() {
                node.acknowledged[new] = self.nodes[at].acknowledged[*old];
            }
            for (_, content) in &mut node.log {
                if let Content::Voters(names) = content {
                    *names = renamed(*names);
                }
            }
            node
        };
        self.nodes = order.iter().map(rename).collect();
    }
}
