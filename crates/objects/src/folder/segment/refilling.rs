//! Giving each of a segment's files what it lacks, so that the next loss is again the only one.
//!
//! This writes what reading each slot would, with one pass and one sync for all of them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use rootbook_io::File;

use super::{Segment, find_in_records, record_at};
use crate::folder::record::{Entry, Record, Span};

/// A file that was made anew lacks all of the earlier slots but the few that were read since.
const FIRST_SAMPLES: usize = 8;
/// A refill that was cut short leaves a run of later ones.
const SPREAD_SAMPLES: u64 = 4;

/// A read that fails counts as no copy, since all that follows from it is a write of the other.
fn copy_in(file: &dyn File, slot: u64, span: Span) -> Option<Record> {
    record_at(file, slot, span).ok().flatten()
}

impl Segment {
    /// Whether a file lacks one of a few slots of `won`. Each `shift` tries some others.
    pub fn shows_a_loss(&self, won: &Range<u64>, shift: u64) -> io::Result<bool> {
        let Some(spare) = self.spare()? else { return Ok(true) };
        let count = won.end - won.start;
        // The shift grows as the newest segment does, and so is scaled to move within that too.
        let spread = (0..SPREAD_SAMPLES)
            .map(|sample| won.start + (shift / 7 + sample * count / SPREAD_SAMPLES) % count);
        for slot in won.clone().take(FIRST_SAMPLES).chain(spread) {
            let Entry::Sound(span) = self.entry(slot)? else { return Ok(true) };
            if copy_in(&*self.log, slot, span).is_some() != copy_in(&*spare, slot, span).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Each of `slots` must have been won.
    pub fn refill(&self, slots: Range<u64>) -> io::Result<()> {
        if slots.is_empty() {
            return Ok(());
        }
        let spare = self.spare()?.map_or_else(|| self.make_spare(), Ok)?;
        let mut scanned = None;
        let mut unindexed = Vec::new();
        let mut has_copied = false;
        for slot in slots {
            let span = match self.entry(slot)? {
                Entry::Sound(span) => span,
                Entry::Blank | Entry::Unsound => {
                    let winners = match &scanned {
                        Some(winners) => winners,
                        None => scanned.insert(self.winners(&*spare)?),
                    };
                    let Some(&span) = winners.get(&slot) else { continue };
                    unindexed.push((slot, span));
                    span
                }
            };
            let (lacking, record) = match [&self.log, &spare].map(|it| copy_in(&**it, slot, span)) {
                [Some(record), None] => (&spare, record),
                [None, Some(record)] => (&self.log, record),
                _ => continue,
            };
            lacking.write_at(span.offset, &record.encode())?;
            has_copied = true;
        }
        if has_copied || !unindexed.is_empty() {
            self.log.sync()?;
            for (slot, span) in unindexed {
                self.index.write_at(self.bounds.entry_offset(slot), &span.encode(slot))?;
            }
            self.index.sync()?;
            spare.sync()?;
            self.folder.sync()?;
        }
        Ok(())
    }

    /// The spare comes first, since it has only winners.
    fn winners(&self, spare: &dyn File) -> io::Result<BTreeMap<u64, Span>> {
        let mut winners = BTreeMap::new();
        for file in [spare, &*self.log] {
            find_in_records(file, 0..file.size()?, |span, record| {
                winners.entry(record.slot).or_insert(span);
                None::<()>
            })?;
        }
        Ok(winners)
    }
}
