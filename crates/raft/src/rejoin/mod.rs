//! What a node does at every start before it votes, because it cannot tell that its disk is old.
//!
//! It finds a *floor*, an entry at or after everything that it may ever have acknowledged, and a
//! term at or after any in which it may have voted. Then it copies the log up to the floor.
//! `tests/model.rs` and `tests/members_model.rs` check the rule, and `docs/consensus.md` explains it.

mod copy;
mod roll_call;

use std::collections::BTreeSet;
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_io::reached;
use tokio::time::sleep;

pub use self::copy::piece;
pub use self::roll_call::presence;
use crate::LogId;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::Vouch;

/// With fewer, a majority without this node is every other node, and the roll call works too.
const SHORTCUT_OTHERS: usize = 3;

struct Floor {
    id: LogId,
    term: u64,
    /// A voter whose log holds `id`.
    holder: String,
}

/// Raft must be stopped. `excused` voters are not waited for. Only this node's own disk can make
/// it fail; other trouble makes it wait.
pub async fn rejoin(node: &Node, excused: &[String]) -> io::Result<()> {
    if !excused.is_empty() {
        tracing::warn!(?excused, "the operator has given up on whatever only these voters hold");
    }
    let others = roll_call::others(node, &node.members());
    if let Some(stranger) =
        excused.iter().find(|name| !others.contains(*name) && *name != node.name())
    {
        return Err(io::Error::other(format!("{stranger:?} is named as absent but is no voter")));
    }
    loop {
        let floor = tokio::select! {
            biased;
            floor = roll_call::call(node, excused) => floor,
            floor = shortcut(node) => floor,
        };
        reached!("roll call: a floor is found");
        node.log.save_term(floor.term).await?;
        reached!("roll call: the term is saved");

        if copy::reach(node, &floor).await? {
            node.log.flush().await?;
            reached!("roll call: the log has reached the floor");

            node.log.note_joined();
            return Ok(());
        }
        reached!("roll call: the floor has gone");
        sleep(node.settings.heartbeat()).await;
    }
}

/// This node is silent, so an entry made from now on is committed only by a majority of the others.
/// That entry is after all that was committed before, and no candidate that this node may once
/// have voted for can win without it.
async fn shortcut(node: &Node) -> Floor {
    let (mut asking, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some((holder, answer)) = asking.next() => {
                asked.remove(&holder);
                if let io::Result::<LogId>::Ok(id) = answer {
                    reached!("roll call: a leader vouches");
                    return Floor { id, term: id.term, holder };
                }
            }
            // The roll call gets a head start, since it costs the cluster no entry.
            () = sleep(node.settings.election()) => {
                // Only a leader can vouch, and any node may become one.
                let others = roll_call::others(node, &node.members());
                let is_shorter = others.len() >= SHORTCUT_OTHERS;
                for name in others.into_iter().filter(|it| is_shorter && asked.insert(it.clone())) {
                    asking.push(async move {
                        let answer = ask(&node.transport.peer(&name), Vouch, node.settings.stall()).await;
                        (name, answer)
                    });
                }
            }
        }
    }
}
