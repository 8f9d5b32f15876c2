//! A ledger in a plain map, which rebuilds everything for every batch.

use std::collections::BTreeMap;

use rootbook_protocol::*;

/// Walks `path` down sorted leaves whose top node is at `depth`.
pub fn walk(mut leaves: &[Leaf], path: &Path, mut depth: usize) -> PathProof {
    let mut siblings = Vec::new();
    while leaves.len() > 1 {
        let middle = leaves.partition_point(|leaf| !leaf.path.goes_right(depth));
        let (left, right) = leaves.split_at(middle);
        let (taken, other) = if path.goes_right(depth) { (right, left) } else { (left, right) };
        depth += 1;
        siblings.push(Subtree::of(other, depth).hash);
        leaves = taken;
    }
    PathProof { siblings, end: leaves.first().copied() }
}

pub fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

pub fn asset(name: &str) -> Asset {
    name.parse().unwrap()
}

#[derive(Clone)]
pub struct Ledger {
    pub secret: Secret,
    pub key: SigningKey,
    pub assets: AssetList,
    pub entries: BTreeMap<Path, OpenRecord>,
    pub head: Published,
    pub slicing: Slicing,
}

pub const ID: LedgerId = LedgerId([0x11; 32]);

impl Ledger {
    /// The spec's worked example.
    pub fn example(slice_bits: u8) -> Self {
        let (key, slicing) = (key(0x22), Slicing::new(slice_bits).unwrap());
        let header = Header {
            ledger: ID,
            batch: 0,
            id: 0,
            time_ms: 1_800_000_000_000,
            previous: HeaderHash::ZERO,
            pre_root: Root::ZERO,
            post_root: Root::ZERO,
            slicing,
            table: Digest::ZERO,
            asset_count: 0,
            assets: Digest::ZERO,
            rows_mark: Digest::ZERO,
            key_id: key.public().id(),
            next_key: key.public(),
        };
        let mut ledger = Self {
            secret: Secret(std::array::from_fn(|byte| byte as u8)),
            head: Published { signed: header.sign(&key), table: Vec::new() },
            key,
            assets: AssetList::default(),
            entries: BTreeMap::new(),
            slicing,
        };
        let rows = [("1001", "BTC", "0.5"), ("1001", "USDT", "1250.75"), ("1002", "BTC", "2")];
        let records = ledger.records(&rows);
        ledger.entries.extend(records.into_iter().map(|record| (record.tag.path(), record)));
        ledger.publish(header, &[]);
        ledger
    }

    pub fn records(&mut self, rows: &[(&str, &str, &str)]) -> Vec<OpenRecord> {
        let record = |(account, name, amount): &(&str, &str, &str)| OpenRecord {
            tag: self.secret.tag(&account.parse().unwrap(), &asset(name)),
            asset: self.assets.insert(asset(name)).unwrap(),
            amount: amount.parse().unwrap(),
        };
        let mut records: Vec<_> = rows.iter().map(record).collect();
        records.sort_by_key(|record| record.tag.path());
        records
    }

    /// Publishes the records as they are, valid or not. Gives the delta's slices, open and blind.
    pub fn commit(&mut self, records: &[OpenRecord]) -> Vec<[Vec<u8>; 2]> {
        let before = *self.head.header();
        let header = Header {
            batch: before.batch + 1,
            id: before.id + 1,
            time_ms: before.time_ms + 500,
            previous: before.hash(),
            pre_root: before.post_root,
            key_id: before.next_key.id(),
            ..before
        };
        for record in records {
            self.entries.insert(record.tag.path(), *record);
        }
        self.entries.retain(|_, record| !record.is_delete());
        let encode = |slice| {
            let blinder = self.secret.blinder(&ID, header.batch, slice);
            let mut open = records.to_vec();
            open.retain(|record| self.slicing.slice_of(&record.tag.path()) == slice);
            let blind = open.iter().map(|record| record.blind(&self.assets).unwrap());
            let blind = encode_slice(header.batch, slice, blinder, blind);
            [encode_slice(header.batch, slice, blinder, open.into_iter()), blind]
        };
        let slices: Vec<_> = (0..self.slicing.count()).map(encode).collect();
        self.publish(header, &slices);
        slices
    }

    fn publish(&mut self, header: Header, slices: &[[Vec<u8>; 2]]) {
        let summary = |slice: usize| {
            let digest =
                |form: usize| slices.get(slice).map_or(Digest::ZERO, |s| Digest::of(&s[form]));
            let blinder = self.secret.blinder(&ID, header.batch, slice);
            SliceSummary {
                open: digest(0),
                blind: digest(1),
                subtree: Subtree::of(&self.leaves(Some(slice)), self.slicing.bits()),
                totals: Totals::commitment(&self.totals(slice).digest(), &blinder),
            }
        };
        self.head.table = (0..self.slicing.count()).map(summary).collect();
        self.head.signed.header = Header {
            post_root: Subtree::of(&self.leaves(None), 0).root(),
            asset_count: self.assets.count(),
            assets: self.assets.digest(),
            ..header
        };
        self.forge(|_, _| {});
    }

    /// Changes the newest batch, and signs it again.
    pub fn forge(&mut self, change: impl FnOnce(&mut Header, &mut [SliceSummary])) {
        let mut header = *self.head.header();
        change(&mut header, &mut self.head.table);
        header.table = SliceSummary::table_digest(&self.head.table);
        self.head.signed = header.sign(&self.key);
    }

    fn in_slice(&self, slice: Option<usize>) -> impl Iterator<Item = &OpenRecord> {
        let is_in = move |path| slice.is_none_or(|slice| self.slicing.slice_of(path) == slice);
        self.entries.iter().filter(move |(path, _)| is_in(path)).map(|(_, record)| record)
    }

    pub fn leaves(&self, slice: Option<usize>) -> Vec<Leaf> {
        self.in_slice(slice).map(|record| record.blind(&self.assets).unwrap()).collect()
    }

    pub fn totals(&self, slice: usize) -> Totals {
        let mut totals = Totals::default();
        self.in_slice(Some(slice)).for_each(|record| totals.add(record));
        totals
    }

    /// Auditors have the keys 1 to 3, and the first is open.
    pub fn trust(&self) -> Trust {
        let auditor = |number: u8| Auditor {
            name: format!("auditor-{number}"),
            key: key(number).public(),
            form: if number == 1 { Form::Open } else { Form::Blind },
            groups: Vec::new(),
            last_batch: None,
        };
        Trust::new(ID, key(0x22).public(), (1..=3).map(auditor).collect())
    }

    pub fn cosign(&self, auditor: u8, form: Form, slices: &str) -> Cosignature {
        Cosignature::new(self.head.header(), form, slices.parse().unwrap(), 0, &key(auditor))
    }

    pub fn credential(&self, account: &str) -> Credential {
        Credential::issue(ID, &self.secret, account.parse().unwrap(), &self.key)
    }

    pub fn receipt_with(&self, credential: &Credential, name: &str) -> Receipt {
        let path =
            credential.proof_key.nonce(&asset(name)).tag(credential.account(), &asset(name)).path();
        let answer = ProofAnswer {
            batch: self.head.batch(),
            root: self.head.header().post_root,
            stale: false,
            balances: vec![self.entries.get(&path).map_or(Amount::ZERO, |record| record.amount)],
            proof: Proof::join(&[(path, walk(&self.leaves(None), &path, 0))]),
        };
        let all = self.slicing.all().to_string();
        let cosignatures =
            vec![self.cosign(1, Form::Open, &all), self.cosign(2, Form::Blind, &all)];
        let attested = Attested { header: self.head.signed, handovers: vec![], cosignatures };
        Receipt::new(credential, asset(name), answer, attested)
    }

    pub fn receipt(&self, account: &str, name: &str) -> Receipt {
        self.receipt_with(&self.credential(account), name)
    }
}
