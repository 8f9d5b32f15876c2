//! Replacing machines, and adding and removing members of every kind.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_client::status::status;
use rootbook_control::{Control, Newcomer, Revoking, make_auditor};
use rootbook_io::DiskImage;
use rootbook_protocol::{Auditor, Form};
use rootbook_rpc::{Member, Role, State};
use tokio::time::{sleep, timeout};

use super::shell::{Operator, PATIENCE};
use crate::clock::{CALM, now};
use crate::process::{CLUSTER, Process, Stage};

/// More would only slow the run down.
const MOST_NODES: usize = 18;
const POLL: Duration = Duration::from_millis(100);

impl Operator<'_> {
    /// Gives each feed server with that role an empty disk in turn, and some a new address and key.
    pub(super) async fn replace_disks(&mut self, role: Role) -> Result<()> {
        let nodes = self.nodes(role);
        for node in nodes.iter().filter(|_| nodes.len() > 1) {
            self.wait_until_spare(&node.name).await?;
            node.stop().await;
            // `can-stop` cannot know of damage that lies unseen on the others.
            let minority = self.world.shape.ledgers / 2;
            if role == Role::Relay
                || self.world.observer.lock().may_forget(&node.name, now(), minority)
            {
                tracing::warn!("{} gets an empty disk", node.name);
                self.world.read_ledger_disks();
                node.disk(|disk| *disk = disk.restore(DiskImage::default()));
                self.notebook().newcomers.insert(node.name.clone());
                self.world.observer.lock().note_gone(&node.name);
                if self.random.random_bool(0.3) {
                    let port = self.random.random_range(8000..9000);
                    let to = format!("{}:{port}", node.name);
                    self.notebook().moving = Some((node.name.clone(), to.clone()));
                    self.cluster.move_node(&node.name, &to).await?;
                    self.notebook().moving = None;
                }
            }
            node.start();
        }
        Ok(())
    }

    /// Its folder has the new key already, so it cannot start until the roster lists that.
    pub(super) async fn finish_moving(&mut self) -> Result<()> {
        let Some((name, to)) = self.notebook().moving.clone() else { return Ok(()) };
        if let Some(node) = self.world.nodes().into_iter().find(|node| node.name == name) {
            node.stop().await;
            let moved = self.cluster.move_node(&name, &to).await;
            self.in_the_end(moved.context("a node cannot be moved"))?;
            node.start();
        }
        self.notebook().moving = None;
        Ok(())
    }

    pub(super) async fn wait_until_spare(&self, name: &str) -> Result<()> {
        while self.cluster.can_stop(name).await?.is_err() {
            sleep(POLL).await;
        }
        Ok(())
    }

    pub(super) async fn add_feed_server(&mut self, role: Role) -> Result<()> {
        let name = self.free_name(role.kind()).filter(|_| self.nodes(role).len() < 5);
        let Some(name) = name else { return Ok(()) };
        self.add_feed_server_as(role, &name).await
    }

    pub(super) async fn add_feed_server_as(&self, role: Role, name: &str) -> Result<()> {
        let at = format!("{name}:7000");
        let add = async |cluster: &Control| match role {
            Role::Ledger => cluster.add_ledger(&at, &[]).await,
            _ => cluster.add_relay(&at).await,
        };
        self.cluster.change(add).await.map(drop)
    }

    /// As many are left as there were at first, and those ledger nodes vote, so that the faults'
    /// idea of a minority holds throughout.
    pub(super) async fn choose_feed_server_to_remove(&mut self, role: Role) -> Result<()> {
        let (shape, nodes) = (&self.world.shape, self.nodes(role));
        let Some((leaving, staying)) = nodes.split_first() else { return Ok(()) };
        let states = status(&self.cluster.transport()?).await.nodes;
        let is_ready =
            |name: &String| states.iter().any(|it| it.name == *name && it.state == State::Ready);
        let least = if role == Role::Ledger { shape.ledgers } else { shape.relays.max(1) };
        if staying.iter().filter(|node| is_ready(&node.name)).count() >= least {
            self.notebook().removing.get_or_insert((role, leaving.name.clone()));
        }
        Ok(())
    }

    pub(super) async fn finish_removing(&mut self) -> Result<()> {
        let Some((role, name)) = self.notebook().removing.clone() else { return Ok(()) };
        let limit = self.until_interrupted();
        let removed =
            timeout(limit, self.remove_feed_server(role, &name)).await.context("interrupted")?;
        // A ledger that has lost most disks may wait for ever. If it goes on, this must too.
        let may_fail = self.world.observer.lock().has_lost_most();
        let was_running = match removed {
            Err(_) if may_fail => return Ok(()),
            removed => self.in_the_end(removed.context("a feed server cannot be removed"))?,
        };
        self.notebook().removing = None;
        self.notebook().removed.insert(name.clone());
        self.world.read_ledger_disks();
        if !was_running {
            self.world.observer.lock().harmed.insert(name);
        }
        self.run_what_the_roster_lists().await
    }

    /// Gives whether it was running.
    pub(super) async fn remove_feed_server(&self, role: Role, name: &str) -> Result<bool> {
        let remove = async |cluster: &Control| match role {
            Role::Ledger => cluster.remove_ledger(name, PATIENCE).await,
            _ => cluster.remove_relay(name, PATIENCE).await,
        };
        Ok(self.cluster.change(remove).await?.0)
    }

    /// The exchange's folder may have been put back to before a node that has yet to be started.
    pub(super) async fn catch_up(&mut self) -> Result<()> {
        sleep((self.world.shape.storm + CALM).saturating_sub(now())).await;
        self.replace_anchor_if_advised().await?;
        self.run_what_the_roster_lists().await?;
        self.cluster.change(async |_| Ok(())).await?;
        while self.notebook().removing.is_some() {
            self.finish_removing().await?;
            self.pause(100..600).await;
        }
        self.run_what_the_roster_lists().await
    }

    pub(super) async fn add_prover(&mut self) -> Result<()> {
        let (roster, twin) = (self.cluster.roster()?, self.nodes(Role::Prover).remove(0));
        let slices = roster.named(&twin.name).context("it has just been removed")?.slices();
        if let Some(name) = self.free_name("prover") {
            self.cluster.add_prover(&format!("{name}:7000"), slices, true).await?;
        }
        Ok(())
    }

    pub(super) async fn remove_prover(&mut self) -> Result<()> {
        let name = &self.nodes(Role::Prover)[0].name;
        self.cluster.remove_prover(name).await
    }

    pub(super) async fn enrol_auditor(&mut self) -> Result<()> {
        let Some(name) = self.free_name("auditor") else { return Ok(()) };
        let form = if self.random.random_bool(0.5) { Form::Open } else { Form::Blind };
        let folder = Path::new(CLUSTER).join(&name);
        let key = make_auditor(&folder, &name, form, &self.cluster.platform().new_key())?;
        let as_before = self.cluster.trust()?.require[0].at_least;
        let auditor = Auditor { name, key, form, groups: Vec::new(), last_batch: None };
        self.cluster.enrol(&Newcomer { auditor, part: None }, Some(as_before)).await
    }

    pub(super) fn choose_auditor_to_revoke(&mut self) -> Result<()> {
        let mut auditors = self.cluster.trust()?.auditors;
        auditors.retain(|auditor| auditor.last_batch.is_none());
        let chosen = auditors.choose(&mut self.random).map(|auditor| auditor.name.clone());
        self.notebook().revoking = chosen;
        Ok(())
    }

    pub(super) async fn finish_revoking(&mut self) -> Result<()> {
        let Some(name) = self.notebook().revoking.clone() else { return Ok(()) };
        match self.cluster.revoke(&Revoking { name, ..Revoking::default() }).await {
            Err(error) if !error.to_string().contains("enrol another first") => {
                self.in_the_end(Err(error.context("an auditor cannot be revoked")))
            }
            _ => {
                self.notebook().revoking = None;
                self.run_what_the_roster_lists().await
            }
        }
    }

    /// Starts every member, and stops for good the nodes that are members no more.
    pub(super) async fn run_what_the_roster_lists(&mut self) -> Result<()> {
        let (roster, running) = (self.cluster.roster()?, self.world.members());
        let (removed, is_roster_sound) =
            (self.notebook().removed.clone(), self.world.shape.is_operated);
        let mut known = BTreeSet::from_iter(&removed);
        for process in &running {
            known.insert(&process.name);
            let is_listed = roster.named(&process.name).is_some() || !is_roster_sound;
            if is_listed && !removed.contains(&process.name) {
                process.start();
                continue;
            }
            self.retire(process).await;
        }
        let nodes = roster.members().iter().filter(|member| member.role != Role::Exchange);
        for member in nodes.filter(|it| !known.contains(&it.name)) {
            if member.role == Role::Ledger && !is_roster_sound {
                // The exchange's folder may have been put back when this one was made or passed over.
                self.name_newest_anchor(&Path::new(CLUSTER).join(&member.name))?;
            }
            self.repeat_unconfirmed_enrolment(member).await?;
            self.run_newcomer(member)?;
        }
        Ok(())
    }

    /// An enrolment that failed says to run it again, and its record may have landed meanwhile.
    async fn repeat_unconfirmed_enrolment(&mut self, member: &Member) -> Result<()> {
        let roster_file = Path::new(CLUSTER).join(&member.name).join("roster.toml");
        if !member.role.is_auditor() || !matches!(roster_file.try_exists(), Ok(false)) {
            return Ok(());
        }
        let trust = self.cluster.trust()?;
        let listed = trust.auditors.iter().find(|it| it.name == member.name);
        let Some(listed) = listed else { return Ok(()) };
        let auditor = Auditor { groups: Vec::new(), ..listed.clone() };
        self.cluster.enrol(&Newcomer { auditor, part: None }, Some(trust.require[0].at_least)).await
    }

    pub async fn retire(&self, process: &Process) {
        process.stop().await;
        while process.life.lock().stage == Stage::Dead {
            sleep(POLL).await;
        }
        self.world.observer.lock().forgetful.remove(&process.name);
        self.world.observer.lock().note_gone(&process.name);
        self.world.processes.lock().retain(|other| other.name != process.name);
    }

    pub(super) fn run_newcomer(&self, member: &Member) -> Result<()> {
        self.notebook().newcomers.insert(member.name.clone());
        self.world.add_node(&member.name, member.role).map(drop)
    }

    /// The name that the product will choose, if there is room for another node. It takes over the
    /// folder that a failed command left without a roster.
    pub(super) fn free_name(&self, kind: &str) -> Option<String> {
        let is_free = |name: &String| {
            let folders = [name.clone(), format!("{name}-part-1")];
            let is_unused = |folder: &String| {
                let path = Path::new(CLUSTER).join(folder);
                let lacks = |path: &Path| matches!(path.try_exists(), Ok(false));
                lacks(&path) || kind != "auditor" && lacks(&path.join("roster.toml"))
            };
            folders.iter().all(is_unused)
        };
        let name = (1..).map(|number| format!("{kind}-{number}")).find(is_free);
        name.filter(|_| self.world.nodes().len() < MOST_NODES)
    }
}
