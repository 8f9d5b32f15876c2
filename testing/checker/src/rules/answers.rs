//! Every answer to the exchange is true: what is called saved is in the chain, a saved id is never
//! called rejected, and each rejection has the reason that it gives.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use rootbook_workload::Batch;

use super::{limits, polls};
use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Answer, Fault, NEVER, Question, Reason, Span, Submit, Time, Way};
use crate::replay::{Calls, Trial};
use crate::spec::Header;

/// An archive learns that there is room again only when it next tries to write.
const ROOM_NOTICED_US: Time = 10_000_000;
/// How long followers have to copy a fence's date from the leader that raised it.
const DATE_COPIED_US: Time = 1_000_000;

/// One id, and what became of it.
struct Id<'a> {
    facts: &'a Facts<'a>,
    id: u64,
    calls: &'a Calls<'a>,
    header: Option<&'a Header>,
    applied: Option<&'a Submit>,
}

pub fn check(facts: &Facts, findings: &mut Findings) {
    for (&id, calls) in &facts.replayed.by_id {
        let header = facts.chain.header_of_id(id);
        let applied = header.and_then(|it| facts.replayed.batches[it.batch as usize].applied);
        Id { facts, id, calls, header, applied }.check(findings);
    }
}

impl Id<'_> {
    fn check(&self, findings: &mut Findings) {
        let (id, chain) = (self.id, &self.facts.chain);
        let is_outside_chain = |answer: &Answer| matches!(answer, Answer::Saved { batch, root } if chain.may_lack(*batch) || chain.is_fork(*batch, root));
        for (span, answer) in self.calls.answers().filter(|(_, it)| !is_outside_chain(it)) {
            if let Answer::Saved { batch, root } = answer
                && !self.header.is_some_and(|it| it.batch == *batch && it.post_root == **root)
            {
                findings.breach(
                    Rule::SavedBatchLost,
                    span.ended,
                    format!("id {id}, batch {batch}"),
                );
            }
        }
        for question in &self.calls.questions {
            findings.count("outcomes", 1);
            let Some(reason) = question.answer.reason() else { continue };
            let (at, what) = (question.span.began, || format!("`outcome` of id {id}, {reason:?}"));
            if self.was_saved(question.span, 0) {
                findings.breach(Rule::SavedIdCalledRejected, at, what());
            }
            findings.require(Rule::FalseReason, at, what, self.check_question(question, reason));
        }
        for submit in self.calls.submits.iter().filter(|it| !is_outside_chain(&it.answer)) {
            let is_unticketed = submit.attempts.ticket == 0 && submit.attempts.count > 0;
            if is_unticketed && submit.way != Way::BareFile {
                findings.count("submits with ticket 0", 1);
            }
            self.check_submit(submit, findings);
        }
    }

    fn check_submit(&self, submit: &Submit, findings: &mut Findings) {
        let (at, what) = (submit.span.began, || format!("id {}, {:?}", self.id, submit.answer));
        // Among concurrent submits, one that was ended may still hear that its twin was saved.
        let is_ended =
            || submit.way != Way::Library && self.calls.is_ended(submit, at, self.facts.record);
        let is_repeat = self.was_saved(submit.span, submit.knew) || self.follows_saved(submit);
        let rule = match &submit.answer {
            Answer::Saved { .. } if submit.closed_at.is_none() => Rule::UnclosedBatchApplied,
            Answer::Saved { .. } if !self.has_saved_rows(submit) => Rule::SavedWithOtherRows,
            Answer::Saved { .. } if is_ended() => Rule::RejectedBatchApplied,
            Answer::Rejected(_) if is_repeat && self.has_saved_rows(submit) => {
                Rule::SavedIdCalledRejected
            }
            Answer::Rejected(it) if is_repeat && it.code != "saved_with_other_rows" => {
                Rule::FalseReason
            }
            Answer::Rejected(reason) => {
                let verdict = self.check_reason(reason, submit);
                let verdict = verdict.and_then(|()| self.check_cause(reason, submit));
                findings.require(Rule::FalseReason, at, what, verdict);
                return;
            }
            Answer::Unknown if submit.attempts.met_undated_fence => {
                let is_true = self.may_have_lost_date(submit);
                let why = "most ledger nodes knew its fence's date";
                findings.require(Rule::FalseReason, at, what, is_true.then_some(()).context(why));
                return;
            }
            Answer::Saved { .. } | Answer::Unknown => return,
        };
        findings.breach(rule, at, what());
    }

    /// Whether the ledger must have had `batch` all through a call. Even after a loss of disks it
    /// must, if the caller showed it that header.
    fn must_have(&self, batch: u64, span: Span, knew: u64) -> bool {
        self.facts.must_have(batch, span.began, span.ended)
            || (1..=knew.min(self.facts.chain.newest())).contains(&batch)
    }

    fn was_saved(&self, span: Span, knew: u64) -> bool {
        self.header.is_some_and(|header| self.must_have(header.batch, span, knew))
    }

    /// Whether an earlier submit of the id was ever called saved, even after this one was rejected.
    /// Only the simulator's exchange waits for an id's outcome before it closes that id again.
    fn follows_saved(&self, submit: &Submit) -> bool {
        let record = self.facts.record;
        let is_earlier = |call: u64| call < submit.call;
        let told = self.calls.submits.iter().filter(|it| is_earlier(it.call)).map(|it| &it.answer);
        let asked = self.calls.questions.iter().filter(|it| it.about.is_some_and(is_earlier));
        let binds = |answer: &Answer| {
            matches!(*answer, Answer::Saved { batch, .. }
                if record.must_remember(0, NEVER) || self.must_have(batch, submit.span, submit.knew))
        };
        record.setup.is_simulated && told.chain(asked.map(|it| &it.answer)).any(binds)
    }

    /// Two batches are the same if they are of one kind, and have the same net for each entry.
    fn has_saved_rows(&self, submit: &Submit) -> bool {
        let net = |submit: &Submit| {
            let Batch { kind, rows } = &*submit.rows.batch(&self.facts.record.setup.books);
            let mut net = BTreeMap::new();
            rows.iter().for_each(|&(slot, amount)| *net.entry(slot).or_insert(0) += amount);
            ((!rows.is_empty()).then_some(*kind), net)
        };
        self.applied.is_some_and(|it| it.rows == submit.rows || net(it) == net(submit))
    }

    /// `outcome` is asked about an id, so its reason may be that of an earlier submit.
    fn check_question(&self, question: &Question, reason: &Reason) -> Result<()> {
        ensure!(reason.code != "disk_full", "no log holds that reason");
        if question.about.is_none() && !reason.goes_by_books() {
            return self.check_plausible(reason);
        }
        let explains = |it: &&Submit| match &it.answer {
            Answer::Rejected(told) if told == reason => true,
            // The log never says `disk_full`, so it may hold a reason whose answer was lost.
            answer
                if question.about.is_none_or(|about| about == it.call)
                    || *answer == Answer::Unknown
                    || answer.has_code("disk_full") =>
            {
                let span = Span { ended: question.span.ended, ..it.span };
                self.check_reason(reason, &Submit { span, ..(*it).clone() }).is_ok()
            }
            _ => false,
        };
        let mut so_far = self.calls.submits.iter().filter(|submit| match question.about {
            Some(about) => submit.call <= about,
            None => submit.span.began <= question.span.ended,
        });
        ensure!(so_far.any(explains), "it is true of no submit of that id");
        Ok(())
    }

    /// All that can be held against a reason without knowing which submit it is for.
    fn check_plausible(&self, reason: &Reason) -> Result<()> {
        let is_saved = |id| self.facts.chain.may_have_saved(id);
        match reason.code.as_str() {
            "id_too_low" => {
                let is_true = reason.last_id.is_some_and(|last| last > self.id && is_saved(last));
                ensure!(is_true, "no such later id was saved");
            }
            "not_after" => {
                ensure!(reason.last_id.is_some_and(is_saved), "that last id was never saved");
                ensure!(reason.last_id != reason.after, "it does follow the last saved id");
            }
            "saved_with_other_rows" => {
                let is_unseen = reason.batch.is_some_and(|it| self.facts.chain.may_lack(it));
                let is_true = self.header.is_some_and(|it| reason.batch == Some(it.batch));
                ensure!(is_true || is_unseen, "the id was not saved as that batch");
            }
            "overdraft" | "after_rejected" | "fenced" | "disk_full" | "too_much_in" => {}
            _ => bail!("the exchange sends no malformed rows"),
        }
        Ok(())
    }

    /// Whether the reason fits the submit and the chain.
    fn check_reason(&self, reason: &Reason, submit: &Submit) -> Result<()> {
        self.check_plausible(reason)?;
        match reason.code.as_str() {
            "overdraft" => {
                let overdraws =
                    |it: &Trial| reason.row.is_some_and(|row| *it == Trial::Overdraws { row });
                ensure!(self.some_trial(submit, overdraws), "that row does not overdraw")
            }
            "too_much_in" => {
                let adds_that = |trial: &Trial| limits::adds_too_much(trial, reason);
                ensure!(self.some_trial(submit, adds_that), "the batch adds another amount");
                limits::check_rejection(self.facts.record, submit, reason)?;
            }
            "not_after" | "after_rejected" => {
                ensure!(submit.after.is_some() && reason.after == submit.after, "another `after`");
            }
            "saved_with_other_rows" => {
                ensure!(!self.has_saved_rows(submit), "these are the rows that were saved");
                let is_rival =
                    |it: &&Submit| it.span.began <= submit.span.ended && self.has_saved_rows(it);
                let is_known = self.header.is_some();
                ensure!(
                    !is_known || self.calls.submits.iter().any(is_rival),
                    "no other rows had been sent"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether it does that to the books as of a batch that it may have followed.
    fn some_trial(&self, submit: &Submit, fits: impl Fn(&Trial) -> bool) -> bool {
        let Facts { chain, replayed, .. } = self.facts;
        // Without `after`, it follows a batch that was the newest at some time during it.
        let was_newest = |batch: u64| {
            let applied = replayed.batches[batch as usize].applied;
            chain.headers[batch as usize].id < submit.id
                && applied.is_none_or(|it| it.span.began <= submit.span.ended)
                && !self.must_have(batch + 1, submit.span, submit.knew)
        };
        let mut trials = replayed.trials.range((submit.call, 0)..=(submit.call, u64::MAX));
        let is_unseen = |after| chain.header_of_id(after).is_none() && chain.may_have_saved(after);
        submit.after.is_some_and(is_unseen)
            || trials.any(|(&(_, batch), trial)| {
                fits(trial) && (submit.after.is_some() || was_newest(batch))
            })
    }

    /// Whether anything that the exchange did can have caused the rejection.
    fn check_cause(&self, reason: &Reason, submit: &Submit) -> Result<()> {
        if reason.code == "disk_full" {
            ensure!(self.may_have_met_full_disk(submit), "no ledger node's disk was full");
        }
        if submit.way == Way::Library {
            let is_true = reason.code != "fenced" || self.met_a_fence(submit);
            ensure!(is_true, "no `outcome` or rejection came after it began");
            return Ok(());
        }
        let is_in_turn = submit.after.is_some_and(|it| self.facts.chain.header_of_id(it).is_some());
        match reason.code.as_str() {
            "id_too_low" => bail!("no later id had been sent"),
            "not_after" => ensure!(!is_in_turn, "it does follow the last saved id"),
            "after_rejected" => ensure!(submit.follows_rejected, "it follows no rejection"),
            "fenced" => {
                ensure!(self.may_be_fenced(submit), "with ticket {}", submit.attempts.ticket)
            }
            _ => {}
        }
        Ok(())
    }

    fn may_have_met_full_disk(&self, submit: &Submit) -> bool {
        let (record, Span { began, ended }) = (self.facts.record, submit.span);
        let fills = |it: &Fault| {
            ["full-disk", "failing-disk"].iter().any(|kind| it.kind.starts_with(kind))
                && it.nodes.iter().any(|node| node.starts_with("ledger"))
                && it.span.began <= ended
                && it.span.ended.saturating_add(ROOM_NOTICED_US) >= began
        };
        !record.has_every_fault() || record.faults.iter().any(fills)
    }

    /// Whether an `outcome`, or another submit's rejection, can have come while `submit` ran. A call
    /// that was never answered may arrive at any time.
    fn met_a_fence(&self, submit: &Submit) -> bool {
        let Span { began, ended } = submit.span;
        let is_late = |span: Span, answer: &Answer| answer.is_rejected() && span.ended > began;
        let mut questions = self.calls.questions.iter().filter(|it| it.span.began <= ended);
        let was_asked = questions.clone().next().is_some();
        let others = self.calls.submits.iter().filter(|it| it.call != submit.call);
        let mut others = others.filter(|it| it.closed_at.is_some() && it.span.began <= ended);
        questions.any(|it| is_late(it.span, &it.answer) || it.answer == Answer::Unknown)
            || others.any(|it| match it.answer {
                Answer::Unknown => was_asked || self.gave_cause_to_reject(it),
                _ => is_late(it.span, &it.answer),
            })
    }

    /// A sound submit that comes in turn raises no fence, unless a full disk makes it ask `outcome`.
    fn gave_cause_to_reject(&self, submit: &Submit) -> bool {
        let Facts { chain, replayed, .. } = self.facts;
        let may_be_out_of_turn = |after: u64| {
            let is_passed = |it: &Header| self.must_have(it.batch + 1, submit.span, submit.knew);
            let has_failed = |it: &Calls| it.answers().any(|(_, answer)| !answer.is_saved());
            chain.header_of_id(after).is_none_or(is_passed)
                || replayed.by_id.get(&after).is_some_and(has_failed)
        };
        submit.is_faulty
            || submit.after.is_some_and(may_be_out_of_turn)
            || self.may_have_met_full_disk(submit)
    }

    /// The same for a recorder that speaks to the ledger itself, and so knows which submits were sound.
    fn may_be_fenced(&self, submit: &Submit) -> bool {
        let Span { began, ended } = submit.span;
        let mut questions = self.calls.questions.iter().filter(|it| it.span.began < ended);
        let record = self.facts.record;
        if questions.clone().any(|it| it.span.ended > began)
            || record.was_restored_during(submit.span)
        {
            return true;
        }
        let was_asked = questions.next().is_some();
        let mut earlier = self.calls.submits.iter().filter(|it| it.span.began < began);
        if submit.way == Way::BareFile {
            // Its ticket is older than any restore.
            let is_restored = record.was_restored_during(Span { began: 0, ended });
            return was_asked
                || is_restored
                || earlier.any(|it| it.is_faulty || it.answer.is_rejected());
        }
        // One that was given up may be rejected unheard, after this one began.
        earlier.any(|it| {
            it.closed_at.is_some() && it.answer == Answer::Unknown && (it.is_faulty || was_asked)
        })
    }

    /// A fence's date is lost only if its leader goes before the others have copied it, or if most
    /// of those then restart or are cut off.
    fn may_have_lost_date(&self, submit: &Submit) -> bool {
        let (polls, ended) = (&self.facts.polls, submit.span.ended);
        let most_left =
            |began| !polls::most_stayed(polls, Span { began, ended }, submit.attempts.term);
        let mut questions = self.calls.questions.iter().filter(|it| it.span.began < ended);
        // An id that nobody asked about has the fence that stands for those crowded out.
        most_left(submit.span.began)
            || questions.any(|&&Question { span: Span { began, ended }, .. }| {
                let copying = Span { began, ended: ended.saturating_add(DATE_COPIED_US) };
                !polls::were_calm(polls, copying) || most_left(began)
            })
    }
}
