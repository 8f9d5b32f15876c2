//! Ending the terms in force, so that each receipt so far goes on verifying, and no later one passes by them.
//!
//! The record says at which batch they end. Nothing is written before it. See `journal/past-terms.md`.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join;
use rootbook_client::trust_files::{
    EarlierTrust, asks_more, end_earlier_terms, ends_of_keys, ends_of_terms, note_earlier_terms,
};
use rootbook_protocol::{Auditor, BatchNumber, EarlierTerm, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{Roster, SignedRecord};
use tokio::time::timeout;

use super::seats;
use super::taking_over::NEWEST_PATIENCE;
use crate::Control;
use crate::keys::earlier_trust::{earlier_trust_in, is_implied_by};
use crate::records::Draft;

#[cfg(test)]
mod tests;

const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// How far the ledger has come.
#[derive(Clone, Copy)]
enum Reach {
    /// It has said so.
    Heard(BatchNumber),
    /// It is silent, and the store answers that it has not begun.
    Unstarted,
    /// It is silent, and may be further.
    AtLeast(BatchNumber),
}

impl Reach {
    fn batch(self) -> BatchNumber {
        match self {
            Self::Heard(batch) | Self::AtLeast(batch) => batch,
            Self::Unstarted => BatchNumber::GENESIS,
        }
    }
}

/// `new`, with the terms of `old` ended at `reach`. If `is_proposed`, they also stay open, for [`close_terms`].
fn end_terms(old: &Trust, mut new: Trust, reach: Reach, is_proposed: bool) -> Trust {
    close_terms(&mut new, reach);
    for last in [reach.batch()].into_iter().chain(is_proposed.then_some(EarlierTerm::OPEN)) {
        note_earlier_terms(&mut new, &EarlierTrust::ending(old.clone(), last));
    }
    new
}

/// A silent ledger may have given receipts past any batch that is known.
fn close_terms(trust: &mut Trust, reach: Reach) {
    match reach {
        Reach::Heard(newest) => end_earlier_terms(trust, newest),
        Reach::Unstarted => {
            let closed = |last| (last != EarlierTerm::OPEN).then_some(last);
            trust.auditors.iter_mut().for_each(|it| it.move_past_ends(closed));
        }
        Reach::AtLeast(_) => {}
    }
}

pub(super) fn has_open_terms(trust: &Trust) -> bool {
    ends_of_terms(trust).any(|last| last == EarlierTerm::OPEN)
}

/// The keys that `new` ends, or ends sooner.
fn ended_anew<'a>(old: &'a Trust, new: &'a Trust) -> impl Iterator<Item = &'a Auditor> {
    new.auditors.iter().filter(|now| {
        old.auditors.iter().any(|was| was.key == now.key && was.last_batch != now.last_batch)
    })
}

impl Control {
    /// Notes the terms of `old` in `new`, if evidence that they passed may fail under that.
    pub(super) async fn draft_terms(
        &self,
        roster: &Roster,
        old: &Trust,
        mut new: Trust,
    ) -> Result<Draft> {
        self.require_unrecorded_folder_current(roster, &new)?;
        let is_postponed = |it: &&Auditor| new.first_batch_of(it.key) > old.first_batch_of(it.key);
        let start = new.auditors.iter().filter(is_postponed).filter_map(Auditor::first_batch).max();
        let new_end = ended_anew(old, &new).filter_map(|it| it.last_batch).min();
        let mut needed_from = new_end.map(seats::next);
        let is_stricter = asks_more(&new, old);
        let heard = match is_stricter || start.is_some() || has_open_terms(&new) {
            // Auditors may be enrolled before the ledger has started.
            true => newest(&self.transport()?, NEWEST_PATIENCE).await.ok(),
            false => None,
        };
        if let Some((newest, start)) = heard.zip(start) {
            ensure!(
                start <= seats::next(newest),
                "a revoked auditor counts up to batch {}, so its successor could cosign nothing \
                 until then: revoke it with --last-batch {newest} or less",
                start - 1
            );
        }
        if is_stricter {
            let (is_urgent, is_proposed) =
                (new_end.is_some(), self.needs_second_signer(roster, &new)?);
            let reach = match heard {
                Some(so_far) => {
                    ensure!(
                        is_urgent
                            || so_far == BatchNumber::GENESIS
                            || seats::can_be_met(&new, so_far),
                        "too few auditors count for batch {so_far}, which is the newest, so no proof \
                         would verify: submit a batch, which may be empty, and run this again"
                    );
                    match is_proposed {
                        true => Reach::Heard(so_far),
                        false => self.announce_demand(roster, old, &new, so_far, is_urgent).await?,
                    }
                }
                None => self.reach_unheard(is_urgent).await?,
            };
            if matches!(reach, Reach::AtLeast(_)) && !is_proposed {
                self.keep_unended_trust(old)?;
            }
            new = end_terms(old, new, reach, is_proposed);
            needed_from = needed_from.into_iter().chain([reach.batch()]).min();
        } else if let Some(newest) = heard {
            close_terms(&mut new, Reach::Heard(newest));
        }
        if let Some(batch) = needed_from {
            seats::need_all_from(&mut new, batch);
        }
        self.draft(roster, &new)
    }

    /// Tells the proof servers of a higher demand by the roster, before the trust file says from when it holds.
    /// Gives the last batch of which they may have given a receipt under the lower one.
    async fn announce_demand(
        &self,
        roster: &Roster,
        old: &Trust,
        new: &Trust,
        so_far: BatchNumber,
        is_urgent: bool,
    ) -> Result<Reach> {
        self.announce(roster, &end_terms(old, new.clone(), Reach::Heard(so_far), false)).await?;
        self.spread().await?;
        Ok(match self.reach(is_urgent).await? {
            Reach::AtLeast(last) => Reach::AtLeast(last.max(so_far)),
            reach => reach,
        })
    }

    async fn reach(&self, is_urgent: bool) -> Result<Reach> {
        match newest(&self.transport()?, PATIENCE).await {
            Ok(last) => Ok(Reach::Heard(last)),
            Err(_) => self.reach_unheard(is_urgent).await,
        }
    }

    /// Revoking may be urgent, so it makes do with the last batch that the exchange has seen, or the
    /// store, the anchor or the end of a key shows.
    async fn reach_unheard(&self, is_urgent: bool) -> Result<Reach> {
        let stored = async { anyhow::Ok(self.history()?.current().await?.last_batch().await?) };
        let anchored = async { Some(self.anchor().ok()?.last(0).await.ok()?.newest()?.batch) };
        let (stored, anchored) =
            join(timeout(STORE_PATIENCE, stored), timeout(STORE_PATIENCE, anchored)).await;
        let stored = stored.ok().and_then(Result::ok);
        let seen = self.seen()?.map(|seen| seen.header.batch);
        let known = [stored, anchored.ok().flatten(), seen, ends_of_keys(&self.trust()?).max()];
        let last = known.into_iter().flatten().max().unwrap_or(BatchNumber::GENESIS);
        if stored.is_some() && last == BatchNumber::GENESIS {
            return Ok(Reach::Unstarted);
        }
        ensure!(
            is_urgent,
            "receipts so far would fail, since too few ledger nodes answer to say where the lower \
             demand ends: start them, and run this again"
        );
        Ok(Reach::AtLeast(last))
    }

    /// Notes the files in `earlier-trust/` that `old` knows nothing of, as an earlier release's. One that
    /// reaches past the newest batch was never true.
    pub(super) async fn import_earlier_trust(&self, old: &Trust, new: &mut Trust) -> Result<()> {
        let mut files = earlier_trust_in(self.path())?;
        files.retain(|file| !is_implied_by(old, file));
        if !files.is_empty()
            && let Ok(newest) = newest(&self.transport()?, NEWEST_PATIENCE).await
        {
            files.retain(|file| file.last_batch <= newest);
            files.iter().for_each(|file| note_earlier_terms(new, file));
        }
        Ok(())
    }

    /// Fails if `new` ends a key that is not stolen before a batch that it has cosigned.
    pub(super) async fn require_none_cosigned_past_its_end(&self, new: &Trust) -> Result<()> {
        let old = self.trust()?;
        for now in ended_anew(&old, new).filter(|it| !it.is_withdrawn()) {
            let Some(end) = now.last_batch else { continue };
            ensure!(
                !self.has_cosigned_after(now, end).await?,
                "nothing is changed: {} has cosigned batches after {end}, whose receipts would \
                 fail. Revoke it with no --last-batch, or with --stolen if its key has leaked",
                now.name
            );
        }
        Ok(())
    }

    /// Fails if `new` lets a key count for a batch that the ledger says is yet to come.
    pub(super) async fn require_ends_reached(&self, new: &Trust) -> Result<()> {
        if let Some(end) = ended_anew(&self.trust()?, new).filter_map(|it| it.last_batch).max()
            && let Ok(newest) = newest(&self.transport()?, NEWEST_PATIENCE).await
        {
            ensure!(
                end <= newest,
                "nothing is changed: the newest batch is {newest}, so the stolen key would count for \
                 batches to come. Give --last-batch {newest} or less: it is a batch's number, and not its id"
            );
        }
        Ok(())
    }

    /// For the second signer, since batches have gone on since the proposal.
    pub(crate) async fn require_receipts_to_outlast(&self, proposal: &SignedRecord) -> Result<()> {
        let new = &proposal.record().trust;
        if has_open_terms(new) && ended_anew(&self.trust()?, new).next().is_none() {
            self.reach(false).await?;
        }
        self.require_none_cosigned_past_its_end(new).await
    }

    /// Adds the batch numbers that a proposal could not have. Proof servers go by it already. That is
    /// no weakening, so it takes one person, and it is safe to repeat.
    pub(crate) async fn close_proposal(&self, made: &SignedRecord) -> Result<()> {
        let close = async |it: &Self| {
            let _alone = it.begin_change()?;
            let mut trust = it.trust()?;
            close_terms(&mut trust, it.reach(false).await?);
            it.publish(&it.roster()?, &trust).await
        };
        if made.record().then_revokes.is_some() {
            self.change(async |it| it.revoke_as_agreed(made).await).await?;
        }
        if has_open_terms(&self.trust()?) {
            self.change(close).await?;
        }
        Ok(())
    }
}
