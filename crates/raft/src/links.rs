//! What this node hears of each other voter: whether it is there, how far, and where it stands.
//!
//! Every voter keeps a connection to every other, and pings over it without waiting for answers.
//! So a silence shows as soon on a long link as on a short one, and no ping queues behind entries.
//! The other end answers each ping, and also speaks unasked when its standing changes.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_io::{Gauge, Labelled, Metrics, Stream};
use rootbook_rpc::Peer;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use tokio_util::sync::CancellationToken;

use crate::members::id_of;
use crate::node::Node;
use crate::recent::RecentMax;
use crate::rpc::messages::{MayLead, PING_ROUTE, Report, Role, Standing};
use crate::rpc::{ROUTE_PREFIX, ask, frame};
use crate::{Settings, cost};

/// Only the leader's silence is urgent. Other voters are pinged once in this many heartbeats.
const QUIET_HEARTBEATS: u32 = 12;
/// The round trip is the least of this many, since a stall lengthens some and says nothing of it.
const ROUND_TRIPS_KEPT: usize = 4;
const NOISE_MEMORY: Duration = Duration::from_secs(300);
const MISTAKE_MEMORY: Duration = Duration::from_secs(3600);
/// After an outage a node is starting, or TCP is recovering, so its silences are not the usual ones.
const SETTLING: Duration = Duration::from_secs(2);
/// Well within the time for which an idle connection is kept.
const WARM_EVERY: Duration = Duration::from_secs(5);

pub struct Links {
    settings: Settings,
    /// By voter id.
    links: Mutex<BTreeMap<u64, Link>>,
    /// Fires when [`Self::heard`] changes, or the members do.
    changed: watch::Sender<()>,
    round_trip_seconds: Labelled<Gauge, 1>,
    timeout_seconds: Labelled<Gauge, 1>,
}

struct Link {
    /// `None` without a connection.
    report: Option<Report>,
    round_trips: VecDeque<Duration>,
    /// How long a ping has waited. It is counted in this node's own ticks, so a stall of this node
    /// adds only one, and is not blamed on the other.
    silence: Duration,
    /// Silences that ended soon enough to be a busy machine or network, and no outage.
    noise: RecentMax,
    /// Those of them for which this voter was deposed.
    mistakes: RecentMax,
    last_outage: Instant,
}

impl Link {
    fn new() -> Self {
        let (report, round_trips, silence) = Default::default();
        let [noise, mistakes] = [NOISE_MEMORY, MISTAKE_MEMORY].map(RecentMax::new);
        Self { report, round_trips, silence, noise, mistakes, last_outage: Instant::now() }
    }

    fn round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().unwrap_or_default()
    }

    /// Noise that has done no harm adds at most a third: it is mostly on one link, which deposes
    /// nobody, and a real loss must still be noticed soon.
    fn timeout(&self, settings: &Settings) -> Duration {
        // A lost packet holds up those behind it for a round trip or two.
        let allowing_for = |silence: &RecentMax| 2 * (silence.get() + self.round_trip());
        let least = settings.least_silence();
        allowing_for(&self.noise).clamp(least, least * 4 / 3).max(allowing_for(&self.mistakes))
    }

    fn heard(&self, settings: &Settings) -> Option<Report> {
        self.report.filter(|_| self.silence < self.timeout(settings))
    }

    fn end_silence(&mut self, settings: &Settings, own_term: u64) {
        let noise = std::mem::take(&mut self.silence).saturating_sub(self.round_trip());
        if noise > settings.election() {
            self.last_outage = Instant::now();
        } else if self.last_outage.elapsed() >= SETTLING + 4 * self.round_trip() {
            self.noise.note(noise);
            let was_deposed = |it: Standing| it.role == Role::Leader && it.term < own_term;
            if self.report.is_some_and(|report| was_deposed(report.standing)) {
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

    /// Entries from a leader show that it is there, even if they fill the network and delay pings.
    pub fn note_heard(&self, voter: u64, own_term: u64) {
        self.update(voter, |link| link.end_silence(&self.settings, own_term));
    }

    fn update(&self, voter: u64, change: impl FnOnce(&mut Link)) {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&voter) else { return };
        let standing = |link: &Link| link.heard(&self.settings).map(|report| report.standing);
        let before = standing(link);
        change(link);
        if standing(link) != before {
            self.changed.send_replace(());
        }
    }
}

/// Keeps a link to each other voter.
pub async fn keep(node: &Node) -> Infallible {
    let (mut members, mut links) = (node.log.members(), FuturesUnordered::new());
    let mut kept = BTreeMap::new();
    node.links.links.lock().clear();
    loop {
        let now = members.borrow_and_update().clone();
        let others = now.voters().filter(|name| *name != node.name());
        let others = BTreeMap::from_iter(others.map(|name| (id_of(name), name)));
        kept.retain(|id, _| others.contains_key(id));
        node.links.links.lock().retain(|id, _| others.contains_key(id));
        for (id, name) in others {
            kept.entry(id).or_insert_with(|| {
                node.links.links.lock().insert(id, Link::new());
                let (dropped, peer) = (CancellationToken::new(), node.transport.peer(name));
                links.push(dropped.clone().run_until_cancelled_owned(keep_one(node, id, peer)));
                dropped.drop_guard()
            });
        }
        node.links.changed.send_replace(());
        tokio::select! {
            biased;
            _ = members.changed() => {}
            Some(_) = links.next() => {}
        }
    }
}

async fn keep_one(node: &Node, id: u64, peer: Peer) -> Infallible {
    loop {
        let Err(error) = ping(node, id, &peer).await;
        tracing::trace!(%error, peer = peer.name(), "no link");
        node.links.update(id, |link| link.report = None);
        node.spares.forget(peer.name());
        sleep(2 * node.settings.heartbeat()).await;
    }
}

async fn ping(node: &Node, id: u64, peer: &Peer) -> io::Result<Infallible> {
    let (links, settings) = (&node.links, &node.settings);
    let path = format!("{ROUTE_PREFIX}/{PING_ROUTE}");
    let connection = peer.upgrade(&path, settings.stall()).await.map_err(io::Error::other)?;
    let (reader, mut writer) = tokio::io::split(connection);
    let unanswered = Mutex::new(VecDeque::new());
    links.update(id, |link| (link.silence, link.last_outage) = (Duration::ZERO, Instant::now()));

    let send = async {
        let mut ticks = interval(settings.heartbeat());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for tick in (0..QUIET_HEARTBEATS).cycle() {
            ticks.tick().await;
            let is_awaited = !unanswered.lock().is_empty();
            let (mut silence, mut leads) = Default::default();
            links.update(id, |link| {
                link.silence += settings.heartbeat() * u32::from(is_awaited);
                silence = link.silence;
                leads = link.report.is_some_and(|it| it.standing.role == Role::Leader);
                if tick == 0 {
                    let gauge = |gauges: &Labelled<Gauge, 1>| gauges.of([peer.name()]);
                    gauge(&links.round_trip_seconds).set(link.round_trip().as_secs_f64());
                    gauge(&links.timeout_seconds).set(link.timeout(settings).as_secs_f64());
                }
            });
            // TCP waits longer after each loss, so a new connection notices sooner that all is well.
            if silence > settings.stall().max(2 * settings.least_silence()) {
                break;
            }
            if tick == 0 || leads {
                unanswered.lock().push_back(Instant::now());
                writer.write_u8(0).await?;
                writer.flush().await?;
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    let receive = async {
        let mut reader = BufReader::new(reader);
        loop {
            let (report, _): (Report, _) = frame::read(&mut reader).await?;
            let own_term = node.standing.borrow().term;
            let sent = report.answers_ping.then(|| unanswered.lock().pop_front()).flatten();
            links.update(id, |link| {
                link.round_trips.extend(sent.map(|sent| sent.elapsed()));
                if link.round_trips.len() > ROUND_TRIPS_KEPT {
                    link.round_trips.pop_front();
                }
                link.end_silence(settings, own_term);
                link.report = Some(report);
            });
        }
    };
    tokio::select! {
        biased;
        failed = receive => failed,
        failed = send => failed,
        never = keep_warm(node, peer) => match never {},
    }
}

/// Dialling takes three round trips, which a vote or a new leader's first entry must not wait for.
async fn keep_warm(node: &Node, peer: &Peer) -> Infallible {
    loop {
        let asked = ask(peer, MayLead, node.settings.stall());
        let (asked, dialled) = tokio::join!(asked, node.spares.fill(peer, &node.settings));
        let is_warm = asked.is_ok() && dialled.is_ok();
        sleep(if is_warm { WARM_EVERY } else { node.settings.election() }).await;
    }
}

/// The other end of [`ping`].
pub async fn answer(node: &Node, mut connection: Box<dyn Stream>) -> io::Result<Infallible> {
    let mut standing = node.standing.subscribe();
    loop {
        let answers_ping = tokio::select! {
            biased;
            ping = connection.read_u8() => ping.map(|_| true)?,
            _ = standing.changed() => false,
        };
        let standing = *standing.borrow_and_update();
        let report = Report { answers_ping, standing, cost: cost::reported(node) };
        frame::write(&mut connection, frame::encode(&report, &[])).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::messages::Cost;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn the_time_out_follows_distance_noise_and_mistakes_but_not_outages() {
        let (settings, mut link) = (Settings::default(), Link::new());
        let standing = Standing { term: 1, role: Role::Leader, may_lead: true };
        let cost = Cost { round_trip: None, work: None };
        link.report = Some(Report { answers_ping: true, standing, cost });
        sleep(SETTLING * 2).await;
        let mut after = |round_trip_ms: u32, silence_ms: u32, own_term| {
            (link.round_trips, link.silence) = ([round_trip_ms * MS].into(), silence_ms * MS);
            link.end_silence(&settings, own_term);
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
