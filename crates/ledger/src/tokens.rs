//! What proof servers need of the secret where links expire, without being given it.

use std::collections::BTreeMap;

use rootbook_protocol::{DayKey, Token, TokenAnswer, TokenRequest};
use rootbook_rpc::{Refusal, Request, Response, read_json, reply};

use crate::node::Node;

/// For so long a proof server honours new links with no ledger node, and a thief of its keys makes tokens.
const DAYS_AHEAD: u64 = 7;

pub fn day_keys(node: &Node) -> Response {
    let ledger = node.trust().ledger;
    let today = node.host.clock.unix_ms() / Token::DAY_MS;
    let days = today.saturating_sub(Token::LONGEST_DAYS)..=today + DAYS_AHEAD;
    let keys = days.map(|day| (day, DayKey::of(&node.keys.secret, &ledger, day)));
    reply::json(&BTreeMap::from_iter(keys))
}

/// The new token is as old as the one shown, so whether that has expired is the proof server's business.
pub async fn for_assets(node: &Node, request: Request) -> Result<Response, Refusal> {
    let asked: TokenRequest = read_json(request, TokenRequest::MAX_BYTES).await?;
    asked.validate().map_err(Refusal::bad_request)?;
    let token = asked.token.for_assets(&node.keys.secret, &node.trust().ledger, &asked.assets);
    let token = token.ok_or_else(|| Refusal::unauthorized("this ledger issued no such token"))?;
    Ok(reply::json(&TokenAnswer { token }))
}
