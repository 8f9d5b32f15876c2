//! The disk, network, clock and threads that a node runs on.
//!
//! Nodes reach the outside world only through a [`Host`], so the same code runs on a real machine
//! and in a seeded simulation. Timers are `tokio::time`, which a simulation drives too.

mod damage;
mod descriptors;
mod disk;
mod driving;
mod heap;
mod in_place;
mod knowledge;
mod least;
#[allow(unsafe_code)]
mod linux;
#[allow(unsafe_code)]
mod mapping;
#[cfg(feature = "in-memory")]
mod memory_disk;
mod metrics;
mod named;
mod names;
mod network;
mod no_disk;
mod os_disk;
mod own_thread;
mod ownership;
mod pipes;
#[allow(unsafe_code)]
mod pool;
#[cfg(test)]
mod pool_tests;
mod public;
mod reached;
mod read_only_disk;
mod retry;
mod scheduling;
mod start;
mod sync;
pub mod trace;
mod turns;
#[allow(unsafe_code)]
mod uptime;
mod workers;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

pub use damage::Damage;
pub use disk::{Disk, File};
pub use driving::drive;
pub use heap::{Heap, Process, ThisProcess, heap_bytes};
pub use in_place::InPlace;
pub use knowledge::{Knowledge, is_there};
pub use least::LeastTime;
pub use linux::{close_sockets_first_at_death, writer_of};
#[cfg(feature = "in-memory")]
pub use memory_disk::{Aftermath, DiskFault, DiskImage, MemoryDisk};
pub use metrics::{Counter, Gauge, Histogram, Labelled, Metrics};
pub use network::{Closed, Listener, Network, Placed, Stream, Tcp};
pub use no_disk::NoDisk;
pub use os_disk::OsDisk;
pub use ownership::inherit_owner;
pub use pipes::Pipes;
pub use pool::Job;
pub use public::PublicTcp;
pub use read_only_disk::ReadOnlyDisk;
pub use retry::Retry;
pub use scheduling::take_short_turns;
pub use start::StartTimer;
#[doc(hidden)]
pub use tracing;
pub use turns::Turns;
pub use uptime::Uptime;
pub use workers::{Inline, Lane, READ_THREADS, Threads, Workers};

/// Everything outside the process, as one node sees it.
#[derive(Clone)]
pub struct Host {
    /// The node's `data/` folder.
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub clock: Arc<dyn Clock>,
    pub workers: Arc<dyn Workers>,
    pub entropy: Arc<dyn Entropy>,
    pub metrics: Metrics,
}

impl Host {
    /// This machine, with `data_folder` locked against other processes.
    pub fn real(data_folder: &Path, compute_threads: usize) -> io::Result<Self> {
        Ok(Self {
            disk: Arc::new(OsDisk::lock(data_folder)?),
            network: Arc::new(Tcp),
            clock: Arc::new(SystemClock),
            workers: Arc::new(Threads::new(compute_threads)?),
            entropy: Arc::new(SystemEntropy),
            metrics: Metrics::default(),
        })
    }

    /// Real sockets and time around any disk, with every job run where it is started.
    pub fn inline(disk: impl Disk + 'static) -> Self {
        Self {
            disk: Arc::new(disk),
            network: Arc::new(Tcp),
            clock: Arc::new(SystemClock),
            workers: Arc::new(Inline),
            entropy: Arc::new(SystemEntropy),
            metrics: Metrics::default(),
        }
    }
}

/// Wall time. It may jump either way, so nothing that must be right depends on it.
pub trait Clock: Send + Sync {
    fn unix_ms(&self) -> u64;

    /// A monotonic time that the machine's processes share, if it has one.
    fn uptime(&self) -> Option<Uptime> {
        None
    }

    /// The time since boot, which nothing sets or slews, and which goes on while the machine is
    /// suspended. Readings compare as those of [`Self::uptime`] do.
    fn steady_ms(&self) -> Option<u64> {
        None
    }
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
    }

    fn uptime(&self) -> Option<Uptime> {
        Uptime::now()
    }

    #[cfg(target_os = "linux")]
    fn steady_ms(&self) -> Option<u64> {
        Uptime::steady().map(|elapsed| elapsed.as_millis() as u64)
    }
}

/// Random numbers for boot ids, attempts and time-outs.
pub trait Entropy: Send + Sync {
    fn next_u64(&self) -> u64;
}

pub struct SystemEntropy;

impl Entropy for SystemEntropy {
    fn next_u64(&self) -> u64 {
        getrandom::u64().expect("the operating system has a random source")
    }
}
