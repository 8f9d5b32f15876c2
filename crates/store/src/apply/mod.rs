//! Turning one version into the next: plan, fetch, resolve, hash.
//!
//! Everything that can fail comes before the first slot is taken, so a refused batch leaves no trace.

mod descent;
mod edits;
mod log;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Hash, Path, Subtree, ValueHash};

use self::descent::Descent;
use self::edits::{Edits, Fate};
use self::log::Log;
use crate::ApplyError;
use crate::overlay::Run;
use crate::prefix::Rising;
use crate::shared::{Shared, Version};
use crate::slab::Slot;
use crate::tree::Growth;

/// What a batch did to a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied<R> {
    pub subtree: Subtree,
    /// In path order, without the updates that changed nothing.
    pub changes: Vec<Change<R>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<R> {
    pub path: Path,
    pub old: Option<R>,
    /// As a delta holds it, so a delete is a record too.
    pub new: R,
    /// Of `new`. Zeros for a delete.
    pub value_hash: ValueHash,
}

/// A version that no reader can see yet, with what it takes to publish or discard it.
pub struct Staged {
    pub version: Version,
    pub run: Run,
    pub new_nodes: Vec<Slot>,
    /// The nodes of the version before that this one no longer uses.
    pub replaced_nodes: Vec<Slot>,
}

pub fn apply<R: Hashable, E>(
    shared: &Shared<R>,
    parent: Version,
    assets: &AssetList,
    paths: &[Path],
    mut resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
) -> Result<(Staged, Applied<R>), ApplyError<E>> {
    Rising::within(shared.prefix).check(paths)?;
    let (window, lanes) = (shared.window.load_full(), shared.store.lanes);
    let capacity = shared.store.capacity_for(parent.subtree.count);

    let mut descent = Descent::new(&shared.nodes, parent.root, shared.prefix.depth, paths)?;
    let mut edits = Edits::new(shared, &window.segment, capacity, paths, &descent);
    edits.resolve(&descent, &mut resolver)?;
    edits.merge_shrunken(&descent)?;
    let leaves = edits.hash_leaves(assets)?;

    let Edits { entries, buckets, changes, mut replaced, .. } = edits;
    let added = changes.iter().filter(|change| change.old.is_none()).count() as u64;
    let removed = changes.iter().filter(|change| change.new.is_delete()).count() as u64;
    let (batch, count) = (parent.batch + 1, parent.subtree.count + added - removed);

    let mut log = Log::new(&shared.overlay, batch, count, changes.len());
    let mut growth = Growth::new(&shared.nodes, &entries.paths, &leaves);
    growth.reserve(buckets.len() + descent.branches.len());
    for bucket in buckets {
        let node = match bucket.fate {
            Fate::Extended { changes, chain } => {
                growth.bucket(bucket.entries, bucket.depth, log.extend(chain, changes))
            }
            Fate::Rewritten => {
                let mut copy = |share| log.copy(&entries.records[share]);
                growth.subtree(bucket.entries, bucket.depth, capacity, &mut copy)
            }
            Fate::Absorbed => continue,
        };
        descent.replace(bucket.seat, node);
    }
    let root = descent.ascend(&mut growth, &mut replaced);
    let (hash, new_nodes) = growth.finish(lanes, root);

    let subtree = Subtree { hash: Hash(hash), count };
    let version = Version { batch, root: root.node, subtree };
    let staged = Staged { version, run: log.finish(&changes), new_nodes, replaced_nodes: replaced };
    Ok((staged, Applied { subtree, changes }))
}
