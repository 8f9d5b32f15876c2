//! `verify`: checks a receipt, a joint receipt, or a statement of totals or of an account, offline.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_client::trust_files::TrustFiles;
use rootbook_protocol::{JointReceipt, Receipt, ReceiptError, Statement, Strict};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::earlier_trust::{mention_earlier_trust, trust_files_at};
use super::past::{MemberFlags, verify_account_statement, verify_statement};
use crate::input::name_of;
use crate::output::{Output, counted, harmless, time};
use crate::saved_file::SavedFile;

#[derive(Args)]
pub struct Verify {
    /// What `rootbook prove` or `rootbook statement` printed, or `rootbook totals` wrote; - for standard input
    receipt: PathBuf,
    /// The keys that you believe, and how many auditors you ask for. Of a folder with trust.json and
    /// earlier-trust/, the file of the receipt's time is used
    #[arg(long, value_name = "PATH", required_unless_present_any = ["cluster", "auditor", "desk"])]
    #[arg(conflicts_with_all = ["auditor", "desk"])]
    trust: Option<PathBuf>,
    /// Without --trust: find the trust file of its time in this cluster folder
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    own: MemberFlags,
    /// An earlier trust file, for a statement that opens before a change of keys or auditors
    #[arg(long, value_name = "FILE")]
    opening_trust: Option<PathBuf>,
}

impl Verify {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let files = match &self.trust {
            Some(path) => trust_files_at(path)?,
            None => {
                let mut files = self.own.trust_files(self.cluster.as_deref())?;
                // Evidence may come from a stolen key's thief, and a file of 0.3.0 lists such keys.
                files.newest = files.newest.without_retired_signers();
                files
            }
        };
        let name = name_of(&self.receipt);
        let text = match SavedFile::read(&self.receipt)? {
            SavedFile::AccountStatement(statement) => {
                let opening = self.opening_trust.as_deref().map(trust_files_at).transpose()?;
                return verify_account_statement(
                    &statement,
                    &name,
                    (&files, opening.as_ref().unwrap_or(&files)),
                    output,
                );
            }
            SavedFile::Other(text) => text,
        };
        ensure!(!text.starts_with("account,"), "{name} is CSV, and only the JSON form verifies");
        ensure!(
            self.opening_trust.is_none(),
            "--opening-trust is for an account's statement, and {name} is not one"
        );
        let is_not_one = || format!("{name} is not a receipt");
        let Strict::<Kind>(kind) = serde_json::from_str(&text).with_context(is_not_one)?;
        if kind.totals.is_some() {
            return verify_statement(&text, &name, &files, output);
        }
        let is_joint = kind.entries.is_some();
        let receipt = read_receipt(&text, is_joint).with_context(is_not_one)?;
        let statements =
            verify_receipt(&receipt, &files).with_context(|| format!("{name} does not hold"))?;
        let Statement { account, asset, holding, header, cosigners } = &statements[0];
        let mut fields = json!({
            "account": account,
            "batch": header.batch,
            "root": header.post_root,
            "cosigners": cosigners,
            "time_ms": header.time_ms,
        });
        if is_joint {
            let entry =
                |one: &Statement| json!({ "asset": one.asset, "balance": one.holding.balance() });
            fields["entries"] = statements.iter().map(entry).collect();
        } else {
            (fields["asset"], fields["balance"]) = (json!(asset), json!(holding.balance()));
        }
        output.print(fields, in_words(&statements, &receipt))
    }
}

pub(super) fn verify_receipt(
    receipt: &JointReceipt,
    files: &TrustFiles,
) -> Result<Vec<Statement>, ReceiptError> {
    files.judge(&receipt.header.header, |trust| receipt.verify(trust)).inspect_err(|error| {
        if let ReceiptError::Trust(error) = error {
            mention_earlier_trust(error);
        }
    })
}

/// The fields that tell a statement of totals and a joint receipt from a plain one.
#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Kind {
    totals: Option<IgnoredAny>,
    entries: Option<IgnoredAny>,
}

fn read_receipt(text: &str, is_joint: bool) -> serde_json::Result<JointReceipt> {
    if is_joint {
        serde_json::from_str(text).map(|Strict(joint)| joint)
    } else {
        serde_json::from_str(text).map(|Strict::<Receipt>(single)| single.into())
    }
}

pub(super) fn in_words(statements: &[Statement], receipt: &JointReceipt) -> String {
    let Statement { account, header, cosigners, .. } = &statements[0];
    let holding = |Statement { holding, asset, .. }: &Statement| match holding.balance() {
        Some(amount) => format!("{amount} {asset}"),
        None => format!("no {asset}"),
    };
    let holdings = statements.iter().map(holding).collect::<Vec<_>>().join(", ");
    let mut text = format!(
        "Verified: account \"{}\" held {holdings}.\n  batch     {}, closed {}\n  \
         root      {}\n  cosigned  by {}",
        harmless(account.as_str()),
        header.batch,
        time(header.time_ms),
        header.post_root,
        counted(*cosigners as u64, "auditor", "auditors"),
    );
    if receipt.has_all_assets() {
        text += "\nThat is every asset that the ledger had.";
    }
    if receipt.stale {
        text += "\nThe server said that it was stale, so there may have been newer batches.";
    }
    if receipt.reveals_proof_key {
        text +=
            "\nThis receipt holds the proof key: its reader can see all of the account's balances.";
    }
    text
}
