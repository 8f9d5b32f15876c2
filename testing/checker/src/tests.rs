//! The checker against the worked example in section 11 of the specification. That it notices a
//! broken promise is shown by `crates/rootbook/tests/torture.rs` and `scripts/plant-bugs`.

use crate::books::Books;
use crate::record::Recipe;
use crate::{Batch, Entry, Hash, Inputs, Query, verify_answer};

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

struct Example(Hash);

fn example() -> Example {
    Example(std::array::from_fn(|at| at as u8))
}

impl Inputs for Example {
    fn secret(&self) -> &Hash {
        &self.0
    }

    fn entries(&self) -> Entry {
        ENTRIES.len() as Entry
    }

    fn account(&self, entry: Entry) -> String {
        ENTRIES[entry as usize].0.into()
    }

    fn asset(&self, entry: Entry) -> &str {
        ENTRIES[entry as usize].1
    }

    fn opening_balance(&self, entry: Entry) -> u128 {
        ENTRIES[entry as usize].2
    }

    fn batch(&self, _: &Recipe) -> Batch {
        Batch { gives_balances: true, rows: vec![(0, 0)] }
    }
}

#[test]
fn the_model_gives_both_roots_and_can_go_back() {
    let example = example();
    let mut books = Books::at_genesis(&example);
    assert_eq!(hex::encode(books.root()), ROOT_0);
    let batch = example.batch(&Recipe { seed: 0, rows: 1, overdraws: false });
    let undo = books.write(&books.judge(&batch).unwrap());
    assert_eq!(hex::encode(books.root()), ROOT_1);
    books.write(&undo);
    assert_eq!(hex::encode(books.root()), ROOT_0);
}

#[test]
fn only_a_net_overdraft_counts_and_it_names_the_first_debit() {
    let example = example();
    let judge = |rows| Books::at_genesis(&example).judge(&Batch { gives_balances: false, rows });
    assert_eq!(judge(vec![(3, -5), (3, 7)]), Ok(vec![(3, 2)]));
    assert_eq!(judge(vec![(0, -1), (3, 7), (3, -5), (3, -5)]), Err(2));
}

#[test]
fn an_answer_verifies_only_with_its_own_balance_root_and_proof() {
    let (example, proof) = (example(), hex::decode(PROOF).unwrap());
    let answer = |amount: u128| {
        let (root, length) = (hex::decode(ROOT_0).unwrap(), (proof.len() as u32).to_be_bytes());
        let (flag_and_count, amount) = ([0, 0, 0, 0, 1], amount.to_be_bytes());
        [&b"RBR\x01"[..], &[0; 8], &root, &flag_and_count, &amount, &length, &proof].concat()
    };
    let (query, right) = (Query::new(&example, &[0]), answer(UNIT / 2));
    assert!(verify_answer(&query, &right).is_ok());
    assert!(verify_answer(&query, &answer(0)).is_err());
    assert!(verify_answer(&Query::new(&example, &[2]), &right).is_err());
    // The batch number and `stale` are in no hash. They are held against the chain and the clock.
    let (batch_bits, stale_bit) = (4 * 8..12 * 8, 44 * 8);
    for bit in (0..right.len() * 8).filter(|bit| !batch_bits.contains(bit) && *bit != stale_bit) {
        let mut wrong = right.clone();
        wrong[bit / 8] ^= 1 << (bit % 8);
        assert!(verify_answer(&query, &wrong).is_err(), "bit {bit}");
    }
}
