//! The one way in which a roster changes: it is signed here, and pushed to those who listen.
//!
//! Everybody else, and whoever was down, [fetches it](crate::membership) from them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_io::reached;
use rootbook_protocol::Trust;
use rootbook_rpc::{Peer, Roster, Route, Transport};

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::cluster::ISSUER;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::membership::{ask_for_later, servers};
use rootbook_client::folder::SignedRoster;

/// A push is answered after a sync.
const PUSH_PATIENCE: Duration = Duration::from_secs(3);

impl Cluster {
    /// Runs a change of members on the newest roster, and spreads what it makes. Also gives the
    /// servers that have not taken that, but for new ones, whose folders have it.
    pub async fn change<T>(
        &self,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        self.catch_up().await?;
        let before = self.roster()?;
        let changed = change(self).await?;
        let mut unreached = self.spread().await?;
        unreached.retain(|name| before.named(name).is_some());
        Ok((changed, unreached))
    }

    /// Gives the exchange's folder the newest roster that any server has. Fails if a server would
    /// still refuse what is derived from that.
    pub(crate) async fn catch_up(&self) -> Result<()> {
        let folder = self.folder(EXCHANGE);
        let transport = folder.transport(&**self.platform(), EXCHANGE)?;
        let (authorities, servers) = (folder.authorities()?, servers(&transport));
        let ask = async |peer: &Peer| {
            let text = ask_for_later(peer, 0).await.ok()??;
            Some((peer.name().to_owned(), SignedRoster::verify(&text, &authorities).ok()?))
        };
        let held = Vec::from_iter(join_all(servers.iter().map(ask)).await.into_iter().flatten());
        let own = folder.signed_roster()?;
        let later = held.iter().map(|(_, it)| it).filter(|it| it.follows(&own));
        later.max_by_key(|it| it.number).map_or(Ok(()), |newest| folder.advance_roster(newest))?;

        let own = folder.signed_roster()?;
        let unknown = Vec::from_iter(held.iter().filter(|(_, it)| !own.follows(it)));
        let Some((_, theirs)) = unknown.first() else { return Ok(()) };
        let holders = Vec::from_iter(unknown.iter().map(|(name, _)| &**name)).join(", ");
        ensure!(!theirs.follows(&own), "a later roster has turned up at {holders}: run this again");
        bail!(
            "this copy of the cluster folder is out of date: its roster was not derived from the \
             one at {holders}, and they differ in [{}]. Use the newest copy, or put its \
             roster.toml and trust.json over each one here, and make this copy's changes again. \
             If it is those nodes that are wrong, stop them, give them {EXCHANGE}/roster.toml, \
             and start them",
            differences(&own.roster, &theirs.roster)
        )
    }

    /// Pushes the exchange's roster to every server, and gives those that have not taken it.
    pub async fn spread(&self) -> Result<Vec<String>> {
        Ok(push(&self.transport()?, &self.folder(EXCHANGE).signed_roster()?).await)
    }

    /// Writes both to every member's folder that is here. The exchange's trust file follows the
    /// others', so that an unfinished change shows as not made.
    pub(crate) fn publish(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.require_up_to_date(roster, trust)?;
        let (edition, authorities) = (self.signed(roster)?, self.folder(EXCHANGE).authorities()?);
        // It is about to replace everybody's.
        ensure!(
            edition.is_signed_by(&authorities),
            "{EXCHANGE}/ca.pem lacks the authority of ca-key.pem: copy it from a node's folder"
        );
        for folder in self.other_folders(roster)? {
            folder.write(folder::AUTHORITY, &authorities, Readers::Anyone)?;
            folder.write_trust(trust)?;
        }
        if self.folder(ISSUER).is_there()? {
            self.folder(ISSUER).write_trust(trust)?;
        }
        self.top().write_trust(trust)?;
        self.hand_out(&edition)
    }

    /// The exchange's copy goes first. Any other may spread at once, and cannot be taken back.
    pub(crate) fn hand_out(&self, edition: &SignedRoster) -> Result<()> {
        self.folder(EXCHANGE).write_roster(edition)?;
        reached!("roster: only the exchange has the new one");
        let folders = self.other_folders(&edition.roster)?;
        folders.iter().try_for_each(|folder| folder.write_roster(edition))
    }

    /// The newest edition if that says the same, or else the next.
    pub(crate) fn signed(&self, roster: &Roster) -> Result<SignedRoster> {
        let exchange = self.folder(EXCHANGE);
        let (own, authorities) = (exchange.signed_roster()?, exchange.authorities()?);
        let newest = self.later_copy(roster, &own).map_or(own, |(_, copy)| copy);
        if newest.roster == *roster && newest.is_signed_by(&authorities) {
            return Ok(newest);
        }
        // By the clock, so that two copies of this folder give no two editions one number.
        let number = newest.number.saturating_add(1).max(self.platform().clock().unix_ms());
        // The newest, so that whoever takes a roster with its certificates' keys has it in `ca.pem`.
        let authority = self.authority().context("only the authority can sign a roster")?;
        SignedRoster::sign(roster, number, Some(&newest), authority.key())
    }

    /// The newest copy in a member's folder, with that member, of those that `own` does not follow.
    pub(crate) fn later_copy(
        &self,
        roster: &Roster,
        own: &SignedRoster,
    ) -> Option<(String, SignedRoster)> {
        let names = roster.members().iter().map(|member| &member.name);
        let copies =
            names.filter_map(|name| Some((name.clone(), self.folder(name).signed_roster().ok()?)));
        copies.filter(|(_, copy)| !own.follows(copy)).max_by_key(|(_, copy)| copy.number)
    }

    fn other_folders(&self, roster: &Roster) -> Result<Vec<Folder>> {
        let mut folders = Vec::new();
        for member in roster.members().iter().filter(|member| member.name != EXCHANGE) {
            let folder = self.folder(&member.name);
            folders.extend(files::is_there(&folder.path)?.then_some(folder));
        }
        Ok(folders)
    }
}

/// The names of the members that are not the same in both.
fn differences(one: &Roster, other: &Roster) -> String {
    let names = one.members().iter().chain(other.members()).map(|member| member.name.as_str());
    let names = BTreeSet::from_iter(names.filter(|name| one.named(name) != other.named(name)));
    Vec::from_iter(names).join(", ")
}

/// Gives the servers that have not taken it.
pub(crate) async fn push(transport: &Transport, edition: &SignedRoster) -> Vec<String> {
    let offer = async |peer: Peer| {
        let call = peer
            .post(Route::OfferRoster.path(), edition.text.clone())
            .repeatable()
            .timeout(PUSH_PATIENCE);
        let error = call.send().await.err()?;
        tracing::debug!(%error, peer = peer.name(), "the roster was not taken");
        Some(peer.name().to_owned())
    };
    join_all(servers(transport).into_iter().map(offer)).await.into_iter().flatten().collect()
}
