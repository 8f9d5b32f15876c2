//! The approver's call, which lets one batch pass the limits.

use std::time::Duration;

use rootbook_archive::{Document, History};
use rootbook_protocol::{Digest, PublicKey, sha256};
use rootbook_rpc::{Caller, Refusal, Response, StatusCode, reply};
use rootbook_submit::api::{Approval, KeptApproval};
use tokio::time::timeout;

use crate::leader::term::deposed;
use crate::node::Node;
use crate::rules::record::Record;

const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// It is stored before it is logged, so no approval takes effect that is not kept. It is safe to repeat.
pub async fn approve(
    node: &Node,
    history: &History,
    caller: &Caller,
    approval @ Approval { id, rows }: Approval,
) -> Result<Response, Refusal> {
    let (leader, view) = node.require_leader()?;
    if id <= view.state.last_id {
        let cause =
            format!("id {id} can no longer be saved: the last saved id is {}", view.state.last_id);
        return Err(Refusal::new(StatusCode::CONFLICT, cause));
    }
    let kept = KeptApproval {
        id,
        mark: Digest(sha256(&[b"rootbook approval mark", &node.keys.secret.0, &rows.0])),
        time_ms: node.host.clock.unix_ms(),
        by: caller.name.clone(),
        key: PublicKey(caller.key),
    };
    let bytes = serde_json::to_vec(&kept).expect("it has no maps");
    let keeping = async {
        let store = &history.current().await?.store;
        store.put_document(Document::Approval, view.state.batch, bytes.into()).await
    };
    let unkept = |why: String| Refusal::unavailable(format!("the store has not kept it: {why}"));
    let stored =
        timeout(STORE_PATIENCE, keeping).await.map_err(|_| unkept("it is silent".into()))?;
    stored.map_err(|error| unkept(error.to_string()))?;
    leader.decide(Record::Approve(approval)).await?.map(|_| reply::json(&kept)).ok_or_else(deposed)
}
