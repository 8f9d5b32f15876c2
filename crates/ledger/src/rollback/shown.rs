//! Examining every header that a caller shows, however soon it hangs up and whoever leads.

use std::convert::Infallible;

use futures::future::join_all;
use rootbook_feed::seen_header;
use rootbook_protocol::SignedHeader;
use rootbook_rpc::{Caller, Method, Refusal, Request, Response, Role};
use tokio::time::Instant;

use super::contradiction::{Signature, examine, halt, hear_exchange, signature};
use super::witnesses::Shown;
use crate::node::{Node, sealed_batch};

/// Whether a call's header says what the caller knew before this node started. Another ledger node,
/// or a command that reads the feed, may only be showing what it has just read from an old disk.
pub fn is_witness(role: Role, method: &Method) -> bool {
    match role {
        Role::Exchange => method == Method::POST,
        _ => matches!(role, Role::Relay | Role::Prover) || role.is_auditor(),
    }
}

/// Halts the node, as soon as it can tell, if the ledger signed `seen` and has no such header.
pub fn note(node: &Node, caller: &Caller, method: &Method, seen: SignedHeader) {
    let is_witness = is_witness(caller.role, method);
    if is_witness {
        remember(node, &caller.name, seen);
    }
    if !node.is_at(&seen) {
        let was_told = is_witness && caller.role == Role::Exchange;
        node.witnesses.unexamined.add(&caller.name, Shown { seen, was_told });
    }
}

/// Hands a peer's call to the log. Old disks gain a later term as soon as they elect a leader, so a
/// newer disk's recovery would replace its own log with theirs. It shows its newest header as it copies.
/// It also shows it as it polls, since it copies nothing if its own log ranks highest.
pub async fn pass_to_log(node: &Node, caller: Caller, call: Request) -> Result<Response, Refusal> {
    let seen = seen_header(&call).filter(|seen| signature(node, seen) != Signature::Forged);
    if let Some(seen) = seen {
        note(node, &caller, call.method(), seen);
    }
    let mut lacked = None;
    let may_copy = |newest| {
        lacked = seen.filter(|seen| sealed_batch(newest).is_some_and(|it| it < seen.header.batch));
        lacked.is_none()
    };
    let answer = node.log.handle_checking_copies(caller, call, may_copy).await;
    match lacked {
        Some(seen) => Err(halt(node, seen).await),
        None => answer,
    }
}

/// Keeps a witness's header for the rollback check, this node's or a peer's.
pub(super) fn remember(node: &Node, witness: &str, seen: SignedHeader) {
    if node.is_at(&seen) || signature(node, &seen) != Signature::Forged {
        let mut shown = node.witnesses.shown.lock();
        if shown.get(witness).is_none_or(|(kept, _)| kept.header.batch <= seen.header.batch) {
            shown.insert(witness.to_owned(), (seen, Instant::now()));
        }
    }
}

/// A header stays until it is examined, which takes a leader and this node's tree.
pub async fn examine_shown(node: &Node) -> Infallible {
    let unexamined = &node.witnesses.unexamined.0;
    loop {
        drop(unexamined.subscribe().wait_for(|waiting| !waiting.is_empty()).await);
        let mut heard = Vec::from_iter(unexamined.borrow().values().copied());
        heard.sort_by_key(|shown| shown.seen.header.batch);
        heard.dedup();
        let mut ends = join_all(heard.iter().map(|shown| hear(node, *shown))).await.into_iter();
        let count = heard.len();
        heard.retain(|_| ends.next().is_some_and(|end| end.is_ok()));
        unexamined.send_modify(|waiting| waiting.retain(|_, shown| !heard.contains(shown)));
        if heard.len() < count {
            node.witnesses.pause().await;
        }
    }
}

/// For a leader, before it takes a request. One that has just been elected has yet to examine what it
/// was shown meanwhile. Its log has every seal unless the disks are old, so this delays no honest batch.
pub async fn examine_later_than_the_log(node: &Node) -> Result<(), Refusal> {
    let waiting = Vec::from_iter(node.witnesses.unexamined.0.borrow().values().copied());
    for shown in waiting {
        if node.newest_seal().is_some_and(|newest| newest < shown.seen.header.batch) {
            hear(node, shown).await?;
        }
    }
    Ok(())
}

async fn hear(node: &Node, Shown { seen, was_told }: Shown) -> Result<(), Refusal> {
    if was_told {
        hear_exchange(node, seen).await
    } else if signature(node, &seen) == Signature::Ours {
        examine(node, seen).await.map(drop)
    } else {
        Ok(())
    }
}
