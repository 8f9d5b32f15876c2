//! Which of the users' connections lie idle between two requests, and since when.
//!
//! A browser keeps its connections long after its user has had the answer. Such a connection is the
//! first to make way, since closing it costs nobody an answer.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// Every idle connection of a port, by a time at which it was idle and then by arrival.
///
/// A connection stays listed through its later requests, so that they take no lock that all cores
/// share. [`Self::evict`] mends the entries that it finds out of date.
#[derive(Clone, Default)]
pub(crate) struct IdleList(Arc<Mutex<Listed>>);

type Listed = BTreeMap<(Instant, u64), Arc<Mutex<Record>>>;

struct Record {
    phase: Phase,
    listed_at: Option<Instant>,
    eviction: AbortHandle,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It has sent no request yet.
    New,
    /// A request has no answer yet.
    Handling,
    /// The answer's body has more to give.
    Sending,
    /// The end of the answer is still in our buffers.
    Flushing,
    IdleSince(Instant),
}

impl IdleList {
    pub(crate) fn watch(&self, arrival: u64, eviction: AbortHandle) -> Arc<Activity> {
        let record = Record { phase: Phase::New, listed_at: None, eviction };
        Arc::new(Activity { list: self.clone(), arrival, record: Arc::new(Mutex::new(record)) })
    }

    /// Ends the connection that has been idle for longest, if that is `at_least` so long.
    pub(crate) fn evict(&self, at_least: Duration) -> bool {
        let mut list = self.0.lock();
        while let Some(first) = list.first_entry().filter(|it| it.key().0.elapsed() >= at_least) {
            let ((listed_at, arrival), shared) = first.remove_entry();
            let mut record = shared.lock();
            record.listed_at = None;
            match record.phase {
                Phase::IdleSince(since) if since <= listed_at => {
                    record.eviction.abort();
                    return true;
                }
                Phase::IdleSince(since) => {
                    record.listed_at = Some(since);
                    list.insert((since, arrival), shared.clone());
                }
                Phase::New | Phase::Handling | Phase::Sending | Phase::Flushing => {}
            }
        }
        false
    }
}

/// Follows one connection from request to request, and takes it off the list when dropped.
pub(crate) struct Activity {
    list: IdleList,
    arrival: u64,
    record: Arc<Mutex<Record>>,
}

impl Activity {
    pub(crate) fn begin_request(self: &Arc<Self>) -> UnderWay {
        self.record.lock().phase = Phase::Handling;
        UnderWay(self.clone())
    }

    pub(crate) fn phase(&self) -> Phase {
        self.record.lock().phase
    }

    fn note_flushed(&self) {
        let mut record = self.record.lock();
        if record.phase != Phase::Flushing {
            return;
        }
        let now = Instant::now();
        record.phase = Phase::IdleSince(now);
        if record.listed_at.is_none() {
            record.listed_at = Some(now);
            // An eviction takes the two locks in the other order.
            drop(record);
            self.list.0.lock().insert((now, self.arrival), self.record.clone());
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        let mut list = self.list.0.lock();
        if let Some(listed_at) = self.record.lock().listed_at {
            list.remove(&(listed_at, self.arrival));
        }
    }
}

/// A request, until its answer's body has given its last byte.
pub(crate) struct UnderWay(Arc<Activity>);

impl UnderWay {
    pub(crate) fn answered(self) -> Self {
        self.0.record.lock().phase = Phase::Sending;
        self
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.record.lock().phase = Phase::Flushing;
    }
}

/// A stream that reports its flushes, so that a slow reader is not idle before it has its answer.
pub(crate) struct Watched<S> {
    pub(crate) stream: S,
    pub(crate) activity: Arc<Activity>,
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.activity.note_flushed();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
