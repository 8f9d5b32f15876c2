//! A ledger node's process: opens its files, starts its tasks, and ends them in order.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rootbook_feed::{Beside, CosignatureStore, FeedServer, LiveTrust, WriteError};
use rootbook_io::trace::Meter;
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::BatchNumber;
use rootbook_raft::Consensus;
use rootbook_replica::{Pieces, Replica};
use rootbook_rpc::{Role, Roster, State, Transport};
use rootbook_store::History;
use rootbook_submit::api::SEEN_HEADER;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::anchor::{Anchor, KnownAnchor, keeper};
use crate::commit::{checkpoints, driver, slow_archive};
use crate::halt::Halt;
use crate::leader::{batch_rules, fence_dating};
use crate::node::{Keys, Node, PublishedBatches};
use crate::offline::restore::require_unmixed;
use crate::rollback::{self, Memory};
use crate::split::WorkersPieces;
use crate::storing::{cells, queue, room, tending, uploader};
use crate::{Settings, routes, status};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the ledger node cannot start: {0}")]
    Start(#[from] io::Error),
    /// Restart it, and it recovers from what is durable and from its peers.
    #[error(transparent)]
    Archive(WriteError),
    /// Likewise.
    #[error("the replicated log has failed: {0}")]
    Log(String),
    #[error("the roster no longer lists the workers that it started with: start it again")]
    OtherWorkers,
}

/// Runs until `shutdown`, or until its disk fails. A node that halts keeps
/// running, to say why.
pub async fn run(
    host: Host,
    transport: Transport,
    keys: Keys,
    store: (Anchor, History),
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let replica = Replica::new(host.clone(), settings.of_tree());
    run_on(replica, host, transport, keys, store, trust, settings, shutdown).await
}

/// [`run`], on a new replica that the caller has kept a reader of, to inspect it or damage it.
/// A node that is split leaves it empty.
#[allow(clippy::too_many_arguments, reason = "each is a separate thing that a test replaces")]
pub async fn run_on(
    replica: Replica,
    host: Host,
    transport: Transport,
    keys: Keys,
    (anchor, store): (Anchor, History),
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let disk = host.disk.clone();
    host.workers.run(Lane::Disk, move || require_unmixed(&*disk)).await?;
    reached!("ledger start: opens its archive");
    let history =
        PublishedBatches::open(&host, &transport, store.clone(), trust.clone(), &settings).await?;
    host.metrics.start().lap("archive");
    let cosignature_store = CosignatureStore::open_beside(
        Beside {
            archive: history.archive.clone(),
            history: store.clone(),
            transport: transport.clone(),
        },
        &host,
        trust.clone(),
        settings.feed.cosignature_store,
    )
    .await?;
    let disk = host.disk.clone();
    let memory = host.workers.run(Lane::Disk, move || Memory::read(&*disk)).await?;
    host.metrics.start().lap("cosignatures");
    reached!("ledger start: opens its log");
    let proof_of_commit = history.archive.head().map(|head| (SEEN_HEADER, head.signed.to_string()));
    let consensus = rootbook_raft::Settings {
        proof_of_commit,
        awaits_leave_to_refill: true,
        // Nobody waits for an open batch's rows until its close.
        body_sync_delay: Duration::from_millis(20),
        ..settings.consensus.clone()
    };
    let anchor = KnownAnchor::new(anchor, &host.metrics);
    // A folder may have gone back with the disks, so it cannot stand in for a silent voter.
    let outside = anchor.is_outside().then(|| anchor.clone() as Arc<dyn rootbook_raft::Anchor>);
    let (log, events) = Consensus::start_anchored(&host, &transport, consensus, outside).await?;
    // Only now, so that nothing that it has yet to read can pass for something that it lacks.
    let port = transport.listen().await?;
    host.metrics.start().lap("log");
    reached!("ledger start: listens");

    let pieces: Arc<dyn rootbook_feed::Pieces> = if settings.workers.is_empty() {
        Arc::new(Pieces::new(&host, replica.reader(), keys.secret))
    } else {
        Arc::new(WorkersPieces(transport.clone()))
    };
    let archive = history.archive.clone();
    let feed = FeedServer::new(
        &host,
        archive.clone(),
        cosignature_store.clone(),
        pieces,
        settings.feed.server,
    );
    let node =
        Node::new(host, transport, keys, trust.clone(), settings, log, (history, memory, anchor));
    if let Some(halt) = node.witnesses.remembered_halt() {
        node.halt(&halt);
    }
    let watched = node.clone();
    let _answering =
        node.transport.vitals().answer_from(move || ready(status::status(&watched).node));

    // Dropping the set ends every task, so a node that is dropped is a node that crashed.
    let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
    let _stop_when_dropped = stop.clone().drop_guard();
    let (fold_limit, fold_limits) = watch::channel(BatchNumber::GENESIS);
    tasks.spawn(replica.upkeep(Some(fold_limits), stop.clone()));
    let handler = routes::handler(node.clone(), feed.clone(), store.clone());
    let handler = rootbook_feed::StoreRoutes::before(store.clone(), Role::Ledger, handler);
    tasks.spawn(port.serve(handler, stop.clone()));
    let collecting = collect(node.clone(), feed.clone());
    tasks.spawn(stop.clone().run_until_cancelled_owned(collecting).map(drop));
    let storing = store_until_halted(node.clone(), feed, store.clone());
    tasks.spawn(stop.clone().run_until_cancelled_owned(storing).map(drop));
    let storing_cells = cells::run(node.clone(), replica.reader(), store.clone());
    tasks.spawn(stop.clone().run_until_cancelled_owned(storing_cells).map(drop));
    tasks.spawn(stop.clone().run_until_cancelled_owned(meter_elections(node.clone())).map(drop));
    let timing = time_start(node.clone());
    tasks.spawn(stop.clone().run_until_cancelled_owned(timing).map(drop));
    let (refuse, refused) = oneshot::channel();
    let committing = commit_until_halted(node.clone(), store, replica, events, fold_limit, refuse);
    tasks.spawn(stop.clone().run_until_cancelled_owned(committing).map(drop));

    let wind_down = async {
        let logged = tokio::select! {
            biased;
            () = shutdown.cancelled() => Ok(()),
            () = stop.cancelled() => Ok(()),
            Ok(cause) = refused => Err(Error::Start(io::Error::other(cause))),
            cause = node.until_log_fails() => Err(Error::Log(cause)),
            () = until_a_worker_leaves(&node) => Err(Error::OtherWorkers),
        };
        // The port stays open until a leader has handed over.
        node.log.shutdown().await;
        stop.cancel();
        logged
    };
    let archiving = archive.run(stop.clone()).inspect(|_| stop.cancel());
    let (archived, (), logged) =
        tokio::join!(biased; archiving, cosignature_store.run(stop.clone()), wind_down);
    tasks.join_all().await;
    archived.map_err(Error::Archive).and(logged)
}

/// Times what is left of a start once the tree is restored.
async fn time_start(node: Arc<Node>) {
    async fn until(is_over: impl Fn() -> bool) {
        let began = Instant::now();
        while !is_over() {
            sleep((began.elapsed() / 20).max(Duration::from_millis(20))).await;
        }
    }
    let timer = node.host.metrics.start();
    node.views.when(|_| true).await;
    timer.lap("books");
    until(|| node.log.status().borrow().leader.is_some()).await;
    timer.lap("leader");
    until(|| node.witnesses.have_vouched()).await;
    timer.lap("rollback-check");
    until(|| status::status(&node).node.state == State::Ready).await;
    timer.lap("catching-up");
    timer.end();
}

/// A batch that closes while nobody leads cannot even be sent, so no mark would show that wait.
async fn meter_elections(node: Arc<Node>) {
    let mut status = node.log.status();
    while status.wait_for(|status| status.leader.is_none()).await.is_ok() {
        let _waiting = node.host.metrics.tracer().spend(Meter::Majority);
        drop(status.wait_for(|status| status.leader.is_some()).await);
    }
}

/// A head's workers are fixed at its start, by a roster that may have been an old one.
async fn until_a_worker_leaves(node: &Node) {
    let has_left = |roster: &Arc<Roster>| {
        node.settings.workers.iter().any(|name| roster.named(name).is_none())
    };
    drop(node.transport.watch_roster().wait_for(has_left).await);
}

/// Fills the store until the node halts and its feed ends. Then it tells its peers, if they must halt too.
async fn store_until_halted(node: Arc<Node>, feed: FeedServer, store: History) {
    tokio::select! {
        biased;
        () = node.until_halted() => feed.end_streams(),
        never = uploader::run(&node, &store) => match never {},
        never = tending::run(node.clone(), feed.clone(), store.clone()) => match never {},
        never = queue::fetch_missing(&node) => match never {},
        never = queue::give_way(&node) => match never {},
        never = queue::watch(&node) => match never {},
    }
    rollback::spread(&node).await;
}

/// It goes on after a halt, which is when evidence comes. The work is light, and goes to the leader
/// because a dead one is soon replaced.
async fn collect(node: Arc<Node>, feed: FeedServer) {
    let is_in_charge = || {
        let status = node.log.status();
        status.borrow().leader.as_deref().is_none_or(|leader| leader == node.transport.name())
    };
    match feed.collect(is_in_charge).await {}
}

/// All that a node stops doing when it halts.
async fn commit_until_halted(
    node: Arc<Node>,
    store: History,
    replica: Replica,
    events: rootbook_raft::Events,
    fold_limit: watch::Sender<BatchNumber>,
    refuse: oneshot::Sender<Halt>,
) {
    let reader = replica.reader();
    tokio::select! {
        biased;
        () = node.until_halted() => {}
        ended = driver::run(node.clone(), replica, events) => match ended {
            // A failed disk contradicts nothing: `run` ends, and a restart repairs it.
            Ok(()) | Err(Halt::Archive(WriteError::Stopped(_))) => {}
            Err(cause @ Halt::WrongSecret) => drop(refuse.send(cause)),
            Err(halt) => node.halt(&halt),
        },
        never = keeper::keep(&node) => match never {},
        never = node.leadership.watch(&node.log) => match never {},
        never = checkpoints::run(&node, fold_limit.clone()) => match never {},
        never = room::keep(&node, reader, fold_limit) => match never {},
        never = slow_archive::watch(&node) => match never {},
        never = rollback::rollback_check(&node, &store) => match never {},
        never = node.clocks.watch() => match never {},
        never = node.keys.watch() => match never {},
        never = fence_dating::copy_dates(&node) => match never {},
        never = batch_rules::follow(&node) => match never {},
        never = node.history.mend() => match never {},
    }
}
