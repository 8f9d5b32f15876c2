//! The time that a leader gives a batch.
//!
//! A header's time may never fall, so one reading from a clock that is a day ahead would freeze
//! every later header for a day. A reading that is behind costs only as long as it lasts. So a node
//! doubts a sudden step ahead, and gives way to the other ledger nodes when they disagree with it.
//! Those often share a time server, so it also gives way to the exchange's clock, and to most relays'
//! and proof servers', when theirs is the earlier.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use rootbook_feed::witness::{CLOCK_PATH, followers};
use rootbook_host::Clock;
use rootbook_wire::{Peer, Role, Transport};
use tokio::time::{Instant, sleep};

/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 5000;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Shorter than an election, so that a node has heard its peers before it first leads.
const ASK_AGAIN: Duration = Duration::from_millis(100);
const PEER_READING_LASTS: Duration = Duration::from_secs(60);

/// What a clock showed at some instant. The monotonic clock carries it forward.
#[derive(Clone, Copy)]
struct Reading {
    taken: Instant,
    unix_ms: u64,
}

impl Reading {
    fn new(unix_ms: u64) -> Self {
        Self { taken: Instant::now(), unix_ms }
    }

    fn now_ms(self) -> u64 {
        self.unix_ms.saturating_add(self.taken.elapsed().as_millis() as u64)
    }

    fn recent_ms(self) -> Option<u64> {
        (self.taken.elapsed() < PEER_READING_LASTS).then(|| self.now_ms())
    }

    fn agrees_with(self, unix_ms: u64) -> bool {
        self.now_ms().abs_diff(unix_ms) <= TOLERANCE_MS
    }
}

/// Each member of some roles, with its latest reading if it has given one.
type Group = BTreeMap<String, Option<Reading>>;

struct Readings {
    believed: Reading,
    /// The first reading after a step that has not lasted long enough to be believed.
    doubted: Option<Reading>,
    peers: Group,
    followers: Group,
    exchange: Option<Reading>,
}

pub struct Dating {
    clock: Arc<dyn Clock>,
    doubt: Duration,
    readings: Mutex<Readings>,
}

impl Dating {
    /// A step of `clock` is believed once it has lasted for `doubt`.
    pub fn new(clock: Arc<dyn Clock>, doubt: Duration) -> Self {
        let believed = Reading::new(clock.unix_ms());
        let (doubted, peers, followers, exchange) = Default::default();
        let readings = Mutex::new(Readings { believed, doubted, peers, followers, exchange });
        Self { clock, doubt, readings }
    }

    /// The time for a batch that follows a header dated `previous_ms`.
    pub fn batch_ms(&self, previous_ms: u64) -> u64 {
        let ledger_ms = self.agreed_ms();
        let readings = self.readings.lock();
        let mut followers: Vec<_> =
            readings.followers.values().map(|it| it.and_then(Reading::recent_ms)).collect();
        followers.sort_unstable_by_key(|unix_ms| unix_ms.unwrap_or(u64::MAX));
        let most_followers = followers.get(followers.len() / 2).copied().flatten();
        let outside =
            readings.exchange.and_then(Reading::recent_ms).into_iter().chain(most_followers);
        let earliest = outside.filter(|&unix_ms| is_credible(unix_ms, previous_ms)).min();
        match earliest.filter(|&unix_ms| ledger_ms.saturating_sub(unix_ms) > TOLERANCE_MS) {
            Some(outside_ms) => {
                tracing::warn!(ledger_ms, outside_ms, "the ledger's clocks are ahead of others");
                outside_ms
            }
            None => ledger_ms,
        }
    }

    /// Takes the clock reading that came with a submit. One that was held up on its way must not
    /// displace a good one.
    pub fn note_exchange(&self, unix_ms: u64, previous_ms: u64) {
        if is_credible(unix_ms, previous_ms) {
            self.readings.lock().exchange = Some(Reading::new(unix_ms));
        }
    }

    /// This node's time if it agrees with the median of the ledger nodes', and otherwise that.
    fn agreed_ms(&self) -> u64 {
        let own_ms = self.own_ms();
        let readings = self.readings.lock();
        let recent = readings.peers.values().flatten().filter_map(|peer| peer.recent_ms());
        let mut times: Vec<_> = recent.chain([own_ms]).collect();
        times.sort_unstable();
        let lower_median = times[(times.len() - 1) / 2];
        if own_ms.abs_diff(lower_median) <= TOLERANCE_MS { own_ms } else { lower_median }
    }

    /// The wall clock or, while a step of it is in doubt, the earlier of its two sides.
    pub fn own_ms(&self) -> u64 {
        let (wall_ms, mut readings) = (self.clock.unix_ms(), self.readings.lock());
        if !readings.believed.agrees_with(wall_ms) {
            let step = readings.doubted.filter(|step| step.agrees_with(wall_ms));
            let step = step.unwrap_or_else(|| {
                tracing::warn!(
                    wall_ms,
                    expected_ms = readings.believed.now_ms(),
                    "the clock has jumped"
                );
                Reading::new(wall_ms)
            });
            readings.doubted = Some(step);
            if step.taken.elapsed() < self.doubt {
                return wall_ms.min(readings.believed.now_ms());
            }
        }
        (readings.believed, readings.doubted) = (Reading::new(wall_ms), None);
        wall_ms
    }

    pub async fn listen_to_peers(&self, transport: &Transport) -> Infallible {
        let ledgers = self.listen(|| transport.peers(Role::Ledger), |it| &mut it.peers);
        join(ledgers, self.listen(|| followers(transport), |it| &mut it.followers)).await.0
    }

    async fn listen(
        &self,
        members: impl Fn() -> Vec<Peer>,
        group: fn(&mut Readings) -> &mut Group,
    ) -> Infallible {
        let ask = async |member: &Peer| match member.get(CLOCK_PATH).timeout(ASK_EVERY).json().await
        {
            Ok(unix_ms) => {
                let reading = Some(Reading::new(unix_ms));
                group(&mut self.readings.lock()).insert(member.name().to_owned(), reading);
                true
            }
            Err(error) => error.status().is_some(),
        };
        loop {
            let members = members();
            enrol(group(&mut self.readings.lock()), &members);
            let heard = join_all(members.iter().map(&ask)).await;
            let has_majority = 2 * heard.iter().filter(|&&heard| heard).count() >= members.len();
            sleep(if has_majority { ASK_EVERY } else { ASK_AGAIN }).await;
        }
    }
}

fn enrol(group: &mut Group, members: &[Peer]) {
    let with_reading = |name: &str| (name.to_owned(), group.get(name).copied().flatten());
    *group = members.iter().map(|member| with_reading(member.name())).collect();
}

/// A clock that shows a time before the newest header is taken to be slow. So one slow machine can
/// misdate a batch by no more than the pause before it.
fn is_credible(unix_ms: u64, previous_ms: u64) -> bool {
    previous_ms.saturating_sub(unix_ms) <= TOLERANCE_MS
}
