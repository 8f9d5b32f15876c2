//! An in-memory network whose links can be cut, one way or both.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rootbook_host::{Listener, Network, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::{mpsc, watch};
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
    /// By the machine that they went to.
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

    pub fn heal(&self) {
        self.cuts.send_replace(BTreeSet::new());
    }

    pub fn bytes_delivered_to(&self, machine: usize) -> usize {
        self.delivered_bytes.lock()[&machine]
    }

    async fn carry(
        &self,
        link: (usize, usize),
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
    ) -> io::Result<()> {
        let mut cuts = self.cuts.subscribe();
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            from.read_buf(&mut buffer).await?;
            tokio::time::sleep(DELAY).await;
            cuts.wait_for(|cuts| !cuts.contains(&link)).await.map_err(io::Error::other)?;
            if buffer.is_empty() {
                return to.shutdown().await;
            }
            to.write_all(&buffer).await?;
            *self.delivered_bytes.lock().entry(link.1).or_default() += buffer.len();
        }
    }
}

impl Network for Port {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let listener = self.switch.listeners.lock().get(address).cloned();
        let near = self.clone();
        Box::pin(async move {
            let (far, accepted) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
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
