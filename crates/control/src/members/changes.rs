//! What comes before and after every change of members or keys.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, select_ok};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::genesis::PENDING;
use rootbook_client::folder::old_machines;
use rootbook_ledger::Content;
use rootbook_rpc::newest::{VOTERS_HEADER, seal_path};
use rootbook_rpc::{Member, Peer, Role, Roster};

use super::terms::has_open_terms;
use crate::catching_up::Heard;
use crate::{Control, Refused, files};

pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// Who must be in reach for a change, beside the anchor that orders it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs<'a> {
    /// A ledger node, unless the anchor is outside, and so can stand in for them.
    Anchor,
    /// The same, or no server at all while the ledger awaits its start after `init` or `restore`. For
    /// a change that shuts nobody out, and for a move, whose new machine brings the others its roster.
    AnchorOnceStarted,
    /// For moving this ledger node: its old machine must be left without a majority. It too needs
    /// none before the start.
    HalfBesides(&'a str),
    /// In its place, on the operator's word that the old machine is off for good.
    AnyServer,
}

impl Control {
    /// Runs a change on the newest record, and spreads what it makes. Also gives the servers that
    /// have not taken that, but for new ones, whose folders have it.
    pub async fn change<T>(
        &self,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        self.change_if(Needs::Anchor, change).await
    }

    /// Like [`Self::change`].
    pub async fn change_if<T>(
        &self,
        needs: Needs<'_>,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        // The files by which it reaches the servers may have been put back.
        drop(self.begin_change()?);
        let heard = self.hear_servers().await?;
        let is_unstarted = needs != Needs::Anchor
            && !heard.is_any_running
            && self.may_be_unstarted(&self.roster()?)?
            && (!matches!(needs, Needs::HalfBesides(_)) || self.is_anchor_unused().await);
        if !is_unstarted {
            self.require_in_touch(needs, &heard).await?;
        }
        drop(self.begin_change()?);
        let before = self.roster()?;
        let moving = match needs {
            Needs::HalfBesides(name) if !is_unstarted => Some(self.plan_move(name).await?),
            _ => None,
        };
        if let Some(moving) = &moving {
            // Before the new key is made, since that works even if this then fails.
            moving
                .require_known(|name| heard.rosters.contains_key(name))
                .context("nothing is changed")?;
        }
        let was_open = self.trust().is_ok_and(|trust| has_open_terms(&trust));
        let changed = change(self).await?;
        if was_open && has_open_terms(&self.trust()?) {
            tracing::warn!(
                "a `control sign` was cut short, so the published files may fail receipts from just \
                 before it: run it again, or `control apply` with trust.json as it is"
            );
        }

        // First, since a repeat learns of them only from servers that have yet to be told.
        let told = self.tell_old_machines(&before, &heard).await?;
        let mut unreached = self.spread().await?;
        unreached.retain(|name| before.named(name).is_some());
        let after = self.roster()?;
        let knows = |name: &str| match before.named(name) {
            Some(old) if after.admit(&old.key).is_none() => told.iter().any(|it| it.key == old.key),
            _ => !unreached.iter().any(|it| it == name),
        };
        // One that is down reads the anchor when it starts. One that answers may never take it.
        let nodes = || after.with_role(Role::Ledger).map(|node| node.name.as_str());
        let refuses = |name: &&str| heard.rosters.contains_key(*name) && !knows(name);
        let refusing = Vec::from_iter(
            nodes().filter(refuses).filter(|it| after.named(it) == before.named(it)),
        );
        ensure!(
            2 * refusing.len() < nodes().count(),
            Refused::NotTaken { by: refusing.join(", ") }
        );
        let is_known = moving.map_or(Ok(()), |it| it.require_known(knows));
        is_known.context(
            "the change is made in this folder, but may not be in force: run this again",
        )?;
        Ok((changed, unreached))
    }

    /// Fails if this folder may be a copy that has a copy of the anchor too.
    async fn require_in_touch(&self, needs: Needs<'_>, heard: &Heard) -> Result<()> {
        let roster = self.roster()?;
        let counts = |it: &&Member| match needs {
            Needs::Anchor | Needs::AnchorOnceStarted => it.role == Role::Ledger,
            Needs::HalfBesides(_) | Needs::AnyServer => it.address.is_some(),
        };
        let silent =
            Vec::from_iter(roster.members().iter().filter(counts).map(|it| it.name.clone()));
        let here = silent.iter().filter(|name| self.runs_from_here(name)).count();
        let is_a_move = matches!(needs, Needs::HalfBesides(_) | Needs::AnyServer);
        let is_home = 2 * here > silent.len() || (is_a_move && here > 0);
        if is_home || silent.iter().any(|name| heard.rosters.contains_key(name)) {
            return Ok(());
        }
        let stands_in = self.names_an_anchor()? && self.anchor()?.is_outside();
        ensure!(stands_in, Refused::OutOfTouch { silent });
        self.take_anchored_records().await.context(Refused::OutOfTouch { silent })
    }

    /// As a leader has confirmed them, if there is one.
    pub(super) async fn voters(&self) -> Result<Option<Vec<String>>> {
        let (nodes, path) = (self.transport()?.peers(Role::Ledger), seal_path([].into_iter()));
        let ask = async |node: &Peer| {
            let reply = node.get(&path).timeout(ANSWER_PATIENCE).send().await.map_err(drop)?;
            let names = reply.headers().get(VOTERS_HEADER).and_then(|it| it.to_str().ok());
            names.map(|names| names.split(',').map(str::to_owned).collect()).ok_or(())
        };
        ensure!(!nodes.is_empty(), "the roster lists no ledger node");
        Ok(select_ok(nodes.iter().map(|node| Box::pin(ask(node)))).await.ok().map(|it| it.0))
    }

    /// What `init` or `restore` wrote for the first start is removed from here only after it.
    fn may_be_unstarted(&self, roster: &Roster) -> Result<bool> {
        for folder in roster.with_role(Role::Ledger).map(|node| self.folder(&node.name)) {
            if folder.has(PENDING)? || !files::is_free(&folder.data())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Silence and a leftover `data/` are also what a cut looks like.
    async fn is_anchor_unused(&self) -> bool {
        let last = async { anyhow::Ok(self.anchor()?.last(0).await?) };
        last.await.is_ok_and(|last| match last.content {
            Content::Founding => last.is_from_genesis && last.newest().is_none(),
            content => content == Content::Restore,
        })
    }

    /// Gives those that took the roster. Servers go on trying the others.
    async fn tell_old_machines(&self, before: &Roster, heard: &Heard) -> Result<Vec<Member>> {
        let (folder, transport) = (self.folder(EXCHANGE), self.transport()?);
        let (edition, mut machines) = (folder.signed_roster()?, BTreeMap::new());
        for former in heard.rosters.values().flatten().map(|it| &it.roster).chain([before]) {
            let replaced = old_machines::replaced(&folder.as_dialled(former)?, &edition.roster);
            machines.extend(replaced.into_iter().map(|old| (old.key, old)));
        }
        let tell = |old| old_machines::tell(&transport, old, edition.text.clone().into());
        let told = join_all(machines.values().map(tell)).await;
        Ok(machines
            .into_values()
            .zip(told)
            .filter_map(|(old, is_told)| is_told.then_some(old))
            .collect())
    }
}
