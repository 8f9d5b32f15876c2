//! What an auditor tells a hub. Each call may safely be repeated.

use rootbook_protocol::{Cosignature, Encoded, Evidence, Root, SignedHeader};
use rootbook_wire::{Call, CallError, Peer, State};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The most cosignatures in one post or one frame.
pub const MAX_COSIGNATURES: usize = 1024;

const TIMEOUT: Duration = Duration::from_secs(3);
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(120);

/// Where an auditor stands. It listens on no port, so this is how an operator sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub state: State,
    pub batch: Option<u64>,
    pub root: Option<Root>,
    /// The newest header that it accepted.
    pub header: Option<SignedHeader>,
    pub detail: Option<String>,
}

/// A row of `GET /v1/reports`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported {
    pub name: String,
    pub age_ms: u64,
    #[serde(flatten)]
    pub report: Report,
}

pub async fn post_cosignatures(hub: &Peer, cosignatures: &[Cosignature]) -> Result<(), CallError> {
    for some in cosignatures.chunks(MAX_COSIGNATURES) {
        deliver(hub.post("/v1/cosignatures", joined(some)), TIMEOUT).await?;
    }
    Ok(())
}

pub async fn post_report(hub: &Peer, report: &Report) -> Result<(), CallError> {
    deliver(hub.post_json("/v1/reports", report), TIMEOUT).await
}

/// Once this returns, the evidence is on the hub's disk.
pub async fn post_evidence(hub: &Peer, evidence: &Evidence) -> Result<(), CallError> {
    deliver(hub.post("/v1/evidence", evidence.encode()), EVIDENCE_TIMEOUT).await
}

async fn deliver(call: Call, timeout: Duration) -> Result<(), CallError> {
    call.repeatable().timeout(timeout).send().await.map(drop)
}

pub(crate) fn joined<T: Encoded>(values: &[T]) -> Vec<u8> {
    let mut out = Vec::new();
    values.iter().for_each(|value| value.write(&mut out));
    out
}
