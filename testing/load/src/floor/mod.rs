//! `rootbook bench floor`: the least time from a close to a root that some machines allow.
//!
//! It moves a batch's bytes from the exchange to a leader, on to the followers and onto their disks,
//! over plain TCP, and answers when a majority has synced. Nothing is encoded, encrypted or hashed.
//!
//! A connection starts with a byte that says who dialled. Frames follow: a length in four bytes, a
//! [`Then`], and that many bytes. Every answer is one byte.

mod node;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

pub use self::node::FloorNode;
use crate::report::Latency;
use crate::tally::Times;

const FROM_EXCHANGE: u8 = b'E';
const FROM_LEADER: u8 = b'L';
const HEAD_BYTES: usize = 5;
const LARGEST_FRAME: usize = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(10);

/// A streamed batch is played for its last ten steps, each a hundredth of its bytes.
const STEP: Duration = Duration::from_millis(5);
const STEPS_PLAYED: usize = 10;
const STEPS_A_BATCH: usize = 100;
const CLOSE_BYTES: usize = 128;
const REST: Duration = Duration::from_millis(20);

/// What a node does once it has written a frame.
#[derive(Clone, Copy)]
enum Then {
    Nothing = 0,
    Sync = 1,
    /// A leader answers twice: when a majority has synced, and when all have.
    SyncAndAnswer = 2,
}

#[derive(clap::Args, Debug)]
pub struct Floor {
    /// Where `bench floor-node` listens on each ledger machine. They take turns to lead
    #[arg(value_name = "HOST:PORT", required = true)]
    nodes: Vec<String>,
    #[arg(long, value_name = "S", default_value_t = 30)]
    seconds: u32,
    /// The size of a batch. The default is about that of 50,000 rows with numeric accounts
    #[arg(long, value_name = "N", default_value_t = 1_200_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=200_000_000))]
    bytes: u32,
}

#[derive(Default)]
struct Samples {
    streamed: Times,
    whole: Times,
}

#[derive(Serialize)]
pub struct Floors {
    #[serde(flatten)]
    all: Forms,
    by_leader: BTreeMap<String, Forms>,
}

#[derive(Serialize)]
struct Forms {
    streamed: Latency,
    whole: Latency,
}

impl Floor {
    /// It blocks.
    pub fn measure(&self) -> Result<Floors> {
        let connect = |node: &String| Ok((dial(node, FROM_EXCHANGE)?, Samples::default()));
        let mut leaders = self.nodes.iter().map(connect).collect::<Result<Vec<_>>>()?;
        let whole = frames(self.bytes as usize, Then::SyncAndAnswer);
        let step = frames((self.bytes as usize).div_ceil(STEPS_A_BATCH), Then::Sync);
        let close = frames(CLOSE_BYTES, Then::SyncAndAnswer);

        let (began, mut is_warm) = (Instant::now(), false);
        loop {
            for (node, (link, samples)) in self.nodes.iter().zip(&mut leaders) {
                let mut turn = || -> std::io::Result<_> {
                    for _ in 0..STEPS_PLAYED {
                        link.write_all(&step)?;
                        sleep(STEP);
                    }
                    Ok((time_close(link, &close)?, time_close(link, &whole)?))
                };
                let (streamed, whole) = turn().with_context(|| {
                    format!("{node} stopped answering; see whether it reaches all its --peers")
                })?;
                // The first round opens the connections between nodes.
                if is_warm {
                    samples.streamed.record(streamed);
                    samples.whole.record(whole);
                }
            }
            if is_warm && began.elapsed().as_secs() >= self.seconds.into() {
                break;
            }
            is_warm = true;
        }

        let mut all = Samples::default();
        for (_, samples) in &leaders {
            all.streamed += &samples.streamed;
            all.whole += &samples.whole;
        }
        let each = leaders.iter().map(|(_, samples)| samples.forms());
        Ok(Floors { all: all.forms(), by_leader: self.nodes.iter().cloned().zip(each).collect() })
    }
}

fn time_close(link: &mut TcpStream, frames: &[u8]) -> std::io::Result<Duration> {
    let closed = Instant::now();
    link.write_all(frames)?;
    link.read_exact(&mut [0])?;
    let time = closed.elapsed();
    link.read_exact(&mut [0])?;
    sleep(REST);
    Ok(time)
}

fn frames(bytes: usize, last: Then) -> Vec<u8> {
    let mut frames = Vec::new();
    for start in (0..bytes).step_by(LARGEST_FRAME) {
        let length = LARGEST_FRAME.min(bytes - start);
        frames.extend((length as u32).to_le_bytes());
        frames.push(if start + length == bytes { last } else { Then::Nothing } as u8);
        frames.resize(frames.len() + length, 0xa5);
    }
    frames
}

fn dial(address: &str, from: u8) -> Result<TcpStream> {
    let connect = || {
        let socket = address.to_socket_addrs()?.next().context("it has no address")?;
        let mut link = TcpStream::connect_timeout(&socket, PATIENCE)?;
        link.set_nodelay(true)?;
        link.set_read_timeout(Some(PATIENCE))?;
        link.set_write_timeout(Some(PATIENCE))?;
        link.write_all(&[from])?;
        anyhow::Ok(link)
    };
    connect().with_context(|| format!("cannot reach `bench floor-node` at {address}"))
}

impl Samples {
    fn forms(&self) -> Forms {
        Forms { streamed: Latency::of(&self.streamed), whole: Latency::of(&self.whole) }
    }
}

impl fmt::Display for Floors {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}", Latency::heading())?;
        let each = self.by_leader.iter().map(|(leader, forms)| (leader.as_str(), forms));
        for (leader, forms) in each.chain([("any leader", &self.all)]) {
            writeln!(out, "{:32}{}", format!("Streamed, {leader}"), forms.streamed)?;
            writeln!(out, "{:32}{}", format!("Whole, {leader}"), forms.whole)?;
        }
        Ok(())
    }
}
