//! Asks about the past: during the faults at random, and after them for all of it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use hyper::Request;
use rootbook_checker::record::{Event, Hex, Kept, Purpose, Rebuilt};
use rootbook_checker::spec::{self, Claim, Hash};
use tokio::task::JoinSet;

use super::{
    commands,
    http::{Server, whole},
    run::{Run, pause},
};

const LIMIT_MS: u64 = 5000;
const AT_ONCE: u64 = 4;

/// Asks a feed server for one slice of a batch's delta, and for its cosignatures.
pub async fn kept(run: &Run, node: &Server, batch: u64) -> Kept {
    let began = run.now();
    let get = async |path: String| node.call(Request::get(path), whole(""), LIMIT_MS).await.ok();
    let cosignatures = get(format!("/v1/cosignatures/{batch}")).await;
    let delta = get(format!("/v1/batches/{batch}/blind/0")).await;
    Kept {
        node: node.name.clone(),
        batch,
        span: run.since(began),
        delta_status: delta.map(|reply| reply.status),
        cosignatures_status: cosignatures.as_ref().map(|reply| reply.status),
        cosignatures: Hex(cosignatures
            .filter(|reply| reply.status == 200)
            .map_or(Vec::new(), |reply| reply.body.into())),
    }
}

/// As auditors that are far behind would.
pub async fn old_deltas(run: Arc<Run>) {
    let mut probes = JoinSet::new();
    while run.is_loading() {
        let feed_servers: Vec<_> = run.members().feed_servers().cloned().collect();
        let node = fastrand::choice(feed_servers).expect("a cluster has a ledger node");
        let run = run.clone();
        probes.spawn(async move {
            run.tell(Event::Kept(kept(&run, &node, fastrand::u64(1..=run.newest().max(1))).await));
        });
        while probes.try_join_next().is_some() {}
        pause(100).await;
    }
}

/// Watches the floor, and holds `stored` and the holds against the store itself.
pub async fn watch_store(run: Arc<Run>) {
    while run.is_loading() {
        floor(&run).await;
        if run.options.opens_store {
            commands::run(&run, Purpose::ListStore).await;
        }
        pause(1000).await;
    }
}

/// Shortens the retention once both pins are due to be made, and later withdraws the second.
pub async fn shorten_retention(run: Arc<Run>, keep_ms: u64) {
    pause(run.options.seconds * 600).await;
    let order = Purpose::Retention { keep_ms: Some(keep_ms) };
    while run.is_loading() && commands::run(&run, order).await.is_none() {
        pause(1000).await;
    }
    pause((run.options.seconds * 900).saturating_sub(run.now() / 1000)).await;
    let Some(&batch) = run.pins().get(1) else { return };
    run.pinned_batches.lock().expect("no holder panics").retain(|pin| *pin != batch);
    commands::run(&run, Purpose::Unpin(batch)).await;
}

/// The oldest batch that is kept without a hold.
pub async fn floor(run: &Run) -> Option<u64> {
    commands::run(run, Purpose::Retention { keep_ms: None }).await?["from"].as_u64()
}

/// Rebuilds every kept batch and takes a receipt at each, or does so for an even sample.
pub async fn read_back(run: &Arc<Run>) {
    let newest = run.newest();
    let kept = (newest + 1).saturating_sub(floor(run).await.unwrap_or(0));
    let count = kept.min(run.options.most_rebuilds);
    let mut batches = run.pins();
    batches.extend((0..count).rev().map(|place| newest - place * kept / count));
    let share = |first| {
        let run = run.clone();
        let share = batches.clone().into_iter().skip(first as usize).step_by(AT_ONCE as usize);
        async move {
            for batch in share {
                let began = run.now();
                let root = root_of_entries(&run, batch).await.map_err(|why| format!("{why:#}"));
                run.tell(Event::Rebuilt(Rebuilt { batch, span: run.since(began), root }));
                let slot = fastrand::u32(..run.books.slots());
                let receipt = commands::run(&run, Purpose::ProveAt(slot, batch)).await;
                // Each further one would cost a time-out.
                if receipt.is_none() && !run.is_patient() && floor(&run).await <= Some(batch) {
                    break;
                }
            }
        }
    };
    JoinSet::from_iter((0..AT_ONCE).map(share)).join_all().await;
    if run.options.opens_store {
        commands::run(run, Purpose::ListStore).await;
        commands::run(run, Purpose::CheckStore).await;
    }
}

/// By the checker's own hashing, of the rows that `rebuild` prints.
async fn root_of_entries(run: &Run, batch: u64) -> Result<Hex> {
    let mut command = tokio::process::Command::new(&run.options.rootbook);
    command.args(["rebuild", "--out", "-", "--batch", &batch.to_string(), "-c"]);
    let output = command.arg(&run.options.cluster).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let claim = |row: &str| {
        let (tag, rest) = row.split_once(',')?;
        let (asset, balance) = rest.split_once(',')?;
        Some(Claim::new(&Hash::from_hex(tag).ok()?, spec::units(balance)?, asset))
    };
    let claims: Option<_> = str::from_utf8(&output.stdout)?.lines().skip(1).map(claim).collect();
    Ok(Hex(rootbook_checker::root_of(claims.context("a row is unreadable")?).into()))
}
