//! Where an auditor with an empty disk must begin, so that it leaves no batch without a receipt.

use rootbook_feed::calls::{Cosigner, left_off};
use rootbook_protocol::{BatchNumber, Form, PROVABLE_ROOTS};
use tokio::time::sleep;

use crate::auditor::outbox::Outbox;

const UNLISTED: &str = "its trust file lacks its key: copy in the trust.json of its enrolment";

impl Outbox {
    /// The batch that it may not join after.
    pub async fn owed_from(self, form: Form) -> Option<BatchNumber> {
        loop {
            let found = self.find_owed(form).await;
            let cause = found.as_ref().err().cloned();
            let is_news = self.held_up_by.send_replace(cause.clone()) != cause;
            match found {
                Ok(owed) => return owed,
                Err(cause) if is_news => tracing::info!(cause, "it cannot join yet"),
                Err(_) => {}
            }
            sleep(self.retry_pause()).await;
        }
    }

    async fn find_owed(&self, form: Form) -> Result<Option<BatchNumber>, String> {
        let trust = self.trust.borrow().clone();
        // Such a file is only a list of the ledger's keys.
        if trust.auditors.is_empty() {
            return Ok(None);
        }
        let listed =
            trust.auditors.iter().find(|it| it.key == self.key.public()).ok_or(UNLISTED)?;
        let first = listed.due_from();
        let head = *self.feed.head().await.map_err(|error| error.to_string())?.header();
        // The ledger's own pieces are that old.
        if head.batch.saturating_since(first) < PROVABLE_ROOTS {
            return Ok(Some(first));
        }
        let slices = self.settings.replica.slices.unwrap_or(head.slicing.all());
        let own = Cosigner { auditor: listed.key, form, slices };
        let roster = self.transport.roster();
        let servers = Vec::from_iter(roster.feed_servers().map(|it| self.transport.peer(&it.name)));
        let mut causes = Vec::new();
        for server in servers {
            match left_off(&server, own, first..=head.batch).await {
                Ok(next) => return Ok(next.or(Some(first))),
                Err(error) => causes.push(format!("{}: {error}", server.name())),
            }
        }
        Err(format!("nobody says how far it has cosigned: {}", causes.join("; ")))
    }
}
