//! What members need to make statements for the exchange, without holding any of its keys.

use rootbook_feed::calls::MAX_CREDENTIALS;
use rootbook_protocol::{
    Account, Credential, Encoded, Header, KeyId, Mandate, PublicKey, Signature,
};
use rootbook_rpc::{Caller, Refusal, Request, Response, query, read_json, reply};
use rootbook_signer::Signer;

use crate::node::Node;

/// Room for the longest accounts, with every byte escaped.
const ACCOUNTS_LIMIT_BYTES: usize = 2048 * MAX_CREDENTIALS;

/// It ends at the newest batch, so a member that leaves the roster can vouch for nothing later.
pub async fn mandate(node: &Node, caller: &Caller, request: Request) -> Result<Response, Refusal> {
    let (head, key) = head_and_key(node, &request)?;
    let unsigned =
        Mandate::unsigned(head.ledger, PublicKey(caller.key), head.batch, key.public().id());
    let signature = sign(node, &key, &unsigned.message()).await?;
    Ok(reply::bytes(Mandate { signature, ..unsigned }.encode()))
}

pub async fn credentials(node: &Node, request: Request) -> Result<Response, Refusal> {
    let (head, key) = head_and_key(node, &request)?;
    let accounts: Vec<Account> = read_json(request, ACCOUNTS_LIMIT_BYTES).await?;
    if accounts.len() > MAX_CREDENTIALS {
        return Err(Refusal::bad_request(format!("name at most {MAX_CREDENTIALS} accounts")));
    }
    let key_id = key.public().id();
    let mut issued = Vec::new();
    for account in accounts {
        let mut credential = Credential::unsigned(head.ledger, &node.keys.secret, account, key_id);
        credential.certificate.signature =
            sign(node, &key, &credential.certificate.message()).await?;
        issued.push(credential);
    }
    Ok(reply::json(&issued))
}

async fn sign(node: &Node, key: &Signer, message: &[u8]) -> Result<Signature, Refusal> {
    let _turn = if key.is_in_hsm() { Some(node.keys.turn.lock().await) } else { None };
    if let Some(cause) = key.trouble() {
        return Err(Refusal::unavailable(cause));
    }
    key.sign(message).await.map_err(|error| Refusal::unavailable(format!("{error:#}")))
}

/// The caller names the key of its batch, since a trust file of that time knows no later one.
fn head_and_key(node: &Node, request: &Request) -> Result<(Header, Signer), Refusal> {
    node.witnesses.require_vouched()?;
    let head = node.history.archive.head();
    let head = *head.ok_or_else(|| Refusal::unavailable("this node has no batch yet"))?.header();
    let keyring = node.trust().keyring();
    let wanted = query::<KeyId>(request.uri(), "key")?.filter(|id| !keyring.is_stolen(*id));
    let held = |id| node.keys.with_id(id);
    // An HSM may have destroyed an old key whose file is still here.
    let key = wanted
        .and_then(held)
        .filter(|key| key.trouble().is_none())
        .or_else(|| held(head.next_key.id()));
    Ok((head, key.ok_or_else(|| Refusal::unavailable("this node lacks the signing key"))?))
}
