//! `submit` and `outcome`, whose exit codes an exchange acts on.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use clap::Args;
use rootbook_books::{BatchFile, read_batch};
use rootbook_client::submit::{Batch, Outcome, Reason, SubmitterSettings};
use rootbook_exchange::Exchange;
use rootbook_protocol::Root;
use serde_json::json;
use tokio::time::Instant;

use super::{ClusterFlag, NotationFlag};
use crate::input::name_of;
use crate::output::{Output, note, note_exchange_warnings};

#[derive(Args)]
pub struct Ask {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The exchange's own increasing number for the batch
    #[arg(long, value_name = "N")]
    id: u64,
    /// How long to keep trying before the answer is "unknown"
    #[arg(long, value_name = "SECONDS", default_value_t = SubmitterSettings::default().patience.as_secs() as u32)]
    timeout: u32,
}

impl Ask {
    pub async fn run(&self, output: Output) -> Result<ExitCode> {
        let outcome = self.exchange()?.outcome(self.id).await;
        Ok(Verdict::of(outcome, Reason::to_string).print(self.id, output))
    }

    /// Only the ledger may say "rejected" here, so a fault of our own must not exit with 1.
    pub fn failed(&self, error: Error, output: Output) -> Result<ExitCode> {
        Ok(Verdict::Unknown(format!("{error:#}")).print(self.id, output))
    }

    fn exchange(&self) -> Result<Exchange> {
        note_exchange_warnings();
        Exchange::with_patience(&self.cluster.path, Duration::from_secs(self.timeout.into()))
    }
}

#[derive(Args)]
pub struct Submit {
    /// Credits and debits, or new balances, as CSV or JSON Lines; - for standard input
    file: PathBuf,
    #[command(flatten)]
    ask: Ask,
    /// Save the batch only if M is the last saved id
    #[arg(long, value_name = "M")]
    after: Option<u64>,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Submit {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        // The file may be slow to come, and whoever gives up on us meanwhile asks `outcome`.
        let began = Instant::now();
        let verdict = match self.prepare() {
            Ok((exchange, file)) => {
                let batch = Batch { id: self.ask.id, after: self.after, rows: file.rows.clone() };
                let outcome = exchange.submit_since(began, batch).await;
                Verdict::of(outcome, |reason| match reason.row() {
                    Some(_) => format!("{}: {}", name_of(&self.file), file.explain(reason)),
                    None => reason.to_string(),
                })
            }
            Err(nothing_sent) => Verdict::Rejected(format!("{nothing_sent:#}")),
        };
        Ok(verdict.print(self.ask.id, output))
    }

    fn prepare(&self) -> Result<(Exchange, BatchFile)> {
        let max_rows = self.ask.cluster.open()?.max_rows()?;
        let file = read_batch(self.notation.open(&self.file)?, max_rows);
        Ok((self.ask.exchange()?, file.with_context(|| name_of(&self.file))?))
    }
}

enum Verdict {
    Saved { batch: u64, root: Root },
    Rejected(String),
    Unknown(String),
}

impl Verdict {
    fn of(outcome: Outcome, explain: impl FnOnce(&Reason) -> String) -> Self {
        match outcome {
            Outcome::Saved { batch, root } => Self::Saved { batch, root },
            Outcome::Rejected(reason) => Self::Rejected(explain(&reason)),
            Outcome::Unknown { cause } => Self::Unknown(cause),
        }
    }

    /// The exit code tells the outcome even if nothing can be printed.
    fn print(self, id: u64, output: Output) -> ExitCode {
        let (code, outcome, text) = match &self {
            Self::Saved { batch, root } => {
                (0, "saved", format!("id {id} is batch {batch}, root {root}"))
            }
            Self::Rejected(reason) => (1, "rejected", reason.clone()),
            Self::Unknown(cause) => (
                2,
                "unknown",
                format!(
                    "{cause}\nSubmit the same rows again, or ask `rootbook outcome --id {id}`."
                ),
            ),
        };
        let (batch, root, reason) = match self {
            Self::Saved { batch, root } => (Some(batch), Some(root), None),
            Self::Rejected(reason) | Self::Unknown(reason) => (None, None, Some(reason)),
        };
        let fields =
            json!({ "outcome": outcome, "id": id, "batch": batch, "root": root, "reason": reason });
        if let Err(error) = output.print(fields, format_args!("{outcome}: {text}")) {
            note(format_args!("{outcome}, but {error:#}"));
        }
        ExitCode::from(code)
    }
}
