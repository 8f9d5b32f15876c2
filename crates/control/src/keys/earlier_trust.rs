//! `earlier-trust/`: a trust file for each run of batches whose receipts the newest one fails.
//!
//! Every auditor in such a file ends at its last batch, so that it passes no later receipt.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::trust_names::{
    EARLIER_TRUST, PREFIX, is_earlier_trust, last_batch_in, name_of,
};
use rootbook_client::trust_files::{EarlierTrust, ends_of_keys, in_light_of, note_earlier_terms};
use rootbook_protocol::{Auditor, BatchNumber, Trust};

use crate::Control;
use crate::files::{self, Readers};
use crate::folder::read_trust;

/// Whether any cosigners that are enough for `other` are enough for `kept`. Both end at one batch.
fn is_as_lax(kept: &Trust, other: &Trust) -> bool {
    let counts_only_there = |auditor: &&Auditor| {
        let first = other.first_batch_of(auditor.key);
        let counts = |it: &Auditor| it.key == auditor.key && it.counts_at(first);
        counts(auditor) && !kept.auditors.iter().any(counts)
    };
    kept.require.iter().all(|one| {
        let strangers = other.auditors.iter().filter(counts_only_there).filter(|it| one.admits(it));
        one.at_least <= other.demand_like(one).saturating_sub(strangers.count())
    })
}

/// The files in `earlier-trust/` under `folder`. One with no last batch is left out, since it would
/// lower the demand for every later batch.
pub fn earlier_trust_in(folder: &Path) -> Result<Vec<EarlierTrust>> {
    let folder = folder.join(EARLIER_TRUST);
    let mut found = Vec::new();
    for name in names_in(&folder)? {
        if let Some(last) = last_batch_in(&name) {
            found.push(EarlierTrust::ending(read_trust(&folder.join(name))?, last));
        }
    }
    Ok(found)
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    if files::is_there(folder)? {
        let entries = fs::read_dir(folder);
        for entry in entries.with_context(|| format!("cannot list {}", folder.display()))? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
    }
    names.retain(|name| is_earlier_trust(name));
    Ok(names)
}

impl Control {
    /// Keeps `trust` for the batches up to `last`, unless a file that ends there passes as much.
    pub(crate) fn keep_earlier_trust(&self, trust: &Trust, last: BatchNumber) -> Result<()> {
        let folder = self.folder(EARLIER_TRUST).made()?;
        let ended = in_light_of(trust, EarlierTrust::ending(trust.clone(), last).trust);
        let mut count = 1;
        while folder.has(&name_of(last, count))? {
            if is_as_lax(&read_trust(&folder.file(&name_of(last, count)))?, &ended) {
                return Ok(());
            }
            count += 1;
        }
        self.write_earlier_trust(&name_of(last, count), &ended)
    }

    /// For receipts past the last batch that is known. No command chooses it, so it must be named.
    pub(crate) fn keep_unended_trust(&self, trust: &Trust) -> Result<()> {
        let edition = self.folder(EXCHANGE).signed_roster()?.number;
        self.folder(EARLIER_TRUST).made()?;
        self.write_earlier_trust(&format!("{PREFIX}edition-{edition}.json"), trust)
    }

    /// `newest`, with a record of each earlier file that asks for less.
    pub(crate) fn with_earlier_terms(&self, mut newest: Trust) -> Result<Trust> {
        let mut files = earlier_trust_in(self.path())?;
        files.sort_by_key(|file| (file.last_batch, file.trust.demand()));
        files.iter().for_each(|file| note_earlier_terms(&mut newest, file));
        Ok(newest)
    }

    /// Keeps a file for each retired key, and brings all of them into line with `newest`.
    pub(crate) fn update_earlier_trust(&self, newest: &Trust) -> Result<()> {
        let folder = self.folder(EARLIER_TRUST);
        for last in ends_of_keys(newest) {
            if !folder.has(&name_of(last, 1))? {
                self.keep_earlier_trust(newest, last)?;
            }
        }
        for name in names_in(&folder.path)? {
            let kept = read_trust(&folder.file(&name))?;
            let updated = in_light_of(newest, kept.clone());
            if updated != kept {
                self.write_earlier_trust(&name, &updated)?;
            }
        }
        Ok(())
    }

    fn write_earlier_trust(&self, name: &str, trust: &Trust) -> Result<()> {
        let text = serde_json::to_string_pretty(trust)? + "\n";
        self.folder(EARLIER_TRUST).write(name, text, Readers::Anyone)
    }
}
