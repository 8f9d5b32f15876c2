//! Notices changed files by reading them twice a second, which works on any file system.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::Platform;

pub const PERIOD: Duration = Duration::from_millis(500);

/// Calls `take_up`, which may block, once soon and then whenever any of the files has changed.
pub async fn on_change<const N: usize>(
    platform: Arc<dyn Platform>,
    paths: [PathBuf; N],
    take_up: impl FnMut() -> Result<()> + Send + 'static,
) {
    on_change_of(platform, move || contents(&paths), take_up).await;
}

pub fn contents<const N: usize>(paths: &[PathBuf; N]) -> [Option<Vec<u8>>; N] {
    paths.each_ref().map(|path| std::fs::read(path).ok())
}

/// Like [`on_change`], for whatever `observe` gives.
pub async fn on_change_of<T: PartialEq + Send + 'static>(
    platform: Arc<dyn Platform>,
    observe: impl Fn() -> T + Send + 'static,
    take_up: impl FnMut() -> Result<()> + Send + 'static,
) {
    let (mut seen, mut take_up, mut complaint) = (None, take_up, None);
    let mut look = move || {
        let has_changed = seen.replace(observe()) != seen;
        // A refusal may pass by itself, as when a certificate's first day comes.
        if has_changed || complaint.is_some() {
            let refusal = take_up().err().map(|error| format!("{error:#}"));
            if let Some(refusal) = refusal.as_ref().filter(|_| refusal != complaint) {
                tracing::error!("a changed file is ignored: {refusal:?}");
            }
            complaint = refusal;
        }
    };
    loop {
        tokio::time::sleep(PERIOD).await;
        let job = move || {
            look();
            look
        };
        let Ok(again) = platform.blocking(job).await else { return };
        look = again;
    }
}
