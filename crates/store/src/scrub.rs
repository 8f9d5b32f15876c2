//! Looking for damage where no batch or proof happens to read.

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Path};

use crate::segment::BLOCK_RECORDS;
use crate::tree::Plan;
use crate::walk::Walk;
use crate::{Damage, Error, Pinned, Reader};

/// Buckets rehashed under one pin.
const STRETCH: usize = 512;

/// Goes round a store's slices for ever: first a slice's segment, then its newest tree.
#[derive(Default)]
pub struct Scrubber {
    /// A place in the caller's list of slices.
    position: usize,
    next_record: u64,
    next_path: Path,
    rounds: u64,
}

impl Scrubber {
    /// Checks about `records` more records, and stops early at the end of a round.
    ///
    /// An error names its slice, and the next call moves on to the slice after it.
    pub fn step<R: Hashable>(
        &mut self,
        slices: &[Reader<R>],
        assets: &AssetList,
        records: usize,
    ) -> Result<(), (usize, Error)> {
        let (round, mut checked) = (self.rounds, 0);
        while checked < records && self.rounds == round && !slices.is_empty() {
            let slice = &slices[self.position % slices.len()];
            let stretch = self.check_stretch(slice, assets);
            if !matches!(stretch, Ok((_, true))) {
                let position = (self.position + 1) % slices.len();
                *self =
                    Self { position, rounds: round + u64::from(position == 0), ..Self::default() };
            }
            checked += stretch.map_err(|error| (slice.slice(), error))?.0;
        }
        Ok(())
    }

    /// How many times every slice has been gone over.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// Returns how many records were checked, and whether the slice has more.
    fn check_stretch<R: Hashable>(
        &mut self,
        slice: &Reader<R>,
        assets: &AssetList,
    ) -> Result<(usize, bool), Error> {
        let pinned = slice.pin_newest();
        let piece = &pinned.window.segment.piece;
        if self.next_record < piece.count() {
            piece.encoded(self.next_record, BLOCK_RECORDS)?;
            self.next_record += BLOCK_RECORDS as u64;
            return Ok((BLOCK_RECORDS, true));
        }
        if self.next_path == Path::ZERO {
            piece.check_framing()?;
        }
        let walk = Walk::from(&pinned, self.next_path, STRETCH)?;
        self.next_path = walk.next.unwrap_or_default();
        Ok((check_nodes(&pinned, &walk, assets)?, walk.next.is_some()))
    }
}

/// Rehashes each bucket from its records and each inner node from its children.
fn check_nodes<R: Hashable>(
    pinned: &Pinned<R>,
    walk: &Walk,
    assets: &AssetList,
) -> Result<usize, Error> {
    let lanes = pinned.shared.store.lanes;
    let fetched = pinned.fetch(&walk.buckets)?;
    let entries = fetched.entries();
    let leaves = lanes.leaves(&entries.paths, &R::value_hashes(lanes, &entries.records, assets)?);
    let (nodes, mut plan) = (&pinned.shared.nodes, Plan::with_capacity(3 * entries.len()));
    let leaves = plan.leaves(&entries.paths, &leaves);

    let mut rehashed = Vec::new();
    for (place, found) in walk.buckets.iter().zip(&fetched.buckets) {
        rehashed
            .push((place, plan.subtree(leaves.part(found.entries.clone()), place.prefix.depth)));
    }
    // Children before parents, since a damaged hash also fails its parent.
    for (place, children) in walk.inner.iter().rev() {
        let mut parts = children.map(|child| nodes.part(child, &mut plan));
        rehashed.push((place, plan.join_all(&mut parts)));
    }
    plan.run(lanes);

    for (place, part) in rehashed {
        if (plan.hash(part), part.weight) != (nodes.hash(place.node), place.node.weight()) {
            return Err(
                Damage::in_memory(place.prefix, "a hash does not match what is below it").into()
            );
        }
    }
    if nodes.hash(pinned.version.root) != pinned.subtree().hash.0 {
        return Err(Damage::in_memory(pinned.shared.prefix, "the top hash has changed").into());
    }
    Ok(entries.len())
}
