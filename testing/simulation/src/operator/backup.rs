//! Backups: one that succeeds has the newest batch, and one that is cut short spoils nothing.

use anyhow::Result;
use rand::Rng;
use rootbook_admin::Way;
use rootbook_checker::Rule;
use rootbook_objects::Location;
use rootbook_recovery::{Backup, Depth, verify_backup};

use super::shell::{Operator, PATIENCE};
use crate::folders;
use crate::store::BACKUPS;

impl Operator<'_> {
    pub async fn back_up(&mut self) -> Result<()> {
        self.verify_backup().await?;
        let published = self.world.observer.lock().head();
        let stood_still = self.world.observer.lock().stands_still();
        self.notebook().is_backup_unfinished = true;
        match self.take_backup().await {
            Ok(backup) => {
                let batch = backup.batch;
                let may_lack = stood_still || self.world.observer.lock().stands_still();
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
                self.notebook().is_backup_unfinished = false;
                self.verify_backup().await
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

    /// A run fails for an object that the store cannot give, and a check then says the same.
    fn lacks_only_what_is_owed(&self, complaint: &str, promised: u64) -> bool {
        let rest = complaint.split_once("can restore batch ").and_then(|it| it.1.split_once(','));
        let is_named =
            |name: &String| complaint.contains(name.split("/part-").next().unwrap_or(name));
        rest.and_then(|(batch, _)| batch.parse().ok()) >= Some(promised)
            && self.world.store.with_wounds(|wounds, _| wounds.ever.iter().any(is_named))
    }

    async fn verify_backup(&self) -> Result<()> {
        let Some(promised) = self.notebook().backed_up else { return Ok(()) };
        let place = self.backup_place();
        let verify = |trust| verify_backup(self.cluster.platform(), &place, Some(trust));
        let roster = self.world.exchange().folder().join("roster.toml");
        let is_roster_wrong = self.world.tampered.proper(&roster) != folders::read(&roster);
        let found = match verify(self.cluster.trust()?).await {
            // Only the current roster lists the retired keys, so it asks for an earlier trust file.
            Err(refusal)
                if is_roster_wrong && format!("{refusal:#}").contains("earlier-trust/") =>
            {
                verify(serde_json::from_str(&self.world.setup.trust)?).await
            }
            found => found,
        };
        let is_whole = match &found {
            Ok(found) => found.batch >= promised,
            Err(error) => {
                let is_unfinished = self.notebook().is_backup_unfinished;
                is_unfinished && self.lacks_only_what_is_owed(&format!("{error:#}"), promised)
            }
        };
        self.require(Rule::WrongBackup, is_whole, || {
            format!("the backup of batch {promised} is no longer whole: {found:?}")
        });
        Ok(())
    }
}
