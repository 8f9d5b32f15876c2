//! The made-up books, and batches that follow from a seed alone.
//!
//! A batch must not depend on which batches before it were saved, or the record could not name it
//! by its seed. So the even entries of genesis are never emptied and take only tiny debits, and
//! the others take no debits at all.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rayon::prelude::*;
use rootbook_books::Generator;
use rootbook_checker::record::Recipe;
use rootbook_checker::{Batch, Entry, Hash, Inputs};
use rootbook_client::submit::{Kind, Malformed, Row, Rows, RowsBuilder, Sign};
use rootbook_load::{Exchange, OpeningDump};
use rootbook_protocol::Asset;
use serde::Deserialize;

/// In a cluster folder from `bench init`, and copied into the record.
pub const BOOKS_FILE: &str = "load.json";
/// No balance of genesis is smaller.
const LEAST_BALANCE: i128 = 10_000_000_000;
const NEW_ASSETS: usize = 300;

pub struct Workload {
    secret: Hash,
    /// Account numbers and assets. The entries after these are empty at genesis.
    names: Vec<(u32, Asset)>,
    balances: Vec<u128>,
    new_assets: Vec<Asset>,
}

impl Workload {
    pub fn read(folder: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Books {
            exchange: Exchange,
        }
        let path = folder.join(BOOKS_FILE);
        let place = || format!("cannot read {}, which `bench init` makes", path.display());
        let Books { exchange } =
            serde_json::from_slice(&fs::read(&path).with_context(place)?).with_context(place)?;
        exchange.validate().with_context(place)?;
        ensure!(exchange.entries <= 1 << 31, "these books are too large for the checker");
        let rows = (0..OpeningDump(exchange).parts()).into_par_iter().flat_map_iter(|part| {
            let mut rows = Vec::new();
            OpeningDump(exchange).rows(part, &mut |account, asset, amount| {
                rows.push(((account.parse::<u32>().expect("accounts are numbers"), asset), amount));
            });
            rows
        });
        let (names, balances) = rows.unzip();
        let new_assets = (0..NEW_ASSETS).map(|n| format!("NEW{n}").parse());
        let new_assets = new_assets.collect::<Result<_, _>>()?;
        Ok(Self { secret: exchange.secret(), names, balances, new_assets })
    }

    fn asset_of(&self, entry: Entry) -> &Asset {
        let named = self.names.get(entry as usize).map(|(_, asset)| asset);
        named.unwrap_or_else(|| &self.new_assets[entry as usize % NEW_ASSETS])
    }

    fn is_never_emptied(&self, entry: Entry) -> bool {
        entry.is_multiple_of(2) && (entry as usize) < self.names.len()
    }

    pub fn kind(batch: &Batch) -> Kind {
        if batch.gives_balances { Kind::Balances } else { Kind::Changes }
    }

    pub fn push_rows(
        &self,
        rows: &[(Entry, i128)],
        mut push: impl FnMut(Row<'_>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        rows.iter().try_for_each(|&(entry, amount)| {
            let (account, asset) = (&self.account(entry), *self.asset_of(entry));
            let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
            push(Row { account, asset, sign, amount: amount.unsigned_abs() })
        })
    }

    pub fn encode(&self, batch: &Batch) -> Result<Rows> {
        let mut rows = RowsBuilder::new(Self::kind(batch));
        self.push_rows(&batch.rows, |row| rows.push(row))?;
        Ok(rows.finish())
    }
}

impl Inputs for Workload {
    fn secret(&self) -> &Hash {
        &self.secret
    }

    fn entries(&self) -> Entry {
        (self.names.len() + self.names.len() / 16 + 1000) as Entry
    }

    fn account(&self, entry: Entry) -> String {
        let named = self.names.get(entry as usize);
        named.map_or_else(|| format!("new {entry}"), |(account, _)| account.to_string())
    }

    fn asset(&self, entry: Entry) -> &str {
        self.asset_of(entry).as_str()
    }

    fn opening_balance(&self, entry: Entry) -> u128 {
        self.balances.get(entry as usize).copied().unwrap_or(0)
    }

    fn batch(&self, recipe: &Recipe) -> Batch {
        let mut random = Rng::with_seed(recipe.seed);
        let gives_balances = !recipe.overdraws && random.u8(..10) < 3;
        let (entries, count) = (self.entries(), recipe.rows.min(self.entries()));
        let row = |index: u32| {
            let large = LEAST_BALANCE * i128::from(random.u32(1..));
            if gives_balances {
                // Each row has a stretch of its own, so no entry is named twice.
                let stretch = entries / count;
                let entry = index * stretch + random.u32(..stretch);
                (entry, if !self.is_never_emptied(entry) && random.bool() { 0 } else { large })
            } else {
                let entry = random.u32(..entries);
                let is_debit = self.is_never_emptied(entry) && random.bool();
                (entry, if is_debit { -random.i128(1..1000) } else { large })
            }
        };
        let mut rows: Vec<_> = (0..count).map(row).collect();
        if recipe.overdraws && count > 0 {
            rows[random.u32(..count) as usize].1 = -(1 << 120);
        }
        Batch { gives_balances, rows }
    }
}
