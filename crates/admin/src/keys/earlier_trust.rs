//! `earlier-trust/`: a trust file for each run of batches whose receipts the newest one fails.
//!
//! Every auditor in such a file ends at its last batch, so that it passes no later receipt.

use std::fs;

use anyhow::Result;
use rootbook_protocol::{Auditor, BatchNumber, Trust};

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::files::Readers;
use crate::folder::read_trust;

pub(crate) const EARLIER_TRUST: &str = "earlier-trust";
const PREFIX: &str = "up-to-";

pub(crate) fn is_earlier_trust(name: &str) -> bool {
    name.starts_with(PREFIX) && name.ends_with(".json")
}

pub(crate) fn last_batch_in(name: &str) -> Option<BatchNumber> {
    name.strip_prefix(PREFIX)?.strip_prefix("batch-")?.strip_suffix(".json")?.parse().ok()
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
        let mut earlier = trust.clone();
        for auditor in &mut earlier.auditors {
            if last.is_some() && auditor.last_batch.is_none() {
                auditor.groups.push(Auditor::ENDS_WITH_FILE.into());
            }
            auditor.last_batch = sooner(auditor.last_batch, last);
        }
        self.write_earlier_trust(&name, &earlier)
    }

    /// Keeps a file for each retired signing key, and carries into all of them what `newest` knows
    /// of keys that have leaked or that share a name.
    pub(crate) fn update_earlier_trust(&self, newest: &Trust) -> Result<()> {
        for retired in newest.ledger_keys.iter().filter(|known| known.is_retired_signer()) {
            self.keep_earlier_trust(newest, retired.last_batch)?;
        }
        let folder = self.folder(EARLIER_TRUST);
        if !folder.is_there()? {
            return Ok(());
        }
        for entry in fs::read_dir(&folder.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if is_earlier_trust(&name) {
                let kept = read_trust(&folder.file(&name))?;
                let updated = in_light_of(newest, kept.clone());
                if updated != kept {
                    self.write_earlier_trust(&name, &updated)?;
                }
            }
        }
        Ok(())
    }

    fn write_earlier_trust(&self, name: &str, trust: &Trust) -> Result<()> {
        let text = serde_json::to_string_pretty(trust)? + "\n";
        self.folder(EARLIER_TRUST).write(name, text, Readers::Anyone)
    }
}

fn in_light_of(newest: &Trust, mut earlier: Trust) -> Trust {
    earlier.ledger_keys.clone_from(&newest.ledger_keys);
    for auditor in &mut earlier.auditors {
        let now = newest.auditors.iter().find(|now| now.key == auditor.key);
        if now.is_none_or(Auditor::is_revoked) {
            auditor.groups.retain(|group| group != Auditor::ENDS_WITH_FILE);
        }
        if let Some(now) = now {
            auditor.name.clone_from(&now.name);
            auditor.last_batch = sooner(auditor.last_batch, now.last_batch);
        }
    }
    earlier
}

fn sooner(one: Option<BatchNumber>, other: Option<BatchNumber>) -> Option<BatchNumber> {
    one.into_iter().chain(other).min()
}
