//! The line protocol: one request to the program under test, and its answer.

use rootbook_protocol::{Form, Path, PublicKey, Root, Secret, Signature, Trust, ValueHash};
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Request {
    Entry {
        secret: Secret,
        account: String,
        asset: String,
        amount: String,
    },
    Root {
        leaves: Vec<(Path, ValueHash)>,
    },
    Signature {
        key: PublicKey,
        message: Hex,
        signature: Signature,
    },
    Proof {
        root: Root,
        paths: Vec<Path>,
        proof: Hex,
    },
    Receipt {
        trust: Value,
        receipt: Value,
    },
    #[serde(rename = "joint-receipt")]
    JointReceipt {
        trust: Value,
        receipt: Value,
    },
    Totals {
        trust: Value,
        statement: Value,
    },
    #[serde(rename = "account-statement")]
    AccountStatement {
        trust: Value,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        opening_trust: Option<Value>,
        statement: Value,
    },
    Start {
        trust: Trust,
        form: Form,
        seed: Hex,
        published: Hex,
        assets: Option<Hex>,
        pieces: Vec<Hex>,
    },
    Batch {
        published: Hex,
        assets: Option<Hex>,
        slices: Vec<Hex>,
    },
    Header {
        header: Hex,
    },
    /// An `op` of a later release.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    Ok(Value),
    Refused(String),
    Halted(Hex),
    Unsupported(bool),
}
