//! The made-up exchange. Every account and asset that it will ever hold has a number.

use std::io::{self, Write};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::spec::{self, Hash};

pub const ASSETS: usize = 200;
const ENTRIES_IN_AN_ACCOUNT: u32 = 8;
const ROWS_IN_A_TASK: usize = 1 << 14;
const TASKS_AT_ONCE: usize = 64;
const UNIT: u128 = 10u128.pow(18);

/// One account's holding of one asset, which may be zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry(pub u32);

impl Entry {
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// Some names would merge with a neighbour's if they were parsed, case-folded or normalised.
    pub fn account(self) -> String {
        let number = self.0 / ENTRIES_IN_AN_ACCOUNT;
        match number % 100 {
            1 => format!("0{}", number - 1),
            2 => format!("zo\u{eb}{number}"),
            3 => format!("Zo\u{eb}{}", number - 1),
            4 => format!("zoe\u{308}{}", number - 2),
            _ => number.to_string(),
        }
    }

    pub fn asset_number(self) -> usize {
        let (account, place) = (self.0 / ENTRIES_IN_AN_ACCOUNT, self.0 % ENTRIES_IN_AN_ACCOUNT);
        (account + place * 25) as usize % ASSETS
    }

    pub fn asset(self) -> String {
        asset_name(self.asset_number())
    }

    pub fn tag(self, secret: &Hash) -> Hash {
        let (account, asset) = (self.account(), self.asset());
        spec::tag(&spec::nonce(&spec::proof_key(secret, &account), &asset), &asset, &account)
    }
}

pub fn asset_name(number: usize) -> String {
    format!("A{number}")
}

/// Balances by entry. One in sixteen starts at zero, to leave something to insert and to miss.
pub fn genesis(entries: u32) -> Vec<u128> {
    let mut random = fastrand::Rng::with_seed(0);
    let balance = |index| if index % 16 == 15 { 0 } else { amount(&mut random) };
    (0..entries + (entries - 1) / 15).map(balance).collect()
}

pub fn amount(random: &mut fastrand::Rng) -> u128 {
    random.u128(1..1000 * UNIT)
}

/// The shortest decimal text for an amount.
pub fn decimal(amount: u128) -> String {
    let text = format!("{}.{:018}", amount / UNIT, amount % UNIT);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

pub fn units(decimal: &str) -> Option<u128> {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    format!("{whole}{fraction:0<18}").parse().ok()
}

pub fn dump(balances: &[u128], mut out: impl Write) -> io::Result<()> {
    writeln!(out, "account,asset,balance")?;
    let tasks: Vec<_> =
        (0..).step_by(ROWS_IN_A_TASK).zip(balances.chunks(ROWS_IN_A_TASK)).collect();
    let row = |(entry, &balance): (Entry, &u128)| {
        format!("{},{},{}\n", entry.account(), entry.asset(), decimal(balance))
    };
    let rows = |&(first, balances): &(u32, &[u128])| -> String {
        (first..).map(Entry).zip(balances).filter(|(_, balance)| **balance > 0).map(row).collect()
    };
    for tasks in tasks.chunks(TASKS_AT_ONCE) {
        for text in tasks.par_iter().map(rows).collect::<Vec<_>>() {
            out.write_all(text.as_bytes())?;
        }
    }
    out.flush()
}
