//! `stream`, through which a matching engine in any language submits by writing to a pipe.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, bail};
use clap::Args;
use rootbook_admin::stop_signal;
use rootbook_exchange::Exchange;
use rootbook_exchange::stream::{self, End, Event};
use rootbook_protocol::BatchId;
use tracing::Level;

use super::ClusterFlag;
use super::submit::{UNKNOWN, Verdict};
use super::threads::on_few_threads;
use crate::output::{Output, note_at, note_exchange_warnings};

#[derive(Args)]
#[command(after_long_help = r#"Input, as JSON Lines:
  {"open": 42}
  {"account": "1001", "asset": "BTC", "change": "-0.25"}
  {"account": "1002", "asset": "BTC", "change": "0.25"}
  {"close": 42, "rows": 2, "closed_at": "2027-01-05T16:00:00.5Z"}

Keep each batch until its `saved` line is printed. Saved batches may be sent again."#)]
pub struct Stream {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The id that the first batch follows
    #[arg(long, value_name = "M")]
    after: BatchId,
    /// Where input waits during an outage [default: exchange/ in the cluster folder, or else TMPDIR]
    #[arg(long, value_name = "DIR")]
    spill: Option<PathBuf>,
}

impl Stream {
    pub fn run(self, output: Output) -> ExitCode {
        let unless_stopped = async {
            let signal = stop_signal()?;
            tokio::select! {
                code = self.submit(output) => code,
                () = signal => bail!("interrupted; a batch with no line yet may still be saved"),
            }
        };
        on_few_threads(unless_stopped).unwrap_or_else(|error| {
            output.fail(&error);
            ExitCode::from(UNKNOWN)
        })
    }

    async fn submit(&self, output: Output) -> Result<ExitCode> {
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
        };
        let tell = |event: Event| match event {
            Event::Decided { id, outcome, lines } => {
                Verdict::of(outcome, |reason| lines.explain(reason)).print(BatchId(id), output);
            }
            Event::Outage { cause } => {
                note_at(Level::WARN, format_args!("waiting for the ledger: {cause}"));
            }
        };
        let fault = match stream.run(std::io::stdin(), tell).await? {
            End::AllSaved => {
                // The work is done, so a slow reader holds up nothing now.
                output.until_read().await;
                return Ok(ExitCode::SUCCESS);
            }
            End::Rejected => return Ok(ExitCode::FAILURE),
            End::Unknown => return Ok(ExitCode::from(UNKNOWN)),
            // No `outcome` is asked, since that would also end the submit of a restarted writer.
            End::Unclosed { id } => anyhow!("the input ended before the close of id {id}"),
            End::BadLine { id: None, fault } => fault.into(),
            End::BadLine { id: Some(id), fault } => {
                // It may be a spoilt copy of a batch that is saved.
                let exchange = Exchange::open(&self.cluster.path)?;
                let earlier = exchange.outcome(id).await;
                Verdict::of_faulty_file(fault.to_string(), earlier).print(BatchId(id), output);
                fault.into()
            }
        };
        note_at(Level::ERROR, format_args!("error: {fault}"));
        Ok(ExitCode::FAILURE)
    }
}
