//! One voter's life: recover, take part, and after trouble with its disk, start over or halt.

use std::convert::Infallible;
use std::io;

use rootbook_io::reached;
use tokio::sync::mpsc;

use crate::adapter::{self, Network};
use crate::health::pings;
use crate::log::Failure;
use crate::node::Node;
use crate::proposals::{Proposal, propose_all};
use crate::recovery::recover;
use crate::rpc::messages::VoterStatus;
use crate::succession::{self, Order};
use crate::supervise::supervise;
use crate::transfer::slow_disk::watch_disk;
use crate::{Phase, full_disk, transfer};

pub async fn run(
    node: &Node,
    proposals: mpsc::UnboundedReceiver<Proposal>,
    orders: mpsc::Receiver<Order>,
) {
    tokio::select! {
        biased;
        () = node.stopping.cancelled() => {}
        () = propose_all(node, proposals) => {}
        reason = take_part_while_possible(node, orders) => node.halt(&reason),
        never = watch_disk(node) => match never {},
    }
    node.stop("it was shut down");
    if let Ok(raft) = node.raft() {
        transfer::hand_over(node, &raft).await;
    }
    stop_raft(node).await;
    node.log.until(|state| state.is_idle().then_some(())).await;
}

/// Ends with the reason to halt.
async fn take_part_while_possible(node: &Node, mut orders: mpsc::Receiver<Order>) -> String {
    let mut excused = node.settings.absent_voters.clone();
    loop {
        let failure = tokio::select! {
            biased;
            failure = node.log.until(|state| state.failure.clone()) => failure,
            Some((order, done)) = orders.recv() => {
                stop_raft(node).await;
                excused.clear();
                let _may_have_left = done.send(succession::carry_out(node, order).await);
                continue;
            }
            Err(error) = take_part(node, &mut excused) => {
                let Some(failure) = node.log.look(|state| state.failure.clone()) else {
                    return error.to_string();
                };
                failure
            }
        };
        if let Err(reason) = reload_after(node, failure).await {
            return reason;
        }
    }
}

async fn take_part(node: &Node, excused: &mut Vec<String>) -> io::Result<Infallible> {
    recover(node, excused).await?;
    excused.clear();
    tokio::select! {
        biased;
        never = pings::keep(node) => match never {},
        never = full_disk::watch(node) => match never {},
        failed = run_raft(node) => failed,
    }
}

async fn run_raft(node: &Node) -> io::Result<Infallible> {
    loop {
        let least_term = node.controls.borrow().least_term;
        node.log.save_term(least_term).await?;
        let manifest = node.log.look(|state| state.manifest.clone());
        let manifest = manifest.expect("a log that reached its floor has a checkpoint");
        let Node { transport, settings, log, backlog, links, spares, .. } = node;
        let network = Network::new(transport, settings, log, backlog, links, spares);
        let raft = adapter::start(
            node.name(),
            &node.settings,
            &node.log,
            &node.entropy,
            network,
            &manifest,
        )
        .await?;
        node.set_raft(Some(raft.clone()));
        reached!("start: the node votes");

        supervise(node, &raft).await?;
        // openraft cannot be told to step down, but it always starts as a follower.
        stop_raft(node).await;
    }
}

/// Does all that a restart would, and no more: recovery then repairs what was lost.
async fn reload_after(node: &Node, mut failure: Failure) -> Result<(), String> {
    loop {
        tracing::warn!(%failure, "leaving the cluster");
        match &failure {
            Failure::Broken(_) => return Err(failure.to_string()),
            Failure::Full => node.set_phase(Phase::DiskFull),
            Failure::Unreadable(_) => node.note_waiting(format!("a repair: {failure}")),
        }
        stop_raft(node).await;
        let loaded = node.log.load().await;
        if failure == Failure::Full {
            // Room is awaited after loading, so that peers' polls are answered meanwhile.
            full_disk::make_room(node).await;
        }
        match loaded {
            Ok(()) => return Ok(()),
            Err(error) => failure = (&error).into(),
        }
    }
}

async fn stop_raft(node: &Node) {
    node.publish(|status| (status.leading, status.leader) = (false, None));
    node.set_voter_status(VoterStatus::default());
    if let Ok(raft) = node.raft() {
        let _may_have_died = raft.shutdown().await;
    }
    node.set_raft(None);
}
