//! What a node's segments say before its tree is restored.

use std::io;

use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, OpenRecord, SliceRange, Slicing};
use rootbook_store::{Error, Piece, Store};

use crate::SEGMENTS_FOLDER;

/// The name of a slice's file in [`SEGMENTS_FOLDER`].
pub fn segment_name(slice: usize) -> String {
    Store::file_name(slice)
}

/// The batch of a ledger node's oldest segment, from which a restore replays. Fails unless every
/// slice has a segment that can be read. Blocks.
pub fn oldest_segment(data: &dyn Disk, slicing: Slicing) -> Result<BatchNumber, Error> {
    let store = store(data, slicing)?;
    let older =
        |oldest: BatchNumber, slice| Ok(oldest.min(store.piece::<OpenRecord>(slice)?.batch()));
    slicing.all().slices().try_fold(BatchNumber::MAX, older)
}

/// Keeps the segments that are still at batch 0 on disk, through compaction and restarts, until
/// [`release_genesis`]. It copies nothing. Call it before compaction starts. Blocks.
pub fn keep_genesis(data: &dyn Disk, slicing: Slicing, range: SliceRange) -> Result<(), Error> {
    let store = store(data, slicing)?;
    let kept = range.slices().map(|slice| store.keep_genesis::<OpenRecord>(slice));
    // One damaged slice must not cost the others.
    kept.fold(Ok(()), Result::and)
}

/// What [`keep_genesis`] kept of each slice. Blocks.
pub fn genesis_segments(
    data: &dyn Disk,
    slicing: Slicing,
) -> io::Result<Vec<Result<Piece<OpenRecord>, Error>>> {
    let store = store(data, slicing)?;
    Ok(slicing.all().slices().filter_map(|slice| store.genesis(slice).transpose()).collect())
}

/// Blocks.
pub fn release_genesis(data: &dyn Disk, slicing: Slicing) -> io::Result<()> {
    let store = store(data, slicing)?;
    slicing.all().slices().try_for_each(|slice| store.release_genesis(slice))
}

fn store(data: &dyn Disk, slicing: Slicing) -> io::Result<Store> {
    Ok(Store::new(data.folder(SEGMENTS_FOLDER)?, slicing, slicing.all(), Default::default()))
}
