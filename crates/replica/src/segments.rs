//! What a node's segments say before its tree is restored.

use rootbook_host::Disk;
use rootbook_protocol::{OpenRecord, Slicing};
use rootbook_store::{Error, Store};

use crate::SEGMENTS_FOLDER;

/// The batch of a ledger node's oldest segment, from which a restore replays. Fails unless every
/// slice has a segment that can be read. Blocks.
pub fn oldest_segment(data: &dyn Disk, slicing: Slicing) -> Result<u64, Error> {
    let folder = data.folder(SEGMENTS_FOLDER).map_err(Error::Io)?;
    let store = Store::new(folder, slicing, slicing.all(), Default::default());
    let older = |oldest: u64, slice| Ok(oldest.min(store.piece::<OpenRecord>(slice)?.batch()));
    slicing.all().slices().try_fold(u64::MAX, older)
}
