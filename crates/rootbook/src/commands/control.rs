//! `control`: the signed record of a cluster's members, keys and limits.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use rootbook_admin::read_trust;
use rootbook_control::{Change, SignersEdit, make_signer, read_proposal};
use rootbook_rpc::{NodeKey, Signer};
use serde_json::json;

use super::ClusterFlag;
use super::auditor::PUBLISH_THE_FILES;
use crate::output::{Output, note, time};

#[derive(Subcommand)]
pub enum Control {
    /// List each change of members, keys and limits, with who made it
    Log(Log),
    /// Put in force the demands and groups of a trust file that you have edited
    Apply(Apply),
    /// Make a person's own key. With its file's name in ROOTBOOK_SIGNER, each change is signed by it
    Keygen(Keygen),
    /// Show or set who may change the cluster, and whether it takes two of them to weaken it
    Signers(Signers),
    /// Add the second signature to a proposal, and make that change
    Sign(Sign),
}

#[derive(Args)]
pub struct Log {
    #[command(flatten)]
    cluster: ClusterFlag,
}

#[derive(Args)]
pub struct Apply {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// An edited copy of trust.json
    file: PathBuf,
}

#[derive(Args)]
pub struct Keygen {
    /// Where to write it. Keep it out of the cluster folder
    file: PathBuf,
}

#[derive(Args)]
pub struct Signers {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// A person, and the public key that `control keygen` printed
    #[arg(long, value_name = "NAME=KEY", value_parser = signer)]
    add: Vec<Signer>,
    /// A person, or `admin` for the key in admin/
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// How many it takes to lower a demand, enrol a cosigner, loosen a limit, unpin, cut the retention, or
    /// change the signing key or the signers. With 2, `admin` signs no more
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=2))]
    need: Option<u8>,
}

fn signer(text: &str) -> Result<Signer> {
    let (name, key) = text.split_once('=').context("give NAME=KEY")?;
    Ok(Signer { name: name.into(), key: key.parse()? })
}

#[derive(Args)]
pub struct Sign {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The file that the first person's command left, under the name that it gave
    proposal: PathBuf,
    /// Only say what it would do
    #[arg(long)]
    show: bool,
}

impl Control {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Log(Log { cluster }) => {
                let changes = cluster.control()?.changes().await?;
                let text = match changes.is_empty() {
                    true => "There is no control record yet. The next change begins it.".into(),
                    false => Vec::from_iter(changes.iter().map(describe)).join("\n"),
                };
                output.print(json!({ "records": changes }), text)
            }
            Self::Keygen(Keygen { file }) => {
                let key = make_signer(&file, &NodeKey::generate())?;
                let text = format!(
                    "Wrote {}. To admit it, run:\n  rootbook control signers -c DIR --add NAME={key}",
                    file.display()
                );
                output.print(json!({ "key": key }), text)
            }
            Self::Signers(signers) => signers.run(output).await,
            Self::Sign(Sign { cluster, proposal, show }) => {
                let record = read_proposal(&proposal)?;
                let cluster = cluster.control()?;
                let published = cluster.trust()?;
                let change = match show {
                    true => cluster.catch_up().await.and_then(|()| cluster.describe(&record))?,
                    false => cluster.countersign(record).await?,
                };
                if !show && cluster.trust()? != published {
                    note(PUBLISH_THE_FILES);
                }
                output.print(&change, describe(&change))
            }
            Self::Apply(Apply { cluster, file }) => {
                let edited = read_trust(&file)?;
                // It may be trust.json itself, which is then put back until the record has the edit.
                let _told_again_if_it_lasts = cluster.control()?.begin_change().map(drop);
                cluster.change(async |it| it.apply_trust(&edited).await).await?;
                output.print(json!({}), format!("It is in force. {PUBLISH_THE_FILES}"))
            }
        }
    }
}

impl Signers {
    async fn run(self, output: Output) -> Result<ExitCode> {
        let Self { cluster, add, remove, need } = self;
        if add.is_empty() && remove.is_empty() && need.is_none() {
            cluster.control()?.catch_up().await?;
        } else {
            let edit = SignersEdit { add, remove, needs_two: need.map(|need| need == 2) };
            cluster.admit(async |it| it.edit_signers(&edit).await).await?;
        }
        let (signers, needs_two) = cluster.control()?.signers()?;
        let need = 1 + u8::from(needs_two);
        let lines = String::from_iter(signers.iter().map(|it| format!("{} {}\n", it.key, it.name)));
        let text = format!(
            "{lines}It takes {need} of them to weaken the cluster. Keep a signer's key where it \
             outlives this site: `restore` needs one."
        );
        output.print(json!({ "signers": signers, "need": need }), text)
    }
}

fn describe(Change { number, time_ms, by, what, .. }: &Change) -> String {
    let lines = String::from_iter(what.iter().map(|line| format!("\n  {line}")));
    format!("Record {number}, at {}, by {}:{lines}", time(*time_ms), by.join(" and "))
}
