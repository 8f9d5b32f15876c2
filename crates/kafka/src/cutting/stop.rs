//! Why a connector cannot go on, and what to do about it.

use super::places::Place;
use super::skips::Skip;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("{}: {cause}. {}", event.place(), skipping(event))]
    BadEvent { event: Skip, cause: String },
    #[error(
        "{}: it has {rows} rows, and a batch holds {most}. Raise that with `rootbook max-rows`. {}",
        event.place(),
        skipping(event)
    )]
    TooLarge { event: Skip, rows: usize, most: usize },
    #[error(
        "{}: it would overdraw a balance, and no credit has come to cover it. \
         Start again once one is in the topic. {}",
        event.place(),
        skipping(event)
    )]
    NeverCovered { event: Skip },
    #[error(
        "{place}: it is the oldest of {count} events that would overdraw a balance, which is too many \
         to hold back. Start again once their credits are in the topic, or see whether the ledger \
         was founded on the books as of its first offsets"
    )]
    TooManyHeld { place: Place, count: usize },
    #[error(
        "partition {} has lost offsets {} to {}, whose events are in no batch. \
         To go on without them, give `--skip {lost}`, and then reconcile",
        lost.partition,
        lost.offsets.start,
        lost.offsets.end - 1
    )]
    Lost { lost: Skip },
    #[error(
        "partition {partition} no longer has the events that the ledger took from it, up to offset \
         {to}: the topic was made anew, or lost its newest records. Reconcile, and say where to go \
         on with `--after` and `--from`"
    )]
    Rewritten { partition: usize, to: u64 },
}

fn skipping(event: &Skip) -> String {
    format!(
        "To go on without it, give `--skip {event}`, and send what it should have been under a new id"
    )
}
