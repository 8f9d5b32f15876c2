//! What a node's disk remembers for the check at its next start.

use std::collections::BTreeSet;
use std::io;

use rootbook_io::{Disk, Knowledge};
use rootbook_protocol::{Encoded, SignedHeader};
use rootbook_rpc::{Member, Roster};

use super::rule::Reach;

/// Holds the header that halted the node. It stays halted for as long as the file is there.
pub const CONTRADICTION_FILE: &str = "contradiction";
/// Empty files, of which only the presence counts.
const MARKS: [(Reach, &str); 2] = [(Reach::Followed, "relayed"), (Reach::Audited, "audited")];
/// Likewise, before the [ids](witness_ids) of each server that has been a witness.
const WITNESS_MARK: &str = "witness-";

pub struct Memory {
    pub reach: Reach,
    /// The [ids](witness_ids) of the [former witnesses](super::Rule::former_witnesses).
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
        let ids = files.iter().filter_map(|file| file.strip_prefix(WITNESS_MARK));
        Ok(Self { reach, former_witnesses: ids.map(str::to_owned).collect(), contradiction })
    }
}

/// Blocks.
pub fn mark(data: &dyn Disk, reach: Reach) -> io::Result<()> {
    let marks = MARKS.into_iter().filter(|(marked, _)| *marked <= reach);
    marks.into_iter().try_for_each(|(_, name)| data.replace(name, &[]))
}

/// One for each of its keys, since a server that is added later may get a removed one's name.
pub fn witness_ids(roster: &Roster, Member { name, key, .. }: &Member) -> BTreeSet<String> {
    let keys = [*key].into_iter().chain(roster.second_key(name));
    let id =
        |[a, b, c, d, ..]: [u8; 32]| format!("{name}-{:08x}", u32::from_be_bytes([a, b, c, d]));
    keys.map(id).collect()
}

/// Blocks.
pub fn mark_witnesses(data: &dyn Disk, ids: &BTreeSet<String>) -> io::Result<()> {
    for id in ids {
        data.create(&format!("{WITNESS_MARK}{id}"))?;
    }
    data.sync()
}
