//! No node crashed by itself, and once the faults were over the cluster became whole in time.

use anyhow::{Context, Result, bail, ensure};

use crate::WINDOW;
use crate::chain::Chain;
use crate::history::{History, Run};
use crate::proofs::Proofs;
use crate::record::Outcome;
use crate::report::{Findings, Promise};
use crate::signed::Cosignature;

/// Gives how long the last run took to recover, if it did.
pub fn check(
    history: &History,
    chain: &Chain,
    proofs: &Proofs,
    findings: &mut Findings,
) -> Option<u64> {
    // A node may stop with an error, such as after a failed sync. It may not panic or be signalled.
    for exit in history.exits.iter().filter(|exit| exit.code != Some(1)) {
        findings.add(Promise::Recovery, exit.at, "node crashed", || {
            format!("{} (code {:?}): {}", exit.node, exit.code, exit.log)
        });
    }
    let run = history.runs.last()?;
    match check_whole(history, run, chain, proofs) {
        Ok(()) => Some((run.ended_at - run.calm_at) / 1000),
        Err(why) => {
            findings.add(Promise::Recovery, run.ended_at, "no recovery", || why.to_string());
            None
        }
    }
}

fn check_whole(history: &History, run: &Run, chain: &Chain, proofs: &Proofs) -> Result<()> {
    let limit_ms = run.recovery_ms.context("the run was cut short")?;
    let (head, status) = (chain.head(), history.statuses.last().context("there is no status")?);
    let lagging: Vec<_> = status.nodes.iter().filter(|node| !node.is_ready_at(head)).collect();
    ensure!(lagging.is_empty(), "the head is {head}, but {lagging:?}");
    ensure!(status.asked_at >= run.calm_at, "there is no status from after the faults");
    let mut calm_calls = history.calls.iter().filter(|call| call.began_at >= run.calm_at);
    ensure!(
        calm_calls
            .any(|call| matches!(call.outcome, Outcome::Saved { batch, .. } if batch == head)),
        "no batch was saved"
    );
    for hub in status.nodes.iter().filter(|node| ["ledger", "relay"].contains(&&*node.role)) {
        let held = history.archives.get(&hub.name).copied().unwrap_or(0);
        ensure!(held == head + 1, "{} gives {held} of {} headers", hub.name, head + 1);
    }
    for (server, name) in run.servers.iter().enumerate() {
        let mut window = (head + 1).saturating_sub(WINDOW)..=head;
        if let Some(batch) = window.find(|&it| !proofs.fresh_when_calm.contains(&(server, it))) {
            bail!("{name} gives no fresh proof for batch {batch}, with the head at {head}");
        }
        let attested = history.attested.iter().rfind(|it| it.node == *name && it.batch == head);
        let cosignatures = attested.iter().flat_map(|attested| &attested.cosignatures);
        let keys: Vec<_> =
            cosignatures.flat_map(|it| Cosignature::verify(&it.0)).map(|it| it.key).collect();
        let auditors = history.trust.auditors.iter().filter(|it| it.last_batch.is_none());
        let missing = auditors.filter(|auditor| !keys.contains(&auditor.key)).count();
        ensure!(missing == 0, "{name} lacks {missing} cosignatures for the head, {head}");
    }
    let took_ms = (run.ended_at - run.calm_at) / 1000;
    ensure!(took_ms <= limit_ms, "it took {took_ms} ms");
    Ok(())
}
