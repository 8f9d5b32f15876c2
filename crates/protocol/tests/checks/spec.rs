//! Every value in the spec's worked example is what this crate computes.

use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

use crate::ledger::{ID, Ledger, asset, key};

fn worked_example() -> Vec<(&'static str, String)> {
    let mut ledger = Ledger::example(1);
    let credential = ledger.credential("1001");
    let nonce = credential.proof_key.nonce(&asset("BTC"));
    let tag = nonce.tag(credential.account(), &asset("BTC"));
    let leaf = ledger.entries[&tag.path()].blind;
    let issued_ms = ledger.head.header().time_ms;
    let token = Token::issue(&ledger.secret, &ID, issued_ms, credential.account(), &[asset("BTC")]);
    let mut values = vec![
        ("proof_key", credential.proof_key.to_hex()),
        ("nonce", nonce.to_hex()),
        ("tag", tag.to_hex()),
        ("path", leaf.path.to_hex()),
        ("value_hash", leaf.value_hash.to_hex()),
        ("leaf", leaf.hash().to_hex()),
        ("root 0", ledger.head.header().post_root.to_hex()),
        ("ledger key", key(ledger.signer).public().to_hex()),
        ("asset list", hex::encode(ledger.assets.encode())),
        ("totals 0/0", hex::encode(ledger.totals(0).encode())),
        ("blinder 0/0", ledger.secret.blinder(&ID, BatchNumber(0), 0).to_hex()),
        ("published 0", hex::encode(ledger.head.encode())),
        ("header hash 0", ledger.head.header().hash().to_hex()),
        ("cosignature", ledger.cosign(1, Form::Open, "0-1").to_string()),
        ("proof", hex::encode(ledger.receipt("1001", "BTC").proof.0)),
        ("credential", credential.to_string()),
        ("token", token.to_string()),
    ];
    let records = ledger.records(&[("1001", "BTC", "0")]);
    let [open, blind] = ledger.commit(&records).remove(ledger.slicing.slice_of(&leaf.path));
    values.push(("open slice", hex::encode(open)));
    values.push(("blind slice", hex::encode(blind)));
    values.push(("root 1", ledger.head.header().post_root.to_hex()));
    values
}

#[test]
fn the_designs_example_has_its_tag_and_root() {
    let values = worked_example();
    assert_eq!(values[2].1, "8dfe37b64411a025aa92f414b9ba63c275ab9266a74c4f463e13c0382b65f7fe");
    assert_eq!(values[6].1, "fda7e7d10d6f8b6d15083b50ad430be3648ee4074514e6b5751dacd195c33cfd");
}

#[test]
fn the_spec_shows_what_the_code_computes() {
    let spec = std::fs::read_to_string("../../docs/spec.md").unwrap_or_default();
    let squeeze = |text: &str| text.split_whitespace().collect::<String>();
    let spec = squeeze(&spec);
    let lines = worked_example().into_iter().map(|(name, value)| format!("{name} = {value}"));
    let missing: Vec<_> = lines.filter(|line| !spec.contains(&squeeze(line))).collect();
    assert!(missing.is_empty(), "the spec lacks:\n{}", missing.join("\n"));
}
