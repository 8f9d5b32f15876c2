//! What a ledger node's metrics say of the last backup.

use std::time::Duration;

use rootbook_io::Metrics;
use rootbook_objects::Location;
use rootbook_store::History;
use tokio::time::sleep;

const PERIOD: Duration = Duration::from_secs(1);

/// Asks the store nothing, since the node's keeper follows the policy.
pub async fn show_backup_age(history: History, store: Location, metrics: Metrics) {
    let age = metrics.gauge(
        "backup_age_seconds",
        "Running time since a backup last finished, or since the store began",
    );
    let missing = metrics.gauge("backup_missing", "1 if the store is a folder with no backup yet");
    loop {
        if let Some(kept) = history.last_known() {
            let age_ms = kept.policy.backup_age_ms();
            // A store that was filled again has had none, whatever the one before it had.
            let without_ms = age_ms.unwrap_or(kept.policy.running_ms());
            age.set(Duration::from_millis(without_ms).as_secs_f64());
            missing.set(f64::from(age_ms.is_none() && !store.is_outside()));
        }
        sleep(PERIOD).await;
    }
}
