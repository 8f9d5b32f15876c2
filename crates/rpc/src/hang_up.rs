//! Telling a caller who has left from one who has only stopped sending.
//!
//! Both show as the end of the stream, and health checks and some proxies half-close as soon as they
//! have sent a request. But bytes for a closed socket come back as a reset. Every answer begins with
//! the same few bytes, so those are sent ahead, one at a time. A caller who is still there gets
//! exactly the bytes that it would have got, and one who has left takes its request's work with it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::idle::{Activity, Phase};

/// Of HTTP/1.0 and 1.1 alike.
const ANSWER_START: &[u8] = b"HTTP/1.";
/// Before each byte. Most answers come during the first, and so leave in one piece. The later ones
/// leave time for a reset to come back from far away.
const PAUSES_MS: [u64; ANSWER_START.len()] = [100, 50, 100, 200, 400, 1_000, 3_000];

/// Hides the end of the caller's bytes for as long as it may be waiting for an answer.
pub(crate) struct Probing<S> {
    stream: S,
    activity: Arc<Activity>,
    /// Whether an earlier answer may be partly unsent, so that nothing can go ahead of the next.
    is_unflushed: bool,
    /// How much of the next answer has been sent.
    sent_ahead: usize,
    pause: Option<Pin<Box<Sleep>>>,
    /// The reader from which the end is being hidden.
    reader: Option<Waker>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Probing<S> {
    pub(crate) fn new(stream: S, activity: Arc<Activity>) -> Self {
        Self { stream, activity, is_unflushed: false, sent_ahead: 0, pause: None, reader: None }
    }

    /// Ends only once the caller is known to have left.
    fn poll_probe(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            let Some(&pause_ms) = PAUSES_MS.get(self.sent_ahead) else { return Poll::Pending };
            let pause = || Box::pin(sleep(Duration::from_millis(pause_ms)));
            ready!(self.pause.get_or_insert_with(pause).as_mut().poll(context));
            let byte = &ANSWER_START[self.sent_ahead..][..1];
            self.sent_ahead += ready!(Pin::new(&mut self.stream).poll_write(context, byte))?;
            self.pause = None;
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Probing<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        let is_end = match &read {
            Ok(()) => buffer.filled().len() == before,
            // TLS, from a caller who sent no `close_notify`.
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        if !is_end {
            return Poll::Ready(read);
        }
        let phase = self.activity.phase();
        if !matches!(phase, Phase::Handling | Phase::Sending) {
            return Poll::Ready(read);
        }
        self.reader = Some(context.waker().clone());
        match phase {
            Phase::Handling if !self.is_unflushed => self.poll_probe(context),
            _ => Poll::Pending,
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Probing<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.is_unflushed = true;
        if self.sent_ahead == 0 {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        let skipped = self.sent_ahead.min(slices.iter().map(|slice| slice.len()).sum());
        self.sent_ahead -= skipped;
        self.pause = None;
        Poll::Ready(Ok(skipped))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if std::mem::take(&mut self.is_unflushed)
            && let Some(reader) = self.reader.take()
        {
            reader.wake();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
