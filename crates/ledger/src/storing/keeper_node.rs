//! The keeper node, which does the heavy work of tending the store, and a ledger node's calls to it.
//!
//! It has no data, no secret and no say. An answer is a space every second while the work lasts, and then
//! the result in JSON.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::ready;
use futures::{FutureExt, stream};
use parking_lot::Mutex;
use rootbook_io::{Host, reached};
use rootbook_rpc::{
    CallError, NodeStatus, Peer, Refusal, Request, Response, Role, Route, State, Transport,
    read_json, reply,
};
use rootbook_store::{Helper, History, KeeperSettings, Made, Share};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

const BEAT: Duration = Duration::from_secs(1);
const SILENCE: Duration = Duration::from_secs(5);
/// A node that was silent gets no share for this long, since each would cost that silence again.
const LEFT_OUT_FOR: Duration = Duration::from_secs(20);
const LOOK: Duration = Duration::from_secs(10);
const MOST_SHARE_BYTES: usize = 8 << 10;
/// A vast snapshot's cells take under a tenth of it.
const MOST_ANSWER_BYTES: usize = 16 << 20;

type Answer = Result<Made, String>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeeperNodeSettings {
    /// For the parts in hand. With 0, it is half of the node's share of its machine.
    pub memory_mib: u64,
    pub keeper: KeeperSettings,
}

struct KeeperNode {
    name: String,
    helper: Helper,
    /// By its last look at the store.
    state: Mutex<(State, Option<String>)>,
    shutdown: CancellationToken,
}

/// Runs until `shutdown`. It is gentle with a store that `may_slow_roots`.
pub async fn run_keeper(
    host: Host,
    transport: Transport,
    history: History,
    may_slow_roots: bool,
    settings: KeeperNodeSettings,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let helper = Helper::new(&host, history.clone(), settings.keeper, settings.memory_mib << 20);
    let node = Arc::new(KeeperNode {
        name: transport.name().into(),
        helper: if may_slow_roots { helper } else { helper.away_from_the_anchor() },
        state: Mutex::new((State::Joining, Some("asking the store".into()))),
        shutdown: shutdown.clone(),
    });
    let port = transport.listen().await?;
    host.metrics.start().end();
    let watched = node.clone();
    let _answering = transport.vitals().answer_from(move || ready(watched.status()));
    let served = node.clone();
    let handler = move |_, request| served.clone().answer(request);
    tokio::join!(
        biased;
        port.serve(handler, shutdown.clone()),
        shutdown.run_until_cancelled(node.watch(&history)),
    );
    Ok(())
}

impl KeeperNode {
    fn status(&self) -> NodeStatus {
        let (state, detail) = self.state.lock().clone();
        NodeStatus { detail, ..NodeStatus::new(&self.name, Role::Keeper, state) }
    }

    async fn watch(&self, history: &History) -> Infallible {
        loop {
            let (state, pause) = match history.current().await {
                Ok(_) => ((State::Ready, None), LOOK),
                Err(failure) => ((State::Stale, Some(failure.to_string())), BEAT),
            };
            *self.state.lock() = state;
            sleep(pause).await;
        }
    }

    async fn answer(self: Arc<Self>, request: Request) -> Result<Response, Refusal> {
        match Route::find(request.method(), request.uri().path())?.0 {
            Route::Status => Ok(reply::json(&self.status())),
            Route::KeeperShare => Ok(self.work_on(read_json(request, MOST_SHARE_BYTES).await?)),
            _ => Err(Refusal::no_route()),
        }
    }

    /// The work ends if its caller leaves.
    fn work_on(self: Arc<Self>, share: Share) -> Response {
        let work = async move {
            let made = self.shutdown.run_until_cancelled(self.helper.work_on(&share)).await;
            let answer: Answer = match made {
                Some(made) => made.map_err(|failure| failure.to_string()),
                None => Err("it is stopping".into()),
            };
            reached!("keeper node: a share has ended");
            Bytes::from(serde_json::to_vec(&answer).expect("it has only lists"))
        };
        reply::stream(stream::unfold(Some(work.boxed()), |work| async move {
            let mut work = work?;
            Some(match timeout(BEAT, &mut work).await {
                Ok(answer) => (Ok(answer), None),
                Err(_) => (Ok(Bytes::from_static(b" ")), Some(work)),
            })
        }))
    }
}

/// As a ledger node sees them.
pub(super) struct KeeperNodes {
    transport: Transport,
    silent_at: Mutex<BTreeMap<String, Instant>>,
}

impl KeeperNodes {
    pub fn new(transport: Transport) -> Self {
        Self { transport, silent_at: Mutex::default() }
    }

    pub fn worth_asking(&self) -> Vec<String> {
        let mut silent_at = self.silent_at.lock();
        silent_at.retain(|_, at| at.elapsed() < LEFT_OUT_FOR);
        let peers = self.transport.peers(Role::Keeper);
        let names = peers.iter().map(Peer::name).filter(|name| !silent_at.contains_key(*name));
        names.map(str::to_owned).collect()
    }

    pub async fn ask(&self, name: &str, share: &Share) -> Answer {
        call(&self.transport.peer(name), share).await.unwrap_or_else(|failure| {
            self.silent_at.lock().insert(name.to_owned(), Instant::now());
            Err(failure.to_string())
        })
    }
}

async fn call(node: &Peer, share: &Share) -> Result<Answer, CallError> {
    let call = node.post_json(Route::KeeperShare.path(), share).repeatable().timeout(SILENCE);
    let mut reply = call.send().await?;
    let mut body = Vec::new();
    while let Some(chunk) = reply.chunk(SILENCE).await? {
        body.extend(if body.is_empty() { chunk.trim_ascii_start() } else { &chunk });
        if body.len() > MOST_ANSWER_BYTES {
            return Err(CallError::Malformed(format!("over {MOST_ANSWER_BYTES} bytes")));
        }
    }
    serde_json::from_slice(&body).map_err(|error| CallError::Malformed(error.to_string()))
}
