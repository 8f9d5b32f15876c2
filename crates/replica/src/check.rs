//! Checking a stopped node's files.

use std::io;

use rootbook_engine::Error;
use rootbook_feed::Damage;
use rootbook_io::Disk;
use rootbook_protocol::SliceRange;

use crate::follower::{
    OWNER_FILE, check_accepted_log, check_owner_and_blinders, check_sums, read_accepted_log,
};
use crate::{ACCEPTED_FILE, AcceptedHeaders, SEGMENTS_FOLDER, oldest_segment, segment_name};

/// Checks every byte of the segments in a node's `data/` folder, and a follower's own files.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let mut found = check_accepted_log(data)?;
    found.extend(check_owner_and_blinders(data));
    let accepted = AcceptedHeaders::read(data).unwrap_or_default();
    found.extend(check_sums(data, accepted.recent().last().map(|signed| &signed.header)));
    let segments = rootbook_engine::check(&*data.folder(SEGMENTS_FOLDER)?)?;
    found.extend(segments.into_iter().filter_map(on_disk));
    Ok(found)
}

/// Whose tree a folder holds, which says what must be in it.
#[derive(Clone, Copy)]
pub enum Holder {
    /// A ledger node with no workers.
    Ledger,
    Worker(SliceRange),
    Follower,
}

/// What a node that has joined lacks to build its tree. [`check`] reads only what is there.
pub fn check_complete(data: &dyn Disk, holder: Holder) -> io::Result<Vec<Damage>> {
    let held = data.folder(SEGMENTS_FOLDER)?.list()?;
    let missing = |range: SliceRange| {
        let names = range.slices().map(segment_name).filter(|name| !held.contains(name));
        Vec::from_iter(names.map(|name| in_segment(&name, 0, "the file is missing")))
    };
    Ok(match holder {
        Holder::Worker(_) if held.is_empty() => Vec::new(),
        Holder::Worker(range) => missing(range),
        Holder::Follower => {
            let lack = |problem: &str| {
                vec![Damage { file: ACCEPTED_FILE.into(), offset: 0, problem: problem.into() }]
            };
            match data.read(ACCEPTED_FILE)? {
                Some(file) => {
                    let [recent, _] = read_accepted_log(&file);
                    recent.last().map_or(lack("it holds no header"), |last| missing(last.slices))
                }
                None if data.read(OWNER_FILE)?.is_some() => lack("the file is missing"),
                None => Vec::new(),
            }
        }
        Holder::Ledger => {
            let Some(newest) = rootbook_feed::newest_headers(data)?.pop() else {
                return Ok(Vec::new());
            };
            let slicing = newest.header.slicing;
            let mut found = missing(slicing.all());
            match oldest_segment(data, slicing) {
                Ok(oldest) => found.extend(rootbook_feed::missing_deltas(data, Some(oldest))?),
                // A whole segment of the blind form passes every checksum.
                Err(Error::Damaged(damage)) => found.extend(on_disk(damage)),
                Err(Error::Io(error)) => return Err(error),
                Err(_) => {}
            }
            found
        }
    })
}

fn on_disk(damage: rootbook_engine::Damage) -> Option<Damage> {
    let rootbook_engine::Damage::Segment { file, offset, cause, .. } = damage else { return None };
    Some(in_segment(&file, offset, cause))
}

fn in_segment(name: &str, offset: u64, problem: &str) -> Damage {
    Damage { file: format!("{SEGMENTS_FOLDER}/{name}"), offset, problem: problem.into() }
}
