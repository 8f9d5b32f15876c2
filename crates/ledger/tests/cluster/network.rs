//! A network whose hosts can be cut off or killed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rootbook_io::{Listener, Network, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

const BUFFER_BYTES: usize = 64 << 10;
/// More than any call takes that has no rows.
const SHORT_BYTES: usize = 1000;

type Door = (mpsc::UnboundedSender<Box<dyn Stream>>, CancellationToken);

/// An address is the host's name.
#[derive(Clone, Default)]
pub struct Wires {
    doors: Arc<Mutex<BTreeMap<String, Door>>>,
    /// Bytes from or to these hosts are held, and delivered late.
    cut_off: watch::Sender<BTreeSet<String>>,
    delay: Arc<Mutex<Option<Duration>>>,
    /// For the connections that these hosts make: how many bytes of a long write pass in a second.
    slow: Arc<Mutex<BTreeMap<String, usize>>>,
    /// Cancelled to lose all that is sent on the connections that a host has made so far.
    forgotten: Arc<Mutex<BTreeMap<String, CancellationToken>>>,
    traffic: Arc<Mutex<BTreeMap<String, Traffic>>>,
}

/// On the connections that a host has made.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub connections: usize,
    /// Both ways.
    pub bytes: usize,
}

impl Wires {
    /// `killed` closes all of the host's connections.
    pub fn host(&self, name: &str, killed: CancellationToken) -> Arc<dyn Network> {
        Arc::new(Socket { wires: self.clone(), name: name.into(), killed })
    }

    pub fn cut_off(&self, name: &str) {
        self.cut_off.send_modify(|names| _ = names.insert(name.into()));
    }

    pub fn delay_all(&self, delay: Duration) {
        *self.delay.lock() = Some(delay);
    }

    pub fn slow_down(&self, name: &str, bytes_a_second: usize) {
        self.slow.lock().insert(name.into(), bytes_a_second);
    }

    /// As a gateway does that restarts: neither end is told, and new connections work.
    pub fn forget_connections(&self, name: &str) {
        self.forgotten.lock().remove(name).inspect(|it| it.cancel());
    }

    pub fn heal(&self) {
        self.cut_off.send_modify(BTreeSet::clear);
    }

    /// Since the last call.
    pub fn take_traffic(&self, name: &str) -> Traffic {
        self.traffic.lock().remove(name).unwrap_or_default()
    }

    async fn carry(
        &self,
        ends: &[String; 2],
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut cut_off) = (vec![0; BUFFER_BYTES], self.cut_off.subscribe());
        let forgotten = self.forgotten.lock().entry(ends[0].clone()).or_default().clone();
        loop {
            let length = from.read(&mut buffer).await?;
            self.traffic.lock().entry(ends[0].clone()).or_default().bytes += length;
            drop(cut_off.wait_for(|names| !ends.iter().any(|end| names.contains(end))).await);
            let delay = *self.delay.lock();
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            if forgotten.is_cancelled() {
                return std::future::pending().await;
            } else if length == 0 {
                return to.shutdown().await;
            }
            let rate = self.slow.lock().get(&ends[0]).copied().filter(|_| length > SHORT_BYTES);
            for part in buffer[..length].chunks(rate.unwrap_or(length)) {
                if rate.is_some() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                to.write_all(part).await?;
            }
        }
    }
}

struct Socket {
    wires: Wires,
    name: String,
    killed: CancellationToken,
}

impl Network for Socket {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let connect = || {
            let (door, callee_killed) = self.wires.doors.lock().get(address).cloned()?;
            let ((ours, near), (theirs, far)) = (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
            if self.killed.is_cancelled() || callee_killed.is_cancelled() {
                return None;
            }
            door.send(Box::new(theirs)).ok()?;
            self.wires.traffic.lock().entry(self.name.clone()).or_default().connections += 1;
            let (wires, ends) = (self.wires.clone(), [self.name.clone(), address.into()]);
            let link = async move {
                let ((near_in, near_out), (far_in, far_out)) = (split(near), split(far));
                let out = wires.carry(&ends, near_in, far_out);
                tokio::try_join!(out, wires.carry(&ends, far_in, near_out))
            };
            let link = callee_killed.run_until_cancelled_owned(link);
            tokio::spawn(self.killed.clone().run_until_cancelled_owned(link));
            Some(Box::new(ours) as Box<dyn Stream>)
        };
        std::future::ready(connect().ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (door, callers) = mpsc::unbounded_channel();
        self.wires.doors.lock().insert(address.into(), (door, self.killed.clone()));
        std::future::ready(Ok(Box::new(Port(callers.into())) as Box<dyn Listener>)).boxed()
    }
}

struct Port(tokio::sync::Mutex<mpsc::UnboundedReceiver<Box<dyn Stream>>>);

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        async { self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into()) }.boxed()
    }

    fn port(&self) -> io::Result<u16> {
        Ok(0)
    }
}
