//! The operator, who runs commands by the runbook while the faults go on, and holds each to what
//! the documents promise of it.
//!
//! The shell's process ends whenever a command fails or is interrupted, as a real command's does.
//! So all that the operator remembers is in the [`Notebook`].

mod backup;
mod disaster;
mod keys;
mod members;
mod pins;
mod restore;
mod workers;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::MutexGuard;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rootbook_admin::Cluster;
use rootbook_checker::Rule;
use rootbook_rpc::Role;
use tokio::time::{sleep, timeout};

use self::restore::Remedies;
use crate::machine::now;
use crate::process::Process;
use crate::users::CALM;
use crate::world::World;

/// What a command is given for `--timeout`.
const PATIENCE: Duration = Duration::from_secs(2);
/// No chore is left to run for longer.
const LONGEST_CHORE: Duration = Duration::from_secs(10);
/// What is promised must have come about this long after the storm.
const DEADLINE: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Chore {
    BackUp,
    LoseLedger,
    ReplaceDisks(Role),
    Pin,
    Unpin,
    ChangeSigningKey,
    ChangeCertificates,
    AddProver,
    RemoveProver,
    EnrolAuditor,
    RevokeAuditor,
    Split,
    AddFeedServer(Role),
    RemoveFeedServer(Role),
}

use Chore::*;

/// The loss of the ledger is what shows whether the other chores did harm, so it comes up most.
const CHORES: [Chore; 15] = [
    BackUp,
    LoseLedger,
    LoseLedger,
    LoseLedger,
    ReplaceDisks(Role::Relay),
    ReplaceDisks(Role::Relay),
    ReplaceDisks(Role::Ledger),
    Pin,
    Unpin,
    ChangeSigningKey,
    ChangeCertificates,
    AddProver,
    RemoveProver,
    EnrolAuditor,
    RevokeAuditor,
];

const CHANGES_OF_MEMBERS: [Chore; 6] = [
    AddFeedServer(Role::Ledger),
    AddFeedServer(Role::Ledger),
    AddFeedServer(Role::Relay),
    RemoveFeedServer(Role::Ledger),
    RemoveFeedServer(Role::Ledger),
    RemoveFeedServer(Role::Relay),
];

#[derive(Default)]
pub struct Notebook {
    /// Each run has only some, so that rare sequences come up in some run.
    chores: Vec<Chore>,
    /// The batch of the last backup that succeeded.
    backed_up: Option<u64>,
    /// The next backup must start in an empty folder.
    is_backup_outdated: bool,
    /// The exchange sends no new batch, and only asks what became of those that it sent.
    pub has_halted_trading: bool,
    /// There from the loss of the ledger until its restore.
    remedies: Option<Remedies>,
    /// Granted for ever, and not unpinned since.
    pinned: BTreeSet<u64>,
    /// Batches for which a proof server has had enough cosignatures.
    cosigned: BTreeSet<u64>,
    /// A revocation that was begun must be finished.
    revoking: Option<String>,
    /// A ledger node that has yet to be restarted onto its new workers.
    splitting: Option<String>,
    /// A feed server whose removal was begun, and must be finished.
    removing: Option<(Role, String)>,
    /// The feed servers that it has removed, which a roster that was put back may list again.
    removed: BTreeSet<String>,
    /// Nodes that the operator has started with no data.
    pub newcomers: BTreeSet<String>,
    pub restores: u64,
    pub chores_done: u64,
}

struct Operator<'a> {
    world: &'a World,
    shell: &'a Process,
    cluster: Cluster,
    random: SmallRng,
}

/// It is started again if it fails, or is killed. The last checks wait for its end.
pub async fn run(world: &World, shell: &Process) -> Result<()> {
    let (cluster, random) = (shell.cluster()?, shell.machine.random());
    let mut operator = Operator { world, shell, cluster, random };
    if world.shape.is_operated || world.shape.changes_members {
        return operator.work().await;
    }
    let left = world.shape.storm.saturating_sub(now());
    let _may_not_finish = timeout(left, operator.change_signing_key_once()).await;
    world.nodes().iter().for_each(|node| node.start());
    Ok(())
}

impl Operator<'_> {
    async fn work(&mut self) -> Result<()> {
        self.risk_power_cut_on_backup();
        loop {
            self.restore_if_lost().await?;
            self.run_what_the_roster_lists().await?;
            self.finish_splitting().await?;
            self.finish_revoking().await?;
            self.finish_removing().await?;
            self.pause(0..600).await;
            if now() >= self.world.shape.storm {
                return if self.world.shape.is_operated {
                    self.check_the_rest().await
                } else {
                    self.catch_up().await
                };
            }
            let chore = self.next_chore();
            tracing::warn!("CHORE {chore:?}");
            let limit = if chore == LoseLedger { Duration::MAX } else { self.until_interrupted() };
            timeout(limit, self.carry_out(chore)).await.context("interrupted")??;
            self.notebook().chores_done += 1;
        }
    }

    fn next_chore(&mut self) -> Chore {
        let chores = &mut self.world.notebook.lock().chores;
        if chores.is_empty() && !self.world.shape.is_operated {
            chores.extend(CHANGES_OF_MEMBERS);
        } else if chores.is_empty() {
            let count = self.random.random_range(2..=CHORES.len());
            chores.extend(CHORES.choose_multiple(&mut self.random, count));
            chores.extend(if self.world.shape.has_workers { &[Split; 3][..] } else { &[] });
            chores.extend(CHANGES_OF_MEMBERS.iter().filter(|_| self.world.shape.changes_members));
        }
        *chores.choose(&mut self.random).expect("there is a chore")
    }

    /// Now and then somebody presses Ctrl-C.
    fn until_interrupted(&mut self) -> Duration {
        let early = Duration::from_millis(self.random.random_range(1..400));
        if self.random.random_bool(0.1) { early } else { LONGEST_CHORE }
    }

    async fn carry_out(&mut self, chore: Chore) -> Result<()> {
        match chore {
            BackUp => self.back_up().await,
            LoseLedger => self.lose_ledger().await,
            ReplaceDisks(role) => self.replace_disks(role).await,
            Pin => self.pin().await,
            Unpin => self.unpin().await,
            ChangeSigningKey => self.change_signing_key().await,
            ChangeCertificates => self.change_certificates().await,
            AddProver => self.add_prover(),
            RemoveProver => self.remove_prover().await,
            EnrolAuditor => self.enrol_auditor(),
            AddFeedServer(role) => self.add_feed_server(role).await,
            RemoveFeedServer(role) => self.choose_feed_server_to_remove(role).await,
            Split => self.split().await,
            RevokeAuditor => self.choose_auditor_to_revoke(),
        }
    }

    async fn check_the_rest(&mut self) -> Result<()> {
        sleep((self.world.shape.storm + CALM).saturating_sub(now())).await;
        let backed_up = self.back_up().await;
        ensure!(!self.notebook().is_backup_outdated, "it starts again in an empty folder");
        self.in_the_end(backed_up.context("no backup can be taken"))?;
        let checked = self.check_pins().await;
        self.in_the_end(checked)
    }

    /// For what may fail for a while, but not for ever.
    fn in_the_end<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error) = &result {
            self.require(Rule::NoRecovery, now() < self.world.shape.storm + DEADLINE, || {
                format!("{error:#}")
            });
        }
        result
    }

    /// A promise that is broken ends the run.
    fn require(&self, rule: Rule, holds: bool, complaint: impl FnOnce() -> String) {
        if !holds {
            let complaint = complaint();
            self.world.observer.lock().fail(rule, complaint);
        }
    }

    fn notebook(&self) -> MutexGuard<'_, Notebook> {
        self.world.notebook.lock()
    }

    /// In random order.
    fn nodes(&mut self, role: Role) -> Vec<Arc<Process>> {
        let mut nodes = self.world.nodes();
        nodes.retain(|node| node.role == role);
        nodes.shuffle(&mut self.random);
        nodes
    }

    /// Whether a fault may have destroyed data on a node of that kind, even one that is gone since.
    fn was_harmed(&self, role: Role) -> bool {
        self.world.observer.lock().harmed.iter().any(|name| name.starts_with(role.kind()))
    }

    async fn pause(&mut self, ms: Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(ms))).await;
    }
}
