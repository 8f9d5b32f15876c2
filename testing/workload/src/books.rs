//! A made-up exchange's books. Its accounts, assets and opening balances all follow from a seed.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::accounts::{Accounts, NameBuffer};
use crate::random::{Purpose, Random};

/// One account's place for one asset, which may hold a balance or be empty.
pub type Slot = u32;

pub const SLOTS_AN_ACCOUNT: u32 = 8;
/// One slot in this many is empty at genesis, which gives 7.5 entries an account.
const EMPTY_EVERY: u64 = 16;
const LARGEST: u64 = 3_500_000_000;
/// The eighth decimal place, in units. No balance that the seed decides is smaller.
pub(crate) const LEAST_BALANCE: u128 = 10_000_000_000;

const GENESIS_ASSETS: u32 = 200;
const NEW_ASSETS: u32 = 300;
const WELL_KNOWN_ASSETS: [&str; 16] = [
    "BTC", "ETH", "USDT", "USDC", "SOL", "XRP", "EUR", "USD", "ADA", "DOGE", "LINK", "DOT", "AVAX",
    "LTC", "GBP", "JPY",
];
/// By [`Books::asset_number`].
pub static ASSET_NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let known = WELL_KNOWN_ASSETS.map(String::from);
    let others = (known.len() as u32..GENESIS_ASSETS).map(|number| format!("T{number:03}"));
    let new = (0..NEW_ASSETS).map(|number| format!("NEW{number}"));
    known.into_iter().chain(others).chain(new).collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Books {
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
    /// Whether the slots after those of genesis hold assets that genesis lacks.
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_assets: bool,
}

impl Books {
    pub fn new(entries: u64, seed: u64) -> Self {
        Self { entries, seed, room: 1000, accounts: Accounts::Numeric, new_assets: false }
    }

    pub fn validate(&self) -> Result<()> {
        let size = self.entries.saturating_add(self.room);
        ensure!((1..=LARGEST).contains(&size), "--entries plus --room must be 1 to {LARGEST}");
        Ok(())
    }

    /// Anybody can work this out, so it is for made-up books alone.
    pub fn secret(&self) -> [u8; 32] {
        let mut random = Random::new(self.seed, Purpose::Secret, 0);
        std::array::from_fn(|_| random.word() as u8)
    }

    /// Batches write the slots below this. Those above have names too, and never a balance.
    pub fn slots(&self) -> u32 {
        (self.genesis_slots() + self.room) as u32
    }

    /// No slot from here on has an opening balance.
    pub fn genesis_slots(&self) -> u64 {
        self.entries + self.entries / (EMPTY_EVERY - 1)
    }

    pub fn is_in_genesis(&self, slot: Slot) -> bool {
        u64::from(slot) < self.genesis_slots() && u64::from(slot) % EMPTY_EVERY != EMPTY_EVERY - 1
    }

    /// Zero is absent.
    pub fn opening_balance(&self, slot: Slot) -> u128 {
        if self.is_in_genesis(slot) { self.amount(slot, 0) } else { 0 }
    }

    /// The balance that `batch` leaves in `slot`, if it leaves one. Never zero.
    pub(crate) fn amount(&self, slot: Slot, batch: u64) -> u128 {
        let mut random = Random::new(self.seed, Purpose::Amount, batch << 32 | u64::from(slot));
        let dust = if random.chance(10) { random.below(LEAST_BALANCE as u64) } else { 0 };
        u128::from(1 + random.below(1_000_000_000_000)) * LEAST_BALANCE + u128::from(dust)
    }

    pub fn account(&self, slot: Slot) -> String {
        self.account_in(slot, &mut NameBuffer::default()).to_owned()
    }

    /// The same, with no allocation.
    pub fn account_in<'a>(&self, slot: Slot, buffer: &'a mut NameBuffer) -> &'a str {
        self.accounts.name(self.seed, slot / SLOTS_AN_ACCOUNT, buffer)
    }

    pub fn asset(&self, slot: Slot) -> &'static str {
        &ASSET_NAMES[self.asset_number(slot)]
    }

    /// An account's slots draw on separate lists, so they never share an asset. Early ones are
    /// the popular ones.
    pub fn asset_number(&self, slot: Slot) -> usize {
        if self.new_assets && u64::from(slot) >= self.genesis_slots() {
            // Few enough that one batch can bring in the same asset through several slices.
            let count = (self.room / 4).clamp(SLOTS_AN_ACCOUNT.into(), NEW_ASSETS.into()) as u32;
            return (GENESIS_ASSETS + slot % count) as usize;
        }
        let mut random = Random::new(self.seed, Purpose::Assets, slot.into());
        let choices = 1 + random.below((GENESIS_ASSETS / SLOTS_AN_ACCOUNT).into());
        let rank = random.below(choices) as u32;
        (rank * SLOTS_AN_ACCOUNT + slot % SLOTS_AN_ACCOUNT) as usize
    }
}
