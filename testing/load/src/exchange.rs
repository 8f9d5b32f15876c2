//! A made-up exchange: its accounts, assets and opening balances all follow from a seed.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use rootbook_books::Generator;
use rootbook_protocol::{Account, Asset, Secret, Tag};
use serde::{Deserialize, Serialize};

use crate::accounts::{Accounts, NameBuffer};
use crate::random::{Purpose, Random};

/// One account's place for one asset, which may hold a balance or be empty.
pub type Slot = u32;

pub const SLOTS_AN_ACCOUNT: u32 = 8;
/// One slot in this many is empty at genesis, which gives 7.5 entries an account.
const EMPTY_EVERY: u64 = 16;
const LARGEST: u64 = 3_500_000_000;
const SLOTS_A_PART: u64 = 32_768;

const ASSET_COUNT: u32 = 200;
const WELL_KNOWN_ASSETS: [&str; 16] = [
    "BTC", "ETH", "USDT", "USDC", "SOL", "XRP", "EUR", "USD", "ADA", "DOGE", "LINK", "DOT", "AVAX",
    "LTC", "GBP", "JPY",
];
static ASSETS: LazyLock<Vec<Asset>> = LazyLock::new(|| {
    let name = |index: usize| match WELL_KNOWN_ASSETS.get(index) {
        Some(name) => name.parse(),
        None => format!("T{index:03}").parse(),
    };
    (0..ASSET_COUNT as usize).map(|index| name(index).expect("these names are valid")).collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Exchange {
    /// Entries at genesis
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    pub entries: u64,
    /// Decides the secret, the genesis and every batch
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// How many entries the books can grow by, beyond a fifteenth of genesis
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub room: u64,
    /// The form of account names
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub accounts: Accounts,
}

/// An entry by name.
#[derive(Clone, Debug)]
pub struct Entry {
    pub account: Account,
    pub asset: Asset,
}

impl Exchange {
    pub fn new(entries: u64, seed: u64) -> Self {
        Self { entries, seed, room: 1000, accounts: Accounts::Numeric }
    }

    pub fn validate(&self) -> Result<()> {
        let size = self.entries.saturating_add(self.room);
        ensure!((1..=LARGEST).contains(&size), "--entries plus --room must be 1 to {LARGEST}");
        Ok(())
    }

    /// Anybody can work this out, so it is for made-up books alone.
    pub fn secret(&self) -> Secret {
        let mut random = Random::new(self.seed, Purpose::Secret, 0);
        Secret(std::array::from_fn(|_| random.next() as u8))
    }

    /// Batches write the slots below this. Those above have names too, and never a balance.
    pub(crate) fn slots(&self) -> u32 {
        (self.genesis_slots() + self.room) as u32
    }

    fn genesis_slots(&self) -> u64 {
        self.entries + self.entries / (EMPTY_EVERY - 1)
    }

    pub(crate) fn is_in_genesis(&self, slot: Slot) -> bool {
        u64::from(slot) < self.genesis_slots() && u64::from(slot) % EMPTY_EVERY != EMPTY_EVERY - 1
    }

    /// The balance that `batch` leaves in `slot`, if it leaves one. Never zero.
    pub(crate) fn amount(&self, slot: Slot, batch: u64) -> u128 {
        const EIGHTH_DECIMAL: u128 = 10_000_000_000;
        let mut random = Random::new(self.seed, Purpose::Amount, batch << 32 | u64::from(slot));
        let dust = if random.chance(10) { random.below(EIGHTH_DECIMAL as u64) } else { 0 };
        u128::from(1 + random.below(1_000_000_000_000)) * EIGHTH_DECIMAL + u128::from(dust)
    }

    pub(crate) fn account<'a>(&self, slot: Slot, buffer: &'a mut NameBuffer) -> &'a str {
        self.accounts.name(self.seed, slot / SLOTS_AN_ACCOUNT, buffer)
    }

    /// An account's slots draw on separate lists, so they never share an asset. Early ones are
    /// the popular ones.
    pub(crate) fn asset(&self, slot: Slot) -> Asset {
        let mut random = Random::new(self.seed, Purpose::Assets, slot.into());
        let choices = 1 + random.below((ASSET_COUNT / SLOTS_AN_ACCOUNT).into());
        let rank = random.below(choices) as u32;
        ASSETS[(rank * SLOTS_AN_ACCOUNT + slot % SLOTS_AN_ACCOUNT) as usize]
    }

    pub(crate) fn entry(&self, slot: Slot) -> Entry {
        let account = self.account(slot, &mut NameBuffer::new()).parse();
        Entry { account: account.expect("made-up names are valid"), asset: self.asset(slot) }
    }
}

impl Entry {
    pub fn tag(&self, secret: &Secret) -> Tag {
        secret.tag(&self.account, &self.asset)
    }
}

impl Generator for Exchange {
    fn parts(&self) -> u64 {
        self.genesis_slots().div_ceil(SLOTS_A_PART)
    }

    fn rows(&self, part: u64, emit: &mut dyn FnMut(&str, Asset, u128)) {
        let slots = part * SLOTS_A_PART..self.genesis_slots().min((part + 1) * SLOTS_A_PART);
        let mut buffer = NameBuffer::new();
        for slot in slots.map(|slot| slot as Slot).filter(|&slot| self.is_in_genesis(slot)) {
            emit(self.account(slot, &mut buffer), self.asset(slot), self.amount(slot, 0));
        }
    }

    fn rows_hint(&self) -> u64 {
        self.entries
    }
}
