//! A ledger node's one port, and who may use each path.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_client::submit::api::{
    BATCHES_PATH, MIN_TERM_HEADER, OUTCOME_PATH, SIGNING_KEY_PATH, SUBMIT_PATH, TICKET_PATH,
};
use rootbook_feed::newest::{VOTERS_HEADER, seal_path};
use rootbook_feed::{FeedServer, seen_header};
use rootbook_io::reached;
use rootbook_raft::ROUTE_PREFIX;
use rootbook_rpc::{Caller, Method, Refusal, Request, Response, Role, read_json, reply};

use crate::clocks::CLOCK_PATH;
use crate::fence_ages::{self, FENCE_AGE_PATH};
use crate::node::Node;
use crate::reports::RESULTS_PATH;
use crate::split::{BLINDERS_PREFIX, serve_blinder};
use crate::status::{STATUS_PATH, status};
use crate::{files, intake, reports, witness};

/// Takes a ledger node's name, and says whether it is out of the log's members. Only a leader answers,
/// but any node says 410 of a name that is neither in its roster nor in the log.
pub const REMOVE_PATH: &str = "/v1/remove-ledger-node";
const SEAL_PATH: &str = "/v1/seal";
const MAX_JSON_BYTES: usize = 4096;

struct Routes {
    node: Arc<Node>,
    feed: FeedServer,
}

type Answering = BoxFuture<'static, Result<Response, Refusal>>;

pub fn handler(node: Arc<Node>, feed: FeedServer) -> impl Fn(Caller, Request) -> Answering {
    let routes = Arc::new(Routes { node, feed });
    move |caller, request| routes.clone().answer(caller, request).boxed()
}

impl Routes {
    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let (node, method, uri) = (&self.node, request.method().clone(), request.uri().clone());
        if uri.path().starts_with(ROUTE_PREFIX) {
            return node.log.handle(caller, request).await;
        } else if (&method, uri.path()) == (&Method::GET, STATUS_PATH) {
            return Ok(reply::json(&status(node).shown_to(caller.role)));
        } else if uri.path().starts_with(witness::ROUTE_PREFIX) {
            return witness::handle(node, caller, request).await;
        }
        // A node that has halted still tells its peers what it was shown.
        let seen = seen_header(&request);
        if let Some(seen) = seen {
            witness::note(node, &caller, &method, seen);
        }
        if let Some(reason) = node.halted() {
            return Err(Refusal::unavailable(format!("the node has halted: {reason}")));
        }

        // The exchange's next call could fork the ledger, so it waits while its header is examined.
        let admit_exchange = async || {
            caller.require(&[Role::Exchange])?;
            node.leadership.require(node)?;
            if let Some(seen) = seen.filter(|seen| !node.is_at(seen)) {
                witness::hear_exchange(node, seen).await?;
            }
            witness::require_vouched(node).await
        };
        match (method.clone(), uri.path()) {
            (Method::POST, TICKET_PATH) => {
                caller.require(&[Role::Exchange])?;
                let min_term = intake::header(&request, MIN_TERM_HEADER, |it| it.parse().ok())?;
                let query = read_json(request, MAX_JSON_BYTES).await?;
                let first_unwon = node.leadership.await_term(node, min_term).await?;
                admit_exchange().await?;
                intake::ticket(node, query, first_unwon).await
            }
            (Method::POST, BATCHES_PATH) => {
                admit_exchange().await?;
                intake::frames(node, request).await
            }
            (Method::POST, SUBMIT_PATH) => {
                admit_exchange().await?;
                intake::whole(node, request).await
            }
            (Method::PUT, path) if path.starts_with(files::PATH_PREFIX) => {
                caller.require(&[Role::Exchange])?;
                files::put(node, request, admit_exchange().await).await
            }
            (Method::POST, OUTCOME_PATH) => {
                admit_exchange().await?;
                intake::outcome(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            (Method::POST, SIGNING_KEY_PATH) => {
                admit_exchange().await?;
                intake::change_key(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            (Method::POST, REMOVE_PATH) => {
                caller.require(&[Role::Exchange])?;
                let name: String = read_json(request, MAX_JSON_BYTES).await?;
                witness::require_vouched(node).await?;
                // A roster that was signed from an old copy of the folder can lack a voter.
                if node.transport.roster().with_role(Role::Ledger).all(|it| it.name != name) {
                    node.log.catch_up().await.map_err(Refusal::unavailable)?;
                    if node.log.members().borrow().seat(&name).is_none() {
                        return Err(Refusal::gone("this node knows of no such ledger node"));
                    }
                }
                Ok(reply::json(&node.log.remove(&name).await?))
            }
            (Method::GET, RESULTS_PATH) => {
                caller.require(&[Role::Ledger])?;
                Ok(reports::serve(node))
            }
            (Method::POST, FENCE_AGE_PATH) => {
                caller.require(&[Role::Ledger])?;
                let index = read_json(request, MAX_JSON_BYTES).await?;
                Ok(reply::json(&fence_ages::tell(node, index).await))
            }
            (Method::GET, CLOCK_PATH) => {
                caller.require(&[Role::Ledger])?;
                Ok(reply::json(&node.host.clock.unix_ms()))
            }
            (Method::GET, path) if path.starts_with(BLINDERS_PREFIX) => {
                serve_blinder(node, &caller, path)
            }
            (Method::GET, SEAL_PATH) => {
                // An old disk's answer would have a proof server call an old root fresh.
                witness::require_vouched(node).await?;
                // Only for a caller who counts the same voters do any two majorities share a node.
                let members = node.log.members().borrow().clone();
                let counts_others =
                    uri.path_and_query().is_none_or(|asked| *asked != seal_path(members.voters()));
                if counts_others {
                    reached!("seal: the caller counts other voters");
                    node.log.catch_up().await.map_err(Refusal::unavailable)?;
                }
                let batch = node.newest_seal().ok_or_else(|| Refusal::unavailable("not voting"))?;
                let mut answer = reply::bytes(batch.to_be_bytes().to_vec());
                if counts_others
                    && let Ok(voters) = Vec::from_iter(members.voters()).join(",").parse()
                {
                    answer.headers_mut().insert(VOTERS_HEADER, voters);
                }
                Ok(answer)
            }
            _ => {
                if witness::is_witness(caller.role, &method) && method == Method::GET {
                    witness::require_nothing_to_teach(node)?;
                }
                self.feed.handle(caller, request).await
            }
        }
    }
}
