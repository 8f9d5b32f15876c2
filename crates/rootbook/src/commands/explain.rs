//! `explain`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use rootbook_cluster::read_trust;
use rootbook_protocol::{Encoded, Evidence, Fault, Finding, Unfounded};
use serde_json::json;

use super::{name_of, read_whole};
use crate::output::Output;

#[derive(Args)]
pub struct Explain {
    /// What a halted auditor wrote in its data/ folder; - for standard input
    evidence: PathBuf,
    /// The trust file [default: the nearest trust.json in a folder above the evidence]
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
}

impl Explain {
    /// Succeeds only if the evidence holds against the ledger.
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let evidence = Evidence::decode(&read_whole(&self.evidence, 1024)?)
            .with_context(|| format!("{} is not evidence", name_of(&self.evidence)))?;
        let trust_path = self.trust_path()?;
        let (wrong, batch, slice, reason) =
            match evidence.check(&read_trust(&trust_path)?.keyring()) {
                Ok(Finding { batch, fault }) => {
                    let slice =
                        if let Fault::BadSlice { slice, .. } = fault { Some(slice) } else { None };
                    ("ledger", batch, slice, fault.to_string())
                }
                // A key that we do not know says nothing for or against anyone.
                Err(Unfounded::Untrusted(error)) => {
                    return Err(error)
                        .with_context(|| format!("cannot judge by {}", trust_path.display()));
                }
                Err(unfounded) => ("accuser", None, None, unfounded.to_string()),
            };
        let place = batch.map_or(String::new(), |batch| format!(" at batch {batch}"));
        let text =
            format!("The {wrong} is wrong{place}: {reason}.\nJudged by {}.", trust_path.display());
        output.print(
            json!({ "wrong": wrong, "batch": batch, "slice": slice, "reason": reason }),
            text,
        )?;
        Ok(if wrong == "ledger" { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn trust_path(&self) -> Result<PathBuf> {
        let nearest = || {
            let evidence = std::path::absolute(&self.evidence).ok()?;
            evidence.ancestors().map(|folder| folder.join("trust.json")).find(|path| path.is_file())
        };
        self.trust.clone().or_else(nearest).context("give the trust file with --trust")
    }
}
