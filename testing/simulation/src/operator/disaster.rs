//! The ledger's machines fail for good, one by one or together, and some of their disks with them.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rootbook_io::DiskImage;
use rootbook_rpc::Role;
use tokio::time::sleep;

use super::shell::Operator;
use crate::clock::now;
use crate::process::{Process, Stage};

const POLL: Duration = Duration::from_millis(2);
/// How long the exchange is given to learn its outcomes, before the other machines fail too.
const SETTLING: Duration = Duration::from_secs(4);

impl Operator<'_> {
    pub(super) async fn lose_ledger(&mut self) -> Result<()> {
        if self.notebook().backed_up.is_none() {
            return self.back_up().await;
        }
        let mut ledgers = self.nodes(Role::Ledger);
        // Chance alone seldom lines up all that a voided seal takes, so some disasters aim at one.
        let aims_at_seal = self.random.random_bool(0.3);
        if aims_at_seal || self.random.random_bool(0.7) {
            let leader = self.world.observer.lock().leader.clone();
            ledgers.sort_by_key(|node| Some(&node.name) != leader.as_ref());
        }
        if aims_at_seal {
            self.fail_with_lone_seal(&ledgers[0], ledgers.len()).await;
        } else {
            self.wait_until_busy(&ledgers[0]).await;
            self.fail(&ledgers[0]).await;
        }
        if aims_at_seal || self.random.random_bool(0.2) {
            self.restart_without(&ledgers[0], &ledgers[1..]);
        }
        let exchange = self.world.exchange();
        if aims_at_seal || self.random.random_bool(0.7) {
            self.notebook().has_halted_trading = true;
            exchange.kill(now());
            let deadline = now() + SETTLING;
            while exchange.life.lock().stage != Stage::Done && now() < deadline {
                sleep(POLL).await;
            }
        }
        for node in &ledgers[1..] {
            let longest_ms = *[1, 1, 300, 1500].choose(&mut self.random).expect("some");
            self.pause(0..longest_ms).await;
            self.fail(node).await;
        }
        for worker in self.nodes(Role::Worker) {
            self.fail(&worker).await;
            if self.random.random_bool(0.5) && matches!(worker.data().try_exists(), Ok(true)) {
                fs::remove_dir_all(worker.data()).expect("the scratch folder is in order");
            }
        }
        exchange.kill_and_hold();

        self.world.read_ledger_disks();
        let survivors = *[0, 0, 1, 1, 1, ledgers.len() - 1].choose(&mut self.random).expect("some");
        // The first to fail was switched off, and may have been spared what befell the rest.
        ledgers[usize::from(aims_at_seal || self.random.random_bool(0.7))..]
            .shuffle(&mut self.random);
        for node in &ledgers[survivors..] {
            tracing::warn!("the disk of {} is lost", node.name);
            fs::remove_dir_all(node.data()).expect("the scratch folder is in order");
        }
        if survivors == 0 && self.random.random_bool(0.5) {
            self.lose_other_disks();
        }
        self.notebook().remedies = Some(Default::default());
        Ok(())
    }

    /// Then only the store is left of the exchange's servers.
    fn lose_other_disks(&mut self) {
        for node in [self.nodes(Role::Relay), self.nodes(Role::Prover)].concat() {
            tracing::warn!("the disk of {} is lost", node.name);
            node.kill(now());
            node.disk(|disk| *disk = disk.restore(DiskImage::default()));
            self.world.observer.lock().wiped.insert(node.name.clone());
            self.world.observer.lock().note_replaced(&node.name);
        }
    }

    /// The same failure cuts the power of the `others`, which are started again with `--absent`. Their
    /// new leader then drops any batch whose seal only the `gone` node holds.
    fn restart_without(&mut self, gone: &Process, others: &[Arc<Process>]) {
        // `--absent` gives up on a disk, so those that are left must be sound.
        if !self.world.observer.lock().may_forget(&gone.name, now(), self.world.shape.ledgers / 2) {
            return;
        }
        tracing::warn!("the other ledger nodes start again without {}", gone.name);
        for node in others {
            node.life.lock().absent = vec![gone.name.clone()];
            node.kill(now());
            node.disk(|disk| *disk = disk.power_cut(self.random.random()));
        }
    }

    /// A ledger at rest has nothing in doubt, so disasters come a few disk calls into a submit.
    async fn wait_until_busy(&mut self, node: &Process) {
        let deadline = now() + Duration::from_secs(1);
        let rise = async |count: &dyn Fn() -> u64, by: u64| {
            let before = count();
            while count().abs_diff(before) < by && now() < deadline {
                sleep(POLL).await;
            }
        };
        rise(&|| self.world.observer.lock().submits.len() as u64, 1).await;
        rise(&|| node.disk(|disk| disk.calls()), self.random.random_range(1..10)).await;
    }

    /// Once most nodes have a close, the leader still hears their results, but its seal reaches none.
    async fn fail_with_lone_seal(&mut self, leader: &Process, ledgers: usize) {
        let logged = || self.world.observer.lock().times_passed("batch: its close is in the log");
        let (most, deadline) = (logged() + ledgers as u64 / 2 + 1, now() + Duration::from_secs(1));
        while logged() < most && now() < deadline {
            sleep(POLL).await;
        }
        self.others(leader)
            .iter()
            .for_each(|it| turmoil::partition_oneway(&*leader.name, &*it.name));
        self.pause(30..100).await;
        self.switch_off(leader);
    }

    fn others(&self, node: &Process) -> Vec<Arc<Process>> {
        self.world.processes().into_iter().filter(|other| other.name != node.name).collect()
    }

    /// The network may go a moment before the power, one way or both.
    async fn fail(&mut self, node: &Process) {
        if self.random.random_bool(0.7) {
            let still_hears = self.random.random_bool(0.6);
            let cut = if still_hears { turmoil::partition_oneway } else { turmoil::partition };
            self.others(node).iter().for_each(|other| cut(node.name.as_str(), other.name.as_str()));
            self.pause(0..200).await;
        }
        self.switch_off(node);
    }

    fn switch_off(&mut self, node: &Process) {
        tracing::warn!("{} fails for good", node.name);
        node.life.lock().absent.clear();
        node.kill_and_hold();
        node.disk(|disk| *disk = disk.power_cut(self.random.random()));
        self.others(node).iter().for_each(|other| turmoil::repair(&*node.name, &*other.name));
        // Or `restore` would wait out a time-out at every turn.
        self.world.observer.lock().vacant.insert(node.name.clone());
    }
}
