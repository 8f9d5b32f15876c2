//! Showing that a restore would work, beside a ledger that runs. It writes only temporary files.

use anyhow::{Context, Result, ensure};
use rootbook_protocol::BatchNumber;

use crate::anchored::{AnchoredBatches, last_slot};
use crate::backup::check_for_restore;
use crate::chain::Chain;
use crate::last_batches::last_batches_past;
use crate::place::Held;
use crate::redo::Redo;
use crate::restore::{Restoring, stored_rosters};
use crate::trees::Trees;
use crate::{Backup, Recovery, Restored, RestoredAs};

impl Recovery {
    /// Rebuilds the anchor's newest batch, or a later one, from the store, the relays and the followers.
    /// A backup must also give its own newest root with no help.
    pub async fn drill(&self, restoring: Restoring) -> Result<Restored> {
        let anchor = self.anchor()?;
        let last = last_slot(&anchor).await?;
        let backup = restoring.read_backup(self).await?;
        stored_rosters::require_fit_folder(self, backup.as_ref()).await?;
        let mut backup_batch = None;
        if let Some(place) = &restoring.backup {
            let alone = check_for_restore(self.platform(), place, &self.trust()?).await;
            backup_batch = Some(alone.with_context(|| format!("{place} cannot be used"))?.batch);
        }
        let disks = Vec::from_iter(backup.as_ref().and_then(Held::as_disk));
        let scratch = tempfile::tempdir()?;
        let mut chain = Chain::open(self, backup.as_ref(), &disks, scratch.path()).await?;
        chain.require_secret(&self.secret()?).await?;

        let stored = chain.newest().batch();
        let Restoring { lost_batches, patience, .. } = &restoring;
        let mut goal = last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        let mut who = "the anchor".to_owned();
        if !AnchoredBatches::are_all(&anchor, &last) {
            let shown = last_batches_past(self, goal.max(stored))?.into_iter();
            (goal, who) = shown.map(|(batch, who, _)| (batch, who)).max().unwrap_or((goal, who));
        }
        let feed = chain.feed()?;
        let unfiled = goal.saturating_sub(lost_batches.len() as u64);
        let _the_store_may_have_them_by_now = chain.fetch(&feed, unfiled, *patience).await;
        chain.read_on().await?;
        if chain.newest().batch() < unfiled {
            // The anchor is held against the whole chain below.
            Trees::find(self)
                .await?
                .lengthen(&mut chain, unfiled, &self.secret()?, |_| Ok(()))
                .await;
        }
        let own = chain.newest().batch();
        let anchored =
            AnchoredBatches::read(&anchor, &last, own.min(goal), lost_batches.len()).await?;
        ensure!(
            own >= unfiled,
            "{who} knows of batch {goal}, but the store, the relays and the followers end at batch {own}. A restore would need a ledger node's disk, or the files{}",
            anchored.ids_after(chain.newest().header())
        );
        let lost = &lost_batches[lost_batches.len() - goal.saturating_since(own) as usize..];
        Redo::new(self, &mut chain)?.files(lost, &feed, &anchored, &mut Vec::new()).await?;
        anchored.require_in(&chain).await?;
        // The ledger may have gone on, so only a later look shows that the anchor is not behind.
        let later = anchor.last(last.number).await?;
        AnchoredBatches::read(&anchor, &later, goal, 0).await?.require_reaches(&chain)?;

        chain.require_signing_key()?;
        let newest = chain.newest();
        chain.entries(newest.clone()).await?.check().await?;
        chain.write_headers(newest.header()).await?;
        Ok(Restored {
            at: Backup::at(&newest),
            backup_batch: backup_batch.unwrap_or(stored),
            ids_only_in_log: Vec::new(),
            ledgers: Vec::new(),
            given_up: Vec::new(),
            way: RestoredAs::NewNodes,
        })
    }
}
