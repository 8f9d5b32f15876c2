//! Every batch is the whole of one submit, and every outcome that a client was told is true.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::books::{Batch, Books, Inputs};
use crate::chain::Chain;
use crate::history::{Call, History, Sent};
use crate::record::{Hex, Outcome};
use crate::report::{Findings, Promise};
use crate::signed::Header;

struct Replay<'a, I> {
    inputs: &'a I,
    chain: &'a Chain,
    calls_by_id: BTreeMap<u64, Vec<&'a Call>>,
    batches_by_id: BTreeMap<u64, u64>,
    /// The digest of each saved id's rows.
    saved_rows: BTreeMap<u64, &'a Hex>,
}

/// Gives the number of rows in all saved batches.
pub fn check(
    history: &History,
    chain: &Chain,
    inputs: &impl Inputs,
    findings: &mut Findings,
) -> Result<u64> {
    let (mut calls_by_id, mut overdrafts) = (BTreeMap::new(), BTreeMap::new());
    for call in &history.calls {
        calls_by_id.entry(call.id).or_insert_with(Vec::new).push(call);
        if let (Some(sent), Outcome::Rejected(reason)) = (&call.sent, &call.outcome)
            && reason.code == "overdraft"
        {
            overdrafts.entry(sent.after).or_insert_with(Vec::new).push((call, sent, reason.row));
        }
    }
    let (batches_by_id, saved_rows) = (chain.batches_by_id(), BTreeMap::new());
    let mut replay = Replay { inputs, chain, calls_by_id, batches_by_id, saved_rows };
    let (mut books, mut rows) = (Books::at_genesis(inputs), 0);
    for (header, &seen_at) in chain.headers.iter().zip(&chain.seen_at) {
        if header.batch > 0 {
            rows += replay.apply(header, &mut books, findings)?;
        }
        if books.root() != header.post_root {
            findings.add(Promise::OneRoot, seen_at, "wrong root", || {
                format!("batch {} (id {}) is not the result of any submit", header.batch, header.id)
            });
            break;
        }
        for (call, sent, row) in overdrafts.remove(&header.id).unwrap_or_default() {
            let expected = books.judge(&replay.rows(sent)?).err();
            if expected != row {
                findings.add(Promise::Saved, call.ended_at, "false overdraft", || {
                    format!("id {} was rejected for row {row:?}, not {expected:?}", call.id)
                });
            }
        }
    }
    for call in &history.calls {
        if let Err((rule, detail)) = replay.check_outcome(call) {
            findings.add(Promise::Saved, call.ended_at, rule, || {
                format!("id {} got {:?}{detail}", call.id, call.outcome)
            });
        }
    }
    Ok(rows)
}

impl<'a, I: Inputs> Replay<'a, I> {
    fn rows(&self, sent: &Sent) -> Result<Batch> {
        let batch = self.inputs.batch(&sent.recipe);
        ensure!(batch.digest()[..] == sent.digest.0, "the record's seeds now give other rows");
        Ok(batch)
    }

    fn calls(&self, id: u64) -> impl Iterator<Item = &'a Call> {
        self.calls_by_id.get(&id).into_iter().flatten().copied()
    }

    /// Applies the submit that gives the header's root, if one does, and counts its rows.
    fn apply(
        &mut self,
        header: &Header,
        books: &mut Books<I>,
        findings: &mut Findings,
    ) -> Result<u64> {
        let before = &self.chain.headers[header.batch as usize - 1];
        let seen_at = self.chain.seen_at[header.batch as usize];
        let submits = self.calls(header.id).filter(|call| call.began_at <= seen_at);
        let standing = |call: &'a Call| {
            Some((call.closing_at > seen_at, self.is_ended(call), call.sent.as_ref()?))
        };
        let mut submits: Vec<_> = submits.filter_map(standing).collect();
        submits.sort_by_key(|&(is_open, is_ended, it)| (is_open, is_ended, it.after != before.id));
        for (is_open, is_ended, sent) in submits {
            let batch = self.rows(sent)?;
            let Ok(writes) = books.judge(&batch) else { continue };
            let undo = books.write(&writes);
            if books.root() != header.post_root {
                books.write(&undo);
                continue;
            }
            let place = || format!("batch {} (id {})", header.batch, header.id);
            if is_open {
                findings.add(Promise::Saved, seen_at, "unclosed batch applied", place);
            } else if is_ended {
                findings.add(Promise::Saved, seen_at, "rejected batch applied", place);
            } else if sent.after != before.id {
                findings.add(Promise::Saved, seen_at, "batch applied out of turn", place);
            }
            self.saved_rows.insert(header.id, &sent.digest);
            return Ok(batch.rows.len() as u64);
        }
        Ok(0)
    }

    /// Whether the exchange was told that this submit can never apply.
    fn is_ended(&self, submit: &Call) -> bool {
        let is_rejected = |call: &Call| matches!(call.outcome, Outcome::Rejected(_));
        let since = submit.under_way_at.min(submit.ended_at);
        let asked_later = |call: &&Call| call.sent.is_none() && call.began_at > since;
        is_rejected(submit) || self.calls(submit.id).filter(asked_later).any(is_rejected)
    }

    /// Whether anybody had seen the id saved before the call began.
    fn was_saved_before(&self, call: &Call) -> bool {
        let told =
            |it: &Call| matches!(it.outcome, Outcome::Saved { .. }) && it.ended_at < call.began_at;
        let seen = |&batch: &u64| self.chain.seen_at[batch as usize] < call.began_at;
        self.calls(call.id).any(told) || self.batches_by_id.get(&call.id).is_some_and(seen)
    }

    fn check_outcome(&self, call: &Call) -> Result<(), (&'static str, String)> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err((rule, String::new())) };
        let saved_rows = self.saved_rows.get(&call.id);
        let has_saved_rows =
            call.sent.as_ref().zip(saved_rows).map(|(it, rows)| it.digest == **rows);
        match &call.outcome {
            Outcome::Unknown { .. } => Ok(()),
            Outcome::Saved { batch, root } => {
                if self.chain.refutes(*batch, |it| (it.id, it.post_root) == (call.id, *root)) {
                    let id = self.chain.get(*batch).map(|header| header.id);
                    return Err((
                        "saved batch lost",
                        format!(", but that batch has the id {id:?}"),
                    ));
                }
                require(has_saved_rows != Some(false), "saved with other rows")
            }
            Outcome::Rejected(reason) => {
                let is_resent = call.sent.is_none() || has_saved_rows == Some(true);
                require(!(is_resent && self.was_saved_before(call)), "saved id called rejected")?;
                let later_id = self.batches_by_id.range(call.id + 1..).next();
                let is_true = match reason.code.as_str() {
                    "saved_with_other_rows" => {
                        self.batches_by_id.contains_key(&call.id) && has_saved_rows != Some(true)
                    }
                    "id_too_low" => later_id.is_some(),
                    "overdraft" => call
                        .sent
                        .as_ref()
                        .is_none_or(|sent| self.batches_by_id.contains_key(&sent.after)),
                    "not_after" | "after_rejected" | "fenced" | "disk_full" => true,
                    // The exchange sends no malformed rows.
                    _ => false,
                };
                require(is_true, "false reason")
            }
        }
    }
}
