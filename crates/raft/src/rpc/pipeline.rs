//! The leader's end of a replication stream: it sends on while earlier entries are being synced.

use std::io;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use futures::{FutureExt, channel, future};
use rootbook_rpc::Peer;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;

use super::frame;
use super::messages::{Append, Appended};
use super::spares::Spares;
use crate::Settings;
use crate::log::Logged;

/// A message gets one more [`Settings::stall_ms`] for each this many bytes.
const BYTES_PER_STALL: u64 = 8 << 20;

type Answers = channel::mpsc::UnboundedSender<io::Result<Appended>>;

/// A message that is sent and not yet answered.
struct Outstanding<'window> {
    patience: Duration,
    _room: SemaphorePermit<'window>,
}

/// One answer for each of `requests`, or an error and no more. Dropping it midway closes the
/// connection.
pub fn replicate(
    peer: &Peer,
    settings: &Settings,
    spares: &Spares,
    requests: impl Stream<Item = (Append, Vec<Logged>)> + Send + Unpin,
) -> impl Stream<Item = io::Result<Appended>> + Send {
    let (answers, received) = channel::mpsc::unbounded();
    let pump = async move {
        if let Err(error) = pump(peer, settings, spares, requests, &answers).await {
            let _reader_may_be_gone = answers.unbounded_send(Err(error));
        }
    };
    stream::select(received, pump.into_stream().filter_map(|()| future::ready(None)))
}

async fn pump(
    peer: &Peer,
    settings: &Settings,
    spares: &Spares,
    requests: impl Stream<Item = (Append, Vec<Logged>)> + Unpin,
    answers: &Answers,
) -> io::Result<()> {
    let mut connection = spares.borrow(peer, settings).await?;
    let (reader, writer) = tokio::io::split(&mut connection.stream);
    let window = Semaphore::new(window_bytes(settings) as usize);
    let (sent, outstanding) = mpsc::unbounded_channel();
    let sending = send(writer, settings, requests, &window, sent);
    future::try_join(sending, receive(reader, outstanding, answers)).await?;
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
        let patience = settings.stall() * (1 + bytes / BYTES_PER_STALL) as u32;
        timeout(patience, frame::write(&mut writer, frame::encode(&append, &entries))).await??;
        sent.send(Outstanding { patience, _room }).map_err(|_| io::ErrorKind::BrokenPipe)?;
    }
    Ok(())
}

async fn receive(
    reader: impl AsyncRead + Unpin,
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
        let (answer, _) = timeout(oldest.patience, frame::read(&mut reader)).await??;
        answers.unbounded_send(Ok(answer)).map_err(|_| io::ErrorKind::BrokenPipe)?;
    }
}
