//! What the keeper of an auditor's own store asks of the auditor.

use std::sync::atomic::Ordering::Relaxed;

use rootbook_feed::FeedError;
use rootbook_objects::async_trait;
use rootbook_protocol::{BatchNumber, Form, SignedHeader};
use rootbook_store::{Copier, Document, Layer, Name, Owner};

use super::recording::put;
use super::trail::Trail;
use super::{Failure, OwnHistory};

#[async_trait]
impl Owner for OwnHistory {
    fn stored(&self) -> Option<BatchNumber> {
        *self.stored.borrow()
    }

    /// Only the auditor writes there, and only what it has accepted. So a header can be damaged, which
    /// its checksum shows, but not of another history.
    async fn trusts(&self, _: &SignedHeader) -> bool {
        true
    }

    fn entries(&self) -> u64 {
        self.entries.load(Relaxed)
    }

    async fn fetch_again(&self, name: Name) {
        if let Err(error) = self.mend(name).await {
            tracing::warn!(%error, "cannot fetch {name} again for this auditor's own history");
        }
    }
}

impl OwnHistory {
    async fn mend(&self, name: Name) -> Result<(), Failure> {
        // Its packs may be cut at other places than the ledger's, which then has none of this name.
        if let Name::Document(Document::Cosignatures, group, _) = name.subject() {
            self.copied.lock().remove(&group);
            let mut before = self.cosigned_before.lock();
            *before = group.min(*before);
        }
        match name {
            Name::Batch(number) => {
                let batch = self.old_feed.batch(number, Form::Open, None).await;
                if let Err(FeedError::Gone) = batch {
                    self.found_a_hole.notify_one();
                }
                let batch = batch?;
                self.require_accepted(batch.published.header(), &mut Trail::default()).await?;
                put(&self.own.current().await?.store, &batch).await?;
            }
            Name::Manifest(Layer::Snapshot(life, batch))
            | Name::Part(Layer::Snapshot(life, batch), _) => {
                self.copy_snapshot(life, &self.old_header(batch).await?.header).await?;
            }
            // The ledger's copy of one could change whose history this is, or how long it is kept.
            Name::Policy(_) | Name::Fronts(_) | Name::Headers(_) => {}
            // Readers check these against headers or signatures.
            Name::Manifest(_)
            | Name::Part(..)
            | Name::Cells(_)
            | Name::Assets(_)
            | Name::Trace(_)
            | Name::Document(..) => {
                Copier::new(self.theirs.clone(), self.own.clone()).mend(name).await?;
            }
        }
        Ok(())
    }
}
