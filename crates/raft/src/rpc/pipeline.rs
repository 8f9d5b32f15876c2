//! The leader's end of a replication stream: it sends on while earlier entries are being synced.

use std::io;

use futures::stream::{self, Stream, StreamExt};
use futures::{FutureExt, channel, future};
use rootbook_rpc::Peer;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, timeout};

use super::frame;
use super::messages::{Append, Appended};
use super::patience::Patience;
use super::spares::Spares;
use crate::Settings;
use crate::backlog::Backlog;
use crate::log::Logged;

type Answers = channel::mpsc::UnboundedSender<io::Result<Appended>>;

/// A message that is sent, or being sent, and not yet answered.
struct Outstanding<'window> {
    /// The index of the entry before it.
    after: u64,
    bytes: u64,
    _room: SemaphorePermit<'window>,
}

/// One answer for each of `requests`, or an error and no more. Dropping it midway closes the
/// connection.
pub fn replicate(
    peer: &Peer,
    settings: &Settings,
    spares: &Spares,
    backlog: &Backlog,
    requests: impl Stream<Item = (Append, Vec<Logged>)> + Send + Unpin,
) -> impl Stream<Item = io::Result<Appended>> + Send {
    let (answers, received) = channel::mpsc::unbounded();
    let pump = async move {
        if let Err(error) = pump(peer, settings, spares, backlog, requests, &answers).await {
            let _reader_may_be_gone = answers.unbounded_send(Err(error));
        }
    };
    stream::select(received, pump.into_stream().filter_map(|()| future::ready(None)))
}

async fn pump(
    peer: &Peer,
    settings: &Settings,
    spares: &Spares,
    backlog: &Backlog,
    requests: impl Stream<Item = (Append, Vec<Logged>)> + Unpin,
    answers: &Answers,
) -> io::Result<()> {
    let mut connection = spares.borrow(peer, settings).await?;
    let (reader, writer) = tokio::io::split(&mut connection.stream);
    let window = Semaphore::new(window_bytes(settings) as usize);
    let (sent, outstanding) = mpsc::unbounded_channel();
    let sending = send(writer, settings, requests, &window, sent);
    let receiving = receive(reader, settings, &connection.patience, backlog, outstanding, answers);
    future::try_join(sending, receiving).await?;
    connection.give_back().await;
    Ok(())
}

fn window_bytes(settings: &Settings) -> u64 {
    settings.window_bytes.clamp(1, u32::MAX.into())
}

async fn send<'window>(
    mut writer: impl AsyncWrite + Unpin,
    settings: &Settings,
    mut requests: impl Stream<Item = (Append, Vec<Logged>)> + Unpin,
    window: &'window Semaphore,
    sent: mpsc::UnboundedSender<Outstanding<'window>>,
) -> io::Result<()> {
    while let Some((append, entries)) = requests.next().await {
        let bytes: u64 = entries.iter().map(Logged::size).sum();
        let room = window.acquire_many(bytes.min(window_bytes(settings)) as u32).await;
        let _room = room.expect("the window is never closed");
        let after = append.previous.map_or(0, |id| id.index);
        // First, so that the wait for its answer bounds the write too.
        sent.send(Outstanding { after, bytes, _room }).map_err(|_| io::ErrorKind::BrokenPipe)?;
        frame::write(&mut writer, frame::encode(&append, &entries)).await?;
    }
    Ok(())
}

async fn receive(
    reader: impl AsyncRead + Unpin,
    settings: &Settings,
    patience: &Patience,
    backlog: &Backlog,
    mut outstanding: mpsc::UnboundedReceiver<Outstanding<'_>>,
    answers: &Answers,
) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        // Watching an idle connection means that it is replaced before the next batch needs it.
        let closed = async {
            if !reader.fill_buf().await?.is_empty() {
                future::pending::<()>().await;
            }
            Err(io::ErrorKind::UnexpectedEof.into())
        };
        let next = tokio::select! {
            biased;
            next = outstanding.recv() => next,
            closed = closed => return closed,
        };
        let Some(oldest) = next else { return Ok(()) };
        let (allowed, began) = (patience.allowed(settings.stall(), oldest.bytes), Instant::now());
        let answered = tokio::select! {
            biased;
            () = backlog.until_left_behind(oldest.after) => {
                tracing::warn!("a follower is too far behind for the log, and gets a checkpoint");
                return Err(io::ErrorKind::TimedOut.into());
            }
            answered = timeout(allowed, frame::read(&mut reader)) => answered,
        };
        let (answer, _) = answered.inspect_err(|_| patience.note_time_out())??;
        patience.note_answer(oldest.bytes, began.elapsed(), allowed);
        answers.unbounded_send(Ok(answer)).map_err(|_| io::ErrorKind::BrokenPipe)?;
    }
}
