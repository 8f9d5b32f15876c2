//! Once the faults have ended, the cluster is whole again in time, with nobody's help.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Calm, NEVER, NodeStatus, Run, Submit, Time, Way};

/// Gives how many milliseconds the last run took to have every node ready, if it recovered.
pub fn check(
    facts: &Facts,
    fresh_at_last: &BTreeSet<(String, u64)>,
    findings: &mut Findings,
) -> Option<u64> {
    let Facts { record, chain, members, .. } = facts;
    // A ledger that has lost most disks may wait, halt or fork. One that goes on must recover in full.
    if !record.disk_losses.is_empty() && record.calm_at() == NEVER {
        return None;
    }
    let Some(&Run { calm: Some(calm), ended_at: Some(ended_at), .. }) = record.runs.last() else {
        // A simulation stops at the first broken promise.
        if findings.is_empty() || !record.setup.is_simulated {
            findings.breach(Rule::NoRecovery, record.calm_at(), "the run was cut short".into());
        }
        return None;
    };
    let (newest, ready_at_last) = (chain.newest(), ready_at(facts, record.looked_at));
    let mut lacks = Vec::from_iter(ready_at_last.err().map(|why| why.to_string()));
    lacks.extend(check_last_batch(facts, calm).err().map(|why| why.to_string()));
    for name in members.feed_servers() {
        let given = record.archives.iter().rfind(|it| it.node == *name).map_or(0, |it| it.headers);
        if given != newest + 1 {
            lacks.push(format!("{name} gives {given} of {} headers", newest + 1));
        }
    }
    for prover in &members.provers {
        let window = (newest + 1).saturating_sub(record.setup.window)..=newest;
        let mut owed = window.chain(facts.keeping.held_to_the_end());
        if let Some(batch) = owed.find(|&it| !fresh_at_last.contains(&(prover.clone(), it))) {
            lacks.push(format!("{prover} gives no fresh proof for batch {batch} of {newest}"));
        }
        lacks.extend(check_cosigned(facts, prover).err().map(|why| format!("{prover}: {why}")));
    }
    if record.setup.takes_copies && facts.keeping.holds.is_empty() {
        lacks.push("no batch could be pinned".into());
    }
    let stored = facts.stored_at(NEVER);
    if facts.keeping.store_from <= calm.at && stored < newest {
        lacks.push(format!("only {stored} of {newest} batches are stored"));
    }
    if ended_at > calm.whole_by {
        lacks.push(format!("it took {} ms", (ended_at - calm.at) / 1000));
    }
    let first_ready_at = ready_at(facts, calm.at).ok().filter(|_| lacks.is_empty());
    let recovery_ms = first_ready_at.map(|at| (at - calm.at) / 1000);
    lacks.into_iter().for_each(|lack| findings.breach(Rule::NoRecovery, ended_at, lack));
    recovery_ms
}

/// When every node was first `ready` at the last batch, from that time on.
fn ready_at(facts: &Facts, from: Time) -> Result<Time> {
    let (newest, mut behind) = (facts.chain.newest(), vec!["there is no status".to_owned()]);
    for status in facts.record.statuses.iter().filter(|status| status.span.began >= from) {
        let is_unshown = |name: &&String| status.nodes.iter().all(|node| node.name != **name);
        let unshown = facts.members.nodes.iter().filter(is_unshown);
        let describe = |NodeStatus { name, state, batch, detail, .. }: &NodeStatus| {
            format!("{name} is {state} at {batch:?}: {detail:?}")
        };
        behind =
            status.nodes.iter().filter(|node| !node.is_ready_at(newest)).map(describe).collect();
        behind.extend(unshown.map(|name| format!("{name} is not shown")));
        if behind.is_empty() {
            return Ok(status.span.ended);
        }
    }
    bail!("the last batch is {newest}, but {}", behind.join("; "))
}

fn check_last_batch(facts: &Facts, calm: Calm) -> Result<()> {
    let calls = &facts.replayed.by_id[&facts.chain.header(facts.chain.newest())?.id];
    // The library may give up on a submit and then learn its outcome by asking.
    let told_at = |submit: &&Submit| {
        let asked = calls.questions.iter().filter(|_| submit.way == Way::Library);
        let answers = asked.map(|it| (it.span, &it.answer)).chain([(submit.span, &submit.answer)]);
        answers.filter(|(_, answer)| answer.is_saved()).map(|(span, _)| span.ended).min()
    };
    let late = calls.submits.iter().filter(|submit| submit.span.began >= calm.at);
    let saved_at = late.filter_map(told_at).min().context("no batch was saved after the faults")?;
    ensure!(
        saved_at <= calm.saved_by,
        "a batch was saved {} ms late",
        (saved_at - calm.saved_by) / 1000
    );
    Ok(())
}

fn check_cosigned(facts: &Facts, prover: &str) -> Result<()> {
    let (chain, newest) = (&facts.chain, facts.chain.newest());
    let mut at_last = facts.record.attested.iter().filter(|it| it.at >= facts.record.looked_at);
    let attested = at_last.rfind(|it| it.prover == prover && it.batch == newest);
    let json = &attested.context("it gives no header for the last batch")?.json;
    let (header, cosigners) =
        (chain.header(newest)?, chain.cosigners(newest, &serde_json::from_str(json)?)?);
    let is_whole =
        chain.trust.are_all(header, &cosigners) && chain.trust.are_enough(header, &cosigners);
    ensure!(is_whole, "it lacks cosignatures for the last batch");
    Ok(())
}
