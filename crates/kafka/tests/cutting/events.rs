//! What producers put in a topic.

use serde_json::json;

use crate::ledger::TRACE;

/// `None` is an offset that a transaction has used up.
pub type Partition = Vec<Option<(i64, String)>>;

pub fn event(id: &str, changes: &[(&str, i128)]) -> String {
    let row = |account, asset, amount: i128| json!({ "account": account, "asset": asset, "change": amount.to_string() });
    let rows = changes.iter().map(|&(account, amount)| row(account, "BTC", amount));
    json!({ "id": id, "rows": Vec::from_iter(rows.chain([row(id, TRACE, 1)])) }).to_string()
}

pub fn partition(events: impl IntoIterator<Item = (i64, String)>) -> Partition {
    events.into_iter().map(Some).collect()
}
