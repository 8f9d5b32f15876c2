//! Writes what `explain` takes into the current folder, for `bench/interfaces/others` to time.
//!
//! Usage: false_batch ROOTBOOK ENTRIES CHANGES
//!
//! Evidence is about one slice of 64, so the ledger that lies holds only that slice of the dumps.
//! Its lie is about the slice's last row in the dumps, which takes longest to find.

#[path = "../tests/commands/forgery.rs"]
mod forgery;

use std::fs::{self, File};
use std::io::{BufWriter, Write as _};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use rootbook_model::{Model, SECRET, Write, trust};
use rootbook_protocol::{Account, Amount, Asset, Form};

fn main() -> Result<()> {
    let [_, program, entries, changes] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: false_batch ROOTBOOK ENTRIES CHANGES");
    };
    let (entries, changes): (u64, u64) = (entries.parse()?, changes.parse()?);
    let (mut model, asset): (_, Asset) = (Model::new(6), "BTC".parse()?);
    let is_in_slice = |number: &u64| {
        let account: Account = number.to_string().parse().expect("a number is an account");
        model.slicing.slice_of(&SECRET.tag(&account, &asset).path()) == 0
    };
    let accounts: Vec<u64> = (0..entries).into_par_iter().filter(is_in_slice).collect();
    let victim = *accounts.last().context("too few entries")?;
    let after = |account| if account == victim { 4 } else { 5 + u128::from(account < changes) };
    let row = |account: u64, coins: u128| Write::row(account, "BTC", coins * Amount::ONE.0);

    let genesis = model.commit(&Vec::from_iter(accounts.iter().map(|&account| row(account, 5))));
    let changed = accounts.iter().filter(|&&account| account < changes && account != victim);
    let shown = Vec::from_iter(changed.map(|&account| row(account, after(account))));
    let hidden = row(victim, after(victim));
    let (forged, piece) = forgery::commit_hiding(&mut model, &shown, &hidden, Form::Open);
    fs::write("evidence", forgery::evidence(program.as_ref(), Form::Open, &[genesis, forged]))?;
    fs::write("piece", piece)?;
    fs::write("trust.json", serde_json::to_vec(&trust())?)?;
    fs::write("secret", SECRET.to_hex())?;
    write_dump("before.csv", entries, |_| 5)?;
    write_dump("after.csv", entries, after)?;
    println!("{victim}");
    Ok(())
}

fn write_dump(name: &str, entries: u64, coins: impl Fn(u64) -> u128) -> Result<()> {
    let mut dump = BufWriter::new(File::create(name)?);
    writeln!(dump, "account,asset,balance")?;
    (0..entries).try_for_each(|account| writeln!(dump, "{account},BTC,{}", coins(account)))?;
    Ok(dump.flush()?)
}
