//! `submit` and `outcome`, whose exit codes an exchange acts on.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_books::BatchReader;
use rootbook_books::Error::Line;
use rootbook_client::submit::{CloseTime, Outcome, Reason, SubmitterSettings};
use rootbook_exchange::Exchange;
use rootbook_io::SystemClock;
use rootbook_protocol::{BatchId, BatchNumber, Root};
use rootbook_rpc::Role;
use serde_json::json;
use tokio::time::Instant;

use super::flows::FlowsFlag;
use super::jump::JumpFlag;
use super::past::ClosedAtFlag;
use super::threads::{on_few_threads, on_this_thread};
use super::{ClusterFlag, NotationFlag};
use crate::input::name_of;
use crate::output::{Output, note, note_exchange_warnings, with_causes};

/// The exit code that says nothing of a batch.
pub(super) const UNKNOWN: u8 = 2;
/// Reading this much takes less time than starting threads to send it meanwhile.
const SMALL_FILE_BYTES: u64 = 512 << 10;

#[derive(Args)]
pub struct Ask {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The exchange's own increasing number for the batch
    #[arg(long, value_name = "N")]
    id: BatchId,
    /// How long to keep trying before the answer is "unknown"
    #[arg(long, value_name = "SECONDS", default_value_t = SubmitterSettings::default().patience.as_secs() as u32)]
    timeout: u32,
}

impl Ask {
    pub fn run(self, output: Output) -> ExitCode {
        let ask = async {
            let outcome = self.exchange()?.outcome(self.id.0).await;
            Ok(Verdict::of(outcome, |reason| format!("{reason}{}", reason.other_breaches(&[]))))
        };
        Verdict::or_unknown(on_this_thread(ask)).print(self.id, output)
    }

    fn exchange(&self) -> Result<Exchange> {
        note_exchange_warnings();
        let patience = Duration::from_secs(self.timeout.into());
        Exchange::of_process(
            self.cluster.open()?,
            SubmitterSettings { patience, ..Default::default() },
        )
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
    after: Option<BatchId>,
    #[command(flatten)]
    jump: JumpFlag,
    #[command(flatten)]
    closed_at: ClosedAtFlag,
    #[command(flatten)]
    flows: FlowsFlag,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Submit {
    pub fn run(self, output: Output) -> ExitCode {
        crate::allocator::use_small_pages();
        let about = std::fs::metadata(&self.file);
        let verdict = match about.is_ok_and(|it| it.is_file() && it.len() < SMALL_FILE_BYTES) {
            true => on_this_thread(self.submit()),
            false => on_few_threads(self.submit()),
        };
        Verdict::or_unknown(verdict).print(self.ask.id, output)
    }

    async fn submit(&self) -> Result<Verdict> {
        // The file may be slow to come, and whoever gives up on us meanwhile asks `outcome`.
        let (began, began_at) = (Instant::now(), CloseTime::now(&SystemClock));
        let (name, cluster) = (name_of(&self.file), self.ask.cluster.open()?);
        // Before the file, since it watches for a suspension of this machine from now on.
        let (roster, exchange) = (cluster.roster()?, self.ask.exchange()?);
        let (max_rows, input) = (cluster.max_rows()?, self.notation.open(&self.file)?);
        let got_at = input.ending().got_at(began_at);
        if let Some(doubt) = self.doubt_about_id(&exchange).await? {
            return Ok(Verdict::of_refused(&exchange, self.ask.id.0, doubt).await);
        }
        let flows = match self.flows.read(&self.file) {
            Err(fault) if matches!(fault.downcast_ref(), Some(Line { .. })) => {
                let fault = with_causes(&fault);
                return Ok(Verdict::of_refused(&exchange, self.ask.id.0, fault).await);
            }
            flows => flows?.unwrap_or_default(),
        };
        let send_rows = || -> Result<_> {
            let reader = BatchReader::start(input)?;
            let mut batch = exchange.open_batch_since(
                began,
                self.ask.id.0,
                self.after.map(u64::from),
                reader.kind(),
            );
            batch.set_flows(flows);
            let lines =
                reader.read(max_rows, |row| batch.push(row).expect("the reader has checked it"))?;
            Ok((batch, lines))
        };
        let (batch, lines) = match send_rows().map_err(anyhow::Error::downcast) {
            Ok(sent) => sent,
            Err(Ok(fault @ Line { .. })) => {
                let fault = format!("{name}: {fault}");
                return Ok(Verdict::of_refused(&exchange, self.ask.id.0, fault).await);
            }
            Err(Ok(error)) => return Err(error).context(name),
            Err(Err(error)) => return Err(error),
        };
        let got = got_at.unwrap_or_else(|| CloseTime::now(&SystemClock));
        let close_time = self.closed_at.of_batch().map_or(got, CloseTime::Stated);
        // The fence of that `outcome` is lost in a restore, which keeps none of the ledger nodes' keys.
        ensure!(
            cluster.roster()?.with_role(Role::Ledger).any(|node| roster.admit(&node.key).is_some()),
            "the ledger's keys were all replaced while {name} was read, as by a restore, so it was not sent"
        );
        let (breaches, outcome) = (batch.breaches(), batch.close_with(close_time).await);
        Ok(Verdict::of(outcome, |reason| {
            let others = reason.other_breaches(&breaches.take());
            match reason.row() {
                Some(_) => format!("{name}: {}{others}", lines.explain(reason)),
                None => format!("{reason}{others}"),
            }
        }))
    }

    /// The ledger is asked for its last id only if that could matter.
    async fn doubt_about_id(&self, exchange: &Exchange) -> Result<Option<String>> {
        let id = self.ask.id.0;
        if !self.jump.doubts(self.after.map_or(1, u64::from), id) {
            return Ok(None);
        }
        Ok(self.jump.check(exchange.last_id().await?, id).err().map(|doubt| doubt.to_string()))
    }
}

/// "Rejected" is the word of the ledger or of the rows. No error leads to it.
pub(super) enum Verdict {
    Saved { batch: BatchNumber, root: Root },
    Rejected(String),
    Unknown(String),
}

impl Verdict {
    fn or_unknown(verdict: Result<Self>) -> Self {
        verdict.unwrap_or_else(|error| Self::Unknown(with_causes(&error)))
    }

    /// For a batch that is not sent. It may be a spoilt copy of one that is saved, so the ledger is
    /// asked about its id.
    pub async fn of_refused(exchange: &Exchange, id: u64, fault: String) -> Self {
        match exchange.outcome(id).await {
            Outcome::Rejected(Reason::IdTooLow { .. }) => Self::Rejected(fault),
            Outcome::Rejected(_) => {
                exchange.report_stop(&format!("id {id} was rejected: {fault}")).await;
                Self::Rejected(fault)
            }
            Outcome::Saved { batch, .. } => Self::Unknown(format!(
                "this id is saved, as batch {batch}, but its rows cannot be compared with {fault}"
            )),
            Outcome::Unknown { cause } => {
                Self::Unknown(format!("this id may be saved ({cause}), and {fault}"))
            }
        }
    }

    pub fn of(outcome: Outcome, explain: impl FnOnce(&Reason) -> String) -> Self {
        match outcome {
            Outcome::Saved { batch, root } => Self::Saved { batch: BatchNumber(batch), root },
            Outcome::Rejected(reason) => Self::Rejected(explain(&reason)),
            Outcome::Unknown { cause } => Self::Unknown(cause),
        }
    }

    /// The exit code tells the outcome even if nothing can be printed.
    pub fn print(self, id: BatchId, output: Output) -> ExitCode {
        let (code, outcome, text) = match &self {
            Self::Saved { batch, root } => {
                (0, "saved", format!("id {id} is batch {batch}, root {root}"))
            }
            Self::Rejected(reason) => (1, "rejected", reason.clone()),
            Self::Unknown(cause) => (
                UNKNOWN,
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
