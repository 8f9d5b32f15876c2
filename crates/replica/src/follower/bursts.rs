//! The spare versions are for requests that were made just in time. After a pause, batches come so
//! quickly that such a request would be outrun, so a proof server then keeps more for a moment.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::Settings;

/// Longer than a request takes to come, and to wait for a round of freshness.
const GRACE: Duration = Duration::from_secs(3);
/// At most, for each usual spare version. They take the memory that the budget leaves for work under way.
const EXTRA: u64 = 3;

/// When the batches of the last moments were published.
#[derive(Default)]
pub struct Bursts(VecDeque<Instant>);

impl Bursts {
    /// Notes a batch that is published now, and gives the versions to keep beyond the spare ones.
    pub fn extra_versions(&mut self, settings: &Settings, entries: u64) -> usize {
        let store = &settings.store;
        let largest = store.largest_batch.max(store.usual_batch).max(1);
        let most = (EXTRA * settings.spare_versions as u64).saturating_mul(store.usual_batch);
        let most = (most / largest) as usize;
        self.0.push_back(Instant::now());
        let over = self.0.len().saturating_sub(settings.spare_versions + most);
        self.0.drain(..over.max(self.0.partition_point(|at| at.elapsed() > GRACE)));
        let extra = self.0.len().saturating_sub(settings.spare_versions);
        if entries < settings.bursts_from_entries { 0 } else { extra }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_burst_keeps_more_and_large_batches_keep_fewer() {
        let mut bursts = Bursts::default();
        let mut after = async |settings: &Settings, batches, apart_ms| {
            let mut extra = 0;
            for _ in 0..batches {
                sleep(Duration::from_millis(apart_ms)).await;
                extra = bursts.extra_versions(settings, settings.bursts_from_entries);
            }
            extra
        };
        let mut settings = Settings::default().with_spare_versions(16);
        assert_eq!(after(&settings, 50, 500).await, 0);
        assert_eq!(after(&settings, 1, 20_000).await, 0);
        assert_eq!(after(&settings, 41, 30).await, 42 - 16);
        assert_eq!(after(&settings, 100, 30).await, 48);
        assert_eq!(after(&settings, 7, 500).await, 0);
        settings.store.largest_batch = 10 * settings.store.usual_batch;
        assert_eq!(after(&settings, 100, 30).await, 4);
        assert_eq!(after(&Settings::default(), 100, 30).await, 0);
    }
}
