//! Roots and proofs of small trees, and forged proofs.

use rootbook_model::{Model, Write};
use rootbook_protocol::{Form, Hash, Leaf, Path, PathProof, Proof, Root, ValueHash};

use crate::script::{Script, proof_step};
use crate::{Case, Expected, Hex, Request, Step};

/// The path that starts with `shared` zero bits, then `bits`.
pub fn path(shared: usize, bits: &str) -> Path {
    let turns = bits.bytes().enumerate().filter(|(_, bit)| *bit == b'1');
    turns.fold(Path::ZERO, |path, (offset, _)| path.turned(shared + offset))
}

pub fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    let trees: [(usize, &[&str]); 8] = [
        (0, &[]),
        (0, &["1"]),
        (0, &["0", "1"]),
        (0, &["100", "101"]),
        (0, &["000", "100", "101"]),
        (7, &["000", "010", "011", "111"]),
        (62, &["000", "010", "011", "111"]),
        (253, &["000", "110", "111"]),
    ];
    for (shared, held) in trees {
        let writes: Vec<_> =
            held.iter().map(|bits| Write::crafted(path(shared, bits), 1)).collect();
        let name = format!("tree: {held:?} after {shared} shared bits");
        let mut case = Script::new(Form::Blind, 0, vec![writes.clone()]).for_verifier(&name);
        let mut model = Model::new(0);
        let root = model.commit(&writes).header.post_root;
        let asked = ["111", "000", "101", "011", "000"].map(|bits| path(shared, bits));
        let sets = asked[..4].chunks(1).chain([&asked[..], &[Path([0xFF; 32])]]);
        case.steps.extend(sets.map(|paths| proof_step(&model, root, paths.to_vec())));
        cases.push(case);
    }
    cases.extend(forged());
    cases
}

fn forged() -> Vec<Case> {
    let mut model = Model::new(0);
    let held = ["000", "100", "101"].map(|bits| path(1, bits));
    let root = model.commit(&held.map(|path| Write::crafted(path, 1))).header.post_root;
    let (target, walk) = (held[1], model.walk(&held[1]));
    let honest = model.prove(&[target]).0;
    let refused = |root, proof| {
        let request = Request::Proof { root, paths: vec![target], proof: Hex(proof) };
        Step { request, expect: Expected::Refused }
    };
    let case = |name: &str, steps| Case { name: format!("forged proof: {name}"), steps };
    let against_root = |name, proofs: Vec<Vec<u8>>| {
        case(name, proofs.into_iter().map(|proof| refused(root, proof)).collect())
    };
    let encode = |walk: PathProof| Proof::join(&[(target, walk)]).0;
    // These hash to their root, so only the rules on shape refuse them.
    let misshapen = |name, siblings: &[Hash], end| {
        let walk = PathProof { siblings: siblings.to_vec(), end };
        case(name, vec![refused(Root(walk.hash(&target, 0).0), encode(walk))])
    };
    let flipped = (0..honest.len()).map(|byte| {
        let mut proof = honest.clone();
        proof[byte] ^= 1 << (byte % 8);
        proof
    });
    let ended_early = |end: fn(Path) -> Option<Leaf>| {
        let cut = |depth| PathProof { siblings: walk.siblings[..depth].to_vec(), end: end(target) };
        (0..=walk.siblings.len()).map(cut).map(encode).collect()
    };
    let posing = |path: Path| Some(Leaf { path: path.turned(255), value_hash: ValueHash([1; 32]) });
    let zeros_as_hash = [&honest[..honest.len() - 1], &[1], &[0; 32]].concat();
    let stray = Leaf { path: target.turned(0), value_hash: ValueHash([1; 32]) };
    let hidden_root = [&b"RBP\x01\x01"[..], &root.0].concat();
    let for_no_path = Request::Proof { root, paths: Vec::new(), proof: Hex(hidden_root.clone()) };
    vec![
        against_root("a bit flipped in each byte", flipped.collect()),
        against_root(
            "cut short",
            [0, 4, 5, honest.len() - 1].map(|end| honest[..end].to_vec()).into(),
        ),
        against_root("extended", vec![[&honest[..], &[0]].concat()]),
        against_root(
            "a neighbour's proof",
            vec![model.prove(&held[..1]).0, model.prove(&held[2..]).0],
        ),
        against_root("more shown than was asked", vec![model.prove(&held).0]),
        against_root("the root itself, hidden", vec![hidden_root]),
        against_root("ending early on an empty node", ended_early(|_| None)),
        against_root("ending early on a made-up leaf", ended_early(posing)),
        against_root("an empty node written as a hash", vec![zeros_as_hash]),
        against_root("endlessly deep", vec![[&b"RBP\x01"[..], &[3; 5000]].concat()]),
        misshapen("a leaf that was not lifted", &[Hash::EMPTY], walk.end),
        misshapen("two empty children", &[Hash::EMPTY], None),
        misshapen("a leaf off its own path", &[Hash([7; 32])], Some(stray)),
        case("for no path", vec![Step { request: for_no_path, expect: Expected::Refused }]),
    ]
}
