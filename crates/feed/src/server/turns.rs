//! Sending a new batch first to as many auditors as a receipt needs.
//!
//! A feed server's link takes as long to carry every copy in any order. If its auditors share it
//! evenly, all get their last byte at the end. In two turns, the quickest two thirds get theirs a
//! third sooner. A turn is only a span of time, so no reader waits for another.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::PublicKey;

use super::latencies::Latencies;
use super::pace::Turn;

/// Nobody is sent a batch at more than twice the usual pace, which its own link may not carry.
const SHORTEST_TURN: f64 = 0.5;

pub(super) struct Turns {
    /// `None` if all are sent a batch at once.
    latencies: Option<Arc<Latencies>>,
    /// How many streams each auditor has open.
    readers: Mutex<BTreeMap<PublicKey, usize>>,
}

/// An auditor's place among the readers, for as long as its stream lasts.
pub(super) struct Place {
    turns: Arc<Turns>,
    auditor: PublicKey,
}

impl Turns {
    pub(super) fn new(latencies: Option<Arc<Latencies>>) -> Arc<Self> {
        Arc::new(Self { latencies, readers: Mutex::default() })
    }

    pub(super) fn join(self: &Arc<Self>, auditor: PublicKey) -> Place {
        *self.readers.lock().entry(auditor).or_default() += 1;
        Place { turns: self.clone(), auditor }
    }
}

impl Place {
    /// The auditor's, which share its pace.
    pub(super) fn streams(&self) -> usize {
        self.turns.readers.lock()[&self.auditor]
    }

    /// Those whose last cosignature came soonest go first. A second turn counts against its auditor,
    /// so two change places only if that gains.
    pub(super) fn turn(&self) -> Turn {
        let Some(latencies) = &self.turns.latencies else { return Turn::WHOLE };
        let mut readers = Vec::from_iter(self.turns.readers.lock().keys().copied());
        readers.sort_by_cached_key(|key| latencies.of_late(key).unwrap_or(u64::MAX));
        let first = (2 * readers.len()).div_ceil(3);
        let share = first as f64 / readers.len() as f64;
        match readers[..first].contains(&self.auditor) {
            true => Turn { start: 0., length: share },
            false => Turn { start: share, length: SHORTEST_TURN },
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut readers = self.turns.readers.lock();
        *readers.get_mut(&self.auditor).expect("it has joined") -= 1;
        readers.retain(|_, streams| *streams > 0);
    }
}
