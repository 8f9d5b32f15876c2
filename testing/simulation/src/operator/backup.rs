//! Backups: one that succeeds has the newest batch, and one that is cut short spoils nothing.

use anyhow::Result;
use rand::Rng;
use rootbook_admin::{Backup, Depth, Way, verify_backup};
use rootbook_checker::Rule;
use rootbook_objects::Location;

use super::shell::{Operator, PATIENCE};
use crate::object_names::{BLOCKS, COSIGNATURES, block_of, name_in};
use crate::store::BACKUPS;

impl Operator<'_> {
    pub async fn back_up(&mut self) -> Result<()> {
        self.verify_backup().await?;
        let published = self.world.observer.lock().head();
        match self.take_backup().await {
            Ok(backup) => {
                let batch = backup.batch;
                let may_lack = self.world.observer.lock().has_lost_most();
                self.require(Rule::WrongBackup, batch >= published || may_lack, || {
                    format!("a backup ended at batch {batch}, though {published} was published")
                });
                let header = self.world.observer.lock().headers.get(&batch.0).map(|it| it.0.header);
                self.require(
                    Rule::WrongBackup,
                    header.is_some_and(|it| it.post_root == backup.root),
                    || format!("a backup has another root for batch {batch}"),
                );
                self.notebook().backed_up = Some(batch.0);
                Ok(())
            }
            Err(error) => {
                if format!("{error:#}").contains("take a new backup in an empty place") {
                    self.notebook().backed_up = None;
                    self.notebook().outdated_backups += 1;
                }
                Err(error)
            }
        }
    }

    pub(super) fn backup_place(&self) -> Location {
        format!("{BACKUPS}/{}", self.notebook().outdated_backups).parse().expect("it is a URL")
    }

    async fn take_backup(&mut self) -> Result<Backup> {
        let depth = if self.random.random_bool(0.2) { Depth::Everything } else { Depth::Newest };
        let place = self.backup_place();
        self.cluster.backing_up(&place, Way::ThroughNodes).await?.finish(depth, PATIENCE).await
    }

    /// A backup goes on without an object that the store lacks just then, if others have the same.
    /// So it does without a pack of cosignatures, whose trace then shows the loss.
    fn was_passed_over(&self, complaint: &str) -> bool {
        let is_named = |name: &String| {
            let is_pack = name.starts_with(COSIGNATURES) && complaint.contains(name);
            is_pack
                || block_of(name).is_some_and(|block| {
                    complaint.contains(name) || complaint.contains(&name_in(BLOCKS, block))
                })
        };
        complaint.contains("--mend")
            && self.world.store.with_wounds(|wounds, _| wounds.ever.iter().any(is_named))
    }

    async fn verify_backup(&self) -> Result<()> {
        let Some(promised) = self.notebook().backed_up else { return Ok(()) };
        let trust = self.cluster.trust()?;
        let found = verify_backup(self.cluster.platform(), &self.backup_place(), Some(trust)).await;
        let is_whole = match &found {
            Ok(found) => found.batch >= promised,
            Err(error) => self.was_passed_over(&format!("{error:#}")),
        };
        self.require(Rule::WrongBackup, is_whole, || {
            format!("the backup of batch {promised} is no longer whole: {found:?}")
        });
        Ok(())
    }
}
