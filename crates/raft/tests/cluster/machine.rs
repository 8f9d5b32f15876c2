//! A state machine that keeps a list of numbers, and checks every promise that events make.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use rootbook_raft::{Checkpoint, Command, Consensus, Entry, Event, Events, LogId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// Every commit that any node has ever reported, by index.
pub type History = Arc<Mutex<BTreeMap<u64, (LogId, Option<u64>)>>>;

#[derive(Clone, Default)]
pub struct Applied {
    pub id: Option<LogId>,
    pub numbers: Vec<u64>,
    pub restores: usize,
    pub truncations: usize,
    /// The most entries that it has held without knowing them to be committed.
    pub most_pending: usize,
}

impl Applied {
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let state = self.numbers.iter().flat_map(|number| number.to_be_bytes()).collect();
        Some(Checkpoint { applied: self.id?, state })
    }
}

/// The number of a command with a body of 1 MiB.
pub const LARGE: u64 = (1 << 40) + 1;

/// Every fourth is flagged, and the bodies differ in size.
pub fn command(number: u64) -> Command {
    let bytes = if number == LARGE { 1 << 20 } else { number * 37 % 700 };
    Command {
        head: Bytes::copy_from_slice(&number.to_be_bytes()),
        body: vec![number as u8; bytes as usize].into(),
        flagged: number.is_multiple_of(4),
    }
}

pub async fn run(
    log: Consensus,
    mut events: Events,
    applied: watch::Sender<Applied>,
    history: History,
    delay_ms: Arc<AtomicU64>,
) {
    let mut pending = VecDeque::<Entry>::new();
    while let Some(event) = events.next().await {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(delay_ms.load(Relaxed)) {
            sleep(Duration::from_millis(10)).await;
        }
        applied.send_modify(|applied| match event {
            Event::Restore(Checkpoint { applied: id, state }) => {
                pending.clear();
                applied.id = Some(id);
                applied.numbers = state.chunks(8).map(|mut number| number.get_u64()).collect();
                applied.restores += 1;
                assert!(applied.restores < 1000, "it is told to restore again and again");
                log.set_may_lead(true);
            }
            Event::Appended(entry) => {
                let previous = pending.back().map(|entry| entry.id).or(applied.id).unwrap();
                assert!(entry.id > previous && entry.id.index > previous.index);
                assert!(entry.command.is_some() == (entry.id.term == previous.term));
                pending.push_back(entry);
                applied.most_pending = applied.most_pending.max(pending.len());
            }
            Event::Truncated { from } => {
                assert!(from > applied.id.unwrap().index, "a committed entry was truncated");
                pending.retain(|entry| entry.id.index < from);
                applied.truncations += 1;
            }
            Event::Committed(id) => {
                assert!(Some(id) > applied.id);
                applied.id = Some(id);
                while let Some(entry) = pending.pop_front_if(|entry| entry.id.index <= id.index) {
                    let number = entry.command.as_ref().map(|it| it.head.clone().get_u64());
                    assert_eq!(entry.command, number.map(command));
                    let first = *history.lock().entry(entry.id.index).or_insert((entry.id, number));
                    assert_eq!(first, (entry.id, number), "two nodes committed different entries");
                    applied.numbers.extend(number);
                }
            }
        });
    }
}
