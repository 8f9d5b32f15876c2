//! Checking a stopped node's archive.

use std::io;

use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, SignedHeader};

use super::batch_file::{self, Wanted};
use super::header_file::{self, Slot};
use super::{FOLDER, asset_file};
use crate::{Damage, MAX_HEADERS};

/// Drafts, and headers past the newest batch, are what a crash leaves, and not damage.
pub(crate) fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let disk = &*data.folder(FOLDER)?;
    let batches = batch_file::listed(&disk.list()?);
    let asset_file::Filed { list, damage: mut found, .. } = asset_file::read(disk);
    let damage = |&batch: &BatchNumber| match batch_file::read(disk, batch, Wanted::Whole, &list) {
        Ok(whole) => {
            let slot = header_file::read(disk, batch..batch + 1).remove(0);
            let is_other = slot.header().is_some_and(|it| it.header != *whole.published.header());
            is_other.then(|| in_batch_file(batch, "its header is not the archive's".into()))
        }
        Err(failed) => Some(failed.damage),
    };
    found.extend(batches.iter().filter_map(damage));
    if let Some(newest) = batches.last() {
        check_headers(slots(disk, newest.next())?, &mut found);
    }
    Ok(found)
}

/// Names the first of each run of batch files that is missing between `after` and the newest. With
/// no `after`, only the newest must be there, since a cache may have gaps. Blocks.
pub fn missing_deltas(data: &dyn Disk, after: Option<BatchNumber>) -> io::Result<Vec<Damage>> {
    let mut batches = batch_file::listed(&data.folder(FOLDER)?.list()?);
    // The newest is never pruned.
    if batches.is_empty() {
        let first = newest_headers(data)?.first().map(|signed| signed.header.batch);
        return Ok(Vec::from_iter(
            first.map(|it| in_batch_file(it, "every delta is missing".into())),
        ));
    }
    let Some(after) = after else { return Ok(Vec::new()) };
    batches.retain(|&batch| batch > after);
    batches.push(after);
    batches.sort_unstable();
    let gaps = batches.windows(2).map(|pair| (pair[0] + 1, pair[1])).filter(|(from, to)| from < to);
    let damage = |(from, to)| {
        in_batch_file(
            from,
            format!("the deltas from it up to batch {to} are missing, and a restart needs them"),
        )
    };
    Ok(gaps.map(damage).collect())
}

fn in_batch_file(batch: BatchNumber, problem: String) -> Damage {
    Damage { file: format!("{FOLDER}/{}", batch_file::name(batch)), offset: 0, problem }
}

/// The header of a stopped node's newest batch file, and every later one. Headers are written first,
/// so a crash can leave one that was signed without its batch. No signature is checked. Blocks.
pub fn newest_headers(data: &dyn Disk) -> io::Result<Vec<SignedHeader>> {
    let disk = &*data.folder(FOLDER)?;
    let newest = batch_file::listed(&disk.list()?).pop();
    let first = newest.unwrap_or(BatchNumber::GENESIS);
    let mut extents = header_file::extents(disk)?;
    extents.sort_by_key(|extent| extent.start);
    let slots =
        extents.into_iter().flat_map(|it| header_file::read(disk, it.start.max(first)..it.end));
    Ok(slots.filter_map(|slot| slot.header().copied()).collect())
}

/// The slots before `end`, with long runs that no file holds cut short. So one stray file with a
/// huge number costs no more time than any other.
fn slots(
    disk: &dyn Disk,
    end: BatchNumber,
) -> io::Result<impl Iterator<Item = (BatchNumber, Slot)>> {
    let (extents, mut first) = (header_file::extents(disk)?, BatchNumber::GENESIS);
    let runs = std::iter::from_fn(move || {
        let batches =
            Some(first..end.min(first + MAX_HEADERS as u64)).filter(|it| !it.is_empty())?;
        let run = header_file::read(disk, batches.clone());
        first = batches.end;
        if let Some(Slot::Empty) = run.last() {
            let later = extents.iter().filter(|extent| extent.end > first);
            first = later.map(|extent| extent.start).min().unwrap_or(end).clamp(first, end);
        }
        Some(BatchNumber::each(batches).zip(run))
    });
    Ok(runs.flatten())
}

fn check_headers(slots: impl Iterator<Item = (BatchNumber, Slot)>, found: &mut Vec<Damage>) {
    let mut before: Option<Slot> = None;
    for (batch, slot) in slots {
        match (&before, &slot) {
            (Some(Slot::Filled(before)), Slot::Filled(signed)) => {
                if let Err(broken) = signed.header.check_follows(&before.header) {
                    let problem = format!("the header of batch {batch} breaks the chain: {broken}");
                    found.push(header_file::damage(batch, problem));
                }
            }
            (_, Slot::Filled(_)) | (Some(Slot::Empty), Slot::Empty) => {}
            (_, Slot::Empty) => {
                let problem = format!("headers are missing, starting with batch {batch}");
                found.push(header_file::damage(batch, problem));
            }
            (Some(Slot::Unread(_)), Slot::Unread(_)) => {}
            (_, Slot::Damaged(damage) | Slot::Unread(damage)) => found.push(damage.clone()),
        }
        before = Some(slot);
    }
}
