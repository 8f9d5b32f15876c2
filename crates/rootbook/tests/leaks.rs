//! With tiny balances and accounts that anyone could guess, proofs, blind deltas and logs give
//! nothing away. Each search is also shown to succeed where the thing sought is really there.

#[path = "commands/ports.rs"]
mod ports;

use std::collections::BTreeSet;
use std::fs;
use std::io::Cursor;
use std::path::Path;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_books::{Dump, Input, Loading, read_batch};
use rootbook_client::submit::{Batch, Outcome};
use rootbook_control::{Plan, init_with};
use rootbook_node::Supervisor;
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;

const PATIENCE: Duration = Duration::from_secs(120);
const ACCOUNTS: u128 = 40;
const LARGEST_BALANCE: u128 = 4;

fn account(number: u128) -> Account {
    format!("customer-{number:03}").parse().unwrap()
}

fn asset() -> Asset {
    "BTC".parse().unwrap()
}

/// Balances of one to three whole units, or a change to each.
fn file(column: &str, amount: impl Fn(u128) -> String) -> Input {
    let rows = (0..ACCOUNTS).map(|number| format!("{},BTC,{}\n", account(number), amount(number)));
    Input::from_stream(Cursor::new(format!("account,asset,{column}\n{}", String::from_iter(rows))))
}

/// Every tag, path and value hash that can be worked out from these proof keys and public facts.
fn guesses(keys: impl Fn(&Account) -> Vec<ProofKey>) -> BTreeSet<[u8; 32]> {
    let (mut guesses, asset) = (BTreeSet::new(), asset());
    for account in (1..ACCOUNTS).map(account) {
        let names = [account.as_bytes(), asset.as_bytes()];
        let keyed = keys(&account).into_iter().map(|key| key.nonce(&asset).tag(&account, &asset));
        let unkeyed = [Tag::ZERO, Tag(sha256(&names[..1])), Tag(sha256(&names))];
        for tag in keyed.chain(unkeyed) {
            guesses.extend([tag.path().0].into_iter().chain((tag != Tag::ZERO).then_some(tag.0)));
            for amount in (1..=LARGEST_BALANCE).map(|whole| Amount(whole * Amount::ONE.0)) {
                let value_hash = value_hash(&tag, amount, &asset);
                let unblinded = sha256(&[&amount.0.to_be_bytes(), asset.as_bytes()]);
                let leaf = Leaf { path: tag.path(), value_hash }.hash();
                guesses.extend([value_hash.0, leaf.0, unblinded]);
            }
        }
    }
    guesses
}

fn hits(bytes: &[u8], guesses: &BTreeSet<[u8; 32]>) -> usize {
    bytes.windows(32).filter(|window| guesses.contains(*window)).count()
}

/// The ways in which the first 8 bytes of a value could be printed.
fn spellings(bytes: &[u8]) -> [String; 4] {
    let hex: String = bytes[..8].iter().map(|byte| format!("{byte:02x}")).collect();
    let listed = format!("{:?}", &bytes[..8]).replace(['[', ']'], "");
    [hex.to_uppercase(), hex, listed, bytes[..8].escape_ascii().to_string()]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guessing_finds_nothing_and_no_log_holds_a_secret() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster");
    let plan = Plan {
        provers: 1,
        relays: 1,
        auditors: 2,
        slice_bits: 0,
        base_port: Some(ports::own_ports()),
        ..Plan::default()
    };
    let books = Dump::File(file("balance", |number| (1 + number % 3).to_string()));
    init_with(&path, &plan, books, Loading::default()).unwrap();
    let cluster = Cluster::open(&path).unwrap();
    let mut nodes = Supervisor::idle(Path::new(env!("CARGO_BIN_EXE_rootbook")), &cluster);
    let names = cluster.local_nodes().unwrap();
    for name in &names {
        nodes.restart_with(name, |command| _ = command.env("ROOTBOOK_LOG", "trace")).unwrap();
    }
    nodes.ready(PATIENCE).await.unwrap();

    // A batch that is saved, an overdraft, and a saved id with other rows.
    let submitter = cluster.submitter().unwrap();
    for (id, change, is_saved) in [(1, "1", true), (2, "-9", false), (1, "2", false)] {
        let rows = read_batch(file("change", |_| change.into()), 100).unwrap().rows;
        let outcome = submitter.submit(Batch { id, after: None, rows }).await;
        assert_eq!(matches!(outcome, Outcome::Saved { .. }), is_saved, "{outcome:?}");
    }

    // Account 0 is the curious one. It collects proofs of absence, which end on others' leaves.
    let (secret, prover) =
        (cluster.secret().unwrap(), cluster.proof_servers().unwrap().remove(0).1);
    let tags: Vec<_> = (0..ACCOUNTS).map(|number| secret.tag(&account(number), &asset())).collect();
    prover.root(Some(BatchNumber(1)), 2, PATIENCE).await.unwrap();
    prover.fetch(&ProofRequest { batch: Some(BatchNumber(1)), tags: tags.clone() }).await.unwrap();
    let too_many = ProofRequest { batch: None, tags: tags.repeat(26) };
    prover.fetch(&too_many).await.unwrap_err();
    let made_up = (0..1000u32).map(|number| Tag(sha256(&[&number.to_be_bytes()]))).collect();
    let proofs = prover
        .fetch(&ProofRequest { batch: Some(BatchNumber(1)), tags: made_up })
        .await
        .unwrap()
        .encode();
    let relay = cluster.transport().unwrap().peer("relay-1");
    let delta = relay.get("/v1/batches/1/blind/0").bytes(1 << 20).await.unwrap().to_vec();
    let piece = relay.get("/v1/pieces/blind/0").bytes(1 << 20).await.unwrap().to_vec();

    let own_key = secret.proof_key(&account(0));
    let outsiders = guesses(|account| {
        let stand_ins =
            [Secret::ZERO, Secret(own_key.0), Secret(cluster.trust().unwrap().ledger.0)];
        let derived = stand_ins.map(|stand_in| stand_in.proof_key(account));
        [&derived[..], &[own_key, ProofKey::ZERO, ProofKey(sha256(&[account.as_bytes()]))]].concat()
    });
    let insiders = guesses(|account| vec![secret.proof_key(account)]);
    for seen in [&proofs, &delta, &piece] {
        assert!(hits(seen, &insiders) >= ACCOUNTS as usize, "with the secret, guessing works");
        assert_eq!(hits(seen, &outsiders), 0);
        // Half a tag is enough to guess its balance.
        assert!(!tags.iter().any(|tag| seen.windows(16).any(|window| window == &tag.0[..16])));
    }
    let values = decode_slice::<BlindRecord>(&delta).unwrap().1.map(|record| record.value_hash);
    assert_eq!(BTreeSet::from_iter(values).len(), ACCOUNTS as usize, "equal balances look unequal");

    // A restart reads the requests back from the log.
    nodes.restart_with("ledger-1", |command| _ = command.env("ROOTBOOK_LOG", "trace")).unwrap();
    nodes.ready(PATIENCE).await.unwrap();
    nodes.stop().await;

    let mut private = vec![secret.0];
    for (account, tag) in (0..ACCOUNTS).map(account).zip(&tags) {
        let key = secret.proof_key(&account);
        private.extend([key.0, key.nonce(&asset()).0, tag.0]);
    }
    let needles =
        private.iter().map(|bytes| &bytes[..]).chain([&b"customer"[..]]).flat_map(spellings);
    let needles = aho_corasick::AhoCorasick::new(needles).unwrap();
    assert!(needles.is_match(&fs::read(path.join("exchange/secret")).unwrap()));
    for name in &names {
        let log = fs::read_to_string(nodes.log_path(name)).unwrap();
        assert!(!name.starts_with("ledger") || log.contains("TRACE"), "{name} logs at every level");
        assert_eq!(log.lines().find(|line| needles.is_match(line)), None, "{name}");
    }
}
