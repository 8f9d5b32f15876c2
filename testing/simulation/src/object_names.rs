//! As much of the history's layout as the faults and the checks go by.

use rootbook_store::Spacing;

pub const BATCHES: &str = "recent/batches/";
pub const BLOCKS: &str = "recent/small-blocks/";
pub const FRONTS: &str = "kept/fronts/";
pub const SNAPSHOTS: &str = "kept/snapshots/";
pub const COSIGNATURES: &str = "kept/cosignatures/";
pub const LOOSE_HEADERS: &str = "forever/loose-headers/";
pub const POLICY: &str = "forever/policy/";

/// For an object's name, or a folder's.
pub fn is_of_history(name: &str) -> bool {
    ["forever/", "kept/", "recent/"].iter().any(|folder| name.starts_with(folder))
}

pub fn name_in(folder: &str, number: u64) -> String {
    format!("{folder}000000/{:03}/{:03}", number / 1000, number % 1000)
}

pub fn number_of(name: &str) -> Option<u64> {
    String::from_iter(first_copy(name).split('/').skip(2).take(3)).parse().ok()
}

pub fn kind_of(name: &str) -> &str {
    name.split('/').nth(1).unwrap_or(name)
}

pub fn first_copy(name: &str) -> &str {
    name.split_once('.').map_or(name, |(first, _)| first)
}

/// The first batch of the small block that has what this object has.
pub fn block_of(name: &str) -> Option<u64> {
    let is_in_one = [BATCHES, BLOCKS, FRONTS].iter().any(|folder| name.starts_with(folder));
    let batch = number_of(name).filter(|_| is_in_one)?;
    let batches = Spacing::current().small;
    Some((batch - 1) / batches * batches + 1)
}
