//! A ledger node's one port. [`Route`] says who may call what, and is checked before any of this.

mod seal;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_feed::{FeedServer, Standby, seen_header};
use rootbook_raft::Term;
use rootbook_store::History;

use rootbook_rpc::{Caller, Method, Refusal, Request, Response, Role, Route, read_json, reply};
use rootbook_submit::api::MIN_TERM_HEADER;

use crate::commit::reports;
use crate::delegates;
use crate::leader::approvals::Approving;
use crate::leader::passing::{self, Passing};
use crate::leader::{batch_rules, fence_dating, files, requests};
use crate::node::Node;
use crate::rollback;
use crate::split::serve_blinder;
use crate::status::status;
use crate::storing::{promises, tending};
use crate::succession::SuccessionOrder;

const MAX_JSON_BYTES: usize = 4096;

struct Routes {
    node: Arc<Node>,
    feed: FeedServer,
    store: History,
    approving: Approving,
}

type Answering = BoxFuture<'static, Result<Response, Refusal>>;

pub fn handler(
    node: Arc<Node>,
    feed: FeedServer,
    store: History,
) -> impl Fn(Caller, Request) -> Answering {
    let routes = Arc::new(Routes { node, feed, store, approving: Approving::default() });
    move |caller, request| routes.clone().answer(caller, request).boxed()
}

impl Routes {
    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let (node, method, uri) = (&self.node, request.method().clone(), request.uri().clone());
        let (route, [first, second, _]) = Route::find(&method, uri.path())?;
        // A node that has halted still answers these.
        match route {
            Route::RaftStream | Route::RaftMessage => {
                return rollback::pass_to_log(node, caller, request).await;
            }
            Route::Status => return Ok(reply::json(&status(node).shown_to(caller.role))),
            Route::LogSummary => {
                return Ok(reply::json(&node.log.summary().await.map_err(Refusal::unavailable)?));
            }
            Route::RollbackAnswer | Route::Contradiction | Route::Dismiss => {
                return rollback::handle(node, route, request).await;
            }
            _ => {}
        }
        let caller = match route {
            Route::PassedFile => passing::first_caller(node, &caller, &request)?,
            _ => caller,
        };
        // It also still tells its peers what it was shown. That can halt it, which a key that only
        // reads may not.
        let seen = seen_header(&request).filter(|_| !caller.only_reads());
        if let Some(seen) = seen {
            rollback::note(node, &caller, &method, seen);
        }
        if let Some(reason) = node.halted() {
            return Err(Refusal::unavailable(format!("the node has halted: {reason}")));
        }

        // The exchange's next call could fork the ledger, so it waits while its header is examined.
        let admit_exchange = async || {
            node.require_leader()?;
            if let Some(seen) = seen.filter(|seen| !node.is_at(seen)) {
                rollback::hear_exchange(node, seen).await?;
            }
            node.witnesses.wait_until_vouched().await?;
            rollback::examine_later_than_the_log(node).await
        };
        if let Route::SubmitFrames | Route::Submit | Route::SubmitFile | Route::PassedFile = route {
            requests::note_round_trips(node, &request)?;
        }
        match route {
            Route::Ticket => {
                let min_term =
                    requests::header(&request, MIN_TERM_HEADER, |it| it.parse().ok().map(Term))?;
                let query = read_json(request, MAX_JSON_BYTES).await?;
                let first_unwon = node.leadership.await_term(&node.log, min_term).await?;
                admit_exchange().await?;
                requests::ticket(node, query, first_unwon).await
            }
            Route::SubmitFrames => {
                admit_exchange().await?;
                requests::frames(node, request).await
            }
            Route::Submit => {
                admit_exchange().await?;
                requests::whole(node, request).await
            }
            Route::SubmitFile => {
                let admitted = admit_exchange().await;
                let passing = Passing::of(node, &caller, &request, first);
                files::put(node, request, first, admitted, passing).await
            }
            Route::PassedFile => {
                files::put(node, request, first, admit_exchange().await, None).await
            }
            Route::Outcome => {
                admit_exchange().await?;
                requests::outcome(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            Route::LastNote => {
                admit_exchange().await?;
                requests::last_note(node).await
            }
            Route::Stopped => requests::note_stop(node, read_json(request, MAX_JSON_BYTES).await?),
            Route::SigningKey => {
                admit_exchange().await?;
                requests::change_key(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            Route::MaxRows => {
                admit_exchange().await?;
                requests::raise_max_rows(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            Route::Approve => {
                admit_exchange().await?;
                let approval = read_json(request, MAX_JSON_BYTES).await?;
                self.approving.answer(node, &self.store, &caller, approval).await
            }
            Route::LogRules => {
                admit_exchange().await?;
                batch_rules::answer(node).await
            }
            Route::RemoveLedgerNode => {
                remove(node, read_json(request, MAX_JSON_BYTES).await?).await
            }
            Route::Succession => {
                let order: SuccessionOrder = read_json(request, SuccessionOrder::MAX_BYTES).await?;
                order.obey(node, &self.store).await.map(|()| reply::empty())
            }
            Route::Retention => {
                let asked = read_json(request, MAX_JSON_BYTES).await?;
                let answer = tending::obey(node, &self.store, asked).await?;
                node.anchor.require_open().await.map(|()| answer).map_err(Refusal::unavailable)
            }
            Route::Promises => {
                let word = read_json(request, MAX_JSON_BYTES).await?;
                promises::answer(node, &self.store, &caller.name, word).await
            }
            Route::BackedUp => tending::note_backup(&self.store).await,
            Route::Results => reports::serve(node).await,
            Route::FenceAge => {
                let index = read_json(request, MAX_JSON_BYTES).await?;
                Ok(fence_dating::tell(node, index).await)
            }
            Route::Standby => {
                let peers = node.transport.peers(Role::Ledger);
                Standby::answer(&node.host, &self.feed, peers, node.anchor.trouble_with_writing())
                    .await
            }
            Route::Clock => Ok(reply::json(&node.host.clock.unix_ms())),
            Route::Blinder => serve_blinder(node, first, second),
            Route::Mandate => delegates::mandate(node, &caller, request).await,
            Route::Credentials => delegates::credentials(node, request).await,
            Route::LinkKeys => Ok(crate::tokens::day_keys(node)),
            Route::Token => crate::tokens::for_assets(node, request).await,
            Route::Seal => seal::answer(node, caller.role, &request).await,
            _ => {
                if rollback::is_witness(caller.role, &method) && method == Method::GET {
                    node.witnesses.require_vouched()?;
                }
                self.feed.handle(caller, request).await
            }
        }
    }
}

/// Says whether `name` is out of the log's members. Only a leader answers, but any node says 410 of a
/// name that is neither in its roster nor in the log.
async fn remove(node: &Node, name: String) -> Result<Response, Refusal> {
    node.witnesses.wait_until_vouched().await?;
    // A roster that was signed from an old copy of the folder can lack a voter.
    if node.transport.roster().with_role(Role::Ledger).all(|it| it.name != name) {
        node.log.catch_up().await.map_err(Refusal::unavailable)?;
        if node.log.members().borrow().state_of(&name).is_none() {
            return Err(Refusal::gone("this node knows of no such ledger node"));
        }
    }
    Ok(reply::json(&node.log.remove(&name).await?))
}
