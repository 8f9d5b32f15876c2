//! Splitting a ledger node, splitting it anew, and undoing that.

use std::path::Path;

use anyhow::Result;
use rand::Rng;
use rootbook_wire::Role;

use super::Operator;
use crate::world::CLUSTER;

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

    /// The new workers are running by now, and the old ones are gone.
    pub(super) async fn finish_splitting(&mut self) {
        let Some(head) = self.notebook().splitting.clone() else { return };
        for node in self.nodes(Role::Ledger).iter().filter(|node| node.name == head) {
            node.stop().await;
            node.start();
        }
        self.notebook().splitting = None;
    }
}
