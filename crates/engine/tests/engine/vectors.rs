//! Roots that were worked out elsewhere.

use rootbook_hash::Lanes;
use rootbook_protocol::{BlindRecord, OpenRecord, Path, Secret, ValueHash, sha256};

use crate::rig::*;

#[test]
fn the_worked_example_has_its_root() {
    let secret = Secret(std::array::from_fn(|i| i as u8));
    let entries = [("1001", "BTC", "0.5"), ("1001", "USDT", "1250.75"), ("1002", "BTC", "2")];
    let rows = entries.map(|(account, asset, _)| (account, asset.parse().unwrap()));
    let tags = Lanes::fastest().tags(&secret, &rows);
    assert_eq!(
        tags[0].to_hex(),
        "8dfe37b64411a025aa92f414b9ba63c275ab9266a74c4f463e13c0382b65f7fe"
    );
    let records = (0..3).map(|i| OpenRecord {
        tag: tags[i],
        asset: ASSETS.index_of(&rows[i].1).unwrap(),
        amount: entries[i].2.parse().unwrap(),
    });
    for slice_bits in 0..=8 {
        let root = Rig::new(&Setup::new(slice_bits, 12, 1), records.clone()).root();
        assert_eq!(
            root.to_hex(),
            "fda7e7d10d6f8b6d15083b50ad430be3648ee4074514e6b5751dacd195c33cfd"
        );
    }
}

#[test]
fn the_public_vectors_have_their_roots() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../shared/data/smt-vectors.json");
    let Ok(text) = std::fs::read_to_string(file) else {
        return eprintln!("skipped: {file} is missing");
    };
    let json: serde_json::Value = serde_json::from_str(&text).unwrap();
    let vectors = json["root_vectors"]["vectors"].as_array().unwrap();
    assert!(!vectors.is_empty());
    let bytes = |field: &serde_json::Value| hex::decode(field.as_str().unwrap_or("")).unwrap();
    for (vector, slice_bits) in vectors.iter().flat_map(|vector| [(vector, 0), (vector, 6)]) {
        let mut rig = Rig::<BlindRecord>::new(&Setup::new(slice_bits, 4, 1), []);
        for op in vector["ops"].as_array().unwrap() {
            // These vectors read an empty value as a delete.
            let value = Some(bytes(&op["value"])).filter(|value| !value.is_empty());
            let value_hash = value.map_or(ValueHash::ZERO, |value| ValueHash(sha256(&[&value])));
            rig.commit([BlindRecord {
                path: Path(bytes(&op["path"]).try_into().unwrap()),
                value_hash,
            }]);
        }
        assert_eq!(rig.root().to_hex(), vector["root"], "{}", vector["name"]);
    }
}
