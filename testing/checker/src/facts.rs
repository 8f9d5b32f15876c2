//! What is worked out from a record before any answer is judged.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::chain::Chain;
use crate::findings::Findings;
use crate::keeping::Keeping;
use crate::record::{Ask, Members, Poll, Record, Span, Time};
use crate::replay::{self, Replayed};

pub struct Facts<'a> {
    pub record: &'a Record,
    pub chain: Chain,
    pub replayed: Replayed<'a>,
    /// Those that are left at the end.
    pub members: &'a Members,
    /// Those of the roster in force.
    pub polls: Vec<&'a Poll>,
    pub keeping: Keeping,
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
        Ok(Self { record, chain, replayed, members, polls, keeping: Keeping::of(record) })
    }

    /// Whether the floor cannot have passed `batch` by the span's end.
    pub fn must_keep(&self, batch: u64, span: Span) -> bool {
        let replayed = self.replayed.batches.get(batch as usize);
        batch >= self.oldest_in_window(span.ended)
            || replayed.is_some_and(|it| self.keeping.retains(it.first_sent, span))
    }

    /// A hold keeps a batch's entries and cosignatures below the floor, but not its delta.
    pub fn must_prove(&self, batch: u64, span: Span) -> bool {
        self.must_keep(batch, span) || self.keeping.held_throughout(span).any(|it| it == batch)
    }

    /// The newest batch that a ledger node had called stored before then.
    pub fn stored_at(&self, at: Time) -> u64 {
        let earlier = self.record.statuses.iter().filter(|status| status.span.ended < at);
        earlier.flat_map(|status| &status.nodes).filter_map(|node| node.stored).max().unwrap_or(0)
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
