//! After the faults: asks each node for all that it should have, until it does or time is up.

use std::{collections::BTreeSet, fs::File, sync::Arc};

use anyhow::Result;
use rootbook_checker::record::{Archive, Event, Purpose};
use rootbook_checker::spec::{Cosignature, SIGNED_HEADER_BYTES, WINDOW};
use rootbook_workload::Slot;
use serde_json::Value;
use tokio::task::JoinSet;

use super::{
    commands,
    exchange::Exchange,
    history,
    http::Server,
    run::{Run, pause, wall_clock_ms},
    users::{self, Wanted},
    watch,
};
use crate::books;

pub async fn inspect(run: &Arc<Run>, exchange: Exchange) -> Result<()> {
    let mut auditor_count = 0;
    until(run, async || look(run, &mut auditor_count).await).await;
    let members = run.members();
    until(run, async || members.have_spread(run).await).await;
    let archives: JoinSet<_> = members
        .feed_servers()
        .map(|node| archive(run.clone(), node.clone(), auditor_count))
        .collect();
    archives.join_all().await;
    audit_the_books(run, exchange).await?;
    history::read_back(run).await;
    Ok(())
}

/// Gives whether the cluster is whole. Once time is up it asks on, so that the record shows each lack.
async fn look(run: &Run, auditor_count: &mut usize) -> bool {
    run.tell(Event::Look(run.now()));
    let (newest, members) = (run.newest(), run.members());
    let lacks = |is_given: bool| !is_given && run.is_patient();
    let nodes = commands::status(run).await.unwrap_or_default();
    *auditor_count = nodes.iter().filter(|node| node.role == "auditor").count();
    if lacks(!nodes.is_empty() && nodes.iter().all(|node| node.is_settled_at(newest))) {
        return false;
    }
    for node in members.feed_servers() {
        if lacks(headers(run, node, newest).await) {
            return false;
        }
    }
    for prover in &members.provers {
        let is_whole = |attested: Value| {
            attested["cosignatures"].as_array().is_some_and(|all| all.len() >= *auditor_count)
        };
        if lacks(watch::attested(run, prover, newest).await.is_some_and(is_whole)) {
            return false;
        }
        for batch in (newest.saturating_sub(WINDOW - 1)..=newest).chain(run.pins()) {
            let slots = (0..64).map(|_| fastrand::u32(..run.books.slots())).collect();
            let wanted = Wanted { slots, batch: Some(batch), catch_up: false };
            if lacks(users::ask(run, prover, wanted).await.1) {
                return false;
            }
        }
    }
    true
}

async fn until(run: &Run, mut is_done: impl AsyncFnMut() -> bool) {
    while !is_done().await && run.is_patient() {
        pause(250).await;
    }
}

async fn headers(run: &Run, node: &Server, newest: u64) -> bool {
    let mut headers = Vec::new();
    loop {
        let from = (headers.len() / SIGNED_HEADER_BYTES) as u64;
        match node.get(&format!("/v1/headers?from={from}&count=4096"), 5000).await {
            Ok(more) if !more.is_empty() => headers.extend(more),
            _ => {
                for signed in headers.chunks(SIGNED_HEADER_BYTES) {
                    run.tell_header(&node.name, run.now(), signed);
                }
                run.tell(Event::Archive(Archive { node: node.name.clone(), headers: from }));
                return from > newest;
            }
        }
    }
}

/// Asks one feed server for a slice and the cosignatures of every batch, newest first.
async fn archive(run: Arc<Run>, node: Arc<Server>, auditor_count: usize) {
    let newest = run.newest();
    let mut latest = Vec::new();
    for batch in (1..=newest).rev() {
        let kept = loop {
            let kept = history::kept(&run, &node, batch).await;
            let is_whole = if [kept.delta_status, kept.cosignatures_status].contains(&Some(410)) {
                true
            } else if batch == newest {
                latest.clone_from(&kept.cosignatures.0);
                let signers: BTreeSet<_> = Cosignature::all_in(&latest).map(|it| it.key).collect();
                kept.has_delta() && signers.len() >= auditor_count
            } else {
                kept.has_delta()
                    && Cosignature::missing(batch, &kept.cosignatures, &latest).is_empty()
            };
            if is_whole || !run.is_patient() {
                break kept;
            }
            pause(250).await;
        };
        run.tell(Event::Kept(kept));
    }
}

/// Asks about the past, and at the same time takes the copies.
async fn audit_the_books(run: &Run, exchange: Exchange) -> Result<()> {
    let pins = run.pins();
    let stated = pins.first().copied().unwrap_or(run.newest());
    let totals = [Purpose::Totals(stated), Purpose::VerifyTotals(stated)];
    let mut past = vec![Purpose::RebuildAt { time_ms: late_in_the_load(run) }];
    for &batch in &pins {
        let slot = fastrand::u32(..run.books.slots());
        past.extend([Purpose::PinAgain(batch), Purpose::ProveAt(slot, batch)]);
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
    books::dump(&run.books, &balances, File::create(commands::dump_path(run))?)?;
    let reconcile = Purpose::Reconcile { id: last_id, falsified: falsified as Slot };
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
