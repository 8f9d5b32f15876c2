//! All that a follower keeps on disk besides its segments. A failing disk delays these calls and
//! never fails them, since nothing may happen until they are done.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane};
use rootbook_protocol::{BatchNumber, Encoded, Evidence};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Progress;
use super::blinders::{BLINDERS_FILE, RECORD_BYTES};
use super::logbook::{Accepted, Logbook};
use super::salvage::salvage;

/// Under `data/`. While this file exists, the node stays halted.
pub const EVIDENCE_FILE: &str = "evidence";

/// Under `data/`. Holds the number of a batch whose replay differed through our own damage.
const UNJUDGED_FILE: &str = "unjudged";

pub struct Records {
    disk: Patient,
    logbook: Arc<Mutex<Logbook>>,
    unjudged: Option<BatchNumber>,
}

#[derive(Clone)]
pub struct Patient {
    pub host: Host,
    pub pause: Duration,
    pub progress: watch::Sender<Progress>,
}

impl Patient {
    async fn insist<T: Send + 'static>(
        &self,
        call: impl Fn(&Arc<dyn Disk>) -> io::Result<T> + Clone + Send + 'static,
    ) -> T {
        let mut detail_before = None;
        loop {
            let (call, disk) = (call.clone(), self.host.disk.clone());
            match self.host.workers.run(Lane::Disk, move || call(&disk)).await {
                Ok(done) => {
                    if let Some(detail) = detail_before {
                        self.progress.send_modify(|progress| progress.detail = detail);
                    }
                    return done;
                }
                Err(error) if detail_before.is_none() => {
                    tracing::error!(%error, "the disk failed, and this node waits for it");
                    let detail = format!("waiting for its disk: {error}");
                    self.progress
                        .send_modify(|now| detail_before = Some(now.detail.replace(detail)));
                }
                Err(_) => {}
            }
            sleep(self.pause).await;
        }
    }

    /// The bytes of the evidence on which an earlier run halted.
    pub async fn evidence(&self) -> Option<Vec<u8>> {
        self.insist(|disk| disk.read(EVIDENCE_FILE)).await
    }

    /// Waits for another process to put evidence there, as a comparison of heads does.
    pub async fn evidence_arrives(&self, period: Duration) -> Vec<u8> {
        loop {
            sleep(period).await;
            let disk = self.host.disk.clone();
            let read = self.host.workers.run(Lane::Disk, move || disk.read(EVIDENCE_FILE));
            if let Ok(Some(bytes)) = read.await {
                return bytes;
            }
        }
    }
}

impl Records {
    pub async fn open(disk: Patient) -> Self {
        let logbook = disk.insist(|disk| Logbook::open(disk.clone())).await;
        let marker = disk.insist(|disk| disk.read(UNJUDGED_FILE)).await;
        let unjudged = marker.and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes);
        Self { disk, logbook: Arc::new(Mutex::new(logbook)), unjudged }
    }

    /// The newest hundred or so, oldest first.
    pub fn accepted(&self) -> Vec<Accepted> {
        self.logbook.lock().entries().copied().collect()
    }

    pub fn last(&self) -> Option<Accepted> {
        self.logbook.lock().last()
    }

    /// Makes headers durable. One such call must end before any other call begins.
    pub fn accept(&self, group: Vec<Accepted>) -> impl Future<Output = ()> + Send + use<> {
        let (disk, logbook) = (self.disk.clone(), self.logbook.clone());
        async move { disk.insist(move |_| logbook.lock().add(&group)).await }
    }

    /// Whether the batch after the last accepted one must be replayed, whatever it takes.
    pub fn is_next_unjudged(&self) -> bool {
        self.last().is_some_and(|last| self.unjudged == Some(last.batch() + 1))
    }

    /// The mark lapses by itself once the batch is accepted.
    pub async fn mark_unjudged(&mut self, batch: BatchNumber) {
        if self.unjudged.replace(batch) != Some(batch) {
            self.disk.insist(move |disk| disk.replace(UNJUDGED_FILE, &batch.to_be_bytes())).await;
        }
    }

    /// One that cannot be read fails its check, and is asked of the ledger if evidence needs it.
    pub async fn blinders(&self) -> Vec<u8> {
        self.disk.insist(|disk| salvage(&**disk, BLINDERS_FILE, RECORD_BYTES)).await.bytes
    }

    pub async fn keep_blinders(&self, bytes: Vec<u8>) {
        self.disk.insist(move |disk| disk.replace(BLINDERS_FILE, &bytes)).await;
    }

    pub async fn keep_evidence(&mut self, evidence: &Evidence) {
        let bytes = Arc::new(evidence.encode());
        self.disk.insist(move |disk| disk.replace(EVIDENCE_FILE, &bytes)).await;
    }
}
