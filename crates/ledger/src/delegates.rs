//! What members need to make statements for the exchange, without holding any of its keys.

use rootbook_feed::calls::MAX_CREDENTIALS;
use rootbook_protocol::{
    Account, Credential, Encoded, Header, KeyId, Mandate, PublicKey, SigningKey,
};
use rootbook_rpc::{Caller, Refusal, Request, Response, query, read_json, reply};

use crate::node::Node;

/// Room for the longest accounts, with every byte escaped.
const ACCOUNTS_LIMIT_BYTES: usize = 2048 * MAX_CREDENTIALS;

/// It ends at the newest batch, so a member that leaves the roster can vouch for nothing later.
pub fn mandate(node: &Node, caller: &Caller, request: &Request) -> Result<Response, Refusal> {
    let (head, key) = head_and_key(node, request)?;
    Ok(reply::bytes(Mandate::new(head.ledger, PublicKey(caller.key), head.batch, &key).encode()))
}

pub async fn credentials(node: &Node, request: Request) -> Result<Response, Refusal> {
    let (head, key) = head_and_key(node, &request)?;
    let accounts: Vec<Account> = read_json(request, ACCOUNTS_LIMIT_BYTES).await?;
    if accounts.len() > MAX_CREDENTIALS {
        return Err(Refusal::bad_request(format!("name at most {MAX_CREDENTIALS} accounts")));
    }
    let issue = |account| Credential::issue(head.ledger, &node.keys.secret, account, &key);
    Ok(reply::json(&Vec::from_iter(accounts.into_iter().map(issue))))
}

/// The caller names the key of its batch, since a trust file of that time knows no later one.
fn head_and_key(node: &Node, request: &Request) -> Result<(Header, SigningKey), Refusal> {
    node.witnesses.require_vouched()?;
    let head = node.history.archive.head();
    let head = *head.ok_or_else(|| Refusal::unavailable("this node has no batch yet"))?.header();
    let keyring = node.trust().keyring();
    let wanted = query::<KeyId>(request.uri(), "key")?.filter(|id| !keyring.is_stolen(*id));
    let held = |id| node.keys.with_id(id);
    let key = wanted.and_then(held).or_else(|| held(head.next_key.id()));
    Ok((head, key.ok_or_else(|| Refusal::unavailable("this node lacks the signing key"))?))
}
