//! What the thief of a retired ledger key can sign, and what an ordinary change of key must keep.

use rootbook_model::{LEDGER_SEEDS, Model, SECRET, key};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use serde_json::{Value, json};

use super::receipts::{Scene, credential, request};
use crate::delivery::{Delivery, accepted};
use crate::{Case, Expected, Request};

const RETIRED: u8 = LEDGER_SEEDS[0];
const CURRENT: u8 = LEDGER_SEEDS[2];
const THIEF: u8 = 0x99;

pub fn cases() -> Vec<Case> {
    let mut cases = receipts();
    cases.extend([true, false].map(auditor_meets_a_handover));
    cases.extend([false, true].map(auditor_meets_a_handover_to_a_retired_key));
    cases.push(a_thiefs_chain_that_auditors_followed());
    cases
}

/// They cosigned it before the key was retired, and could not know.
fn a_thiefs_chain_that_auditors_followed() -> Case {
    let (scene, thief) = (Scene::new(), key(THIEF).public());
    let receipt = scene.receipt(&credential("1001", SECRET, RETIRED), "BTC");
    let handover = Header { next_key: thief, ..scene.handover.header };
    let header = Header {
        key_id: thief.id(),
        next_key: thief,
        previous: handover.hash(),
        ..scene.head.header
    };
    let cosign_again = |one: Cosignature| {
        let auditor = (0..=u8::MAX).map(key).find(|it| it.public() == one.auditor);
        let auditor = auditor.expect("each auditor's key is from a seed");
        Cosignature::new(&header, one.form, one.slices, one.since, &auditor)
    };
    let cosignatures: Vec<Cosignature> =
        serde_json::from_value(receipt["cosignatures"].clone()).expect("a receipt has them");
    let stolen = json!({"key": key(RETIRED).public(), "last_batch": 1, "certifies": false});
    let keys = json!([stolen, {"key": key(CURRENT).public()}]);
    let edits = [
        ("/trust/ledger_keys", keys),
        ("/receipt/handovers", json!([handover.sign(&key(RETIRED))])),
        ("/receipt/header", json!(header.sign(&key(THIEF)))),
        (
            "/receipt/cosignatures",
            json!(Vec::from_iter(cosignatures.into_iter().map(cosign_again))),
        ),
    ];
    let name = "stolen key: the thief's own header, cosigned before the key was retired";
    Case::single(name, request(&receipt, &edits), Expected::Refused)
}

#[rustfmt::skip]
fn receipts() -> Vec<Case> {
    let scene = Scene::new();
    let with_old_key = |old: Value| ("/trust/ledger_keys", json!([old, {"key": key(CURRENT).public()}]));
    let old = key(RETIRED).public();
    let retired = || with_old_key(json!({"key": old, "last_batch": 1}));
    let stolen = || with_old_key(json!({"key": old, "last_batch": 1, "certifies": false}));
    let no_successor = || ("/trust/ledger_keys", json!([{"key": old, "last_batch": 1}]));
    let no_auditors = || [("/trust/require", json!([])), ("/receipt/cosignatures", json!([]))];

    let to_thief = |batch| {
        Header { batch, next_key: key(THIEF).public(), ..scene.handover.header }.sign(&key(RETIRED))
    };
    let handovers = |list: &[SignedHeader]| ("/receipt/handovers", json!(list));
    let thiefs_header = || {
        let thief = key(THIEF).public();
        let header = Header { key_id: thief.id(), next_key: thief, ..scene.head.header };
        ("/receipt/header", json!(header.sign(&key(THIEF))))
    };

    let certifier = || ("/trust/ledger_keys", json!([{"key": old}, LedgerKey::certifying(key(THIEF).public())]));
    let certifiers_header = |batch| {
        let header = Header { batch, key_id: key(THIEF).public().id(), ..scene.head.header };
        let edits = [certifier(), ("/receipt/header", json!(header.sign(&key(THIEF)))), ("/receipt/batch", json!(batch))];
        [edits.as_slice(), &no_auditors()].concat()
    };

    let present = &scene.receipt(&credential("1001", SECRET, RETIRED), "BTC");
    let absent = &scene.receipt(&credential("1001", SECRET, RETIRED), "ETH");
    let renewed = &scene.receipt(&credential("1001", SECRET, CURRENT), "ETH");
    // The account does hold this asset, under its true proof key.
    let false_by_retired = &scene.receipt(&credential("1001", Secret::ZERO, RETIRED), "BTC");
    let false_by_thief = &scene.receipt(&credential("1001", Secret::ZERO, THIEF), "BTC");

    let mut cases = Vec::new();
    let mut holds = |name: &str, receipt: &Value, edits: &[(&str, Value)]| {
        let expect = Expected::Ok(json!({
            "account": receipt["account"], "asset": receipt["asset"], "balance": receipt["balance"],
            "batch": receipt["batch"], "root": receipt["root"], "cosigners": 2,
        }));
        cases.push(Case::single(format!("retired key: {name}"), request(receipt, edits), expect));
    };
    holds("its certificate, after an ordinary change", absent, &[retired()]);
    holds("its certificate, with certifies spelt out", absent, &[with_old_key(json!({"key": old, "last_batch": 1, "certifies": true}))]);
    holds("a balance, once it is stolen", present, &[stolen()]);
    holds("the same proof key certified again, once it is stolen", renewed, &[stolen()]);
    holds("its handover to the signer of a cosigned header", renewed, &[no_successor()]);
    holds("one that only certifies", &scene.receipt(&credential("1001", SECRET, THIEF), "ETH"), &[certifier()]);
    holds("a thief's handover changes nothing", present, &[retired(), handovers(&[to_thief(BatchNumber::GENESIS), scene.handover])]);

    let mut fails = |name: &str, receipt: &Value, edits: &[(&str, Value)]| {
        cases.push(Case::single(format!("stolen key: {name}"), request(receipt, edits), Expected::Refused));
    };
    fails("a false absence that it certifies", false_by_retired, &[stolen()]);
    fails("a true absence that it certifies", absent, &[stolen()]);
    fails("a false absence through a backdated handover", false_by_thief, &[retired(), handovers(&[to_thief(BatchNumber::GENESIS), scene.handover])]);
    fails("a false absence through a handover at its last batch", false_by_thief, &[stolen(), handovers(&[to_thief(BatchNumber(1))])]);
    fails("a false absence beside the true handover", false_by_thief, &[no_successor(), handovers(&[to_thief(BatchNumber::GENESIS), scene.handover])]);
    fails("the thief's own header, where no auditor is required", present, &[[retired(), handovers(&[to_thief(BatchNumber(1))]), thiefs_header()].as_slice(), &no_auditors()].concat());
    fails("its handover to the signer of a header with no cosigner", present, &[[no_successor()].as_slice(), &no_auditors()].concat());
    fails("a header past its last batch, though a key in use hands over to it", present, &[("/trust/ledger_keys", json!([{"key": old}, {"key": key(CURRENT).public(), "last_batch": 1}]))]);
    fails("a header by a key that only certifies", present, &certifiers_header(BatchNumber(2)));
    fails("a genesis by a key that only certifies", present, &certifiers_header(BatchNumber::GENESIS));
    fails("certifies is false with no last batch", present, &[with_old_key(json!({"key": old, "certifies": false}))]);
    fails("certifies is null", present, &[with_old_key(json!({"key": old, "last_batch": 1, "certifies": null}))]);
    cases
}

/// Batch 1 is a handover by a retired key, and the key that it names signs batch 2.
fn auditor_meets_a_handover(is_listed: bool) -> Case {
    let (form, mut model) = (Form::Blind, Model::new(0));
    let genesis = model.commit(&[]);
    let mut start = Delivery::of(&genesis, form)
        .into_start(form, accepted(&genesis, form, BatchNumber::GENESIS));
    if let Request::Start { trust, .. } = &mut start.request {
        trust.ledger_keys[0].last_batch = Some(BatchNumber(1));
        trust.ledger_keys.push(LedgerKey::new(key(CURRENT).public()));
    }
    model.next_signer = if is_listed { CURRENT } else { THIEF };
    let mut steps = vec![start];
    for draft in [model.commit(&[]), model.commit(&[])] {
        steps.push(Delivery::of(&draft, form).into_batch(accepted(
            &draft,
            form,
            BatchNumber::GENESIS,
        )));
    }
    if is_listed {
        return Case { name: "retired key: an auditor crosses its true handover".into(), steps };
    }
    steps[2].expect = Expected::Refused;
    Case { name: "stolen key: an auditor does not follow the thief's key".into(), steps }
}

/// Batch 1 hands over to another key, which the trust file retires after batch 2. Being named by
/// the chain must not bring it back.
fn auditor_meets_a_handover_to_a_retired_key(is_from_a_retired_key: bool) -> Case {
    let (form, mut model) = (Form::Blind, Model::new(0));
    let genesis = model.commit(&[]);
    let mut start = Delivery::of(&genesis, form)
        .into_start(form, accepted(&genesis, form, BatchNumber::GENESIS));
    model.next_signer = LEDGER_SEEDS[1];
    if let Request::Start { trust, .. } = &mut start.request {
        trust.ledger_keys[0].last_batch = is_from_a_retired_key.then_some(BatchNumber(1));
        trust.ledger_keys[1].last_batch = Some(BatchNumber(2));
    }
    let mut steps = vec![start];
    for draft in [(); 3].map(|()| model.commit(&[])) {
        steps.push(Delivery::of(&draft, form).into_batch(accepted(
            &draft,
            form,
            BatchNumber::GENESIS,
        )));
    }
    steps[3].expect = Expected::Refused;
    let from = if is_from_a_retired_key { "a retired key" } else { "a key in use" };
    let name = format!("stolen key: a batch past its last, though {from} hands over to it");
    Case { name, steps }
}
