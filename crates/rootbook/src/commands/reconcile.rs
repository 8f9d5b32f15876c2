//! `reconcile`: the exchange's books against a published root.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_admin::Way;
use rootbook_admin::reconcile::{At, Difference, DumpFile};
use rootbook_books::{Input, Loading};
use rootbook_protocol::{BatchId, BatchNumber};
use serde_json::{Value, json};

use super::{ClusterFlag, NotationFlag};
use crate::input::{in_file, name_of};
use crate::listing::{Cell, Listing, ListingFlags, Row};
use crate::output::{Output, counted, note};

/// As `diff` has it, and apart from 1, so that an outage is not taken for a fault in the books.
const NOT_COMPARED: u8 = 2;
const MOST_IN_SUMMARY: usize = 1000;
const COLUMNS: [&str; 7] = ["account", "asset", "difference", "dump", "ledger", "line", "path"];

#[derive(Args)]
pub struct Reconcile {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Every balance, as CSV or JSON Lines; - for standard input
    file: PathBuf,
    /// The exchange's id for the last batch that the dump includes [default: the newest]
    #[arg(long, value_name = "N", conflicts_with = "batch")]
    id: Option<BatchId>,
    /// The same, as the ledger's batch number
    #[arg(long, value_name = "N")]
    batch: Option<BatchNumber>,
    /// More accounts, by which to name entries whose account has no row in the dump
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// Where a large dump is sorted, at about 60 bytes a row [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Read the store itself, with no node running
    #[arg(long)]
    offline: bool,
    /// Let a recent batch agree though the store lacks it. Free none of its rows on that answer
    #[arg(long, conflicts_with = "offline")]
    unstored: bool,
    #[command(flatten)]
    listing: ListingFlags,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Reconcile {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        self.compare(output).await.or_else(|error| {
            output.fail(&error);
            Ok(ExitCode::from(NOT_COMPARED))
        })
    }

    async fn compare(self, output: Output) -> Result<ExitCode> {
        self.accounts.iter().chain([&self.file]).try_for_each(|file| self.listing.spare(file))?;
        ensure!(
            !(output.json && self.listing.format.is_some() && self.listing.out.is_none()),
            "--json prints one object, so --format needs --out"
        );
        let cluster = self.cluster.open()?;
        let mut loading = Loading { show_progress: true, ..Loading::default() };
        loading.scratch = self.scratch.unwrap_or(loading.scratch);
        let columns = self.notation.columns.get();
        let accounts = self.accounts.map(|path| Input::open(&path).with_context(|| name_of(&path)));
        let accounts = accounts.transpose()?.map(|list| list.with_columns(columns.of_accounts()));
        let dump = DumpFile::open(&self.file, self.notation.mark(), columns, &loading.scratch);
        let dump = dump.map_err(|error| in_file(error.into(), &self.file))?;
        let at = self.id.map(At::Id).or(self.batch.map(At::Batch)).unwrap_or(At::Newest);
        let way = if self.offline { Way::Offline } else { Way::ThroughNodes };
        let reconciled = match self.unstored {
            true => cluster.reconcile_unstored(dump, at, loading).await,
            false => cluster.reconcile(dump, at, way, loading).await,
        };
        let reconciled = reconciled.map_err(|error| in_file(error, &self.file))?;

        let (header, agrees) = (reconciled.header, reconciled.agrees());
        let (dump_root, entries) = (reconciled.dump_root, reconciled.dump_entries);
        let ledger_entries = reconciled.ledger_entries();
        let batch = format!("batch {} (id {})", header.batch, header.id);
        let lists_on_stdout = self.listing.out.is_none() && !output.json && !agrees;
        let is_listed = lists_on_stdout || self.listing.out.is_some();
        let listing = is_listed.then(|| self.listing.start(&COLUMNS)).transpose()?;
        let report = Report { listing, ..Report::default() };
        let report = reconciled.differences(accounts, report, Report::add).await;
        let mut report = report.with_context(|| {
            format!("the dump differs from {batch}, but the entries cannot be listed")
        })?;
        report.listing.take().map(Listing::finish).transpose()?;

        let text = match agrees {
            true => {
                let entries = counted(entries, "entry", "entries");
                format!("agrees: the dump is {batch}, with {entries} and root {dump_root}")
            }
            false => format!("differs from {batch}: {}", report.in_words()),
        };
        let fields = json!({
            "outcome": if agrees { "agrees" } else { "differs" },
            "batch": header.batch,
            "id": header.id,
            "root": header.post_root,
            "dump_root": dump_root,
            "entries": ledger_entries,
            "dump_entries": entries,
            "wrong_balance": report.wrong_balance,
            "missing_from_ledger": report.missing_from_ledger,
            "missing_from_dump": report.missing_from_dump,
            "differences": report.first,
        });
        if lists_on_stdout {
            note(text)
        } else {
            output.print(fields, text).map(drop)?
        }
        Ok(if agrees { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

#[derive(Default)]
struct Report {
    listing: Option<Listing>,
    first: Vec<Value>,
    wrong_balance: u64,
    missing_from_ledger: u64,
    missing_from_dump: u64,
    nameless: u64,
}

impl Report {
    fn add(&mut self, difference: Difference) -> Result<()> {
        let (kind, account, asset, dump, ledger, line, path) = match difference {
            Difference::WrongBalance { line, account, asset, dump, ledger } => {
                self.wrong_balance += 1;
                ("wrong_balance", Some(account), asset, Some(dump), Some(ledger), Some(line), None)
            }
            Difference::MissingFromLedger { line, account, asset, dump } => {
                self.missing_from_ledger += 1;
                ("missing_from_ledger", Some(account), asset, Some(dump), None, Some(line), None)
            }
            Difference::MissingFromDump { account, path, asset, ledger } => {
                self.missing_from_dump += 1;
                self.nameless += u64::from(account.is_none());
                ("missing_from_dump", account, asset, None, Some(ledger), None, Some(path))
            }
        };
        let cells = [
            account.as_ref().map_or(Cell::Empty, |account| Cell::Text(account.as_str())),
            Cell::Text(asset.as_str()),
            Cell::Ours(kind.into()),
            ours(dump),
            ours(ledger),
            line.map_or(Cell::Empty, Cell::Count),
            ours(path),
        ];
        let row = Row { columns: &COLUMNS, cells: &cells };
        if self.first.len() < MOST_IN_SUMMARY {
            self.first.push(json!(row));
        }
        self.listing.as_mut().map_or(Ok(()), |listing| listing.write_row(row))
    }

    fn in_words(&self) -> String {
        let mut text = format!(
            "{}, {} missing from the ledger, {} missing from the dump",
            counted(self.wrong_balance, "wrong balance", "wrong balances"),
            counted(self.missing_from_ledger, "entry", "entries"),
            counted(self.missing_from_dump, "entry", "entries"),
        );
        if self.nameless > 0 {
            let nameless = counted(self.nameless, "entry", "entries");
            text += &format!(
                "\nNo account was found for {nameless}. The ledger keeps no names, so list the \
                 accounts that the dump may have left out with --accounts FILE. The search \
                 covers only the first million missing entries, in 1,024 assets."
            );
        }
        text
    }
}

fn ours(value: Option<impl ToString>) -> Cell<'static> {
    value.map_or(Cell::Empty, |value| Cell::Ours(value.to_string()))
}
