//! Bringing all of a head's workers to its newest batch.
//!
//! Each is sent after every batch by itself, so one that is away holds back no other.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rootbook_io::reached;
use rootbook_protocol::{AssetList, Digest, Encoded, SignedHeader, SliceRange, Slicing};
use rootbook_rpc::{NodeStatus, Route};
use tokio::time::{Instant, sleep};

use super::link::{Link, out_of_turn};
use super::messages::{Order, Reply};
use super::remote_tree::{RemoteTree, Worker};
use super::states::NO_ROOM;
use crate::halt::Halt;
use crate::node::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const STATUS_PAUSE: Duration = Duration::from_millis(250);

/// A worker, and the batch that it has reached.
struct Level {
    worker: Worker,
    signed: SignedHeader,
    assets: Bytes,
}

/// Ends once every worker is at one batch, which the archive has: the newest in the node's view at
/// that moment, or a later one. `first` is the newest now.
pub async fn gather(
    node: Arc<Node>,
    first: SignedHeader,
) -> Result<(RemoteTree, SignedHeader), Halt> {
    let node = &node;
    let ranges = ranges(node, first.header.slicing).await;
    let call =
        |(name, range): (String, SliceRange), link, goal| level(node, name, range, link, goal);
    let mut busy = FuturesUnordered::from_iter(ranges.into_iter().map(|it| call(it, None, first)));
    let (mut goal, mut idle) = (first, Vec::<Level>::new());
    let mut is_secret_known = false;
    loop {
        if let Some(view) = node.view().filter(|it| it.newest.header.batch > goal.header.batch) {
            goal = view.newest;
        }
        if !is_secret_known && goal.header.batch > 0 {
            is_secret_known = node.history.is_blinded_with(&node.keys.secret).await;
            // The view may have moved on meanwhile.
            if is_secret_known {
                continue;
            }
            return Err(Halt::WrongSecret);
        }
        for Level { worker, .. } in idle.extract_if(.., |it| it.signed.header != goal.header) {
            busy.push(call((worker.name, worker.range), Some(worker.link), goal));
        }
        if busy.is_empty() {
            break;
        }
        let batch = goal.header.batch;
        tokio::select! {
            biased;
            Some(level) = busy.next() => {
                if level.signed.header.batch > batch {
                    reached!("head: a worker is ahead of it");
                    goal = node.history.reach(level.signed.header.batch).await?;
                }
                idle.push(level);
                if let Some(oldest) = node.workers.oldest_segment(goal.header.batch) {
                    node.history.keep_for_restart(oldest);
                }
            }
            _ = node.views.when(|view| view.newest.header.batch > batch) => {}
        }
    }
    reached!("head: its workers are level");
    let assets = AssetList::decode(&idle[0].assets).expect("it has the digest that was signed");
    idle.sort_by_key(|level| level.worker.range);
    let workers = idle.into_iter().map(|level| level.worker).collect();
    Ok((RemoteTree::new(node.clone(), workers, &goal.header, assets), goal))
}

/// For a head whose log has yet to start. On a full disk that needs old deltas to give way, and only
/// the workers know which may.
pub async fn gather_ahead(node: Arc<Node>) -> Infallible {
    if let Some(head) = node.history.archive.head().filter(|_| node.workers.is_split()) {
        drop(gather(node, head.signed).await);
    }
    std::future::pending().await
}

/// After a wrong result. The fault may be in a worker's memory, which outlasts a restart of its head.
/// If a worker misses this, the head's next wrong result tells it again.
pub async fn have_workers_rebuild(node: &Node) {
    let roster = node.transport.roster();
    let own = node.settings.workers.iter().filter_map(|name| roster.named(name));
    let calls = own.filter_map(|worker| {
        let path = format!("{}?slices={}&rebuild=true", Route::Work.path(), worker.slices()?);
        Some(node.transport.peer(&worker.name).get(&path).timeout(CALL_TIMEOUT).send())
    });
    join_all(calls).await;
}

/// Waits until the roster deals every slice to just one of the node's workers.
async fn ranges(node: &Node, slicing: Slicing) -> Vec<(String, SliceRange)> {
    let (mut rosters, names) = (node.transport.watch_roster(), &node.settings.workers);
    loop {
        let roster = rosters.borrow_and_update().clone();
        let own = roster.workers_of(node.transport.name()).filter(|it| names.contains(&it.name));
        let mut ranges = Vec::from_iter(own.filter_map(|it| Some((it.name.clone(), it.slices()?))));
        ranges.sort_by_key(|(_, range)| *range);
        if ranges.iter().flat_map(|(_, range)| range.slices()).eq(slicing.all().slices()) {
            return ranges;
        }
        let why =
            "the roster does not give each slice to one of the workers that this node started with";
        names.iter().for_each(|name| node.workers.note_awaited(name, why));
        rosters.changed().await.expect("the transport holds the sender");
    }
}

/// Brings one worker to `goal` or a later batch, however long that takes.
async fn level(
    node: &Arc<Node>,
    name: String,
    range: SliceRange,
    mut link: Option<Link<Order, Reply>>,
    mut goal: SignedHeader,
) -> Level {
    loop {
        let attempt = async {
            let mut link = match link.take() {
                Some(link) => link,
                None => connect(node, &name, range).await?,
            };
            let fetching = format!("it is fetching batch {}", goal.header.batch);
            node.workers.note_awaited(&name, &fetching);
            // A worker cannot undo a published batch, so it gets none that a crash could take from here.
            node.history.until_durable(goal.header.batch).await;
            link.outbox.send(&Order::Level(Box::new(goal)));
            let reply = tokio::select! {
                biased;
                reply = link.next() => reply?,
                never = watch_room(node, &name, &fetching) => match never {},
            };
            match reply {
                Reply::Level { signed, assets }
                    if (signed.header == goal.header
                        || signed.header.batch > goal.header.batch)
                        && Digest::of(&assets) == signed.header.assets =>
                {
                    Ok((link, *signed, assets))
                }
                _ => Err(out_of_turn()),
            }
        };
        let began = Instant::now();
        match attempt.await {
            Ok((link, signed, assets)) => {
                node.workers.note_reached(&name, began.elapsed());
                return Level {
                    worker: Worker { name, range, link, writes: Vec::new() },
                    signed,
                    assets,
                };
            }
            Err(error) => node.workers.note_awaited(&name, error),
        }
        sleep(RETRY_PAUSE).await;
        // The delta after an old goal may be gone by the time that the worker is back.
        if let Some(view) = node.view().filter(|it| it.newest.header.batch > goal.header.batch) {
            goal = view.newest;
        }
    }
}

/// A worker with no room says nothing on its link until it has some, so its status must tell.
async fn watch_room(node: &Node, name: &str, otherwise: &str) -> Infallible {
    loop {
        sleep(STATUS_PAUSE).await;
        let call = node.transport.peer(name).get(Route::Status.path()).timeout(CALL_TIMEOUT);
        if let Ok(NodeStatus { detail, .. }) = call.json().await {
            let is_full = detail.as_deref() == Some(NO_ROOM);
            node.workers.note_awaited(name, if is_full { NO_ROOM } else { otherwise });
        }
    }
}

async fn connect(
    node: &Arc<Node>,
    name: &str,
    range: SliceRange,
) -> io::Result<Link<Order, Reply>> {
    let path = format!("{}?slices={range}", Route::Work.path());
    let stream = node.transport.peer(name).upgrade(&path, CALL_TIMEOUT).await;
    let (node, name) = (node.clone(), name.to_owned());
    let (link, carry) = Link::over(stream.map_err(io::Error::other)?, move |reply| {
        let Reply::OldestSegment(batch) = *reply else { return true };
        node.workers.note_segment(&name, batch);
        false
    });
    tokio::spawn(carry);
    Ok(link)
}
