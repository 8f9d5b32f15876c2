//! What the command printed. During faults it may fail, but it may never be wrong.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use rootbook_workload::{ASSET_NAMES, Slot};
use serde::Deserialize;
use serde_json::{Value, json};

use super::history;
use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Command, Purpose, Setup};
use crate::spec::{self, Claim, Hash, Header, MOST_LAG, Reader, sha256};
use crate::trust::AttestedHeader;

/// A pin is for seven years, and this leaves room for a server's clock to be wrong.
const LEAST_PIN_MS: u64 = 6 * 365 * 86_400_000;

pub fn check(facts: &Facts, findings: &mut Findings) {
    for command in &facts.record.commands {
        check_command(command, facts, findings);
    }
    for chore in &facts.record.failed_chores {
        findings.breach(chore.rule, chore.at, chore.detail.clone());
    }
}

fn check_command(command: &Command, facts: &Facts, findings: &mut Findings) {
    let Command { purpose, span, exit, output } = command;
    let what = || format!("{purpose:?}");
    let json: Value = serde_json::from_str(output).unwrap_or_default();
    let (name, rule) = match purpose {
        Purpose::Stream { exit, .. } => {
            findings.count(if exit.is_some() { "streams" } else { "streams: killed" }, 1);
            findings.require(
                Rule::StreamBroken,
                span.began,
                what,
                check_output(command, &json, facts),
            );
            return;
        }
        Purpose::Prove(_) => ("receipts", Rule::WrongReceipt),
        Purpose::ProveAt(..) => ("receipts at past batches", Rule::WrongReceipt),
        Purpose::Unpin(_) => ("unpins", Rule::WrongPin),
        Purpose::Retention { .. } => ("floors", Rule::KeptBatchCalledGone),
        Purpose::ListStore => ("listings of the store", Rule::FalseStored),
        Purpose::CheckStore => ("checks of the store", Rule::StoreNotMended),
        Purpose::Restore => ("restores", Rule::WrongRestore),
        Purpose::VerifyReceipt(_) => ("early receipts that still hold", Rule::WrongReceipt),
        Purpose::Drain { .. } => ("spools drained", Rule::SpoolBroken),
        Purpose::Pin(_) | Purpose::PinAgain(_) => ("pins", Rule::WrongPin),
        Purpose::RebuildAt { .. } => ("batches found by time", Rule::WrongTime),
        Purpose::Totals(_) | Purpose::VerifyTotals(_) => ("statements", Rule::WrongTotals),
        Purpose::Backup | Purpose::VerifyBackup => ("backups", Rule::WrongBackup),
        Purpose::Reconcile { .. } => ("reconciliations", Rule::WrongReconciliation),
    };
    // The dump has a false balance, so `reconcile` must say that it differs.
    if *exit == Some(matches!(purpose, Purpose::Reconcile { .. }).into()) {
        findings.count(name, 1);
        findings.require(rule, span.began, what, check_output(command, &json, facts));
        return;
    }
    let may_fail = match purpose {
        // It waits out any outage, so only our kill or a restore may end it.
        Purpose::Drain { .. } => {
            exit.is_none_or(|code| code <= 2 && facts.record.was_restored_during(*span))
        }
        Purpose::Prove(_) | Purpose::Pin(_) => true,
        Purpose::ProveAt(_, batch) => !facts.must_prove(*batch, *span),
        _ => span.began < facts.record.calm_at(),
    };
    if may_fail {
        findings.count(&format!("{name}: cut short"), 1);
    } else {
        findings.breach(rule, span.began, format!("{}: exit {exit:?}: {output}", what()));
    }
}

fn check_output(command: &Command, json: &Value, facts: &Facts) -> Result<()> {
    let stated = || stated_header(json, facts);
    match command.purpose {
        Purpose::Prove(slot) => {
            let known = facts.chain.known_at(command.span.began);
            ensure!(
                json["stale"] == true || stated()?.batch + MOST_LAG >= known,
                "old, and called fresh"
            );
            check_receipt(json, slot, stated()?, facts)?;
        }
        Purpose::ProveAt(slot, batch) => {
            ensure!(stated()?.batch == batch, "another batch");
            check_receipt(json, slot, stated()?, facts)?;
        }
        Purpose::VerifyReceipt(slot) => {
            stated()?;
            ensure!(names(json, slot, facts), "for another entry");
        }
        Purpose::Drain { last_id } => {
            ensure!(facts.chain.header_of_id(last_id).is_some(), "id {last_id} was not saved");
            ensure!(json["saved"] == 0 || stated()?.id == last_id, "it ended on another id");
        }
        Purpose::Stream { after, last_id, exit } => {
            let Command { exit: ended, output, .. } = command;
            let reached = check_stream(output, after, facts)?;
            ensure!(reached <= last_id, "id {reached} was unclosed, or came after a stop");
            if *ended == Some(2) && facts.record.was_restored_during(command.span) {
                return Ok(());
            }
            ensure!(*ended == exit, "exit {ended:?}: {output}");
            ensure!(exit.is_none() || reached == last_id, "it ended on id {reached}: {output}");
        }
        Purpose::Pin(batch) | Purpose::PinAgain(batch) => {
            ensure!(stated()?.batch == batch, "another batch");
            let until_ms = json["until_ms"].as_u64().context("no end")?;
            ensure!(until_ms > facts.record.setup.began_ms + LEAST_PIN_MS, "it ends at {until_ms}");
        }
        Purpose::Unpin(_) => {}
        Purpose::Retention { keep_ms } => {
            ensure!(keep_ms.is_none_or(|ordered| json["keep_ms"] == ordered), "another period");
            history::check_floor(json, command.span, facts)?;
        }
        Purpose::ListStore => history::check_listing(json, command.span, facts)?,
        Purpose::CheckStore => {
            let stored = facts.stored_at(command.span.began);
            ensure!(json["stored"].as_u64() >= Some(stored), "it stops short of batch {stored}");
        }
        Purpose::Restore => {
            let batch = stated()?.batch;
            let known = facts.chain.known_at(command.span.began);
            ensure!(batch >= known, "it stops at batch {batch}, though {known} was published");
        }
        Purpose::RebuildAt { time_ms } => {
            let batch = stated()?.batch as usize;
            let earlier = facts.chain.headers.partition_point(|header| header.time_ms < time_ms);
            ensure!(batch + 1 == earlier, "batch {batch} is not the last before {time_ms}");
            ensure!(json["entries"] == facts.replayed.batches[batch].entries, "another count");
        }
        Purpose::Totals(batch) | Purpose::VerifyTotals(batch) => {
            ensure!(stated()?.batch == batch, "another batch");
            let owed = facts.replayed.batches[batch as usize].totals.iter().enumerate();
            let by_name: BTreeMap<_, _> = owed
                .filter(|(_, total)| **total > 0)
                .map(|(asset, total)| (&ASSET_NAMES[asset], spec::decimal(*total)))
                .collect();
            let totals = by_name.iter().map(|(name, total)| json!({"asset": name, "total": total}));
            ensure!(json["totals"] == Value::from_iter(totals), "other totals");
        }
        Purpose::Backup | Purpose::VerifyBackup => {
            let batch = stated()?.batch;
            ensure!(
                json["entries"] == facts.replayed.batches[batch as usize].entries,
                "another count"
            );
            let known = facts.chain.known_at(command.span.began);
            ensure!(batch >= known, "it stops at batch {batch}, though {known} was published");
        }
        Purpose::Reconcile { id, falsified } => {
            ensure!(stated()?.id == id, "another batch");
            let counts = ["wrong_balance", "missing_from_ledger", "missing_from_dump"];
            ensure!(
                counts.map(|count| json[count].as_u64()) == [1, 0, 0].map(Some),
                "other counts"
            );
            let found = &json["differences"][0];
            ensure!(names(found, falsified, facts), "it names another entry");
            let amount = |side: &str| found[side].as_str().and_then(spec::units);
            let ledger = amount("ledger").context("no amount")?;
            ensure!(amount("dump") == Some(ledger + 1), "other amounts");
        }
    }
    Ok(())
}

/// Each `saved` line must be of the next batch in the history. Gives the last one's id.
fn check_stream(output: &str, after: u64, facts: &Facts) -> Result<u64> {
    let mut last = facts.chain.header_of_id(after).context("it follows an unsaved id")?;
    let lines = output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    for line in lines.filter(|line| line["outcome"] == "saved") {
        let header = stated_header(&line, facts)?;
        ensure!(header.batch == last.batch + 1 && line["id"] == header.id, "out of turn: {line}");
        last = header;
    }
    Ok(last.id)
}

/// The header with the `batch` and `root` that the JSON gives.
fn stated_header<'a>(json: &Value, facts: &'a Facts) -> Result<&'a Header> {
    let header = facts.chain.header(json["batch"].as_u64().with_context(|| json.to_string())?)?;
    ensure!(json["root"] == hex::encode(header.post_root), "batch {}: another root", header.batch);
    Ok(header)
}

fn names(json: &Value, slot: Slot, facts: &Facts) -> bool {
    let books = &facts.record.setup.books;
    json["account"] == books.account(slot) && json["asset"] == books.asset(slot)
}

fn check_receipt(receipt: &Value, slot: Slot, header: &Header, facts: &Facts) -> Result<()> {
    let bytes = |field: &str| Ok::<_, anyhow::Error>(hex::decode(text(receipt, field)?)?);
    ensure!(names(receipt, slot, facts), "for another entry");
    let cosigners = facts.chain.cosigners(header.batch, &AttestedHeader::deserialize(receipt)?)?;
    ensure!(facts.chain.trust.are_enough(header, &cosigners), "too few cosigners");

    let Setup { books, secret, .. } = &facts.record.setup;
    let (account, asset) = (books.account(slot), books.asset(slot));
    let proof_key = spec::proof_key(secret, &account);
    ensure!(bytes("nonce")? == spec::nonce(&proof_key, asset), "another nonce");
    let balance = if receipt["balance"].is_null() {
        ensure!(Hash::from_hex(text(receipt, "proof_key")?)? == proof_key, "another proof key");
        check_certificate(&bytes("certificate")?, &proof_key, &account, header, facts)?;
        0
    } else {
        ensure!(receipt["proof_key"].is_null(), "it gives away the proof key");
        spec::units(text(receipt, "balance")?).filter(|units| *units > 0).context("no amount")?
    };
    let claim = Claim::new(&spec::tag_of(books, secret, slot), balance, asset);
    spec::verify(&bytes("proof")?, &header.post_root, vec![claim])
}

fn check_certificate(
    certificate: &[u8],
    proof_key: &Hash,
    account: &str,
    header: &Header,
    facts: &Facts,
) -> Result<()> {
    let mut reader = Reader::of_kind(certificate, b'K')?;
    let subject = (reader.array()?, reader.array()?);
    ensure!(subject == (header.ledger, sha256(&[proof_key])), "a certificate for another key");
    ensure!(
        facts.chain.keyring.has_signed(certificate, reader.array()?),
        "an untrusted certificate"
    );
    let length = reader.u8()?.into();
    ensure!(reader.bytes(length)? == account.as_bytes(), "another account's certificate");
    Ok(())
}

fn text<'a>(json: &'a Value, field: &str) -> Result<&'a str> {
    json[field].as_str().with_context(|| format!("no {field}"))
}
