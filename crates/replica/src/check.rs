//! Checking a stopped node's files.

use std::io;

use rootbook_feed::Damage;
use rootbook_io::Disk;

use crate::SEGMENTS_FOLDER;
use crate::follower::check_accepted_log;

/// Checks every byte of the segments and accepted headers in a node's `data/` folder.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let mut found = check_accepted_log(data)?;
    for damage in rootbook_store::check(&*data.folder(SEGMENTS_FOLDER)?)? {
        if let rootbook_store::Damage::Segment { file, offset, cause, .. } = damage {
            let file = format!("{SEGMENTS_FOLDER}/{file}");
            found.push(Damage { file, offset, problem: cause.into() });
        }
    }
    Ok(found)
}
