//! Who changed the cluster, and how. A change is told by what differs, so no author words their own.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rootbook_protocol::{Auditor, Digest, Form, Requirement, Trust};
use rootbook_rpc::{HistoryOrder, Revocation, Roster, SignedRecord};
use serde::Serialize;

use crate::Control;

#[derive(Debug, Serialize)]
pub struct Change {
    pub number: u64,
    pub digest: Digest,
    pub time_ms: u64,
    pub by: Vec<String>,
    pub what: Vec<String>,
}

impl Change {
    pub fn of(record: &SignedRecord, before: Option<&SignedRecord>) -> Self {
        let authors = record.authors(before.unwrap_or(record));
        Self {
            number: record.number(),
            digest: record.digest(),
            time_ms: record.record().time_ms,
            by: authors.into_iter().map(str::to_owned).collect(),
            what: before.map_or(vec!["begins the record".into()], |it| differences(it, record)),
        }
    }
}

impl Control {
    /// Oldest first, with all that any server has.
    pub async fn changes(&self) -> Result<Vec<Change>> {
        self.catch_up().await?;
        let mut before = None;
        let mut changes = Vec::new();
        for record in self.records().from(0) {
            changes.push(Change::of(&record, before.as_ref()));
            before = Some(record);
        }
        let listed = changes.len() as u64;
        ensure!(
            self.records().numbers()?.range(listed..).next().is_none(),
            "exchange/control-{listed}.json is missing or damaged: copy it from any server's folder"
        );
        Ok(changes)
    }
}

fn differences(before: &SignedRecord, after: &SignedRecord) -> Vec<String> {
    let old = before.record();
    let new = after.record();
    let mut what = of_members(before.roster(), after.roster());
    what.extend(of_trust(&old.trust, &new.trust));
    if let Some(Revocation { keys, was_stolen, require, successor, .. }) = &new.then_revokes {
        let how = if *was_stolen { " as stolen" } else { "" };
        what.extend(keys.iter().map(|key| {
            let listed = old.trust.auditors.iter().find(|it| it.key == *key);
            let name = listed.map_or("nobody", |it| &it.name);
            format!("then revokes the key {key} of {name}{how}, after the newest batch")
        }));
        what.extend(successor.iter().map(|member| format!("then adds {}", member.name)));
        what.extend(require.iter().map(|count| format!("then demands {count} cosigners")));
    }
    if let Some(next) = new.signing_key.filter(|it| old.signing_key != Some(*it)) {
        let place = if next.is_in_hsm { "an HSM" } else { "files" };
        what.push(format!(
            "lets the ledger hand over to the key {}, which is in {place}",
            next.key
        ));
    }
    if old.authorities != new.authorities {
        what.push("changes the authorities".into());
    }
    for (these, those, verb) in [(new, old, "lets"), (old, new, "no longer lets")] {
        let only_here = these.signers.iter().filter(|signer| !those.signers.contains(signer));
        what.extend(only_here.map(|it| format!("{verb} {} sign with the key {}", it.name, it.key)));
    }
    if old.needs_two != new.needs_two {
        let people = if new.needs_two { "two people" } else { "one person" };
        what.push(format!("has a weakening need {people}"));
    }
    if old.links_last_ms != new.links_last_ms {
        let time = new.links_last_ms.map(|ms| format!("{} seconds", ms as f64 / 1000.0));
        what.push(format!("has links last for {}", time.as_deref().unwrap_or("ever")));
    }
    if before.rules() != after.rules() {
        what.push("changes the limits on batches".into());
        if let Some((old, new)) = before.rules().zip(after.rules()) {
            what.extend(old.limits.changes_to(&new.limits));
        }
    }
    what.extend(new.order.map(|order| match order {
        HistoryOrder::Pin(batch) => format!("pins batch {batch}"),
        HistoryOrder::Unpin(batch) => format!("unpins batch {batch}"),
        HistoryOrder::KeepLonger { ms } => format!("raises the retention to {} days", days(ms)),
        HistoryOrder::KeepLess { ms } => format!("cuts the retention to {} days", days(ms)),
    }));
    if what.is_empty() {
        what.push("signs the roster again".into());
    }
    what
}

fn days(ms: u64) -> f64 {
    (ms / 864_000) as f64 / 100.0
}

fn of_members(old: &Roster, new: &Roster) -> Vec<String> {
    let members = old.members().iter().chain(new.members());
    let names = BTreeSet::from_iter(members.map(|member| member.name.as_str()));
    let verb = |name: &str| match (old.named(name), new.named(name)) {
        (Some(was), Some(now)) if was.address != now.address => Some("moves"),
        (Some(was), Some(now)) if was.key != now.key => Some("changes the key of"),
        (Some(was), Some(now)) if was != now => Some("changes"),
        (Some(_), Some(_)) if old.second_key(name) == new.second_key(name) => None,
        (Some(_), Some(_)) if new.second_key(name).is_some() => Some("lists a next key for"),
        (Some(_), Some(_)) => Some("shuts out the second key of"),
        (Some(_), None) => Some("removes"),
        (None, _) => Some("adds"),
    };
    let verbs = BTreeSet::from_iter(names.iter().filter_map(|name| verb(name)));
    let line = |said: &str| {
        let objects = names.iter().copied().filter(|name| verb(name) == Some(said));
        format!("{said} {}", Vec::from_iter(objects).join(", "))
    };
    verbs.into_iter().map(line).collect()
}

fn of_trust(old: &Trust, new: &Trust) -> Vec<String> {
    let mut what = Vec::new();
    for now in new.ledger_keys.iter().filter(|now| !old.ledger_keys.contains(now)) {
        what.push(match now.last_batch {
            _ if !now.certifies => format!("withdraws the key {}", now.key),
            _ if now.only_certifies() => format!("lists the certifying key {}", now.key),
            Some(last) => format!("ends the signing key {} at batch {last}", now.key),
            None => format!("lists the signing key {}", now.key),
        });
    }
    for now in new.auditors.iter().filter(|now| !old.auditors.contains(now)) {
        let was = old.auditors.iter().find(|was| was.key == now.key);
        what.push(match (was, now.last_batch) {
            (None, _) => format!("lets {} cosign with the key {}", terms_of(now), now.key),
            (Some(was), Some(last)) if was.last_batch != now.last_batch => {
                format!("revokes the key {} of {} after batch {last}", now.key, now.name)
            }
            (Some(was), _) if was.is_withdrawn() != now.is_withdrawn() => {
                let word = if now.is_withdrawn() { "stolen" } else { "not stolen" };
                format!("calls the key {} of {} {word}", now.key, now.name)
            }
            (Some(was), _) => format!(
                "changes the terms of the key {}, from {} to {}",
                now.key,
                terms_of(was),
                terms_of(now)
            ),
        });
    }
    if old.require != new.require {
        what.push(format!("changes the demand from {} to {}", demand_of(old), demand_of(new)));
    }
    what
}

fn terms_of(auditor: &Auditor) -> String {
    let form = if auditor.form == Form::Open { "open" } else { "blind" };
    format!("{} ({form}, groups {:?})", auditor.name, auditor.groups)
}

fn demand_of(trust: &Trust) -> String {
    let one = |it: &Requirement| {
        let form = if it.open { " open" } else { "" };
        let group = it.group.as_ref().map_or(String::new(), |group| format!(" in {group:?}"));
        format!("{}{form}{group}", it.at_least)
    };
    format!("[{}] cosigners", Vec::from_iter(trust.require.iter().map(one)).join(", "))
}
