use ics23::{
    CommitmentProof, ExistenceProof, HashOp, HostFunctionsManager, InnerOp, commitment_proof,
};
use rootbook_conformance::vectors::SUITES;
use rootbook_model::{Model, Write};

/// A released case never changes. To add cases, run this with `WRITE_VECTORS=1` and check that
/// the diff only adds lines.
#[test]
fn the_released_vectors_are_what_the_code_makes() {
    for suite in SUITES {
        let line = |case| serde_json::to_string(&case).unwrap() + "\n";
        let built: String = (suite.build)().into_iter().map(line).collect();
        if std::env::var_os("WRITE_VECTORS").is_some() {
            std::fs::write(format!("../../conformance/v1/{}", suite.file), built).unwrap();
        } else {
            assert!(built == suite.released, "{} differs", suite.file);
        }
    }
}

#[test]
fn ics23_accepts_our_inclusion_proofs() {
    let mut model = Model::new(0);
    let writes: Vec<_> = (1..300).map(|account| Write::row(account, "BTC", account)).collect();
    let root = model.commit(&writes).header.post_root.0.to_vec();
    let spec = ics23::smt_spec();
    for (path, entry) in &model.entries {
        let step = |(depth, sibling): (usize, &rootbook_protocol::Hash)| {
            let (left, right) = if path.goes_right(depth) {
                (&sibling.0[..], &[][..])
            } else {
                (&[][..], &sibling.0[..])
            };
            InnerOp {
                hash: HashOp::Sha256.into(),
                prefix: [&[1], left].concat(),
                suffix: right.to_vec(),
            }
        };
        let key = entry.open.tag.0.to_vec();
        let value = |units: u128| [&key[..16], &units.to_be_bytes(), b"BTC"].concat();
        let accepts = |value: Vec<u8>| {
            let path = model.walk(path).siblings.iter().enumerate().rev().map(step).collect();
            let exists = ExistenceProof {
                key: key.clone(),
                value: value.clone(),
                leaf: spec.leaf_spec.clone(),
                path,
            };
            let proof = CommitmentProof { proof: Some(commitment_proof::Proof::Exist(exists)) };
            ics23::verify_membership::<HostFunctionsManager>(&proof, &spec, &root, &key, &value)
        };
        assert!(accepts(value(entry.open.amount.0)));
        assert!(!accepts(value(entry.open.amount.0 + 1)));
    }
}
