//! `rootbook bench floor-node`: a ledger node with everything taken out but its links and its disk.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::thread;

use anyhow::{Context, Result, ensure};

use super::{FROM_EXCHANGE, FROM_LEADER, HEAD_BYTES, LARGEST_FRAME, Then, dial};

/// Written in a ring, so that no sync has to change the file's size.
const LOG_BYTES: usize = 64 << 20;
const PAGE_BYTES: usize = 4096;
/// How far the slowest node may be behind a leader.
const QUEUED_FRAMES: usize = 4096;

#[derive(clap::Args, Debug)]
pub struct FloorNode {
    /// It asks for no key, so keep the port to the machines that you measure
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where this command listens on the other ledger machines
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    peers: Vec<String>,
    /// A folder on the ledger's disk, for 64 MiB that go when it stops
    #[arg(long, value_name = "DIR")]
    scratch: PathBuf,
}

/// Its head and its bytes.
type Frame = Arc<[u8]>;

impl FloorNode {
    /// Serves on threads of its own, until the process ends.
    pub fn start(self) -> Result<std::net::SocketAddr> {
        let make_log = || -> io::Result<File> {
            let mut log = tempfile::tempfile_in(&self.scratch)?;
            // Small writes, or the page cache may keep it in large pieces and sync those whole.
            (0..LOG_BYTES / PAGE_BYTES).try_for_each(|_| log.write_all(&[1; PAGE_BYTES]))?;
            log.sync_all().map(|()| log)
        };
        let log = make_log().with_context(|| format!("cannot write in {}", self.scratch.display()));
        let listener = TcpListener::bind(&self.listen)
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let (address, shared) = (listener.local_addr()?, Arc::new((log?, self.peers)));
        thread::spawn(move || {
            for link in listener.incoming().flatten() {
                let shared = shared.clone();
                thread::spawn(move || {
                    if let Err(error) = serve(link, &shared.0, &shared.1) {
                        eprintln!("{error:#}");
                    }
                });
            }
        });
        Ok(address)
    }
}

fn serve(mut link: TcpStream, log: &File, peers: &[String]) -> Result<()> {
    link.set_nodelay(true)?;
    let mut from = [0];
    link.read_exact(&mut from)?;
    ensure!(matches!(from[0], FROM_EXCHANGE | FROM_LEADER), "the caller is not `bench floor`");
    let mut reader = BufReader::new(link.try_clone()?);
    let frames = std::iter::from_fn(|| read_frame(&mut reader).ok());
    match from[0] {
        FROM_EXCHANGE => lead(frames, link, log, peers),
        _ => Ok(store(frames, log, || link.write_all(&[0]))?),
    }
}

fn lead(
    frames: impl Iterator<Item = Frame>,
    mut exchange: TcpStream,
    log: &File,
    peers: &[String],
) -> Result<()> {
    let followers = peers.iter().map(|peer| dial(peer, FROM_LEADER)).collect::<Result<Vec<_>>>()?;
    let (answer, answers) = channel::<io::Result<()>>();
    thread::scope(|scope| {
        let mut queues: Vec<SyncSender<Frame>> = Vec::new();
        for follower in followers.into_iter().map(Some).chain([None]) {
            let ((queue, frames), answer) = (sync_channel(QUEUED_FRAMES), answer.clone());
            queues.push(queue);
            scope.spawn(move || {
                let synced = || answer.send(Ok(())).map_err(io::Error::other);
                let ended = match follower {
                    Some(follower) => forward(frames, follower, synced),
                    None => store(frames.into_iter(), log, synced),
                };
                let _unless_the_leader_has_ended = answer.send(ended);
            });
        }
        let majority = queues.len() / 2 + 1;
        for frame in frames {
            for queue in &queues {
                queue.send(frame.clone()).context("a follower or the disk failed")?;
            }
            if wants_answer(&frame) {
                for count in [majority, queues.len() - majority] {
                    answers.iter().take(count).collect::<io::Result<()>>()?;
                    exchange.write_all(&[0])?;
                }
            }
        }
        Ok(())
    })
}

fn forward(
    frames: Receiver<Frame>,
    mut follower: TcpStream,
    synced: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    for frame in frames {
        follower.write_all(&frame)?;
        if wants_answer(&frame) {
            follower.read_exact(&mut [0])?;
            synced()?;
        }
    }
    Ok(())
}

fn store(
    frames: impl Iterator<Item = Frame>,
    log: &File,
    mut synced: impl FnMut() -> io::Result<()>,
) -> io::Result<()> {
    let (mut end, mut pages) = (0, Vec::<u8>::new());
    for frame in frames {
        // Whole pages, or one that has left the page cache would be read first.
        pages.clear();
        pages.extend(&frame[HEAD_BYTES..]);
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        let start = if end + pages.len() > LOG_BYTES { 0 } else { end };
        log.write_all_at(&pages, start as u64)?;
        end = start + pages.len();
        if frame[HEAD_BYTES - 1] != Then::Nothing as u8 {
            log.sync_data()?;
        }
        if wants_answer(&frame) {
            synced()?;
        }
    }
    Ok(())
}

fn wants_answer(frame: &[u8]) -> bool {
    frame[HEAD_BYTES - 1] == Then::SyncAndAnswer as u8
}

fn read_frame(link: &mut impl Read) -> Result<Frame> {
    let mut head = [0; HEAD_BYTES];
    link.read_exact(&mut head)?;
    let [length @ .., _] = head;
    let length = u32::from_le_bytes(length) as usize;
    ensure!(length <= LARGEST_FRAME, "a frame is too long");
    let mut frame = head.to_vec();
    frame.resize(HEAD_BYTES + length, 0);
    link.read_exact(&mut frame[HEAD_BYTES..])?;
    Ok(frame.into())
}
