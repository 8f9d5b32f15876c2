//! Holding a header against this node's history, and halting every ledger node if it is not there.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rootbook_io::Knowledge::Has;
use rootbook_io::{Lane, reached};
use rootbook_protocol::{BatchNumber, Encoded, SignedHeader, TrustError};
use rootbook_rpc::{Peer, Refusal, Role, Route};
use serde::Deserialize;

use super::marks::CONTRADICTION_FILE;
use crate::halt::Halt;
use crate::node::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    Ours,
    /// Of this ledger, under a key that an old disk and its trust file would not know.
    UnknownKey,
    Forged,
}

/// Where a header stands in a history that has all that was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Position {
    Held,
    /// The history has another for that batch.
    Differs {
        is_key_retired: bool,
    },
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Ours,
    Contradiction,
    Uncheckable,
    /// It proves nothing either way.
    Irrelevant,
}

fn finding(position: Position, signature: Signature) -> Finding {
    match (position, signature) {
        (Position::Held, _) => Finding::Ours,
        (_, Signature::Forged) => Finding::Irrelevant,
        // The history has gone past that key, so the header is a thief's.
        (Position::Differs { is_key_retired: true }, _) => Finding::Irrelevant,
        (Position::Differs { .. }, Signature::UnknownKey) => Finding::Irrelevant,
        (Position::Later, Signature::UnknownKey) => Finding::Uncheckable,
        (Position::Differs { .. } | Position::Later, Signature::Ours) => Finding::Contradiction,
    }
}

pub fn signature(node: &Node, seen: &SignedHeader) -> Signature {
    let keyring = node.keyring();
    match keyring.check(seen) {
        Ok(_) => Signature::Ours,
        Err(TrustError::Unsigned { .. }) if !keyring.knows(seen.header.key_id) => {
            Signature::UnknownKey
        }
        Err(_) => Signature::Forged,
    }
}

/// Whether `other` is evidence of a fork, given that the history has another header for its batch.
pub fn contradicts(node: &Node, other: &SignedHeader) -> bool {
    finding(differing(node, other), signature(node, other)) == Finding::Contradiction
}

fn differing(node: &Node, other: &SignedHeader) -> Position {
    Position::Differs { is_key_retired: node.keyring().is_retired(other.header.key_id) }
}

/// Halts the node, and fails, on a contradiction. It also fails if it cannot tell yet.
pub async fn examine(node: &Node, seen: SignedHeader) -> Result<Finding, Refusal> {
    let (batch, signature) = (seen.header.batch, signature(node, &seen));
    let mut view = node.view().ok_or_else(|| Refusal::unavailable("the node is restoring"))?;
    if batch > view.newest.header.batch && signature != Signature::Forged {
        // A header is signed only after its seal is committed, so an honest one is behind this.
        match node.catch_up().await {
            Ok(caught_up) => view = caught_up,
            Err(_) if is_in_no_log(node, batch).await => {}
            Err(refusal) => return Err(refusal),
        }
    }
    let archive = &node.history.archive;
    let position = if batch > view.newest.header.batch {
        Position::Later
    } else if archive.header(batch).await.map_err(Refusal::unavailable)?.header == seen.header {
        Position::Held
    } else {
        differing(node, &seen)
    };
    match finding(position, signature) {
        Finding::Contradiction => Err(halt(node, seen).await),
        other => Ok(other),
    }
}

/// A published batch is sealed in most logs. This needs no leader, which old heads never get while
/// their workers are ahead of them.
async fn is_in_no_log(node: &Node, batch: BatchNumber) -> bool {
    /// A part of the answer to the rollback check.
    #[derive(Deserialize)]
    struct Answer {
        sealed: Option<BatchNumber>,
    }
    let lacks = |sealed: Option<BatchNumber>| sealed.is_some_and(|it| it < batch);
    let peer_lacks = async |name: String| {
        let call =
            node.transport.peer(&name).post_json(Route::RollbackAnswer.path(), &Duration::ZERO);
        let answer = call.timeout(node.witnesses.call_patience()).json::<Answer>().await;
        answer.is_ok_and(|answer| lacks(answer.sealed))
    };
    // The roster too, since this node may have missed a change of voters.
    let listed = node.transport.peers(Role::Ledger).into_iter().map(|peer| peer.name().to_owned());
    let others = BTreeSet::from_iter(listed.chain(node.log.peers()));
    lacks(node.newest_seal())
        && !join_all(others.into_iter().map(peer_lacks)).await.contains(&false)
}

/// The exchange shows only what this ledger told it, so its word needs no signature. A follower's
/// does, or any auditor could stop the roots.
pub async fn hear_exchange(node: &Node, seen: SignedHeader) -> Result<(), Refusal> {
    match examine(node, seen).await? {
        Finding::Uncheckable => {
            reached!("rollback check: the exchange shows a header under an unknown key");
            Err(halt(node, seen).await)
        }
        _ => Ok(()),
    }
}

/// A peer has halted on `seen`. It had all that was committed, so this needs no leader, which the
/// last node standing would never get.
pub async fn hear_peer(node: &Node, seen: SignedHeader) -> Result<(), Refusal> {
    // The peer's file may be from before the newer disks were found again.
    let newest = node.newest_seal().ok_or_else(|| Refusal::unavailable("not voting"))?;
    if seen.header.batch > newest {
        reached!("rollback check: halts on a peer's word");
        return Err(halt(node, seen).await);
    }
    examine(node, seen).await.map(drop)
}

pub(super) async fn halt(node: &Node, seen: SignedHeader) -> Refusal {
    reached!("rollback check: halts on a header that it lacks");
    let (halt, disk) = (Halt::Contradicted { batch: seen.header.batch }, node.host.disk.clone());
    let kept =
        node.host.workers.run(Lane::Disk, move || disk.replace(CONTRADICTION_FILE, &seen.encode()));
    *node.witnesses.contradiction.lock() = Has(seen);
    node.halt(&halt);
    if let Err(error) = kept.await {
        tracing::error!(%error, %seen, "cannot keep the header that halted this node");
    }
    Refusal::unavailable(format!("the node has halted: {halt}"))
}

/// If a header has halted this node, shows it to the others for ever. Otherwise they would elect
/// another leader, and sign that batch again.
pub async fn spread(node: &Node) {
    while let Has(seen) = node.witnesses.contradiction() {
        let show = |peer: &Peer| {
            peer.post_json(Route::Contradiction.path(), &seen)
                .timeout(node.witnesses.patience)
                .send()
        };
        let _shown_again_anyway =
            join_all(node.transport.peers(Role::Ledger).iter().map(show)).await;
        node.witnesses.pause().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_header_is_passed_over_only_if_it_is_known_to_be_forged() {
        let differs = |is_key_retired| Position::Differs { is_key_retired };
        let findings = |signature| {
            [Position::Held, differs(false), differs(true), Position::Later]
                .map(|it| finding(it, signature))
        };
        use Finding::{Contradiction, Irrelevant, Ours, Uncheckable};
        assert_eq!(findings(Signature::Ours), [Ours, Contradiction, Irrelevant, Contradiction]);
        assert_eq!(findings(Signature::UnknownKey), [Ours, Irrelevant, Irrelevant, Uncheckable]);
        assert_eq!(findings(Signature::Forged), [Ours, Irrelevant, Irrelevant, Irrelevant]);
    }
}
