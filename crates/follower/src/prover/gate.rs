//! Limits on work under way.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_rpc::{Refusal, User};

/// A user with under this part of the limit is light.
const LIGHT: usize = 64;

/// Lets a fixed number in at once, and refuses the rest. There is no queue to grow. Light users get
/// in until a quarter more are inside, so that one who fills it keeps nobody else out.
///
/// Every core writes to it, so it shares its cache line with nothing that they only read.
#[repr(align(128))]
pub struct Gate {
    inside: AtomicUsize,
    /// Whose the places are that were taken when it was half full or more. Below that, nobody needs
    /// the lock.
    counted: Mutex<BTreeMap<User, usize>>,
    limit: usize,
    what: &'static str,
}

/// A place inside, until it is dropped.
pub struct Pass<G: Deref<Target = Gate>> {
    gate: G,
    counted_for: Option<User>,
}

pub type OwnedPass = Pass<Arc<Gate>>;

impl OwnedPass {
    /// The place is given back when the last byte has left, so unread answers count as under way.
    pub fn holding(self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Counted { bytes, _pass: self })
    }
}

struct Counted {
    bytes: Vec<u8>,
    _pass: OwnedPass,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Gate {
    pub fn new(limit: usize, what: &'static str) -> Self {
        Self { inside: AtomicUsize::new(0), counted: Mutex::default(), limit, what }
    }

    pub fn enter(&self) -> Result<Pass<&Self>, Refusal> {
        self.count_in().map(|counted_for| Pass { gate: self, counted_for })
    }

    pub fn enter_owned(self: &Arc<Self>) -> Result<OwnedPass, Refusal> {
        self.count_in().map(|counted_for| Pass { gate: self.clone(), counted_for })
    }

    fn count_in(&self) -> Result<Option<User>, Refusal> {
        let Self { inside, counted, limit, what } = self;
        let enter_below = |most| {
            inside.try_update(Relaxed, Relaxed, |now| (now < most).then_some(now + 1)).is_ok()
        };
        if enter_below(limit / 2) {
            return Ok(None);
        }
        let (user, mut counted) = (User::current(), counted.lock());
        let is_light = counted.get(&user).map_or(0, |held| *held) < limit.div_ceil(LIGHT);
        if !enter_below(limit.saturating_add(if is_light { limit.div_ceil(4) } else { 0 })) {
            drop(counted);
            let full = format!("the server is at its limit of {limit} {what}");
            return Err(Refusal::unavailable(full));
        }
        *counted.entry(user).or_default() += 1;
        Ok(Some(user))
    }
}

impl<G: Deref<Target = Gate>> Drop for Pass<G> {
    fn drop(&mut self) {
        let Some(user) = self.counted_for else {
            self.gate.inside.fetch_sub(1, Relaxed);
            return;
        };
        let mut counted = self.gate.counted.lock();
        self.gate.inside.fetch_sub(1, Relaxed);
        if let Some(held @ 2..) = counted.remove(&user) {
            counted.insert(user, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_user_who_fills_it_keeps_no_other_out_and_a_crowd_has_a_limit_too() {
        let gate = Gate::new(128, "requests");
        let take_all = async |number: u8| {
            let passes = async { Vec::from_iter(std::iter::from_fn(|| gate.enter().ok())) };
            User::at(Some([192, 0, 2, number].into())).served_by(passes).await
        };
        for _ in 0..2 {
            let mut held = Vec::new();
            for number in 0..20 {
                held.push(take_all(number).await);
            }
            let counts = Vec::from_iter(held.iter().map(Vec::len));
            assert_eq!(counts, [&[128][..], &[2; 16], &[0; 3]].concat());
        }
        assert!(gate.counted.lock().is_empty());
    }
}
