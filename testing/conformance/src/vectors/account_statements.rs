//! Accounts' statements. Signatures are put together here from the spec's bytes, and a forged
//! statement is signed again where only some other rule must refuse it.

use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, SECRET, Stamp, Write, key, trust};
use rootbook_protocol::*;
use serde_json::{Value, json};

use super::receipts::{Scene, credential};
use crate::{Case, Expected, Request};

const ACCOUNT: &str = "Zoë";
const CERTIFIER: u8 = 0x31;
const DELEGATE: u8 = 0x32;
const EVERY_ASSET: [&str; 3] = ["ETH", "BTC", "XRP"];
/// The account's balances by batch, in coins.
const LINES: [(u64, &str, u128); 5] =
    [(3, "BTC", 2), (3, "ETH", 5), (4, "BTC", 7), (5, "BTC", 3), (6, "ETH", 0)];

fn time_of(batch: u64) -> u64 {
    Stamp::regular(BatchNumber(batch)).time_ms
}

fn receipt(batch: u64, account: &str, assets: &[&str]) -> Value {
    let row = |account, asset, coins| Write::row(account, asset, coins * Amount::ONE.0);
    let mut model = Model::new(2);
    model.stamp = Stamp::regular;
    model.commit(&[row("1002", "ETH", 1)]);
    model.next_signer = LEDGER_SEEDS[2];
    let handover = model.commit(&[row(ACCOUNT, "BTC", 1)]).sign().signed;
    let mut head = model.commit(&[row("1002", "XRP", 1)]).sign().signed;
    for next in 3..=batch {
        let lines = LINES.iter().filter(|line| line.0 == next);
        let writes = Vec::from_iter(lines.map(|&(_, asset, coins)| row(ACCOUNT, asset, coins)));
        head = model.commit(&writes).sign().signed;
    }
    let owner = credential(account, SECRET, LEDGER_SEEDS[0]);
    json!(Scene { model, handover, head }.joint_receipt(&owner, assets))
}

fn line((batch, asset, coins): (u64, &str, u128)) -> Value {
    let balance = coins.to_string();
    json!({"batch": batch, "id": batch, "time_ms": time_of(batch), "asset": asset, "balance": balance})
}

/// A statement from batch 2 to batch 7, and the trust files to check it with.
#[derive(Clone)]
struct Paper {
    statement: Value,
    trust: Trust,
    opening_trust: Option<Trust>,
    signers: Vec<(u8, Option<Mandate>)>,
}

impl Paper {
    fn new() -> Self {
        let mut trust = trust();
        trust.ledger_keys.push(LedgerKey::certifying(key(CERTIFIER).public()));
        let statement = json!({
            "version": 1, "account": ACCOUNT, "from_ms": time_of(3), "to_ms": time_of(8),
            "assets": EVERY_ASSET, "changes": LINES.map(line),
            "opening": [{"asset": "BTC", "balance": "1"}], "closing": [{"asset": "BTC", "balance": "3"}],
            "credential": credential(ACCOUNT, SECRET, LEDGER_SEEDS[0]),
        });
        let mut paper =
            Self { statement, trust, opening_trust: None, signers: vec![(CERTIFIER, None)] };
        paper.prove(&["ETH", "BTC"]);
        paper
    }

    fn prove(&mut self, assets: &[&str]) {
        self.statement["opening_receipt"] = receipt(2, ACCOUNT, assets);
        self.statement["closing_receipt"] = receipt(7, ACCOUNT, assets);
    }

    fn set(&mut self, pointer: &str, value: impl Into<Value>) {
        *self.statement.pointer_mut(pointer).expect("it exists") = value.into();
    }

    fn remove(&mut self, field: &str) {
        self.statement.as_object_mut().expect("it is an object").remove(field);
    }

    fn lines(&mut self) -> &mut Vec<Value> {
        self.statement["changes"].as_array_mut().expect("it is a list")
    }

    fn by(&mut self, seeds: &[u8]) {
        self.signers = seeds.iter().map(|&seed| (seed, None)).collect();
    }

    fn by_delegate(&mut self, seed: u8, last_batch: u64, grantor: u8) {
        let mandate =
            Mandate::new(LEDGER, key(seed).public(), BatchNumber(last_batch), &key(grantor));
        self.signers = vec![(seed, Some(mandate))];
    }

    fn withdraw(&mut self, seed: u8) {
        let stolen = LedgerKey { certifies: false, ..LedgerKey::certifying(key(seed).public()) };
        self.trust.ledger_keys.retain(|known| known.key != stolen.key);
        self.trust.ledger_keys.push(stolen);
    }

    fn subject(&self) -> Digest {
        fn read<T: serde::de::DeserializeOwned>(value: &Value) -> T {
            T::deserialize(value).expect("what is signed is well formed")
        }
        let statement = &self.statement;
        let opening: Vec<Balance> = read(&statement["opening"]);
        let mut scope = Vec::new();
        for asset in read::<Vec<Asset>>(&statement["assets"]) {
            let held = opening.iter().find(|held| held.asset == asset);
            scope.extend(SECRET.tag(&read(&json!(ACCOUNT)), &asset).0);
            scope.extend(held.map_or(0, |held| held.balance.0).to_be_bytes());
        }
        let mut lines = Vec::new();
        for line in read::<Vec<Change>>(&statement["changes"]) {
            lines.extend([line.batch.0, line.id.0, line.time_ms].map(u64::to_be_bytes).concat());
            lines.push(line.asset.as_bytes().len() as u8);
            lines.extend(line.asset.as_bytes());
            lines.extend(line.balance.0.to_be_bytes());
        }
        let hash = |end: &str| read::<SignedHeader>(&statement[end]["header"]).header.hash().0;
        let moment = |field: &str| statement[field].as_u64().unwrap_or(0).to_be_bytes();
        let ends = [hash("opening_receipt"), hash("closing_receipt")].concat();
        let moments = [moment("from_ms"), moment("to_ms")].concat();
        Digest(sha256(&[&ends, &moments, &sha256(&[&scope]), &sha256(&[&lines])]))
    }

    fn sign(&mut self) {
        let subject = self.subject();
        let sign = |&(seed, mandate): &(u8, Option<Mandate>)| {
            let mut bytes = [&b"RBL\x01"[..], &subject.0, &key(seed).public().0].concat();
            bytes.extend(key(seed).sign(&bytes).0);
            bytes.push(mandate.is_some().into());
            bytes.extend(mandate.iter().flat_map(Mandate::encode));
            json!(crate::Hex(bytes))
        };
        self.statement["signatures"] = self.signers.iter().map(sign).collect();
    }

    fn request(self) -> Request {
        let opening_trust = self.opening_trust.map(|trust| json!(trust));
        Request::AccountStatement {
            trust: json!(self.trust),
            opening_trust,
            statement: self.statement,
        }
    }
}

type Edit<'a> = &'a dyn Fn(&mut Paper);

fn signed(edit: Edit) -> Paper {
    let mut paper = Paper::new();
    edit(&mut paper);
    paper.sign();
    paper
}

fn with_one_cosigner(paper: &mut Paper, receipt: &str) {
    paper.statement[receipt]["cosignatures"].as_array_mut().expect("it is a list").pop();
    paper.opening_trust = Some(Trust { require: Vec::new(), ..trust() });
}

pub fn cases() -> Vec<Case> {
    [sound(), altered(), falsely_signed()].concat()
}

#[rustfmt::skip]
fn sound() -> Vec<Case> {
    let exchange = json!({"kind": "exchange", "name": "exchange"});
    let auditor = json!({"kind": "auditor", "name": "auditor-1"});
    let delegate = json!({"kind": "delegate", "name": key(DELEGATE).public()});
    let holds = |name: &str, edit: Edit, differences: Value| {
        let mut shown = json!({
            "account": ACCOUNT, "from_batch": 2, "to_batch": 7, "from_ms": time_of(3), "to_ms": time_of(8),
            "assets": EVERY_ASSET, "all_assets": true, "change_count": 5, "cosigners": 2, "signers": [exchange],
            "opening": [{"asset": "BTC", "balance": "1"}], "closing": [{"asset": "BTC", "balance": "3"}],
        });
        for (field, value) in differences.as_object().expect("it is an object") {
            shown[field] = value.clone();
        }
        Case::single(format!("statement: {name}"), signed(edit).request(), Expected::Ok(shown))
    };
    let one_asset = |it: &mut Paper| {
        it.prove(&["BTC"]);
        it.lines().retain(|line| line["asset"] == "BTC");
        it.set("/assets", ["BTC"]);
        it.set("/credential", ());
    };
    let one_batch = |it: &mut Paper| {
        it.lines().clear();
        it.set("/closing_receipt", it.statement["opening_receipt"].clone());
        it.set("/closing/0/balance", "1");
        it.set("/to_ms", time_of(3));
    };
    let ends_with_file = |it: &mut Paper| {
        it.by(&[1]);
        it.trust.auditors[0].last_batch = Some(BatchNumber(9));
        it.trust.auditors[0].groups.push(Auditor::ENDS_WITH_FILE.into());
    };
    vec![
        holds("every asset", &|_| (), json!({})),
        holds("one asset, with no proof key", &one_asset, json!({"assets": ["BTC"], "all_assets": false, "change_count": 3})),
        holds("all but one asset", &|it| it.set("/assets", ["ETH", "BTC"]), json!({"assets": ["ETH", "BTC"], "all_assets": false})),
        holds("no batch in the period", &one_batch, json!({"to_batch": 2, "to_ms": time_of(3), "change_count": 0, "closing": [{"asset": "BTC", "balance": "1"}]})),
        holds("ends named by batch", &|it| ["/from_ms", "/to_ms"].iter().for_each(|at| it.set(at, ())), json!({"from_ms": null, "to_ms": null})),
        holds("an amount with spare zeros", &|it| it.set("/changes/0/balance", "02.0"), json!({})),
        holds("an asset in lower case", &|it| it.set("/changes/0/asset", "btc"), json!({})),
        holds("by a key that was handed over to", &|it| it.by(&[LEDGER_SEEDS[2]]), json!({})),
        holds("by an open auditor alone", &|it| it.by(&[1]), json!({"signers": [auditor]})),
        holds("by an auditor of an earlier trust file", &ends_with_file, json!({"signers": [auditor]})),
        holds("by several, of whom two count", &|it| it.by(&[1, 2, 9, 1, CERTIFIER]), json!({"signers": [exchange, auditor]})),
        holds("by a delegate", &|it| it.by_delegate(DELEGATE, 7, LEDGER_SEEDS[2]), json!({"signers": [delegate]})),
        holds("an opening under an earlier demand", &|it| with_one_cosigner(it, "opening_receipt"), json!({"cosigners": 1})),
    ]
}

#[rustfmt::skip]
fn altered() -> Vec<Case> {
    let fails = |name: &str, edit: Edit| {
        let mut paper = signed(&|_| ());
        edit(&mut paper);
        Case::single(format!("altered statement: {name}"), paper.request(), Expected::Refused)
    };
    let signature = |paper: &Paper| paper.statement["signatures"][0].as_str().expect("it is hex").to_owned();
    let other = signature(&signed(&|it| _ = it.lines().remove(2)));
    vec![
        fails("a line taken out", &|it| _ = it.lines().remove(2)),
        fails("a credit and its debit taken out", &|it| it.lines().retain(|line| line["asset"] != "ETH")),
        fails("a line added", &|it| it.lines().insert(3, line((4, "ETH", 6)))),
        fails("a line's balance", &|it| it.set("/changes/2/balance", "8")),
        fails("a line's time", &|it| it.set("/changes/2/time_ms", time_of(4) + 1)),
        fails("a line's asset", &|it| it.set("/changes/2/asset", "ETH")),
        fails("a line moved to another batch", &|it| it.set("/changes/4", line((7, "ETH", 0)))),
        fails("an earlier start", &|it| it.set("/from_ms", time_of(3) - 1)),
        fails("a later end", &|it| it.set("/to_ms", time_of(9))),
        fails("another closing batch", &|it| it.set("/closing_receipt", receipt(6, ACCOUNT, &["ETH", "BTC"]))),
        fails("one more asset", &|it| it.set("/assets", ["ETH", "BTC", "XRP", "ADA"])),
        fails("another account", &|it| it.set("/account", "1002")),
        fails("no signatures", &|it| it.set("/signatures", json!([]))),
        fails("another list's signature beside the true one", &|it| it.set("/signatures", [signature(it), other.clone()])),
        fails("the true subject with another signature", &|it| it.set("/signatures/0", signature(it)[..136].to_owned() + &other[136..])),
        fails("a signature with a byte too many", &|it| it.set("/signatures/0", signature(it) + "00")),
        fails("a signature as a cosignature", &|it| it.set("/closing_receipt/cosignatures/0", signature(it))),
        fails("version 2", &|it| it.set("/version", 2)),
        fails("an unknown field", &|it| it.statement["note"] = json!("paid in full")),
        fails("an unknown field in a line", &|it| it.lines()[0]["note"] = json!("paid in full")),
        fails("a line as a list", &|it| it.set("/changes/0", json!([3, 3, time_of(3), "BTC", "2"]))),
        fails("a receipt as text", &|it| it.set("/opening_receipt", it.statement["opening_receipt"].to_string())),
        fails("no field for the changes", &|it| it.remove("changes")),
        fails("no field for the end", &|it| it.remove("to_ms")),
    ]
}

#[rustfmt::skip]
fn falsely_signed() -> Vec<Case> {
    let fails = |name: &str, edit: Edit| Case::single(format!("bad statement: {name}"), signed(edit).request(), Expected::Refused);
    let mandate = |ledger, seed| Some(Mandate::new(ledger, key(seed).public(), BatchNumber(7), &key(CERTIFIER)));
    vec![
        fails("by a stranger", &|it| it.by(&[9])),
        fails("by a blind auditor", &|it| it.by(&[2])),
        fails("by a blind auditor with a mandate", &|it| it.by_delegate(2, 7, CERTIFIER)),
        fails("by a revoked auditor", &|it| { it.by(&[1]); it.trust.auditors[0].last_batch = Some(BatchNumber(9)) }),
        fails("by a stolen key", &|it| it.withdraw(CERTIFIER)),
        fails("a mandate that has ended", &|it| it.by_delegate(DELEGATE, 6, CERTIFIER)),
        fails("a mandate from an auditor", &|it| it.by_delegate(DELEGATE, 7, 1)),
        fails("a mandate from a stolen key", &|it| { it.by_delegate(DELEGATE, 7, CERTIFIER); it.withdraw(CERTIFIER) }),
        fails("a mandate for a stolen key", &|it| { it.by_delegate(DELEGATE, 7, CERTIFIER); it.withdraw(DELEGATE) }),
        fails("a mandate for another key", &|it| it.signers = vec![(9, mandate(LEDGER, DELEGATE))]),
        fails("a mandate for another ledger", &|it| it.signers = vec![(DELEGATE, mandate(LedgerId::ZERO, DELEGATE))]),
        fails("lines that miss the closing balance", &|it| _ = it.lines().remove(3)),
        fails("no line for a balance that changed", &|it| it.lines().retain(|line| line["asset"] != "BTC")),
        fails("a first line that changes nothing", &|it| it.set("/changes/0/balance", "1")),
        fails("a later line that changes nothing", &|it| it.set("/changes/2/balance", "2")),
        fails("assets out of order in a batch", &|it| it.lines().swap(0, 1)),
        fails("batches out of order", &|it| it.lines().swap(1, 2)),
        fails("one batch with two times", &|it| it.set("/changes/1/time_ms", time_of(3) + 1)),
        fails("two batches with one id", &|it| it.set("/changes/2/id", 3)),
        fails("a line at the opening batch", &|it| { it.set("/changes/0", line((2, "BTC", 2))); it.set("/from_ms", ()) }),
        fails("a line after the closing batch", &|it| it.set("/changes/4", line((8, "ETH", 0)))),
        fails("a line before the start", &|it| it.set("/from_ms", time_of(3) + 1)),
        fails("an opening batch at the start", &|it| it.set("/from_ms", time_of(2))),
        fails("a closing batch at the end", &|it| it.set("/to_ms", time_of(7))),
        fails("lines for an asset with no receipt", &|it| it.prove(&["BTC"])),
        fails("an asset twice in the receipts", &|it| it.prove(&["ETH", "BTC", "ETH"])),
        fails("receipts in two orders", &|it| it.set("/closing_receipt", receipt(7, ACCOUNT, &["BTC", "ETH"]))),
        fails("an asset twice", &|it| it.set("/assets", ["ETH", "BTC", "ETH"])),
        fails("receipts beyond its assets", &|it| it.set("/assets", ["BTC", "XRP"])),
        fails("a closing balance that is not the receipt's", &|it| it.set("/closing/0/balance", "4")),
        fails("an opening balance of zero", &|it| it.set("/opening", json!([it.statement["opening"][0], {"asset": "ETH", "balance": "0"}]))),
        fails("no credential for an asset with no receipt", &|it| it.set("/credential", ())),
        fails("a credential from a stranger", &|it| it.set("/credential", json!(credential(ACCOUNT, SECRET, 9)))),
        fails("a closing under an earlier demand", &|it| with_one_cosigner(it, "closing_receipt")),
        fails("an opening with too few cosigners", &|it| { with_one_cosigner(it, "opening_receipt"); it.opening_trust = None }),
    ]
}
