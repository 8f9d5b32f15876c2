//! Proofs that read this server's disk, as those of pinned batches do.

use std::sync::Arc;

use rootbook_history::Pin;
use rootbook_io::{Host, Lane, Turns};
use rootbook_protocol::Tag;
use rootbook_rpc::Refusal;

use crate::prover::gate::Gate;
use crate::prover::proving::{Proved, checked};

/// With the long proofs, this still leaves one of the disk's threads for the next batch's sync.
const READS_AT_ONCE: usize = 1;

/// Proofs that wait for the disk have limits of their own, and so crowd out no others.
pub struct DiskProofs {
    pub requests: Gate,
    reads: Turns,
}

impl DiskProofs {
    pub fn new(host: &Host, requests_at_once: usize) -> Self {
        let requests = Gate::new(requests_at_once, "requests that read the disk");
        Self { requests, reads: Turns::new(host.workers.clone(), Lane::Disk, READS_AT_ONCE) }
    }

    /// Runs another `job` that reads the disk, within the same limits.
    pub async fn in_turn<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let _under_way = self.requests.enter()?;
        Ok(self.reads.run(job).await)
    }

    /// The proof of those `tags` that the disk can prove, and for each tag whether it is one.
    pub async fn own_share(&self, pin: Arc<Pin>, tags: Vec<Tag>) -> (Option<Proved>, Vec<bool>) {
        let prove = move || {
            let walk = |path| Some((path, pin.prove(&path).ok()?));
            let walks: Vec<_> = tags.iter().map(Tag::path).map(walk).collect();
            let is_proved: Vec<_> = walks.iter().map(Option::is_some).collect();
            let (own, walks): (Vec<Tag>, Vec<_>) =
                tags.into_iter().zip(walks).filter_map(|(tag, walk)| Some((tag, walk?))).unzip();
            let header = pin.published().header();
            match (!own.is_empty()).then(|| checked(header, pin.assets(), &own, walks)).flatten() {
                Some(proved) => (Some(proved), is_proved),
                None => (None, vec![false; is_proved.len()]),
            }
        };
        self.reads.run(prove).await
    }

    /// For another server, so from this one's disk alone.
    pub async fn share(&self, pin: Arc<Pin>, tags: Vec<Tag>) -> Result<Proved, Refusal> {
        let _under_way = self.requests.enter()?;
        let (proved, is_proved) = self.own_share(pin, tags).await;
        proved.filter(|_| !is_proved.contains(&false)).ok_or_else(not_written)
    }
}

pub fn not_written() -> Refusal {
    Refusal::unavailable("the batch is pinned, but that part is being written or repaired")
}
