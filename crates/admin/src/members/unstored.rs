//! Whether a feed server's disk has the only copy of anything that is on its way to the store.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_archive::Coverage;
use rootbook_client::status::status;
use rootbook_feed::Standby;
use rootbook_feed::calls::{deltas_of, evidence_on_disk, evidence_on_disk_or_stored};
use rootbook_io::Retry;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Member, Peer, Role, Transport};

/// A feed server sees a pack some seconds after its cosignatures stop coming.
const PACKING_PATIENCE: Duration = Duration::from_secs(10);
const PACKING_PAUSE: Duration = Duration::from_millis(250);

/// One that does not answer is held to its batches alone. Otherwise a dead one could never be removed.
pub(super) async fn require_unstored_copied(
    transport: &Transport,
    leaving: &Member,
    others: &[&Member],
) -> Result<()> {
    let others = Vec::from_iter(others.iter().map(|it| transport.peer(&it.name)));
    if leaving.role == Role::Ledger {
        require_batches(transport, &leaving.name, &others).await?;
    }
    let leaving = transport.peer(&leaving.name);
    require_cosignatures(&leaving, &others).await?;
    require_evidence(&leaving, &others).await
}

async fn require_cosignatures(leaving: &Peer, others: &[Peer]) -> Result<()> {
    let Some(mut alone) = outbox_of(leaving).await else { return Ok(()) };
    let mut retry = Retry::every(PACKING_PAUSE).within(PACKING_PATIENCE);
    loop {
        for outbox in join_all(others.iter().map(outbox_of)).await.iter().flatten() {
            alone = alone.beyond(outbox).collect();
        }
        let outbox = outbox_of(leaving).await;
        let stored = Coverage::from_iter(alone.beyond(outbox.as_ref().unwrap_or(&alone)));
        let Some((_, batches)) = alone.beyond(&stored).next() else { return Ok(()) };
        ensure!(
            retry.again().await,
            "history could be lost: a cosignature of batch {} is not stored yet, and only {} has it",
            batches.start(),
            leaving.name()
        );
    }
}

async fn outbox_of(server: &Peer) -> Option<Coverage> {
    Some(Coverage::from_iter(Standby::of(server).await.ok()?.unstored))
}

async fn require_evidence(leaving: &Peer, others: &[Peer]) -> Result<()> {
    let mut alone = evidence_on_disk(leaving).await.unwrap_or_default();
    for other in others {
        if alone.is_empty() {
            break;
        }
        let names = match evidence_on_disk_or_stored(other).await {
            Ok(names) => names,
            Err(_the_store_may_be_away) => evidence_on_disk(other).await.unwrap_or_default(),
        };
        alone.retain(|name| !names.contains(name));
    }
    let Some(name) = alone.first() else { return Ok(()) };
    bail!(
        "history could be lost: data/evidence/{name} is not stored yet, and only {} has it",
        leaving.name()
    )
}

/// It asks what the `others` have, and not what `leaving` has, whose disk may be failing.
async fn require_batches(transport: &Transport, leaving: &str, others: &[Peer]) -> Result<()> {
    // In this order, since a cache drops more as more is stored.
    let lists = join_all(others.iter().map(deltas_of)).await;
    let found = status(transport).await;
    let stored = found
        .stored
        .context("history could be lost: no ledger node can tell which batches the store has")?;
    let runs = Vec::from_iter(lists.into_iter().flatten().flatten());
    // Any later batch is in the others' logs.
    let newest = runs.iter().map(|run| run.end - 1).max().or(found.batch);
    let first = first_outside(runs, stored + 1);
    ensure!(
        Some(first) > newest,
        "history could be lost: batch {first} is not stored yet, and only {leaving} may have it"
    );
    Ok(())
}

/// The first batch from `from` on that none of `runs` has.
fn first_outside(mut runs: Vec<Range<BatchNumber>>, from: BatchNumber) -> BatchNumber {
    runs.sort_by_key(|run| run.start);
    runs.iter().fold(from, |next, run| if run.contains(&next) { run.end } else { next })
}
