//! The state machine's view of the log: a cursor that reports how the log differs from what it has
//! reported so far.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::log::{Logged, Slot, State};
use crate::node::Node;
use crate::{Checkpoint, Event, LogId};

/// The most that is reported past the commit. After a start nothing is known to be committed, and the state
/// machine would otherwise hold a whole backlog. No commit waits for the reader, so this cannot jam.
const AHEAD_ENTRIES: u64 = 256;
const AHEAD_BYTES: u64 = 64 << 20;

/// Entries are read as they are asked for, so a slow reader holds up nothing and costs no memory.
pub struct Events {
    node: Arc<Node>,
    /// `None` until the first [`Event::Restore`].
    cursor: Option<Cursor>,
    /// Kept across calls, so that a caller who often cancels still gets there.
    reading: Option<BoxFuture<'static, io::Result<Vec<Logged>>>>,
}

struct Cursor {
    committed: LogId,
    /// The entries reported after `committed`.
    appended: VecDeque<LogId>,
}

enum Step {
    Report(Event),
    Read(Slot),
}

impl Events {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        Self { node, cursor: None, reading: None }
    }

    /// Makes the next event a [`Event::Restore`], from the newest checkpoint.
    pub fn start_over(&mut self) {
        (self.cursor, self.reading) = (None, None);
    }

    /// Cancel-safe. `None` once the node has halted or shut down.
    pub async fn next(&mut self) -> Option<Event> {
        let stopping = self.node.stopping.clone();
        let event = tokio::select! {
            biased;
            () = stopping.cancelled() => return None,
            event = self.next_event() => event,
        };
        if let Some(cursor) = &self.cursor {
            self.node.backlog.note_read(cursor.last().index);
        }
        if matches!(event, Event::Restore(_)) {
            self.node.set_may_lead(false);
        }
        Some(event)
    }

    async fn next_event(&mut self) -> Event {
        loop {
            if let Some(reading) = &mut self.reading {
                // After a failed read the log is repaired, and the entry comes up again.
                let entry = reading.await.ok().and_then(|mut entries| entries.pop());
                self.reading = None;
                if let Some(event) = entry.and_then(|entry| self.cursor.as_mut()?.pass(entry)) {
                    return event;
                }
            }
            match self.node.log.until(|state| next_step(&mut self.cursor, state)).await {
                Step::Report(event) => return event,
                Step::Read(slot) => {
                    self.reading = Some(self.node.log.clone().read(vec![slot]).boxed());
                }
            }
        }
    }
}

fn next_step(cursor: &mut Option<Cursor>, state: &State) -> Option<Step> {
    let checkpoint = &state.trusted()?.checkpoint;
    match cursor {
        Some(cursor) if cursor.is_on(state) => cursor.next_step(state),
        _ => {
            *cursor = Some(Cursor::at(checkpoint));
            Some(Step::Report(Event::Restore(checkpoint.clone())))
        }
    }
}

impl Cursor {
    fn at(Checkpoint { applied, .. }: &Checkpoint) -> Self {
        Self { committed: *applied, appended: VecDeque::new() }
    }

    fn last(&self) -> LogId {
        self.appended.back().copied().unwrap_or(self.committed)
    }

    /// Whether the log still holds any entry that was reported, to go on from.
    fn is_on(&self, state: &State) -> bool {
        self.appended.iter().rev().chain([&self.committed]).any(|&id| state.chain.holds(id))
    }

    fn next_step(&mut self, state: &State) -> Option<Step> {
        let mut truncated = None;
        while let Some(gone) = self.appended.pop_back_if(|id| !state.chain.holds(*id)) {
            truncated = Some(gone.index);
        }
        if let Some(from) = truncated {
            return Some(Step::Report(Event::Truncated { from }));
        }

        let committed_index = state.committed.map_or(0, |id| id.index);
        let newly_committed = self.appended.partition_point(|id| id.index <= committed_index);
        if let Some(id) = self.appended.drain(..newly_committed).next_back() {
            self.committed = id;
            return Some(Step::Report(Event::Committed(id)));
        }

        let next = self.last().index + 1;
        let (entries, bytes) = state.chain.measure(self.committed.index + 1..next);
        let is_near = entries < AHEAD_ENTRIES && bytes < AHEAD_BYTES;
        state.chain.slot(next).filter(|_| is_near).cloned().map(Step::Read)
    }

    /// Moves past the next entry, and reports it unless it is the log's own.
    fn pass(&mut self, logged: Logged) -> Option<Event> {
        self.appended.push_back(logged.id);
        logged.into_entry().map(Event::Appended)
    }
}
