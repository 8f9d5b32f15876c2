//! Judging every header that a caller shows, however soon it hangs up and whoever leads.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use rootbook_protocol::SignedHeader;
use rootbook_rpc::Refusal;
use tokio::sync::watch;

use super::contradiction::{Signature, examine, hear_exchange, signature};
use super::pause;
use crate::node::Node;

/// The newest header of each caller that is still to be judged.
#[derive(Default)]
pub struct Hearings(watch::Sender<BTreeMap<String, Shown>>);

#[derive(Clone, Copy, PartialEq)]
pub struct Shown {
    pub seen: SignedHeader,
    /// The exchange was answered with it, so it needs no signature that this node can check.
    pub was_told: bool,
}

impl Hearings {
    pub fn add(&self, caller: &str, shown: Shown) {
        self.0.send_modify(|waiting| {
            let kept = waiting.entry(caller.to_owned()).or_insert(shown);
            let rank = |one: &Shown| (one.seen.header.batch, one.was_told);
            if rank(kept) <= rank(&shown) {
                *kept = shown;
            }
        });
    }
}

/// A header stays until it is judged, which takes a leader and this node's tree.
pub async fn hold_hearings(node: &Node) -> Infallible {
    let hearings = &node.witnesses.hearings.0;
    loop {
        drop(hearings.subscribe().wait_for(|waiting| !waiting.is_empty()).await);
        let mut heard = Vec::from_iter(hearings.borrow().values().copied());
        heard.dedup();
        let mut ends = join_all(heard.iter().map(|shown| hear(node, *shown))).await.into_iter();
        let count = heard.len();
        heard.retain(|_| ends.next().is_some_and(|end| end.is_ok()));
        hearings.send_modify(|waiting| waiting.retain(|_, shown| !heard.contains(shown)));
        if heard.len() < count {
            pause(node).await;
        }
    }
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
