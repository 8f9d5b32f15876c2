//! Where the real threads run.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::sync::{Arc, Barrier, mpsc};

use rootbook_io::{Lane, Threads, Workers};
use rustix::thread::{CpuSet, sched_getaffinity};

fn own_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

fn cores_of_each(threads: usize) -> BTreeSet<Vec<usize>> {
    let (workers, (report, reports)) = (Threads::new(threads).unwrap(), mpsc::channel());
    for all_running in std::iter::repeat_n(Arc::new(Barrier::new(threads)), threads) {
        let report = report.clone();
        let job = move || {
            all_running.wait();
            report.send(own_cores()).unwrap();
        };
        workers.spawn(Lane::Compute, Box::new(job));
    }
    reports.iter().take(threads).collect()
}

#[test]
fn compute_threads_keep_to_a_core_only_if_there_is_one_for_each() {
    let cores = own_cores();
    assert_eq!(cores_of_each(cores.len()), cores.iter().map(|&core| vec![core]).collect());
    assert_eq!(cores_of_each(cores.len() + 1), [cores.clone()].into());
    assert_eq!(own_cores(), cores);
}
