//! The one-time token by which a machine joins, and what a ledger node gives for it.
//!
//! Only the authority can list a key, and it is not online. So `add --invite` lists a first key that is
//! stored nowhere: it follows from the token and the ledger's secret together. A ledger node works it out
//! once. `journal/joining.md` has the alternatives.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rootbook_protocol::{Digest, Secret, Signature, sha256};
use rootbook_rpc::{Member, NodeKey};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "rootbook-1.";
const FIRST_KEY: &[u8] = b"rootbook first key\0";
/// All else that a signing key signs begins with `RB`, or with another such line.
const LEDGER_NODE: &[u8] = b"rootbook invited ledger node\0";
const CHECK_BYTES: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    /// The text of `ca.pem`.
    pub authorities: String,
    /// Whom to ask.
    pub servers: Vec<Member>,
    /// Of the control record that lists the newcomer.
    pub record: Digest,
    /// An auditor has made its own key and folder.
    pub server: Option<InvitedServer>,
}

#[derive(Serialize, Deserialize)]
pub struct InvitedServer {
    pub pass: Pass,
    /// The text of `node.toml`.
    pub config: String,
    pub certificate: String,
    /// For a proof server's users.
    pub public_certificate: Option<String>,
}

/// What a ledger node is shown.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pass {
    pub random: Digest,
    pub until_ms: u64,
    /// The nonce of the anchor that notes its use. A later one has no such notes.
    pub anchor: Digest,
    /// For a ledger node: by the signing key in force, which it is to be given.
    pub endorsements: Vec<Signature>,
}

impl Pass {
    pub fn first_key(&self, secret: &Secret) -> NodeKey {
        NodeKey::from_seed(sha256(&[
            FIRST_KEY,
            &secret.0,
            &self.random.0,
            &self.anchor.0,
            &self.until_ms.to_be_bytes(),
        ]))
    }

    pub fn to_endorse(first_key: &NodeKey) -> Vec<u8> {
        [LEDGER_NODE, &first_key.public()].concat()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Redemption {
    pub pass: Pass,
    /// Random, so that this machine alone may ask again after a lost answer.
    pub claimant: Digest,
}

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    /// The seed of the first key.
    pub key: Digest,
    pub ledger_keys: Option<LedgerKeys>,
}

#[derive(Serialize, Deserialize)]
pub struct LedgerKeys {
    pub secret: Digest,
    /// Each one's file, by its number.
    pub signing: BTreeMap<usize, String>,
}

impl fmt::Display for Token {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = serde_json::to_vec(self).map_err(|_| fmt::Error)?;
        bytes.extend_from_slice(&Digest::of(&bytes).0[..CHECK_BYTES]);
        write!(out, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    /// A mail or a terminal may have wrapped it. No error quotes it.
    fn from_str(text: &str) -> Result<Self> {
        let text = String::from_iter(text.split_whitespace());
        let encoded = text.strip_prefix(PREFIX);
        let encoded = encoded.with_context(|| format!("a token begins with `{PREFIX}`"))?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default();
        match bytes.split_last_chunk::<CHECK_BYTES>() {
            Some((json, check)) if Digest::of(json).0.starts_with(check) => {
                serde_json::from_slice(json).ok().context("the token is from another release")
            }
            _ => bail!("the token has been cut short or changed: copy all of it again"),
        }
    }
}
