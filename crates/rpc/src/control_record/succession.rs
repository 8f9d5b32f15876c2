//! Which control record may follow which. Every member must reach the same verdict.

use std::collections::BTreeSet;

use rootbook_protocol::{Auditor, BatchNumber, Digest, LedgerKey, PublicKey, Trust};

use super::past_terms::has_no_laxer_past;
use super::{ControlRecord, HistoryOrder, SignedRecord};
use crate::APPROVER;

/// Why a record cannot come next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlRefusal {
    #[error("it is for another ledger")]
    OtherLedger,
    #[error("it was not made from the record in force, whose successor is number {due}")]
    NotNext { due: u64 },
    #[error("nobody has signed it who may change the cluster")]
    Unsigned,
    #[error("it {weakening}, which needs a second person's signature")]
    NeedsSecondSigner { weakening: Weakening },
    #[error("it leaves too few people to sign the next record")]
    TooFewSigners,
    #[error("its trust file is not valid")]
    InvalidTrust,
    #[error("it lists the new ledger key {key}, so a signing key in force must sign it too")]
    UnendorsedKey { key: PublicKey },
    #[error("it drops the key {key}, or believes that for more than before")]
    UndoesRetirement { key: PublicKey },
    #[error("it admits the revoked key {key}")]
    AdmitsRevokedKey { key: PublicKey },
}

/// A change by which one person could lower what a receipt shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Weakening {
    #[error("lowers a demand")]
    LowersDemand,
    /// Enough auditors of one's own meet any demand.
    #[error("lets a new key cosign, or an old one count for more")]
    AddsCosigner,
    #[error("changes who may sign, or how many must")]
    ChangesSigners,
    #[error("changes the signing key")]
    ChangesSigningKey,
    #[error("loosens the limits on batches")]
    LoosensRules,
    #[error("lets a new key approve batches that break the limits")]
    AddsApprover,
    #[error("lets history be deleted")]
    DestroysHistory,
    #[error("lets links last longer")]
    ProlongsLinks,
}

impl SignedRecord {
    /// Record 0 has no `current`, and vouches only for itself, so the caller must have another reason
    /// to believe it.
    pub fn check_follows(&self, current: Option<&Self>) -> Result<(), ControlRefusal> {
        let before = current.unwrap_or(self);
        let due = current.map_or(0, |it| it.number() + 1);
        let previous = current.map_or(Digest::ZERO, Self::digest);
        if self.record.trust.ledger != before.record.trust.ledger {
            return Err(ControlRefusal::OtherLedger);
        } else if self.number() != due || self.record.previous != previous {
            return Err(ControlRefusal::NotNext { due });
        }
        let authors = self.authors(before).len();
        if authors == 0 {
            return Err(ControlRefusal::Unsigned);
        }
        self.check_alone()?;
        let unmarked = &before.record.unmarked;
        if let Some(&key) = self.record.unmarked.iter().find(|key| !unmarked.contains(key)) {
            return Err(ControlRefusal::UndoesRetirement { key });
        }
        let mut at_best = before.record.trust.clone();
        for auditor in at_best.auditors.iter_mut().filter(|it| unmarked.contains(&it.key)) {
            auditor.groups.push(Auditor::RETIRED.into());
        }
        self.check_succeeds(&at_best)?;
        match self.weakening_of(before).filter(|_| before.record.needs_two && authors < 2) {
            Some(weakening) => Err(ControlRefusal::NeedsSecondSigner { weakening }),
            None => Ok(()),
        }
    }

    /// The names of those who have signed it, as the record `before` it lists them.
    pub fn authors<'a>(&self, before: &'a Self) -> BTreeSet<&'a str> {
        let signers = before.record.signers.iter().filter(|signer| self.is_signed_by(signer.key));
        signers.map(|signer| signer.name.as_str()).collect()
    }

    /// Whether its trust file may take the place of `before`.
    pub fn check_succeeds(&self, before: &Trust) -> Result<(), ControlRefusal> {
        if self.record.trust.ledger != before.ledger {
            return Err(ControlRefusal::OtherLedger);
        } else if let Some(key) = undone_key(before, &self.record.trust) {
            return Err(ControlRefusal::UndoesRetirement { key });
        }
        // Otherwise the thief of an administrator's key could have every node believe his headers.
        match self.new_ledger_key(before) {
            Some(key) if !self.is_endorsed_under(before) => {
                Err(ControlRefusal::UnendorsedKey { key })
            }
            _ => Ok(()),
        }
    }

    /// Whether a signing key that is in force by `before` has signed it, or has handed over to one that has.
    fn is_endorsed_under(&self, before: &Trust) -> bool {
        let mut in_force = before.clone();
        in_force.ledger_keys.retain(|known| known.last_batch.is_none());
        let handover = self.record.handover.filter(|it| in_force.keyring().check(it).is_ok());
        let listed = in_force.ledger_keys.iter().map(|known| known.key);
        listed.chain(handover.map(|it| it.header.next_key)).any(|key| self.is_signed_by(key))
    }

    /// One that `before` lacks, unless it is listed only as withdrawn.
    pub fn new_ledger_key(&self, before: &Trust) -> Option<PublicKey> {
        let keys = self.record.trust.ledger_keys.iter();
        let believed = keys.filter(|now| now.certifies || !now.only_certifies());
        believed.map(|now| now.key).find(|&key| before.ledger_keys.iter().all(|it| it.key != key))
    }

    fn check_alone(&self) -> Result<(), ControlRefusal> {
        let ControlRecord { trust, signers, needs_two, .. } = self.record();
        trust.validate().map_err(|_| ControlRefusal::InvalidTrust)?;
        let people = BTreeSet::from_iter(signers.iter().map(|signer| &signer.name));
        let keys = BTreeSet::from_iter(signers.iter().map(|signer| signer.key));
        if people.len() <= usize::from(*needs_two) || keys.len() < signers.len() {
            return Err(ControlRefusal::TooFewSigners);
        }
        let mut revoked = trust.auditors.iter().filter(|auditor| auditor.is_revoked());
        match revoked.find(|auditor| self.roster.admit(&auditor.key.0).is_some()) {
            Some(&Auditor { key, .. }) => Err(ControlRefusal::AdmitsRevokedKey { key }),
            None => Ok(()),
        }
    }

    fn approver_keys(&self) -> BTreeSet<[u8; 32]> {
        let key = self.roster.named(APPROVER).map(|member| member.key);
        key.into_iter().chain(self.roster.second_key(APPROVER)).collect()
    }

    pub fn weakening_of(&self, before: &Self) -> Option<Weakening> {
        let old = before.record();
        let new = self.record();
        let counts_as_before = |now: &Auditor| {
            old.trust.auditors.iter().any(|was| {
                (was.key, &was.name, was.form) == (now.key, &now.name, now.form)
                    && was.plain_groups() == now.plain_groups()
                    && was.first_batch() <= now.first_batch()
                    && (now.is_withdrawn() || !was.is_withdrawn())
                    && has_no_laxer_past(now, was, &old.trust)
            })
        };
        if new.signers != old.signers || (old.needs_two && !new.needs_two) {
            Some(Weakening::ChangesSigners)
        } else if new.signing_key.is_some() && new.signing_key != old.signing_key {
            Some(Weakening::ChangesSigningKey)
        } else if new.order.is_some_and(HistoryOrder::destroys) {
            Some(Weakening::DestroysHistory)
        } else if new.links_last_ms.unwrap_or(u64::MAX) > old.links_last_ms.unwrap_or(u64::MAX)
            || new.links_ended_ms < old.links_ended_ms
        {
            Some(Weakening::ProlongsLinks)
        } else if old.trust.require.iter().any(|it| new.trust.demand_like(it) < it.at_least) {
            Some(Weakening::LowersDemand)
        } else if !new.trust.auditors.iter().all(counts_as_before)
            || old.needs_two && !self.shows_the_groups_of(before)
        {
            Some(Weakening::AddsCosigner)
        } else if before.rules().is_some_and(|rules| !rules.limits.is_empty())
            && !self.approver_keys().is_subset(&before.approver_keys())
        {
            Some(Weakening::AddsApprover)
        } else {
            let (old, new) = before.rules().zip(self.rules())?;
            old.is_loosened_by(new).then_some(Weakening::LoosensRules)
        }
    }
}

/// A key that `old` lists, and that `new` drops or believes for more.
fn undone_key(old: &Trust, new: &Trust) -> Option<PublicKey> {
    let end = |last_batch: Option<BatchNumber>| last_batch.unwrap_or(BatchNumber::MAX);
    let keeps_ledger_key = |was: &LedgerKey| {
        new.ledger_keys.iter().any(|now| {
            now.key == was.key
                && end(now.last_batch) <= end(was.last_batch)
                && (was.certifies || !now.certifies)
        })
    };
    let keeps_auditor = |was: &Auditor| {
        new.auditors.iter().any(|now| {
            now.key == was.key
                && end(now.last_batch) <= end(was.last_batch)
                && (now.is_withdrawn() || !was.is_withdrawn())
        })
    };
    let ledger_key = old.ledger_keys.iter().find(|was| !keeps_ledger_key(was));
    let auditor = old.auditors.iter().find(|was| !keeps_auditor(was));
    ledger_key.map(|was| was.key).or(auditor.map(|was| was.key))
}
