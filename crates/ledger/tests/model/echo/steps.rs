//! What may happen next. Each of a node's steps is one call to the folder or to the memory.

use super::world::{Echo, Kind, Node, Slot, SlotId, World};
use super::{Echoing, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It gives up what it was doing, as when it is killed, and takes the folder's last slot.
    Read {
        node: usize,
    },
    Write {
        node: usize,
        kind: Kind,
    },
    /// The next step of raising the echo, or of taking the word.
    GoOn {
        node: usize,
    },
    Release {
        node: usize,
        is_told: bool,
    },
    Word {
        node: usize,
    },
    Reboot,
    RemoveEcho,
    PutBack {
        to: SlotId,
    },
    PutForward,
    /// A snapshot with the memory, from when `to` was the newest.
    Resume {
        to: SlotId,
    },
}

impl Echoing {
    pub fn possible_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let Self(_, setting) = self;
        for node in 0..world.nodes.len() {
            steps.extend([Step::Read { node }, Step::GoOn { node }]);
            steps.extend(setting.told.iter().map(|&is_told| Step::Release { node, is_told }));
            if world.slots.len() <= setting.slots {
                steps.extend(setting.kinds.iter().map(|&kind| Step::Write { node, kind }));
                steps.push(Step::Word { node });
            }
        }
        if world.faults < setting.faults {
            steps.push(Step::Reboot);
            steps.extend(setting.has_removals.then_some(Step::RemoveEcho));
            steps.extend(setting.has_put_forwards.then_some(Step::PutForward));
            for to in world.in_folder().skip(1) {
                steps.push(Step::PutBack { to });
                steps.extend(setting.has_memory_snapshots.then_some(Step::Resume { to }));
            }
        }
    }

    pub fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Read { node } => {
                let raises = self.0 != Rule::ReadersDoNotRaise;
                world.nodes[node] = Node::Holds { own: world.folder, raises };
            }
            Step::Write { node, kind } => world.nodes[node] = self.write(world, node, kind)?,
            Step::GoOn { node } => world.nodes[node] = self.go_on(world, node)?,
            Step::Release { node, is_told } => match world.nodes[node] {
                Node::Raised { own } => {
                    world.release(own, is_told);
                    world.nodes[node] = Node::Level { own };
                }
                Node::Confirmed { own, .. } if self.0 == Rule::ReleasesFirst => {
                    world.release(own, is_told);
                }
                _ => return None,
            },
            Step::Word { node } => {
                self.takes_word(world, node).then_some(())?;
                world.nodes[node] = Node::Told { last: world.folder };
            }
            fault => self.suffer(world, fault)?,
        }
        Some(())
    }

    fn suffer(&self, world: &mut World, fault: Step) -> Option<()> {
        world.faults += 1;
        let to = match fault {
            Step::Reboot => {
                world.lose_memory();
                world.nodes = Default::default();
                return Some(());
            }
            Step::RemoveEcho => {
                world.lose_memory();
                world.has_had_a_removal = true;
                return Some(());
            }
            Step::PutForward => world.abandoned?,
            Step::PutBack { to } => to,
            Step::Resume { to } => {
                world.memory[0] = vec![Echo { id: world.slot(to).echo, slot: to }];
                to
            }
            _ => unreachable!("it is no fault"),
        };
        world.abandoned = self.1.has_put_forwards.then_some(world.folder);
        (world.folder, world.was_put_back) = (to, true);
        if !self.1.has_live_put_backs {
            world.nodes = Default::default();
        }
        Some(())
    }

    fn place_of(&self, node: usize) -> usize {
        if self.1.is_memory_shared { 0 } else { node }
    }

    fn write(&self, world: &mut World, node: usize, kind: Kind) -> Option<Node> {
        let last = match world.nodes[node] {
            Node::Level { own } => own,
            Node::Holds { own, .. } if self.0 == Rule::WritesUnchecked => own,
            _ => return None,
        };
        let has = |kind| world.history_has(last, kind);
        let is_undecided = !has(Kind::Rejection) && !has(Kind::LateSubmit);
        let has_ticket = !has(Kind::Marker) || self.0 == Rule::TicketsOutliveTheWord;
        match kind {
            Kind::Rejection => is_undecided.then_some(())?,
            Kind::LateSubmit => (is_undecided && has_ticket).then_some(())?,
            Kind::Batch | Kind::Marker => {}
        }
        let echo = world.slot(last).echo;
        let claimed = self.claim(world, last, kind, echo)?;
        if self.0 == Rule::RaisesBeforeWriting {
            // And it is killed in between.
            let slot = std::mem::replace(&mut world.folder, last);
            world.memory[self.place_of(node)] = vec![Echo { id: echo, slot }];
            return Some(Node::Started);
        }
        Some(claimed)
    }

    fn claim(&self, world: &mut World, last: SlotId, kind: Kind, echo: u8) -> Option<Node> {
        let is_free = world.number(world.folder) == world.number(last);
        (is_free && world.slots.len() <= self.1.slots).then_some(())?;
        let own = world.slots.len() as SlotId;
        world.slots.push(Slot { kind, echo, follows: Some(last), lies_after: Some(world.folder) });
        world.folder = own;
        Some(Node::Holds { own, raises: true })
    }

    /// No node may find the echo that the folder names, nor one that shows it to be short.
    fn takes_word(&self, world: &World, node: usize) -> bool {
        let is_asked = |place: &usize| self.0 != Rule::WordAsksOneNode || *place == node;
        let objects = |place: usize| {
            let is_short = world.memory[place].iter().any(|echo| !world.folder_has(echo.slot));
            world.finds_named_echo(place) || is_short && self.0 != Rule::ComparesOnlyItsOwn
        };
        let (batches, id) = (world.batches(world.folder), world.last_saved_id());
        let has_header = |id: usize| batches[id - 1] == world.signed[id - 1].slot;
        let has_id =
            id == 0 || batches.len() >= id && (!self.1.is_header_in_the_word || has_header(id));
        !(0..world.memory.len()).filter(is_asked).any(objects)
            && (has_id || self.0 == Rule::WordHasNoId)
    }

    fn go_on(&self, world: &mut World, node: usize) -> Option<Node> {
        let (rule, place) = (self.0, self.place_of(node));
        Some(match world.nodes[node].clone() {
            Node::Holds { own, raises: false } => {
                let is_short = |echo: &Echo| !world.folder_has(echo.slot);
                let is_sound = !world.memory[place].iter().any(is_short);
                (is_sound && world.finds_named_echo(place)).then_some(Node::Raised { own })?
            }
            Node::Holds { own, .. } => {
                if rule == Rule::RemakesEcho && world.memory[place].is_empty() {
                    world.memory[place].push(Echo { id: world.slot(own).echo, slot: own });
                }
                Node::Listed { own, echoes: world.memory[place].clone() }
            }
            Node::Listed { own, echoes } => {
                let is_named = |echo: &&Echo| echo.id == world.slot(own).echo;
                let is_lacked = |echo: &Echo| match rule {
                    Rule::ComparesNumbers => world.number(echo.slot) > world.number(world.folder),
                    Rule::ComparesOnlyItsOwn if !is_named(&echo) => false,
                    _ => !world.folder_has(echo.slot),
                };
                let named = echoes.iter().find(|echo| is_named(echo) || rule == Rule::EchoHasNoId);
                match named {
                    _ if echoes.iter().any(is_lacked) => Node::Halted,
                    Some(&echo) => Node::Compared { own, echo },
                    None if rule == Rule::MissingEchoPasses => Node::Raised { own },
                    None => return None,
                }
            }
            Node::Compared { own, echo } => {
                match world.folder_has(own) || rule == Rule::OwnSlotIsNotReadAgain {
                    true => Node::Confirmed { own, echo },
                    false => Node::Halted,
                }
            }
            Node::Confirmed { own, echo } if world.number(own) <= world.number(echo.slot) => {
                Node::Raised { own }
            }
            // A rename, which fails unless the file still has the name that was listed.
            Node::Confirmed { own, echo } => {
                let is_same = |now: &&mut Echo| {
                    **now == echo || rule == Rule::Overwrites && now.id == echo.id
                };
                match world.memory[place].iter_mut().find(is_same) {
                    Some(now) => {
                        now.slot = own;
                        Node::Raised { own }
                    }
                    None => Node::Holds { own, raises: true },
                }
            }
            Node::Told { last } => {
                // One for each node and slot is enough to tell apart all that are named.
                let id = (2 * world.slots.len() + node) as u8;
                let echo = Echo { id, slot: last };
                world.memory[place].retain(|it| it.id != id);
                world.memory[place].push(echo);
                world.memory[place].sort();
                Node::MadeEcho { last, id }
            }
            Node::MadeEcho { last, id } => self.claim(world, last, Kind::Marker, id)?,
            Node::Started | Node::Halted | Node::Raised { .. } | Node::Level { .. } => return None,
        })
    }
}
