//! An in-memory network whose links can be long, or cut one way or both.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rootbook_io::{Listener, Network, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

const BUFFER_BYTES: usize = 64 << 10;
const DELAY: Duration = Duration::from_millis(1);

/// A listening process, and where its new connections go.
type Bound = (Port, mpsc::UnboundedSender<DuplexStream>);

/// Clones share the network.
#[derive(Clone, Default)]
pub struct Switch {
    listeners: Arc<Mutex<BTreeMap<String, Bound>>>,
    /// Bytes from the first machine to the second are held back.
    cuts: watch::Sender<BTreeSet<(usize, usize)>>,
    /// Beyond [`DELAY`], from the first machine to the second.
    distances: Arc<Mutex<BTreeMap<(usize, usize), Duration>>>,
    /// How long each kB takes on any connection.
    slowness: Arc<Mutex<Duration>>,
    /// On connections that asked for a stream of entries, by the machine that they went to.
    delivered_bytes: Arc<Mutex<BTreeMap<usize, usize>>>,
}

/// One process's view of the network. Its connections close when it dies.
#[derive(Clone)]
pub struct Port {
    switch: Switch,
    machine: usize,
    dead: CancellationToken,
}

impl Switch {
    pub fn port(&self, machine: usize, dead: CancellationToken) -> Port {
        Port { switch: self.clone(), machine, dead }
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.cuts.send_modify(|cuts| cuts.extend([(from, to)]));
    }

    pub fn set_round_trip(&self, one: usize, other: usize, round_trip: Duration) {
        let distance = round_trip / 2 - DELAY;
        self.distances.lock().extend([((one, other), distance), ((other, one), distance)]);
    }

    pub fn set_time_per_kb(&self, time: Duration) {
        *self.slowness.lock() = time;
    }

    fn distance(&self, link: (usize, usize)) -> Duration {
        self.distances.lock().get(&link).copied().unwrap_or_default()
    }

    pub fn heal(&self) {
        self.cuts.send_replace(BTreeSet::new());
    }

    pub fn entry_bytes_delivered_to(&self, machine: usize) -> usize {
        self.delivered_bytes.lock()[&machine]
    }

    async fn carry(
        &self,
        link: (usize, usize),
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
    ) -> io::Result<()> {
        let mut cuts = self.cuts.subscribe();
        // Room for what is on its way over a long link.
        let room = 1 + self.distance(link).as_millis() as usize;
        let (sent, mut on_the_way) = mpsc::channel(room);
        let send = async {
            loop {
                let mut buffer = Vec::with_capacity(BUFFER_BYTES);
                from.read_buf(&mut buffer).await?;
                let slowness = *self.slowness.lock();
                sleep(DELAY + slowness * (buffer.len() / 1000) as u32).await;
                cuts.wait_for(|cuts| !cuts.contains(&link)).await.map_err(io::Error::other)?;
                let is_end = buffer.is_empty();
                let due = Instant::now() + self.distance(link);
                sent.send((due, buffer)).await.map_err(io::Error::other)?;
                if is_end {
                    return Ok(());
                }
            }
        };
        let deliver = async {
            let mut is_for_entries = false;
            loop {
                let (due, bytes) = on_the_way.recv().await.expect("the sender lives as long");
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                if bytes.is_empty() {
                    return to.shutdown().await;
                }
                to.write_all(&bytes).await?;
                is_for_entries |= bytes.windows(10).take(100).any(|path| path == b"/replicate");
                let counted = if is_for_entries { bytes.len() } else { 0 };
                *self.delivered_bytes.lock().entry(link.1).or_default() += counted;
            }
        };
        futures::future::try_join(send, deliver).await.map(drop)
    }
}

impl Network for Port {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let listener = self.switch.listeners.lock().get(address).cloned();
        let near = self.clone();
        Box::pin(async move {
            let (far, accepted) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            let distance = near.switch.distance((near.machine, far.machine));
            if !distance.is_zero() {
                // A round trip for TCP's handshake, and one for that of TLS.
                sleep(4 * distance).await;
            }
            let ((ours, near_end), (theirs, far_end)) =
                (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
            accepted.send(theirs).map_err(|_| io::ErrorKind::ConnectionRefused)?;
            tokio::spawn(async move {
                let ((near_in, near_out), (far_in, far_out)) = (split(near_end), split(far_end));
                let there = near.switch.carry((near.machine, far.machine), near_in, far_out);
                let back = near.switch.carry((far.machine, near.machine), far_in, near_out);
                tokio::select! {
                    biased;
                    () = near.dead.cancelled() => {}
                    () = far.dead.cancelled() => {}
                    _ = futures::future::try_join(there, back) => {}
                }
            });
            Ok(Box::new(ours) as Box<dyn Stream>)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (accepted, waiting) = mpsc::unbounded_channel();
        self.switch.listeners.lock().insert(address.to_owned(), (self.clone(), accepted));
        Box::pin(async { Ok(Box::new(Backlog(waiting.into())) as Box<dyn Listener>) })
    }
}

struct Backlog(tokio::sync::Mutex<mpsc::UnboundedReceiver<DuplexStream>>);

impl Listener for Backlog {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async {
            let stream = self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn port(&self) -> io::Result<u16> {
        Ok(0)
    }
}
