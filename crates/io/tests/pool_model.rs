//! The real `src/pool.rs` on loom's threads, under every order of memory that Rust allows and every
//! order of threads with a few preemptions. It is a program of its own because loom takes over `SIGBUS`.
//!
//! The pool's `unsafe` rests on this: once `for_each` returns, every turn has ended, and the caller
//! sees what it did. And nobody may sleep through a call, which loom reports as a deadlock.

#[allow(unsafe_code, dead_code)]
#[path = "../src/pool.rs"]
mod pool;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{self, Acquire, Relaxed, Release};

use loom::sync::atomic::AtomicUsize;

use self::pool::Pool;

thread_local! {
    /// Wherever the pool asks for this ordering, it gets `Relaxed`.
    static WEAKENED: Cell<Option<Ordering>> = const { Cell::new(None) };
}

/// Whether the caller of a loop always sees each turn taken exactly once.
fn always_holds(weakened: Option<Ordering>, threads: usize, preemptions: usize) -> bool {
    WEAKENED.set(weakened);
    let holds = Arc::new(AtomicBool::new(true));
    let (so_far, mut model) = (holds.clone(), loom::model::Builder::new());
    model.preemption_bound = Some(preemptions);
    model.check(move || {
        let counts: [AtomicUsize; 2] = Default::default();
        let pool = Pool::new("model", threads, drop).unwrap();
        pool.for_each(2, &|turn| counts[turn].store(counts[turn].load(Relaxed) + 1, Relaxed));
        so_far.fetch_and(counts.iter().all(|count| count.load(Relaxed) == 1), Relaxed);
    });
    holds.load(Relaxed)
}

#[test]
fn a_loop_returns_only_after_every_turn_and_nobody_sleeps_through_it() {
    assert!(always_holds(None, 2, 2));
}

#[test]
fn that_fails_if_either_ordering_is_weakened() {
    assert!(!always_holds(Some(Release), 2, 2));
    assert!(!always_holds(Some(Acquire), 2, 2));
}

/// In place of `src/sync.rs`.
mod sync {
    use std::ops::{Add, Deref, DerefMut};
    use std::time::Duration;

    use super::{Ordering, Relaxed, WEAKENED};

    fn weakened(order: Ordering) -> Ordering {
        if WEAKENED.get() == Some(order) { Relaxed } else { order }
    }

    #[derive(Default)]
    pub struct AtomicUsize(super::AtomicUsize);

    impl AtomicUsize {
        pub fn load(&self, order: Ordering) -> usize {
            self.0.load(weakened(order))
        }

        pub fn fetch_add(&self, more: usize, order: Ordering) -> usize {
            self.0.fetch_add(more, weakened(order))
        }
    }

    /// Any wait is over at once, so nobody spins.
    #[derive(PartialEq, PartialOrd)]
    pub struct Instant;

    impl Instant {
        pub fn now() -> Self {
            Self
        }
    }

    impl Add<Duration> for Instant {
        type Output = Self;

        fn add(self, _: Duration) -> Self {
            self
        }
    }

    #[derive(Default)]
    pub struct Mutex<T>(loom::sync::Mutex<T>);
    pub struct MutexGuard<'a, T>(&'a Mutex<T>, Option<loom::sync::MutexGuard<'a, T>>);

    impl<T> Mutex<T> {
        pub fn lock(&self) -> MutexGuard<'_, T> {
            MutexGuard(self, self.0.lock().ok())
        }
    }

    impl<T> MutexGuard<'_, T> {
        pub fn unlocked(guard: &mut Self, meanwhile: impl FnOnce()) {
            guard.1 = None;
            meanwhile();
            *guard = guard.0.lock();
        }
    }

    impl<T> Deref for MutexGuard<'_, T> {
        type Target = T;

        fn deref(&self) -> &T {
            self.1.as_ref().unwrap()
        }
    }

    impl<T> DerefMut for MutexGuard<'_, T> {
        fn deref_mut(&mut self) -> &mut T {
            self.1.as_mut().unwrap()
        }
    }

    /// Loom's own `unpark` would also wake a thread that is waiting for a lock.
    pub mod thread {
        use std::sync::Arc;

        use loom::sync::{Condvar, Mutex};
        pub use loom::thread::Builder;

        #[derive(Clone, Default)]
        pub struct Thread(Arc<(Mutex<bool>, Condvar)>);

        loom::thread_local!(static CURRENT: Thread = Thread::default());

        impl Thread {
            pub fn id(&self) -> usize {
                Arc::as_ptr(&self.0).addr()
            }

            pub fn unpark(&self) {
                *self.0.0.lock().unwrap() = true;
                self.0.1.notify_one();
            }
        }

        pub fn current() -> Thread {
            CURRENT.with(Thread::clone)
        }

        pub fn park() {
            let (is_woken, changed) = &*current().0;
            let mut is_woken = is_woken.lock().unwrap();
            while !std::mem::take(&mut *is_woken) {
                is_woken = changed.wait(is_woken).unwrap();
            }
        }
    }
}
