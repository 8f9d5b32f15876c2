//! A ledger in a plain map. Every hash is rebuilt from the definition for every batch.
//!
//! It is too plain to be wrong, so tests, fuzzers and the conformance vectors all rest on it. It
//! can be told to lie. It never shares code with the engine.

use std::collections::BTreeMap;

use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};

pub const LEDGER: LedgerId = LedgerId([0x11; 32]);
pub const SECRET: Secret = Secret([0x5E; 32]);
/// The seeds of the ledger's keys. The trust file has the first two.
pub const LEDGER_SEEDS: [u8; 3] = [0x22, 0x23, 0x24];

const START_MS: u64 = 1_800_000_000_000;

pub fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// Auditors have the seeds 1 to 3, and the first is open.
pub fn trust() -> Trust {
    let auditor = |number: u8| Auditor {
        name: format!("auditor-{number}"),
        key: key(number).public(),
        form: if number == 1 { Form::Open } else { Form::Blind },
        groups: Vec::new(),
        last_batch: None,
    };
    let mut trust =
        Trust::new(LEDGER, key(LEDGER_SEEDS[0]).public(), (1..=3).map(auditor).collect());
    trust.ledger_keys.push(LedgerKey::new(key(LEDGER_SEEDS[1]).public()));
    trust
}

/// An entry's new state, as a script gives it.
#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    Row {
        account: Account,
        asset: Asset,
        amount: Amount,
    },
    /// A path that no tag is known to reach, so only for blind auditors.
    Crafted(Leaf),
}

impl Write {
    pub fn row(account: impl ToString, asset: &str, units: u128) -> Self {
        let account = account.to_string().parse().expect("scripts name valid accounts");
        let asset = asset.parse().expect("scripts name valid assets");
        Self::Row { account, asset, amount: Amount(units) }
    }

    /// A `value` of 0 deletes.
    pub fn crafted(path: Path, value: u8) -> Self {
        Self::Crafted(Leaf { path, value_hash: ValueHash([value; 32]) })
    }
}

/// A record in both forms. A crafted one's open form is a placeholder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub blind: BlindRecord,
    pub open: OpenRecord,
}

/// A batch before it is signed, which a forger may still change.
#[derive(Clone)]
pub struct Draft {
    pub header: Header,
    pub table: Vec<SliceSummary>,
    pub assets: Vec<u8>,
    /// The delta, or at genesis the pieces.
    pub slices: Vec<Vec<Entry>>,
    pub signer: u8,
    pub secret: Secret,
}

impl Draft {
    pub fn slice_bytes(&self, form: Form, slice: usize) -> Vec<u8> {
        let (batch, entries) = (self.header.batch, self.slices[slice].iter());
        let blinder = self.secret.blinder(&LEDGER, batch, slice);
        match form {
            Form::Open => encode_slice(batch, slice, blinder, entries.map(|entry| entry.open)),
            Form::Blind => encode_slice(batch, slice, blinder, entries.map(|entry| entry.blind)),
        }
    }

    /// Makes the table's digests those of the slice as it now is.
    pub fn bind_slice(&mut self, slice: usize) {
        self.table[slice].open = Digest::of(&self.slice_bytes(Form::Open, slice));
        self.table[slice].blind = Digest::of(&self.slice_bytes(Form::Blind, slice));
    }

    /// Makes the header's root that of the table as it now is.
    pub fn bind_root(&mut self) {
        let subtrees = self.table.iter().map(|summary| summary.subtree);
        self.header.post_root = TopTree::new(self.header.slicing, subtrees).root();
    }

    pub fn sign(&self) -> Published {
        let (key, table) = (key(self.signer), SliceSummary::table_digest(&self.table));
        let header = Header { table, key_id: key.public().id(), ..self.header };
        Published { signed: header.sign(&key), table: self.table.clone() }
    }
}

#[derive(Clone)]
pub struct Model {
    pub slicing: Slicing,
    pub assets: AssetList,
    pub entries: BTreeMap<Path, Entry>,
    pub head: Option<Header>,
    /// The seed of the key that the next header hands over to, which may be the one in use.
    pub next_signer: u8,
    pub signer: u8,
    pub secret: Secret,
    pub stamp: fn(BatchNumber) -> Stamp,
}

/// The fields of a batch's header that do not follow from its entries.
pub struct Stamp {
    pub id: BatchId,
    pub time_ms: u64,
    pub rows_mark: Digest,
}

impl Stamp {
    /// Ids count up by one, and batches close twice a second.
    pub fn regular(batch: BatchNumber) -> Self {
        Self { id: BatchId(batch.0), time_ms: START_MS + 500 * batch.0, rows_mark: Digest::ZERO }
    }

    /// Ids skip, and time stands still for every other batch.
    fn irregular(batch: BatchNumber) -> Self {
        let rows_mark = Digest::of(&batch.to_be_bytes());
        Self { id: BatchId(1000 + 3 * batch.0), time_ms: START_MS + 500 * (batch.0 / 2), rows_mark }
    }
}

impl Model {
    pub fn new(slice_bits: u8) -> Self {
        Self {
            slicing: Slicing::new(slice_bits).expect("scripts use at most 8 bits"),
            assets: AssetList::default(),
            entries: BTreeMap::new(),
            head: None,
            next_signer: LEDGER_SEEDS[0],
            signer: LEDGER_SEEDS[0],
            secret: SECRET,
            stamp: Stamp::irregular,
        }
    }

    pub fn entry(&mut self, write: &Write) -> Entry {
        match write {
            Write::Crafted(leaf) => Entry { blind: *leaf, open: OpenRecord::default() },
            Write::Row { account, asset, amount } => {
                let index = self.assets.insert(*asset).expect("scripts name few assets");
                self.in_both_forms(OpenRecord {
                    tag: self.secret.tag(account, asset),
                    asset: index,
                    amount: *amount,
                })
            }
        }
    }

    /// A record of an unlisted asset has no value hash, so it gets a made-up one.
    pub fn in_both_forms(&self, open: OpenRecord) -> Entry {
        let made_up = || Leaf { path: open.tag.path(), value_hash: ValueHash([1; 32]) };
        Entry { blind: open.blind(&self.assets).unwrap_or_else(made_up), open }
    }

    /// Makes the next batch, or genesis. The last write to a path counts, and no-ops are dropped.
    pub fn commit(&mut self, writes: &[Write]) -> Draft {
        let entries = writes.iter().map(|write| self.entry(write));
        let mut changes: BTreeMap<_, _> = entries.map(|entry| (entry.blind.path, entry)).collect();
        changes.retain(|path, new| {
            let old = self.entries.get(path).map_or(ValueHash::ZERO, |old| old.blind.value_hash);
            old != new.blind.value_hash
        });
        self.commit_as_given(self.by_slice(changes.into_values()))
    }

    pub fn by_slice(&self, entries: impl IntoIterator<Item = Entry>) -> Vec<Vec<Entry>> {
        let mut slices = vec![Vec::new(); self.slicing.count()];
        for entry in entries {
            slices[self.slicing.slice_of(&entry.blind.path)].push(entry);
        }
        slices
    }

    /// Makes the next batch of exactly these changes, whatever rules they break.
    pub fn commit_as_given(&mut self, slices: Vec<Vec<Entry>>) -> Draft {
        for entry in slices.iter().flatten() {
            match entry.blind.is_delete() {
                true => self.entries.remove(&entry.blind.path),
                false => self.entries.insert(entry.blind.path, *entry),
            };
        }
        let header = self.next_header();
        let table = (0..slices.len()).map(|slice| self.summary(header.batch, slice)).collect();
        let (assets, signer, secret) = (self.assets.encode(), self.signer, self.secret);
        let mut draft = Draft { header, table, assets, slices, signer, secret };
        if header.batch > 0 {
            (0..self.slicing.count()).for_each(|slice| draft.bind_slice(slice));
        }
        (self.head, self.signer) = (Some(draft.sign().signed.header), self.next_signer);
        draft
    }

    fn next_header(&self) -> Header {
        let batch = self.head.map_or(BatchNumber::GENESIS, |head| head.batch + 1);
        let Stamp { id, time_ms, rows_mark } = (self.stamp)(batch);
        Header {
            ledger: LEDGER,
            batch,
            id,
            time_ms,
            previous: self.head.map_or(HeaderHash::ZERO, |head| head.hash()),
            pre_root: self.head.map_or(Root::ZERO, |head| head.post_root),
            post_root: Subtree::of(&self.leaves(), 0).root(),
            slicing: self.slicing,
            table: Digest::ZERO,
            asset_count: self.assets.count(),
            assets: self.assets.digest(),
            rows_mark,
            key_id: KeyId::ZERO,
            next_key: key(self.next_signer).public(),
        }
    }

    fn summary(&self, batch: BatchNumber, slice: usize) -> SliceSummary {
        let leaves: Vec<_> = self.in_slice(slice).map(|entry| entry.blind).collect();
        let blinder = self.secret.blinder(&LEDGER, batch, slice);
        SliceSummary {
            subtree: Subtree::of(&leaves, self.slicing.bits()),
            totals: Totals::commitment(&self.totals(slice).digest(), &blinder),
            ..SliceSummary::default()
        }
    }

    pub fn totals(&self, slice: usize) -> Totals {
        let mut totals = Totals::default();
        self.in_slice(slice).for_each(|entry| totals.add(&entry.open));
        totals
    }

    pub fn in_slice(&self, slice: usize) -> impl Iterator<Item = &Entry> {
        let from_first = self.entries.range(self.slicing.first_path(slice)..);
        from_first
            .take_while(move |(path, _)| self.slicing.slice_of(path) == slice)
            .map(|(_, entry)| entry)
    }

    pub fn leaves(&self) -> Vec<Leaf> {
        self.entries.values().map(|entry| entry.blind).collect()
    }

    pub fn walk(&self, path: &Path) -> PathProof {
        walk(&self.leaves(), path, 0)
    }

    pub fn prove(&self, paths: &[Path]) -> Proof {
        Proof::join(&paths.iter().map(|path| (*path, self.walk(path))).collect::<Vec<_>>())
    }

    /// What an honest proof server would say. There must be a batch.
    pub fn answer(&self, paths: &[Path]) -> ProofAnswer {
        let Header { batch, post_root: root, .. } = self.head.expect("genesis is committed");
        let balance = |path| self.entries.get(path).map_or(Amount::ZERO, |entry| entry.open.amount);
        let balances = paths.iter().map(balance).collect();
        ProofAnswer { batch, root, stale: false, balances, proof: self.prove(paths) }
    }
}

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
