//! The made-up exchange's books, and their dump.

use std::io::{self, Write};

use rayon::prelude::*;
use rootbook_checker::spec::decimal;
use rootbook_workload::{Accounts, Books, Slot};

const ROWS_IN_A_TASK: usize = 1 << 14;
const TASKS_AT_ONCE: usize = 64;

/// One slot in sixteen starts empty, to leave something to insert and to miss.
pub fn of(entries: u32) -> Books {
    Books { room: 0, accounts: Accounts::Lookalike, ..Books::new(entries.into(), 0) }
}

/// Balances by slot.
pub fn genesis(books: &Books) -> Vec<u128> {
    (0..books.slots()).into_par_iter().map(|slot| books.opening_balance(slot)).collect()
}

pub fn dump(books: &Books, balances: &[u128], mut out: impl Write) -> io::Result<()> {
    writeln!(out, "account,asset,balance")?;
    let tasks: Vec<_> =
        (0..).step_by(ROWS_IN_A_TASK).zip(balances.chunks(ROWS_IN_A_TASK)).collect();
    let row = |(slot, &balance): (Slot, &u128)| {
        format!("{},{},{}\n", books.account(slot), books.asset(slot), decimal(balance))
    };
    let rows = |&(first, balances): &(Slot, &[u128])| -> String {
        (first..).zip(balances).filter(|(_, balance)| **balance > 0).map(row).collect()
    };
    for tasks in tasks.chunks(TASKS_AT_ONCE) {
        for text in tasks.par_iter().map(rows).collect::<Vec<_>>() {
            out.write_all(text.as_bytes())?;
        }
    }
    out.flush()
}
