//! Room that a folder holds back, so that on a full disk it can still write what frees more.
//!
//! It is given up a little at a time, just before each write, since waiting uploads take whatever is free.

use std::io::{self, ErrorKind};

use rootbook_io::Disk;

use super::root::if_there;

/// No object has this name.
const RESERVE: &str = "ROOTBOOK-RESERVE";
/// Enough for about a week of the policy's hourly editions.
pub(super) const MOST_BYTES: u64 = 4 << 20;
/// For the folders that a name needs, and the rest of its last block.
const SLACK_BYTES: u64 = 8 << 10;
/// A snapshot leaves this much, so that commands are still taken if it does not fit.
const POLICYS_BYTES: u64 = 1 << 20;
/// A folder of empty files, for a disk that runs out of inodes first.
const INODES: &str = "ROOTBOOK-RESERVE-INODES";
const MOST_INODES: u64 = 256;
/// With this many free, the next group of headers comes before they are used up.
const AMPLE_INODES: u64 = 100_000;
/// For a draft, its second name, and a folder or two.
const INODES_AT_ONCE: usize = 4;
const TRIES: usize = 4;

/// How much of the reserve a write must leave, if a rise of the floor needs that object: the policy,
/// the headers and the floor's snapshot.
pub(super) fn left_by(name: &str) -> Option<u64> {
    match name {
        _ if name.starts_with("forever/") => Some(0),
        _ if name.starts_with("kept/snapshots/") => Some(POLICYS_BYTES),
        _ => None,
    }
}

/// Runs a `write` of so many `bytes`. It draws on the reserve if it must, and otherwise fills it up.
pub(super) fn spend_on<T>(
    root: &dyn Disk,
    (bytes, left): (usize, u64),
    write: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    let is_full = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    };
    let mut written = write();
    if written.is_ok() {
        let _best_effort = (fill(root), fill_inodes(root));
    }
    for _ in 0..TRIES {
        if written.as_ref().is_err_and(is_full) && give_up(root, bytes as u64, left).is_ok() {
            written = write();
        }
    }
    written
}

fn give_up(root: &dyn Disk, bytes: u64, left: u64) -> io::Result<()> {
    if root.free_files()? < INODES_AT_ONCE as u64 && root.free_bytes()? >= bytes + SLACK_BYTES {
        let inodes = root.existing_folder(INODES)?.ok_or(ErrorKind::StorageFull)?;
        for name in inodes.list()?.iter().take(INODES_AT_ONCE) {
            if_there(inodes.remove(name))?;
        }
        return inodes.sync();
    }
    let reserve = root.open(RESERVE)?;
    let rest = reserve.size()?.saturating_sub(bytes + SLACK_BYTES);
    if rest < left {
        return Err(ErrorKind::StorageFull.into());
    }
    reserve.resize(rest)?;
    // Some file systems reuse a block only once its release is durable.
    reserve.sync()
}

fn fill_inodes(root: &dyn Disk) -> io::Result<()> {
    let free = root.free_files()?;
    if free >= AMPLE_INODES {
        return Ok(());
    }
    let inodes = root.folder(INODES)?;
    let held = inodes.list()?;
    let wanted = MOST_INODES.min((free + held.len() as u64) / 4) as usize;
    let lacking = (0..MOST_INODES).map(|it| it.to_string()).filter(|name| !held.contains(name));
    lacking.take(wanted.saturating_sub(held.len())).try_for_each(|name| inodes.append(&name, &[]))
}

fn fill(root: &dyn Disk) -> io::Result<()> {
    let held = if_there(root.open(RESERVE))?.map_or(Ok(0), |reserve| reserve.size())?;
    let wanted = MOST_BYTES.min(root.free_bytes()?.saturating_add(held) / 4);
    // Zeros would take no room where files are compressed.
    let noise = (held / 4..wanted / 4)
        .flat_map(|place| crc32fast::hash(&place.to_be_bytes()).to_be_bytes());
    match Vec::from_iter(noise) {
        lacking if lacking.is_empty() => Ok(()),
        lacking => root.append(RESERVE, &lacking),
    }
}
