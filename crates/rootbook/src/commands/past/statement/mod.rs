//! `statement`: an account's balances at two moments, and every change between them.

mod bulk;
mod checking;
mod folder;
mod lines;
mod period;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rootbook_history::{PastError, StatementOrder};
use rootbook_protocol::{Account, AccountStatement, Asset, Credential, Header, SigningKey};
use serde_json::json;

pub use self::checking::verify_account_statement;
use self::period::PeriodFlags;
use self::writer::{Format, Writer};
use super::{Asker, AskerFlags, Identity};
use crate::commands::ColumnsFlag;
use crate::commands::earlier_trust::trust_files_at;
use crate::commands::prove::read_credential;
use crate::input::name_of;
use crate::listing::OutFile;
use crate::output::{Output, counted, note};
use crate::saved_file::SavedFile;

/// A shorter statement is printed only once it has verified.
const HELD_BYTES: usize = 8 << 20;

#[derive(Args)]
#[command(mut_arg("columns", |flag| flag.requires("accounts")))]
pub struct Statement {
    #[command(flatten)]
    asker: AskerFlags,
    #[arg(allow_negative_numbers = true, required_unless_present_any = ["accounts", "join"])]
    account: Option<Account>,
    /// [default: every asset]
    #[arg(value_name = "ASSET")]
    assets: Vec<Asset>,
    #[command(flatten)]
    period: PeriodFlags,
    /// Write to a file that only you can read, and that appears only when it is whole
    #[arg(long, value_name = "PATH")]
    out: Option<PathBuf>,
    /// JSON verifies, and CSV is for spreadsheets [default: as --out ends, or else json]
    #[arg(long)]
    format: Option<Format>,
    /// One for each account in a file with an `account` column. --out names a new folder, or is - for JSON Lines in any order
    #[arg(long, value_name = "FILE", requires = "out")]
    #[arg(conflicts_with_all = ["account", "auditor", "proof_key"])]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    columns: ColumnsFlag,
    /// Copy the period to this folder in one pass, and make --accounts from that. It takes 150 bytes an entry and 8 a change
    /// [default: the temporary folder, for over 40,000 accounts or `--out -`]
    #[arg(long, value_name = "FOLDER", requires = "accounts", conflicts_with = "at_once")]
    scratch: Option<PathBuf>,
    /// Make no such copy, and have so many of --accounts share each pass over the history. 40,000 take about 3 GB
    #[arg(long, value_name = "N", requires = "accounts")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    at_once: Option<u32>,
    /// For an auditor: what `rootbook key` printed, a link, or a file that holds either
    #[arg(long, value_name = "KEY", requires = "auditor")]
    proof_key: Option<String>,
    /// Add the auditor's signature to this statement, if its own history gives the same one
    #[arg(long, value_name = "FILE", requires = "auditor")]
    #[arg(conflicts_with_all = ["account", "proof_key", "from", "from_batch", "to", "to_batch"])]
    join: Option<PathBuf>,
    /// The trust file under which it must hold, or a folder with trust.json and earlier-trust/
    /// [default: the published ones]
    #[arg(long, value_name = "PATH")]
    trust: Option<PathBuf>,
    /// An earlier one, for the opening receipt
    #[arg(long, value_name = "FILE")]
    opening_trust: Option<PathBuf>,
}

impl Statement {
    pub async fn run(mut self, output: Output) -> Result<ExitCode> {
        // The exchange's store could leave a line out, so an auditor signs only from its own.
        self.asker.own.offline |= self.asker.own.auditor.is_some();
        self.make(output).await.inspect_err(|error| match error.downcast_ref() {
            Some(PastError::Expired { .. }) => note("The period reaches outside retention."),
            Some(PastError::Unsound(error)) => checking::mention_other_trust(error),
            _ => {}
        })
    }

    async fn make(&self, output: Output) -> Result<ExitCode> {
        let format = self.format.unwrap_or(Format::named_by(self.out.as_deref()));
        ensure!(
            !(output.json && format == Format::Csv && self.out.is_none()),
            "--json prints JSON, so CSV needs --out"
        );
        let asker = self.asker.open().await?;
        let files = &self.asker.trust_files(self.trust.as_deref())?;
        let opening_files = self.opening_trust.as_deref().map(trust_files_at).transpose()?;
        let opening_files = opening_files.as_ref().unwrap_or(files);
        let key = &signing_key(&asker)?;
        let order = async || {
            let period = self.period.find(&asker.past).await?;
            let mandate = match &asker.identity {
                Identity::Desk(desk) => Some(desk.mandate(&period.closing).await?),
                _ => None,
            };
            let assets = &self.assets;
            anyhow::Ok(StatementOrder { period, assets, key, mandate, files, opening_files })
        };
        if let (Some(accounts), Some(out)) = (&self.accounts, &self.out) {
            let columns = self.columns.get();
            let scratch = self.scratch.as_deref();
            let job = bulk::Job { accounts, columns, out, format, at_once: self.at_once, scratch };
            return job.run(&asker, &order().await?, output).await;
        }

        let out = self.out.as_deref().map(OutFile::start).transpose()?;
        let target: Box<dyn io::Write + Send> = match &out {
            Some(out) => Box::new(out.writer()?),
            None => Box::new(io::stdout()),
        };
        let writer = Writer::new(format, target, HELD_BYTES);
        let mut writers = [writer.on_one_line(output.json && out.is_none())];
        if let Some(path) = &self.join {
            let statement = read_statement(path)?;
            let vouched = checking::check(&statement, &name_of(path), (files, opening_files))?;
            asker.past.countersign(statement, &vouched, key, &mut writers[0]).await?;
        } else {
            let order = order().await?;
            let credentials = [self.credential(&asker, &order.period.closing).await?];
            asker.past.statements(&order, &credentials, &mut writers).await?;
        }
        let (Some(out), Some(path)) = (out, &self.out) else { return Ok(ExitCode::SUCCESS) };
        out.finish()?;
        let count = writers[0].changes();
        let text =
            format!("Wrote {}, with {}.", path.display(), counted(count, "change", "changes"));
        output.print(json!({ "out": path.to_string_lossy(), "change_count": count }), text)
    }

    async fn credential(&self, asker: &Asker, closing: &Header) -> Result<Credential> {
        let account = self.account.clone().context("name the account")?;
        let Some(given) = &self.proof_key else {
            return Ok(asker.credentials(&[account], closing).await?.remove(0));
        };
        let credential = read_credential(given)?;
        ensure!(*credential.account() == account, "the proof key is for another account");
        Ok(credential)
    }
}

/// The exchange's is the one in `issuer/`, which can neither submit nor sign a header.
fn signing_key(asker: &Asker) -> Result<SigningKey> {
    Ok(match &asker.identity {
        Identity::Exchange(cluster) => cluster.issuing_keys()?.1,
        Identity::Desk(desk) => desk.key.clone(),
        Identity::Auditor { own, .. } => own.key.clone(),
    })
}

fn read_statement(path: &Path) -> Result<AccountStatement> {
    match SavedFile::read(path)? {
        SavedFile::AccountStatement(statement) => Ok(*statement),
        SavedFile::Other(_) => bail!("{} is not an account's statement", name_of(path)),
    }
}
