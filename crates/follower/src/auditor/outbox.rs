//! What an auditor has to tell the feed servers: its recent cosignatures and its state.

use std::collections::VecDeque;
use std::time::Duration;

use rootbook_feed::calls::Report;
use rootbook_feed::{FeedClient, LiveTrust};
use rootbook_io::Host;
use rootbook_protocol::{BatchNumber, Cosignature, SigningKey};
use rootbook_replica::{Accepted, Phase, Progress};
use rootbook_rpc::{NodeStatus, Role, State, Transport};
use tokio::sync::watch;

use crate::auditor::Settings;

/// An auditor that has seen a header further ahead than this calls itself stale.
const FRESH_WITHIN_BATCHES: u64 = 2;
/// A backlog of small batches can be replayed at thousands a second, while a distant feed server
/// answers one post. A feed server of release 0.3.0 cannot say later what it lacks, so it must get
/// them all now.
pub const MOST_UNSENT: usize = 8192;

/// All that the feed servers should know.
#[derive(Clone)]
pub struct Outbox {
    pub host: Host,
    pub transport: Transport,
    pub feed: FeedClient,
    pub key: SigningKey,
    pub trust: LiveTrust,
    pub progress: watch::Receiver<Progress>,
    /// The last [`MOST_UNSENT`], oldest first. Older ones are made again when a feed server lacks
    /// them.
    pub recent: watch::Receiver<VecDeque<(Accepted, Cosignature)>>,
    /// The stretches from before it joined, which it has [gone back](super::going_back) to.
    pub earlier: watch::Sender<Vec<Accepted>>,
    pub settings: Settings,
    /// Why it does not yet know where to join.
    pub held_up_by: watch::Sender<Option<String>>,
    /// See [`crate::unconfirmed`].
    pub is_unconfirmed: watch::Sender<bool>,
}

impl Outbox {
    /// No cosignature of an earlier batch leaves the auditor, since the one that it replaces may have
    /// cosigned another history up to there.
    pub fn first_batch(&self) -> BatchNumber {
        self.trust.borrow().first_batch_of(self.key.public())
    }

    pub fn report_period(&self) -> Duration {
        Duration::from_millis(self.settings.report_ms.max(1))
    }

    pub fn repost_period(&self) -> Duration {
        Duration::from_millis(self.settings.repost_ms.max(1))
    }

    pub fn retry_pause(&self) -> Duration {
        Duration::from_millis(self.settings.feed.retry_ms.max(1))
    }

    pub fn status(&self) -> NodeStatus {
        let Report { state, batch, root, header, detail, .. } = self.report();
        let name = self.transport.name();
        let role = self.transport.roster().named(name).map_or(Role::BlindAuditor, |own| own.role);
        NodeStatus {
            batch,
            root: root.map(|root| root.to_hex()),
            id: header.map(|signed| signed.header.id),
            time_ms: header.map(|signed| signed.header.time_ms),
            detail,
            ..NodeStatus::new(name, role, state)
        }
    }

    pub fn report(&self) -> Report {
        let Progress { phase, accepted, detail, .. } = self.progress.borrow().clone();
        let batch = accepted.map(|signed| signed.header.batch);
        let seen =
            self.feed.newest_seen().map_or(BatchNumber::GENESIS, |signed| signed.header.batch);
        let behind = seen.saturating_since(batch.unwrap_or(BatchNumber::GENESIS));
        let (state, detail) = match phase {
            Phase::Joining => (State::Joining, detail.or(self.held_up_by.borrow().clone())),
            Phase::Repairing => {
                let step = detail.map_or(String::new(), |detail| format!(": {detail}"));
                (State::Joining, Some(format!("repairing its own damage{step}")))
            }
            Phase::Following if behind > FRESH_WITHIN_BATCHES => {
                // It reads only a few batches ahead, so only `status` can say by how many.
                (State::Stale, detail.or_else(|| Some("catching up".into())))
            }
            Phase::Following => (State::Ready, detail),
            Phase::Halted => (State::Halted, detail),
        };
        let root = accepted.map(|signed| signed.header.post_root);
        let is_unconfirmed = Some(*self.is_unconfirmed.borrow());
        let version = Some(rootbook_rpc::version().into());
        Report { state, batch, root, header: accepted, detail, version, is_unconfirmed }
    }
}
