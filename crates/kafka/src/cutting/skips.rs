//! What the operator has said to leave out.
//!
//! The flag may outlive its topic, whose offsets then name other events. So each place comes with the
//! checksum that its stop printed, and counts only where that fits: of the record, or for lost offsets
//! of the topic's id.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use super::cut::{PartitionCut, TopicId};
use super::places::{Offsets, Place, parse_run};
use super::record::Record;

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

    pub fn place(&self) -> Place {
        Place { partition: self.partition, offset: self.offsets.start }
    }
}

/// Offsets that a partition lacks, and that may have had events which are in no batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loss {
    /// From the first to the last. The records that are left between them are still taken.
    pub skip: Skip,
    pub count: u64,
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

    /// The offsets that may be missing from a partition.
    pub(super) fn lost(&self, topic: TopicId, partition: usize) -> Offsets {
        let mut lost = Offsets::default();
        for skip in &self.0 {
            if skip.partition == partition && skip.checksum == crc32fast::hash(&topic) {
                lost.insert(skip.offsets.clone());
            }
        }
        lost
    }

    /// What the batches after `cut` need of the `missing` offsets, which are in order, unless all of
    /// that may be missing.
    pub fn loss(
        &self,
        topic: TopicId,
        partition: usize,
        cut: &PartitionCut,
        missing: &[Range<u64>],
    ) -> Option<Loss> {
        let mut lost = Vec::new();
        for run in missing {
            let needed = cut.held.runs().iter().cloned().chain(Some(cut.to..u64::MAX));
            let both = needed.map(|needed| needed.start.max(run.start)..needed.end.min(run.end));
            lost.extend(both.filter(|run| !run.is_empty()));
        }
        let offsets = lost.first()?.start..lost.last()?.end;
        let excused = self.lost(topic, partition);
        let skip = Skip { partition, offsets, checksum: crc32fast::hash(&topic) };
        let count = lost.iter().map(|run| run.end - run.start).sum();
        (!lost.iter().all(|run| excused.covers(run))).then_some(Loss { skip, count })
    }
}

impl FromIterator<Self> for Skips {
    fn from_iter<All: IntoIterator<Item = Self>>(all: All) -> Self {
        Self(all.into_iter().flat_map(|Self(skips)| skips).collect())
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
