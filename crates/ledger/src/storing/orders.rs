//! Holds a change of the store's policy against the control record, where that asks for two people.

use rootbook_rpc::{HistoryOrder, Refusal};
use rootbook_store::{Command, Policy};

use crate::node::Node;

/// What `command` would do to `policy`, in the control record's terms.
pub fn order_for(command: &Command, policy: &Policy) -> Option<HistoryOrder> {
    match *command {
        Command::Hold { batch, .. } => Some(HistoryOrder::Pin(batch)),
        Command::Release(batch) => Some(HistoryOrder::Unpin(batch)),
        Command::Keep { ms } if ms < policy.keep_ms() => Some(HistoryOrder::KeepLess { ms }),
        Command::Keep { ms } if ms > policy.keep_ms() => Some(HistoryOrder::KeepLonger { ms }),
        _ => None,
    }
}

/// Only the newest record's order counts, so that none can be used again after a later pin.
pub fn require_ordered(node: &Node, command: &Command, policy: &Policy) -> Result<(), Refusal> {
    let order = order_for(command, policy).filter(|order| order.destroys());
    let newest = node.transport.record_sync().newest();
    match newest.as_ref().map(|newest| newest.record()) {
        Some(record) if record.needs_two && order.is_some() && record.order != order => {
            Err(Refusal::forbidden(
                "that needs two people, and the newest control record does not order it",
            ))
        }
        _ => Ok(()),
    }
}
