//! What the store is said to have, and whether it does.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{NodeStatus, Rebuilt, Span};

pub fn check(facts: &Facts, findings: &mut Findings) {
    let record = facts.record;
    for status in record.statuses.iter().filter(|it| it.span.began >= facts.keeping.store_from) {
        for node in &status.nodes {
            let verdict = check_stored(node, facts);
            findings.require(Rule::FalseStored, status.span.ended, || node.name.clone(), verdict);
        }
    }
    for Rebuilt { batch, span, root } in &record.rebuilt {
        if let Ok(root) = root {
            let verdict = facts.chain.check_root(*batch, root);
            findings.require(Rule::WrongRebuild, span.began, || "its entries".into(), verdict);
        }
    }
    let last_tries = BTreeMap::from_iter(record.rebuilt.iter().map(|it| (it.batch, it)));
    for Rebuilt { batch, span, root } in last_tries.into_values() {
        match root {
            Ok(_) => findings.count("batches rebuilt", 1),
            Err(why) if facts.must_prove(*batch, *span) => {
                findings.breach(Rule::HistoryLost, span.began, format!("batch {batch}: {why}"));
            }
            Err(_) => {}
        }
    }
}

fn check_stored(node: &NodeStatus, facts: &Facts) -> Result<()> {
    let Some(stored) = node.stored.filter(|&it| !facts.chain.may_lack(it)) else { return Ok(()) };
    let id = facts.chain.header(stored)?.id;
    ensure!(node.stored_id.is_none_or(|it| it == id), "batch {stored} has the id {id}");
    Ok(())
}

/// What `retention` printed.
pub fn check_floor(json: &Value, span: Span, facts: &Facts) -> Result<()> {
    let from = json["from"].as_u64().context("no `from`")?;
    let is_early = from.checked_sub(1).is_some_and(|gone| facts.must_keep(gone, span));
    ensure!(!is_early, "the history starts at batch {from}");
    Ok(())
}

/// What `pins --offline` printed, which reads the store itself.
pub fn check_listing(json: &Value, span: Span, facts: &Facts) -> Result<()> {
    let stored = facts.stored_at(span.began);
    ensure!(json["newest"].as_u64() >= Some(stored), "batch {stored} was called stored: {json}");
    ensure!(json["missing"].as_array().is_some_and(Vec::is_empty), "pins are missing: {json}");
    let listed = json["pins"].as_array().context("no `pins`")?;
    for batch in facts.keeping.held_throughout(span) {
        ensure!(listed.iter().any(|pin| pin["batch"] == batch), "batch {batch} is not held");
    }
    Ok(())
}
