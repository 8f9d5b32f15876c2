//! An open auditor's folder, as a way in for commands. Its node may be running or not.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_follower::auditor::TOTALS_FILE;
use rootbook_io::{Disk, ReadOnlyDisk};
use rootbook_protocol::{BatchNumber, Header, Opening, Owed, SigningKey, Trust};
use rootbook_rpc::{Role, Transport};

use crate::RealPlatform;
use crate::config::Config;
use crate::folder::{self, Folder};
use crate::heads::Heads;

pub struct OpenAuditor {
    pub transport: Transport,
    pub trust: Trust,
    pub key: SigningKey,
    /// Its data folder, to read while the node may be writing.
    pub data: Arc<dyn Disk>,
    folder: Folder,
}

pub struct SavedTotals {
    pub header: Header,
    pub totals: Vec<Owed>,
    /// Later than the header's batch while batches are coming, or after a crash.
    pub newest_accepted: BatchNumber,
}

impl OpenAuditor {
    pub fn open(path: &Path, data: Option<&Path>) -> Result<Self> {
        let folder = Folder::at(path.to_owned()).with_data(data);
        let Config { name, role, .. } = Config::read(&folder)?;
        ensure!(
            role == Role::OpenAuditor,
            "{name} has the role {role}, and is not an open auditor"
        );
        let key = SigningKey::from_seed(folder.key(folder::KEY)?.seed());
        let (transport, trust) = (folder.transport(&RealPlatform, &name)?, folder.trust()?);
        let data = Arc::new(ReadOnlyDisk::unlocked(&folder.data()));
        Ok(Self { transport, trust, key, data, folder })
    }

    /// The totals that the auditor saved last, checked against the header that the ledger signed.
    pub fn saved_totals(&self) -> Result<SavedTotals> {
        let bytes = self.data.read(TOTALS_FILE)?.context(
            "the auditor has saved no totals yet. It does once it has accepted a batch, if it holds every slice",
        )?;
        let damaged =
            || format!("data/{TOTALS_FILE} is damaged: start the auditor to write it again");
        let opening: Opening = serde_json::from_slice(&bytes).with_context(damaged)?;
        let (heads, signed) =
            (Heads::open(&self.folder.path, Some(&self.folder.data()))?, opening.published.signed);
        heads.require_own(&signed).with_context(damaged)?;
        let totals = opening.sums(&signed.header).with_context(damaged)?;
        Ok(SavedTotals { header: signed.header, totals, newest_accepted: heads.newest().batch })
    }
}
