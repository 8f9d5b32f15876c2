//! What a record may say of the terms on which earlier batches were cosigned.
//!
//! To note that the terms in force have ended weakens nothing, so one person may. `journal/past-terms.md`
//! has the design.

use rootbook_protocol::{Auditor, Digest, EarlierTerm, Trust};

use super::{ControlRecord, SignedRecord, UnreadableRecord};
use crate::BatchRules;

impl SignedRecord {
    /// [`Self::new`], in a form that members of 0.4.0 take with no more signatures than later ones do.
    pub fn after(
        before: Option<&Self>,
        record: ControlRecord,
        rules: BatchRules,
        salt: Digest,
    ) -> Result<Self, UnreadableRecord> {
        if let Some(before) = before.filter(|it| it.record.needs_two) {
            let shown = before.record().clone().with_groups_swapped().trust;
            let alone = record.clone().showing(|now| {
                let was = shown.auditors.iter().find(|was| was.key == now.key);
                was.into_iter().for_each(|was| now.set_past_groups(was.past_groups()));
            });
            let alone = Self::new(alone, rules.clone(), salt)?;
            if alone.weakening_of(before).is_none() {
                return Ok(alone);
            }
        }
        // Those members could not be told where an open term ends.
        let closed = |last| (last != EarlierTerm::OPEN).then_some(last);
        Self::new(record.showing(|now| now.move_past_ends(closed)), rules, salt)
    }

    /// Whether a member of 0.4.0 finds the groups of each auditor that `before` lists as they were.
    pub(super) fn shows_the_groups_of(&self, before: &Self) -> bool {
        let [new, old] = [self, before].map(|it| it.record().clone().with_groups_swapped().trust);
        old.auditors.iter().all(|was| {
            new.auditors.iter().filter(|now| now.key == was.key).all(|now| {
                now.plain_groups() == was.plain_groups()
                    && now.earlier_terms().eq(was.earlier_terms())
                    && now.left_groups().eq(was.left_groups())
            })
        })
    }
}

impl ControlRecord {
    fn showing(mut self, edit: impl Fn(&mut Auditor)) -> Self {
        let other = |auditor: &Auditor| {
            let mut shown = auditor.clone();
            edit(&mut shown);
            (shown != *auditor).then_some((shown.key, shown.groups))
        };
        self.other_groups = self.trust.auditors.iter().filter_map(other).collect();
        self
    }

    pub(super) fn with_groups_swapped(mut self) -> Self {
        for (key, groups) in &mut self.other_groups {
            if let Some(auditor) = self.trust.auditors.iter_mut().find(|it| it.key == *key) {
                std::mem::swap(&mut auditor.groups, groups);
            }
        }
        self
    }
}

/// Whether `now` claims only a past that its entry `was` has, or the terms that `old` has in force.
pub(super) fn has_no_laxer_past(now: &Auditor, was: &Auditor, old: &Trust) -> bool {
    let was_counted = |term: EarlierTerm| {
        let covers = |it: EarlierTerm| {
            it.require == term.require && it.first <= term.first && it.last >= term.last
        };
        term.require == old.require && was.first_batch() <= Some(term.first)
            || was.earlier_terms().any(covers)
    };
    let was_in =
        |(group, last)| was.left_groups().any(|(left, until)| left == group && until >= last);
    now.earlier_terms().all(was_counted) && now.left_groups().all(was_in)
}
