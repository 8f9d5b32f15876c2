//! Holds a finished run's record against the promises.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_client::submit::{Outcome, Reason};
use rootbook_protocol::{Header, SignedHeader};

use crate::books::{Books, ENTRIES};
use crate::machine::{EPOCH_MS, now};
use crate::record::{Proved, Record, Submit};

/// The published chain, with what each batch did.
pub struct History<'a> {
    record: &'a Record,
    chain: Vec<Header>,
    books: Vec<Books>,
    /// The submit that each batch after genesis applied.
    pub applied: Vec<&'a Submit>,
}

pub fn check(record: &Record, genesis: &Books, window: u64) -> Result<()> {
    ensure!(record.violations.is_empty(), "{}", record.violations.join("; "));
    let history = History::replay(record, genesis)?;
    let History { chain, books, .. } = &history;
    let mut roots = Vec::from_iter(chain.iter().map(|it| (it.batch, it.post_root.to_hex())));
    if let Some(second) = &record.second_header {
        history.result_of(second, now()).context("the second header")?;
        roots.push((second.header.batch, second.header.post_root.to_hex()));
    }
    // The run ends with a second header, which its sender may just have been told of.
    let second = record.second_header.map(|SignedHeader { header, .. }| Outcome::Saved {
        batch: header.batch,
        root: header.post_root,
    });
    let is_first = |submit: &Submit| submit.answers().all(|it| Some(it) != second.as_ref());
    for (index, submit) in record.submits.iter().enumerate().filter(|(_, it)| is_first(it)) {
        history
            .check_answers(submit, &record.submits[..index])
            .with_context(|| format!("{submit:?}"))?;
    }
    for (header, &batch) in &record.cosigned {
        let is_published = chain.get(batch as usize).is_some_and(|it| it.hash() == *header);
        ensure!(is_published, "an auditor cosigned another header for batch {batch}");
    }
    for position in &record.positions {
        ensure!(roots.contains(position), "a node reported another root for batch {}", position.0);
    }
    for &(batch, head) in &record.too_old {
        ensure!(batch + window <= head, "batch {batch} was called too old at {head}");
    }
    record.proofs.iter().try_for_each(|proved| check_proof(proved, record, chain, books))
}

impl<'a> History<'a> {
    pub fn replay(record: &'a Record, genesis: &Books) -> Result<Self> {
        let first = record.headers[&0].0.header;
        ensure!(first.post_root == genesis.root(), "genesis has another root");
        let mut history =
            Self { record, chain: vec![first], books: vec![genesis.clone()], applied: vec![] };
        for (signed, sent_at) in record.headers.values().skip(1) {
            let (submit, books) = history.result_of(signed, *sent_at)?;
            history.chain.push(signed.header);
            history.books.push(books);
            history.applied.push(submit);
        }
        Ok(history)
    }

    /// Each batch must be a whole submit that had been closed, and that nobody was told had failed.
    fn result_of(&self, signed: &SignedHeader, sent_at: Duration) -> Result<(&'a Submit, Books)> {
        let (header, record) = (signed.header, self.record);
        let last = self.chain.len().min(header.batch as usize).saturating_sub(1);
        let before = self.chain[last];
        header.check_follows(&before).with_context(|| format!("batch {}", header.batch))?;
        let of_id = || record.submits.iter().filter(|submit| submit.id == header.id);
        let may_apply = |submit: &&Submit| {
            // A rejection is only as durable as the disks that hold it.
            let is_rejected = submit.answers().any(|it| matches!(it, Outcome::Rejected(_)));
            !(is_rejected && record.must_remember(submit.began_at, submit.answered_at.max(sent_at)))
                && submit.after.is_none_or(|id| id == before.id)
                && submit.closed_at.is_some_and(|at| at <= sent_at)
        };
        let result = |submit: &'a Submit| Some((submit, self.books[last].after(&submit.batch)?));
        // Two submits of an id can give one root. The one that was called saved has the first claim.
        let mut candidates = Vec::from_iter(of_id().filter(may_apply));
        candidates.sort_by_key(|it| !matches!(it.outcome, Outcome::Saved { .. }));
        let mut results = candidates.into_iter().filter_map(result);
        let Some(found) = results.find(|(_, it)| it.root() == header.post_root) else {
            bail!(
                "batch {} is no submit that could apply: {:?}",
                header.batch,
                Vec::from_iter(of_id())
            );
        };
        // The exchange's clock is right. Others can hold a time back, but never put it forward.
        let handed_over = of_id().filter_map(|it| it.closed_at).filter(|&at| at <= sent_at).max();
        let closed_ms = handed_over.map(|at| EPOCH_MS + at.as_millis() as u64);
        let is_in_time = Some(header.time_ms) <= closed_ms.max(Some(before.time_ms));
        ensure!(is_in_time, "batch {} is dated after it closed", header.batch);
        Ok(found)
    }

    /// Whether the ledger must have had that batch when it answered `submit`. After a loss, it must
    /// still if the sender showed it the header.
    fn must_have(&self, batch: u64, submit: &Submit) -> bool {
        self.record.headers.get(&batch).is_some_and(|&(_, sent_at)| {
            let is_kept = self.record.must_remember(sent_at, submit.answered_at);
            sent_at < submit.began_at && is_kept || submit.knew >= batch
        })
    }

    fn check_answers(&self, submit: &Submit, earlier: &[Submit]) -> Result<()> {
        let saved = self.chain.iter().find(|header| header.id == submit.id);
        let applied = saved.map(|header| self.applied[header.batch as usize - 1]);
        let has_saved_rows = applied.is_some_and(|it| it.batch.net() == submit.batch.net());
        for answer in submit.answers() {
            if let Outcome::Saved { batch, root } = *answer {
                let published = saved.map(|header| (header.batch, header.post_root));
                ensure!(published == Some((batch, root)), "the chain has no such batch");
            }
        }
        let mut of_id = earlier.iter().filter(|it| it.id == submit.id);
        let is_forgiven = |batch| self.record.has_lost_most() && !self.must_have(batch, submit);
        let is_binding =
            |it: &Outcome| matches!(*it, Outcome::Saved { batch, .. } if !is_forgiven(batch));
        let was_saved = of_id.clone().flat_map(Submit::answers).any(is_binding);
        match submit.outcome {
            Outcome::Saved { .. } => ensure!(has_saved_rows, "other rows were saved"),
            Outcome::Rejected(Reason::SavedWithOtherRows { batch }) => {
                let is_saved = saved.is_some_and(|header| header.batch == batch);
                ensure!(is_saved && !has_saved_rows, "it has the saved rows, or nothing is saved");
            }
            Outcome::Rejected(reason) => {
                ensure!(!was_saved && self.is_fair(reason, submit), "unfair");
                // A submit that meets a full disk asks for its own outcome.
                let was_asked =
                    |it: &Submit| it.is_asked || it.outcome == Outcome::Rejected(Reason::DiskFull);
                let is_founded = was_asked(submit) || of_id.clone().any(was_asked);
                ensure!(reason != Reason::Fenced || is_founded, "nobody asked for its outcome");
            }
            Outcome::Unknown { .. } => {}
        }
        // `outcome` is asked about an id, so its reason may be that of an earlier submit.
        if let Some(Outcome::Rejected(reason)) = submit.fenced {
            let was_told = |it: &Submit| match it.outcome {
                // The log never says `DiskFull`, so it may hold a reason whose answer was lost.
                Outcome::Rejected(Reason::DiskFull) | Outcome::Unknown { .. } => {
                    self.is_fair(reason, it)
                }
                Outcome::Rejected(told) => told == reason,
                Outcome::Saved { .. } => false,
            };
            ensure!(reason != Reason::DiskFull, "`outcome` gave a reason that no log holds");
            ensure!(self.is_fair(reason, submit) || of_id.any(was_told), "`outcome` was unfair");
        }
        Ok(())
    }

    fn is_fair(&self, reason: Reason, submit: &Submit) -> bool {
        let with_id = |id: u64| self.chain.iter().find(|header| header.id == id);
        match reason {
            Reason::Overdraft { row } => self.chain.iter().any(|before| {
                let books = &self.books[before.batch as usize];
                // Without `after`, it follows a batch that was the newest at some time during it.
                let was_newest = || {
                    let applied = (before.batch as usize).checked_sub(1).map(|at| self.applied[at]);
                    before.id < submit.id
                        && applied.is_none_or(|it| it.began_at <= submit.answered_at)
                        && !self.must_have(before.batch + 1, submit)
                };
                submit.after.map_or_else(was_newest, |after| after == before.id)
                    && books.first_overdraft(&submit.batch) == Some(row as usize)
            }),
            Reason::IdTooLow { last_id } => last_id > submit.id && with_id(last_id).is_some(),
            Reason::NotAfter { after, last_id } => {
                submit.after == Some(after) && after != last_id && with_id(last_id).is_some()
            }
            Reason::AfterRejected { after } => submit.after == Some(after),
            Reason::Fenced | Reason::DiskFull => true,
            _ => false,
        }
    }
}

fn check_proof(proved: &Proved, record: &Record, chain: &[Header], books: &[Books]) -> Result<()> {
    let Proved { asked_at, answered_at, asked_batch, entries, answer } = proved;
    let batch = answer.batch;
    ensure!(asked_batch.is_none_or(|asked| asked == batch), "a proof was for another batch");
    let header = chain.get(batch as usize).context("a proof was under an unpublished root")?;
    let asked: Vec<_> =
        entries.iter().map(|&entry| (ENTRIES[entry].tag, ENTRIES[entry].asset)).collect();
    let holdings =
        answer.verify(&header.post_root, &asked).with_context(|| format!("batch {batch}"))?;
    let owed = entries.iter().map(|&entry| books[batch as usize].amount(entry).into());
    ensure!(holdings.into_iter().eq(owed), "a proof at batch {batch} showed a wrong balance");

    let mut much_later = record.headers.range(batch + 3..).map(|(_, (_, sent_at))| sent_at);
    let is_known = |&sent_at| sent_at < *asked_at && record.must_remember(sent_at, *answered_at);
    let lagged = asked_batch.is_none() && much_later.any(is_known);
    ensure!(answer.stale || !lagged, "batch {batch} was called fresh at {asked_at:?}, 3 behind");
    Ok(())
}
