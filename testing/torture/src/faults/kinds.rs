//! What each fault does.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::PathBuf;
use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::damage;
use super::stage::Stage;
use crate::sabotage::{Orders, Outside, Trouble};

const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// SIGKILL
    Kill,
    /// SIGTERM
    Stop,
    /// SIGSTOP
    Pause,
    /// A kill that loses or tears what was not synced
    PowerCut,
    /// Cut a node off from every member
    Isolate,
    /// Lose all that a node sends, or all that is sent to it
    OneWay,
    /// Cut about half of a node's links
    Flaky,
    /// Start a node again with an empty disk
    Wipe,
    /// Start a node again from an earlier copy of its disk
    RollBack,
    /// Flip bits and zero sectors under a running node, then start it again
    Corrupt,
    /// Cut short or remove some of a stopped node's files
    LoseFiles,
    FullDisk,
    SlowDisk,
    /// Fail some reads, writes and syncs
    FailingDisk,
    ClockJump,
    /// The history's store refuses calls, holds them up, or fails some that have landed
    StoreAway,
    /// Each call takes up to two seconds more
    StoreSlow,
    /// It takes no writes
    StoreFull,
    /// Lose or damage an object that the others can mend
    StoreDamage,
    /// The anchor refuses calls, holds them up, or fails some that have landed
    AnchorTrouble,
    /// Put the leader on the smaller side, with some of the other nodes
    Split,
    KillAll,
    PowerCutAll,
    /// Save batches on a bare majority, make one of it forget them, and cut off the rest of it
    Amnesia,
    /// Give a ledger node other workers or none, as `ledger split` does
    Resplit,
    /// Add or remove a ledger node or a relay, and kill ledger nodes meanwhile
    Members,
}

impl Kind {
    pub fn takes_the_cluster(self) -> bool {
        matches!(
            self,
            Self::Split
                | Self::KillAll
                | Self::PowerCutAll
                | Self::Amnesia
                | Self::Resplit
                | Self::Members
        )
    }

    fn strikes_no_node(self) -> bool {
        matches!(
            self,
            Self::StoreAway
                | Self::StoreSlow
                | Self::StoreFull
                | Self::StoreDamage
                | Self::AnchorTrouble
        )
    }

    fn spoils_a_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack | Self::Corrupt | Self::LoseFiles)
    }
}

pub struct Fault<'a> {
    pub stage: &'a Stage,
    pub kind: Kind,
    pub victim: String,
    pub random: Rng,
}

impl Fault<'_> {
    /// Gives the nodes that were struck, or nothing if too many ledger disks are spoiled already.
    pub async fn run(&mut self) -> Result<Option<Vec<String>>> {
        let (stage, node) = (self.stage, &self.victim.clone());
        if self.kind.spoils_a_disk() {
            if !stage.may_spoil(node) {
                return Ok(None);
            }
            stage.clients.harmed.lock().insert(node.clone());
        }
        let (alone, data, calm) = (from_ref(node), stage.data(node), Orders::default());
        match self.kind {
            Kind::Kill => {
                stage.kill(alone)?;
                self.revive_later(alone).await?;
            }
            Kind::Stop => {
                stage.terminate(node).await?;
                self.revive_later(alone).await?;
            }
            Kind::Pause => {
                stage.signal(node, |it| it.pause(node))?;
                self.linger().await;
                stage.signal(node, |it| it.resume(node))?;
            }
            Kind::PowerCut => {
                stage.cut_power(alone, &mut self.random).await?;
                self.revive_later(alone).await?;
            }
            Kind::Isolate => {
                let _cut = stage.isolate(alone);
                self.linger().await;
            }
            Kind::OneWay => {
                let (links, is_deaf) = (stage.links_from(alone).into_iter(), self.random.bool());
                let _cut =
                    stage.cut(links.map(|(a, b)| if is_deaf { (b, a) } else { (a, b) }).collect());
                self.linger().await;
            }
            Kind::Flaky => {
                let links = stage.links_from(alone).into_iter().filter(|_| self.random.bool());
                let _cut = stage.cut_both_ways(links.collect());
                self.linger().await;
            }
            Kind::Wipe => {
                stage.kill(alone)?;
                block_in_place(|| damage::empty(&data))?;
                self.revive_later(alone).await?;
            }
            Kind::RollBack => {
                let backup = self.back_up(node).await?;
                self.linger().await;
                self.restore(node, backup)?;
                stage.revive(node)?;
            }
            Kind::Corrupt => {
                damage::rot(&data, &mut self.random);
                self.linger().await;
                // A start reads the files that a running node has no more cause to.
                stage.kill(alone)?;
                stage.revive(node)?;
            }
            Kind::LoseFiles => {
                stage.kill(alone)?;
                damage::lose_files(&data, &mut self.random)?;
                stage.revive(node)?;
            }
            Kind::FullDisk => self.order(Orders { disk_is_full: true, ..calm }).await?,
            Kind::SlowDisk => {
                let sync_delay_ms = self.random.u64(50..1000);
                self.order(Orders { sync_delay_ms, ..calm }).await?;
            }
            Kind::FailingDisk => {
                let failing_percent = self.random.u8(1..30);
                self.order(Orders { failing_percent, ..calm }).await?;
            }
            Kind::ClockJump => {
                let clock_offset_ms = self.random.i64(-DAY_MS..DAY_MS);
                self.order(Orders { clock_offset_ms, ..calm }).await?;
            }
            Kind::StoreAway => {
                let absence = self.absence();
                self.trouble(Outside::History, absence).await?;
            }
            Kind::StoreSlow => {
                let ms = self.random.u64(30..2000);
                self.trouble(Outside::History, Trouble::Slow { ms }).await?;
            }
            Kind::StoreFull => self.trouble(Outside::History, Trouble::Full).await?,
            Kind::StoreDamage => {
                if !self.damage_store().await? {
                    return Ok(None);
                }
            }
            Kind::AnchorTrouble => {
                let absence = self.absence();
                self.trouble(Outside::Anchor, absence).await?;
            }
            Kind::Split => return self.split().await.map(Some),
            Kind::KillAll | Kind::PowerCutAll => return self.end_all().await.map(Some),
            Kind::Resplit => return self.resplit().await,
            Kind::Members => return self.change_members().await,
            Kind::Amnesia => return self.amnesia().await,
        }
        Ok(Some(if self.kind.strikes_no_node() { Vec::new() } else { alone.to_vec() }))
    }

    /// Mostly for some elections' time. Now and then, for long enough to fall out of the window.
    pub(super) async fn linger(&mut self) {
        let ms = if self.random.u8(..8) == 0 { 5000..9000 } else { 100..3000 };
        sleep(Duration::from_millis(self.random.u64(ms))).await;
    }

    pub(super) async fn revive_later(&mut self, nodes: &[String]) -> Result<()> {
        self.linger().await;
        nodes.iter().try_for_each(|node| self.stage.revive(node))
    }

    async fn order(&mut self, orders: Orders) -> Result<()> {
        self.stage.order(&self.victim, orders)?;
        self.linger().await;
        self.stage.order(&self.victim, Orders::default())
    }

    /// As a snapshot of a running machine's disk would be.
    async fn back_up(&self, node: &str) -> Result<PathBuf> {
        let (stage, backup) = (self.stage, self.stage.folder(node).join("backup"));
        stage.signal(node, |it| it.pause(node))?;
        // A system call that was under way may still move a file.
        while let Err(error) = block_in_place(|| damage::copy(&stage.data(node), &backup)) {
            ensure!(error.kind() == ErrorKind::NotFound, error);
            fs::remove_dir_all(&backup)?;
            sleep(Duration::from_millis(10)).await;
        }
        stage.signal(node, |it| it.resume(node))?;
        Ok(backup)
    }

    fn restore(&self, node: &String, backup: PathBuf) -> Result<()> {
        self.stage.kill(from_ref(node))?;
        block_in_place(|| fs::remove_dir_all(self.stage.data(node)))?;
        Ok(fs::rename(backup, self.stage.data(node))?)
    }

    /// The leader comes first, and the others in any order.
    pub(super) fn ledgers(&mut self) -> Vec<String> {
        let (mut ledgers, leader) = (self.stage.ledgers(), self.stage.leader());
        self.random.shuffle(&mut ledgers);
        ledgers.sort_by_key(|ledger| Some(ledger) != leader.as_ref());
        ledgers
    }

    async fn split(&mut self) -> Result<Vec<String>> {
        let ledgers = self.ledgers();
        let mut side = ledgers[..ledgers.len() / 2].to_vec();
        let others = self.stage.nodes(|_| true).into_iter().filter(|node| !ledgers.contains(node));
        side.extend(others.filter(|_| self.random.bool()));
        let _cut = self.stage.isolate(&side);
        self.linger().await;
        Ok(side)
    }

    /// The head restarts whether or not its new workers are level.
    async fn resplit(&mut self) -> Result<Option<Vec<String>>> {
        let (stage, ledgers) = (self.stage, self.ledgers());
        let head = &ledgers[if self.random.bool() { 0 } else { ledgers.len() - 1 }];
        let most = stage.cluster.slicing()?.count().min(4);
        let (mut addresses, wanted) = (BTreeSet::new(), self.random.usize(..=most));
        while addresses.len() < wanted {
            addresses.insert(free_address());
        }
        if let Err(refusal) = stage.control().split(head, &Vec::from_iter(addresses)).await {
            eprintln!("{head} is left as it is: {refusal:#}");
            return Ok(None);
        }
        stage.follow_roster()?;
        self.linger().await;
        stage.terminate(head).await?;
        stage.revive(head)?;
        let finishing = async {
            while wanted > 0 && stage.control().finish_split(head).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let _shows_as_no_recovery = timeout(Duration::from_secs(60), finishing).await;
        stage.follow_roster()?;
        Ok(Some(vec![head.clone()]))
    }

    /// They come back one by one, in any order.
    async fn end_all(&mut self) -> Result<Vec<String>> {
        let (stage, mut nodes) = (self.stage, self.stage.nodes(|_| true));
        match self.kind {
            Kind::KillAll => stage.kill(&nodes)?,
            _ => stage.cut_power(&nodes, &mut self.random).await?,
        }
        self.random.shuffle(&mut nodes);
        for node in &nodes {
            sleep(Duration::from_millis(self.random.u64(..100))).await;
            stage.revive(node)?;
        }
        Ok(nodes)
    }

    /// Plain Raft would now let the forgetful node and the laggards elect a leader without the
    /// batches.
    async fn amnesia(&mut self) -> Result<Option<Vec<String>>> {
        let (stage, ledgers) = (self.stage, self.ledgers());
        let (rememberers, rest) = ledgers.split_at(ledgers.len() / 2);
        let (forgetful, laggards) = (&rest[0], &rest[1..]);
        if !stage.may_spoil(forgetful) {
            return Ok(None);
        }
        let backup = self.back_up(forgetful).await?;
        // Bytes that a cut holds up would teach them the batches when it heals, so they are down.
        stage.kill(laggards)?;
        sleep(Duration::from_millis(self.random.u64(1000..2000))).await;
        let cut = stage.isolate(rememberers);
        self.restore(forgetful, backup)?;
        rest.iter().try_for_each(|node| stage.revive(node))?;
        sleep(Duration::from_millis(self.random.u64(2000..4000))).await;
        drop(cut);
        Ok(Some(ledgers))
    }
}

/// Below the ports that the proxies and outgoing connections get.
pub(super) fn free_address() -> String {
    loop {
        let address = format!("127.0.0.1:{}", fastrand::u16(20_000..30_000));
        if TcpListener::bind(&address).is_ok() {
            return address;
        }
    }
}
