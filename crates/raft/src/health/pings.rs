//! The pings that [`Links`](super::Links) learns from.
//!
//! Every voter keeps a connection to every other, and pings over it without waiting for answers.
//! So a silence shows as soon on a long link as on a short one, and no ping queues behind entries.
//! The other end answers each ping, and also speaks unasked when its status changes.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_io::{Gauge, Labelled, Stream};
use rootbook_rpc::{Peer, Route, StatusCode};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use super::links::Link;
use crate::members::id_of;
use crate::node::Node;
use crate::rpc::messages::{MayLead, PING_ROUTE, Report, Role};
use crate::rpc::{ask, frame};

/// Only the leader's silence is urgent. Other voters are pinged once in this many heartbeats.
const QUIET_HEARTBEATS: u32 = 12;
/// Well within the time for which an idle connection is kept.
const WARM_EVERY: Duration = Duration::from_secs(5);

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
    let path =
        Route::RaftStream.with(&[&PING_ROUTE]) + &node.lives.query_for(peer.name(), node.boot());
    let connection = peer.upgrade(&path, settings.stall()).await;
    if connection.as_ref().is_err_and(|error| error.status() == Some(StatusCode::GONE)) {
        node.halt_as_put_back();
    }
    let connection = connection.map_err(io::Error::other)?;
    let (reader, mut writer) = tokio::io::split(connection);
    let unanswered = Mutex::new(VecDeque::new());
    links.update(id, Link::connected);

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
                leads = link.report.is_some_and(|it| it.status.role == Role::Leader);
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
            let own_term = node.voter_status.borrow().term;
            let sent = report.answers_ping.then(|| unanswered.lock().pop_front()).flatten();
            links.update(id, |link| {
                if let Some(sent) = sent {
                    link.round_trips.note(sent.elapsed());
                    link.distance.note(sent.elapsed());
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
    let mut status = node.voter_status.subscribe();
    loop {
        let answers_ping = tokio::select! {
            biased;
            ping = connection.read_u8() => ping.map(|_| true)?,
            _ = status.changed() => false,
        };
        let status = *status.borrow_and_update();
        let report = Report { answers_ping, status, cost: node.costs.reported(&node.links) };
        frame::write(&mut connection, frame::encode(&report, &[])).await?;
    }
}
