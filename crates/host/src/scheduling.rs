//! What the kernel's scheduler is told about a thread. All of it is best effort, and only for
//! Linux. `journal/tails.md` and `journal/commit-latency.md` have the measurements.

use std::time::Duration;

const BACKGROUND_NICENESS: i32 = 10;
/// Well under the usual 3 ms, and still several requests long.
const SHORT_TURN: Duration = Duration::from_micros(200);
const USUAL_TURN: Duration = Duration::ZERO;

/// For a thread that works in short bursts which somebody is waiting for. On waking it may take a
/// core from hashing at once, not at the end of the other's turn. Its share of the cores stays the
/// same, so neither can starve. Kernels before 6.12 ignore this.
pub fn take_short_turns() {
    system::ask_for_turns_of(SHORT_TURN);
}

/// For compute thread `place` of `threads`.
///
/// Woken together after a lull, such threads are often put two to a core while others idle. So
/// where there is one for each core, each keeps to its own.
pub(crate) fn settle_to_compute(place: usize, threads: usize) {
    // A thread inherits the turns of the one that started it.
    system::ask_for_turns_of(USUAL_TURN);
    system::keep_to_own_core(place, threads);
}

pub(crate) fn give_way() {
    system::ask_for_turns_of(USUAL_TURN);
    // Elsewhere a thread has no priority of its own, and this would slow the whole node.
    if cfg!(target_os = "linux") {
        let _best_effort = rustix::process::nice(BACKGROUND_NICENESS);
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::time::Duration;

    use libc::{SYS_sched_getattr, SYS_sched_setattr, c_long, sched_attr, syscall};
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn keep_to_own_core(place: usize, threads: usize) {
        let Ok(allowed) = sched_getaffinity(None) else { return };
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        if cores.len() == threads {
            let mut own = CpuSet::new();
            own.set(cores[place]);
            let _best_effort = sched_setaffinity(None, &own);
        }
    }

    #[allow(unsafe_code)]
    pub fn ask_for_turns_of(turn: Duration) {
        const THIS_THREAD: c_long = 0;
        const NO_FLAGS: c_long = 0;
        let size = size_of::<sched_attr>();
        // SAFETY: `sched_attr` is plain integers. The kernel writes at most `size` bytes of it, and
        // reads back as many as it wrote.
        unsafe {
            let mut own: sched_attr = std::mem::zeroed();
            let failed = syscall(SYS_sched_getattr, THIS_THREAD, &raw mut own, size, NO_FLAGS) != 0;
            // Any other policy is the operator's choice.
            if !failed && own.sched_policy == libc::SCHED_OTHER as u32 {
                own.sched_runtime = turn.as_nanos() as u64;
                syscall(SYS_sched_setattr, THIS_THREAD, &raw const own, NO_FLAGS);
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn keep_to_own_core(_place: usize, _threads: usize) {}

    pub fn ask_for_turns_of(_turn: std::time::Duration) {}
}
