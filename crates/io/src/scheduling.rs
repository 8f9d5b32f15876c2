//! What the kernel's scheduler is told about a thread. All of it is best effort, and only for
//! Linux. `journal/tails.md` and `journal/commit-latency.md` have the measurements.

use std::time::Duration;

use crate::linux;

const BACKGROUND_NICENESS: i32 = 10;
/// Three times the share of a core that other background work gets, and a third of a root's.
const OVERDUE_NICENESS: i32 = 5;
/// Well under the usual 3 ms, and still several requests long.
const SHORT_TURN: Duration = Duration::from_micros(200);
const USUAL_TURN: Duration = Duration::ZERO;

/// For a thread that works in short bursts which somebody is waiting for. On waking it may take a
/// core from hashing at once, not at the end of the other's turn. Its share of the cores stays the
/// same, so neither can starve. Kernels before 6.12 ignore this.
pub fn take_short_turns() {
    linux::ask_for_turns_of(SHORT_TURN);
}

/// A thread inherits the turns of the one that started it.
pub(crate) fn take_usual_turns() {
    linux::ask_for_turns_of(USUAL_TURN);
}

/// For compute thread `place` of `threads`.
///
/// Woken together after a pause, such threads are often put two to a core while others idle. So
/// where there is one for each core, each keeps to its own.
pub(crate) fn settle_to_compute(place: usize, threads: usize) {
    take_usual_turns();
    linux::keep_to_own_core(place, threads);
}

pub(crate) fn give_way() {
    lower_priority_by(BACKGROUND_NICENESS);
}

/// For background work that is behind.
pub(crate) fn give_way_to_roots_alone() {
    lower_priority_by(OVERDUE_NICENESS);
}

fn lower_priority_by(niceness: i32) {
    take_usual_turns();
    // Elsewhere a thread has no priority of its own, and this would slow the whole node.
    if cfg!(target_os = "linux") {
        let _best_effort = rustix::process::nice(niceness);
    }
}
