//! The protocol, and all that may befall it.

use super::world::{
    Budget, Commands, Content, Id, MOST_NODES, Names, Node, Role, Slot, World, agree, each,
    is_majority, last_id,
};

/// More than a run has elections.
const TERMS_IN_AN_EPOCH: u8 = 8;
/// The first result of a restored ledger.
const AFTER_RESTORE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Whole,
    // Each of the rest is `Whole` with one thing less.
    /// The entries between the commit and the seal may be any, even the close itself.
    SealMayLieFurtherOn,
    WritesAfterALaterTerm,
    /// The slot is enough, and the seal need not be committed.
    SlotAloneReleases,
    /// A seal that a later leader logs again takes effect with no slot that names it.
    SecondSealUnnamed,
    /// The slot's own seal takes effect though it commits only in a later term.
    SealCommitsInAnyTerm,
    /// As earlier releases do.
    CancelsAtOnce,
    /// Only a majority's reports make a seal, and a split head or an unvouched node gives none.
    SealsOnlyOnReports,
    MissingSealHalts,
    StartLeavesSeal,
    HeirLeavesSeal,
    MarkerDropsSeal,
    MoveDropsSeal,
    RestoreNeedsSeal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Elect { node: usize, by: Names },
    Log { node: usize, content: Content },
    Replicate { node: usize, to: usize },
    Write { node: usize, is_early: bool },
    Land,
    Read { node: usize },
    Restart { node: usize },
    OldDisk { node: usize, kept: usize },
    RollCall { node: usize },
    Copy { node: usize, heard: Names },
    Mark { node: usize },
    Succeed { heir: usize },
    NewAnchor { is_lost: bool },
    Resume { node: usize, kept: usize },
    Restore,
    LoseSlot,
}

#[derive(Debug)]
pub struct EarlySlot {
    pub rule: Rule,
    pub nodes: usize,
    pub budget: Budget,
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

impl EarlySlot {
    /// A leader has committed its first entry everywhere.
    pub fn first_world(&self) -> World {
        let node = |at| Node {
            role: if at == 0 { Role::Leader } else { Role::Follower },
            term: 1,
            log: vec![(1, Content::NewTerm)],
            committed: 1,
            in_term: (1, 1),
            acknowledged: [0; MOST_NODES],
        };
        World {
            nodes: (0..self.nodes).map(node).collect(),
            last: Slot { committed: (1, 1), ..Slot::default() },
            before_last: None,
            flying: None,
            released: Vec::new(),
            is_forked: false,
            left: self.budget,
        }
    }

    /// The results that may take effect on `node`.
    pub fn admitted(&self, node: &Node, last: &Slot) -> Vec<u8> {
        let log = if self.rule == Rule::SlotAloneReleases { &node.log } else { node.settled() };
        let is_named = |name, entry: Id| {
            let has_kept_its_term = node.in_term.0 == entry.0 && node.in_term >= entry
                || matches!(self.rule, Rule::SealCommitsInAnyTerm | Rule::SlotAloneReleases);
            last.early_seal != Some(name)
                || entry == last.last_entry() && has_kept_its_term
                || self.rule == Rule::SecondSealUnnamed
        };
        let pairs = Commands::of(log).sealed.into_iter().zip(&last.results);
        let admitted = pairs.take_while(|((own, at), held)| own == *held && is_named(*own, *at));
        admitted.map(|(_, name)| *name).collect()
    }

    /// What `node` may write next.
    pub fn slot_of(&self, node: &Node, last: &Slot, is_early: bool) -> Option<Slot> {
        let committed = last_id(node.settled());
        let mut results = Commands::of(node.settled()).results();
        let is_level = results.starts_with(&last.results);
        (committed.0 > last.epoch && !last.is_restore && is_level).then_some(())?;
        if self.admitted(node, last) != last.results {
            // It only names the seal that waits.
            (!is_early).then_some(())?;
            results.truncate(last.results.len());
        }
        let early_seal = if is_early { Some(self.early_seal(node, last)?) } else { None };
        results.extend(early_seal);
        let committed = committed.max(last.committed);
        let slot = Slot { committed, results, early_seal, ..last.clone() };
        (slot != *last).then_some(slot)
    }

    fn early_seal(&self, node: &Node, last: &Slot) -> Option<u8> {
        let is_deposed = last.committed.0 > node.term && self.rule != Rule::WritesAfterALaterTerm;
        let is_settled = last_id(node.settled()).0 == node.term;
        (node.role == Role::Leader && is_settled && !is_deposed).then_some(())?;
        let reach = if self.rule == Rule::SealMayLieFurtherOn { usize::MAX } else { 1 };
        let mut later = node.log[node.committed..].iter().take(reach);
        let name =
            later.find_map(|it| if let Content::Seal(it) = it.1 { Some(it) } else { None })?;
        node.log.contains(&(node.term, Content::Close(name))).then_some(name)
    }

    /// Whether the anchor's last result is the next command that `node`'s log leaves unsealed.
    fn awaits_seal(node: &Node, last: &Slot) -> bool {
        let Commands { unsealed, .. } = Commands::of(node.settled());
        last.early_seal.is_some() && unsealed.first() == last.early_seal.as_ref()
    }

    pub fn seals_without_reports(&self, leader: &Node, last: &Slot) -> bool {
        Self::awaits_seal(leader, last) && self.rule != Rule::SealsOnlyOnReports
    }

    /// A leader that has seen a slot of its term may know of no later one.
    fn may_cancel(&self, leader: &Node, last: &Slot, oldest: u8) -> bool {
        let is_own =
            |it: &(u8, Content)| [Content::Close(oldest), Content::Fence(oldest)].contains(&it.1);
        leader.log.iter().any(|it| it.0 == leader.term && is_own(it))
            || last.committed.0 >= leader.term
            || self.rule == Rule::CancelsAtOnce && !last.results.contains(&oldest)
    }

    /// What `restore` finds on that disk.
    pub fn salvaged(&self, node: &Node, last: &Slot) -> Vec<u8> {
        let early_seal = last.early_seal.filter(|_| self.rule != Rule::RestoreNeedsSeal);
        let mut log = node.log.clone();
        log.extend(early_seal.map(|name| (0, Content::Seal(name))));
        Commands::of(&log).results()
    }

    fn read(&self, world: &mut World, index: usize) {
        let last = world.last.clone();
        let own = Commands::of(world.nodes[index].settled()).results();
        let is_excused = own.len() + 1 == last.results.len()
            && Self::awaits_seal(&world.nodes[index], &last)
            && self.rule != Rule::MissingSealHalts;
        let lacks_some = own.len() < last.results.len()
            && world.passes_barrier(&world.nodes[index])
            && !is_excused;
        let node = &mut world.nodes[index];
        if last.is_restore {
            node.set_role(Role::Halted);
        } else if !agree(&own, &last.results) || lacks_some {
            match last_id(node.settled()).0 <= last.epoch {
                true => node.restart(),
                false => node.set_role(Role::Halted),
            }
        } else if node.term < last.epoch {
            node.term = last.epoch;
            node.set_role(Role::Follower);
        }
    }

    /// Takes the next slot, and moves `node` to its term.
    fn mark(&self, world: &mut World, node: usize, takes_seal: bool) -> Option<()> {
        let last = world.last.clone();
        let own = &mut world.nodes[node];
        (!last.is_restore && last_id(&own.log) >= last.committed).then_some(())?;
        let epoch = own.term.max(last.epoch).max(last.committed.0) + TERMS_IN_AN_EPOCH;
        if takes_seal {
            own.take_early_seal(&last);
        }
        own.term = epoch;
        own.set_role(Role::Follower);
        let early_seal = last.early_seal.filter(|_| self.rule != Rule::MarkerDropsSeal);
        world.take_slot(Slot { epoch, early_seal, ..last });
        Some(())
    }

    fn succeed(&self, world: &mut World, heir: usize) -> Option<()> {
        self.mark(world, heir, self.rule != Rule::HeirLeavesSeal)?;
        let own = &mut world.nodes[heir];
        own.log.push((own.term, Content::Voters(1 << heir)));
        for lost in each(world.everyone() ^ (1 << heir)) {
            world.nodes[lost].go_back(0);
            world.nodes[lost].set_role(Role::GivenUp);
        }
        Some(())
    }

    /// Every node is restarted for it.
    fn found_anchor(&self, world: &mut World, is_lost: bool) {
        let early_seal = world.last.early_seal.filter(|_| self.rule != Rule::MoveDropsSeal);
        world.take_slot(match is_lost {
            true => Slot { is_new: true, ..Slot::default() },
            false => Slot { early_seal, ..world.last.clone() },
        });
        world.nodes.iter_mut().filter(|it| it.role != Role::GivenUp).for_each(Node::restart);
    }

    /// It may seal or cancel whatever it likes, so this covers every report and every doubt.
    fn leaders_steps(&self, world: &World, node: usize, steps: &mut Vec<Step>) {
        let leader = &world.nodes[node];
        let others = each(world.everyone() ^ (1 << node));
        let name = world.left.closes + world.left.fences;
        let mut contents = vec![Content::Close(name), Content::Fence(name)];
        if let Some(&oldest) = Commands::of(&leader.log).unsealed.first() {
            contents.push(Content::Seal(oldest));
            contents
                .extend(self.may_cancel(leader, &world.last, oldest).then_some(Content::Cancel));
        }
        let committed = last_id(leader.settled());
        if committed == (leader.term, leader.log.len())
            && committed <= world.last.last_entry()
            && world.last.epoch < leader.term
        {
            let voters = world.voters(leader);
            contents.extend(others.clone().map(|it| Content::Voters(voters ^ (1 << it))));
        }
        steps.extend(contents.into_iter().map(|content| Step::Log { node, content }));
        let follows =
            |to: &usize| world.all(1 << to, |it| it.is_running() && it.term <= leader.term);
        steps.extend(others.filter(follows).map(|to| Step::Replicate { node, to }));
    }

    pub fn steps(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Land, Step::LoseSlot]);
        steps.extend([true, false].map(|is_lost| Step::NewAnchor { is_lost }));
        steps.extend((!world.last.is_restore).then_some(Step::Restore));
        for (node, own) in world.nodes.iter().enumerate() {
            let groups = (0..=world.everyone()).filter(|names| names & (1 << node) != 0);
            match own.role {
                Role::Starting => {
                    steps.push(Step::RollCall { node });
                    let suffices = |heard: &Names| {
                        let newest = world.newest(*heard);
                        world.left.markers > 0
                            && !world.last.is_new
                            && is_majority(*heard, world.voters(newest))
                            && last_id(&newest.log) >= world.last.committed
                    };
                    steps.extend(
                        groups.clone().filter(suffices).map(|heard| Step::Copy { node, heard }),
                    );
                }
                Role::Copied => steps.push(Step::Mark { node }),
                Role::Leader => self.leaders_steps(world, node, steps),
                Role::Follower | Role::Halted | Role::GivenUp => {}
            }
            // A leader may step down and win again, with the log that it had.
            if own.is_running() && world.left.elections > 0 {
                let voters = world.voters(own);
                let votes = |it: &Node| it.is_running() && last_id(&it.log) <= last_id(&own.log);
                let wins = |by: &Names| {
                    by & !voters == 0 && is_majority(*by, voters) && world.all(*by, votes)
                };
                steps.extend(groups.filter(wins).map(|by| Step::Elect { node, by }));
            }
            if own.is_running() {
                steps.extend([Step::Read { node }, Step::Restart { node }]);
                steps.push(Step::Succeed { heir: node });
                if world.flying.is_none() {
                    steps.extend([true, false].map(|is_early| Step::Write { node, is_early }));
                }
                for kept in 1..=own.log.len() {
                    steps
                        .extend((world.left.old_disks > 0).then_some(Step::OldDisk { node, kept }));
                    steps.extend((world.left.disasters > 0).then_some(Step::Resume { node, kept }));
                }
            }
        }
    }

    pub fn after(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Elect { node, by } => {
                spend(&mut world.left.elections)?;
                for voter in each(by) {
                    world.nodes[voter].term = before.highest_term(by) + 1;
                    world.nodes[voter].set_role(Role::Follower);
                }
                world.nodes[node].set_role(Role::Leader);
                world.append(node, Content::NewTerm);
            }
            Step::Log { node, content } => {
                match content {
                    Content::Close(_) => spend(&mut world.left.closes)?,
                    Content::Fence(_) => spend(&mut world.left.fences)?,
                    Content::Voters(_) => spend(&mut world.left.changes)?,
                    _ => {}
                }
                world.append(node, content);
            }
            Step::Replicate { node, to } => {
                let leader = &before.nodes[node];
                let follower = &mut world.nodes[to];
                if leader.log.starts_with(follower.settled()) {
                    follower.take_log(&leader.log);
                    follower.committed = follower.committed.max(leader.committed);
                    follower.term = leader.term;
                    follower.set_role(Role::Follower);
                    world.count_acknowledgement(node, to);
                } else {
                    follower.restart();
                }
            }
            Step::Write { node, is_early } => {
                world.flying = Some(self.slot_of(&world.nodes[node], &world.last, is_early)?);
            }
            Step::Land => world.take_slot(before.flying.clone()?),
            Step::Read { node } => self.read(&mut world, node),
            Step::Restart { node } => {
                spend(&mut world.left.restarts)?;
                world.nodes[node].restart();
            }
            Step::OldDisk { node, kept } => {
                spend(&mut world.left.old_disks)?;
                // Nothing can keep the rows that a lone voter has lost.
                world.all(world.everyone(), |it| world.voters(it) != 1 << node).then_some(())?;
                world.nodes[node].go_back(kept);
            }
            Step::RollCall { node } => world.copy(node, world.everyone(), Role::Follower),
            Step::Copy { node, heard } => world.copy(node, heard, Role::Copied),
            Step::Mark { node } => {
                spend(&mut world.left.markers)?;
                self.mark(&mut world, node, self.rule != Rule::StartLeavesSeal)?;
            }
            Step::Succeed { heir } => {
                spend(&mut world.left.successions)?;
                self.succeed(&mut world, heir)?;
            }
            Step::NewAnchor { is_lost } => {
                spend(&mut world.left.new_anchors)?;
                self.found_anchor(&mut world, is_lost);
            }
            Step::Resume { node, kept } => {
                spend(&mut world.left.disasters)?;
                world.nodes[node].go_back(kept);
                world.nodes[node].set_role(Role::Follower);
            }
            Step::Restore => {
                spend(&mut world.left.disasters)?;
                world.take_slot(Slot { is_restore: true, ..before.last.clone() });
                world.release(&[&before.last.results[..], &[AFTER_RESTORE]].concat());
            }
            Step::LoseSlot => {
                spend(&mut world.left.lost_slots)?;
                world.take_slot(before.before_last.clone()?);
            }
        }
        // Each node releases all that it may as soon as it may, which is the worst case.
        for node in each(world.everyone()) {
            let own = &mut world.nodes[node];
            if own.is_running() {
                let committed = last_id(own.settled());
                own.in_term = if committed.0 == own.term { committed } else { own.in_term };
                let admitted = self.admitted(&world.nodes[node], &world.last);
                world.release(&admitted);
            }
        }
        world.sort();
        (world != *before).then_some(world)
    }
}
