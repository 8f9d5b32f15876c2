//! `auditor status`, `auditor heads` and `auditor compare`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use rootbook_admin::{AuditorStatus, Compared, Heads};
use rootbook_protocol::{BatchNumber, SignedHeader};
use serde::Deserialize;
use serde_json::json;

use crate::input::{MOST_HEADERS_MIB, headers_in, name_of, read_whole};
use crate::not_known::NOT_KNOWN;
use crate::output::{Output, counted};
use crate::paths::DataFlag;

#[derive(Args)]
#[command(
    after_long_help = "Auditors that watch each other catch a ledger that shows them two histories. In node.toml:
  [peers]
  listen = \"0.0.0.0:7400\"            # or publish = \"s3://BUCKET/PREFIX\"
  watch.auditor-2 = \"https://audit.example\""
)]
pub struct Status {
    /// The auditor's folder. It may be running
    folder: PathBuf,
    #[command(flatten)]
    data: DataFlag,
}

impl Status {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let status = AuditorStatus::read(&self.folder, self.data.path())?;
        let at = |batch: Option<BatchNumber>| {
            batch.map_or("with no batch".into(), |batch| format!("at batch {batch}"))
        };
        let why =
            |detail: &Option<String>| detail.as_ref().map_or(".".into(), |it| format!(": {it}."));
        let AuditorStatus { name, state, batch, detail, peers, .. } = &status;
        let mut lines = vec![format!("{name} is {state}, {}{}", at(*batch), why(detail))];
        let width = peers.iter().map(|peer| peer.name.len()).max().unwrap_or(0);
        for peer in peers {
            let mut line = format!("  {:width$}  {:12}  {}", peer.name, peer.state, at(peer.batch));
            line.extend(peer.halted.then_some(", halted"));
            line.extend(peer.agreed.map(|batch| format!(", agreed up to batch {batch}")));
            lines.push(line + &why(&peer.detail));
        }
        if peers.is_empty() {
            lines.push(
                "It watches no other auditor. `rootbook auditor status --help` says how.".into(),
            );
        }
        output.print(&status, lines.join("\n"))
    }
}

#[derive(Args)]
pub struct Show {
    /// The auditor's folder. It may be running
    folder: PathBuf,
    #[command(flatten)]
    data: DataFlag,
}

impl Show {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let heads = Heads::open(&self.folder, self.data.path())?;
        let (headers, newest) = (heads.recent(), heads.newest());
        let lines = headers.iter().map(|signed| format!("{} {signed}", signed.header.batch));
        output.print(
            json!({ "batch": newest.batch, "root": newest.post_root, "headers": headers }),
            Vec::from_iter(lines).join("\n"),
        )
    }
}

#[derive(Args)]
pub struct Compare {
    /// The auditor's folder. It may be running
    folder: PathBuf,
    #[command(flatten)]
    data: DataFlag,
    /// What `auditor heads` printed for another, a receipt, or any text with signed headers in hex
    file: PathBuf,
}

impl Compare {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let bytes = read_whole(&self.file, MOST_HEADERS_MIB)?;
        let shown = headers_in(&bytes);
        ensure!(!shown.is_empty(), "{} holds no signed header", name_of(&self.file));
        let Compared { agreed, ahead, doubt, fault } = Heads::open(&self.folder, self.data.path())?
            .compare(&shown, &mere_handovers(&bytes))
            .await?;

        let mut lines = Vec::from_iter(agreed.map(|batch| format!("Agreed up to batch {batch}.")));
        let (outcome, code) = match (&fault, &doubt, agreed) {
            (Some(_), ..) => ("contradicted", ExitCode::FAILURE),
            (None, None, Some(_)) => ("agreed", ExitCode::SUCCESS),
            _ => ("unknown", ExitCode::from(NOT_KNOWN)),
        };
        if ahead > 0 {
            let headers = counted(ahead as u64, "header is", "headers are");
            lines.push(format!("{headers} later than this auditor's newest. Compare again soon."));
        }
        lines.extend(doubt.iter().map(|doubt| format!("Not compared: {doubt}.")));
        let (finding, evidence) = fault.unzip();
        let evidence = evidence.flatten();
        let batch = finding.and_then(|finding| finding.batch);
        if let Some((finding, batch)) = finding.zip(batch) {
            let outcome = match &evidence {
                Some(file) => format!("The auditor halts, with evidence in {}.", file.display()),
                None => "A key that is declared stolen signed it, so the auditor goes on.".into(),
            };
            lines.push(format!("Batch {batch}: {}. {outcome}", finding.fault));
        }
        let fields = json!({
            "outcome": outcome,
            "agreed": agreed,
            "ahead": ahead,
            "reason": finding.map(|finding| finding.fault.to_string()).or(doubt),
            "batch": batch,
            "evidence": evidence,
        });
        output.print(fields, lines.join("\n")).map(|_| code)
    }
}

/// The headers that a receipt carries only to introduce keys. None, if the file is not a receipt.
fn mere_handovers(bytes: &[u8]) -> Vec<SignedHeader> {
    #[derive(Deserialize)]
    struct Carried {
        header: SignedHeader,
        handovers: Vec<SignedHeader>,
    }
    let Ok(Carried { header, handovers }) = serde_json::from_slice(bytes) else {
        return Vec::new();
    };
    handovers.into_iter().filter(|handover| *handover != header).collect()
}
