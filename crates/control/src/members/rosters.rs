//! The one way in which a roster changes: it is signed here, and pushed to those who listen.
//!
//! Everybody else, and whoever was down, [fetches it](crate::membership) from them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_admin::cluster::{EXCHANGE, ISSUER};
use rootbook_io::reached;
use rootbook_protocol::{SigningKey, Trust};
use rootbook_rpc::{ADMIN, Member, Peer, Roster, Route, Transport};

use crate::Control;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::membership::servers;
use rootbook_client::folder::SignedRoster;

/// A push is answered after a sync.
const PUSH_PATIENCE: Duration = Duration::from_secs(3);

const MINUTE_MS: u64 = 60_000;
/// A restored log's tickets begin at its edition. If the clock cannot say how long the log before
/// has had to grow, this leaves it room for 88 billion entries.
const LEAP_MS: u64 = 24 * 60 * MINUTE_MS;
/// Room for a million entries, in a log that has no batch to show that the clock is wrong.
const LEAST_STEP_MS: u64 = 1000;

impl Control {
    /// Pushes the exchange's roster to every server, and gives those that have not taken it.
    pub async fn spread(&self) -> Result<Vec<String>> {
        Ok(push(&self.transport()?, &self.folder(EXCHANGE).signed_roster()?).await)
    }

    /// Writes both to every member's folder that is here. The exchange's trust file follows the
    /// others', so that an unfinished change shows as not made.
    pub fn publish(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.publish_requiring(roster, trust, None)
    }

    /// [`Self::publish`], for a command whose `--require` has gone into `trust`.
    pub(super) fn publish_requiring(
        &self,
        roster: &Roster,
        trust: &Trust,
        require: Option<usize>,
    ) -> Result<()> {
        self.require_up_to_date_but_for(roster, trust, require)?;
        self.write_out(&self.signed(roster, Some(trust))?, trust)
    }

    /// [`Self::publish`], for a restore, whose log begins at the edition. That is a new one even if
    /// the roster is the same, since a log may have begun at the newest.
    pub fn publish_for_new_log(
        &self,
        roster: &Roster,
        trust: &Trust,
        last_batch_ms: u64,
    ) -> Result<()> {
        self.require_up_to_date(roster, trust)?;
        let newest = self.newest_edition(roster)?;
        let now_ms = self.platform().clock().unix_ms();
        let number = edition_for_new_log(newest.number, last_batch_ms, now_ms);
        self.write_out(&self.sign_after(&newest, number, roster, Some(trust))?, trust)
    }

    /// [`Self::publish`], for a trust file that retires signing keys. The roster takes them up first,
    /// so that no kill leaves them in neither file.
    pub(crate) fn publish_retired_keys(&self, trust: &Trust, in_force: &SigningKey) -> Result<()> {
        let roster = self.roster()?;
        self.require_up_to_date(&roster, trust)?;
        let newest = self.newest_edition(&roster)?;
        let number = next_edition(newest.number, self.platform().clock().unix_ms());
        let edition = newest.sign_retired_keys(trust, in_force, number, self.authority()?.key())?;
        self.hand_out(&edition)?;
        self.publish(&roster, trust)
    }

    fn write_out(&self, edition: &SignedRoster, trust: &Trust) -> Result<()> {
        let authorities = self.folder(EXCHANGE).authorities()?;
        // It is about to replace everybody's.
        ensure!(
            edition.is_signed_by(&authorities),
            "{EXCHANGE}/ca.pem lacks the authority of ca-key.pem: copy it from a node's folder"
        );
        for folder in self.other_folders(&edition.roster)? {
            folder.write(folder::AUTHORITY, &authorities, Readers::Anyone)?;
            folder.write_trust(trust)?;
        }
        if edition.roster.has_admin() && self.folder(ADMIN).is_there()? {
            self.folder(ADMIN).write(folder::AUTHORITY, &authorities, Readers::Anyone)?;
        }
        if self.folder(ISSUER).is_there()? {
            self.folder(ISSUER).write_trust(trust)?;
        }
        self.update_earlier_trust(trust)?;
        // Until the roster lists them, this file is where commands find the retired keys.
        match edition.lists_retired_keys(trust) {
            true => self.top().write_trust(&trust.without_retired_signers())?,
            false => self.top().write_trust(trust)?,
        }
        self.hand_out(edition)
    }

    /// The exchange's copy goes first. Any other may spread at once, and cannot be taken back.
    pub(crate) fn hand_out(&self, edition: &SignedRoster) -> Result<()> {
        self.folder(EXCHANGE).write_roster(edition)?;
        reached!("roster: only the exchange has the new one");
        let folders = self.other_folders(&edition.roster)?;
        folders.iter().try_for_each(|folder| folder.write_roster(edition))
    }

    /// The newest edition if that says the same, or else the next. With no `trust`, that stays.
    pub fn signed(&self, roster: &Roster, trust: Option<&Trust>) -> Result<SignedRoster> {
        let (newest, authorities) =
            (self.newest_edition(roster)?, self.folder(EXCHANGE).authorities()?);
        let trust = trust.cloned().or_else(|| newest.trust());
        if newest.roster == *roster && newest.trust() == trust && newest.is_signed_by(&authorities)
        {
            return Ok(newest);
        }
        let number = next_edition(newest.number, self.platform().clock().unix_ms());
        self.sign_after(&newest, number, roster, trust.as_ref())
    }

    fn newest_edition(&self, roster: &Roster) -> Result<SignedRoster> {
        let own = self.folder(EXCHANGE).signed_roster()?;
        Ok(self.later_copy(roster, &own).map_or(own, |(_, copy)| copy))
    }

    fn sign_after(
        &self,
        newest: &SignedRoster,
        number: u64,
        roster: &Roster,
        trust: Option<&Trust>,
    ) -> Result<SignedRoster> {
        // The newest, so that whoever takes a roster with its certificates' keys has it in `ca.pem`.
        let authority = self.authority().context("only the authority can sign a roster")?;
        SignedRoster::sign_with(roster, trust, number, Some(newest), authority.key())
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

    /// As its own folder lists it. Nothing rewrites that once it is removed, so a removal that was cut
    /// short can be told from a wrong name.
    pub(crate) fn former_member(&self, name: &str) -> Option<Member> {
        self.folder(name).roster().ok()?.named(name).cloned()
    }

    /// The administrator goes by the exchange's roster, and so has no copy that could differ.
    fn other_folders(&self, roster: &Roster) -> Result<Vec<Folder>> {
        let has_own_copy = |it: &&Member| it.name != EXCHANGE && !it.is_admin();
        let mut folders = Vec::new();
        for member in roster.members().iter().filter(has_own_copy) {
            let folder = self.folder(&member.name);
            folders.extend(files::is_there(&folder.path)?.then_some(folder));
        }
        Ok(folders)
    }
}

/// Gives the servers that have not taken it.
pub async fn push(transport: &Transport, edition: &SignedRoster) -> Vec<String> {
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

/// By the clock, so that two copies of a folder give no two editions one number.
fn next_edition(newest: u64, now_ms: u64) -> u64 {
    let is_clock_behind = now_ms.saturating_add(MINUTE_MS) < newest;
    newest.saturating_add(if is_clock_behind { LEAP_MS } else { 1 }).max(now_ms)
}

/// A clock that is not past the newest edition and the last batch cannot say how old the log is.
fn edition_for_new_log(newest: u64, last_batch_ms: u64, now_ms: u64) -> u64 {
    if now_ms <= newest || now_ms < last_batch_ms {
        return newest.max(now_ms).saturating_add(LEAP_MS);
    }
    now_ms.max(newest.saturating_add(LEAST_STEP_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edition_follows_the_clock_and_leaps_if_that_has_gone_back() {
        let now = 1_800_000_000_000;
        assert_eq!((next_edition(1, now), next_edition(now, now)), (now, now + 1));
        assert_eq!(next_edition(now, now - 2 * MINUTE_MS), now + LEAP_MS);
    }

    #[test]
    fn a_restores_edition_leaps_on_a_clock_that_is_only_just_behind() {
        let now = 1_800_000_000_000;
        assert_eq!(edition_for_new_log(now - MINUTE_MS, 0, now), now);
        for behind in [0, 1, MINUTE_MS / 2, 2 * MINUTE_MS] {
            assert_eq!(edition_for_new_log(now, 0, now - behind), now + LEAP_MS);
        }
    }

    #[test]
    fn a_restores_edition_leaves_room_on_a_wrong_clock_that_is_just_past_the_last() {
        let last = 1_800_000_000_000;
        let (batch, wrong) = (last + 10 * MINUTE_MS, last + 2000);
        assert_eq!(edition_for_new_log(last, batch, wrong), wrong + LEAP_MS);
        assert_eq!(edition_for_new_log(last, batch, batch + 1), batch + 1);
        assert_eq!(edition_for_new_log(last, 0, last + 1), last + LEAST_STEP_MS);
    }
}
