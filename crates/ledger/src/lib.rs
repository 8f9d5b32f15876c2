//! A ledger node: orders, recomputes, seals and signs batches.
//!
//! Whatever the exchange asks becomes a *command* in the replicated log, and a batch's rows go in
//! ahead of its close. Every node *executes* each command for itself, on an unpublished version of
//! its tree. When a majority reports the same *result*, the leader logs a *seal*, and the seal's
//! commit is publication. Start with `machine.rs`, and see `docs/commit.md` for why it is safe.

// The rules. Nothing here does I/O, reads a clock or starts a task.
mod command;
mod execute;
mod fences;
mod machine;
mod pending;
mod quorum;
mod record;
mod result;
mod sequencer;
mod state;

// Every node.
mod arrears;
mod bases;
mod checkpoints;
mod clocks;
mod driver;
mod fence_ages;
mod halt;
mod history;
mod node;
mod reports;
mod split;
mod tree;
mod witness;

// The leader.
mod intake;
mod leader;
mod leadership;
mod upload;

// The outside.
mod files;
mod genesis;
mod old_log;
mod revival;
mod routes;
mod settings;
mod status;
mod timings;

use std::future::ready;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use rootbook_feed::{CosignatureStore, FeedServer, LiveTrust, WriteError};
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::{BatchNumber, Secret, SigningKey};
use rootbook_raft::Consensus;
use rootbook_replica::{Pieces, Replica};
use rootbook_rpc::Transport;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use genesis::{Genesis, MAX_ROWS, found};
pub use old_log::{OldLog, Sealed};
pub use revival::{Reenactor, start_log};
pub use routes::REMOVE_PATH;
pub use settings::Settings;
pub use split::{run_worker, run_worker_on};
pub use status::Status;
pub use timings::{BatchTimings, Stage};
pub use witness::{Answers, Awaited, DISMISS_PATH, Memory, Reach, Rule, Survey, Why};

use crate::halt::Halt;
use crate::history::History;
use crate::node::Node;
use crate::split::WorkersPieces;

#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::command::{Command, Submit};
    pub use crate::fences::Rejection;
    pub use crate::record::{Record, Seal};
    pub use crate::result::CommandResult;
    pub use crate::state::State;
}

#[derive(Clone, Debug)]
pub struct Keys {
    pub secret: Secret,
    /// The key that the chain is under, and any that it may move to.
    pub signing: Vec<SigningKey>,
}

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
}

/// Runs until `shutdown`, or until its disk fails. A node that halts keeps
/// running, to say why.
pub async fn run(
    host: Host,
    transport: Transport,
    keys: Keys,
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let replica = Replica::new(host.clone(), settings.replica.clone());
    run_on(replica, host, transport, keys, trust, settings, shutdown).await
}

/// [`run`], on a new replica that the caller has kept a reader of, to inspect it or damage it.
/// A node that is split leaves it empty.
pub async fn run_on(
    replica: Replica,
    host: Host,
    transport: Transport,
    keys: Keys,
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    reached!("ledger start: opens its archive");
    let history = History::open(&host, &transport, trust.clone(), &settings).await?;
    let cosignature_store = CosignatureStore::open_beside(
        &history.archive,
        &host,
        trust.clone(),
        settings.feed.cosignature_store,
    )
    .await?;
    let disk = host.disk.clone();
    let memory = host.workers.run(Lane::Disk, move || Memory::read(&*disk)).await?;
    reached!("ledger start: opens its log");
    let (pins, keeper) = if settings.workers.is_empty() {
        if let Some(slicing) = history.archive.head().map(|head| head.header().slicing) {
            bases::keep_genesis(&host, slicing, slicing.all()).await;
        }
        let live = (replica.reader(), Some(cosignature_store.clone()));
        Some(bases::open(&host, &transport, &trust, live, &settings).await?).unzip()
    } else {
        (None, None)
    };
    let (log, events) = Consensus::start(&host, &transport, settings.consensus.clone()).await?;
    // Only now, so that nothing that it has yet to read can pass for something that it lacks.
    let port = transport.listen().await?;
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
    let node = Node::new(host, transport, keys, trust.clone(), settings, log, (history, memory));
    if let Some(halt) = node.witnesses.remembered_halt() {
        node.halt(&halt);
    }
    let watched = node.clone();
    let _answering =
        node.transport.vitals().answer_from(move || ready(status::status(&watched).node));

    // Dropping the set ends every task, so a node that is dropped is a node that crashed.
    let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
    let _stop_when_dropped = stop.clone().drop_guard();
    let (fold_limit, fold_limits) = watch::channel(0);
    tasks.spawn(replica.upkeep(Some(fold_limits), stop.clone()));
    if let Some(keeper) = keeper {
        tasks.spawn(stop.clone().run_until_cancelled_owned(keeper.run()).map(drop));
    }
    let handler =
        bases::serve(pins, node.transport.clone(), routes::handler(node.clone(), feed.clone()));
    tasks.spawn(port.serve(handler, stop.clone()));
    let as_feed_server = act_as_feed_server(node.clone(), feed, trust);
    tasks.spawn(stop.clone().run_until_cancelled_owned(as_feed_server).map(drop));
    tasks.spawn(
        stop.clone()
            .run_until_cancelled_owned(take_part(node.clone(), replica, events, fold_limit))
            .map(drop),
    );

    let wind_down = async {
        let logged = tokio::select! {
            biased;
            () = shutdown.cancelled() => Ok(()),
            () = stop.cancelled() => Ok(()),
            cause = node.until_log_fails() => Err(Error::Log(cause)),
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

/// Copies the history that other feed servers have, until the node halts and its feed ends. Then it
/// tells its peers, if they must halt too.
async fn act_as_feed_server(node: Arc<Node>, feed: FeedServer, trust: LiveTrust) {
    let settings = node.settings.feed.client;
    tokio::select! {
        biased;
        () = node.until_halted() => feed.end_streams(),
        never = feed.backfill(&node.host, &node.transport, trust, settings) => match never {},
    }
    witness::spread(&node).await;
}

/// All that a node stops doing when it halts.
async fn take_part(
    node: Arc<Node>,
    replica: Replica,
    events: rootbook_raft::Events,
    fold_limit: watch::Sender<BatchNumber>,
) {
    let reader = replica.reader();
    tokio::select! {
        biased;
        () = node.until_halted() => {}
        ended = driver::run(node.clone(), replica, events) => match ended {
            // A failed disk contradicts nothing: `run` ends, and a restart repairs it.
            Ok(()) | Err(Halt::Archive(WriteError::Stopped(_))) => {}
            Err(halt) => node.halt(&halt),
        },
        never = node.leadership.watch(&node) => match never {},
        never = checkpoints::run(&node, reader, fold_limit) => match never {},
        never = arrears::watch(&node) => match never {},
        never = witness::rollback_check(&node) => match never {},
        never = clocks::watch(&node) => match never {},
        never = node.history.mend() => match never {},
    }
}
