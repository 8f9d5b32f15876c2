//! Receipts for several assets of one account.

use rootbook_model::{LEDGER_SEEDS, SECRET, Write};
use rootbook_protocol::*;
use serde_json::{Value, json};

use super::receipts::{Scene, credential, edited};
use crate::{Case, Expected, Request};

fn request(receipt: &Value, edits: &[(&str, Value)]) -> Request {
    let (trust, receipt) = edited(receipt, edits);
    Request::JointReceipt { trust, receipt }
}

#[rustfmt::skip]
pub fn cases() -> Vec<Case> {
    let rows = [("1001", "BTC", 1), ("1001", "ETH", 2), ("1001", "SOL", 3), ("1002", "BTC", 1), ("1002", "ETH", 2)];
    let scene = Scene::holding(&rows.map(|(account, asset, coins)| Write::row(account, asset, coins * Amount::ONE.0)));
    let owner = credential("1001", SECRET, LEDGER_SEEDS[0]);
    let ask = |credential: &Credential, assets: &[&str]| json!(scene.joint_receipt(credential, assets));
    let (present, mixed) = (&ask(&owner, &["BTC", "ETH"]), &ask(&owner, &["BTC", "XRP"]));
    let (single, wider) = (&ask(&owner, &["BTC"]), &ask(&owner, &["BTC", "ETH", "SOL"]));
    let repeated = &ask(&owner, &["ETH", "BTC", "ETH"]);

    let mut cases = Vec::new();
    let mut holds = |name: &str, receipt: &Value, balances: &[(&str, Option<&str>)]| {
        let entries = balances.iter().map(|(asset, balance)| json!({"asset": asset, "balance": balance}));
        let expect = Expected::Ok(json!({
            "account": "1001", "entries": Value::from_iter(entries),
            "batch": receipt["batch"], "root": receipt["root"], "cosigners": 2,
        }));
        cases.push(Case::single(format!("joint receipt: {name}"), request(receipt, &[]), expect));
    };
    let (btc, eth) = (("BTC", Some("1")), ("ETH", Some("2")));
    holds("one entry", single, &[btc]);
    holds("two balances", present, &[btc, eth]);
    holds("the other order", &ask(&owner, &["ETH", "BTC"]), &[eth, btc]);
    holds("an entry twice", repeated, &[eth, btc, eth]);
    holds("a balance and an absence", mixed, &[btc, ("XRP", None)]);
    holds("two absences", &ask(&owner, &["XRP", "ADA"]), &[("XRP", None), ("ADA", None)]);

    let mut fails = |name: &str, receipt: &Value, edits: &[(&str, Value)]| {
        cases.push(Case::single(format!("bad joint receipt: {name}"), request(receipt, edits), Expected::Refused));
    };
    let with_key = [
        ("/receipt/reveals_proof_key", json!(true)),
        ("/receipt/proof_key", mixed["proof_key"].clone()), ("/receipt/certificate", mixed["certificate"].clone()),
    ];
    let without_key = [
        ("/receipt/reveals_proof_key", json!(false)),
        ("/receipt/proof_key", json!("gone")), ("/receipt/certificate", json!("gone")),
    ];
    fails("no entries", present, &[("/receipt/entries", json!([]))]);
    fails("another balance in the last entry", present, &[("/receipt/entries/1/balance", json!("3"))]);
    fails("balances swapped", present, &[("/receipt/entries/0/balance", json!("2")), ("/receipt/entries/1/balance", json!("1"))]);
    fails("an entry twice, with two balances", repeated, &[("/receipt/entries/2/balance", json!("3"))]);
    fails("another account with the same balances", present, &[("/receipt/account", json!("1002"))]);
    fails("a proof for more than its entries", wider, &[("/receipt/entries", single["entries"].clone())]);
    fails("a proof for fewer than its entries", single, &[("/receipt/entries", wider["entries"].clone())]);
    fails("an unknown field in an entry", present, &[("/receipt/entries/0/note", json!("paid in full"))]);
    fails("an asset beside the entries", present, &[("/receipt/asset", json!("BTC"))]);
    fails("an absence with no balance field", mixed, &[("/receipt/entries/1/balance", json!("gone"))]);
    fails("an absence with no proof key", mixed, &without_key);
    fails("an absence as a balance of zero", mixed, &[&without_key[..], &[("/receipt/entries/1/balance", json!("0"))]].concat());
    fails("balances that carry the proof key", present, &with_key);
    fails("a present entry called absent", present, &[&with_key[..], &[("/receipt/entries/1/balance", Value::Null)]].concat());
    fails("a made-up nonce beside a true one", &json!(hiding_a_balance(&scene, &owner)), &[]);
    fails("too few cosigners", present, &[("/receipt/cosignatures", json!([present["cosignatures"][0]]))]);
    cases
}

/// Its proof is sound: the made-up nonce leads to a path that is indeed empty.
fn hiding_a_balance(scene: &Scene, owner: &Credential) -> JointReceipt {
    let mut receipt = scene.joint_receipt(owner, &["XRP", "BTC"]);
    receipt.entries[1] = Claim { balance: None, nonce: Nonce::ZERO, ..receipt.entries[1] };
    let path = |claim: &Claim| claim.nonce.tag(owner.account(), &claim.asset).path();
    receipt.proof = scene.model.prove(&Vec::from_iter(receipt.entries.iter().map(path)));
    receipt
}
