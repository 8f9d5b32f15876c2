//! The small files of a node, and the account of all that its `data/` holds.
//!
//! A name that is not listed here is reported as unchecked, so a new kind of file cannot be forgotten.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use rootbook_admin::papers::check_papers;
use rootbook_follower::LastBatches;
use rootbook_follower::prover::check_digest;
use rootbook_io::{Damage, Disk, Knowledge};
use rootbook_ledger::Memory;
use rootbook_protocol::{Keyring, SignedHeader};
use rootbook_replica::AcceptedHeaders;
use rootbook_store::Promised;

use crate::folder::Folder;

/// `check` reads each with its node's own reader. Here and below, `*` stands for any text.
const READ: &[&str] = &[
    "accepted",
    "accepted.spare",
    "archive",
    "blinders",
    "board",
    "contradiction",
    "control-*.json",
    "ended-links",
    "evidence",
    "headers",
    "history",
    "last-batches",
    "link-keys",
    "newest-fence",
    "oldest-table",
    "owner",
    "papers",
    "promised",
    "promised.spare",
    "raft",
    "segments",
    "stretches",
    "sums.0",
    "sums.1",
    "totals",
];

/// Only their presence counts.
const MARKS: &[&str] = &[
    "audited",
    "genesis-forgone",
    "no-relay-yet",
    "relayed",
    "retention.toml",
    "unconfirmed",
    "witness-*",
];

/// A node checks these as it uses them, or only takes them as hints, and makes them again.
const DISPOSABLE: &[&str] = &[
    "*.draft",
    "accepted-handovers",
    "accepted.probe",
    "earlier",
    "lost+found",
    "queued-after",
    "scrub-faults",
    "scrub-place",
    "served-*",
    "standing",
    "stored-earlier",
    "totals.log",
];

fn is_claimed(name: &str) -> bool {
    READ.iter().chain(MARKS).chain(DISPOSABLE).any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == *pattern,
    })
}

pub fn unclaimed(data: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in data.read_dir()? {
        let entry = entry?;
        found.extend((!is_claimed(&entry.file_name().to_string_lossy())).then(|| entry.path()));
    }
    found.sort();
    Ok(found)
}

pub fn damage(disk: &Arc<dyn Disk>, keyring: Keyring) -> Result<Vec<Damage>> {
    let is_signed = signed_by_known_keys(&**disk, keyring);
    let mut spots = match LastBatches::on(disk.clone()).check(&is_signed) {
        // Its node then keeps none.
        Err(error) if error.kind() == ErrorKind::NotADirectory => Vec::new(),
        checked => checked?,
    };
    spots.extend(rootbook_replica::check_oldest_table(&**disk, &is_signed)?);
    spots.extend(check_papers(&**disk)?);
    for name in ["ended-links", "link-keys"] {
        spots.extend(check_digest(&**disk, name)?);
    }
    spots.extend(Promised::check(&**disk)?);
    let is_sound = match Memory::read(&**disk)?.contradiction {
        Knowledge::Has(shown) => is_signed(&shown),
        Knowledge::HasNone => true,
        Knowledge::Unknown => false,
    };
    spots.extend((!is_sound).then(|| Damage::in_whole("contradiction", "it is no signed header")));
    Ok(spots)
}

/// A trust file may be older than a change of key. This looks for damage and not for forgery, so a
/// header may name the key that signed it.
fn signed_by_known_keys(
    disk: &dyn Disk,
    mut keyring: Keyring,
) -> impl Fn(&SignedHeader) -> bool + use<> {
    let accepted = AcceptedHeaders::read(disk).unwrap_or_default().recent().to_vec();
    accepted.iter().for_each(|signed| keyring.learn(signed.header.next_key));
    move |signed| {
        accepted.contains(signed)
            || keyring.check(signed).is_ok()
            || signed.is_signed_by(&signed.header.next_key)
    }
}

/// Gives whole paths, since they are not in `data/`.
pub fn damaged_records(folder: &Folder) -> Result<Vec<Damage>> {
    let records = folder.records();
    let mut spots = Vec::new();
    for number in records.numbers()?.into_iter().filter(|&it| records.get(it).is_none()) {
        let file = std::path::absolute(folder.file(&format!("control-{number}.json")))?;
        spots.push(Damage::in_whole(file.to_string_lossy(), "it is no sound control record"));
    }
    Ok(spots)
}
