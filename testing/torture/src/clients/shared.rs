//! What the exchange, the users and the operator share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rootbook_admin::Cluster;
use rootbook_checker::record::{NodeStatus, Time};
use rootbook_io::Tcp;
use rootbook_rpc::{Peer, Roster, Transport};
use tokio::sync::watch;

use crate::recorder::Recorder;

#[derive(Clone, Copy)]
pub struct Rates {
    pub rows: u32,
    pub period: Duration,
    pub proofs_a_second: u32,
}

/// The operator's latest look at the nodes.
#[derive(Default)]
pub struct Survey {
    pub asked_at: Time,
    pub nodes: Vec<NodeStatus>,
}

pub struct Clients {
    pub recorder: Recorder,
    pub survey: watch::Sender<Survey>,
    /// The members whose disks a fault has wiped, rolled back or damaged.
    pub harmed: Mutex<BTreeSet<String>>,
    pub(super) rates: Rates,
    /// No partition cuts this one.
    pub(super) transport: Transport,
    /// Likewise, to dismiss the wiped. A run that only records may lack that key.
    pub(super) admin: Option<Transport>,
    pub(super) proof_servers: Vec<(String, Peer)>,
    pub(super) auditors: usize,
    /// The newest batch that any of them has heard of.
    pub(super) head: AtomicU64,
    pub(super) proofs: AtomicU64,
}

impl Clients {
    pub fn new(cluster: &Cluster, recorder: Recorder, rates: Rates) -> Result<Self> {
        let authority = std::fs::read_to_string(cluster.path().join("exchange/ca.pem"))?;
        let connect = |(name, url): (String, String)| {
            let authority = url.starts_with("https:").then_some(authority.as_str());
            anyhow::Ok((name, Peer::public(Arc::new(Tcp), &url, authority)?))
        };
        Ok(Self {
            recorder,
            survey: watch::Sender::default(),
            harmed: Mutex::default(),
            rates,
            transport: cluster.transport()?,
            admin: cluster.admin_transport().ok(),
            proof_servers: cluster.proof_urls()?.into_iter().map(connect).collect::<Result<_>>()?,
            auditors: cluster.trust()?.auditors.iter().filter(|it| it.last_batch.is_none()).count(),
            head: AtomicU64::new(0),
            proofs: AtomicU64::new(0),
        })
    }

    pub fn head(&self) -> u64 {
        self.head.load(Ordering::Relaxed)
    }

    /// For the operator, who dials every member at its true address.
    pub fn set_roster(&self, roster: Roster) {
        self.admin.iter().for_each(|admin| admin.set_roster(roster.clone()));
        self.transport.set_roster(roster);
    }

    pub(super) fn hear_of(&self, batch: u64) {
        self.head.fetch_max(batch, Ordering::Relaxed);
    }
}
