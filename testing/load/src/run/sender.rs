//! Hands a batch to the ledger as an exchange would: whole, row by row, or as a file.
//!
//! Beforehand the rows are only values that an exchange would hold anyway. Encoding them, and all
//! else that the library or the command does, is on the clock.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_client::submit::{Kind, Sign};
use rootbook_exchange::{Balances, Batch, Changes, Exchange, Outcome, Rows};
use rootbook_protocol::{BatchId, BatchNumber, Root};
use serde::Deserialize;
use tempfile::{NamedTempFile, TempPath};
use tokio::process::Command;

use crate::naming::{NamedBatch, NamedRow};
use crate::product::product;

pub enum Way {
    Whole,
    /// How long before the close each row happens.
    Streamed(Vec<Duration>),
    Csv(TempPath),
}

pub type Submitted = BoxFuture<'static, Outcome>;

#[derive(Clone)]
pub struct BatchSender {
    pub exchange: Exchange,
    pub folder: PathBuf,
    /// Whose `submit` to run, if not that of the `rootbook` beside this program.
    pub program: Option<PathBuf>,
}

impl BatchSender {
    /// Blocks until the batch has closed, which is no sooner than `close`.
    pub fn send(&self, batch: &NamedBatch, way: Way, close: Instant) -> Submitted {
        match way {
            Way::Whole => {
                sleep_until(close);
                self.whole(batch)
            }
            Way::Streamed(before_close) => self.streamed(batch, &before_close, close),
            Way::Csv(file) => {
                sleep_until(close);
                let running = self.by_command(batch.id, file);
                let unknown = |error| Outcome::Unknown { cause: format!("{error:#}") };
                tokio::spawn(running.map(move |ended| ended.unwrap_or_else(unknown)))
                    .map(|joined| joined.expect("the task does not panic"))
                    .boxed()
            }
        }
    }

    pub fn whole(&self, batch: &NamedBatch) -> Submitted {
        let NamedBatch { id, .. } = *batch;
        self.exchange
            .submit(Batch { id: id.0, after: Some(id.0 - 1), rows: batch.encode() })
            .boxed()
    }

    fn streamed(&self, batch: &NamedBatch, before_close: &[Duration], close: Instant) -> Submitted {
        let NamedBatch { id, .. } = *batch;
        let mut open = self.exchange.open_batch(id.0, Some(id.0 - 1), batch.kind);
        let mut now = Instant::now();
        for (change, &before) in batch.rows.iter().zip(before_close) {
            if now < close - before {
                sleep_until(close - before);
                now = Instant::now();
            }
            let NamedRow { ref account, asset, sign, amount } = *change;
            let row =
                rootbook_exchange::Row { account: account.as_str(), asset, sign, amount: amount.0 };
            open.push(row).expect("made-up rows are well formed");
        }
        sleep_until(close);
        open.close().boxed()
    }

    fn by_command(&self, id: BatchId, file: TempPath) -> BoxFuture<'static, Result<Outcome>> {
        #[derive(Deserialize)]
        struct Saved {
            batch: BatchNumber,
            root: Root,
        }
        let (folder, program) = (self.folder.clone(), self.program.clone());
        Box::pin(async move {
            let mut submit = Command::new(program.map_or_else(product, Ok)?);
            submit.args(["submit", "--json", "-c"]).arg(folder).arg(&file);
            submit.args(["--id", &id.to_string(), "--after", &(id.0 - 1).to_string()]);
            let output = submit.kill_on_drop(true).output().await.context("cannot run `submit`")?;
            if !output.status.success() {
                let said = [output.stdout, output.stderr].concat();
                bail!("`submit` said {}", String::from_utf8_lossy(&said).trim());
            }
            let Saved { batch, root } = serde_json::from_slice(&output.stdout)?;
            Ok(Outcome::Saved { batch: batch.0, root })
        })
    }
}

impl NamedBatch {
    pub fn encode(&self) -> Rows {
        match self.kind {
            Kind::Changes => {
                let mut changes = Changes::new();
                for NamedRow { account, asset, sign, amount } in &*self.rows {
                    match sign {
                        Sign::Plus => changes.credit(account, *asset, *amount),
                        Sign::Minus => changes.debit(account, *asset, *amount),
                    }
                }
                changes.finish()
            }
            Kind::Balances => {
                let mut balances = Balances::new();
                self.rows.iter().for_each(|row| balances.set(&row.account, row.asset, row.amount));
                balances.finish()
            }
        }
    }

    /// The file is closed, since `submit` waits for one that is still open for writing.
    pub fn write_csv(&self) -> std::io::Result<TempPath> {
        let mut file = BufWriter::new(NamedTempFile::with_suffix(".csv")?);
        let column = if self.kind == Kind::Changes { "change" } else { "balance" };
        writeln!(file, "account,asset,{column}")?;
        for NamedRow { account, asset, sign, amount } in &*self.rows {
            let minus = if *sign == Sign::Minus { "-" } else { "" };
            writeln!(file, "{account},{asset},{minus}{amount}")?;
        }
        Ok(file.into_inner()?.into_temp_path())
    }
}

/// Tokio's timers are up to 2 ms late, which would be charged to the ledger.
pub fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}
