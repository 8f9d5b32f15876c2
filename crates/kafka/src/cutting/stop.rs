//! Why a connector cannot go on, and what to do about it.

use super::places::Place;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("{place}: {cause}. {}", skipping(place))]
    BadEvent { place: Place, cause: String },
    #[error(
        "{place}: it has {rows} rows, and a batch holds {most}. Raise that with `rootbook max-rows`. {}",
        skipping(place)
    )]
    TooLarge { place: Place, rows: usize, most: usize },
    #[error(
        "{place}: it would overdraw a balance, and no credit has come to cover it. \
         Start again once one is in the topic. The fault may be a smaller debit of that balance that \
         came with it, so check that first. {}",
        skipping(place)
    )]
    NeverCovered { place: Place },
    #[error(
        "{place}: it is the oldest of {count} events that would overdraw a balance, which is too many \
         to hold back. Start again once their credits are in the topic, or see whether the ledger \
         was founded on the books as of its first offsets"
    )]
    TooManyHeld { place: Place, count: usize },
    #[error(
        "partition {partition} has lost offsets {first} to {last}, whose events are in no batch. \
         To go on without them, give `--skip {partition}:{first}-{last}`, and then reconcile"
    )]
    Lost { partition: usize, first: u64, last: u64 },
    #[error(
        "partition {partition} no longer has the events that the ledger took from it, up to offset \
         {to}: the topic was made anew, or lost its newest records. Reconcile, and say where to go \
         on with `--after` and `--from`"
    )]
    Rewritten { partition: usize, to: u64 },
}

fn skipping(place: &Place) -> String {
    let Place { partition, offset } = place;
    format!(
        "To go on without it, give `--skip {partition}:{offset}`, and send what it should have been \
         under a new id"
    )
}
