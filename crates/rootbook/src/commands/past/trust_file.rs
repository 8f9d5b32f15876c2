//! `trust`: the trust file of a batch's time, to hand over with old evidence.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;

use super::{AskerFlags, BatchFlags};
use crate::output::Output;

#[derive(Args)]
pub struct TrustFile {
    #[command(flatten)]
    asker: AskerFlags,
    #[command(flatten)]
    batch: BatchFlags,
}

impl TrustFile {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let asker = self.asker.open().await?;
        let header = self.batch.find(&asker.past).await?;
        let (attested, _) = asker.past.attested_under(header.batch, None).await?;
        let files = asker.trust_files();
        let trust = files.of_its_time(&header, |trust| trust.check(&attested).is_ok()).await;
        trust.check(&attested).context("no trust file can safely be chosen for that batch")?;
        output.print(&trust, serde_json::to_string_pretty(&trust)?)
    }
}
