//! `data/last-batches/`: the deltas that a proof server or an open auditor has accepted, for a restore
//! that finds them nowhere else.
//!
//! Each is written just after it is accepted, so that it delays no cosignature. It stays until the
//! store has it in a block, and the latest stay regardless. The restore checks all that it gets.
//!
//! In a flood a proof server has no restart cache. So it also keeps the deltas since its oldest segment,
//! as far as the disk has room, and its next start need not wait for others to send them again.
//!
//! ```text
//! file = length, u32 ‖ header, table and assets ‖ for each slice held: its number, u32 ‖ length, u32 ‖ records
//!        ‖ 2³² - 1, u32 ‖ length, u32 ‖ the head of each of those slices
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rootbook_feed::Batch;
use rootbook_io::{Damage, Disk, File, Host, Lane};
use rootbook_protocol::{
    AssetList, BatchNumber, Digest, Encoded, Form, PROVABLE_ROOTS, Published, Reader, SignedHeader,
    SliceRange,
};
use rootbook_replica::{AcceptedBatches, SavedBatches};
use rootbook_store::History;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub const LAST_BATCHES_FOLDER: &str = "last-batches";
const FINISHING: Duration = Duration::from_secs(5);
/// Blocks are made half as often, and every follower asks.
const ASKING_PAUSE: Duration = Duration::from_secs(15);
/// For batches that the store has. A full window at 100,000 changes a second takes a little less.
const MOST_PACKED_BYTES: u64 = 320 << 20;
/// They leave the rest of a small disk to what a node cannot do without.
const LEAVE_FREE_BYTES: u64 = 1 << 30;
/// However long the store is away, they take no more than this part of the disk's room.
const PARTS_OF_ROOM: u64 = 4;
/// Those that a start would replay leave only this part.
const PARTS_LEFT_IN_A_FLOOD: u64 = 8;
/// In place of a slice's number.
const HEADS: u32 = u32::MAX;

/// What a proof server's next start would replay.
#[derive(Clone)]
pub(crate) struct Restart {
    pub tree: rootbook_replica::Reader,
    /// Smaller batches are in the restart caches.
    pub from_changes: u64,
}

impl Restart {
    fn needs(&self, batch: &Batch) -> Option<Needed> {
        let least_bytes = least_bytes(self.from_changes, &batch.published, batch.slices.len());
        Some(Needed { after: self.tree.oldest_segment()?, least_bytes })
    }
}

fn least_bytes(changes: u64, published: &Published, slices_held: usize) -> u64 {
    let bytes = changes.saturating_mul(Form::Open.record_bytes() as u64);
    bytes / published.table.len() as u64 * slices_held as u64
}

#[derive(Clone, Copy)]
struct Needed {
    after: BatchNumber,
    least_bytes: u64,
}

/// Reads the folder of a node that runs or not. Its calls block.
#[derive(Clone)]
pub struct LastBatches {
    data: Arc<dyn Disk>,
}

impl LastBatches {
    pub fn on(data: Arc<dyn Disk>) -> Self {
        Self { data }
    }

    pub fn batches(&self) -> io::Result<BTreeSet<BatchNumber>> {
        let folder = self.data.existing_folder(LAST_BATCHES_FOLDER)?;
        folder.map_or(Ok(BTreeSet::new()), |folder| listed(&*folder))
    }

    pub fn front(&self, batch: BatchNumber) -> io::Result<Vec<u8>> {
        sized_at(&*self.open(batch)?, 0)
    }

    pub fn changes(&self, batch: BatchNumber, slice: usize) -> io::Result<Vec<u8>> {
        let file = &*self.open(batch)?;
        let mut offset = 4 + number_at(file, 0)?;
        while number_at(file, offset)? != slice as u64 {
            offset += 8 + number_at(file, offset + 4)?;
        }
        sized_at(file, offset + 4)
    }

    /// Gives those that have at least about so many changes, over all slices.
    pub(crate) fn for_a_start(self, from_changes: u64) -> SavedBatches {
        Arc::new(move |batch, range| self.whole(batch, range, from_changes))
    }

    fn whole(&self, batch: BatchNumber, range: SliceRange, from_changes: u64) -> Option<Batch> {
        let file = &*self.open(batch).ok()?;
        let front = sized_at(file, 0).ok()?;
        let mut reader = Reader::new(&front);
        let published = Published::read(&mut reader).ok()?;
        let assets = AssetList::read(&mut reader).ok()?;
        let (places, heads_at) = places_in(file, &front).ok()?;
        let heads = sized_at(file, heads_at?).ok()?;
        if file.size().ok()? < least_bytes(from_changes, &published, places.len()) {
            return None;
        }
        let parts = places.into_iter().zip(heads.chunks(Form::Open.head_bytes()));
        let wanted = parts.filter(|(place, _)| range.contains(place.slice));
        let slices = wanted.map(|(place, head)| Some(place.delta(file, head).ok()?.into()));
        let slices = slices.collect::<Option<_>>()?;
        Some(Batch { range, ..Batch::whole(Arc::new(published), Arc::new(assets), slices) })
    }

    /// Holds each file against its own header, and that against `is_signed`.
    pub fn check(&self, is_signed: impl Fn(&SignedHeader) -> bool) -> io::Result<Vec<Damage>> {
        let is_sound = |&batch: &BatchNumber| self.is_sound(batch, &is_signed) == Some(true);
        let damage = |batch| {
            let file = format!("{LAST_BATCHES_FOLDER}/{batch}");
            Damage::in_whole(file, "it is not the delta that the ledger signed")
        };
        Ok(self.batches()?.into_iter().filter(|it| !is_sound(it)).map(damage).collect())
    }

    fn is_sound(
        &self,
        batch: BatchNumber,
        is_signed: impl Fn(&SignedHeader) -> bool,
    ) -> Option<bool> {
        let file = &*self.open(batch).ok()?;
        let front = sized_at(file, 0).ok()?;
        let mut reader = Reader::new(&front);
        let published = Published::read(&mut reader).ok()?;
        let assets = AssetList::read(&mut reader).ok()?;
        let (places, heads_at) = places_in(file, &front).ok()?;
        // An earlier release wrote no heads, and only a restore can then check the records.
        let heads = heads_at.map(|offset| sized_at(file, offset)).transpose().ok()?;
        let head_bytes = Form::Open.head_bytes();
        let mut is_sound = published.batch() == batch
            && is_signed(&published.signed)
            && assets.digest() == published.header().assets
            && heads.as_ref().is_none_or(|heads| heads.len() == places.len() * head_bytes);
        for (place, head) in places.iter().zip(heads.iter().flat_map(|it| it.chunks(head_bytes))) {
            is_sound &= Digest::of(&place.delta(file, head).ok()?)
                == published.table.get(place.slice)?.open;
        }
        Some(is_sound)
    }

    fn open(&self, batch: BatchNumber) -> io::Result<Arc<dyn File>> {
        let folder = self.data.existing_folder(LAST_BATCHES_FOLDER)?;
        folder.ok_or(io::ErrorKind::NotFound)?.open(&batch.to_string())
    }
}

/// Writes `accepted` until `shutdown`, and then what is still waiting. `store` is the ledger's.
pub(crate) async fn keep(
    host: &Host,
    mut accepted: AcceptedBatches,
    store: History,
    restart: Option<Restart>,
    shutdown: &CancellationToken,
) {
    let packed = AtomicU64::new(0);
    let has_old_ones = Notify::new();
    let asking = async {
        loop {
            has_old_ones.notified().await;
            if let Ok(last) = async { store.current().await?.last_packed().await }.await {
                packed.store(last.0, Ordering::Relaxed);
            }
            sleep(ASKING_PAUSE).await;
        }
    };
    let writing = async {
        let mut writer = Writer { data: host.disk.clone(), sizes: None };
        while let Some((batch, _room)) = accepted.recv().await {
            let packed = BatchNumber(packed.load(Ordering::Relaxed));
            let needed = restart.as_ref().and_then(|restart| restart.needs(&batch));
            let save =
                move || (writer.save(batch.number(), &encode(&batch), packed, needed), writer);
            let saved;
            (saved, writer) = host.workers.run(Lane::Disk, save).await;
            match saved {
                Ok(Kept::TooMany) => has_old_ones.notify_one(),
                Ok(Kept::Few) => {}
                Err(error) => tracing::debug!(%error, "cannot save the latest delta"),
            }
        }
    };
    let given_up = async {
        shutdown.run_until_cancelled(asking).await;
        sleep(FINISHING).await;
    };
    tokio::select! {
        biased;
        () = writing => {}
        () = given_up => {}
    }
}

struct Writer {
    data: Arc<dyn Disk>,
    /// `None` until the folder has been listed, and after a call has failed.
    sizes: Option<BTreeMap<BatchNumber, u64>>,
}

enum Kept {
    Few,
    /// Some would go, if the store were known to have them.
    TooMany,
}

impl Writer {
    fn save(
        &mut self,
        batch: BatchNumber,
        file: &[u8],
        packed: BatchNumber,
        needed: Option<Needed>,
    ) -> io::Result<Kept> {
        let folder = self.data.folder(LAST_BATCHES_FOLDER)?;
        let mut sizes = self.sizes.take().map_or_else(|| sizes_in(&*folder), Ok)?;
        let mut bytes = sizes.values().sum::<u64>();
        let room = folder.free_bytes()?.saturating_add(bytes).saturating_sub(LEAVE_FREE_BYTES);
        bytes += file.len() as u64;

        let mut kept = Kept::Few;
        while let Some((&oldest, &size)) = sizes.first_key_value() {
            let is_spare = sizes.len() as u64 >= PROVABLE_ROOTS || bytes > MOST_PACKED_BYTES;
            let is_needed = needed.is_some_and(|it| oldest > it.after && size >= it.least_bytes);
            if is_needed && bytes <= room - room / PARTS_LEFT_IN_A_FLOOD {
                break;
            }
            if bytes <= room / PARTS_OF_ROOM && !(is_spare && oldest <= packed) {
                kept = if is_spare { Kept::TooMany } else { Kept::Few };
                break;
            }
            folder.remove(&oldest.to_string())?;
            sizes.remove(&oldest);
            bytes -= size;
        }
        if bytes <= room {
            folder.replace(&batch.to_string(), file)?;
            sizes.insert(batch, file.len() as u64);
            // Or they would take every free page, and leave the heap and new segments no huge ones.
            folder.open(&batch.to_string())?.stop_caching(0, file.len() as u64);
        }
        self.sizes = Some(sizes);
        Ok(kept)
    }
}

fn encode(batch: &Batch) -> Vec<u8> {
    let mut file = Vec::new();
    write_sized(&encode_front(&batch.published, &batch.assets), &mut file);
    file.reserve(batch.bytes() as usize);
    for (slice, delta) in batch.range.slices().zip(&batch.slices) {
        file.extend((slice as u32).to_be_bytes());
        write_sized(&delta[Form::Open.head_bytes()..], &mut file);
    }
    let heads = batch.slices.iter().flat_map(|delta| &delta[..Form::Open.head_bytes()]);
    file.extend(HEADS.to_be_bytes());
    write_sized(&Vec::from_iter(heads.copied()), &mut file);
    file
}

pub(crate) fn encode_front(published: &Published, assets: &AssetList) -> Vec<u8> {
    let mut bytes = published.encode();
    assets.write(&mut bytes);
    bytes
}

/// Of one slice's records in a file.
struct Place {
    slice: usize,
    offset: u64,
    length: usize,
}

impl Place {
    fn delta(&self, file: &dyn File, head: &[u8]) -> io::Result<Vec<u8>> {
        let mut delta = vec![0; head.len() + self.length];
        delta[..head.len()].copy_from_slice(head);
        file.read_at(self.offset, &mut delta[head.len()..]).map(|()| delta)
    }
}

/// With the offset of the heads, if it has any.
fn places_in(file: &dyn File, front: &[u8]) -> io::Result<(Vec<Place>, Option<u64>)> {
    let (mut offset, mut places) = (4 + front.len() as u64, Vec::new());
    while offset != file.size()? {
        let slice = number_at(file, offset)?;
        if slice == u64::from(HEADS) {
            return Ok((places, Some(offset + 4)));
        }
        let length = number_at(file, offset + 4)?;
        places.push(Place { slice: slice as usize, offset: offset + 8, length: length as usize });
        offset += 8 + length;
    }
    Ok((places, None))
}

fn listed(folder: &dyn Disk) -> io::Result<BTreeSet<BatchNumber>> {
    Ok(folder.list()?.iter().filter_map(|name| name.parse().ok()).collect())
}

/// Also removes the drafts that a crash has left.
fn sizes_in(folder: &dyn Disk) -> io::Result<BTreeMap<BatchNumber, u64>> {
    let mut sizes = BTreeMap::new();
    for name in folder.list()? {
        match name.parse() {
            Ok(batch) => drop(sizes.insert(batch, folder.open(&name)?.size()?)),
            Err(_) if name.ends_with(".draft") => folder.remove(&name)?,
            Err(_) => {}
        }
    }
    Ok(sizes)
}

fn write_sized(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend((bytes.len() as u32).to_be_bytes());
    out.extend_from_slice(bytes);
}

fn number_at(file: &dyn File, offset: u64) -> io::Result<u64> {
    let mut bytes = [0; 4];
    file.read_at(offset, &mut bytes)?;
    Ok(u32::from_be_bytes(bytes).into())
}

fn sized_at(file: &dyn File, offset: u64) -> io::Result<Vec<u8>> {
    let length = number_at(file, offset)?;
    if offset + 4 + length > file.size()? {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; length as usize];
    file.read_at(offset + 4, &mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use rootbook_io::MemoryDisk;

    use super::*;

    fn kept_after(batches: u64, packed: u64) -> Vec<u64> {
        kept_if(None, batches, packed)
    }

    fn kept_if(needed: Option<Needed>, batches: u64, packed: u64) -> Vec<u64> {
        let data = Arc::new(MemoryDisk::default());
        let mut writer = Writer { data: data.clone(), sizes: None };
        for batch in 1..=batches {
            writer.save(BatchNumber(batch), b"a delta", BatchNumber(packed), needed).unwrap();
        }
        LastBatches::on(data).batches().unwrap().into_iter().map(|batch| batch.0).collect()
    }

    #[test]
    fn a_batch_stays_until_the_store_has_packed_it_and_the_window_has_passed_it() {
        assert_eq!(kept_after(300, 0), Vec::from_iter(1..=300));
        assert_eq!(kept_after(300, 128), Vec::from_iter(129..=300));
        assert_eq!(kept_after(300, 256), Vec::from_iter(201..=300));
    }

    #[test]
    fn a_batch_too_large_for_the_caches_stays_until_the_segments_have_it() {
        let needed = |least_bytes| Some(Needed { after: BatchNumber(50), least_bytes });
        assert_eq!(kept_if(needed(7), 300, 256), Vec::from_iter(51..=300));
        assert_eq!(kept_if(needed(8), 300, 256), Vec::from_iter(201..=300));
    }
}
