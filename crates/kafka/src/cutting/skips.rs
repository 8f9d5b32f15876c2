//! What the operator has said to leave out.
//!
//! The flag may outlive its topic, whose offsets then name other events. So each place comes with the
//! checksum that its stop printed, and counts only where that fits.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use super::cut::PartitionCut;
use super::merge::Record;
use super::places::{Offsets, Place, parse_run};

/// As text it is `0:17@9f04c2e1` for one event, or `2:100-199@5b1d03aa` for offsets that are lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Skip {
    pub partition: usize,
    pub offsets: Range<u64>,
    checksum: u32,
}

impl Skip {
    pub(super) fn of_event(partition: usize, record: &Record) -> Self {
        let offsets = record.offset..record.offset + 1;
        Self { partition, offsets, checksum: record.contents_checksum }
    }

    /// It holds only until the partition's cut moves on from `last`.
    pub(super) fn of_loss(partition: usize, offsets: Range<u64>, last: &PartitionCut) -> Self {
        Self { partition, offsets, checksum: checksum_of(last) }
    }

    pub fn place(&self) -> Place {
        Place { partition: self.partition, offset: self.offsets.start }
    }
}

fn checksum_of(cut: &PartitionCut) -> u32 {
    let last = cut.last.map_or(0, |last| last.checksum);
    crc32fast::hash(&[&cut.to.to_le_bytes()[..], &last.to_le_bytes()].concat())
}

impl fmt::Display for Skip {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { partition, offsets, checksum } = self;
        write!(out, "{partition}:{}", offsets.start)?;
        if offsets.end - offsets.start > 1 {
            write!(out, "-{}", offsets.end - 1)?;
        }
        write!(out, "@{checksum:08x}")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Skips(Vec<Skip>);

impl Skips {
    pub(super) fn name(&self, partition: usize, record: &Record) -> bool {
        self.0.contains(&Skip::of_event(partition, record))
    }

    /// The offsets that may be missing from a partition whose cut is `last`.
    pub(super) fn lost(&self, partition: usize, last: &PartitionCut) -> Offsets {
        let mut lost = Offsets::default();
        for skip in &self.0 {
            if skip.partition == partition && skip.checksum == checksum_of(last) {
                lost.insert(skip.offsets.clone());
            }
        }
        lost
    }
}

#[derive(Debug, thiserror::Error)]
#[error("write each as its stop printed it, such as 0:17@9f04c2e1, with commas between them")]
pub struct NotSkips;

impl FromStr for Skips {
    type Err = NotSkips;

    fn from_str(text: &str) -> Result<Self, NotSkips> {
        let skip = |text: &str| {
            let (run, checksum) = text.trim().split_once('@')?;
            let (partition, offsets) = parse_run(run)?;
            Some(Skip { partition, offsets, checksum: u32::from_str_radix(checksum, 16).ok()? })
        };
        text.split(',').map(skip).collect::<Option<_>>().map(Self).ok_or(NotSkips)
    }
}
