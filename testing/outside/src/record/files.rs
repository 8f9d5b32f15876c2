//! A batch as text.

use std::fmt::Write;

use rootbook_checker::spec;
use rootbook_workload::{Batch as Rows, Books, Kind, Slot};

pub fn csv(books: &Books, rows: &Rows) -> String {
    let mut csv = format!("account,asset,{}\n", amount_name(rows));
    for &(slot, amount) in &rows.rows {
        writeln!(csv, "{},{},{}", books.account(slot), books.asset(slot), decimal(amount))
            .expect("a string has room");
    }
    csv
}

pub fn json_lines(books: &Books, rows: &Rows) -> String {
    let name = amount_name(rows);
    let line = |&(slot, amount): &(Slot, i128)| {
        let (account, asset, amount) = (books.account(slot), books.asset(slot), decimal(amount));
        format!("{{\"account\":\"{account}\",\"asset\":\"{asset}\",\"{name}\":\"{amount}\"}}\n")
    };
    rows.rows.iter().map(line).collect()
}

fn amount_name(rows: &Rows) -> &str {
    if rows.kind == Kind::Balances { "balance" } else { "change" }
}

fn decimal(amount: i128) -> String {
    format!("{}{}", if amount < 0 { "-" } else { "" }, spec::decimal(amount.unsigned_abs()))
}
