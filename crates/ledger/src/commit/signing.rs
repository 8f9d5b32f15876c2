//! Gets a sealed header its signature, whatever has become of this node's key.

use std::time::Duration;

use rootbook_protocol::{Encoded, Header, SignedHeader};
use rootbook_signer::Signer;
use tokio::time::sleep;

use crate::halt::Halt;
use crate::node::Node;

/// An HSM that has worked so far has this long before the peers are asked as well.
const HEAD_START: Duration = Duration::from_millis(100);
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Ed25519 gives one signature for a header, so a peer's is this node's own. While no HSM at all
/// answers, this waits, and the batch stays sealed.
pub async fn sign(node: &Node, header: Header) -> Result<SignedHeader, Halt> {
    let Some(key) = node.keys.with_id(header.key_id) else {
        return node.history.signed_earlier(&header).await;
    };
    Ok(tokio::select! {
        biased;
        signed = with_own_key(&key, header) => signed,
        signed = from_a_peer(node, &key, header) => signed,
    })
}

async fn with_own_key(key: &Signer, header: Header) -> SignedHeader {
    loop {
        // After a failure it is left to the node's regular trials, since logging in again takes long.
        if key.trouble().is_none()
            && let Ok(signature) = key.sign(&header.encode()).await
        {
            return SignedHeader { header, signature };
        }
        sleep(HEAD_START).await;
    }
}

async fn from_a_peer(node: &Node, key: &Signer, header: Header) -> SignedHeader {
    if key.trouble().is_none() {
        sleep(HEAD_START).await;
    }
    let mut pause = FIRST_PAUSE;
    loop {
        match node.history.signed_by_anyone(&header).await {
            Ok(signed) if signed.header == header => return signed,
            _ => sleep(pause).await,
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}
