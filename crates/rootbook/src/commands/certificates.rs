//! `certificates`: the three steps that change members' TLS keys, and the cluster's authority.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};

use rootbook_control::{Control, Needs};

use super::ClusterFlag;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Certificates {
    /// First: make the next keys, and list them in the roster beside the old
    Add(Add),
    /// Second, once every machine has any new ca.pem: put the next keys in force
    Use(Step),
    /// Third, once those members have their new key.pem and cert.pem: shut the old keys out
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
pub struct Step {
    #[command(flatten)]
    cluster: ClusterFlag,
}

impl Certificates {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (rotated, done, next) = match self {
            Self::Add(Add { cluster, names, authority: false }) => (
                cluster.admit(async |it| it.add_certificates(&names, false)).await?,
                "Listed a next key for",
                "Now run `certificates use`.",
            ),
            Self::Add(Add { cluster, names, authority: true }) => {
                let add = async |it: &Control| it.add_certificates(&names, true);
                // No other machine can take this roster yet, and `use` checks that each has.
                let (rotated, _awaiting_the_authority) =
                    cluster.control()?.change_if(Needs::MostOnceStarted, add).await?;
                (
                    rotated,
                    "Listed a next key for",
                    "Copy ca.pem to every other machine, outside auditors' too, then run \
                     `certificates use`. Each fetches the new roster once it has that file.",
                )
            }
            Self::Use(Step { cluster }) => (
                cluster.change(Control::use_certificates).await?,
                "Wrote a new key for",
                // A job that has not run since `add` knows none of the new keys, so it can fetch
                // no roster. And `*.pem` would take the authority's key off this machine.
                "Copy each one's key.pem, cert.pem, roster.toml and any public-*.pem to its \
                 machine, then run `certificates retire`.",
            ),
            Self::Retire(Step { cluster }) => (
                cluster.change(Control::retire_certificates).await?,
                "Shut out the old key of",
                "If the authority has changed, copy ca.pem to every other machine.",
            ),
        };
        let mut text = match rotated.members.is_empty() {
            true => "No key is changing.".to_owned(),
            false => format!("{done} {}.\n{next}", rotated.members.join(", ")),
        };
        if !rotated.unchecked.is_empty() {
            text += &format!("\nDown, so not checked: {}.", rotated.unchecked.join(", "));
        }
        output.print(rotated, text)
    }
}
