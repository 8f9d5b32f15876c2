//! Where the real threads run.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::sync::{Barrier, Mutex};

use rootbook_host::{Threads, Workers};
use rustix::thread::{CpuSet, sched_getaffinity};

fn own_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

fn cores_of_each(threads: usize) -> BTreeSet<Vec<usize>> {
    let (all_running, seen) = (Barrier::new(threads), Mutex::new(BTreeSet::new()));
    Threads::new(threads).unwrap().for_each(threads, &|_| {
        all_running.wait();
        seen.lock().unwrap().insert(own_cores());
    });
    seen.into_inner().unwrap()
}

#[test]
fn compute_threads_keep_to_a_core_only_if_there_is_one_for_each() {
    let cores = own_cores();
    assert_eq!(cores_of_each(cores.len()), cores.iter().map(|&core| vec![core]).collect());
    assert_eq!(cores_of_each(cores.len() + 1), [cores.clone()].into());
    assert_eq!(own_cores(), cores);
}
