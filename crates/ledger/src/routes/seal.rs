//! A node's newest seal, from which callers learn what may have been published.
//!
//! The leader looks at the anchor for everybody, since only it knows when a slot is being written.

use std::time::Duration;

use futures::future::select_ok;
use rootbook_io::reached;
use rootbook_protocol::BatchNumber;
use rootbook_raft::Members;
use rootbook_rpc::newest::{
    ALLOWANCE_HEADER, EDITION_HEADER, LOOK_HEADER, LOOKERS_HEADER, Look, Lookers, VOTERS_HEADER,
    seal_path,
};
use rootbook_rpc::{Peer, Refusal, Request, Response, Role, reply};
use tokio::time::sleep;

use crate::anchor::lease::{GLANCE_IS_OVERDUE, Share};
use crate::leader::requests::header;
use crate::node::Node;

const PEER_PATIENCE: Duration = Duration::from_secs(2);

pub async fn answer(node: &Node, caller: Role, request: &Request) -> Result<Response, Refusal> {
    let edition: Option<u64> = header(request, EDITION_HEADER, |it| it.parse().ok())?;
    let lookers = header(request, LOOKERS_HEADER, Lookers::named)?.unwrap_or(Lookers::All);
    // It names the voters that the caller counts by that edition of the roster.
    let asked = request.uri().path_and_query().map(|it| it.as_str());
    // An old disk's answer would have a proof server call an old root fresh.
    node.witnesses.wait_until_vouched().await?;
    // Only for a caller who counts the same voters do any two majorities share a node.
    let members = node.log.members().borrow().clone();
    let counts_others = asked.is_none_or(|asked| asked != seal_path(members.voters()));
    if counts_others || edition.is_some_and(|it| it < node.transport.roster_sync().edition()) {
        reached!("seal: the caller counts other voters");
        node.log.catch_up().await.map_err(Refusal::unavailable)?;
    }
    let (anchored, look) = look(node, &members, caller, lookers).await?;
    let sealed = node.newest_seal().ok_or_else(|| Refusal::unavailable("not voting"))?;
    // A machine that was resumed with its memory may have lost what the anchor has.
    let mut answer = reply::bytes(sealed.max(anchored).to_be_bytes().to_vec());
    answer.headers_mut().insert(LOOK_HEADER, look.name().parse().map_err(Refusal::unavailable)?);
    answer.headers_mut().insert(ALLOWANCE_HEADER, node.anchor.slowness.allowance().header_value());
    if counts_others && let Ok(voters) = Vec::from_iter(members.voters()).join(",").parse() {
        answer.headers_mut().insert(VOTERS_HEADER, voters);
    }
    Ok(answer)
}

/// A batch that the anchor is not past, unless the look is skipped.
async fn look(
    node: &Node,
    members: &Members,
    caller: Role,
    lookers: Lookers,
) -> Result<(BatchNumber, Look), Refusal> {
    let leader = node.log.status().borrow().leader.clone();
    let leads = leader.as_deref() == Some(node.transport.name());
    // A folder is read only for the lease, so each node keeps its own.
    let is_outside = node.anchor.is_outside();
    let other_leader = leader.filter(|_| is_outside && !leads);
    let is_skipped = match lookers {
        Lookers::All => false,
        Lookers::Leader => other_leader.is_some(),
        Lookers::None => is_outside,
    };
    if is_skipped {
        if leads {
            node.lease.renew_if_due();
        }
        return Ok((BatchNumber::GENESIS, Look::Skipped));
    }
    let may_ask = caller != Role::Ledger;
    let other_leader = other_leader.filter(|_| may_ask).map(|name| node.transport.peer(&name));
    let by_itself = async {
        let share = match leads {
            true => Share::Leader,
            false => Share::OneOf { others: members.voters().count().saturating_sub(1) },
        };
        let by_any_peer = async {
            node.lease.until_overdue().await;
            under_a_lease_of(node, node.transport.peers(Role::Ledger), members).await
        };
        tokio::select! {
            biased;
            own = node.lease.newest_anchored(share) => {
                Ok((own?, if leads { Look::TakenAsLeader } else { Look::Taken }))
            }
            Some(batch) = by_any_peer, if may_ask => Ok((batch, Look::Taken)),
        }
    };
    let Some(leader) = other_leader else { return by_itself.await };
    let mut by_leader = Box::pin(under_a_lease_of(node, vec![leader], members));
    tokio::select! {
        biased;
        said = &mut by_leader => return match said {
            Some(batch) => Ok((batch, Look::Taken)),
            None => by_itself.await,
        },
        () = sleep(GLANCE_IS_OVERDUE) => reached!("seal: the leader's look is overdue"),
    }
    tokio::select! {
        biased;
        Some(batch) = by_leader => Ok((batch, Look::Taken)),
        found = by_itself => found,
    }
}

/// Any lease of this ledger will do, if it holds after the question came. A restored ledger does not
/// answer this node's key.
async fn under_a_lease_of(node: &Node, peers: Vec<Peer>, members: &Members) -> Option<BatchNumber> {
    if peers.is_empty() {
        return None;
    }
    let path = seal_path(members.voters());
    let patience = PEER_PATIENCE + node.anchor.slowness.allowance().0;
    let ask = |peer: Peer| Box::pin(peer.get(&path).timeout(patience).bytes(size_of::<u64>()));
    let (seal, _) = select_ok(peers.into_iter().map(ask)).await.ok()?;
    Some(BatchNumber::from_be_bytes(seal[..].try_into().ok()?))
}
