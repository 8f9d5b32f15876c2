//! Asking everybody who may hold a header how far the lost ledger had got.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rootbook_client::status::status;
use rootbook_feed::hub::newest_seen;
use rootbook_protocol::SignedHeader;
use rootbook_wire::{NodeStatus, Role, State, StatusCode, Transport};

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
                _ => testimony.positions.push(node),
            }
        }
        // A relay also knows headers whose deltas never came, and those that followers showed it.
        let mut relays = transport.peers(Role::Relay);
        relays.retain(|relay| !absent.iter().any(|name| name == relay.name()));
        let answers =
            join_all(relays.iter().map(|relay| newest_seen(relay, ANSWER_PATIENCE))).await;
        for (name, answer) in relays.iter().map(|relay| relay.name().to_owned()).zip(answers) {
            match answer {
                Ok(seen) => testimony.headers.extend(seen.map(|signed| (name, signed))),
                Err(error) if error.status() == Some(StatusCode::FORBIDDEN) => {
                    testimony.estranged.push(name);
                }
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
        for NodeStatus { name, batch, root, .. } in &self.positions {
            if let (Some(batch), Some(root)) = (batch, root) {
                let own = mirror.archive.header(*batch).await?.header.post_root;
                ensure!(own.to_hex() == *root, "{name} has another root for batch {batch}");
            }
        }
        Ok(())
    }
}
