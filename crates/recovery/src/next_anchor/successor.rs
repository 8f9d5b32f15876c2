//! Each anchor is followed by one other. A cluster folder that was put back could otherwise found a rival.

use anyhow::{Result, bail};
use rootbook_admin::store::Places;
use rootbook_ledger::{AnchorError, AnchorId, Generation, Slot};

use super::old_places::{AnchorState, OldPlaces, shows_nothing};

/// What the old anchor's place says of the one that is to follow it.
pub(super) enum Successor {
    /// This many others were named before it, and are given up.
    New { earlier: usize },
    /// An earlier run named it, and may have founded it.
    Named,
    /// The old anchor is gone.
    Unrecorded,
}

impl OldPlaces<'_> {
    /// Fails if the ledger may have gone on elsewhere than in `next`.
    pub(super) async fn successor(&self, state: &AnchorState, next: &Places) -> Result<Successor> {
        let read = async { self.store()?.successors(self.section.anchor_id().generation).await };
        let named = match state {
            AnchorState::Open(_) | AnchorState::Closed(_) => Some(read.await?),
            AnchorState::Harmed => self.unless_gone(read.await)?,
            AnchorState::Gone => None,
        };
        let Some(named) = named else { return Ok(Successor::Unrecorded) };
        match named.last() {
            None => {}
            Some(Some(newest)) if newest == next => return Ok(Successor::Named),
            Some(None) if self.is_said_lost() => {}
            Some(None) => bail!(
                "the anchor was moved before, and its `successor` is damaged. Use a cluster folder from after that move, or if the next anchor is gone for good, add --lost"
            ),
            Some(Some(newest)) => {
                let is_same_anchor = newest.anchor_place() == next.anchor_place();
                if !self.is_said_lost() || !is_same_anchor && self.has_next_anchor(newest).await? {
                    let store = newest.store.under(self.base);
                    let anchor = newest.anchor_place().under(self.base);
                    let or_else = match self.is_said_lost() {
                        true => "",
                        false => ", or if that is gone for good, add --lost",
                    };
                    bail!(
                        "the anchor was moved before, and may have taken batches since. Run this again with `--store {store} --anchor {anchor}`{or_else}"
                    );
                }
            }
        }
        Ok(Successor::New { earlier: named.len() })
    }

    async fn has_next_anchor(&self, places: &Places) -> Result<bool> {
        let old = self.section.anchor_id();
        let generation = Generation(old.generation.0 + 1);
        let store = self.cluster.store_at(self.base, places.clone())?;
        // Its nonce is not known here, so a sound one reads as another anchor.
        match store.anchor(AnchorId { generation, ..old })?.last(0).await {
            Ok(_) | Err(AnchorError::OtherAnchor | AnchorError::LaterVersion(_)) => Ok(true),
            Err(AnchorError::Store(error)) if shows_nothing(&error) => self
                .require_anchor_gone(places, generation, "the next anchor", &error)
                .map(|()| false),
            Err(_) => Ok(false),
        }
    }

    /// Gives the marker back, as the next anchor may rely on it. If a successor was named before, that
    /// may have been used and lost since, so the marker no longer stands in for witnesses.
    pub(super) async fn name_successor(
        &self,
        successor: Successor,
        next: &Places,
        marker: Option<Slot>,
    ) -> Result<Option<Slot>> {
        if let Successor::New { earlier } = successor {
            let generation = self.section.anchor_id().generation;
            let named = self.store()?.name_successor(generation, earlier, next).await;
            if marker.is_some() { named } else { self.unless_gone(named).map(drop) }?;
            if earlier == 0 {
                return Ok(marker);
            }
        }
        Ok(marker.map(Slot::doubted))
    }
}
