//! The operator, who runs commands by the runbook while the faults go on, and holds each to what
//! the documents promise of it.

mod anchor;
mod backup;
mod commands;
mod disaster;
mod history;
mod keys;
mod members;
mod restore;
mod shell;
mod watch;
mod workers;

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_rpc::Role;
use tokio::time::{sleep, timeout};

pub use self::shell::Operator;
use crate::clock::{CALM, now};
use crate::limits::{self, RANDOM_MOSTS_IN};
use crate::notebook::Chore::{self, *};
use crate::notebook::Tending;
use crate::process::Process;
use crate::world::World;

/// The loss of the ledger is what shows whether the other chores did harm, so it comes up most.
const CHORES: [Chore; 16] = [
    BackUp,
    LoseLedger,
    LoseLedger,
    LoseLedger,
    ReplaceDisks(Role::Relay),
    ReplaceDisks(Role::Relay),
    ReplaceDisks(Role::Ledger),
    Tend(Tending::Pin),
    Tend(Tending::Unpin),
    ChangeSigningKey,
    ChangeCertificates,
    AddProver,
    RemoveProver,
    EnrolAuditor,
    RevokeAuditor,
    ReplaceAnchor,
];

const CHANGES_OF_MEMBERS: [Chore; 6] = [
    AddFeedServer(Role::Ledger),
    AddFeedServer(Role::Ledger),
    AddFeedServer(Role::Relay),
    RemoveFeedServer(Role::Ledger),
    RemoveFeedServer(Role::Ledger),
    RemoveFeedServer(Role::Relay),
];

/// It is started again if it fails, or is killed. The last checks wait for its end.
pub async fn run(world: &World, shell: &Process) -> Result<()> {
    let mut operator = Operator::new(world, shell)?;
    if world.shape.is_operated || world.shape.changes_members {
        return operator.work().await;
    }
    operator.keep_watch().await
}

impl Operator<'_> {
    async fn work(&mut self) -> Result<()> {
        loop {
            self.replace_anchor_if_due().await?;
            self.restore_if_lost().await?;
            self.run_what_the_roster_lists().await?;
            self.finish_moving().await?;
            self.finish_splitting().await?;
            self.finish_revoking().await?;
            self.finish_removing().await?;
            self.pause(0..600).await;
            if self.is_new_anchor_due() {
                continue;
            } else if now() >= self.world.shape.storm {
                return if self.world.shape.is_operated {
                    self.back_up_at_last().await
                } else {
                    self.catch_up().await
                };
            }
            let chore = self.next_chore();
            tracing::warn!("CHORE {chore:?}");
            let limit = if chore == LoseLedger { Duration::MAX } else { self.until_interrupted() };
            // Its commands may run on to the end of the faults, and change who is in touch with whom.
            self.world.observer.lock().note_fault("chore", &[], self.world.shape.storm + CALM);
            timeout(limit, self.carry_out(chore)).await.context("interrupted")??;
            self.notebook().chores_done += 1;
        }
    }

    fn next_chore(&mut self) -> Chore {
        if self.world.shape.tends_history
            && (now() < self.world.shape.lull || self.random.random_bool(0.6))
        {
            return Tend(self.some_tending());
        }
        if self.world.shape.has_limits
            && (self.world.observer.lock().limits.is_empty() || self.random.random_bool(0.2))
        {
            return ChangeLimits;
        }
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

    async fn carry_out(&mut self, chore: Chore) -> Result<()> {
        match chore {
            BackUp => self.back_up().await,
            LoseLedger => self.lose_ledger().await,
            ReplaceDisks(role) => self.replace_disks(role).await,
            Tend(chore) => self.tend(chore).await,
            ChangeSigningKey => self.change_signing_key().await,
            ChangeCertificates => self.change_certificates().await,
            ChangeLimits => self.change_limits().await,
            AddProver => self.add_prover().await,
            RemoveProver => self.remove_prover().await,
            EnrolAuditor => self.enrol_auditor().await,
            AddFeedServer(role) => self.add_feed_server(role).await,
            RemoveFeedServer(role) => self.choose_feed_server_to_remove(role).await,
            ReplaceAnchor => {
                self.notebook().is_replacing_anchor = true;
                Ok(())
            }
            Split => self.split().await,
            RevokeAuditor => self.choose_auditor_to_revoke(),
        }
    }

    async fn change_limits(&mut self) -> Result<()> {
        let most_in = *RANDOM_MOSTS_IN.choose(&mut self.random).expect("there is a choice");
        limits::set(self.world, &self.cluster, most_in).await
    }

    async fn back_up_at_last(&mut self) -> Result<()> {
        sleep((self.world.shape.storm + CALM).saturating_sub(now())).await;
        let backed_up = self.back_up().await;
        self.in_the_end(backed_up.context("no backup can be taken"))
    }
}
