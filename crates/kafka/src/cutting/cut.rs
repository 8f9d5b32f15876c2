//! The note that is saved with each batch. It sits unencrypted in the anchor, so it has only offsets.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::merge::{Fingerprint, Record};
use super::places::{Offsets, Place};

/// It names the format too.
const MAGIC: &[u8; 4] = b"RBK1";

/// Which events a batch holds, and where the next one starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub topic: String,
    /// Drawn by each connector as it starts, so that two never take one batch for their own.
    pub writer: u32,
    pub partitions: Vec<PartitionCut>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionCut {
    pub from: u64,
    /// Each event below this is in this batch or an earlier one, or is left out, or is held.
    pub to: u64,
    /// The last record below `to`, by which a partition that has been rewritten shows.
    pub last: Option<Fingerprint>,
    /// Repeats and skipped events, between `from` and `to`.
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
        Self { topic: topic.to_owned(), writer: 0, partitions: offsets.iter().map(at).collect() }
    }

    pub fn held(&self) -> impl Iterator<Item = Place> {
        let partitions = self.partitions.iter().enumerate();
        partitions.flat_map(|(partition, cut)| {
            cut.held.iter().map(move |offset| Place { partition, offset })
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, MAGIC.to_vec()).expect("a vector takes any bytes")
    }

    pub fn decode(note: &[u8]) -> Option<Self> {
        let (cut, rest) = postcard::take_from_bytes(note.strip_prefix(MAGIC)?).ok()?;
        rest.is_empty().then_some(cut)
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
    /// Whether the partition had no such record when this cut was made.
    pub fn contradicts(&self, record: &Record) -> bool {
        let is_other =
            |last: Fingerprint| last.offset <= record.offset && last != record.fingerprint();
        record.offset < self.to && self.last.is_some_and(is_other)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes outlast the program that wrote them.
    #[test]
    fn a_note_keeps_its_bytes() {
        let mut partition = PartitionCut { from: 5, to: 300, ..PartitionCut::default() };
        partition.last = Some(Fingerprint { offset: 298, checksum: 9 });
        partition.left_out.insert(6..8);
        partition.held.insert_one(1);
        partition.held.insert_one(10);
        partition.released.insert_one(3);
        let cut = Cut { topic: "t".into(), writer: 7, partitions: vec![partition] };
        let note = b"RBK1\x01t\x07\x01\x05\xac\x02\x01\xaa\x02\x09\x01\x06\x02\x02\x01\x01\x08\x01\x01\x03\x01";
        assert_eq!(cut.encode(), note);
        assert_eq!(Cut::decode(note), Some(cut));
        assert!((0..note.len()).all(|length| Cut::decode(&note[..length]).is_none()));
    }
}
