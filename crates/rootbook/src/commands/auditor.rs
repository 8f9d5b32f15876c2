//! `auditor keygen`, which an auditor runs, and `enrol` and `revoke`, which the exchange runs.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use rootbook_control::{Newcomer, Revoking, last_crowded_batch};
use rootbook_protocol::{BatchNumber, Form, PublicKey, SliceRange};
use rootbook_rpc::{NodeKey, Part};
use serde_json::json;

use super::{ClusterFlag, heads};
use crate::output::{Output, note};

pub const PUBLISH_THE_FILES: &str = "Publish trust.json, with any earlier-trust/ for older receipts. Send \
    each auditor that follows no control record the trust.json in its folder here.";

#[derive(Subcommand)]
pub enum Auditor {
    /// Make an auditor's own key and node folder, and print the public key
    Keygen(Keygen),
    /// Admit an auditor by its public key, or give one a second key
    #[command(alias = "enroll")]
    Enrol(Enrol),
    /// Shut an auditor out. Receipts that it has cosigned still hold
    Revoke(Revoke),
    /// Show an auditor's own position, and its peers'
    Status(heads::Status),
    /// Print an auditor's last signed headers, for another auditor to compare
    Heads(heads::Show),
    /// Hold other people's headers against an auditor's own, and halt it on a fork
    Compare(heads::Compare),
}

impl Auditor {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Keygen(keygen) => keygen.run(output),
            Self::Enrol(enrol) => enrol.run(output).await,
            Self::Revoke(revoke) => revoke.run(output).await,
            Self::Status(status) => status.run(output),
            Self::Heads(show) => show.run(output),
            Self::Compare(compare) => compare.run(output).await,
        }
    }
}

#[derive(Args)]
struct Identity {
    /// The auditor's name in the roster and the trust file: a-z, 0-9 and hyphens
    #[arg(long)]
    name: String,
    /// See amounts and assets, as a regulator does [default: blind]
    #[arg(long)]
    open: bool,
}

impl Identity {
    fn form(&self) -> Form {
        if self.open { Form::Open } else { Form::Blind }
    }
}

/// How a key ends.
#[derive(Args)]
struct Ending {
    /// The last batch for which the old key's cosignature counts. For an open auditor, add --stolen
    /// or --not-stolen [default: the newest]
    #[arg(long, value_name = "N")]
    last_batch: Option<BatchNumber>,
    /// The old key has leaked: void every statement that it signed
    #[arg(long)]
    stolen: bool,
    /// It only stopped at --last-batch, so its statements still hold
    #[arg(long, requires = "last_batch", conflicts_with = "stolen")]
    not_stolen: bool,
}

impl Ending {
    fn revoking(&self, name: String, require: Option<usize>) -> Revoking {
        let was_stolen = (self.stolen || self.not_stolen).then_some(self.stolen);
        Revoking { name, last_batch: self.last_batch, was_stolen, require, ..Revoking::default() }
    }
}

#[derive(Args)]
pub struct Keygen {
    /// Where the node's folder goes. It must be missing or empty
    folder: PathBuf,
    #[command(flatten)]
    identity: Identity,
}

impl Keygen {
    fn run(self, output: Output) -> Result<ExitCode> {
        let (name, form) = (&self.identity.name, self.identity.form());
        let key = rootbook_control::make_auditor(&self.folder, name, form, &NodeKey::generate())?;
        let (folder, open) =
            (self.folder.display(), if self.identity.open { " --open" } else { "" });
        let text = format!(
            "Wrote {folder}. Ask the exchange to run:\n  \
             rootbook auditor enrol -c DIR --name {name}{open} --key {key}\n\
             Put the three files that it sends back in {folder}, then run: rootbook node {folder}"
        );
        output.print(json!({ "name": name, "form": form, "key": key }), text)
    }
}

#[derive(Args)]
#[command(mut_group("Ending", |group| group.requires("replaces")))]
pub struct Enrol {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    identity: Identity,
    /// The public key that `auditor keygen` printed
    #[arg(long, value_name = "HEX")]
    key: PublicKey,
    /// It audits only this key range, such as 0-15 [default: every slice]
    #[arg(long, value_name = "A-B")]
    slices: Option<SliceRange>,
    /// Its cosignatures count under this auditor's name, together with that auditor's other parts
    #[arg(long, value_name = "AUDITOR", requires = "slices")]
    part_of: Option<String>,
    /// A group that trust files can ask for, such as regulators
    #[arg(long = "group", value_name = "GROUP")]
    groups: Vec<String>,
    /// Revoke this auditor or part in the same step. The newcomer cosigns only later batches
    #[arg(long, value_name = "NAME")]
    replaces: Option<String>,
    #[command(flatten)]
    ending: Ending,
    /// From now on, ask for this many cosigners [default: as before, if that is over half]
    #[arg(long, value_name = "N")]
    require: Option<usize>,
    /// Print a token for `rootbook join`, by which it fetches its files and follows the control record
    #[arg(long)]
    invite: bool,
}

impl Enrol {
    async fn run(self, output: Output) -> Result<ExitCode> {
        let Self {
            cluster,
            identity,
            key,
            slices,
            part_of,
            groups,
            replaces,
            ending,
            require,
            invite,
        } = self;
        let (form, name) = (identity.form(), identity.name);
        let auditor =
            rootbook_protocol::Auditor { name: name.clone(), key, form, groups, last_batch: None };
        let part = slices.map(|slices| Part { slices, of: part_of });
        let newcomer = Newcomer { auditor, part };
        if let Some(name) = replaces {
            let successor = Some(newcomer);
            let revoking = Revoking { successor, ..ending.revoking(name, require) };
            cluster.change(async |it| it.revoke(&revoking).await).await?;
        } else {
            cluster.admit(async |it| it.enrol(&newcomer, require).await).await?;
        }
        let cluster = cluster.control()?;
        let token =
            invite.then(|| cluster.auditors_token(&name)).transpose()?.map(|it| it.to_string());
        let files = cluster.folder(&name).path.display().to_string();
        let trust = cluster.trust()?;
        let first_batch = trust.first_batch_of(key);
        let next = match &token {
            Some(token) => format!("Have it run:\n  rootbook join FOLDER --token {token}"),
            None => format!("Send it the three files in {files}."),
        };
        let mut text = format!("Enrolled {name}. {next}\n{PUBLISH_THE_FILES}");
        if first_batch > BatchNumber::GENESIS {
            text += &format!(
                "\nIt cosigns from batch {first_batch} on, since other auditors count until then."
            );
        }
        if trust.needs(&name) && cluster.roster()?.second_key(&name).is_none() {
            text += "\nNew batches have no receipts until it runs.";
        }
        if let Some(old) = cluster.roster()?.named(&name).filter(|known| known.key != key.0) {
            text += &format!(
                "\nIt has two keys now, and counts once. When it runs with the new one:\n  \
                 rootbook auditor revoke -c DIR --name {name} --key {}",
                PublicKey(old.key)
            );
        }
        let mut fields = json!({ "name": name, "files": files, "first_batch": first_batch });
        if let Some(token) = token {
            fields["token"] = token.into();
        }
        output.print(fields, text)
    }
}

#[derive(Args)]
pub struct Revoke {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// An auditor with all its parts, or one part
    #[arg(long)]
    name: String,
    /// Only this key of it, as after a change of key
    #[arg(long, value_name = "HEX")]
    key: Option<PublicKey>,
    /// The same auditor is enrolled under this other name: count the two as one, in old receipts too
    #[arg(long, value_name = "AUDITOR")]
    same_as: Option<String>,
    #[command(flatten)]
    ending: Ending,
    /// From now on, ask for this many cosigners [default: as before]
    #[arg(long, value_name = "N")]
    require: Option<usize>,
}

impl Revoke {
    async fn run(self, output: Output) -> Result<ExitCode> {
        let Self { cluster, name, key, same_as, ending, require } = self;
        let revoking = Revoking { key, same_as, ..ending.revoking(name.clone(), require) };
        let last_batch = cluster.change(async |it| it.revoke(&revoking).await).await?;
        let trust = cluster.open()?.trust()?;
        let next = last_batch.saturating_add(1);
        if ending.stolen && trust.auditors.iter().any(|it| it.needed_from() == Some(next)) {
            note(format_args!(
                "An auditor that has joined after batch {next} goes back to it once it has the new \
                 trust.json. One of an earlier release does not: if batches from there on \
                 stay without receipts, enrol a next key for it, which begins there."
            ));
        }
        if let Some(batch) = last_crowded_batch(&trust) {
            note(format_args!(
                "The demand holds for old batches too. At batch {batch} it is no more than half of \
                 the auditors, so users could be shown different roots for that."
            ));
        }
        let part = if key.is_some() { "that key of " } else { "" };
        let statements = match ending.stolen {
            true => "No statement that it signed holds any more.",
            false => "If the key has leaked, repeat this with --stolen.",
        };
        let text = format!(
            "Revoked {part}{name} after batch {last_batch}. {statements}\n{PUBLISH_THE_FILES}"
        );
        output.print(json!({ "name": name, "last_batch": last_batch }), text)
    }
}
