//! Replaces a ledger's anchor, to move it with the history or because either is lost.

mod old_places;
mod successor;
mod unstored;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join;
use rootbook_admin::store::{Anchoring, StoreFlags, StoreSection, if_founded};
use rootbook_client::status::status;
use rootbook_control::copy_stored_limit;
use rootbook_io::reached;
use rootbook_ledger::{Generation, Past, Slot};
use rootbook_objects::Location;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;
use rootbook_store::{Copier, History, HistoryError, Name};

pub use self::old_places::OldAnchor;
use self::old_places::{AnchorState, OldPlaces, StoreState};
use crate::{Recovery, mend};

impl Recovery {
    /// After a kill or a failure, call it again. A place that cannot be read is given up only if the
    /// operator has named it in `gone`.
    pub async fn found_next_anchor(
        &self,
        flags: &StoreFlags,
        said: OldAnchor,
        gone: &[Location],
    ) -> Result<Anchoring> {
        let _alone = self.lock()?;
        // One that is only out of reach can release nothing without the old anchor.
        let stopped = self.require_stopped(|member| member.role == Role::Ledger);
        let ((), followed) = try_join(stopped, self.furthest_followed()).await?;
        let tip = self.furthest_tip()?;
        let section = match (self.newest_section()?, tip) {
            (Some(named), _) => named,
            // Only the disks remember it, as when every file was put back to before the upgrade.
            (None, Some(tip)) => StoreSection::new(flags.places(self.path(), None)?, tip.anchor),
            (None, None) => self.store_section()?,
        };
        let base = section.base(self.path());
        let old = OldPlaces { cluster: self, section: &section, base: &base, said, gone };
        let mut places = flags.places(&base, Some(section.places()))?;
        let moves_store = places.store != section.places().store;
        if moves_store && flags.anchor.is_none() {
            places.anchor.take_if(|anchor| old.is_named_gone(anchor));
        }
        let stored = self.furthest_stored(&self.history_of(&section)?).await?;
        let anchor = old.anchor_state(tip, followed.max(stored.unwrap_or_default())).await?;
        let old_store = old.store_state(moves_store).await?;

        if let AnchorState::Open(_) = anchor {
            let stays = places == section.places();
            if stays && !self.names_everywhere(&section)? {
                // A killed run founded that one.
                return self.name_everywhere(section);
            }
            if stays && said == OldAnchor::Lost {
                if old_store != StoreState::InReach {
                    self.checked_store(&base, places.clone()).await?.claim_places().await?;
                }
                if self.migration().refill(self.history_of(&section)?).await? {
                    // Only history was lost, so the anchor stays.
                    return self.name_everywhere(section);
                }
                ensure!(
                    if_founded(&self.history_of(&section)?).await?.is_some(),
                    "the anchor is not lost, but the store has no history, and no ledger node's disk is here. Run `rootbook upgrade --node FOLDER --ahead` where those are, and then this again. If they are lost, run `rootbook restore` with a backup"
                );
                self.require_whole_history().await.context("the anchor is not lost")?;
            }
            // If only the store is lost, the anchor is closed as for any move.
            if said == OldAnchor::Lost && (!moves_store || old_store == StoreState::InReach) {
                bail!(
                    "the anchor is not lost: it is sound, and has every slot that the checkpoints in this folder know of. If a ledger node says that it lacks a slot, name that with --lacks. Without --lost it is closed and replaced"
                );
            }
        }
        let anchor = old.held_against_the_lacked_slot(anchor).await?;
        old.require_no_copy(&anchor).await?;
        let successor = old.successor(&anchor, &places).await?;

        let store = self.checked_store(&base, places.clone()).await?;
        let is_lost = said != OldAnchor::Readable;
        let copies = moves_store && old_store != StoreState::Gone;
        // An earlier run has refilled it, or the ledger has gone on there and this folder was put back.
        let may_be_ahead = is_lost || matches!(anchor, AnchorState::Closed(_));
        if copies {
            // Whoever began it may have been a tool that wrote in another order, or half a file.
            let reads_back = has_any_history(&store.history()?).await?;
            old.copy_history(store.history()?, may_be_ahead, reads_back).await?;
        }
        if is_lost {
            self.migration().refill(store.history()?).await?;
        }
        // The copy may have taken days, and a power cut starts every enabled unit.
        self.require_stopped(|member| member.role == Role::Ledger).await?;
        if let AnchorState::Open(last) = &anchor {
            unstored::require_few(last, tip, self.furthest_stored(&store.history()?).await?)?;
        }

        // A refusal or a kill up to here leaves the old anchor in use. From here on a repeat finds its
        // marker, which has all that the next is founded on.
        let marker = old.close(anchor, stored).await?;
        if copies {
            // Only now can no ledger node, however far out of reach, confirm a batch or a pin.
            old.copy_history(store.history()?, may_be_ahead, false).await?;
        }
        if marker.is_some()
            && let Err(error) = self.take_anchored_records().await
        {
            tracing::warn!("the old anchor's control records are not taken: {error:#}");
        }
        let marker = old.name_successor(successor, &places, marker).await?;
        let generation = section.anchor_id().generation;
        if copies {
            old.store()?.mark_as_left(generation).await;
        }
        reached!("anchor: the old one is given up, and there is no next yet");
        let past = marker.as_ref().map_or(Past::Unknown, Past::Closed);
        let next = store.found_anchor(Generation(generation.0 + 1), past).await?;
        // Until a ledger node runs, nothing else keeps an old copy of the folder from taking their numbers.
        store.records(next.anchor_id().generation)?.patient().refill(&self.records()).await?;
        self.name_everywhere(next.based_at(&base)?)
    }

    /// The store's last batch and a later one that was saved, if no ledger node's disk is here to
    /// have closed the gap or recorded it.
    pub async fn unstored_batches(&self) -> Result<Option<(BatchNumber, BatchNumber)>> {
        if self.migration().disks_here()?.1 {
            return Ok(None);
        }
        let seen = self.seen()?.map_or(BatchNumber::GENESIS, |seen| seen.header.batch);
        let saved = seen.max(self.furthest_followed().await?);
        let stored = self.furthest_stored(&self.history()?).await?;
        Ok(stored.filter(|&stored| stored < saved).map(|stored| (stored, saved)))
    }

    /// It shows that an anchor is short when the ledger's disks are gone too. Auditors are left out,
    /// since another firm's word must not stop this command.
    async fn furthest_followed(&self) -> Result<BatchNumber> {
        let nodes = status(&self.transport()?).await.nodes.into_iter();
        let own = nodes.filter(|node| matches!(node.role, Role::Relay | Role::Prover));
        Ok(own.filter_map(|node| node.batch).max().unwrap_or(BatchNumber::GENESIS))
    }
}

impl OldPlaces<'_> {
    async fn copy_history(&self, to: History, may_be_ahead: bool, reads_back: bool) -> Result<()> {
        let from = self.section.places().store;
        let found = async {
            let source = self.store()?.history()?;
            if self.is_said_lost() {
                source.mend_policy(None).await?;
            }
            anyhow::Ok(if_founded(&source).await?.map(|_| source))
        };
        match found.await {
            Ok(Some(source)) => match Copier::new(source.patient(), to.patient()).pass().await {
                Err(HistoryError::Behind(_)) if may_be_ahead => {}
                copied => {
                    let copied =
                        copied.with_context(|| format!("cannot copy the history in `{from}`"))?;
                    copy_stored_limit(&source, &to).await?;
                    for damage in copied.passed_over {
                        tracing::warn!("only what is sound of an object is copied, since {damage}");
                    }
                    if reads_back {
                        let mended = mend(&to, &source, self.cluster.trust()?.keyring()).await?;
                        for fault in mended.faults.iter().map(|it| &it.error).chain(&mended.unread)
                        {
                            tracing::warn!("`{from}` cannot make the copy whole: {fault}");
                        }
                    }
                }
            },
            Err(error) if !self.is_said_lost() || !shows_loss(&error) => {
                return Err(error.context(format!("cannot read `{from}`")));
            }
            Err(error) => tracing::warn!("going on without the history in `{from}`: {error:#}"),
            Ok(None) => {}
        }
        Ok(())
    }

    /// Gives the marker that the next anchor is founded on, if the old one was whole.
    async fn close(&self, state: AnchorState, stored: Option<BatchNumber>) -> Result<Option<Slot>> {
        let anchor = self.anchor()?.patient();
        match state {
            AnchorState::Open(last) | AnchorState::Closed(last) => {
                let mut marker = anchor.close(last.number).await?;
                marker.carried = unstored::read(&anchor, &marker, stored).await?;
                marker.carried_notes = unstored::notes(&anchor, &marker).await?;
                Ok(Some(marker))
            }
            AnchorState::Harmed => {
                self.unless_gone(anchor.close_short().await.map_err(Into::into)).map(|_| None)
            }
            AnchorState::Gone => Ok(None),
        }
    }
}

async fn has_any_history(history: &History) -> Result<bool> {
    let history = history.patient();
    for folder in Name::TOP_FOLDERS {
        if !history.objects().list(folder, None, 1).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn shows_loss(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(HistoryError::Unknown(error)) => !old_places::shows_nothing(error),
        answer => answer.is_some(),
    }
}
