//! Changing the signing key and the certificates.
//!
//! Each step is safe to repeat and refuses to come too early. So a chore begins and ends at any step,
//! and other chores meet changes that are half made.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rootbook_rpc::Role;
use tokio::time::sleep;

use super::shell::Operator;
use crate::clock::now;
use crate::folders::read_tree;
use crate::process::{CLUSTER, Process};

/// Two of a running member's looks at its files.
const RELOADING: Duration = Duration::from_millis(1100);

impl Operator<'_> {
    /// The only chore of a run that is left to the faults.
    pub(super) async fn change_signing_key_once(&mut self) -> Result<()> {
        let storm_ms = self.world.shape.storm.as_millis() as u64;
        if self.random.random_bool(0.3) {
            return Ok(());
        }
        // Before the nodes' first start, or else they must be restarted for it.
        if self.random.random_bool(0.8) {
            self.pause(0..storm_ms / 4).await;
        }
        self.cluster.add_signing_key(Default::default()).await?;
        for node in self.nodes(Role::Ledger) {
            restart(&node).await;
        }
        self.pause(0..storm_ms / 4).await;
        while self.cluster.use_signing_key().await.is_err() {
            self.pause(200..400).await;
        }
        loop {
            self.pause(300..3000).await;
            if self.cluster.retire_signing_keys(false, &[]).await.is_ok() {
                return Ok(());
            }
        }
    }

    pub(super) async fn change_signing_key(&mut self) -> Result<()> {
        let steps = self.some_steps();
        if steps.contains(&0) {
            self.cluster.add_signing_key(Default::default()).await?;
            for node in self.nodes(Role::Ledger) {
                self.wait_until_spare(&node.name).await?;
                restart(&node).await;
            }
        }
        if steps.contains(&1) {
            self.cluster.use_signing_key().await?;
            self.pause(0..1000).await;
        }
        if steps.contains(&2) {
            self.cluster.retire_signing_keys(self.random.random_bool(0.3), &[]).await?;
            self.back_up().await?;
            destroy_old_signing_keys()?;
        }
        Ok(())
    }

    pub(super) async fn change_certificates(&mut self) -> Result<()> {
        let steps = self.some_steps();
        if steps.contains(&0) {
            let one = self.nodes(Role::Ledger).remove(0).name.clone();
            match self.random.random_range(0..3) {
                0 => self.cluster.add_certificates(&[one], false).await?,
                way => self.cluster.add_certificates(&[], way == 1).await?,
            };
        }
        if steps.contains(&1) {
            self.cluster.use_certificates().await?;
        }
        if steps.contains(&2) {
            // The exchange's own client must have taken up the files, which nothing can check.
            sleep(RELOADING).await;
            let unchecked = self.cluster.retire_certificates().await?.unchecked;
            for node in self.world.nodes().iter().filter(|node| unchecked.contains(&node.name)) {
                node.kill(now());
            }
        }
        Ok(())
    }

    /// Of add, use and retire.
    fn some_steps(&mut self) -> std::ops::Range<u8> {
        [0..3, 0..3, 0..1, 0..2, 1..3, 2..3][self.random.random_range(0..6)].clone()
    }
}

async fn restart(node: &Process) {
    node.stop().await;
    node.start();
}

fn destroy_old_signing_keys() -> Result<()> {
    let number =
        |path: &str| path.split_once("/signing-key-")?.1.strip_suffix(".pem")?.parse::<u32>().ok();
    let files = read_tree(CLUSTER.as_ref()).into_keys();
    let keys = Vec::from_iter(files.filter_map(|path| Some((number(&path)?, path))));
    let newest = keys.iter().map(|(number, _)| *number).max();
    let mut old = keys.iter().filter(|(number, _)| Some(*number) < newest);
    Ok(old.try_for_each(|(_, path)| fs::remove_file(format!("{CLUSTER}/{path}")))?)
}
