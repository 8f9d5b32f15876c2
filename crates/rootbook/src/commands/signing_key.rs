//! `signing-key`: the three steps that change the key which signs headers.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use rootbook_control::{Control, Handover, KeyPlace, NextKey, Retired};
use rootbook_protocol::PublicKey;
use serde_json::json;

use super::ClusterFlag;
use crate::output::{Output, note};

#[derive(Subcommand)]
pub enum SigningKey {
    /// Take all three steps, while batches are being submitted
    Change(Change),
    /// First: make the next key, and give it to the ledger nodes
    Add(Add),
    /// Second, once every ledger node has it: have the next batch hand over to it
    Use(Step),
    /// Third, after that batch and one more: list the new key in trust.json, and take the old one out
    Retire(Retire),
}

#[derive(Args)]
pub struct Retire {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// An old signing key, issuer/, or a former key of a proof server or the desk may be in other
    /// hands: withdraw those and every certificate, and give issuer/ a new key. Users then need their
    /// proof key issued again to prove an absence
    #[arg(long)]
    stolen: bool,
    /// A key that never leaked, so that what it signed still holds: a signing key that was retired
    /// earlier, or a certifying key of issuer/. Name it at every run with --stolen
    #[arg(long, value_name = "KEY", requires = "stolen")]
    not_stolen: Vec<PublicKey>,
}

#[derive(Args)]
pub struct Change {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Give up after this many seconds. Running it again carries on
    #[arg(long, value_name = "S", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    place: KeyPlace,
}

#[derive(Args)]
pub struct Add {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Give up the key of an earlier `add`, as when an HSM has lost it. Refused after `use`
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    place: KeyPlace,
}

#[derive(Args)]
pub struct Step {
    #[command(flatten)]
    cluster: ClusterFlag,
}

impl SigningKey {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Change(Change { cluster, timeout, place }) => {
                let patience = Duration::from_secs(timeout.into());
                let (key, Retired { last_batch, .. }) =
                    cluster.change(async |it| it.change_signing_key(place, patience).await).await?;
                let text = format!(
                    "{key} signs from batch {} on. Publish trust.json and earlier-trust/, and destroy the old key.",
                    last_batch + 1
                );
                output.print(json!({ "key": key, "last_batch": last_batch }), text)
            }
            Self::Add(Add { cluster, replace, place }) => {
                let add = async |it: &Control| match replace {
                    true => it.replace_next_signing_key(place).await,
                    false => it.add_signing_key(place).await,
                };
                let NextKey { key, file, is_new, lacking } = cluster.admit(add).await?;
                let age = match is_new {
                    true => "",
                    false => {
                        " An earlier `add` made it: if it is lost or may have leaked, repeat this \
                         with --replace."
                    }
                };
                if !lacking.is_empty() {
                    note(format_args!(
                        "It has not reached {}. `use` sends it again.",
                        lacking.join(", ")
                    ));
                }
                let text = format!(
                    "Wrote {file}, with the public key {key}.{age}\nNow run `signing-key use`."
                );
                output.print(json!({ "key": key, "file": file }), text)
            }
            Self::Use(Step { cluster }) => {
                let key = cluster.control()?.use_signing_key().await;
                let (key, handover) = key.context("the ledger has not confirmed the change")?;
                let text = match handover {
                    Handover::Due => format!(
                        "The next batch hands over to {key}. After it, run `signing-key retire`."
                    ),
                    Handover::Made => format!("{key} signs already. Now run `signing-key retire`."),
                    Handover::None => format!(
                        "No key is changing: {key} signs. To change it, run `signing-key add`."
                    ),
                };
                output.print(json!({ "key": key }), text)
            }
            Self::Retire(Retire { cluster, stolen, not_stolen }) => {
                let Retired { last_batch, unfinished } = cluster
                    .change(async |it| it.retire_signing_keys(stolen, &not_stolen).await)
                    .await?;
                let certificates = match stolen {
                    true => {
                        "All certificates are withdrawn, but those of any key in --not-stolen: copy issuer/ \
                        to the web tier, and give users their proof keys again. Submit a batch now: auditors can join only after one \
                        under the new key"
                    }
                    false => "Destroy it, and repeat this with --stolen if it may have leaked",
                };
                let text = format!(
                    "The old key counts up to batch {last_batch}. {certificates}.\nSend each auditor that does not follow the control \
                     record its trust.json from its folder here: with the top one, an auditor of \
                     0.3.0 stalls at its next start. Publish the top trust.json, \
                     which passes receipts from batch {} on, and earlier-trust/ for older ones.",
                    last_batch + 1
                );
                if let Some(cause) = unfinished {
                    note(text);
                    return Err(cause.context(
                        "keys that proof servers and the desk once had are not withdrawn, since the \
                         store's rosters cannot be read. If one of those has leaked, run this again",
                    ));
                }
                output.print(json!({ "last_batch": last_batch }), text)
            }
        }
    }
}
