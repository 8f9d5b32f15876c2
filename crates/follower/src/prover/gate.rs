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
    /// How many parts one place has.
    parts: usize,
    what: &'static str,
}

/// A place inside, until it is dropped.
pub struct Pass<G: Deref<Target = Gate>> {
    gate: G,
    parts: usize,
    counted_for: Option<User>,
}

pub type OwnedPass = Pass<Arc<Gate>>;

impl OwnedPass {
    /// Gives up its place for one as large in another gate.
    pub fn move_to(&mut self, gate: &Arc<Gate>) -> Result<(), Refusal> {
        *self = gate.enter_with(self.parts)?;
        Ok(())
    }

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
        Self { inside: AtomicUsize::new(0), counted: Mutex::default(), limit, parts: 1, what }
    }

    /// Lets callers [take less](Self::enter_with) than a whole place.
    pub fn with_places_of(self, parts: usize) -> Self {
        Self { parts, ..self }
    }

    pub fn is_half_full(&self) -> bool {
        self.inside.load(Relaxed) > self.limit.saturating_mul(self.parts) / 2
    }

    pub fn enter(&self) -> Result<Pass<&Self>, Refusal> {
        let parts = self.parts;
        self.count_in(parts).map(|counted_for| Pass { gate: self, parts, counted_for })
    }

    pub fn enter_owned(self: &Arc<Self>) -> Result<OwnedPass, Refusal> {
        self.enter_with(self.parts)
    }

    /// Takes so many `parts` of one place.
    pub fn enter_with(self: &Arc<Self>, parts: usize) -> Result<OwnedPass, Refusal> {
        self.enter_parts(parts.clamp(1, self.parts))
    }

    /// Takes so many whole places.
    pub fn enter_many(self: &Arc<Self>, places: usize) -> Result<OwnedPass, Refusal> {
        self.enter_parts(places * self.parts)
    }

    fn enter_parts(self: &Arc<Self>, parts: usize) -> Result<OwnedPass, Refusal> {
        self.count_in(parts).map(|counted_for| Pass { gate: self.clone(), parts, counted_for })
    }

    fn count_in(&self, parts: usize) -> Result<Option<User>, Refusal> {
        let Self { inside, counted, limit, what, .. } = self;
        let room = limit.saturating_mul(self.parts);
        let enter_within = |most| {
            inside
                .try_update(Relaxed, Relaxed, |now| Some(now + parts).filter(|&then| then <= most))
                .is_ok()
        };
        if enter_within(room / 2) {
            return Ok(None);
        }
        let user = User::current();
        let mut counted = counted.lock();
        let is_light = counted.get(&user).map_or(0, |held| *held) < room.div_ceil(LIGHT);
        if !enter_within(room.saturating_add(if is_light { room.div_ceil(4) } else { 0 })) {
            drop(counted);
            let full = format!("the server is at its limit of {limit} {what}");
            return Err(Refusal::unavailable(full));
        }
        *counted.entry(user).or_default() += parts;
        Ok(Some(user))
    }
}

impl<G: Deref<Target = Gate>> Drop for Pass<G> {
    fn drop(&mut self) {
        let Some(user) = self.counted_for else {
            self.gate.inside.fetch_sub(self.parts, Relaxed);
            return;
        };
        let mut counted = self.gate.counted.lock();
        self.gate.inside.fetch_sub(self.parts, Relaxed);
        if let Some(held) = counted.remove(&user).filter(|&held| held > self.parts) {
            counted.insert(user, held - self.parts);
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
