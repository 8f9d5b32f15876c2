//! The cases in `conformance/v1`, and the code that made them.
//!
//! The files are the authority, since every release must replay them. A test checks that this code
//! still makes them exactly.

mod account_statements;
mod chains;
mod entries;
mod joint_receipts;
mod proofs;
mod receipts;
mod shapes;
mod signatures;
mod stolen_keys;

use crate::Case;

pub struct Suite {
    pub file: &'static str,
    pub released: &'static str,
    pub build: fn() -> Vec<Case>,
}

macro_rules! suite {
    ($file:literal, $build:expr) => {
        Suite {
            file: $file,
            released: include_str!(concat!("../../../../conformance/v1/", $file)),
            build: $build,
        }
    };
}

pub const SUITES: [Suite; 13] = [
    suite!("entries.jsonl", entries::cases),
    suite!("signatures.jsonl", signatures::cases),
    suite!("proofs.jsonl", proofs::cases),
    suite!("receipts.jsonl", receipts::cases),
    suite!("golden-chains.jsonl", chains::golden),
    suite!("pieces.jsonl", chains::pieces),
    suite!("forged-chains.jsonl", chains::forged),
    suite!("stolen-keys.jsonl", stolen_keys::cases),
    suite!("joint/receipts.jsonl", joint_receipts::cases),
    suite!("shapes.jsonl", shapes::cases),
    suite!("joint/shapes.jsonl", shapes::of_joint_receipts),
    suite!("optional/shapes.jsonl", shapes::of_totals),
    suite!("optional/account-statements.jsonl", account_statements::cases),
];

pub fn released() -> impl Iterator<Item = Case> {
    let lines =
        SUITES.into_iter().flat_map(|suite| suite.released.lines()).chain(shapes::TOTALS.lines());
    lines.map(|line| serde_json::from_str(line).expect("a test has parsed every vector"))
}
