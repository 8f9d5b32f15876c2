//! Puts the workload's numbered entries and rows in the product's types.

use std::sync::{Arc, LazyLock};

use rootbook_books::Generator;
use rootbook_client::submit::{Kind, Sign};
use rootbook_protocol::{Account, Amount, Asset, BatchId, Secret, Tag};
use rootbook_workload::{ASSET_NAMES, Batch, Books, NameBuffer, Slot};

const SLOTS_A_PART: u64 = 32_768;

static ASSETS: LazyLock<Vec<Asset>> = LazyLock::new(|| {
    ASSET_NAMES.iter().map(|name| name.parse().expect("made-up names are valid")).collect()
});

/// An entry by name.
#[derive(Clone, Debug)]
pub struct Entry {
    pub account: Account,
    pub asset: Asset,
}

impl Entry {
    pub fn of(books: &Books, slot: Slot) -> Self {
        let account = books.account_in(slot, &mut NameBuffer::default()).parse();
        let asset = ASSETS[books.asset_number(slot)];
        Self { account: account.expect("made-up names are valid"), asset }
    }

    pub fn tag(&self, secret: &Secret) -> Tag {
        secret.tag(&self.account, &self.asset)
    }
}

/// A row, as an exchange holds it.
#[derive(Clone)]
pub struct NamedRow {
    pub account: Account,
    pub asset: Asset,
    pub sign: Sign,
    pub amount: Amount,
}

#[derive(Clone)]
pub struct NamedBatch {
    pub id: BatchId,
    pub kind: Kind,
    pub rows: Arc<[NamedRow]>,
}

impl NamedBatch {
    pub fn of(books: &Books, batch: &Batch, id: BatchId) -> Self {
        let name = |&(slot, amount): &(Slot, i128)| {
            let Entry { account, asset } = Entry::of(books, slot);
            let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
            NamedRow { account, asset, sign, amount: Amount(amount.unsigned_abs()) }
        };
        let kind = match batch.kind {
            rootbook_workload::Kind::Changes => Kind::Changes,
            rootbook_workload::Kind::Balances => Kind::Balances,
        };
        Self { id, kind, rows: batch.rows.iter().map(name).collect() }
    }
}

/// The opening balances, as a dump that is made up while it is read.
pub struct OpeningDump(pub Books);

impl Generator for OpeningDump {
    fn parts(&self) -> u64 {
        self.0.genesis_slots().div_ceil(SLOTS_A_PART)
    }

    fn rows(&self, part: u64, emit: &mut dyn FnMut(&str, Asset, u128)) {
        let (books, mut buffer) = (&self.0, NameBuffer::default());
        let slots = part * SLOTS_A_PART..books.genesis_slots().min((part + 1) * SLOTS_A_PART);
        for slot in slots.map(|slot| slot as Slot).filter(|&slot| books.is_in_genesis(slot)) {
            let asset = ASSETS[books.asset_number(slot)];
            emit(books.account_in(slot, &mut buffer), asset, books.opening_balance(slot));
        }
    }

    fn rows_hint(&self) -> u64 {
        self.0.entries
    }
}
