//! `stream`, through which a matching engine in any language submits by writing to a pipe.

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, bail};
use clap::Args;
use rootbook_exchange::Exchange;
use rootbook_exchange::stream::{self, End, Event};
use rootbook_node::stop_signal;
use rootbook_protocol::BatchId;
use serde_json::json;
use tracing::Level;

use super::submit::{UNKNOWN, Verdict};
use super::threads::on_few_threads;
use super::{ClusterFlag, ColumnsFlag};
use crate::output::{Output, note_at, note_exchange_warnings};

#[derive(Args)]
#[command(after_long_help = r#"Input, as JSON Lines:
  {"open": 42}
  {"account": "1001", "asset": "BTC", "change": "-0.25"}
  {"account": "1002", "asset": "BTC", "change": "0.25"}
  {"close": 42, "rows": 2, "closed_at": "2027-01-05T16:00:00.5Z"}

A close may also state deposits less withdrawals, as "flows": {"BTC": "-1.5"}.
Keep each batch until it is stored, as --stored or `status` tells. Saved batches may be sent again."#)]
pub struct Stream {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The id that the first batch follows
    #[arg(long, value_name = "M")]
    after: BatchId,
    /// Where input waits during an outage [default: exchange/ in the cluster folder, or else TMPDIR]
    #[arg(long, value_name = "DIR")]
    spill: Option<PathBuf>,
    /// Also print a line as more batches reach the store, and wait for the last before exiting
    #[arg(long)]
    stored: bool,
    #[command(flatten)]
    columns: ColumnsFlag,
}

impl Stream {
    pub fn run(self, output: Output) -> ExitCode {
        output.keep_exit_code();
        let to_the_end = async {
            let ended = self.submit(output).await;
            // The work is done, so a slow reader holds up nothing now.
            close_input();
            // After the lines before it, since a full queue drops lines.
            output.until_read().await;
            let code =
                ended.map_or_else(|error| fail(&error, UNKNOWN, output), |it| it.print(output));
            output.until_read().await;
            code
        };
        let unless_stopped = async {
            let signal = stop_signal()?;
            tokio::select! {
                code = to_the_end => Ok(code),
                () = signal => bail!("interrupted; a batch with no line yet may still be saved"),
            }
        };
        on_few_threads(unless_stopped).unwrap_or_else(|error| fail(&error, UNKNOWN, output))
    }

    async fn submit(&self, output: Output) -> Result<Ending> {
        output.never_wait()?;
        note_exchange_warnings();
        let spill_folders = match &self.spill {
            // A mistake here must not wait for an outage to show.
            Some(folder) => match tempfile::tempfile_in(folder) {
                Ok(_) => vec![folder.clone()],
                Err(error) => bail!("--spill: cannot write in {}: {error}", folder.display()),
            },
            None => vec![self.cluster.path.join("exchange"), std::env::temp_dir()],
        };
        let stream = stream::Stream {
            cluster: self.cluster.open()?.into(),
            after: self.after.0,
            spill_folders,
            tells_stored: self.stored,
            columns: self.columns.get(),
        };
        let mut ending = Ending::AllSaved;
        let tell = |event: Event| match event {
            Event::Decided { id, outcome, lines, breaches } => {
                match Verdict::of(outcome, |it| lines.explain(it) + &it.other_breaches(breaches)) {
                    saved @ Verdict::Saved { .. } => {
                        saved.print(BatchId(id), output);
                    }
                    verdict => ending = Ending::NotSaved(BatchId(id), verdict),
                }
            }
            Event::Stored { id } => {
                let _the_writer_keeps_them =
                    output.print(json!({ "stored_id": id }), format_args!("stored: up to id {id}"));
            }
            Event::Outage { cause } => {
                note_at(Level::WARN, format_args!("waiting for the ledger: {cause}"));
            }
        };
        Ok(match stream.run(std::io::stdin(), tell).await? {
            End::AllSaved | End::Rejected | End::Unknown => ending,
            // No `outcome` is asked, since that would also end the submit of a restarted writer.
            End::Unclosed { id } => {
                Ending::BadInput(anyhow!("the input ended before the close of id {id}"))
            }
            End::BadLine { id: None, fault } => Ending::BadInput(fault.into()),
            End::BadLine { id: Some(id), fault } => {
                let exchange = Exchange::open(&self.cluster.path)?;
                let verdict = Verdict::of_refused(&exchange, id, fault.to_string()).await;
                Ending::BadBatch(BatchId(id), verdict, fault)
            }
        })
    }
}

/// What is left to say, after each saved batch has had its line.
enum Ending {
    AllSaved,
    NotSaved(BatchId, Verdict),
    BadBatch(BatchId, Verdict, rootbook_books::Error),
    BadInput(anyhow::Error),
}

impl Ending {
    fn print(self, output: Output) -> ExitCode {
        match self {
            Self::AllSaved => ExitCode::SUCCESS,
            Self::NotSaved(id, verdict) => {
                let code = verdict.print(id, output);
                note_at(Level::ERROR, format_args!("error: stopped at id {id}"));
                code
            }
            Self::BadBatch(id, verdict, fault) => {
                verdict.print(id, output);
                note_at(Level::ERROR, format_args!("error: stopped at id {id}: {fault}"));
                ExitCode::FAILURE
            }
            Self::BadInput(fault) => fail(&fault, 1, output),
        }
    }
}

fn fail(error: &anyhow::Error, code: u8, output: Output) -> ExitCode {
    output.fail(error);
    ExitCode::from(code)
}

/// A writer that reads only once it has written must get an error, and not wait for us as we do for it.
fn close_input() {
    let _exiting_closes_it_too =
        File::open("/dev/null").and_then(|nothing| Ok(rustix::stdio::dup2_stdin(nothing)?));
}
