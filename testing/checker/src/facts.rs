//! What is worked out from a record before any answer is judged.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::chain::Chain;
use crate::findings::Findings;
use crate::record::{Ask, Members, Poll, Purpose, Record, Time};
use crate::replay::{self, Replayed};

pub struct Facts<'a> {
    pub record: &'a Record,
    pub chain: Chain,
    pub replayed: Replayed<'a>,
    /// Those that are left at the end.
    pub members: &'a Members,
    /// Those of the roster in force.
    pub polls: Vec<&'a Poll>,
    /// Each pinned batch, and when it was promised.
    pub pins: Vec<(u64, Time)>,
}

impl<'a> Facts<'a> {
    pub fn establish(
        record: &'a Record,
        asks: impl Iterator<Item = Result<Ask>>,
        findings: &mut Findings,
    ) -> Result<Self> {
        let members = record.members.last().context("the record names no members")?;
        let are_as_sent =
            record.submits.par_iter().all(|it| it.rows.are_as_sent(&record.setup.books));
        ensure!(are_as_sent, "the record's seeds now give other rows");
        let chain = Chain::assemble(record, asks, findings)?;
        let replayed = replay::run(record, &chain, findings);
        let polls = record.polls.iter().filter(|poll| !poll.is_of_first_roster).collect();
        let ordered = record.commands.iter().filter_map(|command| match command.purpose {
            Purpose::Pin(batch) if command.exit == Some(0) => Some((batch, command.span.ended)),
            _ => None,
        });
        // Proof servers pin genesis unasked.
        let pins = ordered.chain(record.setup.takes_copies.then_some((0, 0))).collect();
        Ok(Self { record, chain, replayed, members, polls, pins })
    }

    /// The oldest batch that cannot have left the latest roots by then.
    pub fn oldest_in_window(&self, at: Time) -> u64 {
        let newest_at_most = match self.record.setup.is_simulated {
            true => self.chain.known_at(at + 1),
            false => self.replayed.batches.partition_point(|it| it.first_sent <= at) as u64 - 1,
        };
        (newest_at_most + 1).saturating_sub(self.record.setup.window)
    }

    /// Whether the ledger had published `batch` before `from`, and must still have had it at `to`.
    pub fn must_have(&self, batch: u64, from: Time, to: Time) -> bool {
        let seen_at = self.chain.seen_at.get(batch as usize);
        seen_at.is_some_and(|&seen_at| seen_at < from && self.record.must_remember(seen_at, to))
    }
}
