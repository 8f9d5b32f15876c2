//! Moving a node to another machine.
//!
//! Majorities count names, and a move gives one name two machines. So half of the ledger nodes must know
//! of it, and then the old machine is in no majority. `crates/raft/tests/moves_model.rs` checks that.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_admin::addresses::{address, is_stopped_here, listen_address, parse_address};
use rootbook_admin::config::Config;
use rootbook_admin::invitation::Token;
use rootbook_admin::store::uses_store;
use rootbook_raft::LogSummary;
use rootbook_rpc::{Member, Peer, Role, Route};

use super::changes::ANSWER_PATIENCE;
use crate::founding::placement::Placement;
use crate::{Control, folder};

/// The ledger nodes as they are before one of them moves.
pub(super) struct Moving<'a> {
    name: &'a str,
    /// Each list of which the old machine may count a majority.
    lists: Vec<Vec<String>>,
    /// These read the roster from this folder when they start.
    stopped_here: BTreeSet<String>,
}

impl Moving<'_> {
    /// The old machine counts too, since it stops once it knows.
    pub(super) fn require_known(&self, knows: impl Fn(&str) -> bool) -> Result<()> {
        for names in &self.lists {
            let is_unaware = |name: &&str| !knows(name) && !self.stopped_here.contains(*name);
            let unaware = Vec::from_iter(names.iter().map(String::as_str).filter(is_unaware));
            ensure!(
                2 * unaware.len() <= names.len(),
                "there is no word from {}. If they are only cut off, they go on as a second ledger. \
                 If {}'s old machine is off for good, add --gone",
                unaware.join(", "),
                self.name
            );
        }
        Ok(())
    }
}

impl Control {
    pub(super) async fn plan_move<'a>(&self, name: &'a str) -> Result<Moving<'a>> {
        let roster = self.roster()?;
        let nodes = || roster.with_role(Role::Ledger);
        let lists = match self.voters().await? {
            Some(voters) => vec![voters],
            // The roster also lists those that have no vote yet, and a log may lack the last change.
            None => vec![nodes().map(|it| it.name.clone()).collect(), self.logged_voters().await?],
        };
        let is_here = |it: &&Member| self.runs_from_here(&it.name) && is_stopped_here(it);
        let stopped_here = nodes().filter(is_here).map(|it| it.name.clone()).collect();
        Ok(Moving { name, lists, stopped_here })
    }

    /// By the newest log in reach.
    async fn logged_voters(&self) -> Result<Vec<String>> {
        let ask = async |node: Peer| {
            let call = node.get(Route::LogSummary.path()).timeout(ANSWER_PATIENCE);
            call.json::<LogSummary>().await.ok()
        };
        let logs = join_all(self.transport()?.peers(Role::Ledger).into_iter().map(ask)).await;
        let newest = logs.into_iter().flatten().max_by_key(|log| log.last);
        Ok(newest.iter().flat_map(|log| log.members.voters()).map(str::to_owned).collect())
    }

    /// Gives a ledger node, worker or relay a new address and a new key. The old machine is then
    /// shut out, so that one voter can never be in two places.
    ///
    /// If the node's folder is not here, it gives the token from which the new machine makes one.
    pub async fn move_node(&self, name: &str, to: &str) -> Result<Option<Token>> {
        let _alone = self.begin_checked_change()?;
        self.require_signer()?;
        let (host, port) = parse_address(to)?;
        let old = self.roster()?;
        let mut members = old.members().to_vec();
        let address = Some(address(host, port));
        if let Some(other) = members.iter().find(|one| one.address == address && one.name != name) {
            bail!("{to} is the address of {}", other.name);
        }
        let member = members.iter_mut().find(|member| member.name == name);
        let member = member
            .filter(|member| matches!(member.role, Role::Ledger | Role::Worker | Role::Relay));
        let member =
            member.with_context(|| format!("{name} is not a ledger node, a worker or a relay"))?;
        if uses_store(member.role) {
            self.require_store_in_reach_of(host)?;
        }
        if self.folder(name).has(folder::CONFIG)? {
            member.key = self.rewrite_folder(member, host, port)?;
            member.address = address;
            return self.publish(&old.with_members(members)?, &self.trust()?).await.map(|()| None);
        }

        let others = old.with_role(Role::Ledger).filter(|it| it.name != name);
        let others = Vec::from_iter(others.cloned());
        // Otherwise each could be shut out in turn, with none left to take the tokens.
        let transport = self.transport()?;
        let ask = |it: &Member| {
            transport.peer(&it.name).get(Route::Status.path()).timeout(ANSWER_PATIENCE).send()
        };
        ensure!(
            member.role != Role::Ledger
                || join_all(others.iter().map(ask)).await.iter().any(Result::is_ok),
            "nothing is changed. {name}'s folder is not here, and no other ledger node answers that \
             could give its new machine the keys: start one, or copy the folder here"
        );
        let share = self.share_of_new_node(host)?;
        let placement = Placement {
            name: name.to_owned(),
            role: member.role,
            host: host.to_owned(),
            port: Some(port),
            public_port: None,
            behind_proxy: false,
            part: member.part.clone(),
            share,
            memory_share: share,
        };
        let (moved, invited) = self.invitation(&placement)?;
        *member = moved;
        self.publish(&old.with_members(members)?, &self.trust()?).await?;
        self.token(name, others, Some(invited)).map(Some)
    }

    /// Gives its new key.
    fn rewrite_folder(&self, member: &Member, host: &str, port: u16) -> Result<[u8; 32]> {
        let folder = self.folder(&member.name);
        if member.role == Role::Ledger {
            self.hand_signing_keys_to(&folder)?;
        }
        let mut config = Config::read(&folder)?;
        config.store = uses_store(member.role).then(|| self.store_section()).transpose()?;
        config.host = host.to_owned();
        config.listen = Some(listen_address(host, port));
        let key = self.platform().new_key();
        let credentials = self.authority()?.issue(&member.name, &[host.to_owned()], &key)?;
        folder.write_credentials(&credentials)?;
        config.write(&folder)?;
        Ok(key.public())
    }
}
