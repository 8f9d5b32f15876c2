//! `anchor found`, which replaces an anchor that is sound, or one that has come to harm.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use futures::future::join_all;
use rootbook_admin::{Anchoring, StoreFlags};
use rootbook_client::status::status;
use rootbook_migrate::{UpgradeFlags, upgrade_nodes};
use rootbook_recovery::OldAnchor;
use rootbook_rpc::Role;
use tokio::time::timeout;

use super::shell::Operator;

fn wants_more_disks(refusal: &anyhow::Error) -> bool {
    refusal.to_string().contains("Bring the disk of another ledger node or proof server")
}

impl Operator<'_> {
    pub(super) fn is_new_anchor_due(&self) -> bool {
        let notebook = self.notebook();
        notebook.is_replacing_anchor || notebook.harms_made_good < notebook.harms_to_anchor
    }

    /// It leaves the ledger nodes stopped.
    pub(super) async fn replace_anchor_if_due(&mut self) -> Result<()> {
        if !self.is_new_anchor_due() {
            return Ok(());
        }
        // The ledger has time to do the wrong thing.
        self.pause(0..1500).await;
        join_all(self.nodes(Role::Ledger).iter().map(|node| node.stop())).await;
        let limit = self.until_interrupted();
        let founded = timeout(3 * limit, self.found_anchor()).await.context("interrupted")?;
        if founded.as_ref().is_err_and(wants_more_disks) {
            // Only a stopped node's simulated disk is in its folder.
            let servers = [self.nodes(Role::Worker), self.nodes(Role::Prover)].concat();
            join_all(servers.iter().map(|server| server.stop())).await;
        }
        self.in_the_end(founded.context("no anchor can be founded"))
    }

    /// Disks that go back can bring back a harm that was made good. `status` then says so.
    pub(super) async fn replace_anchor_if_advised(&mut self) -> Result<()> {
        if self.notebook().harms_to_anchor == 0 {
            return Ok(());
        }
        let nodes = status(&self.cluster.transport()?).await.nodes;
        let mut details = nodes.iter().filter_map(|node| node.detail.as_ref());
        if details.any(|it| it.contains("rootbook anchor found")) {
            self.notebook().harms_to_anchor +=
                u64::from(self.world.observer.lock().has_lost_most());
        }
        self.replace_anchor_if_due().await
    }

    /// `--lost` is given only if the command asks for it, and the anchor did come to harm.
    pub async fn found_anchor(&mut self) -> Result<()> {
        let harms = self.notebook().harms_to_anchor;
        match self.cluster.found_next_anchor(&StoreFlags::default(), OldAnchor::Readable, &[]).await
        {
            Err(refusal) if harms > 0 && format!("{refusal:#}").contains("--lost") => {
                self.give_up_anchor(OldAnchor::Lost).await?;
            }
            founded => self.copy_out(&founded?)?,
        }
        if self.world.store.has_lost_history() {
            self.refill_store().await?;
        }
        let mut notebook = self.notebook();
        notebook.harms_made_good = harms;
        notebook.is_replacing_anchor = false;
        notebook.anchors_founded += 1;
        Ok(())
    }

    pub(super) async fn give_up_anchor(&self, said: OldAnchor) -> Result<()> {
        self.world.observer.lock().note_anchor_lost();
        // It commits a gap for what is damaged just then, unless a disk here has that.
        if !self.world.store.with_wounds(|wounds, place| wounds.unmended(place)).is_empty() {
            self.world.store.note_history_lost();
        }
        self.copy_out(&self.cluster.found_next_anchor(&StoreFlags::default(), said, &[]).await?)
    }

    /// The command leaves out a node that a roster which was put back does not list.
    fn copy_out(&self, founded: &Anchoring) -> Result<()> {
        self.notebook().newest_section = Some(founded.section.clone());
        let roster = self.cluster.roster()?;
        for node in self.world.nodes() {
            if node.role == Role::Ledger && roster.named(&node.name).is_none() {
                self.name_newest_anchor(&node.folder())?;
            }
        }
        Ok(())
    }

    pub(super) fn name_newest_anchor(&self, folder: &Path) -> Result<()> {
        let Some(section) = self.notebook().newest_section.clone() else { return Ok(()) };
        let path = folder.join("node.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config.insert("store".into(), toml::Value::try_from(section)?);
        Ok(fs::write(path, config.to_string())?)
    }

    /// Each server has a machine of its own, so it must first send what its disk has.
    async fn refill_store(&mut self) -> Result<()> {
        let ahead = UpgradeFlags { ahead: true, ..UpgradeFlags::default() };
        let servers = [self.nodes(Role::Ledger), self.nodes(Role::Worker)].concat();
        let folders = Vec::from_iter(servers.iter().map(|server| server.folder()));
        upgrade_nodes(self.cluster.platform(), &folders, None, &ahead).await?;
        match self.cluster.found_next_anchor(&StoreFlags::default(), OldAnchor::Lost, &[]).await {
            Err(refusal) if refusal.to_string().contains("is not lost") => Ok(()),
            // The ledger's disks are lost, so it is left to the restore.
            Err(refusal) if wants_more_disks(&refusal) && self.notebook().remedies.is_some() => {
                Ok(())
            }
            refilled => refilled.map(drop),
        }
    }
}
