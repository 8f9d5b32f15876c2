//! A restore's scratch folder, and the exchange's keys, which it keeps between runs.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_rpc::{Credentials, NodeKey, Roster, Transport};

use crate::folder::{self, Folder};
use crate::{Recovery, files};

const NAME: &str = ".restoring";
/// Beside the exchange's new key, the one that it had before the first run.
const FIRST_EXCHANGE: &str = "exchange.old";
/// Likewise, the last that it has had in a roster.
const LAST_EXCHANGE: &str = "exchange.last";

pub struct WorkFolder(Folder);

impl WorkFolder {
    pub fn of(cluster: &Recovery) -> Self {
        Self(cluster.folder(NAME))
    }

    pub fn make(&self) -> Result<()> {
        self.0.clone().made().map(drop)
    }

    pub fn keys(&self) -> Folder {
        Folder::at(self.0.file("keys"))
    }

    /// Keeps the exchange's key before it is replaced, since a kill may leave nodes that know no other.
    pub fn keep_replaced(&self, replaced: &Credentials, roster: &Roster) -> Result<()> {
        let first = Folder::at(self.keys().file(FIRST_EXCHANGE)).made()?;
        if !first.has(folder::KEY)? {
            first.write_credentials(replaced)?;
        } else if roster.admit(&NodeKey::from_pem(&replaced.key_pem)?.public()).is_some() {
            Folder::at(self.keys().file(LAST_EXCHANGE)).made()?.write_credentials(replaced)?;
        }
        Ok(())
    }

    /// One for each key that [`Self::keep_replaced`] has kept whole. Any other was not replaced yet.
    pub fn former_transports(&self, cluster: &Recovery) -> Result<Vec<Transport>> {
        let roster = cluster.folder(EXCHANGE).as_dialled(&cluster.roster()?)?;
        let open = |name| {
            let credentials = Folder::at(self.keys().file(name)).credentials().ok()?;
            cluster.platform().transport(EXCHANGE, &credentials, roster.clone()).ok()
        };
        Ok([LAST_EXCHANGE, FIRST_EXCHANGE].into_iter().filter_map(open).collect())
    }

    /// Where one run gathers its batches. No other run reads it, since it may hold any history.
    pub fn copy(&self) -> Folder {
        Folder::at(self.0.file("copy"))
    }

    pub fn discard(&self) -> Result<()> {
        discard(&self.0.path)
    }
}

/// Removes a folder so that no kill or power cut leaves a part of it under its name.
pub fn discard(path: &Path) -> Result<()> {
    let aside = path.with_added_extension("discarded");
    let remove = || {
        if files::is_there(&aside)? {
            fs::remove_dir_all(&aside)?;
        }
        if files::is_there(path)? {
            fs::rename(path, &aside)?;
            File::open(aside.join(".."))?.sync_all()?;
            fs::remove_dir_all(&aside)?;
        }
        anyhow::Ok(())
    };
    remove().with_context(|| format!("cannot remove {}", path.display()))
}
