//! The one way in which a roster changes: it is signed here, and pushed to those who listen.
//!
//! Everybody else, and whoever was down, [fetches it](crate::membership) from them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_host::reached;
use rootbook_protocol::Trust;
use rootbook_wire::{Peer, ROSTER_PATH, Roster, Transport};

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::edition::Edition;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::issuing::ISSUER;
use crate::membership::{ask_for_later, servers};

/// A push is answered after a sync.
const PUSH_PATIENCE: Duration = Duration::from_secs(3);

impl Cluster {
    /// Runs a change of members on the newest roster, and spreads what it makes. Also gives the
    /// servers that have not taken that, but for new ones, whose folders have it.
    pub async fn change<T>(
        &self,
        change: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        let (held, own) = (self.catch_up().await?, self.folder(EXCHANGE).edition()?);
        for earlier in held.iter().filter(|it| it.number < own.number) {
            own.require_follows(earlier).context(
                "this is an old copy of the cluster folder, changed while no node answered: use the newest copy",
            )?;
        }
        let before = self.roster()?;
        let changed = change(self).await?;
        let mut unreached = self.spread().await?;
        unreached.retain(|name| before.named(name).is_some());
        Ok((changed, unreached))
    }

    /// Gives the exchange's folder the newest roster that any server has, and returns all of theirs.
    pub(crate) async fn catch_up(&self) -> Result<Vec<Edition>> {
        let folder = self.folder(EXCHANGE);
        let (own, transport) = (folder.edition()?, folder.transport(&**self.platform(), EXCHANGE)?);
        let (authorities, servers) = (folder.authorities()?, servers(&transport));
        let answers = join_all(servers.iter().map(|peer| ask_for_later(peer, 0))).await;
        let texts = answers.into_iter().flatten().flatten();
        let held =
            Vec::from_iter(texts.filter_map(|text| Edition::verify(&text, &authorities).ok()));
        let later =
            held.iter().filter(|it| it.number > own.number && it.require_follows(&own).is_ok());
        later.max_by_key(|it| it.number).map_or(Ok(()), |newest| folder.advance_roster(newest))?;
        Ok(held)
    }

    /// Pushes the exchange's roster to every server, and gives those that have not taken it.
    pub async fn spread(&self) -> Result<Vec<String>> {
        Ok(push(&self.transport()?, &self.folder(EXCHANGE).edition()?).await)
    }

    /// Writes both to every member's folder that is here. The exchange's trust file follows the
    /// others', so that an unfinished change shows as not made.
    pub(crate) fn publish(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.require_up_to_date(roster, trust)?;
        let (edition, authorities) =
            (self.edition_of(roster)?, self.folder(EXCHANGE).authorities()?);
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
    pub(crate) fn hand_out(&self, edition: &Edition) -> Result<()> {
        self.folder(EXCHANGE).write_roster(edition)?;
        reached!("roster: only the exchange has the new one");
        let folders = self.other_folders(&edition.roster)?;
        folders.iter().try_for_each(|folder| folder.write_roster(edition))
    }

    /// The newest edition if that says the same, or else the next.
    ///
    /// Numbers follow the clock, so that an order given from a copy of this folder, as in a
    /// restore, outranks those that the copy never heard of.
    pub(crate) fn edition_of(&self, roster: &Roster) -> Result<Edition> {
        let exchange = self.folder(EXCHANGE);
        let (own, authorities) = (exchange.edition()?, exchange.authorities()?);
        let newest = self.later_copy(roster, own.number).map_or(own, |(_, copy)| copy);
        if newest.roster == *roster && newest.is_signed_by(&authorities) {
            return Ok(newest);
        }
        let number = newest.number.saturating_add(1).max(self.platform().clock().unix_ms());
        // The newest, so that whoever takes a roster with its certificates' keys has it in `ca.pem`.
        let authority = self.authority().context("only the authority can sign a roster")?;
        Edition::sign(roster, number, Some(&newest), authority.key())
    }

    /// The newest copy in a member's folder, with that member, if it is later than `number`.
    pub(crate) fn later_copy(&self, roster: &Roster, number: u64) -> Option<(String, Edition)> {
        let names = roster.members().iter().map(|member| &member.name);
        let copies =
            names.filter_map(|name| Some((name.clone(), self.folder(name).edition().ok()?)));
        copies.filter(|(_, copy)| copy.number > number).max_by_key(|(_, copy)| copy.number)
    }

    fn other_folders(&self, roster: &Roster) -> Result<Vec<Folder>> {
        let mut folders = Vec::new();
        for member in roster.members().iter().filter(|member| member.name != EXCHANGE) {
            let folder = self.folder(&member.name);
            folders.extend(files::is_there(&folder.0)?.then_some(folder));
        }
        Ok(folders)
    }
}

/// Gives the servers that have not taken it.
pub(crate) async fn push(transport: &Transport, edition: &Edition) -> Vec<String> {
    let offer = async |peer: Peer| {
        let call = peer.post(ROSTER_PATH, edition.text.clone()).repeatable().timeout(PUSH_PATIENCE);
        let error = call.send().await.err()?;
        tracing::debug!(%error, peer = peer.name(), "the roster was not taken");
        Some(peer.name().to_owned())
    };
    join_all(servers(transport).into_iter().map(offer)).await.into_iter().flatten().collect()
}
