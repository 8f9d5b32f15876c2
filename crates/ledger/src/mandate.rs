//! Lets a member sign statements for the exchange with its own key, which can sign nothing else for it.

use rootbook_protocol::{Encoded, Mandate, PublicKey};
use rootbook_rpc::{Caller, Refusal, Response, reply};

use crate::node::Node;

/// It ends at the newest batch, so a member that leaves the roster can vouch for nothing later.
pub fn grant(node: &Node, caller: &Caller) -> Result<Response, Refusal> {
    node.witnesses.require_vouched()?;
    let head = node.history.archive.head();
    let head = *head.ok_or_else(|| Refusal::unavailable("this node has no batch yet"))?.header();
    let key = node.keys.signing.iter().find(|key| key.public() == head.next_key);
    let key = key.ok_or_else(|| Refusal::unavailable("this node lacks the signing key"))?;
    Ok(reply::bytes(Mandate::new(head.ledger, PublicKey(caller.key), head.batch, key).encode()))
}
