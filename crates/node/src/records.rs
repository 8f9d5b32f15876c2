//! A ledger node's part in the control record: it orders the next in the anchor, even one that had to
//! wait for that, takes up one that was put there without it, and keeps them all in the store.

use std::time::Duration;

use anyhow::Result;
use rootbook_admin::store::{AnchoredRecords, RecordFiler};
use rootbook_client::folder::Records;
use rootbook_rpc::{Refusal, SignedRecord, StatusCode, Transport};
use rootbook_store::History;
use tokio::time::timeout;

/// Less than a command waits, which then hears that it is the anchor that is away.
const PATIENCE: Duration = Duration::from_secs(5);
/// Only a record whose author reached no ledger node waits for this.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const COMPARE_EVERY: Duration = Duration::from_secs(30);

/// It never ends.
pub async fn keep(held: Records, anchor: AnchoredRecords, history: History, transport: Transport) {
    let sync = transport.record_sync();
    let mut proposals = sync.proposals.open();
    let ordering = async {
        while let Some((proposed, reply)) = proposals.recv().await {
            let ordered = timeout(PATIENCE, order(&held, &anchor, &transport, proposed)).await;
            _ = reply.send(
                ordered.unwrap_or_else(|_| Err(Refusal::unavailable("the anchor is silent"))),
            );
        }
    };
    let anchoring = whenever_due(&transport, LOOK_EVERY, "anchor", || async {
        take_later(&anchor, &transport).await?;
        anchor.refill(&held).await?;
        if let Some(next) = sync.newest().and_then(|newest| held.next_shut_out(&newest)) {
            order(&held, &anchor, &transport, next).await?;
        }
        Ok(())
    });
    let filer = RecordFiler::default();
    let storing = whenever_due(&transport, COMPARE_EVERY, "store", || async {
        match sync.newest() {
            Some(_) => filer.file(&history.current().await?.store, &held).await,
            None => Ok(()),
        }
    });
    tokio::join!(biased; ordering, anchoring, storing);
}

/// Runs `job` for each new record or shut-out, and at least once in each `period`.
async fn whenever_due<F: Future<Output = Result<()>>>(
    transport: &Transport,
    period: Duration,
    place: &str,
    job: impl Fn() -> F,
) {
    let mut records = transport.record_sync().watch();
    loop {
        let done = timeout(COMPARE_EVERY, job()).await;
        if let Ok(Err(error)) = &done {
            tracing::debug!("cannot compare the control records with the {place}'s: {error:#}");
        }
        let pause = if matches!(done, Ok(Ok(()))) { period } else { LOOK_EVERY };
        _ = timeout(pause, records.changed()).await;
    }
}

async fn take_later(anchor: &AnchoredRecords, transport: &Transport) -> Result<()> {
    let sync = transport.record_sync();
    let mut later = anchor.from(sync.due()).await?;
    // A node that a restore has replaced halts at the marker, and must run on to say so.
    let admits_this_node = |record: &SignedRecord| {
        let roster = record.roster();
        let listed = roster.named(transport.name()).map(|own| own.key);
        let mut keys = listed.into_iter().chain(roster.second_key(transport.name()));
        keys.any(|key| transport.own_key(&key).is_some())
    };
    later.truncate(later.iter().take_while(|record| admits_this_node(record)).count());
    if !later.is_empty() {
        sync.offers.ask(later).await?;
    }
    Ok(())
}

/// Gives the record that has that number from now on.
async fn order(
    held: &Records,
    anchor: &AnchoredRecords,
    transport: &Transport,
    proposed: SignedRecord,
) -> Result<SignedRecord, Refusal> {
    let unavailable = |error| Refusal::unavailable(format!("{error:#}"));
    let taken = take_later(anchor, transport).await;
    if let Some(known) = held.get(proposed.number()) {
        return Ok(known);
    }
    // The exchange's key may call this, and must not be able to use up a number.
    let checked = transport.record_sync().checks.ask(proposed.clone()).await;
    checked.map_err(|refusal| Refusal::new(StatusCode::CONFLICT, refusal.message))?;
    taken.map_err(unavailable)?;
    let ordered = anchor.claim(held, &proposed).await.map_err(unavailable)?;
    let _pushed_again_by_its_author =
        transport.record_sync().offers.ask(vec![ordered.clone()]).await;
    Ok(ordered)
}
