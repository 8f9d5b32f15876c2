//! When a proof server's [new disk](crate::unconfirmed) is level with the ledger.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rootbook_io::Host;
use tokio::time::sleep;

use crate::prover::server::Prover;
use crate::unconfirmed::unmark;

/// Any request holds a round, so only an idle server needs one of its own.
const ASKING_PAUSE: Duration = Duration::from_secs(5);

/// Whether it has every batch that was published before this process began.
fn is_level(prover: &Prover) -> bool {
    let bound = *prover.freshness_checker.lowest_bound().borrow();
    bound.is_some() && prover.reader.window().map(|held| *held.end()) >= bound
}

pub(super) async fn unmark_once_level(host: &Host, prover: &Prover, is_unconfirmed: &AtomicBool) {
    if !is_unconfirmed.load(Ordering::SeqCst) {
        return;
    }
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
    // First, since a ledger that has heard the answer relies on it after a power cut.
    unmark(host).await;
    is_unconfirmed.store(false, Ordering::SeqCst);
}
