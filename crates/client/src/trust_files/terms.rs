//! The newest trust file records on what terms earlier batches were cosigned.
//!
//! So a member can make the earlier files again, and believes no copy that others could have written.

use rootbook_protocol::{Auditor, BatchNumber, EarlierTerm, Trust};

use super::earlier::{EarlierTrust, ends_of_keys};

/// Records in `newest` who counted in `file` and how many were needed, if `newest` asks for more.
pub fn note_earlier_terms(newest: &mut Trust, file: &EarlierTrust) {
    let first = |auditor: &Auditor| auditor.first_batch().unwrap_or(BatchNumber::GENESIS);
    let counted = file.trust.auditors.iter().filter(|then| then.counts_at(first(then)));
    let mut counted = Vec::from_iter(counted.map(|then| (then.key, first(then))));
    if newest.require.iter().all(|one| one.at_least <= file.trust.demand_like(one))
        && counted.iter().all(|&(key, first)| newest.first_batch_of(key) <= first)
    {
        return;
    }
    let last = file.last_batch;
    // Only an auditor can carry the record, so one gets a term of no batches.
    if counted.is_empty() {
        counted.extend(newest.auditors.first().map(|it| (it.key, last.saturating_add(1))));
    }
    for now in &mut newest.auditors {
        let Some(&(_, first)) = counted.iter().find(|(key, _)| *key == now.key) else { continue };
        let group = EarlierTerm { first, last, require: file.trust.require.clone() }.to_string();
        if !now.groups.contains(&group) {
            now.groups.push(group);
        }
    }
}

/// One for each set of earlier terms, each retired signing key and each retired open auditor.
pub(super) fn files_implied_by(own: &Trust) -> Vec<EarlierTrust> {
    let of_keys = ends_of_keys(own).map(|end| EarlierTrust::ending(own.clone(), end));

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
            first.inspect(|first| auditor.begin_at(*first)).is_some()
        });
        EarlierTrust::ending(Trust { require, ..trust }, last)
    };
    of_keys.chain(terms.into_iter().map(on_terms)).collect()
}
