//! `certificates`: the three steps that change members' TLS keys, and the cluster's authority.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};

use rootbook_control::Control;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Certificates {
    /// Give servers new keys in one go, or finish a change that is under way
    Renew(Renew),
    /// First: make the next keys, and list them in the roster beside the old
    Add(Add),
    /// Second: put the next keys in force
    Use(Step),
    /// Third, once copies of exchange/ and the other jobs' folders have their new files: shut the old keys out
    Retire(Step),
}

#[derive(Args)]
pub struct Add {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Whose keys, such as ledger-2 or exchange [default: all but the auditors']
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Change the cluster's authority too
    #[arg(long, conflicts_with = "names")]
    authority: bool,
}

#[derive(Args)]
pub struct Renew {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Whose keys. A copy of exchange/ on another machine is shut out if you name that [default: every server's]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
}

#[derive(Args)]
pub struct Step {
    #[command(flatten)]
    cluster: ClusterFlag,
}

impl Certificates {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (rotated, done, next) = match self {
            Self::Renew(Renew { cluster, names }) => {
                let (rotated, is_whole) =
                    cluster.change(async |it| it.renew_certificates(&names).await).await?;
                ensure!(
                    is_whole,
                    "the old keys still count, since {} did not take the change: {}",
                    rotated.unchecked.join(", "),
                    match rotated.refusals.is_empty() {
                        true => "run this again once it runs".to_owned(),
                        false => format!(
                            "{}. Copy key.pem, cert.pem and any public-*.pem from its folder here to its \
                             machine, and run `certificates retire`",
                            rotated.refusals.join("; ")
                        ),
                    }
                );
                (
                    rotated,
                    "Renewed the key of",
                    "The old ones are shut out. Now send exchange/roster.toml to the support desk, and to any stopped \
                     auditor that follows no control record: without it they reach no server.",
                )
            }
            Self::Add(Add { cluster, names, authority }) => (
                cluster.admit(async |it| it.add_certificates(&names, authority).await).await?,
                "Listed a next key for",
                match authority {
                    true => {
                        "Send ca.pem to auditors that do not follow the control record, then run `certificates use`."
                    }
                    false => "Now run `certificates use`.",
                },
            ),
            Self::Use(Step { cluster }) => (
                cluster.change(Control::use_certificates).await?,
                "Wrote a new key for",
                // A job that has not run since `add` knows none of the new keys, so it can fetch
                // no roster. And `*.pem` would take the authority's key off this machine.
                "Servers have been sent theirs. To any other's machine, and to one that is named below, copy its \
                 key.pem, cert.pem, ca.pem, roster.toml and any public-*.pem. Then run `certificates retire`.",
            ),
            Self::Retire(Step { cluster }) => (
                cluster.change(Control::retire_certificates).await?,
                "Shut out the old key of",
                "If the authority has changed, send ca.pem to auditors that do not follow the control record.",
            ),
        };
        let mut text = match rotated.members.is_empty() {
            true => "No key is changing.".to_owned(),
            false => format!("{done} {}.\n{next}", rotated.members.join(", ")),
        };
        if !rotated.unchecked.is_empty() {
            let why = if rotated.refusals.is_empty() { "Down, so not" } else { "Not" };
            text += &format!("\n{why} checked: {}.", rotated.unchecked.join(", "));
        }
        text.extend(rotated.refusals.iter().map(|refusal| format!("\n{refusal}.")));
        output.print(rotated, text)
    }
}
