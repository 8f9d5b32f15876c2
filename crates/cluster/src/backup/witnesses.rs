//! Asking everybody who may hold a header how far the lost ledger had got.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rootbook_client::status::status;
use rootbook_feed::hub::{Reported, newest_seen};
use rootbook_feed::witness::followers;
use rootbook_protocol::SignedHeader;
use rootbook_wire::{CallError, NodeStatus, Peer, Role, State, StatusCode, Transport};

use super::mirror::Mirror;

const ANSWER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Testimony {
    /// Each with who showed it. Their signatures are not checked yet.
    pub headers: Vec<(String, SignedHeader)>,
    /// Batches that were published, though no header comes with the word. Each with whose word.
    pub numbers: Vec<(String, u64)>,
    /// Of the nodes that answered.
    pub positions: Vec<NodeStatus>,
    /// Relays, proof servers and auditors that did not.
    pub silent: Vec<String>,
    /// Relays whose roster lacks the exchange's key.
    pub estranged: Vec<String>,
}

impl Testimony {
    /// `absent` members are neither awaited nor believed.
    pub async fn gather(transport: &Transport, absent: &[String]) -> Self {
        let mut testimony = Self::default();
        let nodes = status(transport).await.nodes;
        for node in nodes.into_iter().filter(|node| !absent.contains(&node.name)) {
            match (node.state, node.role) {
                (State::Down, Role::Ledger) => {}
                (State::Down, _) => testimony.silent.push(node.name),
                _ if node.role.is_auditor() && !node.knows_its_position() => {
                    testimony.silent.push(node.name);
                }
                _ => testimony.positions.push(node),
            }
        }
        // A position is not enough. A proof server that has restarted with no source has none, and
        // a voided seal has the root of the batch that was sent again in its place.
        let mut followers = followers(transport);
        followers.retain(|peer| !absent.iter().any(|name| name == peer.name()));
        let roster = transport.roster();
        let is_relay = |name: &str| roster.named(name).is_some_and(|one| one.role == Role::Relay);
        let asked = followers.iter().map(|peer| headers_from(peer, is_relay(peer.name())));
        for (peer, answer) in followers.iter().zip(join_all(asked).await) {
            let name = peer.name().to_owned();
            match answer.map_err(|error| error.status()) {
                Ok(headers) => {
                    let believed = headers.into_iter().filter(|(who, _)| !absent.contains(who));
                    testimony.headers.extend(believed);
                }
                Err(Some(StatusCode::FORBIDDEN)) if is_relay(&name) => {
                    testimony.estranged.push(name)
                }
                // A proof server of 0.2.0 has only its position to give.
                Err(Some(StatusCode::NOT_FOUND)) if !is_relay(&name) => {}
                Err(_) if testimony.silent.contains(&name) => {}
                Err(_) => testimony.silent.push(name),
            }
        }
        testimony
    }

    /// The newest batch that anybody speaks of, and who.
    pub fn furthest(&self) -> Option<(u64, &str)> {
        let shown = self.headers.iter().map(|(who, signed)| (signed.header.batch, &**who));
        let held = self.positions.iter().filter_map(|node| Some((node.batch?, &*node.name)));
        shown.chain(held).chain(self.numbers.iter().map(|(who, batch)| (*batch, &**who))).max()
    }

    /// Fails unless everybody is on the history in `mirror`, which must be as long as theirs.
    pub async fn check_against(&self, mirror: &Mirror) -> Result<()> {
        for (who, signed) in &self.headers {
            let own = mirror.archive.header(signed.header.batch).await?.header;
            ensure!(own == signed.header, "{who} has another header for batch {}", own.batch);
        }
        for NodeStatus { name, batch, root, time_ms, .. } in &self.positions {
            if let (Some(batch), Some(root)) = (batch, root) {
                let own = mirror.archive.header(*batch).await?.header;
                ensure!(
                    own.post_root.to_hex() == *root,
                    "{name} has another root for batch {batch}"
                );
                let is_same = time_ms.is_none_or(|time_ms| time_ms == own.time_ms);
                ensure!(is_same, "{name} has another header for batch {batch}");
            }
        }
        Ok(())
    }
}

/// A follower's newest header, with or without its delta, and those that auditors have reported to it.
async fn headers_from(
    peer: &Peer,
    is_relay: bool,
) -> Result<Vec<(String, SignedHeader)>, CallError> {
    let own = newest_seen(peer, ANSWER_PATIENCE).await?;
    let mut headers = Vec::from_iter(own.map(|signed| (peer.name().to_owned(), signed)));
    if is_relay {
        let reports: Vec<Reported> =
            peer.get("/v1/reports").timeout(ANSWER_PATIENCE).json().await?;
        headers.extend(reports.into_iter().filter_map(|it| Some((it.name, it.report.header?))));
    }
    Ok(headers)
}
