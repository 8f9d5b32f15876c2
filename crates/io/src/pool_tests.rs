//! The pool on real threads. They are apart from it because `tests/pool_model.rs` includes that file.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::Duration;

use crate::pool::Pool;

fn pool(threads: usize) -> Arc<Pool> {
    Arc::new(Pool::new("test", threads, drop).unwrap())
}

#[test]
fn every_turn_of_nested_loops_in_many_jobs_is_taken_once() {
    let rounds = 200;
    for pool in [1, 2, 5].map(pool) {
        let (done, counts) = mpsc::channel();
        for round in 0..rounds {
            let (own, done, outer) = (pool.clone(), done.clone(), round % 7);
            pool.spawn(
                Box::new(move || {
                    let counts = Vec::from_iter((0..outer * 3).map(|_| AtomicUsize::new(0)));
                    let count = |turn: usize| _ = counts[turn].fetch_add(1, Ordering::Relaxed);
                    own.for_each(outer, &|i| own.for_each(3, &|j| count(3 * i + j)));
                    done.send(counts).unwrap();
                }),
                2,
            );
        }
        assert!(counts.iter().take(rounds).flatten().all(|count| count.into_inner() == 1));
    }
}

/// Each round would hang if a thread slept through its call.
#[test]
fn loops_and_jobs_wake_every_thread_that_they_need() {
    let pool = pool(4);
    for _ in 0..300 {
        let four = Barrier::new(4);
        pool.for_each(4, &|_| _ = four.wait());
        let five = Arc::new(Barrier::new(5));
        for five in std::iter::repeat_n(five.clone(), 4) {
            pool.spawn(Box::new(move || _ = five.wait()), 1);
        }
        five.wait();
    }
}

#[test]
fn a_panic_reaches_the_caller_after_the_other_turns_have_ended() {
    let (pool, ended) = (pool(3), AtomicUsize::new(0));
    for failing in [0, 4] {
        let task = |turn| {
            assert_ne!(turn, failing);
            thread::sleep(Duration::from_millis(2));
            ended.fetch_add(1, Ordering::Relaxed);
        };
        assert!(catch_unwind(AssertUnwindSafe(|| pool.for_each(6, &task))).is_err());
        assert_eq!(ended.swap(0, Ordering::Relaxed), 5);
    }
}

#[test]
fn jobs_outlive_their_pool() {
    let (pool, (done, finished)) = (pool(1), mpsc::channel());
    for (job, done) in std::iter::repeat_n(done, 20).enumerate() {
        pool.spawn(Box::new(move || done.send(job).unwrap()), 1);
    }
    drop(pool);
    assert!(finished.iter().eq(0..20));
}
