//! Keeps an old copy of the cluster folder from becoming the first control record.
//!
//! A cluster of an earlier release has none until its first change, so only the copies of its files can tell.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use rootbook_admin::cluster::{EXCHANGE, ISSUER};
use rootbook_client::folder::SignedRoster;
use rootbook_protocol::{Auditor, BatchNumber, PublicKey, Trust};
use rootbook_rpc::{Roster, SignedRecord};

use crate::Control;
use crate::catching_up::Heard;
use crate::folder::{ROSTER, TRUST};

impl Control {
    /// The members' copies and the one in the roster, by file. One that cannot be read is in force
    /// nowhere, and the next change is what mends it.
    fn copies_of_trust(&self, edition: &SignedRoster, roster: &Roster) -> Vec<(String, Trust)> {
        let names = roster.members().iter().map(|member| member.name.as_str()).chain([ISSUER]);
        let copy = |name: &str| Some((format!("{name}/{TRUST}"), self.folder(name).trust().ok()?));
        let signed = edition.trust().map(|trust| (format!("{EXCHANGE}/{ROSTER}"), trust));
        names.filter(|name| *name != EXCHANGE).filter_map(copy).chain(signed).collect()
    }

    /// Fails if a server would refuse what is derived from the exchange's roster.
    pub(crate) fn require_unrecorded_roster_current(&self, heard: &Heard) -> Result<()> {
        if self.records().newest()?.is_some() {
            return Ok(());
        }
        let own = self.folder(EXCHANGE).signed_roster()?;
        let held = heard.rosters.iter().filter_map(|(name, it)| Some((name, it.as_ref()?)));
        let unknown = Vec::from_iter(held.filter(|(_, it)| !own.follows(it)));
        let Some((_, theirs)) = unknown.first() else { return Ok(()) };
        let holders = Vec::from_iter(unknown.iter().map(|(name, _)| name.as_str())).join(", ");
        ensure!(!theirs.follows(&own), "a later roster has turned up at {holders}: run this again");
        bail!(
            "this copy of the cluster folder is out of date: its roster was not derived from the \
             one at {holders}, and they differ in [{}]. Use the newest copy, or put its \
             roster.toml and trust.json over each one here, and a ledger node's signing keys in \
             offline/, and make this copy's changes again. \
             If it is those nodes that are wrong, stop them, give them {EXCHANGE}/roster.toml, \
             and start them",
            differences(&own.roster, &theirs.roster)
        )
    }

    /// `roster` and `trust` are what is about to be published.
    pub fn require_unrecorded_folder_current(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.require_current_under(&self.folder(EXCHANGE).signed_roster()?, roster, trust)
    }

    /// As if the folder had `edition`. Only that comes from the servers, so only its trust file shows
    /// that the whole folder is old.
    pub fn require_current_under(
        &self,
        edition: &SignedRoster,
        roster: &Roster,
        trust: &Trust,
    ) -> Result<()> {
        if self.records().newest()?.is_some() {
            return Ok(());
        }
        let own = self.trust()?;
        let copies = self.copies_of_trust(edition, roster);
        let lost_key = copies.into_iter().find_map(|(file, copy)| {
            Some(format!("{file} says of the key {}", undone(&copy, trust, roster)?))
        });
        let lost_terms = edition.trust().and_then(|published| {
            let what = changed_terms(&published, &own).filter(|_| published != *trust)?;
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
        if let Some((name, _)) = later {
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

    /// Fails if `edition` has ended a key, and its record is neither here nor among those `at_hand`.
    pub fn require_record_of(
        &self,
        edition: &SignedRoster,
        at_hand: &[SignedRecord],
    ) -> Result<()> {
        let Some(newest) = self.records().newest()? else { return Ok(()) };
        let has_it = |it: &SignedRecord| SignedRoster::of(it).is_ok_and(|it| it.follows(edition));
        if at_hand.iter().chain([&newest]).any(has_it) {
            return Ok(());
        }
        let trust = self.trust()?;
        if let Some(key) = edition.trust().and_then(|it| undone(&it, &trust, &edition.roster)) {
            bail!(
                "this folder's control records lack what a later roster says of the key {key}, so \
                 it is an old copy: use the newest, name a backup that has that record, or first \
                 make each change of keys since this copy again"
            );
        }
        Ok(())
    }

    /// The newest copy in a member's folder, with that member, of those that `own` does not follow.
    fn later_copy(&self, roster: &Roster, own: &SignedRoster) -> Option<(String, SignedRoster)> {
        let names = roster.members().iter().map(|member| &member.name);
        let copies =
            names.filter_map(|name| Some((name.clone(), self.folder(name).signed_roster().ok()?)));
        copies.filter(|(_, copy)| !own.follows(copy)).max_by_key(|(_, copy)| copy.number)
    }
}

/// The names of the members that are not the same in both.
fn differences(one: &Roster, other: &Roster) -> String {
    let names = one.members().iter().chain(other.members()).map(|member| member.name.as_str());
    let names = BTreeSet::from_iter(names.filter(|name| one.named(name) != other.named(name)));
    Vec::from_iter(names).join(", ")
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

/// What `new` changes in which cosignatures a receipt needs. Demands rise and fall, so
/// nothing tells an older one from a newer, and every difference counts.
fn changed_terms(published: &Trust, new: &Trust) -> Option<String> {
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
