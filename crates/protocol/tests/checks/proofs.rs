//! Every tree over a few clustered paths, and every way to tamper with their proofs.

use rootbook_protocol::*;

use crate::ledger::walk;

/// Six sorted paths that part at depths `shared` to `shared + 2`.
pub fn cluster(shared: usize) -> Vec<Path> {
    let path = |bits: u8| {
        let turns = (0..3).filter(|turn| bits & (4 >> turn) != 0);
        turns.fold(Path::ZERO, |path, turn| path.turned(shared + turn))
    };
    [0b000, 0b010, 0b011, 0b100, 0b101, 0b111].map(path).to_vec()
}

pub fn subset(paths: &[Path], mask: usize, value: u8) -> Vec<Leaf> {
    let chosen = paths.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
    chosen.map(|(_, &path)| Leaf { path, value_hash: ValueHash([value; 32]) }).collect()
}

fn prove(leaves: &[Leaf], paths: &[Path]) -> Proof {
    Proof::join(&paths.iter().map(|path| (*path, walk(leaves, path, 0))).collect::<Vec<_>>())
}

#[test]
fn every_set_of_paths_is_proved_in_every_small_tree() {
    for (shared, step) in [(0, 1), (7, 1), (253, 9)] {
        let paths = cluster(shared);
        for held in 0..64 {
            let leaves = subset(&paths, held, 1);
            let root = Subtree::of(&leaves, 0).root();
            for mask in (1..64).step_by(step) {
                let asked: Vec<_> =
                    subset(&paths, mask, 1).iter().rev().map(|leaf| leaf.path).collect();
                let value =
                    |path| leaves.iter().find(|leaf| leaf.path == path).map(|leaf| leaf.value_hash);
                let expected: Vec<_> = asked.iter().copied().map(value).collect();
                assert_eq!(prove(&leaves, &asked).verify(&root, &asked), Ok(expected));
                let walks = asked.iter().map(|path| (*path, walk(&leaves, path, 0))).collect();
                assert_eq!(prove(&leaves, &asked).split(&root, &asked), Ok(walks));
            }
        }
    }
}

#[test]
fn the_top_tree_gives_the_same_root_and_walks_as_one_tree() {
    for (shared, bits) in (0..4).flat_map(|shared| [0, 1, 2, 3, 8].map(|bits| (shared, bits))) {
        let (paths, slicing) = (cluster(shared), Slicing::new(bits).unwrap());
        for held in 0..64 {
            let leaves = subset(&paths, held, 1);
            let in_slice = |slice| -> Vec<_> {
                leaves
                    .iter()
                    .copied()
                    .filter(|leaf| slicing.slice_of(&leaf.path) == slice)
                    .collect()
            };
            let subtrees = (0..slicing.count()).map(|s| Subtree::of(&in_slice(s), slicing.bits()));
            let top_tree = TopTree::new(slicing, subtrees);
            assert_eq!(top_tree.root(), Subtree::of(&leaves, 0).root());
            for path in paths.iter().chain([&Path([0xFF; 32])]) {
                let proved = top_tree.path_to_prove(path);
                let within = walk(&in_slice(slicing.slice_of(&proved)), &proved, slicing.bits());
                let whole = top_tree.extend(path, within);
                assert_eq!(whole, walk(&leaves, path, 0));
                assert_eq!(whole.hash(path, 0).0, top_tree.root().0);
            }
        }
    }
}

#[test]
fn no_flipped_cut_or_extended_proof_is_accepted() {
    let paths = cluster(2);
    let leaves = subset(&paths, 0b101011, 1);
    let root = Subtree::of(&leaves, 0).root();
    for asked in paths.chunks(1).chain(paths.chunks(3)) {
        let proof = prove(&leaves, asked).0;
        let flipped = (0..proof.len() * 8).map(|bit| {
            let mut bytes = proof.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let cut = (0..proof.len()).map(|length| proof[..length].to_vec());
        let extended = (0..4).map(|byte| [&proof[..], &[byte]].concat());
        for bytes in flipped.chain(cut).chain(extended) {
            assert!(Proof(bytes).verify(&root, asked).is_err());
        }
    }
}

/// The forgeries that broke ICS23: each claims that a present path is absent.
#[test]
fn a_present_path_cannot_be_shown_absent() {
    let paths = cluster(1);
    let leaves = subset(&paths, 0b011111, 1);
    let root = Subtree::of(&leaves, 0).root();
    for target in &paths[..5] {
        let honest = walk(&leaves, target, 0);
        let mut forged: Vec<_> = paths.iter().map(|other| prove(&leaves, &[*other])).collect();
        for depth in 0..=honest.siblings.len() {
            let (above, below) = honest.siblings.split_at(depth);
            let node = PathProof { siblings: below.to_vec(), end: honest.end }.hash(target, depth);
            let posing = Leaf { path: target.turned(255), value_hash: ValueHash(node.0) };
            for end in [None, Some(posing)] {
                forged.push(Proof::join(&[(*target, PathProof { siblings: above.to_vec(), end })]));
            }
        }
        forged.push(Proof([b"RBP\x01\x01", &root.0[..]].concat()));
        for proof in forged {
            assert_ne!(proof.verify(&root, &[*target]), Ok(vec![None]));
        }
    }
}

#[test]
fn a_proof_that_shows_more_than_was_asked_is_refused() {
    let paths = cluster(0);
    let leaves = subset(&paths, 0b111111, 1);
    let root = Subtree::of(&leaves, 0).root();
    assert!(prove(&leaves, &paths[..2]).verify(&root, &paths[..1]).is_err());
    let endless = Proof([&b"RBP\x01"[..], &[3; 100_000]].concat());
    assert!(endless.verify(&root, &[Path::ZERO]).is_err());
}
