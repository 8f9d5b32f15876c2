//! What a run cost, as the kernel counts it for the whole process.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub cpu: Duration,
    /// Calls, whether or not they reached the disk.
    pub reads: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Cost {
    pub fn so_far() -> Self {
        Self {
            cpu: read_clock(ClockId::ProcessCPUTime),
            reads: proc_number("io", "syscr:"),
            read_bytes: proc_number("io", "read_bytes:"),
            written_bytes: proc_number("io", "write_bytes:"),
        }
    }

    /// Adds what was spent since `start`.
    pub fn add_since(&mut self, start: Self) {
        let now = Self::so_far();
        self.cpu += now.cpu - start.cpu;
        self.reads += now.reads - start.reads;
        self.read_bytes += now.read_bytes - start.read_bytes;
        self.written_bytes += now.written_bytes - start.written_bytes;
    }
}

/// The processor time of the calling thread.
pub fn thread_cpu() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The bytes of every write call so far, whether or not they reached a disk.
pub fn bytes_handed_to_files() -> u64 {
    proc_number("io", "wchar:")
}

/// Resident memory, without the page cache.
pub fn memory_mb() -> f64 {
    megabytes(1024 * proc_number("status", "RssAnon:"))
}

fn proc_number(file: &str, field: &str) -> u64 {
    let text =
        std::fs::read_to_string(format!("/proc/self/{file}")).expect("benchmarks need Linux");
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).expect("the kernel accounts for I/O and memory")
}

pub fn megabytes(bytes: u64) -> f64 {
    (bytes as f64 / 1e4).round() / 100.0
}

pub fn milliseconds(time: Duration) -> f64 {
    (time.as_secs_f64() * 1e5).round() / 100.0
}

/// In milliseconds, by nearest rank. `None` if there are no times.
pub fn percentile(times: impl IntoIterator<Item = Duration>, percent: usize) -> Option<f64> {
    let mut times: Vec<_> = times.into_iter().collect();
    times.sort_unstable();
    times.get((times.len() * percent).div_ceil(100).checked_sub(1)?).copied().map(milliseconds)
}

/// One batch, from the moment that it was handed over.
#[derive(Clone, Copy)]
pub struct Timing {
    /// `None` if the system does not give a root before it is durable.
    pub root: Option<Duration>,
    /// Until the root is known and the batch would survive a power cut.
    pub durable: Duration,
}
