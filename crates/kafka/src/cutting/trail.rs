//! What a reader has seen of a partition's log, by which it tells whether a cut was made from that log.

use std::ops::Range;

use super::cut::PartitionCut;
use super::places::Offsets;
use super::record::{Fingerprint, Record};

/// What a partition has next. Any offsets between two pieces are markers and aborted records.
#[derive(Debug)]
pub enum Piece<R = Record> {
    Record(R),
    /// The log has nothing at these offsets, and so they may have been events.
    Missing(Range<u64>),
    /// The offsets from here on were written by the leader of this epoch.
    Epoch {
        from: u64,
        epoch: Option<i32>,
    },
}

impl<R> Piece<R> {
    pub fn map<T>(self, change: impl FnOnce(R) -> T) -> Piece<T> {
        match self {
            Self::Record(record) => Piece::Record(change(record)),
            Self::Missing(offsets) => Piece::Missing(offsets),
            Self::Epoch { from, epoch } => Piece::Epoch { from, epoch },
        }
    }
}

#[derive(Default)]
pub struct Trail {
    /// With all that lies before the start.
    unseen: Offsets,
    /// Where each begins.
    epochs: Vec<(u64, Option<i32>)>,
    /// The offset of the last record below the cut, and the checksums that a note may have for it.
    passed: Option<(u64, [u32; 2])>,
}

impl Trail {
    pub fn starting_at(start: u64) -> Self {
        let mut trail = Self::default();
        trail.unseen.insert(0..start);
        trail
    }

    pub fn note<R>(&mut self, piece: &Piece<R>) {
        match piece {
            Piece::Record(_) => {}
            Piece::Missing(offsets) => self.unseen.insert(offsets.clone()),
            Piece::Epoch { from, epoch } => {
                if self.epochs.last().is_none_or(|(_, last)| last != epoch) {
                    self.epochs.push((*from, *epoch));
                }
            }
        }
    }

    /// Takes each record below the cut, in order.
    pub fn pass(&mut self, record: &Record) {
        self.passed = Some((record.offset, record.checksums));
    }

    /// Of a cut that was made from this very log.
    pub(super) fn pass_up_to(&mut self, cut: &PartitionCut) {
        self.passed = cut.last.map(|last| (last.offset, [last.checksum; 2]));
    }

    /// That of the last offset below `end`, up to which the log has been read.
    pub(super) fn epoch_before(&self, end: u64) -> Option<i32> {
        let offset = end.checked_sub(1).filter(|&offset| !self.unseen.contains(offset))?;
        self.epochs[..self.epochs.partition_point(|(from, _)| *from <= offset)].last()?.1
    }

    /// Of a log that has been read up to the cut. Two logs that have one epoch at an offset are the
    /// same up to there. The fingerprint is for the cuts of 0.4.0, and for brokers that were rolled back.
    pub fn contradicts(&self, cut: &PartitionCut) -> bool {
        let is_other = |last: Fingerprint| match self.unseen.contains(last.offset) {
            true => self.passed.is_some_and(|(offset, _)| offset > last.offset),
            false => !self.passed.is_some_and(|(offset, checksums)| {
                offset == last.offset && checksums.contains(&last.checksum)
            }),
        };
        cut.last.is_some_and(is_other)
            || cut.epoch.zip(self.epoch_before(cut.to)).is_some_and(|(noted, seen)| noted != seen)
    }
}
