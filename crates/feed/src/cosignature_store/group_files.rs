//! A feed server's cosignatures that have left the window, kept for as long as their batches'
//! deltas. So a batch that can still be rebuilt and pinned can also still have a receipt.

use std::collections::BTreeMap;
use std::io;

use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, Cosignature};

use super::file;
use super::window::PER_AUDITOR_AND_BATCH;

const SUFFIX: &str = ".cosignatures";
/// 300 KB with 30 auditors. A file is read whole, to look one batch up and to add to it.
pub(crate) const GROUP_BATCHES: u64 = 64;

pub(super) fn name(batch: BatchNumber) -> String {
    format!("{:012}{SUFFIX}", batch.round_down(GROUP_BATCHES))
}

pub(super) fn first_batch_of(name: &str) -> Option<BatchNumber> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

fn last_batch_of(name: &str) -> Option<BatchNumber> {
    first_batch_of(name)?.checked_add(GROUP_BATCHES - 1)
}

/// Durably adds them, and forgets the batches before `oldest`.
pub(super) fn add(
    disk: &dyn Disk,
    cosignatures: &mut [Cosignature],
    oldest: BatchNumber,
) -> io::Result<()> {
    cosignatures.sort_by_key(|one| one.batch);
    let file_of = |one: &Cosignature| one.batch.round_down(GROUP_BATCHES);
    let mut has_new_file = false;
    for new in cosignatures.chunk_by(|one, next| file_of(one) == file_of(next)) {
        let name = name(new[0].batch);
        let records = file::read(disk, &name)?;
        if records.is_empty() && !std::mem::replace(&mut has_new_file, true) {
            forget_before(disk, oldest)?;
        }
        let all = distinct(records.iter().flatten().chain(new));
        // A record that is there already may be from a write whose sync failed.
        if !records.is_empty() && all.len() == records.len() + new.len() {
            file::append(disk, &name, records.len(), new)?;
        } else {
            file::replace(disk, &name, &all)?;
        }
    }
    Ok(())
}

/// Each once, and no more of an auditor's for a batch than the window takes.
pub(super) fn distinct<'a>(
    cosignatures: impl Iterator<Item = &'a Cosignature>,
) -> Vec<Cosignature> {
    let mut kept = BTreeMap::<_, Vec<_>>::new();
    let is_new = |one: &&Cosignature| {
        let claims = kept.entry((one.batch, one.auditor)).or_default();
        let claim = (one.header, one.form, one.slices);
        let is_new = claims.len() < PER_AUDITOR_AND_BATCH && !claims.contains(&claim);
        claims.extend(is_new.then_some(claim));
        is_new
    };
    cosignatures.filter(is_new).copied().collect()
}

pub(super) fn of_batch(disk: &dyn Disk, batch: BatchNumber) -> io::Result<Vec<Cosignature>> {
    let sound = file::read(disk, &name(batch))?.into_iter().flatten();
    Ok(sound.filter(|one| one.batch == batch).collect())
}

pub(super) fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| last_batch_of(name).is_some()).collect())
}

fn forget_before(disk: &dyn Disk, batch: BatchNumber) -> io::Result<()> {
    let is_old = |name: &&String| last_batch_of(name) < Some(batch);
    names(disk)?.iter().filter(is_old).try_for_each(|name| disk.remove(name))
}
