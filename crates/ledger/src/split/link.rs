//! One connection between a head and a worker, from either end.
//!
//! A frame is a message's length in four bytes, and the message. An empty one says "still here".

use std::io;
use std::marker::PhantomData;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rootbook_io::Stream;
use rootbook_protocol::Reader;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use super::messages::Message;

/// Linux shrinks the window of a connection that is idle for 200 ms, and the deltas need it.
const KEEP_ALIVE: Duration = Duration::from_millis(100);
/// This only ends a link that is dead. No root waits for it while a majority has its workers.
const SILENCE: Duration = Duration::from_secs(3);
const LENGTH_BYTES: usize = 4;
/// Above the rows or the delta of the largest batch.
const MAX_MESSAGE_BYTES: usize = 128 << 20;
const READ_BYTES: usize = 16 << 10;

/// Dropping it closes the connection.
pub struct Link<Out, In> {
    pub outbox: Outbox<Out>,
    inbox: UnboundedReceiver<io::Result<In>>,
}

/// Any thread may send. Nothing waits, since the log already bounds how much is under way.
pub struct Outbox<Out>(UnboundedSender<Vec<u8>>, PhantomData<fn(Out)>);

impl<Out> Clone for Outbox<Out> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<Out: Message> Outbox<Out> {
    /// A broken link shows when a message is awaited.
    pub fn send(&self, message: &Out) {
        let mut frame = vec![0; LENGTH_BYTES];
        message.write(&mut frame);
        let length = (frame.len() - LENGTH_BYTES) as u32;
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        _ = self.0.send(frame);
    }
}

impl<Out: Message, In: Message> Link<Out, In> {
    /// The future carries the messages, and ends with the link. `on_arrival` sees each at once, and
    /// says whether to pass it on.
    pub fn over(
        stream: Box<dyn Stream>,
        on_arrival: impl Fn(&In) -> bool + Send + Sync,
    ) -> (Self, impl Future<Output = ()> + Send) {
        let ((outbox, outgoing), (incoming, inbox)) = (unbounded_channel(), unbounded_channel());
        let carry = async move {
            let (from, to) = tokio::io::split(stream);
            let deliver = |message| {
                if on_arrival(&message) {
                    _ = incoming.send(Ok(message));
                }
            };
            tokio::select! {
                biased;
                () = incoming.closed() => {}
                Err(error) = write(outgoing, to) => drop(incoming.send(Err(error))),
                Err(error) = read(from, deliver) => drop(incoming.send(Err(error))),
            }
        };
        (Self { outbox: Outbox(outbox, PhantomData), inbox }, carry)
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> io::Result<In> {
        self.inbox.recv().await.unwrap_or_else(|| Err(io::ErrorKind::NotConnected.into()))
    }

    /// A message that has arrived already.
    pub fn waiting(&mut self) -> Option<io::Result<In>> {
        self.inbox.try_recv().ok()
    }
}

async fn write(
    mut frames: UnboundedReceiver<Vec<u8>>,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    loop {
        match timeout(KEEP_ALIVE, frames.recv()).await {
            Ok(Some(frame)) => to.write_all(&frame).await?,
            Ok(None) => return Err(io::ErrorKind::NotConnected.into()),
            Err(_idle) => to.write_all(&[0; LENGTH_BYTES]).await?,
        }
        to.flush().await?;
    }
}

async fn read<In: Message>(
    mut from: impl AsyncRead + Unpin,
    deliver: impl Fn(In),
) -> io::Result<()> {
    let mut unread = BytesMut::new();
    loop {
        fill(&mut from, &mut unread, LENGTH_BYTES).await?;
        let length = unread.get_u32() as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other("a message is too long"));
        } else if length > 0 {
            fill(&mut from, &mut unread, length).await?;
            let frame = unread.split_to(length).freeze();
            let mut reader = Reader::new(&frame);
            let message = In::read(&mut reader, &frame).map_err(io::Error::other)?;
            reader.finish().map_err(io::Error::other)?;
            deliver(message);
        }
    }
}

async fn fill(
    from: &mut (impl AsyncRead + Unpin),
    unread: &mut BytesMut,
    wanted: usize,
) -> io::Result<()> {
    while unread.len() < wanted {
        if unread.capacity() < wanted {
            unread.reserve((wanted - unread.len()).max(READ_BYTES));
        }
        let silent = |_| io::Error::new(io::ErrorKind::TimedOut, "it has gone silent");
        if timeout(SILENCE, from.read_buf(unread)).await.map_err(silent)?? == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it closed the connection"));
        }
    }
    Ok(())
}

pub fn out_of_turn() -> io::Error {
    io::Error::other("a message came out of turn")
}
