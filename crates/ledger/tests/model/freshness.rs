//! The one look at the anchor that a round of freshness needs.
//!
//! The looker and its majority were resumed from a snapshot, which is the worst case: their seals tell
//! nothing, and any of their calls may have been under way. The real ledger goes on beside them, is
//! restored, or moves to another anchor behind a single closing marker, as every release writes it.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_keeps_every_promise};

const BOUNDS: &str = "an answer bounds all that was published before the request";
const GIVES_WAY: &str = "a slot that is being written is read only once the write is overdue";
const BESIDE_A_WRITE: &str = "an answer comes of a write, and a read of the slot after it";
const AFTER_INTRUDING: &str = "an answer comes while a write hangs";

const MOST_SLOTS: usize = 3;
/// More than a slot holds, so that a lost bound shows.
const MOST_ELSEWHERE: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Whole,
    // Each of the rest is `Whole` with one thing less.
    /// A read serves a request that came while it was under way.
    EarlierReadCounts,
    /// A free slot after next is enough, if the answer allows for a full one between.
    OnlyReadsAhead,
    /// The slot that is being written is taken to hold what was sent.
    WriteIsNotAwaited,
    /// A write that ends after the request is a look.
    WriteIsALook,
    MarkersAreIgnored,
    ReadsAtAnyTime,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Slot {
    Batches(u8),
    Restore,
    Closing,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Write {
    /// Counted from 0, so it is also how many slots lie before.
    slot: usize,
    has_arrived: bool,
    is_overdue: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Read {
    Sent,
    Free,
    Taken,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Look {
    began_after_request: bool,
    /// The slot that it reads.
    slot: usize,
    /// Whether that is the one after the slot that is being written.
    is_ahead: bool,
    read: Read,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct World {
    slots: Vec<Slot>,
    /// Batches under the next anchor.
    elsewhere: u8,
    /// How many slots the looker knows.
    known: usize,
    write: Option<Write>,
    look: Option<Look>,
    /// What had been published when it came.
    request: Option<u8>,
    answer: Option<u8>,
    has_met_a_timely_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    OthersTake(Slot),
    PublishElsewhere,
    /// From a peer, or by any other read.
    Learn,
    SendWrite,
    WriteArrives,
    WriteIsOverdue,
    WriteEnds,
    WriteFails,
    Request,
    BeginLook,
    ReadArrives,
    ReadEnds,
}

#[derive(Debug)]
struct Looking(Rule);

fn batches(slots: &[Slot]) -> u8 {
    slots.iter().map(|slot| if let Slot::Batches(count) = slot { *count } else { 0 }).sum()
}

impl World {
    fn is_closed(&self) -> bool {
        self.slots.last() == Some(&Slot::Closing)
    }
}

impl Looking {
    /// The read by which a look goes on from a slot that it knows or has found taken.
    fn send_read(&self, world: &mut World, next: usize, began_after_request: bool) {
        let is_timely = world.write.is_some_and(|write| write.slot == next && !write.is_overdue);
        let is_ahead = match self.0 {
            Rule::OnlyReadsAhead => true,
            Rule::ReadsAtAnyTime => false,
            _ => is_timely,
        };
        world.has_met_a_timely_write |= is_timely && !is_ahead;
        let slot = next + usize::from(is_ahead);
        world.look = Some(Look { began_after_request, slot, is_ahead, read: Read::Sent });
    }

    /// A node that is not in force at the end that it has found refuses.
    fn answer(&self, world: &mut World, slots: usize, allowance: u8) {
        let seen = &world.slots[..slots];
        let is_in_force = seen.iter().all(|slot| matches!(slot, Slot::Batches(_)));
        if is_in_force || self.0 == Rule::MarkersAreIgnored {
            world.answer = Some(batches(seen) + allowance);
        }
    }

    fn end_read(&self, world: &mut World, look: Look) -> Option<()> {
        let counts = look.began_after_request
            || self.0 == Rule::EarlierReadCounts && world.request.is_some();
        match look.read {
            Read::Sent => return None,
            Read::Taken => self.send_read(world, look.slot + 1, look.began_after_request),
            Read::Free if !counts => world.look = None,
            Read::Free if !look.is_ahead || world.known >= look.slot => {
                self.answer(world, look.slot, 0);
            }
            Read::Free if self.0 == Rule::OnlyReadsAhead => self.answer(world, look.slot - 1, 2),
            Read::Free if self.0 == Rule::WriteIsNotAwaited => self.answer(world, look.slot - 1, 2),
            Read::Free if world.write.is_some() => return None,
            Read::Free => self.send_read(world, look.slot - 1, true),
        }
        Some(())
    }
}

impl Model for Looking {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.answer.is_some() {
            return;
        } else if world.is_closed() {
            steps.extend((world.elsewhere < MOST_ELSEWHERE).then_some(Step::PublishElsewhere));
        } else if world.slots.len() < MOST_SLOTS {
            let slots = [0, 1, 2].map(Slot::Batches).into_iter();
            steps.extend(slots.chain([Slot::Restore, Slot::Closing]).map(Step::OthersTake));
        }
        steps.extend((world.known < world.slots.len()).then_some(Step::Learn));
        steps.extend(world.request.is_none().then_some(Step::Request));
        steps.extend([Step::BeginLook, Step::ReadArrives, Step::ReadEnds]);
        let may_write = world.known < MOST_SLOTS
            && world.slots[..world.known].iter().all(|slot| matches!(slot, Slot::Batches(_)));
        match world.write {
            None => steps.extend(may_write.then_some(Step::SendWrite)),
            Some(write) => {
                let next = if write.has_arrived { Step::WriteEnds } else { Step::WriteArrives };
                steps.extend([next, Step::WriteIsOverdue, Step::WriteFails]);
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::OthersTake(slot) => world.slots.push(slot),
            Step::PublishElsewhere => world.elsewhere += 1,
            Step::Learn => world.known += 1,
            Step::SendWrite => {
                let slot = world.known;
                world.write = Some(Write { slot, has_arrived: false, is_overdue: false });
            }
            Step::WriteArrives => {
                world.write.as_mut()?.has_arrived = true;
                if world.slots.len() == world.write?.slot {
                    world.slots.push(Slot::Batches(1));
                }
            }
            Step::WriteIsOverdue => world.write.as_mut()?.is_overdue = true,
            Step::WriteEnds => {
                let slots = world.write.take()?.slot + 1;
                world.known = world.known.max(slots);
                if self.0 == Rule::WriteIsALook && world.request.is_some() {
                    self.answer(&mut world, slots, 0);
                }
            }
            Step::WriteFails => world.write = None,
            Step::Request => world.request = Some(batches(&world.slots) + world.elsewhere),
            Step::BeginLook => self.send_read(&mut world, before.known, before.request.is_some()),
            Step::ReadArrives => {
                let look = world.look.as_mut().filter(|look| look.read == Read::Sent)?;
                look.read = if look.slot < before.slots.len() { Read::Taken } else { Read::Free };
            }
            Step::ReadEnds => self.end_read(&mut world, before.look?)?,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BOUNDS, |_, world: &World| {
                world.answer.is_none() || world.answer >= world.request
            }),
            Property::always(GIVES_WAY, |_, world: &World| !world.has_met_a_timely_write),
            Property::sometimes(BESIDE_A_WRITE, |_, world: &World| {
                world.answer.is_some() && world.look.is_some_and(|look| look.is_ahead)
            }),
            Property::sometimes(AFTER_INTRUDING, |_, world: &World| {
                world.answer.is_some() && world.write.is_some_and(|write| write.is_overdue)
            }),
        ]
    }
}

#[test]
fn one_look_bounds_what_was_published_whatever_became_of_the_anchor() {
    assert_keeps_every_promise(Looking(Rule::Whole));
}

#[test]
fn each_weaker_look_breaks_a_promise() {
    for (rule, promise) in [
        (Rule::EarlierReadCounts, BOUNDS),
        (Rule::OnlyReadsAhead, BOUNDS),
        (Rule::WriteIsNotAwaited, BOUNDS),
        (Rule::WriteIsALook, BOUNDS),
        (Rule::MarkersAreIgnored, BOUNDS),
        (Rule::ReadsAtAnyTime, GIVES_WAY),
    ] {
        assert_breaks(Looking(rule), promise);
    }
}
