//! The headers that a follower has accepted, kept so that it never accepts a fork of them.
//!
//! The file is a ring of slots, so accepting a batch takes no rename. Each entry is in
//! the ring twice, far apart: losing the newest to a flipped bit would let the node accept another
//! header for a batch that it has already cosigned. A *spare* file holds the ring once more, since
//! one fault can take a whole file.
//!
//! A second, longer ring follows, of every 64th header: the *milestones*. Any follower's recent
//! headers include one, so two followers can compare histories that were taken days apart.
//!
//! When replay begins anew, the last entry of the *stretch* that has ended goes to a file of its
//! own, so that an auditor still knows which older batches it may cosign again.
//!
//! ```text
//! entry = "RBl" 1 ‖ signed header ‖ u8 open ‖ u8 first slice ‖ u8 last slice ‖ u64 since ‖ SHA-256 of all that
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use rootbook_feed::Damage;
use rootbook_io::{Disk, File, reached};
use rootbook_protocol::{
    BatchNumber, DecodeError, Encoded, Form, Reader, SignedHeader, SliceRange, sha256,
};

use super::salvage::{Salvaged, salvage};

pub const ACCEPTED_FILE: &str = "accepted";
const SPARE_FILE: &str = "accepted.spare";
const STRETCHES_FILE: &str = "stretches";
/// The last such file that could not be read whole. It is still read, in case the fault passes.
const SET_ASIDE_FILE: &str = "stretches.unreadable";
/// Written, read and removed, to tell a bad sector from a disk that is out.
const PROBE_FILE: &str = "accepted.probe";
const STRETCHES: usize = 64;
const PREAMBLE: [u8; 4] = *b"RBl\x01";
/// More than the provable roots, whose cosignatures an auditor must be able to make again.
const ENTRIES: usize = 128;
/// The most entries under one sync.
pub const MAX_GROUP: usize = 8;
/// One sector, so that a torn write harms no neighbour.
const SLOT_BYTES: usize = 512;
const RING_BYTES: usize = ENTRIES * SLOT_BYTES;
const RECENT_BYTES: usize = 2 * RING_BYTES;
const MILESTONE_BATCHES: u64 = 64;
/// Twelve days at two batches a second, in 16 MiB.
const MILESTONES: u64 = 32_768;

/// A batch that was replayed, and whose header is on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accepted {
    pub signed: SignedHeader,
    pub form: Form,
    pub slices: SliceRange,
    /// Where replay began.
    pub since: BatchNumber,
}

impl Accepted {
    pub fn batch(&self) -> BatchNumber {
        self.signed.header.batch
    }

    fn stretch(&self) -> (Form, SliceRange, BatchNumber) {
        (self.form, self.slices, self.since)
    }

    fn to_slot(self) -> Vec<u8> {
        let mut slot = PREAMBLE.to_vec();
        self.signed.write(&mut slot);
        slot.push((self.form == Form::Open).into());
        slot.extend([self.slices.first() as u8, self.slices.last() as u8]);
        slot.extend(self.since.to_be_bytes());
        slot.extend(sha256(&[&slot]));
        slot.resize(SLOT_BYTES, 0);
        slot
    }

    fn from_slot(slot: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(slot);
        let preamble = reader.array()?;
        let accepted = Self {
            signed: SignedHeader::read(&mut reader)?,
            form: if reader.flag()? { Form::Open } else { Form::Blind },
            slices: SliceRange::new(reader.u8()?, reader.u8()?)?,
            since: BatchNumber(reader.u64()?),
        };
        let checksum = sha256(&[&slot[..slot.len() - reader.rest().len()]]);
        let is_whole = preamble == PREAMBLE && reader.array()? == checksum;
        is_whole.then_some(accepted).ok_or(DecodeError::Invalid("the entry fails its checksum"))
    }

    fn ring_offset(&self) -> usize {
        (self.batch() % ENTRIES as u64) as usize * SLOT_BYTES
    }

    fn offsets(&self) -> impl Iterator<Item = usize> {
        let first = self.ring_offset();
        [first, RING_BYTES + first].into_iter().chain(self.milestone_offset())
    }

    fn milestone_offset(&self) -> Option<usize> {
        let place = (self.batch().0 / MILESTONE_BATCHES % MILESTONES) as usize;
        self.batch()
            .0
            .is_multiple_of(MILESTONE_BATCHES)
            .then_some(RECENT_BYTES + place * SLOT_BYTES)
    }
}

/// The recent entries and the milestones, each oldest first. Damaged slots are passed over.
pub fn read(file: &[u8]) -> [Vec<Accepted>; 2] {
    let (recent, milestones) = file.split_at(RECENT_BYTES.min(file.len()));
    [recent, milestones].map(|ring| {
        let whole = ring.chunks(SLOT_BYTES).filter_map(|slot| Accepted::from_slot(slot).ok());
        let by_batch: BTreeMap<_, _> = whole.map(|entry| (entry.batch(), entry)).collect();
        by_batch.into_values().collect()
    })
}

/// The slot at `offset`, if it was read, and is unused or whole.
fn sound_slot(file: &Salvaged, offset: usize) -> Option<&[u8]> {
    let slot = file.bytes.get(offset..offset + SLOT_BYTES)?;
    let is_unused_or_whole =
        slot.iter().all(|&byte| byte == 0) || Accepted::from_slot(slot).is_ok();
    (is_unused_or_whole && file.unread.iter().all(|(at, _)| *at != offset)).then_some(slot)
}

/// The offsets in the ring of which neither copy is sound.
fn lost_slots(file: &Salvaged) -> Vec<usize> {
    let is_lost =
        |&at: &usize| sound_slot(file, at).or(sound_slot(file, RING_BYTES + at)).is_none();
    (0..RING_BYTES).step_by(SLOT_BYTES).filter(is_lost).collect()
}

/// Fails if a copy of a lost entry cannot be read, since it may be the newest. A milestone that
/// cannot be read is lost, like a damaged one.
fn require_one_copy_of_each(mut file: Salvaged) -> io::Result<Salvaged> {
    let lost = lost_slots(&file);
    let may_hide_one =
        |(at, _): &(usize, _)| *at < RECENT_BYTES && lost.contains(&(at % RING_BYTES));
    match file.unread.iter().position(may_hide_one) {
        Some(unknown) => Err(file.unread.swap_remove(unknown).1),
        None => Ok(file),
    }
}

fn read_one_copy_of_each(disk: &dyn Disk) -> io::Result<Salvaged> {
    require_one_copy_of_each(salvage(disk, ACCEPTED_FILE, SLOT_BYTES)?)
}

fn batch_at(file: &Salvaged, offset: usize) -> Option<BatchNumber> {
    Some(Accepted::from_slot(sound_slot(file, offset)?).ok()?.batch())
}

/// The bytes of `file`, with the spare's entries for those that it lacks. A slot that a fault has
/// zeroed looks unused, so the spare is always consulted.
fn mend_from_spare(disk: &dyn Disk, mut file: Salvaged) -> io::Result<Vec<u8>> {
    let lost = lost_slots(&file);
    let holds_none = (0..RECENT_BYTES).step_by(SLOT_BYTES).all(|at| batch_at(&file, at).is_none());
    let mut spare = match salvage(disk, SPARE_FILE, SLOT_BYTES) {
        Err(_) if lost.is_empty() && !holds_none => return Ok(file.bytes),
        spare => spare?,
    };
    if holds_none && let Some((_, may_hide_the_newest)) = spare.unread.pop() {
        return Err(may_hide_the_newest);
    }
    for offset in (0..RING_BYTES).step_by(SLOT_BYTES) {
        let held = batch_at(&file, offset).max(batch_at(&file, RING_BYTES + offset));
        if (lost.contains(&offset) || batch_at(&spare, offset) > held)
            && let Some(slot) = sound_slot(&spare, offset)
        {
            file.bytes.resize(file.bytes.len().max(RING_BYTES), 0);
            file.bytes[offset..][..SLOT_BYTES].copy_from_slice(slot);
            file.unread.retain(|(at, _)| *at != offset);
        }
    }
    Ok(require_one_copy_of_each(file)?.bytes)
}

/// As [`read`], with the spare's entries for those that the file lacks.
pub fn read_with_spare(data: &dyn Disk) -> io::Result<[Vec<Accepted>; 2]> {
    Ok(read(&mend_from_spare(data, salvage(data, ACCEPTED_FILE, SLOT_BYTES)?)?))
}

/// Of a stopped follower. Fails if its file is there and holds no header. Blocks.
pub fn newest_accepted(data: &dyn Disk) -> io::Result<Option<SignedHeader>> {
    if data.read(ACCEPTED_FILE)?.is_none() && data.read(SPARE_FILE)?.is_none() {
        return Ok(None);
    }
    let newest = read_with_spare(data)?.into_iter().flatten().max_by_key(Accepted::batch);
    Ok(Some(newest.ok_or(io::ErrorKind::InvalidData)?.signed))
}

/// The last batch of each earlier stretch of unbroken replay that can be read now, oldest first.
/// One that is left out is only not cosigned again, until a later call finds it.
pub fn ended_stretches(data: &dyn Disk) -> Vec<Accepted> {
    let mut ended = BTreeMap::new();
    for name in [SET_ASIDE_FILE, STRETCHES_FILE] {
        let Ok(file) = data.open(name) else { continue };
        for offset in (0..STRETCHES * SLOT_BYTES).step_by(SLOT_BYTES) {
            let mut slot = [0; SLOT_BYTES];
            if file.read_at(offset as u64, &mut slot).is_ok()
                && let Ok(last) = Accepted::from_slot(&slot)
            {
                ended.insert((last.since, last.form, last.slices), last);
            }
        }
    }
    ended.into_values().collect()
}

/// Durably adds the stretch that ends with `last` to the [ended ones](ended_stretches). Blocks.
pub fn add_stretch(data: &dyn Disk, last: Accepted) -> io::Result<()> {
    let mut ended = match data.read(STRETCHES_FILE) {
        Ok(bytes) => {
            let bytes = bytes.unwrap_or_default();
            bytes.chunks(SLOT_BYTES).filter_map(|slot| Accepted::from_slot(slot).ok()).collect()
        }
        // New cosignatures must not wait for what only serves to repeat old ones.
        Err(error) => {
            reached!("follower: the list of stretches cannot be read");
            tracing::warn!(%error, "cannot read {STRETCHES_FILE}, so it becomes {SET_ASIDE_FILE}");
            let readable = ended_stretches(data);
            data.rename(STRETCHES_FILE, SET_ASIDE_FILE)?;
            readable
        }
    };
    ended.retain(|earlier| earlier.stretch() != last.stretch());
    ended.push(last);
    let newest = ended[ended.len().saturating_sub(STRETCHES)..].iter();
    data.replace(STRETCHES_FILE, &Vec::from_iter(newest.flat_map(|it| it.to_slot())))
}

/// The slots that are neither unused nor whole, and the files that were cut short.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let found =
        [(ACCEPTED_FILE, RECENT_BYTES), (SPARE_FILE, RING_BYTES), (STRETCHES_FILE, SLOT_BYTES)]
            .map(|(name, least_bytes)| check_file(data, name, least_bytes));
    Ok(found.into_iter().collect::<io::Result<Vec<_>>>()?.concat())
}

fn check_file(data: &dyn Disk, name: &str, least_bytes: usize) -> io::Result<Vec<Damage>> {
    let Some(bytes) = data.read(name)? else { return Ok(Vec::new()) };
    let cut = (bytes.len() < least_bytes).then(|| Damage {
        file: name.into(),
        offset: bytes.len() as u64,
        problem: format!("it was cut short, and had at least {least_bytes} bytes"),
    });
    let slots = bytes.chunks(SLOT_BYTES).zip((0..).step_by(SLOT_BYTES));
    let used = slots.filter(|(slot, _)| slot.iter().any(|&byte| byte != 0));
    let damage = |(slot, offset)| {
        let problem = Accepted::from_slot(slot).err()?.to_string();
        Some(Damage { file: name.into(), offset, problem })
    };
    Ok(used.filter_map(damage).chain(cut).collect())
}

/// Every call blocks.
pub struct AcceptedLog {
    disk: Arc<dyn Disk>,
    /// The file and its spare. `None` until both have been written whole, and again after any failure.
    files: Option<[Arc<dyn File>; 2]>,
    /// Oldest first.
    entries: VecDeque<Accepted>,
    /// Until the file is replaced. Otherwise a read that fails is waited out, or the milestones
    /// would go with it.
    has_bad_sectors: bool,
}

impl AcceptedLog {
    /// The last process may have died before its sync, so nothing in it is cosigned or proved
    /// before [`Self::make_durable`].
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Ok(Self::holding(&mend_from_spare(&*disk, read_one_copy_of_each(&*disk)?)?, disk))
    }

    /// Gives up what cannot be read, but only on a disk that otherwise works, and only if the spare
    /// has the recent entries among it.
    pub fn open_around_bad_sectors(disk: Arc<dyn Disk>) -> io::Result<Self> {
        disk.replace(PROBE_FILE, &PREAMBLE)?;
        disk.read(PROBE_FILE)?;
        disk.remove(PROBE_FILE)?;
        let bytes = mend_from_spare(&*disk, salvage(&*disk, ACCEPTED_FILE, SLOT_BYTES)?)?;
        Ok(Self { has_bad_sectors: true, ..Self::holding(&bytes, disk) })
    }

    fn holding(bytes: &[u8], disk: Arc<dyn Disk>) -> Self {
        let [recent, _] = read(bytes);
        if recent.is_empty() && !bytes.is_empty() {
            tracing::warn!("no accepted header can be read back, so this node joins afresh");
        }
        let mut log = Self { disk, files: None, entries: recent.into(), has_bad_sectors: false };
        log.drop_torn_group();
        log
    }

    pub fn make_durable(&mut self) -> io::Result<()> {
        if self.entries.is_empty() { Ok(()) } else { self.rewrite(&[]) }
    }

    pub fn entries(&self) -> impl Iterator<Item = &Accepted> {
        self.entries.iter()
    }

    pub fn last(&self) -> Option<Accepted> {
        self.entries.back().copied()
    }

    /// A crash may keep a group's later entries and lose an earlier one. None of them was cosigned,
    /// so replay resumes at the hole and leaves no batch without its cosignature.
    fn drop_torn_group(&mut self) {
        let newest = self.last().map_or(BatchNumber::GENESIS, |last| last.batch());
        let is_hole = |(before, after): (&Accepted, &Accepted)| {
            let claims_no_gap = after.since <= before.batch();
            let is_recent = newest - before.batch() <= MAX_GROUP as u64;
            after.batch() != before.batch() + 1 && claims_no_gap && is_recent
        };
        if let Some(place) = self.entries.iter().zip(self.entries.iter().skip(1)).position(is_hole)
        {
            self.entries.truncate(place + 1);
        }
    }

    /// Durably adds up to [`MAX_GROUP`] entries. After an error it may be called again.
    pub fn add(&mut self, group: &[Accepted]) -> io::Result<()> {
        if let (Some(last), Some(next)) = (self.last(), group.first())
            && last.stretch() != next.stretch()
        {
            add_stretch(&*self.disk, last)?;
        }
        // A file whose write or sync has failed can never be believed again, so it is replaced.
        match self.files.take() {
            None => self.rewrite(group)?,
            Some([file, spare]) => {
                for accepted in group {
                    let slot = accepted.to_slot();
                    accepted.offsets().try_for_each(|at| write_slot(&*file, at, &slot))?;
                    spare.write_at(accepted.ring_offset() as u64, &slot)?;
                }
                file.sync()?;
                spare.sync()?;
                self.files = Some([file, spare]);
            }
        }
        self.entries.extend(group);
        self.entries.drain(..self.entries.len().saturating_sub(ENTRIES));
        Ok(())
    }

    fn rewrite(&mut self, group: &[Accepted]) -> io::Result<()> {
        let [_, milestones] = read(&match self.has_bad_sectors {
            true => salvage(&*self.disk, ACCEPTED_FILE, SLOT_BYTES)?.bytes,
            false => read_one_copy_of_each(&*self.disk)?.bytes,
        });
        let old = milestones.iter().filter_map(|entry| Some((entry, entry.milestone_offset()?)));
        let recent = self.entries.iter().chain(group);
        let recent = recent.flat_map(|entry| entry.offsets().map(move |offset| (entry, offset)));
        let mut bytes = vec![0; RECENT_BYTES];
        for (entry, offset) in old.chain(recent) {
            bytes.resize(bytes.len().max(offset + SLOT_BYTES), 0);
            bytes[offset..][..SLOT_BYTES].copy_from_slice(&entry.to_slot());
        }
        let may_overwrite = group.is_empty() && !self.has_bad_sectors;
        let disk = &*self.disk;
        let write = |name, bytes| match disk.replace(name, bytes) {
            Err(error) if may_overwrite && error.kind() == io::ErrorKind::StorageFull => {
                overwrite(disk, name, bytes)
            }
            replaced => replaced,
        };
        write(ACCEPTED_FILE, &bytes)?;
        self.has_bad_sectors = false;
        write(SPARE_FILE, &bytes[..RING_BYTES])?;
        self.files = Some([self.disk.open(ACCEPTED_FILE)?, self.disk.open(SPARE_FILE)?]);
        Ok(())
    }
}

/// A milestone may need a new block. It only serves to compare old heads, so a full disk goes without it.
fn write_slot(file: &dyn File, offset: usize, slot: &[u8]) -> io::Result<()> {
    match file.write_at(offset as u64, slot) {
        Err(error) if offset >= RECENT_BYTES && error.kind() == io::ErrorKind::StorageFull => {
            Ok(())
        }
        written => written,
    }
}

/// For a start on a full disk. A sync alone could pass over pages whose last sync failed, so each entry
/// is written again where it is. Blank slots may be holes, which there is no room to fill.
fn overwrite(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let old = disk.read(name)?.ok_or(io::ErrorKind::StorageFull)?;
    let file = disk.open(name)?;
    let is_blank = |slot: &[u8]| slot.iter().all(|&byte| byte == 0);
    let mut old_slots = old.chunks(SLOT_BYTES);
    for (slot, offset) in bytes.chunks(SLOT_BYTES).zip((0..).step_by(SLOT_BYTES)) {
        if !(old_slots.next().is_some_and(is_blank) && is_blank(slot)) {
            write_slot(&*file, offset, slot)?;
        }
    }
    file.sync()?;
    disk.sync()
}
