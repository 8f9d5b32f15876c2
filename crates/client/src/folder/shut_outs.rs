//! The records that shut keys out while the anchor was away, as `shut-out-DIGEST.json` in a member's folder.
//!
//! None is part of the chain. What each takes away holds on top of the newest record, even a rival of
//! its own, until some record has all of that.

use anyhow::{Context, Result, ensure};
use rootbook_rpc::{ControlRecord, ControlRefusal, Role, Roster, ShutOut, SignedRecord};

use super::member::{self, Folder};
use super::records::{SHUT_OUT_PREFIX, require_chain};
use super::{Records, SignedRoster};

fn file_name(record: &SignedRecord) -> String {
    format!("{SHUT_OUT_PREFIX}{}.json", hex::encode(&record.digest().0[..8]))
}

impl Records {
    /// Those that no record has taken in, oldest first.
    pub fn shut_outs(&self) -> Vec<ShutOut> {
        let mut open = Vec::from_iter(self.held_shut_outs().filter(|it| !self.have_made(it)));
        open.sort_by_key(|it| it.record.record().time_ms);
        open
    }

    /// The latest of those that could still be the next record. It has all that its author knew of.
    pub fn next_shut_out(&self, newest: &SignedRecord) -> Option<SignedRecord> {
        let mut records = self.shut_outs().into_iter().map(|it| it.record);
        records.rfind(|it| it.record().previous == newest.digest())
    }

    /// What the files are written from. Its roster may list keys that are shut out, since no member can sign another.
    pub fn in_force(&self, newest: &SignedRecord) -> ControlRecord {
        let mut record = self.next_shut_out(newest).as_ref().unwrap_or(newest).record().clone();
        self.shut_outs().iter().for_each(|it| it.end_keys_in(&mut record.trust));
        record
    }

    pub fn without_shut_out_keys(&self, roster: &Roster) -> Roster {
        roster.without_keys(&Vec::from_iter(self.shut_outs().into_iter().flat_map(|it| it.keys)))
    }

    fn held_shut_outs(&self) -> impl Iterator<Item = ShutOut> {
        let names = self.file_names().unwrap_or_default().into_iter();
        names.filter(|name| name.starts_with(SHUT_OUT_PREFIX)).filter_map(|name| {
            let record = self.read(&name, |_| true)?;
            ShutOut::of(&record, &self.before(&record)?)
        })
    }

    fn before(&self, record: &SignedRecord) -> Option<SignedRecord> {
        self.get(record.number().checked_sub(1)?)
    }

    fn have_made(&self, shut_out: &ShutOut) -> bool {
        self.from(shut_out.record.number()).any(|record| shut_out.is_made_by(&record))
    }

    pub(super) fn copy_shut_outs(&self, source: &Self, role: Role) -> Result<()> {
        let copy = |it: ShutOut| self.write_as(&file_name(&it.record), &it.record, role);
        source.shut_outs().into_iter().try_for_each(copy)
    }

    /// Only for tidiness, since one that a record has taken in counts for nothing.
    pub(super) fn drop_made_shut_outs(&self) {
        for made in self.held_shut_outs().filter(|it| self.have_made(it)) {
            let _best_effort = self.writable().and_then(|it| it.remove(&file_name(&made.record)));
        }
    }
}

impl Folder {
    /// Saves a record that the anchor has not ordered, if it only shuts keys out.
    pub fn take_shut_out(&self, offered: &SignedRecord, role: Role) -> Result<()> {
        let records = self.records();
        let name = file_name(offered);
        let before = records.before(offered).context("the record before that one is not here")?;
        require_chain(std::slice::from_ref(offered), Some(&before), role)?;
        let shut_out = ShutOut::of(offered, &before).context("it does more than shut keys out")?;
        if records.read(&name, |_| true).is_some() || records.have_made(&shut_out) {
            return Ok(());
        }
        let _alone = records.lock()?;
        let newest = records.newest()?.unwrap_or(before);
        // A former signer can still make one from an old record.
        ensure!(!offered.authors(&newest).is_empty(), ControlRefusal::Unsigned);
        records.write_as(&name, offered, role)?;
        let in_force = records.in_force(&newest);
        if !self.is_read_only() && self.has(member::TRUST)? {
            self.write_trust(&in_force.trust)?;
        }
        self.advance_roster(&SignedRoster::read(&in_force.roster_file)?)
    }
}
