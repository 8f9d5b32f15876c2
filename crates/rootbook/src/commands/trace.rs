//! `trace`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use rootbook_client::status::status;
use rootbook_io::Retry;
use rootbook_rpc::Transport;
use rootbook_trace::{Auditors, gather};

use super::ClusterFlag;
use crate::output::Output;

/// For a batch that is still on its way.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Trace {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// A batch of the last hour. By default, the newest
    #[arg(long, value_name = "N")]
    batch: Option<u64>,
}

impl Trace {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let transport = self.cluster.open()?.transport()?;
        let batch = match self.batch {
            Some(batch) => batch,
            None => newest(&transport).await?,
        };
        let mut retry = Retry::every(RETRY_PAUSE).within(PATIENCE);
        loop {
            let gathered = gather(&transport, batch..=batch, Auditors::Decider).await;
            let Some(trace) = rootbook_trace::Trace::of(&gathered, batch) else {
                let newest = newest(&transport).await?;
                match batch {
                    0 => bail!("batch 0 is genesis, which has no trace"),
                    _ if batch > newest => {
                        bail!("batch {batch} is not published: the newest is {newest}")
                    }
                    _ if gathered.silent.is_empty() => bail!(
                        "no node has notes of batch {batch}: each keeps an hour's, until it restarts"
                    ),
                    _ => bail!(
                        "no node that answers has notes of batch {batch}, and none came from {}",
                        gathered.silent.join(", ")
                    ),
                }
            };
            if trace.is_whole() || !retry.again().await {
                return output.print(&trace, &trace);
            }
        }
    }
}

async fn newest(transport: &Transport) -> Result<u64> {
    let batch = status(transport).await.batch;
    Ok(batch.context("no node of the cluster answers")?.0)
}
