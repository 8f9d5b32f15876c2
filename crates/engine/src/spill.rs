//! Moving the oldest changes to the disk, when those of the window alone would pass the memory.
//!
//! They stay in their chains, and are read from a file with no name until a compaction takes them.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rootbook_hash::Hashable;
use rootbook_io::{File, reached};

use crate::segment::Purpose;
use crate::state::Shared;
use crate::{Error, Reader};

/// Spills whatever is over the budget, and an eighth more, so that files are few.
pub fn step<R: Hashable>(slices: &[Reader<R>]) -> Result<(), (usize, Error)> {
    let Some(Reader { shared: first }) = slices.first() else { return Ok(()) };
    let (mut entries, mut bytes) = (0, 0);
    for state in slices.iter().map(|slice| slice.shared.state()) {
        entries += state.newest().version.subtree.count;
        bytes += state.overlay.memory_bytes();
    }
    let most = first.store.budget::<R>(entries / slices.len() as u64).overlay_bytes;
    if bytes <= most {
        return Ok(());
    }
    reached!("store: changes spill to the disk");
    let failed = |error: io::Error| (first.slice, error.into());
    let file = create(first, bytes - most / 8 * 7).map_err(failed)?;
    let mut end = 0;
    for Reader { shared } in slices {
        end = spill(shared, &file, end, most / 8 * 7 / slices.len() as u64).map_err(failed)?;
    }
    Ok(())
}

fn create<R>(shared: &Shared<R>, bytes: u64) -> io::Result<Arc<dyn File>> {
    let (disk, name) = (&shared.store.disk, Purpose::Spilling.temp_name(shared.slice));
    // Filling the disk could take the log down with it.
    if disk.free_bytes()? < 2 * bytes {
        return Err(ErrorKind::StorageFull.into());
    }
    let file = disk.create(&name)?;
    disk.remove(&name).map(|()| file)
}

/// Writes a slice's changes to `file` from `start` on, until only `kept` bytes are in memory.
/// Returns where they end.
fn spill<R: Hashable>(
    shared: &Shared<R>,
    file: &Arc<dyn File>,
    start: u64,
    kept: u64,
) -> io::Result<u64> {
    let _no_resize = shared.resizing.lock();
    let (state, mut end) = (shared.state(), start);
    let excess = state.overlay.memory_bytes().saturating_sub(kept);
    for chunk in state.overlay.spillable(state.newest().version.changes) {
        if end - start >= excess {
            break;
        }
        file.write_at(end, &chunk)?;
        end += chunk.len() as u64;
    }
    if end > start {
        file.start_writeback(start, end - start);
        shared.update(|state| state.overlay.spill(file, start..end));
    }
    Ok(end)
}
