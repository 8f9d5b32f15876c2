//! Each control record so far, as `control-N.json` in a member's folder.
//!
//! `ca.pem`, `trust.json` and `roster.toml` are written from the newest. An auditor whose folder has no
//! record follows none, and so goes on choosing its own trust file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rootbook_protocol::{Digest, Trust};
use rootbook_rpc::{ControlRecord, RECORD_PAGE_BYTES, Role, SignedRecord};

use super::files::{self, Readers};
use super::member::{self, Folder, read_trust_with_retired_keys};
use super::{SignedRoster, x509};

const PREFIX: &str = "control-";
pub(super) const SHUT_OUT_PREFIX: &str = "shut-out-";

/// A folder's files are believed as its keys are. One that is damaged counts as missing.
#[derive(Clone, Debug)]
pub struct Records {
    own: PathBuf,
    /// Where a node with a read-only folder keeps those that it fetches.
    fetched: Option<PathBuf>,
}

fn file_name(number: u64) -> String {
    format!("{PREFIX}{number}.json")
}

fn file_names_in(place: &Path) -> Result<Vec<String>> {
    let names = fs::read_dir(place).and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
    let names: Vec<_> = match names {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Vec::new()
        }
        names => names.with_context(|| format!("cannot list {}", place.display()))?,
    };
    let is_a_record = |name: &String| {
        name.ends_with(".json") && (name.starts_with(PREFIX) || name.starts_with(SHUT_OUT_PREFIX))
    };
    Ok(names.into_iter().filter_map(|it| it.into_string().ok()).filter(is_a_record).collect())
}

fn numbers_in(names: impl IntoIterator<Item = String>) -> BTreeSet<u64> {
    let number = |name: String| name.strip_prefix(PREFIX)?.strip_suffix(".json")?.parse().ok();
    names.into_iter().filter_map(number).collect()
}

impl Records {
    fn places(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.own].into_iter().chain(&self.fetched)
    }

    pub fn get(&self, number: u64) -> Option<SignedRecord> {
        self.read(&file_name(number), |it| it.number() == number)
    }

    pub(super) fn read(
        &self,
        name: &str,
        fits: impl Fn(&SignedRecord) -> bool,
    ) -> Option<SignedRecord> {
        self.places().find_map(|place| {
            SignedRecord::decode(&fs::read(place.join(name)).ok()?).ok().filter(&fits)
        })
    }

    /// Of the chain and the shut-outs, sound or not.
    pub fn file_names(&self) -> Result<BTreeSet<String>> {
        let listed = self.places().map(|place| file_names_in(place));
        Ok(listed.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// Of the chain's files, sound or not.
    pub fn numbers(&self) -> Result<BTreeSet<u64>> {
        self.file_names().map(numbers_in)
    }

    pub fn newest(&self) -> Result<Option<SignedRecord>> {
        Ok(self.newest_first()?.next())
    }

    pub fn newest_first(&self) -> Result<impl Iterator<Item = SignedRecord>> {
        Ok(self.numbers()?.into_iter().rev().filter_map(|number| self.get(number)))
    }

    /// The number of the record after the newest.
    pub fn due(&self) -> Result<u64> {
        Ok(self.newest()?.map_or(0, |newest| newest.number() + 1))
    }

    /// Up to the first that is missing.
    pub fn from(&self, first: u64) -> impl Iterator<Item = SignedRecord> {
        (first..=u64::MAX).map_while(|number| self.get(number))
    }

    /// As many of [`Self::from`] as one call carries.
    pub fn page(&self, first: u64) -> Vec<SignedRecord> {
        let mut bytes = 0;
        let fits = |record: &SignedRecord| {
            let has_room = bytes < RECORD_PAGE_BYTES;
            bytes += record.encode().len();
            has_room
        };
        self.from(first).take_while(fits).collect()
    }

    /// The newest, if it is later than the files of a read-only folder.
    pub(super) fn newest_fetched(&self) -> Option<SignedRecord> {
        self.fetched.as_ref()?;
        let newest = self.newest().ok()??;
        (numbers_in(file_names_in(&self.own).ok()?).last() < Some(&newest.number()))
            .then_some(newest)
    }

    pub(super) fn writable(&self) -> Result<Folder> {
        Folder::at(self.fetched.as_ref().unwrap_or(&self.own).clone()).made()
    }

    /// A node and a command may both be writing here, and the earlier record's files must not win.
    /// The folder's own lock is a command's, for the whole of its change.
    pub(super) fn lock(&self) -> Result<Option<File>> {
        let path = self.own.join(file_name(0));
        let Ok(first) = File::open(&path) else { return Ok(None) };
        first.lock().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(Some(first))
    }

    fn write(&self, record: &SignedRecord, role: Role) -> Result<()> {
        self.write_as(&file_name(record.number()), record, role)
    }

    pub(super) fn write_as(&self, name: &str, record: &SignedRecord, role: Role) -> Result<()> {
        let record = if role.is_auditor() { &record.clone().for_auditors() } else { record };
        self.writable()?.write(name, record.encode(), Readers::Anyone)
    }
}

impl Folder {
    pub fn records(&self) -> Records {
        let fetched = self.is_read_only().then(|| self.data());
        Records { own: self.path.clone(), fetched }
    }

    pub fn follows_records(&self, role: Role) -> Result<bool> {
        Ok(!role.is_auditor() || !self.records().numbers()?.is_empty())
    }

    /// Saves those of `offered` that lead on from the newest here. They are from another machine, and in order.
    pub fn take_records(&self, offered: &[SignedRecord], role: Role) -> Result<()> {
        let records = self.records();
        let before = records.newest()?;
        let new = self.checked(offered, before.as_ref(), role)?;
        let Some(last) = new.last() else { return Ok(()) };
        let _alone = records.lock()?;
        if records.due()? > last.number() {
            return Ok(());
        }
        let edition = SignedRoster::of(last)?;
        // A later record is then on its way, and these files may be from that one already.
        let is_passed =
            self.signed_roster().is_ok_and(|own| own.follows(&edition) && !edition.follows(&own));
        // First, so that they are written again after a kill.
        if !is_passed && !self.is_read_only() {
            self.export(&records.in_force(last), self.has(member::TRUST)?)?;
        }
        new.iter().try_for_each(|record| records.write(record, role))?;
        records.drop_made_shut_outs();
        self.advance_roster(&edition)
    }

    /// The newest that [`Self::take_records`] would save.
    pub fn last_sound<'a>(
        &self,
        offered: &'a [SignedRecord],
        role: Role,
    ) -> Option<&'a SignedRecord> {
        self.checked(offered, self.records().newest().ok()?.as_ref(), role).ok()?.last()
    }

    /// Fails unless [`Self::take_records`] would take it.
    pub fn check_record(&self, next: SignedRecord, role: Role) -> Result<()> {
        let newest = self.records().newest()?;
        if newest.is_some() {
            next.check_follows(newest.as_ref())?;
        }
        self.checked(&[next], newest.as_ref(), role).map(drop)
    }

    /// Gives a folder in the operator's reach all that `source` has, and the files of its `newest`.
    pub fn give_records(&self, source: &Records, newest: &SignedRecord, role: Role) -> Result<()> {
        let records = self.records();
        let _alone = records.lock()?;
        if records.due()? > newest.number() + 1 {
            return Ok(());
        }
        records.copy_shut_outs(source, role)?;
        let in_force = records.in_force(newest);
        self.export(&in_force, true)?;
        let held = records.numbers()?;
        for number in (0..newest.number()).filter(|number| !held.contains(number)) {
            source.get(number).map_or(Ok(()), |record| records.write(&record, role))?;
        }
        records.write(newest, role)?;
        records.drop_made_shut_outs();
        self.write_roster(&SignedRoster::read(&in_force.roster_file)?)
    }

    /// For a folder whose owner has been told the digest of one in `chain`, which is sound. That takes the
    /// place of any records here, such as those that a restore has lost.
    pub fn begin_records(&self, chain: &[SignedRecord], told: Digest, role: Role) -> Result<()> {
        ensure!(chain.iter().any(|it| it.digest() == told), "it lacks the token's control record");
        let newest = chain.last().expect("it has that record");
        let records = self.records();
        let ledger = |it: &SignedRecord| it.record().trust.ledger;
        ensure!(
            records.newest()?.is_none_or(|own| ledger(&own) == ledger(newest)),
            "{} follows another ledger",
            self.path.display()
        );
        let _alone = records.lock()?;
        // First, so that a run after a kill is not taken for one that has ended.
        if self.has(member::ROSTER)? {
            self.remove(member::ROSTER)?;
        }
        for number in records.numbers()?.range(chain.len() as u64..) {
            self.remove(&file_name(*number))?;
        }
        self.export(newest.record(), true)?;
        chain.iter().try_for_each(|record| records.write(record, role))?;
        self.write_roster(&SignedRoster::of(newest)?)
    }

    /// For the exchange's folder, once a command's own record has its place in the anchor.
    pub fn add_record(&self, record: &SignedRecord) -> Result<()> {
        let records = self.records();
        let _alone = records.lock()?;
        records.write(record, Role::Exchange)?;
        records.drop_made_shut_outs();
        self.export_authorities(record.record())?;
        self.write_roster(&SignedRoster::read(&records.in_force(record).roster_file)?)
    }

    fn export(&self, record: &ControlRecord, with_trust: bool) -> Result<()> {
        self.export_authorities(record)?;
        if with_trust { self.write_trust(&record.trust) } else { Ok(()) }
    }

    pub fn export_authorities(&self, record: &ControlRecord) -> Result<()> {
        if self.authorities().ok().as_ref() == Some(&record.authorities) {
            return Ok(());
        }
        self.write(member::AUTHORITY, &record.authorities, Readers::Anyone)
    }

    /// Those of `offered` that come after `newest`, if each may.
    fn checked<'a>(
        &self,
        offered: &'a [SignedRecord],
        newest: Option<&SignedRecord>,
        role: Role,
    ) -> Result<&'a [SignedRecord]> {
        let is_held = |it: &SignedRecord| Some(it.number()) <= newest.map(SignedRecord::number);
        let (held, new) = offered.split_at(offered.partition_point(is_held));
        if let Some((last, newest)) = held.last().zip(newest) {
            ensure!(
                last.number() < newest.number() || last.digest() == newest.digest(),
                "{} has another control record {} than the one that it is shown",
                self.path.display(),
                last.number()
            );
        }
        require_chain(new, newest, role)?;
        if newest.is_none() && !new.is_empty() {
            self.require_own_chain(new)?;
        }
        Ok(new)
    }

    /// A folder with no record yet, as one of an earlier release, goes by its authority and its trust file.
    fn require_own_chain(&self, chain: &[SignedRecord]) -> Result<()> {
        let authorities = x509::public_keys(&self.authorities()?)?;
        // The command has held the auditors against every copy in its reach, and they may have been marked by hand.
        let trust = Trust { auditors: Vec::new(), ..self.own_or_top_trust()? };
        let signed = chain.iter().filter(|it| authorities.iter().any(|&key| it.is_signed_by(key)));
        let verdicts = Vec::from_iter(signed.map(|record| record.check_succeeds(&trust)));
        match verdicts.last() {
            _ if verdicts.contains(&Ok(())) => Ok(()),
            Some(Err(refusal)) => {
                bail!("no control record goes on from {}: {refusal}", member::TRUST)
            }
            _ => bail!("no control record is signed by an authority in {}", member::AUTHORITY),
        }
    }

    /// The exchange's folder has none of its own.
    fn own_or_top_trust(&self) -> Result<Trust> {
        match files::is_there(&self.file(member::TRUST))? {
            true => self.trust(),
            false => read_trust_with_retired_keys(&self.path.with_file_name(member::TRUST)),
        }
    }
}

/// Gives the last.
pub fn require_chain<'a>(
    chain: &'a [SignedRecord],
    mut before: Option<&'a SignedRecord>,
    role: Role,
) -> Result<Option<&'a SignedRecord>> {
    for record in chain {
        let number = record.number();
        record.check_follows(before).with_context(|| format!("control record {number}"))?;
        ensure!(
            role.is_auditor() || record.rules().is_some(),
            "control record {number} has come without its limits"
        );
        before = Some(record);
    }
    Ok(before)
}
