//! The cluster under torture: its processes, its links, and the service manager's part.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use rootbook_admin::Cluster;
use rootbook_checker::record::{Event, Exit, Start, Time};
use rootbook_control::Control;
use rootbook_node::Supervisor;
use rootbook_rpc::{Role, Roster};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::links::{Cut, Link, Links};
use crate::clients::Clients;
use crate::sabotage::{Mailbox, Orders};

/// The hidden command that runs a node on a sabotaged host.
const NODE_COMMAND: &str = "tortured-node";
const RESTART_DELAY: Duration = Duration::from_millis(300);
const POLL: Duration = Duration::from_millis(20);
const START_PATIENCE: Duration = Duration::from_secs(120);

pub struct Stage {
    pub clients: Arc<Clients>,
    pub cluster: Cluster,
    /// If so, there may be just three voters, however many ledger nodes are listed.
    pub changes_members: bool,
    /// The spans of 64 batches of which the store has had an object damaged.
    pub damaged_spans: Mutex<BTreeSet<u64>>,
    roster: Mutex<Roster>,
    links: Mutex<Links>,
    processes: Mutex<Processes>,
    /// Ledger nodes and workers whose disk is old, empty or damaged. Once a node has started on that disk, with
    /// the time and the head then.
    spoiled: Mutex<BTreeMap<String, Option<(Time, u64)>>>,
}

struct Processes {
    supervisor: Supervisor,
    /// A fault has these down, so their end is no news and nobody else starts them.
    held: BTreeSet<String>,
    restarts: BTreeMap<String, Instant>,
}

impl Stage {
    pub async fn start(program: &Path, cluster: &Cluster, clients: Arc<Clients>) -> Result<Self> {
        let (roster, mut links) = (cluster.roster()?, Links::default());
        links.interpose(cluster, &roster)?;
        let mut supervisor = Supervisor::idle(program, cluster).with_node_command(NODE_COMMAND);
        for name in cluster.local_nodes()? {
            Mailbox::of(&cluster.path().join(&name)).send(Orders::default())?;
            let start = Start { node: name.clone(), at: clients.recorder.now() };
            clients.recorder.event(Event::Start(start))?;
            supervisor.restart(&name)?;
        }
        supervisor.ready(START_PATIENCE).await?;
        let processes = Processes { supervisor, held: BTreeSet::new(), restarts: BTreeMap::new() };
        let (cluster, processes) = (cluster.clone(), processes.into());
        let (roster, links) = (roster.into(), links.into());
        Ok(Self {
            clients,
            cluster,
            changes_members: false,
            damaged_spans: Mutex::default(),
            roster,
            links,
            processes,
            spoiled: Mutex::default(),
        })
    }

    pub fn control(&self) -> Control {
        self.cluster.clone().into()
    }

    /// After a change of members, ends for good those that have left, and starts the newcomers.
    pub fn follow_roster(&self) -> Result<()> {
        let (before, roster) = (self.nodes(|_| true), self.cluster.roster()?);
        self.links.lock().interpose(&self.cluster, &roster)?;
        self.clients.set_roster(roster.clone());
        *self.roster.lock() = roster;
        let now = self.nodes(|_| true);
        let gone = Vec::from_iter(before.iter().filter(|node| !now.contains(node)).cloned());
        self.kill(&gone)?;
        self.spoiled.lock().retain(|node, _| now.contains(node));
        now.iter().filter(|node| !before.contains(node)).try_for_each(|node| {
            self.order(node, Orders::default())?;
            self.revive(node)
        })
    }

    /// Starts again whatever ends by itself, as a service manager would. Returns only on failure.
    pub async fn keep_running(&self) -> Result<()> {
        loop {
            sleep(POLL).await;
            let processes = &mut *self.processes.lock();
            for (node, status) in processes.supervisor.ended() {
                if !processes.held.contains(&node) {
                    processes.restarts.insert(node.clone(), Instant::now() + RESTART_DELAY);
                    let log = processes.supervisor.log_tail(&node);
                    let (at, code) = (self.clients.recorder.now(), status.code());
                    self.clients.recorder.event(Event::Exit(Exit { node, at, code, log }))?;
                }
            }
            let due: Vec<_> =
                processes.restarts.extract_if(.., |_, at| *at <= Instant::now()).collect();
            due.iter().try_for_each(|(node, _)| self.launch(processes, node))?;
        }
    }

    fn launch(&self, processes: &mut Processes, node: &str) -> Result<()> {
        let recorder = &self.clients.recorder;
        recorder.event(Event::Start(Start { node: node.to_owned(), at: recorder.now() }))?;
        processes.supervisor.restart(node)
    }

    pub fn nodes(&self, wanted: impl Fn(Role) -> bool) -> Vec<String> {
        let roster = self.roster.lock();
        let members = roster.members().iter();
        let nodes = members.filter(|member| member.role != Role::Exchange && wanted(member.role));
        nodes.map(|member| member.name.clone()).collect()
    }

    pub fn ledgers(&self) -> Vec<String> {
        self.nodes(|role| role == Role::Ledger)
    }

    /// The ledger node that `node` is, or works for.
    pub fn ledger_of(&self, node: &str) -> Option<String> {
        let roster = self.roster.lock();
        let member = roster.named(node)?;
        member.head().or((member.role == Role::Ledger).then_some(node)).map(str::to_owned)
    }

    pub fn leader(&self) -> Option<String> {
        let survey = self.clients.survey.borrow();
        let leaders = survey.nodes.iter().filter(|node| node.leader);
        leaders.max_by_key(|node| node.batch).map(|node| node.name.clone())
    }

    pub fn folder(&self, node: &str) -> PathBuf {
        self.cluster.path().join(node)
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.folder(node).join("data")
    }

    pub fn order(&self, node: &str, orders: Orders) -> Result<()> {
        Mailbox::of(&self.folder(node)).send(orders)
    }

    fn hold(&self, node: &str) {
        let mut processes = self.processes.lock();
        processes.restarts.remove(node);
        processes.held.insert(node.to_owned());
    }

    /// Does something to a node's process, unless that has just ended by itself.
    pub fn signal(
        &self,
        node: &str,
        act: impl FnOnce(&mut Supervisor) -> Result<()>,
    ) -> Result<()> {
        let supervisor = &mut self.processes.lock().supervisor;
        if supervisor.pid(node).is_some() { act(supervisor) } else { Ok(()) }
    }

    /// They stay down until [`revive`](Self::revive).
    pub fn kill(&self, nodes: &[String]) -> Result<()> {
        nodes.iter().for_each(|node| self.hold(node));
        // A kill waits for the process to go. Pausing all first makes them end at one moment.
        nodes.iter().try_for_each(|node| self.signal(node, |it| it.pause(node)))?;
        block_in_place(|| nodes.iter().try_for_each(|node| self.signal(node, |it| it.kill(node))))
    }

    pub async fn terminate(&self, node: &str) -> Result<()> {
        self.hold(node);
        self.signal(node, |it| it.terminate(node))?;
        self.gone(node).await
    }

    pub async fn cut_power(&self, nodes: &[String], random: &mut Rng) -> Result<()> {
        for node in nodes {
            self.hold(node);
            self.order(node, Orders { cut_power: true, ..Orders::default() })?;
        }
        for node in nodes {
            self.gone(node).await?;
            Mailbox::of(&self.folder(node)).lose_unsynced(&self.data(node), random)?;
            self.order(node, Orders::default())?;
        }
        Ok(())
    }

    async fn gone(&self, node: &str) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE;
        while self.processes.lock().supervisor.pid(node).is_some() {
            ensure!(Instant::now() < deadline, "{node} does not stop");
            sleep(POLL).await;
        }
        Ok(())
    }

    pub fn revive(&self, node: &str) -> Result<()> {
        if let Some(started) = self.spoiled.lock().get_mut(node) {
            *started = Some((self.clients.recorder.now(), self.clients.head()));
        }
        let processes = &mut *self.processes.lock();
        processes.held.remove(node);
        self.launch(processes, node)
    }

    /// Leave to spoil a node's disk, which is refused if that would make half of the ledger's so.
    /// A ledger node and its workers count as one.
    pub fn may_spoil(&self, node: &str) -> bool {
        let (ledgers, survey) = (self.ledgers(), self.clients.survey.borrow());
        let Some(own) = self.ledger_of(node) else { return true };
        let mut spoiled = self.spoiled.lock();
        spoiled.retain(|name, started| {
            !started.is_some_and(|(at, head)| {
                let is_back =
                    survey.nodes.iter().any(|it| it.name == *name && it.is_ready_at(head));
                survey.asked_at > at && is_back
            })
        });
        let struck = BTreeSet::from_iter(spoiled.keys().filter_map(|name| self.ledger_of(name)));
        let most = if self.changes_members { 1 } else { (ledgers.len() - 1) / 2 };
        let is_allowed = struck.contains(&own) || struck.len() < most;
        if is_allowed {
            spoiled.insert(node.to_owned(), None);
        }
        is_allowed
    }

    /// The links from `side` to every other member, the exchange included.
    pub fn links_from(&self, side: &[String]) -> Vec<Link> {
        let roster = self.roster.lock();
        let others = roster.members().iter().filter(|member| !side.contains(&member.name));
        let pairs = others.flat_map(|to| side.iter().map(|from| (from.clone(), to.name.clone())));
        pairs.collect()
    }

    pub fn cut(&self, links: Vec<Link>) -> Cut {
        self.links.lock().cut(links)
    }

    pub fn cut_both_ways(&self, links: Vec<Link>) -> Cut {
        self.cut(links.into_iter().flat_map(|(a, b)| [(a.clone(), b.clone()), (b, a)]).collect())
    }

    pub fn isolate(&self, side: &[String]) -> Cut {
        self.cut_both_ways(self.links_from(side))
    }
}
