//! Replaces a ledger's anchor, to move it with the history or because either is lost.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join;
use rootbook_archive::{Copier, History, HistoryError};
use rootbook_client::status::status;
use rootbook_io::reached;
use rootbook_ledger::{AnchorError, Content, Generation, Past, Slot, Tip};
use rootbook_objects::{StoreError, StoreErrorKind};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;
use crate::store::{Anchoring, Places, StoreFlags, StoreSection};
use crate::upgrade::if_founded;

/// Short, since a place that is gone for good costs all of it, while the ledger is stopped.
const SILENCE_BEFORE_LOSS: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

/// What the operator says of the anchor that is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldAnchor {
    Readable,
    Lost,
    /// Lost, since it lacks this slot, of which the cluster folder may know nothing.
    Lacking(u64),
}

/// What the anchor that is replaced turned out to be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Seen {
    /// It was closed before, and is not said to be lost.
    Moved,
    Answering,
    Silent,
}

impl Cluster {
    /// After a kill or a failure, call it again.
    pub async fn found_next_anchor(
        &self,
        flags: &StoreFlags,
        said: OldAnchor,
    ) -> Result<Anchoring> {
        let _alone = self.lock()?;
        // One that is only out of reach can release nothing without the old anchor.
        let stopped = self.require_stopped(|member| member.role == Role::Ledger);
        let ((), followed) = try_join(stopped, self.furthest_followed()).await?;
        let tip = self.furthest_tip()?;
        let old = match (self.newest_section()?, tip) {
            (Some(named), _) => named,
            // Only the disks remember it, as when every file was put back to before the upgrade.
            (None, Some(tip)) => StoreSection::new(flags.places(self.path(), None)?, tip.anchor),
            (None, None) => self.store_section()?,
        };
        let base = old.base(self.path());
        let places = flags.places(&base, Some(old.places()))?;
        let last = self.awaited_last_slot(&old, tip, said).await?;
        let last = last.and_then(|last| reaching(last, followed));
        let is_silent = matches!(&last, Err(AnchorError::Store(error)) if shows_nothing(error));
        let is_open = last.as_ref().is_ok_and(|last| last.content != Content::Closing);
        if is_open && places == old.places() && !self.names_everywhere(&old)? {
            // A killed run founded that one.
            return self.name_everywhere(old);
        }
        if is_open
            && places == old.places()
            && said == OldAnchor::Lost
            && self.refill(self.history_of(&old)?).await?
        {
            // Only history was lost, so the anchor stays.
            return self.name_everywhere(old);
        }
        let last = match said {
            OldAnchor::Lacking(slot) if last.is_ok() => self.anchor_of(&old)?.last(slot).await,
            _ => last,
        };
        let last = match (last, said) {
            (Ok(last), OldAnchor::Readable) => Some(last),
            // The word is then about the one that followed it.
            (Ok(_), OldAnchor::Lost) if !is_open => None,
            (Ok(_), OldAnchor::Lacking(slot)) => {
                bail!("the anchor is not lost: it has slot {slot}")
            }
            (Ok(_), OldAnchor::Lost) => bail!(
                "the anchor is not lost: it is sound, and has every slot that the checkpoints in this folder know of. If a ledger node says that it lacks a slot, name that with --lacks. Without --lost it is closed and replaced"
            ),
            (Err(error @ AnchorError::LaterVersion(_)), _) => bail!(error),
            (Err(error), OldAnchor::Readable) => {
                bail!("{error}. Mend that, or if the anchor is gone for good, add --lost")
            }
            (Err(_), OldAnchor::Lost | OldAnchor::Lacking(_)) => None,
        };

        // A refusal up to here leaves the old anchor in use.
        let store = self.checked_store(&base, places.clone()).await?;
        let seen = match &last {
            Some(last) if last.content == Content::Closing => Seen::Moved,
            _ if is_silent => Seen::Silent,
            _ => Seen::Answering,
        };
        self.bring_history(&old, &places, store.history()?, said, seen).await?;
        let marker = match last {
            Some(last) => Some(self.hand_over(&old, last, &places).await?),
            None => None,
        };
        reached!("anchor: the old one is given up, and there is no next yet");
        let past = marker.as_ref().map_or(Past::Unknown, Past::Closed);
        let generation = Generation(old.anchor_id().generation.0 + 1);
        self.name_everywhere(store.found_anchor(generation, past).await?.based_at(&base)?)
    }

    /// An anchor that is said to be lost is given time to show that it is not.
    async fn awaited_last_slot(
        &self,
        old: &StoreSection,
        tip: Option<Tip>,
        said: OldAnchor,
    ) -> Result<Result<Slot, AnchorError>> {
        let start = Instant::now();
        loop {
            match self.last_slot(old, tip).await? {
                Err(AnchorError::Store(StoreError {
                    kind: StoreErrorKind::Unreachable, ..
                })) if said != OldAnchor::Readable && start.elapsed() < SILENCE_BEFORE_LOSS => {
                    sleep(PAUSE).await;
                }
                last => return Ok(last),
            }
        }
    }

    /// Copies the history if the store is another, and refills it if the old one may have lost some.
    async fn bring_history(
        &self,
        old: &StoreSection,
        next: &Places,
        history: History,
        said: OldAnchor,
        seen: Seen,
    ) -> Result<()> {
        let is_lost = said != OldAnchor::Readable;
        let from = old.places().store;
        if from != next.store {
            let found = async {
                let source = self.history_of(old)?;
                if is_lost {
                    let patient = source.patient();
                    let _asked_again_below = timeout(SILENCE_BEFORE_LOSS, patient.current()).await;
                    source.mend_policy(None).await?;
                }
                anyhow::Ok(if_founded(&source).await?.map(|_| source))
            };
            match found.await {
                Ok(Some(source)) => {
                    let copied = Copier::new(source.patient(), history.patient()).pass().await;
                    // The ledger has gone on there, and this folder was put back.
                    if !(seen == Seen::Moved && matches!(copied, Err(HistoryError::Behind(_)))) {
                        copied.with_context(|| format!("cannot copy the history in `{from}`"))?;
                    }
                }
                Err(error) if !is_lost => {
                    return Err(error.context(format!("cannot read `{from}`")));
                }
                // The operator's word covers a silent store only if the anchor went with it.
                Err(error) if seen != Seen::Silent && !shows_loss(&error) => {
                    bail!(
                        "cannot read `{from}`, which may still have the history: {error:#}. Mend that, or if it is gone for good, put an empty folder or bucket in its place, and first run this without --store"
                    );
                }
                Err(error) => tracing::warn!("going on without the history in `{from}`: {error:#}"),
                Ok(None) => {}
            }
        }
        if is_lost {
            self.refill(history).await?;
        }
        Ok(())
    }

    /// Gives the marker that closes the `old` anchor, whose last slot was `last`.
    async fn hand_over(&self, old: &StoreSection, last: Slot, next: &Places) -> Result<Slot> {
        let store = self.store_at(&old.base(self.path()), old.places())?;
        let marker = store.anchor(old.anchor_id())?.patient().close(last.number).await?;
        store.name_successor(old.anchor_id().generation, next).await?;
        Ok(marker)
    }

    /// It shows that an anchor is short when the ledger's disks are gone too. Auditors are left out,
    /// since another firm's word must not stop this command.
    async fn furthest_followed(&self) -> Result<BatchNumber> {
        let nodes = status(&self.transport()?).await.nodes.into_iter();
        let own = nodes.filter(|node| matches!(node.role, Role::Relay | Role::Prover));
        Ok(own.filter_map(|node| node.batch).max().unwrap_or(BatchNumber::GENESIS))
    }
}

fn shows_nothing(error: &StoreError) -> bool {
    error.kind != StoreErrorKind::Damaged
}

fn shows_loss(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(HistoryError::Unknown(error)) => !shows_nothing(error),
        answer => answer.is_some(),
    }
}

fn reaching(last: Slot, batch: BatchNumber) -> Result<Slot, AnchorError> {
    let newest = last.newest().map_or(BatchNumber::GENESIS, |newest| newest.batch);
    // Later batches than a closed anchor's are in the next.
    let has_all = last.knows_all && last.content != Content::Closing;
    if has_all && newest < batch { Err(AnchorError::LacksBatch(batch)) } else { Ok(last) }
}
