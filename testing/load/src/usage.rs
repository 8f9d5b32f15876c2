//! What each role costs in processor time and memory, when the nodes are on this machine.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use anyhow::Result;
use indicatif::HumanBytes;
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::local::Local;

/// The mean over one role's processes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Cost {
    pub processes: u32,
    /// Processor time over wall time.
    pub cores: f64,
    /// At the end, mapped files included.
    pub resident_bytes: u64,
    pub written_bytes_a_second: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Usage(BTreeMap<String, Cost>);

pub struct Meter {
    roles: Vec<(String, Pid)>,
    since: Instant,
    before: System,
}

impl Meter {
    pub fn start(local: &Local) -> Result<Self> {
        let roster = local.cluster.roster()?;
        let nodes = roster.members().iter().filter_map(|member| {
            Some((member.role.to_string(), Pid::from_u32(local.supervisor.pid(&member.name)?)))
        });
        let own = ("load generator".to_owned(), Pid::from_u32(std::process::id()));
        let roles: Vec<_> = nodes.chain([own]).collect();
        Ok(Self { before: sample(&roles), since: Instant::now(), roles })
    }

    pub fn read(&self) -> Usage {
        let (after, seconds) = (sample(&self.roles), self.since.elapsed().as_secs_f64());
        let mut costs = BTreeMap::<_, Cost>::new();
        for (role, pid) in &self.roles {
            let Some((before, after)) = self.before.process(*pid).zip(after.process(*pid)) else {
                continue;
            };
            let busy_ms = after.accumulated_cpu_time() - before.accumulated_cpu_time();
            let written =
                after.disk_usage().total_written_bytes - before.disk_usage().total_written_bytes;
            let cost = costs.entry(role.clone()).or_default();
            cost.processes += 1;
            cost.cores += busy_ms as f64 / 1000.0 / seconds;
            cost.resident_bytes += after.memory();
            cost.written_bytes_a_second += (written as f64 / seconds) as u64;
        }
        for cost in costs.values_mut() {
            cost.cores = (cost.cores / f64::from(cost.processes) * 1000.0).round() / 1000.0;
            cost.resident_bytes /= u64::from(cost.processes);
            cost.written_bytes_a_second /= u64::from(cost.processes);
        }
        Usage(costs)
    }
}

fn sample(roles: &[(String, Pid)]) -> System {
    let pids: Vec<_> = roles.iter().map(|&(_, pid)| pid).collect();
    let wanted = ProcessRefreshKind::nothing().with_cpu().with_memory().with_disk_usage();
    let mut system = System::new();
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&pids),
        true,
        wanted.without_tasks(),
    );
    system
}

impl fmt::Display for Usage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:24}{:>12}{:>12}{:>14}", "Each process", "cores", "resident", "written/s")?;
        for (role, cost) in &self.0 {
            let [resident, written] = [cost.resident_bytes, cost.written_bytes_a_second]
                .map(|bytes| HumanBytes(bytes).to_string());
            let role = format!("{role} ({})", cost.processes);
            writeln!(out, "{role:24}{:>12.2}{resident:>12}{written:>14}", cost.cores)?;
        }
        Ok(())
    }
}
