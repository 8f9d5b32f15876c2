//! The kernel's running totals for this process and its machine. One that it lacks is left out.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rustix::time::{ClockId, clock_gettime};

use super::{Meter, Micros};

/// `/proc/stat` counts in hundredths of a second on every architecture that this builds for.
const TICK_US: Micros = 10_000;
const STEAL_COLUMN: usize = 8;

pub(super) struct Machine {
    cores: Option<File>,
    disks: Option<File>,
    stat: Option<File>,
}

impl Machine {
    pub fn open() -> Self {
        Self {
            cores: File::open("/proc/pressure/cpu").ok(),
            disks: File::open("/proc/pressure/io").ok(),
            stat: File::open("/proc/stat").ok(),
        }
    }

    pub fn total(&self, meter: Meter) -> Option<Micros> {
        let stalled = |line: &str| line.rsplit_once("total=")?.1.parse().ok();
        let stolen = |line: &str| line.split_whitespace().nth(STEAL_COLUMN)?.parse().ok();
        match meter {
            Meter::Cpu => {
                let time = clock_gettime(ClockId::ProcessCPUTime);
                Some(time.tv_sec * 1_000_000 + time.tv_nsec / 1000)
            }
            Meter::CoreStall => in_first_line(self.cores.as_ref()?, stalled),
            Meter::DiskStall => in_first_line(self.disks.as_ref()?, stalled),
            Meter::Stolen => Some(in_first_line(self.stat.as_ref()?, stolen)? * TICK_US),
            _ => None,
        }
    }
}

fn in_first_line(file: &File, find: impl Fn(&str) -> Option<Micros>) -> Option<Micros> {
    let mut bytes = [0; 256];
    let length = file.read_at(&mut bytes, 0).ok()?;
    find(str::from_utf8(&bytes[..length]).ok()?.lines().next()?)
}
