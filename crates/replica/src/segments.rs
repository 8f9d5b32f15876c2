//! What a node's segments say before its tree is restored.

use std::io;

use rootbook_engine::{Error, Store};
use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, OpenRecord, Slicing};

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

fn store(data: &dyn Disk, slicing: Slicing) -> io::Result<Store> {
    Ok(Store::new(data.folder(SEGMENTS_FOLDER)?, slicing, slicing.all(), Default::default()))
}
