//! `data/scrub-faults`: where the scrub has found what it cannot mend. A pass may take a year, so a
//! restart would otherwise end the alert for that long.

use rootbook_io::{Host, Lane};

use crate::verifying::Chapter;

const FILE: &str = "scrub-faults";

/// Each chapter with how many faults it had. They are all read again, so the file needs no check.
pub(super) struct Faulty(Vec<(Chapter, usize)>);

impl Faulty {
    pub async fn read(host: &Host) -> Self {
        let disk = host.disk.clone();
        let read = move || serde_json::from_slice(&disk.read(FILE).ok()??).ok();
        Self(host.workers.run(Lane::Background, read).await.unwrap_or_default())
    }

    pub fn chapters(&self) -> Vec<Chapter> {
        self.0.iter().map(|(chapter, _)| chapter.clone()).collect()
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|(_, count)| count).sum()
    }

    pub async fn note(&mut self, host: &Host, chapter: &Chapter, count: usize) {
        let known = self.0.iter().find(|(other, _)| other == chapter);
        if known.map_or(0, |(_, count)| *count) == count {
            return;
        }
        self.0.retain(|(other, _)| other != chapter);
        self.0.extend((count > 0).then(|| (chapter.clone(), count)));
        let bytes = serde_json::to_vec(&self.0).expect("it has no maps");
        let disk = host.disk.clone();
        let write = move || disk.replace(FILE, &bytes);
        if let Err(error) = host.workers.run(Lane::Background, write).await {
            tracing::warn!("cannot note the store's faults in data/{FILE}: {error}");
        }
    }
}
