//! A cut's bytes. A note starts with its format's name, and the rest is Postcard.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cut::{Cut, PartitionCut, TopicId};
use super::places::Offsets;
use super::record::Fingerprint;

/// That of 0.4.0, which is only read.
const FIRST: &[u8; 4] = b"RBK1";
const SECOND: &[u8; 4] = b"RBK2";

/// The topic and the writer. For each partition: `from`, `to`, `last`, `left_out`, `held` and `released`.
type First = (String, u32, Vec<(u64, u64, Option<(u64, u32)>, Offsets, Offsets, Offsets)>);

#[derive(Serialize, Deserialize)]
struct Second {
    topic: String,
    topic_id: Option<TopicId>,
    writer: u32,
    partitions: Vec<Partition>,
}

/// The anchor keeps every note, so the other offsets are distances from `to`, which are small.
#[derive(Serialize, Deserialize)]
struct Partition {
    to: u64,
    from: u64,
    last: Option<(u64, [u8; 4])>,
    epoch: Option<i32>,
    left_out: Offsets,
    held: Offsets,
    released: Offsets,
}

impl Cut {
    pub fn encode(&self) -> Vec<u8> {
        let Self { topic, topic_id, writer, partitions } = self.clone();
        let partition = |PartitionCut { from, to, last, epoch, left_out, held, released }| {
            let last = last.map(|it| (to - it.offset, it.checksum.to_le_bytes()));
            Partition { to, from: to - from, last, epoch, left_out, held, released }
        };
        let partitions = partitions.into_iter().map(partition).collect();
        let note = Second { topic, topic_id, writer, partitions };
        postcard::to_extend(&note, SECOND.to_vec()).expect("a vector takes any bytes")
    }

    pub fn decode(note: &[u8]) -> Option<Self> {
        match note.split_first_chunk()? {
            (FIRST, rest) => Some(Self::of_first(whole(rest)?)),
            (SECOND, rest) => Self::of_second(whole(rest)?),
            _ => None,
        }
    }

    fn of_first((topic, writer, partitions): First) -> Self {
        let partitions =
            partitions.into_iter().map(|(from, to, last, left_out, held, released)| {
                let last = last.map(|(offset, checksum)| Fingerprint { offset, checksum });
                PartitionCut { from, to, last, epoch: None, left_out, held, released }
            });
        Self { topic, topic_id: None, writer, partitions: partitions.collect() }
    }

    fn of_second(Second { topic, topic_id, writer, partitions }: Second) -> Option<Self> {
        let partition = |Partition { to, from, last, epoch, left_out, held, released }| {
            let last = match last {
                Some((distance, checksum)) => Some(Fingerprint {
                    offset: to.checked_sub(distance)?,
                    checksum: u32::from_le_bytes(checksum),
                }),
                None => None,
            };
            let from = to.checked_sub(from)?;
            Some(PartitionCut { from, to, last, epoch, left_out, held, released })
        };
        let partitions = partitions.into_iter().map(partition).collect::<Option<_>>()?;
        Some(Self { topic, topic_id, writer, partitions })
    }
}

fn whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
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
        let old = Cut { topic: "t".into(), topic_id: None, writer: 7, partitions: vec![partition] };
        let mut new = Cut { topic_id: Some(*b"0123456789abcdef"), ..old.clone() };
        new.partitions[0].epoch = Some(3);
        let first = b"RBK1\x01t\x07\x01\x05\xac\x02\x01\xaa\x02\x09\x01\x06\x02\x02\x01\x01\x08\x01\x01\x03\x01";
        let second =
            b"RBK2\x01t\x010123456789abcdef\x07\x01\xac\x02\xa7\x02\x01\x02\x09\0\0\0\x01\x06\
                       \x01\x06\x02\x02\x01\x01\x08\x01\x01\x03\x01";
        assert_eq!(new.encode(), second);
        for (note, cut) in [(&first[..], old), (second, new)] {
            assert_eq!(Cut::decode(note), Some(cut));
            assert!((0..note.len()).all(|length| Cut::decode(&note[..length]).is_none()));
        }
    }
}
