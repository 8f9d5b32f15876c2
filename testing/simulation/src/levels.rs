//! Which auditors and proof servers have been level with the ledger. While one of those keeps its
//! disk, no operator goes without it for being called refilled.

use std::time::Duration;

use rootbook_follower::UNCONFIRMED_FILE;
use rootbook_rpc::{NodeStatus, Role, State};

use crate::clock::now;
use crate::observer::Observer;
use crate::world::World;

/// An idle proof server asks for the newest batch every 5 s.
const LEVEL_WITHIN: Duration = Duration::from_secs(7);

/// Those that have sent a header, and whose disks have no mark of being new.
pub fn note_unmarked(world: &World) {
    let is_follower = |role: Role| role == Role::Prover || role.is_auditor();
    for node in world.nodes().iter().filter(|node| is_follower(node.role)) {
        let observer = world.observer.lock();
        if !observer.shown.contains_key(&node.name) || observer.been_level.contains(&node.name) {
            continue;
        }
        drop(observer);
        if node.disk(|disk| disk.files()).iter().all(|(path, _)| path != UNCONFIRMED_FILE) {
            world.observer.lock().been_level.insert(node.name.clone());
        }
    }
}

/// Whatever their disks say, all are level once the whole cluster has been ready and left alone.
#[derive(Default)]
pub struct Lull {
    ready_since: Option<Duration>,
}

impl Lull {
    pub fn note(&mut self, observer: &mut Observer, nodes: &[NodeStatus]) {
        let is_ready = nodes.iter().all(|node| node.state == State::Ready);
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now()));
        let Some(since) = self.ready_since else { return };
        if now().saturating_sub(since.max(observer.calm_from())) >= LEVEL_WITHIN {
            observer.been_level.extend(nodes.iter().map(|node| node.name.clone()));
        }
    }
}
