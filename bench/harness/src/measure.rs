//! What a run cost, as the kernel counts it for the whole process.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub cpu: Duration,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Cost {
    pub fn so_far() -> Self {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        Self {
            cpu: Duration::new(cpu.tv_sec as u64, cpu.tv_nsec as u32),
            read_bytes: proc_number("io", "read_bytes:"),
            written_bytes: proc_number("io", "write_bytes:"),
        }
    }

    /// Adds what was spent since `start`.
    pub fn add_since(&mut self, start: Self) {
        let now = Self::so_far();
        self.cpu += now.cpu - start.cpu;
        self.read_bytes += now.read_bytes - start.read_bytes;
        self.written_bytes += now.written_bytes - start.written_bytes;
    }
}

/// Drops every segment that this process has mapped from the page cache.
pub fn evict_segments() -> anyhow::Result<()> {
    for line in std::fs::read_to_string("/proc/self/maps")?.lines() {
        let Some(name) = line.find('/').map(|at| &line[at..]) else { continue };
        if !name.ends_with(".segment") {
            continue;
        }
        let mut bounds = line.split(['-', ' ']).map(|hex| usize::from_str_radix(hex, 16).ok());
        let (Some(start), Some(end)) = (bounds.next().flatten(), bounds.next().flatten()) else {
            continue;
        };
        // SAFETY: the range is a read-only map of a file, which reads the same afterwards, and no
        // fold is under way to unmap it.
        unsafe { rustix::mm::madvise(start as _, end - start, rustix::mm::Advice::LinuxDontNeed) }?;
        rustix::fs::fadvise(std::fs::File::open(name)?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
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
