//! Splitting a ledger node, splitting it anew, and undoing that.

use std::path::Path;

use anyhow::{Context, Result};
use rand::Rng;
use rootbook_rpc::Role;

use super::shell::Operator;
use crate::process::CLUSTER;

impl Operator<'_> {
    pub(super) async fn split(&mut self) -> Result<()> {
        let head = self.nodes(Role::Ledger).remove(0).name.clone();
        let is_split = self.cluster.roster()?.workers_of(&head).next().is_some();
        let count = self.random.random_range(usize::from(!is_split)..=3);
        // Each gets a host of the name that the command will give it.
        let names = (1..).map(|number| format!("{head}-worker-{number}"));
        let is_new =
            |name: &String| matches!(Path::new(CLUSTER).join(name).try_exists(), Ok(false));
        let at = Vec::from_iter(names.filter(is_new).take(count).map(|name| name + ":7000"));
        self.wait_until_spare(&head).await?;
        self.cluster.split(&head, &at).await?;
        self.notebook().splitting = Some(head);
        Ok(())
    }

    /// The new workers are running by now, but may not be level.
    pub(super) async fn finish_splitting(&mut self) -> Result<()> {
        let (restarting, roster) = (self.notebook().splitting.clone(), self.cluster.roster()?);
        let heads = self.world.nodes();
        for head in heads.iter().filter(|node| Some(&node.name) == restarting.as_ref()) {
            head.stop().await;
            head.start();
        }
        self.notebook().splitting = None;
        for head in heads.iter().filter(|node| roster.worker_sets(&node.name).len() > 1) {
            let finished = self.cluster.finish_split(&head.name).await;
            self.in_the_end(finished.context("a split cannot be finished"))?;
            self.run_what_the_roster_lists().await?;
        }
        Ok(())
    }
}
