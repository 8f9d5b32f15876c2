//! `earlier-trust/`: a trust file for each run of batches whose receipts the newest one fails.
//!
//! Every auditor in such a file ends at its last batch, so that it passes no later receipt.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_history::{EarlierTrust, in_light_of};
use rootbook_protocol::{BatchNumber, Trust};

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::files::{self, Readers};
use crate::folder::read_trust;

pub(crate) const EARLIER_TRUST: &str = "earlier-trust";
const PREFIX: &str = "up-to-";

pub(crate) fn is_earlier_trust(name: &str) -> bool {
    name.starts_with(PREFIX) && name.ends_with(".json")
}

pub(crate) fn last_batch_in(name: &str) -> Option<BatchNumber> {
    name.strip_prefix(PREFIX)?.strip_prefix("batch-")?.strip_suffix(".json")?.parse().ok()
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

impl Cluster {
    /// Keeps `trust` for the batches up to `last`. If the ledger could not say which that is, the
    /// file has no end, and is named for the roster's edition.
    pub(crate) fn keep_earlier_trust(
        &self,
        trust: &Trust,
        last: Option<BatchNumber>,
    ) -> Result<()> {
        let name = match last {
            Some(last) => format!("{PREFIX}batch-{last}.json"),
            None => {
                format!("{PREFIX}edition-{}.json", self.folder(EXCHANGE).signed_roster()?.number)
            }
        };
        // Of two changes at one batch, receipts were made under the file before the first.
        if self.folder(EARLIER_TRUST).made()?.has(&name)? {
            return Ok(());
        }
        let ended =
            last.map_or(trust.clone(), |last| EarlierTrust::ending(trust.clone(), last).trust);
        self.write_earlier_trust(&name, &in_light_of(trust, ended))
    }

    /// Keeps a file for each retired signing key, and brings all of them into line with `newest`.
    pub(crate) fn update_earlier_trust(&self, newest: &Trust) -> Result<()> {
        for retired in newest.ledger_keys.iter().filter(|known| known.is_retired_signer()) {
            self.keep_earlier_trust(newest, retired.last_batch)?;
        }
        let folder = self.folder(EARLIER_TRUST);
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
