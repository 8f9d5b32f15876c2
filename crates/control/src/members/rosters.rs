//! Publishing members and a trust file: they go into the next control record, with a new edition of
//! the roster, and are pushed to those who listen.
//!
//! Everybody else, and whoever was down, [fetches them](crate::membership) from those.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_client::folder::SignedRoster;
use rootbook_protocol::{SignedHeader, Trust};
use rootbook_rpc::{Authority, CallError, Member, Peer, Roster, Route, StatusCode, Transport};
use rootbook_signer::Signer;

use crate::Control;
use crate::folder::Folder;
use crate::membership::servers;
use crate::records::push_records;

/// A push is answered after a sync.
const PUSH_PATIENCE: Duration = Duration::from_secs(3);

const MINUTE_MS: u64 = 60_000;
/// A restored log's tickets begin at its edition. If the clock cannot say how long the log before
/// has had to grow, this leaves it room for 88 billion entries.
const LEAP_MS: u64 = 24 * 60 * MINUTE_MS;
/// Room for a million entries, in a log that has no batch to show that the clock is wrong.
const LEAST_STEP_MS: u64 = 1000;

impl Control {
    /// Pushes the newest record and roster to every server, and gives those that have not taken them.
    pub async fn spread(&self) -> Result<Vec<String>> {
        push(&self.transport()?, &self.folder(EXCHANGE)).await
    }

    /// The caller has [begun a change](Self::begin_change).
    pub async fn publish(&self, roster: &Roster, trust: &Trust) -> Result<()> {
        self.enact(self.draft(roster, trust)?).await
    }

    /// [`Self::publish`], with the trust file as it is. The roster tells the proof servers of the one to come.
    pub(crate) async fn announce(&self, roster: &Roster, coming: &Trust) -> Result<()> {
        let mut draft = self.draft(roster, &self.trust()?)?;
        let own = self.folder(EXCHANGE).signed_roster()?;
        draft.record.roster_file =
            self.next_edition(&self.authority()?, &own, roster, coming)?.text;
        self.enact(draft).await
    }

    /// [`Self::publish`], for a restore, whose log begins at the edition. That is a new one even if
    /// the roster is the same, since a log may have begun at the newest.
    pub async fn publish_for_new_log(&self, roster: &Roster, last_batch_ms: u64) -> Result<()> {
        let trust = self.trust()?;
        let mut draft = self.draft(roster, &trust)?;
        let own = self.folder(EXCHANGE).signed_roster()?;
        let number = edition_for_new_log(own.number, last_batch_ms, draft.record.time_ms);
        draft.record.roster_file =
            self.sign_after(&self.authority()?, &own, number, roster, &trust)?.text;
        self.enact_anew(draft).await
    }

    /// [`Self::publish`], for a trust file that retires signing keys. The roster lists them for those
    /// who have only the published file.
    pub(crate) async fn publish_retired_keys(
        &self,
        trust: &Trust,
        in_force: &Signer,
        handover: SignedHeader,
    ) -> Result<()> {
        let own = self.folder(EXCHANGE).signed_roster()?.listing_retired_keys(trust, in_force)?;
        let mut draft = self.draft(&own.roster, trust)?;
        draft.record.roster_file =
            self.next_edition(&self.authority()?, &own, &own.roster, trust)?.text;
        draft.record.handover = Some(handover);
        self.enact(draft).await
    }

    /// `authority` is the newest, so that whoever takes a roster with its certificates' keys has it in `ca.pem`.
    pub(crate) fn next_edition(
        &self,
        authority: &Authority,
        newest: &SignedRoster,
        roster: &Roster,
        trust: &Trust,
    ) -> Result<SignedRoster> {
        let number = next_edition(newest.number, self.platform().clock().unix_ms());
        self.sign_after(authority, newest, number, roster, trust)
    }

    fn sign_after(
        &self,
        authority: &Authority,
        newest: &SignedRoster,
        number: u64,
        roster: &Roster,
        trust: &Trust,
    ) -> Result<SignedRoster> {
        let mut before = newest.clone();
        // An auditor that follows no records may be on the roster of a shut-out that lost to a rival.
        for shut_out in self.records().shut_outs() {
            before = before.merging(&SignedRoster::of(&shut_out.record)?);
        }
        SignedRoster::sign_with(roster, Some(trust), number, Some(&before), authority.key())
    }

    /// As its own folder lists it. Nothing rewrites that once it is removed, and an earlier release made no record.
    pub(crate) fn member_by_its_folder(&self, name: &str) -> Option<Member> {
        self.folder(name).roster().ok()?.named(name).cloned()
    }

    /// As it is listed, or last was. So a removal that was cut short can be told from a wrong name.
    pub(crate) fn member_ever(&self, name: &str) -> Result<Option<Member>> {
        let listed = self.roster()?.named(name).cloned();
        let records = self.records();
        let mut recorded =
            records.newest_first()?.filter_map(|it| it.roster().named(name).cloned());
        Ok(listed.or_else(|| recorded.next()).or_else(|| self.member_by_its_folder(name)))
    }

    /// All that it has had since it was last added, since a leak may be from before a renewal.
    pub(crate) fn keys_ever_of(&self, Member { name, key, .. }: &Member) -> Result<Vec<[u8; 32]>> {
        let keys_in =
            |roster: &Roster| Some([Some(roster.named(name)?.key), roster.second_key(name)]);
        let records = self.records();
        let recorded = records.newest_first()?.map(|it| keys_in(it.roster()));
        let recorded = recorded.skip_while(Option::is_none).map_while(|keys| keys);
        let keys = recorded.chain(keys_in(&self.roster()?)).flatten().flatten();
        Ok(Vec::from_iter(BTreeSet::from_iter(keys.chain([*key]))))
    }
}

/// Offers the records and the roster in `folder`, and gives the servers that have not taken them.
pub async fn push(transport: &Transport, folder: &Folder) -> Result<Vec<String>> {
    let edition = folder.signed_roster()?;
    let records = folder.records();
    let has_records = records.due()? > 0;
    let offer = async |peer: Peer| {
        // One of an earlier release has no such route. It takes the roster alone, as does one that
        // cannot write its folder.
        let pushed = if has_records { push_records(&peer, &records).await } else { Ok(()) };
        let refusal = match pushed {
            Err(CallError::TimedOut) => return Some(peer.name().to_owned()),
            pushed => pushed.err().filter(|it| it.status() != Some(StatusCode::NOT_FOUND)),
        };
        if let Some(CallError::Refused(why)) = &refusal
            && why.status == StatusCode::BAD_REQUEST
        {
            tracing::warn!("{} refuses the control record: {}", peer.name(), why.message);
        }
        let call = peer
            .post(Route::OfferRoster.path(), edition.text.clone())
            .repeatable()
            .timeout(PUSH_PATIENCE);
        let error = call.send().await.err().or(refusal)?;
        tracing::debug!(%error, peer = peer.name(), "the change was not taken");
        Some(peer.name().to_owned())
    };
    Ok(join_all(servers(transport).into_iter().map(offer)).await.into_iter().flatten().collect())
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
