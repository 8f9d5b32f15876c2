//! Says what each offset of a fetch's answer is: a record, an aborted record, a marker, or missing.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use krafka::__private::protocol::{
    FetchPartitionResponse, RecordBatch, RecordBatchHeader, TimestampType,
};
use rootbook_books::Columns;

use crate::cutting::{Piece, Record};

/// Where the next fetch of a partition starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Cursor {
    pub offset: u64,
    /// The leader epoch of the offset before. A broker whose log has another there says so.
    pub epoch: Option<i32>,
}

/// A committed record, with its value still unread.
pub(super) struct Stored<'a> {
    pub offset: u64,
    own_ms: i64,
    /// On a topic whose broker stamps the records.
    appended_ms: Option<i64>,
    value: &'a [u8],
}

impl Stored<'_> {
    pub fn parse(&self, columns: &Columns, latest_ms: i64, arrived: Duration) -> Record {
        let record =
            Record::new(self.offset, self.own_ms, latest_ms, arrived, (self.value, columns));
        match self.appended_ms {
            Some(time_ms) => record.stamped(time_ms, latest_ms),
            None => record,
        }
    }
}

/// Hands over what the answer has from `cursor` on, in order, and moves that past it. The offsets that
/// no piece names are markers and aborted records.
pub(super) fn account(
    answer: FetchPartitionResponse,
    cursor: &mut Cursor,
    mut take: impl FnMut(Piece<Stored>),
) -> Result<()> {
    let mut aborted = answer.aborted_transactions;
    aborted.sort_by_key(|transaction| transaction.first_offset);
    let mut aborted = aborted.into_iter().peekable();
    let mut aborting = HashSet::new();
    let mut bytes = answer.records.unwrap_or_default();
    // An answer may end within a batch.
    while bytes.len() >= RecordBatchHeader::SIZE {
        let unreadable =
            || format!("cannot read partition {}, offset {}", answer.partition, cursor.offset);
        if RecordBatchHeader::peek(&bytes).with_context(unreadable)?.total_size() > bytes.len() {
            break;
        }
        let batch = RecordBatch::decode(&mut bytes).with_context(unreadable)?;
        let last = batch.base_offset + i64::from(batch.last_offset_delta);
        while let Some(begun) = aborted.next_if(|transaction| transaction.first_offset <= last) {
            aborting.insert(begun.producer_id);
        }
        if is_abort_marker(&batch) {
            aborting.remove(&batch.producer_id);
        }
        let is_aborted = batch.attributes.is_transactional && aborting.contains(&batch.producer_id);
        let has_events = !batch.attributes.is_control_batch && !is_aborted;
        let offsets = batch.base_offset as u64..last as u64 + 1;
        if offsets.end > cursor.offset {
            account_batch(&batch, offsets, has_events, cursor, &mut take);
        }
    }
    Ok(())
}

fn account_batch(
    batch: &RecordBatch,
    offsets: Range<u64>,
    has_events: bool,
    cursor: &mut Cursor,
    take: &mut impl FnMut(Piece<Stored>),
) {
    fn miss_up_to(end: u64, cursor: &mut Cursor, take: &mut impl FnMut(Piece<Stored>)) {
        if cursor.offset < end {
            take(Piece::Missing(cursor.offset..end));
            cursor.offset = end;
        }
    }
    miss_up_to(offsets.start, cursor, take);
    cursor.epoch = Some(batch.partition_leader_epoch).filter(|epoch| *epoch >= 0);
    take(Piece::Epoch { from: cursor.offset, epoch: cursor.epoch });
    if has_events {
        let is_stamped = batch.attributes.timestamp_type == TimestampType::LogAppendTime;
        for record in &batch.records {
            let offset = offsets.start + record.offset_delta as u64;
            if offset >= cursor.offset {
                // Compaction keeps a batch's range, and takes records out of it.
                miss_up_to(offset, cursor, take);
                take(Piece::Record(Stored {
                    offset,
                    own_ms: batch.base_timestamp.saturating_add(record.timestamp_delta),
                    appended_ms: is_stamped.then_some(batch.max_timestamp),
                    value: record.value.as_deref().unwrap_or_default(),
                }));
                cursor.offset = offset + 1;
            }
        }
        miss_up_to(offsets.end, cursor, take);
    }
    cursor.offset = offsets.end;
}

/// A control record's key is a version and a type, of two bytes each. The type of an abort is 0.
fn is_abort_marker(batch: &RecordBatch) -> bool {
    let key = batch.records.first().and_then(|record| record.key.as_deref());
    batch.attributes.is_control_batch && matches!(key, Some([_, _, 0, 0, ..]))
}

#[cfg(test)]
mod tests {
    use krafka::__private::protocol::{AbortedTransaction, Record};

    use super::*;

    /// It spans `offsets`, and has records only at `kept`.
    fn batch(offsets: Range<i64>, kept: &[i64], producer: Option<i64>) -> RecordBatch {
        let mut batch = RecordBatch::new();
        batch.base_offset = offsets.start;
        batch.last_offset_delta = (offsets.end - offsets.start - 1) as i32;
        batch.attributes.is_transactional = producer.is_some();
        batch.producer_id = producer.unwrap_or(-1);
        let record =
            |at: &i64| Record::new(None, None).with_offset_delta((at - offsets.start) as i32);
        batch.records = kept.iter().map(record).collect();
        batch
    }

    fn marker(offset: i64, producer: i64, commits: bool) -> RecordBatch {
        let mut batch = batch(offset..offset + 1, &[offset], Some(producer));
        batch.attributes.is_control_batch = true;
        batch.records[0].key = Some(vec![0, 0, 0, commits.into()].into());
        batch
    }

    /// The records and the missing offsets, and where the next fetch starts.
    fn read(bytes: &[u8], aborted: &[(i64, i64)], from: u64) -> (Vec<u64>, Vec<u64>, u64) {
        let mut answer = FetchPartitionResponse::default();
        answer.records = Some(bytes.to_vec().into());
        answer.aborted_transactions = (aborted.iter())
            .map(|&(producer_id, first_offset)| AbortedTransaction { producer_id, first_offset })
            .collect();
        let (mut records, mut missing) = (Vec::new(), Vec::new());
        let mut cursor = Cursor { offset: from, epoch: None };
        let take = |piece: Piece<Stored>| match piece {
            Piece::Record(stored) => records.push(stored.offset),
            Piece::Missing(offsets) => missing.extend(offsets),
            Piece::Epoch { .. } => {}
        };
        account(answer, &mut cursor, take).unwrap();
        (records, missing, cursor.offset)
    }

    fn encoded(batches: &[RecordBatch]) -> Vec<u8> {
        batches.iter().flat_map(|batch| batch.encode().unwrap()).collect()
    }

    #[test]
    fn only_a_producers_records_from_an_aborted_start_to_its_marker_are_left_out() {
        let bytes = encoded(&[
            batch(0..1, &[0], Some(1)),
            marker(1, 1, true),
            batch(2..4, &[2, 3], Some(1)),
            batch(4..5, &[4], Some(2)),
            batch(5..6, &[5], Some(3)),
            marker(6, 2, true),
            batch(7..8, &[7], Some(1)),
            marker(8, 1, false),
            batch(9..10, &[9], Some(1)),
            batch(10..11, &[10], None),
        ]);
        assert_eq!(read(&bytes, &[(3, 5), (1, 2)], 0), (vec![0, 4, 9, 10], vec![], 11));
    }

    #[test]
    fn what_compaction_took_is_missing_wherever_the_fetch_starts_or_is_cut() {
        let batches =
            [batch(2..7, &[3, 5], None), batch(7..9, &[], None), batch(10..11, &[10], None)];
        let bytes = encoded(&batches);
        let ends =
            [(1, 7), (2, 9), (3, 11)].map(|(count, end)| (encoded(&batches[..count]).len(), end));
        for from in 0..7 {
            for length in 0..=bytes.len() {
                let end = ends.iter().rfind(|(size, _)| *size <= length).map_or(from, |it| it.1);
                let (records, missing) = (from..end).partition(|it| [3, 5, 10].contains(it));
                assert_eq!(read(&bytes[..length], &[], from), (records, missing, end));
            }
        }
    }
}
