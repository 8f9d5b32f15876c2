//! `earlier-trust/`: a trust file for each run of batches whose receipts the newest one fails.
//!
//! Every auditor in such a file ends at its last batch, so that it passes no later receipt. The files
//! follow from the newest record, so every copy of the cluster folder comes to have them. None is
//! removed, since one of an earlier release may be the only copy.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::trust_names::{
    EARLIER_TRUST, PREFIX, is_earlier_trust, last_batch_in, name_of,
};
use rootbook_client::trust_files::{EarlierTrust, ends_of_keys, files_of_terms, in_light_of};
use rootbook_protocol::{Auditor, BatchNumber, EarlierTerm, Trust};

use crate::Control;
use crate::files::{self, Readers};
use crate::folder::{TRUST, read_trust};

/// Whether any cosigners that are enough for `other` are enough for `kept`, up to the end of `other`.
fn is_as_lax(kept: &Trust, other: &Trust) -> bool {
    kept.require.iter().all(|one| {
        let counts_only_there = |auditor: &&Auditor| {
            let first = other.first_batch_of(auditor.key);
            let counts =
                |it: &Auditor| it.key == auditor.key && it.counts_at(first) && one.admits(it);
            counts(auditor) && !kept.auditors.iter().any(counts)
        };
        let strangers = other.auditors.iter().filter(counts_only_there).count();
        one.at_least <= other.demand_like(one).saturating_sub(strangers)
    })
}

/// Whether a member that has only `newest` passes all that `file` does.
pub(crate) fn is_implied_by(newest: &Trust, file: &EarlierTrust) -> bool {
    let of_terms = files_of_terms(newest).into_iter().filter(|it| it.last_batch >= file.last_batch);
    of_terms.map(|it| it.trust).chain([newest.clone()]).any(|it| is_as_lax(&it, &file.trust))
}

/// The files of `earlier-trust/`, by name.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Shelf(BTreeMap<String, Trust>);

impl Shelf {
    fn read(cluster: &Path) -> Result<Self> {
        let (folder, mut shelf) = (cluster.join(EARLIER_TRUST), Self::default());
        if files::is_there(&folder)? {
            let entries = fs::read_dir(&folder);
            for entry in entries.with_context(|| format!("cannot list {}", folder.display()))? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                if is_earlier_trust(&name) {
                    shelf.0.insert(name.clone(), read_trust(&folder.join(name))?);
                }
            }
        }
        Ok(shelf)
    }

    /// One with no last batch is left out, since it would lower the demand for every later batch.
    pub(crate) fn ended(&self) -> Vec<EarlierTrust> {
        let end = |(name, trust): (&String, &Trust)| {
            Some(EarlierTrust::ending(trust.clone(), last_batch_in(name)?))
        };
        self.0.iter().filter_map(end).collect()
    }

    /// Adds `trust` for the batches up to `last`, unless a file that ends there passes as much.
    pub(crate) fn keep(&mut self, newest: &Trust, trust: &Trust, last: BatchNumber) {
        let ended = in_light_of(newest, EarlierTrust::ending(trust.clone(), last).trust);
        let is_of_use = |name: &String| self.0.get(name).is_none_or(|it| is_as_lax(it, &ended));
        let name = (1..).map(|count| name_of(last, count)).find(is_of_use);
        self.0.entry(name.expect("there is no end of names")).or_insert(ended);
    }

    /// Brings it into line with `newest`. `published` is the trust file that it was last in line with.
    pub(crate) fn follow(&mut self, newest: &Trust, published: Option<&Trust>) {
        self.0.values_mut().for_each(|file| *file = in_light_of(newest, file.clone()));
        let mut of_terms = files_of_terms(newest);
        of_terms.retain(|file| file.last_batch != EarlierTerm::OPEN);
        of_terms.sort_by_key(|file| file.last_batch);
        of_terms.iter().for_each(|file| self.keep(newest, &file.trust, file.last_batch));
        if let Some(last_rise) = of_terms.last() {
            let known = published.map(files_of_terms).unwrap_or_default();
            let is_new = published.is_some()
                && known.iter().all(|file| file.last_batch != last_rise.last_batch);
            self.cut_back(newest, last_rise.last_batch, is_new);
        }
        let is_news = |now: &&Auditor| {
            let mut before = published.into_iter().flat_map(|it| &it.auditors);
            before.all(|was| (was.key, was.last_batch) != (now.key, now.last_batch))
        };
        for end in ends_of_keys(newest) {
            if !self.0.contains_key(&name_of(end, 1))
                || newest.auditors.iter().filter(is_news).any(|it| it.last_batch == Some(end))
            {
                // A verifier of 0.3.0 is given one file, which must end with the key.
                let of_its_time = of_terms.iter().find(|file| file.last_batch >= end);
                for trust in of_its_time.map(|file| &file.trust).into_iter().chain([newest]) {
                    self.keep(newest, trust, end);
                }
            }
        }
    }

    /// Nothing that asks for less than `newest` was in force after `last_rise`, whatever a file's name says.
    /// Such a file is written over, so that its published copy is too.
    ///
    /// But 0.4.0 noted no rise when an auditor left a group, and its file is then the only copy of those
    /// terms. So unless the rise `is_new`, only a lower count shows a file to be false.
    fn cut_back(&mut self, newest: &Trust, last_rise: BatchNumber, is_new: bool) {
        for (name, file) in self.0.clone() {
            let demands_less =
                newest.require.iter().any(|one| file.demand_like(one) < one.at_least);
            if let Some(last) = last_batch_in(&name).filter(|last| *last > last_rise)
                && (demands_less || is_new && !is_as_lax(newest, &file))
            {
                self.keep(newest, &file, last_rise);
                let ended = EarlierTrust::ending(newest.clone(), last).trust;
                self.0.insert(name, in_light_of(newest, ended));
            }
        }
    }
}

/// The files in `earlier-trust/` under `folder` that have a last batch.
pub fn earlier_trust_in(folder: &Path) -> Result<Vec<EarlierTrust>> {
    Ok(Shelf::read(folder)?.ended())
}

impl Control {
    /// Keeps `trust` for the batches up to `last`, unless a file that ends there passes as much.
    pub(crate) fn keep_earlier_trust(&self, trust: &Trust, last: BatchNumber) -> Result<()> {
        self.edit_shelf(|shelf| shelf.keep(trust, trust, last))
    }

    /// For receipts past the last batch that is known. No command chooses it, so it must be named.
    pub(crate) fn keep_unended_trust(&self, trust: &Trust) -> Result<()> {
        let name =
            format!("{PREFIX}edition-{}.json", self.folder(EXCHANGE).signed_roster()?.number);
        self.edit_shelf(|shelf| _ = shelf.0.insert(name, trust.clone()))
    }

    /// Before `trust.json` is written from `newest`.
    pub(crate) fn update_earlier_trust(&self, newest: &Trust) -> Result<()> {
        let published = read_trust(&self.top().file(TRUST)).ok();
        self.edit_shelf(|shelf| shelf.follow(newest, published.as_ref()))
    }

    /// New files go first, since one may have what another is about to lose.
    fn edit_shelf(&self, edit: impl FnOnce(&mut Shelf)) -> Result<()> {
        let before = Shelf::read(self.path())?;
        let mut after = before.clone();
        edit(&mut after);
        let is_changed = |(name, trust): &(&String, &Trust)| before.0.get(*name) != Some(trust);
        let mut changed = Vec::from_iter(after.0.iter().filter(is_changed));
        changed.sort_by_key(|(name, _)| before.0.contains_key(*name));
        for (name, trust) in changed {
            let text = serde_json::to_string_pretty(trust)? + "\n";
            self.folder(EARLIER_TRUST).made()?.write(name, text, Readers::Anyone)?;
        }
        Ok(())
    }
}
