//! `key` and `link`: what the exchange hands to one user, or to all of them.

use std::env;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rayon::prelude::*;
use rootbook_books::{Accounts, Holder, Input};
use rootbook_client::prove::require_private;
use rootbook_exchange::Issuer;
use rootbook_protocol::{Account, Asset};
use serde_json::json;

use super::{ClusterFlag, ColumnsFlag};
use crate::input::in_file;
use crate::listing::{Cell, ListingFlags, Row};
use crate::output::{Output, counted};

/// The most that one proof covers.
const MOST_ASSETS: usize = rootbook_protocol::ProofRequest::MAX_TAGS;
/// Each makes every link longer.
const OTHER_SERVERS: usize = 2;
const ACCOUNTS_IN_TASK: usize = 64;
const SORTING_BYTES: usize = 128 << 20;

#[derive(Args)]
pub struct Key {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[arg(allow_negative_numbers = true, required_unless_present = "accounts")]
    #[arg(conflicts_with_all = ["accounts", "out", "format", "columns"])]
    account: Option<Account>,
    /// List a key for each account in a CSV or JSON Lines file, such as a dump; - for standard input
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    listing: ListingFlags,
    #[command(flatten)]
    columns: ColumnsFlag,
}

impl Key {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let issuer = Issuer::open(&self.cluster.path)?;
        let issue = |holder: &Holder| Ok(issuer.key_text(&holder.account));
        let issuing = Issuing { column: "proof_key", issue: &issue, output };
        match (self.account, &self.accounts) {
            (Some(account), _) => issuing.one(Holder { account, assets: Vec::new() }),
            (None, file) => {
                issuing.all(file.as_ref().expect("one is required"), &self.columns, &self.listing)
            }
        }
    }
}

#[derive(Args)]
pub struct Link {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[arg(allow_negative_numbers = true, required_unless_present = "accounts")]
    #[arg(conflicts_with_all = ["accounts", "out", "format", "columns"])]
    account: Option<Account>,
    /// The assets that the page checks [default: the page asks the user]
    #[arg(value_name = "ASSET")]
    named_assets: Vec<Asset>,
    /// List a link for each account in a CSV or JSON Lines file, with the assets in its rows; - for
    /// standard input
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// Assets for every link
    #[arg(long, value_name = "ASSET,...", value_delimiter = ',')]
    assets: Vec<Asset>,
    /// Where users reach a proof server. Give several to fall back on [default: the first three]
    #[arg(long, value_parser = server_url)]
    url: Vec<String>,
    #[command(flatten)]
    listing: ListingFlags,
    #[command(flatten)]
    columns: ColumnsFlag,
}

impl Link {
    fn roster_urls(&self) -> Result<Vec<String>> {
        let servers = self.cluster.open()?.proof_urls().context("give --url")?;
        let mut urls = servers.into_iter().map(|(_, url)| url);
        let first = urls.next();
        let others = urls.filter(|url| require_private(url).is_ok()).take(OTHER_SERVERS);
        Ok(first.into_iter().chain(others).collect())
    }

    pub fn run(self, output: Output) -> Result<ExitCode> {
        let issuer = Issuer::open(&self.cluster.path)?;
        let urls = if self.url.is_empty() { self.roster_urls()? } else { self.url };
        // Before a list is begun, and to name the flag.
        urls.iter().try_for_each(|url| require_private(url)).context("--url")?;
        let (url, others) =
            urls.split_first().context("the cluster has no proof server, so give --url")?;
        let issue = |holder: &Holder| {
            let mut assets = Vec::new();
            for asset in holder.assets.iter().chain(&self.assets) {
                assets.extend((!assets.contains(asset)).then_some(*asset));
                ensure!(assets.len() <= MOST_ASSETS, "a link names at most {MOST_ASSETS} assets");
            }
            issuer.link_among(url, others, &holder.account, &assets)
        };
        let issuing = Issuing { column: "link", issue: &issue, output };
        match (self.account, &self.accounts) {
            (Some(account), _) => issuing.one(Holder { account, assets: self.named_assets }),
            (None, file) => {
                issuing.all(file.as_ref().expect("one is required"), &self.columns, &self.listing)
            }
        }
    }
}

pub(super) fn server_url(text: &str) -> Result<String> {
    let is_plain = !text.contains(|char: char| "#?".contains(char) || char.is_whitespace());
    let is_web = text.starts_with("https://") || text.starts_with("http://");
    ensure!(is_plain && is_web, "give an address such as https://proofs.example, with no # or ?");
    Ok(text.to_owned())
}

struct Issuing<'a> {
    column: &'static str,
    issue: &'a (dyn Fn(&Holder) -> Result<String> + Sync),
    output: Output,
}

impl Issuing<'_> {
    fn one(&self, holder: Holder) -> Result<ExitCode> {
        let issued = (self.issue)(&holder)?;
        self.output.print(json!({ "account": holder.account, self.column: issued }), &issued)
    }

    /// Signs on every core, and writes in the order in which the file first names each account.
    fn all(&self, file: &Path, columns: &ColumnsFlag, flags: &ListingFlags) -> Result<ExitCode> {
        ensure!(
            flags.out.is_some() || !self.output.json,
            "--json prints one object, so give --out for the list, or use --format jsonl instead"
        );
        flags.spare(file)?;
        // One asset more than a link takes, so that too many are refused and not left out.
        let gather = |all: Accounts| all.gather(MOST_ASSETS + 1, &env::temp_dir(), SORTING_BYTES);
        let input = Input::open(file).map(|input| input.with_columns(columns.get()));
        let accounts = input.and_then(Accounts::read).and_then(gather);
        let accounts = accounts.map_err(|error| in_file(error.into(), file))?;
        let columns = ["account", self.column];
        let (mut listing, mut count) = (flags.start(&columns)?, 0);
        let format = listing.format;
        let encode = |holders: &[Holder]| {
            let mut lines = Vec::new();
            for holder in holders {
                let cells =
                    [Cell::Text(holder.account.as_str()), Cell::Ours((self.issue)(holder)?)];
                format.encode(Row { columns: &columns, cells: &cells }, &mut lines);
            }
            Ok(lines)
        };
        let mut unwritten: Vec<Vec<u8>> = Vec::new();
        for holders in accounts.chain([Ok(Vec::new())]) {
            let holders = holders?;
            let (written, encoded) = rayon::join(
                || unwritten.iter().try_for_each(|lines| listing.write(lines)),
                || holders.par_chunks(ACCOUNTS_IN_TASK).map(encode).collect::<Result<_>>(),
            );
            unwritten = written.and(encoded)?;
            count += holders.len() as u64;
        }
        listing.finish()?;
        let Some(out) = &flags.out else { return Ok(ExitCode::SUCCESS) };
        let text = format!("Wrote {} to {}.", counted(count, "account", "accounts"), out.display());
        self.output.print(json!({ "accounts": count }), text)
    }
}
