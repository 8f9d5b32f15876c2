//! JSON that says the right things in a shape that the spec does not allow, and ledger keys that
//! a lax reading of the trust file would let through.

use rootbook_model::{LEDGER_SEEDS, SECRET, key, trust};
use serde_json::{Value, json};

use super::receipts::{Scene, credential, edited, request};
use crate::{Case, Expected, Request};

/// The protocol crate's tests make the vectors of totals, since they also check why each one is refused.
pub(super) const TOTALS: &str = include_str!("../../../../conformance/v1/optional/totals.jsonl");

/// An object's values as a list, which some libraries read as the object.
fn listed(object: &Value, fields: &str) -> Value {
    fields.split(' ').map(|field| object[field].clone()).collect()
}

fn refused(name: &str, request: Request) -> Case {
    Case::single(format!("bad shape: {name}"), request, Expected::Refused)
}

#[rustfmt::skip]
pub fn cases() -> Vec<Case> {
    let scene = Scene::new();
    let receipt = &scene.receipt(&credential("1001", SECRET, LEDGER_SEEDS[0]), "BTC");
    let (trust, old, new) = (json!(trust()), key(LEDGER_SEEDS[0]).public(), key(LEDGER_SEEDS[2]).public());
    let keys = |keys: Value| request(receipt, &[("/trust/ledger_keys", keys)]);
    let with = |pointer, value| request(receipt, &[(pointer, value)]);
    let auditors = trust["auditors"].as_array().expect("it is a list");
    let receipt_fields = "version account asset balance batch root stale nonce reveals_proof_key \
                          proof_key certificate proof header handovers cosignatures";
    let requests = [
        ("a ledger key twice", keys(json!([{"key": old}, {"key": old}]))),
        ("a ledger key twice, first as retired", keys(json!([{"key": old, "last_batch": 0}, {"key": old}]))),
        ("a ledger key twice, then as stolen", keys(json!([{"key": old}, {"key": old, "last_batch": 1, "certifies": false}, {"key": new}]))),
        ("a ledger key twice, once in capitals", keys(json!([{"key": old}, {"key": old.to_string().to_uppercase()}]))),
        ("a ledger key as a list", keys(json!([[old]]))),
        ("a requirement as a list", with("/trust/require", json!([[2]]))),
        ("a requirement as a number", with("/trust/require", json!([2]))),
        ("requirements as an object", with("/trust/require", json!({}))),
        ("a count as a string", with("/trust/require/0/at_least", json!("2"))),
        ("a count as a boolean", with("/trust/require/0/at_least", json!(true))),
        ("open as a number", with("/trust/require/0/open", json!(0))),
        ("open as null", with("/trust/require/0/open", Value::Null)),
        ("auditors as lists", with("/trust/auditors", auditors.iter().map(|one| listed(one, "name key form")).collect())),
        ("a form as an object", with("/trust/auditors/0/form", json!({"open": null}))),
        ("a form in capitals", with("/trust/auditors/0/form", json!("OPEN"))),
        ("groups as a string", with("/trust/auditors/0/groups", json!("regulators"))),
        ("groups as null", with("/trust/auditors/0/groups", Value::Null)),
        ("a key as a list of bytes", keys(json!([{"key": old.0.to_vec()}]))),
        ("a trust file as a list", Request::Receipt { trust: listed(&trust, "version ledger ledger_keys auditors require"), receipt: receipt.clone() }),
        ("a receipt as a list", Request::Receipt { trust: trust.clone(), receipt: listed(receipt, receipt_fields) }),
        ("a version as a boolean", with("/receipt/version", json!(true))),
        ("a batch as a string", with("/receipt/batch", json!("2"))),
        ("an account as a number", with("/receipt/account", json!(1001))),
        ("stale as a number", with("/receipt/stale", json!(0))),
    ];
    let cases = requests.into_iter().map(|(name, request)| refused(name, request));
    cases.chain([a_key_that_only_its_id_confirms()]).collect()
}

/// A thief whose key had the id of the ledger's could sign a cosigned header again. No such key can
/// be made for a test, but a verifier sees the same when the header itself hands over: its
/// signer's id and signature fit, and the whole key in it is another.
fn a_key_that_only_its_id_confirms() -> Case {
    let mut scene = Scene::new();
    scene.model.next_signer = LEDGER_SEEDS[1];
    scene.head = scene.model.commit(&[]).sign().signed;
    assert!(scene.head.header.hands_over());
    let receipt = scene.receipt(&credential("1001", SECRET, LEDGER_SEEDS[2]), "ETH");
    let retired = json!([{"key": key(LEDGER_SEEDS[0]).public(), "last_batch": 1}]);
    Case::single(
        "stolen key: its handover to a key that no cosigned header holds whole".to_owned(),
        request(&receipt, &[("/trust/ledger_keys", retired)]),
        Expected::Refused,
    )
}

pub fn of_joint_receipts() -> Vec<Case> {
    let owner = credential("1001", SECRET, LEDGER_SEEDS[0]);
    let joint = json!(Scene::new().joint_receipt(&owner, &["BTC"]));
    let entries = json!([listed(&joint["entries"][0], "asset balance nonce")]);
    let (trust, receipt) = edited(&joint, &[("/receipt/entries", entries)]);
    vec![refused("an entry as a list", Request::JointReceipt { trust, receipt })]
}

pub fn of_totals() -> Vec<Case> {
    let is_opened = |step: &Value| {
        step["expect"]["ok"]["totals"][0].is_object()
            && step["request"]["statement"]["opening"].is_object()
    };
    let cases = TOTALS.lines().map(|line| line.parse::<Value>().expect("a vector is JSON"));
    let sound = cases.map(|case| case["steps"][0].clone()).find(is_opened).expect("one is opened");
    let case = |(name, pointer, fields)| {
        let [trust, mut statement] = ["trust", "statement"].map(|it| sound["request"][it].clone());
        let object = statement.pointer_mut(pointer).expect("it exists");
        *object = listed(object, fields);
        refused(name, Request::Totals { trust, statement })
    };
    let objects = [
        ("a total as a list", "/totals/0", "asset total"),
        ("an opening as a list", "/opening", "published assets slices"),
        ("an opened slice as a list", "/opening/slices/0", "blinder totals"),
    ];
    objects.map(case).into()
}
