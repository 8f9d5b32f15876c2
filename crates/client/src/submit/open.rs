//! A batch that is still taking rows, and one that awaits its outcome.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use futures::channel::oneshot;
use rootbook_io::Clock;

use super::batch::unix_ms;
use super::outbox::Outbox;
use super::overtime::Sending;
use super::pipeline::Untaken;
use super::{Breaches, CloseTime, Flows, Malformed, Note, Outcome, Row, Shortfalls};

/// A batch that takes rows until it is closed. One that is dropped unclosed is never saved.
#[must_use]
pub struct OpenBatch {
    pub(super) outbox: Arc<Outbox>,
    pub(super) clock: Arc<dyn Clock>,
    pub(super) pending: Pending,
}

impl OpenBatch {
    /// Adds a row, and never waits. A rejection names rows by the order of these calls, from 0.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        self.outbox.push(row)
    }

    pub fn count(&self) -> u32 {
        self.outbox.count()
    }

    /// Has `note` saved with the batch, in place of any that was set before.
    pub fn set_note(&mut self, note: Note) {
        self.outbox.set_note(note);
    }

    /// States the batch's deposits less its withdrawals, in place of any that were set before.
    pub fn set_flows(&mut self, flows: Flows) {
        self.outbox.set_flows(flows);
    }

    /// Keep this past the close, to learn every entry that the batch overdraws.
    pub fn shortfalls(&self) -> Shortfalls {
        self.outbox.shortfalls.clone()
    }

    pub fn breaches(&self) -> Breaches {
        self.outbox.breaches.clone()
    }

    /// Closes the batch, with the time now in its header.
    pub fn close(self) -> Pending {
        self.close_ms(None)
    }

    /// `time` goes in the header, unless it is before the previous header's or in the future.
    pub fn close_at(self, time: SystemTime) -> Pending {
        self.close_ms(Some(unix_ms(time)))
    }

    /// For a caller that may have read the clock itself, earlier.
    pub fn close_with(self, time: CloseTime) -> Pending {
        self.outbox.close(time);
        self.pending
    }

    /// Gives the batch up, as dropping it does.
    pub fn abort(self) {}

    pub(super) fn close_ms(self, closed_ms: Option<u64>) -> Pending {
        let now = CloseTime::now(&*self.clock);
        self.close_with(closed_ms.map_or(now, CloseTime::Stated))
    }
}

/// The outcome of a submit. Dropping it stops the retries and leaves the outcome unknown.
///
/// A submit that begins before this has given its outcome is saved only behind these very rows.
/// So after "unknown" they are still sent, while one of the next eight submits needs them.
#[must_use]
pub struct Pending {
    pub(super) sending: Option<Sending>,
    pub(super) told: oneshot::Receiver<Outcome>,
    pub(super) ready: Option<Outcome>,
    pub(super) untaken: Option<Untaken>,
}

impl Future for Pending {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        let outcome = match self.ready.take() {
            Some(outcome) => outcome,
            None => ready!(Pin::new(&mut self.told).poll(context))
                .unwrap_or_else(|_| Outcome::Unknown { cause: "its task was cut short".into() }),
        };
        if self.untaken.as_mut().is_some_and(Untaken::gives_way) {
            self.ready = Some(outcome);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        self.untaken = None;
        if let Some(sending) = self.sending.take() {
            sending.leave_to_successors();
        }
        Poll::Ready(outcome)
    }
}
