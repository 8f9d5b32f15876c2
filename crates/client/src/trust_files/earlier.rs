//! Trust files for earlier batches, and how the newest one limits them.

use rootbook_protocol::{Auditor, BatchNumber, Form, Trust};

/// A trust file that passes no batch after `last_batch`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierTrust {
    pub last_batch: BatchNumber,
    pub trust: Trust,
}

impl EarlierTrust {
    pub fn ending(mut trust: Trust, last_batch: BatchNumber) -> Self {
        for auditor in &mut trust.auditors {
            auditor.last_batch = sooner(auditor.last_batch, Some(last_batch));
        }
        Self { last_batch, trust }
    }

    /// Those of `files` that reach `batch`, oldest first. None believes a key that `newest` has
    /// withdrawn, however old a copy it is.
    pub fn covering(files: &[Self], batch: BatchNumber, newest: &Trust) -> Vec<Self> {
        let reaches = |file: &&Self| file.last_batch >= batch && file.trust.ledger == newest.ledger;
        // A retired key signs for no batch after its end, however far a file reaches.
        let retired =
            newest.auditors.iter().filter(|it| it.form == Form::Open && !it.is_withdrawn());
        let ends = retired.filter_map(|auditor| auditor.last_batch);
        let next_end = ends.filter(|end| *end >= batch).min().unwrap_or(BatchNumber::MAX);
        let limit = |file: &Self| {
            let file = Self::ending(file.trust.clone(), file.last_batch.min(next_end));
            let mut trust = in_light_of(newest, file.trust);
            trust.auditors.retain(|then| newest.auditors.iter().any(|now| now.key == then.key));
            Self { trust, last_batch: file.last_batch }
        };
        let mut files = Vec::from_iter(files.iter().filter(reaches).map(limit));
        files.sort_by_key(|file| file.last_batch);
        files.dedup();
        files
    }
}

/// The last batch of each retired signing key and open auditor. What they signed needs a file that ends there.
pub fn ends_of_keys(trust: &Trust) -> impl Iterator<Item = BatchNumber> {
    let signers = trust.ledger_keys.iter().filter(|known| known.is_retired_signer());
    let auditors = trust.auditors.iter().filter(|it| it.form == Form::Open && !it.is_withdrawn());
    signers.map(|it| it.last_batch).chain(auditors.map(|it| it.last_batch)).flatten()
}

/// Carries into `earlier` what `newest` knows of keys that have leaked, come later or share a name.
pub fn in_light_of(newest: &Trust, mut earlier: Trust) -> Trust {
    // The published file lacks retired signers. Only a file of the same age knows which are stolen.
    if earlier.without_retired_signers().ledger_keys != newest.ledger_keys {
        earlier.ledger_keys.clone_from(&newest.ledger_keys);
    }
    let end_of = |auditor: &Auditor| auditor.last_batch.unwrap_or(BatchNumber::MAX);
    let end = earlier.auditors.iter().map(end_of).max().unwrap_or(BatchNumber::MAX);
    // Nothing dates a statement's signature, so such a key can sign for any batch of the file.
    let may_sign =
        |now: &Auditor| end < BatchNumber::MAX && end <= end_of(now) && !now.is_withdrawn();
    for now in newest.auditors.iter().filter(|now| now.form == Form::Open && may_sign(now)) {
        // A later key signs statements about these batches, and cosigns none of them.
        if earlier.auditors.iter().all(|then| then.key != now.key) {
            let mut signer = Auditor { last_batch: Some(BatchNumber::GENESIS), ..now.clone() };
            signer.postpone_to(BatchNumber::GENESIS + 1);
            earlier.auditors.push(signer);
        }
    }
    for auditor in &mut earlier.auditors {
        auditor.groups.retain(|it| it != Auditor::ENDS_WITH_FILE && it != Auditor::RETIRED);
        let Some(now) = newest.auditors.iter().find(|now| now.key == auditor.key) else { continue };
        auditor.form = now.form;
        auditor.name.clone_from(&now.name);
        auditor.last_batch = sooner(auditor.last_batch, now.last_batch);
        if may_sign(now) {
            auditor.groups.push(Auditor::ENDS_WITH_FILE.into());
        }
    }
    earlier
}

/// Whether `earlier` could be content with cosignatures of `batch` that are too few for `newest`.
pub fn asks_otherwise(earlier: &Trust, newest: &Trust, batch: BatchNumber) -> bool {
    let still_counts = |key| newest.auditors.iter().any(|it| it.key == key && it.counts_at(batch));
    earlier.require != newest.require
        || earlier.auditors.iter().any(|then| then.counts_at(batch) && !still_counts(then.key))
}

fn sooner(one: Option<BatchNumber>, other: Option<BatchNumber>) -> Option<BatchNumber> {
    one.into_iter().chain(other).min()
}
