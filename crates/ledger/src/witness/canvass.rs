//! Finding out, after a start, whether anybody holds a header that this node lacks.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use rootbook_client::status::status;
use rootbook_feed::hub::newest_seen;
use rootbook_feed::witness::followers;
use rootbook_host::Lane;
use rootbook_protocol::SignedHeader;
use rootbook_wire::{Peer, Role, State, StatusCode};
use tokio::time::{Instant, sleep};

use super::{TESTIMONY_PATH, hear, take_down};
use crate::node::Node;
use crate::status::{STATUS_PATH, Status};

/// Empty. It is there once a relay or a proof server has been seen to hold some of this history.
const RELAYED_FILE: &str = "relayed";
/// A node that nobody has vouched for asks again this often in each `canvass_ms`.
const ROUNDS_PER_CANVASS: u32 = 4;

/// To be done before the node answers anybody, since its peers go by what it says.
pub async fn recall_mark(node: &Node) {
    let disk = node.host.disk.clone();
    let mark = node.host.workers.run(Lane::Disk, move || disk.read(RELAYED_FILE)).await;
    node.witnesses.is_relayed.store(!matches!(mark, Ok(None)), SeqCst);
}

pub async fn canvass(node: &Node) -> Infallible {
    let mut hearing = Hearing::new(node);
    let mut log = node.log.status();
    tokio::select! {
        biased;
        // By then the roll call is over, and followers that start with the ledger are listening.
        _ = log.wait_for(|log| log.leader.is_some()) => {}
        never = hearing.keep_listening() => match never {},
    }
    tokio::select! {
        biased;
        () = until_most_peers_vouch(node) => {}
        () = hearing.until_satisfied() => {}
    }
    node.witnesses.vouched.cancel();

    while !node.witnesses.is_relayed() {
        if hearing.ask_followers().await.is_followed {
            let disk = node.host.disk.clone();
            let mark = node.host.workers.run(Lane::Disk, move || disk.replace(RELAYED_FILE, &[]));
            node.witnesses.is_relayed.store(mark.await.is_ok(), SeqCst);
        }
        pause(node).await;
    }
    std::future::pending().await
}

/// Every published batch is on one node of any majority, and the roll call has heard that node.
/// Fewer would not do: they may be the ones that were left behind.
async fn until_most_peers_vouch(node: &Node) {
    let vouches = |peer: &Status| ready(peer.witnessed && peer.node.state != State::Halted);
    let majority = node.log.peers().len().div_ceil(2) + 1;
    while statuses(node).filter(vouches).take(majority).count().await < majority {
        pause(node).await;
    }
}

/// An old or empty disk may have forgotten what its peers remember, so only a majority can say no.
async fn was_followed(node: &Node) -> Option<bool> {
    if node.witnesses.is_relayed() {
        return Some(true);
    }
    let (mut peers, mut noes) = (statuses(node), 0);
    while let Some(peer) = peers.next().await {
        if peer.relayed {
            return Some(true);
        }
        noes += 1;
    }
    (noes >= node.log.peers().len().div_ceil(2)).then_some(false)
}

/// Of the other ledger nodes that answer in time, as they come.
fn statuses(node: &Node) -> impl Stream<Item = Status> + Unpin {
    let ask = |peer: &Peer| peer.get(STATUS_PATH).timeout(patience(node)).json::<Status>();
    let answers: FuturesUnordered<_> = node.transport.peers(Role::Ledger).iter().map(ask).collect();
    answers.filter_map(|answer| ready(answer.ok()))
}

struct Hearing<'a> {
    node: &'a Node,
    /// The followers that have answered at all.
    answered: BTreeSet<String>,
    /// When the last of them first did. Auditors and the exchange cannot be called, so they need
    /// some time from then to speak up.
    quiet_since: Instant,
}

/// What one question to every relay and proof server has shown.
#[derive(Default)]
struct Round {
    silent: Vec<String>,
    /// One of them has a header of this ledger.
    is_followed: bool,
    /// The relays that answer do not know this node's key, as after a restore elsewhere.
    is_shut_out: bool,
}

impl<'a> Hearing<'a> {
    fn new(node: &'a Node) -> Self {
        Self { node, answered: BTreeSet::new(), quiet_since: Instant::now() }
    }

    async fn keep_listening(&mut self) -> Infallible {
        loop {
            self.ask_followers().await;
            pause(self.node).await;
        }
    }

    async fn until_satisfied(&mut self) {
        let node = self.node;
        let mut answer = None;
        loop {
            if answer.is_none() {
                answer = was_followed(node).await;
            }
            let Err(doubt) = self.weigh(answer.unwrap_or(true)).await else { return };
            *node.witnesses.doubt.lock() = doubt;
            pause(node).await;
        }
    }

    /// Hears everybody who can be reached. Fails with what is missing, unless that is only time.
    async fn weigh(&mut self, was_followed: bool) -> Result<(), Option<String>> {
        let (node, began) = (self.node, Instant::now());
        let (round, passed_on) = join(self.ask_followers(), ask_peers(node)).await;
        let mut furthest = None;
        for seen in node.witnesses.shown_within(Duration::MAX).into_iter().chain(passed_on) {
            if hear(node, seen).await.map_err(|_| None)? {
                furthest = furthest.max(Some(seen.header.batch));
            }
        }
        if round.is_shut_out {
            let doubt =
                "the relays do not know its key, so the ledger may have been restored elsewhere";
            return Err(Some(doubt.into()));
        }
        let newest = node.newest_seal().ok_or(None)?;
        if !was_followed || newest == 0 || followers(&node.transport).is_empty() {
            return Ok(());
        }
        // A witness that is behind or empty says nothing of what came after. All that is left then is
        // to make sure that nobody else has anything to say.
        let level = self.level(newest);
        let awaited = match furthest {
            Some(batch) if batch >= level => Vec::new(),
            None if round.silent.is_empty() => unheard_auditors(node, newest).await,
            _ => round.silent,
        };
        if !awaited.is_empty() {
            let awaited = awaited.join(" and ");
            return Err(Some(format!(
                "most ledger nodes have restarted, so it takes no batch until a follower or the exchange shows header {level}, or it hears from {awaited}"
            )));
        }
        (began >= self.quiet_since + patience(node)).then_some(()).ok_or(None)
    }

    /// The batch that a witness holds if it kept up until the stop. Batches that were still on their
    /// way to this node's own archive may not have reached anybody else either.
    fn level(&self, newest: u64) -> u64 {
        let in_flight = newest.saturating_sub(self.node.settings.max_unsealed as u64)..=newest;
        self.node.witnesses.archived.filter(|batch| in_flight.contains(batch)).unwrap_or(newest)
    }

    async fn ask_followers(&mut self) -> Round {
        let (node, mut round) = (self.node, Round::default());
        let (followers, roster) = (followers(&node.transport), node.transport.roster());
        let answers = join_all(followers.iter().map(|it| newest_seen(it, patience(node)))).await;
        let (mut is_refused, mut is_admitted) = (false, false);
        for (name, answer) in followers.iter().map(Peer::name).zip(answers) {
            let is_relay = roster.named(name).is_some_and(|member| member.role == Role::Relay);
            match answer.map_err(|error| error.status()) {
                Ok(Some(seen)) => {
                    take_down(node, name, seen);
                    round.is_followed |= node.keyring().check(&seen).is_ok();
                }
                // During an upgrade, a proof server speaks only in its own calls.
                Ok(None) | Err(Some(StatusCode::NOT_FOUND)) => {}
                Err(status) => {
                    is_refused |= is_relay && status == Some(StatusCode::FORBIDDEN);
                    round.silent.push(name.to_owned());
                    continue;
                }
            }
            is_admitted |= is_relay;
            if self.answered.insert(name.to_owned()) {
                self.quiet_since = Instant::now();
            }
        }
        Round { is_shut_out: is_refused && !is_admitted, ..round }
    }
}

/// What witnesses have shown the other ledger nodes since this one started.
async fn ask_peers(node: &Node) -> Vec<SignedHeader> {
    let uptime = node.witnesses.started.elapsed();
    let ask = |peer: &Peer| {
        peer.post_json(TESTIMONY_PATH, &uptime).timeout(patience(node)).json::<Vec<SignedHeader>>()
    };
    let answers = join_all(node.transport.peers(Role::Ledger).iter().map(ask)).await;
    answers.into_iter().flatten().flatten().collect()
}

/// Those that have not told a hub of late that they hold nothing after `newest`.
async fn unheard_auditors(node: &Node, newest: u64) -> Vec<String> {
    let members = status(&node.transport).await.nodes.into_iter();
    let auditors = members.filter(|member| member.role.is_auditor());
    let unheard = auditors.filter(|it| !it.knows_its_position() || it.batch > Some(newest));
    unheard.map(|auditor| auditor.name).collect()
}

fn patience(node: &Node) -> Duration {
    Duration::from_millis(node.settings.canvass_ms)
}

async fn pause(node: &Node) {
    sleep((patience(node) / ROUNDS_PER_CANVASS).max(Duration::from_millis(1))).await;
}
