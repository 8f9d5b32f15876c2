//! Bringing caches up to their slices' newest versions, in the background.

use std::collections::BTreeMap;
use std::io;

use rootbook_hash::Hashable;
use rootbook_io::{Disk, reached};
use rootbook_protocol::BatchNumber;

use super::Unsaved;
use super::blocks::{BlockReader, BlockWriter, Place};
use super::format::{CELL_BYTES, Cell, Difference, Entry, Front, RUN_CELLS, encode_note};
use super::progress::{ENDING, Written, file_name};
use crate::state::{Shared, State};
use crate::{Damage, Error, Reader};

/// A step that has written this much begins no further file.
const BYTES_IN_A_STEP: u64 = 8 << 20;
/// A file is synced once it has this many new changes: every few seconds at full load. Those that a
/// power cut takes are replayed, at a read of the disk each.
const SYNC_CHANGES: u64 = 4096;
/// A step syncs one file in this many at most, which spreads the syncs out.
const SYNC_SHARE: usize = 8;
/// After an error, no file is begun for this many steps.
const RESTING_STEPS: u32 = 40;
/// Caches leave this much of the disk to what a node cannot do without, or what a compaction needs.
const LEAVE_FREE_BYTES: u64 = 256 << 20;
const COPY_TRIES: usize = 3;

/// What one call did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub bytes_written: u64,
    /// The slices whose caches now have their newest version.
    pub slices: usize,
}

/// What a call may still do.
struct Allowance {
    bytes: u64,
    syncs: usize,
    sync_changes: u64,
}

/// Writes the caches of one store's slices. There is one for each store.
#[derive(Default)]
pub struct Saver {
    /// The place in the caller's list at which the next step begins.
    turn: usize,
    resting_steps: u32,
}

impl Saver {
    /// Whether any of them has a cache, or is large enough for one. It does not block.
    pub fn is_needed<R: Hashable>(slices: &[Reader<R>]) -> bool {
        slices.iter().any(|Reader { shared }| {
            shared.is_worth_caching()
                || shared.caching.file.try_lock().is_none_or(|it| it.is_some())
        })
    }

    /// Saves the versions that were published since the last call. Call it about once a batch. After
    /// an error, which names its slice, that slice has no cache for a while.
    pub fn step<R: Hashable>(&mut self, slices: &[Reader<R>]) -> Result<Saved, (usize, Error)> {
        self.resting_steps = self.resting_steps.saturating_sub(1);
        let bytes = if self.resting_steps == 0 { BYTES_IN_A_STEP } else { 0 };
        let syncs = slices.len().div_ceil(SYNC_SHARE);
        self.save_each(slices, Allowance { bytes, syncs, sync_changes: SYNC_CHANGES })
    }

    /// Saves and syncs all that is left, for a clean stop.
    pub fn finish<R: Hashable>(&mut self, slices: &[Reader<R>]) -> Result<Saved, (usize, Error)> {
        self.save_each(slices, Allowance { bytes: u64::MAX, syncs: usize::MAX, sync_changes: 1 })
    }

    /// Removes their caches, so that the next start hashes every record.
    pub fn discard<R: Hashable>(slices: &[Reader<R>]) {
        slices.iter().for_each(|slice| discard(&slice.shared));
    }

    /// For a store's `folder` with no slice open: removes caches for as long as the disk is nearly full.
    pub fn make_room(folder: &dyn Disk) -> io::Result<()> {
        while folder.free_bytes()? < LEAVE_FREE_BYTES
            && let Some(name) = folder.list()?.iter().find(|name| name.ends_with(ENDING))
        {
            folder.remove(name)?;
        }
        Ok(())
    }

    fn save_each<R: Hashable>(
        &mut self,
        slices: &[Reader<R>],
        mut allowance: Allowance,
    ) -> Result<Saved, (usize, Error)> {
        let mut saved = Saved::default();
        let mut failure = None;
        self.turn = (self.turn + 1) % slices.len().max(1);
        for Reader { shared } in slices[self.turn..].iter().chain(&slices[..self.turn]) {
            if let Err(error) = save(shared, &mut allowance, &mut saved) {
                discard(shared);
                allowance.bytes = 0;
                self.resting_steps = RESTING_STEPS;
                failure = Some((shared.slice, error));
            }
        }
        failure.map_or(Ok(saved), Err)
    }
}

fn discard<R>(shared: &Shared<R>) {
    if shared.caching.file.lock().take().is_some() {
        shared.store.drop_cache(shared.slice);
    }
}

fn save<R: Hashable>(
    shared: &Shared<R>,
    allowance: &mut Allowance,
    saved: &mut Saved,
) -> Result<(), Error> {
    if !shared.is_worth_caching() {
        discard(shared);
        return Ok(());
    }
    // In this order, since a version is noted before it is published.
    let state = State::clone(&shared.state());
    let unsaved = shared.caching.unsaved.lock().clone();
    let mut file = shared.caching.file.lock();
    if file.is_some() {
        require_room(shared, 0)?;
    }
    let written = match &mut *file {
        Some(written) if written.leads_to(&state, &unsaved) => {
            let before = written.blocks.place.offset;
            written.append(shared, &state, &unsaved)?;
            saved.bytes_written += written.blocks.place.offset - before;
            written
        }
        _ if allowance.bytes == 0 => return Ok(()),
        _ => {
            // With room to grow, so that a tight disk does not have it begun again and again.
            require_room(shared, (4 * CELL_BYTES as u64) << state.tree.grid.levels)?;
            let Some(written) = begin(shared, &mut file)? else { return Ok(()) };
            allowance.bytes = allowance.bytes.saturating_sub(written.blocks.place.offset);
            saved.bytes_written += written.blocks.place.offset;
            written
        }
    };
    if written.unsynced_changes >= allowance.sync_changes && allowance.syncs > 0 {
        allowance.syncs -= 1;
        written.sync()?;
    }
    shared.caching.unsaved.lock().forget_before(written.last());
    saved.slices += 1;
    Ok(())
}

fn require_room<R: Hashable>(shared: &Shared<R>, bytes: u64) -> io::Result<()> {
    let for_compaction = shared.state().newest().version.subtree.count * R::BYTES as u64 * 17 / 8;
    if shared.store.disk.free_bytes()? < bytes + for_compaction.max(LEAVE_FREE_BYTES) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    Ok(())
}

/// Writes a new file in place of any other, unless batches come too fast for the cells to be copied.
fn begin<'a, R: Hashable>(
    shared: &Shared<R>,
    file: &'a mut Option<Written>,
) -> Result<Option<&'a mut Written>, Error> {
    let mut cells = Vec::new();
    let Some(state) = (0..COPY_TRIES).find_map(|_| copy_cells(shared, &mut cells)) else {
        return Ok(None);
    };
    let unsaved = shared.caching.unsaved.lock().clone();
    let Some(newest) = unsaved.get(state.newest().version.batch) else { return Ok(None) };
    let front = Front {
        segment: state.segment.piece.fingerprint(),
        levels: state.tree.grid.levels,
        base: newest.batch,
        note: encode_note(&*newest.note, None),
    };
    let disk = &shared.store.disk;
    let old = file.take();
    let written = file.insert(Written {
        blocks: BlockWriter::new(disk.create(&file_name(shared.slice))?, Place::default()),
        segment: state.segment.piece.batch(),
        levels: front.levels,
        base: front.base,
        entries: BTreeMap::new(),
        unsynced_changes: 0,
    });
    written.blocks.push(&front.encode())?;
    let mut run = Vec::new();
    for (cells, first) in cells.chunks(RUN_CELLS).zip((0..).step_by(RUN_CELLS)) {
        run.clear();
        for (cell, number) in cells.iter().zip(first..) {
            cell.write(state.segment.index.end_of(number), &mut run);
        }
        written.blocks.push(&run)?;
    }
    drop(cells);
    if let Some(old) = old.filter(|old| old.levels == front.levels) {
        written.copy_entries(&old)?;
    }
    written.append(shared, &state, &unsaved)?;
    written.blocks.flush()?;
    reached!("store: a cache is begun");
    written.sync()?;
    disk.sync()?;
    Ok(Some(written))
}

/// Copies the cells of the newest published version, and gives a state in which it is the newest.
fn copy_cells<R: Hashable>(shared: &Shared<R>, cells: &mut Vec<Cell>) -> Option<State<R>> {
    let before = State::clone(&shared.state());
    let tree = &*before.tree;
    let levels = tree.grid.levels;
    let read = |cell| Cell { hash: tree.hash(levels, cell), is_lone: tree.head(cell).is_lone() };
    cells.clear();
    cells.extend((0..1 << levels).map(read));
    let after = State::clone(&shared.state());
    let is_same = after.epoch == before.epoch && after.retained() == before.retained();
    if !is_same || !after.newest().overflow.is_empty() {
        return None;
    }
    for (cell, head, &hash) in after.staged.iter_from(0).rev().flat_map(|undo| undo.cells()) {
        cells[cell as usize] = Cell { hash, is_lone: head.is_lone() };
    }
    Some(after)
}

impl Written {
    fn last(&self) -> BatchNumber {
        self.entries.last_key_value().map_or(self.segment, |(&batch, _)| batch)
    }

    /// Whether appending to it would give a cache of the newest version.
    fn leads_to<R: Hashable>(&self, state: &State<R>, unsaved: &Unsaved) -> bool {
        let mut lacking = (self.last() + 1).through(state.newest().version.batch);
        self.segment == state.segment.piece.batch()
            && self.levels == state.tree.grid.levels
            && self.base <= self.last()
            && lacking.all(|batch| unsaved.difference(batch, self.levels).is_some())
    }

    /// Takes over the entries after its segment, whose differences memory no longer has.
    fn copy_entries(&mut self, old: &Self) -> io::Result<()> {
        let mut later = old.entries.range(self.segment + 1..).peekable();
        let Some(&(_, &first)) = later.peek() else { return Ok(()) };
        let mut blocks = BlockReader::new(old.blocks.file.clone(), first)?;
        while let Some((&batch, _)) = later.next()
            && let Some(entry) = blocks.next()
        {
            self.push(batch, entry)?;
        }
        Ok(())
    }

    fn append<R: Hashable>(
        &mut self,
        shared: &Shared<R>,
        state: &State<R>,
        unsaved: &Unsaved,
    ) -> Result<(), Error> {
        let versions = &state.uncompacted;
        let lacking = versions.iter_from(0).rev().take_while(|it| it.batch > self.last()).count();
        if lacking == 0 {
            return Ok(());
        }
        let first = versions.len() - lacking;
        let before = first.checked_sub(1).and_then(|at| versions.get(at));
        let mut done = before.map_or(state.segment.changes, |version| version.changes);
        for &version in versions.iter_from(first) {
            let changes = state.overlay.read_each(done..version.changes, |change| change);
            let changes =
                changes.ok_or_else(|| Damage::in_memory(shared.prefix, "a change is damaged"))?;
            let mut entry = Entry::encode(shared.store.lanes, state.tree.grid, version, &changes);
            if let Some((flips, notes)) = unsaved.difference(version.batch, self.levels) {
                Difference::write(flips, notes, &mut entry);
            }
            self.push(version.batch, &entry)?;
            self.unsynced_changes += version.changes - done;
            done = version.changes;
        }
        Ok(self.blocks.flush()?)
    }

    fn push(&mut self, batch: BatchNumber, entry: &[u8]) -> io::Result<()> {
        self.entries.insert(batch, self.blocks.place);
        self.blocks.push(entry)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced_changes = 0;
        self.blocks.file.sync()
    }
}
