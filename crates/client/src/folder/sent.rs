//! `exchange/sent`: the highest id that `submit` has sent, whether or not it was answered.
//!
//! While the ledger is out of reach, nothing else shows that a faulty file's id may be saved.

use anyhow::Result;
use rootbook_protocol::BatchId;

use super::ClusterFolder;
use super::cluster::EXCHANGE;
use super::files::{self, Readers};

const SENT: &str = "sent";

impl ClusterFolder {
    /// Whether this folder has sent `id` or a later one, or has been answered with one.
    pub fn may_have_saved(&self, id: BatchId) -> Result<bool> {
        Ok(self.sent()?.max(self.seen()?.map(|seen| seen.header.id)) >= Some(id))
    }

    /// Durably, since a power cut both ends a submit and spoils its file.
    pub fn note_sending(&self, id: BatchId) -> Result<()> {
        if self.sent()? >= Some(id) {
            return Ok(());
        }
        self.folder(EXCHANGE).write(SENT, format!("{id}\n"), Readers::Owner)
    }

    fn sent(&self) -> Result<Option<BatchId>> {
        let path = self.folder(EXCHANGE).file(SENT);
        files::is_there(&path)?.then(|| files::parse(&path, |text| text.trim().parse())).transpose()
    }
}
