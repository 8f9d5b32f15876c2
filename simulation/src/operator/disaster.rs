//! The ledger's machines fail for good, one by one or together, and some of their disks with them.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_wire::Role;
use tokio::time::{sleep, timeout};

use super::Operator;
use crate::machine::now;
use crate::process::Process;

const POLL: Duration = Duration::from_millis(2);
const LONGEST_GAP_MS: u64 = 5000;

impl Operator<'_> {
    pub(super) async fn lose_ledger(&mut self) -> Result<()> {
        if self.notebook().backed_up.is_none() {
            return self.back_up().await;
        }
        let mut ledgers = self.nodes(Role::Ledger);
        if self.random.random_bool(0.7) {
            let leader = self.world.record.lock().leader.clone();
            ledgers.sort_by_key(|node| Some(&node.name) != leader.as_ref());
        }
        self.wait_for_traffic().await;
        self.fail(&ledgers[0]).await;
        let exchange = self.world.exchange();
        if self.random.random_bool(0.5) {
            // At the first alarm it learns the fate of what it has sent, and sends no more.
            let _may_hang = timeout(Duration::from_millis(LONGEST_GAP_MS), exchange.stop()).await;
        }
        for node in &ledgers[1..] {
            let longest_ms = *[1, 1, 300, LONGEST_GAP_MS].choose(&mut self.random).expect("some");
            self.pause(0..longest_ms).await;
            self.fail(node).await;
        }
        exchange.life.lock().is_held = true;
        exchange.kill(now());

        self.world.read_ledger_disks();
        let survivors = *[0, 1, 1, ledgers.len() - 1].choose(&mut self.random).expect("some");
        for node in &self.nodes(Role::Ledger)[survivors..] {
            tracing::warn!("the disk of {} is lost", node.name);
            fs::remove_dir_all(node.data()).expect("the scratch folder is in order");
        }
        self.notebook().remedies = Some(Default::default());
        Ok(())
    }

    /// A ledger at rest has nothing in doubt, so most disasters come during a submit.
    async fn wait_for_traffic(&mut self) {
        let submits = || self.world.record.lock().submits.len();
        let (before, deadline) = (submits(), now() + Duration::from_secs(1));
        while submits() == before && now() < deadline {
            sleep(POLL).await;
        }
        let longest_ms = *[20, 60, 200].choose(&mut self.random).expect("some");
        self.pause(0..longest_ms).await;
    }

    /// The network may go a moment before the power.
    async fn fail(&mut self, node: &Process) {
        tracing::warn!("{} fails for good", node.name);
        let mut others = self.world.processes();
        others.retain(|other| other.name != node.name);
        if self.random.random_bool(0.7) {
            others.iter().for_each(|other| turmoil::partition(&*node.name, &*other.name));
            self.pause(0..200).await;
        }
        node.life.lock().is_held = true;
        node.kill(now());
        node.disk(|disk| *disk = disk.power_cut(self.random.random()));
        others.iter().for_each(|other| turmoil::repair(&*node.name, &*other.name));
    }
}
