//! `data/unconfirmed`: this disk began empty, and has not been level with the ledger since.
//!
//! A relay that lags can fill it, and its headers then look like those of a server that kept up. But
//! the disk before may have held later ones, so `restore` must not take it for a witness.

use std::io;
use std::time::Duration;

use rootbook_io::{Disk, Host, Lane};
use rootbook_replica::newest_accepted;
use tokio::time::sleep;

use crate::prover::server::Prover;

pub const UNCONFIRMED_FILE: &str = "unconfirmed";
/// Any request holds a round, so only an idle server needs one of its own.
const ASKING_PAUSE: Duration = Duration::from_secs(5);

/// Comes before any header is accepted. Says whether the disk is unconfirmed.
pub(super) async fn mark_if_empty(host: &Host) -> bool {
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

/// Whether it has every batch that was published before this process began.
pub(super) fn is_level(prover: &Prover) -> bool {
    let bound = *prover.freshness_checker.lowest_bound().borrow();
    bound.is_some() && prover.reader.window().map(|held| *held.end()) >= bound
}

pub(super) async fn unmark_once_level(host: &Host, prover: &Prover) {
    let mut bounds = prover.freshness_checker.lowest_bound();
    let mut batches = prover.reader.subscribe();
    let level = async {
        while !is_level(prover) {
            tokio::select! {
                biased;
                _ = bounds.changed() => {}
                _ = batches.changed() => {}
            }
        }
    };
    let asking = async {
        loop {
            sleep(ASKING_PAUSE).await;
            if prover.require_caught_up().is_ok() {
                prover.freshness(false).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = level => {}
        () = asking => {}
    }
    let disk = host.disk.clone();
    let _the_next_start_tries_again = host.workers.run(Lane::Disk, move || unmark(&*disk)).await;
}

fn unmark(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(UNCONFIRMED_FILE)?;
    disk.sync()
}
