//! `explain`.

mod difference;
mod locate;
mod tree;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_admin::read_trust_with_retired_keys;
use rootbook_protocol::{Encoded, Evidence, Fault, Finding, Keyring, Unfounded};
use serde_json::json;

use super::earlier_trust::trust_files_at;
use crate::input::{name_of, read_headers, read_whole};
use crate::output::Output;
use locate::Trees;

#[derive(Args)]
pub struct Explain {
    /// What a halted auditor wrote in its data/ folder; - for standard input
    evidence: PathBuf,
    /// Your own trust file, or a folder with trust.json and earlier-trust/. Anyone can forge evidence
    /// that holds by a trust file of theirs
    #[arg(long, value_name = "PATH")]
    trust: PathBuf,
    /// The ledger's changes of key since the trust file: the feed's /v1/handovers, or any receipt
    #[arg(long, value_name = "FILE")]
    handovers: Option<PathBuf>,
    #[command(flatten)]
    trees: Trees,
}

impl Explain {
    /// Succeeds only if the evidence holds against the ledger.
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let evidence = Evidence::decode(&read_whole(&self.evidence, 1024)?)
            .with_context(|| format!("{} is not evidence", name_of(&self.evidence)))?;
        let judged_by = format!("Judged by {}.", self.trust.display());
        let Finding { batch, fault } = match evidence.check(&self.keyring()?) {
            Ok(finding) => finding,
            // A key that we do not know says nothing for or against anyone.
            Err(error @ (Unfounded::Untrusted(_) | Unfounded::Uncertified)) => {
                let trust = self.trust.display();
                let hint = format!(
                    "cannot judge by {trust} (for a later key give --handovers, and for a retired one \
                     give --trust the folder that also has earlier-trust/)"
                );
                return Err(error).context(hint);
            }
            // Nobody signs evidence, so one bad bit in a true file looks just like this.
            Err(error @ (Unfounded::Unrelated | Unfounded::Witness)) => {
                let file = name_of(&self.evidence);
                let hint = format!("cannot judge: {file} is damaged or false, so try another copy");
                return Err(error).context(hint);
            }
            Err(unfounded @ Unfounded::NoFault) => {
                let reason = unfounded.to_string();
                let text = format!("The accuser is wrong: {reason}.\n{judged_by}");
                let fields =
                    json!({ "wrong": "accuser", "batch": null, "slice": null, "reason": reason });
                return output.print(fields, text).map(|_| ExitCode::FAILURE);
            }
        };

        let (slice, located) = match (&evidence, fault) {
            (Evidence::BadSlice(dispute), Fault::BadSlice { slice, fault }) => {
                (Some(slice), self.trees.locate(dispute, fault)?)
            }
            _ => {
                ensure!(
                    self.trees.tree.is_none(),
                    "no slice is in dispute ({fault}), so leave out --tree"
                );
                (None, None)
            }
        };
        let place = batch.map_or(String::new(), |batch| format!(" at batch {batch}"));
        let entry = located.as_ref().map_or(String::new(), |located| format!("{located}\n"));
        let reason = fault.to_string();
        output.print(
            json!({ "wrong": "ledger", "batch": batch, "slice": slice, "reason": reason, "tree": located }),
            format!("The ledger is wrong{place}: {reason}.\n{entry}{judged_by}"),
        )
    }

    fn keyring(&self) -> Result<Keyring> {
        let keyring = match self.trust.metadata().is_ok_and(|it| it.is_dir()) {
            true => trust_files_at(&self.trust)?.keyring(),
            false => read_trust_with_retired_keys(&self.trust)?.keyring(),
        };
        let Some(file) = &self.handovers else { return Ok(keyring) };
        let mut headers = read_headers(file)?;
        headers.retain(|signed| signed.header.hands_over());
        keyring.after(&headers).with_context(|| format!("in {}", name_of(file)))
    }
}
