//! A node's network, clock, threads and randomness, all driven by the seed.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rootbook_host::{
    Clock, Entropy, Host, Job, Lane, Listener, MemoryDisk, Metrics, Network, Stream, Workers,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use turmoil::net::{TcpListener, TcpStream};

use crate::record::SharedRecord;

pub const EPOCH_MS: u64 = 1_800_000_000_000;

/// The simulation's own time, which no fault touches.
pub fn now() -> Duration {
    turmoil::sim_elapsed().unwrap_or_default()
}

/// What outlives a node's process.
pub struct Machine {
    pub disk: Mutex<MemoryDisk>,
    pub clock_error_ms: AtomicI64,
    /// The most that a job waits before it runs. Raising it slows the disk and the processor.
    pub slowness_ms: AtomicU64,
    /// Of each process that it has run.
    metrics: Mutex<Vec<Metrics>>,
    random: Mutex<SmallRng>,
    record: SharedRecord,
}

impl Machine {
    pub fn new(seed: u64, record: SharedRecord) -> Arc<Self> {
        Arc::new(Self {
            disk: Mutex::default(),
            clock_error_ms: AtomicI64::new(0),
            slowness_ms: AtomicU64::new(2),
            metrics: Mutex::default(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            record,
        })
    }

    pub fn host(self: &Arc<Self>) -> Host {
        let metrics = Metrics::default();
        self.metrics.lock().push(metrics.clone());
        Host {
            disk: Arc::new(self.disk.lock().clone()),
            network: self.clone(),
            clock: self.clone(),
            workers: self.clone(),
            entropy: self.clone(),
            metrics,
        }
    }

    /// A counter's total over all of its processes.
    pub fn counted(&self, counter: &str) -> u64 {
        let text = Metrics::encode(&Vec::from_iter(&*self.metrics.lock()));
        let prefix = format!("rootbook_{counter}_total ");
        text.lines().filter_map(|line| line.strip_prefix(&prefix)?.parse::<u64>().ok()).sum()
    }

    pub fn swap_disk(&self, change: impl FnOnce(&MemoryDisk) -> MemoryDisk) {
        let mut disk = self.disk.lock();
        *disk = change(&disk);
    }
}

impl Clock for Machine {
    fn unix_ms(&self) -> u64 {
        (EPOCH_MS + now().as_millis() as u64)
            .saturating_add_signed(self.clock_error_ms.load(Relaxed))
    }
}

impl Entropy for Machine {
    fn next_u64(&self) -> u64 {
        self.random.lock().next_u64()
    }
}

impl Workers for Machine {
    fn spawn(&self, _lane: Lane, job: Job) {
        let delay = self.random.lock().random_range(0..=self.slowness_ms.load(Relaxed));
        // There is no runtime while a crashed node's state is being dropped.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                tokio::time::sleep(Duration::from_millis(delay)).await;
                job();
            });
        }
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        let first = self.next_u64() as usize % count.max(1);
        (first..count).chain(0..first).for_each(task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

impl Network for Machine {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { Ok(tap(TcpStream::connect(address).await?, &self.record)) })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
            let listener = TcpListener::bind(("0.0.0.0", port.expect("it has a port"))).await?;
            Ok(Box::new(Tapped(listener, self.record.clone())) as Box<dyn Listener>)
        })
    }
}

/// Shows the record every byte that is sent, so that no signed header escapes it.
struct Tapped<T>(T, SharedRecord);

fn tap(stream: TcpStream, record: &SharedRecord) -> Box<dyn Stream> {
    Box::new(Tapped(stream, record.clone()))
}

impl Listener for Tapped<TcpListener> {
    fn accept(&self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { Ok(tap(self.0.accept().await?.0, &self.1)) })
    }

    fn port(&self) -> io::Result<u16> {
        Ok(self.0.local_addr()?.port())
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Tapped<TcpStream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Polled<()> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Tapped<TcpStream> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Polled<usize> {
        let written = ready!(Pin::new(&mut self.0).poll_write(cx, bytes))?;
        self.1.lock().overhear(&bytes[..written], now());
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled<()> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled<()> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
