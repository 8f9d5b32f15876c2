//! Fetching the control records that a member lacks. They verify themselves, so anybody may give them.

use anyhow::Result;
use futures::future::select_ok;
use rootbook_rpc::{CallError, Role, SignedRecord, Transport};

use super::ClusterFolder;
use super::member::{EXCHANGE, Folder};
use super::membership::{fetch_records, is_from_another_key, servers};

/// From whatever answers at that server's address, since its key and its authority may have changed.
/// What it gives is not checked, and more may follow.
pub async fn records_at(
    transport: &Transport,
    server: &str,
    first: u64,
) -> Result<Vec<SignedRecord>, CallError> {
    match fetch_records(&transport.peer(server), first).await {
        Err(error) if is_from_another_key(&error) => {
            fetch_records(&transport.to_anybody().peer(server), first).await
        }
        fetched => fetched,
    }
}

impl ClusterFolder {
    /// [`Folder::follow`], for `exchange/`.
    pub async fn follow(&self) -> Result<()> {
        self.folder(EXCHANGE).follow(&self.transport()?).await;
        Ok(())
    }
}

impl Folder {
    /// For a command of one of the exchange's jobs, before it dials: no node keeps that folder current.
    /// It takes what the first server to answer has. A failure is left to the command's own calls to show.
    pub async fn follow(&self, transport: &Transport) {
        let servers = servers(transport);
        while let Ok(due) = self.records().due()
            && !servers.is_empty()
        {
            let asked = servers.iter().map(|it| Box::pin(records_at(transport, it.name(), due)));
            let Ok((later, _)) = select_ok(asked).await else { return };
            if let Err(error) = self.take_records(&later, Role::Exchange) {
                tracing::warn!("later control records are not taken: {error:#}");
            }
            if self.records().due().is_ok_and(|now| now == due) {
                return;
            }
        }
    }
}
