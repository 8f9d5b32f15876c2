//! When an auditor's [new disk](crate::unconfirmed) is level with the ledger.

use rootbook_replica::Progress;
use rootbook_rpc::newest::{PATIENCE, newest};
use tokio::time::sleep;

use crate::auditor::outbox::Outbox;
use crate::unconfirmed::unmark;

impl Outbox {
    pub async fn unmark_once_level(&self) {
        if !*self.is_unconfirmed.borrow() {
            return;
        }
        let newest = loop {
            match newest(&self.transport, PATIENCE).await {
                Ok(batch) => break batch,
                Err(_) => sleep(self.retry_pause()).await,
            }
        };
        let has_it = |now: &Progress| now.accepted.is_some_and(|it| it.header.batch >= newest);
        if self.progress.clone().wait_for(has_it).await.is_ok() {
            // First, since a ledger that has heard the report relies on it after a power cut.
            unmark(&self.host).await;
            self.is_unconfirmed.send_replace(false);
        }
    }
}
