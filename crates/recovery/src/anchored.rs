//! What the anchor says of the lost ledger's last batches.

use anyhow::{Context, Result, anyhow, ensure};
use rootbook_ledger::{Anchor, AnchorError, Content, SavedBatch, Sealed, Slot};
use rootbook_objects::StoreErrorKind::{Denied, Misconfigured, Unreachable};
use rootbook_protocol::{BatchNumber, Header};

use crate::chain::Chain;

/// How many ids a message lists.
const IDS_SHOWN: usize = 20;

/// More batches than a log holds beyond its node's archive.
const ALWAYS_READ: u64 = 256;

#[derive(Default)]
pub struct AnchoredBatches {
    /// Oldest first, with no gap.
    saved: Vec<SavedBatch>,
    /// No later batch was ever released. A folder cannot say so, since it may have gone back too.
    pub is_all: bool,
    pub last_slot: Option<Slot>,
}

/// The anchor's last slot.
pub async fn last_slot(anchor: &Anchor) -> Result<Slot> {
    let last = anchor.last_past_gaps(0).await.map_err(|failure| {
        let advice = match &failure {
            AnchorError::Store(it) if matches!(it.kind, Denied | Misconfigured) => {
                "Give this command the ledger nodes' variables for it"
            }
            AnchorError::Store(it) if it.kind == Unreachable => {
                "First check that this command has the ledger nodes' variables for it. Only if it is gone for good, run `rootbook anchor found --lost`"
            }
            _ => "If that cannot be mended, first run `rootbook anchor found --lost`",
        };
        anyhow!("a restore needs the anchor, but {failure}. {advice}")
    })?;
    ensure!(last.content != Content::Closing, AnchorError::Closed);
    Ok(last)
}

impl AnchoredBatches {
    /// The newest header's hash fixes all before it. So it reads only the `given` batches whose rows
    /// are at hand, and a few more, and none from before the newest that is `stored`.
    pub async fn read(
        anchor: &Anchor,
        last: &Slot,
        stored: BatchNumber,
        given: usize,
    ) -> Result<Self> {
        let newest = last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        let unread =
            newest.saturating_sub(given as u64 + ALWAYS_READ).max(stored.saturating_sub(1));
        let saved = anchor.saved_after(unread, last).await.context(
            "the anchor's earlier slots cannot be read. If that cannot be mended, first run `rootbook anchor found`, which keeps what the last one says",
        )?;
        Ok(Self { saved, is_all: Self::are_all(anchor, last), last_slot: Some(last.clone()) })
    }

    /// [`Self::is_all`], for those up to `last`.
    pub fn are_all(anchor: &Anchor, last: &Slot) -> bool {
        anchor.is_outside() && last.knows_all
    }

    pub fn newest(&self) -> Option<BatchNumber> {
        self.saved.last().map(|saved| saved.batch)
    }

    pub fn get(&self, batch: BatchNumber) -> Option<&SavedBatch> {
        let at = self.saved.binary_search_by_key(&batch, |saved| saved.batch).ok()?;
        Some(&self.saved[at])
    }

    /// For a sentence about the batches after this one. An exchange that was put back has forgotten them.
    pub fn ids_after(&self, &Header { batch, id, .. }: &Header) -> String {
        let later = &self.saved[self.saved.partition_point(|saved| saved.batch <= batch)..];
        match later {
            _ if self.get(batch + 1).is_none() => format!(" (all after id {id})"),
            [only] => format!(" (id {})", only.id),
            [first, .., last] if later.len() > IDS_SHOWN => {
                format!(" (ids from {} to {})", first.id, last.id)
            }
            _ => {
                let ids = Vec::from_iter(later.iter().map(|saved| saved.id.to_string()));
                format!(" (ids {})", ids.join(", "))
            }
        }
    }

    /// Whether that seal lost its batch number to another.
    pub fn overrules(&self, sealed: &Sealed) -> bool {
        self.get(sealed.batch).is_some_and(|saved| saved.header != sealed.header)
    }

    /// Fails unless `chain`, which must be as long, is on the anchored history.
    pub async fn require_in(&self, chain: &Chain) -> Result<()> {
        if let Some(SavedBatch { batch, header, .. }) = self.saved.last() {
            let own = chain.header(*batch).await?.header;
            ensure!(own.hash() == *header, "the anchor has another header for batch {batch}");
        }
        Ok(())
    }

    pub fn require_reaches(&self, chain: &Chain) -> Result<()> {
        let own = chain.newest().batch();
        ensure!(
            !self.is_all || own <= self.newest().unwrap_or(BatchNumber::GENESIS),
            "the anchor lacks batch {own}, so it has been put back, or a thief has signed that batch. If it was put back, first run `rootbook anchor found --lost --lacks {}`",
            self.last_slot.as_ref().map_or(0, |last| last.number + 1)
        );
        Ok(())
    }
}
