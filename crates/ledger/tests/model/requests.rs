//! Two submits of one id and a question about it, whose messages may be lost, late or repeated.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_keeps_every_promise};

const FINAL: &str = "a submit that was called rejected is never saved";
const WHOLE: &str = "a saved batch is one submit's rows, each once";
const UNBLOCKED: &str = "a fence leaves no earlier batch of its id open";
const SAVED_AFTER_FENCE: &str = "a submit that begins after a rejection can be saved";
const CARRIED_ON: &str =
    "a batch can be saved across a change of leader without being opened again";

/// A batch has this many entries of rows.
const CHUNKS: u8 = 2;
const MOST_UNCOMMITTED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Whole,
    // Each of the rest is `Whole` with one thing less.
    NoTicket,
    /// A submit does not ask whether the fence is younger than itself.
    NoFenceAge,
    TicketTakenAgain,
    TimeOutMeansRejected,
    AnswerBeforeCommit,
    FenceLeavesItOpen,
    NoDigest,
}

/// Each but the last names its submit.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Entry {
    Open(usize),
    Rows(usize, u8),
    /// With the number of fences that the submit's ticket is later than.
    Close(usize, u8),
    TimeOut(usize),
    Fence,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Submit {
    has_begun: bool,
    /// `outcome` was asked after it began.
    is_questioned: bool,
    /// With the number of fences that it is later than.
    ticket: Option<u8>,
    is_called_rejected: bool,
}

/// What the committed entries come to.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Ledger {
    open: Option<Batch>,
    saved: Option<Batch>,
    fences: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Batch {
    submit: usize,
    chunks: u8,
    fences_before: u8,
    /// It was opened under an earlier leader.
    is_carried_on: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct World {
    ledger: Ledger,
    uncommitted: Vec<Entry>,
    submits: [Submit; 2],
    is_asked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin(usize),
    TakeTicket(usize),
    Ask,
    /// Any message that was ever sent may reach the leader, at any time and any number of times.
    Log(Entry),
    Commit,
    Elect {
        kept: usize,
    },
}

#[derive(Debug)]
struct Requests(Rule);

impl World {
    fn reject_the_questioned(&mut self) {
        if self.ledger.saved.is_none() {
            self.submits.iter_mut().for_each(|it| it.is_called_rejected |= it.is_questioned);
        }
    }
}

impl Requests {
    fn apply(&self, world: &mut World, entry: Entry) {
        let (rule, ledger) = (self.0, &mut world.ledger);
        let open = |submit| ledger.open.filter(|batch| batch.submit == submit);
        match entry {
            _ if ledger.saved.is_some() => {}
            // Any open drops the batch before it. A leader allows fewer than that.
            Entry::Open(submit) => {
                let batch =
                    Batch { submit, chunks: 0, fences_before: ledger.fences, is_carried_on: false };
                ledger.open = Some(batch);
            }
            // Rows say where they belong, so a repeat or a gap adds nothing.
            Entry::Rows(submit, chunk) => {
                if let Some(batch) = open(submit).filter(|batch| batch.chunks == chunk) {
                    ledger.open = Some(Batch { chunks: chunk + 1, ..batch });
                }
            }
            Entry::Close(submit, ticket) => {
                let has_leave = ticket == ledger.fences || rule == Rule::NoTicket;
                if let Some(batch) = open(submit) {
                    let is_whole = batch.chunks == CHUNKS || rule == Rule::NoDigest;
                    ledger.saved = (has_leave && is_whole).then_some(batch);
                }
                ledger.open = None;
            }
            Entry::TimeOut(submit) => {
                if open(submit).is_some() {
                    ledger.open = None;
                    world.submits[submit].is_called_rejected |= rule == Rule::TimeOutMeansRejected;
                }
            }
            Entry::Fence => {
                ledger.fences += 1;
                ledger.open.take_if(|_| rule != Rule::FenceLeavesItOpen);
                world.reject_the_questioned();
            }
        }
    }
}

impl Model for Requests {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let mut sent = Vec::from_iter(world.ledger.open.map(|batch| Entry::TimeOut(batch.submit)));
        for (index, submit) in world.submits.iter().enumerate() {
            if !submit.has_begun {
                steps.push(Step::Begin(index));
                continue;
            }
            if submit.ticket.is_none() || self.0 == Rule::TicketTakenAgain {
                steps.push(Step::TakeTicket(index));
            }
            sent.push(Entry::Open(index));
            sent.extend((0..CHUNKS).map(|chunk| Entry::Rows(index, chunk)));
            sent.extend(submit.ticket.map(|ticket| Entry::Close(index, ticket)));
        }
        // The question is repeated too.
        let fences = world.uncommitted.iter().filter(|entry| **entry == Entry::Fence).count();
        sent.extend(
            (world.is_asked && usize::from(world.ledger.fences) + fences < 2)
                .then_some(Entry::Fence),
        );
        if world.uncommitted.len() < MOST_UNCOMMITTED {
            steps.extend(sent.into_iter().map(Step::Log));
        }
        steps.extend((!world.is_asked).then_some(Step::Ask));
        steps.extend((!world.uncommitted.is_empty()).then_some(Step::Commit));
        steps.extend((0..=world.uncommitted.len()).map(|kept| Step::Elect { kept }));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Begin(submit) => world.submits[submit].has_begun = true,
            Step::TakeTicket(submit) => {
                let (fences, submit) = (world.ledger.fences, &mut world.submits[submit]);
                let is_first = submit.ticket.is_none();
                if fences > 0 && submit.is_questioned && is_first && self.0 != Rule::NoFenceAge {
                    return None;
                }
                submit.ticket = Some(fences);
            }
            Step::Ask => {
                world.is_asked = true;
                world.submits.iter_mut().for_each(|submit| submit.is_questioned = submit.has_begun);
            }
            Step::Log(entry) => {
                world.uncommitted.push(entry);
                if (self.0, entry, world.uncommitted.len())
                    == (Rule::AnswerBeforeCommit, Entry::Fence, 1)
                {
                    world.reject_the_questioned();
                }
            }
            Step::Commit => {
                let entry = world.uncommitted.remove(0);
                self.apply(&mut world, entry);
            }
            Step::Elect { kept } => {
                world.uncommitted.truncate(kept);
                world
                    .ledger
                    .open
                    .iter_mut()
                    .for_each(|batch| batch.is_carried_on |= batch.chunks > 0);
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINAL, |_, world: &World| {
                world
                    .ledger
                    .saved
                    .is_none_or(|batch| !world.submits[batch.submit].is_called_rejected)
            }),
            Property::always(WHOLE, |_, world: &World| {
                world.ledger.saved.is_none_or(|batch| batch.chunks == CHUNKS)
            }),
            Property::always(UNBLOCKED, |_, world: &World| {
                world.ledger.open.is_none_or(|batch| batch.fences_before == world.ledger.fences)
            }),
            Property::sometimes(SAVED_AFTER_FENCE, |_, world: &World| {
                world.ledger.saved.is_some() && world.submits.iter().any(|it| it.is_called_rejected)
            }),
            Property::sometimes(CARRIED_ON, |_, world: &World| {
                world.ledger.saved.is_some_and(|batch| batch.is_carried_on)
            }),
        ]
    }
}

#[test]
fn open_batches_keep_every_promise() {
    assert_keeps_every_promise(Requests(Rule::Whole));
}

#[test]
fn each_weaker_rule_breaks_one_within_the_same_bounds() {
    for (rule, promise) in [
        (Rule::NoTicket, FINAL),
        (Rule::NoFenceAge, FINAL),
        (Rule::TicketTakenAgain, FINAL),
        (Rule::TimeOutMeansRejected, FINAL),
        (Rule::AnswerBeforeCommit, FINAL),
        (Rule::FenceLeavesItOpen, UNBLOCKED),
        (Rule::NoDigest, WHOLE),
    ] {
        assert_breaks(Requests(rule), promise);
    }
}
