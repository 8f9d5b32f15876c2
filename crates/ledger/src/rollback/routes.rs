//! What ledger nodes and the operator say to one another about witnesses. A halted node answers
//! too.

use std::collections::BTreeSet;
use std::time::Duration;

use rootbook_io::Knowledge::{Has, HasNone, Unknown};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_raft::Term;
use rootbook_rpc::{Refusal, Request, Response, Route, read_json, reply};
use serde::{Deserialize, Serialize};

use super::contradiction::hear_peer;
use super::rule::Reach;
use super::witnesses::Boots;
use crate::node::Node;

/// Above the names of a thousand members.
const MAX_JSON_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub struct RollbackAnswer {
    pub reach: Reach,
    /// The ids of the servers that its disk knows to have been witnesses.
    #[serde(default)]
    pub former_witnesses: BTreeSet<String>,
    /// It has no log, and may have yet to get its marks back.
    #[serde(default)]
    pub is_empty: bool,
    /// What witnesses have shown since the caller started. The exchange may call only one node.
    pub shown: Vec<(String, SignedHeader)>,
    /// All that they have shown, and the node's own newest. These can contradict a history, but
    /// cannot vouch for it.
    pub ever_shown: Vec<(String, SignedHeader)>,
    pub boot: Option<u64>,
    /// Empty unless the node has passed the check by hearing witnesses.
    #[serde(default)]
    pub passed_with: Boots,
    /// Its term, if it is vouched for.
    pub term: Option<Term>,
    pub doubted_term: Option<Term>,
    /// The newest batch whose seal is in its log, once that has recovered.
    pub sealed: Option<BatchNumber>,
}

pub async fn handle(node: &Node, route: Route, request: Request) -> Result<Response, Refusal> {
    let witnesses = &node.witnesses;
    match route {
        Route::RollbackAnswer => {
            let uptime: Duration = read_json(request, MAX_JSON_BYTES).await?;
            let contradiction = witnesses.contradiction();
            if contradiction == Unknown {
                return Err(Refusal::unavailable("a header that it lacks has halted the node"));
            }
            let [shown, mut ever_shown] =
                [uptime, Duration::MAX].map(|it| witnesses.shown_within(it));
            let own = node.history.archive.head().map(|head| head.signed);
            // The header that halted this node halts the caller too, unless its disk is newer.
            let halted_on = if let Has(seen) = contradiction { Some(seen) } else { None };
            let own = own.into_iter().chain(halted_on);
            ever_shown.extend(own.map(|own| (node.transport.name().to_owned(), own)));
            Ok(reply::json(&RollbackAnswer {
                // Read first, since a disk gets its marks before its log.
                is_empty: node.log.is_empty(),
                reach: witnesses.reach(),
                former_witnesses: witnesses.former.lock().clone(),
                shown,
                ever_shown,
                boot: Some(node.log.boot()),
                passed_with: witnesses.passed_with.lock().clone(),
                term: witnesses.have_vouched().then(|| node.log.status().borrow().term),
                doubted_term: witnesses.doubted_term(),
                sealed: node.newest_seal(),
            }))
        }
        Route::Contradiction => {
            let seen = read_json(request, MAX_JSON_BYTES).await?;
            if witnesses.contradiction() == HasNone {
                hear_peer(node, seen).await?;
            }
            Ok(reply::empty())
        }
        // Gives those of the names that this start was waiting for.
        Route::Dismiss => {
            let names: BTreeSet<String> = read_json(request, MAX_JSON_BYTES).await?;
            Ok(reply::json(&witnesses.dismiss(&names)))
        }
        _ => Err(Refusal::no_route()),
    }
}
