//! The newest trust file records on what terms earlier batches were cosigned.
//!
//! So a member can make the earlier files again, and believes no copy that others could have written.

use rootbook_protocol::{Auditor, BatchNumber, EarlierTerm, Trust};

use super::earlier::{EarlierTrust, ends_of_keys};

/// Whether cosignatures that are enough for `old` may be too few for `new`, other than by a key's end.
pub fn asks_more(new: &Trust, old: &Trust) -> bool {
    new.require.iter().any(|one| one.at_least > old.demand_like(one))
        || counted_in(old).any(|(then, first)| {
            let mut now = new.auditors.iter().filter(|now| now.key == then.key);
            new.first_batch_of(then.key) > first
                || now.any(|now| !lost_groups(then, now).is_empty())
        })
}

/// Those that count for any batch, each with its first.
fn counted_in(trust: &Trust) -> impl Iterator<Item = (&Auditor, BatchNumber)> {
    let all =
        trust.auditors.iter().map(|it| (it, it.first_batch().unwrap_or(BatchNumber::GENESIS)));
    all.filter(|(auditor, first)| auditor.counts_at(*first))
}

fn lost_groups(then: &Auditor, now: &Auditor) -> Vec<String> {
    let mut lost = then.plain_groups();
    lost.retain(|group| !now.groups.contains(group) && group != Auditor::ENDS_WITH_FILE);
    lost
}

/// Records in `newest` who counted in `file`, in which groups, and how many were needed, if `newest` asks for more.
pub fn note_earlier_terms(newest: &mut Trust, file: &EarlierTrust) {
    if !asks_more(newest, &file.trust) {
        return;
    }
    let last = file.last_batch;
    let term = |first| EarlierTerm { first, last, require: file.trust.require.clone() };
    for (then, first) in counted_in(&file.trust) {
        for now in newest.auditors.iter_mut().filter(|now| now.key == then.key) {
            now.note_term(&term(first));
            lost_groups(then, now).iter().for_each(|group| now.note_left(group, last));
        }
    }
    // Only an auditor can carry the record, so one gets a term of no batches.
    if counted_in(&file.trust).next().is_none()
        && let Some(carrier) = newest.auditors.first_mut()
    {
        carrier.note_term(&term(last.saturating_add(1)));
    }
}

/// Where each of its earlier terms ends.
pub fn ends_of_terms(trust: &Trust) -> impl Iterator<Item = BatchNumber> {
    trust.auditors.iter().flat_map(Auditor::earlier_terms).map(|term| term.last)
}

/// Sees that no earlier term passes a batch after `newest`, which the ledger has said is its last.
pub fn end_earlier_terms(trust: &mut Trust, newest: BatchNumber) {
    trust.auditors.iter_mut().for_each(|it| it.move_past_ends(|last| Some(last.min(newest))));
}

/// One for each set of earlier terms, each retired signing key and each retired open auditor.
pub(super) fn files_implied_by(own: &Trust) -> Vec<EarlierTrust> {
    let of_keys = ends_of_keys(own).map(|end| EarlierTrust::ending(own.clone(), end));
    of_keys.chain(files_of_terms(own)).collect()
}

/// One for each set of earlier terms.
pub fn files_of_terms(own: &Trust) -> Vec<EarlierTrust> {
    let mut terms = Vec::new();
    for EarlierTerm { last, require, .. } in own.auditors.iter().flat_map(Auditor::earlier_terms) {
        let of_one_file = (last, require);
        if !terms.contains(&of_one_file) {
            terms.push(of_one_file);
        }
    }
    let on_terms = |(last, require)| {
        let mut trust = own.clone();
        trust.auditors.retain_mut(|auditor| {
            let terms =
                auditor.earlier_terms().filter(|it| it.last == last && it.require == require);
            let first = terms.map(|term| term.first).min();
            let left = auditor.left_groups().filter(|(_, until)| *until >= last);
            for group in Vec::from_iter(left.map(|(group, _)| group.to_owned())) {
                auditor.add_group(group);
            }
            first.inspect(|first| auditor.begin_at(*first)).is_some()
        });
        EarlierTrust::ending(Trust { require, ..trust }, last)
    };
    terms.into_iter().map(on_terms).collect()
}
