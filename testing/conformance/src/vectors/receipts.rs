//! Receipts and trust files.

use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, SECRET, Write, key, trust};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use serde_json::{Value, json};

use crate::{Case, Expected, Request};

/// A ledger at batch 2. Batch 1 hands over to a key that the trust file lacks.
pub(super) struct Scene {
    pub model: Model,
    pub handover: SignedHeader,
    pub head: SignedHeader,
}

impl Scene {
    pub fn new() -> Self {
        let half = Amount::ONE.0 / 2;
        Self::holding(&["1001", "1002", "Zoë"].map(|account| Write::row(account, "BTC", half)))
    }

    pub fn holding(genesis: &[Write]) -> Self {
        let mut model = Model::new(2);
        model.commit(genesis);
        model.next_signer = LEDGER_SEEDS[2];
        let handover = model.commit(&[]).sign().signed;
        Self { head: model.commit(&[]).sign().signed, model, handover }
    }

    fn cosign(&self, auditor: u8, form: Form, slices: &str) -> Cosignature {
        let slices = slices.parse().expect("it is a range");
        Cosignature::new(&self.head.header, form, slices, BatchNumber(1), &key(auditor))
    }

    pub fn receipt(&self, credential: &Credential, asset: &str) -> Value {
        let joint = self.joint_receipt(credential, &[asset]);
        json!(joint.separate().expect("the model's proofs are sound")[0])
    }

    pub fn joint_receipt(&self, credential: &Credential, assets: &[&str]) -> JointReceipt {
        let assets: Vec<Asset> =
            assets.iter().map(|name| name.parse().expect("it is an asset")).collect();
        let path =
            |asset| credential.proof_key.nonce(asset).tag(credential.account(), asset).path();
        let answer = self.model.answer(&Vec::from_iter(assets.iter().map(path)));
        let cosignatures =
            vec![self.cosign(1, Form::Open, "0-3"), self.cosign(2, Form::Blind, "0-3")];
        let attested = Attested { header: self.head, handovers: vec![self.handover], cosignatures };
        JointReceipt::new(credential, &assets, answer, attested)
    }
}

pub(super) fn credential(account: &str, secret: Secret, signer: u8) -> Credential {
    Credential::issue(LEDGER, &secret, account.parse().expect("it is an account"), &key(signer))
}

pub(super) fn request(receipt: &Value, edits: &[(&str, Value)]) -> Request {
    let (trust, receipt) = edited(receipt, edits);
    Request::Receipt { trust, receipt }
}

/// A trust file and a receipt, with edits at JSON pointers. The string "gone" removes a field.
pub(super) fn edited(receipt: &Value, edits: &[(&str, Value)]) -> (Value, Value) {
    let mut both = json!({"trust": trust(), "receipt": receipt});
    for (pointer, value) in edits {
        let (parent, field) = pointer.rsplit_once('/').expect("a pointer has a slash");
        let parent = both.pointer_mut(parent).and_then(Value::as_object_mut).expect("it exists");
        if value == "gone" {
            parent.remove(field)
        } else {
            parent.insert(field.into(), value.clone())
        };
    }
    (both["trust"].take(), both["receipt"].take())
}

#[rustfmt::skip]
pub fn cases() -> Vec<Case> {
    use Form::{Blind, Open};
    let scene = Scene::new();
    let owner = credential("1001", SECRET, LEDGER_SEEDS[0]);
    let (present, absent) = (&scene.receipt(&owner, "BTC"), &scene.receipt(&owner, "ETH"));
    let accented = &scene.receipt(&credential("Zoë", SECRET, LEDGER_SEEDS[0]), "BTC");
    let by_new_key = &scene.receipt(&credential("1001", SECRET, LEDGER_SEEDS[2]), "ETH");
    let self_certified = &scene.receipt(&credential("1001", Secret::ZERO, 0x99), "BTC");
    let made_up = &scene.receipt(&Credential { proof_key: ProofKey::ZERO, ..owner.clone() }, "BTC");
    let neighbour = credential("1002", SECRET, LEDGER_SEEDS[0]);
    let borrowed = &scene.receipt(&Credential { proof_key: neighbour.proof_key, ..owner.clone() }, "BTC");
    let cosigned = |by: &[(u8, Form, &str)]| {
        let all: Vec<_> = by.iter().map(|&(who, form, slices)| scene.cosign(who, form, slices)).collect();
        ("/receipt/cosignatures", json!(all))
    };
    let with_third = |third: Cosignature| {
        let all = [scene.cosign(1, Open, "0-3"), scene.cosign(2, Blind, "0-3"), third];
        ("/receipt/cosignatures", json!(all))
    };
    let for_handover = Cosignature::new(&scene.handover.header, Blind, scene.model.slicing.all(), BatchNumber::GENESIS, &key(3));
    let unsigned = |seed| Cosignature { signature: Signature([1; 64]), ..scene.cosign(seed, Blind, "0-3") };
    let forged_handover = SignedHeader { signature: scene.head.signature, ..scene.handover };
    let new_key_only = ("/trust/ledger_keys", json!([{"key": key(LEDGER_SEEDS[2]).public()}]));
    let regulators = ("/trust/require", json!([{"at_least": 1, "group": "regulators"}]));

    let mut cases = Vec::new();
    let mut holds = |name: &str, receipt: &Value, edits: &[(&str, Value)], cosigners: u32| {
        let expect = Expected::Ok(json!({
            "account": receipt["account"], "asset": receipt["asset"], "balance": receipt["balance"],
            "batch": receipt["batch"], "root": receipt["root"], "cosigners": cosigners,
        }));
        cases.push(Case::single(format!("receipt: {name}"), request(receipt, edits), expect));
    };
    holds("a balance", present, &[], 2);
    holds("an absence", absent, &[], 2);
    holds("an account beyond ASCII", accented, &[], 2);
    holds("a certificate by the key handed over to", by_new_key, &[], 2);
    holds("a certificate by a retired key", absent, &[("/trust/ledger_keys/0/last_batch", json!(1))], 2);
    holds("stale", present, &[("/receipt/stale", json!(true))], 2);
    holds("other spellings", present, &[
        ("/receipt/balance", json!("00.50")), ("/receipt/asset", json!("btc")), ("/receipt/proof_key", Value::Null),
        ("/receipt/nonce", json!(present["nonce"].as_str().map(str::to_uppercase))),
    ], 2);
    holds("a trust file newer than the handover", present, &[new_key_only], 2);
    holds("ranges that together cover all", present, &[cosigned(&[(1, Open, "0-3"), (2, Blind, "0-1"), (3, Blind, "2-3")])], 2);
    holds("one auditor's two ranges", present, &[cosigned(&[(1, Open, "0-0"), (1, Open, "1-3"), (2, Blind, "0-3"), (3, Blind, "0-3")])], 3);
    holds("a stranger is not counted", present, &[with_third(scene.cosign(9, Blind, "0-3"))], 2);
    holds("an auditor's last batch", present, &[("/trust/auditors/1/last_batch", json!(2))], 2);
    holds("a group's quorum", present, &[regulators.clone(), ("/trust/auditors/1/groups", json!(["regulators"]))], 2);

    let mut fails = |name: &str, receipt: &Value, edits: &[(&str, Value)]| {
        cases.push(Case::single(format!("bad receipt: {name}"), request(receipt, edits), Expected::Refused));
    };
    fails("another balance", present, &[("/receipt/balance", json!("0.500000000000000001"))]);
    fails("a balance as a number", present, &[("/receipt/balance", json!(0.5))]);
    fails("another account with the same balance", present, &[("/receipt/account", json!("1002"))]);
    fails("another asset", present, &[("/receipt/asset", json!("ETH"))]);
    fails("another batch", present, &[("/receipt/batch", json!(1))]);
    fails("another root", present, &[("/receipt/root", json!(Root::ZERO))]);
    fails("another version", present, &[("/receipt/version", json!(2))]);
    fails("an unknown field", present, &[("/receipt/note", json!("paid in full"))]);
    fails("a balance that carries the proof key", present, &[("/receipt/proof_key", json!(owner.proof_key))]);
    fails("a present entry called absent", present, &[
        ("/receipt/balance", Value::Null), ("/receipt/reveals_proof_key", json!(true)),
        ("/receipt/proof_key", absent["proof_key"].clone()), ("/receipt/certificate", absent["certificate"].clone()),
    ]);
    fails("an absence with no balance field", absent, &[("/receipt/balance", json!("gone"))]);
    fails("an absence with no certificate", absent, &[("/receipt/certificate", json!("gone"))]);
    fails("an absence that hides that it reveals the key", absent, &[("/receipt/reveals_proof_key", json!(false))]);
    fails("an absence as a balance of zero", absent, &[
        ("/receipt/balance", json!("0")), ("/receipt/reveals_proof_key", json!(false)),
        ("/receipt/proof_key", json!("gone")), ("/receipt/certificate", json!("gone")),
    ]);
    fails("a made-up proof key", made_up, &[]);
    fails("a made-up nonce", made_up, &[("/receipt/proof_key", json!(owner.proof_key))]);
    fails("a certificate by a stranger", self_certified, &[]);
    fails("another account's key and certificate", borrowed, &[("/receipt/certificate", json!(neighbour.certificate))]);
    fails("no handover", present, &[("/receipt/handovers", json!([]))]);
    fails("a forged handover", present, &[("/receipt/handovers", json!([forged_handover]))]);
    fails("a handover twice", present, &[("/receipt/handovers", json!([scene.handover, scene.handover]))]);
    fails("a plain header as a handover", present, &[("/receipt/handovers", json!([scene.handover, scene.head]))]);
    fails("a handover by a retired key", present, &[("/trust/ledger_keys/0/last_batch", json!(0))]);
    fails("another ledger", present, &[("/trust/ledger", json!(LedgerId::ZERO))]);
    fails("too few cosigners", present, &[cosigned(&[(1, Open, "0-3")])]);
    fails("one auditor twice", present, &[cosigned(&[(1, Open, "0-3"), (1, Blind, "0-3")])]);
    fails("two keys of one auditor", present, &[("/trust/auditors/1/name", json!("auditor-1"))]);
    fails("a slice left uncovered", present, &[cosigned(&[(1, Open, "0-3"), (2, Blind, "0-1"), (3, Blind, "3-3")])]);
    fails("a range past the last slice", present, &[cosigned(&[(1, Open, "0-3"), (2, Blind, "0-4")])]);
    fails("no open cosignature", present, &[cosigned(&[(1, Blind, "0-3"), (2, Blind, "0-3")])]);
    fails("a blind auditor claiming to be open", present, &[cosigned(&[(2, Open, "0-3"), (3, Open, "0-3")])]);
    fails("a retired auditor", present, &[("/trust/auditors/1/last_batch", json!(1))]);
    fails("nobody from the group", present, &[regulators]);
    fails("a forged cosignature beside enough", present, &[with_third(unsigned(3))]);
    fails("a stranger's forged cosignature", present, &[with_third(unsigned(9))]);
    fails("a cosignature for another header", present, &[with_third(for_handover)]);
    fails("a misspelt requirement", present, &[("/trust/require/0/grup", json!("regulators"))]);
    fails("one auditor key listed twice", present, &[("/trust/auditors/2/key", json!(key(2).public()))]);
    fails("a trust file of another version", present, &[("/trust/version", json!(2))]);
    cases
}
