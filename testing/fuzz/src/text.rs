//! What people type or save: values, the exchange's books, and configuration.

use std::fmt::{Debug, Display};
use std::fs;
use std::io::Cursor;
use std::str::FromStr;

use rootbook_books::{DecimalMark, Input, read_batch};
use rootbook_client::submit::api::{Answer, KeyChange, Ticket, TicketQuery};
use rootbook_node::Node;
use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::{Member, NodeKey, Role, Roster};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::chain::{CHAIN, TRUST, credential, entry};
use crate::target::{Target, tagged};

fn parses<T: FromStr + Display + PartialEq + Debug>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else { return false };
    assert_eq!(value.to_string().parse().ok(), Some(value));
    true
}

fn is_json<T: Serialize + DeserializeOwned>(text: &str) -> bool {
    let Ok(value) = serde_json::from_str::<T>(text) else { return false };
    let written = serde_json::to_string(&value).unwrap();
    assert_eq!(
        serde_json::to_string(&serde_json::from_str::<T>(&written).unwrap()).unwrap(),
        written
    );
    true
}

fn is_trust(text: &str) -> bool {
    let Ok(trust) = serde_json::from_str::<Trust>(text) else { return false };
    let _ = (trust.check(&CHAIN[1].attested()), Trust::default_requirements(&trust.auditors));
    true
}

/// Whatever parses is printed as something that parses to the same value.
pub const VALUES: Target = Target {
    name: "values",
    seeds: || {
        let request = ProofRequest { batch: Some(BatchNumber(1)), tags: vec![entry(1).0] };
        let seeds = [
            Amount::MAX.to_string(),
            "0.05".into(),
            "0-63".into(),
            credential(1).to_string(),
            CHAIN[1].published.signed.to_string(),
            serde_json::to_string(&request).unwrap(),
            serde_json::to_string(&CHAIN[1].answer(&[entry(1)])).unwrap(),
            serde_json::to_string(&CHAIN[1].attested()).unwrap(),
            serde_json::to_string(&*TRUST).unwrap(),
            serde_json::to_string(&TicketQuery { id: BatchId(1), term: Some(2) }).unwrap(),
            serde_json::to_string(&Answer::Retry).unwrap(),
            NodeKey::from_seed([1; 32]).to_pem(),
        ];
        seeds.map(String::into_bytes).into()
    },
    check: |input| {
        let Ok(text) = str::from_utf8(input) else { return false };
        let parsers = [
            parses::<Amount>,
            parses::<Asset>,
            parses::<Account>,
            parses::<SliceRange>,
            parses::<Root>,
            parses::<Credential>,
            parses::<SignedHeader>,
            is_json::<ProofRequest>,
            is_json::<ProofAnswer>,
            is_json::<Attested>,
            is_json::<TicketQuery>,
            is_json::<Ticket>,
            is_json::<KeyChange>,
            is_json::<Answer>,
            is_trust,
            |text: &str| NodeKey::from_pem(text).is_ok(),
        ];
        parsers.iter().filter(|parses| parses(text)).count() > 0
    },
};

/// A file that is accepted gives rows that the ledger can read.
pub const BOOKS: Target = Target {
    name: "books",
    seeds: || {
        let files = [
            "account,asset,balance\n1001,BTC,0.5\n\"a \"\"b\"\"\n\",usdt,\"1,250.75\"\r\n",
            "\u{feff}Asset;Account;Change;note\rBTC;é;-1.234,5;x\rETH;2;+1E-8;\r",
            "sep=|\naccount|asset|change\n1|BTC|-2\n",
            "account\tasset\tbalance\n1\tBTC\t1 000\n",
            "{\"account\":\"1\",\"asset\":\"BTC\",\"change\":\"-1.5e3\"}\n\n\
             {\"asset\":\"ETH\",\"account\":\"\\u00e9\",\"change\":\"2\"}\n",
        ];
        files.map(|file| tagged(0, file)).into()
    },
    check: |input| {
        let Some((&choice, file)) = input.split_first() else { return false };
        let mark = [None, Some(DecimalMark::Point), Some(DecimalMark::Comma)][choice as usize % 3];
        let input = Input::from_stream(Cursor::new(file.to_vec())).with_decimal_mark(mark);
        let Ok(batch) = read_batch(input, 100).map_err(|error| error.to_string()) else {
            return false;
        };
        assert_eq!(batch.rows.read().unwrap().len(), batch.rows.count() as usize);
        true
    },
};

fn roster() -> String {
    let (name, address) = ("a".into(), Some("a:1".into()));
    let member =
        Member { name, role: Role::Ledger, key: [1; 32], address, public_url: None, part: None };
    toml::to_string(&Roster::new(vec![member]).unwrap()).unwrap()
}

/// The settings that a `node.toml` gives. No node is started.
fn settings_of(text: &str) -> Option<toml::Table> {
    // These name files, and a mutated name could be any on the machine.
    let public = text.parse::<toml::Table>().ok()?.remove("public");
    if public.is_some_and(|public| !public.is_table() || public.get("certificate").is_some()) {
        return None;
    }
    let folder = tempfile::tempdir().unwrap();
    let key = NodeKey::from_seed([1; 32]).to_pem();
    let files = [("node.toml", text), ("key.pem", &key), ("signing-key-1.pem", &key)];
    let (secret, trust) = (Secret::ZERO.to_hex(), serde_json::to_string(&*TRUST).unwrap());
    let others = [("secret", &*secret), ("roster.toml", &roster()), ("trust.json", &trust)];
    for (name, contents) in files.into_iter().chain(others) {
        fs::write(folder.path().join(name), contents).unwrap();
    }
    Node::open(folder.path()).ok()?.settings().ok()
}

/// An input is a `node.toml` or a `roster.toml`.
pub const CONFIGURATION: Target = Target {
    name: "configuration",
    seeds: || {
        let node = |role: &str| {
            let nonce = "07".repeat(32);
            let store = format!("[store]\nurl = \"store\"\ngeneration = 1\nnonce = \"{nonce}\"\n");
            let section = match role {
                "prover" => store + "[public]\nlisten = \"127.0.0.1:1\"\n",
                "ledger" | "relay" => store,
                _ => String::new(),
            };
            let text = format!("name = \"a\"\nrole = \"{role}\"\nhost = \"a\"\n{section}");
            let settings = settings_of(&text).expect("the seed is a sound configuration");
            format!("{text}[machine]\nshare = 0.5\n{settings}")
        };
        let nodes = ["ledger", "relay", "prover", "blind-auditor"].map(node);
        nodes.into_iter().chain([roster()]).map(String::into_bytes).collect()
    },
    check: |input| {
        let Ok(text) = str::from_utf8(input) else { return false };
        toml::from_str::<Roster>(text).is_ok() || settings_of(text).is_some()
    },
};
