//! From names and amounts to leaves.

use rootbook_model::SECRET;
use rootbook_protocol::{Account, Amount, Asset, Leaf, value_hash};
use serde_json::json;

use crate::{Case, Expected, Request};

pub fn cases() -> Vec<Case> {
    let (longest, too_long, too_many_bytes) = ("x".repeat(128), "x".repeat(129), "é".repeat(65));
    let valid = [
        ("plain", "1001", "BTC", "0.5"),
        ("a leading zero is part of the account", "01001", "BTC", "0.5"),
        ("so are spaces and case", " Kim ", "BTC", "1"),
        ("a composed letter", "\u{e9}", "BTC", "1"),
        ("a decomposed letter", "e\u{301}", "BTC", "1"),
        ("outside the basic plane", "\u{1F4B0}", "BTC", "1"),
        ("a byte-order mark", "\u{FEFF}7", "BTC", "1"),
        ("the longest account", &longest, "BTC", "1"),
        ("the longest asset", "7", "A_VERY-LONG.NAME_020", "1"),
        ("an asset in lower case", "7", "usd.e", "1"),
        ("the smallest amount", "7", "X", "0.000000000000000001"),
        ("more digits than a float holds", "7", "X", "9007199254740993.000000000000000001"),
        ("the largest amount", "7", "X", "340282366920938463463.374607431768211455"),
        ("spare zeros", "7", "X", "00.50"),
    ];
    let invalid = [
        ("no account", "", "BTC", "1"),
        ("an account of 129 bytes", &too_long, "BTC", "1"),
        ("an account of 65 letters and 130 bytes", &too_many_bytes, "BTC", "1"),
        ("no asset", "7", "", "1"),
        ("an asset of 21 characters", "7", "A_VERY-LONG.NAME_0021", "1"),
        ("a space in an asset", "7", "BT C", "1"),
        ("a line feed after an asset", "7", "BTC\n", "1"),
        ("a letter whose capital is ASCII", "7", "u\u{17F}d", "1"),
        ("zero", "7", "X", "0.0"),
        ("one unit too many", "7", "X", "340282366920938463463.374607431768211456"),
        ("19 digits after the point", "7", "X", "0.1000000000000000000"),
        ("a sign", "7", "X", "+1"),
        ("an exponent", "7", "X", "1e3"),
        ("nothing after the point", "7", "X", "1."),
        ("nothing before the point", "7", "X", ".5"),
        ("a digit that is not ASCII", "7", "X", "\u{663}"),
        ("an underscore", "7", "X", "1_000"),
    ];
    let case = |(name, account, asset, amount): (&str, &str, &str, &str), expect| {
        let (account, asset, amount) = (account.into(), asset.into(), amount.into());
        let request = Request::Entry { secret: SECRET, account, asset, amount };
        Case::single(format!("entry: {name}"), request, expect)
    };
    let valid = valid.map(|row| case(row, derived(row.1, row.2, row.3).expect("it is valid")));
    valid.into_iter().chain(invalid.map(|row| case(row, Expected::Refused))).collect()
}

fn derived(account: &str, asset: &str, amount: &str) -> anyhow::Result<Expected> {
    let (account, asset, amount): (Account, Asset, Amount) =
        (account.parse()?, asset.parse()?, amount.parse()?);
    let (proof_key, tag) = (SECRET.proof_key(&account), SECRET.tag(&account, &asset));
    let leaf = Leaf { path: tag.path(), value_hash: value_hash(&tag, amount, &asset) };
    Ok(Expected::Ok(json!({
        "proof_key": proof_key, "nonce": proof_key.nonce(&asset), "tag": tag,
        "path": leaf.path, "value_hash": leaf.value_hash, "leaf": leaf.hash(),
    })))
}
