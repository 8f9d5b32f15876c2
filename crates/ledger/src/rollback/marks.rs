//! What a node's disk remembers for the check at its next start.

use std::collections::BTreeSet;
use std::io;

use rootbook_io::{Disk, Knowledge};
use rootbook_protocol::{Encoded, SignedHeader};

use super::rule::Reach;

/// Holds the header that halted the node. It stays halted for as long as the file is there.
pub const CONTRADICTION_FILE: &str = "contradiction";
/// Empty files, of which only the presence counts.
const MARKS: [(Reach, &str); 2] = [(Reach::Followed, "relayed"), (Reach::Audited, "audited")];
/// Likewise, before the name of each server that has been a witness.
const WITNESS_MARK: &str = "witness-";

pub struct Memory {
    pub reach: Reach,
    /// See [`Rule::former_witnesses`](super::Rule::former_witnesses).
    pub former_witnesses: BTreeSet<String>,
    /// Unknown if the file is there, and damaged.
    pub contradiction: Knowledge<SignedHeader>,
}

impl Memory {
    /// Blocks.
    pub fn read(data: &dyn Disk) -> io::Result<Self> {
        let mut reach = Reach::Unfollowed;
        for (marked, name) in MARKS {
            if data.read(name)?.is_some() {
                reach = marked;
            }
        }
        let kept = data.read(CONTRADICTION_FILE)?;
        let contradiction = Knowledge::of(kept.map(|kept| SignedHeader::decode(&kept)).transpose());
        let files = data.list()?;
        let names = files.iter().filter_map(|file| file.strip_prefix(WITNESS_MARK));
        Ok(Self { reach, former_witnesses: names.map(str::to_owned).collect(), contradiction })
    }
}

/// Blocks.
pub fn mark(data: &dyn Disk, reach: Reach) -> io::Result<()> {
    let marks = MARKS.into_iter().filter(|(marked, _)| *marked <= reach);
    marks.into_iter().try_for_each(|(_, name)| data.replace(name, &[]))
}

/// Blocks.
pub fn mark_witnesses(data: &dyn Disk, names: &BTreeSet<String>) -> io::Result<()> {
    for name in names {
        data.create(&format!("{WITNESS_MARK}{name}"))?;
    }
    data.sync()
}
