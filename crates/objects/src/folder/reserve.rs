//! Room that a folder holds back, so that on a full disk it can still write what frees more.
//!
//! It is given up a little at a time, just before each write, since waiting uploads take whatever is free.

use std::io::{self, ErrorKind};

use rootbook_io::Disk;

use super::root::if_there;

/// No object has this name.
const RESERVE: &str = "ROOTBOOK-RESERVE";
/// Enough for about a week of the policy's hourly editions.
const MOST_BYTES: u64 = 4 << 20;
/// For the folders that a name needs, and the rest of its last block.
const SLACK_BYTES: u64 = 8 << 10;
/// A large ledger's snapshot would use up the reserve in vain. Its floor can rise to one that exists.
const LARGEST_PART_BYTES: usize = 256 << 10;
const TRIES: usize = 4;

/// Whether a rise of the floor needs it: the policy, the headers and the floor's snapshot.
pub(super) fn is_for(name: &str, bytes: usize) -> bool {
    name.starts_with("forever/")
        || (name.starts_with("kept/snapshots/") && bytes <= LARGEST_PART_BYTES)
}

/// Runs a `write` of so many `bytes`. It draws on the reserve if it must, and otherwise fills it up.
pub(super) fn spend_on<T>(
    root: &dyn Disk,
    bytes: usize,
    write: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    let is_full = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    };
    let mut written = write();
    if written.is_ok() {
        let _best_effort = fill(root);
    }
    for _ in 0..TRIES {
        if written.as_ref().is_err_and(is_full) && give_up(root, bytes as u64 + SLACK_BYTES).is_ok()
        {
            written = write();
        }
    }
    written
}

fn give_up(root: &dyn Disk, bytes: u64) -> io::Result<()> {
    let reserve = root.open(RESERVE)?;
    reserve.resize(reserve.size()?.saturating_sub(bytes))?;
    // Some file systems reuse a block only once its release is durable.
    reserve.sync()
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
