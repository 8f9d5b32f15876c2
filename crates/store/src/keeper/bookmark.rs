//! `data/scrub-place`: where the scrub goes on after a restart. A pass may take longer than a process lasts.
//!
//! It names the step after the one under way, so that no long step holds up the rest for good.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rootbook_io::{Host, Lane};
use tokio::time::sleep;

const FILE: &str = "scrub-place";

/// Any numbers will do, so the file needs no check.
pub(super) struct Bookmark {
    pub chapter: AtomicUsize,
    pub step: AtomicUsize,
}

impl Bookmark {
    /// With no file, it is at any chapter.
    pub async fn read(host: &Host) -> Self {
        let disk = host.disk.clone();
        let read = move || serde_json::from_slice(&disk.read(FILE).ok()??).ok();
        let found = host.workers.run(Lane::Background, read).await;
        let [chapter, step] = found.unwrap_or([host.entropy.next_u64() as usize, 0]);
        Self { chapter: chapter.into(), step: step.into() }
    }

    fn place(&self) -> [usize; 2] {
        [self.chapter.load(Relaxed), self.step.load(Relaxed)]
    }

    pub async fn save_every(&self, host: &Host, period: Duration) -> Infallible {
        let mut saved = self.place();
        loop {
            sleep(period).await;
            let place = self.place();
            if std::mem::replace(&mut saved, place) != place {
                let disk = host.disk.clone();
                let write = move || disk.replace(FILE, format!("{place:?}").as_bytes());
                let _or_some_is_read_again = host.workers.run(Lane::Background, write).await;
            }
        }
    }
}
