//! Going on with a minority, on an operator's order, once most voters are lost for good.
//!
//! The new majorities need not meet the old, so Raft cannot make this safe. The [`Anchor`](crate::Anchor)
//! does: whoever gives the order has first written a marker, past which the lost voters anchor nothing.
//! That marker's term is nobody else's. One survivor, the *heir*, writes the new members in it, and
//! so has the newest log. The others copy that, as from any voter.

use std::io;
use std::sync::Arc;

use rootbook_io::reached;
use tokio::sync::oneshot;

use crate::adapter::convert;
use crate::log::Manifest;
use crate::node::Node;
use crate::recovery::follow_marker;
use crate::{Checkpoint, LogId, Marker, Members};

pub struct Succession {
    pub members: Members,
    pub basis: Basis,
}

/// What the heir's log goes on from.
pub enum Basis {
    /// Its own entries, which must reach `anchored`.
    OwnLog { anchored: LogId, marker: Marker },
    /// A new log, which begins in the marker's term.
    Checkpoint(Checkpoint),
}

pub type Order = (Succession, oneshot::Sender<io::Result<()>>);

/// Raft must be stopped. Safe to repeat.
pub async fn carry_out(node: &Node, Succession { members, basis }: Succession) -> io::Result<()> {
    let log = &node.log;
    let term = match &basis {
        Basis::OwnLog { marker, .. } => marker.term,
        Basis::Checkpoint(checkpoint) => checkpoint.applied.term,
    };
    let last = log.look(|state| state.chain.last());
    let last = last.ok_or_else(|| io::Error::other("this node has no log"))?;
    if last.term >= term && node.members() == members {
        return log.flush().await;
    } else if log.look(|state| state.term) > term {
        return Err(io::Error::other("a later term has begun since the anchor was marked"));
    }
    log.save_term(term).await?;
    match basis {
        Basis::OwnLog { anchored, .. } if last < anchored => {
            return Err(io::Error::other("this node's log lacks some of what is anchored"));
        }
        Basis::OwnLog { marker, .. } => {
            follow_marker(node, marker).await?;
            let last = log.look(|state| state.chain.last()).unwrap_or(last);
            let id = LogId { term, index: last.index + 1 };
            log.append(vec![convert::change_of_members(id, &members)], Box::new(drop));
            log.flush().await?;
        }
        Basis::Checkpoint(checkpoint) => {
            log.install(Arc::new(Manifest { members: members.clone(), checkpoint })).await?
        }
    }
    reached!("succession: the heir's log has the new members");
    tracing::warn!(voters = ?Vec::from_iter(members.voters()), "a restore has given up the other voters");
    Ok(())
}
