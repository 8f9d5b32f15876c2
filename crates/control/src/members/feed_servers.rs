//! Adding and removing ledger nodes, relays and keepers while a cluster runs.
//!
//! The roster only says who may talk. Who votes is in the ledger's log, and its leader changes that:
//! a node is listed before it gets a vote, and until it has lost it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::select_ok;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::services::Absence;
use rootbook_client::status::status;
use rootbook_io::{Retry, reached};
use rootbook_rpc::{Role, Route, StatusCode};

use crate::members::can_stop::lacks_a_worker;
use crate::{Control, NewServer};

const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Control {
    /// Lists a ledger node, and returns its name and folder. It votes once it runs and has caught up.
    pub async fn add_ledger(&self, at: &str, workers: &[String]) -> Result<(String, PathBuf)> {
        self.add_server(NewServer::new(Role::Ledger, at), workers).await
    }

    /// Admits a relay, and returns its name and folder. Followers move to it once it has caught up.
    pub async fn add_relay(&self, at: &str) -> Result<(String, PathBuf)> {
        self.add_server(NewServer::new(Role::Relay, at), &[]).await
    }

    /// It has nothing that the others need, so nothing is waited for.
    pub async fn remove_keeper(&self, name: &str) -> Result<()> {
        let _in_turn = self.lock_for_removal()?;
        let member = self.member_ever(name)?;
        ensure!(
            member.is_some_and(|it| it.role == Role::Keeper),
            "there is no keeper named {name}"
        );
        self.shut_out(name).await
    }

    /// Takes a ledger node's vote away, and then shuts it out. After a failure, call it again. Says
    /// whether it was running, since otherwise it may have the only copy of some history.
    pub async fn remove_ledger(&self, name: &str, patience: Duration) -> Result<bool> {
        let _in_turn = self.lock_for_removal()?;
        let mut retry = Retry::every(RETRY_PAUSE).within(patience);
        let is_running = self.until_spare(name, Role::Ledger, &mut retry).await?;
        // Only the log can say that one which the roster lacks has no vote.
        self.remove_voter(name, is_running.is_some(), &mut retry).await?;
        reached!("ledger remove: it has no vote, and is still listed");
        self.shut_out(name).await.map(|()| is_running == Some(true))
    }

    /// Like [`Self::remove_ledger`].
    pub async fn remove_relay(&self, name: &str, patience: Duration) -> Result<bool> {
        let _in_turn = self.lock_for_removal()?;
        let mut retry = Retry::every(RETRY_PAUSE).within(patience);
        let is_running = self.until_spare(name, Role::Relay, &mut retry).await?;
        self.shut_out(name).await.map(|()| is_running == Some(true))
    }

    /// Gives whether the node is running, or `None` if an earlier run has taken it off the roster.
    async fn until_spare(&self, name: &str, role: Role, retry: &mut Retry) -> Result<Option<bool>> {
        let roster = self.roster()?;
        let Some(member) = roster.named(name).filter(|member| member.role == role) else {
            let former = self.member_ever(name)?.map(|member| member.role);
            let has_voted = role == Role::Ledger
                && self.folder(EXCHANGE).signed_roster()?.ledger_nodes_ever().contains(name);
            ensure!(former == Some(role) || has_voted, "there is no {role} node named {name}");
            return Ok(None);
        };
        ensure!(
            role == Role::Relay || roster.with_role(role).count() > 1,
            "{name} is the only ledger node"
        );
        // One that is paused or cut off may have its port, but can say nothing of what it holds.
        let peer = self.transport()?.peer(&member.name);
        while peer.get(Route::Status.path()).timeout(ANSWER_PATIENCE).send().await.is_ok() {
            match self.can_spare(name, Absence::ForGood).await? {
                Ok(()) => {
                    let states = status(&self.transport()?).await.nodes;
                    return Ok(Some(!lacks_a_worker(&roster, name, &states)));
                }
                Err(reason) => ensure!(retry.again().await, "{name} is needed: {reason}"),
            }
        }
        Ok(Some(false))
    }

    async fn remove_voter(&self, name: &str, is_listed: bool, retry: &mut Retry) -> Result<()> {
        // A node that has lost its vote must also leave the roster.
        self.require_signer()?;
        let transport = self.admin_transport()?;
        loop {
            let calls = transport.peers(Role::Ledger).into_iter().map(|peer| {
                let call = peer
                    .post_json(Route::RemoveLedgerNode.path(), &name)
                    .repeatable()
                    .timeout(ANSWER_PATIENCE);
                Box::pin(async move {
                    match call.json::<bool>().await {
                        Err(error) if error.status() == Some(StatusCode::GONE) && !is_listed => {
                            Ok(Ok(true))
                        }
                        Err(error) if error.status() != Some(StatusCode::CONFLICT) => Err(error),
                        from_the_leader => Ok(from_the_leader),
                    }
                })
            });
            let hindrance = match select_ok(calls).await {
                Ok((answer, _)) => match answer.with_context(|| format!("{name} is needed"))? {
                    true => return Ok(()),
                    false => anyhow!("it keeps its vote until most of the others are ready"),
                },
                Err(error) => anyhow!("no leader answers ({error})"),
            };
            ensure!(retry.again().await, "{name} is not removed yet: {hindrance}. Run this again");
        }
    }

    /// The others keep their order, by which followers are dealt to relays.
    async fn shut_out(&self, name: &str) -> Result<()> {
        let _alone = self.begin_change()?;
        let old = self.roster()?;
        let members = old.members().iter().filter(|it| it.name != name && it.head() != Some(name));
        self.publish(&old.with_members(members.cloned().collect())?, &self.trust()?).await
    }
}
