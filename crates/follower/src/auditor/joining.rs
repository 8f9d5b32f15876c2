//! Where an auditor with an empty disk must begin, so that it leaves no batch without a receipt.

use rootbook_feed::calls::{Cosigner, cosignatures_of, uncosigned_from};
use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Form, Header};
use rootbook_replica::newest_accepted;
use rootbook_rpc::{CallError, Peer, StatusCode};
use tokio::time::sleep;

use crate::auditor::outbox::Outbox;

impl Outbox {
    /// The batch that it may not join after, if it has yet to join and its trust file names one.
    pub async fn owed_from(&self, form: Form) -> Option<BatchNumber> {
        let disk = self.host.disk.clone();
        let accepted = self.host.workers.run(Lane::Disk, move || newest_accepted(&*disk)).await;
        if let Ok(Some(_)) = accepted {
            return None;
        }
        while self.is_unlisted() {
            sleep(self.retry_pause()).await;
        }
        let trust = self.trust.borrow().clone();
        let due = trust.auditors.iter().find(|it| it.key == self.key.public())?.due_from()?;
        loop {
            if let Ok(head) = self.feed.head().await {
                let roster = self.transport.roster();
                let servers = roster.feed_servers().map(|it| self.transport.peer(&it.name));
                for server in Vec::from_iter(servers) {
                    match self.left_off(&server, form, due, head.header()).await {
                        Ok(batch) => return Some(batch),
                        Err(error) => tracing::debug!(%error, "cannot ask where it left off"),
                    }
                }
            }
            sleep(self.retry_pause()).await;
        }
    }

    /// The batch after the last that it has cosigned, or else `due`. To go back there after each lost
    /// disk could mean replaying years.
    async fn left_off(
        &self,
        server: &Peer,
        form: Form,
        due: BatchNumber,
        head: &Header,
    ) -> Result<BatchNumber, CallError> {
        if head.batch <= due {
            return Ok(due);
        }
        let slices = self.settings.replica.slices.unwrap_or(head.slicing.all());
        let own = Cosigner { auditor: self.key.public(), form, slices };
        let next = match uncosigned_from(server, own, due..=head.batch).await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => due,
            next => next?,
        };
        if next <= due {
            return Ok(due);
        }
        // A server names only the gaps that it knows of.
        match cosignatures_of(server, next - 1).await {
            Ok(held) if held.iter().all(|one| Cosigner::of(one) != own) => Ok(due),
            Err(error) if error.status() != Some(StatusCode::GONE) => Err(error),
            _ => Ok(next),
        }
    }
}
