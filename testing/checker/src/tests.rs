//! The checker against the worked example in section 11 of the specification. That each rule fires
//! is shown by falsifying the records of real runs: see `README.md`.

use rootbook_workload::{Batch, Books, Kind};

use crate::model::Model;
use crate::record::Setup;
use crate::spec::{self, Claim, Hash, Query};
use crate::tree::{Leaf, Tree};

const UNIT: u128 = 10u128.pow(18);
const ENTRIES: [(&str, &str, u128); 4] = [
    ("1001", "BTC", UNIT / 2),
    ("1001", "USDT", 125_075 * UNIT / 100),
    ("1002", "BTC", 2 * UNIT),
    ("1003", "BTC", 0),
];
const ROOT_0: &str = "fda7e7d10d6f8b6d15083b50ad430be3648ee4074514e6b5751dacd195c33cfd";
const ROOT_1: &str = "fffeee34edf4dfacf0de6978ab4cc11c2f4be88d6bac103d0f84336206e95d55";
const PROOF: &str = "\
    52425001030184b545b53cb97d0773acd426b07f77220157ea805cc5fe962c5f69ee30a4abc50301\
    1c2a4a6dd1e9da75719f758e28891145a9bf6254246b31d16b034dbd3c5007b502ea89d5867dbd22\
    459322df6bc2d4ed9c4f3c0aedd43af9ef7cb7bb68694be2dfb64d93e6abfc698056ac4e2748c9db\
    1a7eb5791a38cb1e1b6348f7ff52f4ad1b";

fn tag(entry: usize) -> Hash {
    let (secret, (account, asset, _)) = (std::array::from_fn(|at| at as u8), ENTRIES[entry]);
    spec::tag(&spec::nonce(&spec::proof_key(&secret, account), asset), asset, account)
}

fn query(entry: usize) -> Query {
    Query(vec![(tag(entry), ENTRIES[entry].1)])
}

/// Slots 0 to 2 have balances, and slot 3 has none.
fn model() -> Model {
    let setup = Setup {
        began_ms: 0,
        books: Books::new(3, 1),
        secret: [1; 32],
        trust: String::new(),
        window: 1,
        is_simulated: false,
        reads_archives: false,
        takes_copies: false,
    };
    Model::at_genesis(&setup, 2)
}

#[test]
fn the_tree_gives_both_roots_and_can_go_back() {
    let mut tree = Tree::default();
    let mut set = |entry: usize, amount| {
        tree.apply(&[Leaf::new(&Claim::new(&tag(entry), amount, ENTRIES[entry].1))], 0);
        hex::encode(tree.hash)
    };
    let roots: Vec<_> = (0..ENTRIES.len()).map(|entry| set(entry, ENTRIES[entry].2)).collect();
    assert_eq!(roots[3], ROOT_0);
    assert_eq!(set(0, 0), ROOT_1);
    assert_eq!(set(0, ENTRIES[0].2), ROOT_0);
}

#[test]
fn the_model_can_undo_a_batch() {
    let mut model = model();
    let (root, totals) = (model.tree.hash, model.totals_by_asset());
    let batch = Batch { kind: Kind::Balances, rows: vec![(0, 0), (3, 9)] };
    let undo = model.write(&model.net(&batch).unwrap());
    assert_ne!(model.tree.hash, root);
    model.write(&undo);
    assert_eq!((model.tree.hash, model.totals_by_asset()), (root, totals));
}

#[test]
fn only_a_net_overdraft_counts_and_it_names_the_first_debit() {
    let net = |rows| model().net(&Batch { kind: Kind::Changes, rows });
    assert_eq!(net(vec![(3, -5), (3, 7)]), Ok(vec![(3, 2)]));
    assert_eq!(net(vec![(0, -1), (3, 7), (3, -5), (3, -5)]), Err(2));
}

#[test]
fn an_answer_verifies_only_with_its_own_balance_root_and_proof() {
    let proof = hex::decode(PROOF).unwrap();
    let answer = |amount: u128| {
        let (root, length) = (hex::decode(ROOT_0).unwrap(), (proof.len() as u32).to_be_bytes());
        let (flag_and_count, amount) = ([0, 0, 0, 0, 1], amount.to_be_bytes());
        [&b"RBR\x01"[..], &[0; 8], &root, &flag_and_count, &amount, &length, &proof].concat()
    };
    let right = answer(UNIT / 2);
    assert!(query(0).verify(&right).is_ok());
    assert!(query(0).verify(&answer(0)).is_err());
    assert!(query(2).verify(&right).is_err());
    // The batch number and `stale` are in no hash. They are held against the chain and the clock.
    let (batch_bits, stale_bit) = (4 * 8..12 * 8, 44 * 8);
    for bit in (0..right.len() * 8).filter(|bit| !batch_bits.contains(bit) && *bit != stale_bit) {
        let mut wrong = right.clone();
        wrong[bit / 8] ^= 1 << (bit % 8);
        assert!(query(0).verify(&wrong).is_err(), "bit {bit}");
    }
}
