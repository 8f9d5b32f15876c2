//! The note that is saved with each batch. It sits unencrypted in the anchor, so it has only offsets.

use std::fmt;

use super::places::{Offsets, Place};
use super::record::Fingerprint;

/// A topic that is made anew under the same name has another.
pub type TopicId = [u8; 16];

/// Which events a batch holds, and where the next one starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub topic: String,
    /// 0.4.0 noted none.
    pub topic_id: Option<TopicId>,
    /// Drawn by each connector as it starts, so that two never take one batch for their own.
    pub writer: u32,
    pub partitions: Vec<PartitionCut>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartitionCut {
    pub from: u64,
    /// Each event below this is in this batch or an earlier one, or is left out, or is held.
    pub to: u64,
    /// The last record below `to`. By this and the epoch, a partition that has been rewritten shows.
    pub last: Option<Fingerprint>,
    /// That of the leader which wrote the offset before `to`.
    pub epoch: Option<i32>,
    /// Repeats, skipped events and lost offsets, between `from` and `to`.
    pub left_out: Offsets,
    /// Events that wait for a credit, however old.
    pub held: Offsets,
    /// Events below `from` that were held, and are in this batch.
    pub released: Offsets,
}

impl Cut {
    /// Of a ledger whose books have all events below these offsets. Other partitions start at 0.
    pub fn start(topic: &str, offsets: &[u64]) -> Self {
        let at = |&offset| PartitionCut { from: offset, to: offset, ..PartitionCut::default() };
        let partitions = offsets.iter().map(at).collect();
        Self { topic: topic.to_owned(), topic_id: None, writer: 0, partitions }
    }

    pub fn held(&self) -> impl Iterator<Item = Place> {
        let partitions = self.partitions.iter().enumerate();
        partitions.flat_map(|(partition, cut)| {
            cut.held.iter().map(move |offset| Place { partition, offset })
        })
    }

    /// Whether a topic with that id and so many partitions can be the one that it was cut from.
    pub fn may_be_of(&self, id: TopicId, partitions: usize) -> bool {
        self.topic_id.map_or(self.partitions.len() <= partitions, |own| own == id)
    }
}

/// The batch's new offsets.
impl fmt::Display for Cut {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let partitions = self.partitions.iter().enumerate().filter(|(_, cut)| cut.from < cut.to);
        let runs =
            partitions.map(|(partition, cut)| format!("{partition}:{}-{}", cut.from, cut.to - 1));
        write!(out, "the offsets {}", Vec::from_iter(runs).join(","))
    }
}

impl PartitionCut {
    /// No event below this is in a later batch.
    pub fn first_needed(&self) -> u64 {
        self.held.iter().next().unwrap_or(self.to)
    }

    /// Reading from here shows whether the partition still has the log that was cut.
    pub fn first_checked(&self) -> u64 {
        self.last.map_or(self.to.saturating_sub(1), |last| last.offset)
    }

    /// Whether the batch holds the event at `offset`, if there is one.
    pub fn includes(&self, offset: u64) -> bool {
        let is_kept_out = self.left_out.contains(offset) || self.held.contains(offset);
        self.released.contains(offset) || ((self.from..self.to).contains(&offset) && !is_kept_out)
    }

    /// No event of the batch is below this.
    pub fn first_included(&self) -> u64 {
        let after_left_out = self.left_out.runs().first().filter(|run| run.start <= self.from);
        let first_new = after_left_out.map_or(self.from, |run| run.end);
        self.released.iter().next().unwrap_or(first_new)
    }
}
