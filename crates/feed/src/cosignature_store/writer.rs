//! The one task that writes the log, which has all that is in memory.

use std::future::pending;
use std::io;
use std::time::Duration;

use rootbook_io::Lane;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::handle::Written;
use super::held::Write;
use super::{CosignatureStore, file};

/// A feed server's auditors wait for its syncs. This lets one batch's cosignatures share a few.
const FEED_SERVER_PAUSE: Duration = Duration::from_millis(25);

impl CosignatureStore {
    /// Writes until `shutdown`. Cosignatures can be had again from their auditors, so a failing
    /// disk is logged and tried again, and does not stop the node.
    pub async fn run(&self, shutdown: CancellationToken) {
        let watching = async {
            if self.0.beside.is_some() { self.watch_the_store().await } else { pending().await }
        };
        tokio::join!(biased; self.write_until(&shutdown), shutdown.run_until_cancelled(watching));
    }

    async fn write_until(&self, shutdown: &CancellationToken) {
        let period = Duration::from_millis(self.0.settings.sync_ms);
        let mut written = Written::default();
        let mut changes = self.changes();
        loop {
            let is_last = shutdown.is_cancelled();
            changes.mark_unchanged();
            let outcome = self.write_log(&mut written).await;
            if let (Err(error), None) = (&outcome, &written.failure) {
                tracing::error!(%error, "cannot write cosignatures; will keep trying");
            }
            written.failure = outcome.err().map(|error| error.to_string());
            self.0.written.send_replace(written.clone());
            if is_last {
                return;
            }
            let is_awaited = self.0.beside.is_some() && written.failure.is_none();
            let pause = async {
                sleep(if is_awaited { FEED_SERVER_PAUSE.min(period) } else { period }).await;
                if written.failure.is_none() {
                    changes.changed().await.expect("the store holds the sender");
                }
            };
            shutdown.run_until_cancelled(pause).await;
        }
    }

    async fn write_log(&self, written: &mut Written) -> io::Result<()> {
        let (write, additions) = {
            let mut held = self.0.held.lock();
            if held.additions == written.additions {
                return Ok(());
            }
            // Taken, so that after a failure the file is replaced, and nothing in it is relied on.
            (held.next_write(written.records.take()), held.additions)
        };
        let disk = self.0.disk.clone();
        let write = move || match write {
            Write::Append { after, new } => {
                file::append(&*disk, after, &new).map(|()| after + new.len())
            }
            Write::Replace(all) => file::replace(&*disk, &all).map(|()| all.len()),
        };
        written.records = Some(self.0.workers.run(Lane::Disk, write).await?);
        written.additions = additions;
        Ok(())
    }
}
