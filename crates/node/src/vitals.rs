//! What a node's process adds to its role's vitals: the machine's figures, and a port of their own.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rootbook_admin::config::Config;
use rootbook_admin::plain_port;
use rootbook_client::folder::Platform;
use rootbook_io::{Clock, Counter, Gauge, Metrics, SystemClock};
use rootbook_rpc::{Probe, Refusal, Request, Vitals};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio_util::sync::CancellationToken;

use crate::folder::Folder;

const SAMPLE_PERIOD: Duration = Duration::from_secs(2);

/// Both go on for as long as the runtime does, so the port answers while the role starts and stops.
pub(crate) async fn start(
    platform: Arc<dyn Platform>,
    folder: &Folder,
    config: &Config,
    vitals: &Vitals,
) -> Result<()> {
    if let Some(monitor) = &config.monitor {
        let port = plain_port(&monitor.listen).await.context("`monitor.listen`")?;
        let vitals = vitals.clone();
        let answer = move |request: Request| {
            let (vitals, probe) = (vitals.clone(), Probe::of(&request));
            async move { vitals.answer(probe.ok_or_else(Refusal::no_route)?).await }
        };
        tokio::spawn(port.serve(answer, CancellationToken::new()));
    }
    let mut sampler = Sampler::new(folder, config, vitals.metrics());
    // Off the network threads, and apart from any scrape, because a stuck disk blocks a sample.
    tokio::spawn(async move {
        while let Ok(idle) = platform.blocking(move || sampler.sample()).await {
            sampler = idle;
            tokio::time::sleep(SAMPLE_PERIOD).await;
        }
    });
    Ok(())
}

struct Sampler {
    data: PathBuf,
    disk_free: Gauge,
    disk_size: Gauge,
    system: Option<System>,
    resident: Gauge,
    heap: Gauge,
    cpu: Counter,
}

impl Sampler {
    fn new(folder: &Folder, config: &Config, metrics: &Metrics) -> Self {
        let about = metrics.gauges("build_info", "Always 1", ["version"]);
        about.of([rootbook_rpc::version()]).set(1.0);
        let started = metrics.gauge("start_time_seconds", "When the process started");
        started.set(SystemClock.unix_ms() as f64 / 1e3);
        let budget = metrics.gauge("memory_share_bytes", "The node's part of its machine's memory");
        budget.set((config.machine.memory_mib() << 20) as f64);

        let sampler = Self {
            data: folder.data(),
            disk_free: metrics.gauge("disk_free_bytes", "Free on the disk that holds data/"),
            disk_size: metrics.gauge("disk_size_bytes", "The size of the disk that holds data/"),
            system: System::new().ok(),
            resident: metrics.gauge("memory_resident_bytes", "In memory, mapped files included"),
            heap: metrics.gauge("memory_heap_bytes", "In memory, and backed by no file"),
            cpu: metrics.counter("cpu_milliseconds", "Processor time, user and system"),
        };
        sampler.sample()
    }

    fn sample(mut self) -> Self {
        if let Ok(disk) = rustix::fs::statvfs(&self.data) {
            self.disk_free.set(disk.f_bavail as f64 * disk.f_frsize as f64);
            self.disk_size.set(disk.f_blocks as f64 * disk.f_frsize as f64);
        }
        self.heap.set(rootbook_io::heap_bytes().map_or(f64::NAN, |bytes| bytes as f64));
        if let Some(system) = &mut self.system {
            let own = Pid::from_u32(std::process::id());
            let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, wanted);
            if let Some(process) = system.process(own) {
                self.resident.set(process.memory() as f64);
                self.cpu.inc_by(process.accumulated_cpu_time().saturating_sub(self.cpu.get()));
            }
        }
        self
    }
}
