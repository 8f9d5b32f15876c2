//! Limits on work under way.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_rpc::Refusal;

/// Lets a fixed number in at once, and refuses the rest. There is no queue to grow.
///
/// Every core writes to it, so it shares its cache line with nothing that they only read.
#[repr(align(128))]
pub struct Gate {
    inside: AtomicUsize,
    limit: usize,
    what: &'static str,
}

/// A place inside, until it is dropped.
pub struct Pass<G: Deref<Target = Gate>>(G);

pub type OwnedPass = Pass<Arc<Gate>>;

impl Gate {
    pub fn new(limit: usize, what: &'static str) -> Self {
        Self { inside: AtomicUsize::new(0), limit, what }
    }

    pub fn enter(&self) -> Result<Pass<&Self>, Refusal> {
        self.count_in().map(|()| Pass(self))
    }

    pub fn enter_owned(self: &Arc<Self>) -> Result<OwnedPass, Refusal> {
        self.count_in().map(|()| Pass(self.clone()))
    }

    fn count_in(&self) -> Result<(), Refusal> {
        let Self { inside, limit, what } = self;
        let entered = inside.try_update(Relaxed, Relaxed, |now| (now < *limit).then_some(now + 1));
        let full =
            |_| Refusal::unavailable(format!("the server is at its limit of {limit} {what}"));
        entered.map(drop).map_err(full)
    }
}

impl<G: Deref<Target = Gate>> Drop for Pass<G> {
    fn drop(&mut self) {
        self.0.inside.fetch_sub(1, Relaxed);
    }
}
