//! Turning users away before their handshake, when the event loops cannot keep up.
//!
//! A handshake is most of a check's cost, so a refusal after it frees nothing. The sign of overload is
//! how long new connections wait for their first turn, which a slow phone does nothing to lengthen.
//! `journal/crowds.md` has the figures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::User;

/// A burst, or a pause of the machine, may keep connections waiting this long.
const BURST: Duration = Duration::from_millis(200);
/// Once it is overloaded, this long. A check takes about four turns.
const LAG: Duration = Duration::from_millis(15);
/// After so long with nobody turned away, a new burst may begin.
const CALM: Duration = Duration::from_millis(500);
/// So few are soon dealt with, however long they have waited.
const FEW: usize = 64;

/// The connections that have been accepted, and not yet looked at.
#[derive(Clone, Default)]
pub(crate) struct Backlog(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// In order of arrival.
    waiting: BTreeMap<u64, (Instant, User)>,
    by_user: BTreeMap<User, usize>,
    arrivals: u64,
    last_refusal: Option<Instant>,
}

/// A connection waits until this is dropped.
pub(crate) struct Waiting {
    backlog: Backlog,
    arrival: u64,
}

impl Backlog {
    pub(crate) fn join(&self, user: User) -> Option<Waiting> {
        let mut queue = self.0.lock();
        let now = Instant::now();
        if queue.is_too_long_for(user, now) {
            queue.last_refusal = Some(now);
            return None;
        }
        queue.arrivals += 1;
        let arrival = queue.arrivals;
        queue.waiting.insert(arrival, (now, user));
        *queue.by_user.entry(user).or_default() += 1;
        Some(Waiting { backlog: self.clone(), arrival })
    }
}

impl Queue {
    fn is_too_long_for(&self, user: User, now: Instant) -> bool {
        let Some((_, &(since, first))) = self.waiting.first_key_value() else { return false };
        let is_overloaded = self.last_refusal.is_some_and(|then| now - then < CALM);
        // One address that makes most of the queue keeps no other out.
        let is_anothers_flood =
            self.by_user[&first] > self.waiting.len() / 2 && !self.by_user.contains_key(&user);
        self.waiting.len() >= FEW
            && now - since >= if is_overloaded { LAG } else { BURST }
            && !is_anothers_flood
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let mut queue = self.backlog.0.lock();
        let (_, user) = queue.waiting.remove(&self.arrival).expect("only this removes it");
        if let Some(count @ 2..) = queue.by_user.remove(&user) {
            queue.by_user.insert(user, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn user(number: u32) -> User {
        User::at(Some(number.to_be_bytes().into()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_taken_whole_and_a_lasting_crowd_is_kept_short() {
        let backlog = Backlog::default();
        let crowd = || Vec::from_iter((0..1000).map(|number| backlog.join(user(number)).unwrap()));
        for (patience, pause) in [(BURST, LAG), (LAG, CALM), (BURST, LAG)] {
            let mut waiting = crowd();
            advance(patience / 2).await;
            assert!(backlog.join(user(1000)).is_some());
            advance(patience / 2).await;
            assert!(backlog.join(user(1000)).is_none());
            waiting.truncate(FEW - 1);
            assert!(backlog.join(user(1000)).is_some());
            advance(pause).await;
        }
        assert!(backlog.0.lock().by_user.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_one_address_shuts_out_only_that_one() {
        let backlog = Backlog::default();
        let _flood = Vec::from_iter((0..1000).map(|_| backlog.join(user(1))));
        advance(BURST).await;
        assert!(backlog.join(user(1)).is_none());
        assert!(backlog.join(user(2)).is_some());
    }
}
