//! A caller's side of a raw stream, which ends once the roster no longer lists the server.
//!
//! A machine that is shut out never takes that roster, so it would not hang up by itself.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, Shared, maybe_done};
use rootbook_io::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(crate) type Revoked = Shared<BoxFuture<'static, ()>>;

pub(crate) struct Revocable {
    stream: Box<dyn Stream>,
    /// One for each direction, since two tasks may be waiting.
    for_reads: MaybeDone<Revoked>,
    for_writes: MaybeDone<Revoked>,
}

impl Revocable {
    pub(crate) fn new(stream: Box<dyn Stream>, revoked: Revoked) -> Self {
        Self { stream, for_reads: maybe_done(revoked.clone()), for_writes: maybe_done(revoked) }
    }
}

fn check(revoked: &mut MaybeDone<Revoked>, context: &mut Context<'_>) -> io::Result<()> {
    match revoked.poll_unpin(context) {
        Poll::Pending => Ok(()),
        Poll::Ready(()) => Err(io::Error::other("the roster no longer lists its key")),
    }
}

impl AsyncRead for Revocable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        check(&mut self.for_reads, context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Revocable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        check(&mut self.for_writes, context)?;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        check(&mut self.for_writes, context)?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        check(&mut self.for_writes, context)?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
