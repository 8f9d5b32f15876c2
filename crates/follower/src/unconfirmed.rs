//! `data/unconfirmed`: this disk began empty, and has not been level with the ledger since.
//!
//! A relay that lags can fill it, and its headers then look like those of a follower that kept up. But
//! the disk before may have held later ones, so neither a cold start nor `restore` may take it for a
//! witness.

use rootbook_io::{Host, Lane};
use rootbook_replica::newest_accepted;

pub const UNCONFIRMED_FILE: &str = "unconfirmed";

/// Comes before any header is accepted. Says whether the disk is unconfirmed.
pub async fn mark_if_empty(host: &Host) -> bool {
    let disk = host.disk.clone();
    let mark = move || {
        if let Ok(Some(_)) = newest_accepted(&*disk) {
            return !matches!(disk.read(UNCONFIRMED_FILE), Ok(None));
        }
        if let Err(error) = disk.create(UNCONFIRMED_FILE).and_then(|_| disk.sync()) {
            tracing::warn!(%error, "cannot note that this disk is new");
        }
        true
    };
    host.workers.run(Lane::Disk, mark).await
}

/// For a follower that has every batch that was published before this process began.
pub async fn unmark(host: &Host) {
    let disk = host.disk.clone();
    let remove = move || disk.remove(UNCONFIRMED_FILE).and_then(|()| disk.sync());
    let _the_next_start_tries_again = host.workers.run(Lane::Disk, remove).await;
}
