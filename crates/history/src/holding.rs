//! Keeps a ledger node's deltas for as long as a pin that nobody has written needs them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::future::join;
use rootbook_feed::Archive;
use rootbook_protocol::{BatchNumber, Slicing};
use rootbook_rpc::Transport;
use tokio::time::sleep;

use crate::catalog::Catalogs;
use crate::{Catalog, PinSettings};

/// A pin is noticed well before its deltas are due to go.
const ROUNDS_IN_A_RETENTION: u64 = 4;

pub async fn hold_deltas(
    archive: &Archive,
    transport: &Transport,
    settings: PinSettings,
) -> Infallible {
    let often_ms = (archive.settings().keep_ms / ROUNDS_IN_A_RETENTION).max(settings.tend_ms);
    let pause = Duration::from_millis(settings.sync_ms.min(often_ms).max(1));
    let (itself, mut is_saved) = (transport.peer(transport.name()), true);
    loop {
        sleep(pause).await;
        let Some(slicing) = archive.head().map(|head| head.header().slicing) else { continue };
        let (own, others) = join(Catalog::of(&itself), Catalogs::gather(transport)).await;
        let catalogs = Vec::from_iter(own.iter().chain(others.iter().map(|(_, it)| it)));
        let (whole, lacking) = sort_pins(&catalogs, slicing);

        let before = archive.hold();
        let is_anyone_silent = own.is_err() || !others.silent.is_empty();
        let in_doubt =
            before.clone().filter(|it| is_anyone_silent && !whole.contains(&(it.end - 1)));
        let needed = needed(archive, &whole, &lacking).await;
        let hold = needed.into_iter().chain(in_doubt).min_by_key(|hold| hold.start);
        if hold != before || !is_saved {
            is_saved = archive.set_hold(hold).await.is_ok();
        }
    }
}

/// The batches of which every slice is somewhere, and the other pinned ones.
fn sort_pins(
    catalogs: &[&Catalog],
    slicing: Slicing,
) -> (BTreeSet<BatchNumber>, BTreeSet<BatchNumber>) {
    let is_whole = |batch: &BatchNumber| {
        slicing.all().slices().all(|slice| catalogs.iter().any(|it| it.holds(*batch, slice)))
    };
    let listed = catalogs.iter().flat_map(|catalog| &catalog.pins).map(|pin| pin.batch);
    BTreeSet::from_iter(listed.chain([BatchNumber::GENESIS])).into_iter().partition(is_whole)
}

/// The deltas that lead to the oldest of `lacking` that can still be made.
async fn needed(
    archive: &Archive,
    whole: &BTreeSet<BatchNumber>,
    lacking: &BTreeSet<BatchNumber>,
) -> Option<Range<BatchNumber>> {
    let from_base = |&pin: &BatchNumber| Some(*whole.range(..pin).next_back()? + 1..pin + 1);
    let mut replays = lacking.iter().filter_map(from_base).peekable();
    replays.peek()?;
    let kept = archive.delta_ranges().await;
    replays.find(|replay| kept.iter().any(|run| run.start <= replay.start && replay.end <= run.end))
}
