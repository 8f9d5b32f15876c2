//! What comes before and after every change of members or keys.
//!
//! Most ledger nodes must show their roster before it, and take the new one after. Any two majorities
//! share a node, so an old copy of the cluster folder is found out before it signs anything, and the
//! change is on enough servers to reach the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::genesis::PENDING;
use rootbook_client::folder::{SignedRoster, old_machines};
use rootbook_ledger::Content;
use rootbook_rpc::newest::{VOTERS_HEADER, seal_path};
use rootbook_rpc::{CallError, Member, Peer, Role, Roster, StatusCode};

use crate::membership::{ask_for_later, servers};
use crate::{Control, files};

pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// Who must be in reach for a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs<'a> {
    MostLedgerNodes,
    /// The same, or no server at all while the ledger awaits its start after `init` or `restore`. For
    /// a change that shuts nobody out, and for a move, whose new machine brings the others its roster.
    MostOnceStarted,
    /// For moving this ledger node: its old machine must be left without a majority. It too needs
    /// none before the start.
    HalfBesides(&'a str),
    /// In its place, on the operator's word that the old machine is off for good.
    AnyServer,
}

/// The servers that answered, each with its roster if that is signed.
type Answers = BTreeMap<String, Option<SignedRoster>>;

impl Control {
    /// Runs a change on the newest roster, and spreads what it makes. Also gives the servers that
    /// have not taken that, but for new ones, whose folders have it.
    pub async fn change<T>(
        &self,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        self.change_if(Needs::MostLedgerNodes, change).await
    }

    /// Like [`Self::change`].
    pub async fn change_if<T>(
        &self,
        needs: Needs<'_>,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        let (answers, is_any_running) = self.fetch_rosters().await?;
        let before = self.roster()?;
        let may_precede = needs != Needs::MostLedgerNodes;
        let is_unstarted = may_precede
            && !is_any_running
            && self.may_be_unstarted(&before)?
            && (!matches!(needs, Needs::HalfBesides(_)) || self.is_anchor_unused().await);
        if !is_unstarted {
            let has_answered = |name: &str| answers.contains_key(name);
            let heard = self.require(needs, before.members().iter(), has_answered).await;
            heard.context("nothing is changed, since this folder's roster may be out of date")?;
        }
        let moving = match needs {
            Needs::HalfBesides(name) if !is_unstarted => Some(self.plan_move(name).await?),
            _ => None,
        };
        if let Some(moving) = &moving {
            // Before the new key is made, since that works even if this then fails.
            moving
                .require_known(|name| answers.contains_key(name))
                .context("nothing is changed")?;
        }
        let changed = change(self).await?;

        // First, since a repeat learns of them only from servers that have yet to be told.
        let told = self.tell_old_machines(&before, &answers).await?;
        let (mut unreached, after) = (self.spread().await?, self.roster()?);
        unreached.retain(|name| before.named(name).is_some());
        let stays = |member: &&Member| after.admit(&member.key).is_some();
        let only_admits = may_precede && before.members().iter().all(|it| stays(&it));
        // Nobody takes a new authority's roster until it has ca.pem. `certificates use` sees to that.
        if !(is_unstarted || only_admits && self.has_next_authority()?) {
            // One of 0.3.0 takes no roster, and must count, or no upgrade could begin.
            let has_it = |name: &str| {
                !unreached.iter().any(|it| it == name) || matches!(answers.get(name), Some(None))
            };
            let advice = self.authority_advice()?;
            let is_taken = self.require(needs, before.members().iter().filter(stays), has_it).await;
            let knows = |name: &str| match before.named(name) {
                Some(old) if !stays(&old) => told.iter().any(|it| it.key == old.key),
                _ => !unreached.iter().any(|it| it == name),
            };
            is_taken.and(moving.map_or(Ok(()), |it| it.require_known(knows))).context(format!(
                "the change is made in this folder, but may not be in force: run this again{advice}"
            ))?;
        }
        Ok((changed, unreached))
    }

    /// Gives the exchange's folder the newest roster that any server has. Fails if a server would
    /// still refuse what is derived from that.
    pub async fn catch_up(&self) -> Result<()> {
        self.fetch_rosters().await.map(drop)
    }

    /// Also says whether any server runs, if only to refuse this folder's key or authority.
    async fn fetch_rosters(&self) -> Result<(Answers, bool)> {
        let folder = self.folder(EXCHANGE);
        let transport = folder.transport(&**self.platform(), EXCHANGE)?;
        let (authorities, servers) = (folder.authorities()?, servers(&transport));
        let ask = async |peer: &Peer| (peer.name().to_owned(), ask_for_later(peer, 0).await);
        let replies = join_all(servers.iter().map(ask)).await;
        let is_any_running = replies.iter().any(|(_, it)| !it.as_ref().is_err_and(is_silence));
        let answers = Answers::from_iter(replies.into_iter().filter_map(|(name, reply)| {
            let edition = match reply {
                Ok(Some(text)) => Some(SignedRoster::verify(&text, &authorities).ok()?),
                Err(error) if error.status() != Some(StatusCode::NOT_FOUND) => return None,
                Ok(None) | Err(_) => None,
            };
            Some((name, edition))
        }));
        let held =
            Vec::from_iter(answers.iter().filter_map(|(name, it)| Some((name, it.as_ref()?))));
        let own = folder.signed_roster()?;
        let later = held.iter().map(|(_, it)| it).filter(|it| it.follows(&own));
        later.max_by_key(|it| it.number).map_or(Ok(()), |newest| folder.advance_roster(newest))?;

        let own = folder.signed_roster()?;
        let unknown = Vec::from_iter(held.iter().filter(|(_, it)| !own.follows(it)));
        let Some((_, theirs)) = unknown.first() else { return Ok((answers, is_any_running)) };
        let holders = Vec::from_iter(unknown.iter().map(|(name, _)| name.as_str())).join(", ");
        ensure!(!theirs.follows(&own), "a later roster has turned up at {holders}: run this again");
        bail!(
            "this copy of the cluster folder is out of date: its roster was not derived from the \
             one at {holders}, and they differ in [{}]. Use the newest copy, or put its \
             roster.toml and trust.json over each one here, and a ledger node's signing keys in \
             offline/, and make this copy's changes again. \
             If it is those nodes that are wrong, stop them, give them {EXCHANGE}/roster.toml, \
             and start them",
            differences(&own.roster, &theirs.roster)
        )
    }

    /// Fails unless `holds` is true of enough of the servers among `members`.
    async fn require<'a>(
        &self,
        needs: Needs<'_>,
        members: impl Iterator<Item = &'a Member>,
        holds: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let is_any_enough = matches!(needs, Needs::AnyServer | Needs::HalfBesides(_));
        let counts = |it: &&Member| match is_any_enough {
            true => it.address.is_some(),
            false => it.role == Role::Ledger,
        };
        let counted = Vec::from_iter(members.filter(counts).map(|it| it.name.clone()));
        let holds = |name: &&String| holds(name) || self.runs_from_here(name);
        let is_most = |names: &[String]| 2 * names.iter().filter(holds).count() > names.len();
        let is_enough = match is_any_enough {
            true => counted.is_empty() || counted.iter().any(|name| holds(&name)),
            // The roster also lists those that were added and have never run.
            false => {
                is_most(&counted) || self.voters().await?.is_some_and(|voters| is_most(&voters))
            }
        };
        let silent = Vec::from_iter(counted.iter().filter(|it| !holds(it)).map(String::as_str));
        let needed = if is_any_enough { "some server" } else { "most ledger nodes" };
        ensure!(is_enough, "it takes {needed}, and there is no word from {}", silent.join(", "));
        Ok(())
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
    async fn tell_old_machines(&self, before: &Roster, answers: &Answers) -> Result<Vec<Member>> {
        let (folder, transport) = (self.folder(EXCHANGE), self.transport()?);
        let (edition, mut machines) = (folder.signed_roster()?, BTreeMap::new());
        for former in answers.values().flatten().map(|it| &it.roster).chain([before]) {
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

/// A handshake that fails on a key or a certificate is a word from a server.
fn is_silence(error: &CallError) -> bool {
    match error {
        CallError::Unreachable(cause) => cause.kind() != ErrorKind::InvalidData,
        CallError::TimedOut | CallError::Broken(_) => true,
        CallError::Refused(_) | CallError::Malformed(_) => false,
    }
}

/// The names of the members that are not the same in both.
fn differences(one: &Roster, other: &Roster) -> String {
    let names = one.members().iter().chain(other.members()).map(|member| member.name.as_str());
    let names = BTreeSet::from_iter(names.filter(|name| one.named(name) != other.named(name)));
    Vec::from_iter(names).join(", ")
}
