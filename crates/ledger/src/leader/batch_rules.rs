//! Gives the log the part of the control record that decides batches.

use std::convert::Infallible;
use std::time::Duration;

use rootbook_rpc::{Refusal, Response, reply};
use tokio::time::sleep;

use crate::leader::term::deposed;
use crate::node::Node;
use crate::rollback;
use crate::rules::command::LoggedRules;
use crate::rules::record::Record;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// For a record whose author could not wait for the log. One with the same rules interrupts no batch.
pub async fn follow(node: &Node) -> Infallible {
    let mut records = node.transport.record_sync().watch();
    loop {
        records.mark_unchanged();
        let view = node.views.when(|_| true).await;
        if has_unlogged(node, &view.state.rules) {
            let _tried_again_below = log_newest(node).await;
            sleep(LOOK_EVERY).await;
        } else {
            records.changed().await.expect("the transport outlives this call");
        }
    }
}

/// For a leader, before it logs a close. Batches that waited for a leader would otherwise overtake the
/// limits that were set meanwhile.
pub async fn log_before_a_batch(node: &Node) -> Result<(), Refusal> {
    match has_unlogged(node, &node.view().ok_or_else(deposed)?.state.rules) {
        true => log_newest(node).await.map(drop),
        false => Ok(()),
    }
}

fn has_unlogged(node: &Node, logged: &LoggedRules) -> bool {
    let newest = node.transport.record_sync().newest();
    let later = newest.as_ref().filter(|it| Some(it.number()) > logged.record);
    later.and_then(|it| it.rules()).is_some_and(|rules| !logged.decides_like(rules))
}

/// Says which record the log goes by, once that is this node's newest or a later one.
pub async fn answer(node: &Node) -> Result<Response, Refusal> {
    Ok(reply::json(&log_newest(node).await?))
}

async fn log_newest(node: &Node) -> Result<Option<u64>, Refusal> {
    node.require_leader()?;
    node.witnesses.wait_until_vouched().await?;
    rollback::examine_later_than_the_log(node).await?;
    let (leader, view) = node.require_leader()?;
    let newest = node.transport.record_sync().newest();
    match newest.as_ref().and_then(LoggedRules::of) {
        Some(rules) if rules.record > view.state.rules.record => {
            let record = rules.record;
            leader.decide(Record::Rules(rules)).await?.map(|_| record).ok_or_else(deposed)
        }
        _ => Ok(view.state.rules.record),
    }
}
