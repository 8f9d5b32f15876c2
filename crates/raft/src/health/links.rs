//! What this node hears of each other voter: whether it is there, how far, and its part in elections.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Gauge, Labelled, LeastTime, Metrics};
use tokio::sync::watch;
use tokio::time::Instant;

use super::recent::{RecentMax, RecentMin};
use crate::rpc::messages::{Report, Role, VoterStatus};
use crate::{Settings, Term};

const NOISE_MEMORY: Duration = Duration::from_secs(300);
const MISTAKE_MEMORY: Duration = Duration::from_secs(3600);
/// After an outage a node is starting, or TCP is recovering, so its silences are not the usual ones.
const SETTLING: Duration = Duration::from_secs(2);
/// By age and not by count, since a leader pings far less often than it is pinged.
const DISTANCE_MEMORY: Duration = Duration::from_secs(40);

pub struct Links {
    settings: Settings,
    /// By voter id.
    pub(super) links: Mutex<BTreeMap<u64, Link>>,
    /// Fires when [`Self::heard`] changes, or the members do.
    pub(super) changed: watch::Sender<()>,
    pub(super) round_trip_seconds: Labelled<Gauge, 1>,
    pub(super) timeout_seconds: Labelled<Gauge, 1>,
}

pub(super) struct Link {
    /// `None` without a connection.
    pub(super) report: Option<Report>,
    pub(super) round_trips: LeastTime,
    /// The same over so long that load adds nothing.
    pub(super) distance: RecentMin,
    /// How long a ping has waited. It is counted in this node's own ticks, so a stall of this node
    /// adds only one, and is not blamed on the other.
    pub(super) silence: Duration,
    /// Silences that ended soon enough to be a busy machine or network, and no outage.
    noise: RecentMax,
    /// Those of them for which this voter was deposed.
    mistakes: RecentMax,
    pub(super) last_outage: Instant,
}

impl Link {
    pub(super) fn new() -> Self {
        let (report, round_trips, silence) = Default::default();
        let [noise, mistakes] = [NOISE_MEMORY, MISTAKE_MEMORY].map(RecentMax::new);
        let distance = RecentMin::new(DISTANCE_MEMORY);
        Self {
            report,
            round_trips,
            distance,
            silence,
            noise,
            mistakes,
            last_outage: Instant::now(),
        }
    }

    pub(super) fn connected(&mut self) {
        self.silence = Duration::ZERO;
        self.last_outage = Instant::now();
        // The node may have come back by another route, or in another place.
        self.distance = RecentMin::new(DISTANCE_MEMORY);
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trips.so_far().unwrap_or_default()
    }

    /// Noise that has done no harm adds at most a third: it is mostly on one link, which deposes
    /// nobody, and a real loss must still be noticed soon.
    pub(super) fn timeout(&self, settings: &Settings) -> Duration {
        // A lost packet holds up those behind it for a round trip or two.
        let allowing_for = |silence: &RecentMax| 2 * (silence.get() + self.round_trip());
        let least = settings.least_silence();
        allowing_for(&self.noise).clamp(least, least * 4 / 3).max(allowing_for(&self.mistakes))
    }

    fn heard(&self, settings: &Settings) -> Option<Report> {
        self.report.filter(|_| self.silence < self.timeout(settings))
    }

    pub(super) fn end_silence(&mut self, settings: &Settings, own_term: Term) {
        let noise = std::mem::take(&mut self.silence).saturating_sub(self.round_trip());
        if noise > settings.election() {
            self.last_outage = Instant::now();
        } else if self.last_outage.elapsed() >= SETTLING + 4 * self.round_trip() {
            self.noise.note(noise);
            let was_deposed = |it: VoterStatus| it.role == Role::Leader && it.term < own_term;
            if self.report.is_some_and(|report| was_deposed(report.status)) {
                self.mistakes.note(noise);
            }
        }
    }
}

impl Links {
    pub fn new(settings: &Settings, metrics: &Metrics) -> Self {
        let gauges = |name, help| metrics.gauges(name, help, ["peer"]);
        Self {
            settings: settings.clone(),
            links: Mutex::default(),
            changed: watch::Sender::new(()),
            round_trip_seconds: gauges("peer_round_trip_seconds", "To another ledger node"),
            timeout_seconds: gauges("peer_timeout_seconds", "The silence that counts as its loss"),
        }
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// The newest report of each voter that is connected, and not silent.
    pub fn heard(&self) -> BTreeMap<u64, Report> {
        let links = self.links.lock();
        links.iter().filter_map(|(&id, link)| Some((id, link.heard(&self.settings)?))).collect()
    }

    /// Whether `voter` has a connection open, silent or not.
    pub fn is_connected(&self, voter: u64) -> bool {
        self.links.lock().get(&voter).is_some_and(|link| link.report.is_some())
    }

    /// A round trip with no queue on the way.
    pub fn distance_to(&self, voter: u64) -> Option<Duration> {
        self.links.lock().get(&voter)?.distance.get()
    }

    /// To the farthest voter.
    pub fn longest_round_trip(&self) -> Duration {
        self.links.lock().values().map(Link::round_trip).max().unwrap_or_default()
    }

    /// Long enough to dial any voter that is well, and have a quick call answered.
    pub fn patience(&self) -> Duration {
        self.settings.election() + 4 * self.longest_round_trip()
    }

    /// To the nearest voters that make a majority with this one. `None` if too few are heard.
    pub fn majority_round_trip(&self) -> Option<Duration> {
        let links = self.links.lock();
        let heard = links.values().filter(|link| link.heard(&self.settings).is_some());
        let mut round_trips = Vec::from_iter(heard.map(Link::round_trip).chain([Duration::ZERO]));
        round_trips.sort();
        round_trips.get(links.len().div_ceil(2)).copied()
    }

    /// The followers that would soonest make a majority with this node, by their distance and their
    /// work. `None` if too few are ready.
    pub fn quickest_majority(&self) -> Option<Vec<u64>> {
        let links = self.links.lock();
        let time_of = |(&id, link): (&u64, &Link)| {
            let Report { status, cost, .. } = link.heard(&self.settings)?;
            let is_ready = status.role == Role::Follower && status.may_lead;
            is_ready.then(|| (link.round_trip() + cost.work.unwrap_or_default().total, id))
        };
        let mut ready = Vec::from_iter(links.iter().filter_map(time_of));
        ready.sort();
        Some(ready.get(..links.len().div_ceil(2))?.iter().map(|(_, id)| *id).collect())
    }

    /// Entries from a leader show that it is there, even if they fill the network and delay pings.
    pub fn note_heard(&self, voter: u64, own_term: Term) {
        self.update(voter, |link| link.end_silence(&self.settings, own_term));
    }

    pub(super) fn update(&self, voter: u64, change: impl FnOnce(&mut Link)) {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&voter) else { return };
        let status = |link: &Link| link.heard(&self.settings).map(|report| report.status);
        let before = status(link);
        change(link);
        if status(link) != before {
            self.changed.send_replace(());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::rpc::messages::Cost;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn the_time_out_follows_distance_noise_and_mistakes_but_not_outages() {
        let (settings, mut link) = (Settings::default(), Link::new());
        let status = VoterStatus { term: Term(1), role: Role::Leader, may_lead: true };
        let cost = Cost { round_trip: None, work: None };
        link.report = Some(Report { answers_ping: true, status, cost });
        sleep(SETTLING * 2).await;
        let mut after = |round_trip_ms: u32, silence_ms: u32, own_term| {
            link.round_trips = LeastTime::default();
            link.round_trips.note(round_trip_ms * MS);
            link.silence = silence_ms * MS;
            link.end_silence(&settings, Term(own_term));
            link.timeout(&settings).as_millis()
        };
        assert_eq!(after(3, 20, 1), 120);
        assert_eq!(after(400, 20, 1), 800);
        assert_eq!(after(3, 70, 1), 140);
        assert_eq!(after(3, 300, 1), 160);
        assert_eq!(after(3, 200, 2), 400);
        assert_eq!(after(3, 5000, 2), 400);
        assert_eq!(after(3, 300, 2), 400);
        sleep(2 * MISTAKE_MEMORY).await;
        assert_eq!(after(3, 20, 2), 120);
    }
}
