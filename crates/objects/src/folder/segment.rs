//! A run of slots in three files.
//!
//! Claims are appended to the log, where the first sound record of a slot wins. The log alone cannot
//! tell a torn record from one that won and was damaged later. So before anybody hears of a winner,
//! it is synced, and then its place is synced in the index. Every process finds the same winner, so
//! any may finish that for another.
//!
//! Damage to the index is mended from the log. Damage to the log is mended from the spare, which has
//! each winner at the same place and nothing else. The spare is never synced, so after a power cut it
//! may lack the newest, until the next process to use the anchor [fills it](Segment::refill).

mod refilling;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_io::{Disk, File};

use super::record::{END, ENTRY_BYTES, Entry, Record, START, Span};
use super::root::if_there;

pub const FOLDER: &str = "anchor";
const SCAN_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub first: u64,
    pub slots: u64,
}

impl Bounds {
    pub fn log_name(self) -> String {
        format!("{:012}.log", self.first)
    }

    pub fn index_name(self) -> String {
        format!("{:012}.index", self.first)
    }

    fn spare_name(self) -> String {
        format!("{:012}.spare", self.first)
    }

    fn index_bytes(self) -> u64 {
        self.slots * ENTRY_BYTES as u64
    }

    fn entry_offset(self, slot: u64) -> u64 {
        (slot - self.first) * ENTRY_BYTES as u64
    }
}

pub struct Segment {
    bounds: Bounds,
    folder: Arc<dyn Disk>,
    log: Arc<dyn File>,
    index: Arc<dyn File>,
}

pub fn damage(bounds: Bounds, problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{FOLDER}/{} {problem}", bounds.log_name()))
}

impl Segment {
    pub fn open(root: &dyn Disk, bounds: Bounds) -> io::Result<Option<Self>> {
        let Some(folder) = root.existing_folder(FOLDER)? else { return Ok(None) };
        // They are made in the other order, so that an index with no log is a loss.
        let index = if_there(folder.open(&bounds.index_name()))?;
        let log = if_there(folder.open(&bounds.log_name()))?;
        match (log, index) {
            (None, None) => Ok(None),
            (None, Some(_)) if if_there(folder.open(&bounds.spare_name()))?.is_none() => {
                Err(damage(bounds, "is lost"))
            }
            (Some(log), Some(index)) if index.size()? == bounds.index_bytes() => {
                Ok(Some(Self { bounds, folder, log, index }))
            }
            _ => Self::make(root, bounds).map(Some),
        }
    }

    /// Safe to repeat. The index gets its size last, which so tells that both names are durable.
    pub fn make(root: &dyn Disk, bounds: Bounds) -> io::Result<Self> {
        let folder = root.folder(FOLDER)?;
        let make_file = |name: String| {
            folder.append(&name, &[])?;
            folder.sync()?;
            folder.open(&name)
        };
        let log = make_file(bounds.log_name())?;
        let index = make_file(bounds.index_name())?;
        index.resize(bounds.index_bytes())?;
        Ok(Self { bounds, folder, log, index })
    }

    /// Gives the slot's winner, which may be another's record. It calls `appended` before any sync.
    pub fn contend(&self, record: &Record, appended: impl FnOnce()) -> io::Result<Record> {
        self.folder.append(&self.bounds.log_name(), &record.encode())?;
        appended();
        self.winner(record.slot)?.ok_or_else(|| self.lost(record.slot))
    }

    pub fn winner(&self, slot: u64) -> io::Result<Option<Record>> {
        let record = match self.entry(slot)? {
            Entry::Blank => return self.settle(slot),
            Entry::Unsound if self.has_no_trace_of(slot)? => return Ok(None),
            Entry::Unsound => self.settle(slot)?,
            Entry::Sound(span) => self.read_or_mend(slot, span)?,
        };
        record.map(Some).ok_or_else(|| self.lost(slot))
    }

    fn entry(&self, slot: u64) -> io::Result<Entry> {
        let mut entry = [0; ENTRY_BYTES];
        self.index.read_at(self.bounds.entry_offset(slot), &mut entry)?;
        Ok(Entry::decode(slot, &entry))
    }

    fn spare(&self) -> io::Result<Option<Arc<dyn File>>> {
        if_there(self.folder.open(&self.bounds.spare_name()))
    }

    /// Whether both files end with the earlier winners, but for sound records of earlier slots. Any
    /// other byte may be what is left of this slot's winner.
    fn has_no_trace_of(&self, slot: u64) -> io::Result<bool> {
        let start = self.end_of_earlier_winners(slot)?;
        let size = self.log.size()?;
        if size < start || self.spare()?.map_or(Ok(0), |spare| spare.size())? > start {
            return Ok(false);
        }
        let rest = read(&*self.log, start..size)?;
        let is_earlier = |framed| Record::decode_any(framed).is_some_and(|it| it.slot < slot);
        Ok(rest.split_inclusive(|&byte| byte == END).all(is_earlier))
    }

    fn read_or_mend(&self, slot: u64, span: Span) -> io::Result<Option<Record>> {
        let logged = record_at(&*self.log, slot, span);
        if let Ok(None) | Err(_) = logged
            && let Some(spare) = self.spare()?
            && let Some(record) = record_at(&*spare, slot, span)?
        {
            self.log.write_at(span.offset, &record.encode())?;
            return self.log.sync().map(|()| Some(record));
        }
        logged
    }

    fn make_spare(&self) -> io::Result<Arc<dyn File>> {
        let name = self.bounds.spare_name();
        self.folder.append(&name, &[])?;
        self.folder.open(&name)
    }

    /// Finds the winner, and makes it durable.
    fn settle(&self, slot: u64) -> io::Result<Option<Record>> {
        let Some((span, record)) = self.scan(slot)? else { return Ok(None) };
        // After its writer's sync has failed, a record still reads back, and no sync would save it.
        self.log.write_at(span.offset, &record.encode())?;
        self.log.sync()?;
        self.make_spare()?.write_at(span.offset, &record.encode())?;
        self.index.write_at(self.bounds.entry_offset(slot), &span.encode(slot))?;
        self.index.sync()?;
        Ok(Some(record))
    }

    fn scan(&self, slot: u64) -> io::Result<Option<(Span, Record)>> {
        let start = self.end_of_earlier_winners(slot)?;
        // Only the last record within this size can be one that is still being written.
        let size = self.log.size()?;
        if size < start {
            return Err(damage(self.bounds, "was cut short"));
        }
        // A new index lacks old entries, and the log may since have lost their winners.
        if let Some(spare) = self.spare()?
            && let Some(found) = first_record(&*spare, slot, start..spare.size()?)?
        {
            return Ok(Some(found));
        }
        first_record(&*self.log, slot, start..size)
    }

    /// A slot is claimed only once the one before is won, so none of its records is before this.
    fn end_of_earlier_winners(&self, slot: u64) -> io::Result<u64> {
        let bounds = self.bounds;
        for from in [slot.saturating_sub(1).max(bounds.first), bounds.first] {
            let entries = read(&*self.index, bounds.entry_offset(from)..bounds.entry_offset(slot))?;
            for (place, entry) in entries.as_chunks().0.iter().enumerate().rev() {
                let earlier = from + place as u64;
                if let Entry::Sound(span) = Entry::decode(earlier, entry) {
                    if span.end() > self.log.size()? {
                        self.read_or_mend(earlier, span)?;
                    }
                    return Ok(span.end());
                }
            }
        }
        Ok(0)
    }

    fn lost(&self, slot: u64) -> io::Error {
        damage(self.bounds, &format!("no longer has a sound copy of slot {slot}"))
    }
}

fn first_record(
    file: &dyn File,
    slot: u64,
    within: Range<u64>,
) -> io::Result<Option<(Span, Record)>> {
    find_in_records(file, within, |span, record| (record.slot == slot).then_some((span, record)))
}

/// Shows `pick` the sound records in order, until it gives something.
fn find_in_records<T>(
    file: &dyn File,
    within: Range<u64>,
    mut pick: impl FnMut(Span, Record) -> Option<T>,
) -> io::Result<Option<T>> {
    let mut position = within.start;
    let mut framed = Vec::new();
    while position < within.end {
        for byte in read(file, position..within.end.min(position + SCAN_BYTES))? {
            position += 1;
            if byte == START {
                framed.clear();
            }
            framed.push(byte);
            if byte == END {
                let length = framed.len() as u32;
                let span = Span { offset: position - u64::from(length), length };
                if let Some(found) = Record::decode_any(&framed).and_then(|it| pick(span, it)) {
                    return Ok(Some(found));
                }
                framed.clear();
            }
        }
    }
    Ok(None)
}

fn record_at(file: &dyn File, slot: u64, span: Span) -> io::Result<Option<Record>> {
    if span.end() > file.size()? {
        return Ok(None);
    }
    Ok(Record::decode(slot, &read(file, span.offset..span.end())?))
}

fn read(file: &dyn File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_at(range.start, &mut bytes)?;
    Ok(bytes)
}
