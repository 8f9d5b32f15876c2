//! Keeps a trust file or roster that was put back from an old copy from being handed to everybody.

use std::fs::File;

use anyhow::{Result, bail};
use rootbook_admin::cluster::{EXCHANGE, ISSUER};
use rootbook_admin::requirements::general_requirement;
use rootbook_client::folder::SignedRoster;
use rootbook_protocol::{Auditor, BatchNumber, PublicKey, Trust};
use rootbook_rpc::Roster;

use crate::Control;
use crate::folder::{ROSTER, TRUST};

impl Control {
    /// The members' copies and the one in the roster, by file. One that cannot be read is in force
    /// nowhere, and the next change is what mends it.
    pub(crate) fn copies_of_trust(&self, roster: &Roster) -> Vec<(String, Trust)> {
        self.copies_of_trust_under(self.folder(EXCHANGE).signed_roster().ok().as_ref(), roster)
    }

    fn copies_of_trust_under(
        &self,
        edition: Option<&SignedRoster>,
        roster: &Roster,
    ) -> Vec<(String, Trust)> {
        let names = roster.members().iter().map(|member| member.name.as_str()).chain([ISSUER]);
        let copy = |name: &str| Some((format!("{name}/{TRUST}"), self.folder(name).trust().ok()?));
        let signed = edition
            .and_then(SignedRoster::trust)
            .map(|trust| (format!("{EXCHANGE}/{ROSTER}"), trust));
        names.filter(|name| *name != EXCHANGE).filter_map(copy).chain(signed).collect()
    }

    /// For a change that writes keys or folders before it publishes, and must be refused first.
    pub(crate) fn lock_if_up_to_date(&self) -> Result<File> {
        let alone = self.lock()?;
        self.require_up_to_date(&self.roster()?, &self.trust()?).map(|()| alone)
    }

    pub fn require_up_to_date(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.require_up_to_date_but_for(roster, trust, None)
    }

    /// `require` is the number of cosigners that the operator has just asked for.
    pub(super) fn require_up_to_date_but_for(
        &self,
        roster: &Roster,
        trust: &Trust,
        require: Option<usize>,
    ) -> Result<()> {
        self.require_up_to_date_under(
            &self.folder(EXCHANGE).signed_roster()?,
            roster,
            trust,
            require,
        )
    }

    /// As if the folder had `edition`. Only that comes from the servers, so only its trust file shows
    /// that the whole folder is old.
    pub fn require_up_to_date_under(
        &self,
        edition: &SignedRoster,
        roster: &Roster,
        trust: &Trust,
        require: Option<usize>,
    ) -> Result<()> {
        let copies = self.copies_of_trust_under(Some(edition), roster);
        let lost_key = copies.into_iter().find_map(|(file, copy)| {
            Some(format!("{file} says of the key {}", undone(&copy, trust, roster)?))
        });
        let lost_terms = edition.trust().and_then(|published| {
            let what = changed_terms(published, trust, require)?;
            Some(format!("{EXCHANGE}/{ROSTER} says of {what}"))
        });
        if let Some(lost) = lost_key.or(lost_terms) {
            bail!(
                "trust.json lacks what {lost}, so it is an old copy: put the newest in its place, \
                 or repeat the command that was cut short. If you edited it on purpose, copy it \
                 over each subfolder's trust.json, and delete the line `# trust file` from \
                 {EXCHANGE}/{ROSTER}"
            );
        }
        let later = self.later_copy(roster, edition);
        if let Some((name, _)) = later.filter(|(_, copy)| copy.roster != *roster) {
            bail!(
                "{name}/roster.toml has a change that {EXCHANGE}/roster.toml lacks, so that is an old \
                 copy: put the newest in the place of both"
            );
        }
        let mut revoked = trust.auditors.iter().filter(|auditor| auditor.last_batch.is_some());
        if let Some(Auditor { name, key, .. }) =
            revoked.find(|it| roster.admit(&it.key.0).is_some())
        {
            bail!(
                "{EXCHANGE}/roster.toml admits a key that is revoked, so it is an old copy: put the \
                 newest in its place, or repeat `auditor revoke --name {name} --key {key}`"
            );
        }
        Ok(())
    }
}

/// A key whose listing, ending or merging under one name is in `old`, and would be lost with `new`.
fn undone(old: &Trust, new: &Trust, roster: &Roster) -> Option<PublicKey> {
    let end = |last_batch: Option<BatchNumber>| last_batch.unwrap_or(BatchNumber::MAX);
    let ledger_key = old.ledger_keys.iter().find(|was| {
        new.ledger_keys.iter().find(|now| now.key == was.key).is_none_or(|now| {
            now.certifies && !was.certifies || end(now.last_batch) > end(was.last_batch)
        })
    });
    let now = |was: &Auditor| new.auditors.iter().find(|now| now.key == was.key);
    let auditor = old.auditors.iter().find(|was| match now(was) {
        Some(listed) => {
            let namesakes = old.auditors.iter().filter(|other| other.name == was.name);
            end(listed.last_batch) > end(was.last_batch)
                || was.is_withdrawn() && !listed.is_withdrawn()
                || namesakes.filter_map(now).any(|other| other.name != listed.name)
        }
        None => roster.admit(&was.key.0).is_some(),
    });
    ledger_key.map(|was| was.key).or(auditor.map(|was| was.key))
}

/// What `new` changes, unasked, in which cosignatures a receipt needs. Demands rise and fall, so
/// nothing tells an older one from a newer, and every difference counts.
fn changed_terms(mut published: Trust, new: &Trust, require: Option<usize>) -> Option<String> {
    if let (Some(general), Some(at_least)) = (general_requirement(&mut published), require) {
        general.at_least = at_least;
    }
    if published.require != new.require {
        return Some("the cosigners that a receipt needs".into());
    }
    // Old receipts rest on a revoked auditor too.
    let is_kept = |was: &&Auditor| {
        new.auditors.iter().any(|now| {
            now.key == was.key
                && now.plain_groups() == was.plain_groups()
                && now.first_batch() >= was.first_batch()
        })
    };
    let changed = published.auditors.iter().find(|was| !is_kept(was))?;
    Some(format!("the auditor {}", changed.name))
}
