//! A user's way to a checked balance: `prove` and `verify`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_client::prove::{ProofClient, ProofServer, ProvenJointly};
use rootbook_cluster::{Cluster, read_trust};
use rootbook_host::Tcp;
use rootbook_protocol::{Account, Asset, Credential, JointReceipt, Receipt, Statement};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::past::{STATEMENT_MIB, verify_statement};
use super::{name_of, read_whole};
use crate::output::{Output, counted, harmless, note, time};

#[derive(Args)]
pub struct Prove {
    /// The cluster folder, which stands in for --url, --trust and --proof-key
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    #[arg(required_unless_present_all = ["url", "trust", "proof_key"])]
    cluster: Option<PathBuf>,
    #[arg(allow_negative_numbers = true)]
    account: Account,
    /// Several get one proof under one root, in a joint receipt
    #[arg(value_name = "ASSET", required = true)]
    assets: Vec<Asset>,
    /// Print an ordinary receipt for each asset instead, one a line
    #[arg(long)]
    separate: bool,
    /// One of the latest 100 batches, or a pinned one [default: the newest]
    #[arg(long, value_name = "N")]
    batch: Option<u64>,
    /// Ask only this proof server, such as prover-2
    #[arg(long, value_name = "NAME", conflicts_with = "url")]
    from: Option<String>,
    /// A proof server. Give several to fall back on
    #[arg(long)]
    url: Vec<String>,
    /// The trust file
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// What `rootbook key` printed, or a file that holds it
    #[arg(long, value_name = "KEY", env = "ROOTBOOK_PROOF_KEY", hide_env_values = true)]
    proof_key: Option<String>,
    /// The authority behind an https --url [default: those that the system trusts]
    #[arg(long, value_name = "FILE", requires = "url")]
    ca: Option<PathBuf>,
}

impl Prove {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        ensure!(
            !(self.separate && output.json),
            "--separate prints several objects, and --json one"
        );
        let trust = match &self.trust {
            Some(path) => read_trust(path)?,
            None => self.cluster()?.trust()?,
        };
        let credential = match &self.proof_key {
            Some(given) => read_credential(given)?,
            None => self.cluster()?.issue_key(self.account.clone())?,
        };
        ensure!(*credential.account() == self.account, "the proof key is for another account");
        ensure!(
            credential.certificate.ledger == trust.ledger,
            "the proof key and the trust file are for different ledgers"
        );
        let client = ProofClient::new(self.servers()?, trust);
        let ProvenJointly { receipt, statements } =
            client.prove_all(&credential, &self.assets, self.batch).await?;
        let code = if self.separate {
            let lines = receipt
                .separate()?
                .iter()
                .map(serde_json::to_string)
                .collect::<Result<Vec<_>, _>>()?;
            Output { json: false }.print((), lines.join("\n"))?
        } else if self.assets.len() == 1 {
            let single = receipt.separate()?.remove(0);
            output.print(&single, serde_json::to_string_pretty(&single)?)?
        } else {
            output.print(&receipt, serde_json::to_string_pretty(&receipt)?)?
        };
        if !output.json && console::user_attended_stderr() {
            note(in_words(&statements, &receipt));
        }
        Ok(code)
    }

    fn cluster(&self) -> Result<Cluster> {
        Cluster::open(self.cluster.as_deref().context("give -c DIR")?)
    }

    fn servers(&self) -> Result<Vec<ProofServer>> {
        if !self.url.is_empty() {
            let authority = self.ca.as_deref().map(read_text).transpose()?;
            let server = |url: &String| ProofServer::new(Arc::new(Tcp), url, authority.as_deref());
            return Ok(self.url.iter().map(server).collect::<Result<_, _>>()?);
        }
        let mut servers = self.cluster()?.proof_servers()?;
        if let Some(wanted) = &self.from {
            servers.retain(|(name, _)| name == wanted);
            ensure!(!servers.is_empty(), "--from: the cluster has no proof server named {wanted}");
        }
        Ok(servers.into_iter().map(|(_, server)| server).collect())
    }
}

/// No error repeats `given`, which may be a key with one digit wrong.
fn read_credential(given: &str) -> Result<Credential> {
    let path = Path::new(given);
    let text = if given == "-" || path.exists() { read_text(path)? } else { given.to_owned() };
    let in_json = serde_json::from_str::<Value>(&text).ok();
    let token = in_json.as_ref().and_then(|fields| fields["proof_key"].as_str()).unwrap_or(&text);
    token
        .trim()
        .parse()
        .context("--proof-key is neither what `rootbook key` printed nor a file with it")
}

fn read_text(path: &Path) -> Result<String> {
    let text = String::from_utf8(read_whole(path, STATEMENT_MIB)?);
    let text = text.with_context(|| format!("{} is not UTF-8 text", name_of(path)))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

#[derive(Args)]
pub struct Verify {
    /// What `rootbook prove` printed, or `rootbook totals` wrote; - for standard input
    receipt: PathBuf,
    /// The keys that you believe, and how many auditors you ask for
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
}

impl Verify {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let (trust, name) = (read_trust(&self.trust)?, name_of(&self.receipt));
        let (text, is_not_one) = (read_text(&self.receipt)?, || format!("{name} is not a receipt"));
        let kind: Kind = serde_json::from_str(&text).with_context(is_not_one)?;
        if kind.totals.is_some() {
            return verify_statement(&text, &name, &trust, output);
        }
        let is_joint = kind.entries.is_some();
        let receipt = read_receipt(&text, is_joint).with_context(is_not_one)?;
        let statements = receipt.verify(&trust).with_context(|| format!("{name} does not hold"))?;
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

/// The fields that tell a statement of totals and a joint receipt from a plain one.
#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Kind {
    totals: Option<IgnoredAny>,
    entries: Option<IgnoredAny>,
}

fn read_receipt(text: &str, is_joint: bool) -> serde_json::Result<JointReceipt> {
    if is_joint {
        serde_json::from_str(text)
    } else {
        serde_json::from_str::<Receipt>(text).map(Into::into)
    }
}

fn in_words(statements: &[Statement], receipt: &JointReceipt) -> String {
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
    if receipt.stale {
        text += "\nThe server said that it was stale, so there may have been newer batches.";
    }
    if receipt.reveals_proof_key {
        text +=
            "\nThis receipt holds the proof key: its reader can see all of the account's balances.";
    }
    text
}
