//! Shutting keys out while the anchor is away.
//!
//! Only the anchor puts a record in the chain. But a stolen key cannot wait for it, so members go by
//! what such a record takes away. That needs no order: any number of these add up alike, over any chain.

use rootbook_protocol::{Auditor, LedgerKey, Trust};

use super::{ControlRecord, SignedRecord, Weakening};

/// A record that the anchor has yet to order, with what it takes away from the one before it.
#[derive(Clone, Debug)]
pub struct ShutOut {
    pub record: SignedRecord,
    /// Of members.
    pub keys: Vec<[u8; 32]>,
    /// Each entry as it is afterwards.
    ledger_keys: Vec<LedgerKey>,
    auditors: Vec<Auditor>,
}

impl ShutOut {
    /// `None` if it shuts no key out, or does anything that must not be lost to a rival.
    pub fn of(record: &SignedRecord, before: &SignedRecord) -> Option<Self> {
        let old = before.record();
        let new = record.record();
        let ends_anew = |now: &&Auditor| {
            let end = |it: &Auditor| (it.key, it.last_batch, it.is_withdrawn());
            now.is_revoked() && old.trust.auditors.iter().all(|was| end(was) != end(now))
        };
        let is_changed = |now: &&LedgerKey| !old.trust.ledger_keys.contains(now);
        let shut_out = Self {
            record: record.clone(),
            keys: record.roster().keys_dropped_from(before.roster())?,
            ledger_keys: new.trust.ledger_keys.iter().filter(is_changed).copied().collect(),
            auditors: new.trust.auditors.iter().filter(ends_anew).cloned().collect(),
        };
        let is_no_weaker = match record.weakening_of(before) {
            // The auditors that are left may be too few for the old demand.
            Some(Weakening::LowersDemand) => !shut_out.auditors.is_empty(),
            weakening => weakening.is_none(),
        };
        // Whatever else a record has, or gets in a later version, must be as before.
        let allowed = ControlRecord {
            version: new.version,
            number: new.number,
            previous: new.previous,
            time_ms: new.time_ms,
            roster_file: new.roster_file.clone(),
            trust: new.trust.clone(),
            other_groups: new.other_groups.clone(),
            then_revokes: None,
            unmarked: new.unmarked.clone(),
            handover: new.handover,
            order: None,
            rules: new.rules,
            ..old.clone()
        };
        let does_no_more = *new == allowed
            && is_no_weaker
            && new.trust.require.iter().all(|it| it.at_least <= old.trust.demand_like(it))
            && new.trust.auditors.len() == old.trust.auditors.len()
            && record.new_ledger_key(&old.trust).is_none()
            && record.rules() == before.rules();
        (does_no_more && !shut_out.is_made_by(before)).then_some(shut_out)
    }

    /// Whether `record` has all of it.
    pub fn is_made_by(&self, record: &SignedRecord) -> bool {
        let mut trust = record.record().trust.clone();
        self.end_keys_in(&mut trust);
        trust == record.record().trust
            && self.keys.iter().all(|key| record.roster().admit(key).is_none())
    }

    /// It never believes a key for more than `trust` did.
    pub fn end_keys_in(&self, trust: &mut Trust) {
        for ended in &self.ledger_keys {
            match trust.ledger_keys.iter_mut().find(|it| it.key == ended.key) {
                Some(listed) => {
                    listed.last_batch = listed.last_batch.into_iter().chain(ended.last_batch).min();
                    listed.certifies &= ended.certifies;
                }
                None => trust.ledger_keys.push(*ended),
            }
        }
        for ended in &self.auditors {
            for listed in trust.auditors.iter_mut().filter(|it| it.key == ended.key) {
                if ended.is_withdrawn() {
                    listed.groups.retain(|group| group != Auditor::RETIRED);
                } else if !listed.is_revoked() {
                    listed.groups.push(Auditor::RETIRED.into());
                }
                listed.last_batch = listed.last_batch.into_iter().chain(ended.last_batch).min();
            }
        }
    }
}
