//! Whether a feed server's disk has the only copy of anything that is on its way to the store.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_admin::identity::form_of;
use rootbook_admin::services::Demands;
use rootbook_client::status::status;
use rootbook_feed::Standby;
use rootbook_feed::calls::{deltas_of, evidence_on_disk, evidence_on_disk_or_stored, uncosigned};
use rootbook_io::Retry;
use rootbook_protocol::{BatchNumber, PublicKey};
use rootbook_rpc::{Member, Peer, Role, Transport};
use rootbook_store::{Cosigner, Coverage};

/// A feed server sees a pack some seconds after its cosignatures stop coming.
const PACKING_PATIENCE: Duration = Duration::from_secs(10);
const PACKING_PAUSE: Duration = Duration::from_millis(250);

pub(super) async fn require_unstored_copied(
    transport: &Transport,
    leaving: &Member,
    others: &[&Member],
    (demands, newest): (&Demands, BatchNumber),
) -> Result<()> {
    let others = Vec::from_iter(others.iter().map(|it| transport.peer(&it.name)));
    if leaving.role == Role::Ledger {
        require_batches(transport, &leaving.name, &others).await?;
    }
    let hears_auditors = transport.roster().feed_servers().any(|it| it == leaving);
    let leaving = transport.peer(&leaving.name);
    match outbox_of(&leaving).await {
        Some(outbox) => require_cosignatures(&leaving, outbox, &others).await?,
        None if hears_auditors => {
            require_receipts(transport, leaving.name(), &others, demands, newest).await?;
        }
        None => {}
    }
    require_evidence(&leaving, &others).await
}

/// One that is `silent` may have any cosignature that the others and the store lack.
async fn require_receipts(
    transport: &Transport,
    silent: &str,
    others: &[Peer],
    demands: &Demands,
    newest: BatchNumber,
) -> Result<()> {
    let mut retry = Retry::every(PACKING_PAUSE).within(PACKING_PATIENCE);
    while let Some(batch) = first_without_receipt(transport, others, demands, newest).await {
        ensure!(
            retry.again().await,
            "history could be lost: batch {batch} lacks cosignatures, and only {silent} may have them. \
             Start it, or keep its data/"
        );
    }
    Ok(())
}

async fn first_without_receipt(
    transport: &Transport,
    servers: &[Peer],
    demands: &Demands,
    newest: BatchNumber,
) -> Option<BatchNumber> {
    let (roster, batches) = (transport.roster(), BatchNumber::GENESIS..=newest);
    let ask = async |auditor: &Member| {
        let (form, slices) = (form_of(auditor.role)?, auditor.slices());
        let slices = slices.unwrap_or(demands.slicing.all());
        let cosigner = Cosigner { auditor: PublicKey(auditor.key), form, slices };
        let answers = join_all(servers.iter().map(|it| uncosigned(it, cosigner, batches.clone())));
        Some(Vec::from_iter(answers.await.into_iter().flatten()))
    };
    let auditors = Vec::from_iter(roster.members().iter().filter(|it| it.role.is_auditor()));
    // For each auditor, its gaps at each server that answers.
    let gaps = join_all(auditors.iter().map(async |it| ask(it).await.unwrap_or_default())).await;
    let lacks_receipt = |batch: &BatchNumber| {
        let has_it = |gaps: &Vec<RangeInclusive<_>>| gaps.iter().all(|gap| !gap.contains(batch));
        let cosigners = auditors.iter().zip(&gaps).filter(|(_, gaps)| gaps.iter().any(has_it));
        let cosigners = Vec::from_iter(cosigners.map(|(auditor, _)| *auditor));
        demands.require_enough(Role::OpenAuditor, &cosigners).is_err()
    };
    let starts = gaps.iter().flatten().flatten().map(|gap| *gap.start());
    BTreeSet::from_iter(starts.chain([newest])).into_iter().find(lacks_receipt)
}

async fn require_cosignatures(leaving: &Peer, mut alone: Coverage, others: &[Peer]) -> Result<()> {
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
