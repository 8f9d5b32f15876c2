//! The cosignatures that the store has for a past header.

use std::sync::Arc;

use rootbook_protocol::Header;
use rootbook_rpc::Refusal;
use tokio::time::Instant;

use super::{Cosigned, Past, RECHECK_AFTER};

impl Past {
    pub async fn cosignatures(self: &Arc<Self>, header: Header) -> Result<Cosigned, Refusal> {
        if let Some(cosigned) = self.served.cosigned(&header).or_else(|| self.lately_read(&header))
        {
            return Ok(cosigned);
        }
        self.in_turn(|past| async move {
            // In a crowd, one who had an earlier turn has read them.
            match past.lately_read(&header) {
                Some(cosigned) => Ok(cosigned),
                None => Ok(past.read_cosignatures(&header).await),
            }
        })
        .await
    }

    fn lately_read(&self, header: &Header) -> Option<Cosigned> {
        let (asked, cosigned) = self.cosignatures.get(header.batch)?;
        (asked.elapsed() < RECHECK_AFTER).then_some(cosigned)
    }

    pub(super) async fn read_cosignatures(&self, header: &Header) -> Cosigned {
        let asked = Instant::now();
        let mut read =
            self.policy.history().unfounded(header.slicing).cosignatures(header.batch).await;
        let trust = self.trust.borrow().clone();
        read.found.retain(|one| one.is_about(header) && trust.ever_counts(one) && one.is_signed());
        let doubt = read.doubt.map(|error| self.unreadable(error));
        let cosigned = Cosigned { checked: read.found, doubt };
        self.cosignatures.put(header.batch, (asked, cosigned.clone()), 1);
        cosigned
    }
}
