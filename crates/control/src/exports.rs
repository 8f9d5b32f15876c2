//! The files that follow from the newest control record, in each folder that is in reach.
//!
//! A member elsewhere writes its own, when it [gets the record](crate::membership).

use std::fs::File;

use anyhow::{Result, ensure};
use rootbook_admin::cluster::{EXCHANGE, ISSUER};
use rootbook_client::folder::SignedRoster;
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, LedgerKey, PublicKey, Trust};
use rootbook_rpc::{ADMIN, ControlRecord, Member, Role, Roster, SignedRecord};

use crate::files::{self, Readers};
use crate::folder::{self, Folder, read_trust};
use crate::{Control, Refused};

/// Where a `trust.json` goes that no record has.
const SET_ASIDE: &str = "trust.json.edited";

impl Control {
    /// Locks the folder, and brings its files up to its newest record. A change reads them only after this.
    pub fn begin_change(&self) -> Result<File> {
        let alone = self.lock()?;
        self.mend_exports().map(|()| alone)
    }

    /// For a change that writes keys or folders before it publishes, and must be refused first.
    pub(crate) fn begin_checked_change(&self) -> Result<File> {
        let alone = self.begin_change()?;
        self.require_unrecorded_folder_current(&self.roster()?, &self.trust()?).map(|()| alone)
    }

    /// The caller holds the lock.
    pub fn mend_exports(&self) -> Result<()> {
        let exchange = self.folder(EXCHANGE);
        // `exchange/` may have been put back by itself.
        for (member, folder) in self.members_here(&self.roster().unwrap_or_default())? {
            if !member.role.is_auditor() {
                let later = Vec::from_iter(folder.records().from(self.records().due()?));
                let _the_anchor_settles_a_rival = exchange.take_records(&later, Role::Exchange);
            }
        }
        let Some(newest) = self.records().newest()? else { return Ok(()) };
        let records = self.records();
        let in_force = records.in_force(&newest);
        let edition = SignedRoster::read(&in_force.roster_file)?;
        // The next record would take a later roster in, under its own author's name.
        let is_current = |own: SignedRoster| match newest.lets_authority_sign() {
            true => own.follows(&edition),
            false => own.text == edition.text,
        };
        if !exchange.signed_roster().is_ok_and(is_current) {
            exchange.write_roster(&edition)?;
        }
        exchange.export_authorities(&in_force)?;
        self.drop_retired_authority(&in_force.authorities)?;
        // The record of an `add` that was not confirmed may have reached the anchor all the same.
        for (member, folder) in self.members_here(newest.roster())? {
            if folder.has(folder::CONFIG)? && !folder.has(folder::ROSTER)? {
                folder.give_records(&records, &newest, member.role)?;
            }
        }
        let own = read_trust(&self.top().file(folder::TRUST)).ok();
        if own.as_ref() == Some(&published(&in_force)?) {
            return Ok(());
        }
        let earlier = (0..=newest.number()).rev().filter_map(|number| records.get(number));
        let mut earlier = earlier.chain(records.shut_outs().into_iter().map(|it| it.record));
        if earlier.any(|it| published(it.record()).ok() == own) {
            return self.write_top(&in_force);
        }
        let aside = self.top().file(SET_ASIDE);
        files::replace(&aside, std::fs::read(self.top().file(folder::TRUST))?, Readers::Anyone)?;
        self.write_top(&in_force)?;
        // Going on would pass over a demand that its editor takes to be in force.
        let is_an_edit = own.is_some_and(|own| keys_of(&own) == keys_of(&in_force.trust));
        ensure!(!is_an_edit, Refused::EditedTrust { aside });
        tracing::warn!("trust.json was old or damaged, and is now in {}", aside.display());
        Ok(())
    }

    /// The exchange's copy goes first, so that the next command finishes this after a kill.
    pub(crate) fn write_record(&self, signed: &SignedRecord) -> Result<()> {
        self.folder(EXCHANGE).add_record(signed)?;
        reached!("roster: only the exchange has the new one");
        let in_force = self.records().in_force(signed);
        for (member, folder) in self.members_here(&self.roster()?)? {
            // An outside auditor is sent three files from here, and follows no record unless it asks to.
            match folder.follows_records(member.role)? || folder.has(folder::CONFIG)? {
                true => folder.give_records(&self.records(), signed, member.role)?,
                false => write_files(&folder, &in_force)?,
            }
        }
        self.write_top(&in_force)
    }

    /// For a cluster that has no anchor yet, and so no record. The top trust file follows the members',
    /// so that an unfinished change shows as not made.
    pub(crate) fn write_unrecorded(&self, draft: &ControlRecord) -> Result<()> {
        let edition = SignedRoster::read(&draft.roster_file)?;
        self.folder(EXCHANGE).export_authorities(draft)?;
        self.folder(EXCHANGE).write_roster(&edition)?;
        for (_, folder) in self.members_here(&edition.roster)? {
            write_files(&folder, draft)?;
        }
        self.write_top(draft)
    }

    /// All that is in no member's folder.
    fn write_top(&self, record: &ControlRecord) -> Result<()> {
        self.drop_retired_authority(&record.authorities)?;
        if self.folder(ADMIN).has(folder::KEY)? {
            self.folder(ADMIN).export_authorities(record)?;
        }
        if self.folder(ISSUER).is_there()? {
            self.folder(ISSUER).write_trust(&record.trust)?;
            self.folder(ISSUER).note_links_expire(record.links_last_ms.is_some())?;
        }
        self.update_earlier_trust(&record.trust)?;
        self.top().write_trust(&published(record)?)
    }

    /// The administrator goes by the exchange's files, and so has no copies that could differ.
    fn members_here<'a>(&self, roster: &'a Roster) -> Result<Vec<(&'a Member, Folder)>> {
        let mut here = Vec::new();
        for member in roster.members().iter().filter(|it| it.name != EXCHANGE && !it.is_admin()) {
            let folder = self.folder(&member.name);
            here.extend(folder.is_there()?.then_some((member, folder)));
        }
        Ok(here)
    }
}

fn keys_of(trust: &Trust) -> (Vec<LedgerKey>, Vec<(PublicKey, Option<BatchNumber>)>) {
    let auditors = trust.auditors.iter().map(|auditor| (auditor.key, auditor.last_batch));
    (trust.without_retired_signers().ledger_keys, auditors.collect())
}

fn write_files(folder: &Folder, record: &ControlRecord) -> Result<()> {
    folder.export_authorities(record)?;
    folder.write_trust(&record.trust)?;
    folder.write_roster(&SignedRoster::read(&record.roster_file)?)
}

/// Until the roster lists the retired keys, this file is where commands find them.
fn published(ControlRecord { roster_file, trust, .. }: &ControlRecord) -> Result<Trust> {
    Ok(match SignedRoster::read(roster_file)?.lists_retired_keys(trust) {
        true => trust.without_retired_signers(),
        false => trust.clone(),
    })
}
