//! A hub's cosignatures that have left the window, kept for as long as their batches' deltas. So a
//! batch that can still be rebuilt and pinned can also still have a receipt.

use std::io;
use std::ops::RangeInclusive;

use rootbook_host::Disk;
use rootbook_protocol::Cosignature;

use super::file;

const SUFFIX: &str = ".cosignatures";
/// 300 KB with 30 auditors. A file is read whole, to look one batch up and to add to it.
pub(super) const BATCHES_PER_FILE: u64 = 64;

pub(super) fn name(batch: u64) -> String {
    format!("{:012}{SUFFIX}", batch - batch % BATCHES_PER_FILE)
}

pub(super) fn first_batch_of(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

fn last_batch_of(name: &str) -> Option<u64> {
    first_batch_of(name)?.checked_add(BATCHES_PER_FILE - 1)
}

/// Durably adds those of `archived` batches, and forgets older batches. An auditor can sign any
/// batch number, so those that the archive has not reached get no file.
pub(super) fn add(
    disk: &dyn Disk,
    mut cosignatures: Vec<Cosignature>,
    archived: RangeInclusive<u64>,
) -> io::Result<()> {
    cosignatures.retain(|one| archived.contains(&one.batch));
    cosignatures.sort_by_key(|one| one.batch);
    let file_of = |one: &Cosignature| one.batch / BATCHES_PER_FILE;
    for new in cosignatures.chunk_by(|one, next| file_of(one) == file_of(next)) {
        let name = name(new[0].batch);
        let records = file::read(disk, &name)?;
        if records.is_empty() {
            forget_before(disk, *archived.start())?;
            file::replace(disk, &name, new)?;
        } else if records.contains(&None) {
            let sound = records.into_iter().flatten().chain(new.iter().copied());
            file::replace(disk, &name, &Vec::from_iter(sound))?;
        } else {
            file::append(disk, &name, records.len(), new)?;
        }
    }
    Ok(())
}

/// After a crash or a failed write, some may be there twice.
pub(super) fn of_batch(disk: &dyn Disk, batch: u64) -> io::Result<Vec<Cosignature>> {
    let sound = file::read(disk, &name(batch))?.into_iter().flatten();
    Ok(sound.filter(|one| one.batch == batch).collect())
}

pub(super) fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| last_batch_of(name).is_some()).collect())
}

fn forget_before(disk: &dyn Disk, batch: u64) -> io::Result<()> {
    let is_old = |name: &&String| last_batch_of(name) < Some(batch);
    names(disk)?.iter().filter(is_old).try_for_each(|name| disk.remove(name))
}
