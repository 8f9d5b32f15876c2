//! The books that a cluster from `bench init` was founded on, and batches of them for the library.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rootbook_client::submit::{self, Malformed, Row, Rows, RowsBuilder, Sign};
use rootbook_workload::{Batch, Books, Kind, NameBuffer, Slot};
use serde::Deserialize;

/// Adds room for entries in assets that genesis lacks.
pub fn read(cluster: &Path) -> Result<Books> {
    #[derive(Deserialize)]
    struct Recipe {
        exchange: Books,
    }
    let path = cluster.join("load.json");
    let place = || format!("cannot read {}, which `bench init` makes", path.display());
    let Recipe { exchange: books } =
        serde_json::from_slice(&fs::read(&path).with_context(place)?).with_context(place)?;
    books.validate().with_context(place)?;
    ensure!(books.entries <= 1 << 31, "these books are too large for the checker");
    Ok(Books { room: books.entries / 16 + 1000, new_assets: true, ..books })
}

pub fn kind(batch: &Batch) -> submit::Kind {
    match batch.kind {
        Kind::Changes => submit::Kind::Changes,
        Kind::Balances => submit::Kind::Balances,
    }
}

pub fn push_rows(
    books: &Books,
    rows: &[(Slot, i128)],
    mut push: impl FnMut(Row<'_>) -> Result<(), Malformed>,
) -> Result<()> {
    let mut buffer = NameBuffer::default();
    rows.iter().try_for_each(|&(slot, amount)| {
        let (account, asset) = (books.account_in(slot, &mut buffer), books.asset(slot).parse()?);
        let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
        Ok(push(Row { account, asset, sign, amount: amount.unsigned_abs() })?)
    })
}

pub fn encode(books: &Books, batch: &Batch) -> Result<Rows> {
    let mut rows = RowsBuilder::new(kind(batch));
    push_rows(books, &batch.rows, |row| rows.push(row))?;
    Ok(rows.finish())
}
