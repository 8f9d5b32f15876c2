//! `data/standing`: how a running auditor and its peers stand, for `rootbook auditor status`.

use std::convert::Infallible;
use std::fmt;
use std::time::Duration;

use rootbook_io::Lane;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::State;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::auditor::outbox::Outbox;

pub const STANDING_FILE: &str = "standing";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It has no batch, so that an auditor without peers writes it only when its state changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub state: State,
    pub detail: Option<String>,
    pub peers: Vec<PeerStanding>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerStanding {
    pub name: String,
    pub state: PeerState,
    /// Its newest, whether it has halted, and when it said so.
    pub batch: Option<BatchNumber>,
    pub halted: bool,
    pub time_ms: Option<u64>,
    /// The newest batch up to which both are known to have one history.
    pub agreed: Option<BatchNumber>,
    pub detail: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerState {
    Agreed,
    /// Its head is compared once this auditor gets there.
    Ahead,
    /// It shows that the ledger is at fault, so this auditor halts.
    Contradicted,
    /// It answers, with nothing that settles it.
    Unknown,
    Silent,
}

impl PeerState {
    const ALL: [Self; 5] =
        [Self::Agreed, Self::Ahead, Self::Contradicted, Self::Unknown, Self::Silent];
}

impl fmt::Display for PeerState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl PeerStanding {
    pub fn unheard(name: &str) -> Self {
        Self {
            name: name.into(),
            state: PeerState::Silent,
            batch: None,
            halted: false,
            time_ms: None,
            agreed: None,
            detail: None,
        }
    }
}

pub async fn keep(outbox: &Outbox, peers: watch::Receiver<Vec<PeerStanding>>) -> Infallible {
    let host = &outbox.host;
    let counts = host.metrics.gauges("peers", "The auditors that this one watches", ["state"]);
    let mut saved = None;
    loop {
        let report = outbox.report();
        let now =
            Standing { state: report.state, detail: report.detail, peers: peers.borrow().clone() };
        for state in PeerState::ALL {
            let count = now.peers.iter().filter(|peer| peer.state == state).count();
            counts.of([&state.to_string()]).set(count as f64);
        }
        if saved.as_ref() != Some(&now) {
            let disk = host.disk.clone();
            let bytes = serde_json::to_vec(&now).expect("it has string keys");
            let save = move || disk.replace(STANDING_FILE, &bytes);
            saved = host.workers.run(Lane::Background, save).await.ok().map(|()| now);
        }
        sleep(LOOK_EVERY).await;
    }
}
