//! After the faults: asks each node for all that it should have, until it does or time is up.

use std::{collections::BTreeSet, fs::File, sync::Arc};

use anyhow::Result;
use serde_json::Value;
use tokio::task::JoinSet;

use super::{
    Run, commands,
    exchange::Exchange,
    http::Server,
    pause,
    users::{self, Question},
    wall_clock_ms, watch,
};
use crate::{
    books::{self, Entry},
    event::{Event, Kept, Purpose},
    spec::{Cosignature, SIGNED_HEADER_BYTES, WINDOW},
};

pub async fn inspect(run: &Arc<Run>, exchange: Exchange) -> Result<()> {
    let newest = run.newest();
    let mut auditor_count = 0;
    until(run, async || {
        let status = commands::run(run, Purpose::Status).await.unwrap_or_default();
        let Some(nodes) = status["nodes"].as_array() else { return false };
        auditor_count = nodes.iter().filter(|node| node["role"] == "auditor").count();
        nodes.iter().all(|node| node["state"] == "ready" && node["batch"] == newest)
    })
    .await;
    let members = run.members();
    until(run, async || members.have_spread(run).await).await;
    for hub in members.hubs() {
        until(run, async || history(run, hub, newest).await).await;
    }
    let archives: JoinSet<_> =
        members.hubs().map(|hub| archive(run.clone(), hub.clone(), auditor_count)).collect();
    for prover in &members.provers {
        let is_whole = |attested: Value| {
            attested["cosignatures"].as_array().is_some_and(|all| all.len() >= auditor_count)
        };
        until(run, async || watch::attested(run, prover, newest).await.is_some_and(is_whole)).await;
        for batch in (newest.saturating_sub(WINDOW - 1)..=newest).chain(run.pins()) {
            until(run, async || {
                let entries = (0..64).map(|_| Entry(fastrand::u32(..run.entry_count))).collect();
                let question = Question { entries, batch: Some(batch), catch_up: false };
                users::ask(run, prover, question).await.1
            })
            .await;
        }
    }
    archives.join_all().await;
    audit_the_books(run, exchange).await
}

async fn until(run: &Run, mut is_done: impl AsyncFnMut() -> bool) {
    while !is_done().await && run.is_patient() {
        pause(250).await;
    }
}

async fn history(run: &Run, hub: &Server, newest: u64) -> bool {
    let mut headers = Vec::new();
    loop {
        let from = (headers.len() / SIGNED_HEADER_BYTES) as u64;
        match hub.get(&format!("/v1/headers?from={from}&count=4096"), 5000).await {
            Ok(more) if !more.is_empty() => headers.extend(more),
            _ => {
                run.tell(Event::History { hub: hub.name.clone(), headers });
                return from > newest;
            }
        }
    }
}

/// Asks one hub for a slice and the cosignatures of every batch, newest first.
async fn archive(run: Arc<Run>, hub: Arc<Server>, auditor_count: usize) {
    let newest = run.newest();
    let is_relay = run.members().relays.iter().any(|relay| relay.name == hub.name);
    let must_keep_all = is_relay && !run.options.no_copies;
    let mut latest = Vec::new();
    for batch in (1..=newest).rev() {
        let kept = loop {
            let kept = kept(&hub, batch).await;
            let is_whole = if batch == newest {
                latest.clone_from(&kept.cosignatures);
                let signers: BTreeSet<_> = Cosignature::all_in(&latest).map(|it| it.key).collect();
                kept.has_delta && signers.len() >= auditor_count
            } else if kept.has_delta {
                Cosignature::missing(batch, &kept.cosignatures, &latest).is_empty()
            } else {
                !must_keep_all
            };
            if is_whole || !run.is_patient() {
                break kept;
            }
            pause(250).await;
        };
        run.tell(Event::Kept(kept));
    }
}

async fn kept(hub: &Server, batch: u64) -> Kept {
    let get = async |path: String| hub.get(&path, 2000).await;
    Kept {
        hub: hub.name.clone(),
        batch,
        cosignatures: get(format!("/v1/cosignatures/{batch}")).await.unwrap_or_default().into(),
        has_delta: get(format!("/v1/batches/{batch}/blind/0")).await.is_ok(),
    }
}

/// Asks about the past, and at the same time takes the copies.
async fn audit_the_books(run: &Run, exchange: Exchange) -> Result<()> {
    let pins = run.pins();
    let stated = pins.get(1).or(pins.first()).copied().unwrap_or(run.newest());
    let totals = [Purpose::Totals(stated), Purpose::VerifyTotals(stated)];
    let mut past = vec![Purpose::RebuildAt { time_ms: late_in_the_load(run) }];
    for &batch in pins.iter().skip(1) {
        let entry = Entry(fastrand::u32(..run.entry_count));
        past.extend([Purpose::PinAgain(batch), Purpose::ProvePinned(entry, batch)]);
    }
    let kept = *run.kept_receipts.lock().expect("no holder panics");
    past.extend(kept.into_iter().flatten().map(Purpose::VerifyReceipt));
    tokio::join!(take_copies(run, exchange), in_turn(run, &totals), in_turn(run, &past)).0
}

/// Reconciles a dump with one false balance, and backs up.
async fn take_copies(run: &Run, exchange: Exchange) -> Result<()> {
    if run.options.no_copies {
        return Ok(());
    }
    let Exchange { mut balances, last_id, .. } = exchange;
    let falsified = balances.iter().position(|balance| *balance > 0).unwrap_or(0);
    balances[falsified] += 1;
    books::dump(&balances, File::create(commands::dump_path(run))?)?;
    let reconcile = Purpose::Reconcile { id: last_id, falsified: Entry(falsified as u32) };
    let backup = [Purpose::Backup, Purpose::VerifyBackup];
    tokio::join!(commands::run(run, reconcile), in_turn(run, &backup));
    Ok(())
}

async fn in_turn(run: &Run, purposes: &[Purpose]) {
    for &purpose in purposes {
        commands::run(run, purpose).await;
    }
}

fn late_in_the_load(run: &Run) -> u64 {
    wall_clock_ms() - run.now() / 1000 + run.options.seconds * 990
}
