//! Why a connector cannot go on, and what to do about it.

use super::skips::{Loss, Skip};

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
    /// A batch is shortened until its note fits, so this ends a connector only if an empty one's does not.
    #[error("the offsets and the held debits do not fit a note")]
    NoteFull,
    #[error("{}", skipping_losses(.0))]
    Lost(Vec<Loss>),
    /// Whether the ledger has taken any of that, only a look at the whole topic tells.
    #[error("partition {partition} no longer has what was read from it below offset {to}")]
    Rewritten { partition: usize, to: u64 },
    /// The topic is not the one that the ledger has read. This says how, and gives the way on.
    #[error("{0}")]
    OtherLog(String),
}

fn skipping(event: &Skip) -> String {
    format!(
        "To go on without it, give `--skip {event}`, and send what it should have been under a new id"
    )
}

fn skipping_losses(losses: &[Loss]) -> String {
    let Loss { skip: Skip { partition, offsets, .. }, count } = &losses[0];
    let part = match *count < offsets.end - offsets.start {
        true => format!("{count} of the "),
        false => String::new(),
    };
    let others = match losses.len() - 1 {
        0 => String::new(),
        1 => " So has another partition.".into(),
        others => format!(" So have {others} other partitions."),
    };
    format!(
        "partition {partition} has lost {part}offsets {} to {}, whose events are in no batch.{others} \
         To go on without them, give `--skip {}`, and then reconcile",
        offsets.start,
        offsets.end - 1,
        Vec::from_iter(losses.iter().map(|loss| loss.skip.to_string())).join(",")
    )
}
