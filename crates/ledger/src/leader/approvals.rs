//! The approver's call, which lets one batch pass the limits, or takes that back.

use std::time::Duration;

use rootbook_protocol::{BatchId, Digest, PublicKey, sha256};
use rootbook_rpc::{Caller, Refusal, Response, StatusCode, reply};
use rootbook_store::{Document, History};
use rootbook_submit::api::{Approval, KeptApproval};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::leader::term::deposed;
use crate::node::Node;
use crate::rules::record::Record;
use crate::rules::state::State;

const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// Takes calls in turn, so that an approval which waits for the store cannot undo a later withdrawal.
#[derive(Default)]
pub struct Approving(Mutex<()>);

impl Approving {
    /// Answers with the ids that then have an approval. It is safe to repeat.
    ///
    /// An approval is stored before it is logged, and a withdrawal after. So the store never shows
    /// less than may pass, and a withdrawal works while the store is away.
    pub async fn answer(
        &self,
        node: &Node,
        history: &History,
        caller: &Caller,
        approval: Approval,
    ) -> Result<Response, Refusal> {
        let _turn = self.0.lock().await;
        let (leader, view) = node.require_leader()?;
        require_unsaved(approval.id, &view.state)?;
        let keep = || keep(node, history, caller, approval, &view.state);
        if approval.rows.is_some() {
            keep().await.map_err(Refusal::unavailable)?;
        }
        leader.decide(Record::Approve(approval)).await?.ok_or_else(deposed)?;
        let state = &node.catch_up().await?.state;
        if approval.rows.is_none() {
            // Its batch may have been ahead of it in the log.
            require_unsaved(approval.id, state)?;
            let unkept = |why| Refusal::unavailable(format!("it is withdrawn, but {why}"));
            keep().await.map_err(unkept)?;
        }
        Ok(reply::json(&state.approvals.ids()))
    }
}

fn require_unsaved(id: BatchId, State { last_id, .. }: &State) -> Result<(), Refusal> {
    if id > *last_id {
        return Ok(());
    }
    let cause = format!("it is too late for id {id}: the last saved id is {last_id}");
    Err(Refusal::new(StatusCode::CONFLICT, cause))
}

async fn keep(
    node: &Node,
    history: &History,
    caller: &Caller,
    Approval { id, rows }: Approval,
    state: &State,
) -> Result<(), String> {
    let mark = |rows: Digest| sha256(&[b"rootbook approval mark", &node.keys.secret.0, &rows.0]);
    let kept = KeptApproval {
        id,
        mark: rows.map(mark).map(Digest),
        time_ms: node.host.clock.unix_ms(),
        by: caller.name.clone(),
        key: PublicKey(caller.key),
    };
    let bytes = serde_json::to_vec(&kept).expect("it has no maps");
    let keeping = async {
        let store = &history.current().await?.store;
        store.put_document(Document::Approval, state.batch, bytes.into()).await
    };
    let unkept = |why: String| format!("the store has not kept it: {why}");
    let stored =
        timeout(STORE_PATIENCE, keeping).await.map_err(|_| unkept("it is silent".into()))?;
    stored.map(drop).map_err(|error| unkept(error.to_string()))
}
